//! Short sleeps on a futex, which several processes share so that one system call wakes them all. A waker that made
//! a call for each would lose its core to the first that it woke.

use std::num::NonZeroU32;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use rustix::io::Errno;
use rustix::thread::futex::{self, Flags, Timespec};
use rustix::time::{ClockId, clock_gettime};

use super::segment::{Drawer, Local, Segment};

/// How many processes share a futex. More would contend for the kernel's lock on it.
const BUNK: usize = 8;

/// The futexes of [`Drawer::Nap`]: whether the owner is lying down, and for the first of a bunk, a count of wake-ups.
const IS_DOWN: usize = 0;
const WAKE_UPS: usize = 1;

/// Where one process naps.
#[derive(Clone)]
pub struct Pillow {
    segment: Segment,
    owner: Local,
}

/// Proof that a nudge will now end the nap, or prevent it.
pub struct LyingDown {
    wake_ups: u32,
}

fn wake_ups(segment: &Segment, member: Local) -> &AtomicU32 {
    segment.futex(member - member % BUNK, Drawer::Nap, WAKE_UPS)
}

impl Pillow {
    pub(super) fn new(segment: Segment, owner: Local) -> Self {
        Self { segment, owner }
    }

    /// The caller must then look for work once more before it naps.
    pub fn lie_down(&self) -> LyingDown {
        let wake_ups = wake_ups(&self.segment, self.owner).load(SeqCst);
        self.segment.futex(self.owner, Drawer::Nap, IS_DOWN).store(1, SeqCst);
        LyingDown { wake_ups }
    }

    /// Returns false if nobody ended the nap in time.
    pub fn nap(&self, since: LyingDown, longest: Duration) -> bool {
        let end = Timespec::try_from(longest).ok().map(|longest| clock_gettime(ClockId::Monotonic) + longest);
        let bit = NonZeroU32::new(1 << (self.owner % BUNK)).expect("it has a bit");
        futex::wait_bitset(
            wake_ups(&self.segment, self.owner),
            Flags::empty(),
            since.wake_ups,
            end.as_ref(),
            bit,
        ) != Err(Errno::TIMEDOUT)
    }

    /// Saves others the trouble of nudging.
    pub fn get_up(&self) {
        self.segment.futex(self.owner, Drawer::Nap, IS_DOWN).store(0, Relaxed);
    }

    /// Wakes the owner, if it is lying down.
    pub fn nudge(&self) {
        nudge(&self.segment, [self.owner], |_| {});
    }
}

/// Wakes those of `sleepers`, which ascend, that are lying down. The rest go to `otherwise`.
pub fn nudge(segment: &Segment, sleepers: impl IntoIterator<Item = Local>, otherwise: impl Fn(Local)) {
    let (mut sleepers, mut bits) = (sleepers.into_iter().peekable(), 0);
    while let Some(sleeper) = sleepers.next() {
        let is_down = segment.futex(sleeper, Drawer::Nap, IS_DOWN);
        if is_down.load(SeqCst) != 0 && is_down.swap(0, SeqCst) != 0 {
            bits |= 1 << (sleeper % BUNK);
        } else {
            otherwise(sleeper);
        }
        if sleepers.peek().is_none_or(|next| next / BUNK != sleeper / BUNK)
            && let Some(bits) = NonZeroU32::new(std::mem::take(&mut bits))
        {
            wake_ups(segment, sleeper).fetch_add(1, SeqCst);
            let _ = futex::wake_bitset(wake_ups(segment, sleeper), Flags::empty(), BUNK as u32, bits);
        }
    }
}
