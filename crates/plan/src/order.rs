//! The order of reduction, defined once, on the communicator's ranks.
//!
//! ```text
//! reduce(lo, hi) = x[lo]                                      if hi - lo = 1
//!                = op(reduce(lo, lo + h), reduce(lo + h, hi))   h = the largest power of two < hi - lo
//! ```
//!
//! The tree is fixed and the route is free: whoever knows some ranks' inputs combines them as far as the tree
//! allows, and passes on one value for each complete subtree. Of 7 ranks, a node that holds 1 to 5 sends
//! three values: `x1`, `(x2 x3)` and `(x4 x5)`. An operation that is free of order always yields one value.

use std::ops::Range;

use crate::builder::{PlanBuilder, distance};
use crate::{BufferOffset, Layout, Node, Rank, Reduction, Rows, Step};

/// The ranks under one vertex of the tree.
pub(crate) type Subtree = Range<Rank>;

/// The values that the ranks of `nodes` can be reduced to, in the order of their ranks.
pub(crate) fn values(layout: &Layout, nodes: Range<Node>, reduction: Reduction) -> Vec<Subtree> {
    let size = layout.size();
    if !reduction.ordered {
        return std::iter::once(0..size).collect();
    }
    layout.runs_on(nodes).into_iter().flat_map(|run| subtrees(run, size)).collect()
}

/// How many [`values`] there are.
pub(crate) fn count_values(layout: &Layout, nodes: Range<Node>, reduction: Reduction) -> usize {
    let count = |run| subtrees(run, layout.size()).count();
    if reduction.ordered { layout.runs_on(nodes).into_iter().map(count).sum() } else { 1 }
}

/// The largest subtrees within a run. A subtree is an aligned power of two of ranks, cut off at the communicator's end.
fn subtrees(mut run: Range<Rank>, size: usize) -> impl Iterator<Item = Subtree> {
    std::iter::from_fn(move || {
        let fitting = run.len().checked_ilog2()? + u32::from(run.end == size);
        let start = run.start;
        run.start = size.min(start + (1 << fitting.min(start.trailing_zeros())));
        Some(start..run.start)
    })
}

/// The values that some disjoint subtrees of a communicator of `size` ranks can be reduced to.
pub(crate) fn coalesce(
    subtrees: impl Iterator<Item = Subtree>,
    size: usize,
    reduction: Reduction,
) -> Vec<Subtree> {
    let mut stack: Vec<Subtree> = Vec::new();
    if !reduction.ordered {
        stack.push(0..size);
        return stack;
    }
    let mut subtrees: Vec<_> = subtrees.collect();
    subtrees.sort_unstable_by_key(|subtree| subtree.start);
    for mut right in subtrees {
        while let Some(left) = stack.pop_if(|left| are_siblings(left, &right, size)) {
            right.start = left.start;
        }
        stack.push(right);
    }
    stack
}

fn are_siblings(left: &Subtree, right: &Subtree, size: usize) -> bool {
    let balanced = right.len() == left.len() || right.end == size && right.len() < left.len();
    left.end == right.start && left.start.is_multiple_of(2 * left.len()) && balanced
}

/// A value that is at hand. What `at` means is up to the algorithm, which turns it into a [`BufferOffset`].
#[derive(Clone)]
pub(crate) struct Operand<T> {
    pub ranks: Subtree,
    pub at: T,
}

/// Writes the steps that turn some values into fewer.
#[derive(Clone)]
pub(crate) struct Merger {
    ordered: bool,
    /// A row for each level of the tree, or two where the order is free.
    temporaries: Rows,
}

impl Merger {
    /// A merger for values of up to `bytes`.
    pub fn new(builder: &mut PlanBuilder, reduction: Reduction, bytes: usize) -> Self {
        let levels = builder.layout.size().next_power_of_two().ilog2() as usize + 1;
        let levels = if reduction.ordered { levels } else { levels.min(2) };
        Self { ordered: reduction.ordered, temporaries: builder.scratch(levels * bytes).every(bytes) }
    }

    /// Puts the operands in the order that [`merge`](Self::merge) needs.
    pub fn arrange<T>(&self, operands: &mut [Operand<T>]) {
        if self.ordered {
            operands.sort_by_key(|operand| operand.ranks.start);
        }
    }

    /// Computes each of `results` into a row of `to`, whose stride is the size of a value.
    pub fn merge<T>(
        &self,
        mut operands: &[Operand<T>],
        place: impl Fn(&T) -> BufferOffset,
        results: &[Subtree],
        to: Rows,
        steps: &mut Vec<Step>,
    ) {
        let mut writer = Writer { merger: self, place, bytes: to.stride, steps };
        for (row, result) in results.iter().enumerate() {
            let under;
            (under, operands) = operands.split_at(operands.partition_point(|o| o.ranks.end <= result.end));
            writer.evaluate(under, to.row(row), 0);
        }
    }

    /// Replaces each operand by the reduction of all up to it. They are in rank order, and start at rank 0.
    pub fn scan<T>(
        &self,
        operands: &[Operand<T>],
        place: &impl Fn(&T) -> BufferOffset,
        bytes: usize,
        steps: &mut Vec<Step>,
    ) {
        let first = place(&operands[0].at);
        if operands[0].ranks.len() == 1 {
            steps.push(Step::Fold { from: first.every(0), count: 1, to: first, bytes });
        }
        let mut extend = |left: &Operand<T>, right: &Operand<T>| {
            let (left, right) = (place(&left.at), place(&right.at));
            steps.push(Step::Combine { left, right, to: right, bytes });
        };
        if self.ordered {
            sklansky(operands, &mut extend);
        } else {
            operands.windows(2).for_each(|pair| extend(&pair[0], &pair[1]));
        }
    }
}

/// Scans both subtrees, and then extends each operand on the right by the last on the left. For every prefix, that is
/// the reference tree.
fn sklansky<T>(operands: &[Operand<T>], extend: &mut impl FnMut(&Operand<T>, &Operand<T>)) {
    if operands.len() > 1 {
        let (left, right) = operands.split_at(left_operands(operands));
        sklansky(left, extend);
        sklansky(right, extend);
        right.iter().for_each(|operand| extend(&left[left.len() - 1], operand));
    }
}

/// How many of a subtree's operands belong to its left.
fn left_operands<T>(operands: &[Operand<T>]) -> usize {
    let (lo, hi) = (operands[0].ranks.start, operands[operands.len() - 1].ranks.end);
    let middle = lo + (hi - lo).next_power_of_two() / 2;
    operands.partition_point(|operand| operand.ranks.start < middle)
}

struct Writer<'a, P> {
    merger: &'a Merger,
    place: P,
    bytes: usize,
    steps: &'a mut Vec<Step>,
}

impl<P> Writer<'_, P> {
    /// Only the last step writes `to`, which may therefore be one of the operands.
    fn evaluate<T>(&mut self, operands: &[Operand<T>], to: BufferOffset, level: usize)
    where
        P: Fn(&T) -> BufferOffset,
    {
        let (from, count) = self.foldable_prefix(operands);
        if count == operands.len() {
            return self.steps.push(Step::Fold { from, count, to, bytes: self.bytes });
        }
        let (left, right) = operands.split_at(self.split(operands));
        let (left, right) = (self.operand(left, level), self.operand(right, level + 1));
        self.steps.push(Step::Combine { left, right, to, bytes: self.bytes });
    }

    fn operand<T>(&mut self, operands: &[Operand<T>], level: usize) -> BufferOffset
    where
        P: Fn(&T) -> BufferOffset,
    {
        if let [only] = operands {
            return (self.place)(&only.at);
        }
        let temporary = self.merger.temporaries.row(level);
        self.evaluate(operands, temporary, level);
        temporary
    }

    /// How many operands belong to the left.
    fn split<T>(&self, operands: &[Operand<T>]) -> usize
    where
        P: Fn(&T) -> BufferOffset,
    {
        if self.merger.ordered {
            return left_operands(operands);
        }
        // The last break in the stride, so that the right is one fold and the recursion needs no more rows.
        let mut start = 0;
        loop {
            match start + self.foldable_prefix(&operands[start..]).1 {
                end if end == operands.len() => return start,
                end => start = end,
            }
        }
    }

    /// The leading operands that lie at a fixed stride and are leaves of one depth.
    fn foldable_prefix<T>(&self, operands: &[Operand<T>]) -> (Rows, usize)
    where
        P: Fn(&T) -> BufferOffset,
    {
        let first = (self.place)(&operands[0].at);
        let Some(stride) = operands.get(1).and_then(|second| distance(first, (self.place)(&second.at)))
        else {
            return (first.every(0), 1);
        };
        let width = operands[0].ranks.len();
        let fits = |(row, operand): &(usize, &Operand<T>)| {
            let level =
                operand.ranks.len() == width || row + 1 == operands.len() && operand.ranks.len() < width;
            (level || !self.merger.ordered) && (self.place)(&operand.at) == first + row * stride
        };
        (first.every(stride), operands.iter().enumerate().take_while(fits).count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUM: Reduction = Reduction { element_bytes: 8, ordered: true };

    #[test]
    fn a_node_sends_one_value_for_each_complete_subtree() {
        let layout = Layout::block(&[1, 5, 1]);
        assert_eq!(values(&layout, 1..2, SUM), [1..2, 2..4, 4..6]);
        assert_eq!(values(&layout, 1..3, SUM), [1..2, 2..4, 4..7]);
    }

    #[test]
    fn values_are_what_joining_siblings_leaves() {
        let scattered = Layout::new((0..700).map(|rank| rank / 3 * (rank / 5) % 7));
        let sizes = [70, 1, 129, 64, 3, 40, 200];
        for layout in [Layout::block(&sizes), Layout::cyclic(&sizes), Layout::block(&[64; 8]), scattered] {
            for nodes in (0..=layout.nodes()).flat_map(|end| (0..end).map(move |start| start..end)) {
                let leaves = nodes.clone().flat_map(|node| layout.ranks_on(node)).map(|rank| rank..rank + 1);
                let joined = coalesce(leaves, layout.size(), SUM);
                assert_eq!(count_values(&layout, nodes.clone(), SUM), joined.len());
                assert_eq!(values(&layout, nodes, SUM), joined);
            }
        }
    }

    #[test]
    fn an_aligned_node_sends_one_value() {
        assert_eq!(values(&Layout::block(&[64; 5]), 3..4, SUM).len(), 1);
    }
}
