//! Messages on the library's own tags that fail as a collective does, though only some members take part.
//!
//! They are all posted at once, so those of successive exchanges match in order. Whatever goes wrong closes the
//! communicator, which is how the news reaches members that wait for this one at second hand.
//!
//! Every member calls each exchange, which takes a number among the communicator's collectives. So a member that has
//! another collective in that place stalls in it, asks, and is found out.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use shoal_plan::Rank;
use shoal_wire::{Buffer, Cause, CommId, Fabric, Failure, Tag, exchange_tag, matched_part};

use super::deadline::StallDeadline;
use super::{Ending, Work};
use crate::base::{ErrorKind, Outcome, Request};
use crate::comm::Comm;
use crate::engine::Engine;
use crate::p2p::{Pattern, SendMode};
use crate::worker::{Guarding, Worker};

const CALL: &str = "neighbourhood collective";

/// One message of an exchange.
#[derive(Clone, Debug)]
pub struct Subtask<M> {
    /// The other end.
    pub peer: Rank,
    /// Tells apart messages between the same two members. Those with the same label match in order.
    pub label: u16,
    /// The data, or a buffer for exactly as much as is sent.
    pub buffer: Buffer<M>,
}

pub(crate) struct Exchange {
    /// Its place among the communicator's collectives.
    pub number: u64,
    /// Its name for the fabric, if its blocks may share packets with those of the node's other members.
    bundle: Option<u32>,
    sends: Vec<Request>,
    /// Each receive, with the sender, the whole tag and the length that it expects.
    receives: Vec<(Request, Rank, Tag, usize)>,
    /// If so, the exchange ends with the communicator's error.
    has_failed: bool,
    deadline: StallDeadline,
}

fn pattern(sender: Rank, tag: Tag) -> Pattern {
    Pattern { source: Some(sender), tag: Some(matched_part(tag)) }
}

impl<F: Fabric> Engine<F> {
    /// Starts sends and receives that no other receive or probe can match, as a neighbourhood collective. A peer that
    /// gives another `kind` of call closes the communicator.
    pub fn exchange(
        &mut self,
        comm: CommId,
        kind: u8,
        sends: impl IntoIterator<Item = Subtask<F::Region>, IntoIter: ExactSizeIterator>,
        receives: impl IntoIterator<Item = Subtask<F::Region>>,
        guarding: Guarding,
    ) -> Request {
        let deadline = StallDeadline::new(&mut self.worker, CALL);
        let exchange = self.with_comm(comm, |comm, worker| {
            if let Err(failure) = comm.collectives.count_exchange(&comm.peer_table) {
                comm.close(worker, failure);
            }
            let number = comm.collectives.calls;
            if comm.error_state.comm_error.is_some() {
                return Exchange {
                    number,
                    bundle: None,
                    sends: Vec::new(),
                    receives: Vec::new(),
                    has_failed: true,
                    deadline,
                };
            }
            let receive = |Subtask { peer, label, buffer }: Subtask<_>| {
                let (tag, bytes) = (exchange_tag(number, kind, label), buffer.bytes);
                (comm.receive(worker, pattern(peer, tag), buffer), peer, tag, bytes)
            };
            let receives: Vec<_> = receives.into_iter().map(receive).collect();
            let sends = sends.into_iter();
            // Only a member that is blocked in the call is sure to be there when others need it.
            let bundle = (guarding == Guarding::Off && sends.len() > 1)
                .then(|| FxBuildHasher.hash_one((comm.peer_table.id, number)) as u32);
            if let Some(call) = bundle {
                worker.fabric.begin_bundle(call);
            }
            let mut pending = Vec::new();
            for Subtask { peer, label, buffer } in sends {
                let tag = exchange_tag(number, kind, label);
                if !comm.try_send(worker, peer, tag, &buffer) {
                    pending.push(comm.send(worker, (peer, tag, SendMode::Standard), buffer, guarding).0);
                }
            }
            let group = &comm.peer_table.group;
            worker
                .fabric
                .end_bundle(&|process| receives.iter().any(|&(_, from, ..)| group.process(from) == process));
            Exchange { number, bundle, sends: pending, receives, has_failed: false, deadline }
        });
        self.begin(comm, Work::Exchange(exchange))
    }
}

impl Exchange {
    pub fn advance<F: Fabric>(&mut self, engine: &mut Engine<F>, id: CommId) -> Ending {
        self.collect(engine, id);
        if let Some(failure) = self.prognosis(engine, id).or_else(|| self.lateness(engine, id)) {
            engine.with_comm(id, |comm, worker| comm.close(worker, failure));
        }
        if self.parts().next().is_some() && engine.comms[&id].error_state.comm_error.is_some() {
            // The peers may never post their ends. A receive that has matched does end, or its channel breaks.
            self.has_failed = true;
            engine.with_comm(id, |comm, worker| {
                for &(receive, ..) in &self.receives {
                    comm.incoming.cancel(worker, receive);
                }
                comm.outgoing.disown(worker, &self.sends);
            });
            self.collect(engine, id);
        }
        if let Some(call) = self.bundle.filter(|_| self.parts().next().is_none()) {
            engine.worker.fabric.forget_bundle(call);
        }
        let error = || engine.refusal(id, CALL).expect("whatever fails a part closes the group");
        self.parts().next().is_none().then(|| if self.has_failed { Err(error()) } else { Ok(Outcome::Done) })
    }

    pub fn parts(&self) -> impl Iterator<Item = Request> {
        self.sends.iter().copied().chain(self.receives.iter().map(|receive| receive.0))
    }

    fn collect<F: Fabric>(&mut self, engine: &mut Engine<F>, id: CommId) {
        self.sends.retain(|&send| engine.take(send).map(|sent| self.has_failed |= sent.is_err()).is_none());
        self.receives.retain(|&(receive, _, tag, expected_bytes)| {
            let Some(received) = engine.take(receive) else { return true };
            match received {
                Ok(Outcome::Received(envelope))
                    if (envelope.tag, envelope.bytes) == (tag, expected_bytes) =>
                {
                    return false;
                }
                Ok(Outcome::Received(envelope) | Outcome::Truncated(envelope)) => {
                    let is_longer = envelope.bytes == expected_bytes;
                    let cause = if envelope.tag == tag {
                        Cause::Length { expected_bytes, is_longer }
                    } else {
                        Cause::OtherExchange
                    };
                    engine.with_comm(id, |comm, worker| {
                        comm.close(worker, comm.peer_table.blame(envelope.source, cause))
                    });
                }
                // A failed buffer guard is the one error that has not closed the communicator yet.
                Err(error) if error.kind == ErrorKind::Damaged => engine.with_comm(id, |comm, worker| {
                    if let Some(sender) = error.culprit().and_then(|it| comm.peer_table.group.rank_of(it)) {
                        comm.close(worker, comm.peer_table.blame(sender, Cause::InvalidArgument));
                    }
                }),
                _ => {}
            }
            self.has_failed = true;
            false
        });
    }

    /// The peers whose messages have yet to match.
    pub fn senders<F: Fabric>(&self, comm: &Comm<F>) -> impl Iterator<Item = Rank> {
        self.receives.iter().filter_map(|&(receive, sender, tag, _)| {
            comm.incoming.is_posted(receive, pattern(sender, tag)).then_some(sender)
        })
    }

    /// The peers for which a message is pending.
    fn receivers<F: Fabric>(&self, comm: &Comm<F>, worker: &Worker<F>) -> impl Iterator<Item = Rank> {
        self.sends.iter().filter_map(|&send| comm.outgoing.receiver_of(&worker.requests, send))
    }

    fn lateness<F: Fabric>(&mut self, engine: &mut Engine<F>, id: CommId) -> Option<Failure> {
        let comm = self.deadline.is_due(&engine.worker).then(|| &engine.comms[&id])?;
        let peers: Vec<_> = self.senders(comm).chain(self.receivers(comm, &engine.worker)).collect();
        self.deadline.check(&mut engine.worker, &comm.peer_table, peers)
    }

    /// Unlike a receive, an exchange cannot be cancelled, so a peer that has left is a failure at once.
    fn prognosis<F: Fabric>(&self, engine: &Engine<F>, id: CommId) -> Option<Failure> {
        let comm = engine.worker.health.anybody_spent.then(|| &engine.comms[&id])?;
        // Only in a communicator that this member has left does a part fail without closing it.
        let own = self.has_failed.then(|| comm.peer_table.blame(comm.peer_table.rank, Cause::Departed));
        let receivers = self.receivers(comm, &engine.worker).filter(|&to| comm.has_taken_all(to));
        let mut peers = receivers.chain(self.senders(comm));
        own.or_else(|| peers.find_map(|peer| comm.last_departure(Some(peer))))
    }
}
