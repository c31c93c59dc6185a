//! Why a call failed.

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

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        crate::link::doom(&failure);
        Self::Failure(failure)
    }
}
