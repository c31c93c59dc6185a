//! Shoal on real processes. Each test names a case of a C program in `tests/programs`, which does the checking.
//!
//! Each folder is a subject. A test is long if it is inside a module named `long`: `make test` leaves those to `make long-tests`.

mod collectives;
mod diagnosis;
mod failures;
mod files_and_windows;
mod interface;
mod launch;
mod messages;
mod recovery;

#[path = ""]
mod long {
    mod scripts;
}

use std::process::Command;

use shoal_tests::{Job, Program};

/// Layouts and placements, each awkward in its own way.
const SHAPES: [(&str, &str); 7] = [
    ("1x1", "block"),
    ("1x5", "block"),
    ("5x1", "block"),
    ("2x4", "block"),
    ("4,1,2", "block"),
    ("3x3", "cyclic"),
    ("1,5,2,3", "random:11"),
];

/// With every setting at its default.
#[track_caller]
fn passes_on(layout: &str, placement: &str, program: &str, case: &str) {
    passes_with_and_without(layout, placement, program, case, Job::may_compress);
}

/// Between nodes, a case runs without compression, and again as `compression` sets it.
#[track_caller]
fn passes_with_and_without(
    layout: &str,
    placement: &str,
    program: &str,
    case: &str,
    compression: fn(Job) -> Job,
) {
    if !layout.starts_with("1x") {
        passes_uncompressed_on(layout, placement, program, case);
    }
    compression(Program::test(program).job(case).layout(layout).place(placement)).run().assert_passed();
}

/// For a case that measures its memory, which must not depend on how fast start-up has found the links.
#[track_caller]
fn passes_uncompressed_on(layout: &str, placement: &str, program: &str, case: &str) {
    Program::test(program).job(case).layout(layout).place(placement).run().assert_passed();
}

/// By default the measured link decides on compression. So one shape always has it.
#[track_caller]
fn passes_on_every_shape(program: &str, case: &str) {
    for (layout, placement) in SHAPES {
        let compression = if layout == "4,1,2" { Job::compressing } else { Job::may_compress };
        passes_with_and_without(layout, placement, program, case, compression);
    }
}

/// What a command that must succeed prints.
#[track_caller]
fn output(command: &mut Command) -> String {
    let output = command.output().expect("the command starts");
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    assert!(output.status.success(), "{command:?} failed:\n{stdout}{stderr}");
    stdout
}
