//! The short path: a small blocking collective, in a process that has nothing else to do.
//!
//! Such a call comes after the program has computed, or another rank has had the core. The caches are cold then, so the
//! call's time is set by how much code and data it touches. This path runs the plan's steps straight from the cache of
//! plans, with no request, no queue and no pass over other communicators. Messages may be pending, as long as
//! they only wait for frames.
//!
//! It knows only the usual case. At anything else, such as a long wait, a view, or a frame for another call, it queues
//! the call as far as it has got, and the [executor](super::executor) goes on from that step. So every error is found
//! there. See journal/short-path.md.

use shoal_plan::limits::counter_offset;
use shoal_plan::{BufferOffset, Collective, Lane, Space, Step};
use shoal_wire::{At, CollFrame, Counter, Event, Fabric, Frame, Signature};

use super::executor::{RunningPlan, StrandState, Unexpected, counter_value};
use super::memory::LaneMemory;
use super::receives::{Envelope, Receive};
use super::{Collectives, Current, Guard, Invocation, Pending};
use crate::base::Request;
use crate::base::limits::{FRAME_BYTES, OWN_STAGING_BYTES};
use crate::worker::{Operator, PeerTable, Worker};

/// What a call on the short path waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// Frames from other nodes.
    Frames,
    /// Counters of its own node, after which it has more to do for others.
    Counters,
    /// Counters of its own node. No other rank needs any more of this one.
    Result,
}

/// A call on the short path.
pub(crate) struct ShortCall<'a, F: Fabric> {
    pub invocation: &'a Invocation<F>,
    pub signature: Signature,
    /// Where its plan is in the small lane's cache.
    pub plan: usize,
}

impl<F: Fabric> ShortCall<'_, F> {
    #[inline(always)]
    fn at<'a>(&'a self, memory: &'a LaneMemory<F::Region>, half: usize) -> Places<'a, F::Region> {
        let shared = memory.half(half).expect("it has been mapped");
        let Invocation { input, output, .. } = self.invocation;
        // A plan names no buffer that its call lacks, except in an empty message.
        let own = |buffer: Option<&'a F::Region>| At(buffer.unwrap_or(&shared.memory), 0);
        Places([
            own(input.as_ref()),
            own(output.as_ref()),
            own(memory.scratch()),
            At(&shared.memory, shared.offset),
        ])
    }

    #[inline(always)]
    fn kernel(&self) -> &F::Operator {
        let Some((Operator::Predefined(kernel), _)) = &self.invocation.operator else {
            unreachable!("a reduction has an operator, and a user's is not let in")
        };
        kernel
    }
}

/// Where each [`Space`] starts.
struct Places<'a, M>([At<'a, M>; 4]);

impl<'a, M> Places<'a, M> {
    #[inline(always)]
    fn of(&self, place: BufferOffset) -> At<'a, M> {
        let At(memory, start) = self.0[place.space as usize];
        At(memory, start + place.offset)
    }
}

/// Why the steps have stopped.
pub(crate) enum Stop {
    Finished,
    Waiting(Awaited),
    /// The executor must take over.
    Unusual,
}

/// If the short path can run a plan: how many of its first steps other ranks may need.
pub(super) fn needed_steps<M>(strands: &[StrandState<M>], staging_bytes: usize) -> Option<usize> {
    let [StrandState { strand: None, held_sends: None, steps, .. }] = strands else { return None };
    let is_known = |step: &Step| match *step {
        Step::Send { bytes, .. } | Step::PostReceive { bytes, .. } => bytes <= FRAME_BYTES[0],
        Step::Signal { mark } | Step::Await { mark, .. } => counter_value(0, 0, mark).is_some(),
        Step::Copy { .. } | Step::Combine { .. } | Step::Fold { .. } | Step::AwaitReceive { .. } => true,
        _ => false,
    };
    let last = steps.iter().rposition(|step| matches!(step, Step::Signal { .. } | Step::Send { .. }));
    (staging_bytes <= OWN_STAGING_BYTES[Lane::Small as usize] && steps.iter().all(is_known))
        .then(|| last.map_or(0, |last| last + 1))
}

impl<F: Fabric> Collectives<F> {
    /// Numbers the call and readies its plan, unless it is not one for the short path.
    #[inline(always)]
    pub fn begin_short(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        Invocation { call, operator, .. }: &Invocation<F>,
        signature: Signature,
    ) -> Option<usize> {
        let Collectives { calls, segment, lane_queues, unexpected, .. } = self;
        if call.lane(peer_table.size()) != Lane::Small
            || call.in_place && call.collective == Collective::Alltoall
            || matches!(operator, Some((Operator::User(_), _)))
            || unexpected.iter().any(|early| early.envelope.signature != signature)
        {
            return None;
        }
        let (segment, lane_queue) = (segment.as_ref()?, &mut lane_queues[Lane::Small as usize]);
        let plan = lane_queue.plans.find(worker, peer_table, call, signature);
        let (running_plan, memory) = (&mut lane_queue.plans[plan], &mut lane_queue.memory);
        running_plan.needed_steps?;
        let (fabric, half) = (&mut worker.fabric, lane_queue.finished % 2);
        memory.reserve_scratch(fabric, running_plan.scratch_bytes);
        memory.map_half(fabric, segment, Lane::Small, half, running_plan.shared_bytes).ok()?;
        memory.last_claim = None;
        running_plan.rewind_short();
        *calls += 1;
        Some(plan)
    }

    /// Runs the steps as far as they go.
    #[inline(always)]
    pub fn run_short(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        call: &ShortCall<F>,
    ) -> Stop {
        let Collectives { lane_queues, unexpected, .. } = self;
        let lane_queue = &mut lane_queues[Lane::Small as usize];
        let places = call.at(&lane_queue.memory, lane_queue.finished % 2);
        let RunningPlan { strand_states, needed_steps, .. } = &mut lane_queue.plans[call.plan];
        let (state, signature) = (&mut strand_states[0], call.signature);
        let counter = |mark| Counter {
            value: counter_value(signature.number(), 0, mark).expect("the marks have been checked"),
            signature: signature.0,
        };
        while let Some(step) = state.steps.get(state.next) {
            let fabric = &mut worker.fabric;
            match *step {
                Step::Copy { from, to, count, bytes } => {
                    for row in 0..count {
                        fabric.copy(places.of(from.row(row)), places.of(to.row(row)), bytes);
                    }
                }
                Step::Combine { left, right, to, bytes } => {
                    fabric.combine(call.kernel(), [places.of(left), places.of(right)], places.of(to), bytes)
                }
                Step::Fold { from, count, to, bytes } => fabric.fold(
                    call.kernel(),
                    places.of(from.first),
                    from.stride,
                    count,
                    places.of(to),
                    bytes,
                ),
                Step::Signal { mark } => fabric.signal(places.of(state.counter), counter(mark)),
                Step::Await { ref locals, strand, mark } => {
                    let at = |index| {
                        places.of(Space::Shared.at(counter_offset(
                            state.locals,
                            strand,
                            locals.start + index,
                        )))
                    };
                    let (wanted, has_own_core) = (counter(mark), worker.config.machine.crowding == 1);
                    let is_wanted = |seen: Counter| seen.has_reached(wanted);
                    state.ready += fabric.count_leading(
                        at(state.ready),
                        locals.len() - state.ready,
                        has_own_core,
                        is_wanted,
                    );
                    while state.ready < locals.len() {
                        if !is_wanted(fabric.observe(at(state.ready))) {
                            let is_needed = Some(state.next) < *needed_steps;
                            return Stop::Waiting(if is_needed {
                                Awaited::Counters
                            } else {
                                Awaited::Result
                            });
                        }
                        state.ready += 1;
                    }
                    state.ready = 0;
                }
                Step::Send { to, tag, from, bytes } => {
                    let from = places.of(if bytes == 0 { Space::Shared.at(0) } else { from });
                    send_short(worker, peer_table, to, (signature, tag), from, bytes);
                }
                Step::PostReceive { from, tag, to, bytes } => {
                    let envelope = Envelope { from, signature, tag, left_bytes: bytes };
                    let early = unexpected.iter().position(|early| early.envelope.is_in_stream(envelope));
                    let is_whole =
                        |early: &Unexpected<_>| [early.envelope.left_bytes, early.data.bytes] == [bytes; 2];
                    if early.is_some_and(|index| !is_whole(&unexpected[index])) {
                        return Stop::Unusual;
                    }
                    state.receives.post(Receive { from, tag, to, bytes }, false);
                    if let Some(Unexpected { data, .. }) = early.map(|index| unexpected.remove(index)) {
                        state.receives.claim(envelope, bytes);
                        store(&mut worker.fabric, At(&data.memory, 0), places.of(to), bytes);
                        worker.recycle(data);
                    }
                }
                Step::AwaitReceive { count } if state.receives.take(count) => {}
                Step::AwaitReceive { .. } => return Stop::Waiting(Awaited::Frames),
                _ => return Stop::Unusual,
            }
            state.next += 1;
        }
        Stop::Finished
    }

    /// Ends a call whose steps have finished.
    #[inline(always)]
    pub fn end_short(&mut self, worker: &mut Worker<F>, peer_table: &PeerTable, call: &ShortCall<F>) {
        let lane_queue = &mut self.lane_queues[Lane::Small as usize];
        lane_queue.finished = lane_queue.finished.wrapping_add(1);
        let plan = &lane_queue.plans[call.plan];
        lane_queue.implied_acks.end_call(&mut worker.fabric, peer_table, call.signature, plan);
        lane_queue.note_memory(worker, peer_table.id, Lane::Small);
        worker.requests.count_finished_call();
    }

    /// Hands a call to the executor, as far as it has got.
    pub fn queue_short(
        &mut self,
        request: Request,
        (signature, plan): (Signature, usize),
        invocation: Invocation<F>,
    ) {
        let lane_queue = &mut self.lane_queues[Lane::Small as usize];
        lane_queue.queue.push_back(Pending {
            request,
            signature,
            invocation,
            is_held: false,
            guard: Guard::Absent,
        });
        lane_queue.current = Some(Current::Cached(plan));
    }

    /// Takes an event if it is a faultless frame of a small collective here. Otherwise it changes nothing.
    #[inline(never)]
    pub fn deliver_short(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        call: &ShortCall<F>,
        event: &Event<F::Region>,
    ) -> bool {
        let Event::Frame { from, lane: Lane::Small, header, payload } = event else { return false };
        let Some(Frame::Coll(CollFrame::Data { signature, tag, left_bytes, .. })) = Frame::decode(header)
        else {
            return false;
        };
        let bytes = header.length();
        let Some(from) = peer_table.group.rank_of(*from).filter(|_| header.comm() == peer_table.id) else {
            return false;
        };
        let is_ours = signature == call.signature;
        if !is_ours && !signature.has_number(self.calls + 1) {
            return false;
        }
        let (envelope, payload) = (Envelope { from, signature, tag, left_bytes }, At(&payload.0, payload.1));
        let lane_queue = &mut self.lane_queues[Lane::Small as usize];
        let receives = &mut lane_queue.plans[call.plan].strand_states[0].receives;
        if is_ours && receives.would_refuse(envelope, bytes)
            || !matches!(peer_table.admit(from, Lane::Small, header), Ok(Some(_)))
        {
            return false;
        }
        if is_ours && let Some(to) = receives.claim(envelope, bytes) {
            let to = call.at(&lane_queue.memory, lane_queue.finished % 2).of(to.expect("it fits"));
            store(&mut worker.fabric, payload, to, bytes);
        } else {
            self.unexpected.push(Unexpected { envelope, data: worker.keep(payload, bytes) });
        }
        true
    }
}

/// The place of an empty message means nothing.
#[inline(always)]
fn store<F: Fabric>(fabric: &mut F, payload: At<F::Region>, to: At<F::Region>, bytes: usize) {
    if bytes > 0 {
        fabric.copy(payload, to, bytes);
    }
}

/// Not inlined, since only leaders send.
#[inline(never)]
fn send_short<F: Fabric>(
    worker: &mut Worker<F>,
    peer_table: &mut PeerTable,
    to: usize,
    (signature, tag): (Signature, u8),
    payload: At<F::Region>,
    bytes: usize,
) {
    let frame = Frame::Coll(CollFrame::Data { signature, tag, left_bytes: bytes, is_zero_copy: false });
    peer_table.send(worker, to, Lane::Small, frame, payload, bytes);
}
