//! A handle to bytes that Rust's references cannot describe.

use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::{fmt, slice};

/// Whatever must live for a region's bytes to stay valid.
pub(crate) type Keeper = Arc<dyn Send + Sync>;

/// A cheap handle to bytes: a caller's buffer, private scratch, or memory shared with other processes.
///
/// A region answers for *where*: every access is checked against its bounds and panics outside them, and the
/// bytes last as long as any handle. Its user answers for *when*. Other handles and other processes reach the
/// same bytes, which no type can prevent, so a write must be ordered against every other access to its range,
/// by a lock or through a [`word`](Self::word). In Shoal that order is the plan's, and the checker proves it.
#[derive(Clone)]
pub struct Region {
    start: NonNull<u8>,
    bytes: usize,
    access: Access,
    _keeper: Option<Keeper>,
}

/// A whole word, since padding would have handles copied through memory, in odd pieces.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(usize)]
enum Access {
    Read,
    Write,
}

// SAFETY: the bytes belong to no thread, and the keeper is `Send + Sync`.
unsafe impl Send for Region {}
// SAFETY: a shared handle can do no more than a clone.
unsafe impl Sync for Region {}

impl Region {
    /// A handle to a foreign buffer. Cloning it costs no atomic operation.
    ///
    /// # Safety
    /// Unless `bytes` is zero, the range must be valid for reads and writes whenever a handle is used.
    #[inline]
    pub unsafe fn from_raw(start: *mut u8, bytes: usize) -> Self {
        // SAFETY: the caller's promise.
        unsafe { Self::new(start, bytes, true, None) }
    }

    /// Like [`from_raw`](Self::from_raw), but a write through it panics.
    ///
    /// # Safety
    /// Unless `bytes` is zero, the range must be valid for reads whenever a handle is used.
    #[inline]
    pub unsafe fn from_raw_read_only(start: *const u8, bytes: usize) -> Self {
        // SAFETY: the caller's promise.
        unsafe { Self::new(start.cast_mut(), bytes, false, None) }
    }

    /// # Safety
    /// The range must be valid for as long as `keeper` lives.
    #[inline]
    pub(crate) unsafe fn new(start: *mut u8, bytes: usize, writable: bool, keeper: Option<Keeper>) -> Self {
        match NonNull::new(start) {
            Some(start) => Self {
                start,
                bytes,
                access: if writable { Access::Write } else { Access::Read },
                _keeper: keeper,
            },
            None => Self::default(),
        }
    }

    /// The same bytes, with `guard` dropped when the last handle made from this one is.
    pub fn guarded(self, guard: impl Send + Sync + 'static) -> Self {
        Self { _keeper: Some(Arc::new((self._keeper, guard))), ..self }
    }

    /// The same bytes, kept until the process ends. Cloning such a handle costs no atomic operation.
    pub fn leak(mut self) -> Self {
        std::mem::forget(self._keeper.take());
        self
    }

    /// A handle to part of this region.
    pub fn slice(&self, offset: usize, bytes: usize) -> Self {
        Self { start: self.locate(offset, bytes), bytes, ..self.clone() }
    }

    /// The size in bytes.
    #[inline]
    pub fn len(&self) -> usize {
        self.bytes
    }

    /// Whether the size is zero.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Where the region starts in this process.
    #[inline]
    pub fn address(&self) -> usize {
        self.start.as_ptr().expose_provenance()
    }

    /// Fills `to` from this region.
    #[inline]
    pub fn read(&self, offset: usize, to: &mut [u8]) {
        // SAFETY: `source` checks the range, and `copy` allows overlap.
        unsafe { ptr::copy(self.source(offset, to.len()), to.as_mut_ptr(), to.len()) }
    }

    /// Writes `from` into this region.
    #[inline]
    pub fn write(&self, offset: usize, from: &[u8]) {
        // SAFETY: `target` checks the range, and `copy` allows overlap.
        unsafe { ptr::copy(from.as_ptr(), self.target(offset, from.len()), from.len()) }
    }

    /// Copies a range of this region into `to`.
    #[inline]
    pub fn copy_to(&self, offset: usize, to: &Region, to_offset: usize, bytes: usize) {
        // SAFETY: both ranges are checked, and `copy` allows overlap.
        unsafe { ptr::copy(self.source(offset, bytes), to.target(to_offset, bytes), bytes) }
    }

    /// Shows a range to `look`, for a checksum or a system call. Nothing may write the range meanwhile.
    #[inline]
    pub fn with_bytes<T>(&self, offset: usize, bytes: usize, look: impl FnOnce(&[u8]) -> T) -> T {
        // SAFETY: the range is checked and outlives the call. The type's contract orders writes against it.
        look(unsafe { slice::from_raw_parts(self.source(offset, bytes), bytes) })
    }

    /// Hands a range to `fill`, for a system call. Nothing else may touch the range meanwhile.
    #[inline]
    pub fn with_bytes_mut<T>(&self, offset: usize, bytes: usize, fill: impl FnOnce(&mut [u8]) -> T) -> T {
        // SAFETY: the range is checked and outlives the call. The type's contract orders others against it.
        fill(unsafe { slice::from_raw_parts_mut(self.target(offset, bytes), bytes) })
    }

    /// The eight aligned bytes at `offset`, as an atomic that works across processes.
    #[inline]
    pub fn word(&self, offset: usize) -> &AtomicU64 {
        let word = self.target(offset, size_of::<u64>()).cast::<u64>();
        assert!(word.is_aligned(), "a word must be aligned");
        // SAFETY: it is in bounds, writable and aligned, and lasts as long as `self`.
        unsafe { AtomicU64::from_ptr(word) }
    }

    /// The four aligned bytes at `offset`, as a futex.
    #[inline]
    pub fn futex(&self, offset: usize) -> &AtomicU32 {
        let futex = self.target(offset, size_of::<u32>()).cast::<u32>();
        assert!(futex.is_aligned(), "a futex must be aligned");
        // SAFETY: it is in bounds, writable and aligned, and lasts as long as `self`.
        unsafe { AtomicU32::from_ptr(futex) }
    }

    #[inline]
    pub(crate) fn source(&self, offset: usize, bytes: usize) -> *const u8 {
        self.locate(offset, bytes).as_ptr()
    }

    #[inline]
    pub(crate) fn target(&self, offset: usize, bytes: usize) -> *mut u8 {
        assert!(self.access == Access::Write || bytes == 0, "a write to a read-only region");
        self.locate(offset, bytes).as_ptr()
    }

    /// The one place where offsets become addresses.
    #[inline]
    fn locate(&self, offset: usize, bytes: usize) -> NonNull<u8> {
        if offset > self.bytes || bytes > self.bytes - offset {
            self.out_of_bounds(offset, bytes);
        }
        // SAFETY: the offset is within the region or at its end.
        unsafe { self.start.add(offset) }
    }

    #[cold]
    fn out_of_bounds(&self, offset: usize, bytes: usize) -> ! {
        panic!("{bytes} bytes at offset {offset} lie outside a region of {}", self.bytes)
    }
}

/// The empty region.
impl Default for Region {
    fn default() -> Self {
        Self { start: NonNull::dangling(), bytes: 0, access: Access::Write, _keeper: None }
    }
}

impl fmt::Debug for Region {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes at {:p}", self.bytes, self.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_keeps_its_bytes_alive() {
        let part = {
            let whole = Region::zeroed(100);
            whole.write(40, b"tide");
            whole.slice(38, 8)
        };
        part.with_bytes(0, 8, |bytes| assert_eq!(bytes, b"\0\0tide\0\0"));
    }

    #[test]
    #[should_panic(expected = "outside a region")]
    fn a_range_that_wraps_around_is_refused() {
        Region::zeroed(16).slice(8, usize::MAX - 3);
    }

    #[test]
    #[should_panic(expected = "read-only")]
    fn a_shared_borrow_cannot_be_written() {
        crate::scope(|scope| scope.borrow(b"tide").write(0, b"x"));
    }

    #[test]
    fn a_guard_is_dropped_with_the_last_handle() {
        let guard = Arc::new(());
        let part = Region::zeroed(8).guarded(guard.clone()).slice(0, 4);
        assert_eq!(Arc::strong_count(&guard), 2);
        drop(part);
        assert_eq!(Arc::strong_count(&guard), 1);
    }
}
