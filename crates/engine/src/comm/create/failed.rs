//! Groups that were made for some of their members only.
//!
//! A fault inside a call may fail it for some members and not for others. If the call makes a group, the lucky ones go on
//! to wait for members that will never have it, and that may not even know its name. So every group knows the call that
//! it came from, and a process that is asked about an unknown group answers with the calls that failed it, and why.
//!
//! A receive from any rank may name no such member. So after any fault, each member of a new group asks the next whether it has it.
//! If some have it and some do not, one of those questions finds that out.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use crate::agent::control::{StallQuery, Topic};
use crate::comm::group::SERIAL_BITS;
use crate::comm::peer_table::PeerTable;
use crate::error::{Cause, Failure};
use crate::limits::{FAILED_CREATES, NEW_COMM_DOUBT, REPORTED_DOUBTS, STRANGERS_LULL};
use crate::range_set::RangeSet;
use crate::worker::Worker;
use crate::{CommId, Engine, Error, Fabric};

/// Where a group's name shows the attempt, and the last that it tells apart.
const ATTEMPT_SHIFT: u32 = SERIAL_BITS + 2;
const LAST_ATTEMPT: u64 = 255;

/// A call that makes groups, as all who take part can name it beforehand.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Origin {
    call: CommId,
    /// For calls without a number: more than that of any like it that has failed for a member.
    pub attempt: u32,
}

impl Origin {
    /// The collective with this number.
    pub fn collective(parent: CommId, number: u64) -> Self {
        Self { call: parent.child([number, 0]), attempt: 0 }
    }

    /// The agreement with this number.
    pub fn agreement(parent: CommId, number: u64) -> Self {
        Self { call: parent.successor(number), attempt: 0 }
    }

    /// A group of this call's. The name shows which call that is, so a process that is making one group can tell that
    /// it will never have another. `serial` is a colour, or a count of calls that are otherwise alike.
    pub fn name(self, serial: u64) -> CommId {
        let offset = self.counted_attempt() << ATTEMPT_SHIFT | (serial % (1 << SERIAL_BITS));
        CommId(self.call.0.wrapping_add(offset))
    }

    /// Whether this call, which other members may count as a later attempt, can make `id` or the whole that it is a side of.
    /// It errs towards yes, once in 65,536 times.
    pub fn may_name(self, id: CommId) -> bool {
        (self.counted_attempt()..=LAST_ATTEMPT).contains(&(id.0.wrapping_sub(self.call.0) >> ATTEMPT_SHIFT))
    }

    fn counted_attempt(self) -> u64 {
        u64::from(self.attempt).min(LAST_ATTEMPT)
    }
}

/// A call that left this process without a group.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FailedCreate {
    origin: Origin,
    /// With processes in place of ranks.
    failure: Option<Failure>,
}

impl FailedCreate {
    fn concerns(&self, origin: &Origin) -> bool {
        self.origin.call == origin.call && self.origin.attempt >= origin.attempt
    }

    /// In the ranks of `roster`, if it is of that call.
    pub fn failure_of(&self, origin: &Origin, peer_table: &PeerTable) -> Option<Failure> {
        let failure = self.failure.filter(|_| self.concerns(origin))?;
        let [culprit, witness] =
            [failure.culprit, failure.witness].map(|process| peer_table.group.rank_of(process));
        Some(Failure { culprit: culprit?, witness: witness?, ..failure })
    }
}

/// The groups that a member may lack without knowing their names.
#[derive(Default)]
pub(crate) struct NewComms {
    comms: FxHashMap<CommId, NewComm>,
    added: u64,
    /// On the fabric's clock, which runs on while the process computes.
    doubted_until: Duration,
}

struct NewComm {
    number: u64,
    /// The members that have said that they do not have it. As a rule they have forgotten it, and so ask nobody.
    strangers: RangeSet,
    /// Those of them that have no miscarriage to tell of. They never will have, so they need not be asked again.
    settled: RangeSet,
    /// They still are until then, while others keep answering. The fewer nodes an agent asks, the more slowly it does.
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

    /// The members beyond it are yet to be asked, so their time starts now.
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
    /// The questions to the next member of each new group, while a fault is recent. That is on this node or the group's next.
    /// The more have turned out not to have the group, the more are asked at once. Each comes with the number of its group.
    /// In a large job, a further question to the same node waits for seconds. So from then on other nodes are asked whole,
    /// and one answer from a node is enough to go on beyond it, provided that all the members before have forgotten the group.
    /// Otherwise one forgetful member on each node would have every node ask the whole job.
    pub(crate) fn doubts(&self) -> impl Iterator<Item = (u64, StallQuery)> {
        let (worker, NewComms { comms, doubted_until, .. }) = (&self.worker, &self.new_comms);
        let is_recent = !doubted_until.is_zero() && worker.fabric.now() < *doubted_until;
        comms.iter().take_while(move |_| is_recent).filter_map(
            move |(id, NewComm { number, strangers, settled, lull_at })| {
                let comm_id = self
                    .comms
                    .get(id)
                    .filter(|it| it.error_state.comm_error.is_none() && it.may_be_missed())?;
                let (me, members) = (
                    worker.sorted_index(worker.config.me),
                    comm_id.peer_table.group.sorted_indices(&worker.everybody),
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
                let (comm, askers) = (comm_id.peer_table.key(worker), RangeSet::of(me));
                (!about.is_empty())
                    .then_some((*number, StallQuery { comm, topic: Topic::Made, askers, about }))
            },
        )
    }

    /// The agents carry a few, and the channels the rest. Those whose channel is stuck come first, and then the latest.
    pub(crate) fn share_out_doubts(&self, reported: &mut Vec<StallQuery>, overflow: &mut Vec<StallQuery>) {
        let mut doubts: Vec<_> = self.doubts().collect();
        if doubts.len() > REPORTED_DOUBTS {
            let stuck =
                self.worker.fabric.stuck_peers().into_iter().map(|(peer, _)| self.worker.sorted_index(peer));
            let stuck: RangeSet = stuck.collect();
            doubts.sort_by_cached_key(|(number, it)| {
                (it.about.intersection(&stuck).is_empty(), Reverse(*number))
            });
        }
        let mut stall_queries = doubts.into_iter().map(|(_, stall_query)| stall_query);
        reported.extend(stall_queries.by_ref().take(REPORTED_DOUBTS));
        overflow.extend(stall_queries);
    }

    /// The next call on `parent` that has no number, and in its place this digest.
    pub(crate) fn next_attempt(&self, parent: CommId, digest: u64) -> Origin {
        let call = parent.child([0, digest]);
        let failed = self.failed_creates.iter().filter(|failed| failed.origin.call == call);
        Origin { call, attempt: failed.map(|failed| failed.origin.attempt + 1).max().unwrap_or(0) }
    }

    pub(crate) fn miscarry(&mut self, origin: Origin, error: &Error) {
        if self.failed_creates.len() == FAILED_CREATES {
            self.failed_creates.pop_front();
        }
        self.failed_creates.push_back(FailedCreate { origin, failure: error.failure() });
    }

    /// A duplicate's name and members are known beforehand, so a member that does not get it need not wait to be asked.
    pub(crate) fn tell_of_lost_duplicate(&mut self, parent: CommId, call: u64, error: &Error) {
        if let Some(parent) = self.comms.get_mut(&parent).filter(|_| self.excluded.is_none()) {
            let failure = explain(&parent.peer_table, parent.peer_table.rank, error.failure());
            parent.close_lost_duplicate(&mut self.worker, call, failure);
            // This may be the last that the engine does before the program computes.
            self.share_new_comm_errors();
        }
    }

    /// Closes a group that this member has but its program will not get, since the rest of the call has failed.
    pub fn disown(&mut self, comm: CommId, error: &Error) {
        self.with_comm(comm, |comm, worker| {
            comm.close(worker, explain(&comm.peer_table, comm.peer_table.rank, error.failure()))
        });
    }

    /// Takes in the miscarriages of a member that does not have the group. Returns whether one is the reason.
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

/// Some positions, and all that share another node than this one with any of them.
fn with_their_neighbours<F: Fabric>(worker: &Worker<F>, sorted_indices: &RangeSet) -> RangeSet {
    let beside = |sorted_index| {
        worker.sorted_indices_on(worker.node_of(worker.everybody.layout().rank_at_sorted(sorted_index)))
    };
    let nodes = sorted_indices.ranges().map(|range| beside(range.start).start..beside(range.end - 1).end);
    let own = RangeSet::from_ranges([beside(worker.sorted_index(worker.config.me))]);
    RangeSet::from_ranges(nodes).without(&own).union(sorted_indices)
}

/// Why `member` does not have the group. A fault among the group's members is its own, and anything else is hearsay.
fn explain(peer_table: &PeerTable, member: Rank, failure: Option<Failure>) -> Failure {
    let own = failure.filter(|failure| failure.cause.loses_messages()).and_then(|failure| {
        let [culprit, witness] =
            [failure.culprit, failure.witness].map(|process| peer_table.group.rank_of(process));
        Some(Failure { culprit: culprit?, witness: witness?, ..failure })
    });
    own.unwrap_or(peer_table.blame(member, Cause::Unmade { blamed: failure.map(|failure| failure.culprit) }))
}
