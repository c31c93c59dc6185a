//! The two interfaces, and the installed tree.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use shoal_tests::{Program, built};

use crate::{output, passes_on};

#[test]
fn the_rust_api_works_alone_and_across_nodes() {
    let job = || Program::at(env!("CARGO_BIN_EXE_rust-api")).job("");
    assert_eq!(job().run_alone().assert_passed(), 1);
    assert_eq!(job().layout("3,1,2").place("cyclic").run().assert_passed(), 6);
}

#[test]
fn a_freed_or_invented_handle_is_an_error() {
    passes_on("2,1", "block", "interface", "stale_handles");
}

#[test]
fn an_unsupported_call_says_so_by_name() {
    passes_on("1x1", "block", "interface", "unsupported");
}

#[test]
fn waitall_finishes_every_request_and_says_which_failed() {
    passes_on("2,1", "block", "interface", "error_in_status");
}

#[test]
fn the_names_that_mpi_3_removed_still_work() {
    passes_on("1x1", "block", "interface", "removed_names");
}

#[test]
fn a_profiling_wrapper_sees_only_the_programs_calls() {
    passes_on("2,1", "block", "interface", "profiling");
}

#[test]
fn the_library_exports_what_the_header_declares_and_nothing_else_but_what_hears_of_an_exit() {
    let library = built("prefix/lib/libmpi_abi.so.1", "make");
    let symbols = output(Command::new("nm").args(["--dynamic", "--defined-only"]).arg(library));
    let exported: BTreeSet<_> = symbols.lines().filter_map(|line| line.rsplit(' ').next()).collect();
    let header = header();
    let declared = prototypes(&header).filter_map(|line| line.split([' ', '(']).nth(1));
    // Only by standing in for these three can it hear of an exit before every destructor.
    let declared = declared.chain(["exit", "__libc_start_main", "__cxa_thread_atexit_impl"]);
    // These tell the launcher of a status that no exit handler would see.
    let declared = declared.chain(["_exit", "_Exit"]);
    // These hide its handlers from the program.
    assert_eq!(exported, declared.chain(["sigaction", "signal", "__sysv_signal"]).collect());
    assert_eq!(exported.iter().filter(|name| name.starts_with("MPI_")).count(), 664);
}

/// C refuses a second declaration that differs from the first, so the compiler does the comparing.
#[test]
fn every_constant_and_signature_is_as_in_mpichs_standard_header() {
    let header = header();
    let definitions = header.lines().filter_map(|line| line.strip_prefix("#define MPI_")?.split_once(' '));
    let definitions = definitions.filter(|(_, value)| !value.starts_with("MPIX_"));
    let assertion = |(name, value)| {
        let same_type = format!("__builtin_types_compatible_p(__typeof__(MPI_{name}), __typeof__({value}))");
        format!("_Static_assert({same_type} && (intptr_t)MPI_{name} == (intptr_t){value}, \"{name}\");")
    };
    let callbacks = header.lines().filter(|line| line.starts_with("typedef") && line.ends_with(");"));
    let declarations = callbacks.chain(prototypes(&header)).map(str::to_owned);
    let source: Vec<String> = definitions.map(assertion).chain(declarations).collect();
    assert!(source.len() > 1600);

    let file = tempfile::Builder::new().suffix(".c").tempfile().unwrap();
    fs::write(&file, source.join("\n")).unwrap();
    let theirs = built("mpich/include/mpi_abi.h", "make hydra");
    output(Command::new("cc").args(["-fsyntax-only", "-include"]).arg(theirs).arg(file.path()));
}

/// `mpi.h`, less what it adds to the standard ABI for Fortran's sake.
fn header() -> String {
    let header = fs::read_to_string(built("prefix/include/mpi.h", "make")).unwrap();
    header[..header.find("/* Handles and statuses as Fortran").unwrap()].to_owned()
}

fn prototypes(header: &str) -> impl Iterator<Item = &str> {
    header.lines().filter(|line| line.ends_with(");") && !line.starts_with("typedef"))
}
