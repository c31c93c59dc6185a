//! What is sure to have happened before what, whatever the schedule.

use std::ops::Range;
use std::rc::Rc;

use fixedbitset::FixedBitSet;
use rustc_hash::FxHashMap;
use shoal_plan::Rank;

use super::{Breach, require};

/// One strand, between two of its signals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Epoch {
    /// The strand's counter among those of its node.
    pub counter: u32,
    /// One more than the signals so far. Zero is before the call.
    time: u32,
}

/// The ranks that are known to have started. Unlike a clock, this travels with messages too.
#[derive(Clone)]
pub enum Started {
    Some(Rc<FixedBitSet>),
    All,
}

impl Started {
    pub fn only(rank: Rank, size: usize) -> Self {
        Self::Some(Rc::new(FixedBitSet::with_capacity(size))).with(|ranks| ranks.insert(rank))
    }

    pub fn learn(&mut self, other: &Self) {
        *self = match (std::mem::replace(self, Self::All), other) {
            (mine, Self::Some(theirs)) => mine.with(|ranks| ranks.union_with(theirs)),
            (_, Self::All) => Self::All,
        };
    }

    /// A rank that may not have started.
    pub fn missing(&self) -> Option<Rank> {
        match self {
            Self::Some(ranks) => ranks.zeroes().next(),
            Self::All => None,
        }
    }

    fn with(self, change: impl FnOnce(&mut FixedBitSet)) -> Self {
        let Self::Some(mut ranks) = self else { return self };
        change(Rc::make_mut(&mut ranks));
        if ranks.is_full() { Self::All } else { Self::Some(ranks) }
    }
}

/// All that is known to be over at some point of a strand.
#[derive(Clone)]
pub struct Past {
    /// A vector clock over the strands of the node.
    times: Box<[u32]>,
    pub started: Started,
}

impl Past {
    fn merge(&mut self, other: &Self) {
        self.times.iter_mut().zip(&other.times).for_each(|(mine, &theirs)| *mine = theirs.max(*mine));
        self.started.learn(&other.started);
    }
}

/// A strand's view of time.
#[derive(Clone)]
pub struct Clock {
    counter: usize,
    pub past: Past,
}

impl Clock {
    pub fn now(&self) -> Epoch {
        Epoch { counter: self.counter as u32, time: self.past.times[self.counter] }
    }

    pub fn has_seen(&self, epoch: Epoch) -> bool {
        epoch.time <= self.past.times[epoch.counter as usize]
    }
}

#[derive(Default)]
struct Counter {
    /// Each mark so far, and what it published.
    signals: Vec<(usize, Past)>,
    /// Blocked strands, and the marks that they need.
    waiters: Vec<(usize, usize)>,
}

impl Counter {
    fn mark(&self) -> usize {
        self.signals.last().map_or(0, |&(mark, _)| mark)
    }

    /// A waiter may go on at the first signal that reaches its mark, so it can rely on no later one.
    fn published_by(&self, mark: usize) -> &Past {
        &self.signals[self.signals.partition_point(|&(earlier, _)| earlier < mark)].1
    }
}

/// The counters of one node.
pub struct Counters {
    locals: usize,
    counters: Vec<Counter>,
    /// Typically every rank awaits the same signals, so each set of them is merged only once.
    merged: FxHashMap<(Range<usize>, usize), Past>,
}

impl Counters {
    pub fn new(locals: usize, strands: usize) -> Self {
        let counters = (0..locals * strands).map(|_| Counter::default()).collect();
        Self { locals, counters, merged: FxHashMap::default() }
    }

    /// The clock of a strand that has not begun.
    pub fn clock(&self, strand: usize, local: usize, started: Started) -> Clock {
        let counter = strand * self.locals + local;
        let times = (0..self.counters.len()).map(|other| u32::from(other == counter)).collect();
        Clock { counter, past: Past { times, started } }
    }

    /// [`Step::Signal`](shoal_plan::Step::Signal). Wakes the waiters that it satisfies.
    pub fn signal(
        &mut self,
        clock: &mut Clock,
        mark: usize,
        mut wake: impl FnMut(usize),
    ) -> Result<(), Breach> {
        let counter = &mut self.counters[clock.counter];
        require!(mark > counter.mark(), Counter, "the counter already stands at {}", counter.mark());
        counter.signals.push((mark, clock.past.clone()));
        clock.past.times[clock.counter] += 1;
        counter
            .waiters
            .extract_if(.., |&mut (_, needed)| needed <= mark)
            .for_each(|(waiter, _)| wake(waiter));
        Ok(())
    }

    /// [`Step::Await`](shoal_plan::Step::Await). False if `waiter` must block until it is woken.
    pub fn acquire(
        &mut self,
        clock: &mut Clock,
        waiter: usize,
        (locals, strand, mark): (&Range<usize>, usize, usize),
    ) -> Result<bool, Breach> {
        require!(locals.end <= self.locals, Malformed, "the node has {} ranks", self.locals);
        if mark == 0 || locals.is_empty() {
            return Ok(true);
        }
        let range = strand * self.locals + locals.start..strand * self.locals + locals.end;
        require!(range.end <= self.counters.len(), Deadlock, "no rank of the node has that strand");
        let counters = &mut self.counters[range.clone()];
        // The last is likely to signal last, and waiting for it saves being woken by each in turn.
        if let Some(behind) = counters.iter_mut().rfind(|counter| counter.mark() < mark) {
            behind.waiters.push((waiter, mark));
            return Ok(false);
        }
        let (first, others) = (counters[0].published_by(mark), &counters[1..]);
        let merge = || {
            let mut all = first.clone();
            others.iter().for_each(|counter| all.merge(counter.published_by(mark)));
            all
        };
        clock.past.merge(if others.is_empty() {
            first
        } else {
            self.merged.entry((range, mark)).or_insert_with(merge)
        });
        Ok(true)
    }
}
