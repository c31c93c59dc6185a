//! Work on the disk, on a thread of its own.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Instant;

use crate::error::Result;
use crate::limits::STACK_BYTES;

/// Success, or the text of an error.
type Outcome = std::result::Result<(), String>;

const UNPOISONED: &str = "nothing panics under it";

/// It has an outcome once the work has ended.
#[derive(Clone, Default)]
pub struct Task(Arc<(Mutex<Option<Outcome>>, Condvar)>);

impl Task {
    pub fn spawn(work: impl FnOnce() -> Result + Send + 'static) -> Self {
        let task = Self::default();
        let same = task.clone();
        let run = move || same.end(work().map_err(|error| error.to_string()));
        if let Err(cause) = shoal_os::process::spawn_library_thread("shoal-checkpoint", STACK_BYTES, run) {
            task.end(Err(format!("cannot start a thread: {cause}")));
        }
        task
    }

    fn outcome(&self) -> MutexGuard<'_, Option<Outcome>> {
        self.0.0.lock().expect(UNPOISONED)
    }

    fn end(&self, outcome: Outcome) {
        *self.outcome() = Some(outcome);
        self.0.1.notify_all();
    }

    pub fn is_busy(&self) -> bool {
        self.outcome().is_none()
    }

    pub fn has_succeeded(&self) -> bool {
        *self.outcome() == Some(Ok(()))
    }

    pub fn error(&self) -> Option<String> {
        self.outcome().clone()?.err()
    }

    pub fn wait(&self) {
        drop(self.0.1.wait_while(self.outcome(), |it| it.is_none()).expect(UNPOISONED));
    }

    pub fn wait_until(&self, deadline: Instant) {
        let time_left = deadline.saturating_duration_since(Instant::now());
        drop(self.0.1.wait_timeout_while(self.outcome(), time_left, |it| it.is_none()).expect(UNPOISONED));
    }
}
