//! A witness makes a crash behind a wrapper count with another launcher, and a healthy program does not notice it.

use shoal_tests::{Program, Run};

fn run_wrapped(wrapper: &str, program: &str, arguments: &str) -> Run {
    let script = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&script, wrapper).unwrap();
    let words =
        format!("{} {} {arguments}", script.path().display(), Program::test(program).path().display());
    Program::at("/bin/sh").job(&words).run_under_hydra(2)
}

#[track_caller]
fn assert_unnoticed(wrapper: &str, scenario: &str) {
    let run = run_wrapped(wrapper, "own_children", scenario);
    assert!(run.status.success() && run.stdout.matches("0 signals").count() == 2, "{run}");
}

#[test]
fn a_program_can_wait_for_its_own_filter() {
    assert_unnoticed(r#""$@"; exit $?"#, "filter");
    assert_unnoticed(r#""$@" | cat"#, "filter");
}

#[test]
fn finalizing_sends_no_sigchld() {
    assert_unnoticed(r#""$@" | cat"#, "signal");
}

/// As ksh93 builds one.
#[test]
fn a_pipeline_of_sockets_hides_no_crash() {
    let wrapper = r#"exec python3 -c '
import socket, subprocess, sys
ours, theirs = socket.socketpair()
subprocess.run(sys.argv[1:], stdout=theirs, close_fds=False)
theirs.close()
while text := ours.recv(99): print(text.decode(), end="", flush=True)' "$@""#;
    let run = run_wrapped(wrapper, "exit_status", "/dev/null");
    assert!(run.status.success(), "{run}");
    let run = run_wrapped(wrapper, "exit_status", "/dev/null after 9");
    assert!(!run.status.success() && run.stdout.contains("the fault strikes"), "{run}");
}
