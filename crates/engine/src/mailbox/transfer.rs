//! Messages that have been matched and whose data is still to come.

use std::collections::VecDeque;

use shoal_plan::Rank;

use super::{Buffer, Envelope};
use crate::host::Host;
use crate::limits::FETCH_BYTES;
use crate::roster::Roster;
use crate::wire::{Frame, FromReceiver};
use crate::{At, Error, Fabric, Loan, Outcome, Request};

pub(super) struct Transfer<M> {
    pub request: Request,
    pub number: u64,
    /// As sent.
    pub envelope: Envelope,
    /// Cut to the message's length.
    pub buffer: Buffer<M>,
    /// How much has yet to arrive. Pulled pieces take the other lane, and may overtake those of the head.
    pub missing_bytes: usize,
    /// Set while the data is being read straight from the sender.
    pub loan: Option<Loan>,
    pub any_tag: bool,
}

impl<M> Transfer<M> {
    fn is_stored(&self) -> bool {
        self.missing_bytes == 0
    }

    /// Whether MPI's order puts this behind `earlier`. Were it to complete first and the sender then to die, the
    /// receiver would have seen a gap.
    fn follows(&self, earlier: &Self) -> bool {
        self.any_tag || self.envelope.tag == earlier.envelope.tag
    }

    #[inline(always)]
    fn complete<F: Fabric<Memory = M>>(self, host: &mut Host<F>) {
        let stored = Envelope { bytes: self.buffer.bytes, ..self.envelope };
        let is_whole = self.envelope.bytes <= stored.bytes;
        let outcome = if is_whole { Outcome::Received(stored) } else { Outcome::Truncated(stored) };
        host.requests.complete(self.request, Ok(outcome));
    }
}

/// The transfers from one sender, in the order in which they matched.
pub(super) struct Transfers<M>(VecDeque<Transfer<M>>);

impl<M> Transfers<M> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn oldest(&self) -> Option<Request> {
        self.0.front().map(|transfer| transfer.request)
    }

    /// The lowest number among the unfinished messages.
    pub fn first_number(&self) -> Option<u64> {
        self.0.iter().map(|transfer| transfer.number).min()
    }

    #[inline(always)]
    pub fn add<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, transfer: Transfer<M>) {
        if transfer.is_stored() && !self.0.iter().any(|earlier| transfer.follows(earlier)) {
            transfer.complete(host);
        } else {
            self.0.push_back(transfer);
        }
    }

    /// False if the message is not among these.
    pub fn store<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        number: u64,
        offset: usize,
        piece: At<M>,
        bytes: usize,
    ) -> bool {
        let Some(transfer) = self.0.iter_mut().find(|transfer| transfer.number == number) else {
            return false;
        };
        // A head may be longer than the buffer.
        let room_bytes = transfer.buffer.bytes.saturating_sub(offset);
        host.copy(piece, At(&transfer.buffer.memory, offset), bytes.min(room_bytes));
        transfer.missing_bytes -= bytes;
        if transfer.is_stored() {
            self.complete_stored(host);
        }
        true
    }

    /// Reads a slice of the first lent message. False if there is none.
    pub fn fetch<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        from: Rank,
    ) -> bool {
        let Some((loan, transfer)) = self.0.iter_mut().find_map(|transfer| Some((transfer.loan?, transfer)))
        else {
            return false;
        };
        let (offset, number) = (transfer.buffer.bytes - transfer.missing_bytes, transfer.number);
        let bytes = FETCH_BYTES.min(transfer.missing_bytes);
        let read = host.fabric.fetch(
            roster.members.process(from),
            loan,
            offset,
            At(&transfer.buffer.memory, offset),
            bytes,
        );
        transfer.missing_bytes = if read { transfer.missing_bytes - bytes } else { transfer.buffer.bytes };
        if !read || transfer.is_stored() {
            // The sender has to be told either way: that it may go on, or that it must send the data after all.
            let bytes = transfer.missing_bytes;
            roster.tell(host, from, Frame::Receiver(FromReceiver::Pull { number, bytes }));
            transfer.loan = None;
            self.complete_stored(host);
        }
        true
    }

    pub fn fail<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, error: impl Fn(&Host<F>) -> Error) {
        for transfer in self.0.drain(..) {
            host.requests.complete(transfer.request, Err(error(host)));
        }
    }

    fn complete_stored<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>) {
        let mut index = 0;
        while let Some(transfer) = self.0.get(index) {
            if transfer.is_stored() && !self.0.range(..index).any(|earlier| transfer.follows(earlier)) {
                self.0.remove(index).expect("it is there").complete(host);
            } else {
                index += 1;
            }
        }
    }
}
