//! The bounds of this crate.

use std::time::Duration;

/// How much of a scattered region is packed at a time on its way elsewhere. It stays in the nearest caches.
pub const STAGED_BYTES: usize = 16 << 10;

/// A shape this deep is copied into the next one rather than nested in it, unless it is repeated.
pub const NESTING_DEPTH: usize = 32;

/// So many copied parts are bundled into one, to keep the next copy short.
pub const BUNDLED_PARTS: usize = 8;

/// No shape is deeper, since each repetition at least doubles its size.
pub const SHAPE_DEPTH: usize = NESTING_DEPTH + usize::BITS as usize;

/// How much of another process's memory is staged at a time. Each turn also pays for a system call.
pub const FETCHED_BYTES: usize = 128 << 10;

/// The widest gap between another process's runs that is read along with them. It is less than a page, so it
/// cannot be unmapped.
pub const BRIDGED_GAP_BYTES: usize = 2048;

/// The most spans that the kernel takes in one call, besides that of the [`Token`](crate::Token).
pub const SPANS_AT_ONCE: usize = libc::UIO_MAXIOV as usize - 1;

/// How many parts of another process's shape are read at a time.
pub const PARTS_AT_ONCE: usize = 256;

/// How many such windows on a shape one fetch keeps.
pub const WINDOWS: usize = 32;

/// From this length on, another process can read a run for about what it costs to copy it.
pub const LONG_RUN_BYTES: usize = 4096;

/// A region is sparse if reading it from another process costs this many times what its bytes alone would.
pub const SPARSE_COST_RATIO: usize = 8;

/// How many runs are looked at to judge a region's.
pub const SAMPLED_RUNS: usize = 16;

/// An input of this size whose runs lie among its output's is copied, which is quicker than to prove that they are apart.
/// Each pending call keeps its copy.
pub const UNMERGED_INPUT_BYTES: usize = 8 << 10;
/// For that proof, the runs of so many bytes of a scattered region are listed at a time.
pub const MERGED_PIECE_BYTES: usize = 16 << 10;
/// The pieces are larger if there would be more than this.
pub const MERGED_PIECES: usize = 4096;
/// The merge gives way to a bitmap if a list has so many entries. For short runs with no fixed stride, that is also quicker.
pub const LISTED_RUNS: usize = 256;
/// So it does if over so many strided rows of runs pass one address, since each would be compared with each.
pub const OPEN_RUNS: usize = 64;
/// The most words in that bitmap. Its 1 MiB cover 64 MiB of doubles at a time.
pub const MARKED_WORDS: usize = 128 << 10;

/// What replaces both once the other ranks have been told of an abort. It leaves a second for saving before a launcher kills.
pub const EXTENDED_WRITER_TIMEOUT: Duration = Duration::from_secs(4);

/// A list of loaded objects that is longer than this is taken to be damaged.
pub const LISTED_OBJECTS: usize = 1 << 16;

/// The stack of a child that makes a few system calls and then becomes another program.
pub const SPAWN_STACK_BYTES: usize = 64 << 10;

/// How many numbers are left empty between the soft limit on open files and the library's descriptors, if there is room.
/// A wider gap lets the limit be read less often, but the kernel keeps 8 bytes for each number.
pub const DESCRIPTOR_GAP: u64 = 8192;

/// No descriptor is moved to a higher number. The kernel's table then takes 1 MiB.
pub const HIGHEST_DESCRIPTOR: u64 = 128 << 10;

/// Less than any system call takes that gives the program a descriptor.
pub const QUICKEST_OPEN_NS: u64 = 50;

/// How many numbers below the limit on open files are kept for new connections, in case the program uses up the rest.
pub const SPARE_DESCRIPTORS: usize = 16;
/// Under a low limit, at most one number in this many is kept so.
pub const SPARE_ONE_IN: usize = 32;

/// How much of a region an accumulate stages on the stack at a time.
pub const UPDATED_BYTES: usize = 1 << 10;

/// A soft limit on open files that leaves the library no room is lowered in steps of this fraction of the hard one.
pub const LOWERED_ONE_IN: u64 = 16;

/// A shape with at least so many parts may be packed by an index of its values.
pub(crate) const INDEXED_PARTS: usize = 16;

/// The most values for each part, on average, of a shape that has such an index. It is then no larger than the parts.
pub(crate) const INDEXED_VALUES_PER_PART: usize = 12;

/// It is lowered only if so many numbers below it stay free.
pub const FREE_DESCRIPTORS: usize = 8;

/// Where the descriptors of a provider of libfabric's start. It is beyond the shell's 255, and leaves room for `select`.
pub const FIRST_PROVIDER_DESCRIPTOR: u64 = 512;
/// How many of those that one step of its opening makes are checked later.
pub const NOTED_PROVIDER_DESCRIPTORS: usize = 32;
/// A provider's call that has used this much processor time will never return. A sound one takes milliseconds at most.
pub const PROVIDER_SPIN_TIME: Duration = Duration::from_secs(2);

/// How often the threads of a process without a lease look whether it is back.
pub const GATE_POLL: Duration = Duration::from_millis(20);

/// So many threads may start between two of the gate's looks, and still be held at once. Any more are held at its next look.
pub const SPARE_TIMERS: usize = 64;

/// The gate's thread allocates nothing for up to so many threads. Their room counts against every gated rank's heap.
pub const GATE_THREADS: usize = 1 << 12;

/// The gate's thread may have to take leave of a launcher.
pub const GATE_STACK_BYTES: usize = 256 << 10;

/// How long a program is kept waiting for its gate.
pub const GATE_START_TIME: Duration = Duration::from_millis(50);

/// A short slice lets the gate's thread in ahead of one that computes.
pub const GATE_TIME_SLICE: Duration = Duration::from_micros(300);

/// How many bytes of buffers are transposed between two turns at moving them to huge pages. That takes the cores 200 ms or more.
pub const HUGE_PAGE_TURN_BYTES: usize = 1 << 30;

/// A turn moves no further page after this long. One page has taken from 1 to 10 ms.
pub const HUGE_PAGE_TURN: Duration = Duration::from_millis(5);

/// How many large buffers are remembered, in order to see which come again.
pub const RECURRING_BUFFERS: usize = 64;

/// A sender that goes through all of a task's processes may come to the sentinel so much later than to the task.
pub const SIGNAL_LAG: Duration = Duration::from_millis(200);

/// A sentinel that has not answered by then is taken to have missed the signal.
pub const SENTINEL_ANSWER_TIME: Duration = Duration::from_secs(3);

/// A lease that has less left is failing, since a healthy one has over 2 s. A rank that polls at least so often is in a call when it ends.
pub const FAILING_LEASE: Duration = Duration::from_millis(1500);

/// A rank that was left out and has a thread at its gate ends so much later. Its other threads may be reporting their errors.
pub const EVICTION_GRACE: Duration = Duration::from_secs(3);

/// One whose threads still compute gets so long to reach a call. It might be waiting for a signal that it will never get.
pub const LEASH_TIME: Duration = Duration::from_secs(10);
