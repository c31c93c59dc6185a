//! Which lease a process's [gate] follows: its keeper's, or else its own.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use shoal_agent::LEASE_TERM;
use shoal_os::gate::{self, Lapse};
use shoal_os::warden;
use shoal_wire::limits::{HEARTBEAT_PERIOD, LEASE};

use super::limits::KEEPERS_GRACE;
use super::{RealEngine, Runtime, ending};
use crate::init::settings::Settings;
use crate::link;
use crate::link::page::{Word, word};

// A lease reaches the timers in time, even if the agent has to be taken over on the way.
const _: () = assert!(
    LEASE.as_millis() + 2 * HEARTBEAT_PERIOD.as_millis() + gate::PERIOD.as_millis() < LEASE_TERM.as_millis()
);

static FOLLOWS_KEEPERS_LEASE: AtomicBool = AtomicBool::new(false);
static FOLLOWS_OWN_LEASE: AtomicBool = AtomicBool::new(false);

fn explain(cause: io::Error) -> io::Error {
    let text = format!(
        "cannot set the timers that hold a rank without a lease ({cause}); they need /proc and room under `ulimit -i`"
    );
    io::Error::new(cause.kind(), text)
}

fn install(lets_calls_pass: bool, patience: Duration, give_up: fn(Lapse)) -> io::Result<()> {
    gate::install(link::lease(), lets_calls_pass, patience, give_up).map_err(explain)?;
    shoal_program::waits::outlast_the_gate();
    Ok(())
}

/// From now on a kept model runs only under its keeper's lease. If that stays away, a keeper in a vote gives up first.
pub fn follow_keepers_lease() -> io::Result<()> {
    if link::is_kept() && !FOLLOWS_KEEPERS_LEASE.load(SeqCst) {
        let patience = Settings::from_env().unwrap_or_default().outage_deadline + KEEPERS_GRACE;
        let give_up = |lapse| {
            if lapse == Lapse::Overdue {
                ending::leave_at_gate(lapse)
            }
        };
        install(false, patience, give_up)?;
        FOLLOWS_KEEPERS_LEASE.store(true, SeqCst);
    }
    Ok(())
}

impl Runtime {
    /// See [`Communicator::lend_lease`](crate::Communicator::lend_lease).
    pub(crate) fn lend_lease(&self) {
        self.with(|engine| {
            let heartbeat = engine.fabric().heartbeat();
            heartbeat.publish_lease(link::lease());
            heartbeat.publish_suspension(word(Word::SuspendedUntil));
        });
        self.stop_following_own_lease();
    }

    /// From now on a kept model's timeouts are suspended whenever its keeper's are.
    pub(crate) fn follow_keepers_suspension(&self) {
        if link::is_kept() {
            self.with(|engine| engine.fabric().heartbeat().follow_suspension(word(Word::SuspendedUntil)));
        }
    }

    /// For a recovery by hand. From now on the process runs unwarned only under its own lease, and ends if it is held for `patience`.
    pub(crate) fn follow_own_lease(&self, patience: Duration) -> io::Result<()> {
        if link::is_kept() || link::is_keeper() || FOLLOWS_OWN_LEASE.swap(true, SeqCst) {
            return Ok(());
        }
        self.with(|engine| {
            let heartbeat = engine.fabric().heartbeat();
            heartbeat.publish_lease(link::lease());
            heartbeat.have_agent_await_leases();
        });
        install(true, patience, |lapse| ending::leave_at_gate(lapse))?;
        warden::watch_descendants(link::lease())
    }

    /// Comes before a poll. A thread that would be held between two polls stays here instead, until it `has_answer` or a lease.
    #[inline(always)]
    pub(crate) fn outwait_lapse(&self, mut has_answer: impl FnMut(&mut RealEngine) -> bool) {
        if gate::is_about_to_close() {
            self.poll_until(|engine| (has_answer(engine) || !gate::is_about_to_close()).then_some(()));
        }
    }

    /// Takes away a gate that follows the process's own lease, unless the process is known to be evicted.
    pub(crate) fn stop_following_own_lease(&self) {
        if FOLLOWS_OWN_LEASE.load(SeqCst) && !self.lock.enter().engine.is_evicted() {
            gate::remove();
        }
    }
}
