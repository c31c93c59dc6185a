//! Finding out whether a member that has forgotten the communicator took part in a stalled collective.
//!
//! Such a *departed member* no longer knows how many collectives it called, so the others work it out. The
//! news of it is passed by the channels to whoever a stalled call waits for, and on from there. If that
//! member never entered the call, that trail ends in one of two proofs:
//!
//! - a member has yet to enter the call, so nobody can have finished it;
//! - a member needs something from a departed member, all of whose frames have arrived.
//!
//! If the departed member did take part, there is no such proof, and the call ends in its own time.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_plan::{Lane, Rank};
use shoal_wire::{Cause, Fabric};

use super::Comm;
use crate::base::limits::QUESTION_PERIOD;
use crate::worker::{Answer, Worker};

pub(crate) struct Departure {
    /// The first departed member that this one heard of.
    departed_member: Rank,
    ask_at: Duration,
    /// For each departed member that has answered, the lanes on which its answer has come.
    drained: FxHashMap<Rank, [bool; 2]>,
}

impl<F: Fabric> Comm<F> {
    /// Takes the news of a departed member, from a member that has entered `calls` collectives.
    pub fn hear_of_departed_member(&mut self, worker: &mut Worker<F>, departed_member: Rank, calls: u64) {
        if self.is_late() || calls > self.collectives.calls {
            self.close(worker, self.peer_table.blame(departed_member, Cause::Departed));
        }
        let news =
            || Box::new(Departure { departed_member, ask_at: Duration::ZERO, drained: FxHashMap::default() });
        self.departure.get_or_insert_with(news);
    }

    pub(crate) fn note_drained(&mut self, peer: Rank, lane: Lane) {
        if let Some(departure) = &mut self.departure {
            departure.drained.entry(peer).or_default()[lane as usize] = true;
        }
    }

    /// Passes the news on to the peers that a stalled collective waits for, and closes the communicator if
    /// one of them has departed and is drained. It runs at each beat of the stall.
    pub(crate) fn follow_up_departure(&mut self, worker: &mut Worker<F>) {
        let Some(departure) = &mut self.departure else { return };
        let mut sources = Vec::new();
        self.collectives.sources(&self.peer_table, |peer| sources.push(peer));
        let is_drained = |peer: &Rank| departure.drained.get(peer) == Some(&[true; 2]);
        let (gone, others): (Vec<_>, Vec<_>) = sources.into_iter().partition(is_drained);
        if worker.clock >= departure.ask_at {
            departure.ask_at = worker.clock + QUESTION_PERIOD;
            let question = Answer::Question(Some((departure.departed_member, self.collectives.calls)));
            for peer in others {
                worker.send_answer(self.peer_table.group.process(peer), self.peer_table.id, &question);
            }
        }
        if gone.is_empty() {
            return;
        }
        // What has arrived may not have been looked at yet.
        if self.advance(worker, Lane::Small) | self.advance(worker, Lane::Bulk) {
            return;
        }
        let mut culprit = None;
        self.collectives
            .sources(&self.peer_table, |peer| culprit = culprit.or(gone.contains(&peer).then_some(peer)));
        if let Some(culprit) = culprit {
            self.close(worker, self.peer_table.blame(culprit, Cause::Departed));
        }
    }
}
