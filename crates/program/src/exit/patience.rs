//! How long a thread has had to finish something, without the time in which it had no core.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::limits::{LONGEST_REST_INTERVAL, REST_TIMEOUT};

/// For one that is looked at again and again. A long gap between two looks counts as a short one.
pub struct Patience {
    last_look_us: AtomicU64,
    spent_us: AtomicU64,
}

impl Patience {
    pub const fn new() -> Self {
        Self { last_look_us: AtomicU64::new(0), spent_us: AtomicU64::new(0) }
    }

    /// Counts a look, which comes `waited` after some fixed moment.
    pub fn is_spent(&self, waited: Duration) -> bool {
        let now_us = waited.as_micros() as u64;
        let gap_us = now_us.saturating_sub(self.last_look_us.swap(now_us, SeqCst));
        let counted_us = gap_us.min(LONGEST_REST_INTERVAL.as_micros() as u64);
        Duration::from_micros(self.spent_us.fetch_add(counted_us, SeqCst) + counted_us) >= REST_TIMEOUT
    }

    pub fn renew(&self) {
        self.spent_us.store(0, SeqCst);
    }
}
