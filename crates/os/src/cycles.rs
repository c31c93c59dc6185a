//! The processor's cycle counter, which is read in a third of the time that the system's clock takes.

use std::fs;

/// Whether the counter runs evenly, and alike on all cores. The kernel withdraws it as a clock if it does not.
pub fn are_steady() -> bool {
    let clocks = fs::read_to_string("/sys/devices/system/clocksource/clocksource0/available_clocksource");
    cfg!(target_arch = "x86_64") && clocks.is_ok_and(|clocks| clocks.split_whitespace().any(|it| it == "tsc"))
}

/// The counter, which means nothing unless cycles [are steady](are_steady).
#[inline(always)]
pub fn count() -> u64 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such processor has the instruction, which touches no memory.
    return unsafe { std::arch::x86_64::_rdtsc() };
    #[cfg(not(target_arch = "x86_64"))]
    0
}
