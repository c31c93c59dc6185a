//! `shoal_gfortran.so`, which `mpifort`, pkg-config and CMake all give gfortran as `-fplugin`. CMake keeps no other flag that can run code.
//!
//! It uses nothing of GCC's, so it suits any version. As the compiler proper, `f951`, starts, it takes over and runs that again:
//! first to read the parse tree, and then with the `mpif.h` and the modules that suit the flags and the buffers.
//! It refuses a buffer that gfortran would pass wrongly where nothing could show that at run time, and any that it cannot read.

mod buffer;
mod compiler;
mod procedure;
mod scope;
mod syntax;
mod tree;
mod verdict;

use std::convert::Infallible;
use std::ffi::{CStr, OsStr, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{io, process};

use compiler::{Compiler, Descriptors};
use tree::Call;

/// GCC loads no plug-in without it.
#[expect(unsafe_code, reason = "GCC looks for this name")]
#[unsafe(no_mangle)]
static plugin_is_GPL_compatible: c_int = 0;

/// GCC's two records start with the plug-in's name and path, and with GCC's version.
#[expect(unsafe_code, reason = "GCC passes raw pointers")]
#[unsafe(no_mangle)]
unsafe extern "C" fn plugin_init(plugin: &[*const c_char; 2], version: &*const c_char) -> c_int {
    // SAFETY: both end in a zero.
    let [path, version] = [plugin[1], *version].map(|text| unsafe { CStr::from_ptr(text) });
    if !std::env::args_os().next().is_some_and(|program| Path::new(&program).ends_with("f951")) {
        return 0;
    }
    let major = version.to_string_lossy().split('.').next().and_then(|it| it.parse().ok()).unwrap_or(0);
    let compiler = Compiler::new(Path::new(OsStr::from_bytes(path.to_bytes())));
    let Err(error) = compiler.and_then(|compiler| compile(compiler, major));
    eprintln!("Error: Shoal cannot check the buffers of MPI calls: {error}");
    process::exit(1)
}

/// The C descriptors of earlier versions of gfortran have faults of their own.
const FIRST_WITH_C_DESCRIPTORS: u32 = 12;

fn compile(compiler: Compiler, version: u32) -> io::Result<Infallible> {
    let calls = compiler.calls(Descriptors::Native)?;
    let mut descriptors = Descriptors::Native;
    let mut errors: Vec<String> = calls.iter().flatten().flat_map(|it| it.errors(version)).collect();
    if let Some(calls) = &calls
        && version >= FIRST_WITH_C_DESCRIPTORS
        && calls.iter().any(Call::needs_c_descriptors)
        && compiler
            .calls(Descriptors::C)?
            .is_some_and(|calls| calls.iter().flat_map(|it| it.errors(version)).next().is_none())
    {
        (descriptors, errors) = (Descriptors::C, Vec::new());
    }
    for error in &errors {
        eprintln!("{}: Error: {error}", compiler.source().display());
    }
    let keeps_bare_address = calls.iter().flatten().any(Call::keeps_bare_address);
    let is_compiled = errors.is_empty() && compiler.compile(descriptors, keeps_bare_address)?;
    if is_compiled && calls.is_none() {
        return Err(io::Error::other("gfortran compiles this file, but fails when asked for its parse tree"));
    }
    drop(compiler);
    process::exit((!is_compiled).into())
}
