//! The ways in which a job can be started.

use std::time::Duration;

use shoal_tests::{Program, Run};

#[test]
fn with_no_launcher_a_program_is_a_job_of_one() {
    assert_eq!(Program::test("collectives").job("ragged 100").run_alone().assert_passed(), 1);
}

#[test]
fn shoal_run_starts_as_many_ranks_as_the_layout_has() {
    assert_eq!(Program::test("messages").job("tags").layout("7,1,5,3").run().assert_passed(), 16);
}

/// Of ten nodes, start-up exchanges no data with node 4. The error says how long it was waited for.
#[test]
fn a_node_that_is_cut_off_from_the_start_is_named_in_time() {
    let job = Program::test("messages").job("tags").layout("10x1").options("--fault cut:node=4@launch+0ms");
    let run = job.out_of_turn(Duration::from_secs(120)).run();
    let is_timely = [" in 7 s", " in 8 s", " in 9 s"].iter().any(|time| run.stderr.contains(time));
    assert!(!run.status.success() && is_timely && run.stderr.contains("node4"), "{run}");
}

#[test]
fn a_cut_off_node_with_which_start_up_measures_is_named() {
    let job = Program::test("messages").job("tags").layout("5x1").options("--fault cut:node=4@launch+0ms");
    let run = job.out_of_turn(Duration::from_secs(120)).run();
    assert!(!run.status.success() && run.stderr.contains("rank 4 on node node4"), "{run}");
}

#[test]
fn hydra_can_start_a_job() {
    assert_eq!(Program::test("collectives").job("ragged 100").run_under_hydra(5).assert_passed(), 5);
}

#[test]
fn the_default_handler_ends_a_job_that_hydra_started() {
    let run = Program::test("errors").job("default_handler").run_under_hydra(3);
    assert!(!run.status.success() && run.stderr.contains("MPI_Send"), "{run}");
}

/// Runs a program alone, with variables written as `NAME=VALUE NAME=VALUE`.
fn run_alone_with(variables: &str) -> Run {
    let variables = variables.split(' ').map(|variable| variable.split_once('=').unwrap());
    let job = Program::test("collectives").job("ragged 100");
    variables.fold(job, |job, (name, value)| job.env(name, value)).run_alone()
}

#[test]
fn a_task_of_a_launcher_without_pmi_refuses_to_be_a_job_of_one() {
    for variables in [
        "SLURM_STEP_NUM_TASKS=4 SLURM_PROCID=0",
        "SLURM_PROCID=1 SLURM_NTASKS=4",
        "OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_RANK=0 PMIX_RANK=0 SLURM_STEP_NUM_TASKS=1",
        "PMIX_RANK=0",
        "PMIX_RANK=3 SLURM_STEP_NUM_TASKS=1",
        "PMI_SIZE=2 PMI_RANK=0",
        "PALS_RANKID=0",
        "ALPS_APP_PE=5",
        "FLUX_JOB_SIZE=2 FLUX_TASK_RANK=0",
        "MV2_COMM_WORLD_SIZE=2",
        "JSM_NAMESPACE_SIZE=2",
    ] {
        let run = run_alone_with(variables);
        let evidence = variables.split(' ').next().unwrap();
        assert!(!run.status.success() && run.stdout.is_empty() && run.stderr.lines().count() == 1, "{run}");
        assert!(run.stderr.contains(evidence) && run.stderr.contains("; use "), "{run}");
    }
}

#[test]
fn a_batch_script_or_a_launchers_only_task_may_be_a_job_of_one() {
    for variables in [
        "SLURM_JOB_NUM_NODES=3 SLURM_NTASKS=12 SLURM_PROCID=0",
        "SLURM_STEP_NUM_TASKS=1 SLURM_PROCID=0 PMIX_RANK=0",
        "OMPI_COMM_WORLD_SIZE=1 OMPI_COMM_WORLD_RANK=0 PMIX_RANK=0",
    ] {
        assert_eq!(run_alone_with(variables).assert_passed(), 1);
    }
}

/// A job of three ranks, each started by `unshare` with these options.
fn run_unshared(options: &str) -> Run {
    let program = Program::test("collectives");
    let arguments = format!("--user --map-current-user {options} {} ragged 100000", program.path().display());
    Program::at("unshare").job(&arguments).layout("1x3").run()
}

#[test]
fn ranks_in_pid_namespaces_of_their_own_make_one_job() {
    assert_eq!(run_unshared("--pid --fork --kill-child").assert_passed(), 3);
}

#[test]
fn a_rank_that_can_have_no_thread_is_told_why() {
    let run = run_unshared("--pid");
    assert!(!run.status.success() && run.stderr.contains("add --fork"), "{run}");
}
