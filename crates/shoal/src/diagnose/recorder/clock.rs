//! The recorder's time: written in the cheapest ticks that there are, and converted by whoever reads it.

use std::time::Duration;

use rustix::time::{ClockId, Timespec, clock_gettime};
use shoal_os::cycles;

use super::limits::CLOCK_TRIES;

/// The machine's monotonic clock, on which a [`History`](super::History) gives its times.
pub fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// What a tick is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clock {
    Cycles,
    Nanoseconds,
}

impl Clock {
    pub fn cheapest() -> Self {
        if cycles::are_steady() { Self::Cycles } else { Self::Nanoseconds }
    }

    #[inline(always)]
    pub fn ticks(self) -> u64 {
        match self {
            Self::Cycles => cycles::count(),
            Self::Nanoseconds => nanoseconds(),
        }
    }

    /// The present, on both scales.
    pub fn moment(self) -> Moment {
        let attempt = |_| {
            let (before, ns, after) = (self.ticks(), nanoseconds(), self.ticks());
            (after.wrapping_sub(before), Moment { ticks: before.midpoint(after), ns })
        };
        (0..CLOCK_TRIES).map(attempt).min_by_key(|&(doubt, _)| doubt).expect("there is a try").1
    }
}

/// A clock that remembers its last reading.
pub struct Watch {
    clock: Clock,
    ticks: u64,
    /// What the kernel's coarse clock said at the last glance.
    coarse: Timespec,
}

impl Watch {
    pub fn new(clock: Clock) -> Self {
        Self { clock, ticks: clock.ticks(), coarse: Timespec::default() }
    }

    /// The present.
    #[inline(always)]
    pub fn read(&mut self) -> u64 {
        self.ticks = self.clock.ticks();
        self.ticks
    }

    /// A reading since the kernel's last timer interrupt, so a few milliseconds old at most. Whether there has been
    /// one is a word in memory, while the cycle counter holds the processor up.
    #[inline(always)]
    pub fn glance(&mut self) -> u64 {
        let coarse = clock_gettime(ClockId::MonotonicCoarse);
        if coarse == self.coarse {
            return self.ticks;
        }
        self.coarse = coarse;
        self.read()
    }
}

#[inline(never)]
fn nanoseconds() -> u64 {
    now().as_nanos() as u64
}

#[derive(Clone, Copy)]
pub struct Moment {
    pub ticks: u64,
    pub ns: u64,
}

/// Converts the ticks between two moments.
pub struct Scale(pub Moment, pub Moment);

impl Scale {
    pub fn span(&self, ticks: u64) -> Duration {
        let (all_ns, all_ticks) =
            (self.1.ns.saturating_sub(self.0.ns), self.1.ticks.saturating_sub(self.0.ticks));
        Duration::from_nanos((u128::from(ticks) * u128::from(all_ns) / u128::from(all_ticks.max(1))) as u64)
    }

    pub fn time(&self, ticks: u64) -> Duration {
        Duration::from_nanos(self.0.ns) + self.span(ticks.saturating_sub(self.0.ticks))
    }
}
