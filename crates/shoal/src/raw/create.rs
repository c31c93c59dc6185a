//! Making communicators from others.

use std::sync::Arc;

use shoal_engine::{Group, Guarding, Missed, Outcome, PartialPeerComm, PeerComm};
use shoal_plan::{Rank, RankMap};
use shoal_wire::{CommId, Process, Purpose, Signature, Tag, hash};

use super::{Comm, Job, Request, Result};
use crate::Failure;
use crate::diagnose::recorder::CallKind;
use crate::progress::{RealEngine, Runtime};

/// What each rank tells the others in a split.
#[derive(Clone, Copy, PartialEq)]
struct Choice {
    colour: u32,
    key: i32,
}

/// The choice of a rank that joins no part.
const NO_PART: Choice = Choice { colour: u32::MAX, key: 0 };

/// Stands for a key that does not fit a [`Choice`]. If any rank gives it, all exchange their whole keys.
const WIDE_KEY: i32 = i32::MIN;

impl Choice {
    fn new(colour: Option<u32>, key: i64) -> Self {
        match (colour, i32::try_from(key)) {
            (None, _) => NO_PART,
            (Some(colour), Ok(key)) if colour != NO_PART.colour => Self { colour, key },
            (Some(colour), _) => Self { colour, key: WIDE_KEY },
        }
    }
}

/// Every rank's choice.
struct Choices {
    colours: RankMap,
    keys: RankMap,
}

impl Choices {
    fn len(&self) -> usize {
        self.colours.len()
    }

    fn of(&self, rank: Rank) -> Choice {
        Choice { colour: self.colours.at(rank) as u32, key: self.keys.at(rank) as i32 }
    }

    fn has_wide_key(&self) -> bool {
        self.keys.ranges(0..self.len()).any(|keys| keys.contains(&(WIDE_KEY as u32 as usize)))
    }

    fn ranks_with(&self, colour: u32) -> impl Iterator<Item = u32> {
        let is_member =
            move |&(rank, found): &(Rank, usize)| found == colour as usize && self.of(rank) != NO_PART;
        self.colours.slice(0..self.len()).enumerate().filter(is_member).map(|(rank, _)| rank as u32)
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
        Ok(self.adopt(
            self.run_as(signature, |engine| engine.duplicate_as(self.comm, signature, Guarding::Off))?,
        ))
    }

    /// Makes the duplicate that a window or a file keeps to itself. Revoking this communicator revokes that one too.
    pub fn duplicate_hidden(&self, signature: Signature) -> Result<Self> {
        self.duplicate_as(signature).inspect(|duplicate| duplicate.revoke_with(self))
    }

    /// Has a revocation of `parent` revoke this communicator too.
    pub fn revoke_with(&self, parent: &Self) {
        self.runtime.with(|engine| engine.revoke_with(self.comm, parent.comm));
    }

    /// Makes a communicator for each colour, ordered by key and then by rank. The parts of an
    /// intercommunicator have two groups as well, so a colour that only one group gives makes none.
    pub fn split(&self, colour: Option<u32>, key: i64) -> Result<Option<Self>> {
        self.split_as(Purpose::Split.signature(), colour, key)
    }

    /// Like [`split`](Self::split), for the call with this signature.
    pub fn split_as(&self, signature: Signature, colour: Option<u32>, key: i64) -> Result<Option<Self>> {
        self.create_part(colour, || {
            let choices = self.share_choice(signature, Choice::new(colour, key))?;
            if choices.has_wide_key() {
                let keys = self.share(signature, key)?;
                return Ok(self.part(choices, colour, |rank, _| keys[rank]));
            }
            Ok(self.part(choices, colour, |_, choice| choice.key.into()))
        })
    }

    /// Like [`split_as`](Self::split_as), for parts that follow from what the signature covers. This rank's `part` is its
    /// ranks in ascending order. Nothing is gathered.
    pub fn split_into(
        &self,
        signature: Signature,
        part: Option<impl Iterator<Item = Rank>>,
    ) -> Result<Option<Self>> {
        let mut part = part.map(Iterator::peekable);
        let colour = part.as_mut().and_then(|ranks| ranks.peek().map(|&first| first as u32));
        self.create_part(colour, || self.meet(signature).map(|()| part.map(|ranks| self.group_of(ranks))))
    }

    /// Makes a communicator of `group`, whose members are in the local group and must all give the same.
    /// Other ranks of an intracommunicator may give other groups.
    pub fn select(&self, group: &Group) -> Result<Option<Self>> {
        let (signature, me) =
            (Purpose::Create.signature(), self.group().process(self.side().start + self.rank()));
        let (rank, wish) = (group.rank_of(me), digest(group.processes()));
        let colour = rank.map(|_| if self.is_inter() { 0 } else { group.process(0) as u32 });
        // These cancel if each member has the same wish as the next. Only if they do not is everything gathered.
        let next = rank.map(|rank| group.process((rank + 1) % group.size()));
        let balance = next.map_or(0, |next| hash((wish, me)).wrapping_sub(hash((wish, next))));
        self.create_part(colour, || {
            if !self.is_inter() && self.add_up_as(signature, balance)? == 0 {
                return Ok(rank.map(|_| enrol(&self.runtime, group.processes())));
            }
            let choices = self.share_choice(signature, Choice::new(colour, rank.unwrap_or(0) as i64))?;
            let wishes = self.share(signature, wish)?;
            self.check_wishes(&choices, &wishes).map_err(|discord| self.refute(discord, signature))?;
            Ok(self.part(choices, colour, |_, choice| choice.key.into()))
        })
    }

    /// Makes one communicator of an intercommunicator's two groups. A group that alone says `is_last` comes
    /// last.
    pub fn merge(&self, is_last: bool) -> Result<Self> {
        let (signature, group) = (Purpose::Merge.signature(), self.group());
        let merged = self.create_part(Some(0), || {
            let are_last = self.share(signature, u8::from(is_last))?;
            let first = |rank| group.side_of(rank).start;
            if let Some(culprit) = (0..group.size()).find(|&rank| are_last[rank] != are_last[first(rank)]) {
                return Err(self.refute(Discord { culprit, witness: first(culprit) }, signature));
            }
            let start = if are_last[0] > are_last[group.boundary()] { group.boundary() } else { 0 };
            Ok(Some(self.group_of((start..group.size()).chain(0..start))))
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

    fn share_choice(&self, signature: Signature, own: Choice) -> Result<Choices> {
        let [colours, keys] = self.share_words(signature, [own.colour, own.key as u32])?;
        Ok(Choices { colours, keys })
    }

    /// The ranks that chose `colour`, in the order of their keys.
    fn part(
        &self,
        choices: Choices,
        colour: Option<u32>,
        key: impl Fn(Rank, Choice) -> i64,
    ) -> Option<Group> {
        let (boundary, colour) = (self.group().boundary(), colour?);
        let mut ranks: Vec<u32> = choices.ranks_with(colour).collect();
        ranks.sort_unstable_by_key(|&rank| {
            let rank = rank as Rank;
            (rank >= boundary, key(rank, choices.of(rank)), rank)
        });
        drop(choices);
        let first_side = ranks.partition_point(|&rank| (rank as Rank) < boundary);
        let is_whole = boundary == 0 || (1..ranks.len()).contains(&first_side);
        is_whole.then(|| self.group_of(ranks.into_iter().map(|rank| rank as Rank)).divided_at(first_side))
    }

    fn group_of(&self, ranks: impl Iterator<Item = Rank>) -> Group {
        enrol(&self.runtime, ranks.map(|rank| self.group().process(rank)))
    }

    /// Whether every rank that joins a part will have the members on its side that it wishes for.
    fn check_wishes(&self, choices: &Choices, wishes: &[u64]) -> std::result::Result<(), Discord> {
        let group = self.group();
        let part_of = |rank: Rank| (choices.of(rank).colour, group.side_of(rank).start);
        let mut ranks: Vec<Rank> = (0..choices.len()).filter(|&rank| choices.of(rank) != NO_PART).collect();
        ranks.sort_by_key(|&rank| (part_of(rank), choices.of(rank).key));
        for part in ranks.chunk_by(|&a, &b| part_of(a) == part_of(b)) {
            let granted = digest(part.iter().map(|&rank| group.process(rank)));
            if let Some(&culprit) = part.iter().find(|&&rank| wishes[rank] != granted) {
                let witness = (0..choices.len()).find(|&rank| wishes[rank] != wishes[culprit]);
                return Err(Discord { culprit, witness: witness.unwrap_or(culprit) });
            }
        }
        Ok(())
    }

    fn refute(&self, Discord { culprit, witness }: Discord, signature: Signature) -> Failure {
        self.runtime.with(|engine| engine.refute(self.comm, culprit, witness, signature))
    }

    /// Makes a communicator of the group that `arrange` finds by collectives of this one. The parts of one call differ in `colour`.
    fn create_part(
        &self,
        colour: Option<u32>,
        arrange: impl FnOnce() -> Result<Option<Group>>,
    ) -> Result<Option<Self>> {
        let expected = self.runtime.with(|engine| engine.expect_comm(self.comm));
        let arrangement = arrange().map(|group| group.map(Arc::new));
        let (Some(colour), Ok(Some(group))) = (colour, &arrangement) else {
            self.runtime.with(|engine| engine.forgo_comm(expected, arrangement.as_ref().err()));
            return arrangement.map(|_| None);
        };
        let comm = self.runtime.with(|engine| engine.create_comm(expected, colour.into(), group.clone()));
        Ok(Some(Self::new(self.runtime.clone(), comm)))
    }
}

/// A hash of a list of processes.
fn digest(processes: impl Iterator<Item = Process>) -> u64 {
    processes.fold(0, |digest, process| hash((digest, process)))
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
