//! What runs of bytes stand for, and what they ought to stand for in the end.

use std::ops::Add;

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_plan::{Call, Collective, Rank};
use smallvec::SmallVec;

use super::{Breach, require};

/// An expression over whole buffers. Equal expressions have equal numbers, and rank `r`'s input has number `r`.
type Term = u32;

/// A byte of a term's value. The bytes after it in a [`Piece`] continue it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Symbol {
    term: Term,
    /// Whether it has been through arithmetic, which makes NaNs canonical.
    canonical: bool,
    position: usize,
}

impl Add<usize> for Symbol {
    type Output = Self;

    fn add(self, bytes: usize) -> Self {
        Self { position: self.position + bytes, ..self }
    }
}

/// A run of consecutive symbols.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    pub first: Symbol,
    pub bytes: usize,
}

/// The contents of a range of memory, in as few pieces as possible.
#[derive(Default)]
pub struct Value(SmallVec<[Piece; 2]>);

impl Value {
    pub fn push(&mut self, first: Symbol, bytes: usize) {
        match self.0.last_mut() {
            Some(last) if last.first + last.bytes == first => last.bytes += bytes,
            _ if bytes == 0 => {}
            _ => self.0.push(Piece { first, bytes }),
        }
    }

    pub fn pieces(&self) -> &[Piece] {
        &self.0
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|piece| piece.bytes).sum()
    }

    /// Walks two values of one size together, cut wherever either is.
    fn zip<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (Symbol, Symbol, usize)> + 'a {
        let (mut lefts, mut rights) = (self.0.iter().copied(), other.0.iter().copied());
        let (mut left, mut right) = (lefts.next(), rights.next());
        std::iter::from_fn(move || {
            let (a, b) = (left?, right?);
            let bytes = a.bytes.min(b.bytes);
            let rest = |piece: Piece| {
                (piece.bytes > bytes)
                    .then(|| Piece { first: piece.first + bytes, bytes: piece.bytes - bytes })
            };
            left = rest(a).or_else(|| lefts.next());
            right = rest(b).or_else(|| rights.next());
            Some((a.first, b.first, bytes))
        })
    }
}

/// The terms of one call.
///
/// Collectives that only move data have a single term, all ranks' inputs end to end, so that the blocks of
/// neighbouring ranks merge into one piece.
pub struct Algebra {
    call: Call,
    size: usize,
    /// The operands of each term from number `size` on.
    operands: Vec<[Term; 2]>,
    numbers: FxHashMap<[Term; 2], Term>,
    /// The reference tree over all ranks.
    reference: Term,
    /// The terms that are known to take each rank once.
    accepted: FxHashSet<Term>,
}

impl Algebra {
    pub fn new(call: Call, size: usize) -> Self {
        let (operands, numbers, accepted) = Default::default();
        let mut algebra = Self { call, size, operands, numbers, reference: 0, accepted };
        algebra.reference = algebra.reference_tree(0, size);
        algebra
    }

    /// The data that `rank` brings to the call.
    pub fn contribution(&self, rank: Rank) -> Value {
        let mut value = Value::default();
        match self.call.collective {
            Collective::Reduce { .. } | Collective::Allreduce(_) => {
                value.push(Symbol { term: rank as Term, canonical: false, position: 0 }, self.call.bytes);
            }
            _ => value.push(self.datum(rank, 0), self.contribution_bytes()),
        }
        value
    }

    /// [`Step::Combine`](shoal_plan::Step::Combine).
    pub fn combine(&mut self, left: &Value, right: &Value) -> Result<Value, Breach> {
        let mut result = Value::default();
        for (a, b, bytes) in left.zip(right) {
            self.require_whole_elements(a, bytes)?;
            require!(a.position == b.position, Misaligned, "combines {} with {}", self.name(a), self.name(b));
            result.push(Symbol { term: self.apply([a.term, b.term]), canonical: true, ..a }, bytes);
        }
        Ok(result)
    }

    /// [`Step::Fold`](shoal_plan::Step::Fold).
    pub fn fold(&mut self, rows: &[Value]) -> Result<Value, Breach> {
        match rows {
            [row] => self.canonicalise(row),
            [left, right] => self.combine(left, right),
            _ => {
                let (left, right) = rows.split_at(left_size(rows.len()));
                let (left, right) = (self.fold(left)?, self.fold(right)?);
                self.combine(&left, &right)
            }
        }
    }

    /// Compares all of `rank`'s output with the reference.
    pub fn verify(&mut self, rank: Rank, output: &Value) -> Result<(), Breach> {
        let mut offset = 0;
        for (found, wanted, bytes) in output.zip(&self.reference(rank)) {
            let any_order = self.call.collective.reduction().is_some_and(|reduction| !reduction.ordered);
            let term =
                if any_order && self.takes_each_rank_once(found.term) { found.term } else { wanted.term };
            require!(
                found == Symbol { term, ..wanted },
                WrongResult,
                "byte {offset} of the output is {}, not {}",
                self.name(found),
                self.name(wanted)
            );
            offset += bytes;
        }
        Ok(())
    }

    fn reference(&self, rank: Rank) -> Value {
        let bytes = self.call.bytes;
        let mut value = Value::default();
        match self.call.collective {
            Collective::Barrier => {}
            Collective::Broadcast { root } => value.push(self.datum(root, 0), bytes),
            Collective::Allgather => value.push(self.datum(0, 0), bytes * self.size),
            Collective::Alltoall => {
                (0..self.size).for_each(|from| value.push(self.datum(from, rank * bytes), bytes))
            }
            Collective::Reduce { .. } | Collective::Allreduce(_) => {
                value.push(Symbol { term: self.reference, canonical: true, position: 0 }, bytes);
            }
        }
        value
    }

    fn reference_tree(&mut self, low: Rank, high: Rank) -> Term {
        if high - low == 1 {
            return low as Term;
        }
        let middle = low + left_size(high - low);
        let operands = [self.reference_tree(low, middle), self.reference_tree(middle, high)];
        self.apply(operands)
    }

    fn takes_each_rank_once(&mut self, term: Term) -> bool {
        if self.accepted.contains(&term) {
            return true;
        }
        let mut taken = vec![false; self.size];
        let mut unvisited = vec![term];
        while let Some(term) = unvisited.pop() {
            match self.operands_of(term) {
                Some(operands) => unvisited.extend(operands),
                None if std::mem::replace(&mut taken[term as Rank], true) => return false,
                None => {}
            }
        }
        !taken.contains(&false) && self.accepted.insert(term)
    }

    fn canonicalise(&self, row: &Value) -> Result<Value, Breach> {
        let mut result = Value::default();
        for &Piece { first, bytes } in row.pieces() {
            self.require_whole_elements(first, bytes)?;
            result.push(Symbol { canonical: true, ..first }, bytes);
        }
        Ok(result)
    }

    fn require_whole_elements(&self, first: Symbol, bytes: usize) -> Result<(), Breach> {
        let element_bytes = self.call.collective.reduction().map_or(0, |reduction| reduction.element_bytes);
        require!(element_bytes > 0, Malformed, "arithmetic in a call that has no operation");
        require!(
            first.position.is_multiple_of(element_bytes) && bytes.is_multiple_of(element_bytes),
            Misaligned,
            "{bytes} bytes from {} are not whole elements",
            self.name(first)
        );
        Ok(())
    }

    fn apply(&mut self, operands: [Term; 2]) -> Term {
        *self.numbers.entry(operands).or_insert_with(|| {
            self.operands.push(operands);
            (self.size + self.operands.len() - 1) as Term
        })
    }

    fn operands_of(&self, term: Term) -> Option<[Term; 2]> {
        (term as usize).checked_sub(self.size).map(|index| self.operands[index])
    }

    fn contribution_bytes(&self) -> usize {
        self.call.bytes * if self.call.collective == Collective::Alltoall { self.size } else { 1 }
    }

    fn datum(&self, rank: Rank, offset: usize) -> Symbol {
        Symbol { term: 0, canonical: false, position: rank * self.contribution_bytes() + offset }
    }

    fn name(&self, Symbol { term, canonical, position }: Symbol) -> String {
        if self.call.collective.reduction().is_none() {
            let bytes = self.contribution_bytes();
            return format!("byte {} of rank {}'s input", position % bytes, position / bytes);
        }
        format!("byte {position} of {}{}", self.spell(term, 0), if canonical { "" } else { " as it came" })
    }

    fn spell(&self, term: Term, depth: usize) -> String {
        const DEPTH: usize = 7;
        match self.operands_of(term) {
            None => format!("x{term}"),
            Some(_) if depth == DEPTH => "...".into(),
            Some([left, right]) => {
                format!("({} {})", self.spell(left, depth + 1), self.spell(right, depth + 1))
            }
        }
    }
}

/// The size of the left subtree of the reference tree: the largest power of two below `leaves`.
fn left_size(leaves: usize) -> usize {
    leaves.next_power_of_two() / 2
}
