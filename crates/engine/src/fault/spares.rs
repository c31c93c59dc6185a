//! Bringing spares into a rebuilt group.
//!
//! Whoever has the group keeps *welcoming* its spares until the ledger shows that they have joined. That goes by the
//! agents, so it needs no connection and outlasts the loss of any member. Nothing outlasts the loss of them all, so a
//! rebuild returns only once its spares have joined, have failed or are silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::answers::in_turns;
use crate::control::{Inquiry, MemberList, Phase, Topic};
use crate::founding::Prospect;
use crate::limits::{LONGEST_REBUILD, REPORTED_WELCOMES, SHORTEST_WELCOME, SILENCE, WELCOME_RUNS};
use crate::range_set::RangeSet;
use crate::{Engine, Fabric, GroupId, Members, Outcome, Process, Request};

#[derive(Default)]
pub(crate) struct Spares {
    /// On a member: what it tells the spares that have yet to join.
    welcomes: Vec<Inquiry>,
    /// On an idle spare: the parts of member lists that have come, by group and number.
    parts: BTreeMap<(GroupId, usize), Vec<(u32, u32)>>,
    /// On a member: the rebuilds that have been decided, and have yet to return.
    rebuilds: Vec<Rebuild>,
}

struct Rebuild {
    request: Request,
    group: GroupId,
    spares: RangeSet,
    /// A node may be heard from, and yet get no welcome.
    deadline: Duration,
}

impl Spares {
    pub fn is_welcoming(&self) -> bool {
        !self.welcomes.is_empty()
    }

    pub(super) fn is_welcoming_any_but(&self, silent: &RangeSet) -> bool {
        self.welcomes.iter().any(|welcome| !silent.covers(&welcome.about))
    }
}

impl<F: Fabric> Engine<F> {
    /// Whether `process` is a spare that no rebuild has taken.
    pub fn is_idle_spare(&self, process: Process) -> bool {
        let host = &self.host;
        process >= host.job.nodes.len() - host.job.spares
            && !host.view.ledger.recruited.contains(host.position(process))
    }

    /// Whether this process is in a group whose spares have yet to join.
    pub fn is_welcoming(&self) -> bool {
        self.spares.is_welcoming()
    }

    pub(super) fn welcome(&mut self, id: GroupId, spares: &RangeSet) {
        if spares.is_empty() {
            return;
        }
        self.host.summoned.add(spares);
        let (roster, mut runs) = (&self.groups[&id].roster, Vec::<(u32, u32)>::new());
        for process in roster.members.processes().map(|process| process as u32) {
            match runs.last_mut() {
                Some((first, length)) if *first + *length == process => *length += 1,
                _ => runs.push((process, 1)),
            }
        }
        let (comm, parts) = (roster.key(&self.host), runs.len().div_ceil(WELCOME_RUNS));
        for (part, runs) in runs.chunks(WELCOME_RUNS).enumerate() {
            let topic = Topic::Welcome(MemberList { part, parts, runs: runs.to_vec() });
            self.spares.welcomes.push(Inquiry {
                comm,
                topic,
                askers: RangeSet::EMPTY,
                about: spares.clone(),
            });
        }
    }

    /// Completes `request` with `group` once its `spares` no longer depend on this process.
    pub(super) fn await_spares(
        &mut self,
        request: Request,
        group: GroupId,
        spares: RangeSet,
        called_at: Duration,
    ) {
        let now = self.host.clock;
        let deadline = (called_at + LONGEST_REBUILD).clamp(now + SHORTEST_WELCOME, now + SILENCE);
        self.spares.rebuilds.push(Rebuild { request, group, spares, deadline });
        self.end_rebuilds();
    }

    pub(super) fn end_rebuilds(&mut self) {
        let (host, is_ousted) = (&mut self.host, self.ousted.is_some());
        self.spares.rebuilds.retain(|rebuild| {
            let ledger = &host.view.ledger;
            let awaited = rebuild.spares.without(&ledger.recruited).without(&ledger.failed());
            let is_overdue = host.clock >= rebuild.deadline;
            let is_over = host.view.silent.covers(&awaited) || is_overdue || is_ousted;
            if is_over {
                host.requests.complete(rebuild.request, Ok(Outcome::Created(rebuild.group)));
            }
            !is_over
        });
    }

    pub(super) fn add_welcomes(&mut self, inquiries: &mut Vec<Inquiry>) {
        let ledger = &self.host.view.ledger;
        self.spares.welcomes.retain_mut(|welcome| {
            welcome.about = welcome.about.without(&ledger.recruited).without(&ledger.failed());
            !welcome.about.is_empty()
        });
        inquiries.extend(in_turns(&self.spares.welcomes, REPORTED_WELCOMES, self.host.clock).cloned());
    }

    /// Joins the first group whose list is whole. There is another only if a reservation has lapsed, and that group
    /// will rebuild again.
    pub(super) fn take_welcome(&mut self, id: GroupId, list: &MemberList) {
        if self.world.is_some() {
            return;
        }
        self.spares.parts.insert((id, list.part), list.runs.clone());
        let (job, parts) = (&self.host.job, self.spares.parts.range((id, 0)..(id, list.parts)));
        let run = |&(first, length): &(u32, u32)| {
            first as Process..job.nodes.len().min(first as usize + length as usize)
        };
        let processes = parts.clone().flat_map(|(_, runs)| runs).flat_map(run);
        if parts.count() < list.parts || !processes.clone().any(|process| process == job.me) {
            return;
        }
        let members = Arc::new(Members::new(processes, &job.nodes));
        self.spares.parts.clear();
        (self.host.report.phase, self.host.report.is_recruited) = (Phase::Working, true);
        // The survivors may all fail before the other spares have heard from them.
        let spares = members.processes().filter(|&it| it != self.host.job.me && self.is_idle_spare(it));
        let spares = spares.map(|process| self.host.position(process)).collect();
        self.world = Some(self.found(id, members, &[]));
        self.welcome(id, &spares);
        self.has_news = true;
        self.stop_expecting(Prospect::Welcome);
    }
}
