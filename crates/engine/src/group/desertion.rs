//! Finding out whether a member that has forgotten the group took part in a stalled collective.
//!
//! Such a *deserter* no longer knows how many collectives it called, so the others work it out. The news of it is passed
//! by the channels to whoever a stalled call waits for, and on from there. If the deserter never entered the call, that
//! trail ends in one of two proofs:
//!
//! - a member has yet to enter the call, so nobody can have finished it;
//! - a member needs something from a deserter, of whose frames all have arrived.
//!
//! If it did take part there is no such proof, and the call ends in its own time.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_plan::{Lane, Rank};

use super::Group;
use crate::Fabric;
use crate::error::Cause;
use crate::fault::Answer;
use crate::host::Host;
use crate::limits::QUESTION_PERIOD;

pub(super) struct Desertion {
    /// The first that this member heard of.
    deserter: Rank,
    ask_at: Duration,
    /// For each that has answered, the lanes on which it has.
    drained: FxHashMap<Rank, [bool; 2]>,
}

impl<F: Fabric> Group<F> {
    /// The news comes from a member that has entered so many collectives.
    pub fn hear_of_deserter(&mut self, host: &mut Host<F>, deserter: Rank, calls: u64) {
        if self.is_late() || calls > self.collectives.calls {
            self.close(host, self.roster.blame(deserter, Cause::Departed));
        }
        let news = || Box::new(Desertion { deserter, ask_at: Duration::ZERO, drained: FxHashMap::default() });
        self.desertion.get_or_insert_with(news);
    }

    pub(super) fn note_drained(&mut self, peer: Rank, lane: Lane) {
        if let Some(desertion) = &mut self.desertion {
            desertion.drained.entry(peer).or_default()[lane as usize] = true;
        }
    }

    /// For each beat in which a collective is stalled.
    pub(super) fn follow_up_desertion(&mut self, host: &mut Host<F>) {
        let Some(desertion) = &mut self.desertion else { return };
        let mut sources = Vec::new();
        self.collectives.sources(&self.roster, |peer| sources.push(peer));
        let is_drained = |peer: &Rank| desertion.drained.get(peer) == Some(&[true; 2]);
        let (gone, others): (Vec<_>, Vec<_>) = sources.into_iter().partition(is_drained);
        if host.clock >= desertion.ask_at {
            desertion.ask_at = host.clock + QUESTION_PERIOD;
            let question = Answer::Question(Some((desertion.deserter, self.collectives.calls)));
            for peer in others {
                host.send_answer(self.roster.members.process(peer), self.roster.id, &question);
            }
        }
        if gone.is_empty() {
            return;
        }
        // What has arrived may not have been looked at yet.
        if self.advance(host, Lane::Small) | self.advance(host, Lane::Bulk) {
            return;
        }
        let mut culprit = None;
        self.collectives
            .sources(&self.roster, |peer| culprit = culprit.or(gone.contains(&peer).then_some(peer)));
        if let Some(culprit) = culprit {
            self.close(host, self.roster.blame(culprit, Cause::Departed));
        }
    }
}
