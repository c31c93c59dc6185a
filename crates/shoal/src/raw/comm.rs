//! An untyped communicator.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use shoal_engine::{Claim, Group, Guarding, Invocation, Outcome};
use shoal_os::{Element, ExactSum, Operation};
use shoal_plan::{Call, Collective, Rank};
use shoal_wire::{CommId, Envelope, Purpose, Signature, Tag};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::action::call_kind_of_pair;
use super::operator::{code, reduction};
use super::{Act, Operator, Request, Result};
use crate::diagnose::recorder::CallKind;
use crate::progress::{RealEngine, RealFabric, Runtime};

/// A handle on one of the engine's communicators. Dropping it frees the communicator, which waits for nobody.
///
/// An intercommunicator has two *sides*: its local and its remote group. Its [`rank`](Self::rank) and
/// [`size`](Self::size) are those of the local group, but actions and outcomes count through both: see
/// [`peers`](Self::peers).
pub struct Comm {
    pub(super) runtime: Arc<Runtime>,
    pub(crate) comm: CommId,
    // Copied from the engine, so that checking an argument takes no lock.
    group: Arc<Group>,
    rank: Rank,
    side: Range<Rank>,
    peers: Range<Rank>,
    /// How many members are on this node.
    locals: usize,
}

impl Comm {
    pub(super) fn new(runtime: Arc<Runtime>, comm: CommId) -> Self {
        let (rank, group) = runtime.with(|engine| (engine.rank(comm), engine.group(comm).clone()));
        let (side, peers) = (group.side_of(rank), group.peers_of(rank));
        let locals = group.layout().locals(group.layout().node_of(rank));
        Self { runtime, comm, group, rank: rank - side.start, side, peers, locals }
    }

    /// This process's rank.
    #[inline]
    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// The number of ranks.
    #[inline]
    pub fn size(&self) -> usize {
        self.side.end - self.side.start
    }

    /// Whether it is an intercommunicator.
    #[inline]
    pub fn is_inter(&self) -> bool {
        self.side.start != self.peers.start
    }

    /// All members: for an intercommunicator, those of both groups.
    pub fn group(&self) -> &Arc<Group> {
        &self.group
    }

    /// The members of the local group.
    pub fn side(&self) -> Range<Rank> {
        self.side.clone()
    }

    /// The members that this process has messages with: the remote group, or all if there is none.
    #[inline]
    pub fn peers(&self) -> Range<Rank> {
        self.peers.clone()
    }

    /// Carries out an action.
    #[inline(always)]
    pub fn run(&self, action: impl Act) -> Result<Outcome> {
        action.run_on(self)
    }

    /// Carries out a collective. All share this one copy of the short path, which keeps it in the caches.
    #[inline(never)]
    pub(super) fn run_collective(&self, invocation: Invocation<RealFabric>) -> Result<Outcome> {
        let mut locked = self.runtime.lock_engine();
        let signature = invocation.signature().numbered(locked.collectives_called(self.comm) + 1);
        let mut visit = locked.enter(self.comm, CallKind::Collective(signature));
        let request = Request(if may_outlast_main() {
            Some(guarded_collective(&mut locked, self.comm, invocation))
        } else {
            locked.run_collective(
                self.comm,
                [self.locals, self.size()],
                signature,
                invocation,
                &mut visit.ticket,
            )
        });
        locked.finish_request(visit, request)
    }

    #[inline(always)]
    pub(super) fn start_and_wait(&self, action: impl Act) -> Result<Outcome> {
        let mut locked = self.runtime.lock_engine();
        let visit = locked.enter(self.comm, action.call_kind(&locked, self.comm));
        let request = action.start(&mut locked, self.comm, guarding_while_blocked());
        locked.finish(visit, |engine| request.insist(engine))
    }

    /// Makes a nonblocking standard send if its message can leave at once, and returns whether it did.
    #[inline(always)]
    pub fn try_send(&self, send: &super::Sending) -> bool {
        let mut locked = self.runtime.lock_for_message();
        let data = super::action::whole(send.data.clone());
        let has_left = locked.holding(
            #[inline(always)]
            |engine| engine.try_send(self.comm, send.to, send.tag, &data),
        );
        if has_left {
            locked.note(self.comm, send.call_kind(&locked, self.comm));
        }
        locked.end();
        has_left
    }

    /// Begins an action, which goes on while the caller computes.
    #[inline(always)]
    pub fn start(&self, action: impl Act) -> Request {
        let is_message = action.is_message();
        let mut locked =
            if is_message { self.runtime.lock_for_message() } else { self.runtime.lock_engine() };
        locked.note(self.comm, action.call_kind(&locked, self.comm));
        let (request, deferred) = if is_message {
            (
                locked.holding(
                    #[inline(always)]
                    |engine| action.start(engine, self.comm, Guarding::On),
                ),
                None,
            )
        } else {
            action.start_guarded(&mut locked, self.comm)
        };
        locked.end();
        if let Some(deferred) = deferred {
            while self.runtime.poll(|engine| engine.make_guards(&deferred)) {}
        }
        request
    }

    /// Carries out a send and a receive together, and returns the receive's outcome.
    #[inline]
    pub fn exchange(&self, send: impl Act, receive: impl Act) -> Result<Outcome> {
        let mut locked = self.runtime.lock_engine();
        let visit = locked.enter(self.comm, call_kind_of_pair(&send, &receive, &locked, self.comm));
        let receive = receive.start(&mut locked, self.comm, Guarding::Off);
        let mut send = send.start(&mut locked, self.comm, guarding_while_blocked());
        let (mut sent, mut received) = (None, None);
        locked.finish(visit, |engine| {
            if sent.is_none() {
                sent = send.insist(engine);
            }
            if received.is_none() && matches!(sent, Some(Err(_))) {
                receive.cancel(engine);
            }
            if received.is_none() {
                received = receive.insist(engine);
                if sent.is_none() && matches!(received, Some(Err(_))) {
                    send = Request(send.0.map(|send| engine.rest_of_pair(self.comm, send)));
                    sent = send.insist(engine);
                }
            }
            // Both must have let go of their buffers, whichever fails.
            sent.as_ref().and(received.as_ref())?;
            Some(Outcome::of_pair(sent.take()?, received.take()?))
        })
    }

    /// Waits for every member to come to the call with this signature.
    pub fn meet(&self, signature: Signature) -> Result<()> {
        self.trade::<u8>(signature, Call::BARRIER, &[], 0).map(drop)
    }

    /// Gives every member's value, as a step in the call with this signature.
    pub(super) fn share<T>(&self, signature: Signature, own: T) -> Result<Vec<T>>
    where
        T: Copy + Default + FromBytes + Immutable + IntoBytes + Send + Sync,
    {
        self.trade(signature, Call::new(Collective::Allgather, size_of::<T>()), &[own], self.group.size())
    }

    /// The wrapping sum of every member's value, as a step in the call with this signature.
    pub(super) fn add_up_as(&self, signature: Signature, own: u64) -> Result<u64> {
        let mut sum = [own];
        self.reduce_as(signature, Operation::Sum, &mut sum).map(|()| sum[0])
    }

    /// A collective that adds up the members' sums, each of which becomes the whole.
    pub fn add_up_exactly(&self, sum: &mut ExactSum) -> Result<()> {
        self.reduce_as(Purpose::ExactSum.signature(), Operation::Sum, zerocopy::transmute_mut!(sum.words()))
    }

    /// Replaces each of `words` by its reduction over all members, as a step in the call with this signature.
    pub(super) fn reduce_as(
        &self,
        signature: Signature,
        operation: Operation,
        words: &mut [u64],
    ) -> Result<()> {
        let (call, operator) = reduction_in_place(operation, words.len());
        shoal_os::scope(|scope| {
            let output = Some(scope.borrow_mut(words));
            let code = code(&operator);
            let invocation = Invocation { call, input: None, output, operator: Some((operator, code)) };
            self.run_as(signature, |engine| engine.collective_as(self.comm, signature, invocation))
        })
        .map(drop)
    }

    /// Carries out a collective that only moves data, as a step in the call with this signature, and brings `count` values.
    pub(super) fn trade<T>(
        &self,
        signature: Signature,
        call: Call,
        sent: &[T],
        count: usize,
    ) -> Result<Vec<T>>
    where
        T: Copy + Default + FromBytes + Immutable + IntoBytes + Send + Sync,
    {
        let mut received = vec![T::default(); count];
        shoal_os::scope(|scope| {
            let (input, output) = (Some(scope.borrow(sent)), Some(scope.borrow_mut(&mut received)));
            let invocation = Invocation { call, input, output, operator: None };
            self.run_as(signature, |engine| engine.collective_as(self.comm, signature, invocation))
        })?;
        Ok(received)
    }

    /// Carries out what `start` begins, which is the next collective and has this signature.
    pub(super) fn run_as(
        &self,
        signature: Signature,
        start: impl FnOnce(&mut RealEngine) -> shoal_engine::Request,
    ) -> Result<Outcome> {
        let mut locked = self.runtime.lock_engine();
        let number = locked.collectives_called(self.comm) + 1;
        let visit = locked.enter(self.comm, CallKind::Collective(signature.numbered(number)));
        let request = Request(Some(start(&mut locked)));
        locked.finish(visit, |engine| request.insist(engine))
    }

    /// A collective that replaces `SHOAL_ALGORITHM` for this communicator. All ranks must give the same name, with none
    /// of its collectives in flight, or all get an error.
    pub fn set_algorithm(&self, name: Option<&str>) -> Result<()> {
        let start = |engine: &mut RealEngine| engine.set_algorithm(self.comm, name.map(str::to_owned));
        self.run_as(Purpose::SetAlgorithm.signature(), start).map(drop)
    }

    /// Waits for a message that a receive would match, and leaves it to be received.
    pub fn probe(&self, from: Option<Rank>, tag: Option<Tag>) -> Result<Envelope> {
        self.runtime.lock_engine().wait(self.comm, CallKind::Probe { from, tag }, |engine| {
            engine.probe_insisting(self.comm, from, tag).transpose()
        })
    }

    /// Like [`probe`](Self::probe), without waiting.
    pub fn try_probe(&self, from: Option<Rank>, tag: Option<Tag>) -> Result<Option<Envelope>> {
        self.runtime.outwait_lapse(|engine| !matches!(engine.probe(self.comm, from, tag), Ok(None)));
        self.runtime.poll(|engine| engine.probe(self.comm, from, tag))
    }

    /// Waits for a message that a receive would match, and keeps it for an [`Action::ReceiveClaimed`](super::Action::ReceiveClaimed).
    pub fn claim(&self, from: Option<Rank>, tag: Option<Tag>) -> Result<Claim> {
        self.runtime.lock_engine().wait(self.comm, CallKind::Probe { from, tag }, |engine| {
            let found = engine.probe_insisting(self.comm, from, tag).transpose()?;
            // mpi4py's `sendrecv` starts a send, and frees its buffer if this call then fails.
            if found.is_err() {
                engine.buffer_last_send(self.comm);
            }
            Some(found.map(|_| engine.claim(self.comm, from, tag)))
        })
    }

    /// Like [`claim`](Self::claim), without waiting.
    pub fn try_claim(&self, from: Option<Rank>, tag: Option<Tag>) -> Result<Option<Claim>> {
        self.runtime.outwait_lapse(|engine| !matches!(engine.probe(self.comm, from, tag), Ok(None)));
        self.runtime.poll(|engine| {
            Ok(engine.probe(self.comm, from, tag)?.map(|_| engine.claim(self.comm, from, tag)))
        })
    }

    /// Ends the messages among `requests` without waiting for any other rank's program. Receives that no message has
    /// matched are cancelled, and sends go on from a copy.
    pub fn abandon_messages(&self, requests: &[Request]) {
        let requests: Vec<_> = requests.iter().filter_map(|request| request.0).collect();
        self.runtime.with(|engine| {
            for &request in &requests {
                engine.cancel(request);
            }
            engine.buffer_sends(self.comm, &requests);
        });
    }

    /// Tells the others that this rank cannot join their next collective, since its arguments were invalid.
    pub fn reject(&self) {
        self.runtime.with(|engine| engine.reject(self.comm));
    }

    /// Closes the communicator on every rank.
    pub fn revoke(&self) {
        self.runtime.with(|engine| engine.revoke(self.comm));
    }

    /// Whether this rank has heard that the communicator is revoked.
    pub fn is_revoked(&self) -> bool {
        self.runtime.poll(|engine| engine.is_revoked(self.comm))
    }

    /// Fails if this communicator's members may have gone on without this process. `call` is for the error.
    pub fn check_own_membership(&self, call: &str) -> Result<()> {
        let mut locked = self.runtime.lock_engine();
        let result =
            locked.check_membership(self.comm).and_then(|()| locked.check_own_membership(self.comm, call));
        locked.end();
        result
    }

    /// Like [`check_own_membership`](Self::check_own_membership), but it also fails once any other member is
    /// known to have failed.
    pub fn check_members(&self, call: &str) -> Result<()> {
        self.check_own_membership(call)?;
        self.runtime.with(|engine| engine.check_members(self.comm, call))
    }

    /// Fails if a member is paused or cut off, which does not yet make it one that has failed.
    pub fn check_none_silent(&self, call: &str) -> Result<()> {
        self.runtime.poll(|engine| engine.check_none_silent(self.comm, call))
    }

    /// The ranks known here to have failed, in the order of their discovery.
    pub fn failed(&self) -> Vec<Rank> {
        self.runtime.with(|engine| engine.failed(self.comm))
    }

    /// Acknowledges the first `count` [`failed`](Self::failed) ranks, and returns how many are acknowledged
    /// in all.
    pub fn acknowledge(&self, count: usize) -> usize {
        self.runtime.with(|engine| engine.acknowledge(self.comm, count))
    }
}

#[inline(never)]
fn guarded_collective(
    engine: &mut RealEngine,
    comm: CommId,
    invocation: Invocation<RealFabric>,
) -> shoal_engine::Request {
    engine.collective_with(comm, invocation, Guarding::On)
}

#[inline(always)]
fn guarding_while_blocked() -> Guarding {
    if may_outlast_main() { Guarding::On } else { Guarding::Off }
}

/// An allreduce that adds up `count` numbers of 64 bits.
pub(super) fn sum_in_place(count: usize) -> (Call, Operator) {
    reduction_in_place(Operation::Sum, count)
}

fn reduction_in_place(operation: Operation, count: usize) -> (Call, Operator) {
    let kernel = shoal_os::Operator::new(operation, Element::U64).expect("it is an operation on integers");
    let operator = Operator::Predefined(kernel);
    (
        Call::new(Collective::Allreduce(reduction(&operator)), count * size_of::<u64>()).in_place(true),
        operator,
    )
}

/// Whether `main` may destroy its variables, and so a buffer, while this thread is blocked in a call.
#[inline(always)]
fn may_outlast_main() -> bool {
    thread_local! {
        static ANSWER: Cell<Option<bool>> = const { Cell::new(None) };
    }
    ANSWER.get().unwrap_or_else(|| {
        let answer = rustix::thread::gettid() != rustix::process::getpid();
        ANSWER.set(Some(answer));
        answer
    })
}

impl Drop for Comm {
    fn drop(&mut self) {
        if !shoal_os::fork::is_child() {
            self.runtime.with(|engine| engine.free(self.comm));
        }
    }
}
