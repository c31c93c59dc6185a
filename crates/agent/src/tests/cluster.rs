//! Agents on virtual time, with no ranks: a test writes their reports, and decides the fate of each packet.

use std::time::Duration;

use shoal_plan::Node;

use crate::control::{Report, View, decode, encode};
use crate::{Actions, Agent, AgentConfig, Vitals};

/// How long every packet takes.
const STEP: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    Running,
    /// The node's kernel keeps packets for it.
    Frozen,
    /// The node's process has not beaten since this time, and its launcher runs the agent.
    StoppedAt(Duration),
    /// The node's processes have ended, and its agent runs until it has said so.
    Ending,
    Off,
}

/// A node with one process, whose sorted index is therefore the node's number.
pub struct Site {
    pub state: State,
    /// The last beat of its second process, if it [has one](Cluster::with_companion) and that has stopped.
    pub companion_stopped_at: Option<Duration>,
    pub view: View,
    /// In each second.
    pub sent: Vec<usize>,
    pub received: Vec<usize>,
    /// How many of the agent's runs were not routine.
    pub full_runs: usize,
    config: AgentConfig,
    pub agent: Agent,
    report: Vec<u8>,
    inbox: Vec<(Node, Vec<u8>)>,
    next_tick: Duration,
}

pub struct Cluster {
    pub sites: Vec<Site>,
    /// Whether each run is made by an agent that has just been resumed.
    pub hands_over: bool,
    pub now: Duration,
}

impl Cluster {
    pub fn new(nodes: usize, spares: usize) -> Self {
        let site = |node| {
            let config = AgentConfig { spares, ..AgentConfig::new(node, (0..nodes as u32).collect()) };
            Site {
                state: State::Running,
                companion_stopped_at: None,
                view: View::default(),
                sent: Vec::new(),
                received: Vec::new(),
                full_runs: 0,
                agent: Agent::new(&config),
                config,
                report: Vec::new(),
                inbox: Vec::new(),
                next_tick: Duration::ZERO,
            }
        };
        Self { sites: (0..nodes).map(site).collect(), hands_over: false, now: Duration::ZERO }
    }

    /// The last node has a second process, whose sorted index is `nodes`.
    pub fn with_companion(nodes: usize) -> Self {
        let mut cluster = Self::new(nodes, 0);
        for site in &mut cluster.sites {
            site.config.nodes = (0..nodes as u32).chain([nodes as u32 - 1]).collect();
            site.agent = Agent::new(&site.config);
        }
        cluster
    }

    pub fn report(&mut self, node: Node, report: &Report) {
        self.report_bytes(node, encode(report));
    }

    pub fn report_bytes(&mut self, node: Node, bytes: Vec<u8>) {
        let site = &mut self.sites[node];
        site.agent.read_report(0, &bytes);
        (site.report, site.next_tick) = (bytes, self.now);
    }

    /// Goes on for `seconds` with a faultless network.
    pub fn run(&mut self, seconds: f64) {
        self.run_with(seconds, |_, _, _| true);
    }

    /// `passes` is shown the sender, the receiver and the bytes of each packet, and may change those.
    pub fn run_with(&mut self, seconds: f64, mut passes: impl FnMut(Node, Node, &mut Vec<u8>) -> bool) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.now += STEP;
            let (now, hands_over) = (self.now, self.hands_over);
            let tick = |(node, site): (Node, &mut Site)| Some((node, site.tick(now, hands_over)?));
            let turns: Vec<_> = self.sites.iter_mut().enumerate().filter_map(tick).collect();
            for (from, actions) in turns {
                for (to, mut bytes) in actions.packets {
                    if self.carry(from, to) && passes(from, to, &mut bytes) {
                        self.sites[to].inbox.push((from, bytes));
                    }
                }
            }
        }
    }

    /// Hands over a packet that a test has held back.
    pub fn deliver(&mut self, from: Node, to: Node, bytes: Vec<u8>) {
        self.sites[to].inbox.push((from, bytes));
    }

    /// Counts a packet, and returns whether there is a kernel to take it.
    fn carry(&mut self, from: Node, to: Node) -> bool {
        let second = self.now.as_secs() as usize;
        let count = |counts: &mut Vec<usize>| {
            counts.resize(second + 1, 0);
            counts[second] += 1;
        };
        count(&mut self.sites[from].sent);
        count(&mut self.sites[to].received);
        self.sites[to].state != State::Off
    }
}

impl Site {
    fn tick(&mut self, now: Duration, hands_over: bool) -> Option<Actions> {
        let vitals = match self.state {
            State::Running => Vitals::BeatAt(now),
            State::StoppedAt(beat) => Vitals::BeatAt(beat),
            State::Ending => Vitals::Ended,
            State::Frozen | State::Off => return None,
        };
        if now < self.next_tick && self.inbox.is_empty() {
            return None;
        }
        if hands_over {
            self.agent = Agent::resume(&self.config, &self.agent.save()).expect("it has just been saved");
            self.agent.read_report(0, &self.report);
        }
        for (from, bytes) in self.inbox.drain(..) {
            self.agent.receive(from, &bytes);
        }
        let locals = self.agent.job.own().len();
        let vitals = [vitals, self.companion_stopped_at.map_or(vitals, Vitals::BeatAt)];
        let actions = self.agent.tick(now, &vitals[..locals]);
        assert!(actions.next_tick > now, "node {} never comes to rest", self.config.node);
        self.next_tick = actions.next_tick;
        self.full_runs += usize::from(!actions.is_routine);
        if let Some(view) = &actions.view {
            self.view = decode(&view.bytes).expect("ranks can read the view");
        }
        if self.state == State::Ending && self.agent.has_told_neighbours() {
            self.state = State::Off;
        }
        Some(actions)
    }
}
