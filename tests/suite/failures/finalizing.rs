//! `MPI_Finalize` fails if a rank or a message was lost, unless the program has recovered from that.

use rustix::process::Signal;
use shoal_tests::{Job, Program};

const KILLED: i32 = 128 + 9;

fn job(case: &str) -> Job {
    Program::test("finalizing").job(case).layout("1,1,2")
}

#[test]
fn it_fails_after_a_death_that_the_program_has_not_recovered_from() {
    for case in ["unnoticed_death", "agreed_only", "own_handler"] {
        assert_eq!(job(case).run().assert_passed_with_status(KILLED), 3);
    }
    assert_eq!(job("death_after_a_shrink").run().assert_passed_with_status(KILLED), 2);
}

#[test]
fn that_ends_the_job_if_errors_are_fatal() {
    for signal in [Signal::KILL, Signal::STOP] {
        let run = job(&format!("fatal_loss {}", signal.as_raw())).run();
        let names_the_culprit = run.stderr.contains("finalize failed: rank 3 on node");
        assert!(!run.status.success() && run.stdout.is_empty() && names_the_culprit, "{run}");
    }
}

#[test]
fn it_succeeds_everywhere_once_any_ranks_have_recovered() {
    for case in ["acknowledged_by_one", "shrunk_by_others", "freed_sends_before_a_shrink"] {
        assert_eq!(job(case).run().assert_passed(), 3);
    }
}

#[test]
fn a_recovery_makes_up_for_sends_only_if_their_communicator_was_freed_after_the_death() {
    for (order, status) in [0, 0, 1, 1].into_iter().enumerate() {
        let run = job(&format!("sends_left_in_a_duplicate {order}")).run();
        assert_eq!(run.assert_passed_with_status(status), 3);
    }
}

#[test]
fn it_fails_if_a_completed_send_comes_after_its_receiver_gave_the_sender_up() {
    Program::test("finalizing").job("send_after_a_silence").layout("2x1").run().assert_passed_with_status(1);
}

#[test]
fn it_returns_the_error_of_a_freed_request() {
    for case in ["freed_receive 0", "freed_receive 1", "unreceived_freed_send"] {
        job(case).run().assert_passed_with_status(1);
    }
}

#[test]
fn a_flush_or_a_detach_returns_the_error_of_a_buffered_send() {
    for (case, status) in [("buffered_sends 0", 1), ("buffered_sends 1", 0), ("short_buffered_sends", 0)] {
        job(case).run().assert_passed_with_status(status);
    }
}

#[test]
fn it_fails_if_a_freed_receive_was_too_short_for_its_message() {
    for case in ["truncated_freed_receive 0", "truncated_freed_receive 1"] {
        job(case).run().assert_passed_with_status(1);
    }
}

#[test]
fn a_job_that_ignores_the_error_fails_under_hydra_and_slurm_too() {
    let job = job("ignored_loss");
    let srun = "srun --mpi=pmi2 --kill-on-bad-exit=0 --wait=0 --nodes=2 --ntasks=4";
    for run in [job.run_under_tolerant_hydra(4), job.run_under_slurm(srun)] {
        assert!(run.status.code() == Some(1) && run.stderr.contains("MPI_Finalize failed"), "{run}");
        assert_eq!(run.stdout.matches("unflushed").count(), 3, "{run}");
    }
}

#[test]
fn the_error_of_an_attributes_callback_fails_the_job() {
    job("failed_callback").run().assert_passed_with_status(1);
}

#[test]
fn buffered_sends_leave_standard_ones_their_room() {
    job("send_behind_buffered_sends").run().assert_passed();
}

#[test]
fn a_detach_does_not_wait_for_the_receives_of_short_messages() {
    for (room, layout) in [(60, "1,1,2"), (60, "1x20"), (2, "1x20")] {
        Program::test("finalizing")
            .job(&format!("detach_before_receiving {room}"))
            .layout(layout)
            .run()
            .assert_passed();
    }
}
