//! A model's standard input, which each pass must find as the first one did.
//!
//! A file is put back to its first position, and a terminal is left alone. A pipe is *fed* to the model, one line at a time
//! and only into an empty pipe. So no runtime's buffer holds a line that the program has not asked for, and the keeper knows
//! what was taken. It takes no more than that from the real pipe.
//!
//! A later pass gets again what the first read as it set itself up. No checkpoint says which of the lines after those its
//! steps had read. Where that is in doubt, the pipe gets a *tripwire*: one byte, whose reading fails the job.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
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
use shoal_program::beginning::input_position;

use crate::limits::{PAGE_BYTES, PEEK_BYTES, SHARED_INPUT_BYTES};

const READ_IN_STEPS: &str = "a recovery cannot bring back what the steps have read from standard input, so read that before the first protect, or from a file";
const LOST_WITH_RANK: &str = "the spare that is now rank 0 has read standard input beyond what was known when the job started; give each process its own, as by `sh -c 'exec ./model < input'`";
const READ_TOO_EARLY: &str = "the program may have read standard input before it was started again under its keeper; read it after importing shoal_checkpoint, or from a file";

/// As much of an input as a spare can be given.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recording {
    bytes: Vec<u8>,
    /// Whether more may have followed.
    is_cut_short: bool,
    is_file: bool,
}

/// Nothing is known yet.
impl Default for Recording {
    fn default() -> Self {
        Self { bytes: Vec::new(), is_cut_short: true, is_file: false }
    }
}

pub enum Input {
    /// The keeper's own descriptor.
    Inherited,
    /// A copy of a lost rank's file.
    Copied(File),
    Fed(Feeder),
}

fn kind() -> FileType {
    fstat(stdin()).map_or(FileType::Unknown, |it| FileType::from_raw_mode(it.st_mode))
}

impl Input {
    /// If the keeper `is_late`, the program has had the chance to read it.
    pub fn own(is_late: bool) -> io::Result<Self> {
        if !matches!(kind(), FileType::Fifo | FileType::Socket) {
            return Ok(Self::Inherited);
        }
        let mut feeder = Feeder { beyond: Beyond::Source, ..Feeder::default() };
        feeder.peek()?;
        if is_late && feeder.beyond == Beyond::End && feeder.bytes.is_empty() {
            feeder.beyond = Beyond::Unknown(READ_TOO_EARLY);
        }
        Ok(Self::Fed(feeder))
    }

    /// For the spare that is now rank 0.
    pub fn of_lost_rank(Recording { bytes, is_cut_short, is_file }: Recording) -> io::Result<Self> {
        if is_cut_short && kind() == FileType::RegularFile && fstat(stdin())?.st_size > 0 {
            return Ok(Self::Inherited);
        }
        if is_file && !is_cut_short {
            let mut file = File::from(memfd_create("shoal-input", MemfdFlags::CLOEXEC)?);
            return file.write_all(&bytes).map(|()| Self::Copied(file));
        }
        let beyond = if is_cut_short { Beyond::Unknown(LOST_WITH_RANK) } else { Beyond::End };
        Ok(Self::Fed(Feeder { bytes, beyond, is_inherited: true, ..Feeder::default() }))
    }

    pub fn record(&mut self) -> io::Result<Recording> {
        let (mut bytes, is_cut_short, is_file) = match self {
            Self::Fed(feeder) => {
                feeder.peek()?;
                (feeder.bytes.clone(), feeder.beyond != Beyond::End, false)
            }
            Self::Copied(file) => (read_start(file, 0)?, false, true),
            Self::Inherited if kind() == FileType::RegularFile => {
                (read_start(&stdin().try_clone_to_owned()?.into(), input_position())?, false, true)
            }
            Self::Inherited => (Vec::new(), io::IsTerminal::is_terminal(&io::stdin()), false),
        };
        let is_too_long = bytes.len() > SHARED_INPUT_BYTES;
        bytes.truncate(SHARED_INPUT_BYTES);
        Ok(Recording { bytes, is_cut_short: is_cut_short || is_too_long, is_file })
    }

    /// What the next model gets.
    pub fn begin_pass(&mut self) -> io::Result<Stdio> {
        match self {
            Self::Inherited => {
                let _ = seek(stdin(), SeekFrom::Start(input_position()));
                Ok(Stdio::inherit())
            }
            Self::Copied(file) => {
                seek(&file, SeekFrom::Start(0))?;
                Ok(file.try_clone()?.into())
            }
            Self::Fed(feeder) => feeder.begin_pass(),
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
    fn begin_pass(&mut self) -> io::Result<Stdio> {
        let (reader, writer) = io::pipe()?;
        fcntl_setpipe_size(&writer, PAGE_BYTES)?;
        let theirs = reader.try_clone()?;
        self.pipe = Some(Pipe {
            reader,
            writer: Some(writer),
            fed: 0,
            is_in_steps: false,
            obstacle: None,
            has_tripwire: false,
        });
        Ok(theirs.into())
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
    pub fn feed(&mut self) -> crate::Result {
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
            (Some(why), _) if pipe.has_tripwire => return Err(crate::Error::Final(why.into())),
            (Some(_), _) => pipe.has_tripwire = writer.write(b" ")? == 1,
            (None, Some(line)) => pipe.fed += writer.write(line)?,
            (None, None) if self.beyond == Beyond::End => pipe.writer = None,
            (None, None) => {}
        }
        Ok(())
    }

    /// The model waits meanwhile. If it goes on from a checkpoint, the lines that its steps have read are not for it.
    pub fn end_setup(&mut self, is_from_checkpoint: bool) -> crate::Result {
        let position = self.note_reading()?;
        let has_read_steps_lines = if self.is_inherited {
            (1..=position as u64).contains(&word(Word::CommittedUnreadInput).load(Relaxed))
        } else {
            self.read_by_steps.is_some() && position > self.taken_by_setup
        };
        if is_from_checkpoint && has_read_steps_lines {
            // The checkpoint may already hold what those lines did.
            return Err(crate::Error::Final(READ_IN_STEPS.into()));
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
        // Reads before the first commit may be part of each pass. Two commits after the last read show that the checkpoint is later.
        let is_idle = |(first, last)| first > 0 && word(Word::Commits).load(Relaxed) >= last + 2;
        let is_idle = !self.is_inherited && self.read_by_steps.is_some_and(is_idle);
        Ok(self.go_on_from_taken((!is_idle).then_some(READ_IN_STEPS))?)
    }

    /// After the loop, the model reads on where the last pass that could read has stopped.
    pub fn end_loop(&mut self) -> io::Result<()> {
        let is_held_up = self.pipe.as_ref().is_some_and(|it| it.obstacle == Some(READ_IN_STEPS));
        if is_held_up && !self.is_inherited { self.go_on_from_taken(None) } else { Ok(()) }
    }

    fn go_on_from_taken(&mut self, obstacle: Option<&'static str>) -> io::Result<()> {
        let Some(pipe) = &mut self.pipe else { return Ok(()) };
        let waiting = ioctl_fionread(&pipe.reader)?;
        pipe.reader.read_exact(&mut vec![0; waiting as usize])?;
        (pipe.fed, pipe.obstacle, pipe.has_tripwire) = (self.taken, obstacle, false);
        Ok(())
    }
}
