//! A map for small facts about peers, of whom there may be a few or tens of thousands.

use rustc_hash::FxHashMap;

use crate::limits::PAGE_ENTRIES;

/// Values by rank or process, in pages of neighbours. When all have one, a hash table would be up to three times as
/// large, with its keys and its empty half, and larger again while it grows.
pub struct Pages<T>(FxHashMap<usize, Box<[T; PAGE_ENTRIES]>>);

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<T: Copy + Default> Pages<T> {
    /// The value of `key`. Until it is changed, that is the default or `None`.
    #[inline(always)]
    pub fn get(&self, key: usize) -> Option<&T> {
        self.0.get(&(key / PAGE_ENTRIES)).map(|page| &page[key % PAGE_ENTRIES])
    }

    /// The value of `key`, to be changed.
    #[inline(always)]
    pub fn entry(&mut self, key: usize) -> &mut T {
        let page = self.0.entry(key / PAGE_ENTRIES).or_insert_with(|| Box::new([T::default(); PAGE_ENTRIES]));
        &mut page[key % PAGE_ENTRIES]
    }
}
