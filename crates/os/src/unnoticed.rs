//! Running a command so that the program gets no SIGCHLD, which its handler would take for the end of a child of its own.
//!
//! A child can be made to end without a signal, but `exec` undoes that. So such a child only stands in between.

use std::ffi::{c_int, c_void};
use std::io;

use crate::launch::__clone;
use crate::process::with_signals_blocked;

const STACK_BYTES: usize = 256 << 10;

type Errand<'a> = &'a mut dyn FnMut() -> io::Result<()>;

/// `command` is to start a process and wait for it. All signals are blocked in that.
pub fn run(mut command: Errand) -> io::Result<()> {
    let (mut stack, mut status) = (vec![0u128; STACK_BYTES / size_of::<u128>()], 0);
    with_signals_blocked(|| {
        let (top, flags) = (stack.as_mut_ptr_range().end.cast(), libc::CLONE_VM | libc::CLONE_VFORK);
        // SAFETY: this thread sleeps until the child has ended, which so has the command and the thread-locals to itself.
        let child = unsafe { __clone(stand_between, top, flags, (&raw mut command).cast()) };
        if child < 0 {
            // Emulators refuse such a child.
            return command();
        }
        // SAFETY: the call only fills in the status.
        unsafe { libc::waitpid(child, &mut status, libc::__WALL) };
        match libc::WEXITSTATUS(status) {
            0 => Ok(()),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    })
}

extern "C" fn stand_between(command: *mut c_void) -> c_int {
    // SAFETY: `run` lends the command. The signal is for a program that is killed with a lock that this child needs.
    let command = unsafe {
        libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
        &mut *command.cast::<Errand>()
    };
    command().map_or_else(|cause| cause.raw_os_error().unwrap_or(libc::EINVAL), |()| 0)
}
