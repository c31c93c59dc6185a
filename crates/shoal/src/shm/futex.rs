//! Short sleeps on a futex, which several processes share so that one system call wakes them all. A waker that made
//! a call for each would lose its core to the first that it woke.

use std::num::NonZeroU32;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use rustix::io::Errno;
use rustix::thread::futex::{self, Flags, Timespec};
use rustix::time::{ClockId, clock_gettime};

use super::node_memory::{Field, Local, NodeMemory};

/// How many processes share a futex. More would contend for the kernel's lock on it.
const BUNK: usize = 8;

/// The futexes of [`Field::ShortSleep`]: whether the owner is asleep, and for the first of each [`BUNK`]
/// processes, a count of wake-ups.
const IS_DOWN: usize = 0;
const WAKE_UPS: usize = 1;

/// The futex on which one process takes its short sleeps.
#[derive(Clone)]
pub struct Futex {
    node_memory: NodeMemory,
    owner: Local,
}

/// Proof that a nudge will now end the sleep, or prevent it.
pub struct FutexWait {
    wake_ups: u32,
}

fn wake_ups(node_memory: &NodeMemory, member: Local) -> &AtomicU32 {
    node_memory.futex(member - member % BUNK, Field::ShortSleep, WAKE_UPS)
}

impl Futex {
    pub(super) fn new(node_memory: NodeMemory, owner: Local) -> Self {
        Self { node_memory, owner }
    }

    /// Announces a short sleep. The caller must then look for work once more before it sleeps.
    pub fn lie_down(&self) -> FutexWait {
        let wake_ups = wake_ups(&self.node_memory, self.owner).load(SeqCst);
        self.node_memory.futex(self.owner, Field::ShortSleep, IS_DOWN).store(1, SeqCst);
        FutexWait { wake_ups }
    }

    /// Returns false if nobody ended the sleep in time.
    pub fn short_sleep(&self, since: FutexWait, longest: Duration) -> bool {
        let end = Timespec::try_from(longest).ok().map(|longest| clock_gettime(ClockId::Monotonic) + longest);
        let bit = NonZeroU32::new(1 << (self.owner % BUNK)).expect("it has a bit");
        futex::wait_bitset(
            wake_ups(&self.node_memory, self.owner),
            Flags::empty(),
            since.wake_ups,
            end.as_ref(),
            bit,
        ) != Err(Errno::TIMEDOUT)
    }

    /// Withdraws the announcement, which saves others a needless wake-up.
    pub fn get_up(&self) {
        self.node_memory.futex(self.owner, Field::ShortSleep, IS_DOWN).store(0, Relaxed);
    }
}

/// Wakes each of `sleepers`, which ascend, that has announced a short sleep. The rest go to `otherwise`.
pub fn nudge(node_memory: &NodeMemory, sleepers: impl IntoIterator<Item = Local>, otherwise: impl Fn(Local)) {
    let (mut sleepers, mut bits) = (sleepers.into_iter().peekable(), 0);
    while let Some(sleeper) = sleepers.next() {
        let is_down = node_memory.futex(sleeper, Field::ShortSleep, IS_DOWN);
        if is_down.load(SeqCst) != 0 && is_down.swap(0, SeqCst) != 0 {
            bits |= 1 << (sleeper % BUNK);
        } else {
            otherwise(sleeper);
        }
        if sleepers.peek().is_none_or(|next| next / BUNK != sleeper / BUNK)
            && let Some(bits) = NonZeroU32::new(std::mem::take(&mut bits))
        {
            wake_ups(node_memory, sleeper).fetch_add(1, SeqCst);
            let _ = futex::wake_bitset(wake_ups(node_memory, sleeper), Flags::empty(), BUNK as u32, bits);
        }
    }
}
