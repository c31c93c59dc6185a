//! The bounds of the Rust API.

use std::time::Duration;

/// How long a scope that has failed waits for the other ranks to finish its collectives, before it closes the
/// communicator. It is half of the 10 s within which an error is due.
pub const ABANDONED_COLLECTIVE_TIME: Duration = Duration::from_secs(5);

/// How often a failed scope polls its collectives during that wait.
pub const ABANDONED_COLLECTIVE_POLL: Duration = Duration::from_micros(200);
