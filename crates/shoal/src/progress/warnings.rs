//! Writing to standard error for a thread that must not wait for it.
//!
//! A write blocks for as long as nobody reads the job's output, and whoever holds the engine's lock would stop the whole
//! process's part in the job. So a thread of its own writes, which exists only while there is something to say.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Instant;

use super::limits::{LAST_WORDS_INTERVAL, LAST_WORDS_TIME, QUEUED_WARNINGS, WARNING_STACK_BYTES};
use super::report;

/// The warnings that wait. The first is being written. A writer runs whenever there are any.
static QUEUE: Mutex<VecDeque<String>> = Mutex::new(VecDeque::new());

/// Has `text` written soon. It is dropped if too much is waiting already.
pub fn warn(text: String) {
    let mut queue = queue();
    if text.is_empty() || queue.len() == QUEUED_WARNINGS {
        return;
    }
    queue.push_back(text);
    if queue.len() == 1
        && shoal_os::process::spawn_library_thread("shoal-warn", WARNING_STACK_BYTES, write_all).is_err()
    {
        queue.clear();
    }
}

/// Waits, for a bounded time, until all have been written.
pub fn flush() {
    let deadline = Instant::now() + LAST_WORDS_TIME;
    while !queue().is_empty() && Instant::now() < deadline {
        thread::sleep(LAST_WORDS_INTERVAL);
    }
}

fn write_all() {
    let mut next = queue().front().cloned();
    while let Some(text) = next {
        report(&text);
        let mut queue = queue();
        queue.pop_front();
        next = queue.front().cloned();
    }
}

fn queue() -> MutexGuard<'static, VecDeque<String>> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    #[test]
    fn a_warning_does_not_wait_for_standard_error() {
        let blocked = io::stderr().lock();
        thread::spawn(|| warn("a test's warning".into())).join().unwrap();
        assert!(!queue().is_empty());
        drop(blocked);
        while !queue().is_empty() {
            thread::yield_now();
        }
    }
}
