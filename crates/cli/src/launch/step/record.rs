//! What tasks tell the launcher that has started `srun`. Each record is a marked line among the task's errors.
//!
//! Slurm cuts a line of over 1,024 bytes, and may put another task's line between its parts. So only the task writes to Slurm's
//! pipe, and only whole lines that are shorter. It passes on its rank's errors in such lines too.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use crate::launch::limits::PIECE_BYTES;
use crate::launch::wire::{Ending, Statement};

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// The step runs, and `scancel` knows it by this name.
    Began(String),
    Said(Rank, Statement),
    Ended(Rank, Ending),
}

/// What a record begins with. It is drawn for each launch, so no program prints it by chance.
#[derive(Clone)]
pub struct Mark(pub String);

impl Mark {
    pub const VARIABLE: &str = "PMI_SHOAL_MARK";

    pub fn draw() -> Self {
        Self(format!("[shoal {:016x}]", fastrand::u64(..)))
    }

    pub fn send(&self, record: &Record) {
        let bytes = postcard::to_allocvec(record).expect("a record is plain data");
        let digits = bytes.iter().map(|byte| format!("{byte:02x}")).collect::<Vec<_>>().concat();
        // A record that is lost counts against the job.
        let _ = io::stderr().write_all(format!("{}{digits}\n", self.0).as_bytes());
    }

    /// Passes on the rank's errors. A bare mark ends each piece that is not the end of one of the rank's own lines.
    pub fn send_text(&self, text: &[u8]) {
        let mut lines = Vec::new();
        for piece in text.split_inclusive(|&byte| byte == b'\n').flat_map(|line| line.chunks(PIECE_BYTES)) {
            lines.extend(piece);
            if !piece.ends_with(b"\n") {
                lines.extend(self.0.bytes().chain([b'\n']));
            }
        }
        // If this fails, so does the record of the rank's end.
        let _ = io::stderr().write_all(&lines);
    }

    /// Splits a line into the program's part and any record.
    pub fn split<'a>(&self, line: &'a [u8]) -> (&'a [u8], Option<Record>) {
        let mark = self.0.as_bytes();
        let Some(start) = line.windows(mark.len()).position(|it| it == mark) else { return (line, None) };
        let (text, digits) = (&line[..start], line[start + mark.len()..].trim_ascii_end());
        if digits.is_empty() {
            return (text, None);
        }
        let byte = |pair| u8::from_str_radix(str::from_utf8(pair).ok()?, 16).ok();
        let bytes: Option<Vec<_>> = digits.chunks(2).map(byte).collect();
        // Only a label of `srun`'s can come before a record.
        (&[], bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()))
    }
}
