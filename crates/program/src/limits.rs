//! The bounds of this crate.

use std::ops::Range;
use std::time::Duration;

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

/// How long after a thread has halted the process ends, even if the ending has not finished.
pub const LONGEST_HALT: Duration = Duration::from_secs(30);

/// How long after a signal gfortran's backtrace is cut short. The other ranks have their errors only once this one has died.
pub const BACKTRACE_DEADLINE: Duration = Duration::from_secs(5);

/// How many threads can be halted. With more, only output that has a lock is saved.
pub const HALTED_THREADS: usize = 4096;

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

/// The units of other compilers that a commit asks about. It finds the rest by the names of their files.
pub const FOREIGN_UNITS: Range<i32> = -4096..10_000;

/// Where the higher units end that are flushed one by one if a bad unit keeps them from going together.
pub const HIGH_FORTRAN_UNITS: i32 = 1 << 17;

/// How long a shield's child outlives a crash, which keeps its host in the job while Hydra spreads the news of those at the same moment.
pub(crate) const SHIELD_LINGER: Duration = Duration::from_secs(1);

/// A Fortran unit or a C stream that stays locked for this long is taken to be locked for good.
pub const UNIT_TIMEOUT: Duration = Duration::from_secs(8);

/// A thread that has less stack left starts the library on another, of this size. Start-up on TCP uses 55 KiB.
pub const START_UP_STACK_BYTES: usize = 512 << 10;

/// Linux gives the same time to all changes of files within one tick, which is at most so long.
pub const CLOCK_TICK: Duration = Duration::from_millis(10);

/// How far a file server's clock may be behind this machine's.
pub const CLOCK_SKEW: Duration = Duration::from_secs(600);

/// How much of an output is read, to see whether it still has its committed records.
pub const COMPARED_BYTES: u64 = 64 << 10;

/// A set-up that rewrites an older file may read it first, as with a counter. It gets a copy, if the file is no longer than this.
pub const COPIED_FILE_BYTES: u64 = 16 << 20;

/// A commit searches memory for C++'s streams in pieces that fit a core's cache. It leaves out a sanitiser's vast reservations.
pub const SEARCH_PIECE_BYTES: usize = 256 << 10;
pub const LARGEST_SEARCHED_MAPPING_BYTES: usize = 256 << 30;

/// An HDF5 file's undo log takes old bytes in blocks. It takes at most so many ahead of need, 16 MiB, to save syncs.
pub const UNDO_BLOCK_BYTES: u64 = 16 << 10;
pub const UNDO_FORESEEN_BLOCKS: usize = 1024;
/// A log knows its file by the checksums of so many blocks.
pub const UNDO_SAMPLES: usize = 16;

/// So much of a file that a set-up reads is compared between passes. Beyond that, only its size and its time count.
pub const COMPARED_INPUT_BYTES: u64 = 1 << 20;
