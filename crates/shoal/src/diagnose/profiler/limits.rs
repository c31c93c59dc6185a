//! The bounds of gathering a report.

use std::time::Duration;

/// How long each level of the tree may take. All have finalized by then, so this passes only if one is stuck.
pub const LEVEL_TIME: Duration = Duration::from_secs(10);

/// How long a neighbour in the tree has to say that it takes part. Finding a broken link takes longer, and would leave
/// too little of the 10 s for the rest of `MPI_Finalize`.
pub const GREETING_TIME: Duration = Duration::from_secs(6);

/// What the first level may take once a process has died during `MPI_Finalize`, and what each further level adds. Timing
/// the links takes up to three seconds.
pub const HASTY_TIME: Duration = Duration::from_secs(4);
pub const HASTY_LEVEL_TIME: Duration = Duration::from_millis(200);

/// The sleep between two looks for a message. Thousands of processes may share the cores.
pub const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// How long a node waits for one ping's echoes before it sends the next. Later ones still count.
pub const ECHO_TIME: Duration = Duration::from_millis(250);
