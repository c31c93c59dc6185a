//! Writes the ABI's Rust definitions and the library's entry points.
//!
//! An entry point turns its C arguments into checked Rust ones and calls the implementation through
//! `guard::call`. The `MPI_` and `PMPI_` symbols are two doors to one function, and neither calls the other.

use crate::table::{Call, Constant, Direction, Kind, Parameter, Shape, Signature, Table, prefixed};

pub fn definitions(table: &Table) -> String {
    let constant = |Constant { name, value }: &Constant| format!("pub const {name}: c_int = {value};");
    let mut lines: Vec<String> = table.integers.iter().map(constant).collect();
    for handle in &table.handles {
        let kind = handle.name;
        lines.push(format!("handle_type!({kind});"));
        for Constant { name, value } in &handle.predefined {
            let escape = if name.starts_with(char::is_numeric) { "_" } else { "" };
            lines.push(format!("pub const {escape}{name}: {kind} = {kind}({value});"));
        }
    }
    lines.extend(table.enumerations.iter().map(|(name, _)| format!("pub type {name} = c_int;")));
    lines.extend(table.callbacks.iter().map(callback_type));

    let handles = table.handles.iter().flat_map(|handle| &handle.predefined);
    let names: Vec<String> =
        handles.map(|each| format!("({}, {:?})", each.value, prefixed(each.name))).collect();
    lines.push(format!("pub const HANDLE_NAMES: &[(usize, &str)] = &[{}];", names.join(", ")));

    let classes = table.integers.iter().map(|each| each.name).filter(|name| is_error_class(name));
    let classes: Vec<String> = classes.map(|name| format!("({name}, {:?})", prefixed(name))).collect();
    lines.push(format!("pub const ERROR_CLASSES: &[(c_int, &str)] = &[{}];", classes.join(", ")));
    lines.join("\n")
}

pub fn entry_points(table: &Table) -> String {
    table.calls.iter().map(entry_point).collect()
}

fn is_error_class(name: &str) -> bool {
    name == "SUCCESS" || name.contains("ERR_") && !matches!(name, "ERR_LASTCODE" | "MPIX_ERR_NO_QUORUM")
}

fn callback_type(callback: &Signature) -> String {
    let (name, parameters, result) = (&callback.name, parameter_list(callback), result_type(callback));
    let rest = if callback.variadic { ", ..." } else { "" };
    format!("pub type {name} = Option<unsafe extern \"C\" fn({parameters}{rest}) -> {result}>;")
}

fn entry_point(call: &Call) -> String {
    let signature = &call.signature;
    let (name, symbol) = (&signature.name, prefixed(&signature.name));
    let typed = format!("({}) -> {}", parameter_list(signature), result_type(signature));
    let arguments = join(signature, |parameter| parameter.name.to_owned());
    let door = |profiling| {
        let head = format!("#[unsafe(no_mangle)]\nunsafe extern \"C\" fn {profiling}{symbol}{typed}");
        format!("{head} {{ unsafe {{ enter_{name}({arguments}) }} }}\n")
    };
    format!(
        "#[inline(never)]\nunsafe fn enter_{name}{typed} {{\n    {}\n}}\n{}{}\n",
        body(call),
        door(""),
        door("P")
    )
}

fn body(call: &Call) -> String {
    let signature = &call.signature;
    let work = match &call.function {
        Some(function) => dispatch(call, function),
        None => refusal(signature),
    };
    if signature.result.is_some() {
        return work;
    }
    let guard_flags =
        call.flags.iter().filter(|&&flag| !matches!(flag, "modal" | "rejecting" | "sided" | "verbatim"));
    let flags: String = guard_flags.map(|flag| format!("{flag}: true, ")).collect();
    let entry = format!("&Entry {{ name: {:?}, {flags}..Entry::PLAIN }}", prefixed(&signature.name));
    if let Some((module, name)) = call.function.as_ref().and_then(|function| function.rsplit_once("::"))
        && call.flags.contains(&"rejecting")
    {
        let inputs = signature.parameters.iter().filter(|each| each.kind.direction == Direction::In);
        let inputs: Vec<_> = inputs.map(|each| each.name).collect();
        let reject = format!("crate::{module}::reject_{name}({})", inputs.join(", "));
        return format!("guard::call_or_reject({entry}, {}, || {work}, || {reject})", owner(signature));
    }
    format!("guard::call({entry}, {}, #[inline(always)] || {work})", owner(signature))
}

/// The work of a call that is not supported.
fn refusal(signature: &Signature) -> String {
    let is_object = |Parameter { kind, .. }: &&Parameter| {
        kind.direction == Direction::In && matches!(&*kind.base, "Comm" | "Session")
    };
    match signature.parameters.iter().find(is_object).map(|each| (each.name, &*each.kind.base)) {
        Some((name, "Comm")) => format!("guard::unsupported_on({name})"),
        Some(_) => "guard::unsupported_for_session()".to_owned(),
        None => "guard::unsupported()".to_owned(),
    }
}

/// The one place where a collective on an intercommunicator parts from the others.
fn dispatch(call: &Call, function: &str) -> String {
    let arguments = arguments(call).join(", ");
    let usual = format!("crate::{function}({arguments})");
    match function.rsplit_once("::").filter(|_| call.flags.contains(&"sided")) {
        Some((_, name)) => {
            let inter = format!("crate::coll::inter::{name}({arguments})");
            format!("if crate::comm::is_inter(comm) {{ {inter} }} else {{ {usual} }}")
        }
        None => usual,
    }
}

/// A modal call's last is its mode: its status or request, or one made of that, or else another argument.
fn arguments(call: &Call) -> Vec<String> {
    let Signature { name, parameters, .. } = &call.signature;
    let is_verbatim = call.flags.contains(&"verbatim");
    let argument = |each: &Parameter| match is_verbatim && !each.kind.is_indirect() {
        true => each.name.to_owned(),
        false => checked(each),
    };
    let mut arguments: Vec<String> = parameters.iter().map(argument).collect();
    if !call.flags.contains(&"modal") {
        return arguments;
    }
    let is_mode = |last: &Parameter| matches!(&*last.kind.base, "Status" | "Request");
    if name.trim_end_matches("_c").ends_with("_init") {
        let request = arguments.pop().expect("it makes a request");
        // A persistent collective has hints too, of which none is of use.
        let hints = arguments.pop_if(|_| call.flags.contains(&"collective"));
        let mode = if hints.is_some() { "PersistentCollective" } else { "Persistent" };
        arguments.push(format!("{mode}({request})"));
    } else if !parameters.last().is_some_and(is_mode) {
        arguments.push("Blocking".to_owned());
    }
    arguments
}

/// Whose handler hears of the call's errors.
fn owner(signature: &Signature) -> String {
    let given = |base| {
        let is_given = |each: &&Parameter| each.kind.base == base && each.kind.direction != Direction::Out;
        signature.parameters.iter().find(is_given)
    };
    if matches!(&*signature.name, "File_open" | "File_delete" | "Register_datarep" | "Register_datarep_c") {
        return "Owner::File(FILE_NULL)".to_owned();
    }
    let handler = || given("Errhandler").filter(|each| !each.kind.is_indirect());
    match given("Comm").or(given("Win")).or(given("File")).or_else(handler) {
        Some(Parameter { name, kind }) if kind.is_indirect() => {
            let (base, null) = (&kind.base, kind.base.to_uppercase());
            format!("Owner::{base}(unsafe {{ argument::nullable({name}) }}.map_or({null}_NULL, Cell::get))")
        }
        Some(Parameter { name, kind }) => format!("Owner::{}({name})", kind.base),
        None => "Owner::Comm(COMM_NULL)".to_owned(),
    }
}

/// The expression that gives a parameter to the implementation.
fn checked(Parameter { name, kind }: &Parameter) -> String {
    let conversion = match (kind.shape, kind.nullable) {
        _ if !kind.is_indirect() && kind.base == "count" => return format!("Count::from({name})"),
        _ if !kind.is_indirect() => return (*name).to_owned(),
        (Shape::Array(None), _) => format!("List::new({name}, {name:?})"),
        (Shape::Scalar, false) => format!("required({name}, {name:?})?"),
        (Shape::Scalar, true) => format!("nullable({name})"),
        (Shape::Array(Some(length)), false) => format!("array({name}, {length}.into(), {name:?})?"),
        (Shape::Array(Some(length)), true) => format!("nullable_array({name}, {length}.into())"),
    };
    format!("unsafe {{ argument::{conversion} }}")
}

fn parameter_list(signature: &Signature) -> String {
    join(signature, |Parameter { name, kind }| format!("{name}: {}", c_type(kind)))
}

fn result_type(signature: &Signature) -> String {
    signature.result.as_ref().map_or("c_int".to_owned(), c_type)
}

fn c_type(kind: &Kind) -> String {
    let base = match &*kind.base {
        "int" | "logical" | "index" | "count" | "displ" => "c_int",
        "double" => "f64",
        "void" => "()",
        "span" => "Aint",
        "buffer" | "pointer" => "Address",
        "string" => "Text",
        "strings" => "*mut Text",
        "triplet" => "[c_int; 3]",
        named => named,
    };
    format!("{}{base}", if kind.is_indirect() { "*mut " } else { "" })
}

fn join(signature: &Signature, each: impl Fn(&Parameter) -> String) -> String {
    signature.parameters.iter().map(each).collect::<Vec<_>>().join(", ")
}
