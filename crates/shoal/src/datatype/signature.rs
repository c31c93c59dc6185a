//! The sequence of values in a datatype, without their displacements.

use std::sync::Arc;

use super::Scalar;

/// A list of repeated values and repeated signatures.
#[derive(Clone, Default)]
pub struct Signature {
    terms: Arc<Vec<(usize, Term)>>,
    total: TypeSizes,
}

#[derive(Clone)]
enum Term {
    Scalar(Scalar),
    Nested(Signature),
}

/// The size of a run of values: their number, their native bytes and their external32 bytes.
#[derive(Clone, Copy, Default)]
struct TypeSizes {
    values: usize,
    bytes: usize,
    external_bytes: usize,
}

impl Signature {
    pub(super) fn of(scalar: Scalar) -> Self {
        let term = Term::Scalar(scalar);
        Self { total: term.tally(), terms: Arc::new(vec![(1, term)]) }
    }

    /// Appends `count` of `other`. The bytes must not overflow.
    pub(super) fn push(&mut self, count: usize, other: &Self) {
        let (repeats, term) = match &other.terms[..] {
            [] => return,
            [(repeats, term)] => (count * repeats, term.clone()),
            _ => (count, Term::Nested(other.clone())),
        };
        self.total.add(count, other.total);
        let terms = Arc::make_mut(&mut self.terms);
        match terms.last_mut().filter(|(_, last)| last.is(&term)) {
            Some((earlier, _)) => *earlier += repeats,
            None => terms.push((repeats, term)),
        }
    }

    /// The size of each value, if all are alike.
    pub fn value_bytes(&self) -> Option<usize> {
        let [(_, Term::Scalar(scalar))] = self.terms[..] else { return None };
        Some(scalar.bytes())
    }

    /// The size in the external32 format.
    pub fn external_bytes(&self) -> usize {
        self.total.external_bytes
    }

    /// The values in the first `bytes` of an endless repetition of this, unless they end within one.
    pub fn values_in(&self, bytes: usize) -> Option<usize> {
        self.prefix(bytes, |tally| tally.bytes).map(|tally| tally.values)
    }

    /// The reverse of [`values_in`](Self::values_in).
    pub fn bytes_of(&self, values: usize) -> Option<usize> {
        (values / self.total.values.max(1)).checked_add(1)?.checked_mul(self.total.bytes)?;
        self.prefix(values, |tally| tally.values).map(|tally| tally.bytes)
    }

    /// The native size of the whole values in the first `external_bytes` of an endless repetition of this in external32.
    pub fn bytes_within_external(&self, external_bytes: usize) -> usize {
        let whole =
            (0..=external_bytes).rev().find_map(|bytes| self.prefix(bytes, |tally| tally.external_bytes));
        whole.map_or(0, |tally| tally.bytes)
    }

    /// Shows `visit` each stretch of like values in `count` of this, in order.
    pub(super) fn each(&self, count: usize, visit: &mut impl FnMut(Scalar, usize)) {
        // No recursion, since signatures may nest deeper than the stack has frames.
        let mut levels = vec![self.repeated(count)];
        while let Some(level) = levels.last_mut() {
            match level.next() {
                Some((repeats, Term::Scalar(scalar))) => visit(*scalar, repeats),
                Some((repeats, Term::Nested(nested))) => levels.push(nested.repeated(repeats)),
                None => drop(levels.pop()),
            }
        }
    }

    /// The terms of `count` of this, each with its repeats.
    fn repeated(&self, count: usize) -> impl Iterator<Item = (usize, &Term)> {
        let (rounds, factor) = if self.terms.len() > 1 { (count, 1) } else { (1, count) };
        (0..rounds).flat_map(|_| self.terms.iter()).map(move |(repeats, term)| (repeats * factor, term))
    }

    /// The start of an endless repetition of this that comes to exactly `amount` by `measure`.
    fn prefix(&self, amount: usize, measure: fn(TypeSizes) -> usize) -> Option<TypeSizes> {
        let mut tally = TypeSizes::default();
        tally.add(amount.checked_div(measure(self.total)).unwrap_or(0), self.total);
        let mut terms = self.terms.iter();
        while measure(tally) < amount {
            let (repeats, term) = terms.next()?;
            let fitting = (amount - measure(tally)) / measure(term.tally());
            tally.add(fitting.min(*repeats), term.tally());
            if fitting < *repeats {
                terms = match term {
                    Term::Scalar(_) => [].iter(),
                    Term::Nested(nested) => nested.terms.iter(),
                };
            }
        }
        Some(tally)
    }
}

/// Without recursion, like [`each`](Self::each).
impl Drop for Signature {
    fn drop(&mut self) {
        let Some(terms) = Arc::get_mut(&mut self.terms) else { return };
        while let Some((_, term)) = terms.pop() {
            if let Term::Nested(mut nested) = term
                && let Some(inner) = Arc::get_mut(&mut nested.terms)
            {
                terms.append(inner);
            }
        }
    }
}

impl Term {
    fn tally(&self) -> TypeSizes {
        match self {
            Self::Scalar(scalar) => {
                TypeSizes { values: 1, bytes: scalar.bytes(), external_bytes: scalar.external_bytes() }
            }
            Self::Nested(nested) => nested.total,
        }
    }

    fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Scalar(left), Self::Scalar(right)) => left == right,
            (Self::Nested(left), Self::Nested(right)) => Arc::ptr_eq(&left.terms, &right.terms),
            _ => false,
        }
    }
}

impl TypeSizes {
    fn add(&mut self, count: usize, other: Self) {
        self.values += count * other.values;
        self.bytes += count * other.bytes;
        self.external_bytes += count * other.external_bytes;
    }
}
