//! NetCDF's and HDF5's files, whose writers are killed, and their undo logs. The model is histories.c.

use std::fs;

use shoal_tests::{Program, Run, built};

use super::buffers::flags_of;
use super::checkpoints::{Site, assert_failed};

const LOG: &str = ".history.nc.shoal-undo";

fn model() -> Program {
    Program::fortran("histories", &format!("-rdynamic tests/programs/histories.c {}", flags_of("netcdf")))
}

fn run(site: &Site, settings: &str, habit: &str) -> Run {
    site.job(settings, &model(), habit).layout("2x1").run()
}

#[track_caller]
fn assert_recovers(site: &Site, settings: &str, habit: &str) {
    let run = run(site, settings, habit);
    assert!(run.status.success() && run.stderr.contains("going on from"), "{run}");
}

/// Runs a shell's `command` while the writer has a log.
#[track_caller]
fn assert_whole_beside(command: &str) {
    let site = Site::new();
    fs::write(site.path("command"), format!("[ -e {LOG} ] && {command}")).unwrap();
    let run = run(&site, "RUN=27", "plain");
    assert!(run.status.success(), "{run}");
}

/// That of a job which has ended after this step, with a log.
fn stopped(step: usize) -> Site {
    let site = Site::new();
    assert_failed(&run(&site, &format!("ABORT={step}"), "plain"), "MPI_Abort");
    assert!(site.path(LOG).exists());
    site
}

#[test]
fn an_undo_log_is_private() {
    assert_whole_beside(&format!("[ $(stat -c %a {LOG}) = 600 ]"));
}

#[test]
fn another_job_leaves_a_living_writers_file_alone() {
    let (shoal, model) = (built("prefix/bin/shoal", "make"), model());
    let job = format!("{} run -n 1 -- {} plain", shoal.display(), model.path().display());
    assert_whole_beside(&format!("! env -i LOOKS=1 SHOAL_CHECKPOINT_DIR=saved {job} && [ -e {LOG} ]"));
    // This one does get to its set-up, and is then refused the file by HDF5's lock.
    assert_whole_beside(&format!("! env -i LOOKS=1 FIRST=5 {job} && [ -e {LOG} ]"));
}

#[test]
fn a_job_that_resumes_applies_the_log_even_in_a_copy_of_the_run() {
    let site = stopped(27);
    site.shell("cd .. && cp -r site copy && rm -r site && mv copy site");
    let run = run(&site, "SHOAL_RESUME=on", "plain");
    assert!(run.status.success(), "{run}");
}

#[test]
fn a_log_is_not_applied_to_a_file_from_a_backup() {
    let site = stopped(13);
    site.shell(&format!("mkdir ../backup && cp -a saved history.nc ../backup && cp {LOG} ../own-log"));
    assert_failed(&run(&site, "SHOAL_RESUME=on ABORT=37", "plain"), "MPI_Abort");
    site.shell("rm -r saved history.nc && cp -r ../backup/* .");
    assert_failed(&run(&site, "SHOAL_RESUME=on", "plain"), &format!("{LOG} is of another state of it"));
    site.shell(&format!("cmp history.nc ../backup/history.nc && cp ../own-log {LOG}"));
    let run = run(&site, "SHOAL_RESUME=on", "plain");
    assert!(run.status.success(), "{run}");
}

#[test]
fn a_new_run_is_not_troubled_by_an_earlier_ones_log() {
    let site = stopped(27);
    site.shell("rm -r saved");
    assert_recovers(&site, "CRASH=7", "plain");
}

#[test]
fn a_file_that_no_checkpoint_lists_is_mended_too() {
    let site = Site::new();
    assert!(run(&site, "LAST=12", "plain").status.success());
    assert_recovers(&site, "FIRST=12 CRASH=19", "plain");
}

#[test]
fn a_job_that_is_queued_again_before_any_checkpoint_mends_an_older_history() {
    let site = Site::new();
    assert!(run(&site, "LAST=12", "plain").status.success());
    site.shell("rm -r saved");
    assert_failed(&run(&site, "FIRST=12 ABORT=19", "plain"), "MPI_Abort");
    let run = run(&site, "FIRST=12 SHOAL_RESUME=on", "plain");
    assert!(run.status.success(), "{run}");
}

#[test]
fn files_of_one_name_each_have_their_own_log() {
    assert_recovers(&Site::new(), "CRASH=27", "members");
}

#[test]
fn a_classic_file_outlives_a_kill_as_its_records_are_moved() {
    assert_recovers(&Site::new(), "", "grows");
}

#[test]
fn a_recovery_leaves_netcdfs_descriptor_where_it_is() {
    // The first record after the checkpoint must lie in the page at which NetCDF takes its descriptor to stand.
    assert_recovers(&Site::new(), "CRASH=17 CELLS=204", "early");
}

#[test]
fn a_classic_file_in_define_mode_is_refused() {
    assert_failed(&run(&Site::new(), "", "defines"), "history.nc: it is in define mode");
}

#[test]
fn a_parallel_file_goes_back_to_where_its_ranks_last_synced_it() {
    let pnetcdf = Program::fortran("libredefinition.so", "-shared -fPIC tests/programs/redefinition.c");
    // A commit refuses such a file if the program lacks its library.
    let libraries = format!(
        "-Wl,--no-as-needed {} {} {}",
        flags_of("hdf5"),
        flags_of("netcdf"),
        pnetcdf.path().display()
    );
    let program =
        Program::fortran("parallel_history", &format!("tests/programs/parallel_history.c {libraries}"));
    for format in ["", "netcdf"] {
        let site = Site::new();
        let run = site.job("SHOAL_PROOF=off", &program, format).layout("3x1").run();
        assert!(run.status.success() && !site.path(".history.h5.shoal-undo").exists(), "{run}");
        assert_eq!(run.value("index"), "20", "{run}");
    }
}
