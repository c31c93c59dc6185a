//! Writes what keeps a call within its sections. See `src/reach.rs`.

use crate::glue::{address_of, count_type, peers};
use crate::procedure::Procedure;
use crate::table::{Direction, Parameter, Shape};

/// The parameters that follow a buffer.
fn after<'a>(procedure: &'a Procedure, buffer: &str) -> &'a [Parameter] {
    let parameters = &procedure.signature().parameters;
    &parameters[1 + parameters.iter().position(|it| it.name == buffer).expect("it is a parameter")..]
}

fn value(count: &Parameter) -> String {
    format!("(read::<{}>({}) as i64)", count_type(count), count.name)
}

fn list(parameter: &Parameter, length: &str) -> String {
    format!("reach::numbers::<{}>({}, {length})", count_type(parameter), parameter.name)
}

/// The size of a buffer of packed data.
fn packed_size<'a>(procedure: &'a Procedure, buffer: &str) -> Option<&'a Parameter> {
    after(procedure, buffer).first().filter(|it| it.name.ends_with("size"))
}

/// An expression for how far a call reaches into a buffer that it uses.
pub fn of(procedure: &Procedure, buffer: &str) -> String {
    if procedure.is_nonblocking() {
        // It never works on a copy.
        return "None".to_owned();
    } else if let Some(size) = packed_size(procedure, buffer) {
        return format!("Some({})", value(size));
    }
    let (name, peers) = (procedure.name().to_lowercase(), peers(procedure, buffer));
    if let [counts, places, datatype, ..] = after(procedure, buffer)
        && places.name.ends_with("displs")
    {
        let blocks = format!("{}.zip({})", list(counts, &peers), list(places, &peers));
        return match datatype.kind.shape {
            Shape::Scalar => format!("reach::of_blocks({blocks}, {}_c[0])", datatype.name),
            _ => format!("reach::of_typed_blocks({blocks}, &{}_c)", datatype.name),
        };
    }
    let count = procedure.count_of(buffer).expect("a buffer has a count");
    let spread = if buffer == "sendbuf" { "scatter" } else { "gather" };
    let elements = if name.starts_with("reduce_scatter") {
        scattered_elements(procedure, buffer, count)
    } else if name.contains("alltoall") || name.contains(spread) {
        format!("{}.saturating_mul({peers})", value(count))
    } else {
        value(count)
    };
    format!(
        "reach::of_elements({elements}, {}_c[0])",
        procedure.datatype_of(buffer).expect("it has a datatype")
    )
}

/// The input of a reduce-scatter has every rank's share.
fn scattered_elements(procedure: &Procedure, buffer: &str, count: &Parameter) -> String {
    let ranks = "handle::size(read(comm))";
    let (all, own) = if count.kind.shape == Shape::Scalar {
        (format!("{}.saturating_mul({ranks})", value(count)), value(count))
    } else {
        let counts = list(count, ranks);
        (format!("{counts}.fold(0, i64::saturating_add)"), format!("{counts}.nth(handle::rank(read(comm)))?"))
    };
    let input = address_of(procedure, "sendbuf");
    match buffer {
        "sendbuf" => all,
        _ => format!("if sentinel::buffer({input}) == sentinel::IN_PLACE {{ {all} }} else {{ {own} }}"),
    }
}

/// The statements that cut a buffer's count to its section, if that count is only a limit.
pub fn cut_limit(procedure: &Procedure, Parameter { name, kind }: &Parameter) -> String {
    let is_message =
        procedure.has("Status") && !procedure.has("File") || procedure.parameter("recvtag").is_some();
    let is_receive = kind.direction == Direction::Out && is_message;
    let (limit, datatype) =
        match (packed_size(procedure, name), procedure.count_of(name), procedure.datatype_of(name)) {
            (Some(size), ..) => (size, "c::BYTE".to_owned()),
            (_, Some(count), Some(datatype)) if is_receive => (count, format!("{datatype}_c[0]")),
            _ => return String::new(),
        };
    let (given, width, limit) = (value(limit), count_type(limit), limit.name);
    format!(
        "let mut cut = (if {name}_is_used {{ reach::cut({name}, {given}, {datatype}) }} else {{ {given} }}) as {width}; \
         let {limit}: Ref = (&raw mut cut).cast();"
    )
}
