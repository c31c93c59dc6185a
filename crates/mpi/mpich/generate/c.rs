//! Writes the C functions. Each translates its arguments, calls the `PMPI_` function of the standard ABI, and translates the results.

use crate::conversion::{Body, c_signature, c_type};
use crate::procedure::{is_handle, own_function};
use crate::table::{Call, Constant, Direction, Kind, Parameter, Shape, Signature, Table, prefixed};
use crate::values::Mpich;

/// The calls that `src/special.rs` has a function for, which is given the arguments untranslated.
const BY_HAND: [&str; 3] = ["Abi_get_version", "Get_processor_name", "Status_get_error"];

/// Datatypes that MPICH has names for, and the standard ABI has not.
const BEYOND_THE_TABLE: &str =
    "pub const LB: Handle = 0x204; pub const UB: Handle = 0x205; pub const MPIX_C_FLOAT16: Handle = 0x24a;";

/// Shoal's library as this one sees it. The two have the same names, so its functions are found through a table.
pub fn standard_abi(table: &Table) -> String {
    let mut lines = vec![BEYOND_THE_TABLE.to_owned()];
    lines.extend(table.integers.iter().map(|it| format!("pub const {}: c_int = {};", it.name, it.value)));
    for Constant { name, value } in table.handles.iter().flat_map(|handle| &handle.predefined) {
        let lead = if name.starts_with(char::is_numeric) { "_" } else { "" };
        lines.push(format!("pub const {lead}{name}: Handle = {value};"));
    }
    let mut names = Vec::new();
    for Call { signature, .. } in table.calls.iter().filter(|call| own_function(call).is_none()) {
        let name = prefixed(&signature.name);
        let typed = c_signature(table, &Signature { variadic: false, ..signature.clone() });
        lines.push(format!(
            "#[inline(always)] pub unsafe fn P{name}{typed} {{ unsafe {{ \
             std::mem::transmute::<Ref, unsafe extern \"C\" fn{typed}>(FUNCTIONS[{}].load(Relaxed))({}) }} }} \
             pub use P{name} as {name};",
            names.len(),
            arguments(signature)
        ));
        names.push(format!("c\"P{name}\""));
    }
    lines.push(format!("pub const NAMES: [&std::ffi::CStr; {}] = [{}];", names.len(), names.join(", ")));
    lines.join("\n")
}

pub fn entry_points(table: &Table, mpich: &Mpich) -> String {
    let mut text = String::new();
    for call in table.calls.iter().filter(|call| !call.signature.name.starts_with("MPIX_Adapter_")) {
        let (name, typed) = (&*call.signature.name, their_signature(table, &call.signature));
        text +=
            &format!("pub unsafe fn enter_{name}{typed} {{ unsafe {{ {} }} }}\n", body(table, mpich, call));
        if own_function(call).is_some() {
            continue;
        }
        let aliases = mpich.words("aliases").filter_map(|it| it.strip_suffix(name)?.strip_suffix('='));
        let for_fortran = [("_toint", "_c2f"), ("_fromint", "_f2c")]
            .into_iter()
            .filter_map(|(ours, theirs)| Some(name.strip_suffix(ours)?.to_owned() + theirs));
        for name_in_c in aliases.chain([name]).map(str::to_owned).chain(for_fortran) {
            for profiling in ["", "P"] {
                text += &format!(
                    "#[unsafe(no_mangle)] unsafe extern \"C\" fn {profiling}{}{typed} {{ unsafe {{ enter_{name}({}) }} }}\n",
                    prefixed(&name_in_c),
                    arguments(&call.signature)
                );
            }
        }
    }
    let refusal = |name| {
        format!("#[unsafe(no_mangle)] extern \"C\" fn {name}() -> c_int {{ special::refuse({name:?}) }}\n")
    };
    text + &mpich.words("refused").map(refusal).collect::<String>()
}

fn arguments(signature: &Signature) -> String {
    signature.parameters.iter().map(|it| it.name).collect::<Vec<_>>().join(", ")
}

fn their_signature(table: &Table, signature: &Signature) -> String {
    let their_type = |kind: &Kind| match &*kind.base {
        "File" => c_type(table, kind),
        _ => c_type(table, kind).replace("Handle", "c_int"),
    };
    let parameters = signature.parameters.iter().map(|it| format!("{}: {}, ", it.name, their_type(&it.kind)));
    let result = signature.result.as_ref().map_or("c_int".to_owned(), their_type);
    format!("({}) -> {result}", parameters.collect::<String>())
}

fn body(table: &Table, mpich: &Mpich, call: &Call) -> String {
    let signature = &call.signature;
    let name = &*signature.name;
    if name.ends_with("_toint") || name.ends_with("_fromint") {
        return format!("{} as _", arguments(signature));
    }
    if BY_HAND.contains(&name) {
        return format!("special::{}({})", name.to_lowercase(), arguments(signature));
    }
    let mut body = Body::default();
    for parameter in &signature.parameters {
        let argument = translate(&mut body, table, mpich, signature, parameter);
        body.arguments.push(argument);
    }
    match name {
        "Comm_get_attr" | "Attr_get" | "Win_get_attr" => {
            let keyval = signature.parameters[1].name;
            body.after += &format!(
                "if code == 0 && *flag != 0 {{ special::translate_attribute({keyval}, attribute_val); }}"
            );
        }
        "Type_get_contents" | "Type_get_contents_c" => {
            body.after += "if code == 0 { special::translate_contents(datatype, array_of_integers); }";
        }
        _ if name.contains("detach_buffer") || name.starts_with("Buffer_detach") => {
            body.after += "special::translate_detached(buffer_addr);";
        }
        _ => {}
    }
    let callee = match own_function(call) {
        Some(function) => format!("{function}::<true>"),
        None => format!("c::P{}", prefixed(name)),
    };
    let result = if signature.result.is_some() { "code" } else { "Code::outward(code)" };
    let Body { before, arguments, after, .. } = body;
    // The loop's passes are the program's own code, whose errors cannot wait for its end.
    let outer = if name == "MPIX_Run_resilient" { "None" } else { "handler::enter()" };
    format!(
        "let outer = {outer}; let code = {{ {before} let code = {callee}({}); {after} code }}; \
         handler::leave(outer); {result}",
        arguments.join(", ")
    )
}

/// Returns what to pass for one parameter.
fn translate(
    body: &mut Body,
    table: &Table,
    mpich: &Mpich,
    signature: &Signature,
    parameter: &Parameter,
) -> String {
    let Parameter { name, kind } = parameter;
    let family = match &*kind.base {
        "buffer" if !signature.name.starts_with("T_") => return format!("value::buffer({name})"),
        "Offset" if *name == "disp" && signature.name == "File_set_view" => {
            return "value::displacement(disp)".into();
        }
        base if table.is_callback(base) => return callback(signature, name, base),
        "pointer" if *name == "extra_state" || *name == "context" => return state(signature, name),
        // That of `MPI_Abort` is an exit status.
        "int" if signature.name != "Abort" => mpich.family_of(name),
        base => (base == "Status" || is_handle(table, kind)).then_some(base),
    };
    let Some(family) = family else { return (*name).to_owned() };
    if !kind.is_indirect() {
        return format!("{family}::inward({name})");
    }
    let start = if kind.direction == Direction::Out { "unwritten" } else { "read" };
    let place =
        if family == "Status" { format!("status::unless_ignored({name})") } else { (*name).to_owned() };
    body.before += &match kind.shape {
        Shape::Scalar => format!("let mut {name}_ = Place::<{family}>::{start}({place});"),
        Shape::Array(length) => {
            format!(
                "let mut {name}_ = Places::<{family}, {}>::new({place}); {name}_.fill({});",
                kind.direction != Direction::Out,
                array_length(signature, name, length)
            )
        }
    };
    if kind.direction != Direction::In {
        body.after += &format!("{name}_.store();");
    }
    format!("{name}_.as_ptr().cast()")
}

fn array_length(signature: &Signature, name: &str, length: Option<&str>) -> String {
    let comm = "Comm::inward(comm) as c_int";
    match (name, signature.name.contains("eighbor")) {
        ("sendtypes", true) => format!("handle::degrees({comm}).1"),
        ("recvtypes", true) => format!("handle::degrees({comm}).0"),
        ("sendtypes", false) => {
            format!("if sendbuf == value::IN_PLACE {{ 0 }} else {{ handle::peers({comm}) }}")
        }
        ("recvtypes", false) => format!("handle::peers({comm})"),
        // Only the tools interface has another array without a length, and it writes none.
        _ => format!("{} as i64", length.unwrap_or("0")),
    }
}

/// What is called in place of the program's function. See `src/adapter.rs`.
fn callback(signature: &Signature, name: &str, base: &str) -> String {
    let object = match base.split('_').next() {
        Some("Type") => "Datatype",
        Some(kind @ ("Win" | "File" | "Session")) => kind,
        _ => "Comm",
    };
    match base.to_lowercase() {
        role if role.starts_with("user_") => format!("adapter::of_operation({name})"),
        role if role.contains("errhandler") => format!("handler::of::<{object}>({name})"),
        role if role.contains("copy") => format!("adapter::of_copy::<{object}>({name})"),
        role if role.contains("delete") => format!("adapter::of_delete::<{object}>({name})"),
        role if role.starts_with("grequest") => {
            format!("adapter::{} as Ref", role.trim_end_matches("_function"))
        }
        _ if signature.name == "MPIX_Checkpoint_follow" => "adapter::locate as Ref".to_owned(),
        _ if signature.name == "MPIX_Run_resilient" => "adapter::pass as Ref".to_owned(),
        _ => name.to_owned(),
    }
}

/// What those are given in place of the program's own state.
fn state(signature: &Signature, name: &str) -> String {
    let functions = signature.parameters.iter().filter(|it| it.kind.base.ends_with("_function"));
    let functions = functions.map(|it| it.name).collect::<Vec<_>>().join(", ");
    let lifetime = if signature.name == "Grequest_start" { "for_one_request" } else { "for_good" };
    format!("adapter::State::new(&[{functions}], {name}).{lifetime}()")
}
