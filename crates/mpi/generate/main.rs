//! Turns `table/` into the C header, the ABI's Rust definitions, the entry points and the page of calls.

mod header;
mod page;
mod rust;
mod table;

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=generate");
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libmpi_abi.so.1");
    // Its handlers for signals and for `exit` must outlive a `dlclose`.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
    println!("cargo::rerun-if-changed=hot.ld");
    println!(
        "cargo::rustc-cdylib-link-arg=-T{}/hot.ld",
        env::var("CARGO_MANIFEST_DIR").expect("Cargo sets it")
    );

    let table = table::Table::parse(table::ABI);
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    fs::write(out.join("mpi.h"), header::header(&table))?;
    fs::write(out.join("calls.md"), page::page(&table))?;
    fs::write(out.join("abi.rs"), rust::definitions(&table))?;
    fs::write(out.join("entry.rs"), rust::entry_points(&table))
}
