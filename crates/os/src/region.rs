//! A handle to bytes that Rust's references cannot describe.

use std::fmt;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, PoisonError};

use crate::racy;
use crate::scatter::Scatter;

/// Whatever must live for a region's bytes to stay valid.
pub(crate) type Owner = Arc<dyn Send + Sync>;

/// A region's keeper, if it has one. An `Arc` is dropped through its address, which would keep every region out of
/// registers, and stall each copy of one. This moves the `Arc` out first.
#[derive(Clone)]
struct Kept(Option<Owner>);

impl Drop for Kept {
    #[inline(always)]
    fn drop(&mut self) {
        #[inline(never)]
        fn release(_: Owner) {}

        if let Some(owner) = self.0.take() {
            release(owner);
        }
    }
}

/// A cheap handle to bytes: a caller's buffer, private scratch, or memory shared with other processes.
///
/// A region answers for *where*: every access is checked against its bounds and panics outside them, and the
/// bytes last as long as any handle. Its user answers for *when*. Other handles and other processes reach the
/// same bytes, which no type can prevent, so a write must be ordered against every other access to its range,
/// by a lock or through a [`word`](Self::word), or the values may be torn. In Shoal that order is the plan's, and the
/// checker proves it.
///
/// For the same reason a region copies its bytes in and out, and never lends a `&[u8]` or a `&mut [u8]` to them:
/// ```compile_fail,E0599
/// let region = shoal_os::Region::zeroed(1);
/// region.with_bytes_mut(0, 1, |one| region.with_bytes_mut(0, 1, |same| std::mem::swap(&mut one[0], &mut same[0])));
/// ```
/// ```compile_fail,E0599
/// let region = shoal_os::Region::zeroed(1);
/// region.with_bytes(0, 1, |_unchanging| region.write(0, &[1]));
/// ```
///
/// A caller's buffer may be scattered ([`from_shape`](Self::from_shape), [`joined`](Self::joined)). Offsets then
/// count its packed bytes, and all but its address and its words work as for a dense one.
#[derive(Clone)]
pub struct Region {
    /// The first byte, or else a [`Scatter`] that the keeper owns.
    start: NonNull<u8>,
    bytes: usize,
    access: Access,
    _owner: Kept,
}

/// A whole word, since padding would have handles copied through memory, in odd pieces.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(usize)]
enum Access {
    Read,
    Write,
    ReadScattered,
    WriteScattered,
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
    pub(crate) unsafe fn new(start: *mut u8, bytes: usize, writable: bool, owner: Option<Owner>) -> Self {
        match NonNull::new(start) {
            Some(start) => Self {
                start,
                bytes,
                access: if writable { Access::Write } else { Access::Read },
                _owner: Kept(owner),
            },
            None => Self::default(),
        }
    }

    /// # Safety
    /// The first `bytes` that `scatter` describes must be valid whenever a handle is used.
    pub(crate) unsafe fn scattered(scatter: Scatter, bytes: usize, writable: bool) -> Self {
        let scatter = Arc::new(scatter);
        let access = if writable { Access::WriteScattered } else { Access::ReadScattered };
        Self { start: NonNull::from(&*scatter).cast(), bytes, access, _owner: Kept(Some(scatter)) }
    }

    /// The same bytes, with `guard` dropped when the last handle made from this one is.
    pub fn guarded(self, guard: impl Send + Sync + 'static) -> Self {
        Self { _owner: Kept(Some(Arc::new((self._owner, guard)))), ..self }
    }

    /// The same bytes, kept until the process ends. Cloning such a handle costs no atomic operation.
    pub fn leak(mut self) -> Self {
        /// Leak checkers report what nothing points to, and would fail a program that is built with one.
        static KEPT: Mutex<Vec<Owner>> = Mutex::new(Vec::new());
        KEPT.lock().unwrap_or_else(PoisonError::into_inner).extend(self._owner.0.take());
        self
    }

    /// A handle to part of this region.
    pub fn slice(&self, offset: usize, bytes: usize) -> Self {
        let Some(scatter) = self.scatter() else {
            return Self { start: self.locate(offset, bytes), bytes, ..self.clone() };
        };
        // SAFETY: the range is checked, and the guard keeps what this handle does.
        let part = unsafe {
            match self.run(offset, bytes) {
                Some(start) => Self::new(start, bytes, self.is_writable(), None),
                None => Self::scattered(scatter.skip(offset), bytes, self.is_writable()),
            }
        };
        part.guarded(self._owner.clone())
    }

    /// A dense copy of the bytes as they are now.
    pub fn snapshot(&self) -> Self {
        let copy = Self::zeroed(self.bytes);
        self.copy_to(0, &copy, 0, self.bytes);
        copy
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

    /// Whether its bytes lie in more than one run.
    #[inline]
    pub fn is_scattered(&self) -> bool {
        matches!(self.access, Access::ReadScattered | Access::WriteScattered)
    }

    /// Where a dense region starts in this process.
    #[inline]
    pub fn address(&self) -> usize {
        self.source(0, 0).expose_provenance()
    }

    /// Handles that exist at once and have the same identity reach the same bytes. A clone has that of its original.
    pub fn identity(&self) -> [usize; 2] {
        [self.start.addr().get(), self.bytes]
    }

    /// Fills `to` from this region.
    #[inline]
    pub fn read(&self, offset: usize, to: &mut [u8]) {
        if self.is_scattered() {
            // SAFETY: the slice has room for its own length.
            return unsafe { self.pack(offset, to.as_mut_ptr(), to.len()) };
        }
        // SAFETY: `source` checks the range, and `copy` allows overlap.
        unsafe { racy::copy(self.source(offset, to.len()), to.as_mut_ptr(), to.len()) }
    }

    /// Writes `from` into this region.
    #[inline]
    pub fn write(&self, offset: usize, from: &[u8]) {
        if self.is_scattered() {
            // SAFETY: the slice holds its own length.
            return unsafe { self.unpack(offset, from.as_ptr(), from.len()) };
        }
        // SAFETY: `target` checks the range, and `copy` allows overlap.
        unsafe { racy::copy(from.as_ptr(), self.target(offset, from.len()), from.len()) }
    }

    /// Copies a range of this region into `to`.
    #[inline]
    pub fn copy_to(&self, offset: usize, to: &Region, to_offset: usize, bytes: usize) {
        if self.is_scattered() || to.is_scattered() {
            return self.copy_scattered(offset, to, to_offset, bytes);
        }
        // SAFETY: both ranges are checked, and `copy` allows overlap.
        unsafe { racy::copy(self.source(offset, bytes), to.target(to_offset, bytes), bytes) }
    }

    /// A copy of a range.
    pub fn to_vec(&self, offset: usize, bytes: usize) -> Vec<u8> {
        self.check(offset, bytes);
        let mut copy = Vec::with_capacity(bytes);
        // SAFETY: it has room for `bytes`, and `pack` writes them all.
        unsafe {
            self.pack(offset, copy.as_mut_ptr(), bytes);
            copy.set_len(bytes);
        }
        copy
    }

    /// The eight aligned bytes at `offset`, as an atomic that works across processes.
    #[inline]
    pub fn word(&self, offset: usize) -> &AtomicU64 {
        let word = self.target(offset, size_of::<u64>()).cast::<u64>();
        assert!(word.is_aligned(), "a word must be aligned");
        // SAFETY: it is in bounds, writable and aligned, and lasts as long as `self`.
        unsafe { AtomicU64::from_ptr(word) }
    }

    /// Several [words](Self::word) in a row, for the price of checking one.
    #[inline]
    pub fn words<const COUNT: usize>(&self, offset: usize) -> &[AtomicU64; COUNT] {
        let words = self.target(offset, size_of::<[u64; COUNT]>()).cast::<[AtomicU64; COUNT]>();
        assert!(words.is_aligned(), "a word must be aligned");
        // SAFETY: they are in bounds, writable and aligned, and last as long as `self`.
        unsafe { &*words }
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
    pub(crate) fn scatter(&self) -> Option<&Scatter> {
        // SAFETY: that is what a scattered region's `start` points to, and its keeper owns it.
        self.is_scattered().then(|| unsafe { self.start.cast().as_ref() })
    }

    #[inline]
    pub(crate) fn is_writable(&self) -> bool {
        matches!(self.access, Access::Write | Access::WriteScattered)
    }

    pub(crate) fn into_owner(mut self) -> Option<Owner> {
        self._owner.0.take()
    }

    #[inline]
    pub(crate) fn source(&self, offset: usize, bytes: usize) -> *const u8 {
        self.locate(offset, bytes).as_ptr()
    }

    /// The address of a range that is to be written. It panics unless the region has that range, and is writable.
    #[inline]
    pub fn target(&self, offset: usize, bytes: usize) -> *mut u8 {
        self.check_writable(bytes);
        self.locate(offset, bytes).as_ptr()
    }

    /// The one place where a dense region's offsets become addresses.
    #[inline]
    fn locate(&self, offset: usize, bytes: usize) -> NonNull<u8> {
        assert!(!self.is_scattered(), "a scattered region has no one address");
        self.check(offset, bytes);
        // SAFETY: the offset is within the region or at its end.
        unsafe { self.start.add(offset) }
    }

    #[inline]
    pub(crate) fn check(&self, offset: usize, bytes: usize) {
        if offset > self.bytes || bytes > self.bytes - offset {
            self.out_of_bounds(offset, bytes);
        }
    }

    #[inline]
    pub(crate) fn check_writable(&self, bytes: usize) {
        assert!(self.is_writable() || bytes == 0, "a write to a read-only region");
    }

    #[cold]
    fn out_of_bounds(&self, offset: usize, bytes: usize) -> ! {
        panic!("{bytes} bytes at offset {offset} lie outside a region of {}", self.bytes)
    }
}

/// The empty region.
impl Default for Region {
    fn default() -> Self {
        Self { start: NonNull::dangling(), bytes: 0, access: Access::Write, _owner: Kept(None) }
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
        assert_eq!(part.to_vec(0, 8), b"\0\0tide\0\0");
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
