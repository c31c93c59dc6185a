//! A job that was asked to resume never starts afresh over an earlier one's work, and never removes it. The model is confirmed.c.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Pid, Signal, kill_process};
use shoal_tests::{Program, Run};

use super::checkpoints::{Site, assert_failed, assert_finished};
use super::saving::{assert_next_job_starts_from, idlers, model, model_on};

/// It fails before its model has begun.
#[track_caller]
fn assert_refused(run: &Run, cause: &str) {
    assert_failed(run, cause);
    assert!(!run.stdout.contains("from"), "{run}");
}

/// Its checkpoint is that of step 30.
fn aborted() -> Site {
    let site = Site::new();
    assert_failed(&model(&site, "ENDING=abort").run(), "MPI_Abort");
    site
}

#[test]
fn a_finished_job_is_resumed_only_by_name() {
    let site = Site::new();
    assert_finished(&model(&site, "ENDING=return SLURM_JOB_ID=7").run());
    for settings in ["SHOAL_RESUME=on", "SHOAL_RESUME=own SLURM_JOB_ID=7"] {
        assert_refused(&model(&site, settings).run(), "set SHOAL_RESUME=finished");
    }
    assert_next_job_starts_from(&site, "finished", "30");
    // Another batch job does what its first attempt would have.
    assert_eq!(model(&site, "SHOAL_RESUME=own SLURM_JOB_ID=8").run().value("from"), "0");
}

#[test]
fn a_job_that_was_warned_by_a_signal_does_not_count_as_finished() {
    let site = Site::new();
    let job = site.job("IDLE=1", &Program::test("kept"), "").layout("2x1").start("ready");
    let (status, printed) = job.end_with(Signal::USR1);
    assert!(status.success(), "{printed}");
    site.shell("ls saved/run-*/*/confirmed");
}

#[test]
fn nor_does_one_whose_models_alone_were_signalled() {
    let site = Site::new();
    let run = model(&site, "ENDING=killall").run();
    assert!(run.status.success(), "{run}");
    site.shell("ls saved/run-*/*/confirmed");

    let site = Site::new();
    assert_finished(&model(&site, "ENDING=raise").run());
    site.assert_has_only_a_finished_checkpoint();
}

#[test]
fn a_models_own_timer_is_no_warning() {
    let site = Site::new();
    assert_finished(&model(&site, "ENDING=timer").run());
    site.assert_has_only_a_finished_checkpoint();
}

#[test]
fn a_handler_that_is_copied_to_another_signal_runs() {
    let run = model(&Site::new(), "ENDING=copy").run();
    assert_finished(&run);
    assert!(!run.stderr.contains("going on from"), "{run}");
}

#[test]
fn a_users_copy_in_a_runs_folder_stays_though_its_name_is_a_date() {
    let site = aborted();
    site.shell("cd saved/run-*; cp -r 3-* 2027-01-10");
    assert_finished(&model(&site, "SHOAL_RESUME=on").run());
    site.shell("ls saved/run-*/2027-01-10/rank-0");
}

#[test]
fn a_resume_needs_a_directory() {
    let run = model(&Site::new(), "SHOAL_RESUME=on").env("SHOAL_CHECKPOINT_DIR", "").run();
    assert_refused(&run, "SHOAL_CHECKPOINT_DIR is not");
}

#[test]
fn a_run_that_has_lost_its_marks_is_not_begun_again() {
    let site = aborted();
    site.shell("rm saved/*/*/confirmed");
    assert_refused(&model(&site, "SHOAL_RESUME=on").run(), "has no whole checkpoint");
}

#[test]
fn checkpoints_belong_to_their_user() {
    let site = aborted();
    let run = site.path("saved").read_dir().unwrap().next().unwrap().unwrap();
    assert_eq!(run.metadata().unwrap().permissions().mode() & 0o777, 0o700);
    if !rustix::process::geteuid().is_root() {
        return eprintln!("the rest is skipped: it needs root");
    }
    for theirs in ["saved/*/3-*/rank-2", "saved/run-*"] {
        site.shell(&format!("chown 61002 {theirs}"));
        assert_refused(&model(&site, "SHOAL_RESUME=on").run(), "belongs to another user");
    }
}

#[test]
fn a_job_that_was_refused_does_not_keep_the_first_from_resuming() {
    let site = Site::new();
    let first = model(&site, "ENDING=idle").start("ready");
    let other = model_on("1x1", &site, "SHOAL_RESUME=on").out_of_turn(std::time::Duration::from_secs(100));
    assert_refused(&other.run(), "is of 4 ranks");
    first.end_with(Signal::TERM);
    assert_eq!(model(&site, "SHOAL_RESUME=on").run().value("from"), "30");
}

#[test]
fn a_rescue_that_was_killed_in_its_sync_is_completed_if_its_files_are_whole() {
    for (damage, step) in [(":", "30"), ("truncate -s -1 unfinished-*", "10")] {
        let site = aborted();
        site.shell(&format!(
            "cd saved/*/3-* && mv confirmed vouched && mv rank-1 unfinished-1-0 && {damage}"
        ));
        let from = model(&site, "SHOAL_RESUME=on").run();
        assert_eq!(from.value("from"), step, "{from}");
    }
}

#[test]
fn a_run_that_was_held_never_wins_over_its_finished_successor() {
    let site = aborted();
    let first = site.path("saved").read_dir().unwrap().next().unwrap().unwrap().path();
    let lock = fs::File::open(first.join("job")).unwrap();
    lock.lock_shared().unwrap();
    assert_finished(&model(&site, "SHOAL_RESUME=on").run());
    lock.unlock().unwrap();
    assert_eq!(model(&site, "SHOAL_RESUME=finished").run().value("from"), "50");
    assert_next_job_starts_from(&site, "off", "0");
}

#[test]
fn a_job_that_saves_nothing_still_removes_what_its_origin_has_outdated() {
    let site = aborted();
    site.shell("cp -a saved first");
    assert_finished(&model(&site, "SHOAL_RESUME=on").run());
    // As if the second job had been killed before it had tidied.
    site.shell("cp -a first/. saved && cd saved && for each in finished-*; do mv $each run-${each#*-}; done");
    let failing = format!("{} FAIL_ON=unfinalized SHOAL_RESUME=on", super::checkpoints::frail_disk());
    assert_finished(&model(&site, &failing).run());
    site.shell("[ $(ls saved/*/*/confirmed | wc -l) = 1 ]");
}

/// The job has lost its lock, as on a file system that has none.
#[test]
fn keepers_that_wake_after_their_run_was_removed_do_not_bring_it_back() {
    let site = Site::new();
    let first = model(&site, "ENDING=idle").start("ready");
    first.await_printed("that all ranks idle", |printed| idlers(printed).len() == 4);
    site.shell("cd saved/run-* && cp job copy && mv copy job");
    assert_finished(&model(&site, "SHOAL_RESUME=on").out_of_turn(std::time::Duration::from_secs(100)).run());
    kill_process(Pid::from_raw(first.pid().cast_signed()).unwrap(), Signal::TERM).unwrap();
    first.await_end();
    site.assert_has_only_a_finished_checkpoint();
}
