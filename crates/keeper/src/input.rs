//! A model's standard input, which each pass must find as the first one did.
//!
//! A file is put back to its first position, and must not have changed. A spare opens the same file, or else gets a copy.
//! A terminal is left alone. A pipe is *fed* to the model, one line at a time
//! and only into an empty pipe. So no runtime's buffer holds a line that the program has not asked for, and the keeper knows
//! what was taken. It takes no more than that from the real pipe.
//!
//! A later pass gets again what the first read as it set itself up. No checkpoint says which of the lines after those its
//! steps had read. Where that is in doubt, the pipe gets a *tripwire*: one byte, whose reading fails the job.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::atomic::Ordering::Relaxed;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, MemfdFlags, SeekFrom, fstat, memfd_create, seek};
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, tee};
use rustix::stdio::stdin;
use serde::{Deserialize, Serialize};
use shoal::link::page::{Word, word};
use shoal::link::{INPUT_HEAD_BYTES, Reading};
use shoal_program::beginning;
use shoal_program::files::inputs::Sight;

use crate::limits::{PAGE_BYTES, PEEK_BYTES, SHARED_INPUT_BYTES};
use crate::{Error, Result};

const READ_IN_STEPS: &str = "a recovery cannot bring back what the steps have read from standard input, so read that before the first protect, or from a file";
const LOST_WITH_RANK: &str = "the spare that is now rank 0 has read standard input beyond what was known when the job started; give each process its own, as by `sh -c 'exec ./model < input'`";
const OUT_OF_REACH: &str = "the spare that is now rank 0 cannot open the file that was that rank's standard input, which is too long to be copied; put it where all nodes see it";
const READ_TOO_EARLY: &str = "the program reads standard input before its keeper takes over, which starts it again; call MPIX_Enter_keeper first in main, or in Python first import shoal_checkpoint, or with restarts mpi4py.MPI";
const CHANGED: &str =
    "the file on standard input has changed since the job began, so a new pass would run another experiment";

/// As much of an input as a spare can be given.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recording {
    bytes: Vec<u8>,
    /// Whether more may have followed.
    is_cut_short: bool,
    /// For a file.
    origin: Option<Origin>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    path: Vec<u8>,
    /// Where the first pass has begun to read.
    start: u64,
    sight: Sight,
}

/// Nothing is known yet.
impl Default for Recording {
    fn default() -> Self {
        Self { bytes: Vec::new(), is_cut_short: true, origin: None }
    }
}

pub enum Input {
    /// The keeper's own descriptor, of a terminal or a device.
    Inherited,
    File(File, Origin),
    Fed(Feeder),
    /// No pass can be given it, for this reason.
    Lost(&'static str),
}

fn kind() -> FileType {
    fstat(stdin()).map_or(FileType::Unknown, |it| FileType::from_raw_mode(it.st_mode))
}

impl Input {
    /// If the program `has_begun`, it has had the chance to read it.
    pub fn own(has_begun: bool) -> io::Result<Self> {
        match kind() {
            FileType::Fifo | FileType::Socket => {
                let mut feeder = Feeder { beyond: Beyond::Source, is_late: has_begun, ..Feeder::default() };
                feeder.peek()?;
                Ok(Self::Fed(feeder))
            }
            FileType::RegularFile if beginning::input_position() > 0 && !beginning::is_known() => {
                Ok(Self::Lost(READ_TOO_EARLY))
            }
            FileType::RegularFile => {
                Self::of_file(stdin().try_clone_to_owned()?.into(), beginning::input_position())
            }
            _ => Ok(Self::Inherited),
        }
    }

    fn of_file(file: File, start: u64) -> io::Result<Self> {
        let Some(mut sight) = Sight::of(&file) else { return Ok(Self::Inherited) };
        sight.may_grow = true;
        let path = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        Ok(Self::File(file, Origin { path: path.into_os_string().into_vec(), start, sight }))
    }

    /// For the spare that is now rank 0.
    pub fn become_lost_ranks(
        &mut self,
        Recording { bytes, is_cut_short, origin }: Recording,
    ) -> io::Result<()> {
        let reopen = |origin: &Origin| {
            let path =
                Some(PathBuf::from(OsString::from_vec(origin.path.clone()))).filter(|it| it.is_file())?;
            File::open(path).ok().filter(|file| origin.sight.holds_for(file, false))
        };
        *self = match (origin.as_ref().and_then(reopen), origin) {
            (Some(file), Some(origin)) => Self::of_file(file, origin.start)?,
            // A wrapper has given the spare its own.
            _ if is_cut_short && matches!(self, Self::File(file, _) if file.metadata()?.len() > 0) => {
                return Ok(());
            }
            (_, Some(_)) if is_cut_short => Self::Lost(OUT_OF_REACH),
            (_, Some(_)) => {
                let mut file = File::from(memfd_create("shoal-input", MemfdFlags::CLOEXEC)?);
                file.write_all(&bytes)?;
                Self::of_file(file, 0)?
            }
            (_, None) => {
                let beyond = if is_cut_short { Beyond::Unknown(LOST_WITH_RANK) } else { Beyond::End };
                Self::Fed(Feeder { bytes, beyond, is_inherited: true, ..Feeder::default() })
            }
        };
        Ok(())
    }

    pub fn record(&mut self) -> io::Result<Recording> {
        let (mut bytes, is_cut_short, origin) = match self {
            Self::Fed(feeder) => {
                feeder.peek()?;
                (feeder.bytes.clone(), feeder.beyond != Beyond::End, None)
            }
            Self::File(file, origin) => (read_start(file, origin.start)?, false, Some(origin.clone())),
            Self::Inherited | Self::Lost(_) => (Vec::new(), io::IsTerminal::is_terminal(&io::stdin()), None),
        };
        let is_too_long = bytes.len() > SHARED_INPUT_BYTES;
        bytes.truncate(SHARED_INPUT_BYTES);
        Ok(Recording { bytes, is_cut_short: is_cut_short || is_too_long, origin })
    }

    /// What the next model gets.
    pub fn begin_pass(&mut self) -> Result<Stdio> {
        match self {
            Self::Inherited => Ok(Stdio::inherit()),
            Self::File(file, origin) if origin.sight.holds_for(file, true) => {
                seek(&file, SeekFrom::Start(origin.start)).map_err(io::Error::from)?;
                Ok(file.try_clone()?.into())
            }
            Self::File(..) => Err(Error::Final(CHANGED.into())),
            Self::Fed(feeder) => Ok(feeder.begin_pass()?.into()),
            Self::Lost(why) => Err(Error::Final(why.to_string())),
        }
    }

    /// Why a new pass might not get what it needs, on this keeper or, if the rank `is_leaving`, on a spare.
    pub fn objection(&mut self, is_leaving: bool) -> Option<&'static str> {
        match self {
            Self::File(file, origin) => (!origin.sight.holds_for(file, true)).then_some(CHANGED),
            Self::Fed(feeder) => {
                let _ = feeder.note_reading();
                let is_in_doubt = feeder.read_by_steps.is_some() && (is_leaving || !feeder.is_idle());
                is_in_doubt.then_some(READ_IN_STEPS)
            }
            Self::Inherited | Self::Lost(_) => None,
        }
    }

    pub fn feeder(&mut self) -> Option<&mut Feeder> {
        if let Self::Fed(feeder) = self { Some(feeder) } else { None }
    }
}

/// One byte more than can be shared, at most.
fn read_start(file: &File, position: u64) -> io::Result<Vec<u8>> {
    let length = file.metadata()?.len().saturating_sub(position).min(SHARED_INPUT_BYTES as u64 + 1);
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, position).map(|()| bytes)
}

/// What comes after the bytes that a feeder has.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Beyond {
    /// Whatever the real pipe brings.
    Source,
    #[default]
    End,
    /// Nobody knows, for this reason.
    Unknown(&'static str),
}

#[derive(Default)]
pub struct Feeder {
    /// All that has been seen of the input.
    bytes: Vec<u8>,
    beyond: Beyond,
    /// How many of them some pass has taken. The others are still in the real pipe.
    taken: usize,
    /// Whether they are a lost rank's, of whose steps nothing is known.
    is_inherited: bool,
    /// Whether the program had begun when this keeper took over. What it may have read by then is gone.
    is_late: bool,
    /// How many of them a set-up had taken before any step read.
    taken_by_setup: usize,
    /// The count of commits when the steps first read, and when they last did.
    read_by_steps: Option<(u64, u64)>,
    pipe: Option<Pipe>,
}

/// The pipe of one pass.
struct Pipe {
    reader: PipeReader,
    /// `None` once the model has been given the end.
    writer: Option<PipeWriter>,
    /// How far into the bytes it has been filled.
    fed: usize,
    is_in_steps: bool,
    /// Why nothing more can be fed.
    obstacle: Option<&'static str>,
    has_tripwire: bool,
}

impl Feeder {
    /// One that has nothing to give, for this reason.
    pub fn tripwire(why: &'static str) -> Self {
        Self { beyond: Beyond::Unknown(why), ..Self::default() }
    }

    pub fn begin_pass(&mut self) -> io::Result<PipeReader> {
        let (reader, writer) = io::pipe()?;
        fcntl_setpipe_size(&writer, PAGE_BYTES)?;
        let theirs = reader.try_clone()?;
        self.pipe = Some(Pipe {
            reader,
            writer: Some(writer),
            fed: 0,
            is_in_steps: false,
            obstacle: self.is_late.then_some(READ_TOO_EARLY),
            has_tripwire: false,
        });
        Ok(theirs)
    }

    /// Sees what the real pipe has, and leaves it there.
    fn peek(&mut self) -> io::Result<()> {
        if self.beyond != Beyond::Source {
            return Ok(());
        }
        let mut source = [PollFd::from_borrowed_fd(stdin(), PollFlags::RDHUP)];
        let has_no_writer = poll(&mut source, Some(&Timespec::default())) == Ok(1);
        let mut ahead = vec![0; PEEK_BYTES];
        let peeked = if kind() == FileType::Socket {
            recv(stdin(), &mut ahead[..], RecvFlags::PEEK | RecvFlags::DONTWAIT).map(|(length, _)| length)
        } else {
            let (reader, writer) = io::pipe()?;
            let length = tee(stdin(), writer, PEEK_BYTES, SpliceFlags::NONBLOCK);
            length.and_then(|_| rustix::io::read(reader, &mut ahead[..]))
        };
        let length = if peeked == Err(Errno::AGAIN) { 0 } else { peeked.unwrap_or(0) };
        self.bytes.truncate(self.taken);
        self.bytes.extend(&ahead[..length]);
        if has_no_writer && ioctl_fionread(stdin()).unwrap_or(0) <= length as u64 {
            self.beyond = Beyond::End;
        }
        Ok(())
    }

    /// Notes how far the model has read, and takes as much from the real pipe. Returns that position.
    pub fn note_reading(&mut self) -> io::Result<usize> {
        let Some(pipe) = &self.pipe else { return Ok(0) };
        let waiting = if pipe.has_tripwire { 0 } else { ioctl_fionread(&pipe.reader)? as usize };
        let position = pipe.fed - waiting;
        if position > self.taken {
            if pipe.is_in_steps {
                let commits = word(Word::Commits).load(Relaxed);
                self.read_by_steps = Some((self.read_by_steps.map_or(commits, |(first, _)| first), commits));
            }
            // Another reader of the real pipe may have been quicker.
            let length = (position - self.taken).min(ioctl_fionread(stdin()).unwrap_or(0) as usize);
            if !self.is_inherited && length > 0 {
                rustix::io::read(stdin(), &mut vec![0; length][..])?;
            }
            self.taken = position;
        }
        Ok(position)
    }

    /// What to sleep on before [`feed`](Self::feed).
    pub fn interest(&self) -> Option<(BorrowedFd<'_>, PollFlags)> {
        let pipe = self.pipe.as_ref()?;
        let is_starved = pipe.fed == self.bytes.len()
            && self.taken == pipe.fed
            && self.beyond == Beyond::Source
            && pipe.obstacle.is_none();
        let writer = pipe.writer.as_ref()?.as_fd();
        Some(if is_starved { (stdin(), PollFlags::IN) } else { (writer, PollFlags::OUT) })
    }

    /// Gives the model its next line, if it has taken the last. It fails if the model has read the tripwire.
    pub fn feed(&mut self) -> Result {
        if self.note_reading()? == self.bytes.len() {
            self.peek()?;
        }
        let Some(pipe) = self.pipe.as_mut().filter(|it| ioctl_fionread(&it.reader) == Ok(0)) else {
            return Ok(());
        };
        let (Some(writer), rest) = (&mut pipe.writer, &self.bytes[pipe.fed..]) else { return Ok(()) };
        if let (Beyond::Unknown(why), []) = (self.beyond, rest) {
            pipe.obstacle.get_or_insert(why);
        }
        let page = &rest[..rest.len().min(PAGE_BYTES)];
        match (pipe.obstacle, page.split_inclusive(|&byte| byte == b'\n').next()) {
            (Some(why), _) if pipe.has_tripwire => return Err(Error::Final(why.into())),
            (Some(_), _) => pipe.has_tripwire = writer.write(b" ")? == 1,
            (None, Some(line)) => pipe.fed += writer.write(line)?,
            (None, None) if self.beyond == Beyond::End => pipe.writer = None,
            (None, None) => {}
        }
        Ok(())
    }

    /// For a model that has come as far as this keeper's process had. It waits meanwhile.
    pub fn reach_keeper(&mut self) -> Result {
        let Some(pipe) = self.pipe.as_mut().filter(|it| it.obstacle == Some(READ_TOO_EARLY)) else {
            return Ok(());
        };
        if pipe.has_tripwire && ioctl_fionread(&pipe.reader) == Ok(0) {
            return Err(Error::Final(READ_TOO_EARLY.into()));
        }
        Ok(self.go_on_from(0, None)?)
    }

    /// How far the model has read, if its steps have.
    pub fn reading(&mut self) -> io::Result<Option<Reading>> {
        let position = self.note_reading()?;
        let head = self.bytes[..position.min(INPUT_HEAD_BYTES)].to_vec();
        let reading = Reading { head, position: position as u64, is_exact: true };
        Ok((self.read_by_steps.is_some() && position > self.taken_by_setup).then_some(reading))
    }

    /// Reads before the first commit may be part of each pass. Two commits after the last read show that the checkpoint is later.
    fn is_idle(&self) -> bool {
        let is_idle = |(first, last)| first > 0 && word(Word::Commits).load(Relaxed) >= last + 2;
        !self.is_inherited && self.read_by_steps.is_some_and(is_idle)
    }

    /// The model waits meanwhile. If it goes on from a checkpoint, the lines that its steps have read are not for it.
    pub fn end_setup(&mut self, is_from_checkpoint: bool) -> Result {
        let position = self.note_reading()?;
        let has_read_steps_lines = if self.is_inherited {
            (1..=position as u64).contains(&word(Word::CommittedUnreadInput).load(Relaxed))
        } else {
            self.read_by_steps.is_some() && position > self.taken_by_setup
        };
        if is_from_checkpoint && has_read_steps_lines {
            // The checkpoint may already hold what those lines did.
            return Err(Error::Final(READ_IN_STEPS.into()));
        }
        if self.read_by_steps.is_none() {
            self.taken_by_setup = self.taken;
        }
        word(Word::OwnUnreadInput).store(self.taken_by_setup as u64 + 1, Relaxed);
        let is_over = position == self.bytes.len() && self.beyond == Beyond::End;
        let Some(pipe) = &mut self.pipe else { return Ok(()) };
        pipe.is_in_steps = true;
        if !is_from_checkpoint || is_over || !self.is_inherited && position >= self.taken {
            return Ok(());
        }
        Ok(self.go_on_from(self.taken, (!self.is_idle()).then_some(READ_IN_STEPS))?)
    }

    /// After the loop, the model reads on where the last pass that could read has stopped.
    pub fn end_loop(&mut self) -> io::Result<()> {
        let is_held_up = self.pipe.as_ref().is_some_and(|it| it.obstacle == Some(READ_IN_STEPS));
        if is_held_up && !self.is_inherited { self.go_on_from(self.taken, None) } else { Ok(()) }
    }

    fn go_on_from(&mut self, position: usize, obstacle: Option<&'static str>) -> io::Result<()> {
        let Some(pipe) = &mut self.pipe else { return Ok(()) };
        let waiting = ioctl_fionread(&pipe.reader)?;
        pipe.reader.read_exact(&mut vec![0; waiting as usize])?;
        (pipe.fed, pipe.obstacle, pipe.has_tripwire) = (position, obstacle, false);
        Ok(())
    }
}
