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
//!   The receiver posts each fragment's place, so that the transport reads it straight there.
//! - A short synchronous message, or one of up to [`WITH_RTS_BYTES`](crate::base::limits::WITH_RTS_BYTES), goes whole with its RTS if credit allows.
//! - A sender with other work lets its fragments await a *receipt*: a second CTS, once all have arrived. Until then the program's
//!   buffer serves as the copy for sending again, so only the kernel copies the data. See journal/receipts.md.
//! - Within a node, an `ExposedBuffer` frame may precede the RTS. While the sender is away computing, the receiver then
//!   reads the data by single copy (CMA). Two copies through the ring are faster, so if the sender is waiting in a call,
//!   or a read fails, the CTS asks for the rest in fragments. If nothing is left, the CTS just ends the send.
//!
//! This file stores the data of matched messages, and completes their receives in MPI's order. The other parts are:
//!
//! - the sender, in [`send`](super::send): `Outbox::dispatch` chooses eager or rendezvous, `Outbox::rts` sends the RTS,
//!   `Outgoing::hear` takes the CTS, and `Outbox::stream` sends the fragments;
//! - matching, in [`receive`](super::receive): `Incoming::hear` takes the RTS, and `Incoming::accept` sends the CTS;
//! - the frames, in `wire/p2p.rs`: [`FromSender`] and [`FromReceiver`];
//! - the rules for credit and for cancelling, in [`p2p`](super).

use std::collections::VecDeque;

use shoal_plan::{Lane, Rank};
use shoal_wire::{
    At, Buffer, BufferGuard, Envelope, ExposedBuffer, FIRST_OWN_TAG, Fabric, Frame, FromReceiver, FromSender,
    Header, Tag, WindowMessage,
};

use super::buffer_guard::Sums;
use crate::base::limits::{
    FETCH_BYTES, FRAGMENT_BYTES, HEAD_BYTES, LEAST_NEAR_FRAGMENT_BYTES, LONGEST_RING_BYTES,
    NEAR_FRAGMENT_BYTES, POSTED_RECEIVE_BYTES, POSTED_TRANSFERS, SUMMED_FETCH_BYTES, TENTATIVE_FETCH_BYTES,
    TENTATIVE_FETCH_PASSES, UNCOPIED_FRAGMENT_BYTES,
};
use crate::base::{Error, Outcome, Request};
use crate::worker::{Landing, Payload, PeerTable, Worker};

/// The size of all but the last fragment of a message to or from `peer`. They are longer once an earlier one has said that
/// it awaits a receipt, since no memory is then needed for copies.
pub(super) fn fragment_bytes<F: Fabric>(
    worker: &Worker<F>,
    peer_table: &PeerTable,
    peer: Rank,
    is_receipt_due: bool,
) -> usize {
    let most_bytes = match worker.is_remote(peer_table.group.process(peer)) {
        true if is_receipt_due => UNCOPIED_FRAGMENT_BYTES,
        true => FRAGMENT_BYTES,
        false => NEAR_FRAGMENT_BYTES,
    };
    peer_table.frame_bytes(worker, peer).min(most_bytes)
}

/// What a [fragment's frame](FromSender::Fragment) says.
pub(super) struct Fragment {
    pub number: u64,
    pub offset: usize,
    pub guard: Option<BufferGuard>,
    pub awaits_receipt: bool,
}

/// Whether fragments from or to a rank of this node beat a single copy, provided that both ranks are in calls.
fn is_ring_faster<F: Fabric>(worker: &Worker<F>, peer_table: &PeerTable, peer: Rank) -> bool {
    worker.config.machine.crowding == 1 && peer_table.frame_bytes(worker, peer) >= LEAST_NEAR_FRAGMENT_BYTES
}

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
    /// For how many more passes the receiver waits for the sender to enter a call, and send fragments instead.
    pub patience: u16,
    /// What `sums` must come to. The sums are of the data as it arrives, whatever becomes of it in the buffer.
    pub guard: Option<BufferGuard>,
    pub sums: Sums,
    pub any_tag: bool,
}

impl<M: Clone> Transfer<M> {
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
        if bytes > 0 {
            self.sums.head =
                worker.fabric.copy_and_checksum(0, head, At(&self.buffer.memory, 0), bytes, false);
        }
        self.awaits_head = false;
    }

    /// Lets the transport read the next fragment from another node straight into the buffer.
    #[inline(never)]
    fn post_fragment<F: Fabric<Region = M>>(
        &self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        awaits_receipt: bool,
    ) {
        let (source, offset) = (self.envelope.source, self.stored_bytes);
        let bytes =
            fragment_bytes(worker, peer_table, source, awaits_receipt).min(self.buffer.bytes - offset);
        let from = peer_table.group.process(source);
        // A store in a window, between the arrival and the checksum, would look like damage.
        let is_put = peer_table.has_volatile_data && self.envelope.tag == WindowMessage::Data as Tag;
        if bytes >= POSTED_RECEIVE_BYTES
            && !is_put
            && worker.is_remote(from)
            && !worker.fabric.is_scattered(&self.buffer.memory)
        {
            let frame = Frame::Sender(FromSender::Fragment {
                number: self.number,
                offset,
                guard: None,
                awaits_receipt,
            });
            let header = Header::new(peer_table.id, frame, bytes, 0);
            worker.post_receive(self.request, (from, Lane::Bulk), &header, At(&self.buffer.memory, offset));
        }
    }

    fn send_receipt<F: Fabric<Region = M>>(&self, worker: &mut Worker<F>, peer_table: &mut PeerTable) {
        let bytes = self.buffer.bytes;
        let receipt = Frame::Receiver(FromReceiver::Cts { number: self.number, offset: bytes, bytes });
        peer_table.tell(worker, self.envelope.source, receipt);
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
    /// No message before this number is being read by single copy.
    first_exposed: u64,
}

impl<M: Clone> Transfers<M> {
    pub fn new() -> Self {
        Self { list: VecDeque::new(), stored: 0, first_exposed: 0 }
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

    #[inline(always)]
    fn place_of(&self, number: u64) -> usize {
        self.list.partition_point(|transfer| transfer.number < number)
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
        let place = self.place_of(transfer.number);
        if transfer.is_stored() && !self.list.range(..place).any(|earlier| transfer.follows(earlier)) {
            transfer.complete(worker, peer_table);
        } else {
            self.stored += usize::from(transfer.is_stored());
            if !transfer.is_stored() && self.list.len() < POSTED_TRANSFERS {
                transfer.post_fragment(worker, peer_table, false);
            }
            self.first_exposed = self.first_exposed.min(transfer.number);
            self.list.insert(place, transfer);
        }
    }

    pub fn store<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        Fragment { number, offset, guard, awaits_receipt }: Fragment,
        fragment: Payload<M>,
        landing: Landing,
    ) {
        let bytes = fragment.bytes;
        let is_next = |transfer: &Transfer<M>| {
            (transfer.number, transfer.stored_bytes) == (number, offset)
                && offset + bytes <= transfer.buffer.bytes
                && !transfer.is_stored()
        };
        let place = self.place_of(number);
        if let Some(transfer) = self.list.get_mut(place).filter(|transfer| is_next(transfer)) {
            // A receive that was posted for a fragment of another size must not outlive the transfer.
            worker.release_buffers(transfer.request);
            let to = At(&transfer.buffer.memory, offset);
            match guard {
                Some(_) => transfer.sums.store(worker, fragment, to, landing),
                None if landing == Landing::InPlace => {}
                None => worker.copy(fragment.at, to, bytes),
            }
            transfer.stored_bytes += bytes;
            transfer.guard = guard;
            if awaits_receipt && transfer.stored_bytes == transfer.buffer.bytes {
                transfer.send_receipt(worker, peer_table);
            }
            if transfer.is_stored() {
                self.complete_stored(worker, peer_table);
            } else {
                transfer.post_fragment(worker, peer_table, awaits_receipt);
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

    /// Reads a slice of the first exposed message, by single copy, or asks for the rest in fragments. False if there is
    /// no such message. `is_mutual` says that this rank has an unfinished message for the sender too.
    pub fn fetch<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        from: Rank,
        is_mutual: bool,
    ) -> bool {
        // A message that overtook one in fragments could not complete, and each completion would look at all such.
        let is_behind_fragments = self.list.front().is_some_and(|transfer| transfer.exposed_buffer.is_none());
        let first = self.place_of(self.first_exposed);
        let Some((exposed_buffer, transfer)) =
            self.list.range_mut(first..).find_map(|transfer| Some((transfer.exposed_buffer?, transfer)))
        else {
            return false;
        };
        let (offset, number) = (transfer.stored_bytes, transfer.number);
        self.first_exposed = number;
        let (sender, is_ring_faster) = (
            peer_table.group.process(from),
            (is_mutual || transfer.buffer.bytes <= LONGEST_RING_BYTES)
                && is_ring_faster(worker, peer_table, from),
        );
        // The program may store in a window at any time, so a put's sum must be taken before it gets there.
        let is_staged = peer_table.has_volatile_data && transfer.guard.is_some();
        let slice_bytes = match transfer.guard {
            _ if is_ring_faster || is_staged => TENTATIVE_FETCH_BYTES,
            Some(_) => SUMMED_FETCH_BYTES,
            None => FETCH_BYTES,
        };
        let (to, bytes) =
            (At(&transfer.buffer.memory, offset), slice_bytes.min(transfer.buffer.bytes - offset));
        let wants_fragments = is_ring_faster && (is_behind_fragments || worker.fabric.is_waiting(sender));
        if is_ring_faster
            && !wants_fragments
            && transfer.patience > 0
            && worker.fabric.is_waiting(worker.config.me)
        {
            transfer.patience -= 1;
            return true;
        }
        transfer.patience = TENTATIVE_FETCH_PASSES[1];
        let stage = (is_staged && !wants_fragments).then(|| worker.spare_buffer(bytes));
        let landing = stage.as_ref().map_or(to, |stage| At(&stage.memory, 0));
        let read = !wants_fragments && worker.fabric.fetch(sender, exposed_buffer, offset, landing, bytes);
        if read {
            transfer.stored_bytes += bytes;
            if is_staged {
                transfer.sums.store(
                    worker,
                    Payload { at: landing, bytes, checksum: None },
                    to,
                    Landing::Elsewhere,
                );
            } else if transfer.guard.is_some() {
                transfer.sums.add(&mut worker.fabric, to, bytes);
            }
        }
        if let Some(stage) = stage {
            worker.recycle(stage);
        }
        if !read || transfer.stored_bytes == transfer.buffer.bytes {
            let cts =
                FromReceiver::Cts { number, offset: transfer.stored_bytes, bytes: transfer.buffer.bytes };
            peer_table.tell(worker, from, Frame::Receiver(cts));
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
            worker.release_buffers(transfer.request);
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
