//! Running a vector collective (alltoallv, gatherv or scatterv), whose plan depends on the counts of the node's other
//! ranks. It goes in stages, each a plan that is run like a call of its own, in the next half of the lane's shared
//! memory. All but the last are *preludes*: collectives of the node alone.

use std::sync::Arc;

use shoal_plan::{Call, Collective, CountExchange, Discord, Layout, Plan, Summary};
use shoal_wire::{At, Cause, Fabric, Failure};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::Invocation;
use super::executor::RunningPlan;
use crate::base::limits::{LEAST_VECTOR_PLANS, VECTOR_PLAN_BYTES, VECTOR_TABLE_BYTES, vector_plans};
use crate::worker::{PeerTable, Worker};

/// What a kept plan holds for each count, about: the count itself, and where its block lies.
const WORDS_PER_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// Each rank says which of the kept plans were made for the counts that it has now. If all name one, it serves.
    /// On a single node, their summaries may be enough to make a plan.
    Poll,
    /// Each rank gets a slice of everybody's entries to add up.
    Deal,
    /// Each rank gets its sums back, or with no deal before, everybody's listings.
    Return,
    Exchange,
}

/// What a rank says in the [poll](Stage::Poll).
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Vote {
    /// A bit for each kept plan.
    ballot: u64,
    /// How many of its blocks are not empty.
    filled_blocks: u64,
    summary: Summary,
}

/// Memory that is replaced when it is too small.
struct Stock<M>(M, usize);

impl<M> Stock<M> {
    fn ensure<F: Fabric<Region = M>>(&mut self, fabric: &mut F, bytes: usize) {
        if bytes > self.1 {
            *self = Self(fabric.allocate(bytes), bytes);
        }
    }
}

/// The failure of a call whose [balance](shoal_plan::Step::VerifyBalance) is not zero.
#[cold]
pub(super) fn blame_for_balance(peer_table: &PeerTable, balance: u64) -> Failure {
    let layout = peer_table.layout();
    match shoal_plan::unpaired_run(layout.nodes(), balance) {
        Some((from, to)) => {
            let receiver = Some(peer_table.group.process(layout.rank_at(to, 0)));
            peer_table.blame(layout.rank_at(from, 0), Cause::Unbalanced { receiver })
        }
        None => peer_table.blame(peer_table.rank, Cause::Unbalanced { receiver: None }),
    }
}

/// A lane's vector collectives.
pub(super) struct VectorColl<F: Fabric> {
    pub stage: Stage,
    /// This node, as if it were a communicator.
    node: Arc<Layout>,
    /// The preludes' plans. They are few: a poll, two for each flow and the node's part in it, and one for each length of listing.
    preludes: Vec<(Call, RunningPlan<F::Region>)>,
    /// The preludes' input, output and scratch.
    stocks: [Stock<F::Region>; 3],
    /// The kept plans. The node's ranks replace these in step, so the plans in one position belong together.
    kept: Vec<Option<RunningPlan<F::Region>>>,
    /// The call and the `may_expose` that each kept plan was made for, unless it has been forgotten.
    calls: Vec<Option<(Call, bool)>>,
    /// Whether the running call's input is fit to be exposed.
    may_expose: bool,
    /// Whether the node's ranks list their entries.
    has_listings: bool,
    /// Whether the votes have summaries.
    has_summaries: bool,
    oldest: usize,
    /// Whether a plan has been made since they were last trimmed.
    has_new_plan: bool,
    /// The index of the running plan, in `preludes` or `kept`.
    current: usize,
}

impl<F: Fabric> VectorColl<F> {
    pub fn new(worker: &mut Worker<F>, peer_table: &PeerTable) -> Self {
        Self {
            stage: Stage::Poll,
            node: Arc::new(Layout::block(&[peer_table.neighbours().len()])),
            preludes: Vec::new(),
            stocks: [(); 3].map(|()| Stock(worker.fabric.allocate(size_of::<u64>()), size_of::<u64>())),
            kept: (0..vector_plans(peer_table.size())).map(|_| None).collect(),
            calls: vec![None; vector_plans(peer_table.size())],
            may_expose: false,
            has_listings: false,
            has_summaries: false,
            oldest: 0,
            has_new_plan: false,
            current: 0,
        }
    }

    pub fn forget_plans(&mut self) {
        self.calls.fill(None);
    }

    pub fn running_plan(&self) -> &RunningPlan<F::Region> {
        match self.stage {
            Stage::Exchange => self.kept[self.current].as_ref().expect("it has been planned"),
            _ => &self.preludes[self.current].1,
        }
    }

    /// The running plan, and its input, output and scratch unless they are the caller's.
    pub fn running(&mut self) -> (&mut RunningPlan<F::Region>, Option<[&F::Region; 3]>) {
        match self.stage {
            Stage::Exchange => (self.kept[self.current].as_mut().expect("it has been planned"), None),
            _ => (&mut self.preludes[self.current].1, Some(self.stocks.each_ref().map(|stock| &stock.0))),
        }
    }

    pub fn start(&mut self, worker: &mut Worker<F>, peer_table: &PeerTable, invocation: &Invocation<F>) {
        let Invocation { call, input, output, .. } = invocation;
        // Only a reader's output matters, but this rank's is likely to be like it.
        self.may_expose = worker.config.machine.fetch_bytes_per_ms > 0
            && !input.iter().chain(output).any(|buffer| worker.fabric.is_scattered(buffer));
        let fits = |kept: &Option<(Call, bool)>| {
            kept.as_ref().is_some_and(|(other, may_expose)| (other, *may_expose) == (call, self.may_expose))
        };
        let ballot = self.calls.iter().rev().fold(0, |ballot, kept| ballot << 1 | u64::from(fits(kept)));
        let summary =
            CountExchange::new(peer_table.layout(), call, peer_table.rank, &worker.config.machine).summary();
        self.has_summaries = summary.is_some();
        let filled_blocks = call.counts.filled_blocks() as u64;
        let vote = Vote { ballot, filled_blocks, summary: summary.unwrap_or_default() };
        self.run_prelude(worker, peer_table, Stage::Poll, vote.as_bytes());
    }

    /// Starts the stage after the one that has finished. False if that was the last.
    pub fn proceed(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        call: &Call,
    ) -> Result<bool, Failure> {
        let machine = worker.config.machine;
        let count_exchange = || CountExchange::new(peer_table.layout(), call, peer_table.rank, &machine);
        match self.stage {
            Stage::Poll => {
                let votes: Vec<Vote> = self.answer(worker);
                if let ballots @ 1.. = votes.iter().fold(u64::MAX, |all, vote| all & vote.ballot) {
                    self.exchange(ballots.trailing_zeros() as usize);
                    return Ok(true);
                }
                let summaries: Vec<_> = votes.iter().map(|vote| vote.summary).collect();
                if self.has_summaries && CountExchange::packs(&summaries) {
                    self.keep_and_run(peer_table, call, count_exchange().packed_plan(&summaries))?;
                    return Ok(true);
                }
                let most_blocks = votes.iter().fold(0, |most, vote| most.max(vote.filled_blocks));
                let listing = count_exchange().listing(most_blocks as usize, self.may_expose);
                self.has_listings = listing.is_some();
                if let Some(listing) = listing {
                    self.run_prelude(worker, peer_table, Stage::Return, listing.as_bytes());
                } else {
                    self.run_prelude(worker, peer_table, Stage::Deal, count_exchange().entries().as_bytes());
                }
            }
            Stage::Deal => {
                let replies = count_exchange().add_up(&self.answer(worker), self.may_expose);
                self.run_prelude(worker, peer_table, Stage::Return, replies.as_bytes());
            }
            Stage::Return if self.has_listings => self.keep_and_run(
                peer_table,
                call,
                count_exchange().plan_from_listings(&self.answer(worker)),
            )?,
            Stage::Return => {
                self.keep_and_run(peer_table, call, count_exchange().plan(&self.answer(worker)))?
            }
            Stage::Exchange => {
                if std::mem::take(&mut self.has_new_plan) {
                    self.trim();
                }
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn keep_and_run(
        &mut self,
        peer_table: &PeerTable,
        call: &Call,
        plan: Result<Plan, Discord>,
    ) -> Result<(), Failure> {
        let plan = plan.map_err(|_| peer_table.blame(peer_table.rank, Cause::Counts))?;
        self.kept[self.oldest] = Some(RunningPlan::new(plan, call, peer_table));
        self.calls[self.oldest] = Some((call.clone(), self.may_expose));
        self.exchange(self.oldest);
        self.oldest = (self.oldest + 1) % self.kept.len();
        self.has_new_plan = true;
        Ok(())
    }

    /// Drops the oldest plans, if there are too many bytes of them. Ranks need not agree on that, since they poll.
    fn trim(&mut self) {
        let (count, mut bytes, mut table_bytes) = (self.kept.len(), 0, 0);
        for age in 0..count {
            let position = (self.oldest + count - 1 - age) % count;
            let Some(running_plan) = &self.kept[position] else { continue };
            let counts_bytes =
                self.calls[position].as_ref().map_or(0, |(call, _)| size_of_val(call.counts.offsets()));
            bytes += running_plan.heap_bytes() + WORDS_PER_COUNT * counts_bytes;
            table_bytes += running_plan.table_bytes();
            if age >= LEAST_VECTOR_PLANS && bytes + table_bytes > VECTOR_PLAN_BYTES
                || table_bytes > VECTOR_TABLE_BYTES
            {
                (self.kept[position], self.calls[position]) = (None, None);
            }
        }
    }

    fn exchange(&mut self, position: usize) {
        (self.stage, self.current) = (Stage::Exchange, position);
        self.running().0.rewind();
    }

    fn run_prelude(&mut self, worker: &mut Worker<F>, peer_table: &PeerTable, stage: Stage, input: &[u8]) {
        let call = match stage {
            Stage::Poll => Call::new(Collective::Allgather, input.len()),
            _ => Call::new(Collective::Alltoall, input.len() / self.node.size()),
        };
        let known = self.preludes.iter().position(|prelude| prelude.0 == call);
        (self.stage, self.current) =
            (stage, known.unwrap_or_else(|| self.plan_prelude(worker, peer_table, call)));
        worker.fabric.write(At(&self.stocks[0].0, 0), input);
        self.running().0.rewind();
    }

    #[cold]
    fn plan_prelude(&mut self, worker: &mut Worker<F>, peer_table: &PeerTable, call: Call) -> usize {
        let (local, locals) = (peer_table.layout().local_of(peer_table.rank), self.node.size());
        let plan = shoal_plan::choose(&self.node, &call, &worker.config.machine, None).plan(local);
        let sizes = [call.input_bytes(local, locals), call.output_bytes(local, locals), plan.scratch_bytes];
        self.stocks.iter_mut().zip(sizes).for_each(|(stock, bytes)| stock.ensure(&mut worker.fabric, bytes));
        let running_plan = RunningPlan::new(plan, &Call::BARRIER, peer_table);
        self.preludes.push((call, running_plan));
        self.preludes.len() - 1
    }

    /// The output of the prelude that has finished.
    fn answer<T: Clone + FromBytes + IntoBytes>(&self, worker: &mut Worker<F>) -> Vec<T> {
        let bytes = self.preludes[self.current].0.output_bytes(0, self.node.size());
        let mut words = vec![T::new_zeroed(); bytes / size_of::<T>()];
        worker.fabric.read(At(&self.stocks[1].0, 0), words.as_mut_bytes());
        words
    }
}
