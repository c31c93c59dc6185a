//! The calls that `mpif.h` has under `-fdefault-integer-8`: those whose integers are all scalars. Each converts them and calls its twin.
//! Their names end in `_sh8`, since programs have routines such as `mpi_bcast_i8` of their own.

use crate::module::choice_buffer;
use crate::procedure::{Binding, Procedure, is_handle, own_function, procedures};
use crate::table::{Direction, Parameter, Shape, Table, prefixed};

pub fn calls(table: &Table) -> impl Iterator<Item = Procedure<'_>> {
    let suits = |Parameter { kind, .. }: &Parameter| {
        let is_integer = is_handle(table, kind) || ["int", "count"].contains(&&*kind.base);
        kind.base == "buffer" || is_integer && kind.shape == Shape::Scalar
    };
    procedures(table, Binding::Mpi).filter(move |it| {
        let is_current = it.call.function.is_some() && own_function(it.call).is_none();
        is_current
            && it.has_ierror()
            && !it.is_about_booleans()
            && it.arguments().all(suits)
            && !writes_late(it)
    })
}

/// Whether a number is stored when its request completes, by when the converted copy is gone. A new handle is stored at once.
fn writes_late(procedure: &Procedure) -> bool {
    let gives =
        |base| procedure.arguments().any(|it| it.kind.base == base && it.kind.direction != Direction::In);
    let starts = procedure.parameter("request").is_some_and(|it| it.kind.direction == Direction::Out);
    starts && (gives("int") || gives("count"))
}

pub fn interface(procedure: &Procedure) -> Vec<String> {
    let letters: Vec<String> = ('a'..).take(procedure.arguments().count() + 1).map(String::from).collect();
    let name = prefixed(procedure.name());
    let mut lines =
        vec![format!("interface {name}"), format!("subroutine {name}_sh8({})", letters.join(","))];
    let mut arguments = procedure.arguments();
    lines.extend(letters.iter().map(|letter| match arguments.next() {
        Some(argument) if argument.kind.base == "buffer" => choice_buffer(procedure, letter, &argument.kind),
        _ => format!("integer(kind=8) {letter}"),
    }));
    lines.extend(["end subroutine", "end interface"].map(String::from));
    lines
}

pub fn entry_point(procedure: &Procedure) -> String {
    let [mut parameters, mut before, mut arguments, mut after] = [const { String::new() }; 4];
    let given =
        procedure.arguments().map(|it| (it.name, (it.kind.base != "buffer").then_some(it.kind.direction)));
    for (name, direction) in given.chain([("ierror", Some(Direction::Out))]) {
        parameters += &format!("{name}: Ref,");
        let Some(direction) = direction else {
            arguments += &format!("{name},");
            continue;
        };
        let value =
            if direction == Direction::Out { "0".to_owned() } else { format!("narrow(read({name}))") };
        before += &format!("let mut {name}_narrow: c_int = {value};");
        arguments += &format!("(&raw mut {name}_narrow).cast(),");
        if direction != Direction::In {
            after += &format!("write({name}, i64::from({name}_narrow));");
        }
    }
    let (name, twin) = (prefixed(procedure.name()), procedure.specific_name().to_lowercase());
    format!(
        "#[unsafe(no_mangle)]\nunsafe extern \"C\" fn {}_sh8_({parameters}) {{ unsafe {{ \
         let _call = NamedCall::enter(\"{name}: \"); {before} {twin}_({arguments}); {after} }} }}\n",
        name.to_lowercase()
    )
}
