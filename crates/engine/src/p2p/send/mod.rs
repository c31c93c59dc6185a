//! The sender's half of point to point: eager sends, holding messages that lack credit, and the sender's side of the
//! [rendezvous](super::rendezvous).

mod accounts;
mod loan;
mod with_data;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashSet;
use shoal_plan::{Lane, Rank};
use shoal_wire::{
    At, Buffer, BufferGuard, Fabric, Failure, Frame, FromReceiver, FromSender, Header, Tag, matched_part,
};

use super::buffer_guard::guard_of;
use super::rendezvous::fragment_bytes;
use super::{SendMode, eager_cost_bytes, first_allowance_bytes, weight};
use crate::base::limits::{
    EAGER_BYTES, ENCLOSED_BYTES, ENCLOSING_RANKS, ENVELOPE_BYTES, FAR_EAGER_BYTES, FRAGMENT_BYTES,
    HEAD_BYTES, NEAR_FRAGMENT_BYTES, SEND_BUFFER_BYTES, SHORT_RENDEZVOUS_BYTES, SLOW_LINK_BYTES_PER_MS,
    SPARING_ALLOWANCE_BYTES,
};
use crate::base::{Outcome, Request, Requests, SlabMap};
use crate::worker::{Lifetime, Payload, PeerTable, Worker};

struct Message<M> {
    number: u64,
    tag: Tag,
    mode: SendMode,
    data: Buffer<M>,
    guard: Option<BufferGuard>,
    request: Request,
    /// The request has completed, and `data` is a copy.
    buffered: bool,
    /// That copy counts among the worker's overdrafts.
    is_overdraft: bool,
    /// The receiver has been asked to forget the message, and has not answered. Only that answer may complete the
    /// request.
    is_retracted: bool,
    is_remote: bool,
    /// How much was sent ahead of the CTS.
    head_bytes: usize,
    /// It has had its CTS, and is announced again once its last fragment has left.
    awaits_receipt: bool,
}

impl<M: Clone> Message<M> {
    fn new(
        number: u64,
        tag: Tag,
        mode: SendMode,
        data: Buffer<M>,
        guard: Option<BufferGuard>,
        request: Request,
    ) -> Self {
        let (buffered, is_overdraft, is_retracted, is_remote, head_bytes) = Default::default();
        Self {
            number,
            tag,
            mode,
            data,
            guard,
            request,
            buffered,
            is_overdraft,
            is_retracted,
            is_remote,
            head_bytes,
            awaits_receipt: false,
        }
    }

    /// Completes a short standard send that cannot leave yet, if there is room for a copy.
    fn buffer<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>) {
        let bytes = self.data.bytes;
        let fits =
            bytes <= EAGER_BYTES && worker.buffered_bytes + eager_cost_bytes(bytes) <= SEND_BUFFER_BYTES;
        if fits && self.mode == SendMode::Standard {
            self.complete_with_copy(worker);
        }
    }

    /// Whether the round trip of a receipt costs less than the copies that it saves. The program may store in a window at any time.
    fn may_await_receipt<F: Fabric<Region = M>>(&self, worker: &Worker<F>, peer_table: &PeerTable) -> bool {
        self.is_remote
            && self.data.bytes > FAR_EAGER_BYTES
            && !(self.buffered || would_idle(worker) || peer_table.has_volatile_data)
            && !worker.fabric.is_scattered(&self.data.memory)
    }

    fn complete_with_copy<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>) {
        if self.buffered || self.is_retracted {
            return;
        }
        worker.release_buffers(self.request);
        self.is_overdraft = worker.buffered_bytes > SEND_BUFFER_BYTES;
        worker.overdrafts += usize::from(self.is_overdraft);
        worker.buffered_bytes += eager_cost_bytes(self.data.bytes);
        worker.buffered_remote += usize::from(self.is_remote);
        (self.data, self.buffered) = (worker.keep(At(&self.data.memory, 0), self.data.bytes), true);
        worker.requests.complete(self.request, Ok(Outcome::Done));
    }

    fn end<F: Fabric<Region = M>>(self, worker: &mut Worker<F>, result: Result<Outcome, crate::base::Error>) {
        worker.release_buffers(self.request);
        if self.buffered {
            worker.buffered_bytes -= eager_cost_bytes(self.data.bytes);
            worker.buffered_remote -= usize::from(self.is_remote);
            worker.overdrafts -= usize::from(self.is_overdraft);
            worker.recycle(self.data);
        } else {
            worker.requests.complete(self.request, result);
        }
    }
}

/// Whether the link or this rank would idle while a CTS is on its way. If neither would, a head only costs frames and copies.
fn would_idle<F: Fabric>(worker: &Worker<F>) -> bool {
    let machine = &worker.config.machine;
    worker.requests.pending <= 2 || machine.link_bytes_per_ms < SLOW_LINK_BYTES_PER_MS
}

/// Tells the transport that a message's fragments have arrived, so that it lets go of them with no copy.
fn acknowledge_fragments<F: Fabric>(worker: &mut Worker<F>, peer_table: &PeerTable, to: Rank, number: u64) {
    let is_its_fragment = |header: &Header| match Frame::decode(header) {
        Some(Frame::Sender(FromSender::Fragment { number: its, .. })) => {
            its == number && header.comm() == peer_table.id
        }
        _ => false,
    };
    worker.fabric.note_received(peer_table.group.process(to), Lane::Bulk, &is_its_fragment);
}

/// A sender's state for one receiver: its credit, and its unfinished messages. A message is `held` while it lacks
/// credit, `announced` after its RTS, and `cleared` after its CTS.
struct Outbox<M> {
    to: Rank,
    is_remote: bool,
    /// The longest message that may go eagerly, credit allowing.
    eager_bytes: usize,
    next_number: u64,
    credit_bytes: usize,
    allowance_bytes: usize,
    /// Whether the least allowance lets a message of [`ENCLOSED_BYTES`] go eagerly.
    may_enclose: bool,
    held: BTreeMap<u64, Message<M>>,
    held_by_tag: BTreeSet<(Tag, u64)>,
    /// Patterns that were asked for and that nothing held matches yet.
    wanted: FxHashSet<Option<Tag>>,
    announced: BTreeMap<u64, Message<M>>,
    /// Messages that have had their CTS, with what remains to be sent of each.
    cleared: VecDeque<(Message<M>, std::ops::Range<usize>)>,
}

impl<M: Clone> Outbox<M> {
    fn new<F: Fabric>(worker: &Worker<F>, peer_table: &PeerTable, to: Rank) -> Self {
        let (is_remote, allowance_bytes) =
            (worker.is_remote(peer_table.group.process(to)), first_allowance_bytes(peer_table.size()));
        let (held, held_by_tag, wanted, announced, cleared) = Default::default();
        let credit_bytes = allowance_bytes;
        Self {
            to,
            is_remote,
            eager_bytes: peer_table.frame_bytes(worker, to).min(if is_remote {
                FAR_EAGER_BYTES
            } else {
                EAGER_BYTES
            }),
            next_number: 0,
            credit_bytes,
            allowance_bytes,
            may_enclose: peer_table.size() <= ENCLOSING_RANKS,
            held,
            held_by_tag,
            wanted,
            announced,
            cleared,
        }
    }

    fn messages(&self) -> impl Iterator<Item = &Message<M>> {
        self.cleared.iter().map(|cleared| &cleared.0).chain(self.announced.values()).chain(self.held.values())
    }

    /// Whether the message with this number is unfinished, and is that of `request`.
    fn has(&self, number: u64, request: Request) -> bool {
        let cleared = || self.cleared.iter().map(|cleared| &cleared.0).find(|it| it.number == number);
        let found = self.held.get(&number).or_else(|| self.announced.get(&number)).or_else(cleared);
        found.is_some_and(|message| message.request == request)
    }

    /// Sends the next message in order, eagerly or by RTS, or gives it back for lack of credit.
    fn dispatch<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        message: Message<M>,
    ) -> Option<Message<M>> {
        let bytes = message.data.bytes;
        if self.travels_whole(message.mode, bytes) {
            if self.credit_bytes < eager_cost_bytes(bytes) {
                return Some(message);
            }
            if self.send_whole_if_intact(worker, peer_table, &message) {
                message.end(worker, Ok(Outcome::Done));
                return None;
            }
        }
        if self.is_short_and_synchronous(&message) {
            self.rts_with_data(worker, peer_table, message, None);
        } else if bytes > HEAD_BYTES
            && message.is_remote
            && would_idle(worker)
            && self.can_send_head(peer_table.frame_bytes(worker, self.to))
        {
            self.rts_with_head(worker, peer_table, message);
        } else {
            let Some(left_bytes) = self.credit_bytes.checked_sub(ENVELOPE_BYTES) else {
                return Some(message);
            };
            self.credit_bytes = left_bytes;
            self.rts(worker, peer_table, message, None);
        }
        None
    }

    #[inline(always)]
    fn travels_whole(&self, mode: SendMode, bytes: usize) -> bool {
        mode != SendMode::Synchronous
            && bytes <= self.eager_bytes
            && (eager_cost_bytes(bytes) <= self.allowance_bytes / 2 || self.may_stretch_for(bytes))
    }

    /// Whether a message that takes over half of the allowance may go eagerly all the same. It never waits for that much
    /// credit, which the receiver may keep.
    #[cold]
    fn may_stretch_for(&self, bytes: usize) -> bool {
        if self.allowance_bytes < SPARING_ALLOWANCE_BYTES {
            return bytes <= ENCLOSED_BYTES && self.may_enclose;
        }
        bytes <= SHORT_RENDEZVOUS_BYTES && eager_cost_bytes(bytes) <= self.credit_bytes
    }

    /// Sends a message eagerly. False for lack of credit.
    #[inline(always)]
    fn send_whole<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        number: u64,
        tag: Tag,
        data: &Buffer<M>,
        owed_credit: impl FnOnce(bool) -> usize,
    ) -> bool {
        let Some(left_bytes) = self.credit_bytes.checked_sub(eager_cost_bytes(data.bytes)) else {
            return false;
        };
        self.credit_bytes = left_bytes;
        let frame =
            Frame::Sender(FromSender::Eager { number, tag, credit_bytes: owed_credit(self.is_remote) });
        peer_table.send(worker, self.to, Lane::Small, frame, At(&data.memory, 0), data.bytes);
        true
    }

    /// An eager frame carries no guard, so a copy is checked here. A message that fails goes by rendezvous, for its
    /// receiver to refuse.
    fn send_whole_if_intact<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        &Message { number, tag, ref data, guard, .. }: &Message<M>,
    ) -> bool {
        let Some(guard) = guard else {
            return self.send_whole(worker, peer_table, number, tag, data, |_| 0);
        };
        let copy = worker.keep(At(&data.memory, 0), data.bytes);
        let has_left = guard_of(&mut worker.fabric, &copy) == guard
            && self.send_whole(worker, peer_table, number, tag, &copy, |_| 0);
        worker.recycle(copy);
        has_left
    }

    /// Whether a head may follow the RTS. Behind other long messages the link is busy anyway, and heads would only
    /// crowd the small lane.
    fn can_send_head(&self, frame_bytes: usize) -> bool {
        HEAD_BYTES <= frame_bytes
            && self.announced.is_empty()
            && self.cleared.is_empty()
            && eager_cost_bytes(HEAD_BYTES) <= self.credit_bytes.min(self.allowance_bytes / 2)
    }

    /// Sends an RTS and then the head. A frame is handled only once it is whole, so in the RTS's own frame the head
    /// would delay the CTS.
    fn rts_with_head<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        message: Message<M>,
    ) {
        let Message { number, tag, data: Buffer { bytes, .. }, .. } = message;
        self.credit_bytes -= eager_cost_bytes(HEAD_BYTES);
        peer_table.tell(worker, self.to, Frame::Sender(FromSender::RtsWithHead { number, tag, bytes }));
        let head = Frame::Sender(FromSender::Head { number });
        peer_table.send(worker, self.to, Lane::Small, head, At(&message.data.memory, 0), HEAD_BYTES);
        self.announced.insert(number, Message { head_bytes: HEAD_BYTES, ..message });
    }

    /// Whether to use the ring and not single copy. Two cores that copy in and out of a ring side by side beat one that
    /// reads through the kernel. But that takes a large ring, and a sender with a core to itself and nothing to do but
    /// send to this receiver.
    fn prefers_ring<F: Fabric<Region = M>>(
        &self,
        worker: &Worker<F>,
        peer_table: &PeerTable,
        bytes: usize,
    ) -> bool {
        bytes > EAGER_BYTES
            && worker.requests.pending <= 1 + self.announced.len() + self.cleared.len()
            && worker.config.machine.crowding == 1
            && peer_table.frame_bytes(worker, self.to) >= 2 * NEAR_FRAGMENT_BYTES
    }

    fn rts<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        mut message: Message<M>,
        asked: Option<Option<Tag>>,
    ) {
        message.buffer(worker);
        let Message { number, tag, data: Buffer { bytes, .. }, .. } = message;
        let nearby = self.to != peer_table.rank && !message.is_remote;
        if nearby
            && bytes > 0
            && !self.prefers_ring(worker, peer_table, bytes)
            && !worker.fabric.is_fragmented(&message.data.memory)
            && let Some(exposed_buffer) = worker.fabric.expose(At(&message.data.memory, 0))
        {
            peer_table.tell(
                worker,
                self.to,
                Frame::Sender(FromSender::ExposedBuffer(exposed_buffer, message.guard)),
            );
        }
        peer_table.tell(worker, self.to, Frame::Sender(FromSender::Rts { number, tag, bytes, asked }));
        self.announced.insert(number, message);
    }

    fn hold<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        mut message: Message<M>,
    ) {
        message.buffer(worker);
        let tag = matched_part(message.tag);
        self.held_by_tag.insert((tag, message.number));
        self.held.insert(message.number, message);
        if self.held.len() == 1 {
            self.report_backlog(worker, peer_table);
        }
        if self.wanted.remove(&Some(tag)) {
            self.answer(worker, peer_table, Some(tag));
        }
    }

    /// Sends held messages while the credit lasts.
    fn release<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, peer_table: &mut PeerTable) {
        let before = self.held.len();
        while let Some((number, message)) = self.held.pop_first() {
            let tag = matched_part(message.tag);
            if let Some(message) = self.dispatch(worker, peer_table, message) {
                self.held.insert(number, message);
                break;
            }
            self.held_by_tag.remove(&(tag, number));
        }
        if self.held.len() < before {
            self.report_backlog(worker, peer_table);
        }
    }

    fn answer<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        pattern: Option<Tag>,
    ) {
        let number = match pattern {
            Some(tag) => self.held_by_tag.range((tag, 0)..=(tag, u64::MAX)).next().map(|&(_, number)| number),
            None => self.held.keys().next().copied(),
        };
        if let Some(message) = number.and_then(|number| self.held.remove(&number)) {
            let was_first = self.held.keys().next().is_none_or(|&first| first > message.number);
            self.held_by_tag.remove(&(matched_part(message.tag), message.number));
            self.rts(worker, peer_table, message, Some(pattern));
            if was_first {
                self.report_backlog(worker, peer_table);
            }
        } else if !self.held.is_empty() {
            self.wanted.insert(pattern);
        }
    }

    /// Sends an announced message ahead of its CTS, if it is an intact copy whose send has completed.
    fn send_prefetched<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        number: u64,
    ) {
        let may_leave = self.announced.get(&number).is_some_and(|it| {
            (it.buffered && it.mode == SendMode::Standard && !it.is_retracted)
                && it.data.bytes <= peer_table.frame_bytes(worker, self.to)
                && it.guard.is_none_or(|guard| guard == guard_of(&mut worker.fabric, &it.data))
        });
        if may_leave && let Some(message) = self.announced.remove(&number) {
            let frame = Frame::Sender(FromSender::Prefetched { number });
            peer_table.send(
                worker,
                self.to,
                Lane::Small,
                frame,
                At(&message.data.memory, 0),
                message.data.bytes,
            );
            message.end(worker, Ok(Outcome::Done));
        }
    }

    /// Ends a held send as cancelled, or asks the receiver to forget an announced one.
    fn retract<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        number: u64,
    ) {
        if let Some(message) = self.announced.get_mut(&number).filter(|it| !it.awaits_receipt) {
            if peer_table.is_spent(self.to) {
                self.end_retracted(worker, peer_table, number);
            } else if !std::mem::replace(&mut message.is_retracted, true) {
                peer_table.tell(worker, self.to, Frame::Sender(FromSender::Retract { number }));
            }
        } else if let Some(message) = self.held.remove(&number) {
            self.held_by_tag.remove(&(matched_part(message.tag), message.number));
            self.cancel(worker, peer_table, message);
            self.report_backlog(worker, peer_table);
            self.release(worker, peer_table);
        }
    }

    fn cancel<F: Fabric<Region = M>>(
        &self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        message: Message<M>,
    ) {
        worker.messages_sent -= weight(message.tag, [peer_table.rank, self.to]);
        message.end(worker, Ok(Outcome::Cancelled));
    }

    fn end_retracted<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        number: u64,
    ) {
        if let Some(message) = self.announced.remove(&number) {
            self.cancel(worker, peer_table, message);
        }
    }

    /// Tells the receiver whether messages are held. When a backlog ends, both sides forget what was asked.
    fn report_backlog<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, peer_table: &mut PeerTable) {
        let first = self.held.keys().next().copied();
        if first.is_none() {
            self.wanted.clear();
        }
        let backlog =
            FromSender::Backlog { holding: first.is_some(), turn: first.unwrap_or(self.next_number) };
        peer_table.tell(worker, self.to, Frame::Sender(backlog));
    }

    /// Sends one fragment of the first message that has had its CTS, if the link has room.
    fn stream<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, peer_table: &mut PeerTable) -> bool {
        let Some((message, rest)) = self.cleared.front_mut() else { return false };
        if peer_table.is_congested(worker, self.to, Lane::Bulk) {
            return false;
        }
        let awaits_receipt = message.awaits_receipt;
        let bytes =
            rest.len().min(fragment_bytes(worker, peer_table, self.to, awaits_receipt && rest.start > 0));
        let frame = Frame::Sender(FromSender::Fragment {
            number: message.number,
            offset: rest.start,
            guard: message.guard,
            awaits_receipt,
        });
        let fragment = At(&message.data.memory, rest.start);
        // With its checksum, a guarded fragment is not sent from a snapshot. This pass also warms the cache for the kernel.
        let checksum = awaits_receipt.then(|| worker.fabric.checksum(fragment, bytes));
        peer_table.send_for(
            Lifetime::Request(message.request, fragment),
            worker,
            (self.to, Lane::Bulk),
            frame,
            Payload { at: fragment, bytes, checksum },
        );
        rest.start += bytes;
        if rest.start == rest.end
            && let Some((message, _)) = self.cleared.pop_front()
        {
            if awaits_receipt {
                self.announced.insert(message.number, message);
            } else {
                message.end(worker, Ok(Outcome::Done));
            }
        }
        true
    }
}

/// The sending side of one communicator: an [`Outbox`] for each receiver.
pub(crate) struct Outgoing<M> {
    outboxes: SlabMap<Rank, Outbox<M>>,
    /// What is left of idle ones, once there have been many. This rank's own always stays.
    accounts: Option<Box<accounts::Accounts>>,
    /// The receivers that have sent a CTS and are still due fragments.
    streaming: Vec<Rank>,
}

impl<M: Clone> Outgoing<M> {
    pub fn new() -> Self {
        Self { outboxes: SlabMap::default(), accounts: None, streaming: Vec::new() }
    }

    /// Sends a standard message if it can leave eagerly and at once, and so needs no record. If so, it
    /// carries the `owed_credit`, which is told whether the receiver is on another node.
    #[inline(always)]
    pub fn try_send<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        to: Rank,
        tag: Tag,
        data: &Buffer<M>,
        owed_credit: impl FnOnce(bool) -> usize,
    ) -> bool {
        let Some(outbox) = self.outboxes.get_mut(&to) else { return false };
        let has_left = outbox.held.is_empty()
            && outbox.travels_whole(SendMode::Standard, data.bytes)
            && outbox.send_whole(worker, peer_table, outbox.next_number, tag, data, owed_credit);
        if has_left {
            outbox.next_number = outbox.next_number.wrapping_add(1);
            worker.messages_sent = worker.messages_sent.wrapping_add(weight(tag, [peer_table.rank, to]));
        }
        has_left
    }

    /// Starts a send. Returns whether the message had to be held.
    pub fn send<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        request: Request,
        (to, tag, mode): (Rank, Tag, SendMode),
        data: Buffer<M>,
        guard: Option<BufferGuard>,
    ) -> bool {
        let outbox = match self.outboxes.get_mut(&to) {
            Some(outbox) => outbox,
            None => self.open_outbox(worker, peer_table, to),
        };
        let number = outbox.next_number;
        outbox.next_number += 1;
        worker.messages_sent += weight(tag, [peer_table.rank, to]);
        worker.requests.note_message(request, to, number);
        let message =
            Message { is_remote: outbox.is_remote, ..Message::new(number, tag, mode, data, guard, request) };
        let unsent =
            if outbox.held.is_empty() { outbox.dispatch(worker, peer_table, message) } else { Some(message) };
        unsent.map(|message| outbox.hold(worker, peer_table, message)).is_some()
    }

    #[inline(never)]
    pub fn add_credit<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        from: Rank,
        bytes: usize,
    ) {
        self.unpack_outbox(worker, peer_table, from);
        let Some(outbox) = self.outboxes.get_mut(&from) else { return };
        outbox.credit_bytes = outbox.credit_bytes.saturating_add(bytes);
        if outbox.credit_bytes > outbox.allowance_bytes {
            let bytes =
                std::mem::replace(&mut outbox.credit_bytes, outbox.allowance_bytes) - outbox.allowance_bytes;
            peer_table.tell(worker, from, Frame::Sender(FromSender::Refund { bytes }));
        }
        if !outbox.held.is_empty() {
            outbox.release(worker, peer_table);
        }
    }

    pub fn hear<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        from: Rank,
        frame: FromReceiver,
    ) {
        self.unpack_outbox(worker, peer_table, from);
        let Some(outbox) = self.outboxes.get_mut(&from) else { return };
        match frame {
            FromReceiver::Credit { bytes, allowance_bytes } => {
                outbox.allowance_bytes = allowance_bytes;
                self.add_credit(worker, peer_table, from, bytes);
            }
            FromReceiver::Ask { tag } => outbox.answer(worker, peer_table, tag),
            FromReceiver::Loan { tag, bytes } => outbox.spend_loan(worker, peer_table, tag, bytes),
            // A send that has failed meanwhile was not told that it is cancelled.
            FromReceiver::Retracted { number } if !outbox.announced.contains_key(&number) => {}
            FromReceiver::Retracted { number } => {
                outbox.end_retracted(worker, peer_table, number);
                peer_table.tell(worker, from, Frame::Sender(FromSender::Cancelled { number }));
            }
            FromReceiver::Claimed { number } => {
                let Some(message) = outbox.announced.get_mut(&number) else { return };
                message.is_retracted = false;
                message.complete_with_copy(worker);
                worker.single_copy.recall(&mut worker.fabric);
            }
            FromReceiver::Prefetch { number, credit_bytes } => {
                outbox.send_prefetched(worker, peer_table, number);
                self.add_credit(worker, peer_table, from, credit_bytes);
            }
            FromReceiver::Cts { number, offset, bytes } => {
                let Some(mut message) = outbox.announced.remove(&number) else { return };
                message.is_retracted = false;
                let rest = message.head_bytes.max(offset)..bytes.min(message.data.bytes);
                if rest.is_empty() {
                    if message.awaits_receipt {
                        acknowledge_fragments(worker, peer_table, from, number);
                    }
                    return message.end(worker, Ok(Outcome::Done));
                }
                let is_short = message.is_remote && rest.end <= SHORT_RENDEZVOUS_BYTES;
                // Programs count on one test to finish a matched message to oneself, and then free its buffers.
                let is_own = from == peer_table.rank && rest.end <= FRAGMENT_BYTES;
                if (is_short || is_own) && rest.end <= peer_table.frame_bytes(worker, from) {
                    let frame = Frame::Sender(FromSender::Fragment {
                        number,
                        offset: 0,
                        guard: message.guard,
                        awaits_receipt: false,
                    });
                    peer_table.send(worker, from, Lane::Small, frame, At(&message.data.memory, 0), rest.end);
                    return message.end(worker, Ok(Outcome::Done));
                }
                message.awaits_receipt = rest.start == 0 && message.may_await_receipt(worker, peer_table);
                if outbox.cleared.is_empty() {
                    self.streaming.push(from);
                }
                outbox.cleared.push_back((message, rest));
            }
        }
    }

    pub fn retract<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        request: Request,
    ) {
        let (to, number) = worker.requests.message_of(request);
        if let Some(outbox) = self.outboxes.get_mut(&to).filter(|outbox| outbox.has(number, request)) {
            outbox.retract(worker, peer_table, number);
        }
    }

    /// The receiver has left, and all its frames have come. So a message that has had no CTS was not matched.
    pub fn end_retractions<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        to: Rank,
    ) {
        let Some(outbox) = self.outboxes.get_mut(&to) else { return };
        let retracted = outbox.announced.values().filter(|message| message.is_retracted);
        for number in retracted.map(|message| message.number).collect::<Vec<_>>() {
            outbox.end_retracted(worker, peer_table, number);
        }
    }

    /// Guards a send that has only been announced, if that.
    pub fn set_guard(&mut self, requests: &Requests, request: Request, guard: BufferGuard) {
        let (to, number) = requests.message_of(request);
        let Some(Outbox { held, announced, .. }) = self.outboxes.get_mut(&to) else { return };
        let found = announced.get_mut(&number).or_else(|| held.get_mut(&number));
        if let Some(message) = found.filter(|message| message.request == request) {
            message.guard = Some(guard);
        }
    }

    pub fn is_streaming(&self) -> bool {
        !self.streaming.is_empty()
    }

    pub fn advance<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
    ) -> bool {
        let mut moved = false;
        self.streaming.retain(|to| {
            self.outboxes.get_mut(to).is_some_and(|outbox| {
                moved |= outbox.stream(worker, peer_table);
                !outbox.cleared.is_empty()
            })
        });
        moved
    }

    /// The receivers with unfinished messages, each with the serial number of one of the oldest.
    pub fn waits(&self) -> impl Iterator<Item = (Rank, u64)> {
        self.outboxes.iter().filter_map(|(&to, outbox)| Some((to, outbox.messages().next()?.request.serial)))
    }

    /// The receivers with a message whose data is still in the program's buffer.
    pub fn readers(&self) -> impl Iterator<Item = Rank> {
        self.outboxes
            .values()
            .filter(|outbox| outbox.messages().any(|it| !it.buffered))
            .map(|outbox| outbox.to)
    }

    /// The messages whose data is still in the program's buffer, and whether each is guarded.
    pub fn unbuffered(&mut self) -> impl Iterator<Item = (Request, bool, &mut M)> {
        self.unbuffered_messages().map(|it| (it.request, it.guard.is_some(), &mut it.data.memory))
    }

    /// The request with this serial, if it is a standard send that still uses the program's buffer.
    pub fn standard_send(&mut self, serial: u64) -> Option<Request> {
        let mut messages = self.unbuffered_messages();
        messages
            .find(|it| it.request.serial() == serial && it.mode == SendMode::Standard && !it.is_retracted)
            .map(|it| it.request)
    }

    fn unbuffered_messages(&mut self) -> impl Iterator<Item = &mut Message<M>> {
        let messages = self.outboxes.values_mut().flat_map(|Outbox { held, announced, cleared, .. }| {
            cleared
                .iter_mut()
                .map(|cleared| &mut cleared.0)
                .chain(announced.values_mut())
                .chain(held.values_mut())
        });
        messages.filter(|it| !it.buffered)
    }

    /// The sends that are announced or held, with their receivers.
    pub fn uncleared(&self) -> impl Iterator<Item = (Request, Rank)> {
        self.outboxes.values().flat_map(|Outbox { to, held, announced, .. }| {
            announced.values().chain(held.values()).map(|message| (message.request, *to))
        })
    }

    /// The program's sends that have not completed, with their receivers and tags.
    pub fn programs_sends(&self) -> impl Iterator<Item = (Request, Rank, Tag)> {
        self.outboxes.values().flat_map(|outbox| {
            let pending = outbox.messages().filter(|it| !it.buffered && it.tag < shoal_wire::FIRST_OWN_TAG);
            pending.map(|it| (it.request, outbox.to, it.tag))
        })
    }

    /// How many of this rank's messages to itself have been numbered.
    pub fn messages_sent(&self, own_rank: Rank) -> u64 {
        self.outboxes.get(&own_rank).map_or(0, |outbox| outbox.next_number)
    }

    /// Whether the program still holds the request of any message for `to`.
    pub fn is_attended(&self, requests: &Requests, to: Rank) -> bool {
        let mut messages = self.outboxes.get(&to).into_iter().flat_map(Outbox::messages);
        messages.any(|message| requests.is_attended(message.request))
    }

    /// Whether any send to `to` has completed on a copy that is still here.
    pub fn has_copies_for(&self, to: Rank) -> bool {
        self.outboxes.get(&to).is_some_and(|outbox| outbox.messages().any(|message| message.buffered))
    }

    /// The receivers of unfinished sends that the program has freed or buffered.
    pub fn receivers_of_freed_sends(&self, requests: &Requests) -> impl Iterator<Item = Rank> {
        let has_any =
            |outbox: &&Outbox<M>| outbox.messages().any(|it| requests.is_freed_by_program(it.request));
        self.outboxes.values().filter(has_any).map(|outbox| outbox.to)
    }

    pub fn has_any_for(&self, to: Rank) -> bool {
        self.outboxes.get(&to).is_some_and(|outbox| outbox.messages().next().is_some())
    }

    pub fn has_tag_for(&self, to: Rank, tag: Tag) -> bool {
        self.outboxes.get(&to).is_some_and(|outbox| outbox.messages().any(|it| it.tag == tag))
    }

    /// Ends all that is unfinished towards the receivers that `affects` picks.
    pub fn fail<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &PeerTable,
        failure: Failure,
        affects: impl Fn(Rank) -> bool,
    ) {
        self.streaming.retain(|&to| !affects(to));
        for (to, outbox) in self.outboxes.extract_if(|&to, _| affects(to)) {
            if !outbox.announced.is_empty() {
                worker.single_copy.recall(&mut worker.fabric);
            }
            let error = peer_table.message_error(worker, failure, &format!("send to rank {to}"));
            let cleared = outbox.cleared.into_iter().map(|cleared| cleared.0);
            for message in cleared.chain(outbox.announced.into_values()).chain(outbox.held.into_values()) {
                message.end(worker, Err(error.clone()));
            }
        }
    }

    /// Drops the copies that wait for a receiver that has left.
    pub fn drop_copies<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, to: Rank) {
        let Some(Outbox { held, held_by_tag, announced, .. }) = self.outboxes.get_mut(&to) else { return };
        for messages in [announced, held] {
            let copies: Vec<_> = messages.values().filter(|it| it.buffered).map(|it| it.number).collect();
            if !copies.is_empty() {
                worker.single_copy.recall(&mut worker.fabric);
            }
            for message in copies.iter().filter_map(|number| messages.remove(number)) {
                held_by_tag.remove(&(matched_part(message.tag), message.number));
                message.end(worker, Ok(Outcome::Done));
            }
        }
    }

    /// Completes pending sends whose receives may never come. One that has come must get its data, so that is copied.
    pub fn disown<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, requests: &[Request]) {
        if requests.is_empty() {
            return;
        }
        for &request in requests {
            let (to, number) = worker.requests.message_of(request);
            let Some(Outbox { held, announced, cleared, .. }) = self.outboxes.get_mut(&to) else { continue };
            let mut cleared = cleared.iter_mut().map(|cleared| &mut cleared.0);
            let found = held
                .get_mut(&number)
                .or_else(|| announced.get_mut(&number))
                .or_else(|| cleared.find(|it| it.number == number));
            if let Some(message) = found.filter(|message| message.request == request) {
                message.complete_with_copy(worker);
            }
        }
        worker.single_copy.recall(&mut worker.fabric);
    }

    /// Has a buffered send go on as a standard one, which completes at once if there is room for its copy.
    pub fn make_standard<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, request: Request) {
        let (to, number) = worker.requests.message_of(request);
        let Some(Outbox { held, announced, .. }) = self.outboxes.get_mut(&to) else { return };
        let found = held.get_mut(&number).or_else(|| announced.get_mut(&number));
        if let Some(message) = found.filter(|message| message.request == request) {
            // The first copy is freed as the second is made, and a receiver on this node may be reading it.
            if !message.is_remote && message.data.bytes <= EAGER_BYTES {
                worker.single_copy.recall(&mut worker.fabric);
            }
            message.mode = SendMode::Standard;
            message.buffer(worker);
        }
    }

    /// Whether all of a pending send's data has left, so that it only waits to hear of that.
    pub fn has_left(&self, requests: &Requests, request: Request) -> bool {
        let (to, number) = requests.message_of(request);
        let message = self.outboxes.get(&to).and_then(|outbox| outbox.announced.get(&number));
        message.is_some_and(|it| it.request == request && it.awaits_receipt)
    }

    /// The receiver of a pending send.
    pub fn receiver_of(&self, requests: &Requests, request: Request) -> Option<Rank> {
        let (to, number) = requests.message_of(request);
        self.outboxes.get(&to).is_some_and(|outbox| outbox.has(number, request)).then_some(to)
    }
}
