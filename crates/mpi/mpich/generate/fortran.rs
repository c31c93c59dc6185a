//! Writes the procedures behind MPICH's `mpif.h` and `use mpi`. Handles and statuses are the same there as in its C.

use crate::conversion::{Body, c_type};
use crate::procedure::{Binding, Procedure, procedures};
use crate::table::{Direction, Parameter, Table, prefixed};

pub fn entry_points(table: &Table) -> String {
    procedures(table, Binding::Mpi).map(|procedure| entry_point(table, &procedure)).collect()
}

fn entry_point(table: &Table, procedure: &Procedure) -> String {
    let mut body = Body::default();
    for parameter @ Parameter { name, kind } in &procedure.signature().parameters {
        let argument = match &*kind.base {
            "buffer" => format!("sentinel::buffer({name})"),
            // This one is as wide as a pointer in C.
            "File" if kind.direction == Direction::In => format!("read::<c_int>({name}) as usize"),
            "File" => {
                body.before += &format!("let mut file = read::<c_int>({name}) as usize;");
                body.after += &format!("write({name}, file as c_int);");
                "&raw mut file".to_owned()
            }
            _ => body.plain(table, procedure, parameter),
        };
        body.arguments.push(argument);
    }
    let mut parameters: String = procedure.arguments().map(|it| format!("{}: Ref, ", it.name)).collect();
    parameters.extend(procedure.has_ierror().then_some("ierror: Ref, "));
    let strings = procedure.arguments().filter(|it| it.kind.base == "string");
    parameters.extend(strings.map(|it| format!("{}_length: usize, ", it.name)));
    let (result, ending) = match &procedure.signature().result {
        Some(kind) => (c_type(table, kind), "code"),
        None => ("()".to_owned(), if procedure.has_ierror() { "report(ierror, code)" } else { "" }),
    };
    let (name, Body { before, arguments, after, .. }) = (procedure.name(), body);
    let look = if arguments.iter().any(|it| it.contains("sentinel::")) || before.contains("sentinel::") {
        "sentinel::find_copies();"
    } else {
        ""
    };
    let call = format!("{look} {before} let code = enter_{name}({}); {after} {ending}", arguments.join(", "));
    let forms = if procedure.has_cptr_form() { &["", "_cptr"][..] } else { &[""] };
    let door = |profiling, form| {
        let name = format!("{profiling}{}{form}_", prefixed(name).to_lowercase());
        format!(
            "#[unsafe(no_mangle)] unsafe extern \"C\" fn {name}({parameters}) -> {result} {{ unsafe {{ {call} }} }}\n"
        )
    };
    forms.iter().flat_map(|form| [door("", form), door("p", form)]).collect()
}
