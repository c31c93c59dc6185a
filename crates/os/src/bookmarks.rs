//! The places of C's streams and Fortran's units in their files, across a recovery.
//!
//! A pass that reads on without setting its place may expect the start, as a new process has, or the place that it had reached.
//! Nothing tells which, and a wrong guess gives it the wrong records. So the stream is *parked* beyond the end of its file.
//! That is harmless to a pass that sets its place, and any other reads nothing and is found out.
//! One that may be written next must stay where it is. If that is a sequential unit, it is still [watched](crate::unit_watch).

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Mutex, MutexGuard};

use crate::descriptor::{Checked, above_standard};
use crate::exit::with_streams_of;
use crate::fortran_units::Units;
use crate::open_files::{OpenFile, borrow, check, list_regular};
use crate::piped_input::{self, PipedInput};
use crate::tripwire::Tripwire;
use crate::unit_watch::UnitWatch;

/// How far beyond the end a stream is parked if only other programs can make its file grow.
const ROOM_TO_GROW_BYTES: i64 = 1 << 30;

unsafe extern "C" {
    fn __fbufsize(stream: *mut libc::FILE) -> usize;
}

/// The streams and units from before the loop.
pub struct Bookmarks {
    /// The place that each had reached then.
    starts: Vec<(OpenFile, i64)>,
    parked: Vec<Parked>,
    watched: Vec<(OpenFile, &'static UnitWatch)>,
    piped_input: Option<Mutex<PipedInput>>,
}

struct Parked {
    file: OpenFile,
    offset: i64,
    /// Where the passes had left it.
    former_offset: i64,
    /// A copy of the descriptor, which still shows the place once the program has closed its own.
    _witness: Checked<OwnedFd>,
    /// gfortran's runtime usually moves the descriptor only when the unit is next used, which then shows.
    is_descriptor_behind: bool,
    tripwire: Option<Tripwire>,
    /// Its watch tells whether it has been read.
    is_watched: bool,
}

fn list(spared: &OsStr) -> io::Result<Vec<OpenFile>> {
    let mut files = list_regular(spared)?;
    files.retain(|file| !matches!(file.descriptor, libc::STDOUT_FILENO | libc::STDERR_FILENO));
    Ok(files)
}

impl Bookmarks {
    /// Notes them.
    pub fn take() -> io::Result<Self> {
        let files = list(OsStr::new(""))?.into_iter();
        let starts = files.filter_map(|file| tell(&file).map(|offset| (file, offset))).collect();
        Ok(Self {
            starts,
            parked: Vec::new(),
            watched: Vec::new(),
            piped_input: PipedInput::find().map(Mutex::new),
        })
    }

    fn piped_input(&self) -> Option<MutexGuard<'_, PipedInput>> {
        self.piped_input.as_ref().map(|input| input.lock().expect("nothing panics under it"))
    }

    /// For a pass that goes on from `checkpoint`. Parks those that have been read in the loop, and not written.
    /// See [`sync_all`](crate::files::sync_all) for `spared`.
    pub fn park_moved(&mut self, checkpoint: u64, spared: &OsStr) -> io::Result<()> {
        let files = list(spared)?;
        // The program may have kept what a failed pass has read from no known place.
        self.parked.retain(|parked| parked.is_tripped() || parked.is_in_place(&files));
        self.watched.retain(|(_, watch)| watch.is_unused() || watch.is_tripped());
        for file in files {
            let Some((offset, may_be_output)) = self.place_if_moved(&file) else { continue };
            let gap_bytes = if file.is_writable() { 1 } else { ROOM_TO_GROW_BYTES };
            let parked = if may_be_output { None } else { Parked::new(file.clone(), offset, gap_bytes)? };
            // With stream access, a `POS=` that names the unit's own place looks like none.
            let watch = Units::find()
                .and_then(|units| units.unit_of(&file))
                .filter(|&(runtime, unit)| parked.is_some() || runtime.is_sequential(unit))
                .filter(|_| ask_stream(&file, drop).is_none())
                .and_then(|(runtime, unit)| UnitWatch::set(runtime, unit));
            self.parked.extend(parked.map(|parked| Parked { is_watched: watch.is_some(), ..parked }));
            self.watched.extend(watch.map(|watch| (file, watch)));
        }
        self.piped_input().map_or(Ok(()), |mut input| input.go_back_to(checkpoint))
    }

    /// Also says whether it may be output. `None` for one that an earlier recovery has seen to.
    fn place_if_moved(&self, file: &OpenFile) -> Option<(i64, bool)> {
        let (old, start) = self.starts.iter().find(|(old, _)| is_same(old, file))?;
        let offset = tell_if_watchable(file)?;
        let is_written = (old.bytes, old.changed_at) != (file.bytes, file.changed_at);
        // One that stands at its end may be about to be written, and parking would then damage its file.
        let may_be_output = (is_written || offset == file.bytes) && file.is_writable();
        let mut seen = self.parked.iter().map(|it| &it.file).chain(self.watched.iter().map(|it| &it.0));
        (offset != *start && !seen.any(|other| is_same(other, file))).then_some((offset, may_be_output))
    }

    /// For a pass that is about to commit `checkpoint`, and has passed [`check_unread`](Self::check_unread).
    pub fn note_commit(&self, checkpoint: u64) -> io::Result<()> {
        self.piped_input().map_or(Ok(()), |mut input| input.note_commit(checkpoint))
    }

    /// What the program must do about one that is parked.
    pub fn advice(&self) -> Option<String> {
        self.parked.first().map(|parked| advice(&parked.file))
    }

    /// Fails if the program has tried to read one where it was parked, or has closed one there that could not show that.
    pub fn check_unread(&self, spared: &OsStr) -> io::Result<()> {
        if let Some((file, _)) = self.watched.iter().find(|(_, watch)| watch.is_tripped()) {
            return Err(io::Error::other(format!(
                "a read has found nothing, or a doubtful record: {}",
                advice(file)
            )));
        }
        let files = if self.parked.is_empty() { Vec::new() } else { list(spared)? };
        let complaint = match self.parked.iter().find(|parked| parked.may_have_been_read(&files)) {
            Some(parked) if parked.is_tripped() => format!(": {}", advice(&parked.file)),
            Some(parked) => format!(", or may have before a close: {}", advice(&parked.file)),
            None if self.piped_input().is_some_and(|input| input.has_missed_a_read()) => {
                format!(": {}", piped_input::ADVICE)
            }
            None => return Ok(()),
        };
        Err(io::Error::other(format!("a read has found nothing{complaint}")))
    }

    /// For the end of the loop, after which the program may read on from where the passes had got to.
    pub fn put_back(&self) -> io::Result<()> {
        let files = if self.parked.is_empty() { Vec::new() } else { list(OsStr::new(""))? };
        let mut unused = self.parked.iter().filter(|parked| parked.is_in_place(&files));
        unused.try_for_each(|parked| seek(&parked.file, parked.former_offset))?;
        self.piped_input().map_or(Ok(()), |mut input| input.put_back())
    }
}

impl Parked {
    /// `None` for a unit with direct access, which needs no place.
    fn new(file: OpenFile, former_offset: i64, gap_bytes: i64) -> io::Result<Option<Self>> {
        let beyond = file.bytes + gap_bytes;
        seek(&file, beyond)?;
        let is_descriptor_behind = is_descriptor_before(&file, beyond);
        let witness =
            Checked::keeping_locks(above_standard(|| borrow(file.descriptor).try_clone_to_owned())?);
        if tell(&file) != Some(beyond) {
            return Ok(None);
        }
        // SAFETY: the stream is lent.
        let tripwire = ask_stream(&file, |stream| unsafe { Tripwire::set(stream) }).flatten();
        // The tripwire's byte counts as one that has yet to be read.
        let offset = beyond - i64::from(tripwire.is_some());
        Ok(Some(Self {
            file,
            offset,
            former_offset,
            _witness: witness,
            is_descriptor_behind,
            tripwire,
            is_watched: false,
        }))
    }

    fn is_tripped(&self) -> bool {
        self.tripwire.as_ref().is_some_and(Tripwire::is_tripped)
    }

    fn is_in_place(&self, files: &[OpenFile]) -> bool {
        files.iter().any(|file| is_same(file, &self.file) && file.bytes < self.offset)
            && tell(&self.file) == Some(self.offset)
    }

    fn may_have_been_read(&self, files: &[OpenFile]) -> bool {
        if self.is_tripped() || self.is_watched {
            return !self.is_watched;
        }
        let Some(file) = files.iter().find(|file| is_same(file, &self.file)) else {
            // A program that has opened the file again has chosen its start.
            let mut copies = files.iter().filter(|file| file.inode == self.file.inode);
            return self.tripwire.is_none()
                && copies.all(|file| file.bytes < self.offset && !is_descriptor_before(file, self.offset));
        };
        let has_tried = has_met_end(file).unwrap_or_else(|| {
            self.is_descriptor_behind && !is_descriptor_before(file, self.offset) && !self.has_grown_whole()
        });
        has_tried && tell(file).is_some_and(|offset| offset >= self.offset)
    }

    /// A write where it is parked would have left a hole.
    fn has_grown_whole(&self) -> bool {
        let mut first_new = [0];
        rustix::io::pread(borrow(self.file.descriptor), &mut first_new, self.file.bytes as u64).is_ok()
            && first_new != [0]
            && self.offset == self.file.bytes + 1
    }
}

fn advice(file: &OpenFile) -> String {
    format!("a recovery forgets the place in {}, so every pass must rewind it or seek", file.path.display())
}

fn seek(file: &OpenFile, offset: i64) -> io::Result<()> {
    // SAFETY: the stream is lent.
    ask_stream(file, |stream| check(unsafe { libc::fseeko(stream, offset, libc::SEEK_SET) }))
        .unwrap_or_else(|| Units::find().map_or(Ok(()), |units| units.seek(file, offset)))
}

/// The name does not count, since a file may be renamed while it is open.
fn is_same(one: &OpenFile, other: &OpenFile) -> bool {
    (one.descriptor, one.inode) == (other.descriptor, other.inode)
}

fn is_descriptor_before(file: &OpenFile, offset: i64) -> bool {
    rustix::fs::tell(borrow(file.descriptor)).is_ok_and(|reached| reached < offset as u64)
}

fn has_met_end(file: &OpenFile) -> Option<bool> {
    // SAFETY: the stream is lent.
    ask_stream(file, |stream| unsafe { libc::feof(stream) != 0 })
}

fn tell(file: &OpenFile) -> Option<i64> {
    tell_if_watchable(file).or_else(|| rustix::fs::tell(borrow(file.descriptor)).ok().map(u64::cast_signed))
}

fn tell_if_watchable(file: &OpenFile) -> Option<i64> {
    // SAFETY: the stream is lent.
    let of_stream = ask_stream(file, |stream| unsafe { libc::ftello(stream) });
    of_stream.or_else(|| Units::find()?.tell(file)).filter(|&offset| offset >= 0)
}

/// A stream with no buffer does not count. It has never been used, or is C++'s, whose reads would leave no trace.
fn ask_stream<T>(file: &OpenFile, ask: impl Fn(*mut libc::FILE) -> T) -> Option<T> {
    let mut answer = None;
    let note = |stream, _| {
        // SAFETY: the stream is lent.
        if unsafe { __fbufsize(stream) } > 0 {
            answer = Some(ask(stream));
        }
        Ok(())
    };
    with_streams_of(file.descriptor, note).ok().and(answer)
}
