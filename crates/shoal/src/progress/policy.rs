//! How the service thread behaves beside a caller that computes.
//!
//! With a core to spare it *lingers*: in a stream the next fragment is never far off, and sleeping for each
//! halves the rate. Without one it is *pinned* to its caller's core. Linux lets a thread that wakes take a
//! core at once only if it has had less than its share lately, and otherwise makes it wait for a clock tick,
//! while the link drains. So a pinned thread never waits awake, and either gets a higher priority or stays
//! away after each burst of work for longer than that took. A stream's narrow window runs dry in such pauses,
//! so if the caller is away for long it is widened.

use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

use super::limits::{AFFINITY_TIME, LINGER_TIME, LONGEST_PAUSE, PAUSE_PERCENT, PINNED_NICE};

#[derive(Default)]
pub struct ProgressPolicy {
    lingers_until: Option<Instant>,
    lodges_until: Option<Instant>,
    affinity: Option<Affinity>,
}

impl ProgressPolicy {
    /// Something has moved.
    pub fn renew(&mut self, now: Instant) {
        self.lodges_until.take_if(|end| *end <= now);
        self.lingers_until = Some(now + LINGER_TIME);
    }

    /// Yields, or returns false if it is time to sleep. A yield that takes long shows that the core is shared.
    pub fn linger(&mut self, now: Instant) -> bool {
        if self.lodges_until.is_some() || self.lingers_until.is_none_or(|end| end <= now) {
            return false;
        }
        self.affinity = None;
        thread::yield_now();
        if now.elapsed() >= LINGER_TIME {
            self.lodges_until = Some(now + AFFINITY_TIME);
        }
        true
    }

    pub fn is_pinned(&self) -> bool {
        self.affinity.is_some()
    }

    /// Ends a burst of work. `callers_core` is where the caller computes, unless it is asleep.
    pub fn withdraw(&mut self, callers_core: Option<usize>) {
        let core = callers_core.filter(|&core| self.lodges_until.is_some() && core < CpuSet::MAX_CPU);
        if core != self.affinity.as_ref().map(|affinity| affinity.core) {
            self.affinity = None;
            self.affinity = core.and_then(Affinity::take);
        }
        if let Some(affinity) = &mut self.affinity {
            affinity.pause();
        }
    }
}

/// The service thread's pinning to its caller's core. On another rank's core it would be weighed against that
/// rank's whole session.
struct Affinity {
    core: usize,
    former_cores: CpuSet,
    /// The nice value to restore, if the thread has been allowed a higher priority, with which its share is
    /// never used up.
    former_nice: Option<i32>,
    /// Its processor time at the last pause.
    used: Duration,
}

impl Affinity {
    fn take(core: usize) -> Option<Self> {
        let (former_cores, mut one) = (sched_getaffinity(None).ok()?, CpuSet::new());
        one.set(core);
        sched_setaffinity(None, &one).ok()?;
        let former_nice = getpriority_process(None).ok();
        let former_nice = former_nice.filter(|_| setpriority_process(None, PINNED_NICE).is_ok());
        Some(Self { core, former_cores, former_nice, used: processor_time() })
    }

    fn pause(&mut self) {
        if self.former_nice.is_none() {
            let before = std::mem::replace(&mut self.used, processor_time());
            thread::sleep(((self.used - before) * PAUSE_PERCENT / 100).min(LONGEST_PAUSE));
        }
    }
}

impl Drop for Affinity {
    fn drop(&mut self) {
        let _ = sched_setaffinity(None, &self.former_cores);
        let _ = self.former_nice.map(|nice| setpriority_process(None, nice));
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}
