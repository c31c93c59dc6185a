//! New spares that join a running job.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};
use shoal_tests::{Job, Program, Run, repository};

use crate::diagnosis::long::debugging::shoal;

const TIMEOUT: Duration = Duration::from_secs(600);
const POLL: Duration = Duration::from_millis(50);

/// The model of `resilient.c`, which loses the first processes of the ranks in `mask` just after its third commit.
fn losing(mask: u32) -> Job {
    Program::test("resilient").job("loop").env("VICTIMS", &mask.to_string()).env("AT", "35")
}

fn by_way_of(job: Job, directory: &Path) -> Job {
    job.options(&format!("--join-dir {}", directory.display()))
}

fn newcomer(job: Job, layout: &str) -> Job {
    job.layout(layout).options("--join").out_of_turn(TIMEOUT)
}

/// Runs `visit` once the job that `start` runs can be joined by way of `directory`.
fn beside(start: impl FnOnce() -> Run + Send, directory: &Path, visit: impl FnOnce()) -> Run {
    thread::scope(|scope| {
        let first = scope.spawn(start);
        while !fs::metadata(directory.join("ticket")).is_ok_and(|it| it.len() > 0) && !first.is_finished() {
            thread::sleep(POLL);
        }
        if !first.is_finished() {
            visit();
        }
        first.join().unwrap()
    })
}

#[track_caller]
fn assert_finishes(run: &Run, ranks: usize) {
    assert!(run.status.success() && run.stdout.matches("of 8 passed").count() == ranks, "{run}");
}

#[track_caller]
fn assert_fails(run: Run, cause: &str) {
    assert!(!run.status.success() && run.stderr.contains(cause), "{cause}: {run}");
}

#[test]
fn a_job_without_spares_waits_for_a_new_node_and_refuses_those_that_do_not_fit() {
    let directory = tempfile::tempdir().unwrap();
    let job = by_way_of(losing(0b1100), directory.path()).env("SHOAL_OUTAGE_DEADLINE", "60s");
    let run = beside(
        || job.clone().layout("4x2").run(),
        directory.path(),
        || {
            let other_program = by_way_of(Program::test("resilient").job("loop 1"), directory.path());
            for (misfit, layout, cause) in [
                (other_program, "1x2", "have other arguments"),
                (job.clone(), "1x3", "its largest node has 2 processes"),
                (job.clone(), "2x1", "--join brings one node"),
                (job.clone().env("SHOAL_RACK", "a"), "1x2", "is `unset` in the job, but `set` here"),
                (by_way_of(losing(0), &directory.path().join("other")), "1x2", "other/ticket: No such file"),
                (losing(0), "1x2", "--join needs the running job's --join-dir"),
            ] {
                assert_fails(newcomer(misfit, layout).run(), cause);
            }
            assert_fails(job.clone().layout("1x2").out_of_turn(TIMEOUT).run(), "give each job a new one");
            assert_finishes(&newcomer(job.clone(), "1x2").run(), 2);
        },
    );
    assert_finishes(&run, 6);
    assert!(run.stderr.contains("going on from checkpoint 3"), "{run}");
}

#[test]
fn a_job_under_another_launcher_is_joined_by_a_smaller_node() {
    let directory = tempfile::tempdir().unwrap();
    let job = losing(0b100).env("SHOAL_JOIN_DIR", directory.path().to_str().unwrap());
    let job = job.env("SHOAL_ADDRESS", "127.0.0.1").env("SHOAL_OUTAGE_DEADLINE", "60s");
    let run = beside(
        || job.run_under_tolerant_hydra(8),
        directory.path(),
        || {
            assert_finishes(&job.clone().env("SHOAL_JOIN", "on").out_of_turn(TIMEOUT).run_under_hydra(1), 1);
        },
    );
    assert_eq!(run.stdout.matches("of 8 passed").count(), 7, "{run}");
}

#[test]
fn ranks_that_crash_are_respawned_until_the_vacancies_run_out() {
    let job = losing(0b1101).layout("4x2").options("--respawn");
    assert_finishes(&job.run(), 8);
    assert_fails(job.clone().env("SHOAL_TIMEOUTS", "off").run(), "0 spares are left");
    assert_fails(job.env("SHOAL_VACANCIES", "2").run(), "3 ranks are missing and 2 spares are left");
}

/// The first processes alone need more files than the soft limit, and their replacements need more still.
#[test]
fn respawns_do_not_use_up_the_launchers_files() {
    let job = losing(!1).env("AT", "5").layout("1x32").options("--respawn");
    let run = job.limits("--nofile=64:4096").run();
    assert!(run.status.success() && run.stdout.matches("of 32 passed").count() == 32, "{run}");
}

#[test]
fn a_machine_that_wakes_after_its_job_has_failed_for_want_of_a_spare_ends_too() {
    let wrapper = Program::at(repository().join("tests/programs/freeze_with_rank.sh"));
    let job = wrapper.job(&format!("2 25 {} loop", Program::test("resilient").path().display()));
    let runs = job.env("VICTIMS", "4").env("SIGNAL", "19").env("AT", "35").layout("1x1").run_on_machines(4);
    let all = String::from_iter(runs.iter().map(Run::to_string));
    assert!(all.contains("frozen") && all.contains("0 spares are left"), "{all}");
    assert!(runs.iter().all(|run| !run.status.success()), "{all}");
}

#[test]
fn a_machine_that_wakes_after_its_job_has_finished_without_it_ends_with_success() {
    let wrapper = Program::at(repository().join("tests/programs/freeze_with_rank.sh"));
    let job = wrapper.job(&format!("2 25 {} loop", Program::test("resilient").path().display()));
    let job = job.env("VICTIMS", "4").env("SIGNAL", "19").env("AT", "35").layout("1x1");
    let runs = job.options("--spares 1 --timeout 150").run_on_machines(5);
    let all = String::from_iter(runs.iter().map(Run::to_string));
    assert!(all.contains("frozen") && runs.iter().all(|run| run.status.success()), "{all}");
}

#[test]
fn a_job_forgets_the_nodes_that_had_joined_an_earlier_one() {
    let directory = tempfile::tempdir().unwrap();
    let job = |victims| by_way_of(losing(victims), directory.path()).layout("4x2").options("--respawn");
    assert_finishes(&job(1).run(), 8);
    assert!(directory.path().join("node-4").exists());
    // As the batch script does when its job is queued again.
    fs::remove_file(directory.path().join("ticket")).unwrap();
    assert_finishes(&job(0).run(), 8);
    assert!(!directory.path().join("node-4").exists());
}

#[test]
fn the_launcher_of_a_node_that_has_joined_and_is_stopped_ends_with_the_job() {
    let directory = tempfile::tempdir().unwrap();
    let job = by_way_of(Program::test("troubles").job("gated 1"), directory.path());
    let first = job.clone().layout("3x2").out_of_turn(TIMEOUT).start("troubled");
    let script = directory.path().join("script");
    fs::write(&script, r#"echo $$ > "$0.$PMI_RANK"; exec "$@""#).unwrap();
    let arguments = format!("{} {} gated 1", script.display(), Program::test("troubles").path().display());
    let node = newcomer(by_way_of(Program::at("/bin/sh").job(&arguments), directory.path()), "1x2");
    thread::scope(|scope| {
        let visitor = scope.spawn(|| node.options("--timeout 100").run());
        first.await_cue("have joined");
        // The node's own start-up ends a moment after the vote.
        thread::sleep(Duration::from_secs(3));
        let pids = ["0", "1"].map(|rank| {
            let text = fs::read_to_string(script.with_extension(rank)).unwrap();
            Pid::from_raw(text.trim().parse().unwrap()).unwrap()
        });
        for pid in pids {
            kill_process(pid, Signal::STOP).unwrap();
        }
        first.await_cue("do not answer");
        kill_process(pids[0], Signal::KILL).unwrap();
        let (status, printed) = first.end_with(Signal::USR2);
        assert!(status.success(), "{printed}");
        let ended_at = Instant::now();
        let run = visitor.join().unwrap();
        assert!(ended_at.elapsed() < Duration::from_secs(30), "{run}");
        assert!(run.status.success() && run.stderr.contains("only stopped ranks are left"), "{run}");
    });
}

#[test]
fn a_node_says_that_it_waits_while_timeouts_are_suspended_and_joins_afterwards() {
    let directory = tempfile::tempdir().unwrap();
    let job = by_way_of(Program::test("troubles").job("stoppable"), directory.path());
    let first = job.clone().layout("3x1").out_of_turn(TIMEOUT).start("troubled");
    shoal("suspend-timeouts 1h", &first);
    let _visitor = newcomer(job, "1x1").out_of_turn(Duration::from_secs(60)).start("timeouts are suspended");
    shoal("suspend-timeouts 0s", &first);
    first.await_cue("have joined");
}

/// The job has eight nodes and two spare ones. Each time that it has lost a node, a launcher of its own brings another.
fn keeps_its_digest(job: Job, faults: usize) {
    let job = job.out_of_turn(TIMEOUT);
    let expected = job.clone().layout("8x2").run();
    let storm = Program::fortran("libstorm.so", "-shared -fPIC tests/programs/storm.c");
    let (directory, tally) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let job = by_way_of(job, &directory.path().join("join"))
        .env("SHOAL_VACANCIES", &faults.to_string())
        .env("SHOAL_CHECKPOINT_DIR", directory.path().join("checkpoints").to_str().unwrap())
        .env("SHOAL_CHECKPOINT_INTERVAL", "1s")
        .env("LD_PRELOAD", storm.path().to_str().unwrap())
        .env("CRASHES", &faults.to_string())
        .env("NODE_RANKS", "2")
        .env("TALLY", tally.path().to_str().unwrap());
    let start = Instant::now();
    let runs: Vec<_> = thread::scope(|scope| {
        let mut launchers = vec![scope.spawn(|| job.clone().layout("8x2").options("--spares 4").run())];
        loop {
            let is_over = launchers.iter().all(|launcher| launcher.is_finished());
            for (number, kind) in fs::read(&tally).unwrap().into_iter().enumerate().skip(launchers.len() - 1)
            {
                let node = newcomer(job.clone(), "1x2").env("SHOAL_NODE", &format!("new{number}"));
                launchers.push(scope.spawn(move || {
                    // By now the fault has struck, and has cost the job a spare node.
                    thread::sleep(if kind == b'p' { Duration::from_secs(10) } else { 4 * POLL });
                    node.run()
                }));
            }
            if is_over {
                break launchers.into_iter().map(|launcher| launcher.join().unwrap()).collect();
            }
            thread::sleep(POLL);
        }
    });
    let (tally, all) =
        (fs::read_to_string(tally).unwrap(), String::from_iter(runs.iter().map(Run::to_string)));
    let finishers: Vec<_> = runs.iter().filter(|run| run.stdout.contains("digest")).collect();
    assert!(tally.len() == faults && finishers.iter().any(|run| run.status.success()), "{tally}\n{all}");
    for run in finishers {
        assert_eq!(run.value("digest"), expected.value("digest"), "{all}");
    }
    println!("{tally}: {} recoveries in {:.1?}", all.matches("going on from").count(), start.elapsed());
}

fn waves(steps: &str) -> Job {
    Program::fortran("waves", "-O2 -std=f2018 examples/fortran/waves.f90").job(steps)
}

fn tidal(steps: usize) -> Job {
    let arguments = format!("--steps {steps} --transpose-every 15 --survive --checkpoint-every 20");
    Program::build("examples/tidal").job(&arguments)
}

#[test]
fn the_fortran_example_keeps_its_digest_through_8_lost_nodes_with_two_spare_ones() {
    keeps_its_digest(waves("10000"), 8);
}

#[test]
fn the_tidal_model_keeps_its_digest_through_8_lost_nodes_with_two_spare_ones() {
    keeps_its_digest(tidal(800), 8);
}

#[test]
#[ignore = "it takes minutes; run `tests/run hundred-faults`"]
fn the_fortran_example_keeps_its_digest_through_100_lost_nodes_with_two_spare_ones() {
    keeps_its_digest(waves("40000"), 100);
}

#[test]
#[ignore = "it takes minutes; run `tests/run hundred-faults`"]
fn the_tidal_model_keeps_its_digest_through_100_lost_nodes_with_two_spare_ones() {
    keeps_its_digest(tidal(4000), 100);
}
