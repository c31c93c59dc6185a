//! Stopping the program's other threads for good, each at a moment when it is not in the middle of output.
//!
//! A signal asks a thread to look at its own stack. If it is at rest it never returns from the handler. Otherwise it
//! runs on and is asked again, until patience runs out. Then it stops where it is, and says what it leaves unfinished.

use std::ffi::{CStr, c_int};
use std::io::Write;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU8};
use std::time::Instant;
use std::{process, thread};

use rustix::fs::{Mode, OFlags, PROC_SUPER_MAGIC, RawDir, SeekFrom, fstatfs, open, seek};
use shoal_os::descriptor::above_standard;
use shoal_os::process::{exit_now, is_library_thread, writer_timeout};

use super::activity::{Activity, Kind, note_unfinished};
use super::patience::Patience;
use super::{STATUS, output, signals, stack};
use crate::limits::{ANSWER_TIMEOUT, HALTED_THREADS, LONGEST_HALT, REST_INTERVAL, REST_TIMEOUT};

const RUNNING: u8 = 0;
const ASKED: u8 = 1;
const ANSWERING: u8 = 2;
const HALTED: u8 = 3;

struct Thread {
    /// 0 for a free place.
    id: AtomicI32,
    state: AtomicU8,
    /// With its output, and with its sleeping in the kernel since it was last asked.
    output: Patience,
    sleep: Patience,
}

static THREADS: [Thread; HALTED_THREADS] = [const {
    Thread {
        id: AtomicI32::new(0),
        state: AtomicU8::new(RUNNING),
        output: Patience::new(),
        sleep: Patience::new(),
    }
}; HALTED_THREADS];
/// When the threads were first asked.
static START: OnceLock<Instant> = OnceLock::new();
/// The list of threads, opened early for a process that ends with no descriptor left.
static SPARE_LIST: AtomicI32 = AtomicI32::new(-1);
static HAS_HALTED_ALL: AtomicBool = AtomicBool::new(false);

/// Descriptors that a thread may be writing to. Those whose numbers differ by 128 share a bit.
#[derive(Clone, Copy, Default)]
pub struct Descriptors(u128);

impl Descriptors {
    pub fn contains(self, descriptor: c_int) -> bool {
        self.0 >> descriptor.rem_euclid(128) & 1 == 1
    }

    fn add(&mut self, descriptor: c_int) {
        self.0 |= 1 << descriptor.rem_euclid(128);
    }
}

/// Whether no thread of the program runs but the one that ends it, so that a lock which is held stays so.
pub fn has_halted_all() -> bool {
    HAS_HALTED_ALL.load(SeqCst)
}

/// Returns the descriptors of any threads that could not answer, as when the kernel holds them in a slow write.
pub fn halt_others() -> Descriptors {
    let start = START.get_or_init(Instant::now);
    let mut in_use = Descriptors::default();
    signals::handle_halts(on_request);
    // A thread may start another just before it halts, so the last look must find nobody new.
    loop {
        let waited = start.elapsed();
        let (mut running, mut held) = (0, 0);
        let is_listed = for_each_thread(|id| {
            let thread = place_of(id);
            let before = thread.map(|it| it.state.compare_exchange(RUNNING, ASKED, SeqCst, SeqCst));
            match before {
                Some(Err(HALTED)) => return,
                // SAFETY: the signal has a handler.
                Some(Ok(_)) => unsafe {
                    _ = libc::syscall(libc::SYS_tgkill, process::id(), id, signals::HALT)
                },
                Some(Err(ANSWERING)) => {}
                _ if waited >= REST_TIMEOUT && is_held_in_kernel(id, &mut in_use) => {
                    held += usize::from(thread.is_none_or(|it| it.sleep.is_spent(waited)))
                }
                _ => {}
            }
            running += 1;
        });
        if is_listed.is_some() && running == 0 {
            HAS_HALTED_ALL.store(true, SeqCst);
            return Descriptors::default();
        }
        if running == held || waited >= writer_timeout(ANSWER_TIMEOUT) {
            note_unfinished(Kind::Unknown);
            return in_use;
        }
        thread::sleep(REST_INTERVAL);
    }
}

extern "C" fn on_request(_: c_int, info: &libc::siginfo_t) {
    shoal_os::gate::allow_system_calls();
    if crate::quarantine::obey(info) || shoal_os::gate::is_own_signal(info) {
        return;
    }
    signals::die_if_overdue();
    stack::with_room(&answer);
}

#[inline(never)]
fn answer() {
    let Some(thread) = place_of(super::thread_id()) else { return };
    thread.state.store(ANSWERING, SeqCst);
    thread.sleep.renew();
    // SAFETY: it has no preconditions.
    let errno = unsafe { *libc::__errno_location() };
    let activity = Activity::of_this_thread(output::runtimes(), false);
    let waited = START.get().map(Instant::elapsed).unwrap_or_default();
    if activity.should_run_on(output::runtimes(), &thread.output, waited) {
        // SAFETY: as above.
        unsafe { *libc::__errno_location() = errno };
        return thread.state.store(RUNNING, SeqCst);
    }
    activity.leave_unfinished();
    thread.state.store(HALTED, SeqCst);
    // The ending may turn out to need a lock that this thread holds.
    thread::sleep(LONGEST_HALT);
    exit_now(STATUS.load(SeqCst))
}

fn place_of(id: i32) -> Option<&'static Thread> {
    let is_own = |thread: &&Thread| {
        thread.id.compare_exchange(0, id, SeqCst, SeqCst).map_or_else(|it| it == id, |_| true)
    };
    THREADS.iter().cycle().skip(id as usize % HALTED_THREADS).take(HALTED_THREADS).find(is_own)
}

fn open_list() -> rustix::io::Result<OwnedFd> {
    open(c"/proc/self/task", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())
}

/// Must come early, and not in a signal handler.
pub fn open_spare_list() {
    SPARE_LIST.store(above_standard(open_list).map_or(-1, IntoRawFd::into_raw_fd), SeqCst);
}

/// None also if the program has since put a file of its own at that number.
fn spare_list() -> Option<BorrowedFd<'static>> {
    let number = SPARE_LIST.load(SeqCst);
    // SAFETY: a number that has been closed fails the check.
    let list = (number >= 0).then(|| unsafe { BorrowedFd::borrow_raw(number) })?;
    fstatfs(list).is_ok_and(|it| it.f_type == PROC_SUPER_MAGIC).then_some(list)
}

/// Once the threads have halted, this frees a descriptor for the rest of the ending.
pub fn close_spare_list() {
    if spare_list().is_some() {
        // SAFETY: it is this module's own, and is not used again.
        unsafe { libc::close(SPARE_LIST.swap(-1, SeqCst)) };
    }
}

/// Visits the program's threads other than this one. None if they cannot be listed.
fn for_each_thread(mut visit: impl FnMut(i32)) -> Option<()> {
    let opened = open_list();
    let directory = opened.as_ref().map_or_else(|_| spare_list(), |it| Some(it.as_fd()))?;
    seek(directory, SeekFrom::Start(0)).ok()?;
    let mut buffer = [MaybeUninit::uninit(); 2048];
    let mut entries = RawDir::new(directory, &mut buffer);
    let mut has_met_itself = false;
    while let Some(entry) = entries.next() {
        match entry.ok()?.file_name().to_str().ok()?.parse() {
            Ok(id) if id == super::thread_id() => has_met_itself = true,
            Ok(id) if !is_library_thread(id) => visit(id),
            _ => {}
        }
    }
    // Otherwise /proc is of another namespace, whose numbers mean nothing here.
    has_met_itself.then_some(())
}

/// Whether a thread sleeps although it has a signal. If that is in a write, the descriptor is added to `in_use`.
fn is_held_in_kernel(id: i32, in_use: &mut Descriptors) -> bool {
    let (mut path, mut line) = ([0; 48], [0; 64]);
    let _ = write!(&mut path[..], "/proc/self/task/{id}/syscall");
    let path = CStr::from_bytes_until_nul(&path).unwrap_or_default();
    let file = open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
    let bytes = file.and_then(|file| rustix::io::read(file, &mut line)).unwrap_or(0);
    // The call's number and its arguments, or `running`.
    let mut words = str::from_utf8(&line[..bytes]).unwrap_or_default().split(' ');
    let Some(Ok(call)) = words.next().map(str::parse::<i64>) else { return false };
    let descriptor = words.next().and_then(|word| c_int::from_str_radix(word.strip_prefix("0x")?, 16).ok());
    if let Some(descriptor) = descriptor.filter(|_| call == libc::SYS_write) {
        in_use.add(descriptor);
    }
    true
}
