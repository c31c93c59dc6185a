//! What a task tells the launcher that has started `srun`, by way of its standard output.
//!
//! Slurm cuts lines where it likes, and mixes the pieces of all tasks. But with `--label` it gives each piece a line that
//! begins with its task's number. So a record is text between two control bytes, in which line breaks mean nothing:
//!
//! ```text
//!      3: <STX>BASE64 BASE64
//!     12: <STX>BASE64<ETX>
//!      3: BASE64<ETX>
//! ```

use std::collections::HashMap;
use std::io;
use std::os::fd::AsFd;

use base64::prelude::{BASE64_STANDARD_NO_PAD as BASE64, Engine};
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use crate::launch::console::write_all;
use crate::launch::wire::{Ending, Statement, Stream};

const START: &[u8] = b"\x02";
const END: &[u8] = b"\x03";

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// Its first record. The step runs, and `scancel` knows it by this name.
    Began {
        name: String,
        tasks: usize,
    },
    /// What the rank has written. It is empty at the end of the stream.
    Output(Stream, #[serde(with = "serde_bytes")] Vec<u8>),
    /// The rank is not stopped.
    Runs,
    /// Its program is a keeper.
    Keeps,
    /// That waits for the disk.
    Saves,
    /// Its program has ended, and its wrapper may be saving files.
    WrapperRunsOn,
    /// The rank has begun start-up, and so waits for all the others.
    Starts,
    Said(Statement),
    /// The rank has ended, but something that it has started still holds its output.
    Lingers,
    /// That has not ended in time.
    Leftover,
    /// All output has arrived once this has, but for that of a leftover.
    Ended(Ending),
    /// What a failed rank had left running has ended after all.
    Drained,
}

impl Record {
    pub fn send(&self) {
        let text = BASE64.encode(postcard::to_allocvec(self).expect("a record is plain data"));
        // If this fails, so does the record of the rank's end, which counts against the job.
        let _ = write_all(io::stdout().as_fd(), &[START, text.as_bytes(), END, b"\n"].concat());
    }
}

/// What a line of `srun`'s comes to.
pub enum Reading<'a> {
    Record(Rank, Record),
    Damaged(Rank),
    /// A line that is no task's, such as one of a site's prolog.
    Foreign(&'a [u8]),
    Nothing,
}

/// The record that each task is in the middle of.
#[derive(Default)]
pub struct Reader(HashMap<Rank, Vec<u8>>);

impl Reader {
    pub fn read<'a>(&mut self, line: &'a [u8]) -> Reading<'a> {
        let Some((rank, line)) = split_label(line) else { return Reading::Foreign(line) };
        let piece = line.strip_suffix(b"\n").unwrap_or(line);
        let text = match (self.0.remove(&rank), piece.strip_prefix(START)) {
            (None, Some(start)) => start.to_vec(),
            (None, None) if piece.is_empty() => return Reading::Nothing,
            (None, None) => return Reading::Foreign(line),
            (Some(mut text), _) => {
                text.extend(piece);
                text
            }
        };
        let Some(whole) = text.strip_suffix(END) else {
            self.0.insert(rank, text);
            return Reading::Nothing;
        };
        let record = BASE64.decode(whole).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
        record.map_or(Reading::Damaged(rank), |record| Reading::Record(rank, record))
    }
}

pub fn split_label(line: &[u8]) -> Option<(Rank, &[u8])> {
    let (label, rest) = line.split_at(line.iter().position(|&byte| byte == b':')?);
    Some((str::from_utf8(label).ok()?.trim_start().parse().ok()?, rest.strip_prefix(b": ")?))
}
