//! What a node says beyond "alive". It can be long, so it travels apart from the heartbeats, which only name its version.
//!
//! A status does not change while time merely passes: its silences grow by a tick for each heartbeat since it was made.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::RangeSet;

use super::limits::{LISTED_SILENCES, QUIET, STALL_SLACK_TICKS, TICK, VERSIONS_PER_SERIES};

/// One node's status. Processes are given by their index on the node, so that a set takes at most a bit for
/// each.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The version rises with every change, and starts a new *series* when a silence is taken back.
    pub version: u32,
    /// The counter of the heartbeat that the status was made for.
    pub made: u32,
    /// The processes that have stopped beating.
    quiet: RangeSet,
    /// The silences of `quiet` at that heartbeat, in ticks. Beyond [`LISTED_SILENCES`], consecutive ones
    /// share the shortest.
    silences: Vec<u8>,
    /// The node has run for a while during each of those silences, and has had only short pauses.
    pub is_watched: bool,
    /// The processes that find no path to a node that is heard. Only they know of that, so if they fall silent before they
    /// have reported it, the others count from when it began. Each is stuck only since its node last found a path.
    pub stuck: RangeSet,
    /// The nodes at the other ends of those links, and this one if any fault may be its own.
    pub stuck_on: RangeSet,
    /// The silent nodes that were stuck on this one, and whose machines have since taken its data. They cannot say so themselves.
    pub freed: RangeSet,
    /// The counter of the heartbeat at which the first of them got stuck, had it also risen during pauses.
    pub stuck_at: i64,
    /// The processes in `MPI_Finalize`, unless all are done.
    pub finalizing: RangeSet,
    /// How many of the node's spares had been recruited. One more recruit makes the heartbeat's word on work
    /// out of date.
    pub recruits: usize,
    /// See [`FailureDetector::gateway`](super::failure_detector::FailureDetector::gateway).
    pub gateway: Option<Node>,
}

impl Status {
    /// `quiet` is in ascending order of the processes.
    pub fn new(made: u32, quiet: &[(usize, Duration)]) -> Self {
        let ticks = |&(_, silence): &(usize, Duration)| {
            u8::try_from(silence.as_millis() / TICK.as_millis()).unwrap_or(u8::MAX)
        };
        let sharers = quiet.chunks(quiet.len().div_ceil(LISTED_SILENCES).max(1));
        Self {
            made,
            quiet: quiet.iter().map(|&(local, _)| local).collect(),
            silences: sharers.filter_map(|sharers| sharers.iter().map(ticks).min()).collect(),
            ..Self::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.quiet.is_empty()
            && self.stuck.is_empty()
            && self.freed.is_empty()
            && self.finalizing.is_empty()
            && self.recruits == 0
            && self.gateway.is_none()
    }

    /// Becomes `fresh`, under a new version, unless it still says the same. `locals` is the node's number of processes.
    pub fn update(&mut self, fresh: Self, locals: usize) {
        let mut actual = fresh.silences_at(fresh.made, locals).peekable();
        let (mut is_overstated, mut is_understated) = (false, false);
        for (local, claimed) in self.silences_at(fresh.made, locals) {
            while actual.next_if(|&(other, _)| other < local).is_some() {}
            let ticks = actual.next_if(|&(other, _)| other == local).map_or(0, |(_, ticks)| ticks);
            is_overstated |= ticks < claimed;
            // One tick of slack keeps a run that comes a little late from making a new version.
            is_understated |= ticks > claimed.saturating_add(1);
        }
        drop(actual);
        let is_same = (&self.quiet, &self.finalizing, self.recruits, self.gateway)
            == (&fresh.quiet, &fresh.finalizing, fresh.recruits, fresh.gateway)
            && self.is_watched == fresh.is_watched
            && (&self.stuck, &self.stuck_on, &self.freed) == (&fresh.stuck, &fresh.stuck_on, &fresh.freed)
            && self.stuck_at.abs_diff(fresh.stuck_at) <= STALL_SLACK_TICKS.into();
        if is_overstated {
            *self = Self { version: (self.version + 1).next_multiple_of(VERSIONS_PER_SERIES), ..fresh };
        } else if is_understated || !is_same {
            *self = Self { version: self.version + 1, ..fresh };
        }
    }

    pub fn has_quiet_processes(&self) -> bool {
        !self.quiet.is_empty()
    }

    /// Whether each silence was listed as soon as it was due. A node that has paused lists the time that it was away.
    pub fn was_listed_when_due(&self) -> bool {
        self.silences.iter().all(|&ticks| TICK * ticks.into() <= QUIET + TICK)
    }

    /// Whether all the status's silences still go on at a heartbeat that names this version.
    pub fn holds_for(&self, version: u32) -> bool {
        self.version / VERSIONS_PER_SERIES == version / VERSIONS_PER_SERIES
    }

    /// The processes that had been silent for `limit` at the heartbeat with this counter.
    pub fn silent_at(&self, counter: u32, limit: Duration, locals: usize) -> impl Iterator<Item = usize> {
        let least = limit.as_millis().div_ceil(TICK.as_millis());
        let is_enough = move |ticks: u8| u128::from(ticks) >= least;
        let has_any =
            self.silences.iter().copied().max().is_some_and(|it| is_enough(self.grown(it, counter)));
        let silences = has_any.then(|| self.silences_at(counter, locals)).into_iter().flatten();
        silences.filter(move |&(_, ticks)| is_enough(ticks)).map(|(local, _)| local)
    }

    fn silences_at(&self, counter: u32, locals: usize) -> impl Iterator<Item = (usize, u8)> {
        let sharers = self.quiet.len().div_ceil(LISTED_SILENCES);
        let silences = self.silences.iter().flat_map(move |&it| std::iter::repeat_n(it, sharers));
        self.quiet.below(locals).zip(silences.map(move |ticks| self.grown(ticks, counter)))
    }

    /// A silence stops growing at 25.5 s, which is twice what an eviction can need.
    fn grown(&self, ticks: u8, counter: u32) -> u8 {
        ticks.saturating_add(u8::try_from(counter.saturating_sub(self.made)).unwrap_or(u8::MAX))
    }
}
