//! A survivor's standard input, if that is a pipe.
//!
//! It has no place that a pass could set. So once a failed pass has read it, it is *withdrawn* until the loop ends,
//! and the process has [what a spare has](crate::missing_input).
//!
//! But a pipe that has been *idle* since the checkpoint has lost nothing of the steps that are repeated. Only a pass that
//! reads as it sets itself up would miss anything, so that pipe is back at the first commit.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use rustix::fs::{FileType, fstat};

use crate::descriptor::{Checked, above_standard};
use crate::exit::{ftrylockfile, funlockfile};
use crate::fortran_units::Units;
use crate::missing_input;
use crate::open_files::{borrow, check};
use crate::tripwire::ReadArea;

pub(crate) const ADVICE: &str = "a recovery cannot bring back what a pass has read from standard input, so read that before the loop, or from a file";

/// What glibc has as the offset of a pipe.
const NO_OFFSET: i64 = -1;
/// Given this, glibc adds each byte that it reads. `ftell` and `fseek` still fail. A read that finds nothing resets it, and so does
/// `fflush`, with which gfortran begins each `READ` of standard input, even one that its own buffer supplies.
const MARK: i64 = i64::MIN / 2;
const HAS_ENDED: libc::c_int = 0x10;
const HAS_ERROR: libc::c_int = 0x20;

/// More of `struct _IO_FILE`.
#[repr(C)]
struct Stream {
    area: ReadArea,
    write_area_to_lock: [usize; 14],
    offset: i64,
}

unsafe extern "C" {
    /// A program may make `stdin` point elsewhere.
    static mut _IO_2_1_stdin_: Stream;
}

fn stdin() -> *mut Stream {
    &raw mut _IO_2_1_stdin_
}

fn peek() -> Stream {
    // SAFETY: glibc never frees it. A thread that waits for input would hold its lock for good.
    unsafe { stdin().read_volatile() }
}

pub(crate) struct PipedInput {
    /// That of the last commit or recovery.
    gauge: Gauge,
    /// The first checkpoint after it has last moved, if it has.
    idle_since: Option<u64>,
    /// Whether a pass has read it through C's or Fortran's runtime, whose reads all show.
    has_known_reader: bool,
    withdrawn: Option<Withdrawn>,
}

impl PipedInput {
    pub fn find() -> Option<Self> {
        Gauge::read()?;
        Some(Self { gauge: Gauge::reset()?, idle_since: None, has_known_reader: false, withdrawn: None })
    }

    pub fn note_commit(&mut self, checkpoint: u64) -> io::Result<()> {
        if self.withdrawn.as_ref().is_some_and(|it| it.is_idle && !it.has_been_read()) {
            self.put_back()?;
        }
        if let Some(now) = Gauge::read().filter(|now| self.gauge.has_moved_to(now)) {
            self.idle_since = self.idle_since.max(Some(checkpoint));
            self.has_known_reader |= now.offset != self.gauge.offset;
            self.gauge = Gauge::reset().unwrap_or(now);
        }
        Ok(())
    }

    pub fn go_back_to(&mut self, checkpoint: u64) -> io::Result<()> {
        // No checkpoint will ever have what was read since the last.
        self.note_commit(u64::MAX)?;
        if let (None, Some(since)) = (&self.withdrawn, self.idle_since) {
            let is_idle = since <= checkpoint
                && self.has_known_reader
                && self.gauge.is_empty()
                && !self.gauge.is_closed;
            self.withdrawn = Some(Withdrawn::new(is_idle, self.has_known_reader)?);
        }
        Ok(())
    }

    pub fn has_missed_a_read(&self) -> bool {
        self.withdrawn.as_ref().is_some_and(Withdrawn::has_been_read)
    }

    pub fn put_back(&mut self) -> io::Result<()> {
        self.withdrawn.take().map_or(Ok(()), |withdrawn| withdrawn.put_back())
    }
}

impl Drop for PipedInput {
    fn drop(&mut self) {
        with_stream(|stream| stream.offset = stream.offset.max(NO_OFFSET));
    }
}

/// All that a read could change. So can the writer, which is why a change alone fails nothing.
#[derive(PartialEq, Eq)]
struct Gauge {
    inode: u64,
    waiting_bytes: u64,
    is_closed: bool,
    buffer: ReadArea,
    offset: i64,
}

impl Gauge {
    /// `None` unless standard input is a pipe or a socket.
    fn read() -> Option<Self> {
        let input = borrow(libc::STDIN_FILENO);
        let facts = fstat(input).ok()?;
        matches!(FileType::from_raw_mode(facts.st_mode), FileType::Fifo | FileType::Socket).then_some(())?;
        let mut events = [PollFd::from_borrowed_fd(input, PollFlags::RDHUP)];
        Some(Self {
            inode: facts.st_ino,
            is_closed: poll(&mut events, Some(&Timespec::default())) == Ok(1),
            waiting_bytes: rustix::io::ioctl_fionread(input).ok()?,
            buffer: peek().area,
            offset: peek().offset,
        })
    }

    fn reset() -> Option<Self> {
        with_stream(|stream| stream.offset = MARK);
        Self::read()
    }

    fn is_empty(&self) -> bool {
        self.waiting_bytes == 0 && self.buffer.next == self.buffer.end
    }

    fn has_moved_to(&self, now: &Self) -> bool {
        let was_used_up = self.is_closed && self.is_empty();
        !was_used_up && now.inode == self.inode && now != self
    }
}

struct Withdrawn {
    pipe: Checked,
    stand_in: Checked,
    /// What C had buffered.
    buffer: Option<ReadArea>,
    is_idle: bool,
    /// Whether the loss of the [`MARK`] counts as a read.
    is_marked: bool,
}

impl Withdrawn {
    fn new(is_idle: bool, has_known_reader: bool) -> io::Result<Self> {
        let pipe = Checked::new(above_standard(|| borrow(libc::STDIN_FILENO).try_clone_to_owned())?);
        let stand_in = if is_idle {
            unreadable_twin(pipe.get()?.as_fd())?
        } else {
            above_standard(missing_input::create)?.into()
        };
        make_input(stand_in.as_fd())?;
        let mut buffer = None;
        with_stream(|stream| {
            buffer = Some(stream.area);
            (stream.area.next, stream.offset) = (stream.area.end, MARK);
            // A read would stop at the flag for the end of the file.
            stream.area.flags &= !(HAS_ENDED | HAS_ERROR);
        });
        let units = Units::find();
        if let Some(units) = &units {
            units.rewind_input();
        }
        let is_marked = buffer.is_some() && (is_idle || has_known_reader && units.is_some());
        Ok(Self { pipe, stand_in: Checked::new(stand_in), buffer, is_idle, is_marked })
    }

    fn has_been_read(&self) -> bool {
        let is_touched = if self.is_idle {
            peek().area.flags & HAS_ERROR != 0
        } else {
            !self.stand_in.get().is_ok_and(|file| fstat(file).is_ok_and(|facts| facts.st_atime == 0))
        };
        is_touched || self.is_marked && peek().offset != MARK && self.is_in_place().unwrap_or(true)
    }

    /// False if the program has closed or replaced its standard input meanwhile.
    fn is_in_place(&self) -> io::Result<bool> {
        Ok(fstat(borrow(libc::STDIN_FILENO)).map(|it| it.st_ino) == Ok(fstat(self.stand_in.get()?)?.st_ino))
    }

    fn put_back(&self) -> io::Result<()> {
        if self.is_in_place()? {
            make_input(self.pipe.get()?.as_fd())?;
            with_stream(|Stream { area, .. }| {
                *area = self.buffer.filter(|old| old.end == area.end).unwrap_or(*area)
            });
        }
        Ok(())
    }
}

/// `poll` finds it ready just when the pipe is, but a read fails at once, where one of the pipe might wait for ever.
fn unreadable_twin(pipe: BorrowedFd) -> io::Result<OwnedFd> {
    let twin = above_standard(|| epoll::create(epoll::CreateFlags::CLOEXEC))?;
    epoll::add(&twin, pipe, epoll::EventData::new_u64(0), epoll::EventFlags::IN)?;
    Ok(twin)
}

fn make_input(file: BorrowedFd) -> io::Result<()> {
    // SAFETY: the number stays open, so its owner may still use and close it.
    check(unsafe { libc::dup2(file.as_raw_fd(), libc::STDIN_FILENO) })
}

/// Does nothing while another thread waits for input, since the buffer is then empty.
fn with_stream(act: impl FnOnce(&mut Stream)) {
    // SAFETY: the stream is locked meanwhile.
    unsafe {
        if ftrylockfile(stdin().cast()) == 0 {
            act(&mut *stdin());
            funlockfile(stdin().cast());
        }
    }
}
