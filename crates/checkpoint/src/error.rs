//! Why a pass or the whole loop failed.

use shoal::Failure;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

/// Only the keeper's memory gives such an error with no word of what was tried.
impl From<std::io::Error> for Error {
    fn from(cause: std::io::Error) -> Self {
        Self::Final(ErrorKind::Checkpoint, format!("cannot keep a checkpoint in memory: {cause}"))
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        Self::Call(failure.into())
    }
}
