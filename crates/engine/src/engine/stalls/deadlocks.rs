//! Proving that a wait for any of several messages can end only with the failure of one whose peer has left.
//!
//! Such a request may yet be cancelled, once another of the wait has ended. So it fails only if the others
//! never will, because all the live ranks that they need are blocked for good. The proof is a *deadlock
//! probe*: the diffusing computation of Chandy, Misra and Haas (Distributed deadlock detection, 1983, section
//! 4).
//!
//! A process is *stuck* if its only caller blocks on unmatched messages or in `MPI_Probe`, and its engine has
//! nothing to do unless a frame comes. The probe's *initiator* *queries* the processes that it waits for. A
//! process that is stuck passes its first query on in the same way, and *confirms* it once all of those have
//! confirmed. Later queries of that probe it confirms at once. Any other process says nothing, and one that
//! has since sent or taken a frame, or started or ended a request, drops the probe.
//!
//! A confirmation travels behind all that its author has sent. So whoever was the first to stir after joining
//! a deadlock probe that succeeds would have been woken by one that had stirred earlier still. There is none.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use shoal_plan::Rank;
use shoal_wire::{CommId, Fabric, Process};

use crate::base::Request;
use crate::base::limits::{DEADLOCK_PROBE_DELAY, DEADLOCK_PROBE_LIFE, SURVEYED_PEERS};
use crate::comm::{Comm, Counterpart};
use crate::engine::Engine;
use crate::worker::{Answer, DeadlockProbe, DeadlockProbeName, Health, Joined, Worker};

/// The communicator and the source of the `MPI_Probe` in which the caller is blocked, if it is.
type Probe = Option<(CommId, Option<Rank>)>;

/// What a stuck caller's requests wait for.
#[derive(Default)]
struct Impasse {
    live_peers: BTreeSet<Process>,
    /// The first request whose peer has left.
    orphan: Option<Request>,
    /// A message could come from any of over [`SURVEYED_PEERS`] ranks. The process then takes part only in
    /// its own deadlock probes.
    is_wide: bool,
}

impl Impasse {
    /// Lists at most `most` of the peers that could match a request. Returns whether there are any.
    fn add<F: Fabric>(&mut self, comm: &Comm<F>, counterpart: Counterpart, most: usize) -> bool {
        let peers = comm.live_peers(counterpart, most);
        self.is_wide |= peers.len() > SURVEYED_PEERS;
        self.live_peers.extend(peers.iter().map(|&peer| comm.peer_table.group.process(peer)));
        !peers.is_empty()
    }
}

impl<F: Fabric> Engine<F> {
    /// For a caller that is about to insist, but may return with its requests still pending. It is not stuck.
    pub fn drop_deadlock_probes(&mut self) {
        self.worker.health.deadlock_probes.open.clear();
        self.create_queries.may_be_crossed = false;
    }

    /// For a caller that is blocked on any of `requests`, or in a `probe`. It begins a deadlock probe each
    /// time that its idleness has doubled.
    pub(super) fn look_for_deadlock(
        &mut self,
        requests: impl Iterator<Item = Request> + Clone,
        probe: Probe,
        has_several: bool,
    ) {
        let Worker {
            health: Health { deadlock_probes, anybody_spent, .. },
            clock,
            requests: all,
            config,
            ..
        } = &mut self.worker;
        let (idle_for, me) = (*clock - deadlock_probes.idle_since, config.me);
        if deadlock_probes.history != all.history() || idle_for < DEADLOCK_PROBE_DELAY {
            return;
        }
        if has_several && *anybody_spent && *clock >= deadlock_probes.next_at {
            deadlock_probes.next_at = *clock + idle_for.min(DEADLOCK_PROBE_LIFE);
            if self.impasse(requests.clone(), probe).is_some_and(|impasse| impasse.orphan.is_some()) {
                let Worker { health: Health { deadlock_probes, .. }, clock, .. } = &mut self.worker;
                deadlock_probes.begun += 1;
                deadlock_probes.hear_query(
                    me,
                    DeadlockProbeName { initiator: me, number: deadlock_probes.begun },
                    *clock,
                );
            }
        }
        self.take_part_in_deadlock_probes(requests, probe);
    }

    /// For a caller that is blocked on any of `requests` or in a `probe`, or with neither for a process that is finalizing.
    pub(super) fn take_part_in_deadlock_probes(
        &mut self,
        requests: impl Iterator<Item = Request>,
        probe: Probe,
    ) {
        let is_due = |deadlock_probe: &DeadlockProbe| {
            !deadlock_probe.askers.is_empty()
                || deadlock_probe
                    .joined
                    .as_ref()
                    .is_some_and(|it| it.parent.is_some() && it.unconfirmed.is_empty())
        };
        if !self.worker.health.deadlock_probes.open.values().any(is_due) {
            return;
        }
        let Some(Impasse { live_peers, orphan, is_wide }) = self.impasse(requests, probe) else {
            return self.drop_deadlock_probes();
        };
        let frames =
            self.comms.values().map(|it| it.peer_table.posted_frames + it.peer_table.taken_frames).sum();
        let (worker, mut is_proven) = (&mut self.worker, false);
        let mut open = std::mem::take(&mut worker.health.deadlock_probes.open);
        let (activity, me) = ((worker.requests.history(), frames), worker.config.me);
        open.retain(|&initiator, deadlock_probe| {
            let name = DeadlockProbeName { initiator, number: deadlock_probe.number };
            let joined = deadlock_probe.joined.get_or_insert_with(|| {
                // Each process begins with the peers after itself, or all would query the same ones.
                let unasked = live_peers.range(me..).chain(live_peers.range(..me)).rev().copied().collect();
                Joined {
                    activity,
                    parent: deadlock_probe.askers.pop(),
                    unconfirmed: BTreeSet::new(),
                    unasked,
                }
            });
            if joined.activity != activity || is_wide && initiator != me {
                return false;
            }
            if joined.unconfirmed.is_empty() {
                let rest = joined.unasked.len().saturating_sub(SURVEYED_PEERS);
                for peer in joined.unasked.drain(rest..) {
                    worker.send_answer(peer, CommId::JOB, &Answer::Query(name));
                    joined.unconfirmed.insert(peer);
                }
            }
            let parent = joined.parent.take_if(|_| joined.unconfirmed.is_empty());
            is_proven |= parent == Some(me);
            for asker in deadlock_probe.askers.drain(..).chain(parent) {
                worker.send_answer(asker, CommId::JOB, &Answer::Stuck(name));
            }
            true
        });
        worker.health.deadlock_probes.open = open;
        if is_proven {
            self.give_up_if_hopeless(orphan);
        }
    }

    /// `None` unless the process is stuck in its wait for any of `requests`, or in its `probe`.
    fn impasse(&self, requests: impl Iterator<Item = Request>, probe: Probe) -> Option<Impasse> {
        let worker = &self.worker;
        let is_at_rest = worker.requests.woken.is_empty()
            && worker.loopback.is_empty()
            && worker.config.message_deadline.is_none()
            && self.comms.values().all(|comm| comm.is_at_rest());
        if !is_at_rest {
            return None;
        }
        let comms = self.comms.values().filter(|comm| comm.peer_table.id != CommId::JOB);
        let unmatched: FxHashMap<_, _> = comms.flat_map(|comm| comm.unmatched()).collect();
        let mut impasse = Impasse::default();
        // Unless this process is an initiator, one more peer is enough to show that the wait is wide.
        let most = if worker.health.deadlock_probes.open.contains_key(&worker.config.me) {
            usize::MAX
        } else {
            SURVEYED_PEERS + 1
        };
        // Very many requests may be for any rank of one communicator.
        let mut has_hope = FxHashMap::default();
        for request in requests.filter(|&request| Some(request) != self.finalizing) {
            let (id, counterpart) = (worker.requests.pending_in(request)?, *unmatched.get(&request)?);
            if !*has_hope
                .entry((id, counterpart))
                .or_insert_with(|| impasse.add(&self.comms[&id], counterpart, most))
            {
                impasse.orphan.get_or_insert(request);
            }
        }
        if let Some((id, source)) = probe {
            impasse.add(
                self.comms.get(&id).filter(|_| id != CommId::JOB)?,
                Counterpart::Sender(source),
                most,
            );
        }
        impasse.live_peers.remove(&worker.config.me);
        (!worker.fabric.has_other_callers()).then_some(impasse)
    }
}
