//! Shared memory as cache lines of atomic words.

use std::ops::Deref;
use std::sync::atomic::AtomicU64;

use crate::Region;

/// The words of one cache line.
pub type Line = [AtomicU64; 8];

/// A region as a slice of [lines](Line). [`Region::word`] checks the region at every use, and this checks it once.
#[derive(Clone)]
pub struct Lines {
    lines: *const [Line],
    region: Region,
}

// SAFETY: the pointer reaches only atomics in the region, which is `Send`.
unsafe impl Send for Lines {}
// SAFETY: likewise.
unsafe impl Sync for Lines {}

impl Lines {
    /// The whole lines of a dense and writable region.
    pub fn new(region: Region) -> Self {
        let first = region.target(0, region.len()).cast::<Line>();
        assert!(first.is_aligned(), "a word must be aligned");
        Self { lines: std::ptr::slice_from_raw_parts(first, region.len() / size_of::<Line>()), region }
    }

    /// The same bytes, for copying.
    #[inline(always)]
    pub fn region(&self) -> &Region {
        &self.region
    }
}

impl Deref for Lines {
    type Target = [Line];

    #[inline(always)]
    fn deref(&self) -> &[Line] {
        // SAFETY: `new` has checked the range, which lasts as long as the region does.
        unsafe { &*self.lines }
    }
}
