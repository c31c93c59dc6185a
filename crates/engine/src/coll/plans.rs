//! The plan cache: the plans that a lane keeps, so that a repeated call allocates nothing.
//!
//! Plans differ in size from rank to rank, so ranks drop different ones. That does no harm: a plan is a pure function
//! of its call.

use std::ops::{Index, IndexMut};

use rustc_hash::FxHashMap;
use shoal_plan::{Call, Chooser};
use shoal_wire::{Fabric, Signature};

use super::executor::RunningPlan;
use crate::base::limits::{CACHED_PLAN_BYTES, CACHED_PLANS};
use crate::worker::{Observation, PeerTable, Worker};

struct Kept<M> {
    call: Call,
    running_plan: RunningPlan<M>,
    /// The memory that the plan held when it was last weighed.
    bytes: usize,
}

pub(super) struct Plans<M> {
    chooser: Chooser,
    /// What the members have agreed on in place of the job's algorithm.
    pub algorithm: Option<Option<String>>,
    kept: Vec<Kept<M>>,
    /// Where each call is in `kept`. If this is empty, the plans in `kept` are out of date, though one may still be
    /// running.
    index: FxHashMap<Call, usize>,
    /// The plan that was used last. Models repeat a call, and comparing is cheaper than hashing.
    latest: Option<usize>,
    /// The plan to drop next, once there is no room for more.
    oldest: usize,
    /// The memory that all the plans hold together.
    bytes: usize,
    /// The most that any one plan has held. There is always room for that, or a model would plan its largest call at
    /// each step.
    largest_bytes: usize,
}

impl<M> Default for Plans<M> {
    fn default() -> Self {
        let (chooser, kept, index) = Default::default();
        Self { chooser, algorithm: None, kept, index, latest: None, oldest: 0, bytes: 0, largest_bytes: 0 }
    }
}

impl<M: Clone> Plans<M> {
    /// Finds or makes the plan for a call, while none is running. Returns its index.
    #[inline(always)]
    pub fn find<F: Fabric>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        call: &Call,
        signature: Signature,
    ) -> usize {
        self.latest_for(call).unwrap_or_else(|| self.look_up(worker, peer_table, call, signature))
    }

    /// The plan that was used last, if it is this call's.
    #[inline(always)]
    pub fn latest_for(&self, call: &Call) -> Option<usize> {
        self.latest.filter(|&latest| self.kept[latest].call == *call)
    }

    /// Like [`find`](Self::find), for a call that is not the latest.
    #[inline(never)]
    pub fn look_up<F: Fabric>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        call: &Call,
        signature: Signature,
    ) -> usize {
        self.find_or_make(call, |plans| {
            let Worker { config, observations, .. } = worker;
            let note = |name: &str, cost: shoal_plan::Cost| {
                if let Some(observations) = observations {
                    let (comm, algorithm, predicted_ns) = (peer_table.id, name.to_owned(), cost.time_ns);
                    observations.push_back(Observation::Planned {
                        comm,
                        call: signature,
                        algorithm,
                        predicted_ns,
                    });
                }
            };
            let plan = plans.chooser.plan(
                peer_table.layout(),
                call,
                &config.machine,
                plans.algorithm.as_ref().unwrap_or(&config.algorithm).as_deref(),
                peer_table.rank,
                note,
            );
            RunningPlan::new(plan, call, peer_table)
        })
    }

    fn find_or_make(&mut self, call: &Call, make: impl FnOnce(&mut Self) -> RunningPlan<M>) -> usize {
        // A plan is first weighed with the steps of its first round, and may have grown as it ran.
        if let Some(latest) = self.latest.take().filter(|&latest| self[latest].needed_steps.is_none()) {
            self.weigh(latest);
            self.trim(latest);
        }
        let index = self.index.get(call).copied().unwrap_or_else(|| {
            let mut running_plan = make(self);
            running_plan.rewind();
            self.keep(call, running_plan)
        });
        self.latest = Some(index);
        index
    }

    fn keep(&mut self, call: &Call, running_plan: RunningPlan<M>) -> usize {
        if self.index.is_empty() {
            self.kept.clear();
        }
        let index = self.kept.len();
        self.kept.push(Kept { call: call.clone(), running_plan, bytes: 0 });
        self.index.insert(call.clone(), index);
        self.weigh(index);
        self.trim(index)
    }

    fn weigh(&mut self, index: usize) {
        let Kept { call, running_plan, bytes } = &mut self.kept[index];
        self.bytes -= *bytes;
        *bytes = size_of::<Kept<M>>() + size_of_val(call.counts.offsets()) + running_plan.heap_bytes();
        self.bytes += *bytes;
        self.largest_bytes = self.largest_bytes.max(*bytes);
    }

    /// Drops other plans than `spared` until the rest are within their bounds. Returns where that one is then.
    fn trim(&mut self, mut spared: usize) -> usize {
        while self.kept.len() > CACHED_PLANS || self.bytes > self.largest_bytes + CACHED_PLAN_BYTES {
            // The last is the newest, and takes the place of the one that goes.
            let last = self.kept.len() - 1;
            let index = if self.oldest < last { self.oldest } else { 0 };
            self.oldest = index + 1;
            let index = if index == spared { index + 1 } else { index };
            let dropped = self.kept.swap_remove(index);
            self.bytes -= dropped.bytes;
            self.index.remove(&dropped.call);
            if let Some(moved) = self.kept.get(index) {
                self.index.insert(moved.call.clone(), index);
            }
            spared = if spared == last { index } else { spared };
        }
        spared
    }

    /// Has later calls choose and plan anew.
    pub fn forget(&mut self) {
        *self = Self {
            kept: std::mem::take(&mut self.kept),
            algorithm: self.algorithm.take(),
            ..Self::default()
        };
    }
}

impl<M> Index<usize> for Plans<M> {
    type Output = RunningPlan<M>;

    #[inline(always)]
    fn index(&self, index: usize) -> &RunningPlan<M> {
        &self.kept[index].running_plan
    }
}

impl<M> IndexMut<usize> for Plans<M> {
    #[inline(always)]
    fn index_mut(&mut self, index: usize) -> &mut RunningPlan<M> {
        &mut self.kept[index].running_plan
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shoal_plan::{Collective, Machine, Reduction};
    use shoal_wire::CommId;

    use super::*;
    use crate::base::Group;

    /// 513 uneven nodes, with 3,591 ranks placed at random.
    fn scattered(rank: usize) -> PeerTable {
        shuffled((0..513).flat_map(|node| vec![node as u32; 1 + node * 5 % 13]).collect(), rank)
    }

    fn shuffled(mut nodes: Vec<u32>, rank: usize) -> PeerTable {
        fastrand::Rng::with_seed(1).shuffle(&mut nodes);
        let group = Group::new(0..nodes.len(), &nodes.into_iter().collect());
        PeerTable::new(CommId::WORLD, Arc::new(group), rank)
    }

    fn sum(count: usize) -> Call {
        Call::new(Collective::Allreduce(Reduction { element_bytes: 8, ordered: true }), 8 * count)
    }

    fn sum_to_root(count: usize) -> Call {
        let reduction = Reduction { element_bytes: 8, ordered: true };
        Call::new(Collective::Reduce { root: 0, reduction }, 8 * count)
    }

    fn broadcast(bytes: usize) -> Call {
        Call::new(Collective::Broadcast { root: 0 }, bytes)
    }

    /// Returns whether the call had to be planned.
    fn start(plans: &mut Plans<()>, peer_table: &PeerTable, call: &Call) -> bool {
        let (layout, mut is_new) = (peer_table.layout(), false);
        let index = plans.find_or_make(call, |plans| {
            is_new = true;
            let plan =
                plans.chooser.plan(layout, call, &Machine::default(), None, peer_table.rank, |_, _| {});
            RunningPlan::new(plan, call, peer_table)
        });
        assert_eq!(plans.kept[index].call, *call);
        plans[index].rewind();
        is_new
    }

    fn held_bytes(peer_table: &PeerTable, calls: impl Iterator<Item = Call>) -> usize {
        let mut plans = Plans::default();
        let all = || calls.for_each(|call| _ = start(&mut plans, peer_table, &call));
        allocation_counter::measure(all).bytes_current as usize
    }

    /// With no bound in bytes, 16 short sums held 3,903 KiB and 16 long ones 9,829.
    #[test]
    fn further_sizes_of_sum_take_little_more_memory_among_scattered_ranks() {
        let peer_table = scattered(0);
        for (call, first) in [(sum_to_root as fn(_) -> _, 1), (sum, 100_000)] {
            let [one, many] =
                [1, 16].map(|sizes| held_bytes(&peer_table, (first..first + sizes).map(call)) >> 10);
            // The plans differ a little, and the chooser remembers its winners.
            assert!(one > 200 && many <= one + 256 + 64, "one takes {one} KiB, and 16 take {many}");
        }
    }

    #[test]
    fn one_short_sum_on_each_of_three_groups_fits_the_budget_among_32_768_scattered_ranks() {
        fits_the_budget_on_three_groups(&sum(1));
    }

    fn fits_the_budget_on_three_groups(call: &Call) {
        let peer_table = shuffled((0..512).flat_map(|node| [node; 64]).collect(), 0);
        let mut comms = [(); 3].map(|()| Plans::default());
        let calls = || comms.iter_mut().for_each(|plans| _ = start(plans, &peer_table, call));
        let bytes = allocation_counter::measure(calls).bytes_current;
        assert!(bytes <= 4 << 20, "over the budget: {} KiB", bytes >> 10);
    }

    #[test]
    fn so_does_one_long_scan() {
        let reduction = Reduction { element_bytes: 8, ordered: true };
        fits_the_budget_on_three_groups(&Call::new(
            Collective::Scan { reduction, is_exclusive: false },
            8 << 20,
        ));
    }

    #[test]
    fn a_model_plans_nothing_twice_though_its_sum_is_large() {
        let (peer_table, mut plans) = (scattered(0), Plans::default());
        let step = [broadcast(8), sum(1), Call::BARRIER, broadcast(800)];
        let planned =
            [(); 3].map(|()| step.iter().filter(|call| start(&mut plans, &peer_table, call)).count());
        assert_eq!(planned, [4, 0, 0]);
    }

    #[test]
    fn a_call_gets_its_own_plan_whichever_have_been_dropped() {
        let (peer_table, mut plans, mut rng) = (scattered(0), Plans::default(), fastrand::Rng::with_seed(0));
        for _ in 0..3000 {
            match rng.usize(..400) {
                0 => plans.forget(),
                count @ 1..4 => _ = start(&mut plans, &peer_table, &sum(count)),
                bytes => _ = start(&mut plans, &peer_table, &broadcast(bytes)),
            }
            assert!(plans.index.iter().all(|(call, &index)| plans.kept[index].call == *call));
        }
    }
}
