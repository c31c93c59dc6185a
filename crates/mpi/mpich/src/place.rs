//! Translated copies of what a call is given a pointer to. A null pointer stays null, for Shoal to refuse or ignore.

use std::ptr::null_mut;

use smallvec::SmallVec;

use crate::array;
use crate::value::Value;

/// An array of up to this many is translated on the stack: the requests of a halo with 26 neighbours, each way.
const SHORT_ARRAY: usize = 52;

pub struct Place<V: Value> {
    theirs: *mut V::Theirs,
    ours: V::Ours,
    given: V::Ours,
}

impl<V: Value> Place<V> {
    #[inline(always)]
    pub fn unwritten(theirs: *mut V::Theirs) -> Self {
        Self { theirs, ours: V::UNWRITTEN, given: V::UNWRITTEN }
    }

    #[inline(always)]
    pub unsafe fn read(theirs: *mut V::Theirs) -> Self {
        // SAFETY: the caller's contract.
        let given = unsafe { theirs.as_ref() }.map_or(V::UNWRITTEN, |&it| V::inward(it));
        Self { theirs, ours: given, given }
    }

    #[inline(always)]
    pub fn as_ptr(&mut self) -> *mut V::Ours {
        if self.theirs.is_null() { null_mut() } else { &raw mut self.ours }
    }

    /// What the call has not changed is not written, since it may be a constant.
    #[inline(always)]
    pub unsafe fn store(&self) {
        if self.ours != self.given {
            // SAFETY: the caller's contract, and a call that was given null has changed nothing.
            unsafe { V::store(self.ours, self.theirs) }
        }
    }
}

pub struct Places<V: Value> {
    theirs: *mut V::Theirs,
    ours: SmallVec<[V::Ours; SHORT_ARRAY]>,
    was_read: bool,
}

impl<V: Value> Places<V> {
    #[inline(always)]
    pub fn new(theirs: *mut V::Theirs) -> Self {
        Self { theirs, ours: SmallVec::new(), was_read: false }
    }

    /// This and the next fill it where it lies, since it is too large to move.
    #[inline(always)]
    pub fn unwritten(&mut self, length: i64) {
        if !self.theirs.is_null() {
            self.ours.resize(length.max(0) as usize, V::UNWRITTEN);
        }
    }

    #[inline(always)]
    pub unsafe fn read(&mut self, length: i64) {
        if !self.theirs.is_null() {
            // SAFETY: the caller's contract.
            self.ours.extend(unsafe { array(self.theirs, length) }.iter().map(|&it| V::inward(it)));
            self.was_read = true;
        }
    }

    #[inline(always)]
    pub fn as_ptr(&mut self) -> *mut V::Ours {
        if self.theirs.is_null() { null_mut() } else { self.ours.as_mut_ptr() }
    }

    #[inline(always)]
    pub unsafe fn store(&self) {
        for (index, &ours) in self.ours.iter().enumerate() {
            // SAFETY: the caller's contract.
            unsafe {
                let place = self.theirs.add(index);
                if ours != if self.was_read { V::inward(*place) } else { V::UNWRITTEN } {
                    V::store(ours, place);
                }
            }
        }
    }
}
