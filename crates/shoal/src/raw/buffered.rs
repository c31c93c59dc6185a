//! Sends that complete at once, on a copy of their data.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use shoal_engine::{Guarding, SendMode};
use shoal_os::Region;
use shoal_plan::Rank;
use shoal_wire::Tag;

use super::{Act, Action, Comm, Request, Result};
use crate::progress::RealEngine;

/// An allowance for copies of messages that have not left. The copies are on the heap, so it never fragments.
pub struct SendBuffer {
    /// The buffer's number, under which the engine keeps the errors of its sends.
    number: u32,
    capacity_bytes: usize,
    overhead_bytes: usize,
    backlog: Mutex<Backlog>,
}

#[derive(Default)]
struct Backlog {
    /// Detached sends that may not have ended, and what each is charged until its data has left.
    sends: Vec<(Request, usize)>,
    used_bytes: usize,
    /// How many sends were left when the finished ones were last removed.
    swept: usize,
}

impl SendBuffer {
    /// Each message that waits is charged its size and the overhead.
    pub fn new(capacity_bytes: usize, overhead_bytes: usize) -> Self {
        static MADE: AtomicU32 = AtomicU32::new(0);
        Self {
            number: MADE.fetch_add(1, Ordering::Relaxed),
            capacity_bytes,
            overhead_bytes,
            backlog: Mutex::default(),
        }
    }

    /// Sends a copy of `data`. Returns false if there is no room for one.
    pub fn send(&self, comm: &Comm, to: Rank, tag: Tag, data: &Region) -> Result<bool> {
        let (mut backlog, bytes) = (self.backlog(), data.len());
        let fits = |backlog: &Backlog| backlog.used_bytes + bytes <= self.capacity_bytes;
        if !fits(&backlog) || backlog.sends.len() > 2 * backlog.swept {
            comm.runtime.poll(|engine| backlog.sweep(engine));
        }
        if !fits(&backlog) {
            comm.runtime.with(|engine| {
                engine.unload_buffer(backlog.sends.iter().filter_map(|(send, _)| send.0));
                backlog.sweep(engine);
            });
        }
        if !fits(&backlog) {
            return Ok(false);
        }
        let send = Action::Send { to, tag, data: data.snapshot(), mode: SendMode::Buffered };
        comm.runtime.with(|engine| {
            let send = send.start(engine, comm.comm, Guarding::Off);
            if let Some(result) = send.take(engine) {
                return result.map(|_| true);
            }
            send.0.inspect(|&send| engine.free_buffered_send(send, self.number));
            backlog.sends.push((send, bytes + self.overhead_bytes));
            backlog.used_bytes += bytes + self.overhead_bytes;
            Ok(true)
        })
    }

    /// An action that ends when all that is in the buffer now has left. It fails if any send has since the last flush.
    pub fn flush(&self) -> Action {
        Action::Watch(self.number, self.backlog().sends.iter().map(|&(send, _)| send).collect())
    }

    fn backlog(&self) -> MutexGuard<'_, Backlog> {
        self.backlog.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Backlog {
    fn sweep(&mut self, engine: &RealEngine) {
        self.sends.retain(|(send, _)| send.0.is_some_and(|send| !engine.is_complete(send)));
        let waiting = self.sends.iter().filter(|(send, _)| send.0.is_some_and(|send| !engine.has_left(send)));
        self.used_bytes = waiting.map(|&(_, bytes)| bytes).sum();
        self.swept = self.sends.len();
    }
}
