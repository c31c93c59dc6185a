//! Why a call on a file failed.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

/// The result of a call on a file.
pub type Result<T = ()> = std::result::Result<T, Error>;

/// Why a call on a file failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The file system refused, or an argument was wrong, on this rank or another.
    #[error("{1}")]
    File(ErrorKind, String),
    /// A process or a link failed. Further collective calls on the file are refused.
    #[error("{0}")]
    Failure(shoal::Failure),
}

/// What a program can act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each is MPI's error class of that name")]
pub enum ErrorKind {
    Access,
    AccessMode,
    Argument,
    BadFile,
    Conversion,
    FileExists,
    FileInUse,
    Io,
    NoSpace,
    NoSuchFile,
    NotSame,
    Quota,
    ReadOnly,
    Type,
    UnsupportedOperation,
    UnsupportedRepresentation,
}

/// Returns an error with a kind and a formatted text.
macro_rules! fail {
    ($kind:ident, $($text:tt)+) => {
        return Err($crate::Error::File($crate::ErrorKind::$kind, format!($($text)+)))
    };
}
pub(crate) use fail;

impl Error {
    /// The system has refused to do `verb` to the file. The cause comes first, since MPI cuts a long text short.
    pub(crate) fn of_system(cause: &io::Error, verb: &str, path: &Path) -> Self {
        use io::ErrorKind::*;
        let kind = match cause.kind() {
            NotFound => ErrorKind::NoSuchFile,
            PermissionDenied => ErrorKind::Access,
            AlreadyExists => ErrorKind::FileExists,
            StorageFull => ErrorKind::NoSpace,
            QuotaExceeded | FileTooLarge => ErrorKind::Quota,
            ReadOnlyFilesystem => ErrorKind::ReadOnly,
            ResourceBusy | ExecutableFileBusy => ErrorKind::FileInUse,
            IsADirectory | NotADirectory | InvalidFilename => ErrorKind::BadFile,
            _ => ErrorKind::Io,
        };
        Self::File(kind, format!("{cause}: cannot {verb} {}", path.display()))
    }
}

impl From<shoal::Failure> for Error {
    fn from(failure: shoal::Failure) -> Self {
        Self::Failure(failure)
    }
}
