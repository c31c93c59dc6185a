//! Each node's production [`Agent`], driven as the runtime drives it: the lease, beats, reports and views.

use std::time::Duration;

use shoal_agent::{
    Actions, Admission, Agent, AgentConfig, Grant, LONGEST_LEASE, NewView, Newcomer, Vitals, describe_packet,
};
use shoal_transport::channel::Reach;
use shoal_wire::Process;
use shoal_wire::limits::{HEARTBEAT_PERIOD, LEASE};

use super::world::{Happening, World};

/// From a report or a death until the agent's thread runs.
const WAKING: Duration = Duration::from_micros(50);

/// From the end of a node's last process until its launcher speaks, and the most that it then does so for.
const LAUNCHER_DELAY: Duration = Duration::from_millis(1);
const LAUNCHER_TIMEOUT: Duration = Duration::from_secs(2);

/// How many packets the socket keeps while the agent does not run.
const SOCKET_PACKETS: usize = 4096;

/// The budget for control packets is an average over so many seconds.
pub const BUDGET_SECONDS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    Process(Process),
    Launcher { until: Duration },
    Nobody,
}

/// A node's agent, with its socket and its part of the node's shared memory.
pub struct Agency {
    config: AgentConfig,
    /// It is given its inputs only as a turn begins. So between turns it is just what the holder last committed.
    agent: Agent,
    pub holder: Holder,
    /// How many of the node's processes had ended when the launcher last spoke for it.
    announced_ends: usize,
    renewed_at: Duration,
    next_turn: Option<Duration>,
    /// By local index: the latest report, and whether the agent has yet to read it.
    reports: Vec<(Vec<u8>, bool)>,
    inbox: Vec<(usize, Vec<u8>)>,
    pub view: Vec<u8>,
    pub sent: PacketCounts,
    pub received: PacketCounts,
}

/// Control packets in each second of a run.
#[derive(Clone, Debug, Default)]
pub struct PacketCounts(Vec<u32>);

impl PacketCounts {
    /// In the whole run.
    pub fn total(&self) -> u64 {
        self.0.iter().map(|&count| u64::from(count)).sum()
    }

    /// For each second, how many there were in the [`BUDGET_SECONDS`] that begin with it.
    pub fn windows(&self) -> impl Iterator<Item = u32> {
        (0..self.0.len()).map(|first| self.0[first..].iter().take(BUDGET_SECONDS).sum())
    }

    fn count(&mut self, now: Duration) {
        let second = now.as_secs() as usize;
        self.0.resize(self.0.len().max(second + 1), 0);
        self.0[second] += 1;
    }
}

impl Agency {
    /// The first of the node's `processes` holds the lease.
    pub fn new(config: AgentConfig, processes: &[Process]) -> Self {
        Self {
            agent: Agent::new(&config),
            config,
            holder: Holder::Process(processes[0]),
            announced_ends: 0,
            renewed_at: Duration::ZERO,
            next_turn: None,
            reports: vec![Default::default(); processes.len()],
            inbox: Vec::new(),
            view: Vec::new(),
            sent: PacketCounts::default(),
            received: PacketCounts::default(),
        }
    }

    fn hand_over(&mut self, holder: Holder, now: Duration) {
        self.agent =
            Agent::resume(&self.config, &self.agent.save()).expect("an agent resumes from what it saved");
        (self.holder, self.renewed_at) = (holder, now);
        self.reports.iter_mut().for_each(|(report, is_fresh)| *is_fresh = !report.is_empty());
    }

    fn turn(&mut self, now: Duration, vitals: &[Vitals], reach: &Reach) -> Actions {
        for (local, (report, is_fresh)) in self.reports.iter_mut().enumerate() {
            if std::mem::take(is_fresh) {
                self.agent.read_report(local, report);
            }
        }
        reach.brief(&mut self.agent, now);
        for (from, bytes) in self.inbox.drain(..) {
            reach.note_contact(from);
            self.agent.receive(from, &bytes);
        }
        self.renewed_at = now;
        let actions = self.agent.tick(now, vitals);
        if !actions.is_routine {
            reach.debrief(&self.agent, now);
        }
        actions
    }
}

impl World {
    /// Gives the agent of `node` a turn at `at`, unless it has an earlier one.
    pub fn wake_agent(&mut self, node: usize, at: Duration) {
        let (agency, at) = (&mut self.agencies[node], at.max(self.agenda.now()));
        if agency.next_turn.is_none_or(|planned| at < planned) {
            agency.next_turn = Some(at);
            self.agenda.add(at, Happening::AgentTurn(node));
        }
    }

    pub fn agent_turn(&mut self, node: usize) {
        let now = self.agenda.now();
        if self.agencies[node].next_turn.take_if(|planned| *planned == now).is_none()
            || !self.agent_runs(node)
        {
            return;
        }
        let vitals: Vec<_> = self.nodes[node].processes.iter().map(|&process| self.vitals(process)).collect();
        let reach = Reach::of(&self.directories[node], node);
        let Actions { packets, view, next_tick: next_turn, is_routine } =
            self.agencies[node].turn(now, &vitals, &reach);
        assert!(next_turn > now, "the agent of node {node} never comes to rest");
        for (to, bytes) in packets {
            if self.tracing {
                self.trace_node(node, format_args!("sends to node {to} {}", describe_packet(&bytes)));
            }
            self.send_control(node, to, bytes);
        }
        if !is_routine {
            self.check_leases(node, view.is_some());
        }
        if let Some(NewView { bytes: view, concerned }) = view {
            self.trace_node(node, format_args!("publishes a view of {} bytes", view.len()));
            self.agencies[node].view = view;
            for local in 0..self.nodes[node].processes.len() {
                let process = self.nodes[node].processes[local];
                self.hosts[process].has_new_view = true;
                if concerned.contains(local) {
                    self.wake(process, now);
                }
            }
        }
        let agency = &mut self.agencies[node];
        if matches!(agency.holder, Holder::Launcher { .. }) && agency.agent.has_told_neighbours() {
            agency.holder = Holder::Nobody;
        }
        self.wake_agent(node, next_turn);
    }

    /// Takes what the agent of `node` has just granted and learned. No lease may outlast the wait of the first to know of an eviction.
    fn check_leases(&mut self, node: usize, has_news: bool) {
        let (now, agent) = (self.agenda.now(), &self.agencies[node].agent);
        let mut changed = Vec::new();
        for (&process, grant) in self.nodes[node].processes.iter().zip(agent.leases()) {
            if let Grant::Until(end) = grant {
                self.hosts[process].lease_end = self.hosts[process].lease_end.max(end);
                changed.extend(self.hosts[process].evicted_at.map(|at| (process, at)));
            }
        }
        if has_news {
            for (node, local) in agent.evicted() {
                let process = self.nodes[node].processes[local];
                changed.push((process, *self.hosts[process].evicted_at.get_or_insert(now)));
            }
        }
        for (process, evicted_at) in changed {
            let end = self.hosts[process].lease_end;
            assert!(
                end <= evicted_at + LONGEST_LEASE,
                "process {process} was evicted at {evicted_at:?}, and has a lease until {end:?}"
            );
        }
    }

    pub fn store_report(&mut self, process: Process, report: Vec<u8>, wakes_agent: bool) {
        let node = self.hosts[process].node;
        let local = self.nodes[node].processes.partition_point(|&other| other < process);
        self.agencies[node].reports[local] = (report, true);
        if wakes_agent {
            self.wake_agent(node, self.agenda.now() + WAKING);
        }
    }

    pub fn receive_control(&mut self, from: usize, to: usize, packet: Vec<u8>) {
        let (now, agency) = (self.agenda.now(), &mut self.agencies[to]);
        agency.received.count(now);
        if agency.inbox.len() < SOCKET_PACKETS {
            agency.inbox.push((from, packet));
            self.wake_agent(to, now);
        }
    }

    pub fn sponsor(&mut self, node: usize, newcomer: Newcomer) -> Option<Admission> {
        self.agent_runs(node).then_some(())?;
        self.wake_agent(node, self.agenda.now());
        self.agencies[node].agent.sponsor(newcomer)
    }

    /// A process of `node` ends, pauses or wakes at `at`.
    pub fn note_change(&mut self, node: usize, at: Duration) {
        self.wake_agent(node, at + WAKING);
        self.agenda.add(at + WAKING, Happening::Lease(node));
    }

    /// If the lease has lapsed, the first process to beat takes it. If none runs, the launcher does, to tell of any deaths.
    pub fn review_lease(&mut self, node: usize) {
        let (now, agency) = (self.agenda.now(), &self.agencies[node]);
        let holder = if let Holder::Process(holder) = agency.holder { Some(holder) } else { None };
        if holder.is_some() && self.agent_runs(node) || self.nodes[node].powered_off {
            return;
        }
        let processes = &self.nodes[node].processes;
        let lapsed_at =
            if holder.is_none_or(|it| self.has_ended(it)) { now } else { now.max(agency.renewed_at + LEASE) };
        let running = processes.iter().filter(|&&process| self.runs(process));
        let (at, successor) = match running.map(|&process| (next_beat(process, lapsed_at), process)).min() {
            Some((at, first)) => (at, Holder::Process(first)),
            None => {
                let Some(at) = self.launcher_speaks_at(node) else { return };
                (now.max(at), Holder::Launcher { until: now + LAUNCHER_TIMEOUT })
            }
        };
        if at > now {
            return self.agenda.add(at, Happening::Lease(node));
        }
        self.trace_node(node, format_args!("passes to {successor:?}"));
        if matches!(successor, Holder::Launcher { .. }) {
            self.agencies[node].announced_ends = self.ends(node);
        }
        self.agencies[node].hand_over(successor, now);
        self.wake_agent(node, now);
    }

    /// When the launcher takes over on a node where nothing runs, if it has a death to tell of.
    fn launcher_speaks_at(&self, node: usize) -> Option<Duration> {
        let (agency, processes) = (&self.agencies[node], &self.nodes[node].processes);
        let vitals: Vec<_> = processes.iter().map(|&process| self.vitals(process)).collect();
        let is_told = self.ends(node) < processes.len() && agency.agent.has_told_of_ends(&vitals);
        let due = |&process: &Process| {
            let host = &self.hosts[process];
            host.ended_at.map_or(host.beat_at + LEASE, |at| at + LAUNCHER_DELAY)
        };
        processes.iter().map(due).max().filter(|_| self.ends(node) > agency.announced_ends && !is_told)
    }

    fn ends(&self, node: usize) -> usize {
        self.nodes[node].processes.iter().filter(|&&process| self.has_ended(process)).count()
    }

    /// When a process that runs last beat.
    pub fn last_beat(&self, process: Process) -> Duration {
        let regular =
            next_beat(process, self.agenda.now() + Duration::from_nanos(1)).saturating_sub(HEARTBEAT_PERIOD);
        regular.max(self.hosts[process].beat_at)
    }

    fn vitals(&self, process: Process) -> Vitals {
        match self.hosts[process].paused_at {
            _ if self.has_ended(process) => Vitals::Ended,
            Some(_) => Vitals::BeatAt(self.hosts[process].beat_at),
            None => Vitals::BeatAt(self.last_beat(process)),
        }
    }

    fn agent_runs(&self, node: usize) -> bool {
        !self.nodes[node].powered_off
            && match self.agencies[node].holder {
                Holder::Process(process) => self.runs(process),
                Holder::Launcher { until } => self.agenda.now() < until,
                Holder::Nobody => false,
            }
    }

    fn runs(&self, process: Process) -> bool {
        self.hosts[process].paused_at.is_none() && !self.has_ended(process)
    }

    fn has_ended(&self, process: Process) -> bool {
        self.ended_before(process, self.agenda.now())
    }

    fn send_control(&mut self, from: usize, to: usize, packet: Vec<u8>) {
        assert_ne!(from, to, "control packets go to other nodes");
        let (now, [sender, receiver]) =
            (self.agenda.now(), [from, to].map(|node| self.nodes[node].processes[0]));
        self.agencies[from].sent.count(now);
        if self.muted_node == Some(from) {
            return;
        }
        self.post(sender, receiver, packet.len(), now, || Happening::Control {
            from,
            to,
            packet: packet.clone(),
        });
    }

    fn trace_node(&self, node: usize, what: std::fmt::Arguments) {
        if self.tracing {
            println!("{:12.6} agent   {node:2}: {what}", self.agenda.now().as_secs_f64());
        }
    }
}

/// The first beat of a process from some time on. Processes are out of step with each other and with the agents.
fn next_beat(process: Process, from: Duration) -> Duration {
    let pulse_ns = HEARTBEAT_PERIOD.as_nanos() as u64;
    let phase_ns = (process as u64 + 1) * 123_606_797 % pulse_ns;
    from + Duration::from_nanos((phase_ns + pulse_ns - from.as_nanos() as u64 % pulse_ns) % pulse_ns)
}
