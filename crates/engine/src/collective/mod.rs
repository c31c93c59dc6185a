//! A group's collectives: numbering them, queueing them on their lanes, and routing frames to them.
//!
//! Each lane runs one call at a time, in alternate halves of its part of the room. No plan finishes before all
//! members have started it, so when call n + 2 starts here, everybody is done with call n, and its half is free
//! without any acknowledgement.

mod executor;
mod memory;
mod plans;
pub(crate) mod seals;
mod uneven;
mod upcall;

use std::collections::VecDeque;
use std::ops::Range;

use shoal_plan::{Call, Collective, Flow, Lane, Layout, Place, Rank, Space};

use self::executor::{Context, Early, Program, Spaces};
use self::memory::LaneMemory;
pub(crate) use self::memory::{LargeLanes, ROOM_BYTES};
use self::plans::Plans;
use self::seals::Seals;
use self::uneven::Uneven;
pub use self::upcall::{Operator, Upcall, UserFunction};
use crate::error::{Cause, Failure};
use crate::host::Host;
use crate::limits::REMEMBERED_EXCHANGE_RUNS;
use crate::roster::Roster;
use crate::signature::Signature;
use crate::{At, Fabric, Observation, Outcome, Request};

pub(crate) type OperatorOf<F> = Operator<<F as Fabric>::Operator, <F as Fabric>::Memory>;

/// A collective with its buffers, which must be as large as the call says.
pub struct Invocation<F: Fabric> {
    /// What to do.
    pub call: Call,
    /// The send buffer, if the call has one.
    pub input: Option<F::Memory>,
    /// The receive buffer, if the call has one.
    pub output: Option<F::Memory>,
    /// A reduction's operator, and the code by which members compare it.
    pub operator: Option<(OperatorOf<F>, u16)>,
}

impl<F: Fabric> Invocation<F> {
    pub(crate) fn barrier() -> Self {
        let call = Call::BARRIER;
        Self { call, input: None, output: None, operator: None }
    }

    fn at(&self, Place { space, offset }: Place) -> Option<At<'_, F::Memory>> {
        let buffer = if space == Space::Input { &self.input } else { &self.output };
        buffer.as_ref().map(|buffer| At(buffer, offset))
    }

    /// What the members compare, numbered 0.
    #[inline(always)]
    pub(crate) fn signature(&self) -> Signature {
        Signature::new(0, &self.call, self.operator.as_ref().map_or(0, |operator| operator.1))
    }
}

struct Pending<F: Fabric> {
    request: Request,
    signature: Signature,
    invocation: Invocation<F>,
    /// It keeps its place, and all behind it wait, until it is released.
    is_held: bool,
    guard: Guard<F::Memory>,
}

/// What keeps a call from passing on data that the program has changed since it started.
enum Guard<M> {
    /// Nothing does: the main thread is blocked in the call.
    Absent,
    /// It is held, and an earlier stage has yet to write its data.
    Due,
    /// It brings nothing, or runs on a copy.
    Needless,
    /// The seals of what it brings, and where that lies.
    Sealed(Place, Seals<M>),
}

impl<F: Fabric> Pending<F> {
    #[inline]
    fn seal(&mut self, host: &mut Host<F>, roster: &Roster) {
        let Guard::Due = self.guard else { return };
        let call = &self.invocation.call;
        let in_output = call.offset_in_output(roster.rank, roster.size());
        let start = in_output.map_or(Space::Input.at(0), |offset| Space::Output.at(offset));
        let bytes = call.contribution_bytes(roster.rank, roster.size());
        let Some(data) = self.invocation.at(start).filter(|_| bytes > 0) else {
            self.guard = Guard::Needless;
            return;
        };
        // A broadcast has an input only if an earlier stage has kept its data from the program until now.
        let is_broadcast = matches!(call.collective, Collective::Broadcast { .. });
        let withheld = self.invocation.at(Space::Input.at(0)).filter(|_| is_broadcast);
        // The root of a scatter in place may work on its own block meanwhile, since that is not sent.
        let keeps_block = call.in_place && matches!(call.collective, Collective::Scatter { .. });
        let gap = if keeps_block { call.block(roster.rank, roster.size()) } else { 0..0 };
        self.guard = Guard::Sealed(start, Seals::of(host, withheld.unwrap_or(data), bytes, gap));
        if let Some(withheld) = withheld {
            host.copy(withheld, data, bytes);
        }
    }

    /// Whether it has nothing to pass on that the program may have changed. It reads all that is sealed.
    fn is_sound(&self, fabric: &mut F) -> bool {
        match &self.guard {
            Guard::Absent => false,
            Guard::Due | Guard::Needless => true,
            Guard::Sealed(start, seals) => {
                self.invocation.at(*start).is_some_and(|data| seals.hold(fabric, data))
            }
        }
    }
}

/// Where the running call's program is.
#[derive(Clone, Copy)]
enum Current {
    Cached(usize),
    Uneven,
}

/// One lane's calls. The first of the queue is running if `current` is set.
struct Track<F: Fabric> {
    queue: VecDeque<Pending<F>>,
    current: Option<Current>,
    finished: usize,
    plans: Plans<F::Memory>,
    memory: LaneMemory<F::Memory>,
    uneven: Option<Box<Uneven<F>>>,
}

impl<F: Fabric> Default for Track<F> {
    fn default() -> Self {
        let (queue, plans, memory) = Default::default();
        Self { queue, current: None, finished: 0, plans, memory, uneven: None }
    }
}

impl<F: Fabric> Track<F> {
    /// Finds or makes the plan for the first call of the queue, and sets it to its first step.
    fn start(&mut self, host: &mut Host<F>, roster: &Roster) {
        let invocation @ Invocation { call, .. } = &self.queue[0].invocation;
        if let Collective::Uneven(_) = call.collective {
            self.uneven
                .get_or_insert_with(|| Box::new(Uneven::new(host, roster)))
                .start(host, roster, invocation);
            self.current = Some(Current::Uneven);
            return;
        }
        let index = self.plans.find(host, roster, call, self.queue[0].signature);
        self.plans[index].rewind();
        self.current = Some(Current::Cached(index));
    }

    /// Goes on from a program that has finished. False if its call has no other.
    fn proceed(&mut self, host: &mut Host<F>, roster: &Roster) -> Result<bool, Failure> {
        self.finished = self.finished.wrapping_add(1);
        match (self.current, &mut self.uneven) {
            (Some(Current::Uneven), Some(uneven)) => {
                uneven.proceed(host, roster, &self.queue[0].invocation.call)
            }
            _ => Ok(false),
        }
    }

    /// Gets the memory for a program that is about to run.
    #[inline(always)]
    fn prepare(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        room: &(F::Memory, u64),
        lane: Lane,
    ) -> Result<(), Failure> {
        let &Program { scratch_bytes, shared_bytes, .. } = self.program().expect("it has just been started");
        // An uneven call's preludes bring their own.
        if let Some(Current::Cached(_)) = self.current {
            self.memory.reserve_scratch(&mut host.fabric, scratch_bytes);
        }
        let mapped = self.memory.map_half(&mut host.fabric, room, lane, self.finished % 2, shared_bytes);
        mapped.map_err(|_| roster.blame(roster.rank, Cause::Exhausted))
    }

    /// The running call's program and memory.
    #[inline(always)]
    fn running(&mut self) -> Option<(&mut Program<F::Memory>, Spaces<'_, F>)> {
        let (current, pending) = (self.current?, self.queue.front()?);
        let Invocation { input, output, operator, .. } = &pending.invocation;
        let buffers = [input.as_ref(), output.as_ref(), self.memory.scratch()];
        let shared = self.memory.half(self.finished % 2)?;
        let mut sealed = match &pending.guard {
            Guard::Sealed(start, seals) => Some((*start, seals)),
            _ => None,
        };
        let (program, stage, [input, output, scratch]) = match current {
            Current::Cached(index) => (&mut self.plans[index], 0, buffers),
            Current::Uneven => {
                let uneven = self.uneven.as_mut()?;
                let (stage, (program, stocks)) = (uneven.stage as u64, uneven.running());
                sealed = sealed.filter(|_| stocks.is_none());
                (program, stage, stocks.map_or(buffers, |stocks| stocks.map(Some)))
            }
        };
        let spaces = Spaces {
            memory: [input, output, scratch, Some(&shared.memory)],
            sealed,
            stage,
            shared_offset: shared.offset,
            operator: operator.as_ref().map(|operator| &operator.0),
            signature: pending.signature,
            request: pending.request,
        };
        Some((program, spaces))
    }

    fn program(&self) -> Option<&Program<F::Memory>> {
        match self.current? {
            Current::Cached(index) => Some(&self.plans[index]),
            Current::Uneven => self.uneven.as_deref().map(Uneven::program),
        }
    }
}

pub(crate) struct Collectives<F: Fabric> {
    /// How many have been called here.
    pub calls: u64,
    /// The latest runs of their numbers that were exchanges. Those may end while another member is in some other call.
    exchanges: VecDeque<Range<u64>>,
    /// Its handle and key, which are unknown until the node's first member has said where it is.
    pub room: Option<(F::Memory, u64)>,
    tracks: [Track<F>; 2],
    /// Frames that came before their `Receive`. Plans bound them, and no peer is more than one call ahead.
    early: Vec<Early<F::Memory>>,
}

impl<F: Fabric> Collectives<F> {
    pub fn new() -> Self {
        Self {
            calls: 0,
            exchanges: VecDeque::new(),
            room: None,
            tracks: Default::default(),
            early: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.tracks.iter().all(|track| track.queue.is_empty())
    }

    /// Whether a plan has finished here, which shows that every member has the group.
    pub fn has_finished_any(&self) -> bool {
        self.tracks.iter().any(|track| track.finished > 0)
    }

    /// The pending calls. A running one looks its buffers up at each step, so they may be replaced.
    pub fn invocations(&mut self) -> impl Iterator<Item = (Request, &mut Invocation<F>)> {
        let calls = self.tracks.iter_mut().flat_map(|track| &mut track.queue);
        calls.map(|pending| (pending.request, &mut pending.invocation))
    }

    /// Whether those of the pending calls that `matter` will pass on only what they were given.
    pub fn are_sound(&self, fabric: &mut F, matter: impl Fn(Request) -> bool) -> bool {
        let calls = self.tracks.iter().flat_map(|track| &track.queue);
        calls.filter(|pending| matter(pending.request)).all(|pending| pending.is_sound(fabric))
    }

    pub fn forget_plans(&mut self) {
        for track in &mut self.tracks {
            track.plans.forget();
            track.uneven.iter_mut().for_each(|uneven| uneven.forget_plans());
        }
    }

    pub fn prefer(&mut self, algorithm: Option<String>) {
        for track in &mut self.tracks {
            track.plans.algorithm = Some(algorithm.clone());
        }
        self.forget_plans();
    }

    /// Gives back the memory of a group that will make no more calls.
    pub fn retire(&mut self) {
        *self = Self { calls: self.calls, exchanges: std::mem::take(&mut self.exchanges), ..Self::new() };
    }

    /// Gives an exchange its place in the order of calls.
    pub fn count_exchange(&mut self, roster: &Roster) -> Result<(), Failure> {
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
        self.early.iter().try_for_each(|early| self.compare(roster, early.from, early.signature))
    }

    /// This member's call in the same position as `theirs`, if it is remembered as an exchange.
    fn exchange_at(&self, theirs: Signature) -> Option<Signature> {
        let run = self.exchanges.get(self.exchanges.partition_point(|run| theirs.is_beyond(run.end - 1)))?;
        theirs.is_beyond(run.start - 1).then(|| Signature::exchange(theirs.number()))
    }

    pub fn enqueue(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        request: Request,
        signature: Signature,
        mut invocation: Invocation<F>,
        is_held: bool,
    ) -> Result<(), Failure> {
        let (call, mut guard) =
            (&mut invocation.call, if host.is_sealing { Guard::Due } else { Guard::Absent });
        if call.in_place
            && matches!(call.collective, Collective::Alltoall | Collective::Uneven(Flow::AllToAll))
        {
            // Blocks arrive in another order than they leave, so they would overwrite unsent ones.
            call.in_place = false;
            let (bytes, output) = (call.input_bytes(roster.rank, roster.size()), invocation.output.as_ref());
            let input = host.fabric.allocate(bytes);
            output.inspect(|output| host.copy(At(output, 0), At(&input, 0), bytes));
            (invocation.input, guard) = (Some(input), Guard::Needless);
        }
        let lane = call.lane(roster.size());
        let mut pending = Pending { request, signature, invocation, is_held, guard };
        if !is_held {
            pending.seal(host, roster);
        }
        self.tracks[lane as usize].queue.push_back(pending);
        self.early.iter().try_for_each(|early| self.compare(roster, early.from, early.signature))
    }

    /// Lets a held call run. Returns its lane, unless it has failed.
    pub fn release(&mut self, host: &mut Host<F>, roster: &Roster, request: Request) -> Option<Lane> {
        let (pending, lane) = self.find(request)?;
        pending.seal(host, roster);
        pending.is_held = false;
        Some(lane)
    }

    /// Says that a held call's data is there already.
    pub fn seal(&mut self, host: &mut Host<F>, roster: &Roster, request: Request) {
        if let Some((pending, _)) = self.find(request) {
            pending.seal(host, roster);
        }
    }

    fn find(&mut self, request: Request) -> Option<(&mut Pending<F>, Lane)> {
        self.tracks.iter_mut().zip([Lane::Small, Lane::Bulk]).find_map(|(track, lane)| {
            Some((track.queue.iter_mut().find(|pending| pending.request == request)?, lane))
        })
    }

    /// Holds a call of another member's against the one in the same position here, if that is pending or an exchange.
    pub fn compare(&self, roster: &Roster, other: Rank, theirs: Signature) -> Result<(), Failure> {
        let contradicting = self.tracks.iter().find_map(|track| {
            let index = track.queue.partition_point(|pending| theirs.is_beyond(pending.signature.number()));
            Some(track.queue.get(index)?.signature).filter(|ours| ours.contradicts(theirs))
        });
        contradicting.or_else(|| self.exchange_at(theirs)).map_or(Ok(()), |ours| {
            Err(roster.blame(other, Cause::Mismatch { culprits: theirs, witnesses: ours }))
        })
    }

    /// Runs a lane's calls as far as they go, for a bounded time. Returns whether anything moved.
    #[inline(always)]
    pub fn advance(&mut self, host: &mut Host<F>, roster: &mut Roster, lane: Lane) -> Result<bool, Failure> {
        let (track, mut moved) = (&mut self.tracks[lane as usize], false);
        while let (Some(room), Some(pending)) = (&self.room, track.queue.front()) {
            let request = pending.request;
            if track.current.is_none() {
                if pending.is_held {
                    break;
                }
                track.start(host, roster);
                track.prepare(host, roster, room, lane)?;
            }
            let (program, spaces) = track.running().expect("it has just been started");
            moved |= program.advance(&mut Context { host, roster, early: &mut self.early, spaces, lane })?;
            if !program.is_finished() {
                break;
            }
            moved = true;
            host.loans.settle(request);
            if lane == Lane::Bulk {
                host.release_payloads();
            }
            if track.proceed(host, roster)? {
                track.prepare(host, roster, room, lane)?;
            } else {
                if track.memory.is_large() {
                    host.large_lanes.note_use(roster.id, lane);
                    host.large_lanes.scratch_bytes += track.memory.count_scratch();
                }
                track.current = None;
                if let Some(Pending { guard: Guard::Sealed(_, seals), .. }) = track.queue.pop_front() {
                    host.recycle(seals.table);
                }
                host.requests.complete(request, Ok(Outcome::Done));
                host.observe(|fabric| Observation::Ended { request, at: fabric.now() });
            }
        }
        Ok(moved)
    }

    /// Takes a frame to its `Receive`, or keeps it until that is reached.
    pub fn deliver(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        (from, signature, tag): (Rank, Signature, u8),
        payload: At<F::Memory>,
        bytes: usize,
    ) -> Result<(), Failure> {
        for track in &mut self.tracks {
            if let Some((program, spaces)) = track.running()
                && spaces.signature == signature
                && let Some(to) = program.claim(from, tag, bytes)
            {
                let to = to.map_err(|cause| roster.blame(from, cause))?;
                spaces.store(host, payload, to, bytes, program.is_output_uncached);
                return Ok(());
            }
        }
        self.compare(roster, from, signature)?;
        self.early.push(Early { from, signature, tag, data: host.keep(payload, bytes) });
        Ok(())
    }

    /// Ends every pending call with an error, and lets go of its buffers. No other call will run, so the plans go too.
    pub fn fail(&mut self, host: &mut Host<F>, roster: &Roster, failure: Failure) {
        self.early.clear();
        host.release_payloads();
        for track in &mut self.tracks {
            // Its memory outlives the loans.
            let mut ended = std::mem::take(track);
            track.finished = ended.finished;
            for pending in ended.queue.drain(..) {
                let error =
                    roster.error(host, failure, &pending.signature.describe(host.job.describe_operator));
                host.loans.cancel(&mut host.fabric, pending.request);
                host.upcalls.retain(|upcall| upcall.request != pending.request);
                host.requests.complete(pending.request, Err(error));
            }
        }
    }

    pub fn running_on(&self, lane: Lane) -> Option<Request> {
        self.tracks[lane as usize].queue.front().map(|pending| pending.request)
    }

    /// The request, signature and arguments of the longest-standing call.
    pub fn oldest(&self) -> Option<(Request, Signature, &Call)> {
        let fronts = self.tracks.iter().filter_map(|track| track.queue.front());
        let oldest = fronts.min_by_key(|pending| pending.request.serial)?;
        Some((oldest.request, oldest.signature, &oldest.invocation.call))
    }

    /// Whether this is the request of the call that was made last, and that has not ended.
    pub fn is_latest(&self, request: Request) -> bool {
        let mut backs = self.tracks.iter().filter_map(|track| track.queue.back());
        backs.any(|it| it.request == request && it.signature.has_number(self.calls))
    }

    pub fn expects_network(&self) -> bool {
        self.tracks.iter().filter_map(Track::program).any(Program::expects_network)
    }

    /// `None` if no call is running on the lane.
    pub fn lane_needs_network(&self, lane: Lane) -> Option<bool> {
        self.tracks[lane as usize].program().map(Program::needs_network)
    }

    pub fn needs_network(&self) -> bool {
        self.tracks.iter().filter_map(Track::program).any(Program::needs_network)
    }

    /// Ranks of other nodes that this member's short call needs. If it has yet to enter one, they are those of its
    /// last, since models repeat a call.
    pub fn likely_partners(&self, layout: &Layout) -> impl Iterator<Item = Rank> {
        let track = &self.tracks[Lane::Small as usize];
        let program = track.program().or_else(|| track.plans.latest());
        program.map_or(&[][..], |program| program.partners(layout, false)).iter().copied()
    }

    /// Ranks of other nodes that the running calls, short or long, need at any point.
    pub fn all_partners(&self, layout: &Layout) -> impl Iterator<Item = Rank> {
        self.tracks.iter().filter_map(Track::program).flat_map(|it| it.partners(layout, true)).copied()
    }

    /// Names the members that the running calls are waiting for.
    pub fn awaited(&self, roster: &Roster, each: impl FnMut(Rank)) {
        self.name_peers(roster, true, each);
    }

    /// The same without those that they only wait to send to.
    pub fn sources(&self, roster: &Roster, each: impl FnMut(Rank)) {
        self.name_peers(roster, false, each);
    }

    fn name_peers(&self, roster: &Roster, with_receivers: bool, mut each: impl FnMut(Rank)) {
        if self.room.is_none() && !self.is_idle() {
            roster.neighbours().take(1).for_each(&mut each);
        }
        for program in self.tracks.iter().filter_map(Track::program) {
            program.awaited(roster, with_receivers, &mut each);
        }
    }
}
