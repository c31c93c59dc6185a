//! A spare takes only the rank of a process that ran the same program. These jobs have three ranks and a spare.

use std::fs;

use shoal_tests::{Program, Run, built};

#[track_caller]
fn assert_refused(run: &Run) {
    let refusals = run.stderr.matches("ran another program").count();
    assert!(refusals == 2 && run.stdout.matches("of 2 passed").count() == 2, "{run}");
}

#[track_caller]
fn assert_replaced(run: &Run) {
    assert_eq!(run.stdout.matches("of 3 passed").count(), 3, "{run}");
}

fn model(victim: usize) -> String {
    format!("{} one_is_replaced {victim}", Program::test("launcher").path().display())
}

#[test]
fn spares_replace_only_the_program_after_the_last_colon() {
    for (mpiexec, options, last_ranks) in [
        (built("prefix/bin/mpiexec", "make"), "--spares 1", 2),
        (built("mpich/bin/mpiexec.hydra", "make hydra"), "-disable-auto-cleanup", 3),
    ] {
        let run = |victim| {
            let model = model(victim);
            let arguments =
                format!("{options} -n 1 -env ROLE server {model} : -n {last_ranks} -env ROLE ocean {model}");
            Program::at(&mpiexec).job(&arguments).env("SHOAL_SPARES", "1").run_alone()
        };
        assert_refused(&run(0));
        assert_replaced(&run(1));
    }
}

/// Slurm gives all these programs one number.
#[test]
fn under_multi_prog_a_spare_must_be_a_copy_with_the_same_arguments() {
    let (program, folder) =
        (Program::test("launcher"), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let list = folder.path().join("programs");
    let run = |spare: &str| {
        fs::write(&list, format!("0-2 {}\n3 {spare}\n", model(1))).unwrap();
        let job = Program::at(&list).job("").env("SHOAL_SPARES", "1");
        job.run_under_slurm("srun --mpi=pmi2 --ntasks=4 --no-kill --kill-on-bad-exit=0 --wait=0 --multi-prog")
    };
    assert_refused(&run(&format!("{} as_server", model(1))));

    let namesake = folder.path().join(program.path().file_name().unwrap());
    let command = format!("{} one_is_replaced 1", namesake.display());
    fs::copy(program.path(), &namesake).unwrap();
    assert_replaced(&run(&command));
    fs::write(&namesake, [fs::read(&namesake).unwrap(), vec![1]].concat()).unwrap();
    assert_refused(&run(&command));
}

#[test]
fn in_a_recovery_by_hand_a_spare_must_have_the_ranks_variables_or_its_role() {
    let folder = tempfile::tempdir().unwrap();
    let (wrapper, program) = (folder.path().join("wrapper"), Program::test("out_of_touch"));
    fs::write(&wrapper, format!("INFLOW=$((PMI_RANK == 1)) exec {} inflow", program.path().display()))
        .unwrap();
    for (name, value, outcome) in [
        ("SHOAL_ROLE", "", "arguments or variables"),
        ("SHOAL_ROLE", "river", "replaced"),
        ("SHOAL_HOST_VARIABLES", "INFLOW", "replaced"),
    ] {
        let job = Program::at("/bin/sh").job(&wrapper.display().to_string()).layout("3x1");
        let run = job.options("--spares 1").env(name, value).run();
        assert_eq!(run.stdout.matches(outcome).count(), 2, "{run}");
    }
}
