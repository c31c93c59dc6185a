//! Waits for messages that only a deadline ends.
//!
//! A wait is an *orphan* if all its peers have finalized or freed the communicator. A caller that blocks on
//! one gets an error at once. But one that only tests it may be about to cancel it, and another thread may
//! yet send to a receive from any rank. Those fail once the process has done nothing else for as long as a
//! collective may wait.
//!
//! If only some requests of a wait are orphans, one fails once the rest are known to be in a [deadlock](super::deadlocks).
//!
//! A request to a *departed member*, whose leaving has already closed some communicator, fails at once,
//! however it is waited for and whatever is beside it. No correct program has such a member, so there is no
//! cancellation to allow for.
//!
//! A wait for a live rank has no deadline, unless the [job](crate::JobConfig::message_deadline) sets one.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_plan::Rank;
use shoal_wire::{Cause, CommId, Envelope, Fabric, Failure, Tag};

use crate::comm::Comm;
use crate::limits::{LATE_WARNING, STALL};
use crate::p2p::Pattern;
use crate::worker::Worker;
use crate::{AsyncEvent, Engine, Error, Request};

/// Since when the caller has been waiting for what.
#[derive(Default)]
pub(crate) struct MessageDeadlines {
    since: FxHashMap<(Subject, Manner), Duration>,
    /// The [history](crate::request::Requests::history) of requests as it was last seen.
    history: u64,
    /// Whether there has been a send since `history` was seen. A short send needs no request.
    pub has_sent: bool,
    has_warned: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    /// The first request, if the caller waits for several.
    Request(Request),
    /// Threads that block for different tags wait apart. One that goes round several without blocking has one wait.
    Probe(CommId, Option<Rank>, Option<Tag>),
}

/// `Casual` and `Orphan` start again whenever the process sends, or any of its requests starts or ends.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Manner {
    /// A thread blocks on this alone.
    Sole,
    /// The request or probe is tested, or is one of several.
    Casual,
    Orphan,
    /// The request has failed, and is tested with others that go on.
    Failed,
}

impl<F: Fabric> Worker<F> {
    /// Whether any wait could be past a deadline, or part of a deadlock that somebody is looking for.
    #[inline]
    pub fn keeps_message_deadlines(&self) -> bool {
        self.anybody_spent || self.config.message_deadline.is_some() || self.deadlock_probes.is_any_open()
    }

    /// How long the caller has waited for `subject` in this manner, counted from the first call.
    fn waited(&mut self, subject: Subject, manner: Manner) -> Duration {
        let Self { message_deadlines, requests, clock, .. } = self;
        let has_sent = std::mem::take(&mut message_deadlines.has_sent);
        if std::mem::replace(&mut message_deadlines.history, requests.history()) != message_deadlines.history
            || has_sent
        {
            message_deadlines.since.retain(|&(subject, manner), _| match subject {
                Subject::Request(request) if manner == Manner::Failed => requests.has_failed(request),
                Subject::Request(request) => manner == Manner::Sole && requests.pending_in(request).is_some(),
                Subject::Probe(..) => manner == Manner::Sole,
            });
            message_deadlines.since.shrink_to(16);
        }
        *clock - *message_deadlines.since.entry((subject, manner)).or_insert(*clock)
    }

    fn is_overdue(&mut self, subject: Subject, is_sole: bool) -> bool {
        let Some(limit) = self.config.message_deadline.filter(|_| self.config.timeouts) else { return false };
        self.read_clock();
        self.waited(subject, if is_sole { Manner::Sole } else { Manner::Casual }) >= limit
    }

    /// Whether it is worth finding out if the wait is an orphan, which is slow.
    fn is_idle_in(&mut self, subject: Subject) -> bool {
        self.anybody_spent && self.waited(subject, Manner::Casual) >= STALL
    }

    fn is_orphan_overdue(&mut self, subject: Subject, failure: Failure) -> bool {
        let waited = self.waited(subject, Manner::Orphan);
        if waited >= LATE_WARNING && !std::mem::replace(&mut self.message_deadlines.has_warned, true) {
            let (Failure { culprit, witness, .. }, seconds) = (failure, waited.as_secs());
            let node = &self.config.node_names[self.config.nodes.at(self.config.me)];
            self.async_events.push_back(AsyncEvent::Warning(format!(
                "rank {witness} on node {node} has waited {seconds} s for rank {culprit}, \
                 which has finalized or freed the group"
            )));
        }
        self.config.timeouts && waited >= self.config.deadline
    }
}

impl<F: Fabric> Engine<F> {
    /// Says that the caller is testing whether any of `requests` has completed, which counts towards their deadlines.
    #[inline]
    pub fn test(&mut self, requests: impl Iterator<Item = Request> + Clone) {
        if self.worker.keeps_message_deadlines() {
            self.keep_message_deadline(requests, false);
        }
    }

    /// For a caller that is testing whether all of `requests` have completed. If one has failed, this is the time since
    /// it first found so.
    pub fn failure_age(&mut self, mut requests: impl Iterator<Item = Request> + Clone) -> Option<Duration> {
        self.give_up_on_departed_member(requests.clone());
        let failed = requests.find(|&request| self.worker.requests.has_failed(request))?;
        self.worker.read_clock();
        Some(self.worker.waited(Subject::Request(failed), Manner::Failed))
    }

    /// Fails the first of `requests` that waits for a departed member. Returns whether there was one.
    fn give_up_on_departed_member(&mut self, mut requests: impl Iterator<Item = Request>) -> bool {
        if !self.worker.departed_members.is_empty()
            && let Some((comm, request, failure)) =
                requests.find_map(|request| self.first_if_all([request], Comm::betrayal))
        {
            self.with_comm(comm, |comm, worker| comm.give_up(worker, request, failure));
            return true;
        }
        false
    }

    #[cold]
    pub(crate) fn keep_message_deadline(
        &mut self,
        requests: impl Iterator<Item = Request> + Clone,
        is_blocking: bool,
    ) {
        let mut listed = requests.clone();
        let Some(first) = listed.next().filter(|&first| !self.is_complete(first)) else { return };
        if self.give_up_on_departed_member(requests.clone()) {
            return;
        }
        let (subject, is_one_of_several) = (Subject::Request(first), listed.next().is_some());
        if self.worker.is_overdue(subject, is_blocking && !is_one_of_several) {
            let parts: Vec<_> = requests.clone().flat_map(|request| self.proxies(request)).collect();
            // The library's own messages, in the job's communicator, are not the program's to limit.
            for part in parts {
                if let Some(comm) = self.worker.requests.pending_in(part).filter(|&id| id != CommId::JOB)
                    && self.with_comm(comm, |comm, worker| comm.expire(worker, part))
                {
                    return;
                }
            }
        }
        if is_blocking {
            self.look_for_deadlock(requests.clone(), None, is_one_of_several);
        }
        if self.worker.is_idle_in(subject)
            && let Some((comm, request, failure)) =
                self.first_if_all(requests, |comm, worker, part| comm.bereavement(worker, part))
            && self.worker.is_orphan_overdue(subject, failure)
        {
            self.with_comm(comm, |comm, worker| comm.give_up(worker, request, failure));
        }
    }

    /// Like [`Self::keep_message_deadline`], for a probe that has given `found`.
    #[cold]
    pub(crate) fn keep_message_deadline_over_probe(
        &mut self,
        (id, pattern): (CommId, Pattern),
        is_blocking: bool,
        mut found: Result<Option<Envelope>, Error>,
    ) -> Result<Option<Envelope>, Error> {
        if is_blocking && found == Ok(None) {
            self.look_for_deadlock(std::iter::empty(), Some((id, pattern.source)), false);
        }
        let (worker, comm, subject) = (
            &mut self.worker,
            &self.comms[&id],
            Subject::Probe(id, pattern.source, pattern.tag.filter(|_| is_blocking)),
        );
        let peer_table = &comm.peer_table;
        if found == Ok(None) {
            let failure = if id != CommId::JOB && worker.is_overdue(subject, is_blocking) {
                Some(peer_table.blame(pattern.source.unwrap_or(peer_table.rank), Cause::Overdue))
            } else {
                let orphan =
                    worker.is_idle_in(subject).then(|| comm.last_departure(pattern.source)).flatten();
                orphan.filter(|&failure| worker.is_orphan_overdue(subject, failure))
            };
            let Some(failure) = failure else { return found };
            found = Err(peer_table.message_error(worker, failure, &pattern.describe()));
        }
        for manner in [Manner::Sole, Manner::Casual, Manner::Orphan] {
            worker.message_deadlines.since.remove(&(subject, manner));
        }
        found
    }

    /// Dismisses an idle spare at the deadline. Returns whether the deadline has yet to come.
    pub(crate) fn is_spare_on_notice(&mut self) -> bool {
        let worker = &mut self.worker;
        let Some(limit) =
            worker.config.message_deadline.filter(|_| self.world.is_none() && worker.config.timeouts)
        else {
            return false;
        };
        if worker.clock >= limit && !std::mem::replace(&mut worker.message_deadlines.has_warned, true) {
            let (me, seconds) = (worker.config.me, limit.as_secs_f64());
            let warning = format!(
                "spare process {me} exits, as no rebuild took it within SHOAL_MESSAGE_DEADLINE ({seconds} s)"
            );
            worker.async_events.extend([AsyncEvent::Warning(warning), AsyncEvent::Dismissed]);
        }
        worker.clock < limit
    }
}
