//! Building C and Fortran programs.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use crate::{Job, built, repository};

/// Fused multiply-adds would round the programs' reference results differently from the library's.
const FLAGS: [&str; 5] = ["-std=gnu11", "-O2", "-ffp-contract=off", "-Wall", "-Wextra"];

/// An executable that is linked with Shoal.
pub struct Program {
    pub(crate) path: PathBuf,
}

impl Program {
    /// `tests/programs/NAME.c`.
    pub fn test(name: &str) -> Self {
        Self::build(&format!("tests/programs/{name}.c"))
    }

    /// An executable that has been built already.
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into() }
    }

    /// Builds a C file, or a directory of them, unless that has been done since they last changed.
    /// The path starts at the repository's root.
    pub fn build(source: &str) -> Self {
        let source = repository().join(source);
        let directory = built("", "make").join("tests");
        fs::create_dir_all(&directory).expect("build/ is writable");
        let path = directory.join(source.file_stem().expect("the source has a name"));

        let lock = File::create(path.with_extension("lock")).expect("build/ is writable");
        lock.lock().expect("files can be locked");
        let mut inputs = files_in(if source.is_dir() { &source } else { source.parent().unwrap() });
        inputs.push(built("prefix/include/mpi.h", "make"));
        if inputs.iter().any(|input| modified(input) >= modified(&path)) {
            inputs.retain(|input| input.starts_with(&source) && input.extension().is_some_and(|e| e == "c"));
            compile(&inputs, &path);
        }
        Self { path }
    }

    /// Compiles and links with `mpifort`, in the repository's root, unless `name` is up to date.
    /// The arguments are split at spaces, and the last is a source file.
    pub fn fortran(name: &str, arguments: &str) -> Self {
        let directory = built("", "make").join("tests/fortran").join(name);
        fs::create_dir_all(&directory).expect("build/ is writable");
        let path = directory.join(name);

        let lock = File::create(path.with_extension("lock")).expect("build/ is writable");
        lock.lock().expect("files can be locked");
        let source = repository().join(arguments.rsplit(' ').next().expect("there is a source"));
        let mut inputs = files_in(source.parent().unwrap());
        inputs.push(built("prefix/bin/mpifort", "make"));
        inputs.push(built("prefix/include/mpi.mod", "make"));
        inputs.push(built("prefix/include/mpi_f08.mod", "make"));
        inputs.push(built("prefix/lib/mpi_fortran_blocks.o", "make"));
        if inputs.iter().any(|input| modified(input) >= modified(&path)) {
            let mut mpifort = Command::new(built("prefix/bin/mpifort", "make"));
            mpifort.current_dir(repository()).args(["-O2", "-Wl,--fatal-warnings", "-J"]).arg(&directory);
            succeed(mpifort.args(arguments.split(' ')).arg("-o").arg(&path));
        }
        Self { path }
    }

    /// Where the executable is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A job that runs this program. The arguments are split at spaces.
    pub fn job(&self, arguments: &str) -> Job {
        Job::new(self, arguments)
    }
}

fn files_in(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).expect("the sources exist").map(|entry| entry.unwrap().path()).collect()
}

fn modified(path: &Path) -> Option<SystemTime> {
    fs::metadata(path).and_then(|metadata| metadata.modified()).ok()
}

fn compile(sources: &[PathBuf], executable: &Path) {
    let mut mpicc = Command::new(built("prefix/bin/mpicc", "make"));
    succeed(mpicc.args(FLAGS).args(sources).arg("-lm").arg("-o").arg(executable));
}

fn succeed(compiler: &mut Command) {
    let output = compiler.output().expect("the compiler starts");
    assert!(output.status.success(), "{compiler:?} failed:\n{}", String::from_utf8_lossy(&output.stderr));
}
