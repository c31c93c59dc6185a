//! Writes `mpi.h`.

use crate::table::{Constant, Direction, Kind, Shape, Signature, Table, prefixed};

const OPENING: &str = r#"/* Shoal's mpi.h: the MPI 5.0 standard ABI, and the MPIX_ calls that recover from failures.
 * Generated from crates/mpi/table. */
#ifndef SHOAL_MPI_H
#define SHOAL_MPI_H

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef intptr_t MPI_Aint;
typedef int64_t MPI_Offset;
typedef int64_t MPI_Count;
typedef struct { int MPI_SOURCE, MPI_TAG, MPI_ERROR, MPI_internal[5]; } MPI_Status;
"#;

/// The standard ABI leaves these out, and libraries such as FFTW do not compile without them.
const FORTRAN: &str = "
/* Handles and statuses as Fortran has them. This goes beyond the standard ABI, but needs no more of the library. */
typedef int MPI_Fint;
typedef MPI_Status MPI_F08_status;
/* Null in a program that has no Fortran. */
extern __attribute__((weak)) MPI_Fint mpi_fortran_status_ignore_[], mpi_fortran_statuses_ignore_[];
extern __attribute__((weak)) MPI_F08_status mpi_f08_status_ignore_[], mpi_f08_statuses_ignore_[];
#define MPI_F_STATUS_IGNORE mpi_fortran_status_ignore_
#define MPI_F_STATUSES_IGNORE mpi_fortran_statuses_ignore_
#define MPI_F08_STATUS_IGNORE mpi_f08_status_ignore_
#define MPI_F08_STATUSES_IGNORE mpi_f08_statuses_ignore_
";

const REMOVED: &str = "
/* What MPI-3.0 removed, for older programs. */
#define MPI_LB ((MPI_Datatype)0x204)
#define MPI_UB ((MPI_Datatype)0x205)
#define MPI_Address MPI_Get_address
#define MPI_Type_hvector MPI_Type_create_hvector
#define MPI_Type_hindexed MPI_Type_create_hindexed
#define MPI_Type_struct MPI_Type_create_struct
#define MPI_Handler_function MPI_Comm_errhandler_function
#define MPI_Errhandler_create MPI_Comm_create_errhandler
#define MPI_Errhandler_get MPI_Comm_get_errhandler
#define MPI_Errhandler_set MPI_Comm_set_errhandler
static __inline__ int MPI_Type_extent(MPI_Datatype datatype, MPI_Aint *extent) {
    MPI_Aint lb;
    return MPI_Type_get_extent(datatype, &lb, extent);
}
static __inline__ int MPI_Type_lb(MPI_Datatype datatype, MPI_Aint *lb) {
    MPI_Aint extent;
    return MPI_Type_get_extent(datatype, lb, &extent);
}
static __inline__ int MPI_Type_ub(MPI_Datatype datatype, MPI_Aint *ub) {
    MPI_Aint lb, extent;
    int code = MPI_Type_get_extent(datatype, &lb, &extent);
    if (code == MPI_SUCCESS) *ub = lb + extent;
    return code;
}";

/// A status has one layout in every language.
const STATUS_FORMS: [(&str, &str); 3] = [("c", "MPI_Status"), ("f", "MPI_Fint"), ("f08", "MPI_F08_status")];

const CLOSING: &str = "
#ifdef __cplusplus
}
#endif

#endif
";

pub fn header(table: &Table) -> String {
    let mut lines = vec![OPENING.to_owned()];
    for handle in &table.handles {
        let name = prefixed(handle.name);
        lines.push(format!("typedef struct {} *{name};", handle.tag));
        lines.extend(handle.predefined.iter().map(|constant| define_cast(constant, &name)));
        lines.push(String::new());
    }
    for (name, members) in &table.enumerations {
        let members: Vec<_> =
            members.iter().map(|each| format!("    MPI_{} = {}", each.name, each.value)).collect();
        lines.push(format!("typedef enum MPI_{name} {{\n{}\n}} MPI_{name};\n", members.join(",\n")));
    }
    lines.extend(table.integers.iter().map(define));
    lines.push(String::new());
    for callback in &table.callbacks {
        lines.push(format!("typedef {};", prototype(table, callback, "")));
    }
    lines
        .extend(table.aliases.iter().map(|alias| format!("typedef MPI_{} MPI_{};", alias.value, alias.name)));
    lines.push(String::new());
    for (constant, kind) in &table.sentinels {
        lines.push(define_cast(constant, unnamed(table, kind).trim_end()));
    }
    for profiling in ["", "P"] {
        lines.push(String::new());
        lines.extend(table.calls.iter().map(|call| prototype(table, &call.signature, profiling) + ";"));
    }
    lines.extend(recovery_aliases(table));
    lines.push(FORTRAN.to_owned());
    lines.extend(["", "P"].into_iter().flat_map(|profiling| conversions(table, profiling)));
    lines.extend([REMOVED, CLOSING].map(str::to_owned));
    lines.join("\n")
}

fn conversions(table: &Table, profiling: &str) -> Vec<String> {
    let mut lines = Vec::new();
    for kind in table.calls.iter().filter_map(|call| call.signature.name.strip_suffix("_toint")) {
        let stem = format!("{profiling}MPI_{kind}");
        lines.push(format!("#define {stem}_c2f {stem}_toint\n#define {stem}_f2c {stem}_fromint"));
    }
    for (from, source) in STATUS_FORMS {
        for (to, target) in STATUS_FORMS.into_iter().filter(|(to, _)| *to != from) {
            lines.push(format!(
                "static __inline__ int {profiling}MPI_Status_{from}2{to}(const {source} *from, {target} *to) {{\n    \
                 return __builtin_memcpy(to, from, sizeof(MPI_Status)), MPI_SUCCESS;\n}}"
            ));
        }
    }
    lines
}

/// The recovery calls and their error classes, under the names that they are to have in the standard.
fn recovery_aliases(table: &Table) -> Vec<String> {
    let calls =
        table.calls.iter().map(|call| &*call.signature.name).filter(|name| name.starts_with("MPIX_Comm_"));
    let classes =
        table.integers.iter().map(|constant| constant.name).filter(|name| name.starts_with("MPIX_ERR_"));
    let names: Vec<_> =
        calls.chain(classes).filter(|name| !name.ends_with("rebuild") && !name.ends_with("QUORUM")).collect();
    let mut lines = vec![String::new()];
    lines.extend(names.iter().map(|name| format!("#define {} {name}", name.replace("MPIX_", "MPI_"))));
    lines.push("\n/* Unless it is told of these, mpi4py silently makes Shrink a duplicate and Agree an allreduce. */".into());
    lines.push("#ifdef Py_PYTHON_H".into());
    lines.extend(names.iter().map(|name| format!("#define PyMPI_HAVE_{name} 1")));
    lines.push("#endif".into());
    lines
}

fn define(Constant { name, value }: &Constant) -> String {
    // Build systems read the versions' digits from the text, so only a minus sign earns parentheses.
    let value = if value.starts_with('-') { &format!("({value})") } else { *value };
    format!("#define {} {value}", prefixed(name))
}

fn define_cast(Constant { name, value }: &Constant, to: &str) -> String {
    format!("#define {} (({to}){value})", prefixed(name))
}

fn prototype(table: &Table, signature: &Signature, profiling: &str) -> String {
    let mut parameters: Vec<String> =
        signature.parameters.iter().map(|each| declaration(table, &each.kind, each.name)).collect();
    if signature.variadic {
        parameters.push("...".to_owned());
    }
    let parameters = if parameters.is_empty() { "void".to_owned() } else { parameters.join(", ") };
    let result = signature.result.as_ref().map_or("int ".to_owned(), |kind| unnamed(table, kind));
    format!("{result}{profiling}{}({parameters})", prefixed(&signature.name))
}

fn declaration(table: &Table, kind: &Kind, name: &str) -> String {
    let constant = if is_const(kind) { "const " } else { "" };
    // Arrays are declared as pointers, or compilers warn that sentinels such as MPI_UNWEIGHTED are too short.
    match &*kind.base {
        "triplet" => format!("int {name}[][3]"),
        _ => format!("{constant}{}{name}", unnamed(table, kind)),
    }
}

fn is_const(kind: &Kind) -> bool {
    let points_to_data = kind.shape != Shape::Scalar || matches!(&*kind.base, "buffer" | "string" | "Status");
    kind.direction == Direction::In && points_to_data && kind.base != "strings"
}

/// A type, spaced so that a name can follow it.
fn unnamed(table: &Table, kind: &Kind) -> String {
    let base = match &*kind.base {
        "int" | "logical" | "index" | "count" | "displ" => "int ",
        "double" => "double ",
        "void" => "void ",
        "span" => "MPI_Aint ",
        "buffer" | "pointer" => "void *",
        "string" => "char *",
        "strings" => "char **",
        callback if table.is_callback(callback) => &format!("{} *", prefixed(callback)),
        named => &format!("MPI_{named} "),
    };
    format!("{base}{}", if kind.is_indirect() { "*" } else { "" })
}
