//! The launcher's bounds.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The most ranks under one proxy, unless a single node has more. With more than a few nodes, it may take
/// fewer to fit the limit on open files.
pub const PROXY_RANKS: usize = 256;

/// What a proxy holds for each rank: its PMI socket, its output and its errors.
pub const RANK_FILES: usize = 3;

/// What a proxy holds for each node, to run that node's agent.
pub const NODE_FILES: usize = shoal::control::ControlFiles::COUNT;

/// Descriptors set aside for a proxy's or the supervisor's own use. They cover a proxy's first node.
pub const RESERVED_FILES: usize = 32;

/// How many of those it may need once the job runs, to look for processes or to respawn one.
pub const LATER_FILES: u64 = 16;

/// The caller's thread, the service thread and the heartbeat thread.
pub const RANK_THREADS: usize = 3;

/// A proxy's own thread, the one that stands by for its nodes' agents, its guard, its sentinel, and the
/// supervisor's that listens to it.
pub const PROXY_THREADS: usize = 5;

/// The supervisor's own thread, and those for signals and for output.
pub const SUPERVISOR_THREADS: usize = 3;

/// How often a proxy looks whether all processes of a node have ended without its being told.
pub const STANDBY_INTERVAL: Duration = Duration::from_millis(200);

/// The stack of one of the launcher's threads, as Rust has it by default.
pub const STACK_BYTES: usize = 2 << 20;

/// The stack of a proxy's thread that runs a node's agent.
pub const STANDBY_STACK_BYTES: usize = 256 << 10;

/// A line longer than this is forwarded in pieces.
pub const LINE_BYTES: usize = 1 << 20;

/// How much other output may wait for the end of such a line.
pub const HELD_BYTES: usize = 64 << 20;

/// The most read from a rank at once: all that a pipe usually holds.
pub const READ_BYTES: usize = 64 << 10;

/// How many reads empty the pipe of a rank that has ended. Its children may keep writing for ever.
pub const LAST_READS: usize = 16;

/// The most events that a proxy handles in one pass.
pub const PASS_EVENTS: usize = 256;

/// The most pipes that a proxy reads in one pass.
pub const PASS_PIPES: usize = 16;

/// A proxy asks for a receipt after so much output, and reads no more while two receipts are owed.
pub const RECEIPT_BYTES: usize = 1 << 20;

/// How often the launcher looks at what gives no sign of a change. A step of its clocks is at most two of these, so
/// they do not count the time for which it is itself suspended.
pub const TICK: Duration = Duration::from_millis(100);

/// How often a proxy looks whether a program that runs under a wrapper has been stopped.
pub const WRAPPED_POLL: Duration = Duration::from_secs(2);

/// The least time between two searches for filters. Each reads all of `/proc`, so a burst of signals would hold up later orders.
pub const FILTER_SEARCH_PAUSE: Duration = Duration::from_secs(1);

/// An injected pause of up to this is well short of the silence for which a rank is left out.
pub const HARMLESS_PAUSE: Duration = Duration::from_secs(4);

/// How long a rank may stay stopped while others wait for it in start-up, or if they end without it.
pub const STALL: Duration = Duration::from_secs(8);

/// For about how long a rank that is left out has been silent, and has held up the others.
pub const SILENCE: Duration = Duration::from_secs(10);

/// How long a program may outlast a job that has finished without it. Any call returns within it.
pub const STRANDED: Duration = Duration::from_secs(30);

/// A wrapper is killed once it has started its failed program again this often, for at least [`STRANDED`].
pub const FUTILE_STARTS: usize = 20;

/// How long the ranks of a job that is over get to say why, before they are killed.
pub const LAST_WORDS: Duration = Duration::from_millis(500);

/// How long they get once Shoal's start-up is over, and they have files to write out. Each exits as soon as it has.
pub const SAVING_GRACE: Duration = Duration::from_secs(5);

/// Keepers that have had the [last call](shoal_program::relay::LAST_CALL) are killed only once none has said for so long that it is saving.
pub const SAVERS_SILENCE: Duration = Duration::from_secs(5);

/// How long what the ranks have left running, such as a filter of their output, gets to finish. The time for which the
/// job is suspended, or its output is not read, does not count.
pub const LINGER: Duration = Duration::from_secs(15);

/// Replaces [`LINGER`] in a job that is being ended by force.
pub const HASTY_LINGER: Duration = Duration::from_secs(2);

/// How long after a signal that asks the ranks to end the launcher says that it is still waiting for them.
pub const SIGNAL_NOTICE: Duration = Duration::from_secs(5);

/// A rank that exits within this of SIGINT or SIGTERM is taken to obey that, so spares that had the signal do not replace it.
pub const OBEDIENCE: Duration = Duration::from_secs(60);

/// How long a launcher holds SIGTERM back for a commit that would move its node's ranks.
pub const NOTICE_TIME: Duration = Duration::from_secs(10);

/// How long a signal is held back, since a sender that goes through all processes may come to the launcher first.
pub const BROADCAST_LAG: Duration = Duration::from_millis(250);

/// How much longer the signal is then held, for the sentinel to report a signal that it had overlooked.
pub const SENTINEL_ANSWER_TIME: Duration = Duration::from_millis(50);

/// After a signal that the sentinel has not had, it is woken whenever the time since has grown by one part in this many.
/// That is how late it can report a slow sender's copy.
pub const NUDGE_SHARE: u32 = 8;

/// The longest time between those wakings.
pub const SLOWEST_NUDGES: Duration = Duration::from_secs(1);

/// How long a sender that goes through all processes may take if it comes to the launcher last.
pub const BROADCAST_LEAD: Duration = Duration::from_secs(5);

/// A SIGINT that comes sooner than this after such a signal is its copy, and not a second Ctrl-C.
pub const SIGNAL_ECHO: Duration = Duration::from_millis(500);

/// How long a supervisor that has been asked to end, and has no ranks left, waits for a reader that takes nothing.
pub const READER_TIMEOUT: Duration = Duration::from_secs(10);

/// How often a supervisor in the background looks whether it may read the terminal.
pub const FOREGROUND_POLL: Duration = Duration::from_millis(200);

/// How often a supervisor tells its neighbours that it runs, until start-up is over.
pub const BEAT: Duration = Duration::from_millis(500);

/// How often a supervisor that has lost all its ranks asks its neighbours whether they still run.
pub const PING_INTERVAL: Duration = Duration::from_secs(1);

/// A machine tells the others of at most one crash and one departure in this time, since all ranks of a large job may end at once.
pub const CRASH_NEWS_INTERVAL: Duration = Duration::from_millis(100);

/// How long a task of Slurm's stays after its rank's crash. Slurm might otherwise kill the node's witness before that has spoken.
pub const WITNESS_TIME: Duration = Duration::from_secs(1);

/// How often a task of Slurm's says that its rank is not stopped.
pub const TASK_BEAT: Duration = Duration::from_secs(5);

/// The longest that the launcher leaves `srun` unread after each [`RECEIPT_BYTES`], however slow its own reader is.
pub const READ_AHEAD_PAUSE: Duration = Duration::from_millis(200);

/// How much output it may pile up in that way.
pub const READ_AHEAD_BYTES: usize = 256 << 20;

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
pub const RECONNECT: Duration = Duration::from_millis(500);

/// How long a machine waits for each step of a call. A first packet can take seconds.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a machine waits for each step of a first, plain call, before it makes a signed one.
pub const FIRST_CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a refusal must last to be final, of a caller or of the rendezvous's port. The job before may just be ending.
pub const SUCCESSION: Duration = Duration::from_secs(5);

/// How often an idle link between machines is probed. This also keeps its path open.
pub const KEEPALIVE: Duration = Duration::from_secs(10);

/// How long a neighbour may take to attach, and how long its kernel may stay silent. After start-up the job's
/// outage deadline is added.
pub const LINK_TIMEOUT: Duration = Duration::from_secs(90);

/// How long a supervisor that is leaving waits for its neighbours to take its last notes.
pub const PARTING: Duration = Duration::from_secs(2);

/// After this long, a proxy says that it stays only to tell other machines of its ranks' deaths.
pub const UNHEARD_NOTICE: Duration = Duration::from_secs(5);

/// A shell leaves the descriptors below this to its script, so a wrapper may replace them.
pub const FIRST_UNSCRIPTED_FILE: i32 = 10;
