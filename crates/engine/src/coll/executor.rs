//! Runs the steps of one plan.
//!
//! There is one interpreter, which is compiled twice. The copy with `IS_SHORT` serves the [short path](super::short_path). Its
//! calls have no request, guard, staging, pacing or user's operation, so the compiler leaves all that out, and the rest
//! fits a few pages.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use shoal_plan::limits::{MARK_BITS, STAMP_BYTES, ZERO_COPY_BYTES, counter_offset, exposed_buffer_offset};
use shoal_plan::{BufferOffset, Call, Collective, Flow, Lane, Plan, Rank, Space, Step, Strand};
use shoal_wire::{
    At, Buffer, Cause, CollFrame, Counter, Fabric, Failure, Frame, Header, Signature, Staging, Thresholds,
};

use super::OperatorOf;
use super::receives::{Envelope, Receive, Receives};
use super::short_path::needed_steps;
use crate::base::Request;
use crate::base::limits::{
    FETCHED_BYTES, FRAME_BYTES, POSTED_RECEIVE_BYTES, SLICE_BYTES, TRANSPOSE_BYTES, UNCACHED_OUTPUT_BYTES,
};
use crate::pacing::{Milestone, Stage};
use crate::worker::{
    BufferGuards, Excerpt, Lifetime, Operator, Payload, PeerTable, Reading, SingleCopyReader, Upcall,
    UserFunction, Worker,
};

/// A frame that came before its `PostReceive`.
pub(super) struct Unexpected<M> {
    pub envelope: Envelope,
    pub data: Buffer<M>,
}

/// The memory that a plan's buffer offsets refer to in one call.
pub(super) struct Spaces<'a, F: Fabric, const IS_SHORT: bool = false> {
    /// By [`Space`].
    pub memory: [Option<&'a F::Region>; 4],
    /// Where the guarded data starts, and its guards.
    pub guarded: Option<(BufferOffset, &'a BufferGuards<F::Region>)>,
    pub shared_offset: usize,
    /// The memory that stands for shared space from some offset on.
    pub staging: Option<&'a (usize, Staging<F::Region>)>,
    /// Which of the call's plans is running. All but vector collectives have only one.
    pub stage: u64,
    pub operator: Option<&'a OperatorOf<F>>,
    pub request: Request,
    pub signature: Signature,
}

/// What a step reads.
enum Source<'a, M> {
    Plain(At<'a, M>),
    Checked(Excerpt<M>),
}

impl<M: Clone> Source<'_, M> {
    #[inline(always)]
    fn at(&self) -> At<'_, M> {
        match self {
            Self::Plain(at) => *at,
            Self::Checked(excerpt) => excerpt.at(),
        }
    }

    /// The checksum of its `bytes`, if checking them has given that.
    #[inline(always)]
    fn checksum(&self, bytes: usize) -> Option<u32> {
        let Self::Checked(excerpt) = self else { return None };
        Some(excerpt.sums?.checksum(bytes))
    }

    #[inline(always)]
    fn release<F: Fabric<Region = M>>(self, worker: &mut Worker<F>) {
        if let Self::Checked(excerpt) = self {
            worker.recycle(excerpt.blocks);
        }
    }
}

impl<'a, F: Fabric, const IS_SHORT: bool> Spaces<'a, F, IS_SHORT> {
    /// The part of the guarded data that `bytes` at `place` cover, counted from its start. `None` if they cover none,
    /// or if the program's call is still making the guards.
    #[inline(always)]
    fn guarded_part(&self, place: BufferOffset, bytes: usize) -> Option<Range<usize>> {
        let (start, guards) = self
            .guarded
            .filter(|(start, guards)| !IS_SHORT && start.space == place.space && guards.are_made())?;
        let [from, to] = [place.offset, place.offset + bytes].map(|at| at.saturating_sub(start.offset));
        Some(from..to.min(guards.bytes)).filter(|part| !part.is_empty())
    }

    #[inline(always)]
    fn source(
        &self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        place: BufferOffset,
        bytes: usize,
    ) -> Result<Source<'a, F::Region>, Failure> {
        match self.guarded_part(place, bytes).filter(|part| part.len() == bytes).zip(self.guarded) {
            Some((part, (start, guards))) => guards
                .excerpt(worker, self.at(start), part)
                .map(Source::Checked)
                .ok_or_else(|| peer_table.blame(peer_table.rank, Cause::Changed)),
            None => Ok(Source::Plain(self.at(place))),
        }
    }

    /// A part of the input with the checksum that it should have, if it can be sent [zero-copy](Header::is_zero_copy).
    #[inline(never)]
    fn zero_copy_payload(
        &self,
        worker: &mut Worker<F>,
        place: BufferOffset,
        bytes: usize,
    ) -> Option<Payload<'a, F::Region>> {
        if bytes < ZERO_COPY_BYTES || worker.fabric.is_scattered(self.at(place).0) {
            return None;
        }
        let checksum = match self.guarded_part(place, bytes).zip(self.guarded) {
            Some((part, (_, guards))) if part.len() < bytes || !guards.is_clear_of_gap(&part) => return None,
            Some((part, (start, guards))) => guards.checksum(worker, self.at(start), part)?,
            None => worker.fabric.checksum(self.at(place), bytes),
        };
        // Zero stands for no checksum, and the payload would be summed as it is now.
        (checksum != 0).then(|| Payload { at: self.at(place), bytes, checksum: Some(checksum) })
    }

    /// Has `write` fill `bytes` at `place`.
    #[inline(always)]
    fn writing<T>(
        &self,
        worker: &mut Worker<F>,
        place: BufferOffset,
        bytes: usize,
        write: impl FnOnce(&mut Worker<F>, At<'a, F::Region>) -> T,
    ) -> T {
        let to = self.at(place);
        match self.guarded_part(place, bytes).zip(self.guarded) {
            Some((part, (start, guards))) => {
                guards.renew(worker, self.at(start), part, |worker| write(worker, to))
            }
            None => write(worker, to),
        }
    }

    #[inline(always)]
    fn copy(
        &self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        [from, to]: [BufferOffset; 2],
        bytes: usize,
        is_output_uncached: bool,
    ) -> Result<(), Failure> {
        let Some((part, (start, guards))) = self.guarded_part(from, bytes).zip(self.guarded) else {
            self.store(worker, self.at(from), to, bytes, is_output_uncached);
            return Ok(());
        };
        if part.len() == bytes && from.space != to.space && guards.is_clear_of_gap(&part) {
            let is_uncached = is_output_uncached && to.space == Space::Output;
            let sums = guards.copy(&mut worker.fabric, self.at(start), part, self.at(to), is_uncached);
            return sums.map(drop).ok_or_else(|| peer_table.blame(peer_table.rank, Cause::Changed));
        }
        // In slices, so that the excerpts are small.
        for done in (0..bytes).step_by(SLICE_BYTES) {
            let bytes = SLICE_BYTES.min(bytes - done);
            let slice = self.source(worker, peer_table, from + done, bytes)?;
            self.store(worker, slice.at(), to + done, bytes, is_output_uncached);
            slice.release(worker);
        }
        Ok(())
    }

    #[inline(always)]
    fn at(&self, place: BufferOffset) -> At<'a, F::Region> {
        if !IS_SHORT
            && let Some((start, Staging { mapped, .. })) = self.staging
            && place.space == Space::Shared
            && place.offset >= *start
        {
            return At(&mapped.memory, mapped.offset + place.offset - start);
        }
        let memory = self.memory[place.space as usize].expect("a call has the buffers that its plan names");
        At(memory, place.offset + if place.space == Space::Shared { self.shared_offset } else { 0 })
    }

    /// Where one of the node's ranks posts its exposed buffer.
    fn board(&self, locals: usize, local: usize) -> At<'a, F::Region> {
        self.at(Space::Shared.at(exposed_buffer_offset(locals, local)))
    }

    #[inline(always)]
    pub fn store(
        &self,
        worker: &mut Worker<F>,
        payload: At<F::Region>,
        to: BufferOffset,
        bytes: usize,
        is_output_uncached: bool,
    ) {
        if bytes > 0 {
            self.writing(worker, to, bytes, |worker, at| {
                match !IS_SHORT && is_output_uncached && to.space == Space::Output {
                    true => worker.copy_uncached(payload, at, bytes),
                    false => worker.fabric.copy(payload, at, bytes),
                }
            });
        }
    }

    fn stamp(&self, worker: &mut Worker<F>, at: BufferOffset) -> u64 {
        let mut stamp = [0; STAMP_BYTES];
        worker.fabric.read(self.at(at), &mut stamp);
        u64::from_le_bytes(stamp)
    }

    #[inline(always)]
    fn operator(&self) -> &'a OperatorOf<F> {
        let operator = self.operator.expect("a reduction has an operator");
        assert!(!IS_SHORT || matches!(operator, Operator::Predefined(_)), "a user's operation is not let in");
        operator
    }

    #[inline(always)]
    fn counter_value(&self, mark: usize, peer_table: &PeerTable) -> Result<u64, Failure> {
        let value = counter_value(self.signature.number(), if IS_SHORT { 0 } else { self.stage }, mark);
        value.ok_or_else(|| peer_table.blame(peer_table.rank, Cause::TooManyRounds))
    }
}

pub(super) struct Context<'a, F: Fabric, const IS_SHORT: bool = false> {
    pub worker: &'a mut Worker<F>,
    pub peer_table: &'a mut PeerTable,
    pub unexpected: &'a mut Vec<Unexpected<F::Region>>,
    pub spaces: Spaces<'a, F, IS_SHORT>,
    pub lane: Lane,
}

impl<F: Fabric, const IS_SHORT: bool> Context<'_, F, IS_SHORT> {
    #[inline(always)]
    fn is_bulk(&self) -> bool {
        !IS_SHORT && self.lane == Lane::Bulk
    }
}

/// A plan and how far it has got. It is kept between calls, so that a repeated call allocates nothing.
pub(super) struct RunningPlan<M> {
    pub strand_states: Vec<StrandState<M>>,
    /// See [`needed_steps`].
    pub needed_steps: Option<usize>,
    unfinished: usize,
    /// The strand that was next when a pass ran out of time.
    first_turn: usize,
    pub scratch_bytes: usize,
    pub shared_bytes: usize,
    pub staging_bytes: usize,
    pub is_output_uncached: bool,
    /// See [`Engine::is_transposing`](crate::Engine::is_transposing).
    pub is_transpose: bool,
}

impl<M: Clone> RunningPlan<M> {
    pub fn new(plan: Plan, call: &Call, peer_table: &PeerTable) -> Self {
        let (local, locals) = (peer_table.layout().local_of(peer_table.rank), peer_table.neighbours().len());
        let is_output_uncached = matches!(
            call.collective,
            Collective::Broadcast { .. }
                | Collective::Allreduce(_)
                | Collective::Allgather
                | Collective::Allgatherv
                | Collective::Alltoall
                | Collective::VectorColl(Flow::AllToAll)
        ) && call.output_bytes(peer_table.rank, peer_table.size())
            >= UNCACHED_OUTPUT_BYTES;
        // Strands with nothing to do have no state.
        let is_used =
            plan.strands.iter().rev().fold(0u64, |bits, strand| bits << 1 | u64::from(strand.rounds() > 0));
        let index_of = |number: usize| (is_used & ((1 << number) - 1)).count_ones() as usize;
        let strand_state = |(number, strand): (usize, Strand)| {
            let (rounds, awaiter, sends_in_place) =
                (strand.rounds(), strand.awaiter.map(index_of), strand.sends_in_place);
            let sends_zero_copy = strand.sends_zero_copy;
            let (steps, strand) = match strand.into_steps() {
                Ok(steps) => (steps, None),
                Err(strand) => (Vec::new(), Some(strand)),
            };
            StrandState {
                strand,
                number,
                rounds,
                locals,
                is_output_uncached,
                is_only_strand: is_used.is_power_of_two(),
                counter: Space::Shared.at(counter_offset(locals, number, local)),
                round: 0,
                written: None,
                steps,
                next: 0,
                ready: 0,
                done_bytes: 0,
                awaiter,
                held_sends: sends_in_place.then(VecDeque::new),
                entered: 0,
                milestone: None,
                sends_zero_copy,
                receives: Receives::default(),
                reader: SingleCopyReader::default(),
                upcall: None,
            }
        };
        let Plan { strands, scratch_bytes, shared_bytes, staging_bytes, .. } = plan;
        let strand_states =
            strands.into_iter().enumerate().filter(|(_, strand)| strand.rounds() > 0).map(strand_state);
        let strand_states: Vec<_> = strand_states.collect();
        Self {
            needed_steps: needed_steps(&strand_states, staging_bytes),
            strand_states,
            unfinished: 0,
            first_turn: 0,
            scratch_bytes,
            shared_bytes,
            staging_bytes,
            is_output_uncached,
            is_transpose: matches!(
                call.collective,
                Collective::Alltoall | Collective::VectorColl(Flow::AllToAll)
            ) && locals < peer_table.size()
                && call.output_bytes(peer_table.rank, peer_table.size()) >= TRANSPOSE_BYTES,
        }
    }

    /// The memory of the plan's steps and lists. What a strand's writer has captured is left out, since it cannot be
    /// seen from here.
    pub fn heap_bytes(&self) -> usize {
        fn bytes<T>(list: &Vec<T>) -> usize {
            list.capacity() * size_of::<T>()
        }
        let steps = self
            .strand_states
            .iter()
            .map(|strand_state| bytes(&strand_state.steps) + strand_state.receives.heap_bytes());
        bytes(&self.strand_states) + steps.sum::<usize>()
    }

    /// The memory of the [tables](shoal_plan::Strand::table_bytes) among that which is left out.
    pub fn table_bytes(&self) -> usize {
        self.strand_states.iter().flat_map(|it| &it.strand).map(|strand| strand.table_bytes).sum()
    }

    pub fn rewind(&mut self) {
        for strand_state in &mut self.strand_states {
            strand_state.enter(0);
            if let Some(held_sends) = &mut strand_state.held_sends {
                held_sends.clear();
                strand_state.entered = 0;
            }
        }
        self.unfinished = self.strand_states.len();
    }

    /// Like [`rewind`](Self::rewind), for a plan that the short path can run.
    #[inline(always)]
    pub fn rewind_short(&mut self) {
        if let Some(strand_state) = self.strand_states.first_mut() {
            (strand_state.round, strand_state.next, self.unfinished) = (0, 0, 1);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.unfinished == 0
    }

    /// Gives each strand one turn. Returns whether any moved.
    pub fn advance<F: Fabric<Region = M>>(&mut self, context: &mut Context<F>) -> Result<bool, Failure> {
        if context.lane == Lane::Bulk {
            return self.advance_in_slices(context);
        }
        let mut moved = false;
        for index in 0..self.strand_states.len() {
            moved |= self.take_turn(index, context)?;
        }
        Ok(moved)
    }

    /// Lets one strand go on, unless it has finished. Returns whether it moved.
    #[inline(always)]
    fn take_turn<F: Fabric<Region = M>>(
        &mut self,
        index: usize,
        context: &mut Context<F>,
    ) -> Result<bool, Failure> {
        let strand_state = &mut self.strand_states[index];
        if strand_state.is_finished() {
            return Ok(false);
        }
        let moved = strand_state.advance(context)?;
        self.unfinished -= usize::from(strand_state.is_finished());
        match strand_state.awaiter {
            None => strand_state.offer_receives(context),
            Some(awaiter) if moved => {
                let [poster, awaiter] =
                    self.strand_states.get_disjoint_mut([index, awaiter]).expect("it is another strand");
                awaiter.receives.append(&mut poster.receives);
                awaiter.offer_receives(context);
            }
            Some(_) => {}
        }
        Ok(moved)
    }

    /// Gives the strands turns for as long as the pass's [allowance](crate::pacing::Allowance) lasts.
    fn advance_in_slices<F: Fabric<Region = M>>(
        &mut self,
        context: &mut Context<F>,
    ) -> Result<bool, Failure> {
        context.worker.pacing.background = Some(context.spaces.request);
        let (first, mut moved) = (std::mem::take(&mut self.first_turn), false);
        for index in (first..self.strand_states.len()).chain(0..first) {
            if context.worker.pacing.allowance.is_spent() {
                self.first_turn = index;
                break;
            }
            moved |= self.take_turn(index, context)?;
        }
        Ok(moved)
    }

    /// What the plan waits for.
    pub fn stage(&self) -> Stage {
        let position = self.strand_states.iter().map(|strand_state| strand_state.next).sum();
        let is_gathering = !self.needs_network() && self.expects_network();
        if is_gathering { Stage::Gathering(position) } else { Stage::Awaiting(position) }
    }

    /// Where a frame belongs, if a strand is listening for it. It then counts as received.
    pub fn claim(&mut self, envelope: Envelope, bytes: usize) -> Option<Result<BufferOffset, Cause>> {
        self.strand_states.iter_mut().find_map(|strand_state| strand_state.receives.claim(envelope, bytes))
    }

    /// Whether any strand has a message ahead of it in its present round.
    pub fn expects_network(&self) -> bool {
        let unfinished = self.strand_states.iter().filter(|strand_state| !strand_state.is_finished());
        unfinished
            .flat_map(|strand_state| &strand_state.steps[strand_state.next..])
            .any(|step| matches!(step, Step::Send { .. } | Step::AwaitReceive { .. }))
    }

    pub fn needs_network(&self) -> bool {
        self.strand_states.iter().any(|strand_state| {
            matches!(strand_state.step(), Some(Step::Send { .. } | Step::AwaitReceive { .. }))
        })
    }

    /// Lowers `thresholds` until they admit every signal that this call, which has `signature`, waits for.
    pub fn lower(&self, thresholds: &mut Thresholds, signature: Signature) {
        for step in self.strand_states.iter().filter_map(StrandState::step) {
            if let Step::Await { strand, mark, .. } | Step::Pace { strand, mark, .. } = *step {
                // A neighbour that makes the other call here by mistake shows that with any mark.
                let mark = if signature.0 == thresholds.signature { mark as u32 } else { 0 };
                thresholds.marks[strand] = thresholds.marks[strand].min(mark);
            } else if let Step::Fetch { .. } = step {
                thresholds.marks.fill(0);
            }
        }
    }

    pub fn awaited(&self, peer_table: &PeerTable, with_receivers: bool, each: &mut impl FnMut(Rank)) {
        let (layout, node) = (peer_table.layout(), peer_table.layout().node_of(peer_table.rank));
        for strand_state in &self.strand_states {
            if let Some(step) = strand_state.step() {
                match *step {
                    Step::Await { ref locals, .. } => {
                        each(layout.rank_at(node, locals.start + strand_state.ready))
                    }
                    Step::Fetch { local, .. } => each(layout.rank_at(node, local)),
                    Step::Pace { local, .. } => each(layout.rank_at(node, local)),
                    Step::Send { to, .. } if with_receivers => each(to),
                    Step::AwaitReceive { count } => strand_state.receives.missing(count).for_each(&mut *each),
                    _ => {}
                }
            }
        }
    }
}

pub(super) struct StrandState<M> {
    /// `None` if the strand has given all its steps to `steps`, so that they are not held twice.
    pub strand: Option<Strand>,
    /// Its position in the plan.
    number: usize,
    rounds: usize,
    locals: usize,
    is_output_uncached: bool,
    is_only_strand: bool,
    counter: BufferOffset,
    round: usize,
    /// The round that `steps` holds. A strand of one round is written only once.
    written: Option<usize>,
    pub steps: Vec<Step>,
    pub next: usize,
    /// At an `Await`: how many of its ranks have been seen.
    ready: usize,
    /// At a `Send`, a `Fetch` or a `Copy`: how much of it has been done.
    done_bytes: usize,
    /// Where the [awaiter](Strand::awaiter) is among the plan's states.
    awaiter: Option<usize>,
    /// If the strand sends in place: the last transfer of each send that it has not released.
    pub held_sends: Option<VecDeque<u64>>,
    /// If the strand sends in place: how many of the node's ranks have been seen in this call.
    entered: usize,
    /// If the strand times a stream: where that was last.
    milestone: Option<Milestone>,
    sends_zero_copy: bool,
    pub receives: Receives,
    reader: SingleCopyReader,
    /// Set while a step waits for a user's operation.
    upcall: Option<Arc<Upcall<M>>>,
}

impl<M: Clone> StrandState<M> {
    fn enter(&mut self, round: usize) {
        (self.round, self.next) = (round, 0);
        if let Some(strand) = &self.strand
            && !self.is_finished()
            && self.written.replace(round) != Some(round)
        {
            strand.write_round(round, &mut self.steps);
        }
    }

    fn is_finished(&self) -> bool {
        self.round == self.rounds
    }

    /// Posting an upcall counts as moving, so that a caller wakes up for it.
    fn position(&self) -> (usize, usize, usize, bool) {
        (self.round, self.next, self.done_bytes, self.upcall.is_some())
    }

    fn step(&self) -> Option<&Step> {
        self.steps.get(self.next).filter(|_| !self.is_finished())
    }

    fn advance<F: Fabric<Region = M>>(&mut self, context: &mut Context<F>) -> Result<bool, Failure> {
        let (start, mut work_bytes) = (self.position(), 0);
        while !self.is_finished() {
            match self.steps.get(self.next) {
                None => self.enter(self.round + 1),
                // What has been done is published, and receives are posted, before the strand gives way.
                Some(step)
                    if work_bytes >= SLICE_BYTES
                        && !matches!(step, Step::Signal { .. } | Step::PostReceive { .. }) =>
                {
                    break;
                }
                Some(step) if context.lane == Lane::Bulk && !self.is_admitted(context, step, work_bytes) => {
                    break;
                }
                Some(_) => match self.perform(context) {
                    Ok(Some(bytes)) => work_bytes += bytes,
                    Ok(None) => break,
                    Err(failure) => {
                        context.worker.store_fence();
                        return Err(failure);
                    }
                },
            }
        }
        context.worker.store_fence();
        if context.lane == Lane::Bulk {
            context.worker.pacing.spend(work_bytes);
        }
        Ok(self.position() != start)
    }

    /// Whether the pass's allowance has room for a step, or for its next part, after `work_bytes` in this turn.
    #[inline(always)]
    fn is_admitted<F: Fabric>(
        &self,
        Context { worker, spaces, .. }: &mut Context<F>,
        step: &Step,
        work_bytes: usize,
    ) -> bool {
        if step.work_bytes() == 0 {
            return true;
        }
        let mut part = step.clone();
        match &mut part {
            Step::Send { bytes, .. } => {
                *bytes = self.next_part(worker, spaces.request, *bytes, FRAME_BYTES).len()
            }
            Step::Fetch { bytes, .. } => *bytes = self.next_fetch(worker, spaces.request, *bytes).len(),
            Step::Copy { count: 1, bytes, .. } => *bytes = self.next_copy(worker, *bytes).len(),
            _ => {}
        }
        worker.pacing.allowance.admits(&part, work_bytes)
    }

    #[inline(always)]
    fn offer_receives<F: Fabric<Region = M>>(&mut self, context: &mut Context<F>) {
        while let Some(Receive { from, tag, to, bytes }) = self.receives.next_for_transport() {
            let Context { worker, peer_table, spaces, lane, .. } = context;
            let frame = Frame::Coll(CollFrame::Data {
                signature: spaces.signature,
                tag,
                left_bytes: bytes,
                is_zero_copy: false,
            });
            let (from, header) =
                (peer_table.group.process(from), Header::new(peer_table.id, frame, bytes, 0));
            worker.post_receive(spaces.request, (from, *lane), &header, spaces.at(to));
        }
    }

    fn is_uncached(&self, place: BufferOffset) -> bool {
        self.is_output_uncached && place.space == Space::Output
    }

    /// The next part of a step of `bytes`. Of the `usual` sizes, the first is for a call that others may be waiting behind.
    #[inline(always)]
    fn next_part<F: Fabric>(
        &self,
        worker: &Worker<F>,
        request: Request,
        bytes: usize,
        usual: [usize; 2],
    ) -> Range<usize> {
        // A short rest is not worth a part of its own.
        let fits = |usual: usize| bytes - self.done_bytes <= usual + usual / 2;
        let usual = usual.map(|bytes| bytes.min(worker.pacing.allowance.part_bytes));
        if fits(usual[0]) {
            return self.done_bytes..bytes;
        }
        let usual = usual[usize::from(worker.requests.may_fill_link(request))];
        self.done_bytes..if fits(usual) { bytes } else { self.done_bytes + usual }
    }

    #[inline(always)]
    fn next_fetch<F: Fabric>(&self, worker: &Worker<F>, request: Request, bytes: usize) -> Range<usize> {
        let usual = FETCHED_BYTES.map(|bytes| bytes.min(worker.pacing.allowance.copy_bytes));
        self.next_part(worker, request, bytes, usual)
    }

    /// The next part of a copy. Only one that has to fit into a wait is cut.
    #[inline(always)]
    fn next_copy<F: Fabric>(&self, worker: &Worker<F>, bytes: usize) -> Range<usize> {
        self.done_bytes..bytes.min(self.done_bytes.saturating_add(worker.pacing.allowance.copy_bytes))
    }

    /// Notes that `part` of a step of `bytes` is done, and returns its length.
    #[inline(always)]
    fn finish_part(&mut self, part: Range<usize>, bytes: usize) -> usize {
        self.next += usize::from(part.end == bytes);
        self.done_bytes = if part.end == bytes { 0 } else { part.end };
        part.len()
    }

    /// Does the next step and returns the bytes that it touched, or `None` if it has to wait.
    #[inline(always)]
    pub fn perform<F: Fabric<Region = M>, const IS_SHORT: bool>(
        &mut self,
        context: &mut Context<F, IS_SHORT>,
    ) -> Result<Option<usize>, Failure> {
        let is_bulk = context.is_bulk();
        let Context { worker, peer_table, spaces, .. } = context;
        // Copies in a row share one fence. Any other step may publish them.
        if !IS_SHORT && self.is_output_uncached && !matches!(self.steps[self.next], Step::Copy { .. }) {
            worker.store_fence();
        }
        let work_bytes = match self.steps[self.next] {
            Step::Copy { from, to, count: 1, bytes } if is_bulk => {
                let part = self.next_copy(worker, bytes);
                let ends = [from.first + part.start, to.first + part.start];
                spaces.copy(worker, peer_table, ends, part.len(), self.is_output_uncached)?;
                return Ok(Some(self.finish_part(part, bytes)));
            }
            Step::Copy { from, to, count, bytes } => {
                for row in 0..count {
                    spaces.copy(
                        worker,
                        peer_table,
                        [from.row(row), to.row(row)],
                        bytes,
                        self.is_output_uncached,
                    )?;
                }
                count * bytes
            }
            Step::Combine { left, right, to, bytes } => {
                match spaces.operator() {
                    Operator::Predefined(kernel) => {
                        let left = spaces.source(worker, peer_table, left, bytes)?;
                        let right = spaces.source(worker, peer_table, right, bytes)?;
                        spaces.writing(worker, to, bytes, |worker, to| {
                            worker.fabric.combine(kernel, [left.at(), right.at()], to, bytes)
                        });
                        left.release(worker);
                        right.release(worker);
                    }
                    Operator::User(function) => {
                        return self.delegate(context, function, [left, right].into_iter(), to, bytes);
                    }
                }
                bytes
            }
            Step::Fold { from, count, to, bytes } => {
                match spaces.operator() {
                    Operator::Predefined(kernel) => {
                        let rows = spaces.source(
                            worker,
                            peer_table,
                            from.first,
                            (count - 1) * from.stride + bytes,
                        )?;
                        spaces.writing(worker, to, bytes, |worker, to| {
                            worker.fabric.fold(kernel, rows.at(), from.stride, count, to, bytes)
                        });
                        rows.release(worker);
                    }
                    Operator::User(_) if count == 1 && from.first == to => {}
                    Operator::User(_) if count == 1 => {
                        spaces.copy(worker, peer_table, [from.first, to], bytes, false)?
                    }
                    Operator::User(function) => {
                        let rows = (0..count).map(|row| from.row(row));
                        return self.delegate(context, function, rows, to, bytes);
                    }
                }
                count * bytes
            }
            Step::Signal { mark } => {
                let counter = Counter {
                    value: spaces.counter_value(mark, context.peer_table)?,
                    signature: spaces.signature.0,
                };
                match is_bulk {
                    true => worker.fabric.signal_strand(spaces.at(self.counter), counter, self.number),
                    false => worker.fabric.signal(spaces.at(self.counter), counter),
                }
                0
            }
            Step::Await { ref locals, strand, mark } => {
                // In a large call, the time is better spent on another strand.
                if !is_bulk || self.is_only_strand {
                    self.ready +=
                        self.count_arrived(context, locals.start + self.ready..locals.end, strand, mark)?;
                }
                for local in locals.start + self.ready..locals.end {
                    if !self.has_reached(context, local, strand, mark)? {
                        return Ok(None);
                    }
                    self.ready += 1;
                }
                self.ready = 0;
                0
            }
            Step::Send { to, tag, from, bytes } => return self.send(context, (to, tag), from, bytes),
            Step::PostReceive { from, tag, to, bytes } => {
                self.post_receive(context, Receive { from, tag, to, bytes })?
            }
            Step::AwaitReceive { count } => {
                if !self.receives.take(count) {
                    return Ok(None);
                }
                0
            }
            _ if IS_SHORT => unreachable!("a short plan has no other steps"),
            Step::Pace { local, strand, mark, widening } => {
                let may_fill_link = worker.requests.may_fill_link(spaces.request);
                let is_paced = worker.pacing.keeps_window(
                    &worker.config.machine,
                    widening,
                    self.milestone.is_some(),
                    may_fill_link,
                );
                if is_paced && !self.has_reached(context, local, strand, mark)? {
                    return Ok(None);
                }
                0
            }
            Step::Milestone { windows_per_mille } => {
                let next = Milestone { windows_per_mille, at_ns: worker.fabric.now().as_nanos() as u64 };
                self.milestone =
                    Some(worker.pacing.credit.time(&worker.config.machine, self.milestone, next));
                0
            }
            Step::Expose { from, bytes } => {
                let board = spaces.board(self.locals, peer_table.layout().local_of(peer_table.rank));
                let guards =
                    spaces.guarded.filter(|&(start, _)| start == from).map(|(_, guards)| guards.clone());
                if guards.as_ref().is_some_and(|guards| !guards.are_made()) {
                    return Ok(None);
                }
                let exposed = worker.single_copy.expose(
                    &mut worker.fabric,
                    spaces.request,
                    board,
                    spaces.at(from),
                    bytes,
                    guards,
                );
                exposed.map_err(|cause| peer_table.blame(peer_table.rank, cause))?;
                0
            }
            Step::Fetch { local, offset, to, bytes } => {
                let exposer =
                    peer_table.layout().rank_at(peer_table.layout().node_of(peer_table.rank), local);
                let part = self.next_fetch(worker, spaces.request, bytes);
                let is_uncached = self.is_uncached(to);
                let (board, to) = (spaces.board(self.locals, local), spaces.at(to + part.start));
                let reading = Reading {
                    request: spaces.request,
                    lane: context.lane,
                    exposer,
                    board,
                    offset: offset + part.start,
                    to,
                    bytes: part.len(),
                    is_uncached,
                };
                let read_bytes = self.reader.fetch(worker, peer_table, reading);
                return Ok(read_bytes.map(|read| self.finish_part(part.start..part.start + read, bytes)));
            }
            Step::Release { kept } => {
                let held_sends = self.held_sends.as_mut().expect("the strand sends in place");
                if let Some(last) = held_sends.drain(..held_sends.len().saturating_sub(kept)).next_back() {
                    worker.release_sends(spaces.request, last);
                }
                0
            }
            Step::Stamp { to, digest } => {
                worker.fabric.write(spaces.at(to), &digest.to_le_bytes());
                0
            }
            Step::Verify { from, at, digest } => (spaces.stamp(worker, at) == digest)
                .then_some(0)
                .ok_or_else(|| peer_table.blame(from, Cause::Counts))?,
            Step::AddStamps { rows, count } => {
                let sum =
                    (0..count).map(|row| spaces.stamp(worker, rows.row(row))).fold(0, u64::wrapping_add);
                worker.fabric.write(spaces.at(rows.first), &sum.to_le_bytes());
                0
            }
            Step::VerifyBalance { at } => match spaces.stamp(worker, at) {
                0 => 0,
                balance => return Err(super::vector::blame_for_balance(peer_table, balance)),
            },
        };
        self.next += 1;
        Ok(Some(work_bytes))
    }

    /// Sends the next part of a message, as [`perform`](Self::perform) does. Not inlined, since in a short call only leaders send.
    #[inline(never)]
    fn send<F: Fabric<Region = M>, const IS_SHORT: bool>(
        &mut self,
        context: &mut Context<F, IS_SHORT>,
        (to, tag): (Rank, u8),
        from: BufferOffset,
        bytes: usize,
    ) -> Result<Option<usize>, Failure> {
        let is_bulk = context.is_bulk();
        let Context { worker, peer_table, spaces, .. } = context;
        let lane = if is_bulk && bytes > 0 { Lane::Bulk } else { Lane::Small };
        let part =
            if IS_SHORT { 0..bytes } else { self.next_part(worker, spaces.request, bytes, FRAME_BYTES) };
        let whole_bytes = bytes;
        let (from, bytes, left_bytes) = (from + part.start, part.len(), bytes - part.start);
        if lane == Lane::Bulk
            && (peer_table.is_congested(worker, to, lane)
                || !worker.pacing.may_send(&mut worker.fabric, &worker.config.machine, bytes))
        {
            return Ok(None);
        }
        let data = |is_zero_copy| {
            Frame::Coll(CollFrame::Data { signature: spaces.signature, tag, left_bytes, is_zero_copy })
        };
        if !IS_SHORT
            && self.sends_zero_copy
            && worker.fabric.takes_zero_copy(peer_table.group.process(to))
            && let Some(payload) = spaces.zero_copy_payload(worker, from, bytes)
        {
            let lifetime = Lifetime::Request(spaces.request, payload.at);
            peer_table.send_for(lifetime, worker, (to, lane), data(true), payload);
            return Ok(Some(self.finish_part(part, whole_bytes)));
        }
        let frame = data(false);
        // No plan writes its input. If the program does, what is sent again fails the frame's checksum.
        let is_steady = lane == Lane::Bulk && (from.space == Space::Input || self.may_hold_slots(context)?);
        let Context { worker, peer_table, spaces, .. } = context;
        let lifetime =
            if is_steady { Lifetime::Request(spaces.request, spaces.at(from)) } else { Lifetime::Call };
        // The offset of an empty message means nothing, and may be in a buffer that the call lacks.
        let payload =
            spaces.source(worker, peer_table, if bytes == 0 { Space::Shared.at(0) } else { from }, bytes)?;
        let summed = Payload { at: payload.at(), bytes, checksum: payload.checksum(bytes) };
        peer_table.send_for(lifetime, worker, (to, lane), frame, summed);
        payload.release(worker);
        if let Some(held_sends) = &mut self.held_sends
            && bytes == left_bytes
        {
            held_sends.push_back(worker.in_place.started);
        }
        Ok(Some(self.finish_part(part, whole_bytes)))
    }

    /// Has a caller do the step's arithmetic, and passes the step once that is done.
    #[cold]
    fn delegate<F: Fabric<Region = M>, const IS_SHORT: bool>(
        &mut self,
        Context { worker, peer_table, spaces, .. }: &mut Context<F, IS_SHORT>,
        function: &Arc<dyn UserFunction<M>>,
        rows: impl Iterator<Item = BufferOffset>,
        to: BufferOffset,
        bytes: usize,
    ) -> Result<Option<usize>, Failure> {
        let Some(upcall) = &self.upcall else {
            let rows: Vec<_> =
                rows.map(|row| spaces.source(worker, peer_table, row, bytes)).collect::<Result<_, _>>()?;
            self.upcall =
                Some(Upcall::post(worker, spaces.request, function, rows.iter().map(Source::at), bytes));
            rows.into_iter().for_each(|row| row.release(worker));
            return Ok(None);
        };
        if !upcall.is_done() {
            return Ok(None);
        }
        spaces.writing(worker, to, bytes, |worker, to| upcall.collect(worker, to));
        (self.upcall, self.next) = (None, self.next + 1);
        Ok(Some(bytes))
    }

    /// Opens a receive, and serves it if its message has come already. Returns the bytes that it copied.
    #[inline(never)]
    fn post_receive<F: Fabric<Region = M>, const IS_SHORT: bool>(
        &mut self,
        Context { worker, peer_table, unexpected, spaces, .. }: &mut Context<F, IS_SHORT>,
        receive: Receive,
    ) -> Result<usize, Failure> {
        let Receive { from, tag, to, bytes } = receive;
        // Read into a warm buffer and stored round the cache, the data costs less than if the kernel wrote it to cold memory.
        let wants_in_place = !IS_SHORT
            && bytes >= POSTED_RECEIVE_BYTES
            && !self.is_uncached(to)
            && spaces.guarded_part(to, bytes).is_none()
            && !worker.fabric.is_scattered(spaces.at(to).0);
        self.receives.post(receive, wants_in_place);
        let ours = Envelope { from, signature: spaces.signature, tag, left_bytes: bytes };
        let is_ours = |early: &Unexpected<M>| early.envelope.is_in_stream(ours);
        let mut copied_bytes = 0;
        while let Some(index) = unexpected.iter().position(is_ours) {
            let Unexpected { envelope, data } = unexpected.remove(index);
            let claimed = self.receives.claim(envelope, data.bytes).expect("it has just been posted");
            let to = claimed.map_err(|cause| peer_table.blame(from, cause))?;
            spaces.store(worker, At(&data.memory, 0), to, data.bytes, self.is_output_uncached);
            copied_bytes += data.bytes;
            worker.recycle(data);
            if !self.receives.is_latest_open() {
                break;
            }
        }
        Ok(copied_bytes)
    }

    /// Whether the transport may keep a slot of shared space in place of a copy. Not before all the node's ranks are in this
    /// call: one that makes another call by mistake lays that space out otherwise, and writes over the slot.
    fn may_hold_slots<F: Fabric<Region = M>, const IS_SHORT: bool>(
        &mut self,
        context: &mut Context<F, IS_SHORT>,
    ) -> Result<bool, Failure> {
        if self.held_sends.is_some() && self.entered < self.locals {
            self.entered = match context.spaces.stage {
                0 => self.entered + self.count_arrived(context, self.entered..self.locals, 0, 1)?,
                // All have taken part in the earlier stages.
                _ => self.locals,
            };
        }
        Ok(self.entered == self.locals)
    }

    /// How many of the first of `locals` [have reached](Self::has_reached) `mark`. It is quicker than asking each.
    #[inline(always)]
    fn count_arrived<F: Fabric<Region = M>, const IS_SHORT: bool>(
        &self,
        Context { worker, peer_table, spaces, .. }: &mut Context<F, IS_SHORT>,
        locals: Range<usize>,
        strand: usize,
        mark: usize,
    ) -> Result<usize, Failure> {
        let first = spaces.at(Space::Shared.at(counter_offset(self.locals, strand, locals.start)));
        let wanted =
            Counter { value: spaces.counter_value(mark, peer_table)?, signature: spaces.signature.0 };
        let is_alone =
            IS_SHORT || worker.requests.pending == 1 && worker.requests.insisted == Some(spaces.request);
        let is_idle = is_alone && worker.config.machine.crowding == 1;
        Ok(worker.fabric.count_leading(first, locals.len(), is_idle, |it| it.has_reached(wanted)))
    }

    /// Whether a counter has reached `mark` in this very call.
    fn has_reached<F: Fabric<Region = M>, const IS_SHORT: bool>(
        &self,
        context: &mut Context<F, IS_SHORT>,
        local: usize,
        strand: usize,
        mark: usize,
    ) -> Result<bool, Failure> {
        let Context { worker, peer_table, spaces, .. } = context;
        let counter =
            worker.fabric.observe(spaces.at(Space::Shared.at(counter_offset(self.locals, strand, local))));
        let wanted = spaces.counter_value(mark, peer_table)?;
        // The signature is whole only once the value has been raised in this call.
        if counter.value >> 32 != wanted >> 32 {
            return Ok(false);
        }
        let (theirs, ours) = (Signature(counter.signature), spaces.signature);
        if theirs.contradicts(ours) {
            let other = peer_table.layout().rank_at(peer_table.layout().node_of(peer_table.rank), local);
            return Err(peer_table.blame(other, Cause::Mismatch { culprits: theirs, witnesses: ours }));
        }
        Ok(theirs == ours && counter.value >= wanted)
    }
}

/// Counters are never reset: the call's number and stage, above the mark, make earlier marks void. `None` if the mark is too large.
#[inline(always)]
fn counter_value(number: u64, stage: u64, mark: usize) -> Option<u64> {
    (mark < 1 << MARK_BITS).then_some(number << 32 | stage << MARK_BITS | mark as u64)
}

#[cfg(test)]
mod tests {
    use super::counter_value;

    #[test]
    fn a_mark_that_would_spill_into_the_stage_is_refused() {
        assert!(counter_value(7, 0, (1 << 30) - 1).unwrap() < counter_value(7, 1, 0).unwrap());
        assert_eq!(counter_value(7, 0, 1 << 30), None);
    }
}
