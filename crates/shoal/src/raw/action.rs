//! Operations as data.

use std::sync::Mutex;

use shoal_engine::{Claim, DeferredGuards, Guarding, IntercommColl, Invocation, Outcome, SendMode, Subtask};
use shoal_os::{HugePages, Region};
use shoal_plan::{Call, Collective, Flow, Rank};
use shoal_wire::{Buffer, CommId, Signature, Tag};

use super::operator::{self, Operator};
use super::{Comm, Receiving, Result, Sending};
use crate::diagnose::recorder::CallKind;
use crate::progress::{RealEngine, RealFabric};

/// Something to do on a communicator. Its regions are dropped by the time that its result is known.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum Action {
    /// Done at once, as a message to or from nobody is.
    Nothing,
    /// A collective, with whichever buffers its call gives this rank.
    Collective { call: Call, input: Option<Region>, output: Option<Region>, operator: Option<Operator> },
    /// Sends all of `data`.
    Send { to: Rank, tag: Tag, data: Region, mode: SendMode },
    /// Receives a message that fits `space`. `None` matches anything.
    Receive { from: Option<Rank>, tag: Option<Tag>, space: Region },
    /// Receives a message that has been claimed.
    ReceiveClaimed { claim: Claim, space: Region },
    /// Ends when these sends from the buffer with this number have.
    Watch(u32, Vec<Request>),
    /// A send and then a receive, either of which may be nothing, as one request with the receive's outcome.
    Pair(Box<[Action; 2]>),
    /// A neighbourhood collective: these sends and these receives, which nothing else can match. A message of
    /// another length than its receive, or from another kind of call, closes the communicator.
    Exchange(Trade, Box<[Vec<Transfer>; 2]>),
    /// A collective between the two groups of an intercommunicator, with its input and output.
    Cross(Box<(IntercommColl, [Region; 2], Option<Operator>)>),
    /// Makes a communicator with the same members.
    Duplicate,
    /// Agrees on the bitwise AND of the live members' flags.
    Agree { flags: u32 },
    /// Makes a communicator of the live members.
    Shrink,
    /// Makes a communicator in which spares have the failed members' ranks.
    Rebuild,
}

/// Which neighbourhood collective an [`Action::Exchange`] is.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "each is MPI's call of that name")]
pub enum Trade {
    Allgather,
    Allgatherv,
    Alltoall,
    Alltoallv,
    Alltoallw,
}

/// One message of an [`Action::Exchange`].
#[derive(Clone, Debug)]
pub struct Transfer {
    /// The other end.
    pub peer: Rank,
    /// Tells apart messages between the same two ranks. Those with the same label match in order.
    pub label: u16,
    /// What is sent, or where it is received.
    pub region: Region,
}

/// An action that has been started. Its result can be taken once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request(pub(super) Option<shoal_engine::Request>);

impl Action {
    /// A barrier, which has no arguments.
    pub const BARRIER: Self =
        Self::Collective { call: Call::BARRIER, input: None, output: None, operator: None };

    /// Sends a block to each of the flow's receivers, and receives one from each of its senders. With no `inputs`
    /// the call is in place.
    #[inline]
    pub fn vector_coll(flow: Flow, inputs: Option<Vec<Region>>, outputs: Vec<Region>) -> Self {
        let counts = inputs.as_ref().unwrap_or(&outputs).iter().chain(&outputs).map(Region::len).collect();
        let call = Call::vector_coll(flow, counts).in_place(inputs.is_none());
        let (input, output) = (inputs.map(Region::joined), Some(Region::joined(outputs)));
        Self::Collective { call, input, output, operator: None }
    }
}

/// An [`Action`], or one kind of it.
pub trait Act: Into<Action> {
    /// What the recorder says of it, if it is the next thing to start.
    fn call_kind(&self, engine: &RealEngine, comm: CommId) -> CallKind;

    /// Whether it is a send or a receive. Frames may be held while only such are started.
    fn is_message(&self) -> bool;

    /// Hands it to the engine.
    fn start(self, engine: &mut RealEngine, comm: CommId, guarding: Guarding) -> Request;

    /// Hands it to the engine with guards, and returns any that the caller has yet to make.
    #[inline(always)]
    fn start_guarded(self, engine: &mut RealEngine, comm: CommId) -> (Request, Option<DeferredGuards>) {
        (self.start(engine, comm, Guarding::On), None)
    }

    /// Carries it out.
    #[inline(always)]
    fn run_on(self, comm: &Comm) -> Result<Outcome> {
        comm.start_and_wait(self)
    }

    /// Itself, if it is a send that is likely to [need no request](super::Comm::try_send).
    #[inline(always)]
    fn as_short_send(&self) -> Option<&Sending> {
        None
    }
}

impl Act for Action {
    #[inline(always)]
    fn is_message(&self) -> bool {
        // At the rim of a grid, some of a halo's messages are for nobody.
        matches!(self, Self::Send { .. } | Self::Receive { .. } | Self::Nothing)
    }

    #[inline(always)]
    fn call_kind(&self, engine: &RealEngine, comm: CommId) -> CallKind {
        let number = || engine.collectives_called(comm) + 1;
        match self {
            Self::Nothing => CallKind::Nothing,
            Self::Collective { call, operator, .. } => CallKind::Collective(Signature::new(
                number(),
                call,
                operator.as_ref().map_or(0, operator::code),
            )),
            &Self::Send { to, tag, ref data, .. } => CallKind::Send { to, tag, bytes: data.len() },
            &Self::Receive { from, tag, .. } => CallKind::Receive { from, tag },
            Self::ReceiveClaimed { .. } => CallKind::Receive { from: None, tag: None },
            Self::Watch(_, requests) => wait_for(requests.iter().copied()),
            Self::Pair(pair) => call_kind_of_pair(&pair[0], &pair[1], engine, comm),
            Self::Exchange(..) => CallKind::Exchange,
            Self::Cross(_) => CallKind::Cross,
            Self::Duplicate => CallKind::Collective(Signature::duplication(number())),
            Self::Agree { .. } => CallKind::Agree,
            Self::Shrink => CallKind::Shrink,
            Self::Rebuild => CallKind::Rebuild,
        }
    }

    #[inline(always)]
    fn run_on(self, comm: &Comm) -> Result<Outcome> {
        match self {
            Self::Collective { call, input, output, mut operator } => {
                operator::keep_on_this_thread(&mut operator);
                comm.run_collective(invocation(call, input, output, operator))
            }
            Self::Cross(mut call) => {
                operator::keep_on_this_thread(&mut call.2);
                comm.start_and_wait(Self::Cross(call))
            }
            other => comm.start_and_wait(other),
        }
    }

    #[inline(always)]
    fn start_guarded(self, engine: &mut RealEngine, comm: CommId) -> (Request, Option<DeferredGuards>) {
        let Self::Collective { call, input, output, operator } = self else {
            return (self.start(engine, comm, Guarding::On), None);
        };
        let (request, deferred) =
            engine.collective_guarded_in_slices(comm, invocation(call, input, output, operator));
        (Request(Some(request)), deferred)
    }

    /// Always inlined, so that a caller who knows the variant pays for no match.
    #[inline(always)]
    fn start(self, engine: &mut RealEngine, comm: CommId, guarding: Guarding) -> Request {
        Request(Some(match self {
            Self::Nothing => return Request(engine.refuse_if_revoked(comm)),
            Self::Collective { call, input, output, operator } => {
                engine.collective_with(comm, invocation(call, input, output, operator), guarding)
            }
            Self::Send { to, tag, data, mode } => {
                return Sending { to, tag, data, mode }.start(engine, comm, guarding);
            }
            Self::Receive { from, tag, space } => {
                return Receiving { from, tag, space }.start(engine, comm, guarding);
            }
            Self::ReceiveClaimed { claim, space } => engine.receive_claimed(comm, claim, whole(space)),
            Self::Watch(buffer, requests) => {
                engine.watch(buffer, requests.into_iter().filter_map(|each| each.0).collect())
            }
            Self::Pair(pair) => start_pair(engine, comm, *pair, guarding),
            Self::Exchange(trade, transfers) => start_exchange(engine, comm, trade, *transfers, guarding),
            Self::Cross(call) => start_intercomm_coll(engine, comm, *call, guarding),
            Self::Duplicate => engine.duplicate_as(comm, Signature::duplication(0), guarding),
            Self::Agree { flags } => engine.agree(comm, flags),
            Self::Shrink => engine.shrink(comm),
            Self::Rebuild => engine.rebuild(comm),
        }))
    }
}

/// It is the receive that waits for another rank's program.
#[inline]
pub(super) fn call_kind_of_pair(
    send: &impl Act,
    receive: &impl Act,
    engine: &RealEngine,
    comm: CommId,
) -> CallKind {
    match receive.call_kind(engine, comm) {
        CallKind::Nothing => send.call_kind(engine, comm),
        call_kind => call_kind,
    }
}

#[inline]
pub(super) fn wait_for(mut requests: impl Iterator<Item = Request>) -> CallKind {
    requests
        .find_map(|each| each.0)
        .map_or(CallKind::Nothing, |first| CallKind::Wait { request: first.serial() })
}

#[inline(always)]
pub(super) fn whole(memory: Region) -> Buffer<Region> {
    Buffer { bytes: memory.len(), memory }
}

#[inline(always)]
fn invocation(
    call: Call,
    mut input: Option<Region>,
    output: Option<Region>,
    operator: Option<Operator>,
) -> Invocation<RealFabric> {
    if matches!(call.collective, Collective::Alltoall | Collective::VectorColl(Flow::AllToAll)) {
        note_transposed([input.clone(), output.clone()]);
    }
    if let (Some(input), Some(output)) = (&mut input, &output) {
        set_apart(input, output);
    }
    Invocation { call, input, output, operator: operator.map(with_code) }
}

#[inline(never)]
fn note_transposed(buffers: [Option<Region>; 2]) {
    static HUGE_PAGES: Mutex<HugePages> = Mutex::new(HugePages::new());
    let buffers = buffers.iter().flatten();
    // Another thread may be in the middle of a turn.
    if buffers.clone().any(|buffer| buffer.len() >= HugePages::LEAST_BYTES)
        && let Ok(mut huge_pages) = HUGE_PAGES.try_lock()
    {
        huge_pages.note(buffers);
    }
}

/// Replaces an input that the call may overwrite by a copy. MPI forbids such a call, but it would succeed with wrong data.
#[inline(always)]
fn set_apart(input: &mut Region, output: &Region) {
    if input.may_overlap(output) {
        *input = input.snapshot();
    }
}

#[inline(always)]
fn with_code(operator: Operator) -> (Operator, u16) {
    let code = operator::code(&operator);
    (operator, code)
}

#[inline(never)]
fn start_pair(
    engine: &mut RealEngine,
    comm: CommId,
    [send, receive]: [Action; 2],
    guarding: Guarding,
) -> shoal_engine::Request {
    let [receive, send] = [receive, send].map(|action| action.start(engine, comm, guarding).0);
    engine.pair(comm, send, receive)
}

#[inline(never)]
fn start_exchange(
    engine: &mut RealEngine,
    comm: CommId,
    trade: Trade,
    [mut sends, receives]: [Vec<Transfer>; 2],
    guarding: Guarding,
) -> shoal_engine::Request {
    if Region::any_may_overlap(sends.iter().map(|it| &it.region), receives.iter().map(|it| &it.region)) {
        for send in &mut sends {
            send.region = send.region.snapshot();
        }
    }
    let leg = |Transfer { peer, label, region }| Subtask { peer, label, buffer: whole(region) };
    let [sends, receives] = [sends, receives].map(|transfers| transfers.into_iter().map(leg));
    engine.exchange(comm, trade as u8, sends, receives, guarding)
}

#[inline(never)]
fn start_intercomm_coll(
    engine: &mut RealEngine,
    comm: CommId,
    (intercomm_coll, [mut input, output], operator): (IntercommColl, [Region; 2], Option<Operator>),
    guarding: Guarding,
) -> shoal_engine::Request {
    set_apart(&mut input, &output);
    let operator = operator.map(|operator| (operator::reduction(&operator), with_code(operator)));
    engine.cross(comm, intercomm_coll, [input, output].map(whole), operator, guarding)
}

impl From<shoal_engine::Request> for Request {
    #[inline(always)]
    fn from(started: shoal_engine::Request) -> Self {
        Self(Some(started))
    }
}

impl Request {
    /// A request that was done as soon as it started, with no more to say. Its result need not be taken.
    pub const DONE: Self = Self(None);

    /// What the engine knows it by, unless it is [`DONE`](Self::DONE).
    #[inline(always)]
    pub fn started(self) -> Option<shoal_engine::Request> {
        self.0
    }

    #[inline(always)]
    pub(super) fn take(self, engine: &mut RealEngine) -> Option<Result<Outcome>> {
        match self.0 {
            Some(request) => engine.take(request),
            None => Some(Ok(Outcome::Done)),
        }
    }

    pub(super) fn peek(self, engine: &mut RealEngine) -> Option<Result<Outcome>> {
        self.0.map_or(Some(Ok(Outcome::Done)), |request| engine.peek(request))
    }

    /// Like `take`, for a caller that will wait for nothing else. It fails if its peer has left for good.
    #[inline(always)]
    pub(super) fn insist(self, engine: &mut RealEngine) -> Option<Result<Outcome>> {
        if let Some(request) = self.0 {
            engine.block_on(request);
        }
        self.take(engine)
    }

    pub(super) fn cancel(self, engine: &mut RealEngine) {
        if let Some(request) = self.0 {
            engine.cancel(request);
        }
    }
}
