//! A map for small facts about peers, of whom there may be a few or tens of thousands.

use rustc_hash::FxHashMap;

use crate::limits::PAGE_ENTRIES;

/// Values by rank or process, in pages of neighbours. When all have one, a hash table would be up to three times as
/// large, with its keys and its empty half, and larger again while it grows.
pub struct Pages<T> {
    /// Where each page is in `pages`. With the pages in the map, every frame would pay for the slow `entry`.
    places: FxHashMap<u32, u32>,
    pages: Vec<Box<[T; PAGE_ENTRIES]>>,
}

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Self { places: FxHashMap::default(), pages: Vec::new() }
    }
}

impl<T: Copy + Default> Pages<T> {
    /// The value of `key`. Until it is changed, that is the default or `None`.
    #[inline(always)]
    pub fn get(&self, key: usize) -> Option<&T> {
        Some(&self.pages[self.place(key)?][key % PAGE_ENTRIES])
    }

    /// The value of `key`, to be changed.
    #[inline(always)]
    pub fn entry(&mut self, key: usize) -> &mut T {
        let place = self.place(key).unwrap_or_else(|| self.add_page(key));
        &mut self.pages[place][key % PAGE_ENTRIES]
    }

    #[inline(always)]
    fn place(&self, key: usize) -> Option<usize> {
        self.places.get(&((key / PAGE_ENTRIES) as u32)).map(|&place| place as usize)
    }

    #[cold]
    fn add_page(&mut self, key: usize) -> usize {
        self.places.insert((key / PAGE_ENTRIES) as u32, self.pages.len() as u32);
        self.pages.push(Box::new([T::default(); PAGE_ENTRIES]));
        self.pages.len() - 1
    }
}
