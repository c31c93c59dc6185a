//! What a group's members tell each other of a failed [connection](crate::Engine::connect), while some of them compute.
//!
//! The engines pass these on, so neither waits for anybody's program:
//!
//! - A member whose call has failed tells the leader. One that has yet to come then knows which group it is to bring.
//! - A leader that has bad news from the other group spreads the call's *doom*, by a binary tree of the ranks.

use shoal_plan::Rank;

use super::Group;
use crate::Fabric;
use crate::error::Failure;
use crate::fault::Answer;
use crate::host::Host;
use crate::limits::LEADERS_INFORMANTS;

/// Connections are numbered from 1 in each group.
#[derive(Default)]
pub(crate) struct Joining {
    calls: u64,
    /// The last that is known to be doomed, and why, among the job's processes.
    doom: Option<(u64, Failure)>,
    /// The last that has failed for a member with this one as its leader, and how many requests had been made by then.
    failed: Option<(u64, u64)>,
}

impl Joining {
    /// Returns its number.
    pub fn count_call(&mut self) -> u64 {
        self.calls += 1;
        self.calls
    }

    /// For a call that has not gathered. If a leader has gone on to a later one, this one has failed too.
    pub fn doom_of(&self, number: u64) -> Option<Failure> {
        self.doom.filter(|doom| doom.0 >= number).map(|doom| doom.1)
    }

    /// Whether this member has yet to lead a call of whose failure it has been told since it made so many requests.
    pub fn owes_failed_call(&self, requests: u64) -> bool {
        self.failed.is_some_and(|(number, told_at)| number > self.calls && told_at >= requests)
    }
}

impl<F: Fabric> Group<F> {
    pub fn tell_leader_of_failure(&self, host: &mut Host<F>, leader: Rank, number: u64) {
        let Self { roster, .. } = self;
        if roster.rank.is_multiple_of(roster.size().div_ceil(LEADERS_INFORMANTS))
            && roster.broken(leader).is_none()
        {
            host.send_answer(roster.members.process(leader), roster.id, &Answer::NotJoined(number));
        }
    }

    pub(super) fn hear_of_failed_connection(&mut self, host: &Host<F>, number: u64) {
        self.joining.failed = self.joining.failed.max(Some((number, host.requests.next_serial)));
    }

    pub fn spread_doom(&mut self, host: &mut Host<F>, number: u64, failure: Failure) {
        if self.joining.doom_of(number).is_none() && failure.fits(host.job.nodes.len()) {
            self.joining.doom = Some((number, failure));
            host.requests.wake_all();
            for peer in self.roster.tree_neighbours() {
                host.send_answer(
                    self.roster.members.process(peer),
                    self.roster.id,
                    &Answer::Doomed(number, failure),
                );
            }
        }
    }
}
