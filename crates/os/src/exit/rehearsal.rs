//! Finding out whether an interrupted flush has yet to write its buffer, by letting it run on in a copy of the process.
//!
//! The buffer looks the same before and after its write, and to run on in earnest is unsafe, since a signal handler may have
//! closed the stream. The copy has memory of its own, and no descriptor but a scratch file in the place of the stream's.
//! It may come to the program's own code, as for a stream from `fopencookie`. So anything but a write to that file ends it.

use std::arch::naked_asm;
use std::ffi::CStr;
use std::io::Write;
use std::os::fd::{AsRawFd, RawFd};
use std::{mem, ptr};

use libc::c_long;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{pread, retry_on_intr};
use rustix::mm::{MprotectFlags, mprotect};
use rustix::process::{DumpableBehavior, Pid, Resource, Rlimit, Signal, WaitOptions};
use rustix::process::{getppid, set_dumpable_behavior, set_parent_process_death_signal, setrlimit, waitpid};

use super::procfs;
use super::signals::{self, FAULTS, TICK};
use super::stdio::Unwritten;
use crate::limits::REHEARSED_MEMORY_BYTES;

/// Whether what `run_on` writes to the buffer's file begins with all that the buffer holds. It must come to [`end`].
///
/// # Safety
/// This is for an attempt's step, since it may fault on the buffer or wait for ever.
pub unsafe fn writes(buffer: &Unwritten, run_on: &dyn Fn()) -> bool {
    /// A child that sends no signal as it ends is hidden from the program's own waits.
    const SILENT_CHILDREN: WaitOptions = WaitOptions::from_bits_retain(libc::__WCLONE as u32);
    if peak_memory_bytes() > REHEARSED_MEMORY_BYTES || has_sandbox_of_its_own() {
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
        signals::block(&FAULTS);
        if isolate(scratch.as_raw_fd(), buffer.descriptor)
            && protect_shared_memory()
            && allow_only_writes(buffer.bytes.len())
        {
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

/// The copy's stores to such memory would reach the rank, other ranks or a file.
fn protect_shared_memory() -> bool {
    let mut is_protected = true;
    let is_listed = procfs::for_each_mapping(&["rw-s", "rwxs", "-w-s", "-wxs"], |mapping| {
        let start = ptr::with_exposed_provenance_mut(mapping.start);
        // SAFETY: a fault only ends the copy.
        is_protected &= unsafe { mprotect(start, mapping.len(), MprotectFlags::READ) }.is_ok();
    });
    is_listed && is_protected
}

/// Any other system call ends the copy. The scratch file takes only `bytes`, since the call may go on to write gigabytes.
fn allow_only_writes(bytes: usize) -> bool {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    let step = |code: u32, skipped_if_true, k| libc::sock_filter {
        code: code as u16,
        jt: skipped_if_true,
        jf: 0,
        k,
    };
    let allow = |call: c_long, skipped| step(BPF_JMP | BPF_JEQ, skipped, call as u32);
    let mut steps = [
        step(BPF_LD | BPF_W | BPF_ABS, 0, mem::offset_of!(libc::seccomp_data, nr) as u32),
        allow(libc::SYS_write, 4),
        allow(libc::SYS_writev, 3),
        allow(libc::SYS_rt_sigreturn, 2),
        allow(libc::SYS_exit_group, 1),
        step(BPF_RET, 0, libc::SECCOMP_RET_KILL_PROCESS),
        step(BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    let limit = Some(bytes as u64);
    // SAFETY: the kernel only reads the filter.
    setrlimit(Resource::Fsize, Rlimit { current: limit, maximum: limit }).is_ok()
        && unsafe {
            libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize) == 0
                && libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER as usize, &raw const filter)
                    == 0
        }
}

/// A filter of system calls may kill a process that copies itself, with all its output unsaved. Those that the parent has
/// too, as in a container, have let it start this one.
fn has_sandbox_of_its_own() -> bool {
    let filters = |path: &CStr| {
        let mut count = 0;
        procfs::for_each_line(path, |line| {
            count += line.strip_prefix("Seccomp_filters:\t").map_or(0, |it| it.parse().unwrap_or(0usize));
        });
        count
    };
    let mut parent = [0; 32];
    let _ = write!(&mut parent[..], "/proc/{}/status", Pid::as_raw(getppid()));
    filters(c"/proc/thread-self/status") > filters(CStr::from_bytes_until_nul(&parent).unwrap_or_default())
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
