//! Sorting the steps of all ranks' plans into hops.
//!
//! Plans have no common rounds: strands run side by side. So they are played here with logical clocks. A message
//! belongs to hop `n` if the longest chain of messages that its sender had to wait for has `n - 1`.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use anyhow::{Result, ensure};
use shoal_plan::{Candidate, Layout, Rank, Space, Step, Strand};

use super::limits::MOST_STEPS;

/// What a rank does inside its node, in the order in which that is usually done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    Share,
    Fetch,
    Combine,
    Collect,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Load {
    pub messages: usize,
    pub bytes: usize,
}

/// The messages of one hop, and the work that follows them. Hop 0 has only work.
#[derive(Debug, Default, PartialEq)]
pub struct Hop {
    /// By sender and receiver.
    pub loads: BTreeMap<(Rank, Rank), Load>,
    pub work: BTreeMap<Work, BTreeSet<Rank>>,
}

/// How far a strand has come.
struct Cursor {
    rank: Rank,
    number: usize,
    strand: Strand,
    next_round: usize,
    steps: VecDeque<Step>,
    clock: usize,
}

struct Stage<'a> {
    layout: &'a Layout,
    hops: Vec<Hop>,
    /// By rank and strand: each mark that its counter has reached, and when.
    counters: HashMap<(Rank, usize), Vec<(usize, usize)>>,
    /// By sender, receiver, tag and emptiness: the hops of the messages under way.
    post: HashMap<Route, VecDeque<usize>>,
    /// The receives that each strand has posted and not awaited.
    posted: HashMap<(Rank, usize), VecDeque<Route>>,
    steps_taken: usize,
}

pub fn play(layout: &Layout, candidate: &Candidate) -> Result<Vec<Hop>> {
    let mut cursors = Vec::new();
    for rank in 0..layout.size() {
        let start = |(number, strand)| Cursor {
            rank,
            number,
            strand,
            next_round: 0,
            steps: VecDeque::new(),
            clock: 0,
        };
        cursors.extend(candidate.plan(rank).strands.into_iter().enumerate().map(start));
    }
    let (counters, post, posted) = Default::default();
    let mut stage = Stage { layout, hops: vec![Hop::default()], counters, post, posted, steps_taken: 0 };
    while !cursors.is_empty() {
        let before = stage.steps_taken;
        cursors.retain_mut(|cursor| !stage.finishes(cursor));
        ensure!(stage.steps_taken < MOST_STEPS, "this plan is too long to draw; ask for fewer --bytes");
        assert!(cursors.is_empty() || stage.steps_taken > before, "plans are proved not to deadlock");
    }
    Ok(stage.hops)
}

impl Stage<'_> {
    /// Runs a strand until it has to wait.
    fn finishes(&mut self, cursor: &mut Cursor) -> bool {
        while self.steps_taken < MOST_STEPS {
            if let Some(step) = cursor.steps.front() {
                let Some(clock) = self.take(cursor, step) else { return false };
                cursor.clock = cursor.clock.max(clock);
                cursor.steps.pop_front();
                self.steps_taken += 1;
            } else if cursor.next_round < cursor.strand.rounds() {
                let mut steps = Vec::new();
                cursor.strand.write_round(cursor.next_round, &mut steps);
                (cursor.steps, cursor.next_round) = (steps.into(), cursor.next_round + 1);
            } else {
                return true;
            }
        }
        false
    }

    /// Returns the hop that the step has waited for, or `None` if it must wait on.
    fn take(&mut self, cursor: &Cursor, step: &Step) -> Option<usize> {
        let &Cursor { rank, number, clock, .. } = cursor;
        match *step {
            Step::Signal { mark } => self.counters.entry((rank, number)).or_default().push((mark, clock)),
            Step::Await { ref locals, strand, mark: mark @ 1.. } => {
                let node = self.layout.node_of(rank);
                return locals.clone().try_fold(clock, |latest, local| {
                    let marks = self.counters.get(&(self.layout.rank_at(node, local), strand))?;
                    Some(latest.max(marks.get(marks.partition_point(|&(reached, _)| reached < mark))?.1))
                });
            }
            Step::Send { to, tag, bytes, .. } => {
                self.post.entry((rank, to, tag, bytes == 0)).or_default().push_back(clock + 1);
                self.hops.resize_with(self.hops.len().max(clock + 2), Hop::default);
                let load = self.hops[clock + 1].loads.entry((rank, to)).or_default();
                *load = Load { messages: load.messages + 1, bytes: load.bytes + bytes };
            }
            Step::PostReceive { from, tag, bytes, .. } => {
                let awaiter = cursor.strand.awaiter.unwrap_or(number);
                self.posted.entry((rank, awaiter)).or_default().push_back((from, rank, tag, bytes == 0));
            }
            Step::AwaitReceive { count } => {
                let posted = self.posted.get_mut(&(rank, number))?;
                let awaited = || posted.iter().take(count);
                let has_come = |route| {
                    self.post.get(route).map_or(0, VecDeque::len)
                        >= awaited().filter(|it| *it == route).count()
                };
                if !awaited().all(has_come) {
                    return None;
                }
                return posted
                    .drain(..count)
                    .filter_map(|route| self.post.get_mut(&route)?.pop_front())
                    .max();
            }
            _ => work(step)
                .into_iter()
                .for_each(|work| _ = self.hops[clock].work.entry(work).or_default().insert(rank)),
        }
        Some(clock)
    }
}

/// A sender, a receiver, a tag, and whether the messages are empty.
type Route = (Rank, Rank, u8, bool);

fn work(step: &Step) -> Option<Work> {
    match step {
        Step::Copy { to, .. } if to.first.space == Space::Shared => Some(Work::Share),
        Step::Copy { from, .. } if from.first.space == Space::Shared => Some(Work::Collect),
        Step::Fetch { .. } => Some(Work::Fetch),
        Step::Combine { .. } | Step::Fold { .. } => Some(Work::Combine),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use clap::ValueEnum;
    use shoal_plan::{Lane, Machine, candidates};

    use super::*;
    use crate::case::{Case, Kind, Op};

    #[test]
    fn every_candidate_plays_to_its_end_and_a_small_allreduce_takes_the_predicted_hops() {
        let layout = Arc::new(Layout::cyclic(&[3, 1, 2, 2]));
        for (&kind, bytes) in Kind::value_variants().iter().flat_map(|kind| [(kind, 8), (kind, 1 << 20)]) {
            let call = Case::new(kind, Op::Sum, bytes, 5).call(layout.size());
            for candidate in candidates(&layout, &call, &Machine::default()) {
                let hops = play(&layout, &candidate).unwrap();
                if kind == Kind::Allreduce
                    && call.lane(layout.size()) == Lane::Small
                    && candidate.answers_to("exchange")
                {
                    assert_eq!(hops.len() - 1, candidate.cost.hops, "{}", candidate.name);
                }
            }
        }
    }
}
