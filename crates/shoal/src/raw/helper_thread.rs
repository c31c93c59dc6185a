//! Waiting for another thread of the library's, without holding up the work that only the program's threads may do.

use shoal_wire::CommId;

use super::action::wait_for;
use super::{Comm, Request};

impl Comm {
    /// Gives `start` a signal for another thread to call. Until then this one drives the engine, and runs users' operations.
    pub fn progress_until_signal(&self, start: impl FnOnce(Box<dyn FnOnce() + Send>)) {
        let (runtime, request) = (self.runtime.clone(), self.runtime.with(|engine| engine.start_grequest()));
        start(Box::new(move || runtime.with(|engine| engine.fulfil(request))));
        let call_kind = wait_for([Request(Some(request))].into_iter());
        self.runtime.lock_engine().wait(CommId::JOB, call_kind, |engine| engine.take(request).map(drop));
    }
}
