//! What has become of each rank, and whether the job has gone on without those that are stopped.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use shoal_plan::Rank;

use super::Site;
use super::ledger::{Ledger, Process};
use super::limits::{HARMLESS_PAUSE, STALL};
use super::wire::Ending;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum State {
    #[default]
    Running,
    Stopped,
    Ended,
    /// On another machine.
    Elsewhere,
}

pub struct RankTable {
    pub ledger: Ledger,
    entries: Vec<Entry>,
    /// The number of ranks in each state.
    counts: [usize; 4],
    has_other_machines: bool,
    /// Whether silence counts as a failure.
    timeouts: bool,
    /// How many proxies have a stopped rank whose timeouts are suspended.
    suspensions: usize,
    /// How many ranks have ended while they ran as members of the job.
    departures: usize,
    /// The job's clock, which stands still while the job is suspended.
    clock: Duration,
    /// Whether a rank has ended that was not killed and had not withdrawn.
    has_member_exited: bool,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    state: State,
    /// Whether an injected fault may have cost it its place in the job, or the launcher has killed its program.
    is_hit: bool,
    /// Since when an injected fault has kept it stopped.
    paused_since: Option<Instant>,
    /// Whether it has said that the job has left it out, or had no use for it as a spare.
    has_withdrawn: bool,
    /// Whether it has failed, and was no [victim](RankTable::is_victim).
    has_failed: bool,
    is_respawned: bool,
    /// Its last stop.
    stop: Stop,
}

#[derive(Clone, Copy, Default)]
struct Stop {
    /// The table's `clock` and `departures` when the rank stopped.
    clock: Duration,
    departures: usize,
    /// Nobody waits for such a rank, so the end of the others says nothing about it. It may be writing the result.
    has_finalized: bool,
}

impl RankTable {
    pub fn new(site: &Site, timeouts: bool, is_newcomer: bool) -> Self {
        let size = site.layout.size();
        let entry = |rank| Entry {
            state: if site.holds(rank) { State::Running } else { State::Elsewhere },
            ..Entry::default()
        };
        let own = (0..size).filter(|&rank| site.holds(rank)).count();
        Self {
            ledger: Ledger::new((0..size).filter(|&rank| site.holds(rank)), is_newcomer),
            entries: (0..size).map(entry).collect(),
            counts: [own, 0, 0, size - own],
            has_other_machines: own < size,
            timeouts,
            suspensions: 0,
            departures: 0,
            clock: Duration::ZERO,
            has_member_exited: false,
        }
    }

    /// A program's start-up is over. A script may have run another before it.
    pub fn begin_program(&mut self) {
        self.ledger.begin_program();
        self.entries.iter_mut().for_each(|entry| entry.has_withdrawn = false);
    }

    /// Gives the place of a rank that has just ended to a new spare, if it crashed or was left out while the job went on.
    pub fn respawn(&mut self, rank: Rank, ending: Ending) -> bool {
        let entry = &self.entries[rank];
        // A Fortran runtime error is an exit, and so is a Python exception.
        let has_crashed = ending.status() > 128 || matches!(ending, Ending::Unfinalized(1..));
        let is_lost = has_crashed || entry.has_withdrawn && ending.status() != 0;
        if !is_lost || self.ledger.has_finished() || self.ledger.has_failed_finalize(rank) {
            return false;
        }
        self.run(rank);
        self.entries[rank] = Entry { is_respawned: true, ..Entry::default() };
        self.ledger.respawn(rank);
        true
    }

    pub fn count(&self, state: State) -> usize {
        self.counts[state as usize]
    }

    /// Whether all of this machine's ranks have ended.
    pub fn have_all_ended(&self) -> bool {
        self.count(State::Running) + self.count(State::Stopped) == 0
    }

    pub fn first(&self, state: State) -> Option<Rank> {
        self.entries.iter().position(|entry| entry.state == state)
    }

    /// One of these processes that is stopped and has not withdrawn, unless the job has finished.
    pub fn find_stopped_member(&self, processes: &BTreeSet<Process>) -> Option<Rank> {
        if processes.is_empty() || self.ledger.has_finished() {
            return None;
        }
        let stopped =
            |rank: &Rank| self.entries[*rank].state == State::Stopped && !self.entries[*rank].has_withdrawn;
        (0..self.entries.len())
            .filter(stopped)
            .find(|&rank| self.ledger.process(rank).is_some_and(|it| processes.contains(&it)))
    }

    fn set(&mut self, rank: Rank, state: State) {
        let before = std::mem::replace(&mut self.entries[rank].state, state);
        self.counts[before as usize] -= 1;
        self.counts[state as usize] += 1;
    }

    pub fn run(&mut self, rank: Rank) {
        self.set(rank, State::Running);
    }

    pub fn stop(&mut self, rank: Rank, has_finalized: bool) {
        self.set(rank, State::Stopped);
        self.entries[rank].stop = Stop { clock: self.clock, departures: self.departures, has_finalized };
    }

    pub fn end(&mut self, rank: Rank, ending: Ending) {
        let (status, is_victim) = (ending.status(), self.is_victim(rank));
        let Entry { state, has_withdrawn, .. } = self.entries[rank];
        self.departures += usize::from(state == State::Running && !has_withdrawn);
        self.set(rank, State::Ended);
        // A wrapper reports a kill as a shell does.
        self.has_member_exited |= status <= 128 && !has_withdrawn;
        self.entries[rank].has_failed |= status != 0 && !is_victim;
        self.ledger.end(rank, ending, is_victim);
    }

    /// The ranks of another machine have run to their end.
    pub fn note_departure(&mut self) {
        // A rank that the job has finished with, and not without, has reached `MPI_Finalize`. It may have yet to write the result.
        let is_excused =
            |rank: Rank| self.entries[rank].state == State::Stopped && self.ledger.is_excused(rank);
        self.departures +=
            usize::from(!self.ledger.has_finished() || (0..self.entries.len()).any(is_excused));
    }

    pub fn has_member_exited(&self) -> bool {
        self.has_member_exited
    }

    pub fn note_suspension(&mut self, has_begun: bool) {
        if has_begun { self.suspensions += 1 } else { self.suspensions -= 1 }
    }

    pub fn hit(&mut self, rank: Rank) {
        self.entries[rank].is_hit = true;
    }

    pub fn withdraw(&mut self, rank: Rank) {
        self.entries[rank].has_withdrawn = true;
    }

    pub fn inject_pause(&mut self, rank: Rank) {
        self.entries[rank].paused_since.get_or_insert_with(Instant::now);
    }

    /// A rank that was paused only briefly is still a member, and answers for how it ends.
    pub fn end_injected_pause(&mut self, rank: Rank) {
        let entry = &mut self.entries[rank];
        entry.is_hit |= entry.paused_since.take().is_some_and(|since| since.elapsed() > HARMLESS_PAUSE);
    }

    /// A victim is a rank that an injected fault has hit or paused, or that has withdrawn. That it fails is no news.
    pub fn is_victim(&self, rank: Rank) -> bool {
        let entry = &self.entries[rank];
        entry.is_hit || entry.paused_since.is_some() || entry.has_withdrawn
    }

    pub fn has_failure(&self) -> bool {
        self.entries.iter().any(|entry| entry.has_failed)
    }

    /// Lets time pass, unless the job is merely suspended.
    pub fn advance(&mut self, time: Duration, has_started: bool) {
        if self.count(State::Running) > 0 || self.are_all_outlived(has_started, Duration::ZERO) {
            self.clock += time;
        }
    }

    /// Whether some ranks are stopped, and the job has ended without every one of them.
    pub fn are_only_stragglers_left(&self, has_started: bool) -> bool {
        self.count(State::Running) == 0 && !self.have_all_ended() && self.are_all_outlived(has_started, STALL)
    }

    /// Whether the job has finished without all that still run, and those may not know it.
    pub fn are_only_stranded_left(&self) -> bool {
        let mut running = (0..self.entries.len()).filter(|&rank| self.entries[rank].state == State::Running);
        self.count(State::Running) > 0 && running.all(|rank| self.is_stranded(rank))
    }

    pub fn stranded(&self) -> impl Iterator<Item = Rank> {
        (0..self.entries.len()).filter(|&rank| self.is_stranded(rank))
    }

    fn is_stranded(&self, rank: Rank) -> bool {
        let entry = &self.entries[rank];
        matches!(entry.state, State::Running | State::Stopped)
            && self.ledger.is_excused(rank)
            && (entry.is_hit || !entry.has_withdrawn && !self.ledger.has_finalized(rank))
    }

    /// Whether it was respawned, and the job has not admitted it yet.
    pub fn is_applicant(&self, rank: Rank) -> bool {
        self.entries[rank].is_respawned
            && self.ledger.knows_numbers()
            && !self.entries[rank].has_withdrawn
            && self.ledger.process(rank).is_none()
    }

    /// Such processes cannot tell a job that has died from one that is silent.
    pub fn are_only_applicants_left(&self) -> bool {
        let is_left = |rank: &Rank| matches!(self.entries[*rank].state, State::Running | State::Stopped);
        !self.have_all_ended()
            && !self.ledger.has_finished()
            && (0..self.entries.len()).filter(is_left).all(|rank| self.is_applicant(rank))
    }

    /// Whether each stopped rank has been so for `timeout`, and has missed the end of another that ran on.
    fn are_all_outlived(&self, has_started: bool, timeout: Duration) -> bool {
        self.entries.iter().filter(|entry| entry.state == State::Stopped).all(|entry| {
            if entry.paused_since.is_some() {
                // Only a planned `resume` would wake it. But other machines may still be rehearsing its silence.
                return self.departures > 0 || !self.has_other_machines;
            }
            // Before start-up is over the launcher is the only failure detector, and any rank's end will do.
            let departures_before = if has_started { entry.stop.departures } else { 0 };
            self.timeouts
                && self.suspensions == 0
                && self.departures > departures_before
                && (entry.has_withdrawn || !entry.stop.has_finalized)
                && self.clock >= entry.stop.clock + timeout
        })
    }

    /// Whether ranks have failed here, and only those of other machines can tell if the job recovers from that.
    pub fn needs_word_of_recovery(&self) -> bool {
        self.ledger.status() != 0 && !self.has_member_exited
    }
}

#[cfg(test)]
mod tests {
    use shoal_plan::Layout;

    use super::*;

    const CRASH: Ending = Ending::Killed(9);
    const SUCCESS: Ending = Ending::Exited(0);

    /// Whether a job of three ranks, after `story` and then `time`, is to be killed.
    fn is_deserted(time: Duration, story: impl Fn(&mut RankTable)) -> bool {
        let mut rank_table = RankTable::new(&Site::alone(Layout::block(&[3])), true, false);
        story(&mut rank_table);
        rank_table.advance(time, true);
        rank_table.are_only_stragglers_left(true)
    }

    #[test]
    fn a_stopped_rank_is_given_up_only_if_others_have_ended_since_and_it_stays_stopped() {
        let story = |rank_table: &mut RankTable| {
            rank_table.stop(0, false);
            rank_table.end(1, SUCCESS);
            rank_table.end(2, SUCCESS);
        };
        assert!(is_deserted(STALL, story) && !is_deserted(STALL / 2, story));
    }

    #[test]
    fn a_job_that_has_lost_a_rank_may_be_suspended_for_any_time() {
        assert!(!is_deserted(STALL * 100, |rank_table| {
            rank_table.stop(2, false);
            rank_table.end(0, CRASH);
            rank_table.stop(1, false);
        }));
    }

    #[test]
    fn neither_an_idle_spare_nor_a_rank_that_is_killed_in_its_sleep_has_gone_on() {
        assert!(!is_deserted(STALL * 100, |rank_table| {
            rank_table.stop(0, false);
            rank_table.stop(1, false);
            rank_table.withdraw(2);
            rank_table.end(2, SUCCESS);
            rank_table.end(1, CRASH);
        }));
    }

    #[test]
    fn a_rank_that_has_finalized_is_waited_for() {
        assert!(!is_deserted(STALL * 100, |rank_table| {
            rank_table.stop(0, true);
            rank_table.end(1, SUCCESS);
            rank_table.end(2, SUCCESS);
        }));
    }

    #[test]
    fn the_time_of_a_suspension_is_not_held_against_the_last_to_wake() {
        assert!(!is_deserted(STALL / 2, |rank_table| {
            (0..3).for_each(|rank| rank_table.stop(rank, false));
            rank_table.advance(STALL * 100, true);
            for rank in 0..2 {
                rank_table.run(rank);
                rank_table.end(rank, SUCCESS);
            }
        }));
    }
}
