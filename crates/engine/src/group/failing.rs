//! What a failure does to a group: which calls it ends, and which channels it breaks.

use shoal_plan::Rank;

use super::Group;
use crate::closure::Verdict;
use crate::error::{Cause, Failure};
use crate::host::{Fate, Host};
use crate::{Fabric, Process};

impl<F: Fabric> Group<F> {
    /// Refuses collectives from now on, here and everywhere.
    pub fn close(&mut self, host: &mut Host<F>, failure: Failure) {
        self.adopt(host, Verdict { failure, revoked: false });
    }

    pub fn adopt(&mut self, host: &mut Host<F>, verdict: Verdict) {
        if self.closure.record(host, &self.roster, verdict) {
            self.enforce(host, verdict.failure);
        }
        // Both ends of a link must stop using it, whichever of them found the fault.
        let Failure { cause, culprit, witness } = verdict.failure;
        if matches!(cause, Cause::LinkDown | Cause::Damaged) && culprit == self.roster.rank {
            self.break_channel(host, witness, verdict.failure);
        }
    }

    /// Ends what the verdict forbids.
    fn enforce(&mut self, host: &mut Host<F>, news: Failure) {
        let Some(verdict) = self.closure.verdict else { return };
        self.collectives.fail(host, &self.roster, verdict.failure);
        if verdict.revoked {
            self.roster.is_revoked = true;
            self.incoming.fail(host, &self.roster, verdict.failure);
            self.outgoing.fail(host, &self.roster, verdict.failure, |_| true);
        } else if news.cause.loses_messages() {
            self.fail_wildcards(host, news);
        }
    }

    /// Takes note that a process has failed for good, if it is a member.
    pub fn lose(&mut self, host: &mut Host<F>, process: Process, fate: Fate) {
        if let Some(rank) = self.roster.members.rank_of(process) {
            self.failed.push(rank);
            let failure =
                self.roster.blame(rank, if fate == Fate::Dead { Cause::Dead } else { Cause::LeftOut });
            self.sever(host, rank, failure);
            self.fail_wildcards(host, failure);
        }
    }

    /// Refuses everything, because this process itself is out.
    pub fn seal(&mut self, host: &mut Host<F>, cause: Cause) {
        let failure = self.roster.blame(self.roster.rank, cause);
        self.closure.seal(failure);
        self.enforce(host, failure);
    }

    /// Stops all traffic with `peer`, which also closes the group.
    pub fn sever(&mut self, host: &mut Host<F>, peer: Rank, failure: Failure) {
        self.close(host, failure);
        self.break_channel(host, peer, failure);
    }

    fn break_channel(&mut self, host: &mut Host<F>, peer: Rank, failure: Failure) {
        if self.roster.broken(peer).is_none() {
            self.roster.break_channel(peer, failure);
            host.anybody_spent = true;
            self.incoming.fail_sender(host, &self.roster, peer, failure);
            self.outgoing.fail(host, &self.roster, failure, |to| to == peer);
            self.fail_wildcards(host, failure);
        }
    }

    fn fail_wildcards(&mut self, host: &mut Host<F>, failure: Failure) {
        self.unacknowledged = Some(failure);
        self.incoming.fail_posted(host, &self.roster, failure, |_, pattern| pattern.source.is_none());
    }

    pub fn acknowledge(&mut self, count: usize) -> usize {
        self.acknowledged = self.acknowledged.max(count.min(self.failed.len()));
        if count > 0 && self.acknowledged == self.failed.len() {
            self.unacknowledged = None;
        }
        self.acknowledged
    }
}
