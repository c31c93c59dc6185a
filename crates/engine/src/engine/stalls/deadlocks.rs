//! Proving that a wait can never end, because all the live ranks that it needs are blocked for good. It then fails. A
//! wait that also has a request whose peer has left fails with that one, which could otherwise yet have been cancelled.
//! The proof is a *deadlock probe*: the diffusing computation of Chandy, Misra and Haas (Distributed deadlock detection,
//! 1983, section 4).
//!
//! A process is *stuck* if its only caller blocks on unmatched messages or in `MPI_Probe`, and its engine has
//! nothing to do unless a frame comes. The probe's *initiator* *queries* the processes that it waits for. A
//! process that is stuck passes its first query on in the same way, and *confirms* it once all of those have
//! confirmed. Later queries of that probe it confirms at once. Any other process says nothing, and one that
//! has since sent or taken a frame, or started or ended a request, drops the probe.
//!
//! No rank leaves a collective before all have entered it. So a process is also stuck in one that the initiator has not
//! entered, and need ask nobody. An initiator that is in a collective itself asks a process that it keeps waiting in
//! another, which confirms only if it has not entered the first. A cycle through more collectives is not found.
//!
//! Any rank can end a wait by revoking. So in a program that would outlive that, the initiator goes on to query all other ranks.
//!
//! A confirmation travels behind all that its author has sent. So whoever was the first to stir after joining
//! a deadlock probe that succeeds would have been woken by one that had stirred earlier still. There is none.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use shoal_plan::Rank;
use shoal_wire::{Cause, CommId, Fabric, Process};

use crate::base::Request;
use crate::base::limits::{DEADLOCK_PROBE_DELAY, DEADLOCK_PROBE_PERIOD, DEADLOCK_SUSPICION, SURVEYED_PEERS};
use crate::comm::{Comm, Counterpart};
use crate::engine::Engine;
use crate::worker::{Answer, AsyncEvent, Clues, DeadlockProbe, DeadlockProbeName, Joined};

/// The communicator and the source of the `MPI_Probe` in which the caller is blocked, if it is.
type Probe = Option<(CommId, Option<Rank>)>;

/// What a stuck caller's requests wait for.
#[derive(Default)]
struct Impasse {
    live_peers: BTreeSet<Process>,
    /// The first request whose peer has left.
    orphan: Option<Request>,
    /// The collectives among them, each as its communicator and its number there.
    collectives: Vec<(CommId, u64)>,
    /// A message could come from any of over [`SURVEYED_PEERS`] ranks. The process then takes part only in
    /// its own deadlock probes.
    is_wide: bool,
    has_wildcard: bool,
}

impl Impasse {
    /// Lists at most `most` of the peers that could match a request. Returns whether there are any.
    fn add<F: Fabric>(&mut self, comm: &Comm<F>, counterpart: Counterpart, most: usize) -> bool {
        let peers = comm.live_peers(counterpart, most);
        self.has_wildcard |= matches!(counterpart, Counterpart::Sender(None));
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

    /// For a caller that is blocked on any of `requests`, or in a `probe`. Returns whether that is proved to be for good.
    pub(super) fn look_for_deadlock(
        &mut self,
        requests: impl Iterator<Item = Request> + Clone,
        probe: Probe,
        has_several: bool,
    ) -> bool {
        let (now, worker) = (self.worker.clock, &mut self.worker);
        let (deadlock_probes, me) = (&mut worker.health.deadlock_probes, worker.config.me);
        let idle_for = now - deadlock_probes.idle_since;
        if deadlock_probes.history != worker.requests.history() || idle_for < DEADLOCK_PROBE_DELAY {
            return false;
        }
        // While a thread of the library's waits, the program may be computing.
        if !worker.fabric.is_program_thread() {
            return false;
        }
        let is_suspicious = idle_for >= DEADLOCK_SUSPICION && worker.config.timeouts;
        let may_have_orphan = has_several && worker.health.anybody_spent;
        if (is_suspicious || may_have_orphan) && now >= deadlock_probes.next_at {
            deadlock_probes.next_at = now + idle_for.min(DEADLOCK_PROBE_PERIOD);
            let clues = self.impasse(requests.clone(), probe).and_then(|it| self.clues(&it, is_suspicious));
            if let Some(clues) = clues {
                let deadlock_probes = &mut self.worker.health.deadlock_probes;
                deadlock_probes.begun += 1;
                let name = DeadlockProbeName { initiator: me, number: deadlock_probes.begun };
                deadlock_probes.hear_query(me, name, clues, now);
            }
        }
        self.take_part_in_deadlock_probes(requests, probe)
    }

    /// A collective that this process keeps another waiting in, and that process.
    fn kept_waiting(&self) -> Option<((CommId, u64), Process)> {
        let of_comm =
            |comm: &Comm<F>| comm.kept_waiting().map(|(waiter, call)| ((comm.peer_table.id, call), waiter));
        self.comms.values().filter(|comm| comm.peer_table.id != CommId::JOB).find_map(|comm| of_comm(comm))
    }

    /// `None` if this process need begin no probe. Of those that wait for each other's messages, the lowest does.
    /// A receive from any rank is how a server idles, and its probe would open a channel to every rank.
    fn clues(&self, impasse: &Impasse, is_suspicious: bool) -> Option<Clues> {
        let missed = self.kept_waiting().map(|(call, _)| call);
        let is_lowest = !impasse.has_wildcard
            && impasse.live_peers.first().is_none_or(|&peer| peer > self.worker.config.me);
        match impasse.collectives[..] {
            [] if impasse.orphan.is_some() || is_suspicious && (is_lowest || missed.is_some()) => {
                Some(Clues { missed, awaited: None, is_final: impasse.orphan.is_none(), ..Clues::default() })
            }
            [awaited] if is_suspicious && missed.is_some() && impasse.live_peers.is_empty() => {
                Some(Clues { missed, awaited: Some(awaited), is_final: true, ..Clues::default() })
            }
            _ => None,
        }
    }

    fn has_entered(&self, (id, call): (CommId, u64)) -> Option<bool> {
        Some(self.comms.get(&id)?.collectives.calls >= call)
    }

    /// Whom this process must ask in a probe that has these `clues`. `None` if it is not stuck by those.
    fn peers_in_probe(
        &self,
        impasse: &Impasse,
        initiator: Process,
        clues: Clues,
    ) -> Option<BTreeSet<Process>> {
        // Whoever waits for a process that is finalizing has such a request, and may not know it yet.
        if clues.is_final
            && (impasse.orphan.is_some() || self.worker.health.is_finalizing && !clues.asks_bystanders)
        {
            return None;
        }
        if initiator == self.worker.config.me {
            let kept = self.kept_waiting().filter(|&(call, _)| Some(call) == clues.missed);
            return match clues.awaited {
                None => impasse.collectives.is_empty().then(|| impasse.live_peers.clone()),
                Some(awaited) => Some([kept.filter(|_| impasse.collectives == [awaited])?.1].into()),
            };
        }
        // By the time that bystanders are asked, the initiator's own collective is known never to end either.
        let endless = [clues.missed, clues.awaited.filter(|_| clues.asks_bystanders)];
        let is_missed =
            |&(id, call): &(CommId, u64)| endless.iter().flatten().any(|it| it.0 == id && it.1 <= call);
        let is_absent =
            clues.asks_bystanders || clues.awaited.is_none_or(|call| self.has_entered(call) == Some(false));
        (is_absent && !impasse.is_wide && impasse.collectives.iter().all(is_missed))
            .then(|| impasse.live_peers.clone())
    }

    /// For a request of a wait that has been proved to be for good.
    pub(super) fn fail_for_deadlock(&mut self, request: Request) {
        let (Some(id), kept) = (self.worker.requests.pending_in(request), self.kept_waiting()) else {
            return;
        };
        self.with_comm(id, |comm, worker| {
            let (own, counterpart) = (comm.peer_table.rank, comm.unmatched().find(|it| it.0 == request));
            match counterpart {
                Some((_, counterpart)) => {
                    let peer = comm.live_peers(counterpart, 1).first().copied().unwrap_or(own);
                    comm.give_up(worker, request, comm.peer_table.blame(peer, Cause::Deadlock))
                }
                None => {
                    let peer =
                        kept.and_then(|(_, waiter)| comm.peer_table.group.rank_of(waiter)).unwrap_or(own);
                    comm.close(worker, comm.peer_table.blame(peer, Cause::Deadlock))
                }
            }
        })
    }

    /// Says whether the program would outlive a revocation.
    pub fn expect_revocations(&mut self, are_expected: bool) {
        self.worker.health.deadlock_probes.expects_revocations = are_expected;
    }

    /// The ranks other than `peers` that may revoke.
    fn bystanders(&self, peers: &BTreeSet<Process>) -> Vec<Process> {
        let (config, health) = (&self.worker.config, &self.worker.health);
        let may_revoke = health.deadlock_probes.expects_revocations;
        let ranks = 0..if may_revoke { config.spare_processes().start } else { 0 };
        ranks
            .filter(|it| *it != config.me && !peers.contains(it) && !health.failed.contains_key(it))
            .collect()
    }

    fn warn_of_deadlock(&mut self, way_out: &str) {
        let worker = &mut self.worker;
        if !std::mem::replace(&mut worker.health.deadlock_probes.has_warned, true) {
            let (me, node) =
                (worker.config.me, &worker.config.node_names[worker.config.nodes.at(worker.config.me)]);
            worker.async_events.push_back(AsyncEvent::Warning(format!(
                "rank {me} on node {node} and every rank that it waits for are waiting; that is a deadlock unless {way_out}"
            )));
        }
    }

    /// For a caller that is blocked on any of `requests` or in a `probe`, or with neither for a process that is finalizing.
    /// Returns whether its own probe has succeeded, and the wait is yet to be failed.
    pub(super) fn take_part_in_deadlock_probes(
        &mut self,
        requests: impl Iterator<Item = Request>,
        probe: Probe,
    ) -> bool {
        let is_due = |deadlock_probe: &DeadlockProbe| {
            !deadlock_probe.askers.is_empty()
                || deadlock_probe
                    .joined
                    .as_ref()
                    .is_some_and(|it| it.parent.is_some() && it.unconfirmed.is_empty())
        };
        if !self.worker.health.deadlock_probes.open.values().any(is_due) {
            return false;
        }
        let Some(impasse) = self.impasse(requests, probe) else {
            self.drop_deadlock_probes();
            return false;
        };
        let frames =
            self.comms.values().map(|it| it.peer_table.posted_frames + it.peer_table.taken_frames).sum();
        let mut open = std::mem::take(&mut self.worker.health.deadlock_probes.open);
        let (activity, me) = ((self.worker.requests.history(), frames), self.worker.config.me);
        let (is_sole_caller, mut proof) = (self.worker.fabric.is_sole_caller(), None);
        open.retain(|&initiator, deadlock_probe| {
            let Some(peers) = self.peers_in_probe(&impasse, initiator, deadlock_probe.clues) else {
                return false;
            };
            let name = DeadlockProbeName { initiator, number: deadlock_probe.number };
            let joined = deadlock_probe.joined.get_or_insert_with(|| Joined {
                activity,
                parent: deadlock_probe.askers.pop(),
                unconfirmed: BTreeSet::new(),
                // Each process begins with the peers after itself, or all would query the same ones.
                unasked: peers.range(me..).chain(peers.range(..me)).rev().copied().collect(),
                is_certain: is_sole_caller,
            });
            if joined.activity != activity {
                return false;
            }
            let is_proved =
                joined.parent == Some(me) && joined.unconfirmed.is_empty() && joined.unasked.is_empty();
            let clues = &mut deadlock_probe.clues;
            if is_proved && joined.is_certain && clues.is_final && !clues.asks_bystanders {
                (joined.unasked, clues.asks_bystanders) = (self.bystanders(&peers), true);
                if !joined.unasked.is_empty() {
                    self.warn_of_deadlock("another rank revokes the communicator");
                }
            }
            if joined.unconfirmed.is_empty() {
                let rest = joined.unasked.len().saturating_sub(SURVEYED_PEERS);
                let clues = Clues {
                    awaited: clues.awaited.filter(|_| initiator == me || clues.asks_bystanders),
                    ..*clues
                };
                for peer in joined.unasked.drain(rest..) {
                    self.worker.send_answer(peer, CommId::JOB, &Answer::Query(name, clues));
                    joined.unconfirmed.insert(peer);
                }
            }
            let (parent, is_certain) =
                (joined.parent.take_if(|_| joined.unconfirmed.is_empty()), joined.is_certain);
            proof = proof.or((parent == Some(me)).then_some(is_certain));
            for asker in deadlock_probe.askers.drain(..).chain(parent) {
                self.worker.send_answer(asker, CommId::JOB, &Answer::Stuck { name, is_certain });
            }
            true
        });
        self.worker.health.deadlock_probes.open = open;
        match (proof, impasse.orphan) {
            (Some(true), None) => return self.worker.config.timeouts,
            (Some(true), orphan) => self.give_up_if_hopeless(orphan),
            (Some(false), None) => self.warn_of_deadlock("another thread calls MPI"),
            _ => {}
        }
        false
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
            let id = worker.requests.pending_in(request).filter(|&id| id != CommId::JOB)?;
            let comm = self.comms.get(&id)?;
            let Some(&counterpart) = unmatched.get(&request) else {
                impasse.collectives.push((id, comm.sole_call(request)?));
                continue;
            };
            // A lock in shared memory may be given up with no message.
            comm.window.is_none().then_some(())?;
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
        Some(impasse)
    }
}
