//! The grain of the emulation.

use std::time::Duration;

/// How often whatever an emulated cut holds looks whether it has healed.
pub(crate) const CUT_POLL: Duration = Duration::from_millis(50);

/// On an emulated link, a frame of up to one packet slips between those of a frame of the second size.
pub(crate) const PACKET_BYTES: usize = 1500;
pub(crate) const INTERLEAVED_BYTES: usize = 256 << 10;

/// The longest that a datagram waits at either end of its way, as if behind a full buffer.
pub(crate) const DATAGRAM_QUEUE_NS: u64 = 500_000_000;

/// The size of a SYN, or of its answer.
pub(crate) const SYN_BYTES: usize = 64;

/// Linux's first timeouts for a lost SYN and for lost data. Both double.
pub(crate) const FIRST_SYN_TIMEOUT_NS: u64 = 1_000_000_000;
pub(crate) const RTO_NS: u64 = 200_000_000;

/// The most that one write takes where packets are lost, so that a long frame is seen to make progress.
pub(crate) const LOSSY_SEGMENT_BYTES: usize = 32 << 10;

/// The most that one read takes from a real stream.
pub(crate) const SCRATCH_BYTES: usize = 64 << 10;
