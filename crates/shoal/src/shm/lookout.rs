//! How a [poll group](super::poll_group) waits for the result of one small collective.
//!
//! All its members wait for the same thing, so none need tell anybody whom it waits for. One, the *lookout*, writes the
//! call's name into the group's futex and polls. The others sleep while the futex has that name. When the lookout stops
//! polling, for whatever reason, it clears the futex and wakes them all with one system call.
//!
//! Nothing depends on the lookout's living, nor on names being distinct: sleeps are short, and a sleeper looks for
//! itself afterwards.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::thread::futex::{self, Flags, Timespec};

/// The futex is 0 if there is no lookout. Otherwise these bits are its place in the group plus one, and the rest name its call.
const MEMBER_BITS: u32 = 7;

/// One member's view of its group's futex, in one call.
pub struct Lookout<'a> {
    futex: &'a AtomicU32,
    /// What the futex holds while this member is the lookout.
    own: u32,
}

impl<'a> Lookout<'a> {
    #[inline(always)]
    pub(super) fn new(futex: &'a AtomicU32, member: usize, call: u32) -> Self {
        Self { futex, own: call << MEMBER_BITS | (member as u32 + 1) }
    }

    #[inline(always)]
    fn is_this_call(&self, word: u32) -> bool {
        word != 0 && word >> MEMBER_BITS == self.own >> MEMBER_BITS
    }

    /// For a member that has to poll anyway: it relieves the lookout, and so spares the core a second poller.
    #[inline(always)]
    pub fn relieve(&self) {
        let word = self.futex.load(Relaxed);
        if word == 0 || self.is_this_call(word) {
            let _ = self.futex.compare_exchange(word, self.own, Relaxed, Relaxed);
        }
    }

    /// Sleeps if another member is the lookout for this call, and returns whether it did. Takes the post if it is free.
    #[inline(always)]
    pub fn sleep_or_watch(&self, longest: Duration) -> bool {
        let (mut word, timeout) = (self.futex.load(Relaxed), Timespec::try_from(longest).ok());
        if word == 0 {
            word = self.futex.compare_exchange(0, self.own, Relaxed, Relaxed).err().unwrap_or(self.own);
        }
        word != self.own
            && self.is_this_call(word)
            && futex::wait(self.futex, Flags::empty(), word, timeout.as_ref())
                != Err(rustix::io::Errno::AGAIN)
    }

    /// Wakes the sleepers, if this member is the lookout.
    #[inline(always)]
    pub fn leave(&self) {
        // The system call orders this before the sleepers' next look.
        if self.futex.load(Relaxed) == self.own
            && self.futex.compare_exchange(self.own, 0, Relaxed, Relaxed).is_ok()
        {
            let _ = futex::wake(self.futex, Flags::empty(), 1 << MEMBER_BITS);
        }
    }
}
