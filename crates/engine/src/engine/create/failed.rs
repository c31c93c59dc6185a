//! Failed creations: communicators that were made for some of their members only.
//!
//! A fault inside a call may fail it for some members and not for others. If the call makes a communicator, the lucky
//! ones go on to wait for members that will never have it, and that may not even know its id. So every communicator
//! knows the call that it came from, and a process that is asked about an unknown communicator answers with the calls
//! that failed it, and why.
//!
//! A receive from any rank may name no such member. So after any fault, each member of a new communicator asks the next
//! whether it has the communicator. If some have it and some do not, one of those questions finds that out.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_agent::control::{StallQuery, Topic};
use shoal_plan::Rank;
use shoal_wire::{Cause, CommId, Fabric, FailedCreate, Failure, Origin, RangeSet};

use crate::base::Error;
use crate::base::limits::{FAILED_CREATES, NEW_COMM_DOUBT, REPORTED_DOUBTS, STRANGERS_LULL};
use crate::engine::Engine;
use crate::worker::{PeerTable, Worker};

/// The communicators that a member may lack without knowing their ids.
#[derive(Default)]
pub(crate) struct NewComms {
    comms: FxHashMap<CommId, NewComm>,
    added: u64,
    /// Until when a fault counts as recent. It is on the fabric's clock, which runs on while the process computes.
    doubted_until: Duration,
}

struct NewComm {
    number: u64,
    /// The members that have said that they do not have the communicator. As a rule they have forgotten it, and so ask
    /// nobody.
    strangers: RangeSet,
    /// The strangers that have no failed creation to report. They never will have, so they need not be asked again.
    settled: RangeSet,
    /// Settled strangers are still asked until this time, while others keep answering. The fewer nodes an agent asks,
    /// the more slowly it asks.
    lull_at: Duration,
}

impl NewComms {
    pub fn add(&mut self, id: CommId) {
        self.added += 1;
        let (strangers, settled, lull_at) = Default::default();
        self.comms.insert(id, NewComm { number: self.added, strangers, settled, lull_at });
    }

    pub fn forget(&mut self, id: CommId) {
        self.comms.remove(&id);
    }

    pub fn note_fault(&mut self, now: Duration) {
        self.doubted_until = now + NEW_COMM_DOUBT;
    }

    /// Notes that a member does not have the communicator. The members beyond it are yet to be asked, so their time
    /// starts now.
    pub fn note_stranger(&mut self, id: CommId, sorted_index: usize, is_settled: bool, now: Duration) {
        let Some(comm) = self.comms.get_mut(&id) else { return };
        if is_settled && !comm.settled.contains(sorted_index) {
            comm.settled.add(&RangeSet::of(sorted_index));
        }
        if !comm.strangers.contains(sorted_index) {
            comm.strangers.add(&RangeSet::of(sorted_index));
            comm.lull_at = now + STRANGERS_LULL;
            if now < self.doubted_until {
                self.note_fault(now);
            }
        }
    }
}

impl<F: Fabric> Engine<F> {
    /// The stall queries to the next member of each new communicator, while a fault is recent. Each comes with its
    /// communicator's number. That member is on this node or on the communicator's next node. The more members turn out
    /// not to have the communicator, the more are asked at once.
    ///
    /// In a large job, a further query to the same node waits for seconds. So after the first stranger, other nodes are
    /// asked whole, and one answer from a node is enough to go on beyond it, provided that all the members before have
    /// forgotten the communicator. Otherwise one forgetful member on each node would have every node ask the whole job.
    pub(crate) fn doubts(&self) -> impl Iterator<Item = (u64, StallQuery)> {
        let (worker, NewComms { comms, doubted_until, .. }) = (&self.worker, &self.new_comms);
        let is_recent = !doubted_until.is_zero() && worker.fabric.now() < *doubted_until;
        comms.iter().take_while(move |_| is_recent).filter_map(
            move |(id, NewComm { number, strangers, settled, lull_at })| {
                let comm = self
                    .comms
                    .get(id)
                    .filter(|it| it.error_state.comm_error.is_none() && it.may_be_missed())?;
                let (me, members) = (
                    worker.sorted_index(worker.config.me),
                    comm.peer_table.group.sorted_indices(&worker.everybody),
                );
                let next = |&sorted_index: &usize| members.first_from(sorted_index + 1).or(members.first());
                let others = std::iter::successors(next(&me), next).take_while(|&other| other != me);
                let widen = |set: &RangeSet| with_their_neighbours(worker, set).intersection(members);
                let in_a_row = others.clone().take_while(|&other| strangers.contains(other)).collect();
                let passed = widen(&in_a_row).union(strangers).len();
                let mut about: RangeSet = others.take(1 + passed + 3 * strangers.len()).collect();
                if !strangers.is_empty() {
                    about = widen(&about);
                }
                if !settled.is_empty() && worker.fabric.now() >= *lull_at {
                    about = about.without(settled);
                }
                let (comm, askers) = (comm.peer_table.key(worker), RangeSet::of(me));
                (!about.is_empty())
                    .then_some((*number, StallQuery { comm, topic: Topic::Made, askers, about }))
            },
        )
    }

    /// Shares out the [doubts](Self::doubts): the agents carry a few, and the channels the rest. The agents get those
    /// whose channel is stuck first, and then the latest.
    pub(crate) fn share_out_doubts(&self, reported: &mut Vec<StallQuery>, overflow: &mut Vec<StallQuery>) {
        let mut doubts: Vec<_> = self.doubts().collect();
        if doubts.len() > REPORTED_DOUBTS {
            let is_stuck = |peer| self.worker.fabric.is_stuck(peer);
            doubts.sort_by_cached_key(|(number, it)| {
                (!self.worker.processes(&it.about).into_iter().any(is_stuck), Reverse(*number))
            });
        }
        let mut stall_queries = doubts.into_iter().map(|(_, stall_query)| stall_query);
        reported.extend(stall_queries.by_ref().take(REPORTED_DOUBTS));
        overflow.extend(stall_queries);
    }

    /// The origin of the next call on `parent` that has no number, and is known by `digest` instead.
    pub(crate) fn next_attempt(&self, parent: CommId, digest: u64) -> Origin {
        let call = parent.child([0, digest]);
        let failed = self.failed_creates.iter().filter(|failed| failed.origin.call == call);
        Origin { call, attempt: failed.map(|failed| failed.origin.attempt + 1).max().unwrap_or(0) }
    }

    pub(crate) fn remember_failed_create(&mut self, origin: Origin, error: &Error) {
        if self.failed_creates.len() == FAILED_CREATES {
            self.failed_creates.pop_front();
        }
        self.failed_creates.push_back(FailedCreate { origin, failure: error.failure() });
    }

    /// A duplicate's id and members are known beforehand, so a member that does not get it need not wait to be asked.
    pub(crate) fn tell_of_lost_duplicate(&mut self, parent: CommId, call: u64, error: &Error) {
        if let Some(parent) = self.comms.get_mut(&parent).filter(|_| self.excluded.is_none()) {
            let failure = explain(&parent.peer_table, parent.peer_table.rank, error.failure());
            parent.close_lost_duplicate(&mut self.worker, call, failure);
            // This may be the last that the engine does before the program computes.
            self.share_new_comm_errors();
        }
    }

    /// Closes a communicator that this member has but its program will not get, since the rest of the call has failed.
    pub fn disown(&mut self, comm: CommId, error: &Error) {
        self.with_comm(comm, |comm, worker| {
            comm.close(worker, explain(&comm.peer_table, comm.peer_table.rank, error.failure()))
        });
    }

    /// Takes in the failed creations of a member that does not have the communicator. Returns whether one is the
    /// reason.
    pub(crate) fn hear_failed_creates(&mut self, id: CommId, from: Rank, theirs: &[FailedCreate]) -> bool {
        let origins = &self.comms[&id].origins;
        let reason = theirs.iter().find(|failed| origins.iter().any(|origin| failed.concerns(origin)));
        let Some(&FailedCreate { failure, .. }) = reason else { return false };
        self.with_comm(id, |comm, worker| {
            comm.fail_peer(worker, from, explain(&comm.peer_table, from, failure))
        });
        true
    }
}

/// These sorted indices, and those of all processes on the same nodes, except for this node.
fn with_their_neighbours<F: Fabric>(worker: &Worker<F>, sorted_indices: &RangeSet) -> RangeSet {
    let beside = |sorted_index| {
        worker.sorted_indices_on(worker.node_of(worker.everybody.layout().rank_at_sorted(sorted_index)))
    };
    let nodes = sorted_indices.ranges().map(|range| beside(range.start).start..beside(range.end - 1).end);
    let own = RangeSet::from_ranges([beside(worker.sorted_index(worker.config.me))]);
    RangeSet::from_ranges(nodes).without(&own).union(sorted_indices)
}

/// Why `member` does not have the communicator. A fault among the communicator's members is its own, and anything else
/// is hearsay.
fn explain(peer_table: &PeerTable, member: Rank, failure: Option<Failure>) -> Failure {
    let own = failure.filter(|failure| failure.cause.loses_messages()).and_then(|failure| {
        let [culprit, witness] =
            [failure.culprit, failure.witness].map(|process| peer_table.group.rank_of(process));
        Some(Failure { culprit: culprit?, witness: witness?, ..failure })
    });
    own.unwrap_or(peer_table.blame(member, Cause::Unmade { blamed: failure.map(|failure| failure.culprit) }))
}
