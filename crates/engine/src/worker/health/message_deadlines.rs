//! For how long the caller has waited for each message.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_plan::Rank;
use shoal_wire::{CommId, Fabric, Failure, Tag};

use super::Health;
use crate::base::Request;
use crate::base::limits::{LATE_WARNING, STALL};
use crate::worker::{AsyncEvent, Worker};

/// Since when the caller has been waiting for what.
#[derive(Default)]
pub(crate) struct MessageDeadlines {
    pub since: FxHashMap<(Subject, Manner), Duration>,
    /// The [history](crate::base::Requests::history) of requests as it was last seen.
    history: u64,
    /// Whether there has been a send since `history` was seen. A short send needs no request.
    pub has_sent: bool,
    pub has_warned: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Subject {
    /// The first request, if the caller waits for several.
    Request(Request),
    /// Threads that block for different tags wait apart. One that goes round several without blocking has one wait.
    Probe(CommId, Option<Rank>, Option<Tag>),
}

/// `Casual` and `Orphan` start again whenever the process sends, or any of its requests starts or ends.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Manner {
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
        self.health.anybody_spent
            || self.config.message_deadline.is_some()
            || self.health.deadlock_probes.is_any_open()
            || self.health.deadlock_probes.stale_history == Some(self.requests.history())
    }

    /// How long the caller has waited for `subject` in this manner, counted from the first call.
    pub fn waited(&mut self, subject: Subject, manner: Manner) -> Duration {
        let Self { health: Health { message_deadlines, .. }, requests, clock, .. } = self;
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

    pub fn is_overdue(&mut self, subject: Subject, is_sole: bool) -> bool {
        let Some(limit) = self.config.message_deadline.filter(|_| self.config.timeouts) else { return false };
        self.read_clock();
        self.waited(subject, if is_sole { Manner::Sole } else { Manner::Casual }) >= limit
    }

    /// Whether it is worth finding out if the wait is an orphan, which is slow.
    pub fn is_idle_in(&mut self, subject: Subject) -> bool {
        self.health.anybody_spent && self.waited(subject, Manner::Casual) >= STALL
    }

    pub fn is_orphan_overdue(&mut self, subject: Subject, failure: Failure) -> bool {
        let waited = self.waited(subject, Manner::Orphan);
        if waited >= LATE_WARNING && !std::mem::replace(&mut self.health.message_deadlines.has_warned, true) {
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
