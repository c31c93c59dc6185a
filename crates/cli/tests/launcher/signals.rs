//! Signals, from whoever sends them to whatever the ranks are wrapped in.

use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, process, thread};

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Launcher, SHOAL, eventually, run, shell, state};

fn send(pid: &str, signal: Signal) {
    kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), signal).unwrap();
}

/// The launcher's own processes between it and a rank, the proxy first.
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

/// A process and all that descend from it, parents first.
fn family(pid: &str) -> Vec<String> {
    let parent = |child: &String| {
        let stat = fs::read_to_string(format!("/proc/{child}/stat")).ok()?;
        Some(stat.rsplit_once(") ")?.1.split(' ').nth(1)?.to_owned())
    };
    let all =
        fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| entry.file_name().into_string().ok());
    let all: Vec<_> = all.filter_map(|child| Some((parent(&child)?, child))).collect();
    let mut family = vec![pid.to_owned()];
    for next in 0.. {
        let Some(member) = family.get(next).cloned() else { break };
        family.extend(all.iter().filter(|(parent, _)| *parent == member).map(|(_, child)| child.clone()));
    }
    family
}

/// A rank that names each signal that it gets. The second real-time signal ends it.
fn counting_job(wrapper: &str) -> Launcher {
    let program = "import signal
kinds = {signal.SIGTERM, signal.SIGURG, signal.SIGQUIT, signal.SIGUSR1, signal.SIGRTMIN, signal.SIGRTMIN + 1}
signal.pthread_sigmask(signal.SIG_BLOCK, kinds)
print('ready')
while (number := signal.sigwait(kinds)) != signal.SIGRTMIN + 1: print(int(number))";
    let mut launcher = Launcher::start(shell("", &format!(r#"exec {wrapper} python3 -c "$1""#)).arg(program));
    launcher.read_lines(1);
    launcher
}

fn real_time(offset: i32) -> Signal {
    shoal_os::launch::signal(shoal_os::launch::real_time_signals().start() + offset).unwrap()
}

/// The launcher's family, once that has a sentinel which waits for a signal. It comes last.
fn family_with_sentinel(launcher: &Launcher) -> Vec<String> {
    let is_sentinel = |pid: &String| {
        let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        command.contains("signal-sentinel") && state(pid) == Some('S') && mask(pid, "SigCgt:") >> 63 == 1
    };
    let mut members = Vec::new();
    eventually("there is a sentinel", || {
        members = family(&launcher.child.id().to_string());
        members.sort_by_cached_key(is_sentinel);
        members.last().is_some_and(is_sentinel)
    });
    members
}

/// Signals the sentinel. However busy the machine is, that has had its turn when this returns: it has reported, or ended.
fn show(sentinel: &str, signal: Signal) {
    let before = io_count(sentinel, "wchar");
    send(sentinel, signal);
    eventually("the sentinel has had its turn", || {
        state(sentinel).is_none() || io_count(sentinel, "wchar") != before
    });
}

fn io_count(pid: &str, name: &str) -> Option<String> {
    let counts = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counts.lines().find(|line| line.starts_with(name)).map(str::to_owned)
}

/// One of a process's sets of signals.
fn mask(pid: &str, name: &str) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(name)?.trim(), 16).ok()).unwrap_or(0)
}

#[test]
fn a_signal_to_every_process_reaches_each_rank_once_and_a_later_one_to_the_launcher_is_not_lost() {
    let try_with = |signal: Signal| {
        let mut launcher = counting_job("");
        let line = [signal.as_raw().to_string()];
        for _ in 0..2 {
            let mut members = family_with_sentinel(&launcher);
            let sentinel = members.pop().unwrap();
            members[1..].iter().for_each(|pid| send(pid, signal));
            assert_eq!(launcher.read_lines(1), line);
            show(&sentinel, signal);
            launcher.signal(signal);
            eventually("the launcher has taken it", || mask(&members[0], "ShdPnd:") == 0);
            // Signals are passed on in order, so a copy would come before this one's.
            launcher.signal(real_time(0));
            assert_eq!(launcher.read_lines(1), [real_time(0).as_raw().to_string()]);
        }
        launcher.signal(signal);
        assert_eq!(launcher.read_lines(1), line);
        launcher.signal(real_time(1));
        let outcome = launcher.finish();
        assert_eq!((outcome.status, outcome.output.as_str()), (0, ""));
    };
    thread::scope(|scope| {
        [Signal::USR1, Signal::TERM, Signal::QUIT, Signal::URG]
            .map(|signal| drop(scope.spawn(move || try_with(signal))))
    });
}

#[test]
fn a_signal_to_the_jobs_session_is_passed_on_to_a_rank_that_has_left_it() {
    let mut launcher = counting_job("sh -c 'trap : USR1; setsid \"$@\"' sh");
    let sentinel = family_with_sentinel(&launcher).pop().unwrap();
    show(&sentinel, Signal::USR1);
    launcher.signal(Signal::USR1);
    assert_eq!(launcher.read_lines(1), [Signal::USR1.as_raw().to_string()]);
}

/// `pkill sh` picks the launcher, and no rank.
#[test]
fn whoever_picks_shells_by_name_does_not_pick_the_sentinel() {
    let launcher = counting_job("");
    let sentinel = family_with_sentinel(&launcher).pop().unwrap();
    for file in ["comm", "cmdline"] {
        let name = fs::read_to_string(format!("/proc/{sentinel}/{file}")).unwrap();
        assert!(!name.contains("sh"), "{name}");
    }
}

#[test]
fn the_sentinel_does_not_run_the_users_bashrc() {
    let folder = format!("{}/bash-{}", env!("CARGO_TARGET_TMPDIR"), fastrand::u64(..));
    fs::create_dir_all(&folder).unwrap();
    let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/programs/with_bash.sh"));
    let launcher = Launcher::start(command.args([&folder, SHOAL, "run", "sleep", "600"]));
    family_with_sentinel(&launcher);
    assert!(!fs::exists(format!("{folder}/mark")).unwrap());
    fs::remove_dir_all(folder).unwrap();
}

#[test]
fn a_signal_that_reaches_the_sentinel_too_late_does_not_swallow_the_next() {
    let mut launcher = counting_job("");
    let sentinel = family_with_sentinel(&launcher).pop().unwrap();
    let (line, start) = ([Signal::TERM.as_raw().to_string()], Instant::now());
    launcher.signal(Signal::TERM);
    assert_eq!(launcher.read_lines(1), line);
    let before = io_count(&sentinel, "rchar");
    show(&sentinel, Signal::TERM);
    eventually("the proxy has answered", || io_count(&sentinel, "rchar") != before);
    // It also writes unasked. The sentinel has woken it before it sleeps itself.
    for pid in [&sentinel, &between(&launcher, &sentinel)[0]] {
        eventually("the report has been read", || state(pid) == Some('S'));
    }
    // Any sooner, the next would rightly be taken for the one that the sentinel has had.
    thread::sleep(start.elapsed() + Duration::from_secs(1));
    launcher.signal(Signal::TERM);
    eventually("the launcher has taken it", || mask(&launcher.child.id().to_string(), "ShdPnd:") == 0);
    launcher.signal(real_time(0));
    assert_eq!(launcher.read_lines(1), line);
}

#[test]
fn two_signals_to_every_process_at_once_reach_each_rank_once() {
    let mut launcher = counting_job("");
    let mut members = family_with_sentinel(&launcher);
    let (sentinel, signals) = (members.pop().unwrap(), [Signal::USR1, Signal::TERM]);
    for signal in signals {
        members[1..].iter().for_each(|pid| send(pid, signal));
        assert_eq!(launcher.read_lines(1), [signal.as_raw().to_string()]);
    }
    // The sender made its list before the first, so it knows of no successor.
    for signal in signals {
        show(&sentinel, signal);
    }
    for signal in signals {
        launcher.signal(signal);
    }
    eventually("the launcher has taken them", || mask(&members[0], "ShdPnd:") == 0);
    launcher.signal(real_time(0));
    assert_eq!(launcher.read_lines(1), [real_time(0).as_raw().to_string()]);
}

#[test]
fn a_signal_to_every_process_comes_once_though_the_launcher_has_just_had_the_same() {
    let mut launcher = counting_job("");
    let mut members = family_with_sentinel(&launcher);
    let (sentinel, line) = (members.pop().unwrap(), [Signal::USR1.as_raw().to_string()]);
    launcher.signal(Signal::USR1);
    assert_eq!(launcher.read_lines(1), line);
    thread::sleep(Duration::from_secs(4));
    members[1..].iter().for_each(|pid| send(pid, Signal::USR1));
    assert_eq!(launcher.read_lines(1), line);
    show(&sentinel, Signal::USR1);
    launcher.signal(Signal::USR1);
    eventually("the launcher has taken it", || mask(&members[0], "ShdPnd:") == 0);
    launcher.signal(real_time(0));
    assert_eq!(launcher.read_lines(1), [real_time(0).as_raw().to_string()]);
}
