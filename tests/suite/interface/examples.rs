//! The short examples do what their comments say.

use std::thread;
use std::time::Duration;

use shoal_tests::{Program, built, repository};

#[test]
fn the_rust_example_keeps_its_heat() {
    let run = Program::at(env!("CARGO_BIN_EXE_heat")).job("").layout("3x2").run();
    assert_eq!(run.value("heat"), "1.000000000");
}

#[test]
fn revoking_spares_a_duplicate_that_another_library_keeps_as_mpi4py_does() {
    crate::passes_on("1x2", "block", "librarys_duplicate", "outlives_its_revoked_parent");
}

/// Neither half has a majority. The jobs mostly wait, so they take no turn.
#[test]
fn an_example_that_gives_up_says_why_and_fails() {
    let model = Program::build("examples/c/model.c").job("1000");
    let survive = Program::fortran("survive", "-std=f2018 examples/fortran/survive.f90").job("");
    thread::scope(|scope| {
        for job in [model, survive] {
            scope.spawn(|| {
                let job = job
                    .layout("2x1")
                    .options("--fault cut:link=0-1@500ms")
                    .env("SHOAL_OUTAGE_DEADLINE", "10s");
                let run = job.out_of_turn(Duration::from_secs(300)).run();
                assert!(run.status.code() == Some(1) && run.stderr.contains("giving up: "), "{run}");
            });
        }
    });
}

mod long {
    use super::*;

    /// With mpi4py's stand-ins for revoke and shrink, this would end in an error.
    #[test]
    fn the_python_example_outlives_a_node() {
        let script = repository().join("examples/python/pi.py");
        let python = Program::at(built("python/bin/python", "make mpi4py"));
        let run = python.job(script.to_str().unwrap()).layout("3x2").options("--fault kill:node=1@1s").run();
        assert_eq!(run.stdout, "pi is 3.141592654, say 4 ranks\n", "{run}");
    }

    #[test]
    fn revoking_a_communicator_ends_the_lower_case_reductions_of_mpi4py() {
        let script = repository().join("tests/programs/lower_case_reduction.py");
        let python = Program::at(built("python/bin/python", "make mpi4py"));
        let run = python.job(script.to_str().unwrap()).layout("4x1").run();
        assert_eq!(run.stdout, "3 are left\n", "{run}");
    }

    #[test]
    fn so_does_revoking_an_intercommunicator() {
        let script = repository().join("tests/programs/lower_case_intercomm.py");
        let python = Program::at(built("python/bin/python", "make mpi4py"));
        for (event, counts) in
            [("1 revokes", "2 4 2\n"), ("3 revokes", "2 4 2\n"), ("1 dies", "2\n"), ("3 dies", "1\n")]
        {
            let run = python.job(&format!("{} {event}", script.display())).layout("4x1").run();
            assert!(run.stdout == counts && !run.stderr.contains("panicked"), "{event}: {run}");
        }
    }

    #[test]
    fn the_examples_wait_out_an_outage() {
        let model = Program::build("examples/c/model.c").job("1000");
        let survive = Program::fortran("survive", "-std=f2018 examples/fortran/survive.f90").job("");
        let script = repository().join("examples/python/pi.py");
        let pi = Program::at(built("python/bin/python", "make mpi4py")).job(script.to_str().unwrap());
        thread::scope(|scope| {
            // The model sleeps 100,000 times, which takes three minutes on a busy machine even with no fault.
            for (job, limit_s) in [(model, 1200), (survive, 300), (pi, 300)] {
                scope.spawn(move || {
                    let job = job.layout("2x1").options("--fault cut:link=0-1@500ms --fault heal@22s");
                    let run = job.out_of_turn(Duration::from_secs(limit_s)).run();
                    assert!(run.stderr.contains("heal@22s applied"), "{run}");
                    assert!(run.status.success() && !run.stderr.contains("giving up"), "{run}");
                });
            }
        });
    }
}
