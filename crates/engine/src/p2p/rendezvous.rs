//! The rendezvous protocol, for long and synchronous sends: the data waits at the sender until a receive matches it.
//!
//! ```text
//! sender                  receiver
//! Rts (envelope)   ->     matches a posted receive, or waits in the unexpected queue for one
//!                  <-     Cts (how many bytes the receive takes)
//! Fragment ...     ->     stored straight in the receive buffer
//! ```
//!
//! - Between nodes the CTS takes a round trip. So if credit allows, the sender begins with `RtsWithHead`, and the
//!   message's first [`HEAD_BYTES`], its *head*, follow at once. The fragments leave the head out.
//! - Within a node, an `ExposedBuffer` frame may precede the RTS. The receiver then reads the data by single copy
//!   (CMA), and ends the send with a CTS for 0 bytes. If the read fails, its CTS asks for the data in fragments.
//!
//! This file stores the data of matched messages, and completes their receives in MPI's order. The other parts are:
//!
//! - the sender, in [`send`](super::send): `Outbox::dispatch` chooses eager or rendezvous, `Outbox::rts` sends the RTS,
//!   `Outgoing::hear` takes the CTS, and `Outbox::stream` sends the fragments;
//! - matching, in [`receive`](super::receive): `Incoming::hear` takes the RTS, and `Incoming::accept` sends the CTS;
//! - the frames, in `wire/p2p.rs`: [`FromSender`](crate::wire::FromSender) and [`FromReceiver`];
//! - the rules for credit and for cancelling, in [`p2p`](super).

use std::collections::VecDeque;

use shoal_plan::Rank;

use super::buffer_guard::Sums;
use super::{Buffer, BufferGuard, Envelope, FIRST_OWN_TAG};
use crate::comm::peer_table::PeerTable;
use crate::limits::{FETCH_BYTES, HEAD_BYTES};
use crate::wire::{Frame, FromReceiver};
use crate::worker::Worker;
use crate::{At, Error, ExposedBuffer, Fabric, Outcome, Request};

/// A message that has been matched, and whose receive has yet to complete.
pub(super) struct Transfer<M> {
    pub request: Request,
    pub number: u64,
    /// The envelope as it was sent.
    pub envelope: Envelope,
    /// The receive buffer, cut to the message's length.
    pub buffer: Buffer<M>,
    /// Counts the head, even while that is awaited: the fragments come on the other lane, and may overtake it.
    pub stored_bytes: usize,
    pub awaits_head: bool,
    /// Set while the data is being read from the sender by single copy.
    pub exposed_buffer: Option<ExposedBuffer>,
    /// What `sums` must come to. The sums are of the data as it arrives, whatever becomes of it in the buffer.
    pub guard: Option<BufferGuard>,
    pub sums: Sums,
    pub any_tag: bool,
}

impl<M> Transfer<M> {
    fn is_stored(&self) -> bool {
        self.stored_bytes == self.buffer.bytes && self.exposed_buffer.is_none() && !self.awaits_head
    }

    /// Whether MPI's order puts this behind `earlier`, since either's receive could have matched both. Were it to complete
    /// first and the sender then to die, the receiver would have seen a gap.
    fn follows(&self, earlier: &Self) -> bool {
        let tag = self.envelope.tag;
        self.any_tag || tag == earlier.envelope.tag || earlier.any_tag && tag < FIRST_OWN_TAG
    }

    /// Stores the message's head. Only the fragments say whether there is a guard, so a head is always summed.
    pub fn store_head<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, head: At<M>) {
        let bytes = HEAD_BYTES.min(self.buffer.bytes);
        worker.copy(head, At(&self.buffer.memory, 0), bytes);
        self.sums.add(&mut worker.fabric, head, 0, bytes);
        self.awaits_head = false;
    }

    #[inline(always)]
    fn complete<F: Fabric<Region = M>>(self, worker: &mut Worker<F>, peer_table: &PeerTable) {
        let stored = Envelope { bytes: self.buffer.bytes, ..self.envelope };
        let is_whole = self.envelope.bytes <= stored.bytes;
        if is_whole && self.guard.is_some_and(|guard| guard != self.sums.guard()) {
            let error =
                Error::of_changed_buffer(&worker.config, &peer_table.group, stored.source, peer_table.rank);
            return worker.requests.complete(self.request, Err(error));
        }
        let outcome = if is_whole { Outcome::Received(stored) } else { Outcome::Truncated(stored) };
        worker.requests.complete(self.request, Ok(outcome));
    }
}

/// The transfers from one sender, in the order in which they were sent.
pub(super) struct Transfers<M> {
    list: VecDeque<Transfer<M>>,
    /// How many have all their data, and wait only for an earlier one. A search for them ends at the last.
    stored: usize,
}

impl<M> Transfers<M> {
    pub fn new() -> Self {
        Self { list: VecDeque::new(), stored: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn oldest(&self) -> Option<Request> {
        self.list.iter().map(|transfer| transfer.request).min_by_key(|request| request.serial)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Transfer<M>> {
        self.list.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Transfer<M>> {
        self.list.iter_mut()
    }

    /// The lowest number among the unfinished messages.
    pub fn first_number(&self) -> Option<u64> {
        self.list.front().map(|transfer| transfer.number)
    }

    #[inline(always)]
    pub fn add<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        transfer: Transfer<M>,
    ) {
        let place = self.list.partition_point(|other| other.number < transfer.number);
        if transfer.is_stored() && !self.list.range(..place).any(|earlier| transfer.follows(earlier)) {
            transfer.complete(worker, peer_table);
        } else {
            self.stored += usize::from(transfer.is_stored());
            self.list.insert(place, transfer);
        }
    }

    pub fn store<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        (number, offset, guard): (u64, usize, Option<BufferGuard>),
        fragment: At<M>,
        bytes: usize,
    ) {
        let is_next = |transfer: &&mut Transfer<M>| {
            (transfer.number, transfer.stored_bytes) == (number, offset)
                && offset + bytes <= transfer.buffer.bytes
                && !transfer.is_stored()
        };
        if let Some(transfer) = self.list.iter_mut().find(is_next) {
            worker.copy(fragment, At(&transfer.buffer.memory, offset), bytes);
            transfer.stored_bytes += bytes;
            transfer.guard = guard;
            if guard.is_some() {
                transfer.sums.add(&mut worker.fabric, fragment, offset, bytes);
            }
            if transfer.is_stored() {
                self.complete_stored(worker, peer_table);
            }
        }
    }

    pub fn store_head<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        number: u64,
        head: At<M>,
    ) {
        if let Some(transfer) =
            self.list.iter_mut().find(|transfer| transfer.number == number && transfer.awaits_head)
        {
            transfer.store_head(worker, head);
            if transfer.is_stored() {
                self.complete_stored(worker, peer_table);
            }
        }
    }

    /// Reads a slice of the first exposed message, by single copy. False if there is none.
    pub fn fetch<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        from: Rank,
    ) -> bool {
        let Some((exposed_buffer, transfer)) =
            self.list.iter_mut().find_map(|transfer| Some((transfer.exposed_buffer?, transfer)))
        else {
            return false;
        };
        let (offset, number) = (transfer.stored_bytes, transfer.number);
        let bytes = FETCH_BYTES.min(transfer.buffer.bytes - offset);
        let read = worker.fabric.fetch(
            peer_table.group.process(from),
            exposed_buffer,
            offset,
            At(&transfer.buffer.memory, offset),
            bytes,
        );
        transfer.stored_bytes = if read { offset + bytes } else { 0 };
        if !read {
            transfer.sums = Sums::default();
        } else if transfer.guard.is_some() {
            transfer.sums.add(&mut worker.fabric, At(&transfer.buffer.memory, offset), offset, bytes);
        }
        if !read || transfer.stored_bytes == transfer.buffer.bytes {
            // The sender has to be told either way: that it may go on, or that it must send the data after all.
            let bytes = transfer.buffer.bytes - transfer.stored_bytes;
            peer_table.tell(worker, from, Frame::Receiver(FromReceiver::Cts { number, bytes }));
            transfer.exposed_buffer = None;
            if transfer.is_stored() {
                self.complete_stored(worker, peer_table);
            }
        }
        true
    }

    pub fn fail<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        error: impl Fn(&Worker<F>) -> Error,
    ) {
        self.stored = 0;
        for transfer in self.list.drain(..) {
            worker.requests.complete(transfer.request, Err(error(worker)));
        }
    }

    /// Takes note that one more transfer has all its data, and completes those that MPI's order allows.
    fn complete_stored<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, peer_table: &PeerTable) {
        self.stored += 1;
        let mut unseen = self.stored;
        // The program's messages all wait behind a receive for any tag, and there may be too many to search for it each
        // time.
        let (mut index, mut is_behind_any_tag) = (0, false);
        while unseen > 0
            && let Some(transfer) = self.list.get(index)
        {
            unseen -= usize::from(transfer.is_stored());
            let waits = !transfer.is_stored()
                || is_behind_any_tag && transfer.envelope.tag < FIRST_OWN_TAG
                || self.list.range(..index).any(|earlier| transfer.follows(earlier));
            if waits {
                is_behind_any_tag |= transfer.any_tag;
                index += 1;
            } else {
                self.stored -= 1;
                self.list.remove(index).expect("it is there").complete(worker, peer_table);
            }
        }
    }
}
