//! The Fortran units of a program that goes on running.
//!
//! Nothing lists the units, so each runtime is asked about each file that the process has open.

use std::ffi::{OsStr, c_int};
use std::io;
use std::sync::mpsc;

use crate::fortran_runtime::Runtime;
use crate::limits::{UNIT_PROBE_STACK_BYTES, UNIT_TIMEOUT};
use crate::open_files::{self, OpenFile};
use crate::process::spawn_library_thread;

/// The units that a process starts with for output, and their descriptors.
const OUTPUT_UNITS: [(c_int, c_int); 2] = [(0, libc::STDERR_FILENO), (6, libc::STDOUT_FILENO)];

/// A unit, and the inode of the file that it is connected to.
pub type Connection = (c_int, u64);

/// Those of all copies of gfortran's runtime.
pub struct Units(Vec<Runtime>);

impl Units {
    /// `None` if the process has no such runtime, or hides it.
    pub fn find() -> Option<Self> {
        Some(Self(Runtime::all())).filter(|it| !it.0.is_empty())
    }

    pub(crate) fn tell(&self, file: &OpenFile) -> Option<i64> {
        self.unit_of(file).map(|(runtime, unit)| runtime.tell(unit))
    }

    pub(crate) fn seek(&self, file: &OpenFile, offset: i64) -> io::Result<()> {
        self.unit_of(file).map_or(Ok(()), |(runtime, unit)| runtime.seek(unit, offset))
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

    /// Has unit 5 forget that it has met the end of standard input, if so. Before that, rewinding would lose what it has buffered.
    pub(crate) fn rewind_input(&self) {
        self.0.iter().for_each(|runtime| runtime.rewind_input());
    }

    /// Whether `unit` is connected to the file that it gets if it is used without an `OPEN`.
    pub fn has_default_file(&self, unit: c_int) -> bool {
        self.0.iter().any(|runtime| runtime.unit_named(&format!("fort.{unit}")) == Some(unit))
    }

    /// Those to regular files and to `/dev/null`.
    pub fn connections(self) -> io::Result<Vec<Connection>> {
        let files = open_files::list(OsStr::new(""))?.into_iter();
        Ok(files.filter_map(|file| Some((self.unit_of(&file)?.1, file.inode))).collect())
    }

    /// Closes all connections but the `older`, and gives a standard output unit its stream back.
    /// Returns the units that had no default file.
    /// See [`sync_all`](crate::files::sync_all) for `spared`.
    pub fn close_all_but(&self, older: &[Connection], spared: &OsStr) -> io::Result<Vec<c_int>> {
        let (mut closed, mut kept) = (Vec::new(), older.to_vec());
        // A file may have several units, and a static runtime may give any of them for each of its descriptors.
        while let Some((runtime, unit, inode)) = open_files::list(spared)?.into_iter().find_map(|file| {
            let (runtime, unit) = self.unit_of(&file)?;
            (!kept.contains(&(unit, file.inode))).then_some((runtime, unit, file.inode))
        }) {
            if !self.has_default_file(unit) {
                closed.push(unit);
            }
            let standard =
                OUTPUT_UNITS.iter().find(|it| it.0 == unit && older.iter().all(|old| old.0 != unit));
            // Its stream may lead to the same file.
            kept.extend(standard.map(|_| (unit, inode)));
            runtime
                .close(unit)
                .and_then(|()| standard.map_or(Ok(()), |&(_, descriptor)| runtime.connect(unit, descriptor)))
                .map_err(|cause| io::Error::other(format!("cannot close unit {unit}: {cause}")))?;
        }
        Ok(closed)
    }

    /// Fails if a statement keeps its unit locked, as one does for good if a jump has left it.
    pub fn check_unlocked(&self, spared: &OsStr) -> io::Result<()> {
        let (files, (sender, receiver)) = (open_files::list(spared)?, mpsc::channel());
        let runtimes = self.0.clone();
        spawn_library_thread("shoal-units", UNIT_PROBE_STACK_BYTES, move || {
            for runtime in runtimes {
                OUTPUT_UNITS.iter().for_each(|it| _ = runtime.has(it.0));
                files.iter().for_each(|file| _ = runtime.unit_of(file.descriptor));
            }
            let _ = sender.send(());
        })?;
        receiver.recv_timeout(UNIT_TIMEOUT).map_err(|_| {
            io::Error::other(
                "a fault has left a Fortran I/O statement unfinished; call MPI before such a statement, and not in its list",
            )
        })
    }
}
