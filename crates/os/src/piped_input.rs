//! A survivor's standard input, if that is a pipe.
//!
//! It has no place that a pass could set. So once a failed pass has read it, it is *withdrawn* until the loop ends,
//! and the process has [what a spare has](crate::missing_input).

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};

use crate::descriptor::{Checked, above_standard};
use crate::exit::{ftrylockfile, funlockfile};
use crate::fortran_units::Units;
use crate::missing_input;
use crate::open_files::{borrow, check};
use crate::tripwire::ReadArea;

pub(crate) const ADVICE: &str = "a recovery cannot bring back what a pass has read from standard input, so read that before the loop, or from a file";

unsafe extern "C" {
    /// A program may make `stdin` point elsewhere.
    static mut _IO_2_1_stdin_: ReadArea;
}

fn stdin() -> *mut ReadArea {
    &raw mut _IO_2_1_stdin_
}

/// All that a read could change. So can the writer, which is why a change alone fails nothing.
#[derive(PartialEq, Eq)]
pub(crate) struct Gauge {
    inode: u64,
    waiting_bytes: u64,
    is_closed: bool,
    buffer: ReadArea,
}

impl Gauge {
    /// `None` unless standard input is a pipe or a socket.
    pub fn read() -> Option<Self> {
        let input = borrow(libc::STDIN_FILENO);
        let facts = fstat(input).ok()?;
        matches!(FileType::from_raw_mode(facts.st_mode), FileType::Fifo | FileType::Socket).then_some(())?;
        let mut events = [PollFd::from_borrowed_fd(input, PollFlags::RDHUP)];
        Some(Self {
            inode: facts.st_ino,
            is_closed: poll(&mut events, Some(&Timespec::default())) == Ok(1),
            waiting_bytes: rustix::io::ioctl_fionread(input).ok()?,
            // SAFETY: glibc never frees it. A thread that waits for input would hold its lock for good.
            buffer: unsafe { stdin().read_volatile() },
        })
    }

    pub fn has_moved(&self) -> bool {
        let was_used_up = self.is_closed && self.waiting_bytes == 0 && self.buffer.next == self.buffer.end;
        !was_used_up && Self::read().is_some_and(|now| now.inode == self.inode && now != *self)
    }
}

pub(crate) struct Withdrawn {
    pipe: Checked,
    stand_in: Checked,
    /// What C had buffered.
    buffer: Option<ReadArea>,
}

impl Withdrawn {
    pub fn new() -> io::Result<Self> {
        let pipe = Checked::new(above_standard(|| borrow(libc::STDIN_FILENO).try_clone_to_owned())?);
        let stand_in = above_standard(missing_input::create)?;
        make_input(stand_in.as_fd())?;
        let mut buffer = None;
        with_buffer(|area| {
            buffer = Some(*area);
            area.next = area.end;
            // SAFETY: it is the start of the stream. A read would stop at the flag for the end of the file.
            unsafe { libc::clearerr(stdin().cast()) };
        });
        if let Some(units) = Units::find() {
            units.rewind_input();
        }
        Ok(Self { pipe, stand_in: Checked::new(stand_in.into()), buffer })
    }

    pub fn has_been_read(&self) -> bool {
        !self.stand_in.get().is_ok_and(|file| fstat(file).is_ok_and(|facts| facts.st_atime == 0))
    }

    /// Unless the program has closed or replaced its standard input meanwhile.
    pub fn put_back(&self) -> io::Result<()> {
        if fstat(borrow(libc::STDIN_FILENO)).map(|it| it.st_ino) == Ok(fstat(self.stand_in.get()?)?.st_ino) {
            make_input(self.pipe.get()?.as_fd())?;
            with_buffer(|area| *area = self.buffer.filter(|old| old.end == area.end).unwrap_or(*area));
        }
        Ok(())
    }
}

fn make_input(file: BorrowedFd) -> io::Result<()> {
    // SAFETY: the number stays open, so its owner may still use and close it.
    check(unsafe { libc::dup2(file.as_raw_fd(), libc::STDIN_FILENO) })
}

/// Does nothing while another thread waits for input, since the buffer is then empty.
fn with_buffer(act: impl FnOnce(&mut ReadArea)) {
    // SAFETY: the stream is locked meanwhile.
    unsafe {
        if ftrylockfile(stdin().cast()) == 0 {
            act(&mut *stdin());
            funlockfile(stdin().cast());
        }
    }
}
