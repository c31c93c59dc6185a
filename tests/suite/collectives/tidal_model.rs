//! The tidal model, which checks its own water budget and transposes.

use shoal_tests::{Job, Program, Run};

fn tidal(arguments: &str) -> Job {
    Program::build("examples/tidal").job(&format!("--steps 600 --transpose-every 150 {arguments}"))
}

fn digest(job: Job) -> String {
    job.run().value("digest").to_owned()
}

#[test]
fn the_digest_depends_on_neither_layout_nor_overlap() {
    let expected = digest(tidal("").layout("1x12"));
    assert_eq!(digest(tidal("--blocking").layout("4x3")), expected);
    assert_eq!(digest(tidal("").layout("4x3").place("cyclic")), expected);
    assert_eq!(digest(tidal("").layout("5,1,4,2").place("random:3").options("--latency 50us")), expected);
    assert_ne!(digest(tidal("--steps 601").layout("1x12")), expected);
}

/// The file that a forecast writes, over a longer one.
fn output(arguments: &str, options: &str) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, vec![0xee; 1 << 20]).unwrap();
    digest(tidal(&format!("{arguments} --output {}", file.path().display())).options(options));
    std::fs::read(file).unwrap()
}

#[test]
fn the_output_has_the_same_bytes_on_any_layout() {
    let expected = output("", "--layout 1x9");
    assert_eq!(expected.len(), 48 * 48 * 3 * size_of::<f64>());
    // One rank writes the same bay as a single run, though it adds each cell's fluxes in another order.
    let doubles = |bytes: &[u8]| Vec::from_iter(bytes.as_chunks().0.iter().copied().map(f64::from_ne_bytes));
    let serial = doubles(&output("--tile 48", "--layout 1x1"));
    assert!((0.1..3.0).contains(&serial[0].abs()), "the tide at the mouth is {} m", serial[0]);
    assert!(doubles(&expected).iter().enumerate().all(|(at, value)| (value - serial[at]).abs() < 1e-9));

    for options in ["--layout 3x3 --place cyclic", "--layout 5,1,3 --place random:3"] {
        assert!(output("", options) == expected, "{options}");
    }
    let directory = tempfile::tempdir().unwrap();
    let saving = format!("--pace 200 --checkpoints {}", directory.path().display());
    assert!(output(&saving, "--layout 4,5 --spares 1 --fault kill:rank=5@100ms") == expected);
}

#[test]
fn checkpoints_change_nothing_and_only_the_last_stays() {
    let directory = tempfile::tempdir().unwrap();
    let saving = format!("--checkpoints {} --checkpoint-every 70", directory.path().display());
    assert_eq!(digest(tidal(&saving).layout("2x3")), digest(tidal("").layout("2x3")));
    let left = Vec::from_iter(directory.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name()));
    assert!(left.len() == 1 && left[0].to_str().unwrap().starts_with("finished-"), "{left:?}");
}

/// The paced run lasts at least three seconds, so faults before then fall inside it.
#[track_caller]
fn exact_forecast(faults: &str, steps_between_checkpoints: u32) -> Run {
    let directory = tempfile::tempdir().unwrap();
    let saving = format!(
        "--pace 200 --checkpoints {} --checkpoint-every {steps_between_checkpoints}",
        directory.path().display()
    );
    let run = tidal(&saving).layout("4x2").options("--spares 4").options(faults).run();
    assert_eq!(run.value("digest"), digest(tidal("").layout("4x2")), "{run}");
    run
}

#[track_caller]
fn survives(faults: &str) {
    let run = exact_forecast(faults, 70);
    assert!(run.stdout.contains("stepping again"), "{run}");
}

/// The crash may precede the first pass, so only the library can say that it has recovered.
#[test]
fn the_forecast_survives_a_crash_as_it_begins() {
    let run = exact_forecast("--fault kill:rank=5@100ms", 70);
    assert!(run.stderr.contains("shoal: going on from") && run.stderr.contains("rank 5"), "{run}");
}

#[test]
fn the_forecast_survives_a_crash_before_its_first_checkpoint() {
    let run = exact_forecast("--fault kill:rank=5@1s", 590);
    assert!(run.stdout.contains("stepping again from step 0\n"), "{run}");
}

#[test]
fn the_forecast_survives_the_node_of_rank_0_and_ignores_its_restart() {
    survives("--fault kill:node=0@1s --fault restart:node=0@2s");
}

#[test]
fn the_forecast_survives_a_crash_during_recovery() {
    survives("--fault kill:node=1@1s --fault kill:rank=0@1003ms");
}

#[test]
fn the_forecast_survives_a_frozen_node() {
    survives("--fault pause:node=2@1s");
}

#[test]
fn the_forecast_rides_out_an_outage_in_which_no_side_has_a_majority() {
    survives("--fault cut:node=0,1@1s --fault heal@20s");
}

#[test]
fn a_surviving_forecast_writes_a_new_file_that_no_paused_rank_has_open() {
    let old = tempfile::NamedTempFile::new().unwrap();
    let run = tidal(&format!("--survive --output {}", old.path().display())).layout("2x1").run();
    assert!(run.status.success() && old.path().metadata().unwrap().len() > 0, "{run}");
    assert_eq!(old.as_file().metadata().unwrap().len(), 0);
}

#[test]
fn the_result_is_out_before_the_last_checkpoint_goes_and_a_new_directory_is_synced() {
    let shim = Program::fortran("liblast_unlink.so", "-shared -fPIC tests/programs/last_unlink.c");
    let parent = tempfile::tempdir().unwrap();
    let parent = parent.path().to_str().unwrap();
    let job = tidal(&format!("--checkpoints {parent}/new --checkpoint-every 70")).layout("2x1");
    let run = job.env("LD_PRELOAD", shim.path().to_str().unwrap()).env("PARENT", parent).run();
    assert!(run.stderr.contains("SIGKILL") && run.stdout.contains("\ndigest "), "{run}");
    assert!(run.stderr.contains("the parent is synced"), "{run}");
}

mod long {
    use super::*;

    #[test]
    fn a_transpose_of_48_mebibytes_a_rank_arrives_intact() {
        assert_eq!(digest(tidal("--transpose 48MiB").layout("3,2,2")), digest(tidal("").layout("1x7")));
    }
}
