//! What a set-up has done with its descriptors still holds once the run's files are back. The model is continued.c.

use std::fs;

use shoal_tests::{Program, Run};

use super::buffers::flags_of;
use super::checkpoints::{Site, assert_failed};

fn run(site: &Site, settings: &str, habit: &str) -> Run {
    let model = Program::fortran("continued", &format!("tests/programs/continued.c {}", flags_of("netcdf")));
    site.job(settings, &model, habit).layout("2x1").run()
}

#[track_caller]
fn assert_recovers(site: &Site, habit: &str) {
    let run = run(site, "SHOAL_PROOF=off", habit);
    assert!(run.status.success() && site.path("fault").exists(), "{run}");
}

#[test]
fn standard_output_and_error_still_share_one_place() {
    let site = Site::new();
    assert_recovers(&site, "logs");
    // Shoal's own notice is among them.
    site.shell("grep -x '[0-9]*' series | sort -nu > lines; seq 80 | cmp - lines");
}

#[test]
fn the_set_ups_locks_and_its_process_number_are_the_new_passes() {
    let site = Site::new();
    fs::write(site.path("command"), "! flock -n lock true && ! flock -n series true && grep -qx $PPID pid")
        .unwrap();
    assert_recovers(&site, "locks");
}

#[test]
fn a_job_that_resumes_may_open_its_netcdf4_history() {
    let site = Site::new();
    assert_failed(&run(&site, "", "opens"), "MPI_Abort");
    let run = run(&site, "SHOAL_RESUME=on", "opens");
    assert!(run.status.success(), "{run}");
}

#[test]
fn a_job_that_resumes_is_told_which_output_its_set_up_may_not_change() {
    let site = Site::new();
    assert_failed(&run(&site, "", "retitles"), "MPI_Abort");
    let before = fs::read(site.path("series")).unwrap();
    assert_failed(&run(&site, "SHOAL_RESUME=on", "retitles"), "series: the set-up changes it in place");
    assert_eq!(fs::read(site.path("series")).unwrap(), before);
}
