//! Telling where a model is in its steps, by a few words of its protected arrays.
//!
//! Calls cannot be counted for that. The pass that made a commit goes on to write its output, and one that restores it
//! goes on with its set-up. But from the first change of the step's number, both do the same.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_os::Region;

use super::digest::Contents;
use super::limits::{COUNTERS, MOST_STEPS, SMALL_BYTES};

/// Finds a protected array, if it can be read.
pub type Find<'a> = &'a dyn Fn(&str) -> Option<Region>;

/// A word near the start of an array, as it was last seen. A model may well keep its step in a structure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    pub name: String,
    pub offset: usize,
    pub value: Vec<u8>,
    /// How many calls since the commit have found it changed.
    pub changes: u64,
}

/// The first bytes of an array that may have a counter.
pub struct Head {
    pub bytes: Vec<u8>,
    pub contents: Contents,
    pub is_whole: bool,
}

pub type Heads = BTreeMap<String, Head>;

impl Head {
    pub fn of(region: &Region, contents: Contents) -> Option<Self> {
        let is_whole = region.len() <= SMALL_BYTES;
        let bytes = || region.to_vec(0, region.len().min(SMALL_BYTES));
        (is_whole || !contents.are_reals()).then(|| Self { bytes: bytes(), contents, is_whole })
    }
}

impl Counter {
    pub fn is(&self, other: &Self) -> bool {
        (&self.name, self.offset) == (&other.name, other.offset)
    }

    /// What its place holds in `heads`.
    pub fn value_in<'a>(&self, heads: &'a Heads) -> Option<&'a [u8]> {
        heads.get(&self.name)?.bytes.get(self.offset..self.offset + self.value.len())
    }
}

/// The words that most likely count steps: the integers that have grown least since `before`.
pub fn choose(now: &Heads, before: &Heads) -> Vec<Counter> {
    let number = |value: &[u8]| value.iter().rev().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
    let mut ranked = Vec::new();
    for (name, head) in now {
        let word_bytes = head.contents.word_bytes();
        for (value, offset) in head.bytes.chunks(word_bytes).zip((0..).step_by(word_bytes)) {
            let counter = Counter { name: name.clone(), offset, value: value.into(), changes: 0 };
            let growth = number(value).wrapping_sub(number(counter.value_in(before).unwrap_or(value)));
            let counts = (1..=MOST_STEPS).contains(&growth) && !head.contents.are_reals();
            if head.is_whole || counts {
                let class = (!counts, growth == 0, head.contents != Contents::Integers, !head.is_whole);
                ranked.push((class, growth, counter));
            }
        }
    }
    ranked.sort_by_key(|it| (it.0, it.1));
    ranked.iter().take_while(|it| it.0 == ranked[0].0).take(COUNTERS).map(|it| it.2.clone()).collect()
}

/// Reads them again, and returns those that have changed.
pub fn read(counters: &mut [Counter], find: Find) -> Vec<Counter> {
    let read_one = |counter: &mut Counter| {
        let bytes = counter.value.len();
        let region = find(&counter.name).filter(|it| it.len() >= counter.offset + bytes)?;
        counter.value = Some(region.to_vec(counter.offset, bytes)).filter(|it| *it != counter.value)?;
        counter.changes += 1;
        Some(counter.clone())
    };
    counters.iter_mut().filter_map(read_one).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(arrays: &[(&str, Contents, [u64; 2])]) -> Vec<String> {
        let [before, now] = [0, 1].map(|time| {
            let head = |&(name, contents, values): &(&str, _, [u64; 2])| {
                (name.into(), Head { bytes: values[time].to_le_bytes().into(), contents, is_whole: true })
            };
            arrays.iter().map(head).collect()
        });
        choose(&now, &before).iter().map(|it| format!("{}+{}", it.name, it.offset)).collect()
    }

    #[test]
    fn the_step_is_chosen_before_sums_constants_and_reals() {
        use Contents::{Bytes, Doubles, Integers};
        let (constant, time) = (("constant", Integers, [4, 4]), ("time", Doubles, [0, 1]));
        let sums = [("hash", Integers, [9, 3]), ("rain", Integers, [0, 70])];
        assert_eq!(
            chosen(&[constant, time, sums[0], sums[1], ("step", Integers, [5, 10])]),
            ["step+0", "rain+0"]
        );
        assert_eq!(chosen(&[constant, time, ("both", Bytes, [5 << 32 | 9, 10 << 32 | 3])]), ["both+4"]);
        assert_eq!(chosen(&[constant, time]), ["time+0"]);
    }
}
