//! The engine's interface: starting operations and collecting their results. All that concerns several communicators is here.
//!
//! | Folder | Does |
//! |---|---|
//! | [`progress`] | Routes what arrives, and runs passes and timers |
//! | [`task`] | Requests that are made of other requests |
//! | [`create`] | Makes and frees communicators |
//! | [`rma`] | One-sided calls |
//! | [`stalls`] | Finds out why a wait does not end |
//! | [`recovery`] | Revokes, agrees, shrinks and rebuilds |
//! | [`finalize`] | Finalizes and aborts |

mod create;
mod finalize;
mod idle_memory;
mod missed;
mod progress;
mod recovery;
mod rma;
mod shadow;
mod stalls;
mod standing;
mod task;
mod unmatched;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_agent::control::Phase;
use shoal_plan::{Machine, Rank};
use shoal_wire::{
    Buffer, Cause, CommId, Envelope, Fabric, FailedCreate, Failure, Purpose, Signature, Sources, Tag,
};

use self::create::{Continuation, CreateQueries, Generations, InvalidCreates, NewComms, RollCalls};
pub use self::create::{Expected, PartialPeerComm, PeerComm};
use self::finalize::MovedOutput;
pub use self::finalize::{Exposure, Traffic};
pub use self::missed::Missed;
use self::progress::Premature;
pub use self::recovery::Backlog;
use self::recovery::{Spares, Unclaimed};
use self::stalls::{Answers, Overflow};
pub use self::stalls::{Membership, Samples};
pub use self::standing::Standing;
use self::task::Task;
pub use self::task::{Channel, Form, IntercommColl, Role, Subtask};
pub use self::unmatched::{NearMiss, Unmatched};
use crate::base::limits::STARTING_PASSES;
use crate::base::{Error, Group, JobConfig, Outcome, Request, SlabMap, Unattended};
use crate::coll::Invocation;
use crate::comm::{ActiveComms, Comm, PendingCreate, out_of_line};
use crate::p2p::{Claim, Pattern, SendMode};
use crate::worker::{AsyncEvent, Guarding, Observation, Worker};

/// The guards that a collective which has started still lacks.
pub struct DeferredGuards {
    comm: CommId,
    request: Request,
}

/// One process's share of every protocol. It never blocks: its owner calls [`progress`](Self::progress) and
/// [`tick`](Self::tick) until a request is complete.
///
/// A [`CommId`] passed to it must be one that it has issued and that has not been freed.
pub struct Engine<F: Fabric> {
    worker: Worker<F>,
    comms: SlabMap<CommId, Box<Comm<F>>>,
    active_comms: ActiveComms,
    retired: VecDeque<CommId>,
    world: Option<CommId>,
    /// The communicators that are being made. Only then can a frame for an unknown communicator be premature rather
    /// than stale.
    pending_creates: VecDeque<PendingCreate>,
    /// The latest creations that failed here.
    failed_creates: VecDeque<FailedCreate>,
    generations: Generations,
    new_comms: NewComms,
    /// The calls that were [missed] on communicators that are being made, in order, each with the
    /// request that makes its communicator.
    early_calls: Vec<(Request, Missed)>,
    /// How many context ids this process has picked, for communicators whose ids cannot come from a parent.
    names: u64,
    /// How many partitioned receives this process has made.
    channels: u64,
    premature: Vec<Premature<F::Region>>,
    /// The running tasks, by the indices of their requests.
    tasks: FxHashMap<usize, Box<Task<F::Region>>>,
    /// The outputs that were moved onto copies. Empty unless the process is exiting.
    moved_outputs: FxHashMap<Request, Vec<MovedOutput<F::Region>>>,
    create_queries: CreateQueries,
    invalid_creates: InvalidCreates,
    roll_calls: RollCalls,
    spares: Spares,
    unclaimed: Vec<Unclaimed>,
    answers: Answers,
    overflow: Overflow,
    /// Why this process takes no further part.
    excluded: Option<Cause>,
    /// The call of `finalize`, until it ends.
    finalizing: Option<Request>,
    finalizing_since: Duration,
    /// Whether `finalize` is still waiting for freed requests, or for the copies of sends to leave.
    is_draining: bool,
    /// A message that the program has finalized without receiving. Its communicator may retire before that call ends.
    unreceived: Option<NearMiss>,
    /// Whether the last pass did more than take in a view.
    has_worked: bool,
    /// Whether any pass has worked since news was last taken, and how many requests had ended by then.
    has_news: bool,
    ended: u64,
    beat_at: Duration,
    /// The first request that had not been made at the last beat.
    fresh: u64,
}

impl<F: Fabric> Engine<F> {
    /// Starts with the world, unless this process is a spare.
    pub fn new(fabric: F, config: JobConfig) -> Self {
        let everybody = Arc::new(Group::new(0..config.nodes.len(), &config.nodes));
        Self::among(everybody, fabric, config)
    }

    /// Like [`new`](Self::new), given all the job's processes in order, so that the engines of a simulation can share
    /// them.
    pub fn among(everybody: Arc<Group>, fabric: F, config: JobConfig) -> Self {
        let (workers, alone) =
            (config.spare_processes().start, Arc::new(Group::new([config.me], &config.nodes)));
        let world = (config.me < workers).then(|| match config.spares {
            0 => everybody.clone(),
            _ => Arc::new(Group::new(0..workers, &config.nodes)),
        });
        let mut engine = Self {
            worker: Worker::new(fabric, config, everybody.clone()),
            comms: SlabMap::default(),
            active_comms: ActiveComms::default(),
            retired: VecDeque::new(),
            world: None,
            pending_creates: world.is_none().then_some(PendingCreate::Welcome).into_iter().collect(),
            failed_creates: VecDeque::new(),
            generations: Generations::default(),
            new_comms: NewComms::default(),
            early_calls: Vec::new(),
            names: 0,
            channels: 0,
            premature: Vec::new(),
            tasks: FxHashMap::default(),
            moved_outputs: FxHashMap::default(),
            create_queries: CreateQueries::default(),
            invalid_creates: InvalidCreates::default(),
            roll_calls: RollCalls::default(),
            spares: Spares::default(),
            unclaimed: Vec::new(),
            answers: Answers::default(),
            overflow: Overflow::default(),
            excluded: None,
            finalizing: None,
            finalizing_since: Duration::ZERO,
            is_draining: false,
            unreceived: None,
            has_worked: false,
            has_news: false,
            ended: 0,
            beat_at: Duration::ZERO,
            fresh: 0,
        };
        engine.found(CommId::JOB, everybody, &[]);
        engine.found(CommId::ALONE, alone, &[]);
        engine.world = world.map(|group| engine.found(CommId::WORLD, group, &[]));
        if engine.world.is_none() {
            engine.worker.health.report.phase = Phase::Done;
            engine.worker.publish_report();
        }
        engine
    }

    /// The fabric.
    pub fn fabric(&mut self) -> &mut F {
        &mut self.worker.fabric
    }

    /// What the process was told when it started.
    pub fn config(&self) -> &JobConfig {
        &self.worker.config
    }

    /// Changes the cost model. Every process must do so between the same two collectives.
    pub fn set_machine(&mut self, machine: Machine) {
        self.worker.config.machine = Machine { node_ranks: self.worker.config.machine.node_ranks, ..machine };
        self.comms.values_mut().for_each(|comm| comm.collectives.forget_plans());
    }

    /// Starts a collective after which a communicator, and no other, uses `algorithm` wherever it applies. It fails
    /// unless all members give the same, and none has a collective of the communicator unfinished. None may be started
    /// before it ends.
    pub fn set_algorithm(&mut self, comm: CommId, algorithm: Option<String>) -> Request {
        if !self.comms[&comm].collectives.is_idle() {
            self.reject(comm);
        }
        let signature = Purpose::SetAlgorithm.with(&algorithm);
        self.after_barrier(
            comm,
            |number| signature.numbered(number),
            Continuation::Choose(comm, algorithm),
            Guarding::Off,
        )
    }

    /// The communicator of all but the spares. A spare has none until it is recruited, and then the communicator that
    /// took it.
    pub fn world(&self) -> Option<CommId> {
        self.world
    }

    /// The communicator of this process alone.
    pub fn alone(&self) -> CommId {
        CommId::ALONE
    }

    /// Whether this process still has a record of the communicator.
    pub fn knows(&self, comm: CommId) -> bool {
        self.comms.contains_key(&comm)
    }

    /// This process's rank in a communicator.
    pub fn rank(&self, comm: CommId) -> Rank {
        self.comms[&comm].peer_table.rank
    }

    /// The members of a communicator.
    pub fn group(&self, comm: CommId) -> &Arc<Group> {
        &self.comms[&comm].peer_table.group
    }

    /// Lets `act` work on a communicator, and keeps the list of active communicators true.
    #[inline(always)]
    pub(crate) fn with_comm<T>(
        &mut self,
        id: CommId,
        act: impl FnOnce(&mut Comm<F>, &mut Worker<F>) -> T,
    ) -> T {
        let comm = self.comms.get_mut(&id).expect("the group exists");
        let result = act(comm, &mut self.worker);
        self.active_comms.enlist(comm);
        self.share_new_comm_errors();
        result
    }

    /// Starts a collective, whose arguments must be valid.
    pub fn collective(&mut self, comm: CommId, invocation: Invocation<F>) -> Request {
        self.collective_as(comm, invocation.signature(), invocation)
    }

    /// Like [`collective`](Self::collective), under a [`Purpose`]'s signature, from which members must
    /// be able to tell the call.
    #[inline(always)]
    pub fn collective_as(
        &mut self,
        comm: CommId,
        signature: Signature,
        invocation: Invocation<F>,
    ) -> Request {
        self.start_collective(comm, signature, invocation, Guarding::Off).0
    }

    /// Like [`collective`](Self::collective), with guards if they are asked for.
    #[inline(always)]
    pub fn collective_with(
        &mut self,
        comm: CommId,
        invocation: Invocation<F>,
        guarding: Guarding,
    ) -> Request {
        let (request, deferred) = self.start_collective(comm, invocation.signature(), invocation, guarding);
        if let Some(deferred) = deferred {
            while self.make_guards(&deferred) {}
        }
        request
    }

    /// Starts a guarded collective. A large one's guards are left to be [made](Self::make_guards) in slices, with progress
    /// between them. The program's call must not return until they are.
    #[inline(always)]
    pub fn collective_guarded_in_slices(
        &mut self,
        comm: CommId,
        invocation: Invocation<F>,
    ) -> (Request, Option<DeferredGuards>) {
        self.start_collective(comm, invocation.signature(), invocation, Guarding::On)
    }

    #[inline(always)]
    fn start_collective(
        &mut self,
        comm: CommId,
        signature: Signature,
        invocation: Invocation<F>,
        guarding: Guarding,
    ) -> (Request, Option<DeferredGuards>) {
        let (request, lacks_guards) = self.with_comm(comm, |comm, worker| {
            comm.call(worker, invocation, |number| signature.numbered(number), guarding)
        });
        self.unmap_stale_lanes();
        (request, lacks_guards.then_some(DeferredGuards { comm, request }))
    }

    /// Makes one slice of deferred guards. Returns whether any are left.
    #[cold]
    pub fn make_guards(&mut self, &DeferredGuards { comm, request }: &DeferredGuards) -> bool {
        self.comms.contains_key(&comm)
            && self.with_comm(comm, |comm, worker| comm.collectives.make_guards(&mut worker.fabric, request))
    }

    /// Closes a communicator because this rank's arguments to a collective were invalid, so that nobody waits for it.
    pub fn reject(&mut self, comm: CommId) {
        self.with_comm(comm, |comm, worker| {
            comm.close(worker, comm.peer_table.blame(comm.peer_table.rank, Cause::InvalidArgument))
        });
    }

    /// Closes a communicator because a call that makes others has shown that `culprit`'s arguments do not fit
    /// `witness`'s.
    pub fn refute(&mut self, comm: CommId, culprit: Rank, witness: Rank, call: Signature) -> Error {
        let failure = Failure { cause: Cause::OtherArguments, culprit, witness };
        self.with_comm(comm, |comm, worker| {
            comm.close(worker, failure);
            comm.peer_table.error(worker, failure, call.name())
        })
    }

    /// Makes a standard send in no time and with no request, if the message can leave eagerly. Most short ones can.
    #[inline(always)]
    pub fn try_send(&mut self, comm: CommId, to: Rank, tag: Tag, data: &Buffer<F::Region>) -> bool {
        self.worker.health.message_deadlines.has_sent = true;
        self.comms.get_mut(&comm).expect("the group exists").try_send(&mut self.worker, to, tag, data)
    }

    /// Starts a send.
    #[inline(always)]
    pub fn send(
        &mut self,
        comm: CommId,
        to: Rank,
        tag: Tag,
        data: Buffer<F::Region>,
        mode: SendMode,
    ) -> Request {
        self.send_with(comm, (to, tag, mode), data, Guarding::Off)
    }

    /// Like [`send`](Self::send), with a guard if that is asked for.
    #[inline(always)]
    pub fn send_with(
        &mut self,
        comm: CommId,
        address: (Rank, Tag, SendMode),
        data: Buffer<F::Region>,
        guarding: Guarding,
    ) -> Request {
        let bytes = data.bytes;
        let (is_long, (request, held)) = self.with_comm(
            comm,
            #[inline(always)]
            |comm, worker| {
                (comm.is_long_and_far(worker, address.0, bytes), comm.send(worker, address, data, guarding))
            },
        );
        if is_long && guarding == Guarding::On {
            self.stream_while_drained(comm);
        } else if held {
            // A caller that only ever sends would otherwise not see its credit come back.
            self.poll(Sources::Network);
        }
        request
    }

    /// Moves long messages whose receives are posted, while their data is in the cache and their receivers keep up. It never waits.
    #[inline(never)]
    fn stream_while_drained(&mut self, comm: CommId) {
        for _ in 0..STARTING_PASSES {
            if !self.poll(Sources::Network) || !self.comms[&comm].outgoing.is_streaming() {
                break;
            }
        }
    }

    /// Starts a receive. `None` is the wildcard.
    #[inline(always)]
    pub fn receive(
        &mut self,
        comm: CommId,
        source: Option<Rank>,
        tag: Option<Tag>,
        buffer: Buffer<F::Region>,
    ) -> Request {
        let (found, pattern) =
            (self.comms.get_mut(&comm).expect("the group exists"), Pattern { source, tag });
        if found.may_just_post() {
            return found.just_post(&mut self.worker, pattern, buffer);
        }
        // A closure has its own copy of the buffer. As an argument, that would be kept in memory on the way above too.
        out_of_line(move || self.with_comm(comm, |comm, worker| comm.receive(worker, pattern, buffer)))
    }

    /// The message that a receive would get now, if any.
    pub fn probe(
        &mut self,
        comm: CommId,
        source: Option<Rank>,
        tag: Option<Tag>,
    ) -> Result<Option<Envelope>, Error> {
        self.look_for(comm, Pattern { source, tag }, false)
    }

    /// Like [`probe`](Self::probe), for a caller that will not stop until there is one. See [`insist`](Self::insist).
    pub fn probe_insisting(
        &mut self,
        comm: CommId,
        source: Option<Rank>,
        tag: Option<Tag>,
    ) -> Result<Option<Envelope>, Error> {
        self.look_for(comm, Pattern { source, tag }, true)
    }

    fn look_for(&mut self, id: CommId, pattern: Pattern, insists: bool) -> Result<Option<Envelope>, Error> {
        let found = self.with_comm(id, |comm, worker| comm.probe(worker, pattern, insists));
        if self.worker.keeps_message_deadlines() {
            self.keep_message_deadline_over_probe((id, pattern), insists, found)
        } else {
            found
        }
    }

    /// Sets aside the message that a probe has just found, so that nothing else can match it.
    pub fn claim(&mut self, comm: CommId, source: Option<Rank>, tag: Option<Tag>) -> Claim {
        self.with_comm(comm, |comm, _| comm.incoming.claim(Pattern { source, tag }))
    }

    /// Starts receiving a claimed message, which may be done once.
    pub fn receive_claimed(&mut self, comm: CommId, claim: Claim, buffer: Buffer<F::Region>) -> Request {
        self.with_comm(comm, |comm, worker| comm.receive_claimed(worker, claim, buffer))
    }

    /// Says that the caller blocks until one of `requests` completes. If all wait for members that have finalized or
    /// freed their communicator, the first fails, unless another thread could yet cancel it. That cannot happen
    /// unasked: a receive may be meant to be cancelled.
    #[inline]
    pub fn insist(&mut self, requests: impl IntoIterator<Item = Request, IntoIter: Clone>) {
        let requests = requests.into_iter();
        self.worker.requests.insisted = requests.clone().next();
        if self.create_queries.may_be_crossed {
            self.look_for_crossed_collective(requests.clone(), false);
        }
        if self.worker.keeps_message_deadlines() {
            if self.worker.health.anybody_spent
                && let Some((comm, request, failure)) = self.first_if_all(requests.clone(), Comm::prognosis)
                && !self.worker.fabric.has_other_callers()
            {
                self.with_comm(comm, |comm, worker| comm.give_up(worker, request, failure));
            }
            self.keep_message_deadline(requests, true);
        }
    }

    /// Like [`insist`](Self::insist), for a request that nobody can cancel, and a caller that has no time limit.
    #[inline]
    pub fn block_on(&mut self, request: Request) {
        if self.worker.health.anybody_spent {
            self.give_up_if_hopeless([request]);
        }
        self.insist([request]);
    }

    /// Says that the caller blocks until all of `requests` complete. Any that is hopeless fails, unless another thread
    /// could yet cancel it.
    #[inline]
    pub fn insist_on_all(&mut self, requests: impl Iterator<Item = Request> + Clone) {
        if self.create_queries.may_be_crossed {
            self.look_for_crossed_collective(requests.clone(), true);
        }
        if self.worker.health.anybody_spent {
            for request in requests.clone() {
                if self.first_if_all([request], Comm::prognosis).is_some() {
                    if self.worker.fabric.has_other_callers() {
                        break;
                    }
                    self.give_up_if_hopeless([request]);
                }
            }
        }
        self.insist(requests);
    }

    /// Says whether the caller is computing at length. Streams then need not keep queues short for its small calls.
    pub fn set_unattended(&mut self, is_unattended: bool) {
        self.worker.requests.is_unattended = is_unattended;
    }

    #[cold]
    pub(crate) fn give_up_if_hopeless(&mut self, requests: impl IntoIterator<Item = Request>) {
        if let Some((comm, request, failure)) = self.first_if_all(requests, Comm::prognosis) {
            self.with_comm(comm, |comm, worker| comm.give_up(worker, request, failure));
        }
    }

    /// If `judge` finds that none of `requests` can complete, the part of the first that cannot, and why.
    pub(crate) fn first_if_all(
        &self,
        requests: impl IntoIterator<Item = Request>,
        judge: impl Fn(&Comm<F>, &Worker<F>, Request) -> Option<Failure>,
    ) -> Option<(CommId, Request, Failure)> {
        let prognosis = |part| {
            let comm = self.worker.requests.pending_in(part)?;
            Some((comm, part, judge(&self.comms[&comm], &self.worker, part)?))
        };
        let mut first = None;
        for request in requests {
            first = first.or(Some(self.proxies(request).find_map(prognosis)?));
        }
        first
    }

    /// Withdraws a receive that has not matched. Any other request goes on.
    pub fn cancel(&mut self, request: Request) {
        for part in self.proxies(request) {
            if let Some(comm) = self.worker.requests.pending_in(part) {
                self.with_comm(comm, |comm, worker| comm.incoming.cancel(worker, part));
            }
        }
    }

    /// Tries to take back a send that no receive has matched. Whether or not that succeeds, the request then ends
    /// without the receiver's program. Any other request goes on.
    pub fn retract(&mut self, request: Request) {
        if let Some(comm) = self.worker.requests.pending_in(request) {
            self.with_comm(comm, |comm, worker| comm.outgoing.retract(worker, &mut comm.peer_table, request));
        } else {
            self.worker.requests.cancel_collateral(request);
        }
    }

    /// Completes those of `requests` that are sends on `comm`, by copying their data. The messages still arrive.
    pub fn buffer_sends(&mut self, comm: CommId, requests: &[Request]) {
        self.with_comm(comm, |comm, worker| comm.outgoing.disown(worker, requests));
    }

    /// The same for the last request that was made, if that is a standard send.
    pub fn buffer_last_send(&mut self, comm: CommId) {
        let Some(serial) = self.requests_made().checked_sub(1) else { return };
        self.with_comm(comm, |comm, worker| {
            let send = comm.outgoing.standard_send(serial);
            comm.outgoing.disown(worker, send.as_slice());
        });
    }

    /// Opens a generalized request, which stands for the caller's own work, and ends when it is
    /// [fulfilled](Self::fulfil).
    pub fn start_grequest(&mut self) -> Request {
        self.worker.requests.open(CommId::ALONE, false)
    }

    /// Ends a generalized request, which may be done once.
    pub fn fulfil(&mut self, request: Request) {
        self.worker.requests.complete(request, Ok(Outcome::Done));
        self.run_tasks();
    }

    /// How many collectives this process has called on a communicator.
    #[inline]
    pub fn collectives_called(&self, comm: CommId) -> u64 {
        self.comms[&comm].collectives.calls
    }

    /// How many requests have been made so far.
    #[inline]
    pub fn requests_made(&self) -> u64 {
        self.worker.requests.next_serial
    }

    /// How many requests have ended so far.
    pub fn endings(&self) -> u64 {
        self.worker.requests.ended
    }

    /// The result of a request that has ended, which can still be taken.
    pub fn peek(&mut self, request: Request) -> Option<Result<Outcome, Error>> {
        if !self.moved_outputs.is_empty() {
            self.bring_output_back(request);
        }
        self.worker.requests.peek(request).cloned()
    }

    /// Whether a request has ended as [`Outcome::Done`] or [`Outcome::Received`]. `None` while it is pending.
    #[inline(always)]
    pub fn has_plainly_succeeded(&self, request: Request) -> Option<bool> {
        self.worker.requests.has_plainly_succeeded(request).map(|has| has && self.moved_outputs.is_empty())
    }

    /// Takes the result of a request that [has](Self::has_plainly_succeeded). Returns the envelope, if it was a receive.
    #[inline(always)]
    pub fn take_success(&mut self, request: Request) -> Option<Envelope> {
        self.worker.requests.take_success(request)
    }

    /// Whether a request has ended. The engine then no longer touches its buffers.
    #[inline(always)]
    pub fn is_complete(&self, request: Request) -> bool {
        self.worker.requests.pending_in(request).is_none()
    }

    /// The result of a request that has ended, after which the handle is void.
    #[inline(always)]
    pub fn take(&mut self, request: Request) -> Option<Result<Outcome, Error>> {
        if !self.moved_outputs.is_empty() {
            self.bring_output_back(request);
        }
        self.worker.requests.take(request)
    }

    /// Lets a request run to its end with nobody to collect it. Its error is dropped.
    pub fn detach(&mut self, request: Request) {
        self.detach_as(request, None);
    }

    /// Like [`detach`](Self::detach), for a request of the program's. Its error is kept, for
    /// [`finalize`](Self::finalize) to return.
    pub fn free_request(&mut self, request: Request) {
        self.detach_as(request, Some(Unattended::Freed));
    }

    /// Like [`free_request`](Self::free_request), for a send from the buffer with this number. The next
    /// [`watch`](Self::watch) of that buffer returns its error too.
    pub fn free_buffered_send(&mut self, send: Request, buffer: u32) {
        self.detach_as(send, Some(Unattended::Buffered(buffer)));
    }

    fn detach_as(&mut self, request: Request, unattended: Option<Unattended>) {
        if !self.moved_outputs.is_empty() {
            self.move_output_back(request);
        }
        self.worker.requests.detach(request, unattended);
    }

    /// Changes [`JobConfig::timeouts`]. Whatever is overdue fails as soon as they are on again.
    pub fn set_timeouts(&mut self, are_on: bool) {
        self.worker.config.timeouts = are_on;
    }

    pub(crate) fn comm_ids(&self) -> Vec<CommId> {
        self.comms.keys().copied().collect()
    }

    /// The next thing that the process must do.
    pub fn next_async_event(&mut self) -> Option<AsyncEvent> {
        self.worker.async_events.pop_front()
    }
}

impl<F: Fabric> Engine<F> {
    /// Keeps observations from now on. The caller must take them, or they pile up.
    pub fn observe(&mut self) {
        self.worker.observations = Some(VecDeque::new());
    }

    /// The oldest observation that has not been taken.
    pub fn next_observation(&mut self) -> Option<Observation> {
        self.worker.observations.as_mut()?.pop_front()
    }
}
