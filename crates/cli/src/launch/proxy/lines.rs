//! Cutting a rank's output into whole lines.

use std::io::{self, PipeReader, Read};
use std::mem;
use std::os::fd::{AsFd, BorrowedFd};

use crate::launch::limits::LINE_BYTES;

pub struct Lines {
    /// None once it has ended.
    pipe: Option<PipeReader>,
    unfinished: Unfinished,
}

/// The start of a line whose end has not come.
#[derive(Default)]
pub struct Unfinished(Vec<u8>);

impl Unfinished {
    /// Returns the lines that `news` completes, or a piece of a long one. Empty news is the end of the stream.
    pub fn add(&mut self, news: &[u8]) -> Option<Vec<u8>> {
        let before = self.0.len();
        self.0.extend_from_slice(news);
        // A progress bar ends its lines with a carriage return.
        let rest = match news.iter().rposition(|byte| b"\n\r".contains(byte)) {
            Some(last) => self.0.split_off(before + last + 1),
            None if news.is_empty() || self.0.len() >= LINE_BYTES => Vec::new(),
            None => return None,
        };
        Some(mem::replace(&mut self.0, rest))
    }

    pub fn take(&mut self) -> Vec<u8> {
        mem::take(&mut self.0)
    }
}

impl Lines {
    pub fn new(pipe: PipeReader) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&pipe, true)?;
        Ok(Self { pipe: Some(pipe), unfinished: Unfinished::default() })
    }

    pub fn file(&self) -> Option<BorrowedFd<'_>> {
        self.pipe.as_ref().map(AsFd::as_fd)
    }

    /// Reads once, and returns any lines that this completes. None if there was nothing to read.
    pub fn read(&mut self, chunk: &mut [u8]) -> Option<Option<Vec<u8>>> {
        Some(match self.pipe.as_ref()?.read(chunk).ok()? {
            0 => self.close(),
            bytes => self.unfinished.add(&chunk[..bytes]),
        })
    }

    /// Stops reading, and returns the start of a line that will never end, which may be empty. None if it had stopped before.
    pub fn close(&mut self) -> Option<Vec<u8>> {
        self.pipe.take().map(|_| self.unfinished.take())
    }
}
