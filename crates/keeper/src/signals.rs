//! Passing signals on to the model, and knowing whether it has been asked to end.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;
use std::{fs, io};

use rustix::process::{Pid, Signal, getpid, kill_process};
use shoal::link::page::{Word, word};
use shoal_program::relay::Relay;

use crate::limits::OBEDIENCE;

/// These signal a rank's whole process group, or all that it has started. So does a terminal.
const LAUNCHERS: [&str; 5] = ["shoal", "slurmstepd", "hydra_pmi_proxy", "prterun", "prted"];

fn request() -> MutexGuard<'static, Option<(Signal, Instant)>> {
    static REQUEST: Mutex<Option<(Signal, Instant)>> = Mutex::new(None);
    REQUEST.lock().expect("a panic ends the process")
}

/// The request to end that the model may still be acting on, and until when.
pub fn open_request() -> Option<(Signal, Instant)> {
    request().filter(|&(_, end)| Instant::now() < end)
}

/// Whether SIGINT or SIGTERM is such a request. Programs give the others meanings of their own.
pub fn is_ordered_to_end() -> bool {
    open_request().is_some_and(|(signal, _)| [Signal::INT, Signal::TERM].contains(&signal))
}

pub struct Signals {
    pub relay: Relay,
    /// Those that the model is to get once it has set itself up, since no model has had them or acted on them.
    owed: Vec<Signal>,
}

impl Signals {
    pub fn catch() -> io::Result<Self> {
        Ok(Self { relay: Relay::start()?, owed: Vec::new() })
    }

    /// Takes the signals that have come. Returns whether one is a request to end.
    pub fn pass_on(&mut self, model: Option<Pid>) -> bool {
        let mut is_asked = false;
        while let Some((signal, sender)) = self.relay.take() {
            if signal == Signal::CHILD || sender == Some(getpid()) {
                continue;
            }
            if self.relay.is_request_to_end(signal) {
                word(Word::IsAskedToEnd).store(1, Relaxed);
                *request() = Some((signal, Instant::now() + OBEDIENCE));
                is_asked = true;
            }
            let name = sender.and_then(|pid| fs::read_to_string(format!("/proc/{pid}/comm")).ok());
            let name = name.as_deref().unwrap_or_default().trim();
            match model {
                Some(_) if sender.is_none() || sender == model || LAUNCHERS.contains(&name) => {}
                Some(model) => drop(kill_process(model, signal)),
                // Hydra sends this at each crash.
                None if signal == Signal::USR1 && name == "hydra_pmi_proxy" => {}
                None => self.owe(signal),
            }
        }
        is_asked
    }

    fn owe(&mut self, signal: Signal) {
        if !self.owed.contains(&signal) {
            self.owed.push(signal);
        }
    }

    /// For when a model is killed. If it had noted a request for its next step, that is lost with it.
    pub fn renew_request(&mut self) {
        if let Some((signal, _)) = open_request().filter(|_| is_ordered_to_end()) {
            self.owe(signal);
        }
    }

    pub fn pay(&mut self, model: Pid) {
        for signal in self.owed.drain(..) {
            let _ = kill_process(model, signal);
        }
    }
}

impl AsFd for Signals {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.relay.as_fd()
    }
}
