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

use std::path::{Path, PathBuf};

pub use job::{Job, Run};
pub use program::Program;
pub use running::Running;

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
