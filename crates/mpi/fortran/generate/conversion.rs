//! How the arguments of a Fortran call become C's, as far as that is the same for Shoal's bindings and for MPICH's.

use crate::procedure::{Binding, Procedure, is_handle};
use crate::table::{Direction, Kind, Parameter, Shape, Signature, Table};

/// The statements before and after the call to C, and its arguments.
#[derive(Default)]
pub struct Body {
    pub before: String,
    /// They need what `before` has converted.
    pub checks: String,
    pub arguments: Vec<String>,
    pub after: String,
}

impl Body {
    /// Converts an argument that is neither a buffer nor a handle, and returns what to pass.
    pub fn plain(&mut self, table: &Table, procedure: &Procedure, parameter: &Parameter) -> String {
        let Parameter { name, kind } = parameter;
        match &*kind.base {
            _ if procedure.is_command_line(parameter) => "std::mem::zeroed()".to_owned(),
            "MPIX_Resilient_function" => "callback::pass as Ref".to_owned(),
            "pointer" if *name == "context" => "model".to_owned(),
            "pointer" => self.pointer(procedure, parameter),
            "string" => self.string(procedure, parameter),
            "index" => self.index(parameter),
            // Only the calls that spawn processes have these, and they are not supported.
            "strings" => "null_mut()".to_owned(),
            "Status" if kind.shape != Shape::Scalar => format!("sentinel::statuses({name})"),
            "Status" => format!("sentinel::status({name})"),
            "int" if name.ends_with("weights") => format!("sentinel::weights({name})"),
            "int" if *name == "buflen" => {
                self.before += "let mut room = text::Room::new(buflen.cast());";
                self.after += "room.finish(flag.cast());";
                "room.as_c()".to_owned()
            }
            base if table.is_callback(base) => callback(name, base),
            _ if kind.is_indirect() => format!("{name}.cast()"),
            _ => format!("read({name})"),
        }
    }

    fn pointer(&mut self, procedure: &Procedure, Parameter { name, kind }: &Parameter) -> String {
        let width = if procedure.has_narrow_attributes() { "c_int" } else { "isize" };
        match (*name, kind.direction) {
            ("attribute_val", Direction::In) => format!("attribute::to_c(read::<{width}>({name}) as isize)"),
            ("attribute_val", _) => {
                let keyval = procedure.signature().parameters[1].name;
                self.before += "let mut value: Ref = null_mut();";
                self.after += &format!(
                    "if code == 0 && read::<c_int>(flag) != 0 {{ \
                     write({name}, attribute::from_c(read({keyval}), value) as {width}); }}"
                );
                "(&raw mut value).cast()".to_owned()
            }
            ("extra_state", _) => {
                let callbacks =
                    procedure.arguments().map(|each| each.name).filter(|name| name.ends_with("_fn"));
                let callbacks = callbacks.collect::<Vec<_>>().join(", ");
                let is_narrow = procedure.has_narrow_attributes();
                format!("callback::state(&[{callbacks}], read::<{width}>({name}) as isize, {is_narrow})")
            }
            // In these bindings it is the buffer itself, with no promise of room for an address.
            ("buffer_addr", _) if procedure.binding == Binding::Mpi => {
                self.before += "let mut unused: Ref = null_mut();";
                "(&raw mut unused).cast()".to_owned()
            }
            _ => (*name).to_owned(),
        }
    }

    fn string(&mut self, procedure: &Procedure, Parameter { name, kind }: &Parameter) -> String {
        if kind.direction == Direction::In {
            let strips_leading = procedure.name().starts_with("Info_") || *name == "filename";
            self.before +=
                &format!("let mut {name}_c = text::to_c({name}, {name}_length, {strips_leading});");
        } else {
            self.before += &format!("let mut {name}_c = text::unwritten();");
            self.after += &format!("text::from_c(&{name}_c, {name}, {name}_length);");
        }
        format!("{name}_c.as_mut_ptr().cast()")
    }

    /// The value set beforehand is for a call that fails without writing one.
    fn index(&mut self, Parameter { name, kind }: &Parameter) -> String {
        let (unwritten, count) =
            if kind.shape == Shape::Scalar { (*name, "1") } else { ("outcount", "read(outcount)") };
        self.before += &format!("write({unwritten}, c::UNDEFINED);");
        self.after += &format!("count_from_one({name}.cast(), {count});");
        format!("{name}.cast()")
    }
}

/// Operations and error handlers take everything by reference in C too, so C can call Fortran's directly.
fn callback(name: &str, base: &str) -> String {
    let base = base.to_lowercase();
    let roles = ["copy", "delete", "grequest_query", "grequest_free", "grequest_cancel"];
    match roles.iter().find(|role| base.contains(*role)) {
        Some(role) => format!("callback::{role} as Ref"),
        None => name.to_owned(),
    }
}

pub fn c_signature(table: &Table, signature: &Signature) -> String {
    let mut parameters: Vec<String> = signature
        .parameters
        .iter()
        .map(|each| format!("{}: {}", each.name, c_type(table, &each.kind)))
        .collect();
    parameters.extend(signature.variadic.then(|| "...".to_owned()));
    let result = signature.result.as_ref().map_or("c_int".to_owned(), |kind| c_type(table, kind));
    format!("({}) -> {result}", parameters.join(", "))
}

pub fn c_type(table: &Table, kind: &Kind) -> String {
    let base = match &*kind.base {
        "int" | "logical" | "index" | "count" | "displ" | "triplet" | "Status" => "c_int",
        "span" | "Aint" => "isize",
        "Offset" | "Count" => "i64",
        "double" => "f64",
        _ if is_handle(table, kind) => "Handle",
        _ => "Ref",
    };
    format!("{}{base}", if kind.is_indirect() { "*mut " } else { "" })
}
