//! Shoal on real processes. Each test names a case of a C program in `tests/programs`, which does the checking.

mod agent;
mod checkpoints;
mod closed;
mod collectives;
mod communicators;
mod costs;
mod datatypes;
mod deadlines;
mod debugging;
mod delivery;
mod doubt;
mod emulation;
mod endings;
mod errors;
mod examples;
mod exit_status;
mod exiting;
mod file_losses;
mod files;
mod finalizing;
mod fortran;
mod growth;
mod identities;
mod inquest;
mod install;
mod interface;
mod interference;
mod joining;
mod kept_errors;
mod launcher;
mod left_out;
mod libfabric;
mod messages;
mod mishaps;
mod mismatches;
mod mixtures;
mod model;
mod nesting;
mod objects;
mod one_sided;
mod partial;
mod parting;
mod pmix;
mod recovery;
mod reductions;
mod replay;
mod report;
mod requests;
mod resilient;
mod rollback;
mod saving;
mod scripts;
mod seals;
mod sites;
mod slurm;
mod spares;
mod startup;
mod status;
mod status_rule;
mod streams;
mod surroundings;
mod tidal;
mod topologies;
mod uneven;
mod unwound;
mod user_operations;
mod window_completion;
mod windows;
mod witnesses;
mod wrappers;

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

#[track_caller]
fn passes_on(layout: &str, placement: &str, program: &str, case: &str) {
    Program::test(program).job(case).layout(layout).place(placement).run().assert_passed();
}

#[track_caller]
fn passes_on_every_shape(program: &str, case: &str) {
    for (layout, placement) in SHAPES {
        passes_on(layout, placement, program, case);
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
