//! Reading what `srun` prints, and passing it on to the console and to the launcher's loop.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Sender};
use std::time::Instant;

use super::Event;
use super::record::{Reader, Reading, Record, split_label};
use crate::launch::console::{self, Label};
use crate::launch::limits::{READ_AHEAD_BYTES, READ_AHEAD_PAUSE, READ_BYTES, RECEIPT_BYTES, TICK};
use crate::launch::proxy::lines::Unfinished;
use crate::launch::wire::Stream;

/// Set once the reader of the job's output has been given up. The rest of that output is then dropped.
pub static HAS_LOST_READER: AtomicBool = AtomicBool::new(false);

/// Whether records may be held up behind output for which the console has no room.
pub static IS_WAITING: AtomicBool = AtomicBool::new(false);

pub fn output(pipe: impl Read, mut wants_labels: bool, events: &Sender<Event>) -> io::Result<()> {
    let (mut reader, mut unfinished) = (Reader::default(), BTreeMap::<_, Unfinished>::new());
    each_line(pipe, |line| match reader.read(line) {
        Reading::Record(_, Record::Output(..)) if HAS_LOST_READER.load(Relaxed) => {}
        Reading::Record(rank, Record::Output(stream, bytes)) => {
            if let Some(lines) = unfinished.entry((rank, stream)).or_default().add(&bytes) {
                console::forward(rank, stream, lines);
            }
        }
        Reading::Record(rank, record) => {
            if let Record::Began { tasks, .. } = record
                && std::mem::take(&mut wants_labels)
            {
                console::label_by(Label::Slurm { width: tasks.saturating_sub(1).to_string().len() });
            }
            let _ = events.send(Event::Record(rank, record));
        }
        Reading::Damaged(rank) => drop(events.send(Event::Damaged(rank))),
        Reading::Foreign(line) => console::quote(Stream::Output, line),
        Reading::Nothing => {}
    })?;
    for ((rank, stream), mut rest) in unfinished {
        console::forward(rank, stream, rest.take());
    }
    Ok(())
}

/// Only Slurm itself writes here.
pub fn errors(pipe: impl Read) -> io::Result<()> {
    each_line(pipe, |line| console::quote(Stream::Errors, split_label(line).map_or(line, |(_, text)| text)))
}

/// Reads no faster than the console writes, unless that is very slow: `srun` drops what it still holds a minute after the tasks' end.
fn each_line(pipe: impl Read, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let (mut pipe, mut line, mut bytes) = (BufReader::with_capacity(READ_BYTES, pipe), Vec::new(), 0);
    let ((sender, receipts), mut owed) = (mpsc::channel(), 0);
    while pipe.read_until(b'\n', &mut line)? > 0 {
        take(&line);
        bytes += line.len();
        line.clear();
        if bytes < RECEIPT_BYTES {
            continue;
        }
        (bytes, owed) = (0, owed + 1);
        let (sender, due) = (sender.clone(), Instant::now() + READ_AHEAD_PAUSE);
        console::when_written(move || _ = sender.send(()));
        IS_WAITING.store(true, Relaxed);
        while owed > 1
            && (Instant::now() < due || owed * RECEIPT_BYTES > READ_AHEAD_BYTES)
            && !HAS_LOST_READER.load(Relaxed)
        {
            owed -= usize::from(receipts.recv_timeout(TICK).is_ok());
        }
        IS_WAITING.store(false, Relaxed);
    }
    Ok(())
}
