//! Standard input for a rank 0 that is not on `mpiexec`'s node.
//!
//! A file that both nodes see is opened there, since a model may seek in it, and a keeper reads it again after a fault.
//! For any other input, the agent asks for one piece at a time. So a rank that does not read holds up neither a signal nor the head.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::ChildStdin;
use std::sync::Weak;
use std::sync::mpsc::{self, Sender, SyncSender};
use std::thread;
use std::time::SystemTime;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::Report;

/// A piece fits into a socket's smallest default buffer, so the head never waits to send it to a frozen node.
const PIECE_BYTES: usize = 8 << 10;

/// A regular file on the head's standard input.
#[derive(Serialize, Deserialize)]
pub struct InputFile {
    path: PathBuf,
    /// Its length and its time, by which another node knows that it has the same file under that name.
    stamp: (u64, SystemTime),
    place: u64,
}

fn stamp(path: impl AsRef<Path>) -> Option<(u64, SystemTime)> {
    let facts = fs::metadata(path).ok().filter(fs::Metadata::is_file)?;
    Some((facts.len(), facts.modified().ok()?))
}

impl InputFile {
    pub fn of_this_process() -> Option<Self> {
        const INPUT: &str = "/proc/self/fd/0";
        let path = fs::read_link(INPUT).ok().filter(|path| path.to_str().is_some())?;
        Some(Self { path, stamp: stamp(INPUT)?, place: rustix::fs::tell(io::stdin()).ok()? })
    }

    /// `None` if this node does not have it.
    pub fn open(&self) -> Option<File> {
        // Opening makes NFS look at the file again.
        let mut file = stamp(&self.path).and_then(|_| File::open(&self.path).ok())?;
        file.seek(SeekFrom::Start(self.place)).ok()?;
        (stamp(&self.path)? == self.stamp).then_some(file)
    }
}

/// For the head: reads a piece of `input` for each message on the channel that it returns, and gives that to `deliver`.
pub fn read_on_demand(input: OwnedFd, deliver: impl Fn(io::Result<Vec<u8>>) + Send + 'static) -> Sender<()> {
    let (demands, inbox) = mpsc::channel();
    thread::spawn(move || inbox.iter().for_each(|()| deliver(read_piece(&input))));
    demands
}

fn read_piece(input: &OwnedFd) -> io::Result<Vec<u8>> {
    let mut piece = [0; PIECE_BYTES];
    loop {
        match rustix::io::read(input, &mut piece) {
            Ok(bytes) => return Ok(piece[..bytes].to_vec()),
            // `nohup` leaves an input that cannot be read, and means an empty one.
            Err(Errno::BADF) => return Ok(Vec::new()),
            Err(Errno::AGAIN | Errno::INTR) => _ = poll(&mut [PollFd::new(input, PollFlags::IN)], None),
            Err(errno) => return Err(errno.into()),
        }
    }
}

/// For the agent: asks for pieces, and writes those that come on the channel that it returns to the launcher.
/// The `reports` end with the launcher's output, even if the input never does.
pub fn feed(mut launcher: ChildStdin, reports: Weak<SyncSender<Report>>) -> Sender<Vec<u8>> {
    let (pieces, inbox) = mpsc::channel::<Vec<u8>>();
    thread::spawn(move || -> Option<()> {
        loop {
            reports.upgrade()?.send(Report::WantsInput).ok()?;
            let piece = inbox.recv().ok().filter(|piece| !piece.is_empty())?;
            launcher.write_all(&piece).ok()?;
        }
    });
    pieces
}
