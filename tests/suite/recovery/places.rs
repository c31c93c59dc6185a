//! Where a stream that the set-up has opened stands after a recovery, and what becomes of output that breaks the guide's rules.

use std::fs;

use shoal_tests::{Program, Run};

use super::checkpoints::Site;

fn in_c() -> Program {
    Program::test("placed_series")
}

fn in_fortran() -> Program {
    Program::fortran("placed_units", "tests/programs/placed_units.f90")
}

fn run(program: &Program, habit: &str, has_fault: bool, options: &str) -> (Run, Vec<u8>) {
    let site = Site::new();
    if !has_fault {
        fs::create_dir(site.path("fault")).unwrap();
    }
    let run = site.job("", program, habit).layout("2x1").options(options).run();
    assert!(run.status.success() && run.stderr.contains("going on from") == has_fault, "{habit}: {run}");
    (run, fs::read(site.path("series")).unwrap())
}

#[track_caller]
fn assert_as_without_a_fault(program: &Program, habit: &str) {
    let ((_, right), (run, series)) = (run(program, habit, false, ""), run(program, habit, true, ""));
    assert_eq!(series, right, "{habit}: {run}");
}

#[test]
fn a_stream_is_written_from_its_place_at_the_checkpoint() {
    assert_as_without_a_fault(&in_c(), "flows");
}

#[test]
fn a_stream_stands_where_the_set_up_has_left_it_until_the_first_protect() {
    assert_as_without_a_fault(&in_c(), "tells");
}

#[test]
fn a_stream_unit_keeps_its_place_even_if_it_can_only_be_written() {
    for habit in ["counts", "prints", "inquires"] {
        assert_as_without_a_fault(&in_fortran(), habit);
    }
}

#[test]
fn an_mpi_file_is_written_from_its_pointers_at_the_checkpoint() {
    for habit in ["points", "orders", "shares"] {
        assert_as_without_a_fault(&in_c(), habit);
    }
}

#[test]
fn a_direct_unit_can_read_its_committed_records() {
    assert_as_without_a_fault(&in_fortran(), "recalls");
}

#[test]
fn a_survivor_writes_out_what_it_has_written_just_after_a_commit() {
    assert_as_without_a_fault(&in_c(), "reports");
    assert_as_without_a_fault(&in_fortran(), "trails");
}

fn rehearse(program: &Program, habit: &str) -> Run {
    let (run, _) = run(program, habit, false, "--rehearse");
    assert!(run.stderr.contains("the rehearsal from checkpoint 1"), "{habit}: {run}");
    run
}

#[test]
fn a_rehearsal_shows_records_that_come_twice() {
    let run = rehearse(&in_c(), "appends");
    assert!(run.stderr.contains("/log: it has added the repeated steps' records again"), "{run}");
}

#[test]
fn a_rehearsal_shows_output_that_follows_the_commit() {
    let (c, fortran) = (in_c(), in_fortran());
    for (program, habit, name) in [
        (&c, "trails", "series"),
        (&c, "reports", "series"),
        (&c, "snapshots", "1"),
        (&fortran, "trails", "series"),
    ] {
        let run = rehearse(program, habit);
        assert!(
            run.stderr.contains(&format!("/{name}: it is written between a commit and")),
            "{habit}: {run}"
        );
    }
}

#[test]
fn a_rehearsal_has_nothing_against_repeatable_output() {
    for (program, habit) in [(in_c(), "flows"), (in_c(), "tells"), (in_fortran(), "recalls")] {
        let run = rehearse(&program, habit);
        assert!(!run.stderr.contains("warning"), "{habit}: {run}");
    }
}
