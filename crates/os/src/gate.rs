//! The gate: it holds all threads of the process while its lease has lapsed. journal/gate.md has the other ways that were tried.
//!
//! Each thread has a kernel timer that is set to the lease's end, and the gate's own thread keeps putting those off. So a healthy
//! program gets no signal. But if the process is paused, the signals are pending by the time that it wakes, and each thread is in
//! [`hold`] before its next instruction. A thread that is too young to have a timer gets the signal of a spare one, which goes to
//! any thread that is not yet held.
//!
//! The signal is the one by which glibc cancels threads. So no program uses it, and glibc lets none block it.

use std::ffi::{c_int, c_ulong, c_void};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc;
use std::time::Duration;
use std::{io, ptr};

use rustix::fs::{Mode, OFlags, RawDir, SeekFrom};
use rustix::time::{ClockId, Timespec, clock_gettime};

use crate::descriptor::{Checked, above_standard};
use crate::limits::{
    GATE_POLL, GATE_STACK_BYTES, GATE_START_TIME, GATE_THREADS, GATE_TIME_SLICE, SPARE_TIMERS,
};
use crate::process::{request_time_slice, spawn_library_thread};

/// The longest time between two looks at the lease. The looks fall on multiples of it by the wall clock, as heartbeats do.
pub const PERIOD: Duration = Duration::from_millis(400);

/// A lease's word holds its end in nanoseconds of [`now`], or one of these.
pub const ENDLESS: u64 = u64::MAX;
/// The lease of a process that the job has gone on without.
pub const EVICTED: u64 = 0;

const SIGCANCEL: c_int = 32;

/// When all timers are due. No thread is held before that.
static OPEN_UNTIL_NS: AtomicU64 = AtomicU64::new(ENDLESS);
static IS_REMOVED: AtomicBool = AtomicBool::new(false);
static GLIBCS_HANDLER: OnceLock<Handler> = OnceLock::new();

type Handler = unsafe extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

/// Why the gate has been closed for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lapse {
    /// The lease's word says [`EVICTED`].
    Evicted,
    /// The lease has not come back in time. A pause of the process does not count.
    Overdue,
}

/// The clock of leases, which all processes of a machine share.
pub fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// From now on the process runs only under `lease`. It may do this once.
///
/// The gate's thread calls `give_up` if the lease will not come back, or has not for `patience`. Other threads are then held
/// wherever they were, with any lock that they had.
pub fn install(
    lease: &'static AtomicU64,
    patience: Duration,
    mut give_up: impl FnMut(Lapse) + Send + 'static,
) -> io::Result<()> {
    let mut timers = Timers::new()?;
    let (ready, until_ready) = mpsc::channel::<()>();
    spawn_library_thread("shoal-gate", GATE_STACK_BYTES, move || {
        request_time_slice(GATE_TIME_SLICE);
        exempt_this_thread();
        take_signal();
        let (mut ready, mut closed_for) = (Some(ready), Duration::ZERO);
        while !IS_REMOVED.load(SeqCst) {
            let end_ns = lease.load(SeqCst);
            timers.set(end_ns);
            OPEN_UNTIL_NS.store(end_ns, SeqCst);
            drop(ready.take());
            let left = Duration::from_nanos(end_ns).saturating_sub(now());
            closed_for = if left.is_zero() { closed_for + GATE_POLL } else { Duration::ZERO };
            if end_ns == EVICTED {
                give_up(Lapse::Evicted);
            } else if closed_for > patience {
                give_up(Lapse::Overdue);
            }
            sleep(until_next_period().min((left / 2).max(GATE_POLL)));
        }
    })?;
    // A caller in a plug-in's constructor has the loader's lock, which the new thread needs.
    let _ = until_ready.recv_timeout(GATE_START_TIME);
    Ok(())
}

/// From now on the process needs no lease.
pub fn remove() {
    IS_REMOVED.store(true, SeqCst);
}

/// The gate never holds the calling thread, which must neither be cancelled nor have glibc set its whole mask of signals.
pub fn exempt_this_thread() {
    let signals: u64 = 1 << (SIGCANCEL - 1);
    // SAFETY: the kernel's set of signals is one word.
    unsafe { libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_BLOCK, &signals, 0usize, size_of::<u64>()) };
}

/// What the system call takes. glibc's `sigaction` refuses this signal.
#[repr(C)]
#[derive(Default)]
struct Action {
    handler: Option<Handler>,
    flags: c_ulong,
    restorer: usize,
    mask: u64,
}

unsafe extern "C" {
    fn pthread_setcancelstate(state: c_int, old: *mut c_int) -> c_int;
}

/// Puts [`hold`] in front of glibc's handler. The calling thread cannot be cancelled afterwards.
fn take_signal() {
    const PTHREAD_CANCEL_DISABLE: c_int = 1;
    let mut action = Action::default();
    // SAFETY: a thread that has disabled its cancellation ignores the request. `Action` has the kernel's layout, and
    // keeps glibc's flags and its way back from a handler.
    unsafe {
        // glibc installs its handler at the first cancellation, and never again.
        pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut 0);
        libc::pthread_cancel(libc::pthread_self());
        libc::syscall(libc::SYS_rt_sigaction, SIGCANCEL, 0usize, &mut action, size_of::<u64>());
        let glibcs = action.handler.replace(on_signal).expect("glibc has a handler for cancellation");
        assert!(GLIBCS_HANDLER.set(glibcs).is_ok(), "a process has one gate");
        action.flags |= (libc::SA_RESTART | libc::SA_ONSTACK) as c_ulong;
        // The program's handlers are instructions too.
        action.mask = u64::MAX;
        libc::syscall(libc::SYS_rt_sigaction, SIGCANCEL, &action, 0usize, size_of::<u64>());
    }
}

/// A cancellation unwinds through this frame, so it must have nothing to drop and nothing that can panic.
unsafe extern "C" fn on_signal(signal: c_int, about: *mut libc::siginfo_t, context: *mut c_void) {
    hold();
    if let Some(glibcs) = GLIBCS_HANDLER.get() {
        // SAFETY: the arguments are the kernel's. glibc ignores a signal that is from a timer.
        unsafe { glibcs(signal, about, context) };
    }
}

#[inline(never)]
extern "C" fn hold() {
    while now() >= Duration::from_nanos(OPEN_UNTIL_NS.load(SeqCst)) && !IS_REMOVED.load(SeqCst) {
        sleep(GATE_POLL);
    }
}

/// Unlike glibc's, it is no point of cancellation, and leaves `errno` alone.
fn sleep(time: Duration) {
    let _ = rustix::thread::nanosleep(&Timespec::try_from(time).unwrap_or_default());
}

fn until_next_period() -> Duration {
    let wall = Duration::try_from(clock_gettime(ClockId::Realtime)).unwrap_or_default();
    PERIOD - Duration::from_nanos((wall.as_nanos() % PERIOD.as_nanos()) as u64)
}

struct Timers {
    /// The kernel's list of this process's threads.
    tasks: Checked,
    /// By ascending id.
    threads: Vec<Thread>,
    spares: Vec<Timer>,
}

struct Thread {
    id: libc::pid_t,
    timer: Timer,
    is_listed: bool,
}

impl Timers {
    fn new() -> io::Result<Self> {
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        let tasks: OwnedFd = above_standard(|| rustix::fs::open(c"/proc/self/task", flags, Mode::empty()))?;
        let spares = (0..SPARE_TIMERS).map(|_| Timer::new(None)).collect::<io::Result<_>>()?;
        Ok(Self { tasks: Checked::new(tasks), threads: Vec::with_capacity(GATE_THREADS), spares })
    }

    /// It takes no lock, since a thread that is held may have any.
    fn set(&mut self, due_ns: u64) {
        // Whoever goes without a timer of its own for now is left to the spare ones.
        let _ = self.follow_threads();
        // Their own timers come first, so that those threads use up no spare one.
        for timer in self.threads.iter().map(|thread| &thread.timer).chain(&self.spares) {
            timer.set(due_ns);
        }
    }

    /// Makes a timer for each new thread, and deletes those of threads that have ended.
    fn follow_threads(&mut self) -> io::Result<()> {
        let (tasks, mut buffer) = (self.tasks.get()?, [MaybeUninit::uninit(); 4096]);
        rustix::fs::seek(tasks, SeekFrom::Start(0))?;
        let mut entries = RawDir::new(tasks, &mut buffer);
        while let Some(entry) = entries.next() {
            let Some(id) = entry?.file_name().to_str().ok().and_then(|name| name.parse().ok()) else {
                continue;
            };
            match self.threads.binary_search_by_key(&id, |thread| thread.id) {
                Ok(place) => self.threads[place].is_listed = true,
                Err(place) => {
                    if let Ok(timer) = Timer::new(Some(id)) {
                        self.threads.insert(place, Thread { id, timer, is_listed: true });
                    }
                }
            }
        }
        // The list may skip a thread while another ends.
        self.threads.retain_mut(|thread| std::mem::take(&mut thread.is_listed) || is_thread(thread.id));
        Ok(())
    }
}

fn is_thread(id: libc::pid_t) -> bool {
    // SAFETY: signal 0 is not sent.
    unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), id, 0) == 0 }
}

/// The kernel's number for a timer. glibc's `timer_create` may allocate.
struct Timer(c_int);

impl Timer {
    /// A timer for one thread, or for any.
    fn new(thread: Option<libc::pid_t>) -> io::Result<Self> {
        let mut id = 0;
        // SAFETY: zeroes are a valid `sigevent`, and the kernel writes an `int`.
        let status = unsafe {
            let mut event: libc::sigevent = std::mem::zeroed();
            event.sigev_signo = SIGCANCEL;
            event.sigev_notify = if thread.is_some() { libc::SIGEV_THREAD_ID } else { libc::SIGEV_SIGNAL };
            event.sigev_notify_thread_id = thread.unwrap_or(0);
            libc::syscall(libc::SYS_timer_create, libc::CLOCK_MONOTONIC, &event, &mut id)
        };
        if status == 0 { Ok(Self(id)) } else { Err(io::Error::last_os_error()) }
    }

    fn set(&self, due_ns: u64) {
        // A time of zero would stop the timer.
        let due = Timespec::try_from(Duration::from_nanos(due_ns.max(1))).unwrap_or_default();
        let setting = [Timespec::default(), due];
        // SAFETY: the timer is this one's, and the kernel reads a period and a time.
        unsafe {
            libc::syscall(
                libc::SYS_timer_settime,
                self.0,
                libc::TIMER_ABSTIME,
                &setting,
                ptr::null_mut::<c_void>(),
            )
        };
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer is this one's.
        unsafe { libc::syscall(libc::SYS_timer_delete, self.0) };
    }
}
