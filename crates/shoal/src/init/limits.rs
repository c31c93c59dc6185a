//! The bounds of start-up.

use std::ops::RangeInclusive;
use std::time::Duration;

/// How long a follower waits for a place in its leader's queue, before it looks at the time and calls again.
pub const KNOCK_TIMEOUT: Duration = Duration::from_millis(500);

/// How long a follower waits before it calls again.
pub const RETRY_PAUSE: Duration = Duration::from_millis(2);

/// Room for a hello and its MAC.
pub const HELLO_BYTES: usize = 112;

/// What a node leader passes to each follower: the modex, the node's memory and its control files.
pub const PASSED_FILES: usize = 2 + shoal_transport::control::ControlFiles::COUNT;

/// Room for what a node leader tells the launcher of its node, and how long it waits for a launcher that is
/// not reading.
pub const HANDOVER_BYTES: usize = 64;
pub const HANDOVER_TIME: Duration = Duration::from_secs(5);

/// How long a node waits to hear of every other's agent, once all have started. It leaves time to end the job within ten seconds.
pub const UDP_TIMEOUT: Duration = Duration::from_secs(9);

/// Node 0 gives up so much sooner if it can name a silent node. Where UDP passes nowhere, only one node then says so.
pub const UDP_HEAD_START: Duration = Duration::from_secs(2);

/// The most of that wait which measuring the links can use up. The whole job may have been suspended meanwhile.
pub const UDP_MOST_CREDIT: Duration = Duration::from_secs(4);

/// The pause between two looks is an eighth of the time waited so far, within these bounds.
pub const UDP_PAUSES: RangeInclusive<Duration> = Duration::from_micros(100)..=Duration::from_millis(20);

/// Of a longer time between two looks only this counts. The process was stopped or starved, and its agent perhaps too.
pub const UDP_LONGEST_STEP: Duration = Duration::from_millis(250);

/// How long a process with a bad setting waits to learn whether rank 0 has one too.
pub const COMPLAINT_TIMEOUT: Duration = Duration::from_secs(30);

/// How long it then leaves rank 0 to say so. A launcher may end the job at the first exit.
pub const DEFERENCE: Duration = Duration::from_millis(500);

/// How long a process whose terms differ from rank 0's waits for another such process to report that. The
/// other's exit usually ends the job.
pub const REPORTER_TIMEOUT: Duration = Duration::from_secs(8);

/// How often a node monitor looks whether the process that it waits for has finalized. It hears of a crash at
/// once.
pub const NODE_MONITOR_INTERVAL: Duration = Duration::from_secs(1);

/// How often it looks for a crash, where the kernel will not tell it of one.
pub const NODE_MONITOR_POLL: Duration = Duration::from_millis(50);

/// How much of its executable a process reads at once, to hash it.
pub const EXECUTABLE_CHUNK_BYTES: u64 = 64 << 10;

/// How long a node leader waits for its neighbours' messages by RDMA. They may get the last record seconds after it does.
pub const RDMA_CHECK_TIMEOUT: Duration = Duration::from_secs(8);

/// How long the ranks of a job that has failed get to end by themselves, before a launcher that has missed that is told.
pub const FAILURE_GRACE: Duration = Duration::from_secs(2);

/// The ports of a respawned process: its own, its agent's, and the one from which it applies.
pub const NEWCOMER_PORTS: usize = 3;

/// How often a newcomer tries again to leave its address in the join directory, and the stack of the thread that does so.
pub const ADDRESS_PAUSE: Duration = Duration::from_secs(1);
pub const ADDRESS_STACK_BYTES: usize = 128 << 10;
