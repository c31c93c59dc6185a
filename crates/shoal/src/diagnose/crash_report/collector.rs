//! An agent's part in a crash report. It asks the arbiter for the floor (the right to report), collects every
//! node's rank states, and answers other agents.
//!
//! The collector has no timers. The reporter repeats its request each round, and whatever is unanswered is
//! then sent again. So an agent that has just been taken over simply begins again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::Process;

use super::lease::{Leases, Right};
use super::limits::{ARBITER_TIME, HEARING_TIME, LULL_TIME, SAID_TIME, TERM, TOLD};
use super::rank_state::RankState;
use super::{Plea, report};
use crate::control::Driver;
use crate::diagnose::messages::{Delivery, encode};
use crate::diagnose::recorder::Slot;
use crate::directory::Directory;

/// A message from one agent to another. Each is safe to act on twice.
#[derive(Serialize, Deserialize)]
enum Note {
    AskForFloor { term: Duration },
    Ruling { is_granted: bool },
    Inquire { culprit: Option<Process> },
    Testify(Box<RankState>),
    Said,
}

pub struct Collector {
    pub directory: Arc<Directory>,
    pub node: Node,
    pub slots: Vec<Slot>,
    pub leases: Leases,
    pub case: Option<Case>,
}

/// The progress of the crash report for one reporter.
pub struct Case {
    /// The reporter's index on its node.
    reporter: usize,
    plea: Plea,
    stage: Stage,
    /// When the current stage began.
    since: Instant,
}

enum Stage {
    Asking { arbiter: Node },
    Hearing { rank_states: FxHashMap<Node, RankState>, last_answer: Duration },
    Closed { findings: String },
}

impl Collector {
    /// Takes a reporter's case one round further.
    pub fn pursue(&mut self, holder: &mut Driver, reporter: usize, plea: Plea) {
        let first_arbiter = self.arbiter(holder, plea, 0);
        let mut case = self.case.take().filter(|case| case.reporter == reporter).unwrap_or_else(|| Case {
            reporter,
            plea,
            stage: Stage::Asking { arbiter: first_arbiter },
            since: Instant::now(),
        });
        let has_lasted = |limit: Duration| case.since.elapsed() > plea.leisure * limit;
        match case.stage {
            Stage::Asking { arbiter } => {
                let next = self.arbiter(holder, plea, arbiter + usize::from(has_lasted(ARBITER_TIME)));
                if next != arbiter {
                    case.enter(Stage::Asking { arbiter: next });
                }
            }
            Stage::Hearing { last_answer, .. }
                if has_lasted(HEARING_TIME.min(LULL_TIME + 3 * last_answer / plea.leisure)) =>
            {
                self.close(&mut case);
            }
            _ => {}
        }
        self.case = Some(case);
        self.act(holder);
    }

    /// Tells every node that the report is out.
    pub fn announce(&mut self, holder: &mut Driver) {
        let (own, nodes) = (self.node, self.directory.nodes().len());
        for node in (0..TOLD).flat_map(|_| 0..nodes).filter(|&node| node != own) {
            self.send(holder, node, Note::Said);
        }
    }

    pub fn read_note(&mut self, holder: &mut Driver, from: Node, bytes: &[u8]) {
        // A node that has been left out must not silence the others' next report.
        if let Ok(note) = postcard::from_bytes(bytes)
            && !holder.agent().has_node_failed(from)
        {
            self.hear(holder, from, note);
        }
    }

    /// The lowest node from `first` on that is likely to answer, or else this one. So each side of a partition has one.
    fn arbiter(&self, holder: &Driver, plea: Plea, first: Node) -> Node {
        // The rest of a dead rank's node may be dying too.
        let doubtful = plea.culprit.filter(|_| plea.is_absent).map(|culprit| self.directory.node_of(culprit));
        let is_able = |&node: &Node| Some(node) != doubtful && holder.agent().is_node_heard(node);
        (first..self.directory.nodes().len()).find(is_able).unwrap_or(self.node)
    }

    /// Sends what the case's stage calls for.
    fn act(&mut self, holder: &mut Driver) {
        let Some(Case { reporter, plea, ref stage, .. }) = self.case else { return };
        match stage {
            &Stage::Asking { arbiter } => {
                self.send(holder, arbiter, Note::AskForFloor { term: plea.leisure * TERM })
            }
            Stage::Hearing { rank_states, .. } => {
                let nodes = 0..self.directory.nodes().len();
                for node in nodes.filter(|node| !rank_states.contains_key(node)).collect::<Vec<_>>() {
                    self.send(holder, node, Note::Inquire { culprit: plea.culprit });
                }
            }
            Stage::Closed { findings } => {
                holder.deliver(reporter, &encode(&Delivery::Findings(findings.clone())))
            }
        }
    }

    fn send(&mut self, holder: &mut Driver, to: Node, note: Note) {
        if to == self.node { self.hear(holder, to, note) } else { holder.send_note(to, &encode(&note)) }
    }

    fn hear(&mut self, holder: &mut Driver, from: Node, note: Note) {
        match note {
            Note::AskForFloor { term } => {
                self.send(
                    holder,
                    from,
                    Note::Ruling { is_granted: self.leases.take(Right::Floor, from, term) },
                );
            }
            Note::Inquire { culprit } => {
                self.send(holder, from, Note::Testify(RankState::gather(&self.slots, culprit).into()));
            }
            Note::Said => _ = self.leases.take(Right::Said, self.directory.size(), SAID_TIME),
            // If the floor is not used, the case begins again when this has lapsed.
            Note::Ruling { is_granted: false } => {
                if self.case.take_if(|case| matches!(case.stage, Stage::Asking { .. })).is_some() {
                    self.leases.take(Right::Refused, from, Duration::ZERO);
                }
            }
            answer => {
                let Some(mut case) = self.case.take() else { return };
                let has_moved_on = self.take_answer(holder, &mut case, from, answer);
                self.case = Some(case);
                if has_moved_on {
                    self.act(holder);
                }
            }
        }
    }

    /// Returns whether the case has entered another stage.
    fn take_answer(&self, holder: &Driver, case: &mut Case, from: Node, answer: Note) -> bool {
        match (&mut case.stage, answer) {
            (Stage::Asking { .. }, Note::Ruling { .. }) => {
                case.enter(Stage::Hearing { rank_states: FxHashMap::default(), last_answer: Duration::ZERO });
            }
            (Stage::Hearing { rank_states, last_answer }, Note::Testify(rank_state)) => {
                rank_states.entry(from).or_insert(*rank_state);
                *last_answer = case.since.elapsed();
                let is_awaited =
                    |node| !rank_states.contains_key(&node) && holder.agent().is_node_heard(node);
                if self.directory.occupied().any(is_awaited) {
                    return false;
                }
                self.close(case);
            }
            _ => return false,
        }
        true
    }

    fn close(&self, case: &mut Case) {
        if let Stage::Hearing { rank_states, .. } = &case.stage {
            case.enter(Stage::Closed { findings: report::findings(rank_states, &self.directory) });
        }
    }
}

impl Case {
    fn enter(&mut self, stage: Stage) {
        (self.stage, self.since) = (stage, Instant::now());
    }
}
