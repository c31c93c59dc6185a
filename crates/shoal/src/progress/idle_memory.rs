//! Giving back the buffers that are kept for reuse, by a timer.
//!
//! Fresh pages cost a large call several times what its data does, so buffers outlive their call. The timer may ring on
//! the service thread, which must never wait to change a mapping. So it only gives back pages, and the next caller that
//! returns frees the emptied buffers. See `journal/idle-buffers.md`.

use std::time::Instant;

use shoal_os::Region;
use shoal_wire::Memory;

use super::RealEngine;
use super::limits::{CRUMBS, IDLE_BUFFERS, IDLE_BYTES, IDLE_TIME};

#[derive(Default)]
pub struct IdleMemory {
    deadline: Option<Instant>,
    /// Buffers that have lost their whole pages, and wait to be freed.
    emptied: Vec<Region>,
    /// How many recoveries the heap has been trimmed for. Each builds and frees lists of all ranks.
    recoveries: u64,
}

impl IdleMemory {
    /// Starts the timer if too much is idle, and gives back pages if it has run out. Returns when to tick again.
    pub fn tick(&mut self, engine: &mut RealEngine, now: Instant) -> Option<Instant> {
        if self.deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.give_back_pages(engine);
        }
        let room = IDLE_BYTES.checked_sub(engine.idle_bytes());
        if self.deadline.is_none() && room.is_none_or(|bytes| engine.fabric().idles_over(bytes)) {
            self.deadline = Some(now + IDLE_TIME);
        }
        self.deadline
    }

    #[cold]
    fn give_back_pages(&mut self, engine: &mut RealEngine) {
        let mut idle = engine.take_unused_scratch();
        // Otherwise a long call that keeps refilling the pool would pile up emptied buffers.
        if self.emptied.is_empty() {
            idle.extend(engine.take_pooled_buffers());
        }
        idle.iter().for_each(Region::give_back_pages);
        self.emptied.extend(idle);
        engine.fabric().tidy_receive_buffers();
    }

    /// Whether a caller should [`free`](Self::free) before it returns.
    #[inline(always)]
    pub fn needs_caller(&self, engine: &RealEngine) -> bool {
        !self.emptied.is_empty()
            || engine.pooled_buffers() > IDLE_BUFFERS
            || engine.recoveries() != self.recoveries
    }

    /// Not for the service thread, since it changes mappings.
    #[cold]
    pub fn free(&mut self, engine: &mut RealEngine) {
        let mut idle = std::mem::take(&mut self.emptied);
        if engine.pooled_buffers() > IDLE_BUFFERS {
            let pooled = engine.take_pooled_buffers();
            pooled.iter().for_each(Region::give_back_pages);
            idle.extend(pooled);
        }
        let has_recovered = std::mem::replace(&mut self.recoveries, engine.recoveries()) != self.recoveries;
        if has_recovered || idle.len() > CRUMBS {
            drop(idle);
            engine.fabric().tidy();
        }
    }
}
