//! A fault that is returned to a program which has asked for error codes.
//!
//! The pass has failed, whatever the program makes of the error. It gets a moment to say so and to tidy, and nothing that it
//! does then counts: not a commit, not its return, and not an abort or an exit.

use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use shoal_os::process::spawn_library_thread;

use super::{fault, is_fault, is_restartable};
use crate::Failure;

/// The other ranks wait for so long if the program ignores the error, or if its thread does not lead the pass.
const GRACE: Duration = Duration::from_secs(1);
const STACK_BYTES: usize = 128 << 10;

static FIRST_FAULT: OnceLock<Failure> = OnceLock::new();

/// For each failure that a call is about to return. If it is a fault of a restartable model, this process will soon be ended.
pub fn doom(failure: &Failure) {
    let wait = || {
        thread::sleep(GRACE);
        stop_if_doomed();
    };
    if is_restartable()
        && is_fault(failure)
        && FIRST_FAULT.set(failure.clone()).is_ok()
        && spawn_library_thread("shoal-doomed", STACK_BYTES, wait).is_err()
    {
        stop_if_doomed();
    }
}

/// Returns only if no call has returned a fault.
pub fn stop_if_doomed() {
    if let Some(failure) = FIRST_FAULT.get().filter(|_| super::is_kept()) {
        fault(failure)
    }
}
