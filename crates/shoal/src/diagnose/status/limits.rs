//! The bounds on what a question can cost the process that answers it.

use std::time::Duration;

/// The most processes that one answer describes.
pub const PAGE_PROCESSES: usize = 64;

/// The most communicators that one answer lists.
pub const LISTED_COMMS: usize = 16;

/// A process that has entered or left a call this recently is running, and the kernel need not be asked.
pub const RECENTLY: Duration = Duration::from_millis(100);

/// The most sends and receives that one answer lists. A halo in three dimensions has 52.
pub const LISTED_MESSAGES: usize = 64;

/// The most questions under way, which the answers' queue must be able to hold.
pub const OPEN_QUESTIONS: usize = 32;
/// The size of that queue.
pub const ANSWER_QUEUE_BYTES: usize = 4 << 20;

/// The live view asks a node no more than one question in this time, on average. It takes its looks less often for that.
pub const QUESTION_PERIOD: Duration = Duration::from_millis(65);

/// A question is asked again after this long.
pub const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// It is given up after so many tries. They outlast the lease of a stopped holder.
pub const TRIES: u32 = 8;

/// The longest that one round of questions takes, however many go unanswered.
pub const ROUND_TIMEOUT: Duration = Duration::from_secs(5);
