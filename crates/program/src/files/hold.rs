//! Holding the program's other threads outside a library that has no locks, while a commit calls it.
//!
//! A signal asks each thread to look at its own stack. One that is outside waits in the handler. Any other runs on, and is
//! asked again. A call that the signal has cut short is made again, so the program sees no `EINTR`.

use std::collections::BTreeSet;
use std::ffi::c_void;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32};
use std::time::{Duration, Instant};
use std::{fs, io, mem, ptr, thread};

use rustix::thread::futex;
use shoal_os::elf;
use shoal_os::elf::Listing;
use shoal_os::process::is_library_thread;

use crate::exit::{walk, with_room};
use crate::limits::REST_INTERVAL;
use crate::quarantine::{SIGNAL, install_handler};

/// Code that no other thread may be inside.
#[derive(Clone)]
pub struct Guarded {
    pub object: Range<usize>,
    /// The object has other code too, as an executable has. A thread that waits is then known to be in that.
    pub is_mixed: bool,
}

/// What the thread that is asked needs to know.
#[derive(Default)]
struct Question {
    guarded: Vec<Guarded>,
    /// Shoal's own code. A thread that sleeps there may be held, unless the flush of a parallel file may need it to wake.
    own: Option<Range<usize>>,
    /// The C library, the loader and the allocator, whose locks the commit needs.
    locking: Vec<Range<usize>>,
    /// OpenMP's runtime, in which a thread waits by spinning.
    pools: Vec<Range<usize>>,
    /// Its own threads must run on, since flushing a parallel file sends messages.
    fabric: Option<Range<usize>>,
    sleep: Option<Sleep>,
}

/// The system call in which a thread was seen.
#[derive(Clone, Copy)]
struct Sleep {
    number: i64,
    arguments: [u64; 6],
    stack: u64,
    address: u64,
}

static QUESTION: Mutex<Option<Question>> = Mutex::new(None);
/// The thread that is asked, until it begins to answer.
static ASKED: AtomicI32 = AtomicI32::new(0);
static ANSWER: AtomicU32 = AtomicU32::new(NONE);
/// The threads are held until it changes.
static ROUND: AtomicU32 = AtomicU32::new(0);

/// The program has opened a file by MPI for reading and writing, as parallel libraries do.
pub(super) static HAS_PARALLEL_OUTPUT: AtomicBool = AtomicBool::new(false);

const NONE: u32 = 0;
const OUTSIDE: u32 = 1;
const INSIDE: u32 = 2;

/// The threads run on when it is dropped.
pub struct Hold(());

impl Drop for Hold {
    fn drop(&mut self) {
        ROUND.fetch_add(1, SeqCst);
        let _ = futex::wake(&ROUND, futex::Flags::PRIVATE, i32::MAX as u32);
    }
}

/// Returns once every other thread of the program is held outside the `guarded` code.
pub fn hold_others(guarded: &[Guarded], patience: Duration) -> io::Result<Hold> {
    let (hold, start, mut held) = (Hold(()), Instant::now(), BTreeSet::new());
    // A thread may start another just before it is held, so the last look must find nobody new.
    for look in 0.. {
        let running = Vec::from_iter(other_threads()?.filter(|id| !held.contains(id)));
        if running.is_empty() {
            break;
        }
        if look == 0 {
            install_handler();
            let question = Question::new(guarded);
            *QUESTION.lock().expect("nothing panics under it") = Some(question);
        }
        let deadline = start + patience;
        let (outside, inside): (Vec<_>, Vec<_>) = running.into_iter().partition(|&id| ask(id, deadline));
        held.extend(outside);
        match inside.first() {
            Some(id) if Instant::now() >= deadline => {
                return Err(io::Error::other(format!(
                    "thread {id} may be inside the library that buffers it; let that thread wait during a commit"
                )));
            }
            Some(_) => thread::sleep(REST_INTERVAL),
            None => {}
        }
    }
    Ok(hold)
}

fn other_threads() -> io::Result<impl Iterator<Item = i32>> {
    let ids =
        fs::read_dir("/proc/self/task")?.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok());
    Ok(ids.filter(|&id| id != rustix::thread::gettid().as_raw_pid() && !is_library_thread(id)))
}

/// Whether the thread is outside, and will stay there.
fn ask(id: i32, deadline: Instant) -> bool {
    let sleep = Sleep::of(id);
    if let Some(question) = &mut *QUESTION.lock().expect("nothing panics under it") {
        question.sleep = sleep;
    }
    ANSWER.store(NONE, SeqCst);
    ASKED.store(id, SeqCst);
    // SAFETY: zeroes are a valid `siginfo_t`, and the signal has a handler.
    unsafe {
        let mut info: libc::siginfo_t = mem::zeroed();
        (info.si_signo, info.si_code) = (SIGNAL, libc::SI_QUEUE);
        libc::syscall(libc::SYS_rt_tgsigqueueinfo, std::process::id(), id, SIGNAL, &raw const info);
    }
    while ANSWER.load(SeqCst) == NONE {
        let pause = Duration::from_millis(1).try_into().ok();
        if futex::wait(&ANSWER, futex::Flags::PRIVATE, NONE, pause.as_ref()).is_ok() {
            continue;
        }
        let is_hopeless =
            Instant::now() >= deadline || fs::metadata(format!("/proc/self/task/{id}")).is_err();
        if is_hopeless && ASKED.compare_exchange(id, 0, SeqCst, SeqCst).is_ok() {
            return false;
        }
    }
    ANSWER.load(SeqCst) == OUTSIDE
}

/// For the handler of [`SIGNAL`]. Returns whether it was a commit that sent it.
///
/// # Safety
/// `context` must be the handler's.
pub(crate) unsafe fn answer(info: &libc::siginfo_t, context: *mut c_void) -> bool {
    if info.si_code != libc::SI_QUEUE {
        return false;
    }
    if ASKED.compare_exchange(rustix::thread::gettid().as_raw_pid(), 0, SeqCst, SeqCst).is_err() {
        return true;
    }
    let (round, errno) = (ROUND.load(SeqCst), io::Error::last_os_error().raw_os_error());
    with_room(&|| {
        let question = QUESTION.lock().expect("nothing panics under it");
        // SAFETY: the caller's promise.
        let (is_outside, is_fabrics) =
            question.as_ref().map_or((false, false), |it| unsafe { it.judge(&mut *context.cast()) });
        drop(question);
        ANSWER.store(if is_outside || is_fabrics { OUTSIDE } else { INSIDE }, SeqCst);
        let _ = futex::wake(&ANSWER, futex::Flags::PRIVATE, 1);
        while is_outside && !is_fabrics && ROUND.load(SeqCst) == round {
            let _ = futex::wait(&ROUND, futex::Flags::PRIVATE, round, None);
        }
    });
    // SAFETY: a thread's `errno` is always there.
    unsafe { *libc::__errno_location() = errno.unwrap_or(0) };
    true
}

impl Question {
    fn new(guarded: &[Guarded]) -> Self {
        let mut question = Self { guarded: guarded.into(), ..Self::default() };
        elf::for_each(Listing::Locked, None, &mut |object| {
            if object.is_named("ld-") || object.function(c"malloc").is_some() {
                question.locking.push(object.span());
            } else if object.is_named("libmpi_abi.") {
                question.own = Some(object.span());
            } else if object.is_named("libfabric.") {
                question.fabric = Some(object.span());
            } else if ["libgomp", "libomp", "libiomp"].iter().any(|name| object.is_named(name)) {
                question.pools.push(object.span());
            }
        });
        question
    }

    /// Whether the calling thread may be held, and whether it is one of libfabric's own.
    fn judge(&self, context: &mut libc::ucontext_t) -> (bool, bool) {
        /// `clone`, `start_thread`, and the routine by which C++ or OpenMP starts a thread.
        const STARTING_FRAMES: usize = 3;
        let is_in = |objects: &[Range<usize>], address| objects.iter().any(|it| it.contains(&address));
        let (mut frames, mut locking_frames, mut first) = (0, 0, 0);
        let (mut is_inside, mut is_in_fabric, mut is_in_own, mut innermost_mixed) =
            (false, false, false, None);
        // The innermost of Shoal's frames may only be those that [repeat a wait](crate::waits) of the program's.
        let (mut is_wait_ahead, mut was_in_wait) = (shoal_os::gate::is_waiting(), false);
        walk(&mut |frame| {
            if frames == 0 && !frame.is_interrupted {
                return;
            }
            if frames == 0 {
                first = frame.address;
            }
            locking_frames += usize::from(locking_frames == frames && is_in(&self.locking, frame.address));
            is_in_fabric |= is_in(self.fabric.as_slice(), frame.address);
            let is_own = is_in(self.own.as_slice(), frame.address);
            is_wait_ahead &= is_own || !was_in_wait;
            was_in_wait = is_own && is_wait_ahead;
            is_in_own |= is_own && !is_wait_ahead;
            match self.guarded.iter().find(|it| it.object.contains(&frame.address)) {
                Some(guarded) if guarded.is_mixed => _ = innermost_mixed.get_or_insert(frames),
                Some(_) => is_inside = true,
                None => {}
            }
            frames += 1;
        });
        let sleep = self.sleep.filter(|sleep| sleep.resume(context));
        let is_waiting = sleep.is_some_and(Sleep::is_for_an_event) || is_in(&self.pools, first);
        // A function that the program has called directly, and that enters the kernel, holds no lock there.
        let has_no_lock =
            locking_frames == 0 || sleep.is_some() || locking_frames == 1 && follows_a_call(first);
        is_inside |=
            !is_waiting && innermost_mixed.is_some_and(|it| it == 0 || it + STARTING_FRAMES < frames);
        is_inside |= is_in_own && (!is_waiting || HAS_PARALLEL_OUTPUT.load(SeqCst));
        (frames > 0 && has_no_lock && !is_inside, is_in_fabric && !is_inside)
    }
}

/// The instruction that enters the kernel.
const CALL: &[u8] = if cfg!(target_arch = "x86_64") { b"\x0f\x05" } else { b"\x01\x00\x00\xd4" };

fn follows_a_call(address: usize) -> bool {
    // SAFETY: it lies in the C library's code, which begins with no function.
    unsafe {
        *ptr::slice_from_raw_parts(ptr::with_exposed_provenance::<u8>(address - CALL.len()), CALL.len())
            == *CALL
    }
}

impl Sleep {
    fn of(id: i32) -> Option<Self> {
        let line = fs::read_to_string(format!("/proc/self/task/{id}/syscall")).ok()?;
        let (number, rest) = line.trim_end().split_once(" 0x")?;
        let words = Vec::from_iter(rest.split(" 0x").flat_map(|word| u64::from_str_radix(word, 16)));
        let [arguments @ .., stack, address] = <[u64; 8]>::try_from(words).ok()?;
        Some(Self { number: number.parse().ok()?, arguments, stack, address })
    }

    /// Whether the signal has cut this call short. If so, the thread will make it again. The kernel sees to that for some calls.
    fn resume(&self, context: &mut libc::ucontext_t) -> bool {
        let again = self.address - CALL.len() as u64;
        #[cfg(target_arch = "x86_64")]
        let ([address, stack, result], first_word) = {
            let places = [libc::REG_RIP, libc::REG_RSP, libc::REG_RAX].map(|it| it as usize);
            let registers = context.uc_mcontext.gregs.get_disjoint_mut(places).expect("they differ");
            (registers, self.number)
        };
        #[cfg(not(target_arch = "x86_64"))]
        let ([address, stack, result], first_word) = {
            let libc::mcontext_t { pc, sp, regs: [result, ..], .. } = &mut context.uc_mcontext;
            ([pc, sp, result], self.arguments[0])
        };
        let is_at = |word, place: u64| word == place as _;
        if is_at(*stack, self.stack) && is_at(*address, self.address) && is_at(*result, -libc::EINTR as u64) {
            (*address, *result) = (again as _, first_word);
        }
        is_at(*stack, self.stack) && is_at(*address, again)
    }

    /// A library that buffers a file may wait for a pipe that is full, or for the allocator's lock, but for nothing else.
    fn is_for_an_event(self) -> bool {
        const LOCK_WAIT: [u64; 2] = [(libc::FUTEX_WAIT | libc::FUTEX_PRIVATE_FLAG) as u64, 2];
        match self.number {
            libc::SYS_write | libc::SYS_writev => false,
            libc::SYS_futex => self.arguments[1..3] != LOCK_WAIT,
            _ => true,
        }
    }
}
