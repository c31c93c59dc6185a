//! MPI's predefined reductions, with results that are the same bits on every processor.

mod catalogue;
mod exact;
mod kernel;
#[cfg(target_arch = "x86_64")]
mod long_double;
mod mode;
mod number;
mod quad;
mod rules;
mod staged;
#[cfg(test)]
mod tests;

pub use catalogue::{Element, Operation};
pub use exact::ExactSum;
use kernel::Kernels;

use crate::{Region, racy};

/// An operation on a type of element. Data need not be aligned.
#[derive(Clone, Copy, Debug)]
pub struct Operator {
    operation: Operation,
    element: Element,
    kernels: &'static Kernels,
}

impl Operator {
    /// `None` if MPI does not define the operation on this type, or this processor lacks the type.
    pub fn new(operation: Operation, element: Element) -> Option<Self> {
        Some(Self { operation, element, kernels: catalogue::kernels(operation, element)? })
    }

    /// From one packed element to the next.
    pub fn element_bytes(&self) -> usize {
        self.kernels.element_bytes
    }

    /// Whether the result depends on the order in which values are combined.
    pub fn is_ordered(&self) -> bool {
        matches!(self.operation, Operation::Sum | Operation::Product) && self.element.is_floating()
    }

    /// A number from 1 to 511 by which ranks can tell that they mean the same operator.
    pub fn code(&self) -> u16 {
        1 + self.operation as u16 * Element::ALL.len() as u16 + self.element as u16
    }

    /// The operator that has this [`code`](Self::code).
    pub fn from_code(code: u16) -> Option<Self> {
        decode(code).and_then(|(operation, element)| Self::new(operation, element))
    }

    /// What a [`code`](Self::code) stands for, for an error's text.
    pub fn describe(code: u16) -> String {
        match decode(code) {
            Some((operation, element)) => format!("{operation:?} of {element:?}"),
            None => format!("operation {code}"),
        }
    }

    /// Element by element, `to = op(left, right)`. Each place is a region and an offset in it, and `to` may
    /// be exactly one of the operands.
    #[inline]
    pub fn combine(
        &self,
        left: (&Region, usize),
        right: (&Region, usize),
        to: (&Region, usize),
        bytes: usize,
    ) {
        if left.0.is_scattered() || right.0.is_scattered() || to.0.is_scattered() {
            return self.combine_staged(left, right, to, bytes);
        }
        let (left, right) = (left.0.source(left.1, bytes), right.0.source(right.1, bytes));
        let to = to.0.target(to.1, bytes);
        let _mode = self.standard_mode();
        // SAFETY: all three ranges are checked.
        unsafe { racy::opaque(self.kernels.combine)(left, right, to, bytes) }
    }

    /// Element by element, `to` = the reference tree over `count` rows that start `stride` bytes apart.
    /// `to` may be exactly one of them. A single row is copied, with canonical NaNs and zeroed padding.
    #[inline]
    pub fn fold(
        &self,
        first: (&Region, usize),
        stride: usize,
        count: usize,
        to: (&Region, usize),
        bytes: usize,
    ) {
        assert!(count > 0, "a fold needs a row");
        if first.0.is_scattered() || to.0.is_scattered() {
            return self.fold_staged(first, stride, count, to, bytes);
        }
        let span_bytes = stride.saturating_mul(count - 1).saturating_add(bytes);
        let rows = kernel::Rows { first: first.0.source(first.1, span_bytes), stride, count };
        let to = to.0.target(to.1, bytes);
        let _mode = self.standard_mode();
        // SAFETY: `to` and the span of all rows are checked.
        unsafe { self.kernels.fold(rows, to, bytes) }
    }

    #[inline]
    fn standard_mode(&self) -> Option<mode::Standard> {
        self.element.is_floating().then(mode::Standard::enter)
    }
}

fn decode(code: u16) -> Option<(Operation, Element)> {
    let (index, elements) = (usize::from(code.wrapping_sub(1)), Element::ALL.len());
    Some((*Operation::ALL.get(index / elements)?, Element::ALL[index % elements]))
}
