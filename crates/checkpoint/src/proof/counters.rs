//! Telling where a model is in its steps, by the small arrays that it has protected.
//!
//! Calls cannot be counted for that. The pass that made a commit goes on to write its output, and one that restores it
//! goes on with its set-up. But from the first change of the step's number, both do the same.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_os::Region;

use super::digest::Contents;
use super::limits::COUNTERS;

/// Finds a protected array, if it can be read.
pub type Find<'a> = &'a dyn Fn(&str) -> Option<Region>;

/// A small array, as it was last seen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    pub name: String,
    pub value: Vec<u8>,
    /// How many calls since the commit have found it changed.
    pub changes: u64,
}

/// Those of the small arrays that most likely count steps: the integers that have grown least since `before`.
pub fn choose(
    now: &BTreeMap<String, Vec<u8>>,
    before: &BTreeMap<String, Vec<u8>>,
    contents: impl Fn(&str) -> Contents,
) -> Vec<Counter> {
    let number = |value: &[u8]| value.iter().take(8).rev().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
    let mut ranked = Vec::from_iter(now.iter().map(|(name, value)| {
        let earlier = before.get(name).unwrap_or(value);
        let class = (earlier == value, contents(name).are_reals(), contents(name) != Contents::Integers);
        (class, number(value).wrapping_sub(number(earlier)), name, value)
    }));
    ranked.sort();
    let best = ranked.iter().take_while(|it| it.0 == ranked[0].0).take(COUNTERS);
    best.map(|&(_, _, name, value)| Counter { name: name.clone(), value: value.clone(), changes: 0 })
        .collect()
}

/// Reads them again, and returns those that have changed.
pub fn read(counters: &mut [Counter], find: Find) -> Vec<Counter> {
    let read_one = |counter: &mut Counter| {
        let region = find(&counter.name).filter(|it| it.len() == counter.value.len())?;
        counter.value = Some(region.to_vec(0, region.len())).filter(|it| *it != counter.value)?;
        counter.changes += 1;
        Some(counter.clone())
    };
    counters.iter_mut().filter_map(read_one).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_step_is_chosen_before_sums_constants_and_reals() {
        let arrays = |values: [u64; 6]| {
            let names = ["a", "b", "c", "constant", "step", "time"].map(String::from);
            BTreeMap::from_iter(names.into_iter().zip(values.map(|it| it.to_le_bytes().to_vec())))
        };
        let contents = |name: &str| if name == "time" { Contents::Doubles } else { Contents::Integers };
        let chosen = choose(&arrays([900, 3, 70, 4, 10, 1]), &arrays([0, 9, 0, 4, 5, 0]), contents);
        assert_eq!(Vec::from_iter(chosen.iter().map(|it| &*it.name)), ["step", "c", "a"]);
    }
}
