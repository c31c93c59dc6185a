//! Output, input, signals and the exit status.

use std::io::Write;

use rustix::process::Signal;

use crate::support::{Launcher, eventually, run, shell, state};

#[test]
fn lines_written_in_pieces_arrive_whole_and_in_order() {
    let script = r#"for i in 1 2 3; do printf "$PMI_RANK:"; sleep 0.05; printf "%05000d" $i; echo; done"#;
    let outcome = run(&mut shell("--layout 2x150", script));
    for rank in 0..300 {
        let prefix = format!("{rank}:");
        let lines: Vec<_> = outcome.output.lines().filter_map(|line| line.strip_prefix(&prefix)).collect();
        assert!(lines == [1, 2, 3].map(|number| format!("{number:05000}")), "rank {rank}");
    }
}

#[test]
fn an_unfinished_last_line_is_kept_apart_from_other_ranks() {
    let outcome = run(&mut shell("-n 2", "printf out; printf err >&2"));
    assert_eq!((outcome.output.as_str(), outcome.errors.as_str()), ("out\nout", "err\nerr"));
}

#[test]
fn a_line_longer_than_any_buffer_is_unchanged() {
    assert!(run(&mut shell("", "head -c 3000000 /dev/zero")).output == "\0".repeat(3_000_000));
}

#[test]
fn other_ranks_output_waits_for_the_end_of_such_a_line() {
    let script = r"for part in 1 2 3; do head -c 1500000 /dev/zero | tr '\0' $PMI_RANK; sleep 0.2; done; echo; echo end";
    let outcome = run(&mut shell("-n 3", script));
    let rows = ["0", "1", "2"].map(|digit| digit.repeat(4_500_000));
    assert!(outcome.sorted_lines() == [&rows[0], &rows[1], &rows[2], "end", "end", "end"]);
}

#[test]
fn input_goes_to_rank_zero_alone() {
    let mut launcher = Launcher::start(&mut shell("-n 3", "sed s/^/$PMI_RANK/"));
    launcher.child.stdin.as_ref().unwrap().write_all(b"a\nb\n").unwrap();
    launcher.child.stdin = None;
    assert_eq!(launcher.finish().output, "0a\n0b\n");
}

#[test]
fn the_job_ends_when_nobody_reads_its_output() {
    let mut launcher = Launcher::start(&mut shell("-n 2", "yes"));
    launcher.read_lines(1);
    launcher.close_output();
    assert_eq!(launcher.finish().status, 141);
}

#[test]
fn a_plain_program_that_fails_ends_the_job_with_its_status() {
    let failing = |how| run(&mut shell("--layout 2x2", &format!("[ $PMI_RANK = 2 ] && {how}; sleep 1000")));
    failing("exit 5").assert_one_line(5, "rank 2 on node1 exited with status 5");
    failing("kill -9 $$").assert_one_line(137, "rank 2 on node1 was killed by SIGKILL");
}

#[test]
fn a_plain_program_that_succeeds_waits_for_the_others() {
    let outcome = run(&mut shell("-n 2", "[ $PMI_RANK = 0 ] || { sleep 1; echo late; }"));
    assert_eq!((outcome.status, outcome.output.as_str()), (0, "late\n"));
}

#[test]
fn signals_reach_every_rank() {
    let script =
        "trap 'echo poked' USR1; trap 'echo bye; exit 9' TERM; echo ready; while :; do sleep 0.1; done";
    let mut launcher = Launcher::start(&mut shell("--layout 2,1", script));
    launcher.read_lines(3);
    launcher.signal(Signal::USR1);
    assert_eq!(launcher.read_lines(3), ["poked"; 3]);
    launcher.signal(Signal::TERM);
    let outcome = launcher.finish();
    assert_eq!((outcome.status, outcome.sorted_lines()), (9, vec!["bye"; 3]));
}

#[test]
fn ranks_that_ignore_a_request_to_end_are_killed_by_ctrl_c() {
    let mut launcher = Launcher::start(&mut shell("-n 2", "trap '' TERM INT; echo ready; sleep 1000"));
    launcher.read_lines(2);
    launcher.signal(Signal::TERM);
    // Those that come at once are taken for copies of the first.
    eventually("the launcher ends", || {
        launcher.signal(Signal::INT);
        launcher.child.try_wait().unwrap().is_some()
    });
    assert_eq!(launcher.finish().status, 137);
}

#[test]
fn suspending_the_launcher_suspends_the_job() {
    let mut launcher = Launcher::start(&mut shell("", "echo $$; read line"));
    let pids = [launcher.read_lines(1).remove(0), launcher.child.id().to_string()];
    launcher.signal(Signal::TSTP);
    eventually("both are stopped", || pids.iter().all(|pid| state(pid) == Some('T')));
    launcher.signal(Signal::CONT);
    launcher.child.stdin.as_ref().unwrap().write_all(b"go on\n").unwrap();
    assert_eq!(launcher.finish().status, 0);
}
