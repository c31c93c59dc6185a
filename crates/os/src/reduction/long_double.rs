//! C's `long double` on x86-64, which Rust has no type for.

use std::arch::asm;

use zerocopy::FromBytes;

use super::number::{Arithmetic, Ordered, Value};

/// 64 bits of significand, 15 of exponent, a sign and 48 of padding.
#[derive(Clone, Copy, FromBytes)]
#[repr(transparent)]
pub(super) struct LongDouble(u128);

const SIGN: u128 = 1 << 79;
/// Unlike the smaller formats, this one stores the significand's leading one.
const LEADING_ONE: u128 = 1 << 63;
const INFINITY: u128 = 0x7fff << 64 | LEADING_ONE;
const QUIET_NAN: u128 = INFINITY | LEADING_ONE >> 1;

/// Every exception masked, 64 bits of precision, rounding to nearest.
static STANDARD_CONTROL: u16 = 0x037f;

impl LongDouble {
    fn magnitude(self) -> u128 {
        self.0 & (SIGN - 1)
    }

    /// The processor also takes an exponent without a leading one for a NaN.
    fn is_nan(self) -> bool {
        self.magnitude() > INFINITY || self.magnitude() >> 64 != 0 && self.0 & LEADING_ONE == 0
    }

    /// An integer that sorts as the number does.
    fn key(self) -> i128 {
        let magnitude = self.magnitude() as i128;
        if self.0 & SIGN == 0 { magnitude } else { !magnitude }
    }
}

impl Value for LongDouble {
    fn canonical(self) -> Self {
        Self(if self.is_nan() { QUIET_NAN } else { self.0 & (2 * SIGN - 1) })
    }
}

impl Ordered for LongDouble {
    fn is_zero(self) -> bool {
        self.magnitude() == 0
    }

    fn wins_min(self, other: Self) -> bool {
        !other.is_nan() && (self.is_nan() || self.key() < other.key())
    }

    fn wins_max(self, other: Self) -> bool {
        !other.is_nan() && (self.is_nan() || self.key() > other.key())
    }
}

/// Runs one x87 instruction on two numbers, in the standard mode whatever the caller's is.
macro_rules! x87 {
    ($instruction:literal, $left:expr, $right:expr) => {{
        let (mut result, mut control) = (LongDouble(0), 0_u16);
        // SAFETY: each pointer is to a live value of the right size. The register stack is left empty and
        // the control word as it was. Exceptions are cleared before the caller's traps are unmasked again.
        unsafe {
            asm!(
                "fnstcw [{control}]",
                "cmp word ptr [{control}], {standard:x}",
                "je 2f",
                "fldcw [{standard_at}]",
                "2:",
                "fld tbyte ptr [{left}]",
                "fld tbyte ptr [{right}]",
                $instruction,
                "fstp tbyte ptr [{result}]",
                "je 3f",
                "fnclex",
                "fldcw [{control}]",
                "3:",
                control = in(reg) &raw mut control,
                standard = in(reg) STANDARD_CONTROL,
                standard_at = in(reg) &raw const STANDARD_CONTROL,
                left = in(reg) &raw const $left,
                right = in(reg) &raw const $right,
                result = in(reg) &raw mut result,
                out("st(0)") _, out("st(1)") _, out("st(2)") _, out("st(3)") _,
                out("st(4)") _, out("st(5)") _, out("st(6)") _, out("st(7)") _,
                options(nostack),
            );
        }
        result
    }};
}

impl Arithmetic for LongDouble {
    fn plus(self, other: Self) -> Self {
        x87!("faddp", self, other)
    }

    fn minus(self, other: Self) -> Self {
        self.plus(Self(other.0 ^ SIGN))
    }

    fn times(self, other: Self) -> Self {
        x87!("fmulp", self, other)
    }
}
