//! The deadlock probes in which a process takes part.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_wire::{CommId, Process};

use crate::base::limits::{DEADLOCK_PROBE_LIFE, DEADLOCK_SUSPICION, JOINED_DEADLOCK_PROBES};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct DeadlockProbeName {
    pub initiator: Process,
    pub number: u64,
}

/// What the initiator says of collectives, each of which is a communicator and a call's number there.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Clues {
    /// One that it has not entered, so that whoever is in it, or in a later one, is stuck as long as the initiator is.
    pub missed: Option<(CommId, u64)>,
    /// The one that it is blocked in. Only a process that has not entered that may confirm.
    pub awaited: Option<(CommId, u64)>,
    /// It has no request whose peer has left. Nor may any that confirms, since that one's wait will end with the request's error.
    pub is_final: bool,
    /// All that it waits for are stuck, and it now asks the other ranks, which could yet revoke.
    pub asks_bystanders: bool,
}

/// The history of a process's requests, and its count of point-to-point frames. Neither changes while it is stuck.
type Activity = (u64, u64);

/// One process's part in a deadlock probe.
pub(crate) struct DeadlockProbe {
    pub number: u64,
    pub clues: Clues,
    heard_at: Duration,
    /// Whose queries this process has yet to confirm, other than its parent's.
    pub askers: Vec<Process>,
    pub joined: Option<Joined>,
}

pub(crate) struct Joined {
    pub activity: Activity,
    /// Whose query this process has passed on, until it has confirmed that. The initiator is its own parent.
    pub parent: Option<Process>,
    pub unconfirmed: BTreeSet<Process>,
    /// The peers to query once `unconfirmed` is empty. So one peer that is not stuck saves most of the
    /// queries.
    pub unasked: Vec<Process>,
    /// Whether neither this process nor any that has confirmed has another thread that might call.
    pub is_certain: bool,
}

#[derive(Default)]
pub(crate) struct DeadlockProbes {
    /// The latest probe of each initiator. If there are too many, those of the lowest initiators go on.
    pub open: BTreeMap<Process, DeadlockProbe>,
    pub begun: u64,
    /// The history of requests at the last beat, since when it has been so, and when to begin a deadlock
    /// probe if it stays so.
    pub history: u64,
    pub idle_since: Duration,
    pub next_at: Duration,
    /// The history, if it has been so for [`DEADLOCK_SUSPICION`] and a probe is due.
    pub stale_history: Option<u64>,
    pub has_warned: bool,
    /// The program would outlive a revocation, so any process that is not stuck may yet end a wait.
    pub expects_revocations: bool,
}

impl DeadlockProbes {
    pub fn is_any_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn beat(&mut self, history: u64, now: Duration) {
        if std::mem::replace(&mut self.history, history) != history {
            (self.idle_since, self.next_at) = (now, now);
        }
        self.stale_history =
            (now >= self.next_at.max(self.idle_since + DEADLOCK_SUSPICION)).then_some(history);
        self.open.retain(|_, deadlock_probe| now < deadlock_probe.heard_at + DEADLOCK_PROBE_LIFE);
    }

    pub fn hear_query(
        &mut self,
        from: Process,
        DeadlockProbeName { initiator, number }: DeadlockProbeName,
        clues: Clues,
        now: Duration,
    ) {
        let fresh = || DeadlockProbe { number, clues, heard_at: now, askers: Vec::new(), joined: None };
        let deadlock_probe = self.open.entry(initiator).or_insert_with(fresh);
        if deadlock_probe.number < number {
            *deadlock_probe = fresh();
        }
        if deadlock_probe.number == number {
            deadlock_probe.askers.push(from);
        }
        if self.open.len() > JOINED_DEADLOCK_PROBES {
            self.open.pop_last();
        }
    }

    pub fn hear_confirmation(
        &mut self,
        from: Process,
        DeadlockProbeName { initiator, number }: DeadlockProbeName,
        is_certain: bool,
    ) {
        let deadlock_probe =
            self.open.get_mut(&initiator).filter(|deadlock_probe| deadlock_probe.number == number);
        if let Some(joined) = deadlock_probe.and_then(|deadlock_probe| deadlock_probe.joined.as_mut()) {
            joined.unconfirmed.remove(&from);
            joined.is_certain &= is_certain;
        }
    }
}
