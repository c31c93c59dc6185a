//! What any process does for a speaker, on its node's behalf and whatever its program is doing.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_engine::Process;
use shoal_plan::Node;

use super::lease::Right;
use super::limits::SAID_TIME;
use super::testimony::Testimony;
use crate::runtime::RealEngine;

/// Each travels in a datagram, and is safe to act on twice.
#[derive(Serialize, Deserialize)]
pub(super) enum Note {
    AskForFloor { term: Duration },
    Ruling { is_granted: bool },
    Inquire { culprit: Option<Process> },
    Testify(Box<Testimony>),
    Said,
}

impl Note {
    pub(super) fn send(&self, engine: &mut RealEngine, to: Process) {
        engine.send_note(to, postcard::to_allocvec(self).expect("every note has an encoding"));
    }
}

/// Answers notes, and keeps the answers to this process's own.
#[derive(Default)]
pub struct Witness {
    pub(super) rulings: FxHashMap<Node, bool>,
    pub(super) testimonies: FxHashMap<Node, Testimony>,
}

impl Witness {
    pub fn hear(&mut self, engine: &mut RealEngine, from: Process, bytes: &[u8]) {
        if let Ok(note) = postcard::from_bytes(bytes)
            && let Some(answer) = self.answer(engine, from, note)
        {
            answer.send(engine, from);
        }
    }

    /// Puts a question to a process, or answers it at once if that is on this node.
    pub(super) fn ask(&mut self, engine: &mut RealEngine, to: Process, question: Note) {
        let (me, nodes) = (engine.job().me, &engine.job().nodes);
        if nodes.at(to) != nodes.at(me) {
            question.send(engine, to);
        } else if let Some(answer) = self.answer(engine, me, question) {
            self.answer(engine, me, answer);
        }
    }

    fn answer(&mut self, engine: &mut RealEngine, from: Process, note: Note) -> Option<Note> {
        let (node, fabric) = (engine.job().nodes.at(from), engine.fabric());
        match note {
            Note::AskForFloor { term } => {
                return Some(Note::Ruling { is_granted: fabric.leases().take(Right::Floor, from, term) });
            }
            Note::Inquire { culprit } => {
                return Some(Note::Testify(Testimony::gather(&fabric.slots(), culprit).into()));
            }
            Note::Ruling { is_granted } => _ = self.rulings.insert(node, is_granted),
            Note::Testify(testimony) => _ = self.testimonies.entry(node).or_insert(*testimony),
            Note::Said => _ = fabric.leases().take(Right::Said, from, SAID_TIME),
        }
        None
    }
}
