//! Why a pass or the whole loop failed.

use serde::{Deserialize, Serialize};
use shoal::{Failure, FailureKind};

/// The result of any call.
pub type Result<T = ()> = std::result::Result<T, Error>;

/// Why a pass or the whole loop failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A call on a communicator failed.
    #[error(transparent)]
    Call(#[from] shoal::Error),
    /// Something that no recovery can mend.
    #[error("{1}")]
    Final(ErrorKind, String),
}

/// The classes of [`Error::Final`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The program has broken a rule of the loop.
    Misuse,
    /// The checkpoint is gone, damaged or another run's.
    Checkpoint,
    /// The system refused a call on a file.
    Io,
    /// A rank's pass ended with an error of its own.
    Abandoned,
}

macro_rules! fail {
    ($kind:ident, $($text:tt)+) => {
        return Err($crate::Error::Final($crate::ErrorKind::$kind, format!($($text)+)))
    };
}
pub(crate) use fail;

/// Whether a process or a link has failed, and not the program. The loop recovers from these alone.
pub fn is_fault(failure: &Failure) -> bool {
    use FailureKind::*;
    matches!(failure.kind, ProcessFailed | Revoked | Damaged | NoQuorum | NoMajority | Evicted)
}

impl Error {
    pub(crate) fn is_fault(&self) -> bool {
        matches!(self, Self::Call(shoal::Error::Failure(failure)) if is_fault(failure))
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        Self::Call(failure.into())
    }
}
