//! The bounds on what a question can cost the process that answers it.

use std::time::Duration;

/// The most processes that one answer describes.
pub const PAGE_PROCESSES: usize = 64;

/// The most communicators that one answer lists.
pub const LISTED_COMMS: usize = 16;

/// A process that has entered or left a call this recently is running, and the kernel need not be asked.
pub const RECENTLY: Duration = Duration::from_millis(100);

/// The most sends and receives that one answer lists. A halo in three dimensions has 52.
pub const LISTED_MESSAGES: usize = 64;
