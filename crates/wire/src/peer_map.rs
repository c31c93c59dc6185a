//! A map for small facts about peers, of whom there may be a few or tens of thousands.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::limits::{OPEN_ENTRIES, PAGE_ENTRIES, RECENT_ENTRIES};

/// No rank or process has such a key.
const NONE_RECENT: [(u32, u32); RECENT_ENTRIES] = [(u32::MAX, 0); _];

/// Which of `places` a key has in a small cache. Neighbours in a grid get different ones, even if its width is a power of two.
#[inline(always)]
pub fn cache_place(key: u32, places: usize) -> usize {
    const GOLDEN: u32 = 0x9e37_79b9;
    ((u64::from(key.wrapping_mul(GOLDEN)) * places as u64) >> u32::BITS) as usize
}

/// Values by rank or process. Those changed lately are *open*, and a hash away. When there are too many, all are packed
/// into pages of neighbours, where a small number takes one byte, and a repeated value one bit.
pub struct PeerMap<T> {
    /// Where each open value is in `open`. With the values in the map, every frame would pay for the slow `entry`.
    places: FxHashMap<u32, u32>,
    open: Vec<T>,
    /// Some of those places with their keys, by the key's [`cache_place`]. A process with a few peers never hashes.
    recent: [(u32, u32); RECENT_ENTRIES],
    /// Each page has [`PAGE_ENTRIES`] values, of which those that are open are out of date.
    packed: FxHashMap<u32, Box<[u8]>>,
}

impl<T> Default for PeerMap<T> {
    fn default() -> Self {
        Self {
            places: FxHashMap::default(),
            open: Vec::new(),
            recent: NONE_RECENT,
            packed: FxHashMap::default(),
        }
    }
}

impl<T: Copy + Default + PartialEq + Serialize + DeserializeOwned> PeerMap<T> {
    /// The value of `key`. Until it is changed, that is the default.
    #[inline(always)]
    pub fn get(&self, key: usize) -> T {
        let (recent_key, place) = self.recent[cache_place(key as u32, RECENT_ENTRIES)];
        if recent_key == key as u32 { self.open[place as usize] } else { self.get_by_hash(key) }
    }

    #[inline(never)]
    fn get_by_hash(&self, key: usize) -> T {
        self.place(key).map_or_else(|| self.look_up(key), |place| self.open[place])
    }

    /// The value of `key`, to be changed.
    #[inline(always)]
    pub fn entry(&mut self, key: usize) -> &mut T {
        let (recent_key, place) = self.recent[cache_place(key as u32, RECENT_ENTRIES)];
        let place = if recent_key == key as u32 { place as usize } else { self.make_recent(key) };
        &mut self.open[place]
    }

    /// The keys whose values `picks` accepts, in no order. It must not accept the default.
    pub fn keys_where(&self, picks: impl Fn(T) -> bool) -> impl Iterator<Item = usize> {
        let open = self.places.iter().map(|(&key, &place)| (key as usize, self.open[place as usize]));
        let packed = self
            .packed
            .iter()
            .flat_map(|(&number, page)| (number as usize * PAGE_ENTRIES..).zip(unpack(page)));
        let all = open.chain(packed.filter(|&(key, _)| self.place(key).is_none()));
        all.filter_map(move |(key, value)| picks(value).then_some(key))
    }

    #[inline(never)]
    fn make_recent(&mut self, key: usize) -> usize {
        let place = self.place(key).unwrap_or_else(|| self.open_value(key));
        self.recent[cache_place(key as u32, RECENT_ENTRIES)] = (key as u32, place as u32);
        place
    }

    #[inline(always)]
    fn place(&self, key: usize) -> Option<usize> {
        self.places.get(&(key as u32)).map(|&place| place as usize)
    }

    #[cold]
    fn look_up(&self, key: usize) -> T {
        let page = self.packed.get(&((key / PAGE_ENTRIES) as u32));
        page.and_then(|page| unpack(page).nth(key % PAGE_ENTRIES)).unwrap_or_default()
    }

    #[cold]
    fn open_value(&mut self, key: usize) -> usize {
        if self.open.len() == OPEN_ENTRIES {
            self.pack_all();
        }
        self.places.insert(key as u32, self.open.len() as u32);
        self.open.push(self.look_up(key));
        self.open.len() - 1
    }

    fn pack_all(&mut self) {
        let page_of = |&(key, _): &(u32, u32)| key / PAGE_ENTRIES as u32;
        let mut places: Vec<_> = self.places.drain().collect();
        places.sort_unstable();
        for neighbours in places.chunk_by(|a, b| page_of(a) == page_of(b)) {
            let (page, mut values) =
                (self.packed.entry(page_of(&neighbours[0])), [T::default(); PAGE_ENTRIES]);
            if let Entry::Occupied(page) = &page {
                values.iter_mut().zip(unpack(page.get())).for_each(|(value, old)| *value = old);
            }
            for &(key, place) in neighbours {
                values[key as usize % PAGE_ENTRIES] = self.open[place as usize];
            }
            page.insert_entry(pack(&values));
        }
        self.open.clear();
        self.recent = NONE_RECENT;
    }
}

/// A bit for each value that differs from the one before, a bit for each of those that is *fresh*, and then the fresh values.
/// One that is not fresh is what came before the last change. So a page of two values is short, however they are mixed.
fn pack<T: Copy + Default + Serialize + PartialEq>(values: &[T; PAGE_ENTRIES]) -> Box<[u8]> {
    let (mut changes, mut fresh, mut bytes) = (0u64, 0u64, Vec::new());
    let (mut last, mut other) = (T::default(), T::default());
    for (index, &value) in values.iter().enumerate() {
        if value == last {
            continue;
        }
        changes |= 1 << index;
        if value != other {
            fresh |= 1 << index;
            bytes = postcard::to_extend(&value, bytes).expect("a vector grows");
        }
        (last, other) = (value, last);
    }
    [&changes.to_ne_bytes()[..], &fresh.to_ne_bytes(), &bytes].concat().into()
}

fn unpack<T: Copy + Default + DeserializeOwned>(mut page: &[u8]) -> impl Iterator<Item = T> {
    let [changes, fresh] = [(); 2].map(|()| {
        let (&bits, rest) = page.split_first_chunk().expect("it was packed here");
        page = rest;
        u64::from_ne_bytes(bits)
    });
    let (mut last, mut other) = (T::default(), T::default());
    (0..PAGE_ENTRIES).map(move |index| {
        if changes & 1 << index != 0 {
            std::mem::swap(&mut last, &mut other);
        }
        if fresh & 1 << index != 0 {
            (last, page) = postcard::take_from_bytes(page).expect("it was packed here");
        }
        last
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_keeps_two_values_once_each_however_they_are_mixed() {
        let values = std::array::from_fn(|index| if index * index % 7 < 2 { 5u64 } else { 6 });
        let page = pack(&values);
        assert!(page.len() == 18 && unpack::<u64>(&page).eq(values));
    }

    #[test]
    fn the_neighbours_in_a_grid_do_not_displace_each_other() {
        for (width, rank) in
            [32, 64, 128, 256, 512].into_iter().flat_map(|it| (it..9 * it).map(move |rank| (it, rank)))
        {
            let mut places = [rank - width, rank - 1, rank + 1, rank + width].map(|key| cache_place(key, 32));
            places.sort_unstable();
            assert!(places.is_sorted_by(|a, b| a < b), "rank {rank} in rows of {width}");
        }
    }

    #[test]
    fn values_outlast_packing() {
        let (mut pages, mut plain) = (PeerMap::<u64>::default(), vec![0; 5 * OPEN_ENTRIES]);
        for step in 0..4 * plain.len() {
            let key = (step * step / 7 + step) % plain.len();
            *pages.entry(key) += 1 << (step % 60);
            plain[key] += 1 << (step % 60);
        }
        assert!(!pages.packed.is_empty());
        assert!(plain.iter().enumerate().all(|(key, &value)| pages.get(key) == value));
        let mut odd = Vec::from_iter(pages.keys_where(|value| value % 2 == 1));
        odd.sort_unstable();
        assert!(odd.into_iter().eq((0..plain.len()).filter(|&key| plain[key] % 2 == 1)));
    }
}
