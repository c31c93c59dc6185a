//! Descriptor numbers above the soft limit on open files, which neither `open` nor `dup2` can give to the program.
//!
//! ```text
//! 0 .. the program's .. soft limit .. an empty gap .. the library's .. hard limit
//! ```
//!
//! Linux applies the soft limit only as it hands out a number, so the limit is raised just for that call. The program may raise it for
//! good. But `open` takes the lowest free number, so it has to fill the gap first, and the limit is read again before it can have.

use std::collections::BTreeSet;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::ptr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, Once};

use libc::rlimit;
use rustix::io::fcntl_dupfd_cloexec;
use rustix::time::{ClockId, clock_gettime};

use crate::limits::{
    DESCRIPTOR_GAP, HIGHEST_DESCRIPTOR, LEAST_LOWERED_LIMIT, LOWERED_ONE_IN, QUICKEST_OPEN_NS,
};
use crate::process::with_signals_blocked;

/// The numbers that have an owner in the library. One that the program has closed must not get a second.
static OWNED: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());
/// The highest soft limit that the program was seen to have, and when its limit was last read.
static HIGHEST_LIMIT: AtomicU64 = AtomicU64::new(0);
static READ_AT_NS: AtomicU64 = AtomicU64::new(0);

/// Whether the only room above the limit is the little that [`make_room`] has made.
static IS_ROOM_SCARCE: AtomicBool = AtomicBool::new(false);

/// Lowers a large soft limit a little if it equals the hard one, so that a few descriptors fit above it.
pub fn make_room() {
    let is_suitable = |it: &rlimit| {
        it.rlim_cur == it.rlim_max && (LEAST_LOWERED_LIMIT..=HIGHEST_DESCRIPTOR).contains(&it.rlim_cur)
    };
    let Some(usual) = read_limit().filter(|it| is_suitable(it) && !is_nearly_reached(*it)) else { return };
    let lowered = rlimit { rlim_cur: usual.rlim_cur - usual.rlim_cur / LOWERED_ONE_IN, ..usual };
    // The program has had its chance to take the numbers of any earlier copies, so those must stay in doubt.
    if with_signals_blocked(|| OWNED.lock().is_ok_and(|owned| owned.is_empty()))
        && swap_limit(Some(lowered)).is_some()
    {
        IS_ROOM_SCARCE.store(true, SeqCst);
        HIGHEST_LIMIT.store(lowered.rlim_cur, SeqCst);
    }
}

pub fn is_room_scarce() -> bool {
    IS_ROOM_SCARCE.load(SeqCst)
}

/// The numbers that [copies](copy_above_limit) may have, unless the program is close to its limit.
fn numbers_above_limit(usual: rlimit) -> Range<RawFd> {
    let (limit, end) = (HIGHEST_LIMIT.load(SeqCst), raised(usual).rlim_cur);
    if limit >= end || is_nearly_reached(usual) {
        return 0..0;
    }
    (limit + DESCRIPTOR_GAP.min((end - limit) / 2)) as RawFd..end as RawFd
}

/// How many descriptors the library can keep where they take none of the program's numbers.
pub fn room_above_limit() -> usize {
    read_limit().filter(|_| !is_room_scarce()).map_or(0, |usual| numbers_above_limit(usual).len())
}

/// A copy whose number is above the limit, if there is room for one. The number stays taken until it is [released](release).
pub fn copy_above_limit(descriptor: BorrowedFd) -> Option<OwnedFd> {
    let usual = read_limit()?;
    let mut numbers = Some(numbers_above_limit(usual)).filter(|numbers| !numbers.is_empty())?;
    // A signal handler must find neither the lock held nor the limit raised.
    with_signals_blocked(|| {
        let mut owned = OWNED.lock().ok()?;
        let number = numbers.find(|it| !owned.contains(it) && !is_open(*it))?;
        let copy = with_limit_raised(usual, || fcntl_dupfd_cloexec(descriptor, number))?.ok()?;
        owned.insert(copy.as_raw_fd()).then_some(copy)
    })
}

/// For the number of a [copy](copy_above_limit) that will not be used again.
pub fn release(number: RawFd) {
    with_signals_blocked(|| _ = OWNED.lock().map(|mut owned| owned.remove(&number)));
}

/// Whether the program still cannot have got the number of a [copy](copy_above_limit). Most calls make no system call.
#[inline]
pub fn is_above_limit(number: RawFd) -> bool {
    let gap = || (number as u64).saturating_sub(HIGHEST_LIMIT.load(SeqCst));
    let age_ns = now_ns().saturating_sub(READ_AT_NS.load(SeqCst));
    age_ns < gap() * QUICKEST_OPEN_NS || gap() > 0 && read_limit().is_some() && gap() > 0
}

/// Whether the program has used most of the numbers below its limit.
pub fn are_numbers_short() -> bool {
    read_limit().is_some_and(is_nearly_reached)
}

pub fn is_open(number: RawFd) -> bool {
    // SAFETY: this only asks.
    unsafe { libc::fcntl(number, libc::F_GETFD) >= 0 }
}

/// The limit is then never raised: another thread's `open` could pass it, and get a number that is too high for `select`.
fn is_nearly_reached(limit: rlimit) -> bool {
    let is_taken = |eighths| is_open((limit.rlim_cur / 8 * eighths) as RawFd);
    // One high number alone may be the launcher's socket.
    is_taken(7) && (is_taken(6) || is_taken(5))
}

/// None while another thread has it raised, and in a sandbox that forbids asking.
fn read_limit() -> Option<rlimit> {
    let started_ns = now_ns();
    let limit = swap_limit(None).filter(|&it| !is_raised(it))?;
    HIGHEST_LIMIT.fetch_max(limit.rlim_cur, SeqCst);
    READ_AT_NS.store(started_ns, SeqCst);
    Some(limit)
}

fn with_limit_raised<T>(usual: rlimit, call: impl FnOnce() -> T) -> Option<T> {
    static USUAL: AtomicU64 = AtomicU64::new(0);
    static REGISTERED: Once = Once::new();
    extern "C" fn restore_in_child() {
        if let Some(inherited) = swap_limit(None).filter(|&it| is_raised(it)) {
            swap_limit(Some(rlimit { rlim_cur: USUAL.load(SeqCst), ..inherited }));
        }
    }
    USUAL.store(usual.rlim_cur, SeqCst);
    // SAFETY: the handler makes only system calls.
    REGISTERED.call_once(|| unsafe { _ = libc::pthread_atfork(None, None, Some(restore_in_child)) });

    let before = swap_limit(Some(raised(usual)))?;
    let outcome = call();
    // If another thread has set a limit meanwhile, that one stands.
    if let Some(programs) = swap_limit(Some(before)).filter(|&it| !is_raised(it)) {
        swap_limit(Some(programs));
    }
    Some(outcome)
}

/// The soft limit is not a round number, so that it can be told from one that the program has chosen.
fn raised(limit: rlimit) -> rlimit {
    rlimit { rlim_cur: limit.rlim_max.min(HIGHEST_DESCRIPTOR).saturating_sub(7), ..limit }
}

fn is_raised(limit: rlimit) -> bool {
    limit.rlim_cur == raised(limit).rlim_cur
}

/// Returns the limit, and sets the `new` one in the same step.
fn swap_limit(new: Option<rlimit>) -> Option<rlimit> {
    let (new, mut old) =
        (new.as_ref().map_or(ptr::null(), ptr::from_ref), rlimit { rlim_cur: 0, rlim_max: 0 });
    // SAFETY: each pointer is null or valid.
    let outcome = unsafe { libc::prlimit(0, libc::RLIMIT_NOFILE, new, &raw mut old) };
    (outcome == 0).then_some(old)
}

fn now_ns() -> u64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}
