//! What each pass over a byte costs the core that makes it, as opposed to what the cost model believes.
//!
//! The prices are those of single calls, timed inside the library while every core worked on a transpose. Four factors
//! then scale them, which bench/fit.py fits to whole runs. journal/forecast.md has the traces and the check.

use std::str::FromStr;
use std::time::Duration;

/// A pass of the engine, apart from what it handles. This and the next are guesses.
pub(super) const PASS: Duration = Duration::from_nanos(50);

/// Raising or reading a counter.
pub(super) const TOUCH: Duration = Duration::from_nanos(50);

/// From raising a counter to another core seeing it.
pub(super) const SIGNAL: Duration = Duration::from_nanos(250);

/// Asking which sockets are ready.
pub(super) const POLL: Duration = Duration::from_nanos(200);

/// Work on sockets varies by this much either way, which keeps nodes from marching in step.
pub(super) const JITTER_PERCENT: u32 = 40;

/// A core that has moved this much has lost the network stack from its nearest caches.
pub(super) const CHILLING_BYTES: usize = 32 << 10;

/// Something that a core does to some bytes.
#[derive(Clone, Copy)]
pub(super) enum Work {
    /// A row of a copy to or from shared memory.
    Copy,
    /// The same, stored round the cache.
    CopyUncached,
    /// A copy of a frame that has just been read.
    Store,
    /// The checksum of a frame that is to be sent, which pays for fetching it.
    Checksum,
    /// Writing to a socket. It includes TCP's work at both ends, which falls on the writer where hosts share a kernel.
    Write,
    /// The copy that is kept for sending again.
    Keep,
    /// Reading from a socket, and the checksum of that.
    Read,
    /// What a write or a read costs more on a [chilled](CHILLING_BYTES) core.
    Chill,
}

/// The factors on the traced prices, in percent.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// For each write and read.
    message: usize,
    /// For a chilled core.
    cold: usize,
    /// For each byte that passes a socket or a checksum.
    socket: usize,
    /// For each byte that is copied.
    copy: usize,
}

impl Costs {
    /// The prices as they were timed.
    pub const TRACED: Self = Self { message: 100, cold: 100, socket: 100, copy: 100 };

    /// As bench/fit.py last fitted them.
    pub const FITTED: &str = include_str!("fitted.txt").trim_ascii();

    /// What it takes to begin the work.
    pub(super) fn call(&self, work: Work) -> Duration {
        let (call_ns, percent) = match work {
            Work::Copy | Work::Store | Work::Keep => (50, 100),
            Work::CopyUncached => (100, 100),
            Work::Checksum => (0, 100),
            Work::Write => (6_000, self.message),
            Work::Read => (2_000, self.message),
            Work::Chill => (3_500, self.cold),
        };
        Duration::from_nanos((call_ns * percent / 100) as u64)
    }

    /// What it then takes to pass over `bytes`.
    pub(super) fn pass(&self, work: Work, bytes: usize) -> Duration {
        let (ps_per_byte, percent) = match work {
            Work::Copy => (230, self.copy),
            Work::CopyUncached => (300, self.copy),
            Work::Store => (180, self.copy),
            Work::Keep => (100, self.copy),
            Work::Checksum => (145, self.socket),
            Work::Write => (360, self.socket),
            Work::Read => (230, self.socket),
            Work::Chill => (0, 0),
        };
        Duration::from_nanos((bytes * ps_per_byte * percent / 100_000) as u64)
    }

    pub(super) fn of(&self, work: Work, bytes: usize) -> Duration {
        self.call(work) + self.pass(work, bytes)
    }
}

/// Reads a list such as `message=110,copy=90`.
impl FromStr for Costs {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut costs = Self::TRACED;
        for item in text.split(',') {
            let (name, percent) = item.split_once('=').unwrap_or((item, ""));
            let factor = match name {
                "message" => &mut costs.message,
                "cold" => &mut costs.cold,
                "socket" => &mut costs.socket,
                "copy" => &mut costs.copy,
                _ => return Err(format!("there is no factor `{name}`")),
            };
            *factor = percent.parse().map_err(|_| format!("`{name}` needs a whole percentage"))?;
        }
        Ok(costs)
    }
}
