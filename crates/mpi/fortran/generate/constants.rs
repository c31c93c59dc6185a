//! Writes the constants. Those of `mpif.h` must each fit in 66 columns.

use crate::procedure::Binding;
use crate::table::{Constant, Table, prefixed};

/// Added to the handle of a datatype whose Fortran type a compiler's flag has widened. See `src/kinds.rs`.
pub const PROMOTED: i32 = 0x120;

/// Added instead if the type has more than 8 bytes. No handle is negative.
pub const TOO_WIDE: i32 = PROMOTED * (1 - 15 * 15);

/// A constant that is 0, `PROMOTED` or `TOO_WIDE`; an expression that is then 0, 1 or 16; and the datatypes that it is added to.
type Promotion = (&'static str, &'static str, &'static [&'static str]);

pub const PROMOTIONS: &[Promotion] = &[
    ("MPI_SHOAL_REAL", "ibits(maxexponent(1.),10,5)", &["REAL", "2REAL", "COMPLEX"]),
    ("MPI_SHOAL_REAL4", "ibits(maxexponent(1._4),10,5)", &["REAL4", "COMPLEX8"]),
];

/// Without descriptors, a `double precision` of 16 bytes cannot be told from a `real(8)` either.
pub const PROMOTIONS_WITHOUT_DESCRIPTORS: &[Promotion] = &[
    PROMOTIONS[0],
    PROMOTIONS[1],
    (
        "MPI_SHOAL_DBLE",
        "2*ibits(maxexponent(1d0),11,4)",
        &["DOUBLE_PRECISION", "2DOUBLE_PRECISION", "DOUBLE_COMPLEX"],
    ),
];

const FORTRAN_INTEGERS: [(&str, i32); 8] = [
    ("ADDRESS_KIND", 8),
    ("OFFSET_KIND", 8),
    ("COUNT_KIND", 8),
    ("INTEGER_KIND", 4),
    ("STATUS_SIZE", 8),
    ("SOURCE", 1),
    ("TAG", 2),
    ("ERROR", 3),
];

/// Names that MPI-3.0 removed. `src/removed.rs` gives meaning to the first two. No type has the
/// combiners, but old programs list them beside the others in a `select case`, so they must differ.
const REMOVED_INTEGERS: [(&str, i32); 5] = [
    ("LB", 0x204),
    ("UB", 0x205),
    ("COMBINER_HVECTOR_INTEGER", -1),
    ("COMBINER_HINDEXED_INTEGER", -2),
    ("COMBINER_STRUCT_INTEGER", -3),
];

/// The variables that are known by their addresses: type, name and shape. `src/sentinel.rs` has their storage.
const SENTINELS: [(&str, &str, &str); 8] = [
    ("integer", "BOTTOM", ""),
    ("integer", "IN_PLACE", ""),
    ("integer", "BUFFER_AUTOMATIC", ""),
    ("integer", "UNWEIGHTED", "(1)"),
    ("integer", "WEIGHTS_EMPTY", "(1)"),
    ("integer", "ERRCODES_IGNORE", "(1)"),
    ("character", "ARGV_NULL", "(1)"),
    ("character", "ARGVS_NULL", "(1,1)"),
];

/// What is the same in every binding.
pub fn common(table: &Table, is_module: bool, promotions: &[Promotion]) -> Vec<String> {
    let is_fortran = |each: &&Constant| !each.name.starts_with("T_") && !each.name.starts_with("F_");
    let from_c = table.integers.iter().filter(is_fortran).map(|each| {
        // Fortran's strings have no terminator.
        (each.name, number(each.value) - i32::from(each.name.starts_with("MAX_")))
    });
    let mut lines: Vec<String> = FORTRAN_INTEGERS.into_iter().chain(from_c).map(integer).collect();
    lines.push("integer(kind=8), parameter :: MPI_DISPLACEMENT_CURRENT = -1".to_owned());
    for (name, widening, _) in promotions {
        lines.push(format!("integer,parameter::{name}_={widening}"));
        lines.push(format!("integer {name}"));
        lines.push(format!("parameter({name}={PROMOTED}*(1-({name}_-1)**2))"));
    }
    for (kind, name, shape) in SENTINELS {
        // Whoever uses a common block may get a private copy. A module's variable has only its one definition, and
        // a private pointer is null, which no data is.
        if !["BOTTOM", "IN_PLACE"].contains(&name) {
            lines.extend(sentinel("fortran", kind, name, shape));
        } else if is_module {
            lines.push(format!("{kind}, bind(c, name='mpi_fortran_{}_') :: MPI_{name}", name.to_lowercase()));
        } else {
            lines.extend(sentinel("pointer", &format!("{kind}, pointer ::"), name, shape));
        }
    }
    lines
}

/// What differs between `mpi_f08` and the other two.
pub fn particular(table: &Table, binding: Binding, promotions: &[Promotion]) -> Vec<String> {
    let is_f08 = binding == Binding::F08;
    let mut lines = Vec::new();
    for handle in table.handles.iter().filter(|handle| !handle.name.starts_with("T_")) {
        for Constant { name, value } in &handle.predefined {
            let mut value = number(value).to_string();
            if let Some((promotion, ..)) = promotions.iter().find(|(.., datatypes)| datatypes.contains(name))
            {
                value += &format!(" + {promotion}");
            }
            lines.push(match binding {
                Binding::Mpi => format!("integer, parameter :: {} = {value}", prefixed(name)),
                Binding::F08 => {
                    format!("type(MPI_{0}), parameter :: MPI_{name} = MPI_{0}({value})", handle.name)
                }
            });
        }
    }
    for name in ["SUBARRAYS_SUPPORTED", "ASYNC_PROTECTS_NONBLOCKING"] {
        lines.push(format!("logical, parameter :: MPI_{name} = .{is_f08}."));
    }
    if is_f08 {
        lines.extend(sentinel("f08", "type(MPI_Status)", "STATUS_IGNORE", ""));
        lines.extend(sentinel("f08", "type(MPI_Status)", "STATUSES_IGNORE", "(1)"));
    } else {
        lines.extend(sentinel("fortran", "integer", "STATUS_IGNORE", "(MPI_STATUS_SIZE)"));
        lines.extend(sentinel("fortran", "integer", "STATUSES_IGNORE", "(MPI_STATUS_SIZE,1)"));
        lines.extend(REMOVED_INTEGERS.map(integer));
    }
    for (Constant { name, .. }, kind) in
        table.sentinels.iter().filter(|(_, kind)| table.is_callback(&kind.base))
    {
        match binding {
            Binding::Mpi if !name.ends_with("_C") => lines.push(format!("external MPI_{name}")),
            Binding::F08 if crate::module::is_f08_callback(&kind.base) => {
                lines.push(format!("procedure(MPI_{}) :: MPI_{name}", kind.base))
            }
            _ => {}
        }
    }
    lines
}

fn integer((name, value): (&str, i32)) -> String {
    format!("integer, parameter :: {} = {value}", prefixed(name))
}

fn sentinel(family: &str, kind: &str, name: &str, shape: &str) -> [String; 2] {
    let block = format!("mpi_{family}_{}", name.to_lowercase());
    [format!("{kind} MPI_{name}{shape}"), format!("common /{block}/ MPI_{name}")]
}

fn number(text: &str) -> i32 {
    let parsed =
        text.strip_prefix("0x").map_or_else(|| text.parse(), |digits| i32::from_str_radix(digits, 16));
    parsed.expect("a constant is an integer")
}
