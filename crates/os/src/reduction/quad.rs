//! IEEE 754's binary128, which is Fortran's `REAL*16`. Processors lack it, so it is done in integers.

use rustc_apfloat::{Float, ieee};
use zerocopy::FromBytes;

use super::number::{Arithmetic, Ordered, Value};

#[derive(Clone, Copy, FromBytes)]
#[repr(transparent)]
pub(super) struct Quad(u128);

const SIGN: u128 = 1 << 127;
const INFINITY: u128 = 0x7fff << 112;
const QUIET_NAN: u128 = INFINITY | 1 << 111;

impl Quad {
    fn is_nan(self) -> bool {
        self.0 & !SIGN > INFINITY
    }

    /// An integer that sorts as the number does.
    fn key(self) -> i128 {
        let magnitude = (self.0 & !SIGN) as i128;
        if self.0 & SIGN == 0 { magnitude } else { !magnitude }
    }

    fn soft(self) -> ieee::Quad {
        ieee::Quad::from_bits(self.0)
    }
}

impl Value for Quad {
    fn canonical(self) -> Self {
        if self.is_nan() { Self(QUIET_NAN) } else { self }
    }
}

impl Ordered for Quad {
    fn is_zero(self) -> bool {
        self.0 & !SIGN == 0
    }

    fn wins_min(self, other: Self) -> bool {
        !other.is_nan() && (self.is_nan() || self.key() < other.key())
    }

    fn wins_max(self, other: Self) -> bool {
        !other.is_nan() && (self.is_nan() || self.key() > other.key())
    }
}

impl Arithmetic for Quad {
    fn plus(self, other: Self) -> Self {
        Self((self.soft() + other.soft()).value.to_bits())
    }

    fn minus(self, other: Self) -> Self {
        Self((self.soft() - other.soft()).value.to_bits())
    }

    fn times(self, other: Self) -> Self {
        Self((self.soft() * other.soft()).value.to_bits())
    }
}
