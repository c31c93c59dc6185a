//! A map whose busiest keys are found without hashing.

use std::hash::Hash;
use std::ops::Index;

use rustc_hash::FxHashMap;
use shoal_plan::Rank;
use shoal_wire::{CommId, cache_place};

/// How many keys can be remembered.
const HINTS: usize = 16;

pub(crate) trait Key: Copy + Eq + Hash {
    fn low_bits(self) -> u32;
}

impl Key for Rank {
    #[inline(always)]
    fn low_bits(self) -> u32 {
        self as u32
    }
}

impl Key for CommId {
    #[inline(always)]
    fn low_bits(self) -> u32 {
        self.to_bits() as u32
    }
}

/// The values lie side by side in a slab. Each message looks up its communicator thrice and its receiver once, and a
/// *hint* of where the key was last found makes that a comparison.
pub(crate) struct SlabMap<K, V> {
    slab: Vec<(K, V)>,
    places: FxHashMap<K, u32>,
    /// Places in the slab, by the keys' low bits. Any may be out of date.
    hints: [u32; HINTS],
}

impl<K, V> Default for SlabMap<K, V> {
    fn default() -> Self {
        Self { slab: Vec::new(), places: FxHashMap::default(), hints: [0; HINTS] }
    }
}

impl<K: Key, V> SlabMap<K, V> {
    pub fn len(&self) -> usize {
        self.slab.len()
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.places.contains_key(key)
    }

    #[inline(always)]
    pub fn get(&self, key: &K) -> Option<&V> {
        match self.slab.get(self.hints[hint_of(*key)] as usize) {
            Some((found, value)) if found == key => Some(value),
            _ => Some(&self.slab[self.place(*key)?].1),
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let place = self.hints[hint_of(*key)] as usize;
        if place < self.slab.len() && self.slab[place].0 == *key {
            return Some(&mut self.slab[place].1);
        }
        self.find_and_hint(*key)
    }

    #[inline(never)]
    fn place(&self, key: K) -> Option<usize> {
        self.places.get(&key).map(|&place| place as usize)
    }

    #[inline(never)]
    fn find_and_hint(&mut self, key: K) -> Option<&mut V> {
        let place = *self.places.get(&key)?;
        self.hints[hint_of(key)] = place;
        Some(&mut self.slab[place as usize].1)
    }

    /// Gives `key` this value, in place of any other.
    pub fn insert(&mut self, key: K, value: V) -> &mut V {
        let place = *self.places.entry(key).or_insert(self.slab.len() as u32);
        self.hints[hint_of(key)] = place;
        match self.slab.get_mut(place as usize) {
            Some(entry) => entry.1 = value,
            None => self.slab.push((key, value)),
        }
        &mut self.slab[place as usize].1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let place = self.places.remove(key)?;
        let (_, value) = self.slab.swap_remove(place as usize);
        if let Some((moved, _)) = self.slab.get(place as usize) {
            *self.places.get_mut(moved).expect("every key has a place") = place;
        }
        Some(value)
    }

    /// Removes the entries that `goes` picks, as they are handed out.
    pub fn extract_if(&mut self, goes: impl Fn(&K, &V) -> bool) -> impl Iterator<Item = (K, V)> {
        let keys: Vec<K> = self.iter().filter(|(key, value)| goes(key, value)).map(|(&key, _)| key).collect();
        keys.into_iter().filter_map(|key| Some((key, self.remove(&key)?)))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> + Clone {
        self.places.iter().map(|(key, &place)| (key, &self.slab[place as usize].1))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.slab.iter_mut().map(|(key, value)| (&*key, value))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> + Clone {
        self.places.keys()
    }

    pub fn values(&self) -> impl Iterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.iter_mut().map(|(_, value)| value)
    }
}

#[inline(always)]
fn hint_of(key: impl Key) -> usize {
    cache_place(key.low_bits(), HINTS)
}

impl<K: Key, V> Index<&K> for SlabMap<K, V> {
    type Output = V;

    #[inline(always)]
    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_stale_hint_never_gives_another_keys_value() {
        let (mut map, mut plain) = (SlabMap::<Rank, usize>::default(), BTreeMap::new());
        for step in 0..20_000 {
            let key = (step * step / 7 + step) % 50 + ((step % 3) << 16);
            match step % 7 {
                0..3 => _ = plain.insert(key, *map.insert(key, step)),
                3 | 4 => assert_eq!(map.remove(&key), plain.remove(&key)),
                5 => assert_eq!(map.get_mut(&key), plain.get_mut(&key)),
                _ => assert_eq!(
                    map.extract_if(|_, value| value % 97 == step % 97).collect::<BTreeMap<_, _>>(),
                    plain.extract_if(.., |_, value| *value % 97 == step % 97).collect()
                ),
            }
            assert!(map.len() == plain.len() && plain.iter().all(|(key, value)| map[key] == *value));
        }
    }
}
