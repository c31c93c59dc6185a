//! Seeing freed receives through when the process finalizes, since the program has no other way to wait for them.
//!
//! A receive that has a match simply ends. One that has none is given up when its sender has departed. But two that
//! each have something unmatched never say so to each other. So the receiver also asks whether the sender is
//! finalizing and at rest. If that is so, and no frame has come or gone since the question, nothing more can match.

use shoal_plan::Rank;

use super::Group;
use crate::fault::Answer;
use crate::host::Host;
use crate::{Fabric, GroupId};

impl<F: Fabric> Group<F> {
    /// Whether no message will go any further unless a frame comes.
    fn is_at_rest(&self) -> bool {
        !self.outgoing.is_streaming() && !self.incoming.has_transfers() && !self.incoming.awaits_window()
    }

    fn frames(&self) -> u64 {
        self.roster.posted_frames + self.roster.taken_frames
    }

    /// Whether it has been at rest since the last beat, by when this member's messages to itself have come.
    fn is_calm(&self) -> bool {
        self.is_at_rest() && self.watch.frames == Some(self.frames())
    }

    fn freed_receives(&self, host: &Host<F>) -> impl Iterator<Item = Option<Rank>> {
        let receives = self.incoming.programs_receives().filter(|_| self.roster.id != GroupId::JOB);
        receives.filter(|&(request, _)| host.requests.is_freed(request)).map(|(_, source)| source)
    }

    /// Whether a freed receive may yet get its message.
    pub fn is_draining(&self, host: &Host<F>) -> bool {
        self.freed_receives(host).any(|source| {
            !self.is_calm()
                || match source {
                    Some(source) => source != self.roster.rank && !self.roster.is_spent(source),
                    None => self.closure.verdict.is_none() && self.hopes().next().is_some(),
                }
        })
    }

    /// For each beat of a process that is finalizing. Its stalled messages wait for `peers`.
    pub(super) fn ask_for_last_messages(&mut self, host: &mut Host<F>, peers: &[Rank]) {
        if self.is_calm() && self.is_draining(host) {
            for &peer in peers {
                let question = Answer::AnyMore(self.frames());
                host.send_answer(self.roster.members.process(peer), self.roster.id, &question);
            }
        }
        self.watch.frames = Some(self.frames());
    }

    pub(super) fn hear_any_more(&mut self, host: &mut Host<F>, from: Rank, frames: u64) {
        if host.is_finalizing && self.is_at_rest() {
            host.send_answer(self.roster.members.process(from), self.roster.id, &Answer::NoMore(frames));
        }
    }

    pub(super) fn hear_no_more(&mut self, host: &mut Host<F>, from: Rank, frames: u64) {
        if frames == self.frames() {
            self.see_off(host, from);
        }
    }
}
