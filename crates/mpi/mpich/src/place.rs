//! Translated copies of what a call is given a pointer to. A null pointer stays null, for Shoal to refuse or ignore.

use std::mem::MaybeUninit;
use std::ptr::null_mut;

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

/// `IS_READ` says whether the call reads the array, or only writes it.
pub struct Places<V: Value, const IS_READ: bool> {
    theirs: *mut V::Theirs,
    length: usize,
    short: [MaybeUninit<V::Ours>; SHORT_ARRAY],
    long: Vec<V::Ours>,
}

impl<V: Value, const IS_READ: bool> Places<V, IS_READ> {
    #[inline(always)]
    pub fn new(theirs: *mut V::Theirs) -> Self {
        Self { theirs, length: 0, short: [const { MaybeUninit::uninit() }; _], long: Vec::new() }
    }

    /// Fills it where it lies, since it is too large to move.
    #[inline(always)]
    pub unsafe fn fill(&mut self, length: i64) {
        self.length = if self.theirs.is_null() { 0 } else { length.max(0) as usize };
        if self.length > SHORT_ARRAY {
            self.long = Vec::with_capacity(self.length);
        }
        let ours = self.as_ptr();
        for index in 0..self.length {
            // SAFETY: the caller's contract, and the copy has room for so many.
            unsafe { ours.add(index).write(self.given(index)) }
        }
    }

    #[inline(always)]
    unsafe fn given(&self, index: usize) -> V::Ours {
        // SAFETY: the caller's contract.
        if IS_READ { V::inward(unsafe { *self.theirs.add(index) }) } else { V::UNWRITTEN }
    }

    #[inline(always)]
    pub fn as_ptr(&mut self) -> *mut V::Ours {
        match self.length {
            _ if self.theirs.is_null() => null_mut(),
            ..=SHORT_ARRAY => self.short.as_mut_ptr().cast(),
            _ => self.long.as_mut_ptr(),
        }
    }

    #[inline(always)]
    pub unsafe fn store(&mut self) {
        let all = self.as_ptr();
        for index in 0..self.length {
            // SAFETY: the caller's contract, and `fill` has written so many.
            unsafe {
                let ours = *all.add(index);
                if if IS_READ { ours != self.given(index) } else { V::may_be_written(&ours) } {
                    V::store(ours, self.theirs.add(index));
                }
            }
        }
    }
}
