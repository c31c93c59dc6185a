//! Runs the strands of one node as far as they can go, and judges what they leave.

use std::collections::{BTreeMap, VecDeque};

use shoal_plan::limits::{MESSAGE_BYTES, SHARED_BYTES, STAMP_BYTES};
use shoal_plan::{BufferOffset, Call, Layout, Node, Plan, Rank, Rows, Space, Step, Strand};

use super::algebra::Algebra;
use super::extent::Extent;
use super::meaning::Meaning;
use super::memory::{Memory, Refusal};
use super::order::{Clock, Counters};
use super::output::Output;
use super::post::{Message, Post, Route};
use super::single_copy::ExposedBuffer;
use super::started::Started;
use super::symbol::Value;
use super::{Breach, Flaw, Rule, Site, overlap, require, vector};

/// A strand under way.
struct Runner<'a> {
    rank: Rank,
    local: usize,
    number: usize,
    strand: &'a Strand,
    /// The round after the one in `steps`.
    next_round: usize,
    steps: Vec<Step>,
    index: usize,
    clock: Clock,
    /// The strand's receives that have not had their messages, oldest first.
    posted: VecDeque<Posted>,
    /// At an `AwaitReceive`: how many of its messages have come.
    arrived: usize,
    /// The sources of the sends in place that have not been released, oldest first, and what was sent.
    held: VecDeque<(BufferOffset, Value)>,
}

#[derive(Clone, Copy)]
struct Posted {
    route: Route,
    to: BufferOffset,
    bytes: usize,
    /// Whether all earlier uses of its buffer are known to have ended before it was posted.
    is_checked: bool,
}

impl Runner<'_> {
    /// The step to take next, if any is left.
    fn step(&mut self) -> Option<Step> {
        while self.index == self.steps.len() && self.next_round < self.strand.rounds() {
            self.strand.write_round(self.next_round, &mut self.steps);
            self.next_round += 1;
            self.index = 0;
        }
        if self.index == self.steps.len() {
            // A round may be thousands of steps, on each of thousands of ranks.
            (self.steps, self.index) = (Vec::new(), 0);
        }
        self.steps.get(self.index).cloned()
    }

    fn site(&self) -> Option<Site> {
        let step = self.steps.get(self.index)?.clone();
        Some(Site { strand: self.number, round: self.next_round - 1, index: self.index, step })
    }
}

fn buffer_key(local: usize, BufferOffset { space, offset }: BufferOffset) -> (usize, usize, usize) {
    (space as usize, if space == Space::Shared { 0 } else { local }, offset)
}

struct RankState<'a> {
    rank: Rank,
    input_bytes: usize,
    /// What the rank's plan claims of shared space. The engine maps no more.
    shared_bytes: usize,
    staging_bytes: usize,
    output: Output<'a>,
    scratch: Memory,
    exposed_buffer: ExposedBuffer,
}

pub struct NodeRun<'a> {
    layout: &'a Layout,
    meaning: &'a Meaning<'a>,
    node: Node,
    algebra: Algebra<'a>,
    runners: Vec<Runner<'a>>,
    ready: VecDeque<usize>,
    ranks: Vec<RankState<'a>>,
    shared: Memory,
    /// The buffers of all posted receives, which no step may touch. The key is the space, its owner unless it is shared, and the
    /// offset. The value is the end.
    posted_buffers: BTreeMap<(usize, usize, usize), usize>,
    pub counters: Counters,
    pub post: Post,
    pub steps: usize,
}

impl<'a> NodeRun<'a> {
    pub fn new(
        meaning: &'a Meaning<'a>,
        node: Node,
        calls: &[Call],
        plan_of: impl Fn(Rank) -> &'a Plan,
        recall: usize,
    ) -> Self {
        let layout = meaning.layout;
        let strands = layout.ranks_on(node).map(|rank| plan_of(rank).strands.len()).max().unwrap_or(0);
        let counters = Counters::new(
            layout.first_sorted_rank(node)..layout.first_sorted_rank(node + 1),
            strands,
            recall,
        );
        let (mut runners, mut ranks) = (Vec::new(), Vec::new());
        for (local, rank) in layout.ranks_on(node).enumerate() {
            ranks.push(RankState {
                rank,
                input_bytes: calls[rank].input_bytes(rank, layout.size()),
                shared_bytes: plan_of(rank).shared_bytes,
                staging_bytes: plan_of(rank).staging_bytes,
                output: Output::new(meaning, rank, &calls[rank]),
                scratch: Memory::undefined(plan_of(rank).scratch_bytes),
                exposed_buffer: ExposedBuffer::default(),
            });
            for (number, strand) in plan_of(rank).strands.iter().enumerate() {
                let (steps, clock) = (Vec::new(), counters.clock(number, local));
                runners.push(Runner {
                    rank,
                    local,
                    number,
                    strand,
                    next_round: 0,
                    steps,
                    index: 0,
                    clock,
                    posted: VecDeque::new(),
                    arrived: 0,
                    held: VecDeque::new(),
                });
            }
        }
        Self {
            layout,
            meaning,
            node,
            algebra: meaning.algebra(),
            ready: (0..runners.len()).collect(),
            runners,
            ranks,
            shared: Memory::undefined(SHARED_BYTES),
            posted_buffers: BTreeMap::new(),
            counters,
            post: Post::default(),
            steps: 0,
        }
    }

    /// Takes in the messages that have come, and goes on until every strand has ended or waits for more.
    pub fn run(&mut self) -> Result<(), Box<Flaw>> {
        self.post.sort(|runner| self.ready.push_back(runner));
        while let Some(runner) = self.ready.pop_front() {
            self.advance(runner)
                .map_err(|breach| breach.at(self.runners[runner].rank, self.runners[runner].site()))?;
        }
        Ok(())
    }

    /// Where strands wait.
    pub fn unfinished(&self) -> impl Iterator<Item = (Rank, Site)> {
        self.runners.iter().filter_map(|runner| Some((runner.rank, runner.site()?)))
    }

    /// Checks each rank's result, once all strands have ended.
    pub fn judge(&mut self) -> Result<(), Box<Flaw>> {
        (0..self.ranks.len()).try_for_each(|local| {
            self.check_outcome(local).map_err(|breach| breach.at(self.ranks[local].rank, None))
        })
    }

    fn advance(&mut self, runner: usize) -> Result<(), Breach> {
        while let Some(step) = self.runners[runner].step() {
            if matches!(step, Step::Await { .. }) {
                self.check_posted(runner)?;
            }
            if !self.take(runner, step)? {
                return Ok(());
            }
            let Runner { steps, index, .. } = &mut self.runners[runner];
            overlap::check(&steps[*index])?;
            *index += 1;
            self.steps += 1;
        }
        self.release(runner, 0)?;
        self.require_all_awaited(runner)
    }

    fn require_all_awaited(&mut self, runner: usize) -> Result<(), Breach> {
        let runner = &mut self.runners[runner];
        require!(
            runner.posted.is_empty() || runner.step().is_some(),
            Unpaired,
            "a strand ends with a receive that it has not awaited"
        );
        Ok(())
    }

    /// A source may be read again until it is released.
    fn release(&mut self, runner: usize, kept: usize) -> Result<(), Breach> {
        while self.runners[runner].held.len() > kept {
            let (from, sent) = self.runners[runner].held.pop_front().expect("there are some");
            let value = self.read(runner, from.every(0), 1, sent.bytes())?;
            require!(value == sent, Race, "a source has changed before its release");
        }
        Ok(())
    }

    /// Takes a step. False if the step has to wait.
    fn take(&mut self, runner: usize, step: Step) -> Result<bool, Breach> {
        let Runner { rank, local, ref mut clock, .. } = self.runners[runner];
        match step {
            Step::Copy { from, to, count, bytes } => {
                let value = self.read(runner, from, count, bytes)?;
                self.write_rows(runner, to, Extent::rows(to, count, bytes), value)?;
            }
            Step::Combine { left, right, to, bytes } => {
                let mut rows = self.read(runner, left.every(0), 1, bytes)?;
                rows.append(&self.read(runner, right.every(0), 1, bytes)?, 0..bytes);
                let value = self.algebra.fold(&rows, 0..2, bytes)?;
                self.write(runner, to, value)?;
            }
            Step::Fold { from, count, to, bytes } => {
                require!(count > 0, Malformed, "a fold of no rows has no value");
                let rows = self.read(runner, from, count, bytes)?;
                let value = self.algebra.fold(&rows, 0..count, bytes)?;
                self.write(runner, to, value)?;
            }
            Step::Signal { mark } => {
                self.counters.signal(clock, mark, |waiter| self.ready.push_back(waiter))?
            }
            Step::Await { locals, strand, mark } => {
                return self.counters.acquire(clock, runner, (&locals, strand, mark));
            }
            // A `Pace` may be honoured, so it must not deadlock, and it may be passed, so it must order nothing.
            Step::Pace { local, strand, mark, .. } => {
                return self.counters.wait(runner, (&(local..local + 1), strand, mark));
            }
            Step::Milestone { .. } => {}
            Step::Stamp { to, digest } => self.write(runner, to, vector::stamp(digest))?,
            Step::Verify { at, digest, .. } => {
                let stamp = self.read(runner, at.every(0), 1, STAMP_BYTES)?;
                require!(stamp == vector::stamp(digest), Unpaired, "it finds another stamp");
            }
            Step::AddStamps { rows, count } => {
                let stamps = self.read(runner, rows, count, STAMP_BYTES)?;
                self.write(runner, rows.first, vector::sum_of_stamps(&stamps)?)?
            }
            Step::VerifyBalance { at } => {
                let stamp = self.read(runner, at.every(0), 1, STAMP_BYTES)?;
                require!(stamp == vector::stamp(0), Unpaired, "the balance is not zero");
            }
            Step::Expose { from, bytes } => self.ranks[local].exposed_buffer.expose(from, bytes, clock)?,
            Step::Fetch { local, offset, to, bytes } => self.fetch(runner, (local, offset), to, bytes)?,
            Step::Send { to, tag, from, bytes } => {
                self.send(runner, Route { from: rank, to, tag }, from, bytes)?
            }
            Step::PostReceive { from, tag, to, bytes } => self.post_receive(
                runner,
                Posted { route: Route { from, to: rank, tag }, to, bytes, is_checked: false },
            )?,
            Step::Release { kept } => {
                require!(
                    self.runners[runner].strand.sends_in_place,
                    Malformed,
                    "the strand holds no sources"
                );
                self.release(runner, kept)?
            }
            Step::AwaitReceive { count } => return self.await_receives(runner, count),
        }
        Ok(true)
    }

    fn fetch(
        &mut self,
        runner: usize,
        (exposer, offset): (usize, usize),
        to: BufferOffset,
        bytes: usize,
    ) -> Result<(), Breach> {
        let Runner { local, ref clock, .. } = self.runners[runner];
        require!(
            exposer != local && exposer < self.ranks.len(),
            Malformed,
            "the node has no such other rank"
        );
        let from = self.ranks[exposer].exposed_buffer.fetch(offset, bytes, clock)?;
        let value = self.read_from(runner, exposer, from.space, Extent::run(from.offset, bytes))?;
        self.write(runner, to, value)
    }

    fn send(&mut self, runner: usize, route: Route, from: BufferOffset, bytes: usize) -> Result<(), Breach> {
        self.check_route(route)?;
        require!(bytes <= MESSAGE_BYTES, Malformed, "a message holds at most {MESSAGE_BYTES} bytes");
        let value = self.read(runner, from.every(0), 1, bytes)?;
        let sender = &mut self.runners[runner];
        if sender.strand.sends_in_place {
            sender.held.push_back((from, value.clone()));
        }
        let sent_at = sender.site().expect("the strand is at a send");
        let mut started = sender.clock.started().clone();
        started.add(self.layout.first_sorted_rank(self.node) + sender.local);
        self.post.send(runner, Message { route, value, started, sent_at })
    }

    fn post_receive(&mut self, runner: usize, posted: Posted) -> Result<(), Breach> {
        let (Posted { route, to, bytes, .. }, local) = (posted, self.runners[runner].local);
        self.check_route(route)?;
        if bytes > 0 {
            self.require_unposted(local, to.space, Extent::run(to.offset, bytes))?;
            self.posted_buffers.insert(buffer_key(local, to), to.offset + bytes);
        }
        self.runners[runner].posted.push_back(posted);
        let Runner { number, strand, .. } = self.runners[runner];
        let Some(awaiter) = strand.awaiter.map(|awaiter| runner - number + awaiter) else { return Ok(()) };
        let is_sibling = awaiter != runner && self.runners.get(awaiter).is_some_and(|it| it.local == local);
        require!(is_sibling, Malformed, "the rank has no such other strand");
        self.check_posted(runner)?;
        let handed = std::mem::take(&mut self.runners[runner].posted);
        self.runners[awaiter].posted.extend(handed);
        self.require_all_awaited(awaiter)
    }

    fn await_receives(&mut self, runner: usize, count: usize) -> Result<bool, Breach> {
        while self.runners[runner].arrived < count {
            let Runner { local, posted, arrived, clock, .. } = &mut self.runners[runner];
            require!(!posted.is_empty(), Malformed, "it awaits more receives than are posted");
            let Posted { route, to, bytes, .. } = posted[0];
            let Some(message) = self.post.receive(route, runner, bytes)? else { return Ok(false) };
            posted.pop_front();
            *arrived += 1;
            if bytes > 0 {
                self.posted_buffers.remove(&buffer_key(*local, to));
            }
            self.counters.hear(clock, &message.started);
            self.write(runner, to, message.value)?;
        }
        self.runners[runner].arrived = 0;
        Ok(true)
    }

    /// A message may land as soon as its receive is posted, so an `Await` after that must not be what frees its buffer.
    fn check_posted(&mut self, runner: usize) -> Result<(), Breach> {
        for index in 0..self.runners[runner].posted.len() {
            let Runner { local, posted, clock, .. } = &mut self.runners[runner];
            let Posted { to, bytes, ref mut is_checked, .. } = posted[index];
            let range = to.offset..to.offset + bytes;
            match to.space {
                _ if std::mem::replace(is_checked, true) || bytes == 0 => Ok(()),
                Space::Input => Ok(()), // The write itself is refused.
                Space::Output => self.ranks[*local].output.check_free(range, clock),
                Space::Scratch => self.ranks[*local].scratch.check_free(range, clock),
                Space::Shared => self.shared.check_free(range, clock),
            }
            .map_err(|refusal| self.explain(refusal, to.space))?;
        }
        Ok(())
    }

    fn require_unposted(&self, owner: usize, space: Space, extent: Extent) -> Result<(), Breach> {
        if extent.is_empty() {
            return Ok(());
        }
        let span = extent.span();
        let before_end = buffer_key(owner, space.at(0))..buffer_key(owner, space.at(span.end));
        let mut near = self.posted_buffers.range(before_end).rev().take_while(|(_, end)| **end > span.start);
        let clash = near.any(|(&(_, _, start), &end)| extent.touches(&(start..end)));
        require!(!clash, Race, "a posted receive may write that part of {space:?} at any time");
        Ok(())
    }

    fn check_route(&self, Route { from, to, .. }: Route) -> Result<(), Breach> {
        require!(from.max(to) < self.layout.size(), Malformed, "there is no such rank");
        require!(
            self.layout.node_of(from) != self.layout.node_of(to),
            Malformed,
            "the peer is on the same node"
        );
        Ok(())
    }

    /// The rows, end to end.
    fn read(&mut self, runner: usize, from: Rows, count: usize, bytes: usize) -> Result<Value, Breach> {
        self.read_from(runner, self.runners[runner].local, from.first.space, Extent::rows(from, count, bytes))
    }

    fn read_from(
        &mut self,
        runner: usize,
        owner: usize,
        space: Space,
        extent: Extent,
    ) -> Result<Value, Breach> {
        self.require_unposted(owner, space, extent)?;
        let (owner, clock) = (&mut self.ranks[owner], &self.runners[runner].clock);
        match space {
            _ if extent.is_empty() => Ok(Value::default()),
            // Nothing writes the input, so it needs no record.
            Space::Input => {
                extent.bound(owner.input_bytes).map(|()| self.meaning.contribution(owner.rank, extent))
            }
            Space::Output => owner.output.read(extent, clock),
            Space::Scratch => owner.scratch.read(extent, clock),
            Space::Shared => extent.bound(owner.shared_bytes).and_then(|()| self.shared.read(extent, clock)),
        }
        .map_err(|refusal| self.explain(refusal, space))
    }

    fn write(&mut self, runner: usize, to: BufferOffset, value: Value) -> Result<(), Breach> {
        self.write_rows(runner, to.every(0), Extent::run(to.offset, value.bytes()), value)
    }

    fn write_rows(&mut self, runner: usize, to: Rows, extent: Extent, value: Value) -> Result<(), Breach> {
        let (Runner { local, clock, .. }, space) = (&self.runners[runner], to.first.space);
        self.require_unposted(*local, space, extent)?;
        match space {
            _ if extent.is_empty() => Ok(()),
            Space::Input => return Err(Breach(Rule::OutOfBounds, "it writes to the input".into())),
            Space::Output => self.ranks[*local].output.write(extent, value, clock),
            Space::Scratch => self.ranks[*local].scratch.write(extent, value, clock),
            Space::Shared => {
                let covers = extent.ranges().any(|row| overlap::covers_a_counter(row, self.ranks.len()));
                require!(!covers, Counter, "it writes on a counter");
                let claimed_bytes = self.ranks[*local].shared_bytes;
                extent.bound(claimed_bytes).and_then(|()| self.shared.write(extent, value, clock))
            }
        }
        .map_err(|refusal| self.explain(refusal, space))
    }

    fn explain(&self, refusal: Refusal, space: Space) -> Breach {
        match refusal {
            Refusal::OutOfBounds { size_bytes } => {
                Breach(Rule::OutOfBounds, format!("{space:?} has {size_bytes} bytes"))
            }
            Refusal::Undefined { offset } => {
                Breach(Rule::Undefined, format!("nothing is sure to have written byte {offset} of {space:?}"))
            }
            Refusal::WrittenTwice { offset } => {
                Breach(Rule::Overlap, format!("byte {offset} of the result is written twice"))
            }
            Refusal::Race { offset, other } => {
                let (counter, locals) = (other.counter as usize, self.ranks.len());
                let (strand, rank) = (counter / locals, self.layout.rank_at(self.node, counter % locals));
                Breach(
                    Rule::Race,
                    format!("strand {strand} of rank {rank} may still be using byte {offset} of {space:?}"),
                )
            }
        }
    }

    fn check_outcome(&mut self, local: usize) -> Result<(), Breach> {
        let RankState { rank, ref output, ref exposed_buffer, .. } = self.ranks[local];
        require!(
            self.ranks[local].staging_bytes == self.ranks[0].staging_bytes,
            Malformed,
            "its node's ranks differ in their staging"
        );
        output.check_coverage().map_err(|refusal| self.explain(refusal, Space::Output))?;
        for (offset, value) in output.unverified() {
            self.meaning.verify(rank, offset, value, &mut self.algebra)?;
        }
        let first = self.runners.partition_point(|runner| runner.rank < rank);
        let clocks =
            self.runners[first..].iter().take_while(|runner| runner.rank == rank).map(|runner| &runner.clock);
        exposed_buffer.settle(clocks.clone())?;
        let mut started = Started::default();
        clocks.for_each(|clock| started.learn(clock.started()));
        started.add(self.layout.first_sorted_rank(self.node) + local);
        let sorted_rank = started.first_missing();
        require!(
            sorted_rank == self.layout.size(),
            EarlyFinish,
            "it can finish before rank {} has started",
            self.layout.rank_at_sorted(sorted_rank)
        );
        Ok(())
    }
}
