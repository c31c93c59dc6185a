//! Arithmetic on symbols.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use rustc_hash::FxHashMap;
use shoal_plan::{Rank, Reduction};

use super::symbol::{Symbol, Term, Value};
use super::{Breach, require};

/// The terms of one call.
pub struct Terms {
    size: usize,
    /// The operands of each term from number `size` on.
    operands: Vec<[Term; 2]>,
    numbers: FxHashMap<[Term; 2], Term>,
    /// The terms that are known to take each of the first ranks once, and how many those are.
    prefixes: FxHashMap<Term, usize>,
}

impl Terms {
    pub fn new(size: usize) -> Self {
        let (operands, numbers, prefixes) = Default::default();
        Self { size, operands, numbers, prefixes }
    }

    pub fn reference_tree(&mut self, low: Rank, high: Rank) -> Term {
        if high - low == 1 {
            return low as Term;
        }
        let middle = low + left_size(high - low);
        let operands = [self.reference_tree(low, middle), self.reference_tree(middle, high)];
        self.apply(operands)
    }

    /// How many ranks a term takes, if they are the first so many and it takes each once.
    fn prefix_length(&mut self, term: Term) -> Option<usize> {
        if let Some(&length) = self.prefixes.get(&term) {
            return Some(length);
        }
        let (mut taken, mut length) = (vec![false; self.size], 0);
        let mut unvisited = vec![term];
        while let Some(term) = unvisited.pop() {
            match self.operands_of(term) {
                Some(operands) => unvisited.extend(operands),
                None if std::mem::replace(&mut taken[term as Rank], true) => return None,
                None => length += 1,
            }
        }
        (!taken[..length].contains(&false)).then(|| *self.prefixes.entry(term).or_insert(length))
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

    pub fn name(&self, Symbol { term, canonical, position }: Symbol) -> String {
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

/// One node's use of the terms. It remembers the answers, so that nodes on different threads seldom meet at the lock.
pub struct Algebra<'a> {
    terms: &'a Mutex<Terms>,
    reduction: Option<Reduction>,
    numbers: FxHashMap<[Term; 2], Term>,
    prefixes: FxHashMap<Term, Option<usize>>,
}

impl<'a> Algebra<'a> {
    pub fn new(terms: &'a Mutex<Terms>, reduction: Option<Reduction>) -> Self {
        Self { terms, reduction, numbers: FxHashMap::default(), prefixes: FxHashMap::default() }
    }

    /// The reference tree over some of the rows of `bytes` each that lie end to end in `all`.
    pub fn fold(&mut self, all: &Value, rows: Range<usize>, bytes: usize) -> Result<Value, Breach> {
        let mut result = Value::default();
        if rows.len() == 1 {
            for (first, bytes) in all.slice(rows.start * bytes..rows.end * bytes).runs() {
                self.require_whole_elements(first, bytes)?;
                result.push(Symbol { canonical: true, ..first }, bytes);
            }
            return Ok(result);
        }
        let middle = rows.start + left_size(rows.len());
        let left = self.fold(all, rows.start..middle, bytes)?;
        let right = self.fold(all, middle..rows.end, bytes)?;
        for (a, b, bytes) in left.zip(&right) {
            require!(a.position == b.position, Misaligned, "combines {} with {}", self.name(a), self.name(b));
            let operands = [a.term, b.term];
            let term = *self.numbers.entry(operands).or_insert_with(|| lock(self.terms).apply(operands));
            result.push(Symbol { term, ..a }, bytes);
        }
        Ok(result)
    }

    /// Whether `found` may stand where the reference has `wanted`.
    pub fn serves_for(&mut self, found: Symbol, wanted: Symbol) -> bool {
        let any_order = self.reduction.is_some_and(|reduction| !reduction.ordered);
        found == wanted
            || any_order
                && found == Symbol { term: found.term, ..wanted }
                && self
                    .prefix_length(found.term)
                    .is_some_and(|length| self.prefix_length(wanted.term) == Some(length))
    }

    pub fn name(&self, symbol: Symbol) -> String {
        lock(self.terms).name(symbol)
    }

    fn prefix_length(&mut self, term: Term) -> Option<usize> {
        *self.prefixes.entry(term).or_insert_with(|| lock(self.terms).prefix_length(term))
    }

    fn require_whole_elements(&self, first: Symbol, bytes: usize) -> Result<(), Breach> {
        let element_bytes = self.reduction.map_or(0, |reduction| reduction.element_bytes);
        require!(element_bytes > 0, Malformed, "arithmetic in a call that has no operation");
        require!(
            first.position.is_multiple_of(element_bytes) && bytes.is_multiple_of(element_bytes),
            Misaligned,
            "{bytes} bytes from {} are not whole elements",
            self.name(first)
        );
        Ok(())
    }
}

fn lock(terms: &Mutex<Terms>) -> MutexGuard<'_, Terms> {
    terms.lock().expect("no thread panics with the lock")
}

/// The size of the left subtree of the reference tree: the largest power of two below `leaves`.
fn left_size(leaves: usize) -> usize {
    leaves.next_power_of_two() / 2
}
