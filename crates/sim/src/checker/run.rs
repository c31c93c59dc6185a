//! Runs all nodes side by side, and carries their messages over whenever all have stopped.

use rayon::prelude::*;
use shoal_plan::limits::STRANDS;
use shoal_plan::{Call, Layout, Plan};

use super::meaning::Meaning;
use super::node::NodeRun;
use super::{Breach, Flaw, Proof, Rule, require};

/// How long signals are remembered at first, in a node's changes of clock, and by how much that grows when it is too short.
const FIRST_RECALL: usize = 2048;
const RECALL_GROWTH: usize = 4;

/// In a smaller communicator, a node's share of the work is too short to be worth handing to another thread.
const PARALLEL_RANKS: usize = 1024;

pub fn prove(layout: &Layout, calls: &[Call], plans: &[Plan]) -> Result<Proof, Box<Flaw>> {
    for (rank, plan) in plans.iter().enumerate() {
        admit(plan, &plans[0]).map_err(|breach| breach.at(rank, None))?;
    }
    let meaning = Meaning::new(layout, calls);
    let start = |recall| {
        (0..layout.nodes())
            .map(|node| NodeRun::new(&meaning, node, calls, |rank| &plans[rank], recall))
            .collect()
    };
    with_growing_recall(layout, start, |run| run.finish(|nodes| carry_messages(layout, nodes)))
}

/// Has `finish` judge the nodes that `start` makes with a given recall, until no forgotten signal can be to blame.
pub fn with_growing_recall<'a>(
    layout: &'a Layout,
    start: impl Fn(usize) -> Vec<NodeRun<'a>>,
    mut finish: impl FnMut(&mut Run) -> Result<Proof, Box<Flaw>>,
) -> Result<Proof, Box<Flaw>> {
    let mut recall = FIRST_RECALL;
    loop {
        let mut run = Run { layout, nodes: start(recall) };
        let verdict = finish(&mut run);
        // A forgotten signal only takes order away, so what is proved without it stands.
        if verdict.is_ok() || !run.nodes.iter().any(|node| node.counters.has_lapsed) {
            return verdict;
        }
        recall *= RECALL_GROWTH;
    }
}

pub fn admit(plan: &Plan, first: &Plan) -> Result<(), Breach> {
    require!(plan.lane == first.lane, Malformed, "its lane is {:?}, unlike rank 0's", plan.lane);
    require!(plan.strands.len() <= STRANDS, Malformed, "it has {} strands", plan.strands.len());
    Ok(())
}

/// Carries the sent messages to their nodes, and returns how many there were.
fn carry_messages(layout: &Layout, nodes: &mut [NodeRun]) -> usize {
    let mut carried = 0;
    for from in 0..nodes.len() {
        for message in std::mem::take(&mut nodes[from].post.outbox) {
            nodes[layout.node_of(message.route.to)].post.inbox.push(message);
            carried += 1;
        }
    }
    carried
}

pub struct Run<'a> {
    layout: &'a Layout,
    nodes: Vec<NodeRun<'a>>,
}

impl<'a> Run<'a> {
    /// `carry` moves the messages that have been sent, and returns how many there were.
    pub fn finish(&mut self, mut carry: impl FnMut(&mut [NodeRun]) -> usize) -> Result<Proof, Box<Flaw>> {
        let mut messages = 0;
        loop {
            self.on_each_node(NodeRun::run)?;
            match carry(&mut self.nodes) {
                0 => break,
                carried => messages += carried,
            }
        }
        self.check_that_all_ended()?;
        self.on_each_node(NodeRun::judge)?;
        self.nodes.iter().try_for_each(|node| node.post.close())?;
        Ok(Proof { steps: self.nodes.iter().map(|node| node.steps).sum(), messages })
    }

    /// Returns the flaw of the first node that has one.
    fn on_each_node(&mut self, work: fn(&mut NodeRun<'a>) -> Result<(), Box<Flaw>>) -> Result<(), Box<Flaw>> {
        if self.layout.size() < PARALLEL_RANKS {
            return self.nodes.iter_mut().try_for_each(work);
        }
        self.nodes.par_iter_mut().find_map_first(|node| work(node).err()).map_or(Ok(()), Err)
    }

    fn check_that_all_ended(&self) -> Result<(), Box<Flaw>> {
        const SHOWN: usize = 12;
        let mut stuck = self.nodes.iter().flat_map(NodeRun::unfinished);
        let Some((rank, site)) = stuck.next() else { return Ok(()) };
        let others = stuck.take(SHOWN).map(|(rank, site)| format!("\n  so does rank {rank} at {site:?}"));
        Err(Breach(Rule::Deadlock, format!("it waits for ever{}", others.collect::<String>()))
            .at(rank, Some(site)))
    }
}
