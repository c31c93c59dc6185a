//! Finding out whether an interrupted flush has yet to write its buffer, by letting it run on in a copy of the process.
//!
//! The buffer looks the same before and after its write, and to run on in earnest is unsafe, since a signal handler may have
//! closed the stream. The copy has memory of its own, and no descriptor but a scratch file in the place of the stream's.

use std::arch::naked_asm;
use std::os::fd::{AsRawFd, RawFd};
use std::{mem, ptr};

use libc::c_long;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{pread, retry_on_intr};
use rustix::process::{DumpableBehavior, Pid, Signal, WaitOptions};
use rustix::process::{set_dumpable_behavior, set_parent_process_death_signal, waitpid};

use super::signals::{self, TICK};
use super::stdio::Unwritten;
use crate::limits::REHEARSED_MEMORY_BYTES;

/// Whether what `run_on` writes to the buffer's file begins with all that the buffer holds. It must come to [`end`].
///
/// # Safety
/// This is for an attempt's step, since it may fault on the buffer or wait for ever.
pub unsafe fn writes(buffer: &Unwritten, run_on: &dyn Fn()) -> bool {
    /// A child that sends no signal as it ends is hidden from the program's own waits.
    const SILENT_CHILDREN: WaitOptions = WaitOptions::from_bits_retain(libc::__WCLONE as u32);
    if peak_memory_bytes() > REHEARSED_MEMORY_BYTES {
        return false;
    }
    let Ok(scratch) = memfd_create(c"shoal-rehearsal", MemfdFlags::CLOEXEC) else { return false };
    // No handler of the program's may run in the copy. The attempt restores the mask.
    signals::block_all_but_faults();
    // SAFETY: the copy shares nothing. Unlike `fork`, the bare call takes no lock and runs no handler.
    let copy = unsafe {
        libc::syscall(libc::SYS_clone, libc::CLONE_UNTRACED as c_long, 0usize, 0usize, 0usize, 0usize)
    };
    if copy == 0 {
        if isolate(scratch.as_raw_fd(), buffer.descriptor) {
            run_on();
        }
        end();
    }
    signals::unblock(&[TICK]);
    let Some(copy) = Pid::from_raw(copy.max(0) as i32) else { return false };
    let _ = retry_on_intr(|| waitpid(Some(copy), SILENT_CHILDREN));
    let mut piece = [0; 512];
    buffer.bytes.clone().step_by(piece.len()).all(|start| {
        let bytes = piece.len().min(buffer.bytes.end - start);
        // SAFETY: the caller survives a fault.
        let is_held =
            |(byte, place)| unsafe { ptr::with_exposed_provenance::<u8>(place).read_volatile() } == byte;
        pread(&scratch, &mut piece[..bytes], (start - buffer.bytes.start) as u64) == Ok(bytes)
            && piece[..bytes].iter().copied().zip(start..).all(is_held)
    })
}

/// Leaves the copy only `scratch`, on the number `descriptor`. It dies with its parent, and dumps no core.
fn isolate(scratch: RawFd, descriptor: RawFd) -> bool {
    let [scratch, descriptor] = [scratch, descriptor].map(c_long::from);
    // SAFETY: the descriptors are the copy's own, and it never returns to code that uses the others.
    unsafe {
        let close = |first: c_long, last: c_long| {
            first > last || libc::syscall(libc::SYS_close_range, first, last, 0usize) == 0
        };
        set_parent_process_death_signal(Some(Signal::KILL)).is_ok()
            && set_dumpable_behavior(DumpableBehavior::NotDumpable).is_ok()
            && libc::syscall(libc::SYS_dup2, scratch, descriptor) == descriptor
            && close(0, descriptor - 1)
            && close(descriptor + 1, u32::MAX.into())
    }
}

fn peak_memory_bytes() -> usize {
    // SAFETY: zeroes are a valid `rusage`, and the call only fills it in.
    unsafe {
        let mut usage: libc::rusage = mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &raw mut usage);
        usage.ru_maxrss as usize * 1024
    }
}

/// Ends the copy. A call can return here, since it needs no stack.
#[unsafe(naked)]
pub extern "C" fn end() -> ! {
    naked_asm!("xor edi, edi", "mov eax, {call}", "syscall", "ud2", call = const libc::SYS_exit_group)
}
