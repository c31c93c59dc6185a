//! The signals that the supervisor passes on.
//!
//! A batch system sends its signals to every process of a job. So the supervisor catches all that a user can
//! mean for the ranks, and guards and proxies have them blocked from birth.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::Sender;
use std::sync::{Arc, LazyLock};

use rustix::process::Signal;
use shoal_os::launch::{is_ignored, real_time_signals, unblock};
use shoal_os::process::thread_with_stack;
use signal_hook::consts::{
    SIGALRM, SIGCONT, SIGHUP, SIGINT, SIGQUIT, SIGSTOP, SIGTERM, SIGTSTP, SIGURG, SIGUSR1, SIGUSR2, SIGXCPU,
};
use signal_hook::iterator::Signals;

use super::limits::STACK_BYTES;

const REQUESTS_TO_END: [i32; 5] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGXCPU];

pub fn asks_to_end(signal: i32) -> bool {
    REQUESTS_TO_END.contains(&signal)
}

const OTHERS: [i32; 4] = [SIGALRM, SIGURG, SIGUSR1, SIGUSR2];

/// Those that ranks get as they are. SIGTSTP is caught too, and becomes SIGSTOP.
pub fn relayed() -> impl Iterator<Item = i32> {
    REQUESTS_TO_END.into_iter().chain(OTHERS).chain(real_time_signals())
}

pub fn is_relayed(signal: i32) -> bool {
    relayed().any(|it| it == signal)
}

static HAS_NO_JOB: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(AtomicBool::new(true)));

/// Lets Ctrl-C and SIGTERM end a launcher that has no job yet. Linux drops them for the first process of a container.
pub fn obey_until_relayed() -> io::Result<()> {
    if rustix::process::getpid().is_init() {
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, HAS_NO_JOB.clone())?;
        }
    }
    Ok(())
}

/// Which of SIGTSTP and SIGCONT came last.
static LAST_JOB_CONTROL: LazyLock<Arc<AtomicUsize>> = LazyLock::new(Arc::default);

/// Obeys a SIGTSTP, and returns when the launcher is continued. A batch system follows that signal with SIGSTOP, so
/// the SIGCONT may have come already.
pub fn stay_suspended() {
    if LAST_JOB_CONTROL.load(SeqCst) == SIGTSTP as usize {
        let _ = signal_hook::low_level::raise(SIGSTOP);
    }
}

/// Turns signals into events from now on.
pub fn relay<Event: Send + 'static>(events: Sender<Event>, event: fn(i32) -> Event) -> io::Result<()> {
    let mut relayed: Vec<_> = REQUESTS_TO_END.into_iter().chain(OTHERS).chain([SIGTSTP]).collect();
    relayed.retain(|&signal| signal != SIGHUP || !is_ignored(Signal::HUP));
    for signal in [SIGTSTP, SIGCONT] {
        signal_hook::flag::register_usize(signal, LAST_JOB_CONTROL.clone(), signal as usize)?;
    }
    let mut signals = Signals::new(&relayed)?;
    relayed.push(SIGCONT);
    // An emulator or a debugger may keep some of these for itself.
    relayed.extend(real_time_signals().filter(|&signal| signals.add_signal(signal).is_ok()));
    HAS_NO_JOB.store(false, SeqCst);
    unblock(&relayed);
    thread_with_stack(STACK_BYTES).spawn(move || {
        for signal in signals.forever() {
            let _ = events.send(event(signal));
        }
    })?;
    Ok(())
}
