//! What each operation does to two elements.

use super::number::{Arithmetic, Bits, Ordered};

pub(super) trait Rule<T> {
    fn apply(left: T, right: T) -> T;
}

macro_rules! rules {
    ($($name:ident: $bound:ident = |$left:ident, $right:ident| $result:expr;)*) => {$(
        pub(super) struct $name;

        impl<T: $bound> Rule<T> for $name {
            #[inline(always)]
            fn apply($left: T, $right: T) -> T { $result }
        }
    )*};
}

rules! {
    Sum: Arithmetic = |left, right| left.plus(right);
    Product: Arithmetic = |left, right| left.times(right);
    Min: Ordered = |left, right| left.lesser(right);
    Max: Ordered = |left, right| left.greater(right);
    LogicalAnd: Bits = |left, right| T::from_truth(left.is_true() & right.is_true());
    LogicalOr: Bits = |left, right| T::from_truth(left.is_true() | right.is_true());
    LogicalXor: Bits = |left, right| T::from_truth(left.is_true() ^ right.is_true());
    BitAnd: Bits = |left, right| left & right;
    BitOr: Bits = |left, right| left | right;
    BitXor: Bits = |left, right| left ^ right;
}
