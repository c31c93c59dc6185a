//! The tasks that have not been seen to end, and whether the job has ended without them.
//!
//! `srun` would wait for ever for a task that is stopped, or whose node is frozen.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_plan::Rank;

use crate::launch::ledger::Ledger;
use crate::launch::limits::{STRANDED, TASK_BEAT};
use crate::launch::wire::Ending;

pub struct Roster {
    pub ledger: Ledger,
    /// When each last said that its rank runs.
    heard: BTreeMap<Rank, Duration>,
    withdrawn: BTreeSet<Rank>,
    failed_finalizes: usize,
    /// How many programs each task has begun to start, and how many have finished that. A script may run several in turn.
    starts: BTreeMap<Rank, usize>,
    joins: BTreeMap<Rank, usize>,
    /// Of the tasks that have ended, the first with the fewest joins.
    earliest_end: Option<(usize, Rank, Ending)>,
    /// It stands still while the launcher is suspended, or is behind with the output that records travel among.
    clock: Duration,
    /// A task that has not been heard since this time has missed the end of another. So the job is not merely suspended.
    outlived: Option<Duration>,
    /// Since when only tasks have been left that the job has no use for.
    deserted: Option<Duration>,
    /// Whether silence counts as a failure.
    timeouts: bool,
}

impl Roster {
    pub fn new(ranks: usize, is_newcomer: bool, timeouts: bool) -> Self {
        Self {
            ledger: Ledger::new(0..ranks, is_newcomer),
            // A task may be slow to start.
            heard: (0..ranks).map(|rank| (rank, Duration::MAX)).collect(),
            withdrawn: BTreeSet::new(),
            failed_finalizes: 0,
            starts: BTreeMap::new(),
            joins: BTreeMap::new(),
            earliest_end: None,
            clock: Duration::ZERO,
            outlived: None,
            deserted: None,
            timeouts,
        }
    }

    pub fn hear(&mut self, rank: Rank) {
        self.heard.entry(rank).and_modify(|time| *time = self.clock);
    }

    /// A job that has finished without a rank still has a use for that rank's wrapper.
    pub fn wait_for_wrapper(&mut self) {
        self.deserted.take_if(|_| self.ledger.has_finished());
    }

    pub fn note_start(&mut self, rank: Rank) {
        *self.starts.entry(rank).or_default() += 1;
    }

    pub fn note_end_of_start(&mut self, rank: Rank) {
        *self.joins.entry(rank).or_default() += 1;
    }

    /// A task that has ended, and that others wait for in start-up.
    pub fn absentee(&self) -> Option<(Rank, Ending)> {
        let (joins, rank, ending) = self.earliest_end?;
        // A wrapper may have kept that task from saying anything, so only a start-up that is not over counts.
        let waits =
            |(other, &starts): (&Rank, &usize)| starts > joins && Some(&starts) > self.joins.get(other);
        self.starts.iter().any(waits).then_some((rank, ending))
    }

    pub fn withdraw(&mut self, rank: Rank) {
        self.withdrawn.insert(rank);
    }

    pub fn note_failed_finalize(&mut self, rank: Rank) {
        self.ledger.note_failed_finalize(rank);
        self.failed_finalizes += 1;
    }

    /// A rank that was killed may have been stopped with the rest a moment before, unless it `was_asked` to end.
    pub fn end(&mut self, rank: Rank, ending: Ending, was_asked: bool) {
        let (last_heard, has_withdrawn) = (self.heard.remove(&rank), self.withdrawn.contains(&rank));
        self.ledger.end(rank, ending, has_withdrawn);
        self.starts.remove(&rank);
        let this_end = (self.joins.remove(&rank).unwrap_or(0), rank, ending);
        self.earliest_end = self.earliest_end.into_iter().chain([this_end]).min_by_key(|&(joins, ..)| joins);
        if has_withdrawn {
            return;
        }
        let has_run = was_asked || ending.status() <= 128;
        let before_its_last_beat = || last_heard?.min(self.clock).checked_sub(TASK_BEAT);
        self.outlived = self.outlived.max(has_run.then_some(self.clock).or_else(before_its_last_beat));
        if let Some(process) = self.ledger.process(rank).filter(|_| ending.is_crash()) {
            self.ledger.note_crash(process, ending.status());
        }
    }

    /// Lets time pass, and returns whether all tasks that are left are now to be killed.
    pub fn advance(&mut self, time: Duration) -> bool {
        self.clock += time;
        // `MPI_Finalize` waits for every rank that answers, so once it has failed for most ranks, the rest are cut off.
        let has_failed = self.failed_finalizes > self.heard.len();
        let is_useless =
            |rank| self.ledger.is_excused(rank) || has_failed && !self.ledger.has_finalized(rank);
        // One that has finalized may be writing the result.
        let is_straggler = |rank, heard| {
            self.timeouts
                && Some(heard) <= self.outlived
                && self.clock >= heard + STRANDED
                && !self.ledger.has_finalized(rank)
        };
        let are_all_useless = self.heard.keys().all(|&rank| is_useless(rank));
        self.deserted = are_all_useless.then(|| self.deserted.unwrap_or(self.clock));
        match self.deserted {
            Some(since) => self.clock >= since + STRANDED,
            None => self.heard.iter().all(|(&rank, &heard)| is_useless(rank) || is_straggler(rank, heard)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_killed_after(ending: Ending, timeouts: bool) -> bool {
        let mut roster = Roster::new(2, false, timeouts);
        (0..2).for_each(|rank| roster.hear(rank));
        assert!(!roster.advance(STRANDED * 10));
        roster.end(0, ending, false);
        roster.advance(STRANDED * 10)
    }

    #[test]
    fn a_task_that_has_ended_without_a_word_is_missed_only_in_start_up() {
        let mut roster = Roster::new(2, false, true);
        roster.note_start(0);
        roster.note_end_of_start(0);
        roster.end(1, Ending::Exited(0), false);
        assert_eq!(roster.absentee(), None);
        roster.note_start(0);
        assert_eq!(roster.absentee(), Some((1, Ending::Exited(0))));
    }

    #[test]
    fn a_silent_task_is_given_up_only_if_another_has_run_on_to_its_end() {
        assert!(is_killed_after(Ending::Unfinalized(5), true));
        assert!(!is_killed_after(Ending::Unfinalized(5), false));
        assert!(!is_killed_after(Ending::Killed(9), true));
    }
}
