//! Status 0 needs evidence, under every launcher.

use std::fs;

use shoal_tests::{Job, Program, Run, repository};
use tempfile::NamedTempFile;

/// What `exit_status.c` writes.
const REFERENCE: &str = "210";

/// The model, and the file for its result.
pub struct Model {
    pub job: Job,
    result: NamedTempFile,
}

impl Model {
    pub fn new(harm: &str) -> Self {
        let result = NamedTempFile::new().unwrap();
        Self { job: Program::test("exit_status").job(&format!("{} {harm}", result.path().display())), result }
    }

    /// Behind a pipe, which hides each rank's status.
    fn piped(harm: &str) -> Self {
        let (result, model) = (NamedTempFile::new().unwrap(), Program::test("exit_status"));
        let arguments = format!("{} {} {harm}", model.path().display(), result.path().display());
        Self { job: Program::at(repository().join("tests/programs/pipe.sh")).job(&arguments), result }
    }

    pub fn has_result(&self) -> bool {
        fs::read_to_string(&self.result).unwrap() == REFERENCE
    }
}

#[track_caller]
fn assert_status(run: Run, status: i32) {
    assert_eq!(run.status.code(), Some(status), "{run}");
}

#[test]
fn a_harmless_fault_is_no_excuse_for_a_ranks_own_failure() {
    let faults = "--fault cut:node=0@0ms --fault heal:node=0@100ms";
    let model = Model::new("after -3");
    assert_status(model.job.layout("3x1").env("IDLE_MS", "500").options(faults).run(), 3);
}

#[test]
fn a_respawn_is_no_excuse_unless_the_job_recovers() {
    for (harm, status) in [("finalize 9", 137), ("step 9", 0)] {
        let model = Model::new(harm);
        assert_status(model.job.clone().layout("3x1").options("--respawn").run(), status);
        assert_eq!(model.has_result(), status == 0);
    }
}

#[test]
fn having_left_a_communicator_is_no_excuse_for_a_later_crash() {
    for remedy in ["shrink", "acknowledge"] {
        let model = Model::new("finalize 9");
        assert_status(model.job.layout("3x1").env("LEAVE", remedy).run(), 137);
    }
}

#[test]
fn having_been_an_idle_spare_in_a_scripts_first_program_is_no_excuse_in_its_second() {
    let script = NamedTempFile::new().unwrap();
    let lines = r#"VICTIMS=0 "$@" && VICTIMS=0x1 "$@" && [ "$PMI_RANK" != 3 ]"#;
    fs::write(&script, lines).unwrap();
    let arguments =
        format!("{} {} loop", script.path().display(), Program::test("resilient").path().display());
    let run =
        Program::at("/bin/sh").job(&arguments).env("AT", "15").layout("3x1").options("--spares 1").run();
    assert_eq!(run.stdout.matches("of 3 passed").count(), 6, "{run}");
    assert_status(run, 1);
}

#[test]
fn a_wrapper_hides_no_failure_after_finalizing() {
    for (harm, status) in [("after 11", 139), ("after 9", 137), ("after -3", 3), ("", 0)] {
        let model = Model::piped(harm);
        assert_status(model.job.layout("2x1").run(), status);
    }
}

#[test]
fn an_abort_keeps_its_code_after_a_crash_that_the_job_recovered_from() {
    let model = Model::new("step 9");
    assert_status(model.job.layout("3x1").env("ABORT", "42").run(), 42);
}

#[test]
fn an_earlier_jobs_list_of_excuses_is_refused() {
    let (model, list) = (Model::new(""), NamedTempFile::new().unwrap());
    let run = model.job.env("SHOAL_EXCUSED", list.path().to_str().unwrap()).run_under_hydra(2);
    assert!(!run.status.success() && run.stderr.contains("SHOAL_EXCUSED"), "{run}");
}

#[test]
fn a_pipeline_hides_no_crash_from_another_launcher() {
    // The survivors' finalizing fails, nobody survives, and nobody notices.
    for (harm, victims) in [("end 9", "1"), ("step 11", "3"), ("after 9", "1"), ("", "0")] {
        let model = Model::piped(harm);
        let job = model.job.env("VICTIMS", victims);
        let srun = "srun --mpi=pmi2 --kill-on-bad-exit=0 --wait=0 --nodes=3";
        for run in [job.run_under_tolerant_hydra(3), job.run_under_slurm(srun)] {
            assert!(run.status.success() == harm.is_empty() && run.status.code() != Some(125), "{run}");
        }
    }
}

#[test]
fn a_handler_that_obeys_the_earlier_action_for_sigterm_ends_the_job() {
    let job = Program::test("chained_handler").job("").layout("1x1").start("STARTED");
    let (status, output) = job.end_with(rustix::process::Signal::TERM);
    assert!(status.code() == Some(143) && output.contains("CLEANED UP"), "{status}: {output}");
}

#[test]
fn a_launcher_does_not_wait_for_a_frozen_node_that_the_job_has_ended_without() {
    let frozen = |stage| Model::new(&format!("{stage} 99"));
    let model = frozen("step");
    let job = model.job.clone().env("VICTIMS", "2").env("SHOAL_OUTAGE_DEADLINE", "20s");
    let run = job.clone().layout("3x2").options("--respawn").run();
    assert!(run.status.success() && !run.stderr.contains("no other machine has heard"), "{run}");
    for run in job.layout("1x2").run_on_machines(3) {
        assert_status(run, 0);
    }
    let model = frozen("end");
    for run in model.job.env("VICTIMS", "2").layout("1x2").run_on_machines(3) {
        assert!(!run.status.success(), "{run}");
    }
}

#[test]
fn a_machine_that_is_paused_in_mpi_finalize_may_still_write_the_result() {
    let model = Model::new("finalize 19");
    let runs = model.job.clone().env("VICTIMS", "2").layout("1x2").run_on_machines(3);
    // On a busy machine the pause may come before the others have heard that it has reached that call.
    if runs[1].status.success() && runs[2].status.success() {
        assert!(runs[0].status.success() && model.has_result(), "{}", runs[0]);
    }
}

#[test]
fn under_slurm_a_task_that_ends_before_start_up_does_not_keep_the_others_waiting() {
    for (harm, status) in [("start 9", 137), ("start 0", 1)] {
        let model = Model::new(harm);
        let job = model.job.env("SHOAL_STARTUP_DEADLINE", "60s");
        let run = job.run_under_slurm("salloc --quiet --nodes=3 build/prefix/bin/mpiexec");
        assert!(run.stderr.contains("wait for it in start-up") && !run.stderr.contains("in time"), "{run}");
        assert_status(run, status);
    }
}

#[test]
fn a_job_that_is_cut_apart_in_an_agreement_has_status_1() {
    let job = Program::test("first_cause").job("0").layout("3x1");
    let run = job.options("--fault cut:node=1@3s --fault cut:node=2@3s").run();
    assert!(run.status.code() == Some(1) && run.stderr.contains("quorum"), "{run}");
}
