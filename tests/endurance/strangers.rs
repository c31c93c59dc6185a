//! Nobody without the job's secret can change its results or hold it up. The programs do the attacking.

use std::time::Duration;
use std::{fs, thread};

use shoal_tests::{Job, Program};
use tempfile::NamedTempFile;

use crate::HANG;

fn job(case: &str) -> Job {
    Program::test("strangers").job(case)
}

#[track_caller]
fn passes(job: Job) {
    let run = job.run();
    run.assert_passed();
    println!("{}", run.stderr);
}

/// Each rank has more half-open connections aimed at it than its share of open files.
#[test]
fn garbage_and_half_open_connections_change_nothing() {
    passes(job("garbage 500").layout("3x2").open_files(200));
}

/// With the link's rate given, start-up does not connect the pair whose first handshake is recorded.
#[test]
fn a_replayed_handshake_gets_no_answer_and_leaves_the_true_connection_alone() {
    passes(job("replay 500").layout("2x2").options("--place cyclic").env("SHOAL_MACHINE", "link=25gbit"));
}

#[test]
fn a_second_job_aimed_at_the_first_gets_no_answer_and_changes_nothing() {
    let notice = NamedTempFile::new().unwrap();
    let path = notice.path().to_str().unwrap().to_owned();
    let job = |case| job(case).layout("3x2").env("NOTICE", &path);
    thread::scope(|scope| {
        // Removing it ends the first job, also if the second fails.
        let _notice = notice;
        let first = scope.spawn(|| passes(job("first_job")));
        while fs::metadata(&path).unwrap().len() == 0 && !first.is_finished() {
            thread::sleep(Duration::from_millis(10));
        }
        passes(job("second_job").out_of_turn(Duration::from_secs(60)));
    });
}

#[test]
fn a_reset_connection_is_repaired() {
    passes(job("resets 6").layout("2,1,2"));
}

#[test]
#[ignore = "full size"]
fn two_minutes_of_resets_give_no_error_and_no_hang() {
    passes(job("resets 120").layout("4x4").out_of_turn(HANG));
}
