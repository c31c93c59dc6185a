//! What a failure does to a group: which calls it ends, and which channels it breaks.

use shoal_plan::Rank;

use super::Group;
use crate::control::{CommKey, ErrorNotice, Verdict, View};
use crate::error::{Cause, Failure};
use crate::host::{Fate, Host};
use crate::limits::REPORTED_ERRORS;
use crate::losses::Unattended;
use crate::miscarriage::Origin;
use crate::{Fabric, GroupId, Process};

/// Whether a group is closed, and why. An error needs no consensus: whoever finds one announces it.
#[derive(Default)]
pub(crate) struct Closure {
    pub verdict: Option<Verdict>,
    /// Another group announces errors for this one, which is an annex or a side of one.
    pub is_quiet: bool,
    /// The number of the earliest call that has failed to make a duplicate here. They run in turn, so no later one can
    /// have ended anywhere. But a later one may be the first to be seen to fail.
    first_lost_duplicate: Option<u64>,
    /// [`Host::recoveries`] when the group was closed.
    recoveries: u64,
}

fn is_in_ledger(verdict: &Verdict) -> bool {
    matches!(verdict.failure.cause, Cause::Dead | Cause::LeftOut)
}

impl<F: Fabric> Group<F> {
    /// Refuses collectives from now on, here and everywhere.
    pub fn close(&mut self, host: &mut Host<F>, failure: Failure) {
        self.raise(host, Verdict { failure, revoked: false });
    }

    /// Adopts a verdict that was reached here, and announces it if it is news.
    pub fn raise(&mut self, host: &mut Host<F>, verdict: Verdict) {
        if self.adopt(host, verdict) && !self.closure.is_quiet {
            self.announce(host);
        }
    }

    /// Returns whether it was news.
    fn adopt(&mut self, host: &mut Host<F>, verdict: Verdict) -> bool {
        let known = self.closure.verdict;
        let is_news = known.is_none_or(|known| verdict.revoked && !known.revoked);
        if is_news {
            self.closure.verdict = Some(Verdict { revoked: verdict.revoked, ..known.unwrap_or(verdict) });
            host.has_new_verdict = true;
            if known.is_none() {
                self.closure.recoveries = host.recoveries;
            }
            if verdict.failure.cause == Cause::Departed && verdict.failure.fits(self.roster.size()) {
                let deserter = self.roster.members.process(verdict.failure.culprit);
                if !host.deserters.contains(&deserter) {
                    host.deserters.push(deserter);
                }
            }
            host.outages.closed_groups += u64::from(verdict.failure.cause.breaks_link());
            self.enforce(host, verdict.failure);
            if verdict.revoked && !self.closure.is_quiet && self.roster.size() > 1 {
                let notice = self.notice(host, self.closure.verdict.unwrap_or(verdict));
                host.revocations.keep(notice, self.roster.members.clone(), host.fabric.now());
            }
        }
        is_news
    }

    /// Has the agent tell all members of the verdict, unless it is doing so already or they will find it in the ledger.
    pub(super) fn announce(&self, host: &mut Host<F>) {
        if let Some(verdict) =
            self.closure.verdict.filter(|verdict| verdict.revoked || !is_in_ledger(verdict))
        {
            self.post_notice(host, verdict);
        }
    }

    /// Closes the duplicate that this member has failed to get from the call with this number, for any who did get it.
    pub fn close_lost_duplicate(&mut self, host: &mut Host<F>, call: u64, failure: Failure) {
        if self.closure.first_lost_duplicate.is_some_and(|first| first <= call) {
            return;
        }
        self.closure.first_lost_duplicate = Some(call);
        let verdict = Verdict { failure, revoked: false };
        if !is_in_ledger(&verdict) {
            let duplicate = Origin::collective(self.roster.id, call).name(0);
            let comm = CommKey { id: duplicate, ..self.roster.key(host) };
            self.post(host, ErrorNotice { comm, link: None, ..self.notice(host, verdict) });
        }
    }

    fn notice(&self, host: &Host<F>, verdict: Verdict) -> ErrorNotice {
        let Failure { cause, culprit, witness } = verdict.failure;
        let [a, b] = [culprit, witness].map(|rank| host.node_of(self.roster.members.process(rank)));
        let nodes = match cause.breaks_link() && !verdict.revoked && a != b {
            true => (0..host.everybody.layout().nodes()).into(),
            false => self.roster.members.nodes(&host.everybody).clone(),
        };
        ErrorNotice {
            comm: self.roster.key(host),
            link: (cause.breaks_link() && !verdict.revoked).then_some([a.min(b), a.max(b)]),
            verdict,
            author: host.position(host.job.me),
            nodes,
        }
    }

    fn post_notice(&self, host: &mut Host<F>, verdict: Verdict) {
        self.post(host, self.notice(host, verdict));
    }

    fn post(&self, host: &mut Host<F>, notice: ErrorNotice) {
        let is_same = |known: &ErrorNotice| known.subject() == notice.subject();
        if let Some(place) = host.unreported_errors.iter().position(is_same) {
            // Somebody has asked for it, so it must not wait until thousands before it have been reported.
            if place >= REPORTED_ERRORS {
                host.unreported_errors[..=place].rotate_right(1);
            }
        } else if self.roster.size() > 1 && !host.view.errors.iter().any(is_same) {
            host.unreported_errors.push(notice);
            host.has_new_verdict = true;
        }
    }

    /// Takes in what another member has announced.
    pub fn take_notice(&mut self, host: &mut Host<F>, notice: &ErrorNotice) {
        let (failure, layout) = (notice.verdict.failure, self.roster.layout().clone());
        if notice.comm != self.roster.key(host) || !failure.fits(layout.size()) {
            return;
        }
        self.adopt(host, Verdict { failure: self.believed(host, failure), ..notice.verdict });
        // All members at both ends of a broken link stop using it, whichever of them found the fault.
        let [own, a, b] =
            [self.roster.rank, failure.culprit, failure.witness].map(|rank| layout.node_of(rank));
        if notice.link.is_some() && a != b && (own == a || own == b) {
            layout.ranks_on(a + b - own).for_each(|peer| self.break_channel(host, peer, failure));
        }
    }

    /// A deaf node's revocation holds. But if it names a rank as silent that is heard here, its own silence is the cause.
    fn believed(&self, host: &Host<F>, failure: Failure) -> Failure {
        let [culprit, witness] =
            [failure.culprit, failure.witness].map(|rank| host.position(self.roster.members.process(rank)));
        let View { distrusted, silent, .. } = &host.view;
        let is_heard = !distrusted.contains(culprit) && !silent.contains(culprit);
        if matches!(failure.cause, Cause::Silent { .. }) && is_heard && distrusted.contains(witness) {
            return self.roster.blame(failure.witness, Cause::Silent { whole_node: true });
        }
        failure
    }

    /// Ends what the verdict forbids.
    fn enforce(&mut self, host: &mut Host<F>, news: Failure) {
        let Some(verdict) = self.closure.verdict else { return };
        host.requests.wake_all();
        self.collectives.fail(host, &self.roster, verdict.failure);
        if verdict.revoked {
            self.roster.is_revoked = true;
            self.incoming.fail(host, &self.roster, verdict.failure);
            self.outgoing.fail(host, &self.roster, verdict.failure, |_| true);
            host.requests.losses.note_revocation(self.roster.id);
        } else if news.cause.loses_messages() || matches!(news.cause, Cause::Unmade { .. }) {
            self.fail_wildcards(host, news);
        }
    }

    /// Takes note that a process has failed for good, if it is a member.
    pub fn lose(&mut self, host: &mut Host<F>, process: Process, fate: Fate) {
        if let Some(rank) = self.roster.members.rank_of(process) {
            if !self.agreements.has_done_without(host.position(process)) {
                self.failed.push(rank);
            }
            host.requests.wake_all();
            let failure =
                self.roster.blame(rank, if fate == Fate::Dead { Cause::Dead } else { Cause::LeftOut });
            self.sever(host, rank, failure);
            self.fail_wildcards(host, failure);
        }
    }

    /// Refuses everything, because this process itself is out.
    pub fn seal(&mut self, host: &mut Host<F>, cause: Cause) {
        let failure = self.roster.blame(self.roster.rank, cause);
        self.closure.verdict = Some(Verdict { failure, revoked: true });
        self.enforce(host, failure);
    }

    /// Stops all traffic with `peer`, which also closes the group.
    pub fn sever(&mut self, host: &mut Host<F>, peer: Rank, failure: Failure) {
        self.close(host, failure);
        if failure.cause.breaks_link() && !self.roster.is_revoked {
            self.post_notice(host, Verdict { failure, revoked: false });
        }
        self.break_channel(host, peer, failure);
    }

    /// Ends the sends that still read the program's memory, and recalls their loans. A receiver is told when it asks.
    pub fn abandon_sends(&mut self, host: &mut Host<F>) {
        for peer in self.outgoing.readers().collect::<Vec<_>>() {
            let culprit = if self.has_taken_all(peer) { peer } else { self.roster.rank };
            self.break_channel(host, peer, self.roster.blame(culprit, Cause::Departed));
        }
    }

    fn break_channel(&mut self, host: &mut Host<F>, peer: Rank, failure: Failure) {
        if self.roster.broken(peer).is_none() {
            self.keep_error_of_completed_sends(host, peer, failure);
            self.roster.break_channel(peer, failure);
            host.anybody_spent = true;
            host.requests.wake_all();
            self.incoming.fail_sender(host, &self.roster, peer, failure);
            self.outgoing.fail(host, &self.roster, failure, |to| to == peer);
            self.fail_wildcards(host, failure);
        }
    }

    /// Standard sends to a living `peer` are lost if their copies still wait here, or may be if frames for it are stuck.
    /// That no longer matters if the program has recovered since the group was closed.
    fn keep_error_of_completed_sends(&self, host: &mut Host<F>, peer: Rank, failure: Failure) {
        let process = self.roster.members.process(peer);
        let is_stuck = || host.fabric.stuck_peers().iter().any(|&(stuck, _)| stuck == process);
        if (failure.cause.breaks_link() || matches!(failure.cause, Cause::Silent { .. } | Cause::Overdue))
            && self.roster.id != GroupId::JOB
            && self.closure.recoveries == host.recoveries
            && self.roster.posted_frames > 0
            && self.roster.channel(peer).is_some_and(|channel| channel.frames_sent() > 0)
            && (self.outgoing.has_copies_for(peer) || is_stuck())
        {
            let error = self.roster.error(host, failure, &format!("send to rank {peer}"));
            host.requests.losses.keep(self.roster.id, Unattended::Completed, &error);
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
