//! The unexpected queue: messages with no posted receive, ordered by sender and number.
//!
//! This is the map alone, which stays small when every member of a large communicator has sent a message.
//! [`unexpected_store`](super::unexpected_store) has the entries and their data, and [`matching`](super::matching)
//! searches them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use shoal_plan::Rank;

use crate::limits::{BLOCK_HOLES, LOOSE_MESSAGES};

/// A message's sender and number.
pub(super) type Key = (Rank, u64);

/// Messages are kept in a tree, which takes thrice their size. Once the tree is large, each sender gets a *hole*: an
/// array slot for one message.
pub(super) struct UnexpectedQueue<V> {
    loose: BTreeMap<Key, V>,
    /// The holes, in blocks. No block is empty.
    blocks: BTreeMap<usize, Box<Block<V>>>,
    len: usize,
}

/// The holes of neighbouring senders.
struct Block<V> {
    numbers: [u32; BLOCK_HOLES],
    values: [Option<V>; BLOCK_HOLES],
}

impl<V> Default for UnexpectedQueue<V> {
    fn default() -> Self {
        Self { loose: BTreeMap::new(), blocks: BTreeMap::new(), len: 0 }
    }
}

impl<V> UnexpectedQueue<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many holes there are, full or not.
    pub fn holes(&self) -> usize {
        self.blocks.len() * BLOCK_HOLES
    }

    pub fn get(&self, key: Key) -> Option<&V> {
        self.range(key..=key).next().map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut V> {
        self.loose.get_mut(&key).or_else(|| self.blocks.get_mut(&(key.0 / BLOCK_HOLES))?.hole(key)?.as_mut())
    }

    /// The key must be new.
    #[inline]
    pub fn insert(&mut self, key: Key, value: V) {
        self.len += 1;
        // The lowest ranks have no holes, so that a small communicator never pays for searching them.
        if self.loose.len().min(key.0) >= LOOSE_MESSAGES
            && let Ok(number) = u32::try_from(key.1)
        {
            let empty = || Box::new(Block { numbers: [0; _], values: [const { None }; _] });
            let (block, index) =
                (self.blocks.entry(key.0 / BLOCK_HOLES).or_insert_with(empty), key.0 % BLOCK_HOLES);
            if block.values[index].is_none() {
                (block.numbers[index], block.values[index]) = (number, Some(value));
                return;
            }
        }
        self.loose.insert(key, value);
    }

    #[inline]
    pub fn remove(&mut self, key: Key) -> Option<V> {
        self.loose.remove(&key).or_else(|| self.empty_hole(key)).inspect(|_| self.len -= 1)
    }

    fn empty_hole(&mut self, key: Key) -> Option<V> {
        let block = self.blocks.get_mut(&(key.0 / BLOCK_HOLES))?;
        let value = block.hole(key)?.take();
        if block.values.iter().all(Option::is_none) {
            self.blocks.remove(&(key.0 / BLOCK_HOLES));
        }
        value
    }

    /// The messages with these keys, in order.
    #[inline]
    pub fn range(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = (Key, &V)> {
        let mut loose = self.loose.range(keys.clone()).map(|(&key, value)| (key, value)).peekable();
        let (first, last) = keys.into_inner();
        let mut holed = if self.blocks.is_empty() { None } else { self.first_in_holes(first, last) };
        std::iter::from_fn(move || {
            let Some((key, _)) = holed else { return loose.next() };
            let earlier = loose.next_if(|earlier| earlier.0 < key);
            earlier.or_else(|| std::mem::replace(&mut holed, self.first_in_holes((key.0 + 1, 0), last)))
        })
    }

    #[cold]
    fn first_in_holes(&self, first: Key, last: Key) -> Option<(Key, &V)> {
        let blocks = self.blocks.range(first.0 / BLOCK_HOLES..);
        let mut messages = blocks.flat_map(|(&place, block)| {
            let base = place * BLOCK_HOLES;
            (first.0.saturating_sub(base)..BLOCK_HOLES).filter_map(move |index| {
                Some(((base + index, block.numbers[index].into()), block.values[index].as_ref()?))
            })
        });
        messages.find(|&(key, _)| key >= first).filter(|&(key, _)| key <= last)
    }
}

impl<V> Block<V> {
    /// The sender's hole, unless another of its messages was put there.
    fn hole(&mut self, (source, number): Key) -> Option<&mut Option<V>> {
        let index = source % BLOCK_HOLES;
        (u64::from(self.numbers[index]) == number).then(|| &mut self.values[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_behaves_as_one_tree() {
        let (mut holes, mut tree, mut seed) = (UnexpectedQueue::default(), BTreeMap::new(), 1u64);
        let mut any_key = || {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1);
            ((seed >> 40) as usize % (2 * LOOSE_MESSAGES), [0, 1, 2, 3, 1 << 32][(seed >> 20) as usize % 5])
        };
        for step in 0..20 * LOOSE_MESSAGES {
            let (key, other) = (any_key(), any_key());
            let removed = tree.remove(&key);
            assert_eq!(holes.remove(key), removed);
            if removed.is_none() {
                tree.insert(key, step);
                holes.insert(key, step);
            }
            let keys = key.min(other)..=key.max(other);
            assert!(holes.range(keys.clone()).take(40).eq(tree.range(keys).take(40).map(|(&k, v)| (k, v))));
            assert_eq!((holes.len(), holes.get_mut(other)), (tree.len(), tree.get_mut(&other)));
        }
        assert!(!holes.blocks.is_empty());
        tree.keys().for_each(|&key| assert!(holes.remove(key).is_some()));
        assert!(holes.blocks.is_empty());
    }
}
