//! Work on the disk, on a thread of its own.

use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Instant;

use crate::error::Result;
use crate::limits::STACK_BYTES;

/// Once the work has ended, this has its success or the text of its error.
#[derive(Clone, Default)]
pub struct Task(Arc<OnceLock<std::result::Result<(), String>>>);

impl Task {
    pub fn spawn(work: impl FnOnce() -> Result + Send + 'static) -> Self {
        let task = Self::default();
        let (result, owner) = (task.0.clone(), thread::current());
        let run = move || {
            result.get_or_init(|| work().map_err(|error| error.to_string()));
            owner.unpark();
        };
        if let Err(cause) = shoal_os::process::spawn_library_thread("shoal-checkpoint", STACK_BYTES, run) {
            task.0.get_or_init(|| Err(format!("cannot start a thread: {cause}")));
        }
        task
    }

    pub fn is_busy(&self) -> bool {
        self.0.get().is_none()
    }

    pub fn has_succeeded(&self) -> bool {
        self.0.get() == Some(&Ok(()))
    }

    pub fn error(&self) -> Option<String> {
        self.0.get()?.clone().err()
    }

    pub fn wait(&self) {
        self.0.wait();
    }

    /// For the thread that has spawned it.
    pub fn wait_until(&self, deadline: Instant) {
        while self.is_busy()
            && let Some(time_left) = deadline.checked_duration_since(Instant::now())
        {
            thread::park_timeout(time_left);
        }
    }
}
