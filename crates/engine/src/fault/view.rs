//! Acting on the agent's view and on broken channels, and reporting stalled waits in return.

use std::collections::hash_map::Entry;
use std::time::Duration;

use rustc_hash::FxHashSet;
use shoal_plan::{Node, Rank};

use super::soundings::is_swamped;
use crate::control::{Abort, Inquiry, Topic, View, Waits, decode, longest_by_node};
use crate::error::Cause;
use crate::group::Group;
use crate::host::{Fate, Host};
use crate::limits::{REPORTED_STALLS, REPORTED_STUCK_LINKS, REPORTED_WAITS_PER_NODE};
use crate::range_set::RangeSet;
use crate::{Engine, Error, Fabric, GroupId, Notice, Process};

/// What a process knows of its own place in the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// Nobody has gone on without it.
    Member,
    /// It has been suspended or is cut off, and cannot rule that out yet.
    InDoubt,
    /// It takes no further part.
    LeftOut,
}

impl<F: Fabric> Engine<F> {
    /// What a process must know before it acts on its own authority. In doubt, make progress and ask again.
    pub fn membership(&mut self) -> Membership {
        if self.ousted.is_some() {
            return Membership::LeftOut;
        }
        self.host.read_clock();
        // The agent may have been suspended too, so only a view that it makes from now on counts.
        if std::mem::take(&mut self.host.was_away) && self.host.job.timeouts {
            self.host.request_receipt();
        }
        let is_sure = self.is_report_taken() && !self.host.view.is_in_doubt;
        if is_sure { Membership::Member } else { Membership::InDoubt }
    }

    /// What a process that is in doubt must know before a collective on `id`. The others' parts may have come long ago, and
    /// they may since have gone on without it. So it waits, with `None`, until it hears them all or the group is closed.
    /// That is done here if one is silent, or is still unheard when the wait `is_overdue`.
    pub fn confirm(&mut self, id: GroupId, is_overdue: bool) -> Option<Result<(), Error>> {
        if self.membership() != Membership::InDoubt {
            return Some(Ok(()));
        }
        self.is_report_taken().then_some(())?;
        self.with_group(id, |group, host| {
            let members = group.roster.members.clone();
            let unheard = members.positions(&host.everybody).intersection(&host.view.unheard);
            let lost = if is_overdue { unheard.clone() } else { unheard.intersection(&host.view.silent) };
            let lost = lost.first().and_then(|it| members.rank_of(host.everybody.layout().rank_in_seat(it)));
            if let Some(rank) = lost {
                group.lose_link(host, rank, Cause::LinkDown);
            }
            match group.closure.verdict {
                Some(verdict) => Some(Err(group.roster.error(host, verdict.failure, "a collective"))),
                None => unheard.is_empty().then_some(Ok(())),
            }
        })
    }

    /// Whether the agent has acted on an abort or on the end of finalizing, so that the process may exit.
    pub fn is_report_taken(&self) -> bool {
        let receipt = self.host.view.receipts.get(self.host.everybody.layout().local_of(self.host.job.me));
        self.ousted.is_some() || receipt.copied().unwrap_or(0) == self.host.report.receipt
    }

    /// Whether control traffic has arrived from every node.
    pub fn has_heard_all_nodes(&self) -> bool {
        self.host.view.has_heard_all_nodes
    }

    /// Whether nothing has been heard of `process` for so long that a wait for it would fail.
    pub fn is_silent(&self, process: Process) -> bool {
        self.host.view.silent.contains(self.host.position(process))
    }

    /// Whether this process takes no further part in the job.
    pub fn is_ousted(&self) -> bool {
        self.ousted.is_some()
    }

    /// Whether it knows that others have gone on without it. One that is ousted for want of a majority does not.
    pub fn is_evicted(&self) -> bool {
        self.ousted == Some(Cause::LeftOut)
    }

    /// If a member of `id` is silent, the error of a call that may be waiting for it outside the engine.
    pub fn check_none_silent(&self, id: GroupId, call: &str) -> Result<(), Error> {
        if self.host.view.silent.is_empty() {
            return Ok(());
        }
        let roster = &self.groups[&id].roster;
        match roster.members.processes().position(|process| self.is_silent(process)) {
            Some(rank) => {
                Err(roster.error(&self.host, roster.blame(rank, Cause::Silent { whole_node: false }), call))
            }
            None => Ok(()),
        }
    }

    /// If this process is ousted, the error of a call on `id`.
    pub fn check_own_membership(&self, id: GroupId, call: &str) -> Result<(), Error> {
        self.ousted.map_or(Ok(()), |cause| Err(self.own_fault(id, cause, call)))
    }

    /// If it is ousted or a member has failed, the error of a call on `id` that would succeed without anybody's help.
    pub fn check_members(&self, id: GroupId, call: &str) -> Result<(), Error> {
        self.check_own_membership(id, call)?;
        let group = &self.groups[&id];
        let Some(&rank) = group.failed.first() else { return Ok(()) };
        let is_dead = self.host.failed.get(&group.roster.members.process(rank)) == Some(&Fate::Dead);
        let failure = group.roster.blame(rank, if is_dead { Cause::Dead } else { Cause::LeftOut });
        Err(group.roster.error(&self.host, failure, call))
    }

    pub(super) fn own_fault(&self, id: GroupId, cause: Cause, call: &str) -> Error {
        let roster = &self.groups[&id].roster;
        roster.error(&self.host, roster.blame(roster.rank, cause), call)
    }

    /// Whether any group has been closed for a fault that takes seconds to be sure of.
    pub fn has_met_silence(&self) -> bool {
        let mut causes = self.groups.values().filter_map(|group| Some(group.closure.verdict?.failure.cause));
        causes.any(|cause| cause.loses_messages() && cause != Cause::Dead)
    }

    #[inline(never)]
    pub(crate) fn take_view(&mut self, bytes: &[u8]) {
        let Some(view) = decode::<View>(bytes) else { return };
        let old = std::mem::replace(&mut self.host.view, view);
        let (me, ledger) = (self.host.position(self.host.job.me), self.host.view.ledger.clone());
        // The deaths that an abort brings about are no news.
        if let Some(Abort { is_in_doubt, author, code }) = ledger.abort {
            let is_news = author != me && old.ledger.abort.is_none();
            return self.host.notices.extend(is_news.then_some(Notice::Abort { code, is_in_doubt }));
        }
        if ledger != old.ledger {
            let evicted = ledger.evicted();
            if ledger.failed().contains(me) {
                return self.oust(if evicted.contains(me) { Cause::LeftOut } else { Cause::NoMajority });
            }
            let news = ledger.failed().without(&old.ledger.failed());
            let dead = news.intersection(&ledger.dead).without(&evicted).without(&ledger.withdrawn);
            self.mark_failed(&dead, Fate::Dead);
            self.mark_failed(&news.without(&dead), Fate::LeftOut);
        }
        let (now, has_other_errors) = (self.host.fabric.now(), self.host.view.errors != old.errors);
        if has_other_errors {
            self.take_errors();
        }
        // Questions that a partition has lost must be put again when it heals.
        let has_heard_again = !self.host.view.silent.covers(&old.silent);
        if has_other_errors || has_heard_again || ledger.failed() != old.ledger.failed() {
            self.new_groups.note_fault(now);
        }
        let Host { revocations, view, everybody, unreported_errors, .. } = &mut self.host;
        revocations.review([&old, view], everybody, now, unreported_errors);
        self.take_decisions();
        self.end_rebuilds();
        if self.host.view.inquiries != old.inquiries {
            self.answer_inquiries();
        }
        self.end_if_job_is_over();
        self.share_new_verdicts();
        self.host.publish_report();
    }

    fn take_errors(&mut self) {
        for notice in self.host.view.errors.clone() {
            if let Some(group) = self.groups.get_mut(&notice.comm.id) {
                group.take_notice(&mut self.host, &notice);
            }
        }
        let mut subjects: Vec<_> = self.host.view.errors.iter().map(|notice| notice.subject()).collect();
        subjects.sort_unstable();
        self.host.unreported_errors.retain(|notice| subjects.binary_search(&notice.subject()).is_err());
    }

    pub(super) fn mark_failed(&mut self, positions: &RangeSet, fate: Fate) {
        for process in self.host.processes(positions) {
            if let Entry::Vacant(entry) = self.host.failed.entry(process) {
                entry.insert(fate);
                self.host.fabric.forget(process);
                self.groups.values_mut().for_each(|group| group.lose(&mut self.host, process, fate));
            }
        }
    }

    /// This process takes no further part: every call fails, and it says nothing more to anybody.
    pub(super) fn oust(&mut self, cause: Cause) {
        self.ousted = Some(cause);
        for id in self.group_ids() {
            self.with_group(id, |group, host| group.seal(host, cause));
            self.refuse_agreements(id, cause);
        }
        self.end_rebuilds();
        self.end_if_job_is_over();
        self.run_compounds();
    }

    /// The channel to `peer` has given up on repairs for now. The frames of `groups` are stuck in it.
    #[cold]
    pub(crate) fn take_broken_channel(&mut self, peer: Process, groups: &[GroupId], is_damaged: bool) {
        // Soundings may be what has swamped the link. One that stays stuck is reported again.
        let is_starved =
            groups.iter().all(|&id| id == GroupId::SOUNDINGS) && !is_damaged && is_swamped(&self.host, peer);
        if !self.host.job.timeouts || is_starved {
            return;
        }
        self.host.read_clock();
        self.host.outages.note_stuck_frames(self.host.clock);
        // No group here can speak for such frames, and the peer cannot see that they are missing.
        let has_strays = groups.iter().any(|id| *id != GroupId::SOUNDINGS && !self.groups.contains_key(id));
        if has_strays {
            self.answers.note_stuck_frames(peer, is_damaged, self.host.clock);
        }
        self.give_up_on_link(peer, is_damaged, |group, host, rank| {
            groups.contains(&group.roster.id)
                || group.is_held_up_by(host, rank)
                || groups.contains(&GroupId::SOUNDINGS) && group.has_long_needed_link_to(host, peer)
                || has_strays && group.has_long_awaited(host, rank)
        });
    }

    /// Stops the traffic with `peer` in the groups that `affects` picks.
    pub(super) fn give_up_on_link(
        &mut self,
        peer: Process,
        is_damaged: bool,
        affects: impl Fn(&Group<F>, &Host<F>, Rank) -> bool,
    ) {
        for group in self.groups.values_mut() {
            if let Some(rank) = group.roster.members.rank_of(peer)
                && affects(group, &self.host, rank)
            {
                group.lose_link(
                    &mut self.host,
                    rank,
                    if is_damaged { Cause::Damaged } else { Cause::LinkDown },
                );
            }
        }
        self.share_new_verdicts();
    }

    /// Looks at whatever began before the request numbered `fresh`, and tells the agent what has stalled.
    pub(crate) fn beat(&mut self, fresh: u64) {
        self.answer_inquiries();
        self.enter_barrier_if_drained();
        self.host.surveys.beat(self.host.requests.history(), self.host.clock);
        if self.host.is_finalizing {
            self.take_part_in_surveys(std::iter::empty(), None);
        }
        self.host.requests.wake_all();
        let insisted = self.host.requests.insisted.and_then(|request| self.host.requests.pending_in(request));
        let insisted = insisted.filter(|id| self.groups.contains_key(id)).map(|id| [id, self.side(id)]);
        let (mut waits, mut stalled) = (Waits::default(), Vec::<(_, _, Vec<Rank>)>::new());
        let mut to_sound = Vec::new();
        for id in self.group_ids() {
            let Some(group) = self.groups.get_mut(&id) else { continue };
            if let Some((serial, peers)) = group.beat(&mut self.host, fresh, &mut waits, &mut to_sound) {
                let is_insisted = insisted.is_some_and(|ids| ids.contains(&id));
                stalled.push(((!is_insisted, !group.has_open_call(&self.host), serial), id, peers));
            }
            if self.groups[&id].agreements.is_put_off {
                self.enter_next_agreement(id);
            }
            self.retire(id);
        }
        waits.sounds_many = self.soundings.beat(&mut self.host, to_sound) > 1;
        stalled.sort_unstable();
        let mut overflow = Vec::new();
        self.share_out_inquiries(
            stalled.iter().map(|(_, id, peers)| (*id, &peers[..])),
            &mut waits.inquiries,
            &mut overflow,
        );
        self.answers.add_replies(&self.host, &mut waits.inquiries, &mut overflow);
        self.share_out_doubts(&mut waits.inquiries, &mut overflow);
        waits.inquiries.extend(self.overflow.ask(&mut self.host, &overflow));
        waits.inquiries.extend(self.rolls.inquiries());
        self.add_welcomes(&mut waits.inquiries);
        self.end_rebuilds();
        self.report_if_done();
        let is_needed = waits != Waits::default() || self.is_asked();
        self.host.report.stuck_links = if is_needed { self.stuck_links() } else { Vec::new() };
        self.host.report.waits = waits;
        self.host.is_seeking_afar &= self.groups.values().any(|group| group.is_seeking());
        self.share_new_verdicts();
        self.host.publish_report();
    }

    fn stuck_links(&self) -> Vec<(Node, Duration)> {
        let peers = self.host.fabric.stuck_peers().into_iter().filter(|_| self.host.job.timeouts);
        longest_by_node(peers.map(|(peer, time)| (self.host.node_of(peer), time)), REPORTED_STUCK_LINKS)
    }

    /// The agents carry the first of the `stalled` groups' inquiries, and the channels the rest.
    fn share_out_inquiries<'a>(
        &self,
        stalled: impl Iterator<Item = (GroupId, &'a [Rank])>,
        reported: &mut Vec<Inquiry>,
        overflow: &mut Vec<Inquiry>,
    ) {
        let locals = self.host.positions_on(self.host.node_of(self.host.job.me)).len();
        let (mut calls, mut waits) = (0, 0);
        let is_about_call = |inquiry: &&Inquiry| matches!(inquiry.topic, Topic::Collective(_));
        let in_tree: FxHashSet<_> =
            self.overflow.standing().filter(is_about_call).map(|it| it.comm.id).collect();
        for (id, peers) in stalled {
            let Some(group) = self.groups.get(&id) else { continue };
            for inquiry in group.inquiries(&self.host, peers) {
                if is_about_call(&&inquiry) {
                    calls += 1;
                    // A question that has taken to the tree must go on in it, or it might not reach all.
                    if calls > REPORTED_STALLS || in_tree.contains(&id) {
                        overflow.push(Inquiry { about: group.tree_positions(&self.host), ..inquiry.clone() });
                    }
                    reported.extend((calls <= REPORTED_STALLS).then_some(inquiry));
                } else {
                    waits += 1;
                    let has_room = waits <= (REPORTED_WAITS_PER_NODE / locals).clamp(1, REPORTED_STALLS);
                    if has_room { reported.push(inquiry) } else { overflow.push(inquiry) }
                }
            }
        }
    }
}
