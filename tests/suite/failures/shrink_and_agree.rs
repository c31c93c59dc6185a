//! Recovery as a program written for Open MPI does it, and through outages.

use std::time::Duration;

use shoal_tests::{Program, built};

use crate::passes_on;

#[test]
fn the_older_names_work_and_codes_equal_their_classes() {
    passes_on("2x2", "block", "recovery", "older_names");
}

#[test]
fn survivors_make_a_group_out_of_a_parent_that_has_lost_another_member() {
    passes_on("3,2", "block", "recovery", "survivors_make_a_group");
}

#[test]
fn three_racks_that_lose_each_other_for_25_s_all_go_on() {
    let faults = "--spares 1 --fault cut:node=0..1@1s --fault cut:node=2..3@1s --fault heal@26s";
    let job = Program::test("recovery").job("outage").layout("6x2").options(faults);
    assert_eq!(job.out_of_turn(Duration::from_secs(120)).run().assert_passed(), 12);
}

#[test]
fn a_spare_that_is_cut_off_does_not_hold_up_a_job_that_has_finished() {
    let job = Program::test("recovery").job("work_briefly").layout("2x1");
    let job = job.options("--spares 1 --fault cut:node=2@500ms").out_of_turn(Duration::from_secs(120));
    assert_eq!(job.run().assert_passed(), 2);
}

#[test]
fn votes_in_a_row_do_not_mix() {
    for layout in ["1x16", "3x2"] {
        passes_on(layout, "block", "recovery", "votes_in_a_row");
    }
}

#[test]
fn a_refused_rebuild_gives_no_idle_spare_a_vote() {
    let program = format!("{} refused_rebuild", Program::test("recovery").path().display());
    let arguments =
        format!("--layout 4x1 --spares 1 --fault cut:node=3,4@6s -n 1 {program} 1 : -n 3 {program}");
    let run = Program::at(built("prefix/bin/mpiexec", "make")).job(&arguments).run_alone();
    assert_eq!(run.stdout.matches("passed").count(), 2, "{run}");
}
