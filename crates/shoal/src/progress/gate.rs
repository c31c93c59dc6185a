//! Which lease a process's [gate] follows: its keeper's, or else its own.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use shoal_agent::LEASE_TERM;
use shoal_os::gate::{self, Lapse};
use shoal_wire::limits::{HEARTBEAT_PERIOD, LEASE};

use super::{Runtime, ending};
use crate::link;

// A lease reaches the timers in time, even if the agent has to be taken over on the way.
const _: () = assert!(
    LEASE.as_millis() + 2 * HEARTBEAT_PERIOD.as_millis() + gate::PERIOD.as_millis() < LEASE_TERM.as_millis()
);

static HAS_GATE: AtomicBool = AtomicBool::new(false);
static OWN_LEASE: AtomicU64 = AtomicU64::new(gate::ENDLESS);

fn explain(cause: io::Error) -> io::Error {
    let text = format!(
        "cannot set the timers that hold a rank without a lease ({cause}); they need /proc and room under `ulimit -i`"
    );
    io::Error::new(cause.kind(), text)
}

/// From now on a kept model runs only under its keeper's lease. It is for the keeper to end one whose lease stays away.
pub fn follow_keepers_lease() -> io::Result<()> {
    if link::is_kept() && !HAS_GATE.swap(true, SeqCst) {
        gate::install(link::lease(), Duration::MAX, drop).map_err(explain)?;
    }
    Ok(())
}

impl Runtime {
    /// From now on keeps this process's lease in `word`.
    pub(crate) fn publish_lease(&self, word: &'static AtomicU64) {
        self.with(|engine| engine.fabric().heartbeat().publish_lease(word));
    }

    /// From now on the process runs only under its own lease, and ends if that stays away for `patience`.
    /// False if it has a gate already.
    pub(crate) fn follow_own_lease(&self, patience: Duration) -> io::Result<bool> {
        if HAS_GATE.swap(true, SeqCst) {
            return Ok(false);
        }
        self.publish_lease(&OWN_LEASE);
        gate::install(&OWN_LEASE, patience, |lapse| ending::leave_at_gate(lapse)).map_err(explain)?;
        Ok(true)
    }

    /// Takes away a gate that follows the process's own lease. A process that is known to be evicted ends instead.
    pub(crate) fn stop_following_own_lease(&self) {
        if OWN_LEASE.load(SeqCst) != gate::ENDLESS {
            if self.lock.enter().engine.is_evicted() {
                ending::leave_at_gate(Lapse::Evicted);
            }
            gate::remove();
        }
    }
}
