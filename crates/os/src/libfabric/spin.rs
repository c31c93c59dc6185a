//! Notices a call that spins inside the provider for good. Its rank still has heartbeats, so its peers would wait without a limit.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::library::action_of;
use crate::limits::PROVIDER_SPIN_TIME;
use crate::process::is_program_thread;

/// The calling thread, or 0 between calls, and in the high half a count of the calls. Only one thread at a time uses libfabric.
static CALL: AtomicU64 = AtomicU64::new(0);
const ONE_CALL: u64 = 1 << 32;
const RUNS_HANDLERS: u64 = 1 << 31;

thread_local! {
    static THREAD: u64 =
        rustix::thread::gettid().as_raw_nonzero().get() as u64 + RUNS_HANDLERS * u64::from(is_program_thread());
}

/// Makes a call into the provider.
#[inline(always)]
pub(super) fn watched<T>(call: impl FnOnce() -> T) -> T {
    let count = (CALL.load(Relaxed) & !(ONE_CALL - 1)).wrapping_add(ONE_CALL);
    CALL.store(count | THREAD.with(|it| *it), Relaxed);
    let outcome = call();
    CALL.store(count, Relaxed);
    outcome
}

/// For a thread that makes no such call, and looks several times a second.
#[derive(Default)]
pub struct SpinWatch {
    call: u64,
    /// The processor time of its thread, when that was first seen to be still in the call.
    began_at: Option<Duration>,
}

impl SpinWatch {
    /// Whether one call has used [too much](PROVIDER_SPIN_TIME) processor time.
    pub fn is_spinning(&mut self) -> bool {
        let call = CALL.load(Relaxed);
        let thread = (call % RUNS_HANDLERS) as i32;
        if std::mem::replace(&mut self.call, call) != call || thread == 0 {
            self.began_at = None;
            return false;
        }
        let Some(now) = processor_time(thread) else { return false };
        if now < *self.began_at.get_or_insert(now) + PROVIDER_SPIN_TIME {
            return false;
        }
        self.began_at = None;
        !(call & RUNS_HANDLERS != 0 && may_be_in_handler(thread)) && CALL.load(Relaxed) == call
    }
}

fn processor_time(thread: i32) -> Option<Duration> {
    // The kernel's number for a thread's clock, as `pthread_getcpuclockid` makes it.
    let (clock, mut time) = (!thread << 3 | 6, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: the output is this function's own.
    let is_read = unsafe { libc::clock_gettime(clock, &raw mut time) } == 0;
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// A handler of the program's that has interrupted the call may take as long as it likes. Its signal is blocked meanwhile.
fn may_be_in_handler(thread: i32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/self/task/{thread}/status")).unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigBlk:")?.trim(), 16).ok());
    (1..=libc::SIGRTMAX()).any(|signal| {
        let libc::sigaction { sa_sigaction: handler, sa_flags: flags, .. } = action_of(signal);
        let is_handled = handler > libc::SIG_IGN || flags & libc::SA_RESETHAND != 0;
        is_handled && (flags & libc::SA_NODEFER != 0 || mask.is_none_or(|it| it >> (signal - 1) & 1 != 0))
    })
}
