//! The launcher's bounds.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The most ranks under one keeper, unless a single node has more. With more than a few nodes, it may take fewer
/// to fit the limit on open files.
pub const KEEPER_RANKS: usize = 256;

/// What a keeper holds for each rank: its PMI socket, its output and its errors.
pub const RANK_FILES: usize = 3;

/// What it holds for each node, to run that node's agent.
pub const NODE_FILES: usize = shoal::control::ControlFiles::COUNT;

/// Descriptors set aside for a keeper's or the supervisor's own use. They cover a keeper's first node.
pub const RESERVED_FILES: usize = 32;

/// The caller's thread, the service thread and the pulse thread.
pub const RANK_THREADS: usize = 3;

/// A keeper's own thread, the one that stands by for its nodes' agents, and the supervisor's that listens to it.
pub const KEEPER_THREADS: usize = 3;

/// How often a keeper looks whether all processes of a node have ended without its being told.
pub const STANDBY_INTERVAL: Duration = Duration::from_millis(200);

/// The stack of a keeper's thread that runs a node's agent.
pub const STANDBY_STACK_BYTES: usize = 256 << 10;

/// A line longer than this is forwarded in pieces.
pub const LINE_BYTES: usize = 1 << 20;

/// The most read from a rank at once: all that a pipe usually holds.
pub const READ_BYTES: usize = 64 << 10;

/// How many reads empty the pipe of a rank that has ended. Its children may keep writing for ever.
pub const LAST_READS: usize = 16;

/// The most events that a keeper handles in one pass.
pub const PASS_EVENTS: usize = 256;

/// How long a rank may stay stopped while others wait for it in start-up.
pub const STALL: Duration = Duration::from_secs(8);

/// How long the ranks of a job that is over get to say why, before they are killed.
pub const LAST_WORDS: Duration = Duration::from_millis(500);

/// How long ranks get to act on a signal that asks them to end.
pub const SIGNAL_GRACE: Duration = Duration::from_secs(5);

/// How long after such a signal the supervisor exits, even with output that nobody has read.
pub const SIGNAL_DEADLINE: Duration = Duration::from_secs(10);

/// How often a supervisor in the background looks whether it may read the terminal.
pub const FOREGROUND_POLL: Duration = Duration::from_millis(200);

/// The most machines in a job.
pub const MACHINES: i64 = 16_384;

/// The most children of a machine in the tree. Two levels then reach 1,057 machines.
pub const RADIX: usize = 32;

/// The sizes that a secret file may have.
pub const SECRET_FILE_BYTES: RangeInclusive<usize> = 16..=4096;

/// The longest message between machines, which is all that ranks put between two barriers.
pub const MESSAGE_BYTES: u32 = 1 << 30;

/// How many callers beyond those expected may be proving themselves at once.
pub const STRANGERS: usize = 128;

/// The mean pause before a machine calls again.
pub const REDIAL: Duration = Duration::from_millis(500);

/// How long a machine waits for each step of a call. A first packet can take seconds.
pub const CALL_PATIENCE: Duration = Duration::from_secs(30);

/// How long a refusal must last to be final, of a caller or of the rendezvous's port. The job before may just be ending.
pub const SUCCESSION: Duration = Duration::from_secs(5);

/// How often an idle link between machines is probed. This also keeps its path open.
pub const KEEPALIVE: Duration = Duration::from_secs(10);

/// How long a neighbour may take to attach, and how long its kernel may stay silent.
pub const LINK_PATIENCE: Duration = Duration::from_secs(90);

/// How long a supervisor that is leaving waits for its neighbours to take its last notes.
pub const PARTING: Duration = Duration::from_secs(2);
