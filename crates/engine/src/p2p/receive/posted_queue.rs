//! The posted queue: receives that wait for a message. A message takes the oldest that it matches.
//!
//! Most messages match one of the first few, so the receives stand in line. When a message has passed over many, those
//! are *filed* by their patterns, and no later message passes over them again. All that are filed are older than the line.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use shoal_plan::Rank;
use shoal_wire::{Buffer, Envelope, FIRST_OWN_TAG, Tag, matched_part};

use super::Pattern;
use super::line::Line;
use crate::base::Request;
use crate::base::limits::SKIPPED_RECEIVES;

pub(super) struct Posted<M> {
    pub request: Request,
    pub pattern: Pattern,
    pub buffer: Buffer<M>,
}

pub(super) struct PostedQueue<M> {
    line: Line<M>,
    /// The filed receives, by pattern. No list is empty.
    filed: FxHashMap<Pattern, VecDeque<Posted<M>>>,
    /// The patterns of the filed receives, by the serial numbers of their requests.
    filed_patterns: FxHashMap<u64, Pattern>,
    /// Whether a pattern with a wildcard has been filed since `filed` was last empty.
    has_filed_wildcards: bool,
}

/// Where a receive was found. It holds until the queue is changed.
#[derive(Clone, Copy)]
pub(super) enum Place {
    InLine(usize),
    FirstOf(Pattern),
}

/// Finds a request's receive. Each list is in the order of its requests.
fn index_in<M>(list: &VecDeque<Posted<M>>, request: Request) -> Option<usize> {
    list.binary_search_by_key(&request.serial, |posted| posted.request.serial).ok()
}

impl<M> Default for PostedQueue<M> {
    fn default() -> Self {
        Self {
            line: Line::new(),
            filed: FxHashMap::default(),
            filed_patterns: FxHashMap::default(),
            has_filed_wildcards: false,
        }
    }
}

impl<M> PostedQueue<M> {
    pub fn is_empty(&self) -> bool {
        self.line.len() == 0 && self.filed.is_empty()
    }

    pub fn is_short(&self) -> bool {
        self.line.len() <= SKIPPED_RECEIVES && self.filed.is_empty()
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &Posted<M>> {
        self.line.iter().chain(self.filed.values().flatten())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Posted<M>> {
        self.line.iter_mut().chain(self.filed.values_mut().flatten())
    }

    /// The receives that are not filed, the newest first.
    pub fn latest(&self) -> impl Iterator<Item = &Posted<M>> {
        self.line.iter().rev()
    }

    #[inline(always)]
    pub fn push(&mut self, posted: Posted<M>) {
        self.line.push(posted);
    }

    /// The receive that a message would get.
    #[inline(always)]
    pub fn find(&self, envelope: &Envelope) -> Option<(Place, &Posted<M>)> {
        if !self.filed.is_empty()
            && let Some(posted) = self.find_filed(envelope.source, envelope.tag)
        {
            return Some((Place::FirstOf(posted.pattern), posted));
        }
        let (place, posted) = self.line.find(
            #[inline(always)]
            |posted| posted.pattern.matches(envelope),
        )?;
        Some((Place::InLine(place), posted))
    }

    #[inline(never)]
    fn find_filed(&self, source: Rank, whole_tag: Tag) -> Option<&Posted<M>> {
        let first_of = |source, tag| self.filed.get(&Pattern { source, tag })?.front();
        let (source, tag) = (Some(source), Some(matched_part(whole_tag)));
        if !self.has_filed_wildcards {
            return first_of(source, tag);
        }
        let any_tag =
            [source, None].map(|source| first_of(source, None).filter(|_| whole_tag < FIRST_OWN_TAG));
        let matches = [first_of(source, tag), first_of(None, tag)].into_iter().chain(any_tag);
        matches.flatten().min_by_key(|posted| posted.request.serial)
    }

    #[inline(always)]
    pub fn remove(&mut self, place: Place) -> Posted<M> {
        match place {
            Place::InLine(place) => {
                self.file_if_many(place);
                self.line.take(place)
            }
            Place::FirstOf(pattern) => self.remove_filed(pattern, 0).expect("it has just been found"),
        }
    }

    #[inline(never)]
    fn remove_filed(&mut self, pattern: Pattern, index: usize) -> Option<Posted<M>> {
        let Entry::Occupied(mut list) = self.filed.entry(pattern) else { return None };
        let removed = list.get_mut().remove(index);
        if list.get().is_empty() {
            list.remove();
        }
        let removed = removed?;
        self.filed_patterns.remove(&removed.request.serial);
        Some(removed)
    }

    /// Takes note that a message has matched no receive.
    #[inline]
    pub fn file_unmatched(&mut self) {
        self.file_if_many(self.line.end());
    }

    /// Takes note that a search has come as far as this place in line, which keeps its receive.
    #[inline(always)]
    fn file_if_many(&mut self, place: usize) {
        if self.line.is_far(place) {
            self.file_before(place);
        }
    }

    #[cold]
    fn file_before(&mut self, place: usize) {
        self.has_filed_wildcards &= !self.filed.is_empty();
        for posted in self.line.clear_way_to(place) {
            self.has_filed_wildcards |= posted.pattern.source.is_none() || posted.pattern.tag.is_none();
            self.filed_patterns.insert(posted.request.serial, posted.pattern);
            self.filed.entry(posted.pattern).or_insert_with(|| VecDeque::with_capacity(1)).push_back(posted);
        }
    }

    /// Whether a receive admits `source` and has this very `tag`. Those that it passes over are filed, as by a message.
    pub fn wants(&mut self, source: Rank, tag: Option<Tag>) -> bool {
        let patterns = [Some(source), None].map(|source| Pattern { source, tag });
        if patterns.iter().any(|pattern| self.filed.contains_key(pattern)) {
            return true;
        }
        let place = self.line.find(|posted| patterns.contains(&posted.pattern)).map(|found| found.0);
        self.file_if_many(place.unwrap_or(self.line.end()));
        place.is_some()
    }

    /// Whether the receive of a request is here, given its pattern.
    pub fn has(&self, request: Request, pattern: Pattern) -> bool {
        self.line.find_request(request).is_some()
            || self.filed.get(&pattern).is_some_and(|list| index_in(list, request).is_some())
    }

    /// The pattern of a request's receive, if that is here.
    pub fn pattern_of(&self, request: Request) -> Option<Pattern> {
        let in_line = self.line.find_request(request).map(|(_, posted)| posted.pattern);
        in_line.or_else(|| self.filed_patterns.get(&request.serial).copied())
    }

    /// Removes the receive of a request. False if it is not here.
    pub fn withdraw(&mut self, request: Request) -> bool {
        if let Some((place, _)) = self.line.find_request(request) {
            self.line.take(place);
            return true;
        }
        let Some(&pattern) = self.filed_patterns.get(&request.serial) else { return false };
        index_in(&self.filed[&pattern], request).and_then(|index| self.remove_filed(pattern, index)).is_some()
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(&Posted<M>) -> bool) {
        self.filed.retain(|_, list| {
            list.retain(|posted| {
                let is_kept = keeps(posted);
                if !is_kept {
                    self.filed_patterns.remove(&posted.request.serial);
                }
                is_kept
            });
            !list.is_empty()
        });
        self.line.retain(keeps);
    }
}

#[cfg(test)]
mod tests {
    use shoal_wire::CommId;

    use super::*;
    use crate::base::Requests;

    #[test]
    fn a_message_gets_the_oldest_receive_that_it_matches_whether_or_not_that_is_filed() {
        let (mut queue, mut requests) = (PostedQueue::default(), Requests::default());
        let (mut plain, mut filed_matches) = (Vec::<(Request, Pattern)>::new(), 0);
        let mut seed = 1u64;
        let mut below = |limit: usize| {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1);
            (seed >> 40) as usize % limit
        };
        for step in 0..50_000 {
            // The queue grows and drains in turn, and has wildcards every other time.
            let (posts, has_wildcards) = (if step / 1000 % 2 == 0 { 7 } else { 1 }, step / 2000 % 2 == 0);
            let (source, tag) = (below(8), [0, 1, 2, 3, FIRST_OWN_TAG][below(5)]);
            if below(10) < posts {
                let mut is_named = || !has_wildcards || below(8) > 0;
                let pattern =
                    Pattern { source: is_named().then_some(source), tag: is_named().then_some(tag) };
                let request = requests.open(CommId::WORLD, false);
                queue.push(Posted { request, pattern, buffer: Buffer { memory: (), bytes: 0 } });
                plain.push((request, pattern));
            } else if below(20) == 0 && !plain.is_empty() {
                let (request, pattern) = plain.remove(below(plain.len()));
                assert!(queue.has(request, pattern));
                assert_eq!(queue.pattern_of(request), Some(pattern));
                assert!(queue.withdraw(request));
                assert!(!queue.withdraw(request));
                assert!(!queue.has(request, pattern));
            } else {
                let envelope = Envelope { source, tag, bytes: 0 };
                let index = plain.iter().position(|(_, pattern)| pattern.matches(&envelope));
                let place = queue.find(&envelope).map(|(place, _)| place);
                filed_matches += usize::from(matches!(place, Some(Place::FirstOf(_))));
                assert_eq!(
                    place.map(|place| queue.remove(place).request),
                    index.map(|index| plain.remove(index).0)
                );
                if place.is_none() {
                    queue.file_unmatched();
                }
            }
            assert_eq!((queue.iter().count(), queue.is_empty()), (plain.len(), plain.is_empty()));
        }
        assert!(filed_matches > 1000, "only {filed_matches} were found among the filed");
    }
}
