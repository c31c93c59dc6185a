//! System calls on processes and threads that have no safe wrapper elsewhere.

use std::cell::Cell;
use std::mem::{self, MaybeUninit};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fs, io, iter};

use crate::limits::EXTENDED_WRITER_TIMEOUT;

static THREAD_IDS: ThreadIds = ThreadIds::new();
static IS_WRITER_TIMEOUT_EXTENDED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_PROGRAM_THREAD: Cell<bool> = const { Cell::new(true) };
}

/// The kernel's numbers for the library's own threads, with 0 for a free place. Each open file can have threads, so the list
/// grows. It never shrinks, and so a signal handler may read it.
struct ThreadIds {
    places: [AtomicI32; 64],
    more: OnceLock<Box<ThreadIds>>,
}

impl ThreadIds {
    const fn new() -> Self {
        Self { places: [const { AtomicI32::new(0) }; 64], more: OnceLock::new() }
    }

    fn iter(&self) -> impl Iterator<Item = &AtomicI32> {
        iter::successors(Some(self), |it| it.more.get().map(Box::as_ref)).flat_map(|it| &it.places)
    }

    fn add(&self, id: i32) {
        if !self.places.iter().any(|place| place.compare_exchange(0, id, Relaxed, Relaxed).is_ok()) {
            self.more.get_or_init(|| Box::new(Self::new())).add(id);
        }
    }
}

/// A range of addresses, laid out as the kernel's `iovec`.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Span {
    pub address: usize,
    pub bytes: usize,
}

impl Span {
    pub fn end(self) -> usize {
        self.address.wrapping_add(self.bytes)
    }

    /// What is left of `spans` after their first `bytes`.
    pub fn rest(spans: &[Self], mut bytes: usize) -> Vec<Self> {
        let shorten = |span: &Self| {
            let cut_bytes = bytes.min(span.bytes);
            bytes -= cut_bytes;
            Self { address: span.address.wrapping_add(cut_bytes), bytes: span.bytes - cut_bytes }
        };
        spans.iter().map(shorten).filter(|span| span.bytes > 0).collect()
    }
}

/// Lets this thread later allocate up to `bytes`, in small pieces, without changing the process's mappings. That would
/// have to wait for any `MAP_POPULATE` or `mlock` of another thread, however many seconds it takes.
///
/// glibc opens a thread's heap bit by bit, and when it shrinks gives back the pages but leaves it open.
pub fn reserve_heap(bytes: usize) {
    /// Anything larger gets a mapping of its own.
    const PIECE_BYTES: usize = 120 << 10;
    let pieces: Vec<_> = (0..bytes / PIECE_BYTES).map(|_| Vec::<u8>::with_capacity(PIECE_BYTES)).collect();
    let (Some(first), Some(last)) = (pieces.first(), pieces.last()) else { return };
    let page = first.as_ptr().map_addr(|address| address - address % rustix::param::page_size());
    // Open memory could otherwise become huge pages, each far more than the thread is likely to use.
    if let Some(span) = last.as_ptr().addr().checked_sub(page.addr()).filter(|&span| span < 2 * bytes) {
        // SAFETY: this advice does not change the contents.
        let _ =
            unsafe { rustix::mm::madvise(page.cast_mut().cast(), span, rustix::mm::Advice::LinuxNoHugepage) };
    }
    drop(std::hint::black_box(pieces));
}

/// Gives the system back the allocator's free pages. glibc otherwise keeps them, for the thread that had them.
pub fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it touches no memory that is in use.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// What glibc takes out of every thread's stack, most of it for the program's thread-local data. Other C libraries add that.
fn stack_overhead_bytes() -> usize {
    // Not a `OnceLock`: a constructor would wait at it, with the loader's lock, for a thread that needs that lock.
    static KNOWN: AtomicUsize = AtomicUsize::new(usize::MAX);
    if KNOWN.load(Relaxed) == usize::MAX {
        type LeastStack = unsafe extern "C" fn(*const libc::pthread_attr_t) -> usize;
        type DataLayout = unsafe extern "C" fn(*mut usize, *mut usize);
        let (mut attributes, mut data_bytes, mut alignment) = (MaybeUninit::uninit(), 0, 0);
        // SAFETY: the names end in a zero, and the functions have those types. Default attributes hold nothing to free.
        let least_bytes = unsafe {
            let address = libc::dlsym(libc::RTLD_DEFAULT, c"_dl_get_tls_static_info".as_ptr());
            if let Some(data_layout) = mem::transmute::<*mut libc::c_void, Option<DataLayout>>(address) {
                data_layout(&raw mut data_bytes, &raw mut alignment);
            }
            libc::pthread_attr_init(attributes.as_mut_ptr());
            let address = libc::dlsym(libc::RTLD_DEFAULT, c"__pthread_get_minstack".as_ptr());
            mem::transmute::<*mut libc::c_void, Option<LeastStack>>(address)
                .map_or(0, |least_stack| least_stack(attributes.as_ptr()))
        };
        // glibc rounds the stack's size down to the data's alignment, then the data's size up, and its address down.
        KNOWN.store(least_bytes + 3 * alignment, Relaxed);
    }
    KNOWN.load(Relaxed)
}

/// For a thread that has `stack_bytes` for its calls, however much thread-local data there is.
pub fn thread_with_stack(stack_bytes: usize) -> thread::Builder {
    thread::Builder::new().stack_size(stack_bytes + stack_overhead_bytes())
}

/// Starts one of the library's own threads, with `stack_bytes` for its calls. It never runs a signal handler.
pub fn spawn_library_thread(
    name: &str,
    stack_bytes: usize,
    body: impl FnOnce() + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    let counted = move || {
        THREAD_IDS.add(rustix::thread::gettid().as_raw_nonzero().get());
        IS_PROGRAM_THREAD.set(false);
        body();
        disown_this_thread();
    };
    let builder = thread_with_stack(stack_bytes).name(name.into());
    with_signals_blocked(|| builder.spawn(counted)).map_err(explain_no_thread)
}

/// Whether the calling thread is the program's, and so may run the program's functions.
pub fn is_program_thread() -> bool {
    IS_PROGRAM_THREAD.get()
}

/// From now on the calling thread counts as the program's.
pub fn disown_this_thread() {
    IS_PROGRAM_THREAD.set(true);
    let id = rustix::thread::gettid().as_raw_nonzero().get();
    if let Some(place) = THREAD_IDS.iter().find(|place| place.load(Relaxed) == id) {
        place.store(0, Relaxed);
    }
}

/// The ids of the library's own threads.
pub fn library_threads() -> Vec<i32> {
    THREAD_IDS.iter().map(|place| place.load(Relaxed)).filter(|&id| id != 0).collect()
}

/// Adds the remedy to the error of starting a thread.
pub fn explain_no_thread(error: io::Error) -> io::Error {
    let remedy = match error.kind() {
        io::ErrorKind::InvalidInput => "after `unshare --pid` no thread can start, so add --fork",
        _ => "raise the limit on processes or on memory: `ulimit -u`, `ulimit -v` or `ulimit -d`",
    };
    io::Error::new(error.kind(), format!("cannot start a thread ({error}); {remedy}"))
}

/// How many threads the program has, without the library's own. One that is starting or ending may count.
pub fn program_threads() -> io::Result<usize> {
    let own = THREAD_IDS.iter().filter(|place| place.load(Relaxed) != 0).count();
    Ok(fs::read_dir("/proc/self/task")?.count().saturating_sub(own))
}

/// Whether the thread with this id is the library's own.
pub fn is_library_thread(id: i32) -> bool {
    THREAD_IDS.iter().any(|place| place.load(Relaxed) == id)
}

/// Runs `body` with every signal blocked. A thread that it spawns is born so, and never runs a handler.
pub fn with_signals_blocked<T>(body: impl FnOnce() -> T) -> T {
    let (mut all, mut before) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: `sigfillset` initialises `all`, and `pthread_sigmask` initialises `before`.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, all.as_ptr(), before.as_mut_ptr());
    }
    let result = body();
    // glibc's call would unblock the signal of the gate, for a thread that is exempt from it.
    // SAFETY: `before` was initialised above, and the kernel's set is its first word.
    unsafe {
        libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, before.as_ptr(), 0usize, size_of::<u64>())
    };
    result
}

/// How often this thread has lost its core to another while it could have run on, by a yield or otherwise.
pub fn preemptions() -> u64 {
    let mut usage = MaybeUninit::<libc::rusage>::zeroed();
    // SAFETY: the pointer is valid, and zeroes are a valid `rusage` should the call fail.
    unsafe {
        libc::getrusage(libc::RUSAGE_THREAD, usage.as_mut_ptr());
        usage.assume_init().ru_nivcsw as u64
    }
}

/// How many cores the machine has running, whichever of them this process may use.
pub fn online_cores() -> usize {
    // SAFETY: it has no preconditions.
    unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.try_into().unwrap_or(1)
}

/// Asks for this thread to be run in short slices, which lets it preempt others as soon as it wakes. That needs
/// no privilege and gives it no larger share. Kernels before 6.12 ignore it.
pub fn request_time_slice(slice: Duration) {
    change_scheduling(|attributes| attributes.sched_runtime = slice.as_nanos() as u64);
}

/// Has this thread wait for the end of another's time slice when it wakes. Its share of the core stays the same, and so does
/// an unusual policy that it has inherited.
pub fn renounce_preempting() {
    change_scheduling(|attributes| {
        if attributes.sched_policy == libc::SCHED_OTHER as u32 {
            attributes.sched_policy = libc::SCHED_BATCH as u32;
        }
    });
}

fn change_scheduling(change: impl FnOnce(&mut libc::sched_attr)) {
    const BYTES: usize = size_of::<libc::sched_attr>();
    // SAFETY: zeroes are a valid `sched_attr`, and both calls are given its true size.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, BYTES, 0) == 0 {
            change(&mut attributes);
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

/// Lets a process that is ending wait longer for a thread that is writing, since no other rank waits for the news of its end.
pub fn extend_writer_timeout() {
    IS_WRITER_TIMEOUT_EXTENDED.store(true, Relaxed);
}

/// How long a thread may take to finish its output: `usual`, unless that has been [extended](extend_writer_timeout).
pub fn writer_timeout(usual: Duration) -> Duration {
    if IS_WRITER_TIMEOUT_EXTENDED.load(Relaxed) { EXTENDED_WRITER_TIMEOUT } else { usual }
}

/// Ends the process without running exit handlers, which might call back into the library.
pub fn exit_now(code: i32) -> ! {
    loop {
        // SAFETY: it has no preconditions. It is bare because the library stands in for `_exit`.
        unsafe { libc::syscall(libc::SYS_exit_group, code) };
    }
}

/// This process and its ancestors, nearest first, by their names in `/proc`.
pub fn lineage() -> impl Iterator<Item = String> {
    std::iter::successors(Some("self".to_owned()), |process| {
        let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
        status.lines().find_map(|line| Some(line.strip_prefix("PPid:")?.trim().to_owned()))
    })
}

/// The children of all threads of a process, which is named as in `/proc`. Not every kernel lists them.
pub fn children(process: &str) -> Vec<rustix::process::Pid> {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let lists: String =
        threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    lists.split_whitespace().filter_map(|pid| rustix::process::Pid::from_raw(pid.parse().ok()?)).collect()
}

/// When a process began, which is named as in `/proc`.
pub fn start_time(process: &str) -> Option<std::time::SystemTime> {
    /// Counted from the state, which follows the name.
    const FIELD: usize = 19;
    let facts = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    let ticks: u64 = facts.rsplit_once(") ")?.1.split(' ').nth(FIELD)?.parse().ok()?;
    let after_boot = Duration::from_secs(ticks) / rustix::param::clock_ticks_per_second() as u32;
    let uptime = Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::Boottime)).ok()?;
    Some(std::time::SystemTime::now() - uptime.saturating_sub(after_boot))
}

/// The name of a process, which is named as in `/proc`. A node may hide root's processes, but the parent of Slurm's task is its daemon.
pub fn name(process: &str) -> String {
    let is_slurms = || {
        let Ok(task) = std::env::var("SLURM_TASK_PID") else { return false };
        let own = lineage().map(|it| if it == "self" { std::process::id().to_string() } else { it });
        own.skip_while(|it| *it != task).nth(1).is_some_and(|daemon| daemon == process)
    };
    match fs::read_to_string(format!("/proc/{process}/comm")) {
        Ok(name) => name.trim().into(),
        Err(_) if is_slurms() => "slurmstepd".into(),
        Err(_) => String::new(),
    }
}

/// For a child that has been cloned to stand by, and must keep none of its parent's pipes open. It allocates nothing.
pub(crate) fn close_all_but(kept: &impl std::os::fd::AsRawFd) {
    let kept = kept.as_raw_fd();
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(0) as i32;
    for range in [0..kept, kept + 1..i32::MAX].into_iter().filter(|it| !it.is_empty()) {
        // SAFETY: the caller uses no other descriptor. Linux has the first call since 5.9.
        unsafe {
            if libc::syscall(libc::SYS_close_range, range.start, range.end - 1, 0) != 0 {
                (range.start..range.end.min(limit)).for_each(|it| _ = libc::syscall(libc::SYS_close, it));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use super::*;

    #[test]
    fn any_number_of_threads_are_known_to_be_the_librarys() {
        const THREADS: usize = 200;
        let all_run = Arc::new(Barrier::new(THREADS));
        let start = |_| {
            let all_run = all_run.clone();
            let check = move || {
                all_run.wait();
                let is_known = is_library_thread(rustix::thread::gettid().as_raw_pid());
                all_run.wait();
                assert!(is_known);
            };
            spawn_library_thread("test", 64 << 10, check).unwrap()
        };
        for thread in Vec::from_iter((0..THREADS).map(start)) {
            thread.join().unwrap();
        }
    }
}
