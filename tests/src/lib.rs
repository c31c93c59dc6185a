//! The harness of the real-process tests. It builds C programs with the `mpicc` that `make` has staged in
//! `build/prefix`, and runs them as a user would.
//!
//! ```text
//! Program::test("collectives").job("roots").layout("3,1,2").place("cyclic").run().assert_passed();
//! ```

mod job;
mod program;
mod running;
mod turn;

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use tempfile::{NamedTempFile, TempDir};

pub use job::{Job, Run};
pub use program::Program;
pub use running::Running;
pub use turn::Turn;

/// The root of the source tree.
pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("tests/ is in the repository")
}

/// A file under `build/` that the given make command puts there.
pub fn built(path: &str, make: &str) -> PathBuf {
    let path = repository().join("build").join(path);
    assert!(path.exists(), "{} is missing: run `{make}` first, or `make test`", path.display());
    path
}

/// A file for `--secret-file`, and its folder. Both are new, so that no mark of an earlier launch can refuse this one.
pub fn new_secret() -> (TempDir, PathBuf) {
    let create = || {
        let folder = TempDir::new()?;
        let (mut file, path) = NamedTempFile::new_in(&folder)?.keep()?;
        io::copy(&mut File::open("/dev/urandom")?.take(32), &mut file)?;
        io::Result::Ok((folder, path))
    };
    create().expect("there is a temporary directory")
}
