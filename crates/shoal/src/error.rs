//! Why a call failed.

use std::sync::{Mutex, MutexGuard, PoisonError};

use shoal_wire::Envelope;

use crate::Failure;

/// The result of any call.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// This process could not join its job.
    #[error(transparent)]
    Startup(Box<dyn std::error::Error + Send + Sync>),
    /// The call's own arguments were wrong. If it was a collective, the communicator is closed.
    #[error("{0}")]
    Argument(String),
    /// A message was longer than the buffer for it, which now holds its beginning.
    #[error("a message from rank {} with tag {} is longer than the buffer's {} bytes", .0.source, .0.tag, .0.bytes)]
    Truncated(Envelope),
    /// A process, a link or another rank's call failed. The text names the culprit.
    #[error("{0}")]
    Failure(Failure),
}

impl Error {
    pub(crate) fn startup(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Self {
        Self::Startup(cause.into())
    }
}

/// The first failure of each kind that any call of the typed API has returned, since the resilient loop last cleared them.
pub fn returned_failures() -> MutexGuard<'static, Vec<Failure>> {
    static RETURNED: Mutex<Vec<Failure>> = Mutex::new(Vec::new());
    RETURNED.lock().unwrap_or_else(PoisonError::into_inner)
}

type Reaction = Box<dyn Fn(&Failure) + Send>;

/// What the resilient loop does about each such failure while a pass runs.
pub(crate) fn reaction() -> MutexGuard<'static, Option<Reaction>> {
    static REACTION: Mutex<Option<Reaction>> = Mutex::new(None);
    REACTION.lock().unwrap_or_else(PoisonError::into_inner)
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        if let Some(react) = &*reaction() {
            react(&failure);
        }
        let mut returned = returned_failures();
        if returned.iter().all(|earlier| earlier.kind != failure.kind) {
            returned.push(failure.clone());
        }
        Self::Failure(failure)
    }
}
