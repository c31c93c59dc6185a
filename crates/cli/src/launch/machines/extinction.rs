//! Finding out that no rank is left on any machine.
//!
//! When all end at once, nobody answers the last node's news of its deaths, nor a respawned process. Either would take that
//! for an outage. So neighbours [tell](super::Note::Extinct) each other whether ranks are left on their side of the link.

use std::time::Instant;

use crate::launch::limits::STALL;

pub struct Extinction {
    sides: Vec<Side>,
    /// Since when this machine has had no ranks.
    own: Option<Instant>,
}

#[derive(Clone, Default)]
struct Side {
    /// Since when no ranks are known beyond the link.
    extinct_at: Option<Instant>,
    /// What the neighbour was last told.
    was_told: bool,
}

impl Extinction {
    pub fn new(links: usize) -> Self {
        Self { sides: vec![Side::default(); links], own: None }
    }

    /// A neighbour that leaves counts as having said so.
    pub fn hear(&mut self, link: usize, is_extinct: bool, now: Instant) {
        self.sides[link].extinct_at = is_extinct.then_some(now);
    }

    /// Takes this machine's state, and returns what is news for each link.
    pub fn update(&mut self, has_no_ranks: bool, now: Instant) -> Vec<(usize, bool)> {
        self.own = has_no_ranks.then(|| self.own.unwrap_or(now));
        let living = self.sides.iter().filter(|side| side.extinct_at.is_none()).count();
        let news = |(link, side): (usize, &mut Side)| {
            let is_extinct = has_no_ranks && living == usize::from(side.extinct_at.is_none());
            (std::mem::replace(&mut side.was_told, is_extinct) != is_extinct).then_some((link, is_extinct))
        };
        self.sides.iter_mut().enumerate().filter_map(news).collect()
    }

    /// Ranks may run on beyond a neighbour that has left. So some word must be about as new as the end of this machine's
    /// ranks: the network was then up, and they would have answered.
    pub fn is_complete(&self) -> bool {
        let is_new =
            |side: &Side| side.extinct_at.zip(self.own).is_some_and(|(theirs, own)| theirs + STALL >= own);
        self.sides.iter().all(|side| side.extinct_at.is_some()) && self.sides.iter().any(is_new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_is_told_once_no_rank_is_left_on_this_side_and_again_if_one_comes_back() {
        let (mut extinction, now) = (Extinction::new(2), Instant::now());
        assert_eq!(extinction.update(true, now), []);
        extinction.hear(0, true, now);
        assert_eq!(extinction.update(true, now), [(1, true)]);
        assert!(!extinction.is_complete());
        extinction.hear(1, true, now);
        assert!(extinction.is_complete());
        assert_eq!(extinction.update(false, now), [(1, false)]);
        assert!(!extinction.is_complete());
    }

    #[test]
    fn a_neighbour_that_left_long_ago_shows_nothing() {
        let (mut extinction, now) = (Extinction::new(1), Instant::now());
        extinction.hear(0, true, now);
        extinction.update(true, now + 2 * STALL);
        assert!(!extinction.is_complete());
    }
}
