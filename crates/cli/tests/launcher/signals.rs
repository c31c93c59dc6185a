//! Signals, from whoever sends them to whatever the ranks are wrapped in.

use std::process::Command;
use std::time::Duration;
use std::{env, fs, process, thread};

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Launcher, SHOAL, eventually, run, shell, state};

fn send(pid: &str, signal: Signal) {
    kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), signal).unwrap();
}

/// The launcher's own processes between it and a rank, the keeper first.
fn between(launcher: &Launcher, rank: &str) -> Vec<String> {
    let parent = |pid: &String| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        status.lines().find_map(|line| Some(line.strip_prefix("PPid:")?.trim().to_owned()))
    };
    let ancestors = std::iter::successors(Some(rank.to_owned()), parent).skip(1);
    ancestors.take_while(|pid| *pid != launcher.child.id().to_string()).collect()
}

#[test]
fn a_signal_to_each_of_the_launchers_processes_only_reaches_the_ranks() {
    let named = [Signal::USR1, Signal::USR2, Signal::ALARM, Signal::XCPU, Signal::QUIT, Signal::TERM];
    let real_time = shoal_os::launch::signal(*shoal_os::launch::real_time_signals().start());
    for signal in named.into_iter().chain(real_time) {
        let number = signal.as_raw();
        let script =
            format!("ulimit -c 0; trap 'echo saved; exit' {number}; echo $$; while :; do sleep 0.1; done");
        let mut launcher = Launcher::start(&mut shell("", &script));
        let rank = launcher.read_lines(1).remove(0);
        between(&launcher, &rank).iter().for_each(|pid| send(pid, signal));
        launcher.signal(signal);
        let outcome = launcher.finish();
        assert!(
            outcome.output == "saved\n" && !outcome.errors.contains("own processes"),
            "{number}: {outcome:?}"
        );
    }
}

#[test]
fn ranks_take_as_long_as_they_need_over_a_request_to_end_even_if_it_is_repeated_and_one_has_failed() {
    let script = r#"save() { trap '' TERM; echo saving; [ $PMI_RANK = 0 ] && exit 3; sleep 11; echo saved; exit 0; }
        trap save TERM; echo ready; while :; do sleep 0.1; done"#;
    let mut launcher = Launcher::start(&mut shell("-n 2", script));
    launcher.read_lines(2);
    launcher.signal(Signal::TERM);
    launcher.read_lines(2);
    launcher.signal(Signal::TERM);
    let outcome = launcher.finish();
    assert_eq!((outcome.status, outcome.output.as_str()), (3, "saved\n"));
    assert!(outcome.errors.contains("some still run"), "{outcome:?}");
}

#[test]
fn a_stopped_rank_is_woken_to_act_on_a_request_to_end() {
    let mut launcher =
        Launcher::start(&mut shell("", "trap 'echo saved; exit 0' TERM; echo $$; kill -STOP $$"));
    let rank = launcher.read_lines(1).remove(0);
    eventually("it is stopped", || state(&rank) == Some('T'));
    launcher.signal(Signal::TERM);
    assert_eq!(launcher.finish().output, "saved\n");
}

#[test]
fn suspending_the_launcher_suspends_ranks_that_have_left_their_process_group() {
    for wrapper in ["timeout 1000", "setsid --wait", "sh -c 'timeout 1000 \"$@\"; :' sh"] {
        let script = format!("exec {wrapper} sh -c 'echo $$; exec sleep 1000'");
        let mut launcher = Launcher::start(&mut shell("-n 3", &script));
        let ranks = launcher.read_lines(3);
        launcher.signal(Signal::TSTP);
        let own = launcher.child.id().to_string();
        eventually("all are stopped", || ranks.iter().chain([&own]).all(|pid| state(pid) == Some('T')));
        launcher.signal(Signal::CONT);
        eventually("all run", || ranks.iter().all(|pid| state(pid) == Some('S')));
    }
}

#[test]
fn signals_that_the_launcher_inherits_blocked_or_ignored_work_all_the_same() {
    let blocked = |script| {
        let mut command = Command::new("env");
        command.args(["--block-signal", "--ignore-signal=CHLD", SHOAL, "run", "sh", "-c", script]);
        command
    };
    assert_eq!(run(&mut blocked("exit 3")).status, 3);
    let mut launcher = Launcher::start(&mut blocked("echo ready; exec sleep 1000"));
    launcher.read_lines(1);
    launcher.signal(Signal::TERM);
    assert_eq!(launcher.finish().status, 143);
}

#[test]
fn signals_reach_the_ranks_while_nobody_reads_their_output() {
    let mark = env::temp_dir().join(format!("shoal-warned-{}", process::id()));
    // The mark appears once `yes` has had ample time to fill every buffer on the way.
    let script = r#"trap 'rm "$1"; exit' USR1; yes & sleep 2; : > "$1"; wait"#;
    let launcher = Launcher::start(shell("", script).arg(&mark));
    eventually("the output has stalled", || mark.exists());
    launcher.signal(Signal::USR1);
    eventually("the rank has had the signal", || !mark.exists());
}

#[test]
fn a_launcher_that_is_asked_to_end_does_not_wait_for_ever_for_its_reader() {
    let mut launcher = Launcher::start(&mut shell("", "exec yes"));
    launcher.read_lines(1);
    thread::sleep(Duration::from_secs(1));
    launcher.signal(Signal::TERM);
    eventually("it has ended", || launcher.child.try_wait().unwrap().is_some());
    assert_eq!(launcher.finish().status, 143);
}

#[test]
fn a_job_that_injected_faults_have_left_with_only_paused_ranks_ends() {
    let outcome = run(&mut shell("-n 2 --fault pause:node=0@launch+100ms", "exec sleep 1000"));
    assert!(outcome.status == 137 && outcome.errors.contains("only stopped ranks"), "{outcome:?}");
}

#[test]
fn ranks_finish_saving_even_if_the_signal_has_ended_the_reader() {
    let script = "trap 'echo lost; sleep 2; echo lost; echo saved >&2; exit 0' INT; echo ready; while :; do sleep 0.1; done";
    let mut launcher = Launcher::start(&mut shell("", script));
    launcher.read_lines(1);
    launcher.close_output();
    launcher.signal(Signal::INT);
    let outcome = launcher.finish();
    assert!(outcome.status == 141 && outcome.errors.contains("saved"), "{outcome:?}");
}
