//! Proves an all-to-all among equal nodes one node at a time, in the memory of one.
//!
//! Each node should do what every other does, with all ranks turned by the distance between the two. So a node is run against
//! itself: what it sends `d` nodes on comes back, turned, from `d` nodes before. If all nodes pass that, and have sent the same
//! messages at the same times, then each got just what the others send, and their runs together are a run of the whole.

use std::hash::{DefaultHasher, Hash, Hasher};

use shoal_plan::{Call, Collective, Layout, Node, Plan};

use super::meaning::Meaning;
use super::node::NodeRun;
use super::post::{Message, Route};
use super::run::{Run, admit, with_growing_recall};
use super::symbol::{Symbol, Value};
use super::{Flaw, Proof};

/// Checks the `plans` of the ranks of `node`. Also returns a digest of their messages, which must be the same for every node.
pub fn check_node(
    layout: &Layout,
    calls: &[Call],
    node: Node,
    plans: &[Plan],
) -> Result<(Proof, u64), Box<Flaw>> {
    let (locals, size) = (layout.most_locals(), layout.size());
    assert!(
        calls[0].collective == Collective::Alltoall && layout.is_block() && size == locals * layout.nodes()
    );
    for (rank, plan) in layout.ranks_on(node).zip(plans) {
        admit(plan, &plans[0]).map_err(|breach| breach.at(rank, None))?;
    }
    let (meaning, mut digest) = (Meaning::new(layout, calls), DefaultHasher::new());
    let turn = |from: Node, to: Node| Turn {
        ranks: (size + to * locals - from * locals) % size,
        size,
        locals,
        block_bytes: calls[0].bytes,
    };
    let start = |recall| vec![NodeRun::new(&meaning, node, calls, |rank| &plans[rank % locals], recall)];
    let proof = with_growing_recall(layout, start, |run: &mut Run| {
        digest = DefaultHasher::new();
        (plans[0].lane as u8).hash(&mut digest);
        run.finish(|nodes| {
            let post = &mut nodes[0].post;
            post.outbox.len().hash(&mut digest);
            for message in post.outbox.drain(..) {
                let Message { route, value, started, .. } = turn(node, 0).message(&message);
                (route, value, started).hash(&mut digest);
                post.inbox.push(Box::new(turn(layout.node_of(message.route.to), node).message(&message)));
            }
            post.inbox.len()
        })
    })?;
    Ok((proof, digest.finish()))
}

/// Adds a whole number of nodes to every rank, and wraps round.
struct Turn {
    ranks: usize,
    size: usize,
    locals: usize,
    block_bytes: usize,
}

impl Turn {
    fn rank(&self, rank: usize) -> usize {
        (rank + self.ranks) % self.size
    }

    fn message(&self, Message { route, value, started, sent_at }: &Message) -> Message {
        Message {
            route: Route { from: self.rank(route.from), to: self.rank(route.to), tag: route.tag },
            value: self.value(value),
            started: started.turned(self.ranks, self.size),
            sent_at: sent_at.clone(),
        }
    }

    /// What one rank has for one node stays in one piece.
    fn value(&self, value: &Value) -> Value {
        let (mut turned, run_bytes) = (Value::default(), self.locals * self.block_bytes);
        for (mut first, mut left_bytes) in value.runs() {
            while left_bytes > 0 {
                let (block, within) = (first.position / self.block_bytes, first.position % self.block_bytes);
                let block = self.rank(block / self.size) * self.size + self.rank(block % self.size);
                let bytes = left_bytes.min(run_bytes - first.position % run_bytes);
                turned.push(Symbol { position: block * self.block_bytes + within, ..first }, bytes);
                (first, left_bytes) = (first + bytes, left_bytes - bytes);
            }
        }
        turned
    }
}
