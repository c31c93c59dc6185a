//! libfabric, loaded at run time, so that a machine without it builds and runs Shoal all the same.

mod abi;
mod descriptors;
mod domain;
mod library;
mod sockets;
mod spin;
mod variables;

use std::ffi::c_int;
use std::{fmt, io};

pub use self::domain::{Address, Completion, Domain, NAME_BYTES, RemoteAddress, Shape};
pub use self::library::{Library, Needs, Provider};
pub use self::spin::SpinWatch;

/// A call to libfabric that has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Error {
    /// The name of the function.
    pub call: &'static str,
    /// An `errno`, or from 256 on one of libfabric's own codes.
    pub code: c_int,
}

impl Error {
    /// Whether the same call may succeed once the provider has made progress.
    pub fn is_transient(self) -> bool {
        self.code == libc::EAGAIN
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.code {
            abi::FI_EOVERRUN => write!(formatter, "{} failed: its queue has overflowed", self.call),
            abi::FI_ERRNO_OFFSET.. => {
                write!(formatter, "{} failed: libfabric's error {}", self.call, self.code)
            }
            _ => write!(formatter, "{} failed: {}", self.call, io::Error::from_raw_os_error(self.code)),
        }
    }
}

impl std::error::Error for Error {}

/// libfabric returns a count, or a code with a minus sign.
#[inline]
fn check(call: &'static str, result: impl TryInto<c_int>) -> Result<usize, Error> {
    let result = result.try_into().unwrap_or(-libc::EOVERFLOW);
    usize::try_from(result).map_err(|_| Error { call, code: -result })
}
