//! `shoal mpich`: runs a program that was built for MPICH on Shoal's library.

use std::env;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// MPICH's libraries by their own names and by Debian's, and then Shoal's. That is named too, so that it hears of `exit`.
const LIBRARIES: [&str; 5] = [
    "mpich/libmpi.so.12",
    "mpich/libmpifort.so.12",
    "mpich/libmpich.so.12",
    "mpich/libmpichfort.so.12",
    "shoal/libmpi_abi.so.1",
];

/// Run a program that was built for MPICH on Shoal, as in `mpiexec -n 4 shoal mpich ./model`
#[derive(clap::Args)]
pub struct Options {
    /// The program and its arguments
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true)]
    words: Vec<OsString>,
}

/// The libraries are preloaded, since a program's own run path would come before `LD_LIBRARY_PATH`.
pub fn run(Options { words }: Options) -> Result<u8> {
    let shoal = env::current_exe()?;
    let folder = shoal.ancestors().nth(2).context("this program is in no installed tree")?.join("lib");
    ensure!(
        !folder.to_string_lossy().contains([' ', ':']),
        "the loader cannot preload from {}; install Shoal in a folder with no space or colon in its path",
        folder.display()
    );
    let libraries = LIBRARIES.map(|name| folder.join(name));
    if let Some(missing) = libraries.iter().find(|it| !it.exists()) {
        anyhow::bail!("{} is missing; install Shoal again", missing.display());
    }
    // A profiler or a sanitizer that is preloaded already must stay first.
    let mut preloaded = env::var_os("LD_PRELOAD").unwrap_or_default();
    for library in libraries {
        preloaded.extend([if preloaded.is_empty() { "" } else { ":" }.into(), library.into_os_string()]);
    }
    let error = Command::new(&words[0]).args(&words[1..]).env("LD_PRELOAD", preloaded).exec();
    Err(error).with_context(|| format!("cannot run `{}`", words[0].display()))
}
