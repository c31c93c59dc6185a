//! Bad arguments, and the end of a job.

use shoal_tests::Program;

use crate::passes_on;

#[test]
fn a_bad_argument_to_a_local_call_gets_its_class_and_closes_nothing() {
    passes_on("2,1", "block", "errors", "local_arguments");
}

#[test]
fn a_bad_argument_to_a_collective_gets_its_class() {
    passes_on("2,1", "block", "errors", "collective_arguments");
}

#[test]
fn one_ranks_bad_argument_closes_that_communicator_everywhere() {
    passes_on("3,2", "block", "errors", "one_bad_rank");
}

#[test]
fn the_default_handler_ends_every_rank_and_names_the_call() {
    let run = Program::test("errors").job("default_handler").layout("2x2").run();
    assert!(!run.status.success() && run.stdout.is_empty() && run.stderr.contains("MPI_Send"), "{run}");
}

#[test]
fn abort_ends_every_rank_and_its_code_is_the_jobs_status() {
    let run = Program::test("errors").job("abort_with_code 42").layout("2x2").run();
    assert_eq!(run.status.code(), Some(42), "{run}");
}

#[test]
fn an_abort_is_never_a_success() {
    for code in [0, 256, -512] {
        let job = Program::test("errors").job(&format!("abort_with_code {code}")).layout("2x1");
        for run in [job.run(), job.run_under_hydra(2), job.run_alone()] {
            assert_eq!(run.status.code(), Some(1), "{run}");
        }
    }
}

#[test]
fn a_collective_goes_round_a_link_that_broke_while_ranks_at_both_its_ends_stayed_away() {
    let job = Program::test("patience").job("a_link_breaks_before_late_ranks 3").layout("4x2");
    let run = job.options("--latency 50us --fault cut:link=1-2@2s --fault blackhole:link=0-3:large@2s").run();
    run.assert_passed();
    for link in ["node1 and node2", "node0 and node3"] {
        assert_eq!(
            run.stderr.matches(&format!("stuck on the link between nodes {link}")).count(),
            1,
            "{run}"
        );
    }
}

#[test]
fn a_node_without_tcp_fails_a_collective_while_ranks_stay_away() {
    let job = Program::test("patience").job("a_node_is_cut_off_before_late_ranks 3").layout("4x2");
    let run = job.options("--latency 50us --fault blackhole:node=2@2s --fault heal@14s").run();
    run.assert_passed();
}

#[test]
fn a_link_that_breaks_at_the_coordinator_evicts_nobody_until_one_end_finalizes() {
    let job = Program::test("patience").job("a_link_breaks_before_a_shrink 3").layout("3x2");
    assert_eq!(job.options("--latency 50us --fault cut:link=0-2@2s").run().assert_passed(), 6);
}

const MPI_ERR_INTERN: i32 = 17;

#[test]
fn a_panic_ends_its_rank_whatever_the_handler_and_the_others_see_it_fail() {
    let run = Program::test("panic").job("lost_timer 1").layout("2x2").run();
    assert_eq!(run.assert_passed_with_status(MPI_ERR_INTERN), 3);
    assert!(run.stderr.contains("rank 0: internal error"), "{run}");
}

#[test]
fn so_does_the_loss_of_a_descriptor_which_is_the_programs_error() {
    let run = Program::test("panic").job("lost_timer").layout("2x2").run();
    assert_eq!(run.assert_passed_with_status(MPI_ERR_INTERN), 3);
    assert!(run.stderr.contains("rank 0: the program has closed or replaced a descriptor"), "{run}");
    assert!(!run.stderr.contains("internal error") && !run.stderr.contains("panicked"), "{run}");
}

#[test]
fn a_sandbox_that_forbids_membarrier_from_the_start_does_no_harm() {
    Program::test("panic").job("sandbox_before_init").run_alone().assert_passed();
}

#[test]
fn a_sandbox_that_forbids_membarrier_later_does_no_harm() {
    Program::test("panic").job("sandbox_after_init").run_alone().assert_passed();
}

#[test]
fn a_sandbox_that_forbids_reading_other_ranks_later_does_no_harm() {
    for layout in ["1x2", "1x3", "2x2"] {
        passes_on(layout, "block", "panic", "sandbox_without_reading");
    }
}

#[test]
fn a_handle_of_another_mpi_is_recognised_and_a_stale_one_is_not() {
    passes_on("1x1", "block", "errors", "foreign_handles");
}
