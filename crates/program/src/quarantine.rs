//! Keeping the stores of a process out of memory that it shares, even if it is paused just before one.
//!
//! Another process sends a signal to each of its threads. A thread runs the handler before any more of the program, and
//! the handler maps private memory over the shared. So the process still finds its data there, and nobody sees its stores.
//! The same is done to its [offspring](crate::offspring), which has inherited the memory and the handler.

use std::ffi::{CStr, c_int, c_void};
use std::fmt::Display;
use std::io::Write;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::{fs, mem, process, ptr};

use rustix::fs::{Mode, OFlags, Stat, fstat, open, stat};
use rustix::io::Errno;
use rustix::mm::{self, MapFlags, MprotectFlags, MremapFlags, ProtFlags};
use rustix::process::{Pid, getppid};
use shoal_os::{Region, Sibling, with_hard_limit};

use crate::fork_safe_list::ForkSafeList;
use crate::guest_book::GuestBook;
use crate::offspring::Offspring;

/// glibc keeps this signal for `setuid`, lets no program block it or wait for it, and ignores it from other processes.
pub(crate) const SIGNAL: c_int = 33;

type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

/// The kernel's `sigaction`. glibc's wrapper refuses [`SIGNAL`].
#[repr(C)]
#[derive(Default)]
pub(crate) struct Action {
    pub handler: usize,
    pub flags: u64,
    restorer: usize,
    pub mask: u64,
}

/// Set as the handlers are installed.
static ANCESTOR: OnceLock<Option<Ancestor>> = OnceLock::new();
static GLIBCS_HANDLER: AtomicUsize = AtomicUsize::new(0);
static MAPPINGS: ForkSafeList<Shared> = ForkSafeList::new();

/// The rank whose [`Offspring`] a forked process joins.
struct Ancestor {
    pid: u32,
    file: KnownFile,
    local: usize,
    guests: GuestBook,
}

impl Ancestor {
    /// Lists a process that has just been forked. Returns whether the list is still open, or `None` if that cannot be done.
    fn enrol(&self) -> Option<bool> {
        // The parent has no pid if this process is in a new namespace, where its own means nothing to the others.
        getppid()?;
        let (local, guests) = (self.local, self.guests.clone());
        let in_file =
            self.open_file().and_then(|file| Offspring { file: file.as_fd(), local, guests }.enrol());
        in_file.or_else(|| with_hard_limit(|| self.guests.sign()))
    }

    /// Opens the list's file anew, in a process that has just been forked. If that has no descriptor of it, the rank's serves.
    fn open_file(&self) -> Option<OwnedFd> {
        with_hard_limit(|| {
            match self.file.reopen("self") {
                Ok(own) => return Some(own),
                // SAFETY: `reopen` has found that the descriptor is the library's, which checks it before each use in a child.
                Err(Errno::MFILE) => unsafe { rustix::io::close(self.file.number) },
                Err(_) => {}
            }
            self.file.reopen(self.pid).ok()
        })
    }
}

struct Shared {
    memory: Region,
    /// With the memory's offset in it.
    file: Option<(KnownFile, u64)>,
    is_private: bool,
}

/// A descriptor that the program may close or replace.
#[derive(Clone, Copy, PartialEq)]
struct KnownFile {
    number: RawFd,
    device: u64,
    inode: u64,
}

impl KnownFile {
    fn new(file: BorrowedFd) -> Option<Self> {
        let about = fstat(file).ok()?;
        Some(Self { number: file.as_raw_fd(), device: about.st_dev, inode: about.st_ino })
    }

    fn if_unchanged(&self) -> Option<BorrowedFd<'_>> {
        // SAFETY: a number that has been closed fails the check.
        Some(unsafe { BorrowedFd::borrow_raw(self.number) }).filter(|&file| Self::new(file) == Some(*self))
    }

    /// Opens the file by the descriptor that `process` has, and never another file. It does not allocate.
    fn reopen(&self, process: impl Display) -> Result<OwnedFd, Errno> {
        let mut path = [0; 40];
        write!(&mut path[..], "/proc/{process}/fd/{}", self.number).map_err(|_| Errno::NAMETOOLONG)?;
        let path = CStr::from_bytes_until_nul(&path).map_err(|_| Errno::NAMETOOLONG)?;
        let check = |about: Stat| {
            ((about.st_dev, about.st_ino) == (self.device, self.inode)).then_some(()).ok_or(Errno::BADF)
        };
        check(stat(path)?)?;
        let own = open(path, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
        check(fstat(&own)?).map(|()| own)
    }
}

/// Takes the mapping at this address off the list when it is dropped.
struct Listing(usize);

/// Makes whole pages of shared memory private once this process is [put in quarantine](impose). They may lie in a `file`,
/// at an offset.
pub fn cover(memory: Region, file: Option<(BorrowedFd, u64)>, offspring: Offspring) -> Region {
    ANCESTOR.get_or_init(|| {
        install_handler();
        // SAFETY: the function is written to run in any child.
        unsafe { libc::pthread_atfork(None, None, Some(after_fork_in_child)) };
        let Offspring { file, local, guests } = offspring;
        Some(Ancestor { pid: process::id(), file: KnownFile::new(file)?, local, guests })
    });
    let file = file.and_then(|(file, offset)| Some((KnownFile::new(file)?, offset)));
    MAPPINGS.push(Shared { memory: memory.clone(), file, is_private: false });
    let listing = Listing(memory.address());
    memory.guarded(listing)
}

/// Neither `sibling` nor its `offspring` goes on storing in the memory that it has [covered](cover). The pid of one that
/// `has_ended` could be another's. Nothing is done unless this process has such memory too.
pub fn impose(sibling: Sibling, has_ended: bool, offspring: Option<Offspring>) {
    if MAPPINGS.is_empty() {
        return;
    }
    if !has_ended {
        signal_threads(sibling.pid());
    }
    for pid in offspring.map(Offspring::close).unwrap_or_default() {
        signal_threads(pid);
    }
}

fn signal_threads(pid: Pid) {
    let pid = pid.as_raw_pid();
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let threads = threads.filter_map(|entry| entry.file_name().to_str()?.parse::<c_int>().ok());
    // The main thread needs no list, for which there may be no descriptor left.
    for thread in threads.filter(|&thread| thread != pid).chain([pid]) {
        // SAFETY: it takes no pointer.
        unsafe { libc::syscall(libc::SYS_tgkill, pid, thread, SIGNAL) };
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        MAPPINGS.remove(|it| it.memory.address() == self.0);
    }
}

extern "C" fn after_fork_in_child() {
    // SAFETY: `fork` calls this.
    unsafe { MAPPINGS.unlock_in_child() };
    if MAPPINGS.is_empty() {
        return;
    }
    match ANCESTOR.get().and_then(Option::as_ref).and_then(Ancestor::enrol) {
        Some(true) => {}
        Some(false) => apply(Shared::make_private),
        // Nobody could stop this process later, and a private copy would lose its stores without a word.
        None => apply(Shared::forbid_stores),
    }
}

/// Ends the process unless the `restraint` works for all its mappings.
fn apply(restraint: fn(&mut Shared) -> bool) {
    if !MAPPINGS.all(restraint) {
        // SAFETY: it takes no pointer.
        unsafe { libc::raise(libc::SIGKILL) };
    }
}

/// glibc has set its own handler by now, since the process has threads. That leaves the way back from a handler in the action.
pub(crate) fn install_handler() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    ONCE.call_once(install);
}

fn install() {
    let mut action = Action::default();
    // SAFETY: the action has the kernel's layout, and the handlers are written to run at any point of the program.
    unsafe {
        libc::syscall(libc::SYS_rt_sigaction, SIGNAL, 0usize, &raw mut action, size_of::<u64>());
        if action.handler > libc::SIG_IGN {
            GLIBCS_HANDLER.store(mem::replace(&mut action.handler, on_signal as Handler as usize), SeqCst);
            libc::syscall(libc::SYS_rt_sigaction, SIGNAL, &raw const action, 0usize, size_of::<u64>());
        }
    }
}

extern "C" fn on_signal(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    shoal_os::gate::allow_system_calls();
    // SAFETY: the kernel has filled `info` in, and glibc's handler has this type. So has the gate's, which may be in front of that.
    unsafe {
        if obey(&*info) || !crate::files::hold::answer(&*info, context) {
            mem::transmute::<usize, Handler>(GLIBCS_HANDLER.load(SeqCst))(signal, info, context);
        }
    }
}

/// For any handler of [`SIGNAL`]: goes into quarantine if another process has sent it. Returns whether one has.
pub(crate) fn obey(info: &libc::siginfo_t) -> bool {
    // SAFETY: a signal from `tgkill` names its sender, unlike one from a timer. A thread's `errno` is always there.
    unsafe {
        if info.si_code != libc::SI_TKILL || info.si_pid().cast_unsigned() == process::id() {
            return false;
        }
        let errno = *libc::__errno_location();
        apply(Shared::make_private);
        *libc::__errno_location() = errno;
    }
    true
}

impl Shared {
    const PROTECTION: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

    fn make_private(&mut self) -> bool {
        self.is_private = self.is_private || self.map_file().or_else(|| self.map_copy()).is_some();
        self.is_private
    }

    fn forbid_stores(&mut self) -> bool {
        // SAFETY: the library stores nothing there in a child.
        let outcome = unsafe { mm::mprotect(self.start(), self.memory.len(), MprotectFlags::READ) };
        // Memory that was marked with `MADV_DONTFORK` is not there at all.
        matches!(outcome, Ok(()) | Err(Errno::NOMEM))
    }

    fn start(&self) -> *mut c_void {
        self.memory.target(0, self.memory.len()).cast()
    }

    /// This copies only the pages that are written. But the program may have closed the descriptor.
    fn map_file(&self) -> Option<()> {
        let (file, offset) = self.file?;
        let (file, flags) = (file.if_unchanged()?, MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE);
        // SAFETY: the new mapping has the contents of the old one.
        unsafe {
            mm::mmap(self.start(), self.memory.len(), Self::PROTECTION, flags, file, offset).ok().map(drop)
        }
    }

    fn map_copy(&self) -> Option<()> {
        let bytes = self.memory.len();
        // SAFETY: the kernel chooses where the copy lies at first. It has the contents of the mapping that it replaces.
        unsafe {
            let copy =
                mm::mmap_anonymous(ptr::null_mut(), bytes, Self::PROTECTION, MapFlags::PRIVATE).ok()?;
            self.memory.read(0, std::slice::from_raw_parts_mut(copy.cast(), bytes));
            mm::mremap_fixed(copy, bytes, bytes, MremapFlags::MAYMOVE, self.start()).ok().map(drop)
        }
    }
}
