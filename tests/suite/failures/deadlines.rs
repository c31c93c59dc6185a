//! Every way of waiting for a message ends at its deadline. The simulator's tests have the exact times.

use std::thread;
use std::time::Duration;

use shoal_tests::Program;

/// As the program numbers them.
const SEND: usize = 2;
const WAYS: usize = 9;

/// Side by side, since they only wait.
fn pass(setting: &str, cases: impl Iterator<Item = String>) {
    let program = Program::test("deadlines");
    thread::scope(|scope| {
        for case in cases {
            let job =
                program.job(&case).layout("2x1").env(setting, "5s").out_of_turn(Duration::from_secs(120));
            scope.spawn(move || job.run().assert_passed());
        }
    });
}

#[test]
fn no_wait_outlasts_its_finalized_peers_by_more_than_the_deadline() {
    pass("SHOAL_DEADLINE", (0..WAYS).filter(|&way| way != SEND).map(|way| format!("orphaned {way}")));
}

#[test]
fn a_wait_for_a_live_rank_has_a_deadline_if_one_is_set() {
    pass("SHOAL_MESSAGE_DEADLINE", (0..WAYS).map(|way| format!("overdue {way}")));
}

#[test]
fn a_wait_for_any_does_not_outlast_a_deserter() {
    Program::test("deadlines").job("deserted").layout("2x1").run().assert_passed();
}

#[test]
fn nor_does_it_outlast_a_finalized_peer_if_its_other_peers_wait_for_it() {
    for (case, layout) in [("deadlocked 0", "3x1"), ("deadlocked 1", "2x2")] {
        Program::test("deadlines").job(case).layout(layout).run().assert_passed();
    }
}

#[test]
fn a_wait_for_all_that_holds_a_failure_is_no_part_of_a_deadlock() {
    for case in ["not_for_long 1", "not_for_long 100"] {
        Program::test("deadlines").job(case).layout("2,1").run().assert_passed();
    }
}

#[test]
fn a_wait_for_all_leaves_its_other_requests_pending_once_one_has_failed() {
    for way in 0..4 {
        Program::test("deadlines").job(&format!("left_pending {way}")).layout("2,1").run().assert_passed();
    }
}

#[test]
fn a_blocking_sendrecv_whose_receive_has_failed_does_not_wait_for_its_send() {
    for layout in ["1x3", "3x1"] {
        Program::test("deadlines").job("half_failed").layout(layout).run().assert_passed();
    }
}
