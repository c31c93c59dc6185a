//! Writes the modules `mpi` and `mpi_f08`, and `mpi_shoal_common`, which has what they share.
//! `mpi_shoal_buffers` has the procedures that `mpi` renames. No program gives such names to modules of its own.

use std::collections::BTreeMap;

use crate::constants::{self, PROMOTIONS};
use crate::procedure::{Binding, Procedure, all, handle_types, is_handle, procedures};
use crate::table::{Call, Direction, Kind, Parameter, Shape, Signature, Table, prefixed};
use crate::{followed, header};

/// The hand-written part of `mpi_shoal_common`.
const COMMON: &str = include_str!("common.f90");

/// The compiler is to think that this procedure may change a buffer of any type and shape.
const GFORTRANS_SYNC_REG: &str = "!GCC$ ATTRIBUTES NO_ARG_CHECK :: buf\n    type(*), target :: buf(*)";
const STANDARD_SYNC_REG: &str = "type(*), target, asynchronous :: buf(..)";
const SAMPLES: &str = include_str!("samples.f90");
const UNITS: &str = include_str!("units.f90");
const LAST_COLUMN: usize = 132;

/// Which compilers a source is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Language {
    /// With the preprocessor's conditions for each form that the plug-in can pick.
    Gfortran,
    /// Fortran 2018 and no more, which `mpifort` builds for any other compiler. See `src/dialect.rs`.
    Standard,
}

pub fn modules(table: &Table, language: Language) -> String {
    let is_gfortran = language == Language::Gfortran;
    let mut lines = vec!["! Shoal's Fortran modules. Generated from crates/mpi/table.".to_owned()];
    lines.extend(is_gfortran.then(|| "#ifdef C_DESCRIPTORS\n#define C_FORM(label) bind(c, name=label)\n#else\n#define C_FORM(label)\n#endif".to_owned()));
    lines.extend(common_module(table, language));
    let (buffers, renames) = buffers_module(table, language);
    lines.push(buffers);
    for (name, binding, renames) in [("mpi", Binding::Mpi, &*renames), ("mpi_f08", Binding::F08, "")] {
        lines.push(format!("module {name}\nuse mpi_shoal_common\n{renames}implicit none"));
        if binding == Binding::F08 {
            let callbacks = table.callbacks.iter().filter(|callback| is_f08_callback(&callback.name));
            lines.extend(callbacks.map(|callback| abstract_interface(table, callback)));
        }
        lines.extend(constants::particular(table, binding, PROMOTIONS));
        lines.extend(
            ["", "P"].into_iter().flat_map(|profiling| interfaces(table, language, binding, profiling)),
        );
        if binding == Binding::Mpi && is_gfortran {
            lines.push(address_interfaces(table));
        }
        lines.extend(is_gfortran.then(|| followed::generic_interface(binding)));
        lines.push("end module\n".to_owned());
        // Open MPI has its `MPIX_` calls in these. By the common block, blocks.c sees that a program uses one.
        lines.push(format!(
            "module {name}_ext\nuse {name}\ninteger, private :: mark\ncommon /shoal_{name}_ext/ mark\nend module\n"
        ));
    }
    if is_gfortran {
        return lines.join("\n");
    }
    // `mpifort` links the code of all but the last two modules, whose blocks would then be in every program.
    let extensions: Vec<String> = lines.extract_if(.., |it| it.contains("_ext\nuse ")).collect();
    lines.extend([SAMPLES.to_owned(), UNITS.to_owned(), "! The extensions".to_owned()]);
    [lines, extensions].concat().join("\n").lines().map(fold).collect()
}

/// A line in as many as the standard's limit needs.
fn fold(line: &str) -> String {
    match line.get(..LAST_COLUMN - 1).and_then(|head| head.rfind(", ")) {
        Some(comma) => format!("{}, &\n{}", &line[..comma], fold(&format!("     {}", &line[comma + 1..]))),
        None => format!("{line}\n"),
    }
}

pub fn is_f08_callback(name: &str) -> bool {
    !name.starts_with("T_") && !matches!(name, "Copy_function" | "Delete_function" | "MPIX_Locate_function")
}

fn common_module(table: &Table, language: Language) -> Vec<String> {
    let mut lines = vec!["module mpi_shoal_common\nimplicit none".to_owned()];
    lines.extend(constants::common(table, true, PROMOTIONS));
    // By this block, blocks.c sees that a program has the modules which are found without the plug-in.
    let mark = "integer, private :: mark\ncommon /shoal_unknown_flags/ mark";
    lines.extend(match language {
        Language::Gfortran => [
            format!("#ifdef UNKNOWN_FLAGS\n{mark}\n#endif"),
            COMMON.replace("SYNC_REG", GFORTRANS_SYNC_REG),
            followed::specific_interfaces(),
        ],
        Language::Standard => [
            mark.to_owned(),
            COMMON.replace("SYNC_REG", STANDARD_SYNC_REG),
            format!("{}\nprivate :: MPI_NEEDS_4_BYTE_INTEGERS", header::REQUIREMENTS[0]),
        ],
    });
    let mut functions = vec!["contains".to_owned()];
    for name in handle_types(table) {
        lines.push(format!("type, bind(c) :: MPI_{name}\n  integer :: MPI_VAL\nend type"));
        for (operator, verb) in [("==", "equals"), ("/=", "differs")] {
            let function = format!("{name}_{verb}");
            lines.push(format!(
                "interface operator({operator})\n  module procedure {function}\nend interface"
            ));
            lines.push(format!("private :: {function}"));
            functions.push(format!(
                "elemental logical function {function}(left, right)\n  \
                 type(MPI_{name}), intent(in) :: left, right\n  \
                 {function} = left%MPI_VAL {operator} right%MPI_VAL\nend function"
            ));
        }
    }
    [lines, functions, vec!["end module\n".to_owned()]].concat()
}

/// The module, and the statements that give its procedures their plain names. A generic interface would do that too, but
/// would then refuse an element for an array, as in `MPI_Recv(..., statuses(1, i), ierror)`.
fn buffers_module(table: &Table, language: Language) -> (String, String) {
    let (mut bodies, mut renames) = (String::new(), String::new());
    for procedure in procedures(table, Binding::Mpi).filter(Procedure::takes_descriptors) {
        for profiling in ["", "P"] {
            let specific = format!("{profiling}{}", procedure.specific_name());
            bodies += &body(table, language, &procedure, &specific);
            let name = format!("{profiling}{}", prefixed(procedure.name()));
            let rename = if name == followed::GENERIC && language == Language::Gfortran {
                String::new()
            } else {
                name + " => "
            };
            renames += &format!("use mpi_shoal_buffers, only: {rename}{specific}\n");
        }
    }
    let head = "module mpi_shoal_buffers\nuse mpi_shoal_common\nimplicit none";
    (
        format!("{head}\ninterface\n{bodies}end interface\nend module\n"),
        if language == Language::Gfortran {
            format!("#ifndef ADDRESSES\n{renames}#endif\n")
        } else {
            renames
        },
    )
}

/// What `mpi` has instead for a file with a buffer that gfortran cannot describe.
fn address_interfaces(table: &Table) -> String {
    let mut bodies = String::new();
    for procedure in all(table).filter(|it| !it.has_interface) {
        for profiling in ["", "P"] {
            bodies += &body(
                table,
                Language::Gfortran,
                &procedure,
                &format!("{profiling}{}", procedure.specific_name()),
            );
        }
    }
    format!("#ifdef ADDRESSES\ninterface\n{bodies}end interface\n#endif")
}

fn interfaces(table: &Table, language: Language, binding: Binding, profiling: &str) -> Vec<String> {
    // For each generic name, its specific procedures: their arguments' types, and their interface bodies.
    let mut generics: BTreeMap<String, Vec<(Vec<String>, String)>> = BTreeMap::new();
    let mut plain = Vec::new();
    for procedure in
        procedures(table, binding).filter(|it| binding == Binding::F08 || !it.takes_descriptors())
    {
        let name = format!("{profiling}{}", procedure.specific_name());
        let types: Vec<String> = procedure.arguments().map(|each| type_of(table, &procedure, each)).collect();
        let text = body(table, language, &procedure, &name);
        if procedure.has_cptr_form() {
            let address = format!("{ADDRESS}, intent(out) :: baseptr");
            let twin = body(table, language, &procedure, &format!("{name}_cptr"))
                .replace(&address, "type(c_ptr), intent(out) :: baseptr");
            plain.push(format!("interface {name}\n{text}{twin}end interface"));
        } else if binding == Binding::Mpi {
            plain.push(format!("interface\n{text}end interface"));
        } else {
            let specifics = generics.entry(generic_name(table, &procedure)).or_default();
            // A large-count twin that only has counts for addresses is the same procedure to Fortran.
            if specifics.iter().all(|(other, _)| *other != types) {
                specifics.push((types, text));
            }
        }
    }
    plain.extend(generics.into_iter().map(|(name, specifics)| {
        let bodies: String = specifics.into_iter().map(|(_, text)| text).collect();
        format!("interface {profiling}{name}\n{bodies}end interface")
    }));
    plain
}

/// A large-count twin goes by its plain name, unless only a callback would tell them apart.
fn generic_name(table: &Table, procedure: &Procedure) -> String {
    let has_callback = procedure.arguments().any(|each| table.is_callback(&each.kind.base));
    let name = procedure.name();
    prefixed(name.strip_suffix("_c").filter(|_| !has_callback).unwrap_or(name))
}

fn body(table: &Table, language: Language, procedure: &Procedure, name: &str) -> String {
    let mut names: Vec<&str> = procedure.arguments().map(|each| procedure.keyword(each)).collect();
    let mut lines: Vec<String> =
        procedure.arguments().map(|each| declaration(table, language, procedure, each)).collect();
    if procedure.has_ierror() {
        names.push("ierror");
        let optional = if procedure.binding == Binding::F08 { ", optional" } else { "" };
        lines.push(format!("integer{optional}, intent(out) :: ierror"));
    }
    let (head, unit) = match &procedure.signature().result {
        Some(kind) => (format!("{} function", number_type(kind)), "function"),
        None => ("subroutine".to_owned(), "subroutine"),
    };
    let label = name.to_lowercase();
    let binding = match language {
        Language::Gfortran if procedure.has_c_form() => format!(" C_FORM('{label}_cdesc')"),
        Language::Standard if procedure.takes_descriptors() => format!(" bind(c, name='{label}_cfi')"),
        _ => String::new(),
    };
    interface_body(&format!("{head} {name}({}){binding}", names.join(", ")), &lines, unit)
}

fn interface_body(head: &str, declarations: &[String], unit: &str) -> String {
    let declarations: String = declarations.iter().map(|line| format!("    {line}\n")).collect();
    let imports = "    use, intrinsic :: iso_c_binding, only: c_ptr\n    import\n";
    format!("  {head}\n{imports}{declarations}  end {unit}\n")
}

fn declaration(table: &Table, language: Language, procedure: &Procedure, parameter: &Parameter) -> String {
    let (name, kind) = (procedure.keyword(parameter), &parameter.kind);
    let kind_type = type_of(table, procedure, parameter);
    if kind_type == CHOICE {
        let declared = choice_buffer(procedure, name, kind);
        // Only this keeps flang from passing a copy for a vector subscript. A rank that is not the root may pass a constant.
        let is_ignored = name == "recvbuf" && procedure.parameter("root").is_some();
        return match language {
            Language::Standard
                if procedure.takes_descriptors() && kind.direction != Direction::In && !is_ignored =>
            {
                declared.replace(" ::", ", intent(inout) ::")
            }
            Language::Standard if !procedure.takes_descriptors() => format!("{CHOICE}, target :: {name}(*)"),
            _ => declared,
        };
    }
    let is_one_value = kind.shape == Shape::Scalar && !matches!(&*kind.base, "Status" | "string");
    let intent = match kind.direction {
        _ if table.is_callback(&kind.base) => "",
        Direction::In => ", intent(in)",
        Direction::Out if is_one_value && name != "attribute_val" => ", intent(out)",
        // The call may leave it as it was, or write it when a request completes.
        _ if procedure.has("Request") && kind.base != "Request" => ", target",
        _ => "",
    };
    format!("{kind_type}{intent} :: {name}{}", dimensions(procedure.binding, kind))
}

/// `TARGET` keeps the compiler from assuming that the address is forgotten when the call returns.
pub fn choice_buffer(procedure: &Procedure, name: &str, kind: &Kind) -> String {
    if !procedure.takes_descriptors() {
        return format!("!GCC$ ATTRIBUTES NO_ARG_CHECK :: {name}\n    {CHOICE}, target :: {name}(*)");
    }
    let is_read = kind.direction == Direction::In && procedure.parameter("location").is_none();
    let intent = if is_read { ", intent(in)" } else { "" };
    // This also keeps a buffer with a vector subscript from compiling. Its copy would not be copied back.
    let is_asynchronous = procedure.has("Request") || kind.direction != Direction::In;
    let asynchronous = if is_asynchronous { ", asynchronous" } else { "" };
    format!("{CHOICE}, target{intent}{asynchronous} :: {name}(..)")
}

const CHOICE: &str = "type(*)";
const ADDRESS: &str = "integer(kind=8)";

fn type_of(table: &Table, procedure: &Procedure, Parameter { name, kind }: &Parameter) -> String {
    let is_f08 = procedure.binding == Binding::F08;
    match &*kind.base {
        "buffer" if procedure.is_about_booleans() => "logical",
        "buffer" => CHOICE,
        "pointer" if is_f08 && matches!(*name, "baseptr" | "buffer_addr") => "type(c_ptr)",
        "pointer" if *name == "buffer_addr" => CHOICE,
        "pointer" if procedure.has_narrow_attributes() => "integer",
        "pointer" => ADDRESS,
        "string" | "strings" => "character(len=*)",
        "logical" => "logical",
        base if base == "Status" || is_handle(table, kind) => {
            return if is_f08 { format!("type(MPI_{base})") } else { "integer".to_owned() };
        }
        base if table.is_callback(base) => {
            return if is_f08 { format!("procedure({})", prefixed(base)) } else { "external".to_owned() };
        }
        _ => number_type(kind),
    }
    .to_owned()
}

fn number_type(kind: &Kind) -> &'static str {
    match &*kind.base {
        "int" | "count" | "displ" | "index" | "triplet" => "integer",
        "span" | "Aint" | "Offset" | "Count" => ADDRESS,
        "double" => "real(kind=8)",
        other => panic!("the ABI's table: the Fortran bindings do not know the kind {other}"),
    }
}

fn dimensions(binding: Binding, kind: &Kind) -> &'static str {
    match (&*kind.base, kind.shape != Shape::Scalar) {
        ("Status", false) if binding == Binding::Mpi => "(MPI_STATUS_SIZE)",
        ("Status", true) if binding == Binding::Mpi => "(MPI_STATUS_SIZE, *)",
        ("triplet", _) => "(3, *)",
        ("strings", true) => "(count, *)",
        ("strings", false) | (_, true) => "(*)",
        (_, false) => "",
    }
}

/// A callback's interface. The standard gives these no intents, and a user's procedure must match exactly.
fn abstract_interface(table: &Table, callback: &Signature) -> String {
    let call = Call { signature: callback.clone(), function: None, flags: Vec::new() };
    let procedure = Procedure { call: &call, binding: Binding::F08, has_interface: true };
    let mut names: Vec<&str> = procedure.arguments().map(|each| each.name).collect();
    let declare = |each: &Parameter| match &*each.kind.base {
        "buffer" => format!("type(c_ptr), value :: {}", each.name),
        _ => format!("{} :: {}", type_of(table, &procedure, each), each.name),
    };
    let mut lines: Vec<String> = procedure.arguments().map(declare).collect();
    if callback.result.is_none() && !names.is_empty() {
        names.push("ierror");
        lines.push("integer :: ierror".to_owned());
    }
    let body = interface_body(
        &format!("subroutine {}({})", prefixed(&callback.name), names.join(", ")),
        &lines,
        "subroutine",
    );
    format!("abstract interface\n{body}end interface")
}
