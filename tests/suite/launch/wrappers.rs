//! What becomes of the wrapper of a rank that the job has lost.

use shoal_tests::{Program, Run};

use crate::recovery::long::spares::scripted;

/// After a failure, it takes longer than the launcher waits for a program that the job has finished without.
const SAVE: &str = r#""$@" || { sleep 38; echo "rank $PMI_RANK has saved"; exit 1; }"#;

#[track_caller]
fn assert_recovered(run: &Run) {
    assert!(run.status.success() && run.stdout.matches("of 3 passed").count() == 3, "{run}");
}

/// The spare is lost by SIGVTALRM, which a keeper does not pass on.
#[test]
fn the_wrapper_of_a_former_spare_gets_to_save_its_files() {
    let (job, _folder) = scripted(
        r#"cd "$DIR"; "$MODEL"; status=$?; [ $status != 154 ] || { sleep 38; echo saved; }; exit $status"#,
    );
    let job = job.env("MODEL", Program::test("lost_twice").path().to_str().unwrap());
    let run = job.env("FAULT", "26").options("--spares 2").run();
    assert!(run.status.success() && run.stdout.contains("saved"), "{run}");
}

#[test]
fn so_does_the_wrapper_of_a_rank_that_stays_stopped() {
    let (job, _folder) = scripted(SAVE);
    let run = job.env("SIGNAL", "19").options("--spares 1").run();
    assert_recovered(&run);
    assert!(run.stdout.contains("rank 1 has saved"), "{run}");
}

#[test]
fn so_does_the_wrapper_of_a_crashed_rank_under_slurm() {
    let (job, _folder) = scripted(SAVE);
    let run = job.env("SHOAL_SPARES", "1").run_under_slurm("salloc --nodes=4 build/prefix/bin/mpiexec -n 4");
    assert_recovered(&run);
    assert!(run.stdout.contains("rank 1 has saved"), "{run}");
}

#[test]
fn a_respawned_wrapper_that_starts_its_program_after_the_end_fails_no_job() {
    let (job, _folder) = scripted(r#"[ -z "$SHOAL_JOIN" ] || sleep 50; "$@""#);
    assert_recovered(&job.options("--spares 1 --respawn").run());
}

#[test]
fn a_rank_that_is_stopped_with_its_inner_wrapper_is_respawned() {
    let (job, _folder) = scripted(
        r#"timeout 1000 "$@" & inner=$!
        while kill -0 $inner 2> /dev/null; do
            ! ps -o stat= --ppid $inner | grep -q T || { kill -STOP $inner; break; }
            sleep 0.1
        done
        wait $inner"#,
    );
    assert_recovered(&job.env("SIGNAL", "19").options("--respawn --timeout 90").run());
}

#[test]
fn a_wrapper_that_keeps_starting_its_program_again_holds_up_no_job() {
    std::thread::scope(|scope| {
        for (signal, options) in [("9", "--respawn"), ("19", "--respawn"), ("19", "--spares 1")] {
            scope.spawn(move || {
                let (job, _folder) = scripted(r#"until "$@"; do sleep 1; done"#);
                assert_recovered(&job.env("SIGNAL", signal).options(options).options("--timeout 120").run());
            });
        }
    });
}

#[test]
fn nor_does_one_that_tries_again_with_other_arguments() {
    let (job, _folder) = scripted(r#""$@" || until "$@" --restart; do sleep 1; done"#);
    assert_recovered(&job.env("SIGNAL", "19").options("--spares 1 --timeout 120").run());
}

#[test]
fn nor_does_it_under_slurm() {
    let (job, _folder) = scripted(r#"until "$@"; do sleep 1; done"#);
    let command = "salloc --nodes=4 build/prefix/bin/mpiexec --timeout 90 -n 4";
    assert_recovered(&job.env("SHOAL_SPARES", "1").run_under_slurm(command));
}

#[test]
fn a_second_program_is_refused_at_once_under_hydra_and_slurm() {
    let (job, _folder) = scripted(r#"trap : USR1; "$@" && "$@""#);
    let job = job.env("VICTIMS", "0").env("SHOAL_STARTUP_DEADLINE", "60s");
    for run in [job.run_under_tolerant_hydra(3), job.run_under_slurm("srun --mpi=pmi2 --ntasks=3")] {
        assert!(!run.status.success() && run.stderr.contains("second MPI program"), "{run}");
    }
}

#[test]
fn a_wrappers_clean_up_does_not_hide_the_first_cause() {
    for (ending, status) in [(11, 139), (-3, 3)] {
        let (job, _folder) = scripted(&format!("$MODEL {ending}; status=$?; sleep 3; exit $status"));
        let run = job.env("MODEL", Program::test("first_cause").path().to_str().unwrap()).run();
        assert_eq!(run.status.code(), Some(status), "{run}");
    }
}
