//! The bounds of the proof. journal/proof-of-recovery.md says how they were chosen.

use std::time::Duration;

/// A counter lies within so many bytes of an array's start. An array of no more that varies is taken for a timer.
pub const SMALL_BYTES: usize = 128;

/// A record holds the old values of so many cells of an array that its set-up changes, which is enough for a field's halos.
pub const ORIGINAL_CELLS: usize = 1 << 18;

/// So many of the values that a set-up has left in a field are looked for in the checkpoint.
pub const SAMPLED_CELLS: usize = 8;

/// A rank watches so many counters at most.
pub const COUNTERS: usize = 3;

/// A word that grows by more than this in an interval is taken for a counter only if there is no other.
pub const MOST_STEPS: u64 = 1 << 17;

/// After so many changes of a counter, a whole step lies between two of them.
pub const ENOUGH_CHANGES: u64 = 2;

/// A model is refused once so many fresh passes agree with each other, and not with the record.
pub const AGREEING_PASSES: u32 = 3;

/// The same if threads or wildcards can change the order of its work, so that passes may agree by chance.
pub const AGREEING_PASSES_IN_A_RACE: u32 = 8;

/// If the record then has fewer changes of a counter than this, it covers too few races.
/// So the last two of those passes run on to the commit, and are compared there too.
pub const CHANGES_IN_A_RACE: u64 = 16;

/// In a repeated pass, each of the first calls waits for a random time, so that messages come in another order.
pub const SHAKEN_CALLS: u32 = 200;
pub const GENTLE_SHAKE: Duration = Duration::from_millis(2);

/// In a race, each further pass may wait so many times as long, up to a limit for one call, and one for the pass.
pub const SHAKE_GROWTH: u32 = 12;
pub const HARDEST_SHAKE: Duration = Duration::from_millis(250);
pub const HARD_SHAKES_IN_ALL: Duration = Duration::from_secs(1);

/// One repeated pass waits until a clock that counts seconds has moved.
pub const COARSE_TICK: Duration = Duration::from_millis(1100);

/// A rank that wants all to start again waits so long for them to be ready, before it steps on and asks at each call.
pub const READY_WAIT: Duration = Duration::from_millis(100);
pub const READY_POLL: Duration = Duration::from_micros(100);

/// A rehearsal is put off so often at most, if an array for which it is made has not changed in its interval.
pub const POSTPONEMENTS: u32 = 3;

/// `--rehearse` covers so many intervals. The first may begin at step 0, where a model has nothing to forget.
pub const REHEARSALS: u32 = 2;

/// Recording may take one part in so many of a run's time.
pub const TIME_SHARE: u32 = 200;

/// And so much more in each pass, so that its first intervals have records even if they are short.
pub const GRACE: Duration = Duration::from_millis(10);

/// So many of a job's first checkpoints have a record whatever that costs, since the job may be short.
pub const FIRST_RECORDS: u64 = 3;

/// What recording is reckoned to cost. A clock would cost as much again, and count the time that others have the core.
pub const CALL_COST: Duration = Duration::from_nanos(500);
pub const LOOK_COST: Duration = Duration::from_micros(5);
pub const BYTES_IN_A_NANOSECOND: usize = 4;

/// A record is worth beginning if there is time for so many calls, beside its first looks.
pub const LEAST_CALLS: u32 = 64;

/// Reals that differ by so many units in the last place, on average, differ only by rounding.
pub const ROUNDING_ULPS: u64 = 64;
