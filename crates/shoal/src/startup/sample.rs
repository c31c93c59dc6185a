//! Finding out whether the processes of a node may read each other's memory.
//!
//! Each offers a random word, and the host tries to read them all. Finding the word shows both the permission
//! and the right process, which pid namespaces make doubtful.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use shoal_os::Region;

const BYTES: usize = size_of::<u64>();

/// A word in some process, and where it lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    address: u64,
    word: u64,
}

impl Sample {
    /// Puts a word in `memory`, which must outlast start-up. `None` if this process cannot even read itself.
    pub fn offer(memory: &Region) -> io::Result<Option<Self>> {
        let sample = Self { address: memory.name(0), word: getrandom::u64()? };
        memory.word(0).store(sample.word, Relaxed);
        Ok(sample.is_readable_in(std::process::id()).then_some(sample))
    }

    /// Memory for one sample.
    pub fn memory() -> Region {
        Region::zeroed(BYTES)
    }

    pub fn is_readable_in(self, pid: u32) -> bool {
        let seen = Self::memory();
        seen.fetch(0, BYTES, (pid, self.address), 0).is_ok() && seen.word(0).load(Relaxed) == self.word
    }
}
