//! Protected arrays that are swapped, allocated again or moved.

use shoal_tests::{Program, Run, built, repository};

use super::checkpoints::{Site, assert_failed};

fn run(settings: &str, program: &Program, arguments: &str) -> Run {
    let site = Site::new();
    let job = site.job(settings, program, arguments).layout("3x1").options("--spares 1");
    job.env("PYTHONPATH", built("prefix/lib/python", "make").to_str().unwrap()).run()
}

#[track_caller]
fn assert_keeps_its_sum(program: &Program, arguments: &str) {
    let [plain, crashed] = ["", "CRASH=1"].map(|settings| run(settings, program, arguments));
    assert!(plain.status.success() && crashed.status.success(), "{plain}{crashed}");
    assert!(crashed.stderr.contains("going on from checkpoint 1"), "{crashed}");
    assert_eq!(crashed.value("sum"), plain.value("sum"), "{arguments}");
}

fn python(way: &str) -> (Program, String) {
    let script = repository().join("tests/programs/moving.py");
    (Program::at(built("python/bin/python", "make mpi4py")), format!("-B {} {way}", script.display()))
}

#[test]
fn c_says_where_an_array_is_by_naming_it_again_or_by_a_function() {
    for way in ["swapped", "allocated", "followed"] {
        assert_keeps_its_sum(&Program::test("moving"), way);
    }
}

#[test]
fn two_arrays_under_one_name_are_still_refused() {
    assert_failed(&run("", &Program::test("moving"), "twice"), "two arrays have the name `now`");
}

fn fortran(name: &str, flags: &str) -> Program {
    Program::fortran(&format!("moving-{name}"), &format!("{flags} tests/fortran/moving.F90"))
}

#[test]
fn fortran_arrays_are_followed_through_move_alloc_matmul_and_pointer_assignments() {
    assert_keeps_its_sum(&fortran("f08", "-DBINDING=mpi_f08"), "");
    assert_keeps_its_sum(&fortran("mpi", "-DBINDING=mpi -O0"), "");
    assert_keeps_its_sum(&fortran("wide", "-DBINDING=mpi -freal-4-real-8 -O3"), "");
}

/// The standard leaves the array in place, and gfortran may not. That it is then refused is a known issue.
#[test]
fn an_array_with_a_count_is_never_wrong_though_matmul_moves_it() {
    let program = fortran("f08", "-DBINDING=mpi_f08");
    let followed = run("", &program, "");
    for counted in ["", "CRASH=1"].map(|settings| run(settings, &program, "counted")) {
        if counted.status.success() {
            assert_eq!(counted.value("sum"), followed.value("sum"), "{counted}");
        } else {
            assert_failed(&counted, "the protected array `level` has been freed");
        }
    }
}

#[test]
fn what_fortran_cannot_follow_is_refused() {
    let program = fortran("f08", "-DBINDING=mpi_f08");
    assert_failed(&run("", &program, "gaps"), "the protected array `now` cannot be located");
    assert_failed(&run("", &program, "gone"), "the protected array `salt` cannot be located");
    assert_failed(&run("", &program, "scalar"), "a scalar has no descriptor");
}

#[test]
fn pythons_commit_takes_the_arrays_that_were_swapped_or_replaced() {
    for (program, arguments) in ["named", "rebound", "in_place"].map(python) {
        assert_keeps_its_sum(&program, &arguments);
    }
}

#[test]
fn pythons_commit_refuses_a_swap_that_it_was_not_told_of() {
    for (way, cause) in [
        ("swapped", "the variable now no longer holds the array that was protected"),
        ("attributes", "the variable salt no longer holds"),
        ("unprotected", "the array later is committed, but was never protected"),
    ] {
        let (program, arguments) = python(way);
        assert_failed(&run("", &program, &arguments), cause);
    }
}
