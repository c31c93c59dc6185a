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
//! A wait for a live rank fails only in a deadlock. It has no deadline, unless the [job](crate::JobConfig::message_deadline) sets one.

use std::time::Duration;

use shoal_wire::{Cause, CommId, Envelope, Fabric};

use crate::base::{Error, Request};
use crate::comm::Comm;
use crate::engine::Engine;
use crate::p2p::Pattern;
use crate::worker::{AsyncEvent, Manner, Subject};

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
        if !self.worker.health.departed_members.is_empty()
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
        if is_blocking && self.look_for_deadlock(requests.clone(), None, is_one_of_several) {
            return self.fail_for_deadlock(first);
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
        let is_deadlocked = is_blocking
            && found == Ok(None)
            && self.look_for_deadlock(std::iter::empty(), Some((id, pattern.source)), false);
        let (worker, comm, subject) = (
            &mut self.worker,
            &self.comms[&id],
            Subject::Probe(id, pattern.source, pattern.tag.filter(|_| is_blocking)),
        );
        let peer_table = &comm.peer_table;
        if found == Ok(None) {
            let failure = if is_deadlocked {
                Some(peer_table.blame(pattern.source.unwrap_or(peer_table.rank), Cause::Deadlock))
            } else if id != CommId::JOB && worker.is_overdue(subject, is_blocking) {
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
            worker.health.message_deadlines.since.remove(&(subject, manner));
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
        if worker.clock >= limit && !std::mem::replace(&mut worker.health.message_deadlines.has_warned, true)
        {
            let (me, seconds) = (worker.config.me, limit.as_secs_f64());
            let warning = format!(
                "spare process {me} exits, as no rebuild took it within SHOAL_MESSAGE_DEADLINE ({seconds} s)"
            );
            worker.async_events.extend([AsyncEvent::Warning(warning), AsyncEvent::Dismissed]);
        }
        worker.clock < limit
    }
}
