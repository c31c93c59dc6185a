//! How long a call may take in weather while nothing is wrong with it. No promise says how fast a poor network is, so
//! the time that TCP takes is told apart from the time that the library takes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::FIRST_WITH_WEATHER;
use super::history::{History, TeamId, Wait};
use super::troubles::PROMISED;
use crate::fabric::Host;

/// What a call gets in all.
const LONGEST_CALL: Duration = Duration::from_secs(60);

/// The seeds that get longer. In each, a forced algorithm or tiny slabs make thousands of round trips one after another,
/// on a link that loses packets. A seed is added only once its replay has shown that, in journal/simulated-weather.md.
const SLOW_BY_PLAN: [u64; 2] = [FIRST_WITH_WEATHER + 1055, FIRST_WITH_WEATHER + 1522];

pub struct Pace<'a> {
    hosts: &'a [Host],
    is_slow_by_plan: bool,
    /// When any member of each team had frames in transit: disjoint, and in order.
    transits: RefCell<BTreeMap<TeamId, Vec<Range<Duration>>>>,
}

impl<'a> Pace<'a> {
    pub fn new(hosts: &'a [Host], seed: u64) -> Self {
        Self { hosts, is_slow_by_plan: SLOW_BY_PLAN.contains(&seed), transits: RefCell::default() }
    }

    /// Apart from the time in which its team's frames are in transit, a call gets only as long as it would on a good network.
    pub fn is_kept(&self, history: &History, wait: &Wait, span: Range<Duration>) {
        let (time, id) = (span.end - span.start, wait.meeting.0);
        if time <= PROMISED {
            return;
        }
        assert!(time <= LONGEST_CALL || self.is_slow_by_plan, "a call went on for {time:?}: {wait:?}");
        let mut transits = self.transits.borrow_mut();
        let transits = transits.entry(id).or_insert_with(|| {
            union(history.teams[&id].members.iter().flat_map(|&member| &self.hosts[member].transits))
        });
        let overlap = |it: &Range<Duration>| it.end.min(span.end).saturating_sub(it.start.max(span.start));
        let idle = time - transits.iter().map(overlap).sum();
        assert!(idle <= PROMISED, "a call went on for {idle:?} with nothing in transit: {wait:?}");
    }
}

fn union<'a>(spans: impl Iterator<Item = &'a Range<Duration>>) -> Vec<Range<Duration>> {
    let mut spans: Vec<_> = spans.cloned().collect();
    spans.sort_unstable_by_key(|span| span.start);
    spans.dedup_by(|next, kept| {
        let overlaps = next.start <= kept.end;
        kept.end = if overlaps { kept.end.max(next.end) } else { kept.end };
        overlaps
    });
    spans
}

#[cfg(test)]
mod tests {
    use shoal_plan::Layout;

    use super::*;
    use crate::Setup;
    use crate::faults::history::Activity;

    /// Processes 0 and 1 are the team, and 2 is a spare.
    fn judge(transits: [&[(u64, u64)]; 3], seconds: u64, seed: u64) {
        let span = |&(start, end)| Duration::from_secs(start)..Duration::from_secs(end);
        let hosts = transits.map(|transits| {
            let mut host = Host::default();
            host.transits.extend(transits.iter().map(span));
            host
        });
        let history = History::new(&Setup { spares: 1, ..Setup::new(&Layout::block(&[1; 3]), 0) });
        let (meeting, activity) = ((TeamId::whole(0), 1), Activity::Collective);
        let wait = Wait { process: 0, meeting, activity, since: Duration::ZERO, end: None };
        Pace::new(&hosts, seed).is_kept(&history, &wait, span(&(0, seconds)));
    }

    #[test]
    fn time_in_transit_is_not_held_against_a_call() {
        judge([&[(0, 40)], &[(30, 60)], &[]], 70, SLOW_BY_PLAN[0]);
    }

    #[test]
    #[should_panic(expected = "11s with nothing in transit")]
    fn it_counts_once_and_only_for_members_and_within_the_call() {
        judge([&[(0, 20), (39, 90)], &[(5, 10), (15, 28)], &[(0, 90)]], 40, SLOW_BY_PLAN[0]);
    }

    #[test]
    #[should_panic(expected = "went on for 61s")]
    fn it_excuses_over_a_minute_in_no_other_seed() {
        judge([&[(0, 61)], &[], &[]], 61, FIRST_WITH_WEATHER);
    }
}
