//! Regions on vectors, which they keep alive.

use std::sync::Arc;

use crate::Region;

/// A vector that a [`Region`] may be writing.
pub struct Loan(Arc<Vec<u8>>);

impl Loan {
    /// Takes `bytes` out of reach, and gives a writable handle to them.
    pub fn new(mut bytes: Vec<u8>) -> (Self, Region) {
        let start = bytes.as_mut_ptr();
        let owner = Arc::new(bytes);
        // SAFETY: the owner keeps the bytes in place, and nothing reaches them through it while a handle exists.
        let region = unsafe { Region::new(start, owner.len(), true, Some(owner.clone())) };
        (Self(owner), region)
    }

    /// The vector, unless a handle to it still exists.
    pub fn end(self) -> Option<Vec<u8>> {
        Arc::into_inner(self.0)
    }
}

impl Region {
    /// A read-only handle to `bytes`.
    pub fn sharing(bytes: Arc<Vec<u8>>) -> Self {
        // SAFETY: a vector that is shared cannot change, and the handle is one of its owners.
        unsafe { Self::new(bytes.as_ptr().cast_mut(), bytes.len(), false, Some(bytes)) }
    }
}
