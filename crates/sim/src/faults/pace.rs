//! How long a call may take in weather while nothing is wrong with it. No promise says how fast a poor network is, so
//! the time that TCP takes is told apart from the time that the library takes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use shoal_plan::Machine;

use super::history::{History, TeamId, Wait};
use super::troubles::PROMISED;
use crate::Setup;
use crate::fabric::Host;

/// What a call gets in all.
const LONGEST_CALL: Duration = Duration::from_secs(60);

pub struct Pace<'a> {
    hosts: &'a [Host],
    /// A forced algorithm or tiny slabs make a thousand round trips in a row. Where a tenth of all packets are lost, hundreds of
    /// those wait 200 ms for TCP, whatever the library does. Only there do the unluckiest member's timeouts not count.
    is_slow_by_setup: bool,
    /// When any member of each team had frames in transit: disjoint, and in order.
    transits: RefCell<BTreeMap<TeamId, Vec<Range<Duration>>>>,
}

impl<'a> Pace<'a> {
    pub fn new(hosts: &'a [Host], setup: &Setup) -> Self {
        let is_lossy = setup.hardware.weather.as_ref().is_some_and(|weather| weather.loss >= 0.1);
        let is_forced = setup.algorithm.is_some()
            || setup.machine.link_bytes_per_ms < Machine::default().link_bytes_per_ms;
        Self { hosts, is_slow_by_setup: is_lossy && is_forced, transits: RefCell::default() }
    }

    /// Apart from the time in which its team's frames are in transit, a call gets only as long as it would on a good network.
    pub fn is_kept(&self, history: &History, wait: &Wait, span: Range<Duration>) {
        let (time, id) = (span.end - span.start, wait.meeting.0);
        if time <= PROMISED {
            return;
        }
        let overlap = |it: &Range<Duration>| it.end.min(span.end).saturating_sub(it.start.max(span.start));
        if time > LONGEST_CALL {
            assert!(self.is_slow_by_setup, "a call went on for {time:?} in all: {wait:?}");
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
    use crate::fabric::Weather;
    use crate::faults::history::Activity;

    /// Processes 0 and 1 are the team, and 2 is a spare.
    fn judge(transits: [&[(u64, u64)]; 3], timeouts: [&[(u64, u64)]; 3], seconds: u64) {
        judge_in(0.1, Some("flat"), transits, timeouts, seconds);
    }

    fn judge_in(
        loss: f64,
        algorithm: Option<&str>,
        transits: [&[(u64, u64)]; 3],
        timeouts: [&[(u64, u64)]; 3],
        seconds: u64,
    ) {
        let span = |&(start, end)| Duration::from_secs(start)..Duration::from_secs(end);
        let hosts = [0, 1, 2].map(|process| {
            let mut host = Host::default();
            host.transits.extend(transits[process].iter().map(span));
            host.timeouts.extend(timeouts[process].iter().map(span));
            host
        });
        let mut setup = Setup {
            spares: 1,
            algorithm: algorithm.map(str::to_owned),
            ..Setup::new(&Layout::block(&[1; 3]), 0)
        };
        setup.hardware.weather = Some(Weather { packets_per_second: 1e6, queue: Duration::ZERO, loss });
        let history = History::new(&setup);
        let (meeting, activity) = ((TeamId::whole(0), 1), Activity::Collective);
        let wait = Wait { process: 0, meeting, activity, since: Duration::ZERO, end: None };
        Pace::new(&hosts, &setup).is_kept(&history, &wait, span(&(0, seconds)));
    }

    #[test]
    fn time_in_transit_is_not_held_against_a_call() {
        judge([&[(0, 40)], &[(30, 60)], &[]], [&[(0, 10)], &[], &[]], 70);
    }

    #[test]
    #[should_panic(expected = "11s with nothing in transit")]
    fn it_counts_once_and_only_for_members_and_within_the_call() {
        judge([&[(0, 20), (39, 90)], &[(5, 10), (15, 28)], &[(0, 90)]], [&[]; 3], 40);
    }

    #[test]
    #[should_panic(expected = "went on for 61s")]
    fn beyond_a_minute_only_the_timeouts_of_one_member_are_excused() {
        judge([&[(0, 71)], &[], &[]], [&[(0, 10)], &[(20, 30)], &[(0, 71)]], 71);
    }

    #[test]
    #[should_panic(expected = "went on for 61s in all")]
    fn none_are_if_the_library_chose_the_plan() {
        judge_in(0.1, None, [&[(0, 61)], &[], &[]], [&[(0, 30)], &[], &[]], 61);
    }

    #[test]
    #[should_panic(expected = "went on for 61s in all")]
    fn nor_if_few_packets_are_lost() {
        judge_in(0.01, Some("flat"), [&[(0, 61)], &[], &[]], [&[(0, 30)], &[], &[]], 61);
    }
}
