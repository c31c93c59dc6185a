//! The ABI's types and constants, under their C names less the `MPI_`.

#![allow(dead_code, non_camel_case_types, reason = "the whole ABI is here, whatever is implemented")]

use std::ffi::c_int;

pub use crate::address::{Address, Text};
use crate::handle::Handle;
pub use crate::p2p::status::Status;

pub type Aint = isize;
pub type Offset = i64;
pub type Count = i64;

macro_rules! handle_type {
    ($name:ident) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[repr(transparent)]
        pub struct $name(pub(crate) usize);

        impl Handle for $name {
            const KIND: &str = stringify!($name);

            fn from_bits(bits: usize) -> Self {
                Self(bits)
            }

            fn bits(self) -> usize {
                self.0
            }
        }
    };
}

// An attribute's key is an `int` in C, but is kept as handles are.
handle_type!(Keyval);

include!(concat!(env!("OUT_DIR"), "/abi.rs"));
