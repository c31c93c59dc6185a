//! The ways in which a job can be started.

use shoal_tests::Program;

#[test]
fn with_no_launcher_a_program_is_a_job_of_one() {
    assert_eq!(Program::test("collectives").job("ragged 100").run_alone().assert_passed(), 1);
}

#[test]
fn shoal_run_starts_as_many_ranks_as_the_layout_has() {
    assert_eq!(Program::test("messages").job("tags").layout("7,1,5,3").run().assert_passed(), 16);
}

#[test]
fn hydra_can_start_a_job() {
    assert_eq!(Program::test("collectives").job("ragged 100").run_under_hydra(5).assert_passed(), 5);
}

#[test]
fn the_default_handler_ends_a_job_that_hydra_started() {
    let run = Program::test("errors").job("default_handler").run_under_hydra(3);
    assert!(!run.status.success() && run.stderr.contains("MPI_Send"), "{run}");
}
