//! The bounds and timeouts on which the engine, the agent and the transport must agree.

use std::time::Duration;

/// The size of a fixed table. The simulator can be built with the small one, so that a short run fills it.
pub const fn table(usual: usize, small: usize) -> usize {
    if cfg!(feature = "small-tables") { small } else { usual }
}

/// The promise: a call that needs a process which has died, paused or been cut off fails within this time.
pub const ERROR_DEADLINE: Duration = Duration::from_secs(10);
/// The promise for an agree, a shrink or a rebuild.
pub const AGREEMENT_DEADLINE: Duration = Duration::from_secs(30);

pub use shoal_plan::limits::THRONG_RANKS;

/// The sum of `times`, in a constant.
pub const fn sum(times: &[Duration]) -> Duration {
    match times {
        [] => Duration::ZERO,
        [first, rest @ ..] => first.saturating_add(sum(rest)),
    }
}

/// Whether `times`, one after another, end before `deadline`. Each crate's limits assert this of their timeouts.
pub const fn end_before(deadline: Duration, times: &[Duration]) -> bool {
    sum(times).as_nanos() < deadline.as_nanos()
}

/// How long a process or a node may give no sign of life. Counted from the fault, it leaves over two seconds of the
/// promised ten for a second fault that holds up the news.
pub const SILENCE: Duration = Duration::from_millis(7200);

/// How long a channel tries to repair itself before it reports a broken link. It is longer than [`SILENCE`], which
/// is the better explanation where both apply.
pub const LINK_TIMEOUT: Duration = Duration::from_millis(7500);

/// How often each process shows its node that it is running.
pub const HEARTBEAT_PERIOD: Duration = Duration::from_millis(200);

/// How long the process that runs a node's agent may fail to do so before another takes over.
pub const LEASE: Duration = Duration::from_secs(1);
/// How long the agent of a node may be without a driver.
pub const TAKEOVER: Duration = sum(&[LEASE, HEARTBEAT_PERIOD]);
/// How often a process looks at its waits. One that spans two beats is held against the agent's view.
pub const BEAT: Duration = Duration::from_millis(100);

/// How many peers' records are kept unpacked: what fills a hash table, and more than a leader has among 1,000 nodes.
pub const OPEN_ENTRIES: usize = table(1792, 3);

/// How many unpacked records are found without hashing.
pub(crate) const RECENT_ENTRIES: usize = table(32, 2);

/// How many neighbouring peers' records are packed together: one for each bit of a word.
pub(crate) const PAGE_ENTRIES: usize = u64::BITS as usize;
