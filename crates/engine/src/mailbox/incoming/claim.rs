//! Taking a message out of matching: for a receive that comes later, or because its sender wants it back.

use super::pigeonholes::Key;
use super::shelf::Shelf;
use super::{Incoming, Pattern, Posted};
use crate::host::Host;
use crate::roster::Roster;
use crate::wire::{Frame, FromReceiver};
use crate::{Buffer, Envelope, Fabric, Request};

/// A message that has been matched, and has no buffer yet.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// As sent.
    pub envelope: Envelope,
    number: u64,
}

impl Claim {
    pub(crate) fn pattern(self) -> Pattern {
        Pattern { source: Some(self.envelope.source), tag: Some(self.envelope.tag) }
    }
}

impl<M: Clone> Incoming<M> {
    /// The message keeps its credit until it is received, so claims are bounded like any early messages.
    pub fn claim(&mut self, pattern: Pattern) -> Claim {
        let key = self.choose(pattern).expect("a probe has just found it");
        let envelope = self.unexpected.envelope(key);
        self.unexpected.set_aside(key);
        Claim { envelope, number: key.1 }
    }

    /// False if a failure has dropped the message.
    pub fn receive_claimed<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        request: Request,
        claim: Claim,
        buffer: Buffer<M>,
    ) -> bool {
        let key = (claim.envelope.source, claim.number);
        let is_there = self.unexpected.is_set_aside(key);
        if is_there {
            self.match_unexpected(host, roster, key, Posted { request, pattern: claim.pattern(), buffer });
        }
        is_there
    }

    /// Drops an offer that is retracted. If it has been matched, the sender gets a pull instead.
    #[cold]
    pub(super) fn forget<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        key: Key,
    ) {
        if self.unexpected.range(key..=key).next().is_none() {
            return;
        }
        let ((source, number), early) = (key, self.unexpected.take(key));
        let cost_bytes = Shelf::view(key, &early, self.unexpected.cell_of(&early).as_ref()).cost_bytes;
        self.unexpected.release(host, early);
        roster.tell(host, source, Frame::Receiver(FromReceiver::Retracted { number }));
        self.free_credit(host, roster, source, cost_bytes);
        self.settle(host, roster, source, number);
    }
}
