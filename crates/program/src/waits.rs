//! Hiding the [gate]'s signals from the program.
//!
//! Linux restarts most calls after a handler, but never these. So each is made again if only the gate has cut it short.

use std::ffi::CStr;
use std::sync::atomic::Ordering::Acquire;
use std::time::{Duration, Instant};
use std::{mem, ptr};

use rustix::time::Timespec;
use shoal_os::gate;

use self::Timeout::*;
use crate::interception::{Arguments, Import, imports, intercept, seen};

/// Which argument says for how long a call waits, and in what unit.
#[derive(Clone, Copy)]
enum Timeout {
    /// None does, or it names a time of day, or the call itself counts it down.
    Fixed,
    Seconds(usize),
    /// It is negative for a wait without end.
    Millis(usize),
    Micros(usize),
    /// It points to a `timespec`, or is null.
    Span(usize),
}

macro_rules! waits {
    ($($name:literal => $timeout:expr,)*) => {
        // SAFETY: each function has its timeout in that place.
        imports! { $($name => |words| unsafe { wait($name, $timeout, words) },)* }
    };
}

static WAITS: &[&Import] = waits! {
    c"__poll_chk" => Millis(2),
    c"__ppoll_chk" => Span(2),
    c"aio_suspend" => Span(2),
    c"clock_nanosleep" => Span(2),
    c"epoll_pwait" => Millis(3),
    c"epoll_pwait2" => Span(3),
    c"epoll_wait" => Millis(3),
    c"msgrcv" => Fixed,
    c"msgsnd" => Fixed,
    c"nanosleep" => Span(0),
    c"pause" => Fixed,
    c"poll" => Millis(2),
    c"ppoll" => Span(2),
    c"pselect" => Span(4),
    c"select" => Fixed,
    c"sem_clockwait" => Fixed,
    c"sem_timedwait" => Fixed,
    c"semop" => Fixed,
    c"semtimedop" => Span(3),
    c"sigsuspend" => Fixed,
    c"sigtimedwait" => Span(2),
    c"sigwaitinfo" => Fixed,
    c"sleep" => Seconds(0),
    c"thrd_sleep" => Span(0),
    c"usleep" => Micros(0),
};

/// For a process that has a gate.
pub fn outlast_the_gate() {
    intercept(WAITS, "");
}

/// A cancellation unwinds through this frame, and a handler may jump out of it, so it must have nothing to drop.
unsafe fn wait(name: &CStr, timeout: Timeout, given: &mut Arguments) -> Option<isize> {
    let is_absolute = name == c"clock_nanosleep" && given[1] as i32 & libc::TIMER_ABSTIME != 0;
    let real = WAITS.iter().find(|it| it.name == name)?.real.load(Acquire);
    let (mut words, mut start, mut span) = (*given, Instant::now(), Timespec::default());
    // SAFETY: each of the functions takes at most six words, and those are the program's. The kernel has read a time before this does.
    unsafe {
        let real: unsafe extern "C" fn(usize, usize, usize, usize, usize, usize) -> isize =
            mem::transmute(real);
        let errno = libc::__errno_location();
        let before = *errno;
        loop {
            // The remainder may be written over the request.
            let asked = match timeout {
                Span(place) if words[place] != 0 && !is_absolute && words[place] == words[place + 1] => {
                    Some(ptr::with_exposed_provenance::<Timespec>(words[place]).read())
                }
                _ => None,
            };
            *errno = before;
            let [a, b, c, d, e, f] = words;
            let (result, is_cut_short) = gate::cuts_short(|| seen(|| real(a, b, c, d, e, f)));
            if !is_cut_short || *errno != libc::EINTR && ![libc::EINTR, -1].contains(&(result as i32)) {
                return Some(result);
            }
            let spent = mem::replace(&mut start, Instant::now()).elapsed();
            let rest = |word: usize, unit: Duration| {
                (unit * word as u32).saturating_sub(spent).as_nanos().div_ceil(unit.as_nanos()) as usize
            };
            match timeout {
                Seconds(place) => words[place] = rest(words[place], Duration::from_secs(1)),
                Millis(place) if words[place] as i32 >= 0 => {
                    words[place] = rest(words[place], Duration::from_millis(1))
                }
                Micros(place) => words[place] = rest(words[place], Duration::from_micros(1)),
                Span(place) if words[place] != 0 && !is_absolute => {
                    let asked = asked
                        .unwrap_or_else(|| ptr::with_exposed_provenance::<Timespec>(words[place]).read());
                    let rest = Duration::try_from(asked).unwrap_or_default().saturating_sub(spent);
                    (&raw mut span).write(rest.try_into().unwrap_or_default());
                    words[place] = (&raw const span).expose_provenance();
                }
                _ => {}
            }
        }
    }
}
