//! A fault that is returned to a program which has asked for error codes.
//!
//! The pass has failed, whatever the program makes of the error. It gets a moment to say so and to tidy, and nothing that it
//! does then counts: not a commit, not its return, and not an abort or an exit.

use std::fs::File;
use std::io::{self, Read, Write};
use std::sync::{Once, OnceLock};
use std::thread;
use std::time::Duration;

use rustix::event::{EventfdFlags, eventfd};
use shoal_os::descriptor::above_standard;
use shoal_os::process::spawn_library_thread;

use super::{fault, is_fault, is_restartable, shelf};
use crate::Failure;
use crate::progress::ending::revoke_all;

/// A recovery waits for so long if the program computes, ignores the error, or meets it on a thread that does not lead the pass.
pub const GRACE: Duration = Duration::from_millis(500);
const STACK_BYTES: usize = 256 << 10;

/// What the keeper rings when it has found a fault. It is on the shelf only if the model has asked for codes.
const ALARM: &str = "alarm";

static FIRST_FAULT: OnceLock<Failure> = OnceLock::new();

/// For a kept model that asks for codes. The keeper mostly finds a fault first, and some thread then revokes all communicators.
pub(crate) fn listen_for_faults() {
    static ONCE: Once = Once::new();
    let listen = || -> io::Result<()> {
        let mut alarm = File::from(above_standard(|| eventfd(0, EventfdFlags::CLOEXEC))?);
        shelf::put(ALARM, &alarm)?;
        let wait = move || {
            if alarm.read_exact(&mut [0; size_of::<u64>()]).is_ok() {
                revoke_all();
            }
            // The program may have closed it, and have another file under its number.
            std::mem::forget(alarm);
        };
        spawn_library_thread("shoal-alarm", STACK_BYTES, wait).map(drop)
    };
    if super::is_kept() {
        // If this fails, the model is ended without its error.
        ONCE.call_once(|| drop(listen()));
    }
}

/// For a keeper that is about to end its model. Returns whether that has asked for codes, and so is now getting its error.
pub fn ring_alarm(is_for_a_fault: bool) -> bool {
    let alarm = shelf::get(ALARM).ok().flatten().filter(|_| is_for_a_fault);
    let _ = shelf::remove(ALARM);
    alarm.is_some_and(|mut alarm| alarm.write_all(&1u64.to_ne_bytes()).is_ok())
}

/// For each failure that a call is about to return. If it is a fault of a restartable model, this process will soon be ended.
pub fn doom(failure: &Failure) {
    let wait = || {
        thread::sleep(GRACE);
        stop_if_doomed();
    };
    if is_restartable() && is_fault(failure) && FIRST_FAULT.set(failure.clone()).is_ok() {
        // What it computes from now on must reach no other rank.
        revoke_all();
        if spawn_library_thread("shoal-doomed", STACK_BYTES, wait).is_err() {
            stop_if_doomed();
        }
    }
}

/// Whether a call has returned a fault.
pub fn is_doomed() -> bool {
    FIRST_FAULT.get().is_some()
}

/// Returns only if no call has returned a fault.
pub fn stop_if_doomed() {
    if let Some(failure) = FIRST_FAULT.get().filter(|_| super::is_kept()) {
        fault(failure)
    }
}
