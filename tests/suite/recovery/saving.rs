//! However a job ends, its latest confirmed checkpoint is on disk. The model is confirmed.c, of which only step 10 is ever due.

use std::ops::Range;

use rustix::process::{Pid, Signal, kill_process};
use shoal_tests::{Job, Program, Running};

use super::checkpoints::{Site, assert_failed, assert_finished, frail_disk};

pub fn model(site: &Site, settings: &str) -> Job {
    model_on("2x2", site, settings)
}

pub fn model_on(layout: &str, site: &Site, settings: &str) -> Job {
    site.job(settings, &Program::test("confirmed"), "loop")
        .env("SHOAL_CHECKPOINT_INTERVAL", "1h")
        .layout(layout)
}

/// Each rank that idles, with the process ids of its model and its keeper.
pub fn idlers(printed: &str) -> Vec<Vec<i32>> {
    let lines = printed.lines().filter_map(|line| line.strip_prefix("idling: ")?.strip_suffix('.'));
    lines.map(|line| line.split(' ').map(|word| word.parse().unwrap()).collect()).collect()
}

/// Once all four ranks idle behind their third checkpoint, stops the `victims` with their keepers, and then sends those `signal`.
fn strike_when_idle(job: Job, victims: Range<i32>, signal: Signal) -> Running {
    let job = job.start("ready");
    job.await_printed("that all ranks idle", |printed| idlers(printed).len() == 4);
    let idlers = idlers(&job.printed());
    for signal in [Signal::STOP, signal] {
        for &pid in idlers.iter().filter(|it| victims.contains(&it[0])).flat_map(|it| it[1..].iter().rev()) {
            // A model dies with its keeper.
            _ = kill_process(Pid::from_raw(pid).unwrap(), signal);
        }
    }
    job
}

#[track_caller]
pub fn assert_next_job_starts_from(site: &Site, resume: &str, step: &str) {
    let run = model(site, &format!("SHOAL_RESUME={resume}")).run();
    assert_finished(&run);
    assert_eq!(run.value("from"), step, "{run}");
    site.assert_has_only_a_finished_checkpoint();
}

#[test]
fn a_job_that_loses_a_node_and_has_no_spares_saves_its_checkpoint_first() {
    for (layout, node) in [("2x2", 0..2), ("3,1", 0..3), ("3,1", 3..4)] {
        let site = Site::new();
        let (status, printed) =
            strike_when_idle(model_on(layout, &site, "ENDING=idle"), node, Signal::KILL).await_end();
        assert!(!status.success() && printed.contains("0 spares are left"), "{printed}");
        assert!(printed.contains("checkpoint 3 is saved in"), "{printed}");
        assert_next_job_starts_from(&site, "on", "30");
    }
}

#[test]
fn a_job_that_waits_for_spares_saves_its_checkpoint_first() {
    let site = Site::new();
    let options = format!("--join-dir {}", site.path("join").display());
    let job = strike_when_idle(model(&site, "ENDING=idle").options(&options), 2..4, Signal::KILL);
    job.await_cue("checkpoint 3 is saved in");
    job.await_cue("waiting for more to join");
    job.end_with(Signal::KILL);
    assert_next_job_starts_from(&site, "on", "30");
}

#[test]
fn half_of_a_job_saves_the_checkpoint_without_a_quorum() {
    let site = Site::new();
    let job = strike_when_idle(model(&site, "ENDING=idle"), 0..2, Signal::STOP);
    job.await_cue("checkpoint 3 is saved in");
    job.end_with(Signal::KILL);
    assert_next_job_starts_from(&site, "on", "30");
}

/// The model is held, so it cannot act on the signal. The other half stays stopped, since only the keepers get it.
#[test]
fn sigterm_ends_keepers_that_lack_a_quorum_once_they_have_saved_the_checkpoint() {
    let site = Site::new();
    let job = strike_when_idle(model(&site, "ENDING=idle"), 0..2, Signal::STOP);
    job.await_cue("waiting for a quorum");
    let keepers = idlers(&job.printed()).into_iter().filter(|it| it[0] >= 2).map(|it| it[2]);
    keepers.for_each(|pid| kill_process(Pid::from_raw(pid).unwrap(), Signal::TERM).unwrap());
    let (status, printed) = job.await_end();
    assert!(!status.success(), "{printed}");
    assert_next_job_starts_from(&site, "on", "30");
}

#[test]
fn a_job_that_is_asked_to_end_saves_its_checkpoint_whether_it_obeys_or_not() {
    let site = Site::new();
    let (status, printed) = model(&site, "ENDING=idle").start("ready").end_with(Signal::TERM);
    assert!(!status.success(), "{printed}");
    assert_next_job_starts_from(&site, "on", "30");

    let job = model(&site, "ENDING=idle IGNORES_SIGTERM=1").start("ready");
    kill_process(Pid::from_raw(job.pid() as i32).unwrap(), Signal::TERM).unwrap();
    job.await_cue("checkpoint 3 is saved in");
    job.end_with(Signal::KILL);
    assert_next_job_starts_from(&site, "on", "30");
}

#[test]
fn a_job_that_aborts_saves_its_checkpoint_first() {
    let site = Site::new();
    assert_failed(&model(&site, "ENDING=abort").run(), "MPI_Abort");
    assert_next_job_starts_from(&site, "on", "30");
}

#[test]
fn a_sync_puts_the_last_commit_on_disk_or_fails() {
    let site = Site::new();
    model(&site, "ENDING=sync").start("ready").end_with(Signal::KILL);
    assert_next_job_starts_from(&site, "on", "30");

    let run = Program::test("confirmed").job("loop").env("ENDING", "sync").layout("2x1").run();
    assert_failed(&run, "the class is MPI_ERR_IO");
    assert!(run.stderr.contains("without SHOAL_CHECKPOINT_DIR"), "{run}");
}

#[test]
fn the_last_commit_of_a_finished_job_stays_until_the_next_job_has_saved_one() {
    let site = Site::new();
    assert_finished(&model(&site, "ENDING=return").run());
    assert_next_job_starts_from(&site, "finished", "30");
    // This job commits nothing.
    assert_next_job_starts_from(&site, "finished", "50");
    assert_failed(&model_on("3x1", &site, "SHOAL_RESUME=finished").run(), "is of 4 ranks");
    assert_next_job_starts_from(&site, "finished", "50");
    assert_next_job_starts_from(&site, "off", "0");
}

#[test]
fn a_result_that_is_lost_under_another_launcher_costs_no_checkpoint() {
    let (site, cluster) = (Site::new(), shoal_tests::repository().join("tests/slurm/cluster.sh"));
    let job = format!(
        "env SHOAL_CHECKPOINT_DIR=saved srun --mpi=pmi2 {}",
        Program::test("confirmed").path().display()
    );
    site.shell(&format!("{} salloc --quiet -n 4 {job} loop > /dev/full; :", cluster.display()));
    assert_next_job_starts_from(&site, "finished", "50");
}

/// Once the job is ready, its disk stalls on the files whose names have `part`, until there is a file `go`.
fn with_stalling_disk(site: &Site, part: &str, start: impl FnOnce(Job) -> Running) -> Running {
    site.shell("touch go");
    let job = start(model(site, &format!("ENDING=idle {} STALL_ON={part}", frail_disk())));
    site.shell("rm go");
    job
}

fn signal_launcher(job: &Running, signal: Signal) {
    kill_process(Pid::from_raw(job.pid().cast_signed()).unwrap(), signal).unwrap();
}

/// `--timeout` and an abort end a job as the second Ctrl-C does.
#[test]
fn the_launcher_kills_no_keeper_that_is_saving() {
    let site = Site::new();
    let job = with_stalling_disk(&site, "unfinished-", |job| job.start("ready"));
    signal_launcher(&job, Signal::INT);
    job.await_cue("some still run");
    signal_launcher(&job, Signal::INT);
    job.await_cue("the last checkpoint is still being written");
    site.shell("touch go");
    assert!(!job.await_end().0.success());
    assert_next_job_starts_from(&site, "on", "30");
}

/// Hydra kills all keepers when one has left. That one would wait for 5 s at Hydra's own fence.
#[test]
fn no_keeper_leaves_while_another_is_saving() {
    let site = Site::new();
    let job = with_stalling_disk(&site, "unfinished-1-", |job| job.start_under_hydra(4, "ready"));
    signal_launcher(&job, Signal::TERM);
    site.shell("sleep 7; touch go");
    job.await_end();
    assert_next_job_starts_from(&site, "on", "30");
}

#[test]
fn a_job_whose_last_checkpoint_cannot_be_saved_has_failed() {
    let site = Site::new();
    let run = model(&site, &format!("ENDING=return {} FAIL_ON=/3-4-", frail_disk())).run();
    assert_failed(&run, "the last checkpoint, 3, could not be saved");
    assert_next_job_starts_from(&site, "on", "10");

    let run = model(&site, "ENDING=signal IGNORES_SIGTERM=1").env("SHOAL_CHECKPOINT_DIR", "").run();
    assert_failed(&run, "no SHOAL_CHECKPOINT_DIR has its last checkpoint");
}

#[test]
fn a_disk_that_comes_back_without_the_saved_checkpoint_gets_it_again() {
    let site = Site::new();
    let job = model(&site, "ENDING=sync").start("ready");
    site.shell("rm -r saved/*/3-*");
    job.end_with(Signal::TERM);
    assert_next_job_starts_from(&site, "on", "30");
}

/// The warning has checkpoint 3 rescued, of which the model knows nothing. Its own later writes fail, as on a disk that this has filled.
#[test]
fn a_write_that_fails_clears_away_what_a_rescue_has_outdated() {
    let site = Site::new();
    let job = model(&site, &format!("ENDING=wait IGNORES_SIGTERM=1 {} FAIL_ON=/4-4-", frail_disk()));
    let job = job.start("ready");
    signal_launcher(&job, Signal::TERM);
    job.await_cue("checkpoint 3 is saved in");
    site.shell("touch onward");
    job.await_cue("has waited at step 40");
    job.end_with(Signal::KILL);
    site.shell("[ -e saved/*/3-*/confirmed ] && [ ! -e saved/*/1-* ]");
}

#[test]
fn a_suspension_uses_none_of_the_time_that_a_disk_has() {
    let site = Site::new();
    let settings = format!("{} STALL_ON=/3-4- ENDING=sync SHOAL_DEADLINE=5s", frail_disk());
    let job = model(&site, &settings).start("syncing");
    signal_launcher(&job, Signal::TSTP);
    site.shell("sleep 6; touch go");
    signal_launcher(&job, Signal::CONT);
    job.await_cue("ready");
}

/// The launcher gives no mark for it, as when it has had the signal before it has heard of the loss.
#[test]
fn an_order_to_end_that_finds_no_model_ends_the_wait_for_spares() {
    let site = Site::new();
    let options = format!("--join-dir {}", site.path("join").display());
    let job = model(&site, "ENDING=idle").options(&options).start("ready");
    job.await_printed("that all ranks idle", |printed| idlers(printed).len() == 4);
    let idlers = idlers(&job.printed());
    let signal = |is_victim, signal| {
        for idler in idlers.iter().filter(|it| (it[0] >= 2) == is_victim) {
            kill_process(Pid::from_raw(idler[2]).unwrap(), signal).unwrap();
        }
    };
    signal(true, Signal::KILL);
    job.await_cue("waiting for more to join");
    signal(false, Signal::TERM);
    assert!(!job.await_end().0.success());
    assert_next_job_starts_from(&site, "on", "30");
}
