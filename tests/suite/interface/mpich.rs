//! MPICH's ABI. The C programs are built with MPICH's own header and library, and `shoal mpich` puts them on Shoal.

use std::fs;
use std::process::Command;

use shoal_tests::{Job, Program, built, repository};
use tempfile::TempDir;

use crate::output;

struct Prebuilt(TempDir);

impl Prebuilt {
    /// Runs a compiler's command in a new folder. `$MPICH`, `$SHOAL` and `$TESTS` name the three trees.
    fn by(command: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut shell = Command::new("sh");
        shell.args(["-ec", &format!("{command} -o program")]).current_dir(&folder);
        shell.env("MPICH", built("mpich", "make hydra")).env("SHOAL", built("prefix", "make"));
        output(shell.env("TESTS", repository().join("tests")));
        Self(folder)
    }

    /// Its run path leads to MPICH, as those of conda's packages do.
    fn from_c(name: &str) -> Self {
        let flags =
            "-I$MPICH/include -L$MPICH/lib -Wl,--disable-new-dtags,-rpath,$MPICH/lib -lmpi -lm -pthread";
        Self::by(&format!("cc -w -ffp-contract=off $TESTS/programs/{name}.c {flags}"))
    }

    fn job(&self, arguments: &str) -> Job {
        let words = format!("mpich {} {arguments}", self.0.path().join("program").display());
        Program::at(built("prefix/bin/shoal", "make")).job(&words).layout("2,1")
    }
}

#[track_caller]
fn passes(program: &str, cases: &str) {
    let program = Prebuilt::from_c(program);
    for case in cases.split(' ') {
        assert_eq!(program.job(case).run().assert_passed(), 3);
    }
}

#[test]
fn every_value_of_the_table_is_as_in_mpichs_header() {
    let table = fs::read_to_string(repository().join("crates/mpi/mpich/mpich.table")).unwrap();
    let constants =
        table[..table.find("\n[aliases]").unwrap()].split_whitespace().filter_map(|it| it.split_once('='));
    let assertion = |(name, value): (&str, &str)| {
        let name = if name.starts_with("MPIX_") { name.to_owned() } else { format!("MPI_{name}") };
        format!("_Static_assert((int)(long)({name}) == (int){value}, \"{name}\");\n")
    };
    let source = tempfile::Builder::new().suffix(".c").tempfile().unwrap();
    fs::write(&source, constants.map(assertion).collect::<String>()).unwrap();
    Prebuilt::by(&format!("cc -c -I$MPICH/include -include mpi.h {}", source.path().display()));
}

#[test]
fn it_exports_every_call_that_mpich_does() {
    let names = |library: &str| {
        let symbols = output(
            Command::new("nm").args(["--dynamic", "--defined-only"]).arg(built(library, "make all hydra")),
        );
        symbols.lines().filter_map(|line| Some(line.rsplit(' ').next()?.to_owned())).collect::<Vec<_>>()
    };
    let (ours, mut theirs) = (names("prefix/lib/mpich/libmpi.so.12"), names("mpich/lib/libmpi.so.12"));
    theirs.retain(|name| (name.starts_with("MPI_") || name.starts_with("MPIX_")) && !ours.contains(name));
    assert_eq!(theirs, [""; 0]);
}

#[test]
fn handles_constants_and_buffered_sends_are_as_mpich_has_them() {
    passes("mpich_abi", "many_handles constants buffered tools");
}

#[test]
fn attributes_and_error_handlers_get_mpichs_handles_and_codes() {
    passes("objects", "copies failing_callbacks finalizing handlers names windows");
}

#[test]
fn so_do_generalized_requests() {
    passes("requests", "generalized");
}

#[test]
fn statuses_carry_errors_and_the_removed_names_and_profilers_work() {
    passes("interface", "error_in_status removed_names profiling");
}

#[test]
fn topologies_work() {
    passes("topologies", "grids distributed_graphs");
}

#[test]
fn a_program_goes_on_without_a_dead_rank() {
    assert_eq!(Prebuilt::from_c("mpich_abi").job("recovery").run().assert_passed(), 2);
}

#[test]
fn a_fortran_program_runs_too() {
    let flags =
        "-w -fallow-argument-mismatch $SHOAL/lib/mpich/libmpifort.so.12 $SHOAL/lib/mpich/libmpi.so.12";
    let program = Prebuilt::by(&format!("gfortran $TESTS/fortran/mpich_abi.f90 {flags}"));
    assert_eq!(program.job(&program.0.path().join("file").to_string_lossy()).run().assert_passed(), 3);
}

#[test]
fn a_library_may_have_sentinels_of_its_own() {
    let libraries = "$SHOAL/lib/mpich/libmpifort.so.12 $SHOAL/lib/mpich/libmpi.so.12";
    let source = "$TESTS/fortran/mpich_library.F90";
    let program = Prebuilt::by(&format!(
        "gfortran -shared -fPIC -Wl,-Bsymbolic {source} {libraries} -o own.so; gfortran -DMAIN {source} $PWD/own.so {libraries}"
    ));
    assert_eq!(program.job("").run().assert_passed(), 3);
}

#[test]
fn a_handler_may_jump_away_and_operations_have_no_limit() {
    passes("mpich_abi", "jumping_handler many_operations");
}
