//! What tasks tell the launcher that has started `srun`. Each record is a marked line among the task's errors.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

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

    /// Slurm cuts lines of over 1,024 bytes. So an empty record first ends any line that the program has left unfinished.
    pub fn send(&self, record: &Record) {
        let bytes = postcard::to_allocvec(record).expect("a record is plain data");
        let digits = bytes.iter().map(|byte| format!("{byte:02x}")).collect::<Vec<_>>().concat();
        // A record that is lost counts against the job.
        let _ = io::stderr().write_all(format!("{0}\n{0}{digits}\n", self.0).as_bytes());
    }

    /// Splits a line into the program's part and any record.
    pub fn split<'a>(&self, line: &'a [u8]) -> (&'a [u8], Option<Record>) {
        let mark = self.0.as_bytes();
        let Some(start) = line.windows(mark.len()).position(|it| it == mark) else { return (line, None) };
        let (text, digits) = (&line[..start], line[start + mark.len()..].trim_ascii_end());
        let byte = |pair| u8::from_str_radix(str::from_utf8(pair).ok()?, 16).ok();
        let bytes: Option<Vec<_>> = digits.chunks(2).map(byte).collect();
        let is_label =
            text.trim_ascii_start().strip_suffix(b": ").is_some_and(|it| it.iter().all(u8::is_ascii_digit));
        (if is_label { &[] } else { text }, bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()))
    }
}
