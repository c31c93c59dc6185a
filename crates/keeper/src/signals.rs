//! Passing signals on to the model, and knowing whether it has been asked to end.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use rustix::process::{Pid, Signal, getpid, kill_process};
use shoal::link::page::{Word, word};
use shoal_os::launch::real_time_signals;
use shoal_os::process::name;
use shoal_os::sentinel::Sentinel;
use shoal_program::relay::{LAST_CALL, Relay};

use crate::limits::OBEDIENCE;

/// These signal a rank's whole process group, or all that it has started. So does a terminal. Slurm may signal only its task.
const LAUNCHERS: [&str; 5] = ["shoal", "slurmstepd", "hydra_pmi_proxy", "prterun", "prted"];

const ORDERS_TO_END: [Signal; 2] = [Signal::INT, Signal::TERM];

static IS_ORDER_UNDELIVERED: AtomicBool = AtomicBool::new(false);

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
    open_request().is_some_and(|(signal, _)| ORDERS_TO_END.contains(&signal))
}

/// Whether such an order has found no model, and none has started since.
pub fn is_order_undelivered() -> bool {
    IS_ORDER_UNDELIVERED.load(Relaxed)
}

/// Whether it is for the program to say what `signal` means.
fn is_programs_own(signal: Signal) -> bool {
    [Signal::USR1, Signal::USR2, Signal::ALARM, Signal::URG].contains(&signal)
        || real_time_signals().contains(&signal.as_raw())
}

pub struct Signals {
    pub relay: Relay,
    /// Those that the model is to get once it has set itself up, since no model has had them or acted on them.
    owed: Vec<Signal>,
    /// If the keeper is itself a task of Slurm's.
    sentinel: Option<Sentinel>,
    /// Whether one has come that may have warned the model of its end, as that of `sbatch --signal` does.
    pub has_had_warning: bool,
    pub has_had_last_call: bool,
}

impl Signals {
    pub fn catch() -> io::Result<Self> {
        let (sentinel, relay) = (Sentinel::of_task()?, Relay::start()?);
        Ok(Self { relay, owed: Vec::new(), sentinel, has_had_warning: false, has_had_last_call: false })
    }

    /// For when the model has ended. A signal may have gone to it alone, as by `killall`.
    pub fn has_model_had_warning(&self) -> bool {
        let sender = word(Word::Signaller).load(Relaxed);
        // What a launcher sends has reached the keeper too.
        self.has_had_warning || sender != 0 && !LAUNCHERS.contains(&&*name(&sender.to_string()))
    }

    /// Takes the signals that have come. Returns whether one is a request to end.
    pub fn pass_on(&mut self, model: Option<Pid>) -> bool {
        let mut is_asked = false;
        while let Some((signal, sender)) = self.relay.take() {
            let name = sender.map(|pid| name(&pid.to_string())).unwrap_or_default();
            let is_launchers = LAUNCHERS.contains(&&*name);
            self.has_had_last_call |= signal == LAST_CALL && is_launchers;
            if signal == Signal::CHILD || sender == Some(getpid()) {
                continue;
            }
            if self.relay.is_request_to_end(signal) {
                word(Word::IsAskedToEnd).store(1, Relaxed);
                *request() = Some((signal, Instant::now() + OBEDIENCE));
                is_asked = true;
            }
            // Hydra sends this at each crash.
            let is_news_of_crash = signal == Signal::USR1 && name == "hydra_pmi_proxy";
            self.has_had_warning |= is_asked || is_programs_own(signal) && !is_news_of_crash;
            let has_missed = || self.sentinel.as_ref().is_some_and(|it| it.has_missed(signal, sender));
            match model {
                Some(_) if sender.is_none() || sender == model || is_launchers && !has_missed() => {}
                Some(model) => drop(kill_process(model, signal)),
                None if is_news_of_crash => {}
                None => {
                    IS_ORDER_UNDELIVERED.fetch_or(ORDERS_TO_END.contains(&signal), Relaxed);
                    self.owe(signal)
                }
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
        IS_ORDER_UNDELIVERED.store(false, Relaxed);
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
