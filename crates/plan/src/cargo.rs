//! What the messages of a small call carry.
//!
//! A node's *knowledge* of a range of nodes is whatever their ranks contribute to the result: nothing in a
//! barrier, the root's data if it is among them, all their blocks, or their reduced values.

use std::ops::Range;

use crate::order::{Merger, Operand, count_values, values};
use crate::pattern::Round;
use crate::site::{Site, copy};
use crate::{Call, Collective, Layout, Node, Place, Reduction, Rows, Space, Step};

/// The size of the knowledge of `nodes`.
pub(crate) fn knowledge_bytes(layout: &Layout, call: &Call, nodes: Range<Node>) -> usize {
    call.bytes
        * match call.collective {
            Collective::Broadcast { root } => usize::from(nodes.contains(&layout.node_of(root))),
            Collective::Allgather => layout.first_seat(nodes.end) - layout.first_seat(nodes.start),
            Collective::Reduce { reduction, .. } | Collective::Allreduce(reduction) => {
                count_values(layout, nodes, reduction)
            }
            Collective::Barrier | Collective::Alltoall | Collective::Uneven(_) => 0,
        }
}

/// One rank's handling of its node's knowledge, in the order in which these are called.
pub(crate) trait Cargo {
    /// Puts this rank's contribution where the node's leaders can read it.
    fn deposit(&mut self, site: &mut Site, steps: &mut Vec<Step>);

    /// Starts a round. Returns where to send from and where each part is to arrive, which all ranks of the
    /// node must agree on.
    fn open(
        &mut self,
        site: &mut Site,
        round: &Round,
        role: Role,
        steps: &mut Vec<Step>,
    ) -> (Place, Vec<Place>);

    /// Where there is one leader, lets it do the last of the work once for all.
    fn conclude(&mut self, site: &mut Site, steps: &mut Vec<Step>);

    /// Stores the result.
    fn deliver(&mut self, site: &mut Site, steps: &mut Vec<Step>);
}

/// What a rank has to do with the node's knowledge in a round.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Role {
    /// Keeps it for the node.
    Keeper,
    /// Needs it too, to send it.
    Sender,
    /// Nothing.
    Bystander,
}

/// The cargo for the site's call, on a node with a single leader or with several.
pub(crate) fn for_call(site: &mut Site, single_leader: bool) -> Box<dyn Cargo> {
    match site.call.collective.reduction() {
        Some(reduction) => Box::new(Reduced::new(site, reduction, single_leader)),
        None => Box::new(Moved::new(site)),
    }
}

/// Data that is only moved has a home in shared space, where it arrives and stays.
struct Moved {
    home: Place,
}

impl Moved {
    fn new(site: &mut Site) -> Self {
        let home = match site.call.collective {
            Collective::Broadcast { root } if site.layout.node_of(root) == site.node => {
                site.note(site.layout.local_of(root), site.call.bytes)
            }
            Collective::Allgather => site.shared(site.layout.size() * site.call.bytes),
            _ => site.note(0, site.call.bytes),
        };
        Self { home }
    }

    fn place_of_seat(&self, site: &Site, seat: usize) -> Place {
        self.home + if site.call.collective == Collective::Allgather { seat * site.call.bytes } else { 0 }
    }
}

impl Cargo for Moved {
    fn deposit(&mut self, site: &mut Site, steps: &mut Vec<Step>) {
        if site.call.collective.root().is_none_or(|root| root == site.rank) {
            copy(
                steps,
                site.input(),
                self.place_of_seat(site, site.layout.seat_of(site.rank)),
                site.call.bytes,
            );
        }
    }

    fn open(&mut self, site: &mut Site, round: &Round, _: Role, _: &mut Vec<Step>) -> (Place, Vec<Place>) {
        let place = |nodes: &Range<Node>| self.place_of_seat(site, site.layout.first_seat(nodes.start));
        let own = round.parts.iter().find(|part| part.source.is_none());
        (
            own.map_or(self.home, |part| place(&part.nodes)),
            round.parts.iter().map(|part| place(&part.nodes)).collect(),
        )
    }

    fn conclude(&mut self, _: &mut Site, _: &mut Vec<Step>) {}

    fn deliver(&mut self, site: &mut Site, steps: &mut Vec<Step>) {
        let bytes = site.call.bytes;
        if site.call.collective != Collective::Allgather {
            return copy(steps, self.home, Space::Output.at(0), bytes);
        }
        for seat in 0..site.layout.size() {
            let block = Space::Output.at(site.layout.rank_in_seat(seat) * bytes);
            copy(steps, self.place_of_seat(site, seat), block, bytes);
        }
    }
}

/// Values are merged at the start of each round, by every leader that needs them: repeating a little
/// arithmetic is quicker than waiting for another core.
struct Reduced {
    reduction: Reduction,
    merger: Merger,
    notes: Rows,
    /// What the node knows, not yet merged. Empty once a reduce has passed it on for good.
    operands: Vec<Operand<Place>>,
    nodes: Range<Node>,
    /// Whether this rank's own input is read where it lies.
    reads_input: bool,
    result: Option<Place>,
}

impl Reduced {
    fn new(site: &mut Site, reduction: Reduction, single_leader: bool) -> Self {
        let merger = Merger::new(site, reduction, site.call.bytes);
        let notes = site.notes(site.call.bytes);
        // The node spins on a single leader's note, so it is best left alone until the result is there.
        let reads_input = single_leader && site.local == 0;
        let operand = |(local, rank)| {
            let at = if reads_input && local == 0 { site.input() } else { notes.row(local) };
            Operand { ranks: rank..rank + 1, at }
        };
        let operands = site.layout.ranks_on(site.node).enumerate().map(operand).collect();
        Self {
            reduction,
            merger,
            notes,
            operands,
            nodes: site.node..site.node + 1,
            reads_input,
            result: None,
        }
    }

    fn merge(&mut self, site: &Site, to: Place, steps: &mut Vec<Step>) {
        let results = values(&site.layout, self.nodes.clone(), self.reduction);
        self.merger.arrange(&mut self.operands);
        self.merger.merge(&self.operands, |&at| at, &results, to.every(site.call.bytes), steps);
    }
}

impl Cargo for Reduced {
    fn deposit(&mut self, site: &mut Site, steps: &mut Vec<Step>) {
        if !self.reads_input {
            copy(steps, site.input(), self.notes.row(site.local), site.call.bytes);
        }
    }

    fn open(
        &mut self,
        site: &mut Site,
        round: &Round,
        role: Role,
        steps: &mut Vec<Step>,
    ) -> (Place, Vec<Place>) {
        let bytes = site.call.bytes;
        let parts: Vec<_> =
            round.parts.iter().map(|part| values(&site.layout, part.nodes.clone(), self.reduction)).collect();
        let rows = site.shared(parts.iter().map(Vec::len).sum::<usize>() * bytes).every(bytes);
        let (mut operands, mut places, mut outgoing) = (Vec::new(), Vec::new(), rows.first);
        for (part, values) in round.parts.iter().zip(parts) {
            let first = operands.len();
            places.push(rows.row(first));
            if part.source.is_none() && role != Role::Bystander && !self.operands.is_empty() {
                outgoing =
                    if role == Role::Keeper { rows.row(first) } else { site.scratch(values.len() * bytes) };
                self.merge(site, outgoing, steps);
            }
            operands.extend(
                values.into_iter().zip(first..).map(|(ranks, row)| Operand { ranks, at: rows.row(row) }),
            );
        }
        let everyone_needs_all = site.call.collective.root().is_none();
        let complete = round.parts.iter().all(|part| match part.source {
            Some(link) => link.rootward || everyone_needs_all,
            None => !self.operands.is_empty(),
        });
        (self.operands, self.nodes) = (if complete { operands } else { Vec::new() }, round.span());
        (outgoing, places)
    }

    fn conclude(&mut self, site: &mut Site, steps: &mut Vec<Step>) {
        if self.operands.is_empty() || site.locals == 1 {
            return;
        }
        self.result = Some(self.notes.first);
        if site.local == 0 {
            self.merge(site, self.notes.first, steps);
        }
    }

    fn deliver(&mut self, site: &mut Site, steps: &mut Vec<Step>) {
        match self.result {
            Some(result) => copy(steps, result, Space::Output.at(0), site.call.bytes),
            None => self.merge(site, Space::Output.at(0), steps),
        }
    }
}
