//! How much calibration measures, and for how long.

use std::time::Duration;

/// Samples of something short, such as a round trip.
pub const SHORT_SAMPLES: usize = 24;

/// Samples of something long, such as a transfer.
pub const LONG_SAMPLES: usize = 3;

/// Samples of a transfer among many pairs of processes.
pub const SETTLING_SAMPLES: usize = 8;

/// The messages that are sent back to back to time one of them. More would be likelier to meet a stall.
pub const TRAIN_MESSAGES: usize = 4;

/// The hosts among which the nearest and the farthest are sought. A round to them all also shows what each peer adds to it.
pub const SURVEYED_HOSTS: usize = 7;

/// A job of so few nodes times no such round. One round to all was as quick as two on 20 real machines.
pub const FEW_NODES: usize = 20;

/// A series takes no further sample once its samples would have taken this long, had none of them been stalled.
pub const SERIES_TIME: Duration = Duration::from_millis(80);

/// The trips that show what sending costs a core need only take this long.
pub const SENDING_SERIES_TIME: Duration = Duration::from_millis(30);

/// Samples of a transfer agree if they differ by at most one part in this many. That is a quarter of a step between rates.
pub const AGREEMENT_ONE_IN: usize = 16;

/// While they do not agree, a series goes on for so many samples. None goes on for longer than this, stalls included.
pub const DOUBTFUL_SAMPLES: usize = 24;
pub const DOUBTFUL_SERIES_TIME: Duration = Duration::from_millis(250);

/// The first and the longest message that load the link.
pub const FIRST_LOAD_BYTES: usize = 32 << 10;
pub const LONGEST_LOAD_BYTES: usize = 4 << 20;

/// A message loads the link if it takes this long. A short one must outlast the time slices of a busy machine.
pub fn load_time(bytes: usize) -> Duration {
    Duration::from_micros(if bytes < 1 << 20 { 40_000 } else { 2_500 })
}

/// To load the link, a message must also take as long as this many round trips.
pub const LOAD_ROUND_TRIPS: usize = 6;

/// The most pairs of processes that load the link at once. At 2 GB/s each they fill 250 Gbit/s.
pub const LOADING_PAIRS: usize = 16;

/// More pairs count as faster only if they gain one part in this many. Less could be noise.
pub const LEAST_GAIN_ONE_IN: usize = 4;

/// No hop counts for less than this takes on the link.
pub const PACKET_BYTES: usize = 1500;

/// A message that a socket or a ring takes without a handshake.
pub const EAGER_BYTES: usize = 32 << 10;

/// A message that goes by single copy, and is long enough to hide the handshake.
pub const EXPOSED_BYTES: usize = 256 << 10;

/// What a server's cores usually take. Two starts on one machine measure these up to 2.5 times apart, according to
/// which cores they get, and that would change the choice of plan. So a measurement replaces one of them only if it
/// is off by over [`CORE_SPREAD`] times. See journal/steady-choice.md.
pub const USUAL_SIGNAL_NS: usize = 250;
pub const USUAL_MESSAGE_NS: usize = 10_000;
pub const USUAL_COPY_BYTES_PER_MS: usize = 16_000_000;
pub const USUAL_FETCH_BYTES_PER_MS: usize = 12_500_000;
pub const USUAL_SOCKET_BYTES_PER_MS: usize = 4_000_000;
pub const CORE_SPREAD: usize = 4;

/// A hop of at most this many times the cost of a message is all spent in the two hosts, and counts as that cost.
pub const HOP_SPREAD: usize = 2;

/// A signal that seems slower was between two processes on one core, and says nothing of the hardware.
pub const SLOWEST_SIGNAL_NS: usize = 700;

/// No parameter is larger, so that the product of two cannot overflow.
pub const LARGEST_PARAMETER: usize = 1_000_000_000;

/// Each of the two messages that show whether a link allows bursts.
pub const BURST_LOAD_BYTES: usize = 32 << 10;
