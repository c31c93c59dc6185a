//! A node's agent: the one part of a node that sends control traffic, and that judges who has failed.
//!
//! The agent has no I/O, thread or clock. Its driver hands it packets, the ranks'
//! [reports](crate::control) and their vital signs, and takes packets and a view from each *run*,
//! which is one call of [`Agent::tick`]. A run is due at each *tick*, ten times a second, and between ticks
//! when there is news or a retry. All that the agent must remember can be [saved](Agent::save), so any
//! process of the node can take it over. docs/design/failures.md describes the protocols.
//!
//! | Module | Answers |
//! |---|---|
//! | [`failure_detector`] | Who has failed, and for how long has each process been silent? |
//! | [`status`] | Which of a node's processes are quiet or finalizing? |
//! | [`isolation`] | Can this node exchange data with any other? |
//! | [`gossip`] | How do heartbeats, the failure log and errors reach every node? |
//! | [`returns`] | How do all hear in time that a long silence has ended? |
//! | [`routine`] | Which runs and wake-ups does a healthy job not need? |
//! | [`error_broadcasts`] | Who has yet to be told of which error? |
//! | [`stall_queries`] | Does whoever a rank waits for know that? |
//! | [`agreement`] | Who is in the next communicator? |
//! | [`held_news`] | When may ranks go on with it? |
//! | [`admission`] | Which new nodes have joined? |

mod admission;
mod agreement;
pub mod control;
mod error_broadcasts;
mod failure_detector;
mod fragments;
mod gossip;
mod held_news;
mod isolation;
mod lease;
mod limits;
mod packet;
mod returns;
mod routine;
mod stall_queries;
mod status;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::{Layout, Node, RankMap};
use shoal_wire::RangeSet;
use shoal_wire::limits::{LEASE, SILENCE};

use self::admission::Applications;
pub use self::admission::{Admission, Newcomer};
use self::agreement::{Agreements, Attendance};
use self::control::{Abort, FailureLog, Phase, Report, SortedIndex, View, decode, encode};
use self::failure_detector::FailureDetector;
use self::fragments::Assembly;
use self::gossip::Gossip;
use self::held_news::HeldNews;
pub use self::isolation::Checks;
pub use self::lease::Grant;
use self::lease::LeftOut;
pub use self::limits::{
    ANSWER_DEADLINE, ERROR_BROADCAST_LIFE, ERROR_BROADCASTS, LEASE_TERM, LONGEST_LEASE, OUTAGE_DEADLINE,
    SILENCE_FOUND,
};
use self::limits::{DIRECT_VOTERS, LONGEST_GAP, SPARE_GRACE, START_TICK, START_TICKS, SUSPICION, TICK};
pub use self::packet::describe_packet;
use self::packet::{Body, Outbox, Packet, Route};
use self::returns::Returns;
use self::stall_queries::StallQueries;

/// What an agent is told of its job.
#[derive(Clone, Debug)]
pub struct AgentConfig {
    /// The agent's own node.
    pub node: Node,
    /// The node of each process. Nodes are numbered in the order of their lowest processes.
    pub nodes: RankMap,
    /// How many of the last processes are spares.
    pub spares: usize,
    /// How many of the last nodes are vacancies. Their processes count among the spares.
    pub vacancies: usize,
    /// Off under a debugger: then only a confirmed death is a failure.
    pub timeouts: bool,
    /// How long ranks may wait for a quorum before they fail for good.
    pub outage_deadline: Duration,
}

impl AgentConfig {
    /// For a job with one interface on each node, no spares and the default settings.
    pub fn new(node: Node, nodes: RankMap) -> Self {
        Self { node, nodes, spares: 0, vacancies: 0, timeouts: true, outage_deadline: OUTAGE_DEADLINE }
    }
}

/// What a node knows of one of its processes without asking it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vitals {
    /// The process has exited, been killed or called exec.
    Ended,
    /// When the process last showed that it runs, on the node's monotonic clock. Zero if it never has.
    BeatAt(Duration),
}

impl Vitals {
    /// Whether some of a node's processes are left, and all of those have stopped beating.
    pub fn are_all_stopped(all: &[Self], now: Duration) -> bool {
        let beats =
            all.iter().filter_map(|vitals| if let Self::BeatAt(beat) = vitals { Some(*beat) } else { None });
        beats.max().is_some_and(|latest| now >= latest + LEASE)
    }
}

/// What the driver must do after a run of the agent, once it has committed the [saved](Agent::save) state.
#[derive(Debug)]
pub struct Actions {
    /// Datagrams for other nodes' agents.
    pub packets: Vec<(Node, Vec<u8>)>,
    /// The view to publish to the node's ranks, if it has changed.
    pub view: Option<NewView>,
    /// When the next run is due if nothing arrives before.
    pub next_tick: Duration,
    /// The run has only traded heartbeats. It need not be saved, and has nothing new for leases or channels.
    pub is_routine: bool,
}

/// A view that differs from the last.
#[derive(Debug)]
pub struct NewView {
    /// The encoded [`View`].
    pub bytes: Vec<u8>,
    /// The processes that must be woken for it, by index on the node.
    pub concerned: RangeSet,
}

/// One node's failure detection, gossip and agreements, as a state machine with no I/O, thread or clock.
pub struct Agent {
    job: JobMap,
    state: State,
    reports: Vec<Report>,
    attendance: Attendance,
    applications: Applications,
    /// Whether any report is new since the last run.
    has_new_reports: bool,
    checks: Checks,
    awaits_leases: bool,
    datagrams: Vec<(Node, Packet)>,
    assembly: Assembly,
    published: Option<View>,
    /// Whether the runs before the next tick may be [`routine`].
    is_at_rest: bool,
}

#[derive(Serialize, Deserialize)]
struct State {
    /// The time of the last run, on the node's monotonic clock.
    ran_at: Option<Duration>,
    /// The time for which the node is known to have been running. All timers use it, so that waking from a suspension
    /// blames nobody.
    clock: Duration,
    ticks: u64,
    /// The clock when a process here was last found to have ended.
    bereaved_at: Duration,
    detector: FailureDetector,
    gossip: Gossip,
    returns: Returns,
    stall_queries: StallQueries,
    agreements: Agreements,
    held_news: HeldNews,
    left_out: LeftOut,
}

/// Which processes, by sorted index, are on which node.
struct JobMap {
    node: Node,
    /// How many nodes the job began with.
    founders: usize,
    /// Those and the newcomers in the failure log. To the protocols, no other node exists.
    nodes: Cell<usize>,
    /// The first sorted index of each node and vacancy, and then the end of the last.
    starts: Vec<SortedIndex>,
    /// For each newcomer, the first node of its host, as far as the driver has told.
    hosts: Vec<Node>,
    spares: RangeSet,
    timeouts: bool,
    outage_deadline: Duration,
    /// [`DIRECT_VOTERS`], unless a test wants ushers among fewer nodes.
    direct_voters: usize,
}

/// What every protocol sees during a run of the agent.
struct Context<'a> {
    job: &'a JobMap,
    clock: Duration,
    reports: &'a [Report],
    attendance: &'a Attendance,
    detector: &'a mut FailureDetector,
    outbox: Outbox,
}

/// The node that wrote a packet.
struct Author {
    node: Node,
    relay: Option<Node>,
}

impl Agent {
    /// The agent of a job that is starting.
    pub fn new(config: &AgentConfig) -> Self {
        let job = JobMap::new(config);
        let state = State {
            ran_at: None,
            clock: Duration::ZERO,
            ticks: 0,
            bereaved_at: Duration::ZERO,
            detector: FailureDetector::new(&job),
            gossip: Gossip::default(),
            returns: Returns::default(),
            stall_queries: StallQueries::default(),
            agreements: Agreements::default(),
            held_news: HeldNews::default(),
            left_out: LeftOut::default(),
        };
        // A newcomer's process that dies as it starts has lost no work.
        let phase = if job.node < job.founders { Phase::Working } else { Phase::Done };
        let reports = vec![Report { phase, ..Report::default() }; job.own().len()];
        Self {
            job,
            state,
            reports,
            attendance: Attendance::default(),
            applications: Applications::default(),
            has_new_reports: false,
            checks: Checks::Unknown,
            awaits_leases: false,
            datagrams: Vec::new(),
            assembly: Assembly::default(),
            published: None,
            is_at_rest: false,
        }
    }

    /// Takes over from the agent that was saved. The new agent must then be given every report again.
    pub fn resume(config: &AgentConfig, saved: &[u8]) -> Option<Self> {
        let agent = Self { state: decode(saved)?, ..Self::new(config) };
        admission::settle(&agent.job, &mut agent.state.detector.failure_log().clone());
        Some(agent)
    }

    /// Changes [`AgentConfig::timeouts`].
    pub fn set_timeouts(&mut self, are_on: bool) {
        self.job.timeouts = are_on;
    }

    /// All that a successor needs. It holds Paxos promises, so it must be committed before a run's actions
    /// are taken.
    pub fn save(&self) -> Vec<u8> {
        encode(&self.state)
    }

    /// Takes the latest report of the process with this index on the node.
    pub fn read_report(&mut self, local: usize, bytes: &[u8]) {
        if let Some(report) = decode(bytes) {
            self.reports[local] = report;
            self.has_new_reports = true;
        }
    }

    /// Queues a packet that the agent of `from` is known to have sent. Returns whether the agent should run
    /// at once. Among hundreds of nodes a run is costly, since it saves what is known of each.
    pub fn receive(&mut self, from: Node, bytes: &[u8]) -> bool {
        let Some(packet) = decode::<Packet>(bytes).filter(|_| from < self.job.most_nodes()) else {
            return false;
        };
        let needs_tick = !packet.can_wait(&self.job);
        self.datagrams.push((from, packet));
        needs_tick
    }

    /// Says how the node's checks go. While they show that it is *cut off*, the agent exchanges no heartbeats and
    /// hears no agreement, so the node falls silent like any that is deaf. Errors and the failure log still pass.
    pub fn set_checks(&mut self, checks: Checks) {
        self.checks = checks;
    }

    /// Takes how long ago data last passed between this node and each other, where that is known. The reports must have been read.
    pub fn note_passes(&mut self, age_of_pass: impl Fn(Node) -> Option<Duration>) {
        self.state.detector.note_passes(&self.reports, age_of_pass, self.state.clock);
    }

    /// For each node, its silence if that explains why data for it is stuck. A node that is cut off takes no heartbeats, so it cannot tell.
    pub fn notable_silences(&self) -> impl Iterator<Item = Option<Duration>> {
        let State { detector, clock, .. } = &self.state;
        (0..self.job.nodes()).map(move |node| {
            detector.notable_silence(&self.job, node, *clock).filter(|_| !detector.isolation.is_cut_off)
        })
    }

    /// Takes the first node on the host of each node that has joined. A host's nodes share their links, so they make poor relays for each other.
    pub fn learn_hosts(&mut self, host_of: impl Fn(Node) -> Node) {
        let unknown = self.job.founders + self.job.hosts.len()..self.job.nodes();
        self.job.hosts.extend(unknown.map(host_of));
    }

    /// The other nodes that have lost most of their links, each with a node by way of which it can be reached.
    pub fn gateways(&self) -> impl Iterator<Item = (Node, Node)> {
        let others = (0..self.job.nodes()).filter(|&node| node != self.job.node);
        others.filter_map(|node| Some((node, self.state.detector.gateway_of(&self.job, node)?)))
    }

    /// Whether over a sixteenth of the nodes are suspects.
    pub fn suspects_a_partition(&self) -> bool {
        self.state.detector.suspects_a_partition(&self.job, self.state.clock)
    }

    /// Whether the neighbours have acknowledged all news, so that nothing is lost if this node falls silent.
    pub fn has_told_neighbours(&self) -> bool {
        self.state.gossip.has_told_neighbours(&self.job, &self.state.detector)
    }

    /// Whether a process here has died at work, in a job whose other nodes may need to know that for a quorum.
    pub fn has_deaths_to_confirm(&self) -> bool {
        let log = self.state.detector.failure_log();
        let crashed = log.unfinished.within(self.job.own()).without(&log.withdrawn).without(&log.evicted());
        !crashed.is_empty() && !log.is_finished && log.abort.is_none()
    }

    /// Whether any node has answered a ping that told of the latest deaths here.
    pub fn was_answered_since_deaths(&self) -> bool {
        self.state.detector.answered_ping_at >= self.state.bereaved_at
    }

    /// Whether no living node is silent.
    pub fn hears_all_nodes(&self) -> bool {
        let State { detector, clock, .. } = &self.state;
        detector.present_nodes(&self.job, *clock) == *detector.living_nodes()
    }

    /// Whether the neighbours have also been told of every process that has ended by these `vitals`.
    pub fn has_told_of_ends(&self, vitals: &[Vitals]) -> bool {
        let dead = &self.state.detector.failure_log().dead;
        let is_known = |(process, vitals): (_, &Vitals)| *vitals != Vitals::Ended || dead.contains(process);
        self.job.own().zip(vitals).all(is_known) && self.has_told_neighbours()
    }

    /// Whether no process is left, and one failed at work that nobody has recovered from or aborted for.
    pub fn is_job_lost(&self) -> bool {
        let log = self.state.detector.failure_log();
        let has_aborted = log.abort.is_some_and(|abort| !abort.is_in_doubt);
        self.failed_nodes().count() == self.job.nodes()
            && !log.recovered.covers(&log.unfinished)
            && !has_aborted
    }

    /// Whether all processes of a node have failed.
    pub fn has_node_failed(&self, node: Node) -> bool {
        !self.state.detector.living_nodes().contains(node)
    }

    /// The nodes that [have failed](Self::has_node_failed).
    pub fn failed_nodes(&self) -> impl Iterator<Item = Node> {
        (0..self.job.nodes()).filter(|&node| self.has_node_failed(node))
    }

    /// The nodes with a process that has not failed and is no idle spare.
    pub fn working_nodes(&self) -> impl Iterator<Item = Node> {
        let detector = &self.state.detector;
        let idle = self.job.spares.without(&detector.failure_log().recruited).union(detector.failed());
        (0..self.job.nodes()).filter(move |&node| !idle.covers_range(self.job.on(node)))
    }

    /// Whether the process with this index on the node has died or been left out.
    pub fn has_resident_failed(&self, local: usize) -> bool {
        self.job.own().nth(local).is_some_and(|process| self.state.detector.failed().contains(process))
    }

    /// The nodes that have given a sign of life within `time`.
    pub fn nodes_heard_within(&self, time: Duration) -> impl Iterator<Item = Node> {
        let State { detector, clock, .. } = &self.state;
        (0..self.job.nodes()).filter(move |&node| detector.silence(node, *clock) < time)
    }

    /// Whether a node has neither failed nor become a suspect.
    pub fn is_node_heard(&self, node: Node) -> bool {
        let State { detector, clock, .. } = &self.state;
        !self.has_node_failed(node) && (node == self.job.node || !detector.is_suspect(node, *clock))
    }

    /// Does all that is due. `vitals` are by index on the node, and were read before the reports.
    pub fn tick(&mut self, now: Duration, vitals: &[Vitals]) -> Actions {
        let mut inbox = VecDeque::new();
        for (from, packet) in self.datagrams.drain(..) {
            self.assembly.take(from, packet, now, &mut inbox);
        }
        if !self.catch_up(&inbox) {
            return Actions { packets: Vec::new(), view: None, next_tick: now + TICK, is_routine: false };
        }
        let is_tick = self.advance_clock(now);
        if !is_tick && self.is_routine(&inbox, vitals) {
            return self.run_routine(now, inbox);
        }
        let Self { job, state, reports, attendance, applications, .. } = self;
        if self.has_new_reports {
            *attendance = Attendance::new(job, reports);
        }
        let State { clock, bereaved_at, detector, gossip, returns, stall_queries, agreements, .. } = state;
        let mut context =
            Context { job, clock: *clock, reports, attendance, detector, outbox: Outbox::default() };
        let has_deaths = context.record_deaths(vitals);
        if has_deaths {
            *bereaved_at = *clock;
        }
        if has_deaths | std::mem::take(&mut self.has_new_reports) {
            context.record_reports();
            gossip.take_error_broadcasts(&context);
            stall_queries.note_new_reports();
        }
        if is_tick {
            context.detector.beat(job, (now, *clock), vitals, reports);
        }
        let (mut pings, is_cut_off) = (Vec::new(), context.detector.isolation.is_cut_off);
        // The agent's own votes reach it like any others, so a run lasts until the agent has nothing more to
        // tell itself.
        loop {
            while let Some((from, packet)) = inbox.pop_front() {
                match context.unwrap(from, packet) {
                    Some((author, Body::StallQueries(news))) => {
                        if author.relay.is_none() {
                            stall_queries.note_what_is_known(&context, author.node, &news);
                        }
                        stall_queries.hear(&context, &news);
                    }
                    Some((author, Body::Ping(ping))) if is_cut_off => {
                        pings.push((author.node, ping.for_news_only()))
                    }
                    Some((author, Body::Pong(pong))) if is_cut_off => {
                        gossip.hear(&mut context, author.node, pong.without_heartbeats());
                    }
                    Some((_, Body::Agreement(..) | Body::Bundle(_))) if is_cut_off && from != job.node => {}
                    Some((author, Body::Ping(ping))) => pings.push((author.node, ping)),
                    Some((author, Body::Pong(pong))) => gossip.hear(&mut context, author.node, pong),
                    Some((author, Body::Returned(processes))) => {
                        let unheard = context.detector.silent(job, *clock, SUSPICION);
                        if !unheard.intersection(&processes).is_empty() {
                            gossip.ask_for_heartbeats(&mut context, author.node);
                        }
                    }
                    Some((author, Body::Revocations(offers))) => {
                        gossip.take_offers(&context, author.node, offers);
                    }
                    Some((author, Body::Agreement(key, message))) => {
                        agreements.hear(&mut context, &author, key, message)
                    }
                    Some((author, Body::Bundle(messages))) => {
                        for (key, message) in messages {
                            agreements.hear(&mut context, &author, key, message);
                        }
                    }
                    Some((_, Body::Fragment(_) | Body::Outline(_))) | None => {}
                }
            }
            let newcomers = applications.open(job, context.detector.failure_log(), *clock);
            agreements.advance(&mut context, &newcomers);
            inbox.extend(context.outbox.take_for(job.node).map(|packet| (job.node, packet)));
            if inbox.is_empty() {
                break;
            }
        }
        context.record_unfinished();
        if context.detector.is_nobody_working(job, *clock, Duration::MAX) {
            context.record(&FailureLog { is_finished: true, ..FailureLog::default() });
        }
        gossip.answer_all(&mut context, pings);
        if is_tick {
            stall_queries.tick(&mut context, agreements.stall_queries(*clock));
            gossip.tick(&mut context);
        }
        gossip.push_news(&mut context);
        returns.spread(&mut context);
        let due = context.outbox.due;
        let packets = context.outbox.encode();
        let next_tick = due.map_or(Duration::MAX, |due| now + due.saturating_sub(self.state.clock));
        let view = self.new_view();
        self.is_at_rest = due.is_none() && self.has_nothing_amiss();
        Actions { packets, view, next_tick: next_tick.min(self.next_tick(now)), is_routine: false }
    }

    /// Whether the node may act. A newcomer may not until it has a failure log that admits it.
    fn catch_up(&mut self, inbox: &VecDeque<(Node, Packet)>) -> bool {
        let Self { job, state, .. } = self;
        let mut failure_logs = inbox.iter().filter_map(|(_, packet)| packet.failure_log.as_ref());
        if job.node >= job.nodes()
            && let Some(failure_log) =
                failure_logs.find(|it| job.node < job.founders + it.eviction_state.admitted.len())
        {
            state.detector.record(job, state.clock, failure_log);
        }
        job.node < job.nodes()
    }

    /// Returns whether a tick is due.
    fn advance_clock(&mut self, now: Duration) -> bool {
        let last = self.state.ran_at.replace(now);
        let is_tick = last.is_none_or(|last| now >= self.next_tick(last));
        let State { clock, ticks, detector, .. } = &mut self.state;
        let gap = last.map_or(Duration::ZERO, |last| now.saturating_sub(last));
        *clock += gap.min(LONGEST_GAP);
        *ticks += u64::from(is_tick);
        detector.note_gap(*clock, gap);
        detector.isolation.advance(self.checks, gap, *clock);
        is_tick
    }

    /// Ticks fall on multiples of their period, so that drivers can make all nodes tick at the same instant.
    fn next_tick(&self, after: Duration) -> Duration {
        let is_starting =
            self.state.ticks < START_TICKS && !self.state.detector.has_heard_all_nodes(&self.job);
        let period_ns = if is_starting { START_TICK } else { TICK }.as_nanos() as u64;
        Duration::from_nanos((after.as_nanos() as u64 / period_ns + 1) * period_ns)
    }

    fn new_view(&mut self) -> Option<NewView> {
        let Self {
            job,
            state: State { clock, detector, gossip, stall_queries, agreements, held_news, left_out, .. },
            reports,
            attendance,
            ..
        } = self;
        let is_in_doubt = detector.is_in_doubt(job, *clock);
        let errors = gossip.error_broadcasts(reports);
        let may_finalize = detector.is_nobody_working(job, *clock, SILENCE);
        let mut view = View {
            failure_log: detector.failure_log().clone(),
            silent: detector.silent(job, *clock, SILENCE).union(&detector.silent_since_stuck(job, *clock)),
            distrusted: if errors.is_empty() { RangeSet::EMPTY } else { detector.distrusted(job, *clock) },
            errors,
            stall_queries: stall_queries.shown().to_vec(),
            decisions: agreements.decisions(attendance),
            without_quorum: agreements.without_quorum(*clock),
            receipts: reports.iter().map(|report| report.receipt).collect(),
            has_heard_all_nodes: detector.has_heard_all_nodes(job),
            is_in_doubt,
            unheard: if is_in_doubt { detector.unheard(job, *clock) } else { RangeSet::EMPTY },
            may_finalize,
            lost: if may_finalize { detector.lost(job, *clock) } else { RangeSet::EMPTY },
            may_dismiss_spares: detector.is_nobody_working(job, *clock, job.spare_timeout()),
        };
        if self.awaits_leases && left_out.may_have_lease(&view.failure_log, *clock) {
            view.decisions.clear();
        }
        held_news.withhold(&mut view, (job, detector, *clock), reports);
        if self.published.as_ref() == Some(&view) {
            return None;
        }
        let concerned = match self.published.take() {
            Some(old) => view.concerns(old, job.own().start, reports),
            None => (0..reports.len()).into(),
        };
        Some(NewView { bytes: encode(self.published.insert(view)), concerned })
    }
}

impl<'a> Context<'a> {
    /// The reports of the node's processes that have not failed.
    fn live_reports(&self) -> impl Iterator<Item = (SortedIndex, &'a Report)> {
        self.job.own().zip(self.reports).filter(|&(process, _)| !self.detector.failed().contains(process))
    }

    /// Whether a node is another that is likely to answer. Suspects are left to the failure detector.
    fn is_worth_asking(&self, node: Node) -> bool {
        node != self.job.node
            && self.detector.living_nodes().contains(node)
            && !self.detector.is_suspect(node, self.clock)
    }

    fn record(&mut self, news: &FailureLog) {
        self.detector.record(self.job, self.clock, news);
    }

    /// Records the node's processes that have ended. Returns whether any of them is new.
    fn record_deaths(&mut self, vitals: &[Vitals]) -> bool {
        let ended = self.job.own().zip(vitals).filter(|(_, vitals)| **vitals == Vitals::Ended);
        let dead = ended.map(|(process, _)| process).collect();
        let is_news = !self.detector.failure_log().dead.covers(&dead);
        if is_news {
            self.record(&FailureLog { dead, ..FailureLog::default() });
        }
        is_news
    }

    /// Records what the reports add to the failure log. The dead count too: what a process reported before it
    /// ended explains its end.
    fn record_reports(&mut self) {
        let mut news = FailureLog::default();
        for (process, report) in self.job.own().zip(self.reports) {
            // An abort in doubt is for that doubt, and not for one that comes long after its author has gone.
            let is_stale = |abort: &Abort| abort.is_in_doubt && self.detector.failed().contains(process);
            news.abort = news.abort.into_iter().chain(report.abort.filter(|abort| !is_stale(abort))).min();
            news.recruited.add(&report.is_recruited.then_some(process).into_iter().collect());
            news.withdrawn.add(&report.has_withdrawn.then_some(process).into_iter().collect());
            news.is_finished |= report.phase == Phase::Finished;
            news.recovered.add(&report.recovered);
        }
        self.record(&news);
        self.record_unfinished();
    }

    /// Records the node's processes that failed before `MPI_Finalize`. This must come before any packet tells
    /// of a death here, or carries a heartbeat that no longer counts a failed process.
    fn record_unfinished(&mut self) {
        let failed = self.detector.failed().within(self.job.own());
        let was_working =
            |process: &SortedIndex| self.reports[process - self.job.own().start].phase == Phase::Working;
        let unfinished: RangeSet = failed.below(self.job.size()).filter(was_working).collect();
        let known = self.detector.failure_log();
        if !known.unfinished.covers(&unfinished.without(&known.recovered)) {
            self.record(&FailureLog { unfinished, ..FailureLog::default() });
        }
    }

    /// Relays a packet that is for another node. Otherwise merges its failure log, and returns its author and
    /// body.
    fn unwrap(&mut self, from: Node, packet: Packet) -> Option<(Author, Body)> {
        let (node, relay) = match packet.route {
            Route::Direct => (from, None),
            Route::From(author) if author < self.job.most_nodes() => (author, Some(from)),
            Route::To(node) if node < self.job.nodes() => {
                self.outbox.push(node, Packet { route: Route::From(from), ..packet });
                return None;
            }
            _ => return None,
        };
        if let Some(failure_log) = &packet.failure_log {
            self.record(failure_log);
        }
        (node.max(from) < self.job.nodes()).then_some((Author { node, relay }, packet.body))
    }
}

impl JobMap {
    fn new(config: &AgentConfig) -> Self {
        let size = config.nodes.len();
        let layout = Layout::new(config.nodes.slice(0..size));
        Self {
            node: config.node,
            founders: layout.nodes() - config.vacancies,
            nodes: Cell::new(layout.nodes() - config.vacancies),
            starts: (0..layout.nodes()).map(|node| layout.first_sorted_rank(node)).chain([size]).collect(),
            hosts: Vec::new(),
            spares: (size - config.spares..size).map(|process| layout.sorted_rank_of(process)).collect(),
            timeouts: config.timeouts,
            outage_deadline: config.outage_deadline,
            direct_voters: DIRECT_VOTERS,
        }
    }

    /// How long idle spares stay for workers that are silent.
    fn spare_timeout(&self) -> Duration {
        self.outage_deadline.saturating_add(SPARE_GRACE)
    }

    fn nodes(&self) -> usize {
        self.nodes.get()
    }

    fn host_of(&self, node: Node) -> Node {
        node.checked_sub(self.founders)
            .and_then(|newcomer| self.hosts.get(newcomer))
            .map_or(node, |&host| host)
    }

    fn most_nodes(&self) -> usize {
        self.starts.len() - 1
    }

    fn size(&self) -> usize {
        self.starts[self.nodes()]
    }

    fn on(&self, node: Node) -> Range<SortedIndex> {
        self.starts[node]..self.starts[node + 1]
    }

    fn on_all(&self, nodes: &RangeSet) -> RangeSet {
        RangeSet::from_ranges(nodes.ranges().map(|nodes| self.starts[nodes.start]..self.starts[nodes.end]))
    }

    fn own(&self) -> Range<SortedIndex> {
        self.on(self.node)
    }

    /// The nodes that have any of these processes, in ascending order.
    fn nodes_of(&self, processes: &RangeSet) -> impl Iterator<Item = Node> {
        let mut last = None;
        self.shares(processes).map(|(node, _)| node).filter(move |&node| last.replace(node) != Some(node))
    }

    /// How many of each range of these processes are on each node, in ascending order.
    fn shares(&self, processes: &RangeSet) -> impl Iterator<Item = (Node, usize)> {
        processes.ranges().flat_map(move |Range { start, end }| {
            let first = self.starts.partition_point(|&it| it <= start) - 1;
            let nodes = (first..self.nodes()).take_while(move |&node| self.starts[node] < end);
            nodes.map(move |node| (node, self.starts[node + 1].min(end) - self.starts[node].max(start)))
        })
    }
}
