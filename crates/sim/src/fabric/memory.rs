//! Simulated memory, which notices being touched after it was given back.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;

use super::staging::Lease;

const PAGE_BYTES: usize = 1024;

/// What fresh private memory holds. Zeros would let too many reads of it pass.
pub const RUBBISH: u8 = 0xa5;

/// A handle to some bytes.
#[derive(Clone)]
pub struct Memory(Rc<RefCell<Store>>, pub(super) Owner);

#[derive(Clone)]
pub(super) enum Owner {
    Program,
    Library,
    /// The handle stands for a lease, which ends with its last copy.
    Lease {
        _lease: Rc<Lease>,
    },
}

enum Store {
    Dense(Vec<u8>),
    /// Zeros, except in the pages that were written. Rooms are huge and mostly untouched.
    Sparse {
        size_bytes: usize,
        pages: FxHashMap<usize, Box<[u8; PAGE_BYTES]>>,
    },
    /// Its owner has taken it back.
    Withdrawn,
}

impl From<Vec<u8>> for Memory {
    fn from(bytes: Vec<u8>) -> Self {
        Self(Rc::new(RefCell::new(Store::Dense(bytes))), Owner::Program)
    }
}

impl Memory {
    /// Memory whose contents must not matter.
    pub fn undefined(bytes: usize) -> Self {
        vec![RUBBISH; bytes].into()
    }

    pub(super) fn sparse(size_bytes: usize) -> Self {
        Self(Rc::new(RefCell::new(Store::Sparse { size_bytes, pages: FxHashMap::default() })), Owner::Library)
    }

    /// Takes the bytes of a buffer back. From now on, any access through another handle panics.
    pub fn withdraw(self) -> Vec<u8> {
        match self.0.replace(Store::Withdrawn) {
            Store::Dense(bytes) => bytes,
            _ => panic!("only a buffer can be withdrawn, and only once"),
        }
    }

    pub(super) fn owned_by(self, owner: Owner) -> Self {
        Self(self.0, owner)
    }

    pub(super) fn size_bytes(&self) -> usize {
        match &*self.0.borrow() {
            Store::Dense(bytes) => bytes.len(),
            Store::Sparse { size_bytes, .. } => *size_bytes,
            Store::Withdrawn => 0,
        }
    }

    pub(super) fn is(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }

    pub(crate) fn read(&self, offset: usize, bytes: usize) -> Vec<u8> {
        let mut copy = vec![0; bytes];
        self.read_into(offset, &mut copy);
        copy
    }

    pub(super) fn read_into(&self, offset: usize, to: &mut [u8]) {
        match &*self.0.borrow() {
            Store::Dense(bytes) => to.copy_from_slice(&bytes[offset..][..to.len()]),
            Store::Sparse { size_bytes, pages } => {
                for (page, start, part) in paginate(offset, to.len(), *size_bytes) {
                    let page = pages.get(&page).map_or(&[0; PAGE_BYTES], |page| page);
                    to[part.clone()].copy_from_slice(&page[start..][..part.len()]);
                }
            }
            Store::Withdrawn => assert!(to.is_empty(), "a buffer was read after it was given back"),
        }
    }

    pub(crate) fn write(&self, offset: usize, from: &[u8]) {
        match &mut *self.0.borrow_mut() {
            Store::Dense(bytes) => bytes[offset..][..from.len()].copy_from_slice(from),
            Store::Sparse { size_bytes, pages } => {
                for (page, start, part) in paginate(offset, from.len(), *size_bytes) {
                    let page = pages.entry(page).or_insert_with(|| Box::new([0; PAGE_BYTES]));
                    page[start..][..part.len()].copy_from_slice(&from[part]);
                }
            }
            Store::Withdrawn => assert!(from.is_empty(), "a buffer was written after it was given back"),
        }
    }
}

/// Cuts an access at page boundaries: each page, where in it to start, and which part of the access lies there.
fn paginate(
    offset: usize,
    bytes: usize,
    size_bytes: usize,
) -> impl Iterator<Item = (usize, usize, Range<usize>)> {
    let end = offset + bytes;
    assert!(end <= size_bytes, "an access ends at byte {end} of a room of {size_bytes}");
    (offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |page| {
        let (from, to) = (offset.max(page * PAGE_BYTES), end.min((page + 1) * PAGE_BYTES));
        (page, from % PAGE_BYTES, from - offset..to - offset)
    })
}
