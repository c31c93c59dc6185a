//! The posted receives that are not filed, in the order in which they were posted.
//!
//! A halo's messages come in any order. So a receive that is taken leaves a hole, and no other has to move.

use super::posted_queue::Posted;
use crate::base::Request;
use crate::base::limits::SKIPPED_RECEIVES;

pub(super) struct Line<M> {
    /// Each place has the serial number of the request whose receive is or was there.
    places: Vec<(u64, Option<Posted<M>>)>,
    /// All places before this one are holes.
    first: usize,
    len: usize,
}

impl<M> Line<M> {
    pub fn new() -> Self {
        Self { places: Vec::new(), first: 0, len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The place after the last.
    pub fn end(&self) -> usize {
        self.places.len()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Posted<M>> {
        self.places[self.first..].iter().filter_map(|(_, posted)| posted.as_ref())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Posted<M>> {
        self.places.iter_mut().filter_map(|(_, posted)| posted.as_mut())
    }

    /// Adds a receive, after which the others may have new places.
    #[inline(always)]
    pub fn push(&mut self, posted: Posted<M>) {
        if self.len == 0 {
            // Holes have nothing to drop.
            while let Some(hole) = self.places.pop() {
                std::mem::forget(hole);
            }
            self.first = 0;
        } else if self.places.len() / 2 > self.len.wrapping_add(SKIPPED_RECEIVES / 2) {
            self.retain(|_| true);
        }
        self.places.push((posted.request.serial, Some(posted)));
        self.len = self.len.wrapping_add(1);
    }

    /// The first receive that `is_wanted`, and its place.
    #[inline(always)]
    pub fn find(&self, is_wanted: impl Fn(&Posted<M>) -> bool) -> Option<(usize, &Posted<M>)> {
        for place in self.first..self.places.len() {
            if let (_, Some(posted)) = &self.places[place]
                && is_wanted(posted)
            {
                return Some((place, posted));
            }
        }
        None
    }

    /// The receive of a request, and its place.
    pub fn find_request(&self, request: Request) -> Option<(usize, &Posted<M>)> {
        let index = self.places[self.first..].binary_search_by_key(&request.serial, |place| place.0).ok()?;
        Some((self.first + index, self.places[self.first + index].1.as_ref()?))
    }

    #[inline(always)]
    pub fn take(&mut self, place: usize) -> Posted<M> {
        self.len -= 1;
        if self.len == 0 {
            self.first = self.places.len();
        } else if place == self.first {
            self.first += 1;
        }
        self.places[place].1.take().expect("it has just been found")
    }

    /// Whether a search passes over many places before it comes to `place`.
    #[inline(always)]
    pub fn is_far(&self, place: usize) -> bool {
        place > self.first.wrapping_add(SKIPPED_RECEIVES)
    }

    /// Shortens the search for `place`, by closing the holes before it. If there are still many receives, it gives them all up.
    pub fn clear_way_to(&mut self, place: usize) -> impl Iterator<Item = Posted<M>> {
        let mut first = place;
        for index in (self.first..place).rev() {
            if self.places[index].1.is_some() {
                first -= 1;
                self.places.swap(index, first);
            }
        }
        self.first = first;
        let end = if self.is_far(place) { place } else { first };
        (first..end).map(|place| self.take(place))
    }

    #[inline(never)]
    pub fn retain(&mut self, mut keeps: impl FnMut(&Posted<M>) -> bool) {
        self.places.retain(|(_, posted)| posted.as_ref().is_some_and(&mut keeps));
        (self.first, self.len) = (0, self.places.len());
    }
}
