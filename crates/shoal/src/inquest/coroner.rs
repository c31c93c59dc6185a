//! An agent's part: getting the floor for its node's speaker, hearing every node, and answering other agents.
//!
//! It has no timers. The speaker repeats its plea each round, and whatever is unanswered is then sent again. So an agent
//! that has just been taken over simply begins again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_engine::Process;
use shoal_plan::Node;

use super::lease::{Leases, Right};
use super::limits::{CLERK_TIME, HEARING_TIME, LULL_TIME, SAID_TIME, TERM, TOLD};
use super::testimony::Testimony;
use super::{Plea, report};
use crate::control::Driver;
use crate::directory::Directory;
use crate::letters::{Delivery, encode};
use crate::recorder::Slot;

/// From one agent to another. Each is safe to act on twice.
#[derive(Serialize, Deserialize)]
enum Note {
    AskForFloor { term: Duration },
    Ruling { is_granted: bool },
    Inquire { culprit: Option<Process> },
    Testify(Box<Testimony>),
    Said,
}

pub struct Coroner {
    pub directory: Arc<Directory>,
    pub node: Node,
    pub slots: Vec<Slot>,
    pub leases: Leases,
    pub case: Option<Case>,
}

/// The inquest for one speaker.
pub struct Case {
    /// Its local number.
    speaker: usize,
    plea: Plea,
    stage: Stage,
    /// When that stage began.
    since: Instant,
}

enum Stage {
    Asking { clerk: Node },
    Refused,
    Hearing { testimonies: FxHashMap<Node, Testimony>, last_answer: Duration },
    Closed { findings: String },
}

impl Coroner {
    /// Takes a speaker's case one round further.
    pub fn pursue(&mut self, holder: &mut Driver, speaker: usize, plea: Plea) {
        let first_clerk = self.clerk(holder, plea, 0);
        let mut case = self.case.take().filter(|case| case.speaker == speaker).unwrap_or_else(|| Case {
            speaker,
            plea,
            stage: Stage::Asking { clerk: first_clerk },
            since: Instant::now(),
        });
        let has_lasted = |limit: Duration| case.since.elapsed() > plea.leisure * limit;
        match case.stage {
            Stage::Asking { clerk } => {
                let next = self.clerk(holder, plea, clerk + usize::from(has_lasted(CLERK_TIME)));
                if next != clerk {
                    case.enter(Stage::Asking { clerk: next });
                }
            }
            // Whoever had the floor has not used it.
            Stage::Refused if has_lasted(TERM) => case.enter(Stage::Asking { clerk: first_clerk }),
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
    fn clerk(&self, holder: &Driver, plea: Plea, first: Node) -> Node {
        // The rest of a dead rank's node may be dying too.
        let doubtful = plea.culprit.filter(|_| plea.is_absent).map(|culprit| self.directory.node_of(culprit));
        let is_able = |&node: &Node| Some(node) != doubtful && holder.agent().is_node_heard(node);
        (first..self.directory.nodes().len()).find(is_able).unwrap_or(self.node)
    }

    /// Sends what the case's stage calls for.
    fn act(&mut self, holder: &mut Driver) {
        let Some(Case { speaker, plea, ref stage, .. }) = self.case else { return };
        match stage {
            &Stage::Asking { clerk } => {
                self.send(holder, clerk, Note::AskForFloor { term: plea.leisure * TERM })
            }
            Stage::Refused => {}
            Stage::Hearing { testimonies, .. } => {
                let nodes = 0..self.directory.nodes().len();
                for node in nodes.filter(|node| !testimonies.contains_key(node)).collect::<Vec<_>>() {
                    self.send(holder, node, Note::Inquire { culprit: plea.culprit });
                }
            }
            Stage::Closed { findings } => {
                holder.deliver(speaker, &encode(&Delivery::Findings(findings.clone())))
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
                self.send(holder, from, Note::Testify(Testimony::gather(&self.slots, culprit).into()));
            }
            Note::Said => _ = self.leases.take(Right::Said, self.directory.size(), SAID_TIME),
            answer => {
                let Some(mut case) = self.case.take() else { return };
                let has_moved_on = self.take_answer(&mut case, from, answer);
                self.case = Some(case);
                if has_moved_on {
                    self.act(holder);
                }
            }
        }
    }

    /// Returns whether the case has entered another stage.
    fn take_answer(&self, case: &mut Case, from: Node, answer: Note) -> bool {
        match (&mut case.stage, answer) {
            (&mut Stage::Asking { clerk }, Note::Ruling { is_granted }) if clerk == from => {
                let hearing =
                    Stage::Hearing { testimonies: FxHashMap::default(), last_answer: Duration::ZERO };
                case.enter(if is_granted { hearing } else { Stage::Refused });
            }
            (Stage::Hearing { testimonies, last_answer }, Note::Testify(testimony)) => {
                testimonies.entry(from).or_insert(*testimony);
                *last_answer = case.since.elapsed();
                if testimonies.len() < self.directory.nodes().len() {
                    return false;
                }
                self.close(case);
            }
            _ => return false,
        }
        true
    }

    fn close(&self, case: &mut Case) {
        if let Stage::Hearing { testimonies, .. } = &case.stage {
            case.enter(Stage::Closed { findings: report::findings(testimonies, &self.directory) });
        }
    }
}

impl Case {
    fn enter(&mut self, stage: Stage) {
        (self.stage, self.since) = (stage, Instant::now());
    }
}
