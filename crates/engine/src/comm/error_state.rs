//! What a failure does to a communicator: which calls it ends, and which channels it breaks.

use shoal_agent::control::{CommError, CommKey, ErrorBroadcast, View};
use shoal_plan::Rank;
use shoal_wire::{Cause, Fabric, Failure, Origin, Process};

use super::Comm;
use super::given_up::Recovery;
use crate::base::limits::REPORTED_ERRORS;
use crate::worker::{Fate, Worker};

/// Whether a communicator is closed, and why. An error needs no consensus: whoever finds one announces it.
#[derive(Default)]
pub(crate) struct ErrorState {
    pub comm_error: Option<CommError>,
    /// Another communicator announces errors for this one, which is a shadow communicator or a local group of
    /// one.
    pub is_quiet: bool,
    /// The number of the earliest call that has failed to make a duplicate here. Such calls run in turn, so
    /// no later one can have ended anywhere. But a later one may be the first to be seen to fail.
    first_lost_duplicate: Option<u64>,
    /// Set if the program has recovered since the communicator was closed.
    pub(super) last_recovery: Option<Recovery>,
}

fn is_in_failure_log(comm_error: &CommError) -> bool {
    matches!(comm_error.failure.cause, Cause::Dead | Cause::LeftOut)
}

impl<F: Fabric> Comm<F> {
    /// Refuses collectives from now on, here and everywhere.
    pub fn close(&mut self, worker: &mut Worker<F>, failure: Failure) {
        self.raise(worker, CommError { failure, revoked: false });
    }

    /// Adopts an error that was reached here, and announces it if it is news.
    pub fn raise(&mut self, worker: &mut Worker<F>, comm_error: CommError) {
        if self.adopt(worker, comm_error) && !self.error_state.is_quiet {
            self.announce(worker);
        }
    }

    /// Makes this the communicator's error, and ends what it forbids. Returns whether it was news.
    fn adopt(&mut self, worker: &mut Worker<F>, comm_error: CommError) -> bool {
        let known = self.error_state.comm_error;
        let is_news = known.is_none_or(|known| comm_error.revoked && !known.revoked);
        if is_news {
            self.error_state.comm_error =
                Some(CommError { revoked: comm_error.revoked, ..known.unwrap_or(comm_error) });
            worker.health.has_new_comm_error = true;
            if comm_error.failure.cause == Cause::Departed && comm_error.failure.fits(self.peer_table.size())
            {
                let departed_member = self.peer_table.group.process(comm_error.failure.culprit);
                if !worker.health.departed_members.contains(&departed_member) {
                    worker.health.departed_members.push(departed_member);
                }
            }
            worker.health.outages.closed_comms += u64::from(comm_error.failure.cause.breaks_link());
            self.enforce(worker, comm_error.failure);
            if comm_error.revoked && !self.error_state.is_quiet && self.peer_table.size() > 1 {
                let broadcast =
                    self.error_broadcast(worker, self.error_state.comm_error.unwrap_or(comm_error));
                worker.health.revocations.keep(broadcast, self.peer_table.group.clone(), worker.fabric.now());
            }
        }
        is_news
    }

    /// Has the agent tell all members of the error, unless it is doing so already or they will find it in the
    /// failure log.
    pub(crate) fn announce(&self, worker: &mut Worker<F>) {
        if let Some(comm_error) = self
            .error_state
            .comm_error
            .filter(|comm_error| comm_error.revoked || !is_in_failure_log(comm_error))
        {
            self.post_error_broadcast(worker, comm_error);
        }
    }

    /// Why the communicator is closed, unless for the loss of a process or a link, which only the agents can judge.
    pub(crate) fn undisputed_failure(&self) -> Option<Failure> {
        let failure = self.error_state.comm_error?.failure;
        let is_loss = failure.cause.loses_messages()
            || matches!(
                failure.cause,
                Cause::NoMajority | Cause::NoQuorum | Cause::Exited | Cause::Unmade { .. }
            );
        // A revocation is more than a closing, and follows by the agents.
        (!is_loss && failure.cause != Cause::Revoked).then_some(failure)
    }

    /// Closes the duplicate that this member has failed to get from the call with this number, for any who did get it.
    pub fn close_lost_duplicate(&mut self, worker: &mut Worker<F>, call: u64, failure: Failure) {
        if self.error_state.first_lost_duplicate.is_some_and(|first| first <= call) {
            return;
        }
        self.error_state.first_lost_duplicate = Some(call);
        let comm_error = CommError { failure, revoked: false };
        if !is_in_failure_log(&comm_error) {
            let duplicate = Origin::collective(self.peer_table.id, call).name(0);
            let comm = CommKey { id: duplicate, ..self.peer_table.key(worker) };
            self.post(
                worker,
                ErrorBroadcast { comm, link: None, ..self.error_broadcast(worker, comm_error) },
            );
        }
    }

    fn error_broadcast(&self, worker: &Worker<F>, comm_error: CommError) -> ErrorBroadcast {
        let Failure { cause, culprit, witness } = comm_error.failure;
        let [a, b] = [culprit, witness].map(|rank| worker.node_of(self.peer_table.group.process(rank)));
        let nodes = match cause.breaks_link() && !comm_error.revoked && a != b {
            true => (0..worker.everybody.layout().nodes()).into(),
            false => self.peer_table.group.nodes(&worker.everybody).clone(),
        };
        ErrorBroadcast {
            comm: self.peer_table.key(worker),
            link: (cause.breaks_link() && !comm_error.revoked).then_some([a.min(b), a.max(b)]),
            comm_error,
            author: worker.sorted_index(worker.config.me),
            nodes,
        }
    }

    fn post_error_broadcast(&self, worker: &mut Worker<F>, comm_error: CommError) {
        self.post(worker, self.error_broadcast(worker, comm_error));
    }

    fn post(&self, worker: &mut Worker<F>, broadcast: ErrorBroadcast) {
        let is_same = |known: &ErrorBroadcast| known.subject() == broadcast.subject();
        if let Some(place) = worker.health.unreported_errors.iter().position(is_same) {
            // Somebody has asked for this error, so it must not wait until thousands before it have been
            // reported.
            if place >= REPORTED_ERRORS {
                worker.health.unreported_errors[..=place].rotate_right(1);
            }
        } else if self.peer_table.size() > 1 && !worker.health.view.errors.iter().any(is_same) {
            worker.health.unreported_errors.push(broadcast);
            worker.health.has_new_comm_error = true;
        }
    }

    /// Takes in what another member has announced.
    pub fn take_error_broadcast(&mut self, worker: &mut Worker<F>, broadcast: &ErrorBroadcast) {
        let (failure, layout) = (broadcast.comm_error.failure, self.peer_table.layout().clone());
        if broadcast.comm != self.peer_table.key(worker) || !failure.fits(layout.size()) {
            return;
        }
        self.adopt(worker, CommError { failure: self.believed(worker, failure), ..broadcast.comm_error });
        // All members at both ends of a broken link stop using it, whichever of them found the fault.
        let [own, a, b] =
            [self.peer_table.rank, failure.culprit, failure.witness].map(|rank| layout.node_of(rank));
        if broadcast.link.is_some() && a != b && (own == a || own == b) {
            layout.ranks_on(a + b - own).for_each(|peer| self.break_channel(worker, peer, failure));
        }
    }

    /// A deaf node's revocation holds. But if it names a rank as silent that is heard here, its own silence is the cause.
    fn believed(&self, worker: &Worker<F>, failure: Failure) -> Failure {
        let [culprit, witness] = [failure.culprit, failure.witness]
            .map(|rank| worker.sorted_index(self.peer_table.group.process(rank)));
        let View { distrusted, silent, .. } = &worker.health.view;
        let is_heard = !distrusted.contains(culprit) && !silent.contains(culprit);
        if matches!(failure.cause, Cause::Silent { .. }) && is_heard && distrusted.contains(witness) {
            return self.peer_table.blame(failure.witness, Cause::Silent { whole_node: true });
        }
        failure
    }

    /// Ends what the error forbids.
    fn enforce(&mut self, worker: &mut Worker<F>, news: Failure) {
        let Some(comm_error) = self.error_state.comm_error else { return };
        worker.requests.wake_all();
        self.collectives.fail(worker, &self.peer_table, comm_error.failure);
        if let Some(window) = &self.window {
            window.note_failure();
        }
        if comm_error.revoked {
            self.peer_table.is_revoked = true;
            self.fail_messages(worker, comm_error.failure);
            worker.requests.losses.note_revocation(self.peer_table.id);
        } else if self.ends_messages(comm_error) {
            self.fail_messages(worker, comm_error.failure);
        } else if news.cause.loses_messages() || matches!(news.cause, Cause::Unmade { .. }) {
            self.fail_wildcards(worker, news);
        }
    }

    /// Whether the error stops messages between all members. Any does in a window, which no program can revoke.
    #[inline(always)]
    pub(crate) fn ends_messages(&self, comm_error: CommError) -> bool {
        comm_error.revoked || self.window.is_some()
    }

    pub(crate) fn fail_messages(&mut self, worker: &mut Worker<F>, failure: Failure) {
        self.incoming.fail(worker, &self.peer_table, failure);
        self.outgoing.fail(worker, &self.peer_table, failure, |_| true);
    }

    /// Takes note that a process has failed for good, if it is a member.
    pub fn lose(&mut self, worker: &mut Worker<F>, process: Process, fate: Fate) {
        if let Some(rank) = self.peer_table.group.rank_of(process) {
            if !self.agreements.has_done_without(worker.sorted_index(process)) {
                self.failed.push(rank);
            }
            worker.requests.wake_all();
            let failure =
                self.peer_table.blame(rank, if fate == Fate::Dead { Cause::Dead } else { Cause::LeftOut });
            self.fail_peer(worker, rank, failure);
            self.fail_wildcards(worker, failure);
        }
    }

    /// Refuses everything, because this process itself is out.
    pub fn refuse_everything(&mut self, worker: &mut Worker<F>, cause: Cause) {
        let failure = self.peer_table.blame(self.peer_table.rank, cause);
        self.error_state.comm_error = Some(CommError { failure, revoked: true });
        self.enforce(worker, failure);
    }

    /// Stops all traffic with `peer`, which also closes the communicator.
    pub fn fail_peer(&mut self, worker: &mut Worker<F>, peer: Rank, failure: Failure) {
        self.close(worker, failure);
        if failure.cause.breaks_link() && !self.peer_table.is_revoked {
            self.post_error_broadcast(worker, CommError { failure, revoked: false });
        }
        self.break_channel(worker, peer, failure);
    }

    /// Ends the sends that still read the program's memory, and withdraws their exposed buffers. A receiver
    /// is told when it asks.
    pub fn abandon_sends(&mut self, worker: &mut Worker<F>) {
        for peer in self.outgoing.readers().collect::<Vec<_>>() {
            let culprit = if self.has_taken_all(peer) { peer } else { self.peer_table.rank };
            self.break_channel(worker, peer, self.peer_table.blame(culprit, Cause::Departed));
        }
    }

    fn break_channel(&mut self, worker: &mut Worker<F>, peer: Rank, failure: Failure) {
        if self.peer_table.broken(peer).is_none() && !self.keeps_channel(worker, peer, failure) {
            self.note_break(worker, peer, failure);
            self.peer_table.break_channel(peer, failure);
            worker.health.anybody_spent = true;
            worker.requests.wake_all();
            self.incoming.fail_sender(worker, &self.peer_table, peer, failure);
            self.outgoing.fail(worker, &self.peer_table, failure, |to| to == peer);
            self.fail_wildcards(worker, failure);
        }
    }

    fn fail_wildcards(&mut self, worker: &mut Worker<F>, failure: Failure) {
        self.note_failing_wildcards(worker, failure);
        self.unacknowledged = Some(failure);
        self.incoming.fail_posted(worker, &self.peer_table, failure, |_, pattern| pattern.source.is_none());
    }

    pub fn acknowledge(&mut self, count: usize) -> usize {
        self.acknowledged = self.acknowledged.max(count.min(self.failed.len()));
        if count > 0 && self.acknowledged == self.failed.len() {
            self.unacknowledged = None;
        }
        self.acknowledged
    }
}
