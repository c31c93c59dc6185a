//! Turns `../table/` and `mpich.table` into the entry points of `libmpi.so.12`, for C and for Fortran.

mod c;
#[allow(dead_code, reason = "shared with the Fortran bindings' generator")]
#[path = "../../fortran/generate/conversion.rs"]
mod conversion;
mod fortran;
#[allow(dead_code, reason = "shared with the Fortran bindings' generator")]
#[path = "../../fortran/generate/procedure.rs"]
mod procedure;
#[allow(dead_code, reason = "shared with the C ABI's generator")]
#[path = "../../generate/table.rs"]
mod table;
mod values;

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=generate");

    let table =
        table::Table::parse([table::ABI, include_str!("../../fortran/fortran.table")].concat().leak());
    let mpich = values::Mpich::parse(include_str!("../mpich.table"));
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    fs::write(out.join("values.rs"), mpich.values())?;
    fs::write(out.join("c.rs"), c::standard_abi(&table))?;
    fs::write(out.join("entry.rs"), c::entry_points(&table, &mpich) + &fortran::entry_points(&table))
}
