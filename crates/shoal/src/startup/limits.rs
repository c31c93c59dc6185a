//! The bounds of start-up.

use std::time::Duration;

/// How many guests may wait at a host's socket. The system may allow fewer; the rest then wait to connect.
pub const WAITING_GUESTS: i32 = 4096;

/// How long a host waits for the hello of a guest that has connected. A guest that is dropped calls again.
pub const HELLO_PATIENCE: Duration = Duration::from_millis(500);

/// How long a guest waits before it calls again.
pub const RETRY_PAUSE: Duration = Duration::from_millis(2);

/// Room for a hello and its seal.
pub const HELLO_BYTES: usize = 64;

/// How long a process with a bad setting waits to learn whether rank 0 has one too.
pub const COMPLAINT_PATIENCE: Duration = Duration::from_secs(30);

/// How long it then leaves rank 0 to say so. A launcher may end the job at the first exit.
pub const DEFERENCE: Duration = Duration::from_millis(500);
