//! A model with three kinds of files meets one mishap in each run. It gives the reference output or an error, and after an error
//! a new job goes on from no earlier than the last checkpoint that was confirmed on disk.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use shoal_tests::{Program, Run};

use super::checkpoints::{Site, frail_disk};

const RANKS: usize = 3;
const WINDS: [i32; 7] = [3, 1, 4, 15, 9, 26, 5];

fn in_c() -> Program {
    Program::test("forced")
}

fn in_fortran(name: &str, flags: &str) -> Program {
    Program::fortran(name, &format!("{flags} tests/fortran/forced.F90"))
}

fn site_with_forcing() -> Site {
    let site = Site::new();
    // It is long enough for a model that has lost its place to go on reading.
    let lines = WINDS.iter().chain(&[77; 20]).map(|wind| format!("{wind}\n"));
    fs::write(site.path("forcing"), String::from_iter(lines)).unwrap();
    site
}

#[track_caller]
fn assert_reference_output(site: &Site, run: &Run) {
    let (mut levels, mut log, mut records) = ([0, 1, 2], String::new(), Vec::<u8>::new());
    for wind in WINDS {
        let sum: i32 = levels.iter().sum();
        levels = levels.map(|level| level + sum + wind);
        log += &format!("{sum}\n");
        records.extend(levels.map(i32::to_ne_bytes).as_flattened());
    }
    assert!(run.status.success(), "{run}");
    assert_eq!(fs::read_to_string(site.path("log")).unwrap(), log, "{run}");
    assert_eq!(fs::read(site.path("records")).unwrap(), records, "{run}");
}

/// The model crashes alone, and then with its keeper, which takes a spare. Returns whether it has that many calls.
fn crash_before_call(model: &Program, call: usize, victim: usize) -> bool {
    ["", "WITH_KEEPER=1"].map(|extent| {
        let site = site_with_forcing();
        let job = site.job(&format!("CRASH_AT={call} VICTIM={victim} {extent}"), model, "");
        let run = job.layout("3x1").options("--spares 1").run();
        assert_reference_output(&site, &run);
        run.stderr.contains("going on from")
    }) == [true; 2]
}

/// Leaves each file as it was when it was last synced.
fn lose_unsynced(site: &Site, folder: &Path) {
    for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            lose_unsynced(site, &path);
        } else if !path.ends_with("forcing") {
            let durable = site.path(&format!("../durable/{}", path.metadata().unwrap().ino()));
            fs::write(path, fs::read(durable).unwrap_or_default()).unwrap();
        }
    }
}

/// `mishap` is a setting of frail_disk.c. Returns whether the job has that many operations.
fn meet_on_disk(model: &Program, mishap: &str, operation: usize) -> bool {
    let site = site_with_forcing();
    let first = site.job(&format!("{} {mishap}={operation}", frail_disk()), model, "").layout("3x1").run();
    if first.status.success() {
        assert_reference_output(&site, &first);
    } else {
        if mishap == "POWER_AT" {
            lose_unsynced(&site, &site.path(""));
        }
        let second = site.job("SHOAL_RESUME=finished", model, "").layout("2,1").run();
        assert!(second.status.success(), "{first}\n{second}");
        assert_reference_output(&site, &second);
        let is_owed = first.stdout.contains("saved 4");
        assert!(!is_owed || second.value("from") >= "4", "{first}\n{second}");
    }
    fs::read(site.path("../operations")).unwrap().len() >= operation
}

fn crash_at_every(stride: usize, victims: &[usize], model: &Program) {
    for &victim in victims {
        let calls = (1 + victim..).step_by(stride).take_while(|&call| crash_before_call(model, call, victim));
        assert!(calls.count() >= 20 / stride);
    }
}

fn meet_at_every(stride: usize, mishap: &str, model: &Program) {
    let operations = (1..).step_by(stride).take_while(|&operation| meet_on_disk(model, mishap, operation));
    assert!(operations.count() >= 40 / stride);
}

#[test]
fn a_sample_of_crashes_leaves_the_output_exact() {
    crash_at_every(5, &[0, 1], &in_c());
    crash_at_every(5, &[0, 2], &in_fortran("forced", "-O2"));
}

#[test]
fn a_sample_of_failed_operations_loses_nothing() {
    meet_at_every(13, "FAIL_AT", &in_c());
}

#[test]
fn a_sample_of_losses_of_power_loses_nothing() {
    meet_at_every(17, "POWER_AT", &in_c());
    meet_at_every(29, "POWER_AT", &in_fortran("forced", "-O2"));
}

#[test]
#[ignore = "`tests/run mishaps` runs it"]
fn no_mishap_loses_anything() {
    std::thread::scope(|scope| {
        for model in [in_c as fn() -> Program, || in_fortran("forced", "-O2")] {
            scope.spawn(move || crash_at_every(1, &Vec::from_iter(0..RANKS), &model()));
            scope.spawn(move || meet_at_every(1, "FAIL_AT", &model()));
            scope.spawn(move || meet_at_every(1, "POWER_AT", &model()));
        }
    });
}

#[test]
fn fortran_recovers_with_its_checks_a_static_runtime_or_the_address_sanitizer() {
    for (name, flags) in [("forced-checked", "-fcheck=all"), ("forced-static", "-static-libgfortran")] {
        assert!(crash_before_call(&in_fortran(name, flags), 17, 1));
    }
    let site = site_with_forcing();
    let model = in_fortran("forced-sanitized", "-fsanitize=address");
    let job = site.job("CRASH_AT=17 VICTIM=1 WITH_KEEPER=1 ASAN_OPTIONS=detect_leaks=0", &model, "");
    assert_reference_output(&site, &job.layout("3x1").options("--spares 1").run());
}

#[test]
fn input_from_before_the_loop_is_right_whether_each_pass_rewinds_it_or_not() {
    for model in [in_c(), in_fortran("forced", "-O2"), in_fortran("forced-static", "-static-libgfortran")] {
        for habit in ["REWINDS=1", ""] {
            let site = site_with_forcing();
            let forcing = fs::read_to_string(site.path("forcing")).unwrap();
            fs::write(site.path("forcing"), format!("999\n{forcing}")).unwrap();
            let job =
                site.job(&format!("CRASH_AT=17 VICTIM=1 WITH_KEEPER=1 HAS_HEADER=1 {habit}"), &model, "");
            let run = job.layout("3x1").options("--spares 1").run();
            assert!(run.stderr.contains("going on from"), "{run}");
            assert_reference_output(&site, &run);
        }
    }
}

#[test]
fn a_fault_inside_a_fortran_statement_is_recovered_from() {
    assert!(crash_before_call(&in_fortran("forced-printing", "-DSUM_IN_PRINT"), 5, 1));
}
