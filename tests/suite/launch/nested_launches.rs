//! A launch inside another inherits variables and descriptors that are not meant for it.

use shoal_tests::{Job, Program, built};

fn with_tool(command: &str) -> Job {
    Program::test("own_children").job("tool").env("TOOL", command)
}

#[test]
fn an_mpi_program_that_a_rank_starts_is_refused_under_slurm() {
    let job = with_tool(r#"[ $PMI_RANK = 1 ] || "$SELF" signal"#).env("SHOAL_STARTUP_DEADLINE", "60s");
    let run = job.run_under_slurm("srun --mpi=pmi2 --nodes=2");
    assert!(run.status.success() && run.stdout.contains("the tool has failed"), "{run}");
    assert!(run.stderr.contains("this rank is running already"), "{run}");
}

#[test]
fn a_rank_of_a_job_that_respawns_can_launch_another_job() {
    let mpiexec = built("prefix/bin/mpiexec", "make");
    let job = with_tool(&format!(r#"{} -n 2 "$SELF" signal"#, mpiexec.display()));
    let run = job.layout("2x1").options("--respawn").run();
    assert!(run.status.success() && run.stdout.matches("the tool has succeeded").count() == 2, "{run}");
}

#[test]
fn a_step_with_pmix_ignores_the_pmi_of_the_step_that_started_it() {
    let steps = "salloc --quiet --nodes=2 srun --mpi=pmi2 --nodes=1 --ntasks=1 srun --overlap --mpi=pmix --nodes=2 --ntasks=2";
    assert_eq!(Program::test("collectives").job("ragged 100").run_under_slurm(steps).assert_passed(), 2);
}
