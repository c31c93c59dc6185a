//! Exiting when the program's last thread has ended, as POSIX has it. The library's own threads would keep the process alive.
//!
//! That cannot happen while the thread that started them lives. So only its end starts the *vigil*, a thread that keeps count.

use std::ffi::c_void;
use std::{fs, mem, ptr, thread};

use shoal_os::process::{disown_this_thread, library_threads, spawn_library_thread};

use crate::limits::{VIGIL_INTERVAL, VIGIL_STACK_BYTES};

/// For the thread that has started the library's own.
pub fn exit_with_last_thread() {
    let mut key = 0;
    // SAFETY: the destructor stays mapped, since the library is never unloaded, and the value is never read. Unlike
    // that of a thread-local variable, it runs when the main thread ends, and not at an `exit`.
    unsafe {
        if libc::pthread_key_create(&raw mut key, Some(start_vigil)) == 0 {
            libc::pthread_setspecific(key, ptr::dangling());
        }
    }
}

extern "C" fn start_vigil(_: *mut c_void) {
    if super::own_watch().is_none() || library_threads().is_empty() {
        return;
    }
    // SAFETY: zeroes are the empty set, and this only reads the mask.
    let mask = unsafe {
        let mut mask = mem::zeroed();
        libc::pthread_sigmask(libc::SIG_BLOCK, ptr::null(), &raw mut mask);
        mask
    };
    let _ = spawn_library_thread("shoal-vigil", VIGIL_STACK_BYTES, move || {
        // Once the others have gone, the C library sees to it.
        while library_threads().len() > 1 {
            if has_program_ended() {
                // The exit handlers are the program's code, and may be signalled.
                disown_this_thread();
                super::signals::set_mask(&mask);
                super::exit(0);
            }
            thread::sleep(VIGIL_INTERVAL);
        }
    });
}

/// A list of the threads could miss one that starts another and ends, so this takes the kernel's count. That includes a main
/// thread which has ended.
fn has_program_ended() -> bool {
    /// Among the fields that follow the name, of which the first is the main thread's state.
    const COUNT_FIELD: usize = 17;
    let own = library_threads();
    let stat = fs::read("/proc/self/stat").unwrap_or_default();
    let stat = String::from_utf8_lossy(&stat);
    let fields: Vec<_> = stat.rsplit(") ").next().unwrap_or_default().split(' ').collect();
    fields[0] == "Z"
        && fields.get(COUNT_FIELD).and_then(|count| count.parse().ok()) == Some(own.len() + 1)
        && own == library_threads()
}
