//! Telling the processor and the kernel what will happen to memory next. No hint changes any byte.

use rustix::mm::{self, Advice};

use crate::Region;

const LINE_BYTES: usize = 64;

/// What is about to happen to a range.
#[derive(Clone, Copy)]
pub enum Intent {
    /// This core will read it.
    Read,
    /// This core will write it.
    Write,
    /// Another core will read what this one has written.
    Share,
}

impl Intent {
    /// Starts moving the cache line in which `value` begins.
    #[inline(always)]
    pub fn hint<T>(self, value: &T) {
        hint_line(std::ptr::from_ref(value).cast(), self);
    }
}

impl Region {
    /// Starts moving the cache lines of a range to where they will be needed.
    #[inline]
    pub fn hint(&self, offset: usize, bytes: usize, intent: Intent) {
        let start = self.source(offset, bytes);
        for line in 0..bytes.div_ceil(LINE_BYTES) {
            hint_line(start.wrapping_add(line * LINE_BYTES), intent);
        }
    }

    /// Maps all pages now, in one system call, rather than each by a fault.
    pub fn populate(&self) {
        let start = self.source(0, self.len()).cast_mut();
        let slack = start.addr() % rustix::param::page_size();
        // SAFETY: this advice does not change the contents.
        let _ = unsafe {
            mm::madvise(start.wrapping_sub(slack).cast(), slack + self.len(), Advice::LinuxPopulateWrite)
        };
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn hint_line(line: *const u8, intent: Intent) {
    use std::arch::asm;
    // SAFETY: none of them faults or changes memory, and a processor that lacks one does nothing.
    unsafe {
        match intent {
            Intent::Read => {
                asm!("prefetcht0 [{}]", in(reg) line, options(nostack, preserves_flags, readonly))
            }
            Intent::Write => {
                asm!("prefetchw [{}]", in(reg) line, options(nostack, preserves_flags, readonly))
            }
            Intent::Share => asm!("cldemote [{}]", in(reg) line, options(nostack, preserves_flags, readonly)),
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn hint_line(_: *const u8, _: Intent) {}
