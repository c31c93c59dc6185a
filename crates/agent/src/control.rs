//! What ranks and their node's [agent](crate) tell each other.
//!
//! The two sides share state, not messages. Each rank keeps a [`Report`] up to date, and the agent keeps one
//! [`View`] for the whole node. So nothing is lost or repeated when another process takes the agent over.

#![expect(missing_docs, reason = "most fields' names say it all")]

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_plan::{Node, Rank};
use shoal_wire::{CommId, FailedCreate, Failure, RangeSet, RollCall, Signature};

use super::Newcomer;

/// A process's index when the job is sorted by node. Every set of processes here holds these, so that a node is one
/// range whatever the placement.
pub type SortedIndex = usize;

/// A communicator's name across the job. Disjoint communicators may share an id, but not a first member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommKey {
    pub id: CommId,
    pub first: SortedIndex,
}

/// What one rank wants its agent to know.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub phase: Phase,
    /// Raised when the rank needs to know that the agent has read this far. The view echoes it.
    pub receipt: u32,
    pub abort: Option<Abort>,
    /// The process began as a spare, and has been given a rank.
    pub is_recruited: bool,
    /// The process has left the job, since it will not take the result of an agreement that may count it.
    pub has_withdrawn: bool,
    /// The recovered processes that the view's [`FailureLog::recovered`] does not show yet.
    pub recovered: RangeSet,
    /// The errors that the rank has found and the view does not show yet.
    pub errors: Vec<ErrorBroadcast>,
    /// The agreements that the rank has entered.
    pub entries: Vec<Entry>,
    /// The agreements that the rank has been asked about, and will not enter.
    pub excuses: Vec<(AgreementKey, Excuse)>,
    pub waits: Waits,
    /// Set only while the rank waits or is waited for.
    pub stall: Option<Stall>,
}

/// The link on which a rank has longest [found no path](shoal_wire::LinkHealth::longest_stall).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// The node at its other end.
    pub node: Node,
    /// For how long.
    pub time: Duration,
    /// Whether the rank's data does get through, but damaged. That of other ranks may not be.
    pub is_damaged: bool,
}

/// How near a process is to its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Working,
    /// An idle spare, or a rank in `MPI_Finalize`: the job may end as far as it is concerned.
    Done,
    /// The rank has come through the last barrier, so every process is done.
    Finished,
}

/// What a rank has been waiting for since `STALL` or longer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    pub stall_queries: Vec<StallQuery>,
}

/// A question or statement that some members of a communicator (`askers`) repeat to others (`about`) while it
/// holds. As a rule it says "we are waiting for you". A member that will never come answers it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StallQuery {
    pub comm: CommKey,
    pub topic: Topic,
    pub askers: RangeSet,
    pub about: RangeSet,
}

/// What a [`StallQuery`] is about.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Topic {
    Collective(OpenCall),
    /// `is_long`: a warning or the deadline is near, so the asker wants to know who is itself waiting.
    Messages {
        is_long: bool,
    },
    Agreement {
        number: u64,
    },
    /// The reverse: the asker is waited for, but has no such communicator. If it is `expecting` one, it may have soon.
    NoSuchComm {
        expecting: bool,
        failed_creates: Vec<FailedCreate>,
    },
    /// The asker's channel is broken, and holds frames for communicators that it has forgotten, or answers.
    Stuck {
        is_damaged: bool,
    },
    /// To spares: a rebuild has given you ranks.
    Welcome(MemberList),
    /// The asker has sent stall queries by the channels, which a computing process
    /// would not read.
    Overflow,
    /// The asker waits in `MPI_Comm_create_group` or a `_from_group` call. Has any member left, or rejected
    /// the call?
    RollCall(RollCall),
    /// There has been a fault since the asker got the communicator. Has the call that made it failed for you?
    Made,
}

/// One of the parts that list a communicator's processes by rank. A large one in no simple order would not fit a packet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberList {
    pub part: usize,
    pub parts: usize,
    /// The first and the length of each run of consecutive processes.
    pub runs: Vec<(u32, u32)>,
}

/// A collective that `rank` has entered, and that has not ended there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenCall {
    pub signature: Signature,
    pub rank: Rank,
    pub age: Age,
}

/// How long a collective has been open, in steps, so that the view does not change with every second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Age {
    Stalled,
    PastWarning,
    PastDeadline,
}

/// Why a communicator refuses collectives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommError {
    /// The first failure that this member learnt of.
    pub failure: Failure,
    /// Point to point is refused too.
    pub revoked: bool,
}

/// A communicator's error on its way to all members.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ErrorBroadcast {
    pub comm: CommKey,
    /// Set if the error is about a broken link, of which both ends must hear even if the communicator is
    /// closed already.
    pub link: Option<[Node; 2]>,
    pub comm_error: CommError,
    pub author: SortedIndex,
    /// The nodes that pass the error on: the communicator's, or all if it must go round a broken link.
    pub nodes: RangeSet,
}

impl ErrorBroadcast {
    /// Broadcasts with the same subject have the same effect, so the first stands for all.
    pub fn subject(&self) -> Subject {
        (self.comm, self.link, self.comm_error.revoked)
    }
}

/// The communicator, the broken link if there is one, and whether the error is a revocation.
pub type Subject = (CommKey, Option<[Node; 2]>, bool);

/// One agreement: a communicator's are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AgreementKey {
    pub comm: CommKey,
    pub number: u64,
}

/// The call by which a rank has entered an agreement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Agree,
    Shrink,
    Rebuild,
    /// The rank has not entered the agreement by the deadline. This matches no call, so the agreement fails.
    Overdue,
}

impl Purpose {
    /// The call, as errors name it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Agree => "agree",
            Self::Shrink => "shrink",
            Self::Rebuild => "rebuild",
            Self::Overdue => "an agreement",
        }
    }

    /// Whether the call makes a communicator.
    pub fn makes_comm(self) -> bool {
        matches!(self, Self::Shrink | Self::Rebuild)
    }
}

/// What a rank brings to an agreement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub key: AgreementKey,
    pub participants: Participants,
    pub purpose: Purpose,
    /// The flags to AND, for each side of an intercommunicator. The side that the rank is not on has all
    /// ones.
    pub flags: [u32; 2],
    /// The same for each agree that is queued right behind this one.
    pub followers: Vec<[u32; 2]>,
    /// How many failures the rank has acknowledged.
    pub acknowledged: usize,
    /// The rank's call has failed for want of a quorum, and has not been made again.
    pub is_unclaimed: bool,
    /// The rank's shares in the agreements that it has abandoned on other communicators.
    pub shares: i64,
    /// The rank needs a new generation of from-group creations.
    pub starts_generation: bool,
}

/// Who is expected in an agreement. It is the same at every rank, since it follows from the earlier decisions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Participants {
    pub members: RangeSet,
    /// How many more members the communicator has, which earlier agreements did without.
    pub excluded: usize,
    /// For a rebuild: the members, excluded ones too, and the spares that run another program than the last spare.
    pub other_programs: RangeSet,
}

/// Why a rank will not enter an agreement.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Excuse {
    /// The rank has freed the communicator or finalized.
    Departed,
    /// The rank has already had the decision, whose digest this is.
    Decided(u32),
}

/// What an agreement has decided, which is the same for every participant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// The AND of the flags of each side of an intercommunicator. An intracommunicator uses the first.
    pub flags: [u32; 2],
    /// The same for the [followers](Entry::followers) that all have brought.
    pub followers: Vec<[u32; 2]>,
    pub failed: RangeSet,
    pub departed: RangeSet,
    /// The fewest failures that any participant had acknowledged.
    pub acknowledged: usize,
    /// Some participant's entry [was unclaimed](Entry::is_unclaimed), so an agree fails for all.
    pub is_unclaimed: bool,
    /// The sum of the entries' shares. It is 0 if each agreement that any has abandoned was abandoned by all its members.
    pub shares: i64,
    /// Some participant [needs that](Entry::starts_generation).
    pub starts_generation: bool,
    /// Two participants that made different calls.
    pub mismatch: Option<[(SortedIndex, Purpose); 2]>,
    /// For a rebuild: a spare for each missing member, or else all that are left.
    pub spares: RangeSet,
}

/// What the agent knows that concerns its node's ranks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub failure_log: FailureLog,
    /// The processes that have not been heard of for [`SILENCE`](shoal_wire::limits::SILENCE), and have not failed.
    /// Less is enough for one that was [stuck](crate::status::Status::stuck) before.
    pub silent: RangeSet,
    /// The processes whose nodes have been unheard for so long that they may be deaf. It is empty while there is no error.
    pub distrusted: RangeSet,
    pub errors: Vec<ErrorBroadcast>,
    pub stall_queries: Vec<StallQuery>,
    pub decisions: Vec<(AgreementKey, Decision)>,
    /// The agreements that can get no decision for now.
    pub without_quorum: Vec<AgreementKey>,
    /// The [`Report::receipt`] of each of the node's processes.
    pub receipts: Vec<u32>,
    pub has_heard_all_nodes: bool,
    /// The others may have gone on without this node, and it cannot know yet.
    pub is_in_doubt: bool,
    /// While it is in doubt, the processes on the nodes that it has not heard lately.
    pub unheard: RangeSet,
    /// No process is still at work, except silent ones.
    pub may_finalize: bool,
    /// Like `may_finalize`, but silent processes are waited for longer.
    pub may_dismiss_spares: bool,
    /// While `may_finalize`: the processes that failed or fell silent at work, and are not [recovered](FailureLog::recovered).
    pub lost: RangeSet,
}

/// The facts about the job that are never taken back.
///
/// The log always travels whole, which makes its news causal: whoever hears of a death also hears of every
/// eviction and every vote that the dead process's node knew of. So a minority that finds all the others dead
/// also finds out whether they first went on without it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FailureLog {
    /// The processes whose own nodes have confirmed their deaths.
    pub dead: RangeSet,
    /// The processes that their own nodes have taken out, since they gave up waiting for a quorum.
    pub withdrawn: RangeSet,
    /// The processes that their own nodes know to have failed before `MPI_Finalize`. To save room it leaves
    /// out the `recovered`.
    pub unfinished: RangeSet,
    /// The processes that the program has done without: a shrink or a rebuild left them out, or a rank
    /// acknowledged their failure.
    pub recovered: RangeSet,
    pub recruited: RangeSet,
    pub eviction_state: EvictionState,
    pub abort: Option<Abort>,
    /// Every process has reached `MPI_Finalize`, or failed.
    pub is_finished: bool,
}

/// A call to end the job. Of several, the one that sorts first stands for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Abort {
    /// Others may have gone on without its author. It then ends only the nodes that hear it and are in doubt too.
    pub is_in_doubt: bool,
    pub author: SortedIndex,
    pub code: i32,
}

/// What the job's votes have decided, and how the next one stands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EvictionState {
    /// How many proposals have been carried. `evicted`, `enrolled` and `admitted` follow from that.
    pub term: u32,
    pub evicted: RangeSet,
    /// The spares that have a vote, as every other process has from the start.
    pub enrolled: RangeSet,
    /// The nodes that have joined the running job, in the order of their vacancies.
    pub admitted: Vec<Newcomer>,
    /// The highest ballot of this term. A node that holds it votes in no lower one.
    pub ballot: Ballot,
    /// The proposal of this term that has the highest ballot.
    pub proposal: Option<(Ballot, EvictionProposal)>,
}

/// What a vote of the job is to add to its [`EvictionState`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EvictionProposal {
    pub evicted: RangeSet,
    pub enrolled: RangeSet,
    pub admitted: Vec<Newcomer>,
}

/// One node's attempt at a decision, in Paxos.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u32,
    pub proposer: Node,
}

/// How far the job's votes have got in one failure log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    pub term: u32,
    pub ballot: Ballot,
    /// The ballot has its proposal, and so is in its second phase.
    pub is_moved: bool,
}

impl FailureLog {
    pub fn evicted(&self) -> RangeSet {
        self.eviction_state.evicted.clone()
    }

    /// The processes that are out of the job, for any reason.
    pub fn failed(&self) -> RangeSet {
        self.eviction_state.evicted.union(&self.dead).union(&self.withdrawn)
    }

    /// Takes in another log's facts, but no abort by a process that is evicted here.
    pub fn merge(&mut self, other: &Self) {
        let abort = other.abort.filter(|abort| !self.eviction_state.evicted.contains(abort.author));
        self.abort = self.abort.into_iter().chain(abort).min();
        self.dead.add(&other.dead);
        self.withdrawn.add(&other.withdrawn);
        self.recovered.add(&other.recovered);
        self.unfinished = self.unfinished.union(&other.unfinished).without(&self.recovered);
        self.recruited.add(&other.recruited);
        self.eviction_state.merge(&other.eviction_state);
        self.is_finished |= other.is_finished;
    }
}

impl EvictionState {
    pub fn stage(&self) -> Stage {
        let is_moved = self.proposal.as_ref().is_some_and(|(ballot, _)| *ballot == self.ballot);
        Stage { term: self.term, ballot: self.ballot, is_moved }
    }

    /// The next term, in which the proposal holds.
    pub fn carried(self) -> Self {
        let (_, proposal) = self.proposal.unwrap_or_default();
        Self {
            term: self.term.saturating_add(1),
            evicted: self.evicted.union(&proposal.evicted),
            enrolled: self.enrolled.union(&proposal.enrolled),
            admitted: [self.admitted, proposal.admitted].concat(),
            ..Self::default()
        }
    }

    fn merge(&mut self, other: &Self) {
        let moved_in = |it: &Self| it.proposal.as_ref().map(|&(ballot, _)| ballot);
        if other.term > self.term {
            self.clone_from(other);
        } else if other.term == self.term {
            self.ballot = self.ballot.max(other.ballot);
            if moved_in(other) > moved_in(self) {
                self.proposal.clone_from(&other.proposal);
            }
        }
    }
}

/// The form in which reports, views and packets travel.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).expect("plain data has an encoding")
}

/// `None` if the bytes are garbled.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

/// A checksum by which two copies of a value are compared.
pub fn digest(value: &impl Serialize) -> u32 {
    shoal_wire::checksum(&encode(value))
}

/// Indices 1, 2, 4, ... places ahead of `own` on a ring of `count`, and then as far behind it. News that everybody
/// passes to these reaches all in a logarithmic number of hops, round all but a very unlucky set of failures.
pub fn ring_neighbours(own: usize, count: usize) -> Vec<usize> {
    let distances = (0..usize::BITS).map(|power| 1 << power).take_while(|&distance| distance < count);
    let steps = distances.clone().chain(distances.map(|distance| count - distance));
    let mut neighbours = Vec::new();
    for neighbour in steps.map(|step| (own + step) % count) {
        if !neighbours.contains(&neighbour) {
            neighbours.push(neighbour);
        }
    }
    neighbours
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log in which the first proposal has been carried.
    fn eviction(evicted: SortedIndex) -> FailureLog {
        let eviction_state = proposal(0, 1, evicted).eviction_state.carried();
        FailureLog { eviction_state, ..FailureLog::default() }
    }

    fn proposal(term: u32, round: u32, evicted: SortedIndex) -> FailureLog {
        let (ballot, evicted) = (Ballot { round, proposer: 0 }, RangeSet::of(evicted));
        let proposal = Some((ballot, EvictionProposal { evicted, ..EvictionProposal::default() }));
        FailureLog {
            eviction_state: EvictionState { term, ballot, proposal, ..EvictionState::default() },
            ..FailureLog::default()
        }
    }

    fn death(dead: SortedIndex) -> FailureLog {
        FailureLog { dead: RangeSet::of(dead), unfinished: RangeSet::of(dead), ..FailureLog::default() }
    }

    fn abort(author: SortedIndex) -> FailureLog {
        FailureLog { abort: Some(Abort { is_in_doubt: false, author, code: 3 }), ..FailureLog::default() }
    }

    fn merged<'a>(failure_logs: impl IntoIterator<Item = &'a FailureLog>) -> FailureLog {
        let mut all = FailureLog::default();
        failure_logs.into_iter().for_each(|failure_log| all.merge(failure_log));
        all
    }

    #[test]
    fn an_evicted_process_can_neither_evict_nor_abort_but_can_die() {
        let (majority, outcast) = (eviction(4), merged([&proposal(0, 9, 1), &abort(4), &death(4)]));
        assert_eq!(merged([&majority, &outcast]), merged([&majority, &death(4)]));
    }

    #[test]
    fn what_a_process_did_before_its_eviction_travels_with_that() {
        let known = merged([&abort(1), &eviction(1)]);
        assert_eq!((known.evicted(), known.abort), (RangeSet::of(1), abort(1).abort));
        assert_eq!(merged([&known]), known);
    }

    #[test]
    fn a_minority_hears_of_its_eviction_with_the_death_of_whoever_evicted_it() {
        let majority = merged([&eviction(4), &death(0)]);
        let relay = merged([&death(0), &majority]);
        assert_eq!(merged([&death(1), &relay]).evicted(), RangeSet::of(4));
    }

    /// Neighbours compare digests, and would otherwise tell each other the news for ever.
    #[test]
    fn facts_that_do_not_conflict_give_one_ledger_in_any_order_and_however_often() {
        let rest = FailureLog {
            withdrawn: RangeSet::of(8),
            unfinished: RangeSet::of(8),
            recovered: RangeSet::of(3),
            recruited: RangeSet::of(9),
            is_finished: true,
            ..FailureLog::default()
        };
        let moved = |round, evicted| {
            let mut failure_log = proposal(1, round, evicted);
            failure_log.eviction_state.evicted = RangeSet::of(5);
            failure_log
        };
        let mut facts =
            [eviction(5), moved(1, 6), moved(2, 7), proposal(0, 3, 4), death(3), abort(1), abort(2), rest];
        let all = merged(&facts);
        assert_eq!(all.failed(), [3, 5, 8].into_iter().collect());
        assert_eq!((&all.unfinished, &all.recovered), (&RangeSet::of(8), &RangeSet::of(3)));
        assert_eq!(all.eviction_state, moved(2, 7).eviction_state);
        assert_eq!((all.abort, &all.recruited, all.is_finished), (abort(1).abort, &RangeSet::of(9), true));
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            rng.shuffle(&mut facts);
            assert_eq!(merged(facts.iter().chain(&facts[..3])), all);
        }
    }
}
