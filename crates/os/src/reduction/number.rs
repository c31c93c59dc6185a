//! What each type of element can do.

use std::ops::{BitAnd, BitOr, BitXor};

use zerocopy::FromBytes;

/// A type that a kernel can load from any bytes, and that has no hidden padding.
pub(super) trait Value: Copy + FromBytes + 'static {
    /// The same value in its one agreed form: any NaN becomes the positive quiet NaN, and padding zero.
    fn canonical(self) -> Self {
        self
    }
}

pub(super) trait Arithmetic: Value {
    fn plus(self, other: Self) -> Self;
    fn minus(self, other: Self) -> Self;
    fn times(self, other: Self) -> Self;
}

/// A total order, in which -0 is below +0 and a NaN wins in both directions.
pub(super) trait Ordered: Value {
    /// Whether MIN strictly prefers `self` to `other`.
    fn wins_min(self, other: Self) -> bool;
    /// Whether MAX strictly prefers `self` to `other`.
    fn wins_max(self, other: Self) -> bool;

    /// Whether it is -0 or +0, in a type that has both.
    fn is_zero(self) -> bool {
        false
    }

    fn lesser(self, other: Self) -> Self {
        if other.wins_min(self) { other } else { self }
    }

    fn greater(self, other: Self) -> Self {
        if other.wins_max(self) { other } else { self }
    }
}

pub(super) trait Bits:
    Value + BitAnd<Output = Self> + BitOr<Output = Self> + BitXor<Output = Self>
{
    fn is_true(self) -> bool;
    fn from_truth(truth: bool) -> Self;
}

macro_rules! integers {
    ($($type:ty),*) => {$(
        impl Value for $type {}

        impl Arithmetic for $type {
            fn plus(self, other: Self) -> Self { self.wrapping_add(other) }
            fn minus(self, other: Self) -> Self { self.wrapping_sub(other) }
            fn times(self, other: Self) -> Self { self.wrapping_mul(other) }
        }

        impl Ordered for $type {
            fn wins_min(self, other: Self) -> bool { self < other }
            fn wins_max(self, other: Self) -> bool { self > other }
        }

        impl Bits for $type {
            fn is_true(self) -> bool { self != 0 }
            fn from_truth(truth: bool) -> Self { truth.into() }
        }
    )*};
}

integers!(i8, i16, i32, i64, i128, u8, u16, u32, u64);

macro_rules! floats {
    ($($type:ty: $quiet_nan:literal),*) => {$(
        impl Value for $type {
            fn canonical(self) -> Self {
                Self::from_bits(if self.is_nan() { $quiet_nan } else { self.to_bits() })
            }
        }

        impl Arithmetic for $type {
            fn plus(self, other: Self) -> Self { self + other }
            fn minus(self, other: Self) -> Self { self - other }
            fn times(self, other: Self) -> Self { self * other }
        }

        impl Ordered for $type {
            fn wins_min(self, other: Self) -> bool {
                !other.is_nan() && (self.is_nan() || self.total_cmp(&other).is_lt())
            }

            fn wins_max(self, other: Self) -> bool {
                !other.is_nan() && (self.is_nan() || self.total_cmp(&other).is_gt())
            }

            fn is_zero(self) -> bool {
                self.to_bits() << 1 == 0
            }

            /// The processor's minimum, taken both ways round. The two differ only for zeros and NaNs, and
            /// there the union of their bits is -0 or a NaN.
            fn lesser(self, other: Self) -> Self {
                let minimum = |a: Self, b: Self| if a < b { a } else { b };
                Self::from_bits(minimum(self, other).to_bits() | minimum(other, self).to_bits())
            }

            fn greater(self, other: Self) -> Self {
                -(-self).lesser(-other)
            }
        }
    )*};
}

floats!(f32: 0x7fc0_0000, f64: 0x7ff8_0000_0000_0000);

/// The real part, then the imaginary.
#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub(super) struct Complex<T>(T, T);

impl<T: Value> Value for Complex<T> {
    fn canonical(self) -> Self {
        Self(self.0.canonical(), self.1.canonical())
    }
}

impl<T: Arithmetic> Arithmetic for Complex<T> {
    fn plus(self, other: Self) -> Self {
        Self(self.0.plus(other.0), self.1.plus(other.1))
    }

    fn minus(self, other: Self) -> Self {
        Self(self.0.minus(other.0), self.1.minus(other.1))
    }

    /// The textbook formula, with each product rounded: a fused multiply-add would depend on the processor.
    fn times(self, other: Self) -> Self {
        let (Self(a, b), Self(c, d)) = (self, other);
        Self(a.times(c).minus(b.times(d)), a.times(d).plus(b.times(c)))
    }
}

/// A value and where it was found, packed as any datatype is. C's padding is no part of it, and may be the program's data.
#[derive(Clone, Copy, FromBytes)]
#[repr(C, packed)]
pub(super) struct Located<T: Copy, L: Copy> {
    value: T,
    location: L,
}

impl<T: Value, L: Value> Value for Located<T, L> {
    fn canonical(self) -> Self {
        Self { value: self.value.canonical(), location: self.location.canonical() }
    }
}

impl<T: Ordered, L: Ordered> Located<T, L> {
    /// Of equal values the lower location wins, and to MPI the two zeroes are equal. Their signs decide only between
    /// equal locations, so that the result does not depend on the route.
    #[inline(always)]
    fn beats(self, other: Self, wins: impl Fn(T, T) -> bool) -> bool {
        let (ours, theirs) = (self.value, other.value);
        let is_tie = ours.is_zero() && theirs.is_zero() || !wins(ours, theirs) && !wins(theirs, ours);
        let (is_lower, is_higher) =
            (self.location.wins_min(other.location), other.location.wins_min(self.location));
        if is_tie && (is_lower || is_higher) { is_lower } else { wins(ours, theirs) }
    }
}

impl<T: Ordered, L: Ordered> Ordered for Located<T, L> {
    fn wins_min(self, other: Self) -> bool {
        self.beats(other, T::wins_min)
    }

    fn wins_max(self, other: Self) -> bool {
        self.beats(other, T::wins_max)
    }
}
