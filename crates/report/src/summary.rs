//! What is known of some ranks. A group's samples are kept only until all of its members have been heard from.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::limits::{CHANCE_STALL_NS, OPEN_SAMPLES};
use crate::links::Path;
use crate::{Series, Timeline};

/// What the calls in one row of the page have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kind {
    /// Such as `allreduce`.
    pub name: String,
    /// The size of the buffer or of one block, or 0 if there is no one size.
    pub bytes: usize,
    /// The size of the group.
    pub ranks: usize,
    /// Whether they are nonblocking, so that their time overlaps the program's.
    pub is_background: bool,
}

/// The algorithm that the cost model chose.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Choice {
    /// As `SHOAL_ALGORITHM` takes it.
    pub algorithm: String,
    /// What the model expected a call to take.
    pub predicted_ns: usize,
}

/// One rank's whole run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RankTotals {
    /// Its number in the job.
    pub rank: usize,
    /// The number of its node.
    pub node: usize,
    /// From the end of start-up until it called finalize.
    pub elapsed_ns: u64,
    /// In blocking collectives that have a series.
    pub collectives_ns: u64,
    /// In all other calls that block: messages, waits for requests, and the making of communicators.
    pub others_ns: u64,
    /// The longest that it went between two calls that block.
    pub longest_stretch_ns: u64,
    /// To other nodes.
    pub sent_bytes: u64,
    /// From other nodes.
    pub received_bytes: u64,
}

/// What the page and the trace say of the job as a whole.
#[derive(Clone, Debug, Default)]
pub struct Occasion {
    /// The command line of the rank that writes them.
    pub program: String,
    /// The name of each node.
    pub nodes: Vec<String>,
    /// What carried data between them, and why.
    pub transport: String,
    /// What an empty message takes between nodes, by the cost model.
    pub hop_ns: usize,
    /// What a node's link carries each way, by the cost model.
    pub link_bytes_per_ms: usize,
    /// How many ranks share a core.
    pub crowding: usize,
    /// The ranks that could not be heard from, folded into ranges, if there are any.
    pub missing: Option<String>,
}

/// The calls of one kind, over all groups.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Row {
    /// One for each call and member.
    pub times: Histogram,
    pub moving_ns: f64,
    /// Summed over the groups.
    pub members: usize,
    pub choice: Option<Choice>,
}

/// What one rank has cost the others in blocking collectives.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Blame {
    /// Those to which it came last.
    pub calls: f64,
    /// The sum over those calls of the others' mean wait.
    pub delay_ns: f64,
    /// The sum of all their waits.
    pub cost_ns: f64,
    /// The most of that which one chance stall can explain. It delays only one call.
    pub chance_ns: f64,
}

/// The figures of some ranks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) ranks: Vec<RankTotals>,
    /// By group. Some members have yet to be heard from.
    open: BTreeMap<(u64, Kind), Series>,
    /// By kind and algorithm.
    pub(crate) rows: BTreeMap<(Kind, String), Row>,
    pub(crate) blames: BTreeMap<usize, Blame>,
    pub(crate) timelines: Vec<Timeline>,
    /// Those that these ranks timed when the program had ended.
    pub paths: Vec<Path>,
}

impl RankTotals {
    /// The program's own time. Several threads may together be in calls for longer than the run.
    pub(crate) fn computing_ns(&self) -> f64 {
        self.elapsed_ns.saturating_sub(self.collectives_ns + self.others_ns) as f64
    }

    /// The part of that which can be held against it. Any rank may lose its core once, so one stretch does not count,
    /// as far as chance can explain it.
    pub(crate) fn work_ns(&self) -> f64 {
        (self.computing_ns() - self.longest_stretch_ns.min(CHANCE_STALL_NS) as f64).max(0.0)
    }
}

impl Blame {
    pub fn add(&mut self, more: &Self) {
        self.calls += more.calls;
        self.delay_ns += more.delay_ns;
        self.cost_ns += more.cost_ns;
        self.chance_ns = self.chance_ns.max(more.chance_ns);
    }

    /// The part of the cost that can be held against a rank or a node.
    pub fn habit_ns(&self) -> f64 {
        self.cost_ns - self.chance_ns
    }
}

impl Row {
    pub fn waiting_ns(&self) -> f64 {
        (self.times.total_ns - self.moving_ns).max(0.0)
    }
}

impl Summary {
    /// Of one rank, whose series are named by their group and kind.
    pub fn new(totals: RankTotals, series: Vec<((u64, Kind), Series)>, timeline: Option<Timeline>) -> Self {
        let (open, timelines) = (series.into_iter().collect(), timeline.into_iter().collect());
        Self { ranks: vec![totals], open, timelines, ..Self::default() }
    }

    /// The ranks that it covers.
    pub fn ranks(&self) -> impl Iterator<Item = usize> {
        self.ranks.iter().map(|totals| totals.rank)
    }

    /// How many calls did not fit into the timelines.
    pub fn calls_cut(&self) -> u64 {
        self.timelines.iter().map(|timeline| timeline.calls_cut).sum()
    }

    /// Takes in the summary of other ranks.
    pub fn merge(&mut self, other: Self) {
        self.ranks.extend(other.ranks);
        self.timelines.extend(other.timelines);
        self.paths.extend(other.paths);
        other.rows.into_iter().for_each(|(key, row)| self.add_row(key, row));
        other.blames.into_iter().for_each(|(rank, blame)| self.add_blame(rank, blame));
        for (key, series) in other.open {
            match self.open.entry(key) {
                Entry::Occupied(known) => known.into_mut().merge(series),
                Entry::Vacant(new) => drop(new.insert(series)),
            }
        }
        self.settle(|kind, series| series.members >= kind.ranks);
        while self.open_samples() > OPEN_SAMPLES {
            self.open.values_mut().filter(|series| !series.samples.is_empty()).for_each(Series::thin);
        }
    }

    pub(crate) fn open_samples(&self) -> usize {
        self.open.values().map(|series| series.samples.len()).sum()
    }

    /// Makes do with the ranks that it has. Nothing may be merged afterwards.
    pub fn close(&mut self) {
        self.settle(|_, _| true);
        self.ranks.sort_by_key(|totals| totals.rank);
    }

    fn settle(&mut self, is_whole: impl Fn(&Kind, &Series) -> bool) {
        for ((group, kind), series) in std::mem::take(&mut self.open) {
            if !is_whole(&kind, &series) {
                self.open.insert((group, kind), series);
                continue;
            }
            if !kind.is_background {
                self.blame_latecomers(&series);
            }
            let algorithm = series.choice.as_ref().map(|choice| choice.algorithm.clone()).unwrap_or_default();
            let (moving_ns, Series { times, members, choice, .. }) = (series.moving_ns(), series);
            self.add_row((kind, algorithm), Row { times, moving_ns, members, choice });
        }
    }

    fn blame_latecomers(&mut self, series: &Series) {
        let calls = series.weight();
        for sample in series.samples.iter().filter(|sample| sample.members > 1) {
            let waits_ns = sample.total_ns - sample.shortest_ns * u64::from(sample.members);
            let cost_ns = calls * waits_ns as f64;
            let delay_ns = cost_ns / f64::from(sample.members - 1);
            let chance_ns = waits_ns.min(CHANCE_STALL_NS * u64::from(sample.members - 1)) as f64;
            self.add_blame(sample.latecomer as usize, Blame { calls, delay_ns, cost_ns, chance_ns });
        }
    }

    fn add_row(&mut self, key: (Kind, String), more: Row) {
        let row = self.rows.entry(key).or_default();
        row.times.merge(&more.times);
        row.moving_ns += more.moving_ns;
        row.members += more.members;
        row.choice = row.choice.take().or(more.choice);
    }

    fn add_blame(&mut self, rank: usize, more: Blame) {
        self.blames.entry(rank).or_default().add(&more);
    }
}
