//! An untyped communicator.

use std::sync::Arc;

use shoal_engine::{Envelope, GroupId, Members, Outcome, Process, Tag};
use shoal_plan::{Call, Collective, Rank};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Action, Request, Result};
use crate::runtime::Runtime;

/// One of the engine's groups. Dropping it frees the group, which waits for nobody.
pub struct Comm {
    runtime: Arc<Runtime>,
    group: GroupId,
    // Copies of the engine's, so that checking an argument takes no lock.
    rank: Rank,
    members: Arc<Members>,
}

/// What each rank tells the others in a split.
#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
struct Choice {
    /// Above `u32::MAX` for a rank that joins no part.
    colour: u64,
    key: i64,
}

impl Comm {
    pub(super) fn new(runtime: Arc<Runtime>, group: GroupId) -> Self {
        let (rank, members) = runtime.with(|engine| (engine.rank(group), engine.members(group).clone()));
        Self { runtime, group, rank, members }
    }

    /// This process's rank.
    #[inline]
    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// The number of ranks.
    #[inline]
    pub fn size(&self) -> usize {
        self.members.size()
    }

    /// The process that has a rank.
    pub fn process(&self, rank: Rank) -> Process {
        self.members.process(rank)
    }

    /// The process of each rank in turn.
    pub fn processes(&self) -> impl Iterator<Item = Process> {
        (0..self.size()).map(|rank| self.process(rank))
    }

    /// Carries out an action.
    #[inline(always)]
    pub fn run(&self, action: Action) -> Result<Outcome> {
        self.runtime.run(
            #[inline(always)]
            |engine| action.start(engine, self.group),
            |engine, request| request.insist(engine),
        )
    }

    /// Begins an action, which goes on while the caller computes.
    #[inline(always)]
    pub fn start(&self, action: Action) -> Request {
        self.runtime.with(
            #[inline(always)]
            |engine| action.start(engine, self.group),
        )
    }

    /// Carries out a send and a receive together, and returns the receive's outcome.
    pub fn exchange(&self, send: Action, receive: Action) -> Result<Outcome> {
        let (mut sent, mut received) = (None, None);
        self.runtime.run(
            |engine| (receive.start(engine, self.group), send.start(engine, self.group)),
            |engine, (receive, send)| {
                if sent.is_none() {
                    sent = send.insist(engine);
                }
                if received.is_none() && matches!(sent, Some(Err(_))) {
                    receive.cancel(engine);
                }
                if received.is_none() {
                    received = receive.insist(engine);
                }
                // Both must have let go of their buffers, whichever fails.
                sent.as_ref().and(received.as_ref())?;
                Some(sent.take()?.and(received.take()?))
            },
        )
    }

    /// Waits for a message that a receive would match, and leaves it to be received.
    pub fn probe(&self, from: Option<Rank>, tag: Option<Tag>) -> Result<Envelope> {
        self.runtime.wait(|engine| engine.probe_insisting(self.group, from, tag).transpose())
    }

    /// Like [`probe`](Self::probe), without waiting.
    pub fn try_probe(&self, from: Option<Rank>, tag: Option<Tag>) -> Result<Option<Envelope>> {
        self.runtime.poll(|engine| engine.probe(self.group, from, tag))
    }

    /// The communicator that a duplicate, a shrink or a rebuild of this one has made.
    ///
    /// # Panics
    /// If the outcome is another action's.
    pub fn adopt(&self, outcome: Outcome) -> Self {
        let Outcome::Created(group) = outcome else { panic!("this action made no communicator") };
        Self::new(self.runtime.clone(), group)
    }

    /// Makes a communicator for each colour, ordered by key and then by rank.
    pub fn split(&self, colour: Option<u32>, key: i64) -> Result<Option<Self>> {
        let mine = Choice { colour: colour.map_or(u64::MAX, u64::from), key };
        let expected = self.runtime.with(|engine| engine.expect_group(self.group));
        match self.gather_choices(mine) {
            Ok(choices) if colour.is_some() => {
                let mut ranks: Vec<Rank> =
                    (0..self.size()).filter(|&rank| choices[rank].colour == mine.colour).collect();
                ranks.sort_by_key(|&rank| choices[rank].key);
                let group = self.runtime.with(|engine| engine.create_group(expected, mine.colour, &ranks));
                Ok(Some(Self::new(self.runtime.clone(), group)))
            }
            gathered => {
                self.runtime.with(|engine| engine.forgo_group(expected));
                gathered.map(|_| None)
            }
        }
    }

    fn gather_choices(&self, mine: Choice) -> Result<Vec<Choice>> {
        let call = Call::new(Collective::Allgather, size_of::<Choice>()).in_place(true);
        let mut choices = vec![mine; self.size()];
        shoal_os::scope(|scope| {
            let output = scope.borrow_mut(&mut choices);
            self.run(Action::Collective { call, input: None, output: Some(output), operator: None })
        })?;
        Ok(choices)
    }

    /// Tells the others that this rank cannot join their next collective, since its arguments were invalid.
    pub fn reject(&self) {
        self.runtime.with(|engine| engine.reject(self.group));
    }

    /// Closes the communicator on every rank.
    pub fn revoke(&self) {
        self.runtime.with(|engine| engine.revoke(self.group));
    }

    /// Whether this rank has heard that the communicator is revoked.
    pub fn is_revoked(&self) -> bool {
        self.runtime.poll(|engine| engine.is_revoked(self.group))
    }

    /// The ranks known here to have failed, in the order of their discovery.
    pub fn failed(&self) -> Vec<Rank> {
        self.runtime.with(|engine| engine.failed(self.group))
    }

    /// Acknowledges the first `count` of them, and returns how many are acknowledged in all.
    pub fn acknowledge(&self, count: usize) -> usize {
        self.runtime.with(|engine| engine.acknowledge(self.group, count))
    }
}

impl Drop for Comm {
    fn drop(&mut self) {
        self.runtime.with(|engine| engine.free(self.group));
    }
}
