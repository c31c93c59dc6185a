//! Lists the procedures that have buffers, for `src/procedure.rs`.

#![allow(dead_code, reason = "the modules are shared with the generators of the bindings")]

#[path = "../generate/procedure.rs"]
mod procedure;
#[path = "../../generate/table.rs"]
mod table;

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=build.rs");
    let table = table::Table::parse([table::ABI, include_str!("../fortran.table")].concat().leak());
    let mut rows = String::new();
    for each in procedure::all(&table).filter(|it| it.has("buffer") && !it.is_about_booleans()) {
        let buffers = each.arguments().enumerate().filter(|(_, it)| it.kind.base == "buffer");
        let buffers: Vec<_> =
            buffers.map(|(at, it)| (at, it.kind.direction != table::Direction::In)).collect();
        rows += &format!(
            "Procedure {{ specific_name: {:?}, name: {:?}, has_interface: {}, keeps_addresses: {}, has_operands: {}, arguments: {}, buffers: &{buffers:?} }},\n",
            each.specific_name().to_lowercase(),
            table::prefixed(each.name()),
            each.has_interface,
            each.keeps_addresses(),
            each.has("Op"),
            each.arguments().count() + 1
        );
    }
    fs::write(
        PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR")).join("procedures.rs"),
        format!("&[{rows}]"),
    )
}
