//! `shoal_gfortran.so`, which `mpifort`, pkg-config and CMake all give gfortran as `-fplugin`. CMake keeps no other flag that can run code.
//!
//! It uses nothing of GCC's, so it suits any version. As the compiler proper, `f951`, starts, it takes over and runs that again:
//! first to read the parse tree, and then with the `mpif.h` and the modules that suit the flags and the buffers.
//! It refuses a buffer that gfortran would pass wrongly where nothing could show that at run time, and any that it cannot read.

mod buffer;
mod code;
mod compiler;
mod intrinsic;
#[path = "../../src/operands.rs"]
mod operands;
mod printable;
mod procedure;
mod scope;
mod stub;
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

fn compile(mut compiler: Compiler, version: u32) -> io::Result<Infallible> {
    let (descriptors, calls) = choose(&mut compiler, version)?;
    let errors: Vec<String> = calls.iter().flatten().flat_map(|it| it.errors(version)).collect();
    for error in &errors {
        eprintln!("{}: Error: {error}", compiler.source().display());
    }
    let is_compiled =
        errors.is_empty() && compiler.compile(descriptors, calls.as_deref().unwrap_or_default())?;
    if is_compiled && calls.is_none() {
        return Err(io::Error::other("gfortran compiles this file, but fails when asked for its parse tree"));
    }
    drop(compiler);
    process::exit((!is_compiled).into())
}

/// The way of passing buffers that suits the file, and its calls then. Failing all, it is gfortran's own.
fn choose(compiler: &mut Compiler, version: u32) -> io::Result<(Descriptors, Option<Vec<Call>>)> {
    let are_right = |calls: &Vec<Call>| calls.iter().all(|it| it.errors(version).next().is_none());
    let native = compiler.calls(Descriptors::Native)?;
    // A procedure that is handed on is called unseen, perhaps in another file. So both ends keep gfortran's own descriptors.
    let interoperable_declarations = compiler.interoperable_declarations;
    if version >= verdict::FIRST_WITH_MENDED_DESCRIPTORS
        && !compiler.takes_address
        && native.iter().flatten().any(Call::needs_c_descriptors)
        && let Some(calls) = compiler.calls(Descriptors::C)?.filter(are_right)
        && compiler.interoperable_declarations == interoperable_declarations
    {
        return Ok((Descriptors::C, Some(calls)));
    }
    if native.as_ref().is_some_and(are_right) {
        return Ok((Descriptors::Native, native));
    }
    if native.is_none() {
        if compiler.suits_wide_integers()? {
            compiler.of_modules = Descriptors::Wide;
            return Ok((Descriptors::Wide, compiler.calls(Descriptors::Wide)?));
        }
        compiler.of_modules = Descriptors::None;
    }
    match compiler.calls(Descriptors::None)?.filter(are_right) {
        // The plain `mpif.h` would let a forgotten `ierror` pass.
        Some(calls) if calls.iter().all(|it| it.has_all_arguments) => Ok((Descriptors::None, Some(calls))),
        _ => {
            compiler.of_modules = Descriptors::Native;
            Ok((Descriptors::Native, native))
        }
    }
}
