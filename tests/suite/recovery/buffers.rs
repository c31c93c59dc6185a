//! What a commit writes out for a model that never flushes. The programs are those of `records`.

use std::fs;
use std::process::Command;

use shoal_tests::{Program, Run, built, repository};

use super::checkpoints::{Site, assert_failed};

fn build(name: &str, source: &str, flags: &str) -> Program {
    let folder = "tests/programs/records";
    Program::fortran(name, &format!("-fopenmp {folder}/{source} {flags} {folder}/model.c"))
}

pub fn flags_of(package: &str) -> String {
    let output = Command::new("pkg-config").args(["--cflags", "--libs", package]).output().unwrap();
    String::from_utf8(output.stdout).unwrap().split_whitespace().collect::<Vec<_>>().join(" ")
}

fn in_cpp() -> Program {
    build("cpp_records", "streams.cc", "-lstdc++")
}

fn in_netcdf() -> Program {
    build("netcdf_records", "netcdf.c", &flags_of("netcdf"))
}

fn in_static_hdf5(name: &str, flags: &str) -> Program {
    let libraries = format!("-Wl,-Bstatic {} -Wl,-Bdynamic -lsz -lz -lcurl -lcrypto", flags_of("hdf5"));
    build(name, "hdf5.c", &format!("{libraries} {flags}"))
}

fn run(program: &Program, arguments: &str) -> Run {
    let modules = format!("PYTHONPATH={}", built("prefix/lib/python", "make").display());
    Site::new().job(&modules, program, arguments).layout("2x1").options("--spares 1").run()
}

#[track_caller]
fn assert_whole(program: &Program, each_arguments: &[&str]) {
    for arguments in each_arguments {
        let run = run(program, arguments);
        let is_whole = [&run.stdout, &run.stderr].iter().any(|it| it.contains("the series is whole"));
        assert!(
            run.status.success() && is_whole && run.stderr.contains("going on from"),
            "{arguments}: {run}"
        );
    }
}

#[test]
fn a_commit_writes_out_cpp_streams_wherever_they_lie() {
    assert_whole(&in_cpp(), &["plain", "wide", "moving", "derived", "large", "cout"]);
}

#[test]
fn a_commit_writes_out_the_streams_of_a_hidden_cpp_library_and_of_llvms() {
    let hidden = build("hidden_cpp_records", "streams.cc", "-l:libstdc++.a -s -Wl,--exclude-libs,ALL");
    assert_whole(&hidden, &["plain", "plain idle", "cout"]);
    let llvms = build("llvm_records", "streams.cc", "-w -nostdinc++ -isystem /usr/include/c++/v1 -lc++");
    assert_whole(&llvms, &["plain", "wide", "moving"]);
}

#[test]
fn a_commit_flushes_netcdf_in_any_format_and_mode() {
    for format in ["classic", "netcdf4"] {
        assert_whole(&in_netcdf(), &[format, &format!("{format},renamed")]);
    }
    assert_whole(&in_netcdf(), &["netcdf4,defining"]);
    assert_failed(&run(&in_netcdf(), "classic,defining"), "series: it is in define mode");
}

#[test]
fn a_commit_flushes_hdf5_however_it_is_linked() {
    assert_whole(&build("hdf5_records", "hdf5.c", &flags_of("hdf5")), &["plain"]);
    assert_whole(&in_static_hdf5("stripped_hdf5_records", "-s"), &["plain", "plain idle"]);
    assert_whole(&in_static_hdf5("unexported_hdf5_records", "-Wl,--exclude-libs,ALL"), &["plain"]);
}

#[test]
fn a_commit_flushes_all_of_hdf5s_files_of_one_name() {
    assert_whole(&build("hdf5_records", "hdf5.c", &flags_of("hdf5")), &["namesake"]);
}

#[test]
fn a_file_that_a_library_has_made_before_the_loop_keeps_its_records() {
    assert_whole(&in_cpp(), &["early"]);
    assert_whole(&in_netcdf(), &["classic,early", "netcdf4,early"]);
    let in_hdf5 = build("hdf5_records", "hdf5.c", &flags_of("hdf5"));
    assert_failed(&run(&in_hdf5, "early"), "series: the set-up makes it and leaves it open");
}

#[test]
fn a_killed_writers_hdf5_file_goes_back_to_its_last_flush() {
    assert_whole(&build("hdf5_records", "hdf5.c", &flags_of("hdf5")), &["latest", "uncached", "flushed"]);
    assert_whole(&in_static_hdf5("stripped_hdf5_records", "-s"), &["uncached"]);
}

#[test]
fn a_commit_flushes_the_files_of_python_and_of_its_packages_own_libraries() {
    let python = Program::at(built("python/bin/python", "make mpi4py"));
    let script = repository().join("tests/programs/records/model.py");
    for kind in ["text", "binary", "text frozen", "h5py", "NETCDF4", "NETCDF3_CLASSIC"] {
        assert_whole(&python, &[&format!("-B {} {kind}", script.display())]);
    }
}

#[test]
fn other_threads_are_held_outside_a_library_and_notice_nothing() {
    assert_whole(&in_netcdf(), &["classic idle", "classic busy", "classic sharing", "netcdf4 sharing"]);
    assert_whole(&in_cpp(), &["plain idle", "plain busy", "plain sharing"]);
}

#[test]
fn a_thread_may_wait_for_a_message_during_a_commit() {
    assert_whole(&in_netcdf(), &["classic listening"]);
}

#[test]
fn a_commit_is_refused_while_a_thread_stays_inside_the_library() {
    assert_failed(&run(&in_cpp(), "stuck"), "series: thread ");
}

#[test]
fn a_commit_is_refused_for_a_file_that_cannot_be_flushed() {
    assert_failed(&run(&in_netcdf(), "classic,diskless"), "series: NetCDF writes a diskless file only");
    let hidden = in_static_hdf5("hidden_hdf5_records", "-s -Wl,--exclude-libs,ALL");
    assert_failed(&run(&hidden, "plain"), "series: the program hides the functions of its HDF5 library");
}

fn close_files(failing: &str) -> Run {
    let (site, elsewhere) = (Site::new(), tempfile::tempdir_in("/dev/shm").unwrap());
    std::os::unix::fs::symlink(elsewhere.path(), site.path("elsewhere")).unwrap();
    let run =
        site.job("-u SHOAL_CHECKPOINT_DIR", &Program::test("closed_files"), failing).layout("1x1").run();
    assert!(fs::exists(site.path("kept")).unwrap(), "{run}");
    run
}

#[test]
fn a_commit_syncs_the_files_that_were_closed_before_it_on_any_file_system() {
    let run = close_files("");
    assert!(run.status.success(), "{run}");
}

#[test]
fn a_commit_fails_if_a_closed_file_cannot_be_synced() {
    assert_failed(&close_files("moved/renamed"), "renamed: Input/output error");
}
