//! Calls on a file succeed beside other work: another job's, or the program's own.

use std::thread;
use std::time::Duration;

use shoal_tests::{Job, Program, Turn};
use tempfile::{TempDir, tempdir};

fn job(case: &str, folder: &TempDir) -> Job {
    Program::test("file_company").job(case).layout("1x2").env("FOLDER", folder.path().to_str().unwrap())
}

#[test]
fn two_jobs_write_their_own_parts_of_one_file() {
    let folder = tempdir().unwrap();
    let members = [0, 1].map(|member| job(&format!("member_of_an_ensemble {member}"), &folder));
    let _turn = Turn::wait(4);
    thread::scope(|scope| {
        for member in members {
            scope.spawn(|| assert_eq!(member.out_of_turn(Duration::from_secs(120)).run().assert_passed(), 2));
        }
    });
}

#[test]
fn a_rank_that_computes_beside_a_pending_write_is_in_no_deadlock() {
    let run = job("computes_beside_a_write 70", &tempdir().unwrap()).run();
    assert_eq!(run.assert_passed(), 2);
    assert!(!run.stderr.contains("deadlock"), "{run}");
}
