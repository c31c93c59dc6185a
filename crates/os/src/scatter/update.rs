//! Changing a region element by element, as one-sided accumulates do.
//!
//! Where other processes do the same, each element is committed by a compare-and-swap. That takes no lock, so a process that
//! is stopped in the middle holds up nobody.

use std::mem::MaybeUninit;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU32, AtomicU64};

use super::Runs;
use crate::limits::UPDATED_BYTES;
use crate::{Operator, Region, racy};

/// What becomes of each element.
#[derive(Clone, Copy, Debug)]
pub enum Rule {
    /// It stays.
    Keep,
    /// The operand takes its place.
    Replace,
    /// The operand takes its place if it equals the comparand. There must be only one element.
    ReplaceIfEqual,
    /// It is combined with the operand.
    Combine(Operator),
}

/// A change to some elements. Each region is as long as they are, or empty if it is not needed.
pub struct Update {
    /// What becomes of each element.
    pub rule: Rule,
    /// The packed size of an element.
    pub element_bytes: usize,
    /// A value for each element.
    pub operand: Region,
    /// See [`Rule::ReplaceIfEqual`].
    pub comparand: Region,
    /// Where the elements' former values go.
    pub previous: Region,
}

/// The old values, the operands and the new values of some elements, each packed.
type Rows = [*mut u8; 3];

impl Update {
    /// Whether the processor can change every element of `target` in one step.
    pub fn is_lock_free(&self, target: &Region) -> bool {
        let mut are_all_words = true;
        target.each_run(0, target.len(), |runs| {
            are_all_words &= runs.addresses().take(2).all(|address| self.are_words(address | runs.bytes));
        });
        are_all_words
    }

    /// Changes `target`. If that `is_shared`, each element that [can be](Self::is_lock_free) is changed atomically.
    pub fn apply(&self, target: &Region, is_shared: bool) {
        assert!(target.len().is_multiple_of(self.element_bytes), "an update is of whole elements");
        assert!(!matches!(self.rule, Rule::Combine(it) if it.element_bytes() != self.element_bytes));
        target.check_writable(target.len());
        let mut stage = [MaybeUninit::<[u8; UPDATED_BYTES]>::uninit(); 3];
        let rows @ [old, operand, new] = stage.each_mut().map(|row| row.as_mut_ptr().cast::<u8>());
        let mut offset = 0;
        while offset < target.len() {
            let bytes = match target.len() - offset {
                rest @ ..=UPDATED_BYTES => rest,
                _ => UPDATED_BYTES - UPDATED_BYTES % self.element_bytes,
            };
            // SAFETY: each row has room for `bytes`, and is filled before it is read. The runs are those of a writable region.
            unsafe {
                target.pack(offset, old, bytes);
                if !matches!(self.rule, Rule::Keep) {
                    self.operand.pack(offset, operand, bytes);
                }
                let has_changed = self.compute(rows, bytes);
                if is_shared {
                    let mut done = 0;
                    target
                        .each_run(offset, bytes, |runs| self.commit_runs(runs, rows, &mut done, has_changed));
                } else if has_changed {
                    target.unpack(offset, new, bytes);
                }
                if !self.previous.is_empty() {
                    self.previous.unpack(offset, old, bytes);
                }
            }
            offset += bytes;
        }
    }

    /// Atomically changes the one element at `offset` of a dense region. Returns false if that would not be lock-free.
    #[inline(always)]
    pub fn try_apply_to_word(&self, target: &Region, offset: usize) -> bool {
        let (word, bytes) = (target.target(offset, self.element_bytes), self.element_bytes);
        if !self.are_words(word.addr()) {
            return false;
        }
        let mut stage = [0u64; 3];
        let rows @ [old, operand, new] = stage.each_mut().map(|row| std::ptr::from_mut(row).cast::<u8>());
        // SAFETY: the word is checked, writable and aligned, and each row has room for it.
        unsafe {
            if !matches!(self.rule, Rule::Keep) {
                self.operand.read(0, std::slice::from_raw_parts_mut(operand, bytes));
            }
            // The rows are equal, so this only loads.
            swap_word(word, old, new, bytes);
            self.compute(rows, bytes);
            self.commit_word(word, rows, bytes);
            if !self.previous.is_empty() {
                self.previous.write(0, std::slice::from_raw_parts(old, bytes));
            }
        }
        true
    }

    /// Stores the new value, and computes that again for as long as others change the word first.
    ///
    /// # Safety
    /// The word must be writable and aligned, and the rows filled for it.
    #[inline(always)]
    unsafe fn commit_word(&self, word: *mut u8, rows @ [old, _, new]: Rows, bytes: usize) {
        // SAFETY: the caller's promise.
        unsafe {
            while !swap_word(word, old, new, bytes) {
                self.compute(rows, bytes);
            }
        }
    }

    /// Whether elements are words of the processor, given the bits of their address and of their size in all.
    #[inline(always)]
    fn are_words(&self, bits: usize) -> bool {
        matches!(self.element_bytes, 1 | 2 | 4 | 8) && bits & (self.element_bytes - 1) == 0
    }

    /// Fills the row of new values. Returns false if they are sure to be the old ones.
    ///
    /// # Safety
    /// Each row must have `bytes`, and those that the rule reads must be filled.
    #[inline(always)]
    unsafe fn compute(&self, rows @ [old, operand, new]: Rows, bytes: usize) -> bool {
        // SAFETY: the caller's promise.
        unsafe {
            let replaces = match self.rule {
                Rule::Combine(operator) => {
                    let [old, operand, new] = rows.map(|row| Region::from_raw(row, bytes));
                    operator.combine((&operand, 0), (&old, 0), (&new, 0), bytes);
                    return true;
                }
                Rule::Keep => false,
                Rule::Replace => true,
                Rule::ReplaceIfEqual => {
                    self.comparand.pack(0, new, bytes);
                    libc::memcmp(old.cast(), new.cast(), bytes) == 0
                }
            };
            racy::copy(if replaces { operand } else { old }, new, bytes);
            replaces
        }
    }

    /// Stores the new values from `done` bytes on in `runs`, and counts them as done.
    ///
    /// # Safety
    /// The runs must be writable, and the rows filled for them.
    unsafe fn commit_runs(&self, runs: Runs, rows: Rows, done: &mut usize, has_changed: bool) {
        for address in runs.addresses() {
            let run = std::ptr::with_exposed_provenance_mut::<u8>(address);
            // SAFETY: the caller's promise, and the words are aligned.
            unsafe {
                if self.are_words(address | runs.bytes | *done) {
                    let mut at = 0;
                    while at < runs.bytes {
                        // Small elements are committed eight bytes at a time.
                        let is_whole_word = (address + at).is_multiple_of(8) && runs.bytes - at >= 8;
                        let bytes = if is_whole_word { 8 } else { self.element_bytes };
                        self.commit_word(run.add(at), rows.map(|row| row.add(*done + at)), bytes);
                        at += bytes;
                    }
                } else if has_changed {
                    racy::copy(rows[2].add(*done), run, runs.bytes);
                }
            }
            *done += runs.bytes;
        }
    }
}

/// Stores `new` in `word` if that still holds `old`. Otherwise it returns false, with what the word holds in `old`.
///
/// # Safety
/// All three must be valid for `bytes`, which is 1, 2, 4 or 8, and `word` must be aligned to that.
#[inline(always)]
unsafe fn swap_word(word: *mut u8, old: *mut u8, new: *const u8, bytes: usize) -> bool {
    macro_rules! swap {
        ($atomic:ty, $plain:ty) => {{
            let (word, old) = (<$atomic>::from_ptr(word.cast()), old.cast::<$plain>());
            let (expected, new) = (old.read_unaligned(), new.cast::<$plain>().read_unaligned());
            // Ranks that only watch a word must not take its cache line from each other.
            let seen = match expected == new {
                true => word.load(SeqCst),
                false => word.compare_exchange(expected, new, SeqCst, SeqCst).unwrap_or_else(|seen| seen),
            };
            old.write_unaligned(seen);
            seen == expected
        }};
    }
    // SAFETY: the caller's promise.
    unsafe {
        match bytes {
            1 => swap!(AtomicU8, u8),
            2 => swap!(AtomicU16, u16),
            4 => swap!(AtomicU32, u32),
            _ => swap!(AtomicU64, u64),
        }
    }
}
