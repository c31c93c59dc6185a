//! The unexpected queue: messages with no posted receive, ordered by sender and number.
//!
//! This is the map alone, which stays small when every member of a large communicator has sent a message.
//! [`unexpected_store`](super::unexpected_store) has the entries and their data, and [`matching`](super::matching)
//! searches them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use shoal_plan::Rank;

use crate::base::limits::{BLOCK_HOLES, LOOSE_MESSAGES};

/// A message's sender and number.
pub(super) type Key = (Rank, u64);

/// A message that may be just like other senders'.
pub(super) trait Shareable: Sized {
    /// Whether one entry can stand for both.
    fn is_like(&self, other: &Self) -> bool;
    /// Another message like this one. It is asked only of one that has been like another.
    fn duplicate(&self) -> Self;
}

/// Messages are kept in a tree, which takes thrice their size. Once the tree is large, each sender gets a *hole*: an
/// array slot for one message. Neighbours whose messages are alike share an entry, and then take a byte each.
pub(super) struct UnexpectedQueue<V> {
    loose: BTreeMap<Key, V>,
    /// The holes, in blocks. No block is empty.
    blocks: BTreeMap<usize, Box<Block<V>>>,
    len: usize,
}

/// The holes of neighbouring senders.
struct Block<V> {
    /// Which of the entries each hole has, or [`EMPTY`].
    holes: [u8; BLOCK_HOLES],
    entries: Vec<Entry<V>>,
}

const EMPTY: u8 = u8::MAX;

struct Entry<V> {
    number: u32,
    /// How many holes have it. That is never none.
    users: u8,
    value: V,
}

impl<V> Default for UnexpectedQueue<V> {
    fn default() -> Self {
        Self { loose: BTreeMap::new(), blocks: BTreeMap::new(), len: 0 }
    }
}

impl<V: Shareable> UnexpectedQueue<V> {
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
        self.loose.get_mut(&key).or_else(|| self.blocks.get_mut(&(key.0 / BLOCK_HOLES))?.get_mut(key))
    }

    /// The key must be new.
    #[inline]
    pub fn insert(&mut self, key: Key, value: V) {
        self.len += 1;
        // The lowest ranks have no holes, so that a small communicator never pays for searching them.
        if self.loose.len().min(key.0) >= LOOSE_MESSAGES
            && let Ok(number) = u32::try_from(key.1)
        {
            let empty = || Box::new(Block { holes: [EMPTY; _], entries: Vec::with_capacity(1) });
            let block = self.blocks.entry(key.0 / BLOCK_HOLES).or_insert_with(empty);
            if block.holes[key.0 % BLOCK_HOLES] == EMPTY {
                block.fill(key.0, number, value);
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
        let value = block.take(key)?;
        // A message that came while the hole was full moves in. Otherwise every sender's second would stay in the tree.
        let candidates = (key.0, 0)..=(key.0, u32::MAX.into());
        let first = self.loose.range(candidates).next().map(|(&key, _)| key);
        if let Some(((source, number), next)) = first.and_then(|key| self.loose.remove_entry(&key)) {
            block.fill(source, number as u32, next);
        }
        if block.entries.is_empty() {
            self.blocks.remove(&(key.0 / BLOCK_HOLES));
        }
        Some(value)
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
                block.entry(index).map(|entry| ((base + index, entry.number.into()), &entry.value))
            })
        });
        messages.find(|&(key, _)| key >= first).filter(|&(key, _)| key <= last)
    }
}

impl<V: Shareable> Block<V> {
    fn entry(&self, source: Rank) -> Option<&Entry<V>> {
        self.entries.get(usize::from(self.holes[source % BLOCK_HOLES]))
    }

    fn fill(&mut self, source: Rank, number: u32, value: V) {
        let Some(place) = self.entries.iter().position(|it| it.number == number && it.value.is_like(&value))
        else {
            self.fill_unshared(source, number, value);
            return;
        };
        self.entries[place].users += 1;
        self.holes[source % BLOCK_HOLES] = place as u8;
    }

    fn fill_unshared(&mut self, source: Rank, number: u32, value: V) -> &mut V {
        let place = self.entries.len();
        self.holes[source % BLOCK_HOLES] = place as u8;
        self.entries.push(Entry { number, users: 1, value });
        &mut self.entries[place].value
    }

    fn get_mut(&mut self, key: Key) -> Option<&mut V> {
        let value = self.take(key)?;
        Some(self.fill_unshared(key.0, key.1 as u32, value))
    }

    /// Empties the sender's hole, unless another of its messages was put there.
    fn take(&mut self, (source, number): Key) -> Option<V> {
        self.entry(source).filter(|entry| u64::from(entry.number) == number)?;
        let place = std::mem::replace(&mut self.holes[source % BLOCK_HOLES], EMPTY);
        let entry = &mut self.entries[usize::from(place)];
        if entry.users > 1 {
            entry.users -= 1;
            return Some(entry.value.duplicate());
        }
        let value = self.entries.swap_remove(place.into()).value;
        let moved = self.entries.len() as u8;
        self.holes = self.holes.map(|hole| if hole == moved { place } else { hole });
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Shareable for usize {
        fn is_like(&self, other: &Self) -> bool {
            self == other
        }

        fn duplicate(&self) -> Self {
            *self
        }
    }

    #[test]
    fn a_change_to_one_of_many_like_messages_leaves_the_others_alone() {
        let (mut queue, senders) = (UnexpectedQueue::default(), 0..4 * LOOSE_MESSAGES);
        senders.clone().for_each(|source| queue.insert((source, 0), source / 6 % 2));
        assert!(queue.blocks.values().all(|block| block.entries.len() <= 2));
        senders.clone().step_by(5).for_each(|source| *queue.get_mut((source, 0)).unwrap() = source);
        for source in senders {
            assert_eq!(
                queue.remove((source, 0)),
                Some(if source % 5 == 0 { source } else { source / 6 % 2 })
            );
        }
    }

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
