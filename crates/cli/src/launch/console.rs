//! The job's standard streams.
//!
//! One thread writes all output, in the order in which it was queued, so a reader that stalls holds up
//! nothing else. The queue is bounded because each proxy waits for receipts.

use std::fmt::Display;
use std::io::{self, IsTerminal, PipeWriter};
use std::os::fd::{AsFd, BorrowedFd};
use std::process::Stdio;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use shoal_os::process::{thread_with_stack, with_signals_blocked};
use shoal_plan::Rank;

use super::limits::{FOREGROUND_POLL, READ_BYTES, STACK_BYTES, TICK};
use super::supervisor::Event;
use super::wire::Stream;

static QUEUE: OnceLock<Sender<Item>> = OnceLock::new();
static WRITES: AtomicUsize = AtomicUsize::new(0);

enum Item {
    /// Output from a rank, or else from the launcher.
    Text(Option<Rank>, Stream, Vec<u8>),
    Event(Event),
}

/// What each line of a rank's output begins with.
#[derive(Clone, Copy)]
pub enum Label {
    /// As Hydra writes it.
    Rank,
    /// As Open MPI writes it.
    RankAndStream,
}

impl Label {
    fn apply(self, rank: Rank, stream: Stream, bytes: &[u8], continues_line: bool) -> Vec<u8> {
        let label = match self {
            Self::Rank => format!("[{rank}] "),
            Self::RankAndStream => format!("[1,{rank}]<{}>: ", ["stdout", "stderr"][stream as usize]),
        };
        let parts = bytes.split_inclusive(|&byte| byte == b'\n').flat_map(|line| [label.as_bytes(), line]);
        parts.skip(continues_line.into()).flatten().copied().collect()
    }
}

/// Starts the thread that writes.
pub fn open(events: Sender<Event>, label: Option<Label>) -> io::Result<()> {
    let (queue, items) = mpsc::channel();
    thread_with_stack(STACK_BYTES).spawn(move || write_each(items, &events, label))?;
    QUEUE.get_or_init(|| queue);
    Ok(())
}

/// Forwards a rank's output, and never joins it to another's line.
pub fn forward(rank: Rank, stream: Stream, bytes: Vec<u8>) {
    enqueue(Item::Text(Some(rank), stream, bytes));
}

/// Prints a line of the launcher's own.
pub fn say(text: impl Display) {
    enqueue(Item::Text(None, Stream::Errors, format!("shoal: {text}\n").into()));
}

/// Gives the supervisor `event` once all that is queued now has been written, or has failed to be.
pub fn when_written(event: Event) {
    enqueue(Item::Event(event));
}

/// A number that changes while output is being read.
pub fn progress() -> usize {
    WRITES.load(Relaxed)
}

fn enqueue(item: Item) {
    let _ = QUEUE.get().expect("the console is opened before a job starts").send(item);
}

fn write_each(items: Receiver<Item>, events: &Sender<Event>, label: Option<Label>) {
    // For each stream, the rank that has left it in the middle of a line.
    let mut unfinished = [None; 2];
    let mut has_failed = false;
    for item in items {
        let event = match item {
            Item::Text(author, stream, mut bytes) => {
                if let (Some(label), Some(rank)) = (label, author) {
                    bytes = label.apply(rank, stream, &bytes, unfinished[stream as usize] == author);
                }
                let outcome = write(author, stream, &bytes, &mut unfinished[stream as usize]);
                // If a line of the launcher's own is lost, there is nowhere left to report that.
                let error = outcome.err().filter(|_| author.is_some());
                if error.is_some() && !std::mem::replace(&mut has_failed, true) {
                    thread::sleep(TICK); // If a signal has killed the reader, the supervisor should hear of that first.
                }
                error.map(Event::Unwritable)
            }
            Item::Event(event) => Some(event),
        };
        if let Some(event) = event {
            let _ = events.send(event);
        }
    }
}

fn write(
    author: Option<Rank>,
    stream: Stream,
    bytes: &[u8],
    unfinished: &mut Option<Rank>,
) -> io::Result<()> {
    let (output, errors) = (io::stdout(), io::stderr());
    let file = [output.as_fd(), errors.as_fd()][stream as usize];
    if unfinished.is_some() && *unfinished != author {
        write_all(file, b"\n")?;
    }
    *unfinished = author.filter(|_| !bytes.ends_with(b"\n"));
    write_all(file, bytes)?;
    WRITES.fetch_add(1, Relaxed);
    Ok(())
}

/// Waits for a slow reader, even if whoever shares the descriptor has made it nonblocking.
pub fn write_all(file: BorrowedFd, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match rustix::io::write(file, bytes) {
            Ok(written) => bytes = &bytes[written..],
            Err(Errno::AGAIN | Errno::INTR) => drop(poll(&mut [PollFd::new(&file, PollFlags::OUT)], None)),
            Err(errno) => return Err(errno.into()),
        }
    }
    Ok(())
}

/// Standard input for rank 0. A terminal must be relayed, since only its foreground group may read it.
pub fn input() -> io::Result<Stdio> {
    if !io::stdin().is_terminal() {
        return Ok(Stdio::inherit());
    }
    let (reader, writer) = io::pipe()?;
    // A read from the background then fails. With SIGTTIN unblocked it would stop the supervisor.
    with_signals_blocked(|| thread_with_stack(STACK_BYTES).spawn(|| relay_terminal(writer)))?;
    Ok(reader.into())
}

fn relay_terminal(pipe: PipeWriter) -> io::Result<()> {
    let (terminal, mut chunk) = (io::stdin(), vec![0; READ_BYTES]);
    loop {
        let mut watched = [PollFd::new(&terminal, PollFlags::IN)];
        let _ = poll(&mut watched, None);
        match rustix::io::read(&terminal, &mut chunk) {
            Ok(0) => return Ok(()),
            Ok(bytes) => write_all(pipe.as_fd(), &chunk[..bytes])?,
            Err(Errno::IO | Errno::AGAIN) if watched[0].revents() == PollFlags::IN => {
                thread::sleep(FOREGROUND_POLL)
            }
            Err(errno) => return Err(errno.into()),
        }
    }
}
