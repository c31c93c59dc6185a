//! The bounds of this crate.

use std::ops::Range;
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

/// What a process that is ending can allocate without `malloc`. Its pages cost nothing until then.
pub const SPARE_HEAP_BYTES: usize = 8 << 20;

/// How much of that may go to errors that the program survives.
pub const ERROR_HEAP_BYTES: usize = 256 << 10;

/// How long a rank lasts from a request to end. All ranks get it, and a launcher may kill the rest when one has gone.
/// It is well above the time that halting its threads may take another rank.
pub const REQUEST_GRACE: Duration = Duration::from_millis(500);

/// The stack of a step that may crash. It may be the writing of a report, with passes of the engine in between.
pub const ATTEMPT_STACK_BYTES: usize = 1 << 20;

/// How often such a step is interrupted to see whether it is stuck.
pub const ATTEMPT_TICK: Duration = Duration::from_millis(20);

/// The stack on which a thread handles a fatal signal or halts, since its own may be small or full.
pub const SIGNAL_STACK_BYTES: usize = 64 << 10;

/// How long a thread may run on to finish its output before it is halted, and how often it is asked meanwhile.
pub const REST_TIMEOUT: Duration = Duration::from_millis(100);
pub const REST_INTERVAL: Duration = Duration::from_micros(100);

/// The most that the time between two such questions counts for. The rest has gone in waiting for a core.
pub const LONGEST_REST_INTERVAL: Duration = Duration::from_millis(1);

/// How much stack must be left for a call that a signal has interrupted to be finished.
#[cfg(target_arch = "x86_64")]
pub const FINISHING_STACK_BYTES: usize = 32 << 10;

/// How long, by the clock, a thread may run on if it is short of a core, or seems to hold the lock that guards all of
/// Fortran's units or the loader's list.
pub const LONGEST_RUN_ON: Duration = Duration::from_millis(1500);

/// How long a thread that waits for a core may take to halt.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// What replaces both once the other ranks have been told of an abort. It leaves a second for saving before a launcher kills.
pub const EXTENDED_WRITER_TIMEOUT: Duration = Duration::from_secs(4);

/// How long after a thread has halted the process ends, even if the ending has not finished.
pub const LONGEST_HALT: Duration = Duration::from_secs(30);

/// How long after a signal gfortran's backtrace is cut short. The other ranks have their errors only once this one has died.
pub const BACKTRACE_DEADLINE: Duration = Duration::from_secs(5);

/// How many threads can be halted. With more, only output that has a lock is saved.
pub const HALTED_THREADS: usize = 4096;

/// How many of the library's own threads can be told from the program's. A rank has a few.
pub const LIBRARY_THREADS: usize = 64;

/// How often the threads are counted once the one that initialised has ended, to see whether the program has any left.
pub const VIGIL_INTERVAL: Duration = Duration::from_millis(100);

/// The stack of the thread that counts. It runs the program's exit handlers, so it has what a main thread usually does.
pub const VIGIL_STACK_BYTES: usize = 8 << 20;

/// How many of a thread's innermost frames are searched for output in progress.
pub const INSPECTED_FRAMES: usize = 512;

/// How many pieces of one stack, and of all, are searched for the streams that were in use. No frame is longer than this.
pub const THREAD_SPANS: usize = 8;
pub const UNFINISHED_SPANS: usize = 1024;
pub const FRAME_BYTES: usize = 1 << 20;

/// How many copies of gfortran's runtime are saved, and how many of libstdc++.
pub const RUNTIME_COPIES: usize = 16;

/// A list of loaded objects that is longer than this is taken to be damaged.
pub const LISTED_OBJECTS: usize = 1 << 16;

/// A list of C streams that is longer than this is taken to be damaged.
pub const STREAMS: usize = 1 << 16;

/// How long memory is searched for C++ streams, and the sizes of mappings between which each round of that goes.
pub const CPP_SEARCH_TIME: Duration = Duration::from_secs(1);
pub const SEARCHED_MAPPING_BYTES: [usize; 4] = [0, 1 << 20, 64 << 20, usize::MAX];

/// How long a process that is ending waits for one stream or Fortran unit, such as a pipe that nobody reads.
pub const FLUSH_TIMEOUT: Duration = Duration::from_millis(60);

/// How long it goes on flushing Fortran's units one by one.
pub const FORTRAN_FLUSH_TIME: Duration = Duration::from_secs(2);

/// How long it lets gfortran's runtime take to close them all.
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The units that are flushed one by one. `NEWUNIT=` counts down from -10 and reuses numbers. Higher units go together.
pub const FORTRAN_UNITS: Range<i32> = -4096..1024;

/// Where the higher units end that are flushed one by one if a bad unit keeps them from going together.
pub const HIGH_FORTRAN_UNITS: i32 = 1 << 17;

/// How long a shield's child outlives a crash, which keeps its host in the job while Hydra spreads the news of those at the same moment.
pub(crate) const SHIELD_LINGER: Duration = Duration::from_secs(1);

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

/// A Fortran unit or a C stream that stays locked for this long is taken to be locked for good.
pub const UNIT_TIMEOUT: Duration = Duration::from_secs(8);

/// It is lowered only if so many numbers below it stay free.
pub const FREE_DESCRIPTORS: usize = 8;

/// Where the descriptors of a provider of libfabric's start. It is beyond the shell's 255, and leaves room for `select`.
pub const FIRST_PROVIDER_DESCRIPTOR: u64 = 512;
/// How many of those that one step of its opening makes are checked later.
pub const NOTED_PROVIDER_DESCRIPTORS: usize = 32;
/// A provider's call that has used this much processor time will never return. A sound one takes milliseconds at most.
pub const PROVIDER_SPIN_TIME: Duration = Duration::from_secs(2);

/// A thread that has less stack left starts the library on another, of this size. Start-up on TCP uses 55 KiB.
pub const START_UP_STACK_BYTES: usize = 512 << 10;

/// How often the threads of a process without a lease look whether it is back.
pub const GATE_POLL: Duration = Duration::from_millis(20);

/// So many threads may start between two of the gate's looks, and still be held at once. Any more are held at its next look.
pub const SPARE_TIMERS: usize = 64;

/// The gate's thread allocates nothing for up to so many threads. Only the room that is used takes memory.
pub const GATE_THREADS: usize = 1 << 15;

/// The gate's thread may have to take leave of a launcher.
pub const GATE_STACK_BYTES: usize = 256 << 10;

/// How long a program is kept waiting for its gate.
pub const GATE_START_TIME: Duration = Duration::from_millis(50);

/// A short slice lets the gate's thread in ahead of one that computes.
pub const GATE_TIME_SLICE: Duration = Duration::from_micros(300);

/// Room for the names that a program changes between two commits, some 15,000. Beyond that, a commit syncs the whole machine.
pub const CHANGED_NAMES_BYTES: usize = 1 << 20;

/// A commit searches memory for C++'s streams in pieces that fit a core's cache. It leaves out a sanitiser's vast reservations.
pub const SEARCH_PIECE_BYTES: usize = 256 << 10;
pub const LARGEST_SEARCHED_MAPPING_BYTES: usize = 256 << 30;

/// An HDF5 file's undo log takes old bytes in blocks. It takes at most so many ahead of need, 16 MiB, to save syncs.
pub const UNDO_BLOCK_BYTES: u64 = 16 << 10;
pub const UNDO_FORESEEN_BLOCKS: usize = 1024;
