//! Writes `mpif.h`, in two forms. The plain one has no interfaces, and suits any compiler and any `-std`.
//! The plug-in picks the one with interfaces if it can, so that buffers come with descriptors.
//! A third, [for wide integers](wide_mpif_h), has only some of the calls.
//!
//! Every statement fits on one line, between columns 7 and 72, and so is valid in fixed and in free form.
//! No variable can be named after an intrinsic that the header calls, so it avoids `kind`, `min` and `abs` for rarer ones.

use crate::constants::{PROMOTIONS, PROMOTIONS_WITHOUT_DESCRIPTORS, common, particular};
use crate::module::choice_buffer;
use crate::procedure::{Binding, Procedure, procedures};
use crate::table::{Table, prefixed};
use crate::wide;

const LAST_COLUMN: usize = 72;

/// Kinds are numbers, since `-fdefault-real-8` would widen `DOUBLE PRECISION`.
const MPIF_FUNCTIONS: [&str; 4] = [
    "real(kind=8), external :: MPI_WTIME, MPI_WTICK",
    "real(kind=8), external :: PMPI_WTIME, PMPI_WTICK",
    "integer(kind=8), external :: MPI_AINT_ADD, MPI_AINT_DIFF",
    "integer(kind=8), external :: PMPI_AINT_ADD, PMPI_AINT_DIFF",
];

/// Under `-fdefault-integer-8`, `-freal-8-real-4` and the like, these have no valid kind, and the compiler's error points at them.
pub const REQUIREMENTS: [&str; 2] = [
    "integer(36-bit_size(1)), parameter :: MPI_NEEDS_4_BYTE_INTEGERS=0",
    "integer(maxexponent(1._8)-1020), parameter :: MPI_NEEDS_REAL_8=0",
];

const SIZEOF: [&str; 6] = [
    "interface MPI_Sizeof",
    "subroutine MPI_Sizeof_h(a,b,c) bind(c)",
    "type(*), intent(in) :: a(..)",
    "type(*) :: b, c",
    "end subroutine",
    "end interface",
];

/// By this block, `blocks.c` sees that a program may call `MPI_Sizeof` without an interface.
const BARE_SIZEOF: [&str; 2] = ["integer MPI_SHOAL_BARE", "common /shoal_bare_sizeof/ MPI_SHOAL_BARE"];

pub fn mpif_h(table: &Table, has_interfaces: bool) -> String {
    let promotions = if has_interfaces { PROMOTIONS } else { PROMOTIONS_WITHOUT_DESCRIPTORS };
    let mut statements = Vec::from(REQUIREMENTS.map(String::from));
    statements.extend(common(table, false, promotions));
    statements.extend(particular(table, Binding::Mpi, promotions));
    statements.extend(MPIF_FUNCTIONS.map(String::from));
    if has_interfaces {
        // Each one slows the compilation of every routine that includes the file.
        let needs_one = |it: &Procedure| it.takes_descriptors() && it.call.function.is_some();
        statements.extend(procedures(table, Binding::Mpi).filter(needs_one).flat_map(|it| interface(&it)));
        statements.extend(SIZEOF.map(String::from));
    } else {
        statements.extend(BARE_SIZEOF.map(String::from));
    }
    text(&statements)
}

/// For default integers of 8 bytes. The plug-in sees to it that such a file makes only [these calls](wide).
pub fn wide_mpif_h(table: &Table) -> String {
    let mut statements = vec![REQUIREMENTS[1].to_owned()];
    let all = [
        common(table, false, PROMOTIONS_WITHOUT_DESCRIPTORS),
        particular(table, Binding::Mpi, PROMOTIONS_WITHOUT_DESCRIPTORS),
    ];
    // The common blocks would have other sizes.
    statements
        .extend(all.concat().into_iter().filter(|it| it.contains("parameter") || it.contains("MPI_SHOAL_")));
    statements.extend(MPIF_FUNCTIONS.map(String::from));
    statements.extend(wide::calls(table).flat_map(|it| wide::interface(&it)));
    text(&statements)
}

fn text(statements: &[String]) -> String {
    let indent = |line: &String| format!("{}{line}\n", if line.starts_with('!') { "" } else { "      " });
    let lines: String = statements.iter().map(indent).collect();
    assert_eq!(lines.lines().find(|line| line.len() > LAST_COLUMN), None, "a line of mpif.h is too long");
    format!("! Shoal's mpif.h, for fixed and free form.\n! Generated from crates/mpi/table.\n{lines}")
}

/// It leaves the arguments unchecked, as they are without it. Each is named by one letter, to fit the line.
fn interface(procedure: &Procedure) -> Vec<String> {
    let letters: Vec<String> = ('a'..).take(procedure.arguments().count() + 1).map(String::from).collect();
    let mut lines = vec![
        format!("interface {}", prefixed(procedure.name())),
        format!("subroutine {}({})", procedure.specific_name(), letters.join(",")),
    ];
    let ierror = letters.last().expect("there is a letter for ierror");
    let mut unchecked = vec![ierror.as_str()];
    for (argument, letter) in procedure.arguments().zip(&letters) {
        match &*argument.kind.base {
            "buffer" => lines.push(choice_buffer(procedure, letter, &argument.kind)),
            "string" => lines.push(format!("character(len=*) :: {letter}")),
            _ => unchecked.push(letter),
        }
    }
    let unchecked = unchecked.join(",");
    lines.push(format!("!GCC$ ATTRIBUTES NO_ARG_CHECK :: {unchecked}"));
    lines.push(format!("integer, dimension(*), target :: {unchecked}"));
    lines.extend(["end subroutine", "end interface"].map(String::from));
    lines
}
