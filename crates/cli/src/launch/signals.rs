//! The signals that the supervisor passes on.

use std::sync::mpsc::Sender;
use std::{io, process, thread};

use rustix::process::Signal;
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGTSTP, SIGUSR1, SIGUSR2};
use signal_hook::iterator::Signals;

use super::limits::SIGNAL_DEADLINE;
use super::supervisor::Event;
use super::wire::Ending;

pub fn asks_to_end(signal: i32) -> bool {
    [SIGHUP, SIGINT, SIGQUIT, SIGTERM].contains(&signal)
}

/// Turns signals into events from now on.
pub fn relay(events: Sender<Event>) -> io::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGQUIT, SIGTERM, SIGTSTP, SIGUSR1, SIGUSR2])?;
    if !shoal_os::launch::is_ignored(Signal::HUP) {
        signals.add_signal(SIGHUP)?;
    }
    thread::Builder::new().spawn(move || {
        for signal in signals.forever() {
            let _ = events.send(Event::Signal(signal));
            if asks_to_end(signal) {
                let _ = thread::Builder::new().spawn(move || exit_at_deadline(signal));
            }
        }
    })?;
    Ok(())
}

/// The supervisor can be stuck behind output that nobody reads. The keepers clean up without it.
fn exit_at_deadline(signal: i32) {
    thread::sleep(SIGNAL_DEADLINE);
    process::exit(Ending::Killed(signal).status().into());
}
