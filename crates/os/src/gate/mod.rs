//! The gate: it holds all threads of the process while its lease has lapsed. journal/gate.md has the other ways that were tried.
//!
//! Each thread has a kernel timer that is set to the lease's end, and the gate's own thread keeps putting those off. So a healthy
//! program gets no signal. But if the process is paused, the signals are pending by the time that it wakes, and each thread is in
//! [`hold`] before its next instruction. A thread that is too young to have a timer gets the signal of a spare one, which goes to
//! any thread that is not yet held.
//!
//! The signals are the two that glibc keeps for itself. So no program uses them, and glibc lets none block them.
//! A rank that recovers by hand is not held [in its calls](calls).

mod calls;
mod leash;

use std::ffi::{c_int, c_ulong, c_void};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::mpsc;
use std::time::Duration;
use std::{io, ptr};

use rustix::fs::{Mode, OFlags, RawDir, SeekFrom};
use rustix::time::{ClockId, Timespec, clock_gettime};

pub(crate) use self::calls::has_stopped_calling;
pub use self::calls::{
    allow_system_calls, cuts_short, enter_call, is_about_to_close, is_waiting, leave_call,
};
use crate::descriptor::{Checked, above_standard};
use crate::limits::{
    EVICTION_GRACE, GATE_POLL, GATE_STACK_BYTES, GATE_START_TIME, GATE_THREADS, GATE_TIME_SLICE, LEASH_TIME,
    SPARE_TIMERS,
};
use crate::process::{is_library_thread, request_time_slice, spawn_library_thread};

/// The longest time between two looks at the lease. The looks fall on multiples of it by the wall clock, as heartbeats do.
pub const PERIOD: Duration = Duration::from_millis(400);

/// A warden sleeps until the lease ends, but no longer than this, since a long one may be cut short.
pub(crate) const LONGEST_REST: Duration = Duration::from_secs(2);

/// A lease's word holds its end in nanoseconds of [`now`], or one of these.
pub const ENDLESS: u64 = u64::MAX;
/// The lease of a process that the job has gone on without.
pub const EVICTED: u64 = 0;

/// That of the spare timers. A thread may block it, and then takes none of those.
const SIGCANCEL: c_int = 32;
/// That of a thread's own timer. The other would not hold glibc's thread for `timer_create`, which waits for it.
const SIGSETXID: c_int = 33;
const SIGNALS: [c_int; 2] = [SIGCANCEL, SIGSETXID];

/// When all timers are due. No thread is held before that.
static OPEN_UNTIL_NS: AtomicU64 = AtomicU64::new(ENDLESS);
static IS_REMOVED: AtomicBool = AtomicBool::new(false);
static LEASE: OnceLock<&AtomicU64> = OnceLock::new();
/// A child from `fork` has no timers, and nobody to open its gate.
static PROCESS: AtomicU32 = AtomicU32::new(0);
/// Whether a timer has fired since the lease was last renewed.
static HAS_FIRED: AtomicBool = AtomicBool::new(false);
static HELD_THREADS: AtomicUsize = AtomicUsize::new(0);
static GLIBCS_HANDLERS: OnceLock<[Handler; 2]> = OnceLock::new();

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

/// From now on the process runs only under `lease`, but for its [calls] if the gate `lets_calls_pass`. The caller is then in one.
/// A process may do this once.
///
/// The gate's thread calls `give_up` if a thread is held, and the lease will not come back or has not for `patience`. Held threads stay
/// wherever they were, with any lock that they had.
pub fn install(
    lease: &'static AtomicU64,
    lets_calls_pass: bool,
    patience: Duration,
    mut give_up: impl FnMut(Lapse) + Send + 'static,
) -> io::Result<()> {
    let (mut timers, mut key) = (Timers::new()?, 0);
    // SAFETY: the key has no destructor.
    match unsafe { libc::pthread_key_create(&mut key, None) } {
        0 => calls::KEY.store(key, SeqCst),
        error => return Err(io::Error::from_raw_os_error(error)),
    }
    assert!(LEASE.set(lease).is_ok(), "a process has one gate");
    PROCESS.store(std::process::id(), SeqCst);
    calls::LETS_CALLS_PASS.store(lets_calls_pass, SeqCst);
    // The lease may have lapsed already.
    enter_call();
    let (ready, until_ready) = mpsc::channel::<()>();
    spawn_library_thread("shoal-gate", GATE_STACK_BYTES, move || {
        request_time_slice(GATE_TIME_SLICE);
        exempt_this_thread();
        take_signals();
        let (mut ready, mut held_for, mut evicted_for) = (Some(ready), Duration::ZERO, Duration::ZERO);
        while !IS_REMOVED.load(SeqCst) {
            let (end_ns, before_ns) = (lease.load(SeqCst), OPEN_UNTIL_NS.load(SeqCst));
            // A call may have told of the eviction since the last look, and that warning counts.
            let due_ns = match end_ns {
                EVICTED => before_ns.min(now().saturating_sub(2 * PERIOD).as_nanos() as u64),
                _ => end_ns,
            };
            let left = Duration::from_nanos(due_ns).saturating_sub(now());
            if !left.is_zero() {
                HAS_FIRED.store(false, SeqCst);
            }
            // No timer may fire while the gate looks open, and no thread be let go while its timer is spent.
            OPEN_UNTIL_NS.fetch_min(due_ns, SeqCst);
            timers.set(due_ns);
            OPEN_UNTIL_NS.store(due_ns, SeqCst);
            if !left.is_zero() && leash::IS_ANY_MUTED.swap(false, SeqCst) {
                timers.threads.iter().for_each(|thread| poke(thread.id));
            }
            HAS_FIRED.fetch_or(is_closed(), SeqCst);
            drop(ready.take());
            let is_any_held = HELD_THREADS.load(SeqCst) > 0;
            let is_any_detained = is_any_held || leash::THREADS.load(SeqCst) > 0;
            let step = if left.is_zero() && is_any_detained { GATE_POLL } else { Duration::ZERO };
            held_for = if left.is_zero() { held_for + step } else { Duration::ZERO };
            evicted_for += if end_ns == EVICTED { step } else { Duration::ZERO };
            if evicted_for > if is_any_held { EVICTION_GRACE } else { LEASH_TIME } {
                give_up(Lapse::Evicted);
            } else if held_for > patience {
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

pub(crate) fn is_removed() -> bool {
    IS_REMOVED.load(SeqCst)
}

/// Whether the lease has lapsed, as far as a timer has shown. It reads no clock.
fn has_closed() -> bool {
    HAS_FIRED.load(SeqCst) && !is_removed()
}

fn is_own_process() -> bool {
    PROCESS.load(SeqCst) == std::process::id()
}

/// The gate never holds the calling thread, which must be the library's, and neither be cancelled nor have glibc set its whole mask of signals.
pub fn exempt_this_thread() {
    let signals: u64 = 1 << (SIGCANCEL - 1);
    // SAFETY: the kernel's set of signals is one word.
    unsafe { libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_BLOCK, &signals, 0usize, size_of::<u64>()) };
}

/// What the system call takes. glibc's `sigaction` refuses this signal.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Action {
    handler: Option<Handler>,
    flags: c_ulong,
    restorer: usize,
    mask: u64,
}

unsafe extern "C" {
    fn pthread_setcancelstate(state: c_int, old: *mut c_int) -> c_int;
}

fn action_of(signal: c_int) -> Action {
    let mut action = Action::default();
    // SAFETY: `Action` has the kernel's layout.
    unsafe { libc::syscall(libc::SYS_rt_sigaction, signal, 0usize, &mut action, size_of::<u64>()) };
    action
}

fn set_action(signal: c_int, action: &Action) {
    // SAFETY: each action here keeps glibc's flags and its way back from a handler, or has no handler.
    unsafe { libc::syscall(libc::SYS_rt_sigaction, signal, action, 0usize, size_of::<u64>()) };
}

/// For another handler of those signals. Whether this one is the gate's.
pub fn is_own_signal(about: &libc::siginfo_t) -> bool {
    // SAFETY: a timer's signal has a value.
    about.si_code == libc::SI_TIMER && unsafe { about.si_value() }.sival_ptr.is_null()
}

/// Sends a thread the signal of its timer, so that it comes to the gate again.
fn poke(thread: libc::pid_t) {
    // SAFETY: zeroes are a valid `siginfo_t`, which the kernel only reads.
    unsafe {
        let mut about: libc::siginfo_t = std::mem::zeroed();
        (about.si_signo, about.si_code) = (SIGSETXID, libc::SI_TIMER);
        libc::syscall(libc::SYS_rt_tgsigqueueinfo, libc::getpid(), thread, SIGSETXID, &about);
    }
}

/// Puts [`hold`] in front of glibc's handlers. The calling thread cannot be cancelled afterwards.
fn take_signals() {
    const PTHREAD_CANCEL_DISABLE: c_int = 1;
    // SAFETY: a thread that has disabled its cancellation ignores the request.
    unsafe {
        // glibc installs one handler at the first cancellation, and the other with the first thread, and neither again.
        pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut 0);
        libc::pthread_cancel(libc::pthread_self());
    }
    GLIBCS_HANDLERS.get_or_init(|| SIGNALS.map(|it| action_of(it).handler.expect("glibc has a handler")));
    for signal in SIGNALS {
        // The program's handlers are instructions too.
        let mut action = Action { handler: Some(on_signal), mask: u64::MAX, ..action_of(signal) };
        action.flags |= (libc::SA_RESTART | libc::SA_ONSTACK) as c_ulong;
        set_action(signal, &action);
    }
}

/// A cancellation unwinds through this frame, so it must have nothing to drop and nothing that can panic.
unsafe extern "C" fn on_signal(signal: c_int, about: *mut libc::siginfo_t, context: *mut c_void) {
    calls::allow_system_calls();
    // SAFETY: the arguments are the kernel's. The interrupted code gets its `errno` back.
    unsafe {
        if is_own_signal(&*about) {
            HAS_FIRED.fetch_or(is_closed(), SeqCst);
        } else if let Some([cancel, set_ids]) = GLIBCS_HANDLERS.get() {
            (if signal == SIGCANCEL { cancel } else { set_ids })(signal, about, context);
        }
        let errno = *libc::__errno_location();
        come_to_gate(&mut *context.cast());
        *libc::__errno_location() = errno;
    }
}

#[inline(never)]
extern "C" fn come_to_gate(context: &mut libc::ucontext_t) {
    const SPARES: u64 = 1 << (SIGCANCEL - 1);
    let is_exempt = *mask_of(context) & SPARES != 0 || calls::LETS_CALLS_PASS.load(SeqCst);
    if is_exempt && is_library_thread(rustix::thread::gettid().as_raw_pid()) {
        *mask_of(context) |= SPARES;
    } else if is_own_process() {
        calls::admit(context);
    }
}

/// The signals that will be blocked once the handler has returned.
fn mask_of(context: &mut libc::ucontext_t) -> &mut u64 {
    // SAFETY: the kernel's set is the first word of the C library's.
    unsafe { &mut *(&raw mut context.uc_sigmask).cast() }
}

fn is_closed() -> bool {
    now() >= Duration::from_nanos(OPEN_UNTIL_NS.load(SeqCst)) && !is_removed()
}

/// For a handler, in which all signals are blocked.
fn hold() {
    HELD_THREADS.fetch_add(1, SeqCst);
    while is_closed() {
        sleep(GATE_POLL);
    }
    HELD_THREADS.fetch_sub(1, SeqCst);
}

/// Unlike glibc's, it is no point of cancellation, and leaves `errno` alone.
pub(crate) fn sleep(time: Duration) {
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
    due_ns: u64,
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
        let spares = (0..SPARE_TIMERS).map(|_| Timer::new(SIGCANCEL, None)).collect::<io::Result<_>>()?;
        Ok(Self {
            tasks: Checked::new(tasks),
            threads: Vec::with_capacity(GATE_THREADS),
            spares,
            due_ns: ENDLESS,
        })
    }

    /// It takes no lock, since a thread that is held may have any.
    fn set(&mut self, due_ns: u64) {
        let before_ns = std::mem::replace(&mut self.due_ns, due_ns);
        // Whoever goes without a timer of its own for now is left to the spare ones.
        let _ = self.follow_threads();
        // A thread that may pass is interrupted only once.
        if before_ns == due_ns {
            return;
        }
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
                    if let Ok(timer) = Timer::new(SIGSETXID, Some(id)) {
                        timer.set(self.due_ns);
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
pub(crate) struct Timer(c_int);

impl Timer {
    /// A timer for one thread, or for any.
    pub fn new(signal: c_int, thread: Option<libc::pid_t>) -> io::Result<Self> {
        let mut id = 0;
        // SAFETY: zeroes are a valid `sigevent`, and the kernel writes an `int`.
        let status = unsafe {
            let mut event: libc::sigevent = std::mem::zeroed();
            event.sigev_signo = signal;
            event.sigev_notify = if thread.is_some() { libc::SIGEV_THREAD_ID } else { libc::SIGEV_SIGNAL };
            event.sigev_notify_thread_id = thread.unwrap_or(0);
            libc::syscall(libc::SYS_timer_create, libc::CLOCK_MONOTONIC, &event, &mut id)
        };
        if status == 0 { Ok(Self(id)) } else { Err(io::Error::last_os_error()) }
    }

    pub fn set(&self, due_ns: u64) {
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
