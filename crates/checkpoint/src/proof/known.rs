//! What the proof knows of the protected arrays.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use shoal_os::Region;
use shoal_program::freed::Watch;

use super::counters::{Find, Head, Heads};
use super::digest::{Contents, Digest};
use crate::image::Image;

#[derive(Default)]
pub struct Known {
    contents: BTreeMap<String, Contents>,
    /// As they were last committed or restored.
    pub heads: Heads,
    /// Where they were then.
    spans: BTreeMap<String, Range<usize>>,
    named_again: BTreeSet<String>,
    /// Those that have left their memory between two commits, unseen. To swap with another protected array is not to leave it.
    pub moved: BTreeSet<String>,
    scratch: Vec<u8>,
    /// During a check, the addresses of those that are taken to stay where they were last named.
    fixed: BTreeMap<String, usize>,
    frees: Option<Watch>,
}

pub fn digests_of(image: &Image) -> BTreeMap<String, Digest> {
    let mut scratch = Vec::new();
    let digest = |(name, _): &(String, _)| {
        let bytes = image.array(name)?;
        Some((name.clone(), shoal_os::scope(|it| Digest::of(&it.borrow(bytes), &mut scratch))))
    };
    image.header.arrays.iter().filter_map(digest).collect()
}

impl Known {
    /// For an array that has been restored, or has kept its first value.
    pub fn note_restore(&mut self, name: &str, element: Option<&str>, region: &Region) {
        self.contents.insert(name.into(), Contents::of(element));
        self.heads.extend(Head::of(region, Contents::of(element)).map(|head| (name.into(), head)));
        self.spans.insert(name.into(), region.span());
    }

    /// For an array that is named again.
    pub fn note_naming(&mut self, name: &str) {
        self.contents.entry(name.into()).or_insert(Contents::Bytes);
        self.named_again.insert(name.into());
    }

    /// For an array that is taken to stay at `address` until it is named again, or else that is followed.
    pub fn watch_place(&mut self, name: &str, address: Option<usize>) {
        self.fixed.remove(name);
        if let Some(address) = address {
            self.frees.get_or_insert_with(Watch::begin).add(address);
            self.fixed.insert(name.into(), address);
        }
    }

    /// Ends that watch, and returns the arrays whose memory has been freed meanwhile.
    pub fn take_freed(&mut self) -> BTreeSet<String> {
        let Some(frees) = self.frees.take() else { return BTreeSet::new() };
        std::mem::take(&mut self.fixed)
            .into_iter()
            .filter(|it| frees.has_seen_freed(it.1))
            .map(|it| it.0)
            .collect()
    }

    /// For a commit, at which all arrays are where they are said to be.
    pub fn note_moves(&mut self, find: Find) {
        let names = std::mem::take(&mut self.named_again);
        let now =
            BTreeMap::from_iter(names.into_iter().filter_map(|name| find(&name).map(|it| (name, it.span()))));
        let has_left = |name: &&String| {
            self.spans.get(*name).is_some_and(|old| !old.is_empty() && !now.values().any(|it| it == old))
        };
        // An array that takes over the memory of one that leaves its own will leave it in turn.
        if now.keys().any(|name| has_left(&name)) {
            let moved = now
                .keys()
                .filter(|&name| self.spans.get(name).is_some_and(|old| !old.is_empty() && *old != now[name]));
            self.moved.extend(moved.cloned());
        }
        self.spans.extend(now);
    }

    /// Returns the heads from before.
    pub fn note_commit(&mut self, regions: &BTreeMap<String, Region>) -> Heads {
        let head =
            |(name, &contents): (&String, _)| Some((name.clone(), Head::of(regions.get(name)?, contents)?));
        std::mem::replace(&mut self.heads, self.contents.iter().filter_map(head).collect())
    }

    pub fn names(&self) -> BTreeSet<String> {
        self.contents.keys().cloned().collect()
    }

    pub fn contents_of(&self, name: &str) -> Option<Contents> {
        self.contents.get(name).copied()
    }

    pub fn digests(&mut self, find: Find) -> BTreeMap<String, Digest> {
        let digest = |(name, &contents): (&String, _)| {
            Some((name.clone(), Digest::of_typed(&find(name)?, contents, &mut self.scratch)))
        };
        self.contents.iter().filter_map(digest).collect()
    }
}
