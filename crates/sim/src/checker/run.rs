//! Runs every strand of every rank as far as it can go, and then judges what is left.

use std::collections::VecDeque;

use shoal_plan::limits::{MESSAGE_BYTES, SHARED_BYTES, STRANDS};
use shoal_plan::{Call, Collective, Layout, Place, Plan, Rank, Space, Step, Strand};

use super::loan::Loan;
use super::memory::{Memory, Refusal};
use super::order::{Clock, Counters, Started};
use super::post::{Message, Post, Route};
use super::symbol::{Algebra, Value};
use super::{Breach, Flaw, Proof, Rule, Site, overlap, require};

/// A strand under way.
struct Runner<'a> {
    rank: Rank,
    number: usize,
    strand: &'a Strand,
    /// The round after the one in `steps`.
    next_round: usize,
    steps: Vec<Step>,
    index: usize,
    clock: Clock,
}

impl Runner<'_> {
    /// The step to take next, if any is left.
    fn step(&mut self) -> Option<Step> {
        while self.index == self.steps.len() && self.next_round < self.strand.rounds() {
            self.strand.write_round(self.next_round, &mut self.steps);
            self.next_round += 1;
            self.index = 0;
        }
        self.steps.get(self.index).cloned()
    }

    fn site(&self) -> Option<Site> {
        let step = self.steps.get(self.index)?.clone();
        Some(Site { strand: self.number, round: self.next_round - 1, index: self.index, step })
    }
}

struct RankState {
    input: Memory,
    output: Memory,
    scratch: Memory,
    loan: Loan,
}

impl RankState {
    fn new(rank: Rank, size: usize, call: &Call, plan: &Plan, contribution: &Value) -> Self {
        let mut input = Memory::undefined(call.input_bytes(size));
        let mut output = Memory::undefined(call.output_bytes(rank, size));
        match call.collective {
            Collective::Barrier => {}
            Collective::Broadcast { root } if root != rank => {}
            Collective::Broadcast { .. } => output.preset(0, contribution),
            _ if !call.in_place => input.preset(0, contribution),
            Collective::Allgather => output.preset(rank * call.bytes, contribution),
            _ => output.preset(0, contribution),
        }
        Self { input, output, scratch: Memory::undefined(plan.scratch_bytes), loan: Loan::default() }
    }
}

struct NodeState {
    shared: Memory,
    counters: Counters,
}

pub struct Run<'a> {
    layout: &'a Layout,
    algebra: Algebra,
    runners: Vec<Runner<'a>>,
    ready: VecDeque<usize>,
    ranks: Vec<RankState>,
    nodes: Vec<NodeState>,
    post: Post,
    steps: usize,
}

impl<'a> Run<'a> {
    pub fn new(layout: &'a Layout, calls: &[Call], plans: &'a [Plan]) -> Result<Self, Box<Flaw>> {
        let size = layout.size();
        let node_state = |node| {
            let strands = layout.ranks_on(node).map(|rank| plans[rank].strands.len()).max().unwrap_or(0);
            let counters = Counters::new(layout.locals(node), strands);
            NodeState { shared: Memory::undefined(SHARED_BYTES), counters }
        };
        let mut run = Self {
            layout,
            algebra: Algebra::new(calls[0], size),
            runners: Vec::new(),
            ready: VecDeque::new(),
            ranks: Vec::new(),
            nodes: (0..layout.nodes()).map(node_state).collect(),
            post: Post::new(size),
            steps: 0,
        };
        for (rank, (call, plan)) in calls.iter().zip(plans).enumerate() {
            run.admit(rank, call, plan, &plans[0]).map_err(|breach| breach.at(rank, None))?;
        }
        Ok(run)
    }

    pub fn finish(mut self) -> Result<Proof, Box<Flaw>> {
        while let Some(runner) = self.ready.pop_front() {
            self.advance(runner)
                .map_err(|breach| breach.at(self.runners[runner].rank, self.runners[runner].site()))?;
        }
        self.check_that_all_ended()?;
        for rank in 0..self.layout.size() {
            self.check_outcome(rank).map_err(|breach| breach.at(rank, None))?;
        }
        Ok(Proof { steps: self.steps, ..self.post.close()? })
    }

    fn admit(&mut self, rank: Rank, call: &Call, plan: &'a Plan, first: &Plan) -> Result<(), Breach> {
        require!(plan.lane == first.lane, Malformed, "its lane is {:?}, unlike rank 0's", plan.lane);
        require!(plan.strands.len() <= STRANDS, Malformed, "it has {} strands", plan.strands.len());
        let size = self.layout.size();
        self.ranks.push(RankState::new(rank, size, call, plan, &self.algebra.contribution(rank)));
        let (counters, local) = (&self.nodes[self.layout.node_of(rank)].counters, self.layout.local_of(rank));
        let started = Started::only(rank, size);
        for (number, strand) in plan.strands.iter().enumerate() {
            let clock = counters.clock(number, local, started.clone());
            self.ready.push_back(self.runners.len());
            self.runners.push(Runner {
                rank,
                number,
                strand,
                next_round: 0,
                steps: Vec::new(),
                index: 0,
                clock,
            });
        }
        Ok(())
    }

    fn advance(&mut self, runner: usize) -> Result<(), Breach> {
        while let Some(step) = self.runners[runner].step() {
            if !self.take(runner, step)? {
                break;
            }
            let Runner { steps, index, .. } = &mut self.runners[runner];
            overlap::check(&steps[..=*index])?;
            *index += 1;
            self.steps += 1;
        }
        Ok(())
    }

    /// False if the step has to wait.
    fn take(&mut self, runner: usize, step: Step) -> Result<bool, Breach> {
        let Runner { rank, ref mut clock, .. } = self.runners[runner];
        let counters = &mut self.nodes[self.layout.node_of(rank)].counters;
        match step {
            Step::Copy { from, to, count, bytes } => {
                for row in 0..count {
                    let value = self.read(runner, from.row(row), bytes)?;
                    self.write(runner, to.row(row), &value)?;
                }
            }
            Step::Combine { left, right, to, bytes } => self.fold(runner, [left, right], to, bytes)?,
            Step::Fold { from, count, to, bytes } => {
                self.fold(runner, (0..count).map(|row| from.row(row)), to, bytes)?
            }
            Step::Signal { mark } => counters.signal(clock, mark, |waiter| self.ready.push_back(waiter))?,
            Step::Await { locals, strand, mark } => {
                return counters.acquire(clock, runner, (&locals, strand, mark));
            }
            // It may be honoured, so it must not deadlock, and it may be passed, so it must order nothing.
            Step::Pace { local, strand, mark } => {
                return counters.acquire(&mut clock.clone(), runner, (&(local..local + 1), strand, mark));
            }
            Step::Lend { from, bytes } => self.ranks[rank].loan.lend(from, bytes, clock)?,
            Step::Fetch { local, offset, to, bytes } => self.fetch(runner, (local, offset), to, bytes)?,
            Step::Send { to, tag, from, bytes } => {
                self.send(runner, Route { from: rank, to, tag }, from, bytes)?
            }
            Step::Receive { from, tag, to, bytes } => {
                return self.receive(runner, Route { from, to: rank, tag }, to, bytes);
            }
        }
        Ok(true)
    }

    fn fold(
        &mut self,
        runner: usize,
        rows: impl IntoIterator<Item = Place>,
        to: Place,
        bytes: usize,
    ) -> Result<(), Breach> {
        let rows =
            rows.into_iter().map(|row| self.read(runner, row, bytes)).collect::<Result<Vec<_>, _>>()?;
        require!(!rows.is_empty(), Malformed, "a fold of no rows has no value");
        let value = self.algebra.fold(&rows)?;
        self.write(runner, to, &value)
    }

    fn fetch(
        &mut self,
        runner: usize,
        (local, offset): (usize, usize),
        to: Place,
        bytes: usize,
    ) -> Result<(), Breach> {
        let Runner { rank, ref clock, .. } = self.runners[runner];
        let lender =
            self.layout.ranks_on(self.layout.node_of(rank)).nth(local).filter(|&other| other != rank);
        let lender =
            lender.ok_or_else(|| Breach(Rule::Malformed, "the node has no such other rank".to_owned()))?;
        let from = self.ranks[lender].loan.fetch(offset, bytes, clock)?;
        let value = self.read_from(runner, lender, from, bytes)?;
        self.write(runner, to, &value)
    }

    fn send(&mut self, runner: usize, route: Route, from: Place, bytes: usize) -> Result<(), Breach> {
        self.check_route(route)?;
        require!(bytes <= MESSAGE_BYTES, Malformed, "a message holds at most {MESSAGE_BYTES} bytes");
        let value = self.read(runner, from, bytes)?;
        let sender = &self.runners[runner];
        let sent_at = sender.site().expect("the strand is at a send");
        let message = Message { value, started: sender.clock.past.started.clone(), sent_at };
        self.ready.extend(self.post.send(route, runner, message)?);
        Ok(())
    }

    fn receive(&mut self, runner: usize, route: Route, to: Place, bytes: usize) -> Result<bool, Breach> {
        self.check_route(route)?;
        let Some(message) = self.post.receive(route, runner, bytes)? else { return Ok(false) };
        self.runners[runner].clock.past.started.learn(&message.started);
        self.write(runner, to, &message.value)?;
        Ok(true)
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

    fn read(&mut self, runner: usize, place: Place, bytes: usize) -> Result<Value, Breach> {
        self.read_from(runner, self.runners[runner].rank, place, bytes)
    }

    fn read_from(&mut self, runner: usize, owner: Rank, place: Place, bytes: usize) -> Result<Value, Breach> {
        let (memory, clock) = self.memory(runner, owner, place.space);
        match place.space {
            Space::Input => memory.peek(place.offset, bytes),
            _ => memory.read(place.offset, bytes, clock),
        }
        .map_err(|refusal| self.explain(refusal, self.runners[runner].rank, place.space))
    }

    fn write(&mut self, runner: usize, place: Place, value: &Value) -> Result<(), Breach> {
        let rank = self.runners[runner].rank;
        require!(place.space != Space::Input || value.bytes() == 0, OutOfBounds, "it writes to the input");
        let locals = self.layout.locals(self.layout.node_of(rank));
        require!(!overlap::covers_a_counter(place, value.bytes(), locals), Counter, "it writes on a counter");
        let (memory, clock) = self.memory(runner, rank, place.space);
        memory.write(place.offset, value, clock).map_err(|refusal| self.explain(refusal, rank, place.space))
    }

    fn memory(&mut self, runner: usize, rank: Rank, space: Space) -> (&mut Memory, &Clock) {
        let clock = &self.runners[runner].clock;
        let memory = match space {
            Space::Input => &mut self.ranks[rank].input,
            Space::Output => &mut self.ranks[rank].output,
            Space::Scratch => &mut self.ranks[rank].scratch,
            Space::Shared => &mut self.nodes[self.layout.node_of(rank)].shared,
        };
        (memory, clock)
    }

    fn explain(&self, refusal: Refusal, rank: Rank, space: Space) -> Breach {
        match refusal {
            Refusal::OutOfBounds { size_bytes } => {
                Breach(Rule::OutOfBounds, format!("{space:?} has {size_bytes} bytes"))
            }
            Refusal::Undefined { offset } => {
                Breach(Rule::Undefined, format!("nothing is sure to have written byte {offset} of {space:?}"))
            }
            Refusal::Race { offset, other } => {
                let node = self.layout.node_of(rank);
                let (counter, locals) = (other.counter as usize, self.layout.locals(node));
                let (strand, rank) = (counter / locals, self.layout.rank_at(node, counter % locals));
                Breach(
                    Rule::Race,
                    format!("strand {strand} of rank {rank} may still be using byte {offset} of {space:?}"),
                )
            }
        }
    }

    fn check_that_all_ended(&self) -> Result<(), Box<Flaw>> {
        const SHOWN: usize = 12;
        let mut stuck = self.runners.iter().filter_map(|runner| Some((runner.rank, runner.site()?)));
        let Some((rank, site)) = stuck.next() else { return Ok(()) };
        let others = stuck.take(SHOWN).map(|(rank, site)| format!("\n  so does rank {rank} at {site:?}"));
        Err(Breach(Rule::Deadlock, format!("it waits for ever{}", others.collect::<String>()))
            .at(rank, Some(site)))
    }

    fn check_outcome(&mut self, rank: Rank) -> Result<(), Breach> {
        let output = self.ranks[rank]
            .output
            .contents()
            .map_err(|refusal| self.explain(refusal, rank, Space::Output))?;
        self.algebra.verify(rank, &output)?;
        let mut started = Started::only(rank, self.layout.size());
        let first = self.runners.partition_point(|runner| runner.rank < rank);
        let clocks =
            self.runners[first..].iter().take_while(|runner| runner.rank == rank).map(|runner| &runner.clock);
        self.ranks[rank].loan.settle(clocks.clone())?;
        clocks.for_each(|clock| started.learn(&clock.past.started));
        match started.missing() {
            Some(other) => {
                Err(Breach(Rule::EarlyFinish, format!("it can finish before rank {other} has started")))
            }
            None => Ok(()),
        }
    }
}
