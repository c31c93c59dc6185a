//! How long the runtime waits, and how often it looks. journal/waiting.md has the measurements.

use std::ops::RangeInclusive;
use std::time::Duration;

pub use shoal_wire::limits::THRONG_RANKS;

/// Fruitless passes over shared memory before a waiter with a core to itself starts to yield.
pub const SPIN_PASSES: u32 = 256;

/// How many of those passes one pass over the sockets counts for.
pub const NETWORK_PASS_WEIGHT: u32 = 8;

/// A waiter with unacknowledged frames looks at the network after so many passes over shared memory alone.
pub const LOSS_PASSES: u32 = 128;

/// A fold asks for all rows of such a size at once. Shorter ones have come with their counters, and in longer ones the
/// processor finds its own way.
pub const PREFETCHED_ROW_BYTES: RangeInclusive<usize> = 41..=1024;

/// A receiver is flooded once so many passes in a row have each completed all its requests.
pub const FLOOD_PASSES: u32 = 8;

/// For how many passes a flooded receiver keeps to its node or to the network.
pub const FLOOD_TURN_PASSES: u32 = 64;

/// Yields between two checks of whether the core is shared.
pub const SAMPLE_YIELDS: u32 = 32;

/// How long a waiter yields before it sleeps, unless it has a core of its own.
pub const YIELD_TIME: Duration = Duration::from_millis(10);

/// The same on a core of its own. A virtual core that has halted may come back tens of milliseconds late, so this
/// outlasts the waits of a step on a busy host. See journal/noisy-machines.md.
pub const OWN_CORE_YIELD_TIME: Duration = Duration::from_millis(250);

/// A core is not a waiter's own if other threads have had over one part in this many of its wait.
pub const SHARED_CORE_ONE_IN: u32 = 4;

/// How long a waiter yields when too few yields fit in that time to judge by. Each yield then waits for
/// hundreds of others.
pub const LONGEST_YIELD_TIME: Duration = Duration::from_millis(50);

/// How long a waiter sleeps on its futex, deaf to other nodes. In a throng that is up to three turns of its core longer.
pub const SHORT_SLEEP_TIME: Duration = YIELD_TIME;

/// How long a caller yields on the short path before it leaves that, and how long in a poll group.
pub const SHORT_WAIT_TIME: Duration = ROUND_INTERVAL;
pub const CROWDED_SHORT_WAIT_TIME: Duration = Duration::from_millis(4);

/// How often a member of a poll group sleeps on the short path before it leaves that.
pub const SHORT_WAIT_SLEEPS: u32 = 2;

/// After a sleep that no lookout has ended, a rank sleeps only behind one that has arrived, for so many calls.
pub const DOUBTFUL_CALLS: u32 = 32;

/// A rank on a shared core moves back to its lookout's after so many calls within one slow beat.
pub const REJOIN_CALLS: u32 = 12;

/// How often a caller on the short path looks at counters before it looks for frames and views too.
pub const BLIND_LOOKS: u32 = 64;

/// How often a caller that keeps to the short path does the housekeeping. It is under half of [`LAST_LOOK_TIME`], so
/// that the service thread stays asleep.
pub const SLOW_BEAT_NS: i64 = 1 << 24;

/// How much early a caller's housekeeping runs the channels' tick, so that no timer wakes the service thread for it. It spans a
/// slow beat and a step.
pub const EARLY_TICK_TIME: Duration = Duration::from_millis(30);

/// A wait for a hop of this length can hide a turn of the heartbeat thread.
pub const ROOMY_HOP: Duration = Duration::from_micros(25);

/// How long a rank on a shared core sleeps when a transpose has nothing for it. See journal/transposes.md.
pub const NAP_TIME: Duration = Duration::from_micros(500);

/// Beyond a hop of this length, polling may starve whatever carries the packets, unless a core is left for that.
pub const LONG_HOP: Duration = Duration::from_micros(300);

/// How long a waiter then yields before a short sleep. It covers a barrier inside the node.
pub const WAKEFUL_TIME: Duration = Duration::from_micros(100);

/// The longest sleep between two looks at something that wakes nobody, such as a window's lock.
pub const LOOK_INTERVAL: Duration = Duration::from_millis(1);

/// A rank of a throng that has run for so long without a wait sleeps at once so many times. Where none has work, a wait is over
/// after a few yields, and waking cores that have halted would take ten times as long.
pub const WORK_TIME: Duration = Duration::from_micros(100);
pub const SLEEPS_AFTER_WORK: u32 = 16;

/// What each rank of a throng adds to the wait for its core, and the most that the timers allow for.
pub const RANK_TURN_TIME: Duration = Duration::from_millis(1);
pub const LONGEST_QUEUEING_TIME: Duration = Duration::from_millis(64);

/// The longest sleep of a caller with no timer to run. It bounds how long the engine lies idle if a signal handler takes the caller away.
pub const LONGEST_SLEEP: Duration = Duration::from_secs(1);

/// Passes between two readings of the clock.
pub const CLOCK_PASSES: u32 = 64;

/// How often a caller looks at the sources that nothing of its own waits for.
pub const ROUND_INTERVAL: Duration = Duration::from_millis(1);

/// The longest that the engine's timers go unchecked while there is work.
pub const TICK_INTERVAL: Duration = Duration::from_millis(20);

/// The service thread takes over pending work between half of this and all of it after the caller has left.
pub const TAKEOVER_TIME: Duration = Duration::from_millis(2);

/// That time grows by one part in this many of the time for which the caller keeps coming back sooner, which bounds
/// what a late takeover can cost. Half of the longest is beyond the next tick of a clock of 250 Hz.
pub const PATIENCE_ONE_IN: u32 = 8;
pub const LONGEST_TAKEOVER_TIME: Duration = Duration::from_millis(10);

/// The takeover time while the process serves a window, so that no one-sided call waits a millisecond for it.
pub const WINDOW_TAKEOVER_TIME: Duration = Duration::from_micros(500);

/// A caller that hands work over twice in this time does not read the clock for the next so many times that it leaves.
pub const FLURRY_TIME: Duration = Duration::from_micros(100);
pub const FLURRY_LEAVES: u32 = 15;

/// How long after a caller has left with nothing pending the service thread checks the timers once more.
pub const LAST_LOOK_TIME: Duration = Duration::from_millis(40);

/// How long the service thread stays awake for more after it has moved something.
pub const LINGER_TIME: Duration = Duration::from_millis(1);

/// How long the service thread stays pinned to its caller's core instead, once it has found no other free.
/// Finding out costs a clock tick.
pub const AFFINITY_TIME: Duration = Duration::from_millis(500);

/// The priority that a pinned service thread asks for. It takes only the time that its caller's own requests
/// need.
pub const PINNED_NICE: i32 = -20;

/// If that priority is refused, the thread pauses after each burst of work for a little longer than that
/// took, up to a limit.
pub const PAUSE_PERCENT: u32 = 125;
pub const LONGEST_PAUSE: Duration = Duration::from_millis(2);

/// A pinned service thread lets streams use their wide window once the caller has been away so long. The
/// caller's next small call may then wait for that to drain, which should cost less than the computing did.
pub const LONG_ABSENCE: Duration = Duration::from_millis(10);

/// Passes that the service thread makes between two ticks.
pub const SERVICE_PASSES: usize = 64;

/// The service thread's first pause when it finds the engine in use. Each further one is twice as long.
pub const FIRST_SHORT_SLEEP: Duration = Duration::from_micros(500);

/// The service thread's longest pause. A holder that is so slow is waiting for a core, and looking more often
/// would only take that.
pub const LONGEST_SHORT_SLEEP: Duration = Duration::from_millis(256);

/// The service thread's time slice: shorter than a computing caller's, so that it need not wait for the end of that,
/// and longer than a burst of its own work, so that a clock tick does not cut that short.
pub const SERVICE_SLICE: Duration = Duration::from_millis(2);

/// The service thread's stack. It may run a reduction, which takes 2 KiB for each level of the tree.
pub const SERVICE_STACK_BYTES: usize = 512 << 10;

/// What the service thread can allocate while the caller has the address space locked: all unexpected
/// messages, and their bookkeeping.
pub const SERVICE_HEAP_BYTES: usize = 4 * shoal_engine::limits::UNEXPECTED_BYTES;

/// The most that is kept for reuse without a timer: buffers for unexpected data, receive buffers, and the
/// scratch of large collectives. The buffers for resending may be another 1 MiB, and gaps in the heap as much
/// again. That leaves over 1 MiB of a rank's 4.
pub const IDLE_BYTES: usize = 768 << 10;

/// How long more than that is kept. Scratch that a call has used meanwhile is kept for as long again.
pub const IDLE_TIME: Duration = Duration::from_millis(250);

/// The most buffers for unexpected data that are kept when a call returns. Each shares a page with its neighbours,
/// which the timer cannot give back.
pub const IDLE_BUFFERS: usize = IDLE_BYTES / shoal_engine::limits::PINNED_BYTES;

/// Each buffer that is given back shares a page with its neighbours. After more than this many all buffers go and the heap is trimmed, which is slow.
pub const CRUMBS: usize = 64;

/// How long collectives go by a check of membership. Leaving a process out takes seconds more than noticing a lapse.
pub const MEMBERSHIP_TERM: Duration = Duration::from_millis(250);

/// How long a collective waits for a doubtful membership to be confirmed, and how long none waits again if it is not.
pub const CONFIRM_BEFORE_CALL_TIME: Duration = Duration::from_millis(300);
pub const DOUBT_TERM: Duration = Duration::from_secs(2);

/// The most that a collective then waits to hear the members of its communicator. As a rule one that is not
/// heard turns silent before.
pub const CONFIRM_MEMBERS_TIME: Duration = Duration::from_secs(8);

/// How long a change to a file waits for the lease. A cut takes that away after 3 seconds, so the error comes within 10.
pub const LEASE_TIMEOUT: Duration = Duration::from_millis(4500);

/// How much longer than `SHOAL_OUTAGE_DEADLINE` a kept model waits for its lease. Its keeper's deadline runs only from its first vote.
pub const KEEPERS_GRACE: Duration = Duration::from_secs(30);

// A check of membership does not outlast the wait for lapsed leases.
const _: () = assert!(
    shoal_agent::LEASE_TERM.as_millis() + MEMBERSHIP_TERM.as_millis()
        < shoal_agent::LONGEST_LEASE.as_millis()
);

/// How long an abort waits for its membership to be confirmed: long enough for a crowded node to answer.
pub const CONFIRM_BEFORE_ABORT_TIME: Duration = Duration::from_secs(5);

/// How long an abort waits once a silence has used up most of the 10 s in which a job must end. An exit waits
/// as long.
pub const CONFIRM_IN_HASTE_TIME: Duration = Duration::from_millis(500);

/// How long a process that is ending waits for peers that do not read to acknowledge its frames.
pub const GOODBYE_TIME: Duration = Duration::from_secs(2);

/// How long an ending process waits for any frame once it has gathered a report. Nobody needs them by then,
/// and gathering may have used up most of the 10 s in which a fault must end a call.
pub const GOODBYE_AFTER_REPORT_TIME: Duration = Duration::from_secs(1);

/// How much is copied of the buffers of pending requests when the program exits, depending on the memory that is free.
/// The most takes about a second, by which it delays the others' errors.
pub const LEAST_EXIT_COPY_BYTES: usize = 64 << 20;
pub const MOST_EXIT_COPY_BYTES: usize = 1 << 30;

/// How long a signal handler waits for the engine while its own thread seems to be the holder.
pub const HANDLER_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a blocked call leaves the engine to other threads. It has a bound since threads that poll always want it.
pub const WAY_TIME: Duration = Duration::from_micros(100);

/// How long an aborting process waits for the launcher to read its last words, and how often it looks.
pub const LAST_WORDS_TIME: Duration = Duration::from_millis(500);
pub const LAST_WORDS_INTERVAL: Duration = Duration::from_micros(200);

/// How long a task that has refused its launcher stays after saying why. `srun` may end the step at the first bad exit,
/// and then drops lines that have been read from the task but are still on their way.
pub const RELAY_TIME: Duration = Duration::from_secs(1);

/// How long all ranks have, from hearing of an abort, to save their output before any tells a launcher.
pub const SAVING_TIME: Duration = Duration::from_millis(200);

/// How long a rank that is ending under Hydra waits for the others to save their output. If it alone was asked, they
/// learn of its end that much later, so this is well short of the silence for which a rank counts as paused.
pub const SLOWEST_SAVING_TIME: Duration = Duration::from_secs(5);

/// How much longer the aborting rank waits under Slurm, so that the others have exited first, even on busy cores.
pub const SPREAD_TIME: Duration = Duration::from_millis(500);

/// How long a process that is ending waits for the agent to take its last report. It spans a change of holder.
pub const RECEIPT_TIME: Duration = shoal_wire::limits::LEASE.saturating_mul(2);

/// The pause between two looks for the agent's receipt is a quarter of the time waited so far, within these
/// bounds.
pub const RECEIPT_PAUSES: RangeInclusive<Duration> = Duration::from_micros(50)..=Duration::from_millis(20);

/// The most warnings that wait for a standard error that nobody reads, and the stack of the thread that writes them.
pub const QUEUED_WARNINGS: usize = 64;
pub const WARNING_STACK_BYTES: usize = 128 << 10;

/// How many working ranks an idle spare asks about a signal. One answer is enough.
pub const ASKED_WORKERS: usize = 8;
