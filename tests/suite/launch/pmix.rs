//! Jobs under launchers that serve PMIx: Slurm's `srun --mpi=pmix`, and Open MPI's `mpirun`.

use shoal_tests::Program;

const SRUN: &str = "srun --mpi=pmix --no-kill --kill-on-bad-exit=0 --wait=0 --nodes=3 --ntasks-per-node=4";
const KILLED: i32 = 128 + 9;

#[test]
fn srun_starts_one_job_whose_nodes_are_slurms() {
    assert_eq!(Program::test("slurm").job("nodes 0").run_under_slurm(SRUN).assert_passed(), 12);
}

#[test]
fn open_mpis_launcher_starts_one_job() {
    assert_eq!(Program::test("collectives").job("ragged 100").run_under_open_mpi("", 5).assert_passed(), 5);
}

#[test]
fn the_survivors_of_a_killed_rank_go_on() {
    let job = Program::test("slurm").job("killed_rank 6");
    assert_eq!(job.run_under_slurm(SRUN).assert_passed_with_status(KILLED), 11);
    let run = job.run_under_open_mpi("--runtime-options recoverable", 12);
    assert_eq!(run.stdout.matches("of 11 passed").count(), 11, "{run}");
}

#[test]
fn an_abort_ends_every_task_even_one_that_is_stopped() {
    let job = Program::test("slurm").job("aborted");
    assert_aborted(&job.run_under_slurm(SRUN));
    assert_aborted(&job.run_under_open_mpi("", 12));
}

#[track_caller]
fn assert_aborted(run: &shoal_tests::Run) {
    assert!(matches!(run.status.code(), Some(7 | KILLED)), "{run}");
    assert!(run.stdout.is_empty() && run.stderr.contains("MPI_Abort was called with code 7"), "{run}");
}

#[test]
fn a_library_that_cannot_be_loaded_is_one_line() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("libpmix.so.2"), "").unwrap();
    let job =
        Program::test("collectives").job("ragged 100").env("PMIX_NAMESPACE", "job").env("PMIX_RANK", "1");
    let run = job.env("LD_LIBRARY_PATH", folder.path().to_str().unwrap()).run_alone();
    assert!(!run.status.success() && run.stdout.is_empty() && run.stderr.lines().count() == 1, "{run}");
    assert!(run.stderr.contains("libpmix.so.2") && run.stderr.contains("--mpi=pmi2"), "{run}");
}

#[test]
fn a_tasks_second_program_is_refused() {
    let script = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&script, r#""$@" && exec "$@""#).unwrap();
    let arguments =
        format!("{} {} ragged 100", script.path().display(), Program::test("collectives").path().display());
    let run = Program::at("/bin/sh").job(&arguments).run_under_open_mpi("", 2);
    assert_eq!(run.stdout.matches("of 2 passed").count(), 2, "{run}");
    assert!(!run.status.success() && run.stderr.contains("a second MPI program"), "{run}");
}

#[test]
fn a_launchers_only_task_can_be_open_to_newcomers() {
    let directory = tempfile::tempdir().unwrap();
    let job = Program::test("collectives").job("ragged 100").env("SHOAL_ADDRESS", "127.0.0.1");
    let run = job.env("SHOAL_JOIN_DIR", directory.path().to_str().unwrap()).run_under_open_mpi("", 1);
    assert!(run.assert_passed() == 1 && directory.path().join("ticket").exists());
}
