//! Passing on what `srun` prints, since its own status ignores a write that fails.

use std::io::{self, BufRead, BufReader, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Sender;

use super::Event;
use super::record::Mark;
use crate::launch::console::write_all;
use crate::launch::limits::READ_BYTES;

static WRITES_BEGUN: AtomicUsize = AtomicUsize::new(0);
static WRITES_ENDED: AtomicUsize = AtomicUsize::new(0);

/// Whether any write has been under way since the last call with this counter.
pub fn was_busy(seen: &mut usize) -> bool {
    std::mem::replace(seen, WRITES_ENDED.load(Relaxed)) != WRITES_BEGUN.load(Relaxed)
}

pub fn output(pipe: impl Read, events: &Sender<Event>) -> io::Result<()> {
    let mut pipe = BufReader::with_capacity(READ_BYTES, pipe);
    while let bytes @ 1.. = pipe.fill_buf()?.len() {
        write(io::stdout().as_fd(), pipe.buffer(), events);
        pipe.consume(bytes);
    }
    Ok(())
}

pub fn errors(pipe: impl Read, mark: &Mark, events: &Sender<Event>) -> io::Result<()> {
    let (mut pipe, mut line) = (BufReader::with_capacity(READ_BYTES, pipe), Vec::new());
    while pipe.read_until(b'\n', &mut line)? > 0 {
        let (text, record) = mark.split(&line);
        write(io::stderr().as_fd(), text, events);
        if let Some(record) = record {
            let _ = events.send(Event::Record(record));
        }
        line.clear();
    }
    Ok(())
}

fn write(file: BorrowedFd, bytes: &[u8], events: &Sender<Event>) {
    WRITES_BEGUN.fetch_add(1, Relaxed);
    if let Err(error) = write_all(file, bytes) {
        let _ = events.send(Event::Unwritable(error));
    }
    WRITES_ENDED.fetch_add(1, Relaxed);
}
