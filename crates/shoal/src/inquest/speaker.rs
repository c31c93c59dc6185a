//! A failing process's part: finding out whether the report falls to it, and making it if so.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use shoal_engine::{GroupId, Process};
use shoal_plan::{Layout, Node};

use super::lease::{Leases, Right};
use super::limits::*;
use super::witness::Note;
use super::{Complaint, report};
use crate::FailureKind;
use crate::recorder::Deed;
use crate::runtime::{RealEngine, Runtime, report as print};

/// Returns once the complaint, or another's in its place, has been printed. The job may well end first.
///
/// A process that `is_outcast` ends alone, so it shares a report only with others like it on its node.
pub fn hold(runtime: &Runtime, complaint: &Complaint, is_outcast: bool) {
    // Leases are held by processes, so threads take turns. None that comes second has anything to add.
    static HAS_BEEN_HELD: Mutex<bool> = Mutex::new(false);
    let Ok(mut has_been_held) = HAS_BEEN_HELD.lock() else { return };
    if std::mem::replace(&mut *has_been_held, true) {
        return;
    }
    // One that has been left out must not take the floor, which would silence the others' next report.
    let mut turn = runtime.turn();
    turn.check_membership();
    turn.end();
    let inquest = Inquest::open(runtime, complaint);
    if !is_outcast && !runtime.with(|engine| engine.is_ousted()) {
        inquest.hold();
    } else if inquest.leases.take(Right::Outcast, inquest.me, TERM) {
        print(complaint.headline);
    }
}

struct Inquest<'a> {
    runtime: &'a Runtime,
    complaint: &'a Complaint<'a>,
    me: Process,
    culprit: Option<Process>,
    layout: Arc<Layout>,
    leases: Leases,
    /// What the limits on time are multiplied by.
    leisure: u32,
    opened: Instant,
}

impl<'a> Inquest<'a> {
    fn open(runtime: &'a Runtime, complaint: &'a Complaint) -> Self {
        runtime.with(|engine| {
            let deed = if complaint.failure.is_some() { Deed::Fail } else { Deed::Abort };
            let leisure = if is_late(engine) { 1 } else { LEISURE };
            let first_request = engine.requests_made();
            let recorder = engine.fabric().recorder();
            let mut ticket = recorder.enter(deed, GroupId::JOB, first_request);
            recorder.wait(&mut ticket);
            Self {
                runtime,
                complaint,
                me: engine.job().me,
                culprit: complaint.failure.and_then(|failure| failure.culprit()),
                layout: engine.members(GroupId::JOB).layout().clone(),
                leases: engine.fabric().leases(),
                leisure,
                opened: Instant::now(),
            }
        })
    }

    fn hold(&self) {
        let clerks = self.clerks();
        let mut speaking_since = None;
        for round in (0..).take_while(|_| self.opened.elapsed() < self.leisure * INQUEST_TIME) {
            // Even once it has been said, this process stays: the job should end with the reporter's status.
            if self.is_said() || !self.leases.take(Right::Speaker, self.me, self.leisure * TERM) {
                thread::sleep(self.leisure * ROUND_TIME);
            } else if self.gets_floor(&clerks, round, *speaking_since.get_or_insert_with(Instant::now)) {
                self.hear_nodes();
                break;
            }
        }
        self.pronounce();
    }

    fn is_said(&self) -> bool {
        self.leases.is_held(Right::Said, SAID_TIME)
    }

    /// In order of authority, and never the node of a culprit that is absent.
    fn clerks(&self) -> Vec<Node> {
        let is_absent = self.complaint.failure.is_some_and(|it| it.kind == FailureKind::ProcessFailed);
        let absent = self.culprit.filter(|_| is_absent).map(|culprit| self.layout.node_of(culprit));
        let own = self.layout.node_of(self.me);
        let mut clerks: Vec<_> = ladder(own, self.layout.nodes()).filter(|&it| Some(it) != absent).collect();
        clerks.truncate(clerks.iter().position(|&clerk| clerk == own).unwrap_or(clerks.len()));
        clerks.push(own);
        clerks
    }

    /// Asks once more, and waits a round for the ruling of the first clerk that makes one.
    fn gets_floor(&self, clerks: &[Node], round: usize, since: Instant) -> bool {
        self.ask(clerks.iter().copied(), round, || Note::AskForFloor { term: self.leisure * TERM });
        self.within_a_round(|| {
            let heeded = if since.elapsed() < self.leisure * CLERK_TIME { &clerks[..1] } else { clerks };
            self.runtime.with_witness(|witness, _| {
                heeded.iter().find_map(|clerk| witness.rulings.get(clerk)) == Some(&true)
            })
        })
    }

    /// Collects testimony for as long as it keeps coming.
    fn hear_nodes(&self) {
        let (start, nodes) = (Instant::now(), self.layout.nodes());
        let (mut heard, mut last_answer) = (0, Duration::ZERO);
        for round in 0.. {
            let unheard: Vec<_> = self.runtime.with_witness(|witness, _| {
                (0..nodes).filter(|node| !witness.testimonies.contains_key(node)).collect()
            });
            self.ask(unheard, round, || Note::Inquire { culprit: self.culprit });
            let is_over = self.within_a_round(|| {
                let count = self.runtime.with_witness(|witness, _| witness.testimonies.len());
                if std::mem::replace(&mut heard, count) < count {
                    last_answer = start.elapsed();
                }
                let lull_end = 3 * last_answer + self.leisure * LULL_TIME;
                heard == nodes || start.elapsed() > lull_end.min(self.leisure * HEARING_TIME)
            });
            if is_over {
                return;
            }
        }
    }

    fn pronounce(&self) {
        if !self.leases.take(Right::Said, self.me, SAID_TIME) {
            return;
        }
        print(&self.runtime.with_witness(|witness, engine| {
            report::write(self.complaint.headline, &witness.testimonies, &self.layout, engine.job())
        }));
        (0..TOLD).for_each(|round| self.ask(0..self.layout.nodes(), round, || Note::Said));
    }

    /// Each round asks another process of a node, since any can answer and some may be dead.
    fn ask(&self, nodes: impl IntoIterator<Item = Node>, round: usize, question: impl Fn() -> Note) {
        self.runtime.with_witness(|witness, engine| {
            for node in nodes {
                let able: Vec<_> =
                    self.layout.ranks_on(node).filter(|&it| Some(it) != self.culprit).collect();
                // From both ends in turn, since ranks tend to die in runs.
                let turn = round / 2 % able.len().max(1);
                let next = if round.is_multiple_of(2) { able.get(turn) } else { able.iter().nth_back(turn) };
                witness.ask(engine, next.copied().unwrap_or(self.layout.rank_at(node, 0)), question());
            }
        });
    }

    fn within_a_round(&self, mut is_done: impl FnMut() -> bool) -> bool {
        let start = Instant::now();
        while !is_done() {
            if start.elapsed() >= ROUND_TIME {
                return false;
            }
            thread::sleep(LOOK_TIME);
        }
        true
    }
}

/// Whether most of the time that a job has to end in may be gone.
fn is_late(engine: &mut RealEngine) -> bool {
    let last = engine.fabric().recorder().history().and_then(|mut history| history.records.pop());
    engine.has_met_silence()
        || last.is_some_and(|call| call.left.is_some_and(|left| left > call.entered + LONG_CALL_TIME))
}

/// Three nodes that all share, and then the first of ever smaller blocks around `own`. So even a side of a partition
/// that has none of the three has few reporters.
fn ladder(own: Node, nodes: usize) -> impl Iterator<Item = Node> {
    let mut blocks: Vec<_> = (0..=nodes.ilog2()).rev().map(|bits| own >> bits << bits).collect();
    blocks.dedup();
    [0, nodes - 1, nodes / 2].into_iter().chain(blocks)
}
