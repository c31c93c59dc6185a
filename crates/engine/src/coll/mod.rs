//! A communicator's collectives: numbering them, queueing them on their lanes, and routing frames to them.
//!
//! Each lane runs one call at a time, in alternate halves of its part of the shared segment. No plan finishes before
//! all members have started it, so when call n + 2 starts here, everybody is done with call n, and its half is free
//! without any acknowledgement.

mod executor;
mod implied_acks;
mod memory;
mod plans;
mod receives;
mod short_path;
mod vector;

use std::collections::VecDeque;
use std::ops::Range;

use shoal_plan::{BufferOffset, Call, Collective, Flow, Lane, Rank, Space};
use shoal_wire::{At, Cause, CommId, Fabric, Failure, Memory, Signature, Thresholds};

use self::executor::{Context, RunningPlan, Spaces, Unexpected};
use self::implied_acks::ImpliedAcks;
use self::memory::LaneMemory;
pub(crate) use self::memory::SEGMENT_BYTES;
use self::plans::Plans;
pub(crate) use self::receives::Envelope;
pub use self::short_path::Awaited;
pub(crate) use self::short_path::ShortCall;
use self::vector::VectorColl;
use crate::base::limits::{GUARDED_SLICE_BYTES, OWN_STAGING_BYTES, REMEMBERED_EXCHANGE_RUNS};
use crate::base::{Outcome, Request};
use crate::pacing::Stage;
use crate::worker::{BufferGuards, Guarding, Landing, Observation, Operator, PeerTable, Worker};

pub(crate) type OperatorOf<F> = Operator<<F as Memory>::Operator, <F as Memory>::Region>;

/// A collective with its buffers, which must be as large as the call says.
pub struct Invocation<F: Fabric> {
    /// What to do.
    pub call: Call,
    /// The send buffer, if the call has one.
    pub input: Option<F::Region>,
    /// The receive buffer, if the call has one.
    pub output: Option<F::Region>,
    /// A reduction's operator, and the code by which members compare it.
    pub operator: Option<(OperatorOf<F>, u16)>,
}

impl<F: Fabric> Invocation<F> {
    pub(crate) fn barrier() -> Self {
        let call = Call::BARRIER;
        Self { call, input: None, output: None, operator: None }
    }

    fn at(&self, BufferOffset { space, offset }: BufferOffset) -> Option<At<'_, F::Region>> {
        let buffer = if space == Space::Input { &self.input } else { &self.output };
        buffer.as_ref().map(|buffer| At(buffer, offset))
    }

    /// What the members compare, numbered 0.
    #[inline(always)]
    pub fn signature(&self) -> Signature {
        Signature::new(0, &self.call, self.operator.as_ref().map_or(0, |operator| operator.1))
    }
}

struct Pending<F: Fabric> {
    request: Request,
    signature: Signature,
    invocation: Invocation<F>,
    /// A held call keeps its place, and all behind it wait, until it is released.
    is_held: bool,
    guard: Guard<F::Region>,
}

/// What keeps a call from passing on data that the program has changed since it started.
enum Guard<M> {
    /// No guard: the main thread is blocked in the call.
    Absent,
    /// The call is held, and an earlier stage has yet to write its data.
    Due,
    /// The call contributes no data, or runs on a copy.
    Needless,
    /// Where the call's contribution lies, and its guards.
    Guarded(BufferOffset, BufferGuards<M>),
}

impl<F: Fabric> Pending<F> {
    /// If it `may_defer`, the guards of a large input are left for [`Collectives::make_guards`]. Returns whether they are.
    #[inline]
    fn guard(&mut self, worker: &mut Worker<F>, peer_table: &PeerTable, may_defer: bool) -> bool {
        let Guard::Due = self.guard else { return false };
        let call = &self.invocation.call;
        let in_output = call.offset_in_output(peer_table.rank, peer_table.size());
        let start = in_output.map_or(Space::Input.at(0), |offset| Space::Output.at(offset));
        let bytes = call.contribution_bytes(peer_table.rank, peer_table.size());
        let Some(data) = self.invocation.at(start).filter(|_| bytes > 0) else {
            self.guard = Guard::Needless;
            return false;
        };
        // A broadcast has an input only if an earlier stage has kept its data from the program until now.
        let is_broadcast = matches!(call.collective, Collective::Broadcast { .. });
        let withheld = self.invocation.at(Space::Input.at(0)).filter(|_| is_broadcast);
        // The root of a scatter in place may work on its own block meanwhile, since that is not sent.
        let keeps_block = call.in_place && matches!(call.collective, Collective::Scatter { .. });
        let gap = if keeps_block { call.block(peer_table.rank, peer_table.size()) } else { 0..0 };
        let mut guards = BufferGuards::new(worker, bytes, gap);
        let is_deferred = may_defer && bytes > GUARDED_SLICE_BYTES && start.space == Space::Input;
        if !is_deferred {
            guards.make(&mut worker.fabric, withheld.unwrap_or(data), bytes);
        }
        self.guard = Guard::Guarded(start, guards);
        if let Some(withheld) = withheld {
            worker.copy(withheld, data, bytes);
        }
        is_deferred
    }

    /// Whether the call has nothing to pass on that the program may have changed. This reads all the guarded data.
    fn is_sound(&self, fabric: &mut F) -> bool {
        match &self.guard {
            Guard::Absent => false,
            Guard::Due | Guard::Needless => true,
            Guard::Guarded(start, guards) => {
                self.invocation.at(*start).is_some_and(|data| guards.hold(fabric, data))
            }
        }
    }
}

/// Where the running call's plan is.
#[derive(Clone, Copy)]
enum Current {
    Cached(usize),
    VectorColl,
}

/// One lane's calls. The first of the queue is running if `current` is set.
struct LaneQueue<F: Fabric> {
    queue: VecDeque<Pending<F>>,
    current: Option<Current>,
    finished: usize,
    implied_acks: ImpliedAcks,
    plans: Plans<F::Region>,
    memory: LaneMemory<F::Region>,
    vector_coll: Option<Box<VectorColl<F>>>,
}

impl<F: Fabric> Default for LaneQueue<F> {
    fn default() -> Self {
        let (queue, implied_acks, plans, memory) = Default::default();
        Self { queue, current: None, finished: 0, implied_acks, plans, memory, vector_coll: None }
    }
}

impl<F: Fabric> LaneQueue<F> {
    /// Finds or makes the plan for the first call of the queue, and sets it to its first step.
    fn start(&mut self, worker: &mut Worker<F>, peer_table: &PeerTable) {
        let invocation @ Invocation { call, .. } = &self.queue[0].invocation;
        if let Collective::VectorColl(_) = call.collective {
            self.vector_coll
                .get_or_insert_with(|| Box::new(VectorColl::new(worker, peer_table)))
                .start(worker, peer_table, invocation);
            self.current = Some(Current::VectorColl);
            return;
        }
        let index = self.plans.find(worker, peer_table, call, self.queue[0].signature);
        self.plans[index].rewind();
        self.current = Some(Current::Cached(index));
    }

    /// Goes on from a plan that has finished. False if its call has no other.
    fn proceed(&mut self, worker: &mut Worker<F>, peer_table: &PeerTable) -> Result<bool, Failure> {
        self.finished = self.finished.wrapping_add(1);
        match self.memory.staging.take() {
            Some((_, staging)) => worker.fabric.end_lease(staging),
            None => self.memory.last_claim = None,
        }
        match (self.current, &mut self.vector_coll) {
            (Some(Current::VectorColl), Some(vector_coll)) => {
                vector_coll.proceed(worker, peer_table, &self.queue[0].invocation.call)
            }
            _ => Ok(false),
        }
    }

    /// Gets the memory for a plan that is about to run.
    #[inline(always)]
    fn prepare(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        segment: &(F::Region, u64),
        lane: Lane,
    ) -> Result<(), Failure> {
        let &RunningPlan { scratch_bytes, shared_bytes, staging_bytes, .. } =
            self.running_plan().expect("it has just been started");
        // A vector collective's preludes have their own scratch.
        if let Some(Current::Cached(_)) = self.current {
            self.memory.reserve_scratch(&mut worker.fabric, scratch_bytes);
        }
        let (fabric, half) = (&mut worker.fabric, self.finished % 2);
        let mapped = if staging_bytes > OWN_STAGING_BYTES[lane as usize] {
            self.memory.lease(fabric, segment, (lane, half), peer_table.neighbours().len(), staging_bytes)
        } else {
            self.memory.map_half(fabric, segment, lane, half, shared_bytes)
        };
        mapped.map_err(|_| peer_table.blame(peer_table.rank, Cause::Exhausted))
    }

    /// Counts what the lane keeps from a call that has ended.
    #[inline(always)]
    fn note_memory(&mut self, worker: &mut Worker<F>, comm: CommId, lane: Lane) {
        if self.memory.is_large() {
            worker.large_lanes.note_use(comm, lane);
            worker.large_lanes.scratch_bytes += self.memory.count_scratch();
        }
    }

    /// The running call's plan and memory.
    #[inline(always)]
    fn running(&mut self) -> Option<(&mut RunningPlan<F::Region>, Spaces<'_, F>)> {
        let (current, pending) = (self.current?, self.queue.front()?);
        let Invocation { input, output, operator, .. } = &pending.invocation;
        let buffers = [input.as_ref(), output.as_ref(), self.memory.scratch()];
        let shared = self.memory.half(self.finished % 2)?;
        let mut guarded = match &pending.guard {
            Guard::Guarded(start, guards) => Some((*start, guards)),
            _ => None,
        };
        let (running_plan, stage, [input, output, scratch]) = match current {
            Current::Cached(index) => (&mut self.plans[index], 0, buffers),
            Current::VectorColl => {
                let vector_coll = self.vector_coll.as_mut()?;
                let (stage, (running_plan, stocks)) = (vector_coll.stage as u64, vector_coll.running());
                guarded = guarded.filter(|_| stocks.is_none());
                (running_plan, stage, stocks.map_or(buffers, |stocks| stocks.map(Some)))
            }
        };
        let spaces = Spaces {
            memory: [input, output, scratch, Some(&shared.memory)],
            guarded,
            stage,
            shared_offset: shared.offset,
            staging: self.memory.staging.as_ref(),
            operator: operator.as_ref().map(|operator| &operator.0),
            signature: pending.signature,
            request: pending.request,
        };
        Some((running_plan, spaces))
    }

    /// Whether the next call waits for the node's other ranks to leave the last.
    fn awaits_end_of_lease(&self) -> bool {
        self.current.is_none()
            && self.memory.last_claim.is_some()
            && self.queue.front().is_some_and(|pending| !pending.is_held)
    }

    fn running_plan(&self) -> Option<&RunningPlan<F::Region>> {
        match self.current? {
            Current::Cached(index) => Some(&self.plans[index]),
            Current::VectorColl => self.vector_coll.as_deref().map(VectorColl::running_plan),
        }
    }
}

pub(crate) struct Collectives<F: Fabric> {
    /// How many collectives have been called here.
    pub calls: u64,
    /// The latest runs of call numbers that were exchanges. Those may end while another member is in some other call.
    exchanges: VecDeque<Range<u64>>,
    /// The shared segment's handle and key, which are unknown until the node's first member has said where it is.
    pub segment: Option<(F::Region, u64)>,
    lane_queues: [LaneQueue<F>; 2],
    /// Frames that came before their `PostReceive`. Plans bound them, and no peer is more than one call ahead.
    unexpected: Vec<Unexpected<F::Region>>,
}

impl<F: Fabric> Collectives<F> {
    pub fn new() -> Self {
        Self {
            calls: 0,
            exchanges: VecDeque::new(),
            segment: None,
            lane_queues: Default::default(),
            unexpected: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.lane_queues.iter().all(|lane_queue| lane_queue.queue.is_empty())
    }

    /// Whether a plan has finished here, which shows that every member has the communicator.
    pub fn has_finished_any(&self) -> bool {
        self.lane_queues.iter().any(|lane_queue| lane_queue.finished > 0)
    }

    /// The pending calls. A running one looks its buffers up at each step, so they may be replaced.
    pub fn invocations(&mut self) -> impl Iterator<Item = (Request, &mut Invocation<F>)> {
        let calls = self.lane_queues.iter_mut().flat_map(|lane_queue| &mut lane_queue.queue);
        calls.map(|pending| (pending.request, &mut pending.invocation))
    }

    /// Whether those of the pending calls that `matter` will pass on only what they were given.
    pub fn are_sound(&self, fabric: &mut F, matter: impl Fn(Request) -> bool) -> bool {
        let calls = self.lane_queues.iter().flat_map(|lane_queue| &lane_queue.queue);
        calls.filter(|pending| matter(pending.request)).all(|pending| pending.is_sound(fabric))
    }

    pub fn forget_plans(&mut self) {
        for lane_queue in &mut self.lane_queues {
            lane_queue.plans.forget();
            lane_queue.vector_coll.iter_mut().for_each(|vector_coll| vector_coll.forget_plans());
        }
    }

    pub fn prefer(&mut self, algorithm: Option<String>) {
        for lane_queue in &mut self.lane_queues {
            lane_queue.plans.algorithm = Some(algorithm.clone());
        }
        self.forget_plans();
    }

    /// Gives back the memory of a communicator that will make no more calls.
    pub fn retire(&mut self) {
        *self = Self { calls: self.calls, exchanges: std::mem::take(&mut self.exchanges), ..Self::new() };
    }

    /// Gives an exchange its number in the order of calls.
    pub fn count_exchange(&mut self, peer_table: &PeerTable) -> Result<(), Failure> {
        self.calls += 1;
        match self.exchanges.back_mut() {
            Some(run) if run.end == self.calls => run.end += 1,
            _ => {
                if self.exchanges.len() == REMEMBERED_EXCHANGE_RUNS {
                    self.exchanges.pop_front();
                }
                self.exchanges.push_back(self.calls..self.calls + 1);
            }
        }
        self.unexpected.iter().try_for_each(|unexpected| {
            self.compare(peer_table, unexpected.envelope.from, unexpected.envelope.signature)
        })
    }

    /// This member's call in the same position as `theirs`, if it is remembered as an exchange.
    fn exchange_at(&self, theirs: Signature) -> Option<Signature> {
        let run = self.exchanges.get(self.exchanges.partition_point(|run| theirs.is_beyond(run.end - 1)))?;
        theirs.is_beyond(run.start - 1).then(|| Signature::exchange(theirs.number()))
    }

    /// Queues a call. Returns whether its guards are left to be [made](Self::make_guards), which a held call's never are.
    pub fn enqueue(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        (request, signature): (Request, Signature),
        mut invocation: Invocation<F>,
        guarding: Guarding,
        is_held: bool,
    ) -> Result<bool, Failure> {
        let (call, mut guard) =
            (&mut invocation.call, if guarding == Guarding::On { Guard::Due } else { Guard::Absent });
        if call.in_place
            && matches!(call.collective, Collective::Alltoall | Collective::VectorColl(Flow::AllToAll))
        {
            // Blocks arrive in another order than they leave, so they would overwrite unsent ones.
            call.in_place = false;
            let (bytes, output) =
                (call.input_bytes(peer_table.rank, peer_table.size()), invocation.output.as_ref());
            let input = worker.fabric.allocate(bytes);
            output.inspect(|output| worker.copy(At(output, 0), At(&input, 0), bytes));
            (invocation.input, guard) = (Some(input), Guard::Needless);
        }
        let lane = call.lane(peer_table.size());
        let mut pending = Pending { request, signature, invocation, is_held, guard };
        let lacks_guards = !is_held && pending.guard(worker, peer_table, true);
        self.lane_queues[lane as usize].queue.push_back(pending);
        for Unexpected { envelope, .. } in &self.unexpected {
            self.compare(peer_table, envelope.from, envelope.signature)?;
        }
        Ok(lacks_guards)
    }

    /// Lets a held call run. Returns its lane, unless it has failed.
    pub fn release(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        request: Request,
    ) -> Option<Lane> {
        let (pending, lane) = self.find(request)?;
        pending.guard(worker, peer_table, false);
        pending.is_held = false;
        Some(lane)
    }

    /// Says that a held call's data is there already.
    pub fn guard(&mut self, worker: &mut Worker<F>, peer_table: &PeerTable, request: Request) {
        if let Some((pending, _)) = self.find(request) {
            pending.guard(worker, peer_table, false);
        }
    }

    /// Makes one slice of a call's deferred guards. Returns whether any are left.
    pub fn make_guards(&mut self, fabric: &mut F, request: Request) -> bool {
        let Some((Pending { guard: Guard::Guarded(start, guards), invocation, .. }, _)) = self.find(request)
        else {
            return false;
        };
        guards.make(fabric, invocation.at(*start).expect("it has data to guard"), GUARDED_SLICE_BYTES);
        !guards.are_made()
    }

    fn find(&mut self, request: Request) -> Option<(&mut Pending<F>, Lane)> {
        self.lane_queues.iter_mut().zip([Lane::Small, Lane::Bulk]).find_map(|(lane_queue, lane)| {
            Some((lane_queue.queue.iter_mut().find(|pending| pending.request == request)?, lane))
        })
    }

    /// Compares another member's call with the one of the same number here, if that is pending or an exchange.
    pub fn compare(&self, peer_table: &PeerTable, other: Rank, theirs: Signature) -> Result<(), Failure> {
        let contradicting = self.lane_queues.iter().find_map(|lane_queue| {
            let index =
                lane_queue.queue.partition_point(|pending| theirs.is_beyond(pending.signature.number()));
            Some(lane_queue.queue.get(index)?.signature).filter(|ours| ours.contradicts(theirs))
        });
        contradicting.or_else(|| self.exchange_at(theirs)).map_or(Ok(()), |ours| {
            Err(peer_table.blame(other, Cause::Mismatch { culprits: theirs, witnesses: ours }))
        })
    }

    /// Runs a lane's calls as far as they go, for a bounded time. Returns whether anything moved.
    #[inline(always)]
    pub fn advance(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        lane: Lane,
    ) -> Result<bool, Failure> {
        let (lane_queue, mut moved) = (&mut self.lane_queues[lane as usize], false);
        while let (Some(segment), Some(pending)) = (&self.segment, lane_queue.queue.front()) {
            let Pending { request, signature, .. } = *pending;
            if lane_queue.current.is_none() {
                // A rank that ran ahead of its node would lease other staging memory, which is cold and may have no pages.
                lane_queue.memory.last_claim.take_if(|claim| !worker.fabric.is_leased(*claim));
                if pending.is_held || lane_queue.memory.last_claim.is_some() {
                    break;
                }
                lane_queue.start(worker, peer_table);
                lane_queue.prepare(worker, peer_table, segment, lane)?;
            }
            let (running_plan, spaces) = lane_queue.running().expect("it has just been started");
            moved |= running_plan.advance(&mut Context {
                worker,
                peer_table,
                unexpected: &mut self.unexpected,
                spaces,
                lane,
            })?;
            if !running_plan.is_finished() {
                break;
            }
            moved = true;
            worker.single_copy.settle(request);
            if lane == Lane::Bulk {
                worker.release_buffers(request);
            } else if let Some(Current::Cached(plan)) = lane_queue.current {
                let LaneQueue { implied_acks, plans, .. } = lane_queue;
                implied_acks.end_call(&mut worker.fabric, peer_table, signature, &plans[plan]);
            }
            if lane_queue.proceed(worker, peer_table)? {
                lane_queue.prepare(worker, peer_table, segment, lane)?;
            } else {
                lane_queue.note_memory(worker, peer_table.id, lane);
                lane_queue.current = None;
                if let Some(Pending { guard: Guard::Guarded(_, guards), .. }) = lane_queue.queue.pop_front() {
                    worker.recycle(guards.table);
                }
                worker.requests.complete(request, Ok(Outcome::Done));
                worker.observe(|fabric| Observation::Ended { request, at: fabric.now() });
            }
        }
        Ok(moved)
    }

    /// Takes a frame to its `PostReceive`, or keeps it until that is reached.
    pub fn deliver(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        envelope @ Envelope { from, signature, .. }: Envelope,
        payload: At<F::Region>,
        bytes: usize,
        landing: Landing,
    ) -> Result<(), Failure> {
        for lane_queue in &mut self.lane_queues {
            if let Some((running_plan, spaces)) = lane_queue.running()
                && spaces.signature == signature
                && let Some(to) = running_plan.claim(envelope, bytes)
            {
                let to = to.map_err(|cause| peer_table.blame(from, cause))?;
                worker.pacing.spend(bytes / 2);
                if landing == Landing::Elsewhere {
                    spaces.store(worker, payload, to, bytes, running_plan.is_output_uncached);
                    worker.store_fence();
                }
                return Ok(());
            }
        }
        self.compare(peer_table, from, signature)?;
        self.unexpected.push(Unexpected { envelope, data: worker.keep(payload, bytes) });
        Ok(())
    }

    /// Ends every pending call with an error, and lets go of its buffers. No other call will run, so the plans go too.
    pub fn fail(&mut self, worker: &mut Worker<F>, peer_table: &PeerTable, failure: Failure) {
        self.unexpected.clear();
        for lane_queue in &mut self.lane_queues {
            // The lane's memory must outlive its exposed buffers.
            let mut ended = std::mem::take(lane_queue);
            lane_queue.finished = ended.finished;
            for pending in ended.queue.drain(..) {
                worker.release_buffers(pending.request);
                let error = peer_table.error(
                    worker,
                    failure,
                    &pending.signature.describe(worker.config.describe_operator),
                );
                worker.single_copy.cancel(&mut worker.fabric, pending.request);
                worker.upcalls.retain(|upcall| upcall.request != pending.request);
                worker.requests.complete(pending.request, Err(error));
            }
        }
    }

    pub fn running_on(&self, lane: Lane) -> Option<Request> {
        self.lane_queues[lane as usize].queue.front().map(|pending| pending.request)
    }

    /// The request, signature and arguments of the longest-standing call.
    pub fn oldest(&self) -> Option<(Request, Signature, &Call)> {
        let fronts = self.lane_queues.iter().filter_map(|lane_queue| lane_queue.queue.front());
        let oldest = fronts.min_by_key(|pending| pending.request.serial)?;
        Some((oldest.request, oldest.signature, &oldest.invocation.call))
    }

    /// Whether this is the request of a call that comes after the first `calls`, and that has not ended.
    pub fn is_beyond(&self, request: Request, calls: u64) -> bool {
        let mut pending = self.lane_queues.iter().flat_map(|lane_queue| &lane_queue.queue);
        pending.any(|it| it.request == request && it.signature.is_beyond(calls))
    }

    pub fn is_transposing(&self) -> bool {
        self.lane_queues[Lane::Bulk as usize]
            .running_plan()
            .is_some_and(|running_plan| running_plan.is_transpose)
    }

    pub fn expects_network(&self) -> bool {
        self.lane_queues.iter().filter_map(LaneQueue::running_plan).any(RunningPlan::expects_network)
    }

    /// What the small lane's running call waits for, if there is one.
    pub fn small_stage(&self) -> Option<Stage> {
        self.lane_queues[Lane::Small as usize].running_plan().map(RunningPlan::stage)
    }

    pub fn queued_on(&self, lane: Lane) -> usize {
        self.lane_queues[lane as usize].queue.len()
    }

    pub fn is_queued_on(&self, lane: Lane, request: Request) -> bool {
        let queue = &self.lane_queues[lane as usize].queue;
        queue.binary_search_by_key(&request.serial, |pending| pending.request.serial).is_ok()
    }

    pub fn needs_network(&self) -> bool {
        self.lane_queues.iter().filter_map(LaneQueue::running_plan).any(RunningPlan::needs_network)
    }

    /// Names the members that the running calls are waiting for.
    pub fn awaited(&self, peer_table: &PeerTable, each: impl FnMut(Rank)) {
        self.name_peers(peer_table, true, each);
    }

    /// Like [`awaited`](Self::awaited), without the members that the calls only wait to send to.
    pub fn sources(&self, peer_table: &PeerTable, each: impl FnMut(Rank)) {
        self.name_peers(peer_table, false, each);
    }

    /// The signature of the large call that is running.
    pub fn bulk_signature(&self) -> Option<Signature> {
        self.lane_queues[Lane::Bulk as usize].queue.front().map(|call| call.signature)
    }

    /// Lowers `thresholds` until they admit whatever the [awaited](Self::awaited) members may signal to let a call go on.
    pub fn lower(&self, thresholds: &mut Thresholds) {
        for lane_queue in &self.lane_queues {
            let Some(call) = lane_queue.queue.front() else { continue };
            match lane_queue.running_plan() {
                Some(running_plan) if self.segment.is_some() && !lane_queue.awaits_end_of_lease() => {
                    running_plan.lower(thresholds, call.signature)
                }
                _ => thresholds.marks.fill(0),
            }
        }
    }

    fn name_peers(&self, peer_table: &PeerTable, with_receivers: bool, mut each: impl FnMut(Rank)) {
        if self.segment.is_none() && !self.is_idle() {
            peer_table.neighbours().take(1).for_each(&mut each);
        }
        if self.lane_queues.iter().any(LaneQueue::awaits_end_of_lease) {
            peer_table.neighbours().filter(|&rank| rank != peer_table.rank).for_each(&mut each);
        }
        for running_plan in self.lane_queues.iter().filter_map(LaneQueue::running_plan) {
            running_plan.awaited(peer_table, with_receivers, &mut each);
        }
    }
}
