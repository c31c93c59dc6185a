//! The start of every run, which needs no credit and is all there is of a small call.
//!
//! Among a few nodes, a head is sent even if its run is empty. It bears the run's digest, which the receiving node compares with its own,
//! and no rank of that node finishes before every head has passed.

use super::count_table::Run;
use super::{HEADS, Shape};
use crate::builder::{PlanBuilder, await_posted};
use crate::limits::STAMP_BYTES;
use crate::{BufferOffset, Step, Strand};

const TAG: u8 = 1;

const PACKED: usize = 1;
const VERIFIED: usize = 2;

struct Head<'a> {
    run: &'a Run,
    /// Where its stamp lies. The data follows.
    place: BufferOffset,
    bytes: usize,
    leader: usize,
}

pub(super) fn strand(builder: &mut PlanBuilder, shape: Shape, outgoing: &[Run], incoming: &[Run]) -> Strand {
    let [outgoing, incoming] = [outgoing, incoming].map(|runs| {
        let head = |run| Head::new(builder, shape, run);
        runs.iter().map(head).collect::<Vec<_>>()
    });
    let mut steps = Vec::new();
    if !outgoing.is_empty() {
        send(builder, shape, &outgoing, &mut steps);
    }
    if !incoming.is_empty() {
        receive(builder, shape, &incoming, &mut steps);
    }
    Strand::once(steps)
}

impl<'a> Head<'a> {
    fn new(builder: &mut PlanBuilder, shape: Shape, run: &'a Run) -> Self {
        let (bytes, leader) =
            (run.bytes.min(shape.head_bytes), shape.leader(&builder.layout, builder.node, run.peer, 0, None));
        Self { run, place: builder.shared(STAMP_BYTES + bytes), bytes, leader }
    }
}

fn send(builder: &PlanBuilder, shape: Shape, heads: &[Head], steps: &mut Vec<Step>) {
    heads.iter().for_each(|head| head.run.pack(0..head.bytes, head.place + STAMP_BYTES, steps));
    steps.push(Step::Signal { mark: PACKED });
    let mut mine = heads.iter().filter(|head| head.leader == builder.local).peekable();
    steps.extend(mine.peek().map(|_| builder.await_all(HEADS, PACKED)));
    for &Head { run, place, bytes, .. } in mine {
        let to = shape.counterpart(builder, run.peer, 0, None);
        steps.push(Step::Stamp { to: place, digest: run.digest });
        steps.push(Step::Send { to, tag: TAG, from: place, bytes: STAMP_BYTES + bytes });
    }
}

fn receive(builder: &PlanBuilder, shape: Shape, heads: &[Head], steps: &mut Vec<Step>) {
    let mine = heads.iter().filter(|head| head.leader == builder.local);
    let mine = mine.map(|head| (head, shape.counterpart(builder, head.run.peer, 0, None)));
    for (head, from) in mine.clone() {
        steps.push(Step::PostReceive { from, tag: TAG, to: head.place, bytes: STAMP_BYTES + head.bytes });
    }
    await_posted(steps);
    steps.extend(mine.map(|(head, from)| Step::Verify { from, at: head.place, digest: head.run.digest }));
    steps.push(Step::Signal { mark: VERIFIED });
    let leaders = heads.iter().map(|head| head.leader);
    let locals = leaders.clone().min().unwrap_or(0)..leaders.max().unwrap_or(0) + 1;
    steps.push(Step::Await { locals, strand: HEADS, mark: VERIFIED });
    heads.iter().for_each(|head| head.run.unpack(0..head.bytes, head.place + STAMP_BYTES, steps));
}
