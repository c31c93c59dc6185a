//! Bringing standbys into a rebuilt communicator.
//!
//! Whoever has the communicator keeps *welcoming* its standbys until the failure log shows that they have
//! joined. That goes by the agents, so it needs no connection and outlasts the loss of any member. Nothing
//! outlasts the loss of them all, so a rebuild returns only once its standbys have joined, have failed or are
//! silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_agent::control::{MemberList, Phase, StallQuery, Topic, View};
use shoal_wire::limits::SILENCE;
use shoal_wire::{CommId, Fabric, Process, RangeSet};

use crate::base::limits::{LONGEST_REBUILD, REPORTED_WELCOMES, SHORTEST_WELCOME, WELCOME_RUNS};
use crate::base::{Group, Outcome, Request};
use crate::comm::PendingCreate;
use crate::engine::Engine;
use crate::engine::stalls::in_turns;
use crate::worker::{AsyncEvent, Health, Worker};

#[derive(Default)]
pub(crate) struct Spares {
    /// On a member: what this process tells the spares that have yet to join.
    welcomes: Vec<StallQuery>,
    /// On an idle standby: the parts of member lists that have come, by communicator and number.
    parts: BTreeMap<(CommId, usize), Vec<(u32, u32)>>,
    /// On a member: the rebuilds that have been decided, and have yet to return.
    rebuilds: Vec<Rebuild>,
}

struct Rebuild {
    request: Request,
    comm: CommId,
    spares: RangeSet,
    /// When the rebuild returns anyway, since a node may be heard from and yet get no welcome.
    deadline: Duration,
}

impl Spares {
    pub fn is_welcoming(&self) -> bool {
        !self.welcomes.is_empty()
    }

    pub(crate) fn is_welcoming_any_but(&self, silent: &RangeSet) -> bool {
        self.welcomes.iter().any(|welcome| !silent.covers(&welcome.about))
    }
}

impl<F: Fabric> Engine<F> {
    /// Whether `process` is a spare that no rebuild has taken.
    pub fn is_idle_spare(&self, process: Process) -> bool {
        let worker = &self.worker;
        process >= worker.config.nodes.len() - worker.config.spares
            && !worker.health.view.failure_log.recruited.contains(worker.sorted_index(process))
    }

    /// Whether this process is in a communicator whose standbys have yet to join.
    pub fn is_welcoming(&self) -> bool {
        self.spares.is_welcoming()
    }

    /// The first rank that is heard says when the job loses idle spares or gets them back. A spare says why it
    /// leaves a job that may still be running.
    pub(crate) fn warn_of_lost_spares(&mut self, old: &View) {
        let worker = &mut self.worker;
        let (config, view) = (&worker.config, &worker.health.view);
        if config.spares == 0 || view.failure_log.is_finished {
            return;
        }
        if self.world.is_none()
            && view.may_dismiss_spares
            && !old.may_dismiss_spares
            && !view.silent.is_empty()
        {
            let me = config.me;
            return worker.async_events.push_back(AsyncEvent::Warning(format!(
                "spare process {me} exits, as the working ranks have been silent for longer than SHOAL_OUTAGE_DEADLINE"
            )));
        }
        let lost =
            |view: &View| view.silent.union(&view.failure_log.failed()).union(&worker.vacant(view).into());
        let (lost_before, lost) = (lost(old), lost(view));
        if lost == lost_before || view.is_in_doubt || old.is_in_doubt || worker.health.is_finalizing {
            return;
        }
        let spares: RangeSet = config.spare_processes().map(|spare| worker.sorted_index(spare)).collect();
        let idle = spares.without(&view.failure_log.recruited);
        let first = RangeSet::from(0..config.nodes.len()).without(&idle).without(&lost).first();
        let (before, after) = (idle.without(&lost_before), idle.without(&lost));
        if first != Some(worker.sorted_index(config.me)) {
            return;
        }
        let (spare, change) = match (before.without(&after).first(), after.without(&before).first()) {
            (Some(spare), _) if view.silent.contains(spare) => (spare, "do not answer"),
            (Some(spare), _) => (spare, "have failed"),
            (None, Some(spare)) if worker.vacant(old).contains(&spare) => (spare, "have joined"),
            // Without timeouts nobody counts as silent.
            (None, Some(spare)) if config.timeouts => (spare, "answer again"),
            (None, _) => return,
        };
        let node = &config.node_names[config.nodes.at(worker.everybody.layout().rank_at_sorted(spare))];
        let warning =
            format!("idle spares on node {node} {change}; the job can now replace {} ranks", after.len());
        worker.async_events.push_back(AsyncEvent::Warning(warning));
    }

    pub(super) fn welcome(&mut self, id: CommId, spares: &RangeSet) {
        if spares.is_empty() {
            return;
        }
        self.worker.health.summoned.add(spares);
        let (peer_table, mut runs) = (&self.comms[&id].peer_table, Vec::<(u32, u32)>::new());
        for process in peer_table.group.processes().map(|process| process as u32) {
            match runs.last_mut() {
                Some((first, length)) if *first + *length == process => *length += 1,
                _ => runs.push((process, 1)),
            }
        }
        let (comm, parts) = (peer_table.key(&self.worker), runs.len().div_ceil(WELCOME_RUNS));
        for (part, runs) in runs.chunks(WELCOME_RUNS).enumerate() {
            let topic = Topic::Welcome(MemberList { part, parts, runs: runs.to_vec() });
            self.spares.welcomes.push(StallQuery {
                comm,
                topic,
                askers: RangeSet::EMPTY,
                about: spares.clone(),
            });
        }
    }

    /// Completes `request` with `comm` once its `spares` no longer depend on this process.
    pub(super) fn await_spares(
        &mut self,
        request: Request,
        comm: CommId,
        spares: RangeSet,
        called_at: Duration,
    ) {
        let now = self.worker.clock;
        let deadline = (called_at + LONGEST_REBUILD).clamp(now + SHORTEST_WELCOME, now + SILENCE);
        self.spares.rebuilds.push(Rebuild { request, comm, spares, deadline });
        self.end_rebuilds();
    }

    pub(crate) fn end_rebuilds(&mut self) {
        let (worker, is_excluded) = (&mut self.worker, self.excluded.is_some());
        self.spares.rebuilds.retain(|rebuild| {
            let failure_log = &worker.health.view.failure_log;
            let awaited = rebuild.spares.without(&failure_log.recruited).without(&failure_log.failed());
            let is_overdue = worker.clock >= rebuild.deadline;
            let is_over = worker.health.view.silent.covers(&awaited) || is_overdue || is_excluded;
            if is_over {
                worker.requests.complete(rebuild.request, Ok(Outcome::Created(rebuild.comm)));
            }
            !is_over
        });
    }

    pub(crate) fn add_welcomes(&mut self, stall_queries: &mut Vec<StallQuery>) {
        let failure_log = &self.worker.health.view.failure_log;
        self.spares.welcomes.retain_mut(|welcome| {
            welcome.about = welcome.about.without(&failure_log.recruited).without(&failure_log.failed());
            !welcome.about.is_empty()
        });
        stall_queries.extend(in_turns(&self.spares.welcomes, REPORTED_WELCOMES, self.worker.clock).cloned());
    }

    /// Joins the first communicator whose list is whole. There is another only if a reservation has lapsed,
    /// and that communicator will rebuild again.
    pub(crate) fn take_welcome(&mut self, id: CommId, list: &MemberList) {
        if self.world.is_some() {
            return;
        }
        self.spares.parts.insert((id, list.part), list.runs.clone());
        let (config, parts) = (&self.worker.config, self.spares.parts.range((id, 0)..(id, list.parts)));
        let run = |&(first, length): &(u32, u32)| {
            first as Process..config.nodes.len().min(first as usize + length as usize)
        };
        let processes = parts.clone().flat_map(|(_, runs)| runs).flat_map(run);
        if parts.count() < list.parts || !processes.clone().any(|process| process == config.me) {
            return;
        }
        let group = Arc::new(Group::new(processes, &config.nodes));
        self.spares.parts.clear();
        (self.worker.health.report.phase, self.worker.health.report.is_recruited) = (Phase::Working, true);
        // The survivors may all fail before the other spares have heard from them.
        let spares = group.processes().filter(|&it| it != self.worker.config.me && self.is_idle_spare(it));
        let spares = spares.map(|process| self.worker.sorted_index(process)).collect();
        self.world = Some(self.found(id, group, &[]));
        self.welcome(id, &spares);
        self.has_news = true;
        self.stop_expecting(PendingCreate::Welcome);
    }
}

impl<F: Fabric> Engine<F> {
    /// Has the rebuilds of `comm` add so many spares after its last rank, unless a member is missing. All members say the same.
    pub fn want_recruits(&mut self, comm: CommId, count: usize) {
        self.with_comm(comm, |comm, _| comm.agreements.recruits = count);
    }

    /// The idle spares that answer and run the last one's program, in the order in which a rebuild would take them.
    pub fn ready_spares(&self) -> Vec<Process> {
        let worker @ Worker { health: Health { view, summoned, .. }, config, .. } = &self.worker;
        let spares: RangeSet = config.spare_processes().map(|spare| worker.sorted_index(spare)).collect();
        let absent = view.silent.union(&view.failure_log.failed()).union(&worker.vacant(view).into());
        let mut ready =
            worker.processes(&spares.without(&absent).without(&view.failure_log.recruited).without(summoned));
        ready.retain(|spare| !config.other_programs.iter().any(|run| run.contains(spare)));
        ready
    }

    /// Says whether this process has work. Once it has had none, its end is no loss to the job, and while it has none, nobody waits for it.
    pub fn set_working(&mut self, is_working: bool) {
        let (me, report) = (self.worker.sorted_index(self.worker.config.me), &mut self.worker.health.report);
        report.phase = if is_working { Phase::Working } else { Phase::Done };
        report.recovered.add(&(!is_working).then_some(me).into_iter().collect());
        self.worker.request_receipt();
    }

    /// Says that only the members of `team` have work left. So the end of another is no loss if that has been
    /// [without work](Self::set_working), or is a member of `former`. That holds even if nobody has found it to have failed.
    pub fn finish_as(&mut self, team: CommId, former: Option<CommId>) {
        let members = |id: CommId| -> RangeSet {
            self.comms[&id].peer_table.group.processes().map(|it| self.worker.sorted_index(it)).collect()
        };
        let (team, former) = (members(team), former.map(members).unwrap_or_default());
        let health = &mut self.worker.health;
        health.report.recovered.add(&former.without(&team));
        health.outsiders = health.view.failure_log.recovered.union(&health.report.recovered).without(&team);
    }

    /// How many more nodes may join and bring spares for `comm`. None can if it has lost a rank of another program,
    /// or if the job has no timeouts and so holds no votes.
    pub fn vacancies(&self, comm: CommId) -> usize {
        let (Worker { health: Health { view, .. }, config, .. }, comm) = (&self.worker, &self.comms[&comm]);
        let mut lost = comm.failed.iter().map(|&rank| comm.peer_table.group.process(rank));
        if !self.worker.health.admits_newcomers
            || lost.any(|process| config.other_programs.iter().any(|run| run.contains(&process)))
        {
            return 0;
        }
        config.vacancies.saturating_sub(view.failure_log.eviction_state.admitted.len())
    }
}
