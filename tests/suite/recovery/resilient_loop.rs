//! The resilient loop and its checkpoints. On four nodes of two ranks, rank 2's partner is rank 6.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use shoal_tests::{Job, Program, Run, built, repository};
use tempfile::TempDir;

fn model() -> Job {
    Program::test("resilient").job("loop").layout("4x2")
}

/// Commits come every 10 steps.
fn losing(ranks: &[usize], step: usize) -> Job {
    let mask: usize = ranks.iter().map(|rank| 1 << rank).sum();
    model().options("--spares 4").env("VICTIMS", &mask.to_string()).env("AT", &step.to_string())
}

fn on_disk(job: Job, directory: &TempDir) -> Job {
    job.env("SHOAL_CHECKPOINT_DIR", directory.path().to_str().unwrap())
}

#[track_caller]
fn finishes_from(job: Job, step: usize) -> Run {
    let run = job.run();
    // The proof of a recovery may start the model again later.
    let checks = run.stderr.matches("to check the recovery").count();
    let last_start = run.stdout.lines().filter(|line| line.starts_with("from ")).nth_back(checks);
    assert_eq!(last_start, Some(&*format!("from {step}")), "{run}");
    assert!(run.status.success() && run.stdout.matches("of 8 passed").count() == 8, "{run}");
    run
}

#[track_caller]
fn fails_with(job: Job, cause: &str) {
    let run = job.run();
    assert!(
        !run.status.success() && run.stderr.contains(cause) && !run.stdout.contains("passed"),
        "{cause}: {run}"
    );
}

#[test]
fn ranks_that_wait_on_derived_communicators_all_go_back_to_the_last_checkpoint() {
    let run = finishes_from(losing(&[2, 3], 35), 30);
    assert!(run.stderr.contains("going on from checkpoint 3, after: "), "{run}");
    finishes_from(losing(&[0], 35), 30);
}

#[test]
fn ranks_that_wait_in_a_window_go_back_too() {
    finishes_from(losing(&[2], 35).env("TWIST", "fences"), 30);
}

#[test]
fn before_the_first_commit_arrays_get_their_first_values_back() {
    finishes_from(losing(&[5], 7), 0);
}

#[test]
fn the_checkpoint_before_stays_while_a_commit_is_unconfirmed() {
    // The copies take a second or more.
    let job = losing(&[0], 20).env("TWIST", "unconfirmed").env("SHOAL_MACHINE", "link=10mbit");
    finishes_from(job.options("--bandwidth 10mbit"), 10);
}

#[test]
fn a_restore_that_could_overwrite_an_access_is_refused_in_a_window_from_before_the_loop() {
    fails_with(model().env("TWIST", "early_window"), "put a barrier in between");
}

#[test]
fn a_program_may_communicate_before_the_loop() {
    finishes_from(losing(&[3], 25).env("TWIST", "early"), 20);
}

#[test]
fn a_paused_rank_is_replaced() {
    finishes_from(losing(&[4], 15).env("SIGNAL", "19"), 10);
}

#[test]
fn a_whole_rack_may_be_lost() {
    finishes_from(losing(&[2, 3, 6, 7], 25).env("TWIST", "racks"), 20);
}

#[test]
fn a_program_that_asks_for_codes_and_ignores_them_commits_nothing_wrong() {
    finishes_from(losing(&[3], 25).env("TWIST", "ignores_codes"), 20);
}

#[test]
fn a_pass_does_not_receive_what_the_last_sent_to_its_own_rank() {
    finishes_from(losing(&[3], 25).env("TWIST", "notes"), 20);
}

#[test]
fn writes_that_a_fault_has_ended_are_made_again() {
    let file = tempfile::NamedTempFile::new().unwrap();
    finishes_from(losing(&[3], 25).env("OUTPUT", file.path().to_str().unwrap()), 20);
    assert_eq!(fs::read(file).unwrap(), Vec::from_iter((0..50).flat_map(|step| [step; 8])));
}

#[test]
fn a_loss_beyond_the_copies_gives_the_disks_checkpoint_or_an_error() {
    fails_with(losing(&[2, 6], 35), "checkpoint 3 was lost with a rank and its partner");
    let directory = tempfile::tempdir().unwrap();
    let run = finishes_from(on_disk(losing(&[2, 6], 35), &directory), 10);
    assert!(run.stderr.contains("checkpoint 3 is not whole in memory, so checkpoint 1 is read"), "{run}");
    let left = entries(directory.path());
    assert!(left.len() == 1 && left[0].to_str().unwrap().contains("/finished-"), "{left:?}");
}

#[test]
fn a_program_that_breaks_a_rule_is_told_which() {
    for (twist, cause) in [
        ("same_name", "two arrays have the name `step`"),
        ("pending", "a request is active"),
        ("unreceived", "a message waits for rank 5"),
        ("gives_up", "returned 7 on rank 2"),
        ("revokes", "recoveries in a row have not helped"),
        ("commits_less", "ranks disagree on when to commit"),
    ] {
        fails_with(model().env("TWIST", twist), cause);
    }
    fails_with(model().env("SHOAL_CHECKPOINT_DIR", "/dev/null/tides"), "/dev/null/tides");
}

#[test]
fn a_commit_refuses_an_unfinished_message_wherever_that_is() {
    let job = |case| Program::test("commits").job(case).layout("2x4");
    // No collective needs the link at first, and the message waits for a detour.
    let delayed = Program::test("commits").job("on_the_wire").layout("12x1").env("SHOAL_ALGORITHM", "tree");
    fails_with(delayed.options("--fault cut:link=5-11@launch+0s"), "cannot save it; receive it first");
    fails_with(job("probed"), "a message has been sent and not received");
    fails_with(job("freed_receive"), "rank 1 has a receive under way");
    job("finished").run().assert_passed();
}

#[test]
fn a_checkpoint_has_every_one_sided_access_from_before_its_commit_and_none_from_after() {
    let run = Program::test("commits").job("one_sided").layout("4x1").options("--spares 1").run();
    assert!(run.status.success() && run.stderr.contains("going on from checkpoint"), "{run}");
}

#[test]
fn the_directory_may_be_relative_and_new() {
    let directory = tempfile::tempdir_in(".").unwrap();
    std::fs::remove_dir(&directory).unwrap();
    let name = directory.path().file_name().unwrap().to_str().unwrap();
    finishes_from(model().env("SHOAL_CHECKPOINT_DIR", name), 0);
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// The directory of a job that ran out of spares at step 35, and the folder of its third checkpoint.
fn interrupted() -> (TempDir, PathBuf) {
    let directory = tempfile::tempdir().unwrap();
    let job = model().env("VICTIMS", "8").env("AT", "35").env("SHOAL_CHECKPOINT_INTERVAL", "1ns");
    fails_with(on_disk(job.env("TWIST", "waits"), &directory), "0 spares are left");
    let is_third = |folder: &PathBuf| folder.file_name().unwrap().to_str().unwrap().starts_with("3-");
    let folders = entries(&entries(directory.path())[0]);
    assert!(folders.len() <= 2, "old checkpoints are removed: {folders:?}");
    (directory, folders.into_iter().find(is_third).unwrap())
}

fn resuming(job: Job, directory: &TempDir) -> Job {
    on_disk(job, directory).env("SHOAL_RESUME", "on")
}

#[test]
fn a_new_job_resumes_only_if_asked_and_only_the_same_run() {
    let (directory, folder) = interrupted();
    let program = Program::test("resilient");
    fails_with(on_disk(model(), &directory), "set SHOAL_RESUME=on");
    fails_with(resuming(program.job("loop 1").layout("4x2"), &directory), "this job runs `");
    fails_with(resuming(program.job("loop").layout("3x2"), &directory), "is of 8 ranks, and this job has 6");
    fails_with(resuming(model().env("TWIST", "shrinks"), &directory), "when it was saved");
    fails_with(resuming(model().env("TWIST", "forgets"), &directory), "which this pass has not named");

    let (_other, other_folder) = interrupted();
    let other_run = other_folder.parent().unwrap();
    let intruder = directory.path().join(other_run.file_name().unwrap());
    fs::rename(other_run, &intruder).unwrap();
    fails_with(resuming(model(), &directory), "checkpoints of 2 runs");
    fs::remove_dir_all(intruder).unwrap();

    let torn = folder.with_file_name("4-8-00000000000000aa");
    fs::create_dir(&torn).unwrap();
    fs::copy(folder.join("rank-0"), torn.join("rank-0")).unwrap();
    let run = finishes_from(resuming(program.job("loop").layout("5,3"), &directory), 30);
    assert!(run.stderr.contains("is ignored: only 1 of 8 ranks wrote it"), "{run}");
}

#[test]
fn a_file_that_is_damaged_swapped_or_missing_is_an_error() {
    let (directory, folder) = interrupted();
    // The job may have ended before it made the mark.
    fs::write(folder.join("confirmed"), "").unwrap();
    let file = folder.join("rank-5");
    let mut bytes = fs::read(&file).unwrap();
    bytes[5000] ^= 1;
    fs::write(&file, bytes).unwrap();
    fails_with(resuming(model(), &directory), "rank-5 is damaged");
    fs::copy(folder.join("rank-4"), &file).unwrap();
    fails_with(resuming(model(), &directory), "rank-5 belongs to another");
    fs::remove_file(&file).unwrap();
    fails_with(resuming(model(), &directory), "rank-5: No such file");
}

#[test]
fn every_fortran_binding_has_the_loop() {
    for (name, binding) in crate::interface::fortran::BINDINGS {
        let arguments = format!("-O2 {binding} tests/fortran/resilient.F90");
        let job = Program::fortran(&format!("resilient-{name}"), &arguments).job("");
        let run = job.layout("3x1").options("--spares 1").run();
        assert!(run.status.success() && run.stdout == "from 21 total 70050\n", "{run}");
    }
}

#[test]
fn the_rings_in_python_and_rust_keep_their_bits_through_the_loss_of_a_node() {
    let script = repository().join("examples/python/ring.py");
    let python = Program::at(built("python/bin/python", "make mpi4py")).job(script.to_str().unwrap());
    let python = python.env("PYTHONPATH", built("prefix/lib/python", "make").to_str().unwrap());
    for job in [Program::at(env!("CARGO_BIN_EXE_ring")).job(""), python.env("PYTHONDONTWRITEBYTECODE", "1")] {
        let job = job.layout("3x2");
        let expected = job.run();
        let run = job.options("--spares 2 --fault kill:node=1@1500ms").run();
        assert!(run.stderr.contains("going on from checkpoint"), "{run}");
        assert_eq!(run.value("energy"), expected.value("energy"));
    }
}

#[track_caller]
fn keeps_its_digest_through_100_crashes(job: Job) {
    let job = job.layout("4x2").out_of_turn(Duration::from_secs(400));
    let expected = job.run();
    let storm = Program::fortran("libstorm.so", "-shared -fPIC tests/programs/storm.c");
    let (directory, tally) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let job = on_disk(job, &directory).env("SHOAL_CHECKPOINT_INTERVAL", "1s").options("--spares 100");
    let job = job.env("LD_PRELOAD", storm.path().to_str().unwrap()).env("CRASHES", "100");
    let run = job.env("TALLY", tally.path().to_str().unwrap()).run();
    assert_eq!(run.value("digest"), expected.value("digest"), "{run}");
    let tally = fs::read_to_string(tally).unwrap();
    assert!(tally.len() == 100 && tally.contains('r'), "{tally}");
}

#[test]
fn the_fortran_example_keeps_its_digest_through_100_crashes() {
    keeps_its_digest_through_100_crashes(
        Program::fortran("waves", "-O2 -std=f2018 examples/fortran/waves.f90").job("40000"),
    );
}

#[test]
fn the_tidal_model_keeps_its_digest_through_100_crashes() {
    let arguments = "--steps 6000 --transpose-every 15 --survive --checkpoint-every 20";
    keeps_its_digest_through_100_crashes(Program::build("examples/tidal").job(arguments));
}
