//! Making communicators from others.

use std::sync::Arc;

use shoal_engine::{
    CommId, Group, Missed, Outcome, PartialPeerComm, PeerComm, Process, Purpose, Signature, Tag, hash,
};
use shoal_plan::Rank;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Comm, Job, Request, Result};
use crate::Failure;
use crate::diagnose::recorder::CallKind;
use crate::progress::{RealEngine, Runtime};

/// What each rank tells the others in a split.
#[derive(Clone, Copy, Default, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
struct Choice {
    colour: u64,
    key: i64,
    /// A hash of the members that it expects, if the call names them.
    wish: u64,
}

/// The colour of a rank that joins no part.
const NO_COLOUR: u64 = u64::MAX;

impl Choice {
    fn new(colour: Option<u32>, key: i64) -> Self {
        Self { colour: colour.map_or(NO_COLOUR, u64::from), key, wish: 0 }
    }
}

/// Two ranks whose choices cannot both be right. Every member finds the same two.
struct Discord {
    culprit: Rank,
    witness: Rank,
}

impl Comm {
    /// The communicator that a duplicate, a shrink or a rebuild of this one has made.
    ///
    /// # Panics
    /// If the outcome is another action's.
    pub fn adopt(&self, outcome: Outcome) -> Self {
        adopt(&self.runtime, outcome)
    }

    /// Stands in for [`Action::Duplicate`](super::Action::Duplicate) on a rank that cannot use the result. The others' duplicates are closed.
    pub fn decline_duplicate(&self) {
        self.runtime.with(|engine| engine.decline_duplicate(self.comm));
    }

    /// Stands in for a call whose arguments were invalid on this rank, and closes this communicator.
    pub fn miss(&self, call: Missed) {
        self.runtime.with(|engine| engine.miss(self.comm, call));
    }

    /// Stands in for any calls that were missed early and are still left. This communicator is what `making` has created.
    pub fn catch_up(&self, making: Request) {
        if let Request(Some(making)) = making {
            self.runtime.with(|engine| engine.catch_up(making, self.comm));
        }
    }

    /// Makes a duplicate that is closed or revoked whenever this one is, and the other way round.
    pub fn shadow(&self) -> Result<Self> {
        create(&self.runtime, |engine| engine.shadow(self.comm))
    }

    /// Makes a communicator with the same members, for the call with this signature.
    pub fn duplicate_as(&self, signature: Signature) -> Result<Self> {
        Ok(self.adopt(self.run_as(signature, |engine| engine.duplicate_as(self.comm, signature))?))
    }

    /// Makes a communicator for each colour, ordered by key and then by rank. The parts of an
    /// intercommunicator have two groups as well, so a colour that only one group gives makes none.
    pub fn split(&self, colour: Option<u32>, key: i64) -> Result<Option<Self>> {
        self.split_as(Purpose::Split.signature(), colour, key)
    }

    /// Like [`split`](Self::split), for the call with this signature.
    pub fn split_as(&self, signature: Signature, colour: Option<u32>, key: i64) -> Result<Option<Self>> {
        let mine = Choice::new(colour, key);
        self.rearrange(signature, mine, |choices| Ok(self.part(choices, mine.colour)))
    }

    /// Makes a communicator of `group`, whose members are in the local group and must all give the same.
    /// Other ranks of an intracommunicator may give other groups.
    pub fn select(&self, group: &Group) -> Result<Option<Self>> {
        let rank = group.rank_of(self.group().process(self.side().start + self.rank()));
        let colour = rank.map(|_| if self.is_inter() { 0 } else { group.process(0) as u32 });
        let wish = hash(group.processes().collect::<Vec<_>>());
        let mine = Choice { wish, ..Choice::new(colour, rank.unwrap_or(0) as i64) };
        self.rearrange(Purpose::Create.signature(), mine, |choices| {
            self.check_wishes(choices)?;
            Ok(self.part(choices, mine.colour))
        })
    }

    /// Makes one communicator of an intercommunicator's two groups. A group that alone says `is_last` comes
    /// last.
    pub fn merge(&self, is_last: bool) -> Result<Self> {
        let boundary = self.group().boundary();
        let merged =
            self.rearrange(Purpose::Merge.signature(), Choice::new(Some(0), is_last.into()), |choices| {
                let mut ranks: Vec<Rank> = (0..choices.len()).collect();
                let first = |rank| self.group().side_of(rank).start;
                if let Some(&culprit) =
                    ranks.iter().find(|&&rank| choices[rank].key != choices[first(rank)].key)
                {
                    return Err(Discord { culprit, witness: first(culprit) });
                }
                ranks.rotate_left(if choices[0].key > choices[boundary].key { boundary } else { 0 });
                Ok(Some((ranks, 0)))
            })?;
        Ok(merged.expect("every rank is in it"))
    }

    /// Makes a communicator of `group`, whose members alone call this, and must all be ranks of this one.
    /// Calls that threads make together differ in `tag`.
    pub fn create_from_group(&self, group: Arc<Group>, tag: Tag) -> Result<Self> {
        create(&self.runtime, |engine| engine.create_from_group(self.comm, group, tag))
    }

    /// Makes an intercommunicator with another communicator that does likewise. The leader gives `peer_comm`:
    /// a communicator that it shares with the other leader, that leader's rank in it, and a tag as for
    /// [`create_from_group`](Self::create_from_group). Another rank may give the same, which keeps a failure
    /// of this call from others who wait for the leader.
    pub fn connect(&self, leader: Rank, peer_comm: Option<(&Self, Rank, Tag)>) -> Result<Self> {
        let peer_comm = peer_comm.map(|(comm, peer, tag)| PeerComm { comm: comm.comm, peer, tag });
        create(&self.runtime, |engine| engine.connect(self.comm, leader, peer_comm))
    }

    /// Stands in for a connection whose arguments were invalid on this rank. It is given the leader if that was valid.
    pub fn decline_connection(&self, leader: Option<Rank>) {
        self.runtime.with(|engine| engine.decline_connection(self.comm, leader));
    }

    /// Closes a communicator that the program will not get because of `error`, so that nobody takes that for a free.
    pub(super) fn disown(&self, error: &Failure) {
        self.runtime.with(|engine| engine.disown(self.comm, error));
    }

    /// The ranks that chose `colour`, in their new order, and their boundary.
    fn part(&self, choices: &[Choice], colour: u64) -> Option<(Vec<Rank>, Rank)> {
        let boundary = self.group().boundary();
        let mut ranks: Vec<Rank> =
            (0..choices.len()).filter(|&rank| choices[rank].colour == colour).collect();
        ranks.sort_by_key(|&rank| (rank >= boundary, choices[rank].key));
        let first_side = ranks.partition_point(|&rank| rank < boundary);
        let is_whole = boundary == 0 || (1..ranks.len()).contains(&first_side);
        (colour != NO_COLOUR && is_whole).then_some((ranks, first_side))
    }

    /// Whether every rank that joins a part will have the members on its side that it asked for.
    fn check_wishes(&self, choices: &[Choice]) -> std::result::Result<(), Discord> {
        let group = self.group();
        let part_of = |rank: Rank| (choices[rank].colour, group.side_of(rank).start);
        let mut ranks: Vec<Rank> =
            (0..choices.len()).filter(|&rank| choices[rank].colour != NO_COLOUR).collect();
        ranks.sort_by_key(|&rank| (part_of(rank), choices[rank].key));
        for part in ranks.chunk_by(|&a, &b| part_of(a) == part_of(b)) {
            let granted = hash(part.iter().map(|&rank| group.process(rank)).collect::<Vec<_>>());
            if let Some(&culprit) = part.iter().find(|&&rank| choices[rank].wish != granted) {
                let witness = (0..choices.len()).find(|&rank| choices[rank].wish != choices[culprit].wish);
                return Err(Discord { culprit, witness: witness.unwrap_or(culprit) });
            }
        }
        Ok(())
    }

    /// Tells all members of this one's choice. From theirs, `arrange` picks the new members and their boundary.
    fn rearrange(
        &self,
        signature: Signature,
        mine: Choice,
        arrange: impl FnOnce(&[Choice]) -> std::result::Result<Option<(Vec<Rank>, Rank)>, Discord>,
    ) -> Result<Option<Self>> {
        let expected = self.runtime.with(|engine| engine.expect_comm(self.comm));
        let refute = |Discord { culprit, witness }| {
            self.runtime.with(|engine| engine.refute(self.comm, culprit, witness, signature))
        };
        let arrangement = self.share(signature, mine).and_then(|choices| arrange(&choices).map_err(refute));
        let Ok(Some((ranks, boundary))) = arrangement else {
            self.runtime.with(|engine| engine.forgo_comm(expected, arrangement.as_ref().err()));
            return arrangement.map(|_| None);
        };
        let processes = ranks.into_iter().map(|rank| self.group().process(rank));
        let group = Arc::new(enrol(&self.runtime, processes).divided_at(boundary));
        let comm = self.runtime.with(|engine| engine.create_comm(expected, mine.colour, group));
        Ok(Some(Self::new(self.runtime.clone(), comm)))
    }
}

impl Job {
    /// A list of distinct processes of this job.
    pub fn group(&self, processes: impl IntoIterator<Item = Process>) -> Group {
        enrol(&self.runtime, processes)
    }

    /// The number of this process's node.
    pub fn node(&self) -> usize {
        self.runtime.with(|engine| engine.config().nodes.at(engine.config().me))
    }

    /// Stands in for a [`create_from_group`](Self::create_from_group) whose arguments were invalid on this
    /// rank. It is given those that were valid.
    pub fn reject_create_from_group(&self, group: Option<&Group>, tag: Option<Tag>) {
        self.runtime.with(|engine| engine.reject_create_from_group(group, tag));
    }

    /// Stands in for an invalid [connection](Comm::connect) that this rank leads, or might have been meant
    /// to.
    pub fn reject_connection(&self, peer_comm: Option<&Comm>, peer: Option<Rank>, tag: Option<Tag>) {
        let peer_comm = PartialPeerComm { comm: peer_comm.map(|comm| comm.comm), peer, tag };
        self.runtime.with(|engine| engine.reject_connection(peer_comm));
    }

    /// Like [`Comm::create_from_group`], among all processes. Only its own members' failures concern it.
    pub fn create_from_group(&self, group: Arc<Group>, tag: Tag) -> Result<Comm> {
        create(&self.runtime, |engine| engine.create_from_group(CommId::JOB, group, tag))
    }
}

fn enrol(runtime: &Runtime, processes: impl IntoIterator<Item = Process>) -> Group {
    runtime.with(|engine| Group::new(processes, &engine.config().nodes))
}

fn create(
    runtime: &Arc<Runtime>,
    start: impl FnOnce(&mut RealEngine) -> shoal_engine::Request,
) -> Result<Comm> {
    let comm = adopt(runtime, runtime.lock_engine().carry_out(CallKind::Found, start)?);
    // Only now is there a communicator whose members can be checked.
    let mut locked = runtime.lock_engine();
    let confirmation = locked.check_membership(comm.comm);
    locked.end();
    confirmation?;
    Ok(comm)
}

fn adopt(runtime: &Arc<Runtime>, outcome: Outcome) -> Comm {
    let Outcome::Created(comm) = outcome else { panic!("this action made no communicator") };
    Comm::new(runtime.clone(), comm)
}
