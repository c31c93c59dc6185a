//! A call of several parts reports the failure of one, though another waits for a live rank.

use shoal_tests::{Job, Program};

const KILLED: i32 = 137;
/// `MPI_Waitall`, `MPI_Testall` and `MPI_Request_get_status_all`, as the program numbers them.
const CALLS: [usize; 3] = [0, 1, 2];

fn job(case: &str, layout: &str) -> Job {
    Program::test("kept_errors").job(case).layout(layout)
}

#[test]
fn no_kind_of_sendrecv_waits_for_its_send_once_its_source_is_lost() {
    for layout in ["1x3", "1,2"] {
        job("sendrecv", layout).run().assert_passed_with_status(KILLED);
    }
}

#[test]
fn a_call_for_all_of_a_long_list_reports_a_crash_and_leaves_the_rest_pending() {
    for call in CALLS {
        job(&format!("list_with_a_crash {call}"), "1,2").run().assert_passed_with_status(KILLED);
    }
}

#[test]
fn it_ends_the_job_if_errors_are_fatal() {
    for (call, name) in CALLS.into_iter().zip(["MPI_Waitall", "MPI_Testall", "MPI_Request_get_status_all"]) {
        let run = job(&format!("fatal_list {call}"), "1,2").run();
        assert!(!run.status.success() && run.stderr.contains(name), "{run}");
    }
}

#[test]
fn a_test_for_all_reports_a_deserter() {
    job("list_with_a_deserter 1", "2,1").run().assert_passed();
}

#[test]
fn a_wait_for_all_of_a_long_list_does_not_outlast_a_finalized_peer() {
    job("list_with_a_leaver 0", "2,1").run().assert_passed();
}

#[test]
fn unless_another_thread_could_cancel_it() {
    job("listener", "2,1").run().assert_passed();
}

#[test]
fn a_truncated_receive_leaves_no_request_pending() {
    for call in &CALLS[..2] {
        job(&format!("truncated {call}"), "2x1").run().assert_passed();
    }
}
