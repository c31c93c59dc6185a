//! Thousands of agreements at once, and long packets.

use std::collections::VecDeque;
use std::time::Duration;

use fastrand::Rng;
use shoal_wire::RangeSet;

use super::entering;
use crate::control::{Entry, Purpose, Report, View, decode, encode};
use crate::{Agent, AgentConfig, Vitals};

const STEP: Duration = Duration::from_millis(20);

/// Agents whose links each take so many packets in a step, first come first served, and drop what two seconds cannot clear.
pub struct Narrows {
    pub agents: Vec<Agent>,
    pub views: Vec<View>,
    /// The processes that have ended.
    pub ended: RangeSet,
    locals: usize,
    packets_per_step: usize,
    queues: Vec<VecDeque<(usize, Vec<u8>)>>,
    now: Duration,
}

impl Narrows {
    pub fn new(nodes: usize, locals: usize, packets_per_second: usize) -> Self {
        let places = (0..nodes * locals).map(|process| (process / locals) as u32).collect();
        let config = AgentConfig::new(0, places);
        let mut narrows = Self {
            agents: (0..nodes).map(|node| Agent::new(&AgentConfig { node, ..config.clone() })).collect(),
            views: vec![View::default(); nodes],
            ended: RangeSet::EMPTY,
            locals,
            packets_per_step: packets_per_second / 50,
            queues: vec![VecDeque::new(); nodes],
            now: Duration::ZERO,
        };
        narrows.run_until(2, |_| true, |_| false);
        narrows
    }

    /// Returns whether `is_done` has come to hold for every view within `seconds`. Nobody may fall silent or into doubt.
    pub fn run_until(
        &mut self,
        seconds: usize,
        mut passes: impl FnMut(&[u8]) -> bool,
        is_done: impl Fn(&View) -> bool,
    ) -> bool {
        (0..50 * seconds).any(|_| {
            self.now += STEP;
            for (node, agent) in self.agents.iter_mut().enumerate() {
                let vitals = (node * self.locals..(node + 1) * self.locals).map(|sorted_index| {
                    if self.ended.contains(sorted_index) { Vitals::Ended } else { Vitals::BeatAt(self.now) }
                });
                let actions = agent.tick(self.now, &vitals.collect::<Vec<_>>());
                self.queues[node].extend(actions.packets);
                self.queues[node].truncate(100 * self.packets_per_step);
                if let Some(view) = actions.view.map(|view| view.bytes) {
                    self.views[node] = decode(&view).expect("ranks can read it");
                }
                let view = &self.views[node];
                assert!(view.silent.is_empty() && !view.is_in_doubt, "node {node} at {:?}", self.now);
            }
            for (from, queue) in self.queues.iter_mut().enumerate() {
                let leaving = queue.drain(..queue.len().min(self.packets_per_step));
                for (to, bytes) in leaving.filter(|(_, bytes)| passes(bytes)) {
                    self.agents[to].receive(from, &bytes);
                }
            }
            self.views.iter().all(&is_done)
        })
    }
}

fn shrink_many(nodes: usize, count: usize, packets_per_second: usize, loss_percent: u8) {
    let (mut narrows, mut rng) = (Narrows::new(nodes, 1, packets_per_second), Rng::with_seed(1));
    let first = entering(Purpose::Shrink, nodes).entries.remove(0);
    let entry = |number| {
        let mut entry: Entry = first.clone();
        entry.key.comm.id = entry.key.comm.id.child([1, number as u64]);
        entry
    };
    let report = encode(&Report { entries: (0..count).map(entry).collect(), ..Report::default() });
    narrows.agents.iter_mut().for_each(|agent| agent.read_report(0, &report));
    let is_over =
        narrows.run_until(30, |_| rng.u8(..100) >= loss_percent, |view| view.decisions.len() == count);
    assert!(narrows.views.iter().all(|view| view.failure_log == Default::default()), "healthy ranks are out");
    assert!(is_over, "it goes on after 30 s");
}

#[test]
fn three_thousand_shrinks_on_a_narrow_link_keep_everybody_and_end_in_time() {
    shrink_many(9, 3000, 1000, 0);
}

#[test]
fn five_hundred_do_on_a_link_that_is_far_narrower_and_lossy() {
    shrink_many(9, 500, 100, 10);
}

#[test]
#[ignore = "large"]
fn ten_thousand_do_on_a_lossy_link() {
    shrink_many(3, 10_000, 1000, 10);
}

/// Half of 32,768 processes die, scattered, so the failure log and the decision take 4 KiB each.
#[test]
fn a_long_ledger_passes_a_lossy_network_that_drops_fragments() {
    const NODES: usize = 16;
    const LOCALS: usize = 2048;
    let (mut narrows, mut rng) = (Narrows::new(NODES, LOCALS, 10_000), Rng::with_seed(1));
    narrows.ended = (0..NODES * LOCALS).filter(|_| rng.bool()).collect();
    let report = encode(&entering(Purpose::Shrink, NODES * LOCALS));
    for agent in &mut narrows.agents {
        (0..LOCALS).for_each(|local| agent.read_report(local, &report));
    }
    // The MAC and the headers of IPv6 take 77 bytes of an MTU of 1,280.
    let passes = |bytes: &[u8]| bytes.len() <= 1203 && rng.u8(..10) > 0;
    assert!(narrows.run_until(10, passes, |view| !view.decisions.is_empty()), "there is no decision");
    assert!(narrows.views.iter().all(|view| view.decisions[0].1.failed == narrows.ended));
}
