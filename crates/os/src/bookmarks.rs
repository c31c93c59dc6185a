//! The places of C's streams and Fortran's units in their files, across a recovery.
//!
//! A pass that reads on without setting its place may expect the start, as a new process has, or the place that it had reached.
//! Nothing tells which, and a wrong guess gives it the wrong records. So the stream is *parked* beyond the end of its file.
//! That is harmless to a pass that sets its place, and any other reads nothing and is found out.

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;

use crate::descriptor::{Checked, above_standard};
use crate::exit::with_streams_of;
use crate::fortran_units::Units;
use crate::open_files::{OpenFile, borrow, check, list};

/// How far beyond the end a stream is parked if only other programs can make its file grow.
const ROOM_TO_GROW_BYTES: i64 = 1 << 30;

unsafe extern "C" {
    fn __fbufsize(stream: *mut libc::FILE) -> usize;
}

/// The place that each stream and unit had reached.
pub struct Bookmarks(Vec<(OpenFile, i64)>);

/// A stream or unit that has been parked.
pub struct Parked {
    file: OpenFile,
    offset: i64,
    /// A copy of the descriptor, which still shows the place once the program has closed its own.
    _witness: Checked<OwnedFd>,
    /// gfortran's runtime usually moves the descriptor only when the unit is next read, which then shows.
    is_descriptor_behind: bool,
}

impl Bookmarks {
    /// Notes them.
    pub fn take() -> io::Result<Self> {
        let files = list(OsStr::new(""))?.into_iter();
        Ok(Self(files.filter_map(|file| tell(&file).map(|offset| (file, offset))).collect()))
    }

    /// Parks those that have been read since, and not written. See [`sync_all`](crate::open_files::sync_all) for `spared`.
    pub fn park_moved(&self, spared: &OsStr) -> io::Result<Vec<Parked>> {
        let has_only_read = |file: &OpenFile| {
            let Some((old, start)) = self.0.iter().find(|(old, _)| is_same(old, file)) else { return false };
            let Some(offset) = tell(file) else { return false };
            let may_be_output =
                offset == file.bytes || (old.bytes, old.changed_at) != (file.bytes, file.changed_at);
            // SAFETY: the stream is lent. One with no buffer is C++'s, whose reads would leave no trace.
            let is_foreign = ask_stream(file, |stream| unsafe { __fbufsize(stream) }) == Some(0);
            !is_foreign && offset != *start && !(may_be_output && file.is_writable())
        };
        list(spared)?.into_iter().filter(has_only_read).filter_map(|file| park(file).transpose()).collect()
    }
}

impl Parked {
    /// What the program must do about it.
    pub fn advice(&self) -> String {
        format!(
            "a recovery forgets the place in {}, so every pass must rewind it or seek",
            self.file.path.display()
        )
    }

    /// Fails if the program has tried to read one of `all` where it was parked, or has closed it there.
    pub fn check_unread(all: &[Self], spared: &OsStr) -> io::Result<()> {
        let files = if all.is_empty() { Vec::new() } else { list(spared)? };
        match all.iter().find(|parked| parked.may_have_been_read(&files)) {
            Some(parked) => Err(io::Error::other(format!(
                "a read has found nothing, or may have before a close: {}",
                parked.advice()
            ))),
            None => Ok(()),
        }
    }

    fn may_have_been_read(&self, files: &[OpenFile]) -> bool {
        if !files.iter().any(|file| is_same(file, &self.file)) {
            // A program that has opened the file again has chosen its start.
            return files
                .iter()
                .filter(|file| file.inode == self.file.inode)
                .all(|file| file.bytes < self.offset && !is_descriptor_before(file, self.offset));
        }
        // SAFETY: the stream is lent.
        let has_tried = ask_stream(&self.file, |stream| unsafe { libc::feof(stream) != 0 })
            .unwrap_or_else(|| self.is_descriptor_behind && !is_descriptor_before(&self.file, self.offset));
        has_tried && tell(&self.file).is_some_and(|offset| offset >= self.offset)
    }
}

/// `None` for a unit with direct access, which needs no place.
fn park(file: OpenFile) -> io::Result<Option<Parked>> {
    let offset = file.bytes + if file.is_writable() { 1 } else { ROOM_TO_GROW_BYTES };
    with_streams_of(file.descriptor, |stream, _| {
        // SAFETY: the stream is lent.
        check(unsafe { libc::fseeko(stream, offset, libc::SEEK_SET) })
    })?;
    if let Some(units) = Units::find() {
        units.seek(&file, offset)?;
    }
    let is_descriptor_behind = is_descriptor_before(&file, offset);
    let witness = Checked::keeping_locks(above_standard(|| borrow(file.descriptor).try_clone_to_owned())?);
    Ok((tell(&file) == Some(offset)).then_some(Parked {
        file,
        offset,
        _witness: witness,
        is_descriptor_behind,
    }))
}

/// The name does not count, since a file may be renamed while it is open.
fn is_same(one: &OpenFile, other: &OpenFile) -> bool {
    (one.descriptor, one.inode) == (other.descriptor, other.inode)
}

fn is_descriptor_before(file: &OpenFile, offset: i64) -> bool {
    rustix::fs::tell(borrow(file.descriptor)).is_ok_and(|reached| reached < offset as u64)
}

fn tell(file: &OpenFile) -> Option<i64> {
    // SAFETY: the stream is lent.
    let of_stream = ask_stream(file, |stream| unsafe { libc::ftello(stream) });
    of_stream.or_else(|| Units::find()?.tell(file)).filter(|&offset| offset >= 0)
}

fn ask_stream<T>(file: &OpenFile, ask: impl Fn(*mut libc::FILE) -> T) -> Option<T> {
    let mut answer = None;
    let note = |stream, _| {
        answer = Some(ask(stream));
        Ok(())
    };
    with_streams_of(file.descriptor, note).ok().and(answer)
}
