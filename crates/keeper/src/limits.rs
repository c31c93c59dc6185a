//! The bounds of a keeper.

use std::time::Duration;

/// The keepers give up once the model has crashed, or failed to start, so often with no new checkpoint and no keeper lost.
/// The bug is then likely its own. SIGKILL does not count here, since it comes from outside.
pub const CRASHES: u32 = 3;

/// The same for crashes that follow a single commit, which may only have saved the restored state again.
pub const EARLY_CRASHES: u32 = 8;

/// The same for faults of any kind. These are then such that starting again does not mend them.
pub const FUTILE_PASSES: u32 = 10;

/// Once one model has died of SIGKILL, the others get so long to die of it too, which would end the job. Such a recovery takes that much longer.
pub const KILLING_TIME: Duration = Duration::from_millis(200);

/// While the keepers wait for new spares: how often each looks whether a node has joined, and how often all try to rebuild
/// anyway, since a silent spare may answer again.
pub const NEWCOMER_POLL: Duration = Duration::from_millis(20);
pub const REBUILD_PERIOD: Duration = Duration::from_secs(5);

/// How often the keepers say that they still wait for a quorum.
pub const NOTICE_PERIOD: Duration = Duration::from_secs(60);

/// How long a model that has begun to end may take, before its keeper votes without its status. It may be writing a core.
pub const ENDING_TIME: Duration = Duration::from_secs(6);

/// How long a model may stay stopped in start-up, where no other can find that out. It is counted in such ticks.
pub const STALL: Duration = Duration::from_secs(7);
pub const STALL_TICK: Duration = Duration::from_millis(100);

/// How long a model has to save its output once the job has failed.
pub const SAVING_TIME: Duration = Duration::from_millis(1500);

/// How long the end of a model counts as its answer to a request to end. After that, the model has chosen to go on.
pub const OBEDIENCE: Duration = Duration::from_secs(60);

/// How long a keeper leaves it to another to end a job that has failed.
pub const DEFERENCE: Duration = Duration::from_secs(2);

/// How long the processes that a dead model has left may take to end by themselves, as a filter does. They are looked at so often.
pub const ORPHAN_TIME: Duration = Duration::from_millis(500);
pub const ORPHAN_POLL: Duration = Duration::from_millis(5);

/// The most of a pipe that is looked at ahead of the model. A pipe holds so much by default.
pub const PEEK_BYTES: usize = 64 << 10;

/// A pipe of this size is writable only when it is empty.
pub const PAGE_BYTES: usize = 4096;

/// The most of rank 0's standard input that all keepers hold for a spare. That of any other rank is held only if it is the same.
pub const SHARED_INPUT_BYTES: usize = 1 << 20;

/// So many keepers know how a rank's environment differs from rank 0's. They are spread over the job, and most of it lives.
pub const CIRCLE_KEEPERS: usize = 32;

/// The words of an [election](crate::election). All have one size, so they share a plan, and that fits a packet.
pub const ELECTION_WORDS: usize = 128;

/// The stack of the thread that makes a keeper's blocking calls.
pub const STACK_BYTES: usize = 512 << 10;

/// How often rank 0's keeper looks whether the hook before a restart has ended.
pub const HOOK_POLL: Duration = Duration::from_millis(10);

/// After an outage each keeper sends the next so much, which takes a connection and packets of full size.
pub const LOAD_BYTES: usize = 128 << 10;

/// A rank's checkpoints go to its next keeper this much at a time.
pub const HANDOVER_BYTES: usize = 4 << 20;

/// How often a keeper whose rank has moved away looks whether it is to come back, or may end.
pub const RESERVE_POLL: Duration = Duration::from_millis(20);
