//! How the ranks that share a core wait for the result of one small collective, where [yielding](super::poll_group)
//! does not hand the core on.
//!
//! All wait for the same thing, so none need tell anybody whom it waits for. One, the *lookout*, polls, and the others
//! sleep on one futex. When the lookout stops polling, for whatever reason, it wakes them all with one system call. The
//! lookout is the last to arrive, since an earlier one would poll while the others queue for the core.
//!
//! ```text
//! awaited --the last arrives--> watching --it leaves--> gone --another must wait--> watching
//! ```
//!
//! Only speed depends on the lookout's living, on its arriving, or on calls having distinct names: sleeps are short, and a
//! sleeper looks for itself afterwards.

use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::io::Errno;
use rustix::thread::futex::{self, Flags, Timespec};

/// The most ranks that share a futex.
pub const LARGEST_GROUP: usize = 64;

/// From its low end, the futex holds the lookout's number, how many members have arrived, and the name of their call.
const FIELD_BITS: u32 = 7;
const FIELD_MASK: u32 = (1 << FIELD_BITS) - 1;
const NAME_SHIFT: u32 = 2 * FIELD_BITS;

/// In place of the lookout's number. Nobody sleeps while it is gone.
const AWAITED: u32 = FIELD_MASK;
const GONE: u32 = 0;

/// How a member's wait has ended.
#[derive(Debug, PartialEq, Eq)]
pub enum Rest {
    /// It has not slept, and must poll.
    Polling,
    Woken,
    TimedOut,
}

/// One member's view of its group's futex, in one call.
pub struct Lookout<'a> {
    futex: &'a AtomicU32,
    /// Counted from 1.
    number: u32,
    members: u32,
    name: u32,
}

impl<'a> Lookout<'a> {
    #[inline(always)]
    pub(super) fn new(futex: &'a AtomicU32, group: &Range<usize>, me: usize, call: u32) -> Self {
        Self {
            futex,
            number: (me - group.start + 1) as u32,
            members: group.len() as u32,
            name: call << NAME_SHIFT,
        }
    }

    /// The lookout in `word`, if that is of this call.
    #[inline(always)]
    fn lookout_in(&self, word: u32) -> Option<u32> {
        (word >> NAME_SHIFT == self.name >> NAME_SHIFT).then_some(word & FIELD_MASK)
    }

    /// Replaces this call's lookout if it `is_replaced`. Gives the futex as it was.
    #[inline(always)]
    fn replace(&self, is_replaced: impl Fn(u32) -> bool, new: u32) -> Result<u32, u32> {
        let update =
            |word| self.lookout_in(word).is_some_and(&is_replaced).then_some(word & !FIELD_MASK | new);
        self.futex.fetch_update(Relaxed, Relaxed, update)
    }

    /// Begins the call. It must then be [left](Self::leave).
    #[inline(always)]
    pub fn arrive(&self) {
        let update = |word| {
            let word = if self.lookout_in(word).is_some() { word } else { self.name | AWAITED };
            let arrivals = self.members.min((word >> FIELD_BITS & FIELD_MASK) + 1);
            let takes_post = arrivals == self.members && word & FIELD_MASK == AWAITED;
            Some(
                self.name | arrivals << FIELD_BITS | if takes_post { self.number } else { word & FIELD_MASK },
            )
        };
        let (Ok(old) | Err(old)) = self.futex.fetch_update(Relaxed, Relaxed, update);
        // The lookout of another call no longer finds its post.
        if self.lookout_in(old).is_none() && old & FIELD_MASK != GONE {
            self.wake_all();
        }
    }

    /// For a member that has to poll anyway: it takes the post, and so spares the core a second poller.
    #[inline(always)]
    pub fn relieve(&self) {
        let _ = self.replace(|_| true, self.number);
    }

    /// Sleeps if another member is the lookout, or if one is awaited and `will_all_arrive`. Otherwise takes the post.
    #[inline(always)]
    pub fn rest(&self, will_all_arrive: bool, longest: Duration) -> Rest {
        let is_vacant = |lookout| lookout == GONE || lookout == AWAITED && !will_all_arrive;
        while let Err(word) = self.replace(is_vacant, self.number)
            && self.lookout_in(word).is_some_and(|lookout| lookout != self.number)
        {
            match futex::wait(self.futex, Flags::empty(), word, Timespec::try_from(longest).ok().as_ref()) {
                Err(Errno::AGAIN) => {}
                Err(Errno::TIMEDOUT) => return Rest::TimedOut,
                _ => return Rest::Woken,
            }
        }
        Rest::Polling
    }

    /// Wakes the sleepers, if this member is the lookout.
    #[inline(always)]
    pub fn leave(&self) {
        if self.replace(|lookout| lookout == self.number, GONE).is_ok() {
            self.wake_all();
        }
    }

    #[inline(always)]
    fn wake_all(&self) {
        let _ = futex::wake(self.futex, Flags::empty(), self.members);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOMENT: Duration = Duration::from_micros(1);

    fn members(futex: &AtomicU32, call: u32) -> [Lookout<'_>; 3] {
        [4, 5, 6].map(|me| Lookout::new(futex, &(4..7), me, call))
    }

    #[test]
    fn the_last_to_arrive_polls_and_another_takes_over_when_it_has_left() {
        let futex = AtomicU32::new(0);
        let [first, second, last] = members(&futex, 9);
        for early in [&first, &second] {
            early.arrive();
            assert_eq!(early.rest(true, MOMENT), Rest::TimedOut);
        }
        last.arrive();
        assert_eq!([&last, &first].map(|it| it.rest(true, MOMENT)), [Rest::Polling, Rest::TimedOut]);
        last.leave();
        assert_eq!([&first, &second].map(|it| it.rest(true, MOMENT)), [Rest::Polling, Rest::TimedOut]);
    }

    #[test]
    fn the_first_to_wait_polls_if_some_may_never_arrive() {
        let futex = AtomicU32::new(0);
        let [first, ..] = members(&futex, 9);
        first.arrive();
        assert_eq!(first.rest(false, MOMENT), Rest::Polling);
    }

    #[test]
    fn a_sleeper_is_woken_by_its_lookout_or_by_a_member_in_another_call() {
        for is_overtaken in [false, true] {
            let futex = AtomicU32::new(0);
            let all = members(&futex, 9);
            all.iter().for_each(Lookout::arrive);
            std::thread::scope(|scope| {
                let sleeper = scope.spawn(|| all[0].rest(true, Duration::from_secs(30)));
                std::thread::sleep(Duration::from_millis(5));
                if is_overtaken {
                    members(&futex, 10)[1].arrive()
                } else {
                    all[2].leave()
                }
                assert_ne!(sleeper.join().unwrap(), Rest::TimedOut);
            });
        }
    }
}
