//! Descriptor numbers above the soft limit on open files, which neither `open` nor `dup2` can give to the program.
//!
//! ```text
//! 0 .. the program's .. soft limit .. an empty gap .. the library's .. hard limit
//! ```
//!
//! Linux applies the soft limit only as it hands out a number, so the limit is raised just for that call. The program may raise it for
//! good. But `open` takes the lowest free number, so it has to fill the gap first, and the limit is read again before it can have.
//!
//! Where there is no room, as when the two limits are equal, the soft one is lowered by as much as the library's descriptors need, and
//! raised again as they close.

use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::ptr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, Once};

use libc::rlimit;
use rustix::io::fcntl_dupfd_cloexec;
use rustix::time::{ClockId, clock_gettime};

use crate::limits::{DESCRIPTOR_GAP, FREE_DESCRIPTORS, HIGHEST_DESCRIPTOR, LOWERED_ONE_IN, QUICKEST_OPEN_NS};
use crate::process::with_signals_blocked;

/// The numbers that have an owner in the library. One that the program has closed must not get a second.
static OWNED: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());
/// The highest soft limit that the program was seen to have, and when its limit was last read.
static HIGHEST_LIMIT: AtomicU64 = AtomicU64::new(0);
static READ_AT_NS: AtomicU64 = AtomicU64::new(0);

/// The soft limit that the library has last set, and the program's own before that. Zero until the library has lowered it.
static LOWERED_TO: AtomicU64 = AtomicU64::new(0);
static LOWERED_FROM: AtomicU64 = AtomicU64::new(0);

/// Whether there is room above the limit that was not taken from the program.
pub fn has_spare_room() -> bool {
    LOWERED_TO.load(SeqCst) == 0 && read_limit().is_some_and(|it| highest_limit() < raised(it).rlim_cur)
}

/// How many descriptors the process can have, with those above its soft limit. None if no more can be put there.
pub fn limit_with_room() -> Option<u64> {
    read_limit().filter(|&it| may_raise(it)).map(ceiling)
}

/// A copy whose number is above the limit, if room can be made for one. The number stays taken until it is [released](release).
pub fn copy_above_limit(descriptor: BorrowedFd) -> Option<OwnedFd> {
    // A signal handler must find neither the lock held nor the limit raised.
    with_signals_blocked(|| {
        let mut owned = OWNED.lock().ok()?;
        let (usual, number) = loop {
            let usual = read_limit().filter(|&it| may_raise(it))?;
            let (limit, end) = (HIGHEST_LIMIT.load(SeqCst), raised(usual).rlim_cur);
            let gap_end = end.min(limit + DESCRIPTOR_GAP.min(end.saturating_sub(limit) / 2));
            // A program that has raised its limit over the library's numbers keeps it. The highest are the last that `open` returns.
            let is_overrun = owned.first().is_some_and(|&lowest| (lowest as u64) < limit);
            let gap = if is_overrun { descriptor.as_raw_fd() as u64 } else { limit }..gap_end;
            let mut numbers = (gap_end..end).chain(gap.rev()).map(|it| it as RawFd);
            match numbers.find(|it| !owned.contains(it) && !is_open(*it)) {
                Some(number) => break (usual, number),
                None if is_overrun => return None,
                None => lower(usual)?,
            }
        };
        let copy = with_limit_raised(usual, || fcntl_dupfd_cloexec(descriptor, number))?.ok()?;
        owned.insert(copy.as_raw_fd()).then_some(copy)
    })
}

/// Lets `call` use the number of a [copy](copy_above_limit).
pub fn above_limit<T>(call: impl FnOnce() -> T) -> Option<T> {
    with_signals_blocked(|| {
        let _owned = OWNED.lock().ok()?;
        with_limit_raised(read_limit()?, call)
    })
}

fn step(limit: rlimit) -> u64 {
    ceiling(limit).div_ceil(LOWERED_ONE_IN).max(2)
}

/// Lowers the soft limit by one step, unless that would leave the program less than a quarter of its numbers, or too few that
/// are free. Each new descriptor of the library's needs one of those too, until it is moved.
fn lower(usual: rlimit) -> Option<()> {
    let lowered =
        usual.rlim_cur.min(ceiling(usual)).checked_sub(step(usual)).filter(|&it| it >= ceiling(usual) / 4)?;
    (0..lowered).rev().filter(|&it| !is_open(it as RawFd)).nth(FREE_DESCRIPTORS - 1)?;
    if usual.rlim_cur != LOWERED_TO.load(SeqCst) {
        LOWERED_FROM.store(usual.rlim_cur, SeqCst);
    }
    set_lowered(rlimit { rlim_cur: lowered, ..usual })
}

fn set_lowered(limit: rlimit) -> Option<()> {
    swap_limit(Some(limit))?;
    HIGHEST_LIMIT.store(limit.rlim_cur, SeqCst);
    LOWERED_TO.store(limit.rlim_cur, SeqCst);
    Some(())
}

/// Gives the program a step back, if that leaves one between its limit and the `lowest` of the library's numbers.
fn give_back(lowest: RawFd) -> Option<()> {
    let lowered = Some(LOWERED_TO.load(SeqCst)).filter(|&it| it > 0)?;
    let usual = read_limit().filter(|it| it.rlim_cur == lowered)?;
    let higher = lowered + step(usual);
    (higher + step(usual) <= lowest as u64 && higher <= LOWERED_FROM.load(SeqCst)).then_some(())?;
    set_lowered(rlimit { rlim_cur: higher, ..usual })
}

/// For the number of a [copy](copy_above_limit) that will not be used again.
pub fn release(number: RawFd) {
    with_signals_blocked(|| {
        let mut owned = OWNED.lock().ok()?;
        owned.remove(&number);
        give_back(*owned.first()?)
    });
}

/// Whether the program still cannot have got the number of a [copy](copy_above_limit). Most calls make no system call.
#[inline]
pub fn is_above_limit(number: RawFd) -> bool {
    let gap = || (number as u64).saturating_sub(HIGHEST_LIMIT.load(SeqCst));
    let age_ns = now_ns().saturating_sub(READ_AT_NS.load(SeqCst));
    age_ns < gap() * QUICKEST_OPEN_NS || gap() > 0 && read_limit().is_some() && gap() > 0
}

/// The highest soft limit that the program was seen to have since it was last lowered.
pub fn highest_limit() -> u64 {
    HIGHEST_LIMIT.load(SeqCst)
}

/// Whether the program has used most of the numbers below its limit.
pub fn are_numbers_short() -> bool {
    read_limit().is_some_and(is_nearly_reached)
}

pub fn is_open(number: RawFd) -> bool {
    // SAFETY: this only asks.
    unsafe { libc::fcntl(number, libc::F_GETFD) >= 0 }
}

/// Not while the limit is nearly reached: another thread's `open` could pass it, and get a number that is too high for `select`.
/// That is no concern if the program itself had allowed all numbers.
fn may_raise(limit: rlimit) -> bool {
    limit.rlim_cur == LOWERED_TO.load(SeqCst) && LOWERED_FROM.load(SeqCst) >= ceiling(limit)
        || !is_nearly_reached(limit)
}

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

/// Lets `call` open files up to the hard limit. Only for a process with one thread.
pub fn with_hard_limit<T>(call: impl FnOnce() -> T) -> T {
    let usual = swap_limit(None).and_then(|it| swap_limit(Some(rlimit { rlim_cur: it.rlim_max, ..it })));
    let outcome = call();
    swap_limit(usual);
    outcome
}

fn ceiling(limit: rlimit) -> u64 {
    limit.rlim_max.min(HIGHEST_DESCRIPTOR)
}

/// The soft limit is not a round number, so that it can be told from one that the program has chosen.
fn raised(limit: rlimit) -> rlimit {
    let unused = (ceiling(limit) / 128).clamp(1, 7);
    rlimit { rlim_cur: ceiling(limit).saturating_sub(unused), ..limit }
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
