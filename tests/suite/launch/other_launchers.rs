//! Survivors go on under other launchers too.

use std::process::Command;
use std::time::Duration;

use shoal_tests::{Job, Program, Run, built, repository};

const SRUN: &str = "srun --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 --nodes=2 --ntasks-per-node=2";
const SIGKILL: i32 = 9;
const SIGSEGV: i32 = 11;

fn shielded(signal: i32) -> Job {
    let arguments = format!("{} half_crash {signal}", Program::test("launcher").path().display());
    Program::at(repository().join("examples/shield.sh")).job(&arguments)
}

/// Hydra prints remarks of its own among the ranks' lines.
#[track_caller]
fn assert_two_went_on(run: &Run) {
    assert!(!run.status.success() && run.stdout.matches(" of 2 passed").count() == 2, "{run}");
}

#[test]
fn under_slurm_one_of_two_nodes_outlives_the_crash_of_all_the_others_ranks() {
    for job in [Program::test("launcher").job("half_crash 9"), shielded(SIGKILL)] {
        assert_eq!(job.run_under_slurm(SRUN).assert_passed_with_status(128 + SIGKILL), 2);
    }
}

#[test]
fn a_nodes_crash_is_confirmed_on_a_kernel_without_pidfd_open() {
    let old_kernel = Program::test("without_pidfd");
    let run = shielded(SIGKILL).run_under_slurm(&format!("{SRUN} {}", old_kernel.path().display()));
    assert_eq!(run.assert_passed_with_status(128 + SIGKILL), 2);
}

#[test]
fn under_hydra_a_shield_lets_ranks_outlive_a_crash_on_their_host() {
    assert_two_went_on(&shielded(SIGKILL).run_under_tolerant_hydra(4));
    assert_two_went_on(&shielded(SIGSEGV).run_under_tolerant_hydra(4));
}

#[test]
fn under_hydra_a_program_that_recovers_needs_no_wrapper() {
    for signal in [SIGKILL, SIGSEGV] {
        assert_two_went_on(
            &Program::test("launcher").job(&format!("half_crash {signal}")).run_under_tolerant_hydra(4),
        );
    }
}

#[test]
fn under_hydra_a_crash_behind_a_shield_is_not_reported_as_a_kill() {
    let run = Program::test("launcher").job(&format!("half_crash {SIGSEGV}")).run_under_hydra(1);
    assert_eq!(run.status.code(), Some(128 + SIGSEGV), "{run}");
}

/// The wrapper also leaves SIGCHLD ignored, which would keep the rank's status from its shield.
#[test]
fn under_hydra_a_shield_passes_on_a_signal_that_is_meant_for_its_rank_and_the_ranks_status() {
    let wrapper = tempfile::NamedTempFile::new().unwrap();
    let program = Program::test("shielded");
    std::fs::write(&wrapper, format!("trap '' CHLD; exec '{}' $$", program.path().display())).unwrap();
    let run = Program::at("/bin/bash").job(wrapper.path().to_str().unwrap()).run_under_hydra(1);
    assert!(run.status.success() && run.stdout == "passed on\nwarnings: 1\n", "{run}");
}

#[test]
fn under_hydra_a_shield_does_not_keep_open_what_its_rank_has_closed() {
    let folder = tempfile::tempdir().unwrap();
    let (wrapper, program) = (folder.path().join("wrapper"), Program::test("shielded"));
    let script = format!("mkfifo $0.pipe; exec '{}' 90<> $0.pipe 80< $0.pipe", program.path().display());
    std::fs::write(&wrapper, script).unwrap();
    let run = Program::at("/bin/bash").job(wrapper.to_str().unwrap()).run_under_hydra(1);
    assert!(run.status.success() && run.stdout == "ended\n", "{run}");
}

#[test]
fn under_hydra_a_program_whose_recovery_is_in_a_library_needs_no_wrapper() {
    let folder = tempfile::tempdir().unwrap();
    let script = r#""$0" -shared -fPIC -Dmain=model "$1" -lm -o "$PWD/libmodel.so" &&
        echo 'int MPI_Finalized(int *), model(int, char **);
              int main(int argc, char **argv) { return MPI_Finalized(&(int){0}) + model(argc, argv); }' > main.c &&
        "$0" main.c "$PWD/libmodel.so" -o model"#;
    let paths = [built("prefix/bin/mpicc", "make"), repository().join("tests/programs/launcher.c")];
    assert!(
        Command::new("bash")
            .current_dir(&folder)
            .args(["-c", script])
            .args(paths)
            .status()
            .unwrap()
            .success()
    );
    assert_two_went_on(
        &Program::at(folder.path().join("model")).job("half_crash 9").run_under_tolerant_hydra(4),
    );
}

fn run_on_ten_tolerant_hosts(program: &str, arguments: &str) -> Run {
    let hosts: Vec<_> = (1..=10).map(|host| format!("127.0.0.{host}")).collect();
    let (hosts, program) = (hosts.join(","), Program::test(program));
    let options = format!("-disable-auto-cleanup -launcher fork -hosts {hosts} -n 10");
    let hydra = Program::at(built("mpich/bin/mpiexec.hydra", "make hydra"));
    let job = hydra.job(&format!("{options} {} {arguments}", program.path().display()));
    job.env("SHOAL_ADDRESS", "127.0.0.1").run_alone()
}

/// Hydra would tell all hosts of the failure, and often die of that. Only the first program has a shield.
#[test]
fn under_hydra_a_rank_that_has_finalized_does_not_pass_for_one_that_has_failed() {
    let run = run_on_ten_tolerant_hosts("launcher", "one_outlasts_the_others");
    assert!(run.status.success() && run.stdout.contains("left in peace"), "{run}");
    assert_eq!(run_on_ten_tolerant_hosts("messages", "tags").assert_passed(), 10);
}

/// So it is with a program that uses the Rust API.
#[test]
fn nor_does_it_if_the_library_has_no_command_beside_it() {
    let (folder, library) = (tempfile::tempdir().unwrap(), "libmpi_abi.so.1");
    let copy = folder.path().join("lib").join(library);
    std::fs::create_dir(folder.path().join("lib")).unwrap();
    std::fs::copy(built("prefix/lib", "make").join(library), &copy).unwrap();
    let job = Program::test("launcher").job("one_outlasts_the_others");
    let run = job.env("LD_PRELOAD", copy.to_str().unwrap()).run_under_tolerant_hydra(2);
    assert!(run.status.success() && run.stdout.contains("left in peace"), "{run}");
}

#[test]
fn nor_does_it_under_a_tracer_that_follows_all_that_it_starts() {
    let job = Program::test("launcher").job("one_outlasts_the_others 3").env("TRACED", "1");
    let run = job.run_under_tolerant_hydra(2);
    assert!(run.status.success() && run.stdout.contains("left in peace"), "{run}");
}

#[test]
fn the_shell_that_holds_a_ranks_socket_does_not_run_the_users_bashrc() {
    let (folder, program) = (tempfile::tempdir().unwrap(), Program::test("launcher"));
    let arguments =
        format!("{} {} one_outlasts_the_others", folder.path().display(), program.path().display());
    let wrapper = Program::at(repository().join("tests/programs/with_bash.sh"));
    let run = wrapper.job(&arguments).run_under_tolerant_hydra(1);
    assert!(run.status.success() && run.stdout.contains("left in peace"), "{run}");
    assert!(!folder.path().join("mark").exists(), "{run}");
}

/// The wrapper's own status is 0.
#[test]
fn a_wrapper_that_adopts_orphans_is_refused_at_start_up_only_if_hydra_is_to_tolerate_failures() {
    let folder = tempfile::tempdir().unwrap();
    let job = |mark| {
        let job = Program::test("launcher").job("one_outlasts_the_others");
        job.env("SUPERVISED", folder.path().join(mark).to_str().unwrap())
    };
    for (ranks, mark) in [(1, "one"), (3, "three")] {
        let run = job(mark).run_under_tolerant_hydra(ranks);
        assert!(!run.status.success() && run.stdout.is_empty(), "{run}");
        assert!(run.stderr.contains("drop that option or the wrapper"), "{run}");
    }
    let run = job("plain").run_under_hydra(1);
    assert!(run.status.success() && run.stderr.is_empty(), "{run}");
}

/// Hydra itself may die as this job ends, so neither its status nor its output is judged.
/// Its option is in a file, where start-up cannot see it.
fn assert_wrapper_ends(kind: &str) {
    let folder = tempfile::tempdir().unwrap();
    let (mark, program) = (folder.path().join("ended"), Program::test("launcher"));
    let options = folder.path().join("options");
    std::fs::write(&options, "-disable-auto-cleanup\n").unwrap();
    let job = program.job("one_outlasts_the_others").env(kind, mark.to_str().unwrap());
    let run = job.env("HYDRA_CONFIG_FILE", options.to_str().unwrap()).run_under_hydra(1);
    assert!(mark.exists(), "{run}");
}

#[test]
fn under_hydra_a_wrapper_that_waits_for_all_that_its_rank_has_started_ends() {
    assert_wrapper_ends("SUPERVISED");
}

#[test]
fn under_hydra_a_wrapper_whose_parent_has_gone_ends() {
    assert_wrapper_ends("DETACHED");
}

#[test]
fn under_hydra_a_wrapper_that_waits_for_its_ranks_process_group_ends() {
    assert_wrapper_ends("WATCHED");
}

/// Without the shield's lingering, Hydra often died as it told hosts that had just left of the others' crashes.
#[test]
fn under_hydra_survivors_outlive_many_hosts_that_crash_at_once() {
    let run = run_on_ten_tolerant_hosts("launcher", "half_crash 9");
    assert!(!run.status.success() && run.stdout.matches(" of 5 passed").count() == 5, "{run}");
}

/// About one run in two has the ranks where it wants them.
#[test]
fn under_hydra_ranks_that_hear_of_an_abort_in_start_up_leave_the_job_its_status() {
    let program = Program::test("launcher");
    let once = || {
        let job = program.job("exits_at_once").env("SLOW_TO_START", "1");
        let run = job.out_of_turn(Duration::from_secs(120)).run_under_hydra(4);
        assert_eq!(run.status.code(), Some(3), "{run}");
    };
    // Each sleeps for 5 s, so they do that side by side, and take no seats.
    std::thread::scope(|scope| (0..10).for_each(|_| drop(scope.spawn(once))));
}

#[test]
fn in_a_sandbox_without_socket_filters_no_other_user_can_reach_a_local_socket() {
    assert_eq!(Program::test("sandboxed").job("").layout("2x3").run().assert_passed(), 6);
}
