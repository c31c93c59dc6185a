//! How long a call may take in weather while nothing is wrong with it. No promise says how fast a poor network is, so
//! the time that TCP takes is told apart from the time that the library takes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::history::{History, TeamId, Wait};
use super::troubles::PROMISED;
use crate::fabric::Host;

/// What a call gets in all.
const LONGEST_CALL: Duration = Duration::from_secs(60);

pub struct Pace<'a> {
    hosts: &'a [Host],
    longest_call: Cell<Duration>,
    /// When any member of each team had frames in transit: disjoint, and in order.
    transits: RefCell<BTreeMap<TeamId, Vec<Range<Duration>>>>,
}

impl<'a> Pace<'a> {
    pub fn new(hosts: &'a [Host]) -> Self {
        Self { hosts, longest_call: Cell::default(), transits: RefCell::default() }
    }

    /// This comes after all other checks, so that a seed which is known to fail it is still held to them.
    pub fn no_call_took_over_a_minute(&self) {
        let time = self.longest_call.get();
        assert!(time <= LONGEST_CALL, "a call took over a minute, if only by TCP's timeouts: {time:?}");
    }

    /// Apart from the time in which its team's frames are in transit, a call gets only as long as it would on a good network.
    pub fn is_kept(&self, history: &History, wait: &Wait, span: Range<Duration>) {
        let (time, id) = (span.end - span.start, wait.meeting.0);
        if time <= PROMISED {
            return;
        }
        let overlap = |it: &Range<Duration>| it.end.min(span.end).saturating_sub(it.start.max(span.start));
        if time > LONGEST_CALL {
            self.longest_call.set(time.max(self.longest_call.get()));
            let lost = |&member: &usize| self.hosts[member].timeouts.iter().map(overlap).sum::<Duration>();
            let time = time - history.teams[&id].members.iter().map(lost).max().unwrap_or_default();
            assert!(time <= LONGEST_CALL, "a call went on for {time:?} apart from TCP's timeouts: {wait:?}");
        }
        let mut transits = self.transits.borrow_mut();
        let transits = transits.entry(id).or_insert_with(|| {
            union(history.teams[&id].members.iter().flat_map(|&member| &self.hosts[member].transits))
        });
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
    fn judge(transits: [&[(u64, u64)]; 3], timeouts: [&[(u64, u64)]; 3], seconds: u64) {
        let span = |&(start, end)| Duration::from_secs(start)..Duration::from_secs(end);
        let hosts = [0, 1, 2].map(|process| {
            let mut host = Host::default();
            host.transits.extend(transits[process].iter().map(span));
            host.timeouts.extend(timeouts[process].iter().map(span));
            host
        });
        let history = History::new(&Setup { spares: 1, ..Setup::new(&Layout::block(&[1; 3]), 0) });
        let (meeting, activity) = ((TeamId::whole(0), 1), Activity::Collective);
        let wait = Wait { process: 0, meeting, activity, since: Duration::ZERO, end: None };
        let pace = Pace::new(&hosts);
        pace.is_kept(&history, &wait, span(&(0, seconds)));
        pace.no_call_took_over_a_minute();
    }

    #[test]
    fn time_in_transit_is_not_held_against_a_call() {
        judge([&[(0, 40)], &[(30, 50)], &[]], [&[]; 3], 60);
    }

    #[test]
    #[should_panic(expected = "11s with nothing in transit")]
    fn it_counts_once_and_only_for_members_and_within_the_call() {
        judge([&[(0, 20), (39, 90)], &[(5, 10), (15, 28)], &[(0, 90)]], [&[]; 3], 40);
    }

    #[test]
    #[should_panic(expected = "went on for 61s apart from")]
    fn a_minute_beside_the_timeouts_of_one_member_is_a_failure_of_its_own() {
        judge([&[(0, 71)], &[], &[]], [&[(0, 10)], &[(20, 30)], &[(0, 71)]], 71);
    }

    #[test]
    #[should_panic(expected = "over a minute")]
    fn nothing_excuses_over_a_minute() {
        judge([&[(0, 61)], &[], &[]], [&[(0, 30)], &[], &[]], 61);
    }
}
