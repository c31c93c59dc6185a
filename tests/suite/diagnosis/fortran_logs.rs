//! A Fortran program that behaves as a model does. However it ends, the right rank is named and its logs are whole.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use shoal_tests::{Job, Program, Run, Running};
use tempfile::TempDir;

const FLAGS: &str = "-fopenmp -ffpe-trap=invalid,zero,overflow";
const RANKS: usize = 4;
const CULPRIT: usize = 2;
const ABORTED: &str = "shoal: rank 2 on node node1: MPI_Abort was called with code 7";
const SRUN: &str = "srun --mpi=pmi2 --kill-on-bad-exit=0 --nodes=2 --ntasks-per-node=2";

fn ocean() -> Program {
    Program::fortran("ocean", &format!("{FLAGS} tests/fortran/ocean.f90"))
}

/// The folder of one run.
struct Model {
    folder: TempDir,
    culprit: Option<usize>,
}

impl Model {
    fn with(mishap: &str) -> Self {
        Self::new(&format!("mishap='{mishap}', culprit={CULPRIT}"), Some(CULPRIT))
    }

    /// It runs until something outside ends it.
    fn endless() -> Self {
        Self::new("mishap='outside'", None)
    }

    fn new(namelist: &str, culprit: Option<usize>) -> Self {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join("run.nml"), format!("&run {namelist} /\n")).unwrap();
        Self { folder, culprit }
    }

    fn job(&self) -> Job {
        self.job_of(&ocean(), "2x2")
    }

    fn job_of(&self, program: &Program, layout: &str) -> Job {
        let job = program.job(self.folder.path().to_str().unwrap());
        job.layout(layout).env("OMP_WAIT_POLICY", "passive").limits("--core=0 --stack=8388608")
    }

    #[track_caller]
    fn assert_whole_logs(&self, ranks: impl IntoIterator<Item = usize>, context: impl std::fmt::Display) {
        let read = |name: String| fs::read_to_string(self.folder.path().join(name)).unwrap();
        for rank in ranks {
            let last_words = if Some(rank) == self.culprit { "blew up\n" } else { "" };
            let log = format!("step 1\nstep 2\nstep 3\nstep 4\nstep 5\n{last_words}");
            assert_eq!(read(format!("log.{rank}")), log, "rank {rank} of {context}");
            assert_eq!(read(format!("energy.{rank}")), "64.0\n".repeat(5), "rank {rank} of {context}");
        }
    }
}

/// No rank but the culprit is said to have died, been killed or exited.
#[track_caller]
fn assert_blames(run: &Run, status: i32, text: &str) {
    assert!(run.status.code() == Some(status) && run.stderr.contains(text), "{run}");
    for line in run.stderr.lines().filter(|line| line.starts_with("shoal: ")) {
        let blames = [" has died", " was killed", " exited with"].iter().any(|verb| line.contains(verb));
        assert!(!blames || line.contains("rank 2 on node"), "{run}");
    }
    assert!(status > 128 || !run.stderr.contains("Program received signal"), "{run}");
}

#[track_caller]
fn ends(mishap: &str, status: i32, text: &str) -> Run {
    let model = Model::with(mishap);
    let run = model.job().run();
    assert_blames(&run, status, text);
    model.assert_whole_logs(0..RANKS, &run);
    run
}

#[test]
fn with_no_mishap_it_succeeds() {
    let model = Model::new("mishap='none'", None);
    let run = model.job().run();
    assert!(run.status.success() && run.stderr.is_empty(), "{run}");
    model.assert_whole_logs(0..RANKS, &run);
}

#[test]
fn an_abort_is_reported_and_saves_every_ranks_logs_even_inside_an_io_statement() {
    for mishap in ["abort", "abort_in_print", "abort_in_log", "abort_in_internal_write"] {
        ends(mishap, 7, ABORTED);
    }
}

#[test]
fn so_does_an_abort_with_a_corrupt_heap() {
    let run = ends("overrun", 7, ABORTED);
    // The others are still stepping, so the report may find them at different places, each with a line of its own.
    let crowds = run.stderr.lines().filter_map(|line| Some(line.trim().split_once(": ")?.0));
    let lists = crowds.filter_map(|crowd| crowd.strip_prefix("ranks ").or(crowd.strip_prefix("rank ")));
    let mut listed: Vec<usize> =
        lists.flat_map(|list| list.split([',', '-']).map_while(|rank| rank.parse().ok())).collect();
    listed.sort_unstable();
    assert!(
        listed == [0, 1, 2, 3] && !run.stderr.contains("no answer"),
        "the report is not the full one: {run}"
    );
}

#[test]
fn so_does_an_abort_with_a_static_fortran_runtime() {
    let model = Model::with("abort");
    let arguments = format!("{FLAGS} -static-libgfortran tests/fortran/ocean.f90");
    let run = model.job_of(&Program::fortran("ocean-static", &arguments), "2x2").run();
    assert_blames(&run, 7, ABORTED);
    model.assert_whole_logs(0..RANKS, &run);
}

#[test]
fn so_does_an_abort_under_hydra_and_under_slurm() {
    for launch in [|job: Job| job.run_under_hydra(RANKS), |job: Job| job.run_under_slurm(SRUN)] {
        let model = Model::with("abort_in_log");
        let run = launch(model.job());
        assert_blames(&run, 7, "MPI_Abort was called with code 7");
        model.assert_whole_logs(0..RANKS, &run);
    }
}

#[test]
fn so_does_a_fatal_error_even_with_a_corrupt_heap() {
    const MPI_ERR_RANK: i32 = 6;
    for mishap in ["bad_call", "overrun_and_bad_call"] {
        ends(mishap, MPI_ERR_RANK, "shoal: rank 2 on node node1: MPI_Send");
    }
}

#[test]
fn a_crash_saves_the_logs_and_keeps_its_backtrace() {
    let run = ends("trap", 128 + 8, "rank 2 on node1 was killed by SIGFPE");
    assert!(run.stderr.contains("Backtrace for this error"), "{run}");
    ends("full_stack", 128 + 11, "rank 2 on node1 was killed by SIGSEGV");
}

/// A thread that was halted with the loader's lock held up the backtrace, and so the rank's death, for 30 s.
#[test]
fn a_crash_ends_a_rank_whose_other_thread_lists_its_libraries() {
    let program = Program::fortran("lister", "-fopenmp tests/fortran/lister.f90");
    for _ in 0..5 {
        let run = program.job("").layout("1x1").limits("--core=0").run();
        assert!(run.stderr.contains("was killed by SIGFPE"), "{run}");
    }
}

/// The rank dies of its fault, and its log is saved. Also returns how long that took.
#[track_caller]
fn crashes_with(mishap: &str) -> (Run, Duration) {
    let program = Program::fortran("crasher", "tests/fortran/crasher.c tests/fortran/crasher.f90");
    let folder = TempDir::new().unwrap();
    let log = folder.path().join("log");
    let run = program.job(&format!("{mishap} {}", log.display())).layout("1x1").limits("--core=0").run();
    assert!(run.stderr.contains("was killed by SIGSEGV"), "{run}");
    assert_eq!(fs::read_to_string(&log).unwrap(), "line\n", "{run}");
    // The job may have waited for its turn, so its folder's last change is taken for its start.
    (run, folder.path().metadata().unwrap().modified().unwrap().elapsed().unwrap_or_default())
}

#[test]
fn so_it_does_within_ten_seconds_if_that_thread_never_lets_go() {
    let (run, time) = crashes_with("locked_loader");
    assert!(time < Duration::from_secs(10), "{time:?} for {run}");
}

#[test]
fn sigterm_during_a_crash_takes_neither_its_backtrace_nor_its_signal() {
    let (run, _) = crashes_with("sigterm");
    assert!(run.stderr.contains("Backtrace for this error"), "{run}");
}

#[test]
fn a_stop_fails_the_job() {
    ends("stop", 1, "rank 2 on node1 exited with status 0 without calling MPI_Finalize");
    ends("stop_3", 3, "rank 2 on node1 exited with status 3 without calling MPI_Finalize");
}

#[test]
fn a_stop_under_hydra_saves_the_other_ranks_logs() {
    let model = Model::with("stop_3");
    let run = model.job().run_under_hydra(RANKS);
    assert_blames(&run, 3, "exited with status 3 without calling MPI_Finalize");
    model.assert_whole_logs(0..RANKS, &run);
}

#[test]
fn ctrl_c_saves_the_logs() {
    let under_shoal: fn(Job) -> Running = |job| job.start("spun up");
    let under_hydra: fn(Job) -> Running = |job| job.start_under_hydra(RANKS, "spun up");
    // Hydra gives the OR of the signals' own numbers. It sends SIGKILL once one rank has gone, and that may overtake another's end.
    for (start, expected) in [(under_shoal, &[128 + 2][..]), (under_hydra, &[2, 2 | 9])] {
        let model = Model::endless();
        let (status, printed) = start(model.job()).end_with(Signal::INT);
        assert!(status.code().is_some_and(|code| expected.contains(&code)), "{status}: {printed}");
        model.assert_whole_logs(0..RANKS, printed);
    }
}

/// Nothing can save the buffers of a process that gets SIGKILL.
#[test]
fn a_killed_rank_is_named_and_the_others_logs_are_whole() {
    let model = Model::endless();
    let run = model.job().options("--fault kill:rank=2@2s").run();
    assert_blames(&run, 1, "rank 2 on node node1 has died");
    model.assert_whole_logs([0, 1, 3], &run);
}

#[test]
fn with_gfortrans_buffers_off_so_are_the_killed_ranks() {
    let model = Model::endless();
    let run = model.job().env("GFORTRAN_UNBUFFERED_ALL", "y").options("--fault kill:rank=2@2s").run();
    model.assert_whole_logs(0..RANKS, &run);
}

#[test]
fn a_paused_rank_is_named_and_even_its_logs_are_whole() {
    let model = Model::endless();
    let run = model.job().options("--fault pause:rank=2@2s").run();
    assert_blames(&run, 1, "failed: rank 2 on node node1 did not answer");
    model.assert_whole_logs(0..RANKS, &run);
}

#[test]
fn a_node_that_is_cut_off_is_named_and_both_sides_logs_are_whole() {
    let model = Model::endless();
    let run = model.job_of(&ocean(), "2,1,2").options("--fault cut:node=1@2s").run();
    assert_blames(&run, 1, "failed: rank 2 on node node1");
    model.assert_whole_logs(0..5, &run);
}
