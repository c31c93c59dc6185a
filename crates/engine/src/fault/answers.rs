//! What a rank says when it is [asked](Inquiry) why it keeps others waiting.
//!
//! One that is only computing says nothing. The answers of one that will never come go by its channel to the asker, so
//! they arrive once, and behind every message that it did send.

use std::collections::VecDeque;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use shoal_plan::Lane;

use crate::control::{AgreementKey, Excuse, Inquiry, Topic, decode, encode};
use crate::error::Failure;
use crate::group::Tenure;
use crate::host::Host;
use crate::limits::TOMBSTONES;
use crate::miscarriage::Miscarriage;
use crate::wire::{Frame, Header};
use crate::{At, Engine, Fabric, GroupId, Process};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// It has left the group, and has nothing unfinished with the asker.
    Departed,
    /// It has stopped all traffic with the asker in this group.
    Severed(Failure),
    /// Whether it is in a call that is made of messages, and so may be late through no fault of its own.
    Waiting(bool),
    /// It has no such group. If it is `expecting` one, it may have soon, and otherwise never.
    NoSuchGroup { expecting: bool, miscarriages: Vec<Miscarriage> },
    /// To a spare: you are in this group, whose processes these are.
    Welcome(Vec<u32>),
}

/// What is remembered of a group that has been freed, for members that are still completing its last collective.
pub(crate) struct Tombstone {
    pub id: GroupId,
    pub calls: u64,
}

#[derive(Default)]
pub(crate) struct Answers {
    /// The latest last.
    tombstones: VecDeque<Tombstone>,
    /// The checksum of each answer that has been given, for as long as its group is asked about.
    given: FxHashSet<(GroupId, Process, u32)>,
    /// The start of an answer that did not fit one frame.
    partial: FxHashMap<Process, Vec<u8>>,
}

impl Answers {
    pub fn bury(&mut self, tombstone: Tombstone) {
        if self.tombstones.len() == TOMBSTONES {
            self.tombstones.pop_front();
        }
        self.tombstones.push_back(tombstone);
    }
}

impl<F: Fabric> Host<F> {
    pub fn send_answer(&mut self, to: Process, group: GroupId, answer: &Answer) {
        if to == self.job.me || self.failed.contains_key(&to) {
            return;
        }
        let bytes = encode(&(group, answer));
        let memory = self.fabric.allocate(bytes.len());
        self.fabric.write(At(&memory, 0), &bytes);
        let frame_bytes = self.fabric.frame_bytes(to);
        for offset in (0..bytes.len()).step_by(frame_bytes) {
            let length = frame_bytes.min(bytes.len() - offset);
            let frame = Frame::Answer { is_last: offset + length == bytes.len() };
            self.send_frame(
                to,
                Lane::Small,
                Header::new(GroupId::NONE, frame, length, 0),
                At(&memory, offset),
            );
        }
    }
}

impl<F: Fabric> Engine<F> {
    pub(crate) fn is_asked(&self) -> bool {
        let me = self.host.position(self.host.job.me);
        self.host.view.inquiries.iter().any(|inquiry| inquiry.about.contains(me))
    }

    /// Goes through the inquiries about this process. Any of them may have a new answer since the last time.
    pub(super) fn answer_inquiries(&mut self) {
        let me = self.host.position(self.host.job.me);
        let mut inquiries = self.host.view.inquiries.clone();
        inquiries.retain(|inquiry| inquiry.about.contains(me));
        self.answers.given.retain(|(id, ..)| inquiries.iter().any(|inquiry| inquiry.comm.id == *id));
        self.host.report.excuses.clear();
        for inquiry in inquiries {
            for (asker, answer) in self.answer(&inquiry) {
                if self.answers.given.insert((inquiry.comm.id, asker, crate::control::digest(&answer))) {
                    self.host.send_answer(asker, inquiry.comm.id, &answer);
                }
            }
        }
    }

    fn answer(&mut self, inquiry: &Inquiry) -> Vec<(Process, Answer)> {
        let Self { host, groups, .. } = self;
        let Some(group) = groups.get_mut(&inquiry.comm.id) else {
            let Some(answer) = self.answer_without_group(inquiry) else { return Vec::new() };
            return self
                .host
                .processes(&inquiry.askers)
                .into_iter()
                .map(|asker| (asker, answer.clone()))
                .collect();
        };
        match inquiry.topic {
            Topic::Collective(call) => group.examine(host, call),
            Topic::Messages { is_long } => return group.answer_waiters(host, &inquiry.askers, is_long),
            Topic::Agreement { number } => {
                let excuse = group.agreements.excuse(number, group.tenure != Tenure::InUse);
                host.report
                    .excuses
                    .extend(excuse.map(|it| (AgreementKey { comm: inquiry.comm, number }, it)));
            }
        }
        Vec::new()
    }

    fn answer_without_group(&mut self, inquiry: &Inquiry) -> Option<Answer> {
        let id = inquiry.comm.id;
        let calls = self.answers.tombstones.iter().rfind(|tombstone| tombstone.id == id).map(|it| it.calls);
        let expecting = calls.is_none() && self.may_yet_make(id);
        match (inquiry.topic, calls) {
            (Topic::Collective(call), Some(calls)) if !call.signature.is_beyond(calls) => return None,
            (Topic::Messages { .. }, Some(_)) => return Some(Answer::Departed),
            (Topic::Agreement { number }, _) if !expecting => {
                self.host
                    .report
                    .excuses
                    .push((AgreementKey { comm: inquiry.comm, number }, Excuse::Departed));
                return None;
            }
            _ => {}
        }
        let miscarriages: Vec<_> = self.miscarriages.clone().into();
        (!expecting || self.is_idle_spare || !miscarriages.is_empty())
            .then_some(Answer::NoSuchGroup { expecting, miscarriages })
    }

    #[cold]
    pub(crate) fn take_answer(&mut self, from: Process, header: &Header, payload: At<F::Memory>) {
        let Some(Frame::Answer { is_last }) = Frame::decode(header) else { return };
        let mut bytes = self.answers.partial.remove(&from).unwrap_or_default();
        let start = bytes.len();
        bytes.resize(start + header.length(), 0);
        self.host.fabric.read(payload, &mut bytes[start..]);
        if !is_last {
            self.answers.partial.insert(from, bytes);
        } else if let Some((id, answer)) = decode(&bytes).filter(|_| !self.host.failed.contains_key(&from)) {
            self.hear_answer(from, id, answer);
        }
    }

    fn hear_answer(&mut self, from: Process, id: GroupId, answer: Answer) {
        if let Answer::Welcome(processes) = answer {
            return self.enlist(id, &processes);
        }
        let Some(rank) = self.groups.get(&id).and_then(|group| group.roster.members.rank_of(from)) else {
            return;
        };
        if let Answer::NoSuchGroup { expecting, miscarriages } = &answer {
            if self.hear_miscarriages(id, rank, miscarriages) {
                return;
            }
            if *expecting && self.groups[&id].recruits.contains(&rank) {
                self.welcome(id, rank);
            }
        }
        self.with_group(id, |group, host| group.hear_answer(host, rank, &answer));
    }
}
