//! Regions on buffers, which they keep alive.

use std::ops::DerefMut;
use std::sync::Arc;

use crate::Region;

/// A buffer that owns its bytes.
///
/// # Safety
/// They must stay in place when it is moved, and must not change while it is shared.
pub unsafe trait Bytes: DerefMut<Target = [u8]> + Send + Sync + 'static {}

// SAFETY: they are on the heap.
unsafe impl Bytes for Vec<u8> {}

/// A buffer that a [`Region`] may be writing.
pub struct Loan<B = Vec<u8>>(Arc<B>);

impl<B: Bytes> Loan<B> {
    /// Takes `bytes` out of reach, and gives a writable handle to them.
    pub fn new(mut bytes: B) -> (Self, Region) {
        let (length, start) = (bytes.len(), bytes.as_mut_ptr());
        let owner = Arc::new(bytes);
        // SAFETY: the owner keeps the bytes in place, and nothing reaches them through it while a handle exists.
        let region = unsafe { Region::new(start, length, true, Some(owner.clone())) };
        (Self(owner), region)
    }

    /// The buffer, unless a handle to it still exists.
    pub fn end(self) -> Option<B> {
        Arc::into_inner(self.0)
    }
}

impl Region {
    /// A read-only handle to `bytes`.
    pub fn sharing(bytes: Arc<impl Bytes>) -> Self {
        // SAFETY: a buffer that is shared cannot change, and the handle is one of its owners.
        unsafe { Self::new(bytes.as_ptr().cast_mut(), bytes.len(), false, Some(bytes)) }
    }
}
