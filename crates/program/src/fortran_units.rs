//! The Fortran units of a program that goes on running.
//!
//! Nothing lists the units, so each runtime is asked about each file that the process has open.

use std::ffi::c_int;
use std::io;

use crate::fortran_runtime::Runtime;
use crate::open_files::OpenFile;

/// The units that a process starts with for output, and their descriptors.
const OUTPUT_UNITS: [(c_int, c_int); 2] = [(0, libc::STDERR_FILENO), (6, libc::STDOUT_FILENO)];

/// Those of all copies of gfortran's runtime.
pub struct Units(Vec<Runtime>);

impl Units {
    /// `None` if the process has no such runtime, or hides it.
    pub fn find() -> Option<Self> {
        Some(Self(Runtime::all())).filter(|it| !it.0.is_empty())
    }

    pub(crate) fn unit_of(&self, file: &OpenFile) -> Option<(Runtime, c_int)> {
        self.0.iter().find_map(|&runtime| Some((runtime, runtime.unit_of(file.descriptor)?)))
    }

    pub(crate) fn flush(&self, file: &OpenFile) -> io::Result<()> {
        // After `2>&1` the file has both standard units, and a static runtime may name only one.
        if let Some(&(unit, _)) = OUTPUT_UNITS.iter().find(|it| it.1 == file.descriptor) {
            self.0.iter().try_for_each(|runtime| runtime.flush(unit))?;
        }
        self.unit_of(file).map_or(Ok(()), |(runtime, unit)| runtime.flush(unit))
    }
}
