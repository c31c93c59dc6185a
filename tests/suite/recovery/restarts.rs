//! An unchanged model outlives faults by restart files of its own. The model is basin.cc, on three nodes of two ranks.

use std::fs;
use std::sync::LazyLock;

use shoal_tests::{Job, Program, Run, built, repository};

use super::checkpoints::Site;

const RESTARTED: &str = "start hook done start";

fn basin() -> Program {
    Program::fortran("basin", "-w -fopenmp -Wl,--no-as-needed -lstdc++ tests/programs/basin.cc")
}

fn hook(arguments: &str) -> String {
    format!("exec {} {arguments}", repository().join("tests/programs/basin_hook.sh").display())
}

fn job(site: &Site, mishap: &str) -> Job {
    site.job("OMP_WAIT_POLICY=passive", &basin(), mishap)
}

/// `trouble` is a script that the hook runs the first time.
fn run(site: &Site, mishap: &str, options: &str, trouble: &str) -> Run {
    fs::write(site.path("trouble"), trouble).unwrap();
    job(site, mishap).layout("3x2").options(options).env("SHOAL_BEFORE_RESTART", &hook("trouble")).run()
}

fn last_files(site: &Site) -> Vec<Vec<u8>> {
    (0..6).map(|rank| fs::read(site.path(&format!("state.200.{rank}"))).unwrap()).collect()
}

fn events(site: &Site) -> String {
    fs::read_to_string(site.path("events")).unwrap().trim().replace('\n', " ")
}

#[track_caller]
fn assert_same_bits(site: &Site, run: &Run, expected_events: &str) {
    static UNDISTURBED: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
        let site = Site::new();
        let run = job(&site, "").layout("3x2").run();
        assert!(run.status.success(), "{run}");
        last_files(&site)
    });
    assert!(run.status.success(), "{run}");
    assert_eq!(events(site), expected_events, "{run}");
    assert!(last_files(site) == *UNDISTURBED, "{run}");
}

#[track_caller]
fn outlives(mishap: &str, options: &str, trouble: &str, expected_events: &str) -> Run {
    let site = Site::new();
    let run = run(&site, mishap, options, trouble);
    assert_same_bits(&site, &run, expected_events);
    run
}

#[track_caller]
fn fails(mishap: &str, options: &str, trouble: &str, expected_events: &str, complaint: &str) -> Run {
    let site = Site::new();
    let run = run(&site, mishap, options, trouble);
    assert!(!run.status.success() && run.stderr.contains(complaint), "{run}");
    assert_eq!(events(&site), expected_events, "{run}");
    run
}

#[test]
fn with_no_fault_the_hook_never_runs() {
    outlives("", "--restarts 1 --spares 2", "", "start");
}

#[test]
fn a_killed_node_is_replaced_by_spares() {
    outlives("", "--restarts 1 --spares 2 --fault kill:node=1@1s", "", RESTARTED);
}

#[test]
fn a_frozen_node_writes_nothing_when_it_wakes_beside_its_replacement() {
    outlives(
        "",
        "--restarts 1 --spares 2 --fault pause:node=0@1s --fault resume:node=0@12500ms",
        "",
        RESTARTED,
    );
}

#[test]
fn a_node_that_is_cut_off_is_replaced() {
    outlives("", "--restarts 1 --spares 2 --fault cut:node=2@1s", "", RESTARTED);
}

#[test]
fn a_crash_of_rank_0_in_a_restart_file_needs_no_spare() {
    let run = outlives("crash", "--restarts 1", "", RESTARTED);
    assert!(
        run.stderr.contains("restart 1 of 1, after: rank 0 on node node0 was killed by SIGSEGV"),
        "{run}"
    );
}

#[test]
fn a_suspension_of_the_whole_job_uses_no_restart() {
    outlives("", "--restarts 1 --fault pause:node=0..2@1s --fault resume:node=0..2@11s", "", "start");
}

#[test]
fn the_programs_own_abort_or_status_is_final() {
    for (mishap, complaint, status) in
        [("abort", "MPI_Abort", 7), ("throw", "SIGABRT", 134), ("exit", "exited with status 9", 9)]
    {
        let run = fails(mishap, "--restarts 3 --spares 2", "", "start", complaint);
        assert_eq!(run.status.code(), Some(status), "{run}");
    }
}

#[test]
fn the_restarts_run_out() {
    fails("crashes", "--restarts 2", "", "start hook done start hook done start", "no restart is left of 2");
}

#[test]
fn a_lost_node_ends_a_job_without_spares() {
    fails("", "--restarts 2 --fault kill:node=1@1s", "", "start", "spares");
}

#[test]
fn the_hook_is_told_the_start_that_a_requeued_job_was_given() {
    let site = Site::new();
    let job = job(&site, "crash").layout("3x2").options("--restarts 1").env("SHOAL_JOB_START", "1234.5");
    let run = job.env("SHOAL_BEFORE_RESTART", "echo $SHOAL_JOB_START > told; exit 5").run();
    assert_eq!(fs::read_to_string(site.path("told")).unwrap(), "1234.500\n", "{run}");
}

#[test]
fn a_hook_that_fails_ends_the_job() {
    fails("crash", "--restarts 3", "exit 5", "start hook", "has failed (exit status: 5)");
}

#[test]
fn a_hook_that_hangs_is_killed_with_all_that_it_has_started() {
    let site = Site::new();
    fs::write(site.path("trouble"), "setsid sh -c 'echo $$ > sleeper; exec sleep 100' & sleep 100").unwrap();
    let job = job(&site, "crash").layout("3x2").options("--restarts 3").env("SHOAL_STARTUP_DEADLINE", "15s");
    let run = job.env("SHOAL_BEFORE_RESTART", &hook("trouble")).run();
    assert!(
        !run.status.success() && run.stderr.contains("has not ended within SHOAL_STARTUP_DEADLINE"),
        "{run}"
    );
    let sleeper = fs::read_to_string(site.path("sleeper")).unwrap();
    assert!(fs::read_link(format!("/proc/{}/exe", sleeper.trim())).is_err(), "{run}");
    assert_eq!(events(&site), "start hook", "{run}");
}

/// The hook that was cut short would still note its end, in the middle of the next start.
#[test]
fn a_hook_whose_keeper_is_killed_dies_too_and_runs_on_the_spare() {
    let trouble = "kill -KILL $KEEPER; sleep 0.5; echo stale >> events";
    outlives("crash", "--restarts 1 --spares 2", trouble, "start hook hook done start");
}

/// No process has to be running for that. The warden is the keeper's other child, and is ready once it has a group of its own.
#[test]
fn it_dies_though_its_warden_is_stopped() {
    let trouble = r#"warden=$(pgrep -P $KEEPER | grep -vx $PPID) || exit
        until [ $(ps -o pgid= -p $warden) = $warden ]; do sleep 0.05; done; kill -STOP $warden
        setsid sh -c "(until [ -e state.200.0 ]; do sleep 0.05; done; kill -CONT $warden) > /dev/null 2>&1 &"
        kill -KILL $KEEPER; until [ -e start ]; do sleep 0.05; done; echo stale >> events"#;
    outlives("crash", "--restarts 1 --spares 2", trouble, "start hook hook done start");
}

/// The launcher kills the frozen keeper in the end, and wakes what was stopped with it. This hook would write at once.
#[test]
fn the_end_of_the_job_wakes_no_hook_that_is_held() {
    let trouble = "trap 'echo stale >> events' CONT; kill -STOP $KEEPER; sleep 1000 & wait";
    outlives("crash", "--restarts 1 --spares 2", trouble, "start hook hook done start");
}

#[test]
fn a_hook_whose_keeper_is_frozen_is_held_and_runs_on_the_spare() {
    let trouble = "kill -STOP $KEEPER; until [ -e start ]; do sleep 0.05; done; echo stale >> events";
    outlives("crash", "--restarts 1 --spares 2", trouble, "start hook hook done start");
}

/// Nothing of the node runs but the hook, as when that is the first to wake. The keeper wakes once the hook is dead, and so in time.
#[test]
fn a_hook_dies_with_its_lease_though_its_warden_is_paused_and_is_begun_again() {
    let trouble = r#"warden=$(pgrep -P $KEEPER | grep -vx $PPID) || exit
        until [ $(ps -o pgid= -p $warden) = $warden ]; do sleep 0.05; done; sleep 0.2; kill -STOP $warden $KEEPER
        setsid sh -c "(while [ -e /proc/$$/exe ]; do sleep 0.05; done; kill -CONT $KEEPER) > /dev/null 2>&1 &"
        until [ -e start ]; do sleep 0.05; done; echo stale >> events"#;
    outlives("crash", "--restarts 1 --spares 2", trouble, "start hook hook done start");
}

#[test]
fn a_node_that_is_lost_while_the_hook_runs_costs_neither_a_restart_nor_another_run_of_it() {
    let trouble = "until [ -e killed ]; do sleep 0.05; done";
    let site = Site::new();
    fs::write(site.path("trouble"), trouble).unwrap();
    let job = job(&site, "").layout("3x2").env("SHOAL_BEFORE_RESTART", &hook("trouble"));
    let job = job.options("--restarts 1 --spares 4 --fault kill:node=1@1s --fault kill:node=2@5s");
    let run = std::thread::scope(|scope| {
        let run = scope.spawn(|| job.run());
        while !run.is_finished() && !site.path("once").exists() {
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        std::thread::sleep(std::time::Duration::from_secs(5));
        fs::write(site.path("killed"), "").unwrap();
        run.join().unwrap()
    });
    assert_same_bits(&site, &run, RESTARTED);
}

#[test]
fn settings_do_the_same_under_other_launchers() {
    let launchers: [fn(&Job) -> Run; 2] = [|job| job.run_under_hydra(6), |job| job.run_under_open_mpi("", 6)];
    for launch in launchers {
        let site = Site::new();
        let run =
            launch(&job(&site, "crash").env("SHOAL_RESTARTS", "1").env("SHOAL_BEFORE_RESTART", &hook("")));
        assert!(run.status.success() && events(&site) == RESTARTED, "{run}");
    }
}

#[test]
fn the_batch_script_takes_the_same_options() {
    let (site, hook) = (Site::new(), repository().join("tests/programs/basin_hook.sh"));
    let options = format!("--restarts 1 --before-restart={}", hook.display());
    let run = job(&site, "crash")
        .run_under_slurm(&format!("sbatch --ntasks-per-node=2 examples/slurm/job.sbatch {options}"));
    assert_same_bits(&site, &run, RESTARTED);
}

#[test]
fn mpiexec_takes_them_too() {
    let site = Site::new();
    let mut mpiexec = std::process::Command::new(built("prefix/bin/mpiexec", "make"));
    mpiexec
        .args(["-n", "6", "-restarts", "1", "--before-restart", &hook("")])
        .arg(basin().path())
        .arg("crash");
    let output = mpiexec.current_dir(site.path("")).env("OMP_WAIT_POLICY", "passive").output().unwrap();
    assert!(output.status.success() && events(&site) == RESTARTED, "{output:?}");
}

#[test]
fn a_hook_without_restarts_is_refused() {
    let run = job(&Site::new(), "").layout("1x1").options("--before-restart true").run();
    assert!(!run.status.success() && run.stderr.contains("--restarts"), "{run}");
}

#[test]
fn a_script_in_python_is_started_again_too() {
    let site = Site::new();
    let script = "import os\nfrom mpi4py import MPI\n\
        if MPI.COMM_WORLD.rank == 1 and not os.path.exists('hook has run'):\n    os.kill(os.getpid(), 9)\n\
        print('sum', MPI.COMM_WORLD.allreduce(1))\n";
    fs::write(site.path("model.py"), script).unwrap();
    let job = site.job("", &Program::at(built("python/bin/python", "make mpi4py")), "model.py").layout("2x1");
    let run = job.options("--restarts 1").env("SHOAL_BEFORE_RESTART", "touch 'hook has run'").run();
    assert!(run.status.success() && run.stdout == "sum 2\nsum 2\n", "{run}");
}
