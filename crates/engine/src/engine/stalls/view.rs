//! Acting on the agent's view and on broken channels, and reporting stalled waits in return.

use std::collections::hash_map::Entry;
use std::time::Duration;

use rustc_hash::FxHashSet;
use shoal_agent::control::{Abort, Stall, StallQuery, Topic, View, Waits, decode};
use shoal_plan::Rank;
use shoal_wire::{Cause, CommId, Fabric, Failure, Process, RangeSet};

use crate::base::limits::{REPORTED_STALLS, REPORTED_WAITS_PER_NODE};
use crate::base::{Error, ErrorKind};
use crate::comm::Comm;
use crate::engine::Engine;
use crate::worker::{AsyncEvent, Fate, Health, Worker};

/// What a process knows of its own place in the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// Nobody has gone on without the process.
    Member,
    /// The process has been suspended or is cut off, and cannot yet rule out that others have gone on without
    /// it.
    InDoubt,
    /// The process takes no further part.
    LeftOut,
}

impl<F: Fabric> Engine<F> {
    /// What a process must know before it acts on its own authority. In doubt, make progress and ask again.
    pub fn membership(&mut self) -> Membership {
        if self.excluded.is_some() {
            return Membership::LeftOut;
        }
        self.worker.read_clock();
        // The agent may have been suspended too, so only a view that it makes from now on counts.
        if std::mem::take(&mut self.worker.health.was_away) && self.worker.config.timeouts {
            self.worker.request_receipt();
        }
        let is_sure = self.is_report_taken() && !self.worker.health.view.is_in_doubt;
        if is_sure { Membership::Member } else { Membership::InDoubt }
    }

    /// What a process that is in doubt must know before a collective on `id`. The others' parts may have come
    /// long ago, and they may since have gone on without it. So it waits, with `None`, until it hears them
    /// all or the communicator is closed. That is done here if one is silent, or is still unheard when the
    /// wait `is_overdue`.
    pub fn confirm(&mut self, id: CommId, is_overdue: bool) -> Option<Result<(), Error>> {
        if self.membership() != Membership::InDoubt {
            return Some(Ok(()));
        }
        self.is_report_taken().then_some(())?;
        self.with_comm(id, |comm, worker| {
            let group = comm.peer_table.group.clone();
            let unheard = group.sorted_indices(&worker.everybody).intersection(&worker.health.view.unheard);
            let lost =
                if is_overdue { unheard.clone() } else { unheard.intersection(&worker.health.view.silent) };
            let lost =
                lost.first().and_then(|it| group.rank_of(worker.everybody.layout().rank_at_sorted(it)));
            if let Some(rank) = lost {
                comm.lose_link(worker, rank, Cause::LinkDown);
            }
            match comm.error_state.comm_error {
                Some(comm_error) => {
                    Some(Err(comm.peer_table.error(worker, comm_error.failure, "a collective")))
                }
                None => unheard.is_empty().then_some(Ok(())),
            }
        })
    }

    /// Whether the agent has acted on an abort or on the end of finalizing, so that the process may exit.
    pub fn is_report_taken(&self) -> bool {
        let receipt = self
            .worker
            .health
            .view
            .receipts
            .get(self.worker.everybody.layout().local_of(self.worker.config.me));
        self.excluded.is_some() || receipt.copied().unwrap_or(0) == self.worker.health.report.receipt
    }

    /// Whether control traffic has arrived from every node.
    pub fn has_heard_all_nodes(&self) -> bool {
        self.worker.health.view.has_heard_all_nodes
    }

    /// Whether nothing has been heard of `process` for so long that a wait for it would fail.
    pub fn is_silent(&self, process: Process) -> bool {
        self.worker.health.view.silent.contains(self.worker.sorted_index(process))
    }

    /// Whether `id` refuses collectives.
    #[cold]
    pub fn is_closed(&self, id: CommId) -> bool {
        self.comms.get(&id).is_some_and(|comm| comm.error_state.comm_error.is_some())
    }

    /// How many recoveries this process has taken part in.
    #[inline]
    pub fn recoveries(&self) -> u64 {
        self.worker.health.recoveries
    }

    /// Whether this process takes no further part in the job.
    pub fn is_excluded(&self) -> bool {
        self.excluded.is_some()
    }

    /// Whether this process knows that others have gone on without it. One that is excluded for want of a
    /// majority does not.
    pub fn is_evicted(&self) -> bool {
        self.excluded == Some(Cause::LeftOut)
    }

    /// How many of the job's processes are known here to have failed.
    pub fn failures(&self) -> usize {
        self.worker.health.failed.len()
    }

    /// How many of them were left out while they may have been running.
    pub fn evictions(&self) -> usize {
        self.worker.health.evictions
    }

    /// How long this process has known of the latest of those.
    pub fn time_since_eviction(&self) -> Duration {
        self.worker.fabric.now().saturating_sub(self.worker.health.evicted_at)
    }

    /// Those of them that may still run, in ascending order.
    pub fn left_out(&self) -> Vec<Process> {
        let Worker { health: Health { failed, view, .. }, .. } = &self.worker;
        let may_run = |process: &Process| {
            failed[process] == Fate::LeftOut
                && !view.failure_log.dead.contains(self.worker.sorted_index(*process))
        };
        let mut processes: Vec<_> = failed.keys().copied().filter(may_run).collect();
        processes.sort_unstable();
        processes
    }

    /// If a member of `id` is silent, the error of a call that may be waiting for it outside the engine.
    pub fn check_none_silent(&self, id: CommId, call: &str) -> Result<(), Error> {
        if self.worker.health.view.silent.is_empty() {
            return Ok(());
        }
        let peer_table = &self.comms[&id].peer_table;
        let silent = self.worker.processes(&self.worker.health.view.silent);
        match silent.into_iter().filter_map(|process| peer_table.group.rank_of(process)).min() {
            Some(rank) => Err(peer_table.error(
                &self.worker,
                peer_table.blame(rank, Cause::Silent { whole_node: false }),
                call,
            )),
            None => Ok(()),
        }
    }

    /// If this process is excluded, the error of a call on `id`.
    pub fn check_own_membership(&self, id: CommId, call: &str) -> Result<(), Error> {
        self.excluded.map_or(Ok(()), |cause| Err(self.own_fault(id, cause, call)))
    }

    /// If this process is excluded or a member has failed, the error of a call on `id` that would succeed
    /// without anybody's help.
    pub fn check_members(&self, id: CommId, call: &str) -> Result<(), Error> {
        self.check_own_membership(id, call)?;
        let comm = &self.comms[&id];
        let Some(&rank) = comm.failed.first() else { return Ok(()) };
        let is_dead =
            self.worker.health.failed.get(&comm.peer_table.group.process(rank)) == Some(&Fate::Dead);
        let failure = comm.peer_table.blame(rank, if is_dead { Cause::Dead } else { Cause::LeftOut });
        Err(comm.peer_table.error(&self.worker, failure, call))
    }

    /// The error of a call on `id` that a process may not make while it is in doubt. It closes nothing.
    pub fn lacks_majority(&self, id: CommId, call: &str) -> Error {
        let mut error = self.own_fault(id, Cause::NoMajority, call);
        // The process has not failed for good, as the kind of that cause would say.
        error.kind = ErrorKind::ProcessFailed;
        error
    }

    pub(crate) fn own_fault(&self, id: CommId, cause: Cause, call: &str) -> Error {
        let peer_table = &self.comms[&id].peer_table;
        peer_table.error(&self.worker, peer_table.blame(peer_table.rank, cause), call)
    }

    /// Whether any communicator has been closed for a fault that takes seconds to be sure of.
    pub fn has_met_silence(&self) -> bool {
        let mut causes =
            self.comms.values().filter_map(|comm| Some(comm.error_state.comm_error?.failure.cause));
        causes.any(|cause| cause.loses_messages() && cause != Cause::Dead)
    }

    #[inline(never)]
    pub(crate) fn take_view(&mut self, bytes: &[u8]) {
        let Some(view) = decode::<View>(bytes) else { return };
        let old = std::mem::replace(&mut self.worker.health.view, view);
        let (me, failure_log) =
            (self.worker.sorted_index(self.worker.config.me), self.worker.health.view.failure_log.clone());
        // The deaths that an abort brings about are no news.
        if let Some(Abort { is_in_doubt, author, code }) = failure_log.abort {
            let is_news = author != me && old.failure_log.abort.is_none();
            return self
                .worker
                .async_events
                .extend(is_news.then_some(AsyncEvent::Abort { code, is_in_doubt }));
        }
        if failure_log != old.failure_log {
            self.worker.meet_newcomers();
            let evicted = failure_log.evicted();
            if failure_log.failed().contains(me) {
                return self.exclude(if evicted.contains(me) { Cause::LeftOut } else { Cause::NoMajority });
            }
            let news = failure_log.failed().without(&old.failure_log.failed());
            let dead = news.intersection(&failure_log.dead).without(&evicted).without(&failure_log.withdrawn);
            self.mark_failed(&dead, Fate::Dead);
            self.mark_failed(&news.without(&dead), Fate::LeftOut);
        }
        let (now, has_other_errors) =
            (self.worker.fabric.now(), self.worker.health.view.errors != old.errors);
        if has_other_errors {
            self.take_errors();
        }
        // Questions that a partition has lost must be put again when it heals.
        let has_heard_again = !self.worker.health.view.silent.covers(&old.silent);
        if has_other_errors || has_heard_again || failure_log.failed() != old.failure_log.failed() {
            self.new_comms.note_fault(now);
        }
        let Worker { health: Health { revocations, view, unreported_errors, .. }, everybody, .. } =
            &mut self.worker;
        revocations.review([&old, view], everybody, now, unreported_errors);
        if self.worker.health.view.silent != old.silent {
            self.review_windows();
        }
        self.take_decisions();
        self.end_rebuilds();
        self.judge_abandoned_agreements();
        self.warn_of_lost_spares(&old);
        if self.worker.health.view.stall_queries != old.stall_queries {
            self.answer_stall_queries();
        }
        self.end_if_job_is_over();
        self.share_new_comm_errors();
        self.worker.publish_report();
    }

    fn take_errors(&mut self) {
        for broadcast in self.worker.health.view.errors.clone() {
            if let Some(comm) = self.comms.get_mut(&broadcast.comm.id) {
                comm.take_error_broadcast(&mut self.worker, &broadcast);
            }
        }
        let mut subjects: Vec<_> =
            self.worker.health.view.errors.iter().map(|broadcast| broadcast.subject()).collect();
        subjects.sort_unstable();
        self.worker
            .health
            .unreported_errors
            .retain(|broadcast| subjects.binary_search(&broadcast.subject()).is_err());
    }

    pub(crate) fn mark_failed(&mut self, sorted_indices: &RangeSet, fate: Fate) {
        for process in self.worker.processes(sorted_indices) {
            if let Entry::Vacant(entry) = self.worker.health.failed.entry(process) {
                entry.insert(fate);
                if fate == Fate::LeftOut {
                    self.worker.health.evictions += 1;
                    self.worker.health.evicted_at = self.worker.fabric.now();
                }
                self.worker.fabric.forget(process);
                self.comms.values_mut().for_each(|comm| comm.lose(&mut self.worker, process, fate));
            }
        }
    }

    /// This process takes no further part: every call fails, and it says nothing more to anybody.
    pub(crate) fn exclude(&mut self, cause: Cause) {
        self.excluded = Some(cause);
        self.forget_unclaimed_agreements();
        for id in self.comm_ids() {
            self.with_comm(id, |comm, worker| comm.refuse_everything(worker, cause));
            self.refuse_agreements(id, cause);
        }
        self.end_rebuilds();
        self.end_if_job_is_over();
        self.run_tasks();
    }

    /// The channel to `peer` has given up on repairs for now. The frames of `comms` are stuck in it.
    #[cold]
    pub(crate) fn take_broken_channel(&mut self, peer: Process, comms: &[CommId], is_damaged: bool) {
        // No data depends on a stall query, and its receiver may only have no descriptor left.
        if !self.worker.config.timeouts || comms == [CommId::STALL_QUERIES] {
            return;
        }
        self.worker.read_clock();
        self.worker.health.outages.note_stuck_frames(self.worker.clock);
        // No communicator here can speak for such frames, and the peer cannot see that they are missing.
        let is_stray = |id: &CommId| *id != CommId::STALL_QUERIES && !self.comms.contains_key(id);
        let has_strays = comms.iter().any(is_stray);
        if has_strays {
            self.answers.note_stuck_frames(peer, is_damaged, self.worker.clock);
            self.note_forgotten_break(peer, link_fault(is_damaged));
        }
        self.give_up_on_link(peer, is_damaged, |comm, worker, rank| {
            comms.contains(&comm.peer_table.id)
                || comm.is_held_up_by(worker, rank)
                || has_strays && comm.has_long_awaited(worker, rank)
        });
    }

    /// Stops the traffic with `peer` in the communicators that `affects` picks.
    pub(super) fn give_up_on_link(
        &mut self,
        peer: Process,
        is_damaged: bool,
        affects: impl Fn(&Comm<F>, &Worker<F>, Rank) -> bool,
    ) {
        for comm in self.comms.values_mut() {
            if let Some(rank) = comm.peer_table.group.rank_of(peer)
                && affects(comm, &self.worker, rank)
            {
                comm.lose_link(&mut self.worker, rank, link_fault(is_damaged));
            }
        }
        self.share_new_comm_errors();
    }

    /// Looks at whatever began before the request numbered `fresh`, and tells the agent what has stalled.
    pub(crate) fn beat(&mut self, fresh: u64) {
        self.answer_stall_queries();
        self.enter_barrier_if_drained();
        self.worker.health.deadlock_probes.beat(self.worker.requests.history(), self.worker.clock);
        if self.worker.health.is_finalizing {
            self.take_part_in_deadlock_probes(std::iter::empty(), None);
        }
        self.worker.requests.wake_all();
        let insisted =
            self.worker.requests.insisted.and_then(|request| self.worker.requests.pending_in(request));
        let insisted = insisted.filter(|id| self.comms.contains_key(id)).map(|id| [id, self.side(id)]);
        let (mut waits, mut stalled) = (Waits::default(), Vec::<(_, _, Vec<Rank>)>::new());
        for id in self.comm_ids() {
            let Some(comm) = self.comms.get_mut(&id) else { continue };
            if let Some((serial, peers)) = comm.beat(&mut self.worker, fresh) {
                let is_insisted = insisted.is_some_and(|ids| ids.contains(&id));
                stalled.push(((!is_insisted, !comm.has_open_call(&self.worker), serial), id, peers));
            }
            if self.comms[&id].agreements.is_put_off {
                self.enter_next_agreement(id);
            }
            self.retire(id);
        }
        stalled.sort_unstable();
        let mut overflow = Vec::new();
        self.share_out_stall_queries(
            stalled.iter().map(|(_, id, peers)| (*id, &peers[..])),
            &mut waits.stall_queries,
            &mut overflow,
        );
        self.answers.add_replies(&self.worker, &mut waits.stall_queries, &mut overflow);
        self.share_out_doubts(&mut waits.stall_queries, &mut overflow);
        waits.stall_queries.extend(self.overflow.ask(&mut self.worker, &overflow));
        waits.stall_queries.extend(self.roll_calls.stall_queries());
        self.add_welcomes(&mut waits.stall_queries);
        self.end_rebuilds();
        self.end_calls_without_quorum();
        self.judge_abandoned_agreements();
        self.report_if_done();
        self.end_finalizing_if_due();
        let is_needed = waits != Waits::default() || self.is_asked();
        // Once the job has finished, other nodes exit and refuse connections.
        let may_test = self.worker.config.timeouts && !self.worker.health.view.failure_log.is_finished;
        if is_needed && may_test {
            self.worker.fabric.check_reach();
        }
        self.test_needed_links(stalled.iter().filter(|_| may_test).map(|(_, id, peers)| (*id, &peers[..])));
        let stall = if is_needed && may_test { self.worker.fabric.longest_stall() } else { None };
        self.worker.health.report.stall = stall.map(|(link, time)| Stall {
            node: self.worker.node_of(link.peer),
            time,
            is_damaged: link.is_damaged,
        });
        self.worker.health.report.waits = waits;
        self.worker.is_seeking_afar &= self.comms.values().any(|comm| comm.is_seeking());
        self.share_new_comm_errors();
        self.worker.publish_report();
    }

    /// The agents carry the first of the `stalled` communicators' stall queries, and the channels the rest.
    fn share_out_stall_queries<'a>(
        &self,
        stalled: impl Iterator<Item = (CommId, &'a [Rank])>,
        reported: &mut Vec<StallQuery>,
        overflow: &mut Vec<StallQuery>,
    ) {
        let locals = self.worker.sorted_indices_on(self.worker.node_of(self.worker.config.me)).len();
        let (mut calls, mut waits) = (0, 0);
        let is_about_call = |stall_query: &&StallQuery| matches!(stall_query.topic, Topic::Collective(_));
        let in_tree: FxHashSet<_> =
            self.overflow.standing().filter(is_about_call).map(|it| it.comm.id).collect();
        for (id, peers) in stalled {
            let Some(comm) = self.comms.get(&id) else { continue };
            for stall_query in comm.stall_queries(&self.worker, peers) {
                if is_about_call(&&stall_query) {
                    calls += 1;
                    // A question that has taken to the tree must go on in it, or it might not reach all.
                    if calls > REPORTED_STALLS || in_tree.contains(&id) {
                        overflow.push(StallQuery {
                            about: comm.tree_sorted_indices(&self.worker),
                            ..stall_query.clone()
                        });
                    }
                    reported.extend((calls <= REPORTED_STALLS).then_some(stall_query));
                } else {
                    waits += 1;
                    let has_room = waits <= (REPORTED_WAITS_PER_NODE / locals).clamp(1, REPORTED_STALLS);
                    if has_room { reported.push(stall_query) } else { overflow.push(stall_query) }
                }
            }
        }
    }
}

pub(super) fn link_fault(is_damaged: bool) -> Cause {
    if is_damaged { Cause::Damaged } else { Cause::LinkDown }
}

impl<F: Fabric> Engine<F> {
    /// Does what [`Comm::note_break`] would have done, for frames of forgotten communicators that are stuck on their way to `peer`.
    /// Only the first report is judged, since a peer is heard again before its channel has been repaired.
    pub(super) fn note_forgotten_break(&mut self, peer: Process, cause: Cause) {
        let (is_silent, witness) = (self.is_silent(peer), self.worker.config.me);
        let losses = &mut self.worker.requests.losses;
        if std::mem::take(losses.forgotten_receivers.entry(peer)) && !is_silent {
            losses.give_up(peer, Failure { cause, culprit: peer, witness }, None);
        }
    }
}
