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

use shoal_tests::Program;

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
    Program::test(program).job(case).layout(layout).place(placement).may_compress().run().assert_passed();
}

/// For a case that measures its memory, which must not depend on how fast start-up has found the links.
#[track_caller]
fn passes_uncompressed_on(layout: &str, placement: &str, program: &str, case: &str) {
    Program::test(program).job(case).layout(layout).place(placement).run().assert_passed();
}

/// By default the measured link decides on compression. So one shape always has it, and one never.
#[track_caller]
fn passes_on_every_shape(program: &str, case: &str) {
    for (layout, placement) in SHAPES {
        let job = Program::test(program).job(case).layout(layout).place(placement);
        let job = match layout {
            "4,1,2" => job.compressing(),
            "3x3" => job,
            _ => job.may_compress(),
        };
        job.run().assert_passed();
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
