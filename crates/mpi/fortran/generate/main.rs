//! Turns `table/` and `fortran.table` into `mpif.h`, the modules' source and the procedures behind them.

mod constants;
mod conversion;
mod followed;
mod glue;
mod header;
mod module;
mod procedure;
mod reach;
#[allow(dead_code, reason = "shared with the C ABI's generator")]
#[path = "../../generate/table.rs"]
mod table;
mod wide;

use std::path::PathBuf;
use std::{env, fs, io};

use module::Language;

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=generate");

    let own = include_str!("../fortran.table");
    let table = table::Table::parse([table::ABI, own].concat().leak());
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    fs::write(out.join("mpif.h"), header::mpif_h(&table, false))?;
    fs::write(out.join("buffers.h"), header::mpif_h(&table, true))?;
    fs::write(out.join("wide.h"), header::wide_mpif_h(&table))?;
    fs::write(out.join("mpi.f90"), module::modules(&table, Language::Gfortran))?;
    fs::write(out.join("standard.f90"), module::modules(&table, Language::Standard))?;
    fs::write(out.join("c.rs"), glue::c_declarations(&table))?;
    fs::write(out.join("entry.rs"), glue::entry_points(&table) + &followed::entry_points())
}
