//! Keeps the caller's floating-point mode and the library's arithmetic from affecting each other.
//!
//! The compiler assumes that the mode never changes and moves arithmetic freely. What holds a kernel between
//! the two switches is its data: they count as touching all memory, from which it loads and to which it stores.

use std::arch::asm;

/// While this lives: round to nearest, subnormals, no traps.
pub(super) struct Standard {
    callers: Register,
}

impl Standard {
    #[inline]
    pub(super) fn enter() -> Self {
        let callers = read();
        if callers & CONTROL_BITS != STANDARD {
            write(STANDARD);
        }
        Self { callers }
    }
}

impl Drop for Standard {
    /// Reading the register is cheap and writing it is not.
    #[inline]
    fn drop(&mut self) {
        if read() != self.callers {
            write(self.callers);
        }
    }
}

pub(super) use register::*;

/// MXCSR, whose low six bits record exceptions.
#[cfg(target_arch = "x86_64")]
mod register {
    use super::asm;

    pub type Register = u32;
    pub const CONTROL_BITS: Register = !0x3f;
    pub const STANDARD: Register = 0x1f80;

    #[inline]
    pub fn read() -> Register {
        let mut value = 0;
        // SAFETY: it stores four bytes to `value`.
        unsafe { asm!("stmxcsr [{}]", in(reg) &raw mut value, options(nostack, preserves_flags)) };
        value
    }

    #[inline]
    pub fn write(value: Register) {
        // SAFETY: the value is the mode that Rust assumes, or the one that the caller had set.
        unsafe { asm!("ldmxcsr [{}]", in(reg) &raw const value, options(nostack)) };
    }
}

/// FPCR.
#[cfg(target_arch = "aarch64")]
mod register {
    use super::asm;

    pub type Register = u64;
    pub const CONTROL_BITS: Register = !0;
    pub const STANDARD: Register = 0;

    #[inline]
    pub fn read() -> Register {
        let value;
        // SAFETY: it only reads a register.
        unsafe { asm!("mrs {}, fpcr", out(reg) value, options(nostack, preserves_flags)) };
        value
    }

    #[inline]
    pub fn write(value: Register) {
        // SAFETY: the value is the mode that Rust assumes, or the one that the caller had set.
        unsafe { asm!("msr fpcr, {}", in(reg) value, options(nostack)) };
    }
}
