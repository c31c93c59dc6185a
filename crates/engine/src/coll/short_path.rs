//! The short path: a small blocking collective, in a process that has nothing else to do.
//!
//! Such a call comes after the program has computed, or another rank has had the core. The caches are cold then, so the
//! call's time is set by how much code and data it touches. This path has the [executor](super::executor) run the plan
//! straight from the cache of plans, with no request, no queue and no pass over other communicators. Messages may be
//! pending, as long as they only wait for frames.
//!
//! At anything unusual, such as a long wait, a view, a failure or a frame for another call, it queues the call as far as it
//! has got, and ordinary passes go on from that step. See journal/short-path.md and journal/one-interpreter.md.

use shoal_plan::{Collective, Lane, Step};
use shoal_wire::{At, CollFrame, Event, Fabric, Failure, Frame, Signature};

use super::executor::{Context, RunningPlan, Spaces, StrandState, Unexpected};
use super::memory::LaneMemory;
use super::receives::Envelope;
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
    fn spaces<'a>(&'a self, memory: &'a LaneMemory<F::Region>, half: usize) -> Spaces<'a, F, true> {
        let shared = memory.half(half).expect("it has been mapped");
        let Invocation { input, output, operator, .. } = self.invocation;
        Spaces {
            memory: [input.as_ref(), output.as_ref(), memory.scratch(), Some(&shared.memory)],
            guarded: None,
            shared_offset: shared.offset,
            staging: None,
            stage: 0,
            operator: operator.as_ref().map(|operator| &operator.0),
            request: Request::NONE,
            signature: self.signature,
        }
    }
}

/// If the short path can run a plan: how many of its first steps other ranks may need.
pub(super) fn needed_steps<M>(strands: &[StrandState<M>], staging_bytes: usize) -> Option<usize> {
    if strands.is_empty() {
        // A barrier of one rank.
        return Some(0);
    }
    let [StrandState { strand: None, held_sends: None, steps, .. }] = strands else { return None };
    let is_known = |step: &Step| match *step {
        Step::Send { bytes, .. } | Step::PostReceive { bytes, .. } => bytes <= FRAME_BYTES[0],
        Step::Signal { .. } | Step::Await { .. } => true,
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
        if matches!(operator, Some((Operator::User(_), _)))
            || unexpected.iter().any(|early| early.envelope.signature != signature)
        {
            return None;
        }
        let (segment, lane_queue) = (segment.as_ref()?, &mut lane_queues[Lane::Small as usize]);
        let plan = match lane_queue.plans.latest_for(call) {
            Some(plan) => plan,
            // No such call ever has a plan in this cache.
            None if call.lane(peer_table.size()) != Lane::Small
                || call.in_place && call.collective == Collective::Alltoall =>
            {
                return None;
            }
            None => lane_queue.plans.look_up(worker, peer_table, call, signature),
        };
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

    /// Runs the steps as far as they go. Returns what they then wait for, unless they have finished.
    #[inline(always)]
    pub fn run_short(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        call: &ShortCall<F>,
    ) -> Result<Option<Awaited>, Failure> {
        let Collectives { lane_queues, unexpected, .. } = self;
        let lane_queue = &mut lane_queues[Lane::Small as usize];
        let spaces = call.spaces(&lane_queue.memory, lane_queue.finished % 2);
        let mut context = Context { worker, peer_table, unexpected, spaces, lane: Lane::Small };
        let RunningPlan { strand_states, needed_steps, .. } = &mut lane_queue.plans[call.plan];
        let Some(state) = strand_states.first_mut() else { return Ok(None) };
        while state.next < state.steps.len() {
            if state.perform(&mut context)?.is_none() {
                return Ok(Some(match state.steps[state.next] {
                    Step::AwaitReceive { .. } => Awaited::Frames,
                    _ if Some(state.next) < *needed_steps => Awaited::Counters,
                    _ => Awaited::Result,
                }));
            }
        }
        Ok(None)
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
            let spaces = call.spaces(&lane_queue.memory, lane_queue.finished % 2);
            spaces.store(worker, payload, to.expect("it fits"), bytes, false);
        } else {
            self.unexpected.push(Unexpected { envelope, data: worker.keep(payload, bytes) });
        }
        true
    }
}
