//! The descriptors that a provider makes as it opens, by which it wakes itself and commands its adapter.
//!
//! It uses all but its [sockets](super::sockets) unchecked, and they cannot be [moved](crate::file_limit) afterwards.
//! So they are made to start beyond the numbers that programs reuse, and are checked before they are closed.

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::fstat;
use rustix::process::{Resource, getrlimit};

use crate::descriptor::{Identity, identity};
use crate::limits::{FIRST_PROVIDER_DESCRIPTOR, NOTED_PROVIDER_DESCRIPTORS};
use crate::process::{is_program_thread, program_threads};

#[derive(Default)]
pub struct Descriptors(Vec<(RawFd, Identity)>);

impl Descriptors {
    /// Runs `open` while all low numbers are taken, and notes the descriptors that it has made.
    pub fn made_by<T>(&mut self, open: impl FnOnce() -> T) -> T {
        let first = first_number();
        let fillers = std::iter::from_fn(|| eventfd(0, EventfdFlags::CLOEXEC).ok());
        let _fillers: Vec<OwnedFd> = fillers.take_while(|it| it.as_raw_fd() < first).collect();
        // Another thread's new descriptors would pass for the provider's.
        let count = if is_program_thread() && program_threads().is_ok_and(|it| it == 1) {
            NOTED_PROVIDER_DESCRIPTORS
        } else {
            0
        };
        let free: Vec<RawFd> = (first..).filter(|&it| identity_at(it).is_none()).take(count).collect();
        let outcome = open();
        self.0.extend(free.into_iter().filter_map(|number| Some((number, identity_at(number)?))));
        outcome
    }

    pub fn is_any_replaced(&self) -> bool {
        self.0.iter().any(|&(number, noted)| identity_at(number).is_some_and(|it| it != noted))
    }
}

pub fn first_number() -> RawFd {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    FIRST_PROVIDER_DESCRIPTOR.min(limit / 4) as RawFd
}

pub fn identity_at(number: RawFd) -> Option<Identity> {
    // SAFETY: this only asks, and fails for a closed number.
    fstat(unsafe { BorrowedFd::borrow_raw(number) }).ok().map(identity)
}
