//! The tidal model, which checks its own water budget and transposes.

use shoal_tests::{Job, Program};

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

#[test]
fn a_transpose_of_48_mebibytes_a_rank_arrives_intact() {
    assert_eq!(digest(tidal("--transpose 48MiB").layout("3,2,2")), digest(tidal("").layout("1x7")));
}

#[test]
fn checkpoints_change_nothing_and_are_cleared_away() {
    let directory = tempfile::tempdir().unwrap();
    let saving = format!("--checkpoints {} --checkpoint-every 70", directory.path().display());
    assert_eq!(digest(tidal(&saving).layout("2x3")), digest(tidal("").layout("2x3")));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
