//! Versions and the clock.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::LazyLock;
use std::time::Instant;

use crate::abi::*;
use crate::error::Result;

pub fn get_version(version: &Cell<c_int>, subversion: &Cell<c_int>) -> Result {
    version.set(VERSION);
    subversion.set(SUBVERSION);
    Ok(())
}

pub fn abi_get_version(major: &Cell<c_int>, minor: &Cell<c_int>) -> Result {
    major.set(ABI_VERSION);
    minor.set(ABI_SUBVERSION);
    Ok(())
}

pub fn get_library_version(version: Text, length: &Cell<c_int>) -> Result {
    version.write(concat!("Shoal ", env!("CARGO_PKG_VERSION")), MAX_LIBRARY_VERSION_STRING, length)
}

pub fn wtime() -> f64 {
    static FIRST_READING: LazyLock<Instant> = LazyLock::new(Instant::now);
    FIRST_READING.elapsed().as_secs_f64()
}

pub fn wtick() -> f64 {
    1e-9
}
