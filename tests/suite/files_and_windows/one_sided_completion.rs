//! One-sided calls neither succeed without their effect nor wait for ever.

use shoal_tests::{Program, Run};

use crate::{passes_on, passes_uncompressed_on};

const KILLED: i32 = 128 + 9;

fn run(layout: &str, case: &str) -> Run {
    Program::test("window_completion").job(case).layout(layout).run()
}

#[test]
fn freeing_a_window_fails_if_a_member_has_died_and_does_not_end_a_program_that_knows() {
    for case in ["free_without_a_member", "free_without_a_member 1"] {
        assert_eq!(run("1x2", case).assert_passed_with_status(KILLED), 1);
    }
}

#[test]
fn the_first_flush_of_a_rank_that_was_left_out_fails() {
    // Nobody recovers, so the job fails.
    assert_eq!(run("1x3", "tickets_after_being_left_out").assert_passed_with_status(1), 3);
}

#[test]
fn a_writer_notices_the_pause_of_any_reader() {
    for layout in ["1x3", "1,2"] {
        assert_eq!(run(layout, "paused_second_reader").assert_passed_with_status(KILLED), 2);
    }
}

#[test]
fn locking_all_notices_the_pause_of_any_holder() {
    assert_eq!(run("1x3", "paused_later_holder").assert_passed_with_status(KILLED), 2);
}

#[test]
fn a_lock_is_granted_though_its_last_holder_has_unlocked_and_finalized() {
    for _ in 0..3 {
        assert_eq!(run("12x1", "holders_finalize").assert_passed(), 12);
    }
}

#[test]
fn a_get_with_a_request_has_its_data_or_an_error() {
    passes_on("2x1", "block", "window_completion", "gets_while_the_window_fails");
}

#[test]
fn freeing_a_shared_window_waits_for_every_member() {
    passes_on("1x2", "block", "window_completion", "free_of_a_shared_window_waits");
}

#[test]
fn a_derived_type_of_wide_characters_is_replaced_atomically() {
    passes_on("1x2", "block", "window_completion", "wide_characters_are_replaced_whole");
}

#[test]
fn a_thread_that_waits_for_one_lock_of_all_does_not_hold_up_the_others() {
    passes_on("3x1", "block", "window_completion", "threads_wait_for_locks_apart");
}

#[test]
fn a_put_of_structs_inside_a_node_takes_no_memory_for_each() {
    passes_on("1x1", "block", "window_completion", "put_of_structs_takes_no_memory");
}

#[test]
fn nobody_sees_the_stores_of_a_rank_that_wakes_after_it_was_left_out() {
    // Under this limit the node's memory is System V's.
    let job = || Program::test("window_completion").job("stores_after_being_left_out").layout("1x3");
    for job in [job(), job().limits("--fsize=1048576")] {
        assert_eq!(job.run().assert_passed_with_status(0), 3);
    }
}

#[test]
fn the_stores_of_a_ranks_offspring_are_seen_until_it_has_failed() {
    for case in ["stores_of_a_failed_ranks_offspring", "stores_of_a_failed_ranks_offspring 1"] {
        assert_eq!(run("1x3", case).assert_passed_with_status(0), 2);
    }
}

#[test]
fn a_child_can_store_though_descriptors_are_closed_or_used_up() {
    let job = Program::test("window_completion").job("forks_without_descriptors").layout("1x2");
    job.open_files(256).run().assert_passed();
}

#[test]
fn so_can_grandchildren_that_reach_none_of_the_ranks_descriptors() {
    assert_eq!(run("1x2", "forks_of_a_stranger").assert_passed_with_status(0), 1);
}

#[test]
fn their_stores_too_are_seen_only_until_the_rank_has_failed() {
    assert_eq!(run("1x3", "stores_of_a_strangers_orphan 1").assert_passed_with_status(0), 2);
}

#[test]
fn windows_come_and_go_while_a_fork_waits_for_the_programs_mutex() {
    run("1x2", "window_under_a_mutex_that_fork_takes").assert_passed();
}

#[test]
fn a_barrier_does_not_overtake_the_end_of_an_access_epoch() {
    let job = Program::test("window_completion").job("test_after_a_barrier 100").layout("2,3");
    job.options("--loss 2").run().assert_passed();
}

#[test]
fn a_store_beside_a_long_put_does_not_fail_the_window() {
    passes_on("1x20", "block", "window_completion", "store_beside_a_long_put");
}

#[test]
fn a_strided_get_over_two_attachments_takes_no_memory_for_each_run() {
    passes_uncompressed_on("2x1", "block", "window_completion", "strided_get_over_two_attachments");
}

#[test]
fn an_integer_of_a_selected_kind_can_be_compared_and_swapped() {
    passes_on("1x1", "block", "window_completion", "swap_of_an_f90_integer");
}

#[test]
fn locking_all_gives_way_to_locks_that_are_taken_in_order() {
    passes_on("1,2,1", "block", "lock_order", "lock_all_between_ordered_locks");
}

#[test]
fn a_cycle_of_locks_that_nobody_can_leave_fails_the_window() {
    for layout in ["1,2,1", "1,3", "4x1"] {
        passes_on(layout, "block", "lock_order", "lock_all_between_ordered_locks 1");
    }
}

#[test]
fn a_cycle_of_locks_inside_a_node_fails_the_window() {
    passes_on("1,3", "block", "lock_order", "lock_all_beside_a_chain_of_locks");
}

#[test]
fn a_cycle_of_locks_fails_the_window_though_ranks_have_other_threads() {
    passes_on("4x1", "block", "lock_order", "cycle_beside_idle_threads");
}

#[test]
fn a_lock_whose_thread_computes_is_in_no_cycle() {
    passes_on("2x1", "block", "lock_order", "threads_wait_for_busy_holders");
}

#[test]
fn a_window_outlasts_the_pause_of_a_member_that_nobody_needs() {
    passes_on("3x1", "block", "lock_order", "work_beside_a_paused_rank");
}

#[test]
fn so_it_does_if_the_others_lock_their_own_parts_to_store_there() {
    passes_on("3x1", "block", "lock_order", "stores_beside_a_paused_rank");
}

#[test]
fn or_if_they_lock_all_to_store_in_memory_of_their_own() {
    passes_on("3x1", "block", "lock_order", "stores_beside_a_paused_rank 1");
}

#[test]
fn a_wait_for_a_lock_that_has_timed_out_keeps_nobody_from_it() {
    let job = Program::test("lock_order").job("lock_after_a_timeout").layout("3x1");
    job.env("SHOAL_MESSAGE_DEADLINE", "1s").run().assert_passed();
}

#[test]
fn polling_a_window_notices_a_paused_member() {
    for layout in ["1x2", "2x1"] {
        let run = Program::test("lock_order").job("polling_for_a_paused_rank").layout(layout).run();
        assert_eq!(run.assert_passed_with_status(KILLED), 1);
    }
}

#[test]
fn so_does_polling_under_locks_between_other_accesses() {
    let run = Program::test("lock_order").job("polling_for_a_paused_rank 1").layout("2x1").run();
    assert_eq!(run.assert_passed_with_status(KILLED), 1);
}

#[test]
fn a_fault_from_before_a_window_was_made_does_not_excuse_its_failure() {
    let run = run("1x3", "free_after_a_second_crash");
    assert!(run.stderr.contains("MPI_Win_free") && !run.stdout.contains("went on"), "{run}");
}

#[test]
fn the_first_get_with_a_request_of_a_rank_that_was_left_out_fails() {
    assert_eq!(run("1x3", "tickets_after_being_left_out 1").assert_passed_with_status(1), 3);
}

/// The exit races with a message of the origin, so there are several targets and jobs.
#[test]
fn a_target_may_exit_as_soon_as_its_exposure_epoch_has_ended() {
    for _ in 0..5 {
        Program::test("exit_after_exposure").job("").layout("4x1").run().assert_passed();
    }
}
