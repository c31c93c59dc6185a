//! Cutting a rank's output into whole lines.

use std::io::{self, PipeReader, Read};
use std::mem;
use std::os::fd::{AsFd, BorrowedFd};

use crate::launch::limits::LINE_BYTES;

pub struct Lines {
    /// None once it has ended.
    pipe: Option<PipeReader>,
    unfinished: Vec<u8>,
}

impl Lines {
    pub fn new(pipe: PipeReader) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&pipe, true)?;
        Ok(Self { pipe: Some(pipe), unfinished: Vec::new() })
    }

    pub fn file(&self) -> Option<BorrowedFd<'_>> {
        self.pipe.as_ref().map(AsFd::as_fd)
    }

    /// Reads once, and returns the lines that this completes. None if there was nothing to read.
    pub fn read(&mut self, chunk: &mut [u8]) -> Option<Vec<u8>> {
        let news = match self.pipe.as_ref()?.read(chunk).ok()? {
            0 => return Some(self.close()),
            bytes => &chunk[..bytes],
        };
        // A progress bar ends its lines with a carriage return.
        let whole_bytes = match news.iter().rposition(|byte| b"\n\r".contains(byte)) {
            Some(last) => last + 1,
            None if self.unfinished.len() >= LINE_BYTES => news.len(),
            None => {
                self.unfinished.extend_from_slice(news);
                return Some(Vec::new());
            }
        };
        let (whole, rest) = news.split_at(whole_bytes);
        self.unfinished.extend_from_slice(whole);
        Some(mem::replace(&mut self.unfinished, rest.to_vec()))
    }

    /// Stops reading, and returns the start of a line that will never end.
    pub fn close(&mut self) -> Vec<u8> {
        self.pipe = None;
        mem::take(&mut self.unfinished)
    }
}
