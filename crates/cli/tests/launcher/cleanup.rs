//! Nothing outlives the launcher.

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Launcher, eventually, run, shell, state};

/// Prints the numbers of its proxy, itself, a child, and a daemon that has left its session and lost its parent.
const FAMILY: &str = "sleep 1000 & echo $PPID $$ $! $(setsid sleep 1000 >&2 & echo $!)";

/// When a process began, which tells it from a later one with the same number.
fn birth(pid: &str) -> Option<u64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.split(' ').nth(19)?.parse().ok()
}

fn assert_all_end(lines: &[String]) {
    eventually("all have ended", || {
        lines.iter().flat_map(|line| line.split(' ')).all(|pid| state(pid).is_none())
    });
}

/// In those 15 s, the numbers of the ranks, which end at once, can go to strangers.
#[test]
fn descendants_have_ended_when_the_launcher_has() {
    let mut launcher = Launcher::start(&mut shell("--layout 2x2", FAMILY));
    let families = launcher.read_lines(4).join(" ");
    let members: Vec<_> = families.split_whitespace().map(|pid| (pid, birth(pid))).collect();
    let outcome = launcher.finish();
    let states =
        members.iter().map(|(pid, born)| state(pid).filter(|_| born.is_some() && birth(pid) == *born));
    assert_eq!(states.collect::<Vec<_>>(), vec![None; 16]);
    assert_eq!(outcome.output, "");
    outcome.assert_one_line(1, "left running for 15s, such as `sleep`");
}

#[test]
fn a_killed_launcher_takes_even_stopped_ranks_and_daemons_with_it() {
    let script = format!("{FAMILY}; [ $PMI_RANK = 1 ] && kill -STOP $$; wait");
    let mut launcher = Launcher::start(&mut shell("--layout 2x2", &script));
    let families = launcher.read_lines(4);
    eventually("one is stopped", || {
        families.iter().flat_map(|it| it.split(' ')).any(|pid| state(pid) == Some('T'))
    });
    launcher.signal(Signal::KILL);
    assert_all_end(&families);
}

#[test]
fn a_killed_proxy_ends_the_job_and_leaves_nothing() {
    let mut launcher = Launcher::start(&mut shell("-n 2", &format!("{FAMILY}; wait")));
    let families = launcher.read_lines(2);
    let proxy = families[0].split(' ').next().unwrap().parse().unwrap();
    kill_process(Pid::from_raw(proxy).unwrap(), Signal::KILL).unwrap();
    launcher.finish().assert_one_line(1, "launcher's own processes");
    assert_all_end(&families);
}

#[test]
fn stopped_ranks_are_not_waited_for_once_the_rest_have_ended() {
    let outcome = run(&mut shell("-n 3", "[ $PMI_RANK != 1 ] || kill -STOP $$"));
    outcome.assert_one_line(137, "only stopped ranks are left, such as rank 1");
}
