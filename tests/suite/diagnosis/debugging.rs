//! Deadlocks and fatal errors name their lines, and a debugger can stop a rank.

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use shoal_tests::{Job, Program, Running, built};

use crate::output;

fn mistake(case: &str) -> Job {
    Program::fortran("mistaken", "-g tests/programs/mistaken.c").job(case)
}

fn line(comment: &str) -> String {
    let mut lines = include_str!("../../programs/mistaken.c").lines();
    format!("mistaken.c:{}", 1 + lines.position(|line| line.ends_with(&format!("/* {comment} */"))).unwrap())
}

pub fn shoal(words: &str, job: &Running) -> String {
    output(Command::new(built("prefix/bin/shoal", "make")).args(words.split(' ')).arg(job.pid().to_string()))
}

#[track_caller]
fn status_has(job: Job, parts: &[&str]) {
    // With this, a deadlock lasts for as long as it takes to look at it.
    let screen = shoal("status", &job.env("SHOAL_MESSAGE_DEADLINE", "1h").start("troubled"));
    assert!(parts.iter().all(|part| screen.contains(part)), "{parts:?} are not all in\n{screen}");
}

#[test]
fn a_cycle_of_three_is_found_among_1024_ranks() {
    let row = format!("receive from rank 900 (tag 7) at {}\n", line("cycle"));
    status_has(mistake("three_in_a_cycle").layout("16x64"), &["DEADLOCK of ranks 5,613,900\n", &row]);
}

#[test]
fn a_cycle_of_sends_is_given_in_the_worlds_ranks() {
    let row = format!("send to rank 2 (tag 7) at {}\n        rank 2 ", line("send"));
    status_has(
        mistake("all_send_first").layout("2,1"),
        &["DEADLOCK of ranks 0-2\n", "Cycle   rank 0 ", &row],
    );
}

#[test]
fn a_wrong_tag_is_shown_beside_the_message_that_it_missed() {
    let waiter = format!(
        "receive from rank 1 (tag 8) at {}; unreceived: 80 bytes from rank 1 with tag 7\n",
        line("tag")
    );
    status_has(
        mistake("wrong_tag").layout("2x2"),
        &["Cycle   rank 2 ", &waiter, &format!("barrier #2 at {}", line("barrier"))],
    );
}

#[test]
fn a_fatal_error_names_its_line_in_c_and_fortran() {
    let run = mistake("wrong_rank").layout("2x2").run();
    assert!(run.stderr.contains(&format!("rank 2 made that call at {}\n", line("rank"))), "{run}");
    let run = Program::fortran("wrong_rank", "-g tests/fortran/wrong_rank.f90").job("").layout("2x2").run();
    assert_eq!(run.stderr.matches("made that call at wrong_rank.f90:5\n").count(), 1, "{run}");
}

#[test]
fn so_does_a_crash_or_an_exit_which_keeps_its_status() {
    for (case, verb, comment, status) in [
        ("crashes", "crashed", "crash", 139),
        ("sends_unmapped_memory", "crashed", "unmapped", 139),
        ("exits", "exited", "exit", 3),
    ] {
        let run = mistake(case).layout("2x2").run();
        let is_named = run.stderr.contains(&format!("rank 2 {verb} at {}\n", line(comment)));
        assert!(is_named && run.status.code() == Some(status), "{run}");
    }
}

#[test]
fn finalizing_warns_only_of_a_forgotten_request_or_message() {
    for (case, words) in [
        ("never_waits", "neither completed nor freed"),
        ("never_receives", "80 bytes from rank 1 with tag 7"),
        ("never_receives 1", "80 bytes from rank 1 with tag 7"),
    ] {
        let run = mistake(case).layout("2x2").run();
        let is_named =
            run.stderr.contains("rank 2 called MPI_Finalize at check.h:") && run.stderr.contains(words);
        assert!(is_named && run.status.success() && run.stderr.lines().count() == 1, "{run}");
    }
    assert_eq!(mistake("begin").layout("2x2").run().stderr, "");
}

fn signal_two_ranks(job: &Running, signal: Signal) {
    let printed = job.printed();
    let pids = printed.lines().filter_map(|line| Pid::from_raw(line.strip_prefix("stop ")?.parse().ok()?));
    assert_eq!(pids.filter(|&pid| kill_process(pid, signal).is_ok()).count(), 2, "{printed}");
}

/// Rank 0 has a neighbour, and rank 2 is a whole node.
#[test]
fn ranks_may_be_stopped_for_as_long_as_timeouts_are_suspended() {
    let job = Program::test("troubles")
        .job("stoppable")
        .layout("2,1,1")
        .out_of_turn(Duration::from_secs(60))
        .start("troubled");
    let signal = |signal| signal_two_ranks(&job, signal);
    assert!(shoal("suspend-timeouts 16s", &job).contains("suspended for 16s"));
    signal(Signal::STOP);
    sleep(Duration::from_secs(11));
    signal(Signal::CONT);
    sleep(Duration::from_secs(6));
    assert!(!job.printed().contains("failed"), "{}", job.printed());
    signal(Signal::STOP);
    sleep(Duration::from_secs(10));
    assert!(job.printed().contains("paused or cut off"), "{}", job.printed());
}

#[test]
fn timeouts_can_be_suspended_in_a_job_that_has_room_for_new_nodes() {
    let job = Program::test("troubles").job("stoppable").layout("2x1").options("--respawn").start("troubled");
    assert!(shoal("suspend-timeouts 1m", &job).contains("suspended for 1m"));
}

fn troubled(case: &str, layout: &str) -> Job {
    Program::test("troubles").job(case).layout(layout).out_of_turn(Duration::from_secs(60))
}

#[test]
fn a_suspension_can_be_extended_while_whole_nodes_are_stopped() {
    let job = troubled("stoppable", "3x1").start("troubled");
    shoal("suspend-timeouts 9s", &job);
    signal_two_ranks(&job, Signal::STOP);
    assert!(shoal("suspend-timeouts 1h", &job).contains("suspended for 1h"));
    sleep(Duration::from_secs(8));
    signal_two_ranks(&job, Signal::CONT);
    sleep(Duration::from_secs(2));
    assert!(!job.printed().contains("failed"), "{}", job.printed());
}

#[test]
fn a_deadline_applies_only_once_a_suspension_has_ended() {
    let job = troubled("gated 1", "2,1").env("SHOAL_DEADLINE", "6s").start("troubled");
    shoal("suspend-timeouts 1h", &job);
    sleep(Duration::from_secs(10));
    assert!(!job.printed().contains("failed"), "{}", job.printed());
    shoal("suspend-timeouts 0s", &job);
    sleep(Duration::from_secs(10));
    assert!(job.printed().contains("did not turn up"), "{}", job.printed());
}

/// The spare that is killed is respawned as a node of its own.
#[test]
fn a_suspension_reaches_nodes_that_have_joined() {
    let job = troubled("stoppable", "3x1")
        .options("--spares 1 --respawn --fault kill:rank=3@1s")
        .start("have joined");
    sleep(Duration::from_secs(2));
    shoal("suspend-timeouts 1h", &job);
    shoal("suspend-timeouts 0s", &job);
    let newest = output(Command::new("pgrep").args(["--newest", "--parent", &proxy_of(&job), "troubles"]));
    kill_process(Pid::from_raw(newest.trim().parse().unwrap()).unwrap(), Signal::STOP).unwrap();
    // Its threads answer until one of them has had a core for the signal.
    let states = || output(Command::new("ps").args(["-L", "-o", "state=", "-p", newest.trim()]));
    while states().lines().any(|state| state != "T") {}
    let mut again = Command::new(built("prefix/bin/shoal", "make"));
    let again = again.args(["suspend-timeouts", "1h", &job.pid().to_string()]).output().unwrap();
    assert!(String::from_utf8_lossy(&again.stderr).contains("node3 does not answer"), "{again:?}");
}

fn proxy_of(job: &Running) -> String {
    let child = |pid: &str| output(Command::new("pgrep").args(["--parent", pid])).trim().to_owned();
    child(&child(&job.pid().to_string()))
}

#[test]
fn the_launcher_kills_no_stopped_rank_during_a_suspension() {
    let job = troubled("gated", "1x3").start("troubled");
    shoal("suspend-timeouts 1h", &job);
    sleep(Duration::from_secs(1));
    signal_two_ranks(&job, Signal::STOP);
    kill_process(Pid::from_raw(job.pid().cast_signed()).unwrap(), Signal::USR2).unwrap();
    sleep(Duration::from_secs(15));
    signal_two_ranks(&job, Signal::CONT);
    let (status, printed) = job.end_with(Signal::CONT);
    assert!(status.success(), "{printed}");
}

#[test]
fn a_wait_that_a_computing_rank_could_end_is_no_deadlock() {
    for case in ["waits_for_either 0", "waits_for_either 1"] {
        let job = troubled(case, "2,1").start("troubled");
        sleep(Duration::from_secs(1));
        let screen = shoal("status", &job);
        assert!(screen.starts_with("HELD UP") && !screen.contains("DEADLOCK"), "{screen}");
    }
}

#[test]
fn a_wildcard_waits_only_for_the_members_of_its_communicator() {
    for options in ["", "--spares 1"] {
        status_has(troubled("wildcards", "2x2").options(options), &["DEADLOCK of ranks 0,2\n"]);
    }
}

#[test]
fn a_job_whose_files_cannot_be_read_is_said_to_be_another_builds() {
    let script = "import os, subprocess, sys
os.write(os.memfd_create('shoal-census'), bytes(8))
subprocess.run([sys.argv[1], 'status', str(os.getpid())], stderr=subprocess.STDOUT)";
    let said = output(Command::new("python3").args(["-c", script]).arg(built("prefix/bin/shoal", "make")));
    assert!(said.contains("another build"), "{said}");
}

#[test]
fn the_last_line_of_a_former_spare_gives_its_rank() {
    let job = Program::fortran("relieved-g", "-g tests/programs/relieved.c").job("exits");
    let run = job.layout("3x1").options("--spares 1").run();
    assert!(run.stderr.contains("rank 1 exited at relieved.c"), "{run}");
}

#[test]
fn a_host_whose_process_was_respawned_is_not_called_silent() {
    let job = troubled("stoppable", "3x1")
        .options("--spares 1 --respawn --fault kill:rank=3@1s")
        .start("have joined");
    sleep(Duration::from_secs(2));
    let screen = shoal("status", &job);
    assert!(screen.contains("rank 3 (node3") && !screen.contains("SILENT"), "{screen}");
}

#[test]
fn timeouts_can_be_suspended_while_an_idle_spare_is_silent() {
    let job =
        troubled("stoppable", "3x1").options("--spares 1 --fault pause:rank=3@1s").start("do not answer");
    assert!(shoal("suspend-timeouts 1m", &job).contains("suspended for 1m"));
    sleep(Duration::from_secs(2));
    assert!(!job.printed().contains("answer again"), "{}", job.printed());
}

fn recovered_by_hand(layout: &str, options: &str) -> Running {
    Program::test("straggling").job("").layout(layout).options(options).start("the spare has stepped")
}

#[test]
fn a_stopped_rank_that_was_replaced_does_not_make_the_job_stopped() {
    let job = Program::test("straggling").job("stops").layout("3x2").options("--spares 1");
    let screen = shoal("status", &job.start("the spare has stepped"));
    assert!(screen.starts_with("STRAGGLER: rank 2 ") && screen.contains("left out"), "{screen}");
}

/// Their paths to each other would pass for the host's link.
#[test]
fn a_respawned_process_is_not_timed_beside_its_host() {
    let status = shoal("status --json", &recovered_by_hand("3x2", "--respawn --fault kill:rank=5@1s"));
    let nodes = serde_json::from_str::<serde_json::Value>(&status).unwrap()["nodes"].take();
    let on_host = Vec::from_iter(nodes.as_array().unwrap().iter().filter(|node| node["name"] == "node2"));
    assert!(
        on_host.len() == 2 && on_host.iter().filter(|node| node["link"].is_null()).count() == 1,
        "{status}"
    );
    assert_eq!(on_host[0]["is_link_judged"], on_host[1]["is_link_judged"], "{status}");
}

#[test]
fn the_tools_say_so_if_the_file_of_a_node_that_has_joined_is_missing() {
    let directory = tempfile::tempdir().unwrap();
    let options = format!("--respawn --join-dir {} --fault kill:rank=1@1s", directory.path().display());
    let job = recovered_by_hand("3x3", &options);
    shoal("suspend-timeouts 1h", &job);
    std::fs::remove_file(directory.path().join("node-3")).unwrap();
    let oldest = output(Command::new("pgrep").args(["--oldest", "--parent", &proxy_of(&job)]));
    kill_process(Pid::from_raw(oldest.trim().parse().unwrap()).unwrap(), Signal::STOP).unwrap();
    sleep(Duration::from_secs(3));
    for (words, status) in [("status", 0), ("suspend-timeouts 2h", 2)] {
        let mut tool = Command::new(built("prefix/bin/shoal", "make"));
        let said = tool.args(words.split(' ')).arg(job.pid().to_string()).output().unwrap();
        let is_named = String::from_utf8_lossy(&said.stderr).contains("join directory is missing");
        assert!(is_named && said.status.code() == Some(status), "{said:?}");
    }
}
