//! Create queries: how a process that waits in a creation learns of an error at a peer, which does not know whom to
//! tell.
//!
//! A from-group creation on the job's communicator has no parent to close, and the leaders of a connection know of each
//! other only by their arguments. So whoever waits long for a control message sends *queries*, which say where the
//! message is to go. Three kinds of process act on one:
//!
//! - One that has [rejected](super::invalid) such a call, for its invalid arguments, now plays its part on that edge.
//! - A leader that has yet to come sends a *forecast*, if members have told
//!   it (`comm/intercomm_failure.rs`) that their call has failed. The waiter gives up, and leaves its
//!   control messages for the call that is still to be made.
//! - One that has skipped a from-group creation to recover, and now waits for the waiter in an agreement, sends a forecast too.
//!
//! Queries also reveal two processes that have long waited for each other in different calls, as when they give
//! different tags. Unless either has another thread, these calls are *crossed* for good. Both fail, and each rejects
//! the other's. A from-group creation is also crossed with a wait for a collective of its parent, and that closes the
//! parent.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_plan::Rank;
use shoal_wire::{Cause, CommId, Fabric, Failure, Process};

use super::from_group::CALL;
use super::invalid::{Address, is_invalid_create};
use super::retractions::Retractions;
use crate::base::limits::{CROSSED_AFTER, LATE_WARNING, STALL, UNANSWERED_CREATE_QUERIES};
use crate::base::{Finding, Group, Request};
use crate::comm::{Comm, CommState};
use crate::engine::Engine;
use crate::engine::task::Work;
use crate::worker::{Answer, CreateQuery, CreateQuestion};

/// A peer whose query this process could not answer, and its latest query.
#[derive(Clone, Copy)]
struct Waiter {
    comm: CommId,
    rank: Rank,
    create_query: CreateQuery,
    heard_at: Duration,
}

#[derive(Default)]
pub(crate) struct CreateQueries {
    /// Kept because a waiter that has given up sends no more queries.
    unanswered: VecDeque<Waiter>,
    /// A stuck waiter has asked since the caller's wait was last held against the waiters.
    pub(crate) may_be_crossed: bool,
    /// The latest forecast to arrive: the waiting leader's context id, and the failure.
    pub(crate) forecast: Option<(u64, Finding)>,
    /// How many requests had been made when this process last got a new communicator.
    pub created_at: u64,
    pub(super) retractions: Retractions,
}

/// When a call is to send its next queries.
pub(crate) struct Schedule {
    due: Duration,
    interval: Duration,
}

impl Schedule {
    pub fn new(now: Duration, interval: Duration) -> Self {
        Self { due: now + STALL, interval }
    }

    pub fn take_turn(&mut self, now: Duration) -> bool {
        let is_due = now >= self.due;
        if is_due {
            self.due = now + self.interval;
        }
        is_due
    }
}

impl<F: Fabric> Engine<F> {
    /// The peers that are known to have waited for this process in vain, and to which a rejection can be played.
    pub(crate) fn unanswered_waiters(&self) -> Vec<(Address, Rank)> {
        let is_owed = |it: &&Waiter| {
            !it.create_query.question.has_parent && self.is_awaited(it.comm, it.rank, it.create_query)
        };
        let waiters = self.create_queries.unanswered.iter().filter(is_owed);
        waiters.map(|it| (address_of(it.create_query, it.comm), it.rank)).collect()
    }

    /// Whether a call that has `waited` so long is stuck, with no other thread to make another call.
    pub(crate) fn is_stuck(&self, waited: Duration) -> bool {
        waited >= CROSSED_AFTER && !self.worker.fabric.has_other_callers()
    }

    /// The failure, if the calls are crossed: `peer` is stuck waiting for this process, which is stuck waiting for it
    /// in `receive`.
    pub(crate) fn crossed_call_with(
        &self,
        address: Address,
        peer: Rank,
        receive: Request,
        waited: Duration,
    ) -> Option<Failure> {
        let id = address.comm;
        let (stuck_for, process) = (waited.checked_sub(CROSSED_AFTER)?, self.group(id).process(peer));
        let is_crossed = |waiter: &Waiter| {
            waiter.create_query.question.is_stuck
                && waiter.heard_at + stuck_for >= self.worker.clock
                && self.group(waiter.comm).process(waiter.rank) == process
                && self.is_unanswered(waiter.comm, waiter.rank, waiter.create_query)
        };
        // A long control message may take any time to arrive, once it has been matched.
        let incoming = &self.comms[&id].incoming;
        let is_unmatched = || incoming.count_posted(address.pattern(peer)) > 0 && !incoming.awaits_window();
        // The peer may have noticed first, and rejected this call.
        let is_rejected =
            self.worker.requests.peek(receive).is_some_and(|it| it.as_ref().is_ok_and(is_invalid_create));
        (self.create_queries.unanswered.iter().any(is_crossed)
            && (is_rejected || is_unmatched())
            && self.is_stuck(waited))
        .then(|| self.comms[&id].peer_table.blame(peer, Cause::Crossed))
    }

    /// For a caller that blocks until one of `requests` completes, or all if it `needs_all`. If that needs a collective which
    /// a stuck waiter has yet to enter, its communicator is closed.
    #[cold]
    pub(crate) fn look_for_crossed_collective(
        &mut self,
        requests: impl Iterator<Item = Request>,
        needs_all: bool,
    ) {
        self.create_queries.may_be_crossed = false;
        if self.worker.fabric.has_other_callers() {
            return;
        }
        let mut waiters = requests.map(|request| self.waiter_across(request));
        let crossed = if needs_all {
            waiters.flatten().next()
        } else {
            waiters.try_fold(None, |_, it| it.map(Some)).flatten()
        };
        if let Some(Waiter { comm, rank, .. }) = crossed {
            self.with_comm(comm, |comm, worker| {
                comm.close(worker, comm.peer_table.blame(rank, Cause::Crossed))
            });
            self.has_news = true;
        }
    }

    /// A peer that is stuck waiting for this process, and has yet to enter the collective `request`, which needs it.
    fn waiter_across(&self, request: Request) -> Option<Waiter> {
        let id = self.worker.requests.pending_in(request)?;
        let (comm, task) =
            (self.comms.get(&id)?, self.tasks.get(&request.index).filter(|it| it.request == request));
        let is_across = |&&Waiter { comm: parent, rank, create_query: query, .. }: &&Waiter| {
            let is_later = |request| comm.collectives.is_beyond(request, query.calls);
            let is_needed = || match task.map(|task| &task.work) {
                Some(Work::Continuation(barrier, _)) => is_later(*barrier),
                Some(Work::Sequence(sequence)) => sequence.parts().any(is_later),
                Some(Work::Exchange(it)) => {
                    it.number > query.calls && it.senders(comm).any(|from| from == rank)
                }
                _ => is_later(request),
            };
            parent == id
                && query.question.is_stuck
                && query.question.has_parent
                && self.is_unanswered(id, rank, query)
                && is_needed()
                && !comm.outgoing.has_tag_for(rank, address_of(query, id).control_message_tag())
        };
        self.create_queries.unanswered.iter().find(is_across).copied()
    }

    /// Sends `peer` a query for this call's control message, unless that has come or is coming.
    pub(crate) fn send_query(&mut self, address: Address, peer: Rank, question: CreateQuestion) {
        let Address { comm: id, tag, members } = address;
        self.with_comm(id, |comm, worker| {
            let posted = comm.incoming.count_posted(address.pattern(peer));
            let Some(earlier) = posted.checked_sub(1) else { return };
            let heard = comm.peer_table.channel_mut(peer).frames_received();
            let calls = comm.collectives.calls;
            worker.send_answer(
                comm.peer_table.group.process(peer),
                id,
                &Answer::CreateQuery(CreateQuery { tag, members, question, earlier, heard, calls }),
            );
        });
    }

    /// Acts on the queries and forecasts that have arrived.
    #[cold]
    pub(crate) fn heed_create_queries(&mut self) {
        for (id, from, answer) in std::mem::take(&mut self.worker.health.create_queries) {
            if let Answer::CreateQuery(query) = answer
                && let Some(retraction) = query.question.retraction
            {
                self.create_queries.retractions.note(address_of(query, id), from, retraction);
            }
            match answer {
                Answer::CreateQuery(create_query) if self.is_awaited(id, from, create_query) => {
                    self.heed(id, from, create_query)
                }
                Answer::Forecast(name, finding) if finding.failure.fits(self.config().nodes.len()) => {
                    self.create_queries.forecast = Some((name, finding));
                }
                _ => {}
            }
        }
    }

    /// Whether a query still stands. False if this process is in the call, or has sent anything since, which may be the
    /// awaited message.
    fn is_unanswered(&self, id: CommId, from: Rank, create_query: CreateQuery) -> bool {
        self.comms.get(&id).is_some_and(|comm| {
            comm.state != CommState::Retired
                && comm.peer_table.channel(from).unwrap_or_default().frames_sent() == create_query.heard
                && comm.incoming.count_posted(address_of(create_query, id).pattern(from)) == 0
        })
    }

    /// Whether `from` has made a call with this address that this process has yet to make, whatever else they have exchanged.
    fn has_control_message(&self, address: Address, from: Rank) -> bool {
        let pattern = address.pattern(from);
        self.comms
            .get(&address.comm)
            .is_some_and(|it| it.state != CommState::Retired && it.incoming.has_unexpected(pattern))
    }

    fn is_awaited(&self, id: CommId, from: Rank, create_query: CreateQuery) -> bool {
        self.is_unanswered(id, from, create_query)
            || self.has_control_message(address_of(create_query, id), from)
    }

    /// Keeps a waiter's query. It replaces that waiter's earlier ones, except those whose control messages are still
    /// here.
    fn remember_waiter(&mut self, comm: CommId, rank: Rank, create_query: CreateQuery) {
        self.worker.read_clock();
        let mut waiters = std::mem::take(&mut self.create_queries.unanswered);
        waiters.retain_mut(|old| {
            let is_same = (old.comm, old.rank) == (comm, rank);
            old.create_query.question.is_stuck &= !is_same;
            let address = address_of(old.create_query, comm);
            !is_same || address != address_of(create_query, comm) && self.has_control_message(address, rank)
        });
        if waiters.len() == UNANSWERED_CREATE_QUERIES {
            waiters.pop_front();
        }
        waiters.push_back(Waiter { comm, rank, create_query, heard_at: self.worker.clock });
        self.create_queries.unanswered = waiters;
    }

    /// Whether this process has entered the call in which `peer` waits, and has not ended it.
    pub(crate) fn is_in_call(&self, address: Address, peer: Rank) -> bool {
        self.tasks.values().any(|task| match &task.work {
            Work::Connection(connection) => connection.swaps_with(address, peer),
            Work::CreateFromGroup(create_from_group) => create_from_group.address == address,
            _ => false,
        })
    }

    /// Warns that this process is late. A waiter [spares](crate::engine::task::StallDeadline) a peer that waits itself. So in a ring
    /// of different calls nobody would be named.
    fn confess_lateness(&mut self, address: Address, waiter: Rank) {
        let is_known = |old: &Waiter| {
            (address_of(old.create_query, old.comm), old.rank) == (address, waiter)
                && old.create_query.question.is_overdue
        };
        let comm = &self.comms[&address.comm];
        if comm.tasks > 0
            && !self.create_queries.unanswered.iter().any(is_known)
            && !self.is_in_call(address, waiter)
        {
            self.worker.warn_of_lateness(&comm.peer_table.group, comm.peer_table.rank, CALL, LATE_WARNING);
        }
    }

    fn heed(&mut self, id: CommId, from: Rank, create_query: CreateQuery) {
        self.create_queries.may_be_crossed |=
            create_query.question.is_stuck && create_query.question.has_parent;
        let address = address_of(create_query, id);
        if !create_query.question.has_parent && self.is_barred(address, from) {
            for _ in 0..=create_query.earlier {
                self.play(address, from);
            }
            return;
        }
        while !create_query.question.has_parent && self.play_if_owed(address, from) {
            if !self.has_control_message(address, from) {
                return;
            }
        }
        if create_query.question.is_overdue {
            self.confess_lateness(address, from);
        }
        self.remember_waiter(id, from, create_query);
        let waiter = self.group(id).process(from);
        let is_recovering = |comm| self.comms.get(&comm).is_some_and(|it| it.agreements.is_pending());
        let forecast = || match create_query.question.departed_member {
            Some(culprit) => {
                let failure = Failure { cause: Cause::Departed, culprit, witness: waiter };
                (self.comms[&id].creates_from_group == 0 && failure.fits(self.config().nodes.len()))
                    .then(|| Finding::among(&self.worker.everybody, failure))
            }
            None if self.is_in_call(address, from) => None,
            None if id == CommId::JOB => {
                create_query.question.holds_up.is_some_and(is_recovering).then(|| {
                    let failure =
                        Failure { cause: Cause::Revoked, culprit: self.config().me, witness: waiter };
                    Finding::among(&self.worker.everybody, failure)
                })
            }
            None => self.forecast_for(waiter, create_query.earlier),
        };
        if let Some(name) = create_query.question.name
            && let Some(finding) = forecast()
        {
            self.worker.send_answer(waiter, id, &Answer::Forecast(name, finding));
        }
    }

    /// The failure of a connection that this process has yet to lead, and that may be with `waiter` after so many
    /// `earlier` ones. It is none of the waiter's concern once the program has moved on: it is recovering, or has made
    /// a communicator since.
    fn forecast_for(&self, waiter: Process, earlier: usize) -> Option<Finding> {
        let is_owed = |comm: &&Comm<F>| {
            comm.joining.count_failed_calls(waiter, self.create_queries.created_at) > earlier
                && comm.state == CommState::InUse
                && comm.peer_table.group.rank_of(waiter).is_none()
                && !comm.agreements.is_pending()
                && !comm.peer_table.is_forewarned.get()
        };
        let comm =
            self.comms.values().map(Box::as_ref).filter(is_owed).min_by_key(|comm| comm.peer_table.id)?;
        Some(Finding::among(&comm.peer_table.group, comm.error_state.comm_error?.failure))
    }

    /// A member of `group`, other than this process, that has not been heard of for too long.
    pub(crate) fn first_silent(&self, group: &Group) -> Option<Process> {
        if self.worker.health.view.silent.is_empty() {
            return None;
        }
        let silent =
            group.sorted_indices(&self.worker.everybody).intersection(&self.worker.health.view.silent);
        self.worker.processes(&silent).into_iter().find(|&process| process != self.config().me)
    }
}

/// The call that a query is about, if it came by `comm`.
fn address_of(query: CreateQuery, comm: CommId) -> Address {
    Address { comm, tag: query.tag, members: query.members }
}
