//! What a rank says when it is [asked](Inquiry) why it keeps others waiting.
//!
//! One that is only computing says nothing. One that will never come to a collective closes the group. The answers to
//! a wait for messages go by the channel to the asker, so they arrive behind every message that was sent.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use shoal_plan::Lane;

use crate::control::{AgreementKey, Excuse, Inquiry, Topic, decode, digest, encode};
use crate::error::Failure;
use crate::group::Tenure;
use crate::host::Host;
use crate::limits::TOMBSTONES;
use crate::miscarriage::Miscarriage;
use crate::range_set::RangeSet;
use crate::wire::{Frame, Header};
use crate::{At, Engine, Fabric, GroupId, Lifetime, Process};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// It has left the group, and has nothing unfinished with the asker.
    Departed,
    /// It has stopped all traffic with the asker in this group.
    Severed(Failure),
    /// Whether it is in a call that is made of messages, and so may be late through no fault of its own.
    Waiting(bool),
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
    /// Those that are not sent by a channel, because this process lacks the group.
    pub replies: Vec<Inquiry>,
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
        self.send_frame(
            to,
            Lane::Small,
            Header::new(GroupId::NONE, Frame::Answer, bytes.len(), 0),
            At(&memory, 0),
            Lifetime::Call,
        );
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
        self.answers.replies.clear();
        for inquiry in inquiries {
            let answers = match self.groups.contains_key(&inquiry.comm.id) {
                true => self.answer_as_member(&inquiry),
                false => self.answer_as_stranger(&inquiry),
            };
            for (asker, answer) in answers {
                if self.answers.given.insert((inquiry.comm.id, asker, digest(&answer))) {
                    self.host.send_answer(asker, inquiry.comm.id, &answer);
                }
            }
        }
    }

    fn answer_as_member(&mut self, inquiry: &Inquiry) -> Vec<(Process, Answer)> {
        let (host, id) = (&mut self.host, inquiry.comm.id);
        let group = self.groups.get_mut(&id).expect("this process has the group");
        match inquiry.topic {
            Topic::Collective(call) => group.examine(host, call),
            Topic::Messages { is_long } => return group.answer_waiters(host, &inquiry.askers, is_long),
            Topic::Agreement { number } => {
                let excuse = group.agreements.excuse(number, group.tenure != Tenure::InUse);
                host.report
                    .excuses
                    .extend(excuse.map(|it| (AgreementKey { comm: inquiry.comm, number }, it)));
            }
            Topic::NoSuchComm { expecting, ref miscarriages } => {
                for process in host.processes(&inquiry.askers) {
                    self.hear_of_stranger(id, process, expecting, miscarriages);
                }
            }
            Topic::Welcome(_) => {}
        }
        Vec::new()
    }

    fn hear_of_stranger(
        &mut self,
        id: GroupId,
        process: Process,
        expecting: bool,
        miscarriages: &[Miscarriage],
    ) {
        if let Some(rank) = self.members(id).rank_of(process)
            && !self.hear_miscarriages(id, rank, miscarriages)
            && !expecting
        {
            self.with_group(id, |group, host| group.do_without(host, rank));
        }
    }

    fn answer_as_stranger(&mut self, inquiry: &Inquiry) -> Vec<(Process, Answer)> {
        let (comm, me) = (inquiry.comm, self.host.position(self.host.job.me));
        let calls =
            self.answers.tombstones.iter().rfind(|tombstone| tombstone.id == comm.id).map(|it| it.calls);
        let expecting = calls.is_none() && self.may_yet_make(comm.id);
        match (&inquiry.topic, calls) {
            (Topic::Messages { .. }, Some(_)) => {
                return self
                    .host
                    .processes(&inquiry.askers)
                    .into_iter()
                    .map(|it| (it, Answer::Departed))
                    .collect();
            }
            (Topic::Collective(call), Some(calls)) if !call.signature.is_beyond(calls) => {}
            (Topic::Collective(_) | Topic::Messages { .. }, _)
                if !expecting || !self.miscarriages.is_empty() =>
            {
                let topic = Topic::NoSuchComm { expecting, miscarriages: self.miscarriages.clone().into() };
                let about = inquiry.askers.clone();
                self.answers.replies.push(Inquiry { comm, topic, askers: RangeSet::of(me), about });
            }
            (&Topic::Agreement { number }, _) if !expecting => {
                self.host.report.excuses.push((AgreementKey { comm, number }, Excuse::Departed));
            }
            (Topic::Welcome(list), _) => self.take_welcome(comm.id, list),
            _ => {}
        }
        Vec::new()
    }

    #[cold]
    pub(crate) fn take_answer(&mut self, from: Process, header: &Header, payload: At<F::Memory>) {
        let mut bytes = vec![0; header.length()];
        self.host.fabric.read(payload, &mut bytes);
        if let Some((id, answer)) = decode::<(GroupId, Answer)>(&bytes)
            && let Some(rank) = self.groups.get(&id).and_then(|group| group.roster.members.rank_of(from))
        {
            self.with_group(id, |group, host| group.hear_answer(host, rank, answer));
        }
    }
}
