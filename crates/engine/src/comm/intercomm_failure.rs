//! What a group's members tell each other of a failed [connection](crate::Engine::connect), while some of them compute.
//!
//! The engines pass on two kinds of news, so neither waits for anybody's program:
//!
//! - A member whose call has failed tells the leader. A leader that has yet to come then knows which group it is to
//!   bring. If the member's arguments name the other leader, no third one is told of it. The arguments need not be
//!   right, so that may put an error off, but never causes one.
//! - A leader that has bad news from the other group spreads the call's *doom*, by a binary tree of the ranks.

use std::collections::BTreeMap;

use shoal_plan::Rank;
use shoal_wire::{Fabric, Process};

use super::Comm;
use crate::base::Finding;
use crate::base::limits::{FORETOLD_CONNECTIONS, LEADERS_INFORMANTS};
use crate::worker::{Answer, Worker};

/// A communicator's record of its connections, which are numbered from 1.
#[derive(Default)]
pub(crate) struct Joining {
    calls: u64,
    /// The last connection that is known to be doomed, and why.
    doom: Option<(u64, Finding)>,
    /// The connections that this member has yet to lead, and that have failed for another member.
    failed: BTreeMap<u64, Failed>,
}

struct Failed {
    /// How many requests had been made when the failure was last reported.
    told_at: u64,
    /// The other leader, if a member has named one.
    named: Option<Process>,
}

impl Joining {
    /// Counts a new connection, and returns its number.
    pub fn count_call(&mut self) -> u64 {
        self.calls += 1;
        self.failed.remove(&self.calls);
        self.calls
    }

    /// Why a call whose barrier has not ended must fail. If a leader has gone on to a later one, this one has failed
    /// too.
    pub fn doom_of(&self, number: u64) -> Option<Finding> {
        self.doom.filter(|doom| doom.0 >= number).map(|doom| doom.1)
    }

    /// Counts the failed connections that this member has yet to lead, that may be with `peer`, and that were reported
    /// after it had made `requests` requests.
    pub fn count_failed_calls(&self, peer: Process, requests: u64) -> usize {
        self.failed
            .values()
            .filter(|it| it.told_at >= requests && it.named.is_none_or(|it| it == peer))
            .count()
    }
}

impl<F: Fabric> Comm<F> {
    pub fn tell_leader_of_failure(
        &self,
        worker: &mut Worker<F>,
        leader: Rank,
        number: u64,
        named: Option<Process>,
    ) {
        let Self { peer_table, .. } = self;
        if peer_table.rank.is_multiple_of(peer_table.size().div_ceil(LEADERS_INFORMANTS))
            && peer_table.broken(leader).is_none()
        {
            worker.send_answer(
                peer_table.group.process(leader),
                peer_table.id,
                &Answer::NotJoined(number, named),
            );
        }
    }

    pub(crate) fn hear_of_failed_connection(
        &mut self,
        worker: &Worker<F>,
        number: u64,
        named: Option<Process>,
    ) {
        let Joining { calls, failed, .. } = &mut self.joining;
        if (*calls + 1..=*calls + FORETOLD_CONNECTIONS).contains(&number) {
            let named = named.or(failed.get(&number).and_then(|known| known.named));
            failed.insert(number, Failed { told_at: worker.requests.next_serial, named });
        }
    }

    pub fn spread_doom(&mut self, worker: &mut Worker<F>, number: u64, finding: Finding) {
        if self.joining.doom_of(number).is_none() && finding.failure.fits(worker.config.nodes.len()) {
            self.joining.doom = Some((number, finding));
            worker.requests.wake_all();
            for peer in self.peer_table.tree_neighbours() {
                worker.send_answer(
                    self.peer_table.group.process(peer),
                    self.peer_table.id,
                    &Answer::Doomed(number, finding),
                );
            }
        }
    }
}
