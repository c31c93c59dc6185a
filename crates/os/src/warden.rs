//! Wardens: what the [gate](crate::gate) is to a rank, for the commands that it starts, which do not load the library.

use std::io::{self, PipeWriter};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, thread};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, Resource, Rlimit, Signal, WaitOptions, getrlimit, kill_process, setrlimit};
use rustix::time::Timespec;

use crate::gate::{self, Timer};
use crate::limits::{GATE_POLL, GATE_STACK_BYTES};
use crate::process::{children, close_all_but, exit_now, spawn_library_thread, with_signals_blocked};

/// For a command that can be begun again. It is a process that holds the command's [lifeline](crate::launch::start_on_lifeline), and
/// that the kernel kills when the lease ends or its parent dies. So the command dies too, even while all of them are paused.
///
/// Dropping it ends the warden, and so the command.
pub struct Warden(Pid);

impl Warden {
    /// `lease` must be in shared memory, and the calling thread must outlive the result.
    pub fn start(lifeline: OwnedFd, lease: &'static AtomicU64) -> io::Result<Self> {
        let parent = process::getpid();
        with_signals_blocked(|| {
            // SAFETY: the child makes only bare system calls, and never returns. Unlike `fork`, this runs no handler of the program's.
            match unsafe { libc::syscall(libc::SYS_clone, libc::SIGCHLD, 0usize, 0usize, 0usize, 0usize) } {
                0 => hold_lifeline(parent, &lifeline, lease),
                child => Pid::from_raw(child.max(0) as i32).map(Self).ok_or_else(io::Error::last_os_error),
            }
        })
    }

    /// Whether the lease has ended since the start.
    pub fn has_let_go(&self) -> bool {
        // Its descriptors close a moment before it can be waited for, but after the kernel has set this flag.
        let flags = fact(self.0, FLAGS).and_then(|it| it.parse::<i32>().ok());
        flags.is_some_and(|it| it & libc::PF_EXITING != 0)
    }
}

impl Drop for Warden {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::KILL);
        let _ = retry_on_intr(|| process::waitpid(Some(self.0), WaitOptions::empty()));
    }
}

fn hold_lifeline(parent: Pid, lifeline: &OwnedFd, lease: &AtomicU64) -> ! {
    close_all_but(lifeline);
    let _ = process::setpgid(None, None);
    let _ = process::set_parent_process_death_signal(Some(Signal::KILL));
    if let Ok(timer) = Timer::new(libc::SIGKILL, None) {
        while process::getppid() == Some(parent) {
            timer.set(lease.load(SeqCst));
            gate::sleep(GATE_POLL);
        }
    }
    exit_now(0)
}

/// The places of two facts in `/proc/PID/stat`, after the name.
const STATE: usize = 0;
const FLAGS: usize = 6;

fn fact(pid: Pid, place: usize) -> Option<String> {
    let facts = fs::read(format!("/proc/{pid}/stat")).ok()?;
    Some(String::from_utf8_lossy(&facts).rsplit_once(") ")?.1.split(' ').nth(place)?.into())
}

/// The processes that have been stopped for want of a lease.
fn stopped() -> MutexGuard<'static, Vec<Pid>> {
    static STOPPED: Mutex<Vec<Pid>> = Mutex::new(Vec::new());
    STOPPED.lock().expect("nothing panics under it")
}

/// Stops the processes that `find` gives, and any that they start meanwhile. One that somebody else has stopped is left to them.
fn stop(find: &impl Fn() -> Vec<Pid>) {
    let is_stopped = |pid| fact(pid, STATE).is_some_and(|it| it == "T");
    loop {
        let (found, mut stopped) = (find(), stopped());
        let before = stopped.len();
        for pid in found {
            if !stopped.contains(&pid) && !is_stopped(pid) && kill_process(pid, Signal::STOP).is_ok() {
                stopped.push(pid);
            }
        }
        if stopped.len() == before {
            return;
        }
    }
}

fn signal_stopped(signal: Signal) {
    stopped().drain(..).for_each(|pid| _ = kill_process(pid, signal));
}

/// For a rank that ends without a lease. Nobody else would wake what its warden has stopped.
pub fn kill_stopped() {
    signal_stopped(Signal::KILL);
}

/// Keeps the processes that `find` gives stopped while the lease has lapsed, for as long as `rest` says. That sleeps for so long.
fn watch(lease: &AtomicU64, find: &impl Fn() -> Vec<Pid>, mut rest: impl FnMut(Duration) -> bool) {
    let mut had_lapsed = false;
    loop {
        let end_ns = lease.load(SeqCst);
        let left = Duration::from_nanos(end_ns).saturating_sub(gate::now());
        let has_lapsed = left.is_zero() && !gate::has_stopped_calling();
        if end_ns == gate::EVICTED {
            kill_stopped();
        }
        match (std::mem::replace(&mut had_lapsed, has_lapsed), has_lapsed) {
            (false, true) => stop(find),
            (true, false) => signal_stopped(Signal::CONT),
            _ => {}
        }
        if !rest(left.clamp(GATE_POLL, gate::LONGEST_REST)) {
            return;
        }
    }
}

/// What a warden knows its processes by: a value of the limit on file locks, which Linux no longer enforces. Unlike a variable, a
/// group or a parent, it stays with them whatever they do to detach.
#[derive(Clone, Copy)]
pub struct Mark(u64);

impl Mark {
    /// One that has not been chosen before, not even by this process as it turned from a rank into a keeper.
    pub fn choose() -> Self {
        const PID_BITS: u32 = 22;
        Self((gate::now().as_nanos() as u64) << PID_BITS | u64::from(std::process::id()))
    }

    /// The processes that this one starts from now on inherit it. That takes the usual hard limit, which is none.
    fn put_on(self) {
        let _ = setrlimit(Resource::Locks, Rlimit { current: Some(self.0), ..getrlimit(Resource::Locks) });
    }

    /// Has the child start with it.
    pub fn give_to(self, command: &mut Command) {
        let put_on = move || {
            self.put_on();
            Ok(())
        };
        // SAFETY: between fork and exec this makes two system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(put_on) };
    }

    /// All that have it or descend from one that has, but for the `rank` itself, which has its gate.
    fn bearers(self, rank: Pid) -> Vec<Pid> {
        let has_it = |pid: &Pid| {
            let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
            // SAFETY: the call only fills in the limit, and fails for another user's process.
            unsafe { libc::prlimit(pid.as_raw_pid(), libc::RLIMIT_LOCKS, std::ptr::null(), &mut limit) };
            limit.rlim_cur == self.0
        };
        let all = fs::read_dir("/proc").into_iter().flatten().flatten();
        let all = all.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
        let (mut family, mut next) = (Vec::from_iter(all.filter(has_it)), 0);
        while let Some(member) = family.get(next) {
            let new =
                Vec::from_iter(children(&member.to_string()).into_iter().filter(|it| !family.contains(it)));
            family.extend(new);
            next += 1;
        }
        family.retain(|&pid| pid != rank);
        family
    }
}

/// For a rank that has no keeper. A thread watches over all that it has started, until the gate is [removed](gate::remove).
pub fn watch_descendants(lease: &'static AtomicU64) -> io::Result<()> {
    let mark = Mark::choose();
    mark.put_on();
    let (ready, until_ready) = std::sync::mpsc::channel::<()>();
    let body = move || {
        gate::exempt_this_thread();
        drop(ready);
        let rest = |time| {
            thread::sleep(time);
            !gate::is_removed()
        };
        watch(lease, &|| mark.bearers(process::getpid()), rest);
        signal_stopped(Signal::CONT);
    };
    spawn_library_thread("shoal-warden", GATE_STACK_BYTES, body)?;
    // A thread that starts once the program has used up its memory aborts the process.
    let _ = until_ready.recv_timeout(crate::limits::GATE_START_TIME);
    Ok(())
}

/// For a keeper. A process watches over all that its model starts, and kills them once the result is closed, as it is when the keeper
/// dies. Each model is to be given the `mark`.
///
/// `model` has the model's number, and 0 while there is nothing to watch over. Both words must be in shared memory.
pub fn watch_models(
    lease: &'static AtomicU64,
    model: &'static AtomicU64,
    mark: Mark,
) -> io::Result<PipeWriter> {
    let (hangup, line) = io::pipe()?;
    let find = || Pid::from_raw(model.load(SeqCst) as i32).map_or(Vec::new(), |model| mark.bearers(model));
    let rest = |time: Duration| {
        let time = Timespec::try_from(time).ok();
        poll(&mut [PollFd::new(&hangup, PollFlags::IN)], time.as_ref()).unwrap_or(0) == 0
    };
    // SAFETY: the C library makes its allocator safe to use after `fork`, and the children use nothing else that has a lock.
    // The second is an orphan, so that the model stays its keeper's only child.
    let child = with_signals_blocked(|| unsafe {
        let child = libc::fork();
        if child == 0 {
            if libc::fork() == 0 {
                close_all_but(&hangup);
                let _ = process::setpgid(None, None);
                let _ = rustix::thread::set_name(c"shoal-warden");
                watch(lease, &find, rest);
                stop(&find);
                find().into_iter().for_each(|pid| _ = kill_process(pid, Signal::KILL));
                kill_stopped();
            }
            exit_now(0)
        }
        Pid::from_raw(child.max(0)).ok_or_else(io::Error::last_os_error)
    })?;
    let _ = retry_on_intr(|| process::waitpid(Some(child), WaitOptions::empty()));
    Ok(line)
}
