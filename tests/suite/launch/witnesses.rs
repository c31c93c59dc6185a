//! A witness makes a crash behind a wrapper count with another launcher, and a healthy program does not notice it.

use shoal_tests::{Job, Program, Run, built, repository};

const SOLE_TASK: &str = "srun --ntasks=1";

/// `wrapper` is a script, whose arguments are the program and its own.
pub fn wrapped(wrapper: &str, program: &str, arguments: &str) -> Job {
    let words = format!("{} {arguments}", Program::test(program).path().display());
    Program::at(repository().join("tests/programs/given_wrapper.sh")).job(&words).env("WRAPPER", wrapper)
}

fn run_wrapped(wrapper: &str, program: &str, arguments: &str) -> Run {
    wrapped(wrapper, program, arguments).run_under_hydra(2)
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
    let run = Program::test("own_children").job("signal").run_under_tolerant_hydra(2);
    assert!(run.status.success() && run.stdout.matches("0 signals").count() == 2, "{run}");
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

#[test]
fn a_crash_before_mpi_init_counts() {
    let run = Program::test("exit_status").job("/dev/null start 9").run_under_tolerant_open_mpi(1);
    assert!(!run.status.success() && run.stderr.contains("SIGKILL"), "{run}");
    let run =
        wrapped(r#""$@" | cat"#, "exit_status", "/dev/null start 11").env("VICTIMS", "2").run_under_hydra(2);
    assert!(!run.status.success() && run.stderr.contains("SIGSEGV"), "{run}");
}

#[test]
fn a_pipeline_hides_no_failure_of_a_sole_task() {
    let job = |harm| wrapped(r#""$@" | cat"#, "exit_status", &format!("/dev/null {harm}"));
    let run = job("").run_under_slurm(SOLE_TASK);
    assert!(run.status.success(), "{run}");
    for job in [job("step 9"), job("after 11"), job("").env("ABORT", "3")] {
        let run = job.run_under_slurm(SOLE_TASK);
        assert!(run.status.code() == Some(137) && run.stderr.contains("might miss"), "{run}");
    }
}

#[test]
fn a_script_that_sees_its_programs_crash_or_was_not_launched_goes_on() {
    for (script, launcher) in [(r#"text=$("$@")"#, SOLE_TASK), (r#""$@" | cat"#, "sbatch --nodes=1")] {
        let job = wrapped(&format!("{script}; sleep 3; echo went on"), "exit_status", "/dev/null step 9");
        let run = job.run_under_slurm(launcher);
        assert!(run.status.success() && run.stdout.contains("went on"), "{run}");
    }
}

#[test]
fn sigpipe_after_finalizing_is_a_failure_unless_the_wrapper_has_stopped_reading() {
    for (act, is_success) in [("table", true), ("own_pipe", false)] {
        let job = wrapped(r#""$@" | head -n 1; sleep 3"#, "last_act", act);
        for run in [job.run_under_hydra(2), job.layout("1x2").run()] {
            assert_eq!(run.status.success(), is_success, "{run}");
        }
    }
}

#[test]
fn a_finalized_program_runs_to_its_end_though_its_wrapper_has_stopped_reading() {
    let job = wrapped(r#"{ "$@"; echo "it ended with $?." >&2; } | head -n 1"#, "last_act", "table");
    let run = job.layout("1x2").run();
    assert!(run.status.success() && run.stderr.matches("it ended with 0.").count() == 2, "{run}");
}

#[test]
fn sigpipe_from_a_programs_own_filter_is_a_failure() {
    let run = wrapped(r#""$@"; echo done"#, "last_act", "own_filter").layout("1x2").run();
    assert_eq!(run.status.code(), Some(141), "{run}");
}

#[test]
fn a_finalized_program_sees_the_default_for_sigpipe_and_can_put_it_back() {
    let run = wrapped(r#""$@" | head -n 1"#, "last_act", "polite").layout("1x2").run();
    assert!(run.status.success() && run.stdout.matches("row 0").count() == 2, "{run}");
}

#[test]
fn a_wrapper_may_stop_a_tool_that_never_starts_mpi() {
    let run = run_wrapped(r#""$@" | cat; sleep 3; echo went on"#, "serial_tool", "");
    assert!(run.status.success() && run.stdout.matches("went on").count() == 2, "{run}");
}

#[test]
fn a_wrapped_program_may_end_without_its_exit_handlers() {
    let script = r#""$@"; exit $?"#;
    for layout in ["1x16", "12x2"] {
        let run = wrapped(script, "last_act", "_exit").layout(layout).open_files(128).run();
        assert!(run.status.success(), "{run}");
    }
    let (old_kernel, shoal) = (Program::test("without_pidfd"), built("prefix/bin/shoal", "make"));
    let launch =
        format!(r#"{} {} run -n 2 sh -c '{script}' sh "$@""#, old_kernel.path().display(), shoal.display());
    let run = wrapped(&launch, "last_act", "_exit").run_alone();
    assert!(run.status.success(), "{run}");
}

#[test]
fn skipping_the_exit_handlers_hides_no_failed_finalize() {
    let srun = "srun --mpi=pmi2 --kill-on-bad-exit=0 --wait=0 --nodes=3";
    let run = Program::test("last_act").job("lose_a_rank").run_under_slurm(srun);
    assert_eq!(run.status.code(), Some(1), "{run}");
}
