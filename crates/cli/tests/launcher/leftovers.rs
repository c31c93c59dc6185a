//! Status 0 means that all of a job's output was delivered, whatever it passes through.

use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;

use crate::support::{Launcher, Outcome, SHOAL, eventually, run, shell, state};

/// Runs a line of bash, in which `$0` is the `shoal` command.
fn bash(line: &str) -> Outcome {
    run(Command::new("bash").args(["-c", line, SHOAL]))
}

#[test]
fn the_reader_of_the_launchers_output_is_not_killed_though_it_is_its_child() {
    for reader in ["sort", "sort &"] {
        let outcome = bash(&format!(r#"exec "$0" run -n 2 echo result > >(exec 3<&0; <&3 {reader})"#));
        assert_eq!((outcome.status, outcome.output.as_str()), (0, "result\nresult\n"), "{reader}");
    }
}

#[test]
fn a_ranks_filter_gets_time_to_finish() {
    let outcome = run(&mut shell("-n 2", "echo result | (read line; (sleep 1; echo $line) &)"));
    assert_eq!((outcome.status, outcome.output.as_str()), (0, "result\nresult\n"));
}

#[test]
fn so_does_one_that_has_none_of_the_jobs_output() {
    let outcome = bash(r#""$0" run sh -c '(sleep 1; echo result >&9) > /dev/null 2>&1 &' 9>&1"#);
    assert_eq!((outcome.status, outcome.output.as_str()), (0, "result\n"));
}

#[test]
fn a_slow_reader_does_not_use_up_that_time() {
    let outcome = bash(r#"set -o pipefail; "$0" run sh -c 'seq 1000000 &' | (sleep 17; wc -l)"#);
    assert_eq!((outcome.status, outcome.output.trim()), (0, "1000000"));
}

#[test]
fn so_does_a_daemon() {
    let outcome =
        bash(r#""$0" run sh -c 'setsid sh -c "sleep 1; echo saved >&9" > /dev/null 2>&1 & sleep 0.3' 9>&1"#);
    assert_eq!((outcome.status, outcome.output.as_str()), (0, "saved\n"));
}

#[test]
fn a_daemon_that_has_to_be_killed_fails_the_job() {
    let outcome = run(&mut shell("", "setsid sleep 1000 > /dev/null 2>&1 & echo $!"));
    outcome.assert_one_line(1, "left running for 15s, such as `sleep`");
    assert_eq!(state(outcome.output.trim()), None);
}

#[test]
fn so_does_a_filter_that_a_signal_to_the_job_cuts_off() {
    let after_its_rank =
        "(while kill -0 $$; do sleep 0.1; done; sleep 1; echo ready; exec sleep 1000) 2> /dev/null &";
    let beside_its_rank = "trap 'exit 0' TERM; (echo | (echo ready; exec sleep 1000) &); sleep 1000 & wait";
    // As ksh93 builds a pipeline.
    let on_a_socket = r#"trap 'exit 0' TERM; (perl -MSocket -e 'socketpair(A, B, AF_UNIX, SOCK_STREAM, 0); open STDIN, "<&A";
        exec "sleep 1; echo ready; exec sleep 1000"' &); sleep 1000 & wait"#;
    for script in [after_its_rank, beside_its_rank, on_a_socket] {
        let mut launcher = Launcher::start(&mut shell("", script));
        launcher.read_lines(1);
        launcher.signal(Signal::TERM);
        launcher.finish().assert_one_line(143, "its output may be lost");
    }
}

#[test]
fn last_output_that_cannot_be_written_fails_the_job() {
    for script in ["printf result", "printf result; sleep 1 &", "(sleep 1; echo result) &"] {
        bash(&format!(r#""$0" run sh -c '{script}' > /dev/full"#))
            .assert_one_line(1, "cannot write the job's output");
    }
}

#[test]
fn a_proxy_that_is_killed_with_the_last_output_fails_the_job() {
    let script =
        "printf result; (while kill -0 $$; do sleep 0.1; done; sleep 0.5; kill -9 $PPID) 2> /dev/null &";
    run(&mut shell("", script)).assert_one_line(1, "launcher's own processes");
}

#[test]
fn ctrl_z_does_not_use_up_a_filters_time() {
    let script =
        "exec 3<&0; (while kill -0 $$; do sleep 0.1; done; sleep 1; echo ready; cat <&3) 2> /dev/null &";
    let mut launcher = Launcher::start(&mut shell("", script));
    launcher.read_lines(1);
    launcher.signal(Signal::TSTP);
    eventually("it is stopped", || state(&launcher.child.id().to_string()) == Some('T'));
    thread::sleep(Duration::from_secs(16));
    launcher.signal(Signal::CONT);
    let outcome = launcher.finish();
    assert_eq!(outcome.status, 0, "{outcome:?}");
}

#[test]
fn filters_and_daemons_are_waited_for_in_a_container_where_the_session_has_no_number() {
    let script = "(sleep 1; echo result >&9) > /dev/null 2>&1 & setsid sh -c \"sleep 2; echo saved >&9\" > /dev/null 2>&1 &";
    let container = "unshare --map-root-user --pid --fork --mount-proc";
    let outcome = bash(&format!(r#"{container} "$0" run sh -c '{script}' 9>&1"#));
    assert_eq!(
        (outcome.status, outcome.output.as_str(), outcome.errors.as_str()),
        (0, "result\nsaved\n", "")
    );
}
