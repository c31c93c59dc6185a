//! The bounds on datagrams.

use std::time::Duration;

/// The largest datagram that may be sent.
pub const DATAGRAM_BYTES: usize = 60 << 10;

/// Room for a burst of datagrams. The kernel may grant less, and uses it only as they queue.
pub const DATAGRAM_QUEUE_BYTES: usize = 4 << 20;

/// The most questions from the job's owner that wait for an answer. Any more are dropped, and will be asked again.
pub(crate) const WAITING_QUESTIONS: usize = 8;

/// The most datagrams that one `gather` takes.
pub(crate) const DATAGRAM_BATCH: usize = 512;

/// The datagrams of the longest train of pings, and how many of them each train has, from the shortest.
pub(crate) const CAR_BYTES: [usize; 5] = [0, 8 << 10, DATAGRAM_BYTES, DATAGRAM_BYTES, DATAGRAM_BYTES];
pub(crate) const TRAIN_CARS: [usize; 3] = [2, 3, 5];

/// A train that takes less than the first may be followed by a longer one. Less than the second is not the link's time.
pub(crate) const QUICK_TRAIN_NS: i64 = 2_000_000;
pub(crate) const TELLING_TRAIN_NS: i64 = 190_000;

/// How many trains count, and for how long. Clocks drift apart by some microseconds a second.
pub(crate) const KEPT_TRAINS: usize = shoal_report::limits::PINGS;
pub(crate) const TRAIN_LIFE: Duration = Duration::from_secs(10);
