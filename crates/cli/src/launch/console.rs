//! The job's standard streams.
//!
//! One thread writes all output, in the order in which it was queued, so a reader that stalls holds up
//! nothing else. The queue is bounded because each proxy waits for receipts.

use std::fmt::Display;
use std::io::{self, IsTerminal, PipeWriter};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use shoal_os::process::{thread_with_stack, with_signals_blocked};
use shoal_plan::Rank;

use super::floor::{Floor, Text};
use super::limits::{FOREGROUND_POLL, READ_BYTES, STACK_BYTES, TICK};
use super::wire::Stream;

static QUEUE: OnceLock<Sender<Item>> = OnceLock::new();
static LABEL: OnceLock<Label> = OnceLock::new();
/// Counts the beginning and the end of each write.
static WRITES: AtomicUsize = AtomicUsize::new(0);

enum Item {
    Text(Text),
    /// Nothing is to wait for the end of a long line any more.
    Release,
    Receipt(Box<dyn FnOnce() + Send>),
}

/// What each line of a rank's output begins with.
#[derive(Clone, Copy)]
pub enum Label {
    /// As Hydra writes it.
    Rank,
    /// As Open MPI writes it.
    RankAndStream,
    /// As `srun` writes it.
    Slurm { width: usize },
}

impl Label {
    fn apply(self, rank: Rank, stream: Stream, bytes: &[u8], continues_line: bool) -> Vec<u8> {
        let label = match self {
            Self::Slurm { width } => format!("{rank:width$}: "),
            Self::Rank => format!("[{rank}] "),
            Self::RankAndStream => format!("[1,{rank}]<{}>: ", ["stdout", "stderr"][stream as usize]),
        };
        let parts = bytes.split_inclusive(|&byte| byte == b'\n').flat_map(|line| [label.as_bytes(), line]);
        parts.skip(continues_line.into()).flatten().copied().collect()
    }
}

/// Starts the thread that writes. It sends `unwritable` whenever a rank's output is lost.
pub fn open<Event: Send + 'static>(
    events: Sender<Event>,
    unwritable: fn(io::Error) -> Event,
) -> io::Result<()> {
    let (queue, items) = mpsc::channel();
    thread_with_stack(STACK_BYTES)
        .spawn(move || write_each(items, |error| drop(events.send(unwritable(error)))))?;
    QUEUE.get_or_init(|| queue);
    Ok(())
}

pub fn label_by(label: Label) {
    let _ = LABEL.set(label);
}

/// Forwards a rank's output, and never joins it to another's line.
pub fn forward(rank: Rank, stream: Stream, bytes: Vec<u8>) {
    enqueue(Item::Text(Text { author: Some(rank), stream, bytes }));
}

/// Prints a line of the launcher's own.
pub fn say(text: impl Display) {
    quote(Stream::Errors, format!("shoal: {text}\n").as_bytes());
}

/// Prints whole lines that are no rank's.
pub fn quote(stream: Stream, lines: &[u8]) {
    enqueue(Item::Text(Text { author: None, stream, bytes: lines.into() }));
}

/// Calls `then` once all that is queued now has been written, has failed to be, or waits for the end of a long line.
pub fn when_written(then: impl FnOnce() + Send + 'static) {
    enqueue(Item::Receipt(Box::new(then)));
}

/// For when no rank is left. Sends `event` once all has been written, or has failed to be.
pub fn flush<Event: Send + 'static>(events: Sender<Event>, event: Event) {
    enqueue(Item::Release);
    when_written(move || drop(events.send(event)));
}

/// A number that changes while output is being read.
pub fn progress() -> usize {
    WRITES.load(Relaxed)
}

pub fn is_writing() -> bool {
    progress() % 2 == 1
}

fn enqueue(item: Item) {
    let _ = QUEUE.get().expect("the console is opened before a job starts").send(item);
}

fn write_each(items: Receiver<Item>, report: impl Fn(io::Error)) {
    let identity = |file: BorrowedFd| rustix::fs::fstat(file).ok().map(|it| (it.st_dev, it.st_ino));
    let is_one_file = identity(io::stdout().as_fd()) == identity(io::stderr().as_fd());
    let mut floors = <[Floor; 2]>::default();
    // For each stream, the rank that has left it in the middle of a line.
    let mut unfinished = [None; 2];
    let mut has_failed = false;
    let mut put = |Text { author, stream, mut bytes }| {
        if bytes.is_empty() {
            return;
        }
        if let (Some(label), Some(rank)) = (LABEL.get(), author) {
            bytes = label.apply(rank, stream, &bytes, unfinished[stream as usize] == author);
        }
        WRITES.fetch_add(1, Relaxed);
        let outcome = write(author, stream, &bytes, &mut unfinished[stream as usize]);
        WRITES.fetch_add(1, Relaxed);
        // If a line of the launcher's own is lost, there is nowhere left to report that.
        if let Some(error) = outcome.err().filter(|_| author.is_some()) {
            if !std::mem::replace(&mut has_failed, true) {
                thread::sleep(TICK); // If a signal has killed the reader, the supervisor should hear of that first.
            }
            report(error);
        }
    };
    for item in items {
        match item {
            Item::Text(text) => {
                floors[if is_one_file { 0 } else { text.stream as usize }].offer(text, &mut put)
            }
            Item::Release => floors.iter_mut().for_each(|floor| floor.release(&mut put)),
            Item::Receipt(then) => then(),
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
    write_all(file, bytes)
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
pub fn input() -> io::Result<OwnedFd> {
    if !io::stdin().is_terminal() {
        return io::stdin().as_fd().try_clone_to_owned();
    }
    let (reader, writer) = io::pipe()?;
    // A read from the background then fails. With SIGTTIN unblocked it would stop the supervisor.
    with_signals_blocked(|| thread_with_stack(STACK_BYTES).spawn(|| relay_terminal(writer)))?;
    Ok(reader.into())
}

/// The size of the launcher's standard input, if that is a file or `/dev/null`.
pub fn input_bytes() -> Option<u64> {
    let path = "/proc/self/fd/0";
    let is_null = std::fs::read_link(path).is_ok_and(|it| it.as_os_str() == "/dev/null");
    std::fs::metadata(path).ok().filter(|it| is_null || it.is_file()).map(|it| it.len())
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
