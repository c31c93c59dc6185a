//! `shoal status` names the culprit in a job of 1,024 ranks, given one try.
//!
//! A busy machine can make any rank a true straggler. So that no innocent rank is named is tested on recorded samples,
//! in crates/cli/src/status/recorded.rs.

use std::process::Command;

use serde_json::Value;
use shoal_tests::{Job, Program, Running, built};

use crate::output;

/// Rank 613, which the program makes the culprit, is on the tenth node.
fn job(case: &str) -> Job {
    Program::test("troubles").job(case).layout("16x64")
}

/// Starts a job that deadlocks, and that stays so for as long as it takes to look at it.
fn start_deadlocked(job: Job) -> Running {
    job.env("SHOAL_MESSAGE_DEADLINE", "1h").start("troubled")
}

fn status(job: &Running) -> Command {
    let mut shoal = Command::new(built("prefix/bin/shoal", "make"));
    shoal.arg("status").arg(job.pid().to_string());
    shoal
}

/// The screen, which is one, has a verdict with all the words of the first list, and somewhere those of the second.
#[track_caller]
fn shows(job: &Running, verdict: &[&str], rest: &[&str]) -> String {
    let screen = output(&mut status(job));
    println!("{screen}");
    assert!(screen.lines().count() <= 24);
    assert!(verdict.iter().all(|words| screen.lines().next().unwrap().contains(words)), "{verdict:?}");
    assert!(rest.iter().all(|words| screen.contains(words)), "{rest:?}");
    screen
}

fn json(job: &Running) -> Value {
    serde_json::from_str(&output(status(job).arg("--json"))).unwrap()
}

#[test]
fn a_rank_in_an_endless_loop_is_named() {
    let job = job("endless_loop").start("troubled");
    shows(&job, &["HELD UP: rank 613 (node9", "computing", "since barrier #1", "wait in allreduce #2"], &[]);
    let group = &json(&job)["groups"][0];
    assert_eq!((&group["ranks"], &group["absent"][0]["ranks"]), (&"0-1023".into(), &"613".into()));
}

#[test]
fn so_it_is_under_hydra() {
    let job = job("endless_loop").start_under_hydra(1024, "troubled");
    shows(&job, &["HELD UP: rank 613 (", "computing"], &["ranks 0-612,614-1023"]);
}

#[test]
fn a_rank_that_is_5_ms_late_every_step_is_named() {
    shows(&job("late 5").start("troubled"), &["STRAGGLER: rank 613 (node9"], &[]);
}

#[test]
fn waiting_in_a_call_for_a_late_rank_does_not_count_as_lateness() {
    let status = json(&Program::test("troubles").job("late_halos").layout("3x2").start("troubled"));
    let stragglers = status["stragglers"].as_array().unwrap().iter();
    // Rank 1 sleeps for 0.1 s in each step, and all others wait that long.
    let named = stragglers.map(|it| (it["rank"].as_u64().unwrap(), it["late_s"].as_f64().unwrap() > 0.05));
    assert_eq!(named.collect::<Vec<_>>(), [(1, true)], "{status}");
}

#[test]
fn a_healthy_job_with_long_steps_has_no_culprit() {
    shows(
        &Program::test("troubles").job("timely_halos").layout("3x2").start("troubled"),
        &["RUNNING: no"],
        &[],
    );
}

/// Any other finding would take precedence over these two verdicts.
#[test]
fn a_healthy_job_has_no_stall_and_no_slow_link() {
    let screen = shows(&job("halos 64").start("troubled"), &[], &["ranks 0-1023: at allreduce", "link"]);
    assert!(screen.starts_with("RUNNING: no") || screen.starts_with("STRAGGLER"));
}

#[test]
fn a_node_with_a_slow_link_is_named() {
    let job = job("halos 64").options("--fault slow:node=9:rate=20mbit@0s").start("troubled");
    shows(&job, &["SLOW LINK: node9 (ranks 576-639)"], &[]);
}

#[test]
fn a_link_that_is_narrow_or_long_is_named_whatever_the_program_sends() {
    for program in ["only_steps", "only_sums", "only_halos", "only_transposes"] {
        for (fault, words) in [("rate=20mbit", "carries "), ("latency=2ms", "delays a message by 2")] {
            let job = job(program).options(&format!("--fault slow:node=9:{fault}@0s")).start("troubled");
            let status = json(&job);
            let verdict = status["verdict"].as_str().unwrap();
            assert!(verdict.starts_with(&format!("SLOW LINK: node9 (ranks 576-639) {words}")), "{status}");
            assert!(!verdict.contains("links are slow"), "{status}");
        }
    }
}

#[test]
fn so_it_is_in_the_tidal_model() {
    for fault in ["rate=20mbit", "latency=2ms"] {
        let job = Program::build("examples/tidal").job("--steps 1000000 --transpose 64KiB").layout("16x64");
        let job = job.options(&format!("--fault slow:node=9:{fault}@0s")).start("applied");
        shows(&job, &["SLOW LINK: node9 (ranks 576-639)"], &[]);
    }
}

#[test]
fn links_that_cannot_be_judged_are_not_called_healthy() {
    let job = Program::test("troubles").job("only_halos").layout("2x64").start("troubled");
    shows(&job, &["not every link could be judged"], &["Links   not judged: with two nodes"]);
}

#[test]
fn ranks_in_collectives_of_two_groups_are_named_with_both() {
    let verdict = ["HELD UP: rank 613 (node9", "in barrier #1", "wait in allreduce"];
    shows(&start_deadlocked(job("crossed")), &verdict, &["for rank 613\n", "for ranks 1,3,5,7 and 507 more"]);
}

#[test]
fn ranks_that_have_started_a_nonblocking_collective_have_arrived() {
    let verdict = ["HELD UP: rank 613 (node9", "in receive from rank 0 (tag 0)", "wait in barrier"];
    shows(&start_deadlocked(job("unfinished")), &verdict, &["for rank 613\n", "polling"]);
}

/// With timeouts, the job would itself fail within ten seconds, and say why.
#[test]
fn a_stopped_node_and_a_stopped_rank_are_named() {
    let faults = "--fault pause:node=9@0s --fault pause:rank=63@0s";
    let job = job("late 0").env("SHOAL_TIMEOUTS", "off").options(faults).start("pause:rank=63@0s applied");
    shows(&job, &["ranks 576-639 (node9) do not answer"], &[") is stopped", "rank 63 (node0"]);
}

/// On a crowded machine, reading them all takes longer than the look. A silent node makes it ask whether the job has ended.
#[test]
fn given_a_pid_it_does_not_search_the_whole_machine() {
    if !std::path::Path::new("/proc/thread-self/children").exists() {
        return eprintln!("skipped: this kernel does not list a process's children");
    }
    let shim = Program::fortran("libno_search.so", "-shared -fPIC tests/programs/no_search.c");
    let job = Program::test("troubles").job("late 0").layout("2x1").env("SHOAL_TIMEOUTS", "off");
    let job = job.options("--fault pause:node=1@0s").start("applied");
    let screen = output(status(&job).env("LD_PRELOAD", shim.path()));
    assert!(screen.contains("not answer"), "{screen}");
}

#[test]
fn without_a_pid_it_does_not_read_every_descriptor() {
    let shim = Program::fortran("libfew_links.so", "-shared -fPIC tests/programs/few_links.c");
    let marked = tempfile::NamedTempFile::new().unwrap();
    // In a namespace of its own it finds no job, but a shell with 500 descriptors.
    let script = r#"read < <(for _ in $(seq 500); do exec {it}< "$MARKED"; done; echo; exec sleep 300)
        LD_PRELOAD=$1 "$0" status 2>&1; echo status $?"#;
    let mut apart = Command::new("unshare");
    apart.args(["--map-root-user", "--pid", "--fork", "--mount-proc", "bash", "-c", script]);
    let apart = apart.arg(built("prefix/bin/shoal", "make")).arg(shim.path()).env("MARKED", marked.path());
    let text = output(apart);
    assert!(text.contains("status 2"), "{text}");
}

#[test]
fn a_node_answers_although_no_engine_there_can_be_had() {
    let status = json(&Program::test("agent").job("a_copy_never_ends 600").layout("2x1").start("stuck"));
    let is_seen = |activity: &Value| activity["ranks"] == "1" && activity["state"] == "in_call";
    assert!(status["ranks"].as_array().unwrap().iter().any(is_seen), "{status}");
}

#[test]
fn a_dead_rank_that_nobody_waits_for_is_mentioned() {
    let job = job("bereaved").options("--fault kill:rank=613@0s").start("troubled");
    shows(&job, &["RUNNING, but rank 613 (node9", "is dead"], &[]);
}

#[test]
fn so_is_a_dead_node() {
    let job = Program::test("recovery").job("shrink_and_step").layout("3x2");
    let job = job.options("--fault kill:node=1@200ms").start("stepping");
    let screen = shows(&job, &[], &["ranks 2-3 (node1) are gone"]);
    assert!(screen.starts_with("RUNNING, but ranks 2-3") || screen.starts_with("STRAGGLER"));
}

#[test]
fn idle_spares_are_not_blamed_for_a_deadlock() {
    let job =
        start_deadlocked(Program::test("troubles").job("deadlocked").layout("3x2").options("--spares 2"));
    std::thread::sleep(std::time::Duration::from_secs(1));
    shows(&job, &["WAITING: ranks 0-5", "receive"], &["ranks 6-7", "standing by as a spare"]);
}

#[test]
fn another_user_is_refused() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can act as another user");
    }
    let job = job("endless_loop").start("troubled");
    let verdict = json(&job)["verdict"].to_string();
    let pid = verdict.split("pid ").nth(1).and_then(|rest| rest.split(')').next()).unwrap();
    let as_nobody = |command: &str| {
        // The build may be where nobody else can reach it, so the command is passed open.
        let shoal = std::fs::File::open(built("prefix/bin/shoal", "make")).unwrap();
        let mut nobody = Command::new("setpriv");
        nobody.args(["--reuid=65534", "--regid=65534", "--clear-groups", "sh", "-c", command]);
        let output = nobody.env("LC_ALL", "C").stdin(shoal).output().unwrap();
        assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(as_nobody(&format!("/dev/stdin status {pid}")).contains("only a job's owner may ask"));
    assert!(as_nobody("/dev/stdin status").contains("you have no job"));
    // The refusal is the kernel's, not just the tool's.
    assert!(as_nobody(&format!("ls /proc/{pid}/fd")).contains("Permission denied"));
}

#[test]
fn several_jobs_are_listed() {
    let small = || {
        Program::test("troubles").job("late 0").layout("2x2").out_of_turn(std::time::Duration::from_secs(300))
    };
    let _jobs = [small().start("troubled"), small().start("troubled")];
    let list = output(Command::new(built("prefix/bin/shoal", "make")).arg("status"));
    assert!(list.contains("shoal status PID") && list.matches("troubles").count() >= 2, "{list}");
}
