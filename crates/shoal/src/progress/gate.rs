//! Which lease a process's [gate] follows: its keeper's, or else its own.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use shoal_agent::LEASE_TERM;
use shoal_os::gate::{self, Lapse};
use shoal_wire::limits::{HEARTBEAT_PERIOD, LEASE};

use super::limits::KEEPERS_GRACE;
use super::{Runtime, ending};
use crate::init::settings::Settings;
use crate::link;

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

/// From now on a kept model runs only under its keeper's lease. If that stays away, a keeper in a vote gives up first.
pub fn follow_keepers_lease() -> io::Result<()> {
    if link::is_kept() && !FOLLOWS_KEEPERS_LEASE.load(SeqCst) {
        let patience = Settings::from_env().unwrap_or_default().outage_deadline + KEEPERS_GRACE;
        let give_up = |lapse| {
            if lapse == Lapse::Overdue {
                ending::leave_at_gate(lapse)
            }
        };
        gate::install(link::lease(), patience, give_up).map_err(explain)?;
        FOLLOWS_KEEPERS_LEASE.store(true, SeqCst);
    }
    Ok(())
}

impl Runtime {
    /// See [`Communicator::lend_lease`](crate::Communicator::lend_lease).
    pub(crate) fn lend_lease(&self) {
        self.with(|engine| engine.fabric().heartbeat().publish_lease(link::lease()));
        self.stop_following_own_lease();
    }

    /// For `SHOAL_GATE`. From now on the process runs only under its own lease, and ends if that stays away for `patience`.
    pub(crate) fn follow_own_lease(&self, patience: Duration) -> io::Result<()> {
        if link::is_kept() || link::is_keeper() {
            return Ok(());
        }
        self.with(|engine| {
            let heartbeat = engine.fabric().heartbeat();
            heartbeat.publish_lease(link::lease());
            heartbeat.have_agent_await_leases();
        });
        FOLLOWS_OWN_LEASE.store(true, SeqCst);
        gate::install(link::lease(), patience, |lapse| ending::leave_at_gate(lapse)).map_err(explain)
    }

    /// Takes away a gate that follows the process's own lease. A process that is known to be evicted ends instead.
    pub(crate) fn stop_following_own_lease(&self) {
        if FOLLOWS_OWN_LEASE.swap(false, SeqCst) {
            if self.lock.enter().engine.is_evicted() {
                ending::leave_at_gate(Lapse::Evicted);
            }
            gate::remove();
        }
    }
}
