//! However a job ends, its latest confirmed checkpoint is on disk. The model is confirmed.c, of which only step 10 is ever due.

use rustix::process::{Pid, Signal, kill_process};
use shoal_tests::{Job, Program};

use super::checkpoints::{Site, assert_failed, assert_finished};

fn model(site: &Site, settings: &str) -> Job {
    model_on("2x2", site, settings)
}

fn model_on(layout: &str, site: &Site, settings: &str) -> Job {
    site.job(settings, &Program::test("confirmed"), "loop")
        .env("SHOAL_CHECKPOINT_INTERVAL", "1h")
        .layout(layout)
}

#[track_caller]
fn assert_next_job_starts_from(site: &Site, resume: &str, step: &str) {
    let run = model(site, &format!("SHOAL_RESUME={resume}")).run();
    assert_finished(&run);
    assert_eq!(run.value("from"), step, "{run}");
    site.assert_has_only_a_finished_checkpoint();
}

#[test]
fn a_job_that_loses_a_node_and_has_no_spares_saves_its_checkpoint_first() {
    for (layout, node) in [("2x2", 0), ("3,1", 0), ("3,1", 1)] {
        let (site, fault) = (Site::new(), format!("--fault kill:node={node}@5s"));
        let run = model_on(layout, &site, "ENDING=idle").options(&fault).run();
        assert_failed(&run, "0 spares are left");
        assert!(run.stdout.contains("ready") && run.stderr.contains("checkpoint 3 is saved in"), "{run}");
        assert_next_job_starts_from(&site, "on", "30");
    }
}

#[test]
fn a_job_that_waits_for_spares_saves_its_checkpoint_first() {
    let site = Site::new();
    let options = format!("--join-dir {} --fault kill:node=1@5s", site.path("join").display());
    let job = model(&site, "ENDING=idle").options(&options).start("checkpoint 3 is saved in");
    job.await_cue("waiting for more to join");
    job.end_with(Signal::KILL);
    assert_next_job_starts_from(&site, "on", "30");
}

#[test]
fn half_of_a_job_saves_the_checkpoint_without_a_quorum() {
    let site = Site::new();
    let job = model(&site, "ENDING=idle").options("--fault pause:node=0@5s");
    job.start("checkpoint 3 is saved in").end_with(Signal::KILL);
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
    assert_next_job_starts_from(&site, "on", "0");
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
