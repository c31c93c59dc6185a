//! What is sure to have happened before what on one node, whatever the schedule.
//!
//! A vector clock has an entry for each of the node's hundreds of strands, and a long call has millions of signals.
//! So a strand's own time is kept apart from the rest of its clock, which only an await changes. Strands that have
//! awaited the same signals share that rest, and old signals are forgotten.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use super::started::Started;
use super::{Breach, require};

/// The signals of so many pasts are remembered on each counter however old they are: more than a pipeline has slots.
const KEPT_PASTS: usize = 16;

/// One strand, between two of its signals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Epoch {
    /// The strand's counter among those of its node.
    pub counter: u32,
    /// One more than the signals so far. Zero is before the call.
    time: u32,
}

/// All that a strand has learnt from others.
struct Past {
    /// Pasts are numbered as the node makes them.
    number: usize,
    /// For each strand of the node, the last epoch that is over.
    times: SmallVec<[u32; 16]>,
    started: Started,
}

impl Past {
    fn copy(&self) -> Self {
        Self { number: self.number, times: SmallVec::from_slice(&self.times), started: self.started.clone() }
    }

    fn includes(&self, other: &Self) -> bool {
        let pairs = self.times.iter().zip(other.times.as_slice());
        pairs.fold(true, |all, (mine, theirs)| all & (mine >= theirs))
            && self.started.includes(&other.started)
    }

    fn merge(&mut self, other: &Self) {
        self.times
            .iter_mut()
            .zip(other.times.as_slice())
            .for_each(|(mine, &theirs)| *mine = theirs.max(*mine));
        self.started.learn(&other.started);
    }
}

/// A strand's view of time.
pub struct Clock {
    now: Epoch,
    past: Arc<Past>,
}

impl Clock {
    pub fn now(&self) -> Epoch {
        self.now
    }

    pub fn has_seen(&self, epoch: Epoch) -> bool {
        epoch.counter == self.now.counter || epoch.time <= self.past.times[epoch.counter as usize]
    }

    /// The ranks that are known to have started. They need not include the strand's own rank.
    pub fn started(&self) -> &Started {
        &self.past.started
    }
}

/// Signals of consecutive marks, with no news between them.
struct Signals {
    marks: Range<usize>,
    /// The epoch that the first of them ended.
    first_time: u32,
    past: Arc<Past>,
}

#[derive(Default)]
struct Counter {
    mark: usize,
    signals: VecDeque<Signals>,
    /// The highest mark that is no longer among the signals.
    forgotten_mark: usize,
    /// How many of the signals were there when the node last forgot some.
    stale: usize,
    /// Blocked strands, and the marks that they need.
    waiters: Vec<(usize, usize)>,
}

impl Counter {
    /// The epoch that the first signal to reach `mark` ended, and what it published. A waiter may go on at that
    /// signal, so it can rely on no later one.
    fn published_by(&self, mark: usize) -> Option<(u32, &Arc<Past>)> {
        let signals = &self.signals[self.signals.partition_point(|signals| signals.marks.end <= mark)];
        let time = signals.first_time + mark.saturating_sub(signals.marks.start) as u32;
        (mark > self.forgotten_mark).then_some((time, &signals.past))
    }

    /// Forgets all but the signals of the latest pasts. Pasts are counted and not signals: a strand that awaits nothing
    /// runs far ahead, but at no cost in clocks.
    fn forget_stale_signals(&mut self) {
        let has_news =
            |&index: &usize| !Arc::ptr_eq(&self.signals[index - 1].past, &self.signals[index].past);
        let first_kept = (1..self.stale).rev().filter(has_news).nth(KEPT_PASTS - 1).unwrap_or(0);
        if let Some(last) = self.signals.drain(..first_kept).next_back() {
            self.forgotten_mark = last.marks.end - 1;
        }
        self.stale = self.signals.len();
    }
}

/// The ranks, the strand and the mark that a step waits for.
type Wait<'a> = (&'a Range<usize>, usize, usize);

/// The counters of one node.
pub struct Counters {
    sorted_ranks: Range<usize>,
    counters: Vec<Counter>,
    /// The past of a strand that has not begun.
    blank: Arc<Past>,
    /// What becomes of a past, by its number, when some counters are awaited at a mark.
    merged: FxHashMap<(usize, Range<usize>, usize), Arc<Past>>,
    pasts: usize,
    /// A signal is remembered at least until the node has made this many more pasts.
    recall: usize,
    /// Whether an await needed a forgotten signal. It then learns too little, so a flaw may be a false one.
    pub has_lapsed: bool,
}

impl Counters {
    /// The counters of a node that has these sorted ranks.
    pub fn new(sorted_ranks: Range<usize>, strands: usize, recall: usize) -> Self {
        let counters: Vec<_> = (0..sorted_ranks.len() * strands).map(|_| Counter::default()).collect();
        let blank =
            Arc::new(Past { number: 0, times: smallvec![0; counters.len()], started: Started::default() });
        Self {
            sorted_ranks,
            counters,
            blank,
            merged: FxHashMap::default(),
            pasts: 0,
            recall,
            has_lapsed: false,
        }
    }

    /// The clock of a strand that has not begun.
    pub fn clock(&self, strand: usize, local: usize) -> Clock {
        Clock {
            now: Epoch { counter: (strand * self.sorted_ranks.len() + local) as u32, time: 1 },
            past: self.blank.clone(),
        }
    }

    /// [`Step::Signal`](shoal_plan::Step::Signal). Wakes the waiters that it satisfies.
    pub fn signal(
        &mut self,
        clock: &mut Clock,
        mark: usize,
        mut wake: impl FnMut(usize),
    ) -> Result<(), Breach> {
        let counter = &mut self.counters[clock.now.counter as usize];
        require!(mark > counter.mark, Counter, "the counter already stands at {}", counter.mark);
        match counter.signals.back_mut() {
            Some(last) if last.marks.end == mark && Arc::ptr_eq(&last.past, &clock.past) => {
                last.marks.end += 1
            }
            _ => counter.signals.push_back(Signals {
                marks: mark..mark + 1,
                first_time: clock.now.time,
                past: clock.past.clone(),
            }),
        }
        (counter.mark, clock.now.time) = (mark, clock.now.time + 1);
        counter
            .waiters
            .extract_if(.., |&mut (_, needed)| needed <= mark)
            .for_each(|(waiter, _)| wake(waiter));
        Ok(())
    }

    /// [`Step::Pace`](shoal_plan::Step::Pace). False if `waiter` must block until it is woken.
    pub fn wait(&mut self, waiter: usize, (locals, strand, mark): Wait) -> Result<bool, Breach> {
        require!(
            locals.end <= self.sorted_ranks.len(),
            Malformed,
            "the node has {} ranks",
            self.sorted_ranks.len()
        );
        if mark == 0 || locals.is_empty() {
            return Ok(true);
        }
        let range = self.range(locals, strand);
        require!(range.end <= self.counters.len(), Deadlock, "no rank of the node has that strand");
        // The last is likely to signal last, and waiting for it saves being woken by each in turn.
        let Some(behind) = self.counters[range].iter_mut().rfind(|counter| counter.mark < mark) else {
            return Ok(true);
        };
        behind.waiters.push((waiter, mark));
        Ok(false)
    }

    /// [`Step::Await`](shoal_plan::Step::Await). False if `waiter` must block until it is woken.
    pub fn acquire(&mut self, clock: &mut Clock, waiter: usize, wait: Wait) -> Result<bool, Breach> {
        let (locals, strand, mark) = wait;
        let is_over = self.wait(waiter, wait)?;
        if is_over && mark > 0 && !locals.is_empty() {
            let range = self.range(locals, strand);
            let is_news = range.len() > 1
                || self.counters[range.start]
                    .published_by(mark)
                    .is_none_or(|(time, _)| time > clock.past.times[range.start]);
            if is_news {
                clock.past = self.after(&clock.past, range, mark);
            }
        }
        Ok(is_over)
    }

    /// Takes in what a message says of who has started.
    pub fn hear(&mut self, clock: &mut Clock, started: &Started) {
        if !clock.past.started.includes(started) {
            let mut past = clock.past.copy();
            past.started.learn(started);
            clock.past = self.register(past);
        }
    }

    fn range(&self, locals: &Range<usize>, strand: usize) -> Range<usize> {
        strand * self.sorted_ranks.len() + locals.start..strand * self.sorted_ranks.len() + locals.end
    }

    /// What `before` becomes once the counters in `range` are seen at `mark`.
    fn after(&mut self, before: &Past, range: Range<usize>, mark: usize) -> Arc<Past> {
        let key = (before.number, range.clone(), mark);
        if let Some(past) = self.merged.get(&key) {
            return past.clone();
        }
        let past = if range.len() == 1 || before.number == self.blank.number {
            let mut past = before.copy();
            self.absorb(&mut past, range, mark);
            self.register(past)
        } else {
            // Typically every rank awaits the same signals, so they are merged with each other only once. If they
            // tell all that a rank knew, ranks whose pasts had parted share one again.
            let all = self.after(&self.blank.clone(), range, mark);
            if all.includes(before) {
                return all;
            }
            let mut past = before.copy();
            past.merge(&all);
            self.register(past)
        };
        if self.sorted_ranks.len() > 1 {
            self.merged.insert(key, past.clone());
        }
        past
    }

    fn absorb(&mut self, past: &mut Past, range: Range<usize>, mark: usize) {
        let mut last_number = past.number;
        for counter in range {
            let Some((time, published)) = self.counters[counter].published_by(mark) else {
                self.has_lapsed = true;
                continue;
            };
            if std::mem::replace(&mut last_number, published.number) != published.number {
                past.merge(published);
            }
            past.times[counter] = past.times[counter].max(time);
            past.started.add(self.sorted_ranks.start + counter % self.sorted_ranks.len());
        }
    }

    fn register(&mut self, past: Past) -> Arc<Past> {
        self.pasts += 1;
        if self.pasts.is_multiple_of(self.recall) {
            self.merged.clear();
            self.counters.iter_mut().for_each(Counter::forget_stale_signals);
        }
        Arc::new(Past { number: self.pasts, ..past })
    }
}
