//! What the resilient loop needs beyond the calls of MPI.

use std::sync::Mutex;

use shoal_engine::{Backlog, Guarding};

use super::{Act, Action, Comm, Job, Request, Result};

static LAST_WORK: Mutex<Vec<Box<dyn FnOnce() + Send>>> = Mutex::new(Vec::new());

/// For a process that has finalized with success.
pub(super) fn run_last_work() {
    for work in LAST_WORK.lock().expect("nothing panics under it").drain(..) {
        work();
    }
}

/// Has `work` done if this process finalizes with success.
pub fn after_finalizing(work: Box<dyn FnOnce() + Send>) {
    LAST_WORK.lock().expect("nothing panics under it").push(work);
}

impl Job {
    /// Like [`detach`](Self::detach), but nothing hears of the request's error.
    pub fn discard(&self, request: Request) {
        if let Some(request) = request.0 {
            self.runtime.with(|engine| engine.detach(request));
        }
    }

    /// A number that changes with each collective that this process calls among several.
    pub fn collectives_called(&self) -> u64 {
        self.runtime.with(|engine| engine.all_collectives_called())
    }

    pub(crate) fn backlog(&self) -> Backlog {
        self.runtime.poll(|engine| engine.backlog())
    }

    pub(crate) fn flush_windows(&self) -> Result<()> {
        let mut result = Ok(());
        for flush in self.runtime.with(|engine| engine.flush_windows()) {
            result = result.and(self.wait_any(std::iter::once(((), Request(Some(flush))))).1.map(drop));
        }
        result
    }

    /// A second handle on the communicator that joining gave. Neither may be dropped.
    pub(crate) fn world_again(&self) -> Comm {
        let world = self.runtime.with(|engine| engine.world()).expect("joining waits for a world");
        Comm::new(self.runtime.clone(), world)
    }
}

impl Comm {
    /// The same on all its members, and on no other communicator.
    pub fn number(&self) -> u64 {
        self.comm.to_bits()
    }

    pub(crate) fn has_timeouts(&self) -> bool {
        self.runtime.poll(|engine| engine.config().timeouts)
    }

    pub(crate) fn vacancies(&self) -> usize {
        self.runtime.poll(|engine| engine.vacancies(self.comm))
    }

    pub(crate) fn is_world(&self) -> bool {
        self.runtime.with(|engine| engine.world()) == Some(self.comm)
    }

    /// Whether this process has called a collective on it, or sent a message.
    pub(crate) fn has_been_used(&self) -> bool {
        self.runtime.with(|engine| engine.has_used(self.comm))
    }

    /// Like [`start`](Self::start), for buffers that no program can reach, and that so need no guard.
    pub(crate) fn start_on_own_memory(&self, action: Action) -> Request {
        let mut locked = self.runtime.lock_engine();
        locked.note(self.comm, action.call_kind(&locked, self.comm));
        let request = action.start(&mut locked, self.comm, Guarding::Off);
        locked.end();
        request
    }
}
