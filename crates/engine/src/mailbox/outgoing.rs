//! The sender's half: spending credit, holding what has none, and streaming what is pulled.

mod trade;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_plan::{Lane, Rank};

use super::{Buffer, Seal, SendMode, Tag, eager_cost_bytes, first_allowance_bytes, matched_part, seal_of};
use crate::error::Failure;
use crate::host::Host;
use crate::limits::{
    EAGER_BYTES, ENVELOPE_BYTES, FAR_EAGER_BYTES, HEAD_BYTES, NEAR_PIECE_BYTES, PIECE_BYTES,
    SEND_BUFFER_BYTES, SHORT_PULL_BYTES, TRADE_ABSTENTIONS,
};
use crate::request::Requests;
use crate::roster::Roster;
use crate::wire::{Frame, FromReceiver, FromSender};
use crate::{At, Fabric, Lifetime, Outcome, Request};

struct Message<M> {
    number: u64,
    tag: Tag,
    mode: SendMode,
    data: Buffer<M>,
    seal: Option<Seal>,
    request: Request,
    /// The request has completed, and `data` is a copy.
    buffered: bool,
    /// That copy counts among the host's overdrafts.
    is_overdraft: bool,
    /// The receiver has been asked to forget it, and has not answered. Only that answer may complete the request.
    is_retracted: bool,
    is_remote: bool,
    /// What has left without being pulled.
    head_bytes: usize,
}

impl<M: Clone> Message<M> {
    fn new(
        number: u64,
        tag: Tag,
        mode: SendMode,
        data: Buffer<M>,
        seal: Option<Seal>,
        request: Request,
    ) -> Self {
        let (buffered, is_overdraft, is_retracted, is_remote, head_bytes) = Default::default();
        Self {
            number,
            tag,
            mode,
            data,
            seal,
            request,
            buffered,
            is_overdraft,
            is_retracted,
            is_remote,
            head_bytes,
        }
    }

    /// Completes a short standard send that cannot leave yet, if there is room for a copy.
    fn buffer<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>) {
        let bytes = self.data.bytes;
        let fits = bytes <= EAGER_BYTES && host.buffered_bytes + eager_cost_bytes(bytes) <= SEND_BUFFER_BYTES;
        if fits && self.mode == SendMode::Standard {
            self.complete_with_copy(host);
        }
    }

    fn complete_with_copy<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>) {
        if self.buffered || self.is_retracted {
            return;
        }
        host.release_payloads();
        self.is_overdraft = host.buffered_bytes > SEND_BUFFER_BYTES;
        host.overdrafts += usize::from(self.is_overdraft);
        host.buffered_bytes += eager_cost_bytes(self.data.bytes);
        host.buffered_remote += usize::from(self.is_remote);
        (self.data, self.buffered) = (host.keep(At(&self.data.memory, 0), self.data.bytes), true);
        host.requests.complete(self.request, Ok(Outcome::Done));
    }

    fn end<F: Fabric<Memory = M>>(self, host: &mut Host<F>, result: Result<Outcome, crate::Error>) {
        host.release_payloads();
        if self.buffered {
            host.buffered_bytes -= eager_cost_bytes(self.data.bytes);
            host.buffered_remote -= usize::from(self.is_remote);
            host.overdrafts -= usize::from(self.is_overdraft);
            host.recycle(self.data);
        } else {
            host.requests.complete(self.request, result);
        }
    }
}

/// All that is unfinished towards one receiver.
struct Outbox<M> {
    to: Rank,
    next_number: u64,
    credit_bytes: usize,
    allowance_bytes: usize,
    held: BTreeMap<u64, Message<M>>,
    held_by_tag: BTreeSet<(Tag, u64)>,
    /// Patterns that were asked for and that nothing held matches yet.
    wanted: FxHashSet<Option<Tag>>,
    offered: BTreeMap<u64, Message<M>>,
    /// The number of the last message that was [traded](trade).
    last_traded: Option<u64>,
    /// Pulled messages, with what remains to be sent of each.
    pulled: VecDeque<(Message<M>, std::ops::Range<usize>)>,
}

impl<M: Clone> Outbox<M> {
    fn new(to: Rank, allowance_bytes: usize) -> Self {
        let (held, held_by_tag, wanted, offered, pulled) = Default::default();
        let credit_bytes = allowance_bytes;
        Self {
            to,
            next_number: 0,
            credit_bytes,
            allowance_bytes,
            held,
            held_by_tag,
            wanted,
            offered,
            last_traded: None,
            pulled,
        }
    }

    fn messages(&self) -> impl Iterator<Item = &Message<M>> {
        self.pulled.iter().map(|pulled| &pulled.0).chain(self.offered.values()).chain(self.held.values())
    }

    /// Whether the message with this number is unfinished, and is that of `request`.
    fn has(&self, number: u64, request: Request) -> bool {
        let pulled = || self.pulled.iter().map(|pulled| &pulled.0).find(|it| it.number == number);
        let found = self.held.get(&number).or_else(|| self.offered.get(&number)).or_else(pulled);
        found.is_some_and(|message| message.request == request)
    }

    /// Sends a message in its turn, or gives it back for lack of credit.
    fn dispatch<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        message: Message<M>,
    ) -> Option<Message<M>> {
        let bytes = message.data.bytes;
        if self.travels_whole(host, roster, message.mode, bytes) {
            if self.credit_bytes < eager_cost_bytes(bytes) {
                return Some(message);
            }
            if self.send_whole_if_intact(host, roster, &message) {
                message.end(host, Ok(Outcome::Done));
                return None;
            }
        }
        if bytes > HEAD_BYTES && message.is_remote && self.can_send_head(roster.frame_bytes(host, self.to)) {
            self.offer_with_head(host, roster, message);
        } else {
            let Some(left_bytes) = self.credit_bytes.checked_sub(ENVELOPE_BYTES) else {
                return Some(message);
            };
            self.credit_bytes = left_bytes;
            self.offer(host, roster, message, None);
        }
        None
    }

    #[inline(always)]
    fn travels_whole<F: Fabric<Memory = M>>(
        &self,
        host: &Host<F>,
        roster: &Roster,
        mode: SendMode,
        bytes: usize,
    ) -> bool {
        mode == SendMode::Standard
            && (bytes <= EAGER_BYTES
                || bytes <= FAR_EAGER_BYTES && host.is_remote(roster.members.process(self.to)))
            && bytes <= roster.frame_bytes(host, self.to)
            && eager_cost_bytes(bytes) <= (self.allowance_bytes / 2).max(ENVELOPE_BYTES)
    }

    /// False for lack of credit.
    #[inline(always)]
    fn send_whole<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        number: u64,
        tag: Tag,
        data: &Buffer<M>,
    ) -> bool {
        let Some(left_bytes) = self.credit_bytes.checked_sub(eager_cost_bytes(data.bytes)) else {
            return false;
        };
        self.credit_bytes = left_bytes;
        let frame = Frame::Sender(FromSender::Eager { number, tag });
        roster.send(host, self.to, Lane::Small, frame, At(&data.memory, 0), data.bytes);
        true
    }

    /// A whole message has no seal on its way, so a copy is checked here. One that fails is offered, for its receiver to refuse.
    fn send_whole_if_intact<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        &Message { number, tag, ref data, seal, .. }: &Message<M>,
    ) -> bool {
        let Some(seal) = seal else { return self.send_whole(host, roster, number, tag, data) };
        let copy = host.keep(At(&data.memory, 0), data.bytes);
        let has_left =
            seal_of(&mut host.fabric, &copy) == seal && self.send_whole(host, roster, number, tag, &copy);
        host.recycle(copy);
        has_left
    }

    /// Behind other long messages the link is busy anyway, and heads would only crowd the small lane.
    fn can_send_head(&self, frame_bytes: usize) -> bool {
        HEAD_BYTES <= frame_bytes
            && self.offered.is_empty()
            && self.pulled.is_empty()
            && eager_cost_bytes(HEAD_BYTES) <= self.credit_bytes.min(self.allowance_bytes / 2)
    }

    /// A frame is handled only once it is whole, so in the offer's own frame the head would delay the pull.
    fn offer_with_head<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        message: Message<M>,
    ) {
        let Message { number, tag, data: Buffer { bytes, .. }, .. } = message;
        self.credit_bytes -= eager_cost_bytes(HEAD_BYTES);
        roster.tell(host, self.to, Frame::Sender(FromSender::HeadedOffer { number, tag, bytes }));
        let head = Frame::Sender(FromSender::Head { number });
        roster.send(host, self.to, Lane::Small, head, At(&message.data.memory, 0), HEAD_BYTES);
        self.offered.insert(number, Message { head_bytes: HEAD_BYTES, ..message });
    }

    /// Two cores that copy in and out of a ring side by side beat one that reads through the kernel. But that takes
    /// a large ring, and a sender with a core to itself and nothing to do but send to this receiver.
    fn prefers_ring<F: Fabric<Memory = M>>(&self, host: &Host<F>, roster: &Roster, bytes: usize) -> bool {
        bytes > EAGER_BYTES
            && host.requests.pending <= 1 + self.offered.len() + self.pulled.len()
            && host.job.machine.crowding == 1
            && roster.frame_bytes(host, self.to) >= 2 * NEAR_PIECE_BYTES
    }

    fn offer<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        mut message: Message<M>,
        asked: Option<Option<Tag>>,
    ) {
        message.buffer(host);
        let Message { number, tag, data: Buffer { bytes, .. }, .. } = message;
        let nearby = self.to != roster.rank && !message.is_remote;
        if nearby
            && bytes > 0
            && !self.prefers_ring(host, roster, bytes)
            && !host.fabric.is_fragmented(&message.data.memory)
            && let Some(loan) = host.fabric.lend(At(&message.data.memory, 0))
        {
            roster.tell(host, self.to, Frame::Sender(FromSender::Loan(loan, message.seal)));
        }
        roster.tell(host, self.to, Frame::Sender(FromSender::Offer { number, tag, bytes, asked }));
        self.offered.insert(number, message);
    }

    fn hold<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        mut message: Message<M>,
    ) {
        message.buffer(host);
        // The call has yet to return, so a copy is sound.
        message.seal = message.seal.filter(|_| !message.buffered);
        let tag = matched_part(message.tag);
        self.held_by_tag.insert((tag, message.number));
        self.held.insert(message.number, message);
        if self.held.len() == 1 {
            self.report_backlog(host, roster);
        }
        if self.wanted.remove(&Some(tag)) {
            self.answer(host, roster, Some(tag));
        }
    }

    /// Sends held messages while the credit lasts.
    fn release<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &mut Roster) {
        let before = self.held.len();
        while let Some((number, message)) = self.held.pop_first() {
            let tag = matched_part(message.tag);
            if let Some(message) = self.dispatch(host, roster, message) {
                self.held.insert(number, message);
                break;
            }
            self.held_by_tag.remove(&(tag, number));
        }
        if self.held.len() < before {
            self.report_backlog(host, roster);
        }
    }

    fn answer<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        pattern: Option<Tag>,
    ) {
        let number = match pattern {
            Some(tag) => self.held_by_tag.range((tag, 0)..=(tag, u64::MAX)).next().map(|&(_, number)| number),
            None => self.held.keys().next().copied(),
        };
        if let Some(message) = number.and_then(|number| self.held.remove(&number)) {
            let was_first = self.held.keys().next().is_none_or(|&first| first > message.number);
            self.held_by_tag.remove(&(matched_part(message.tag), message.number));
            self.offer(host, roster, message, Some(pattern));
            if was_first {
                self.report_backlog(host, roster);
            }
        } else if !self.held.is_empty() {
            self.wanted.insert(pattern);
        }
    }

    /// Ends a held send as cancelled, or asks the receiver to forget an offered one.
    fn retract<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &mut Roster, number: u64) {
        if let Some(message) = self.offered.get_mut(&number) {
            if roster.is_spent(self.to) {
                self.end_retracted(host, number);
            } else if !std::mem::replace(&mut message.is_retracted, true) {
                roster.tell(host, self.to, Frame::Sender(FromSender::Retract { number }));
            }
        } else if let Some(message) = self.held.remove(&number) {
            self.held_by_tag.remove(&(matched_part(message.tag), message.number));
            message.end(host, Ok(Outcome::Cancelled));
            self.report_backlog(host, roster);
            self.release(host, roster);
        }
    }

    fn end_retracted<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, number: u64) {
        if let Some(message) = self.offered.remove(&number) {
            message.end(host, Ok(Outcome::Cancelled));
        }
    }

    /// When a backlog ends, both sides forget what was asked.
    fn report_backlog<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &mut Roster) {
        let first = self.held.keys().next().copied();
        if first.is_none() {
            self.wanted.clear();
        }
        let backlog =
            FromSender::Backlog { holding: first.is_some(), turn: first.unwrap_or(self.next_number) };
        roster.tell(host, self.to, Frame::Sender(backlog));
    }

    /// Sends one piece of the first pulled message, if the link has room.
    fn stream<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &mut Roster) -> bool {
        let Some((message, rest)) = self.pulled.front_mut() else { return false };
        if roster.is_congested(host, self.to, Lane::Bulk) {
            return false;
        }
        let is_far = host.is_remote(roster.members.process(self.to));
        let piece_bytes = if is_far { PIECE_BYTES } else { NEAR_PIECE_BYTES };
        let bytes = rest.len().min(piece_bytes).min(roster.frame_bytes(host, self.to));
        let frame = Frame::Sender(FromSender::Piece {
            number: message.number,
            offset: rest.start,
            seal: message.seal,
        });
        let piece = At(&message.data.memory, rest.start);
        roster.send_for(Lifetime::UntilReleased(piece), host, (self.to, Lane::Bulk), frame, piece, bytes);
        rest.start += bytes;
        if rest.start == rest.end
            && let Some((message, _)) = self.pulled.pop_front()
        {
            message.end(host, Ok(Outcome::Done));
        }
        true
    }
}

pub(crate) struct Outgoing<M> {
    outboxes: FxHashMap<Rank, Outbox<M>>,
    /// The receivers that have pulled something.
    streaming: Vec<Rank>,
    /// How many more messages are not to be [traded](trade).
    abstentions: u32,
}

impl<M: Clone> Outgoing<M> {
    pub fn new() -> Self {
        Self { outboxes: FxHashMap::default(), streaming: Vec::new(), abstentions: 0 }
    }

    /// Sends a standard message if it can leave whole and at once, and so needs no record.
    #[inline(always)]
    pub fn try_send<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        to: Rank,
        tag: Tag,
        data: &Buffer<M>,
    ) -> bool {
        let Some(outbox) = self.outboxes.get_mut(&to) else { return false };
        let has_left = outbox.held.is_empty()
            && outbox.travels_whole(host, roster, SendMode::Standard, data.bytes)
            && outbox.send_whole(host, roster, outbox.next_number, tag, data);
        outbox.next_number += u64::from(has_left);
        has_left
    }

    /// Returns whether the message had to be held.
    pub fn send<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        request: Request,
        (to, tag, mode): (Rank, Tag, SendMode),
        data: Buffer<M>,
        seal: Option<Seal>,
    ) -> bool {
        let outbox =
            self.outboxes.entry(to).or_insert_with(|| Outbox::new(to, first_allowance_bytes(roster.size())));
        let number = outbox.next_number;
        outbox.next_number += 1;
        host.requests.note_message(request, to, number);
        let is_remote = host.is_remote(roster.members.process(to));
        let message = Message { is_remote, ..Message::new(number, tag, mode, data, seal, request) };
        let unsent =
            if outbox.held.is_empty() { outbox.dispatch(host, roster, message) } else { Some(message) };
        unsent.map(|message| outbox.hold(host, roster, message)).is_some()
    }

    pub fn hear<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        from: Rank,
        frame: FromReceiver,
    ) {
        let Some(outbox) = self.outboxes.get_mut(&from) else { return };
        match frame {
            FromReceiver::Credit { bytes, allowance_bytes } => {
                outbox.allowance_bytes = allowance_bytes;
                outbox.credit_bytes = outbox.credit_bytes.saturating_add(bytes);
                if outbox.credit_bytes > allowance_bytes {
                    let bytes =
                        std::mem::replace(&mut outbox.credit_bytes, allowance_bytes) - allowance_bytes;
                    roster.tell(host, from, Frame::Sender(FromSender::Refund { bytes }));
                }
                outbox.release(host, roster);
            }
            FromReceiver::Ask { tag } => outbox.answer(host, roster, tag),
            // A send that has failed meanwhile was not told that it is cancelled.
            FromReceiver::Retracted { number } if !outbox.offered.contains_key(&number) => {}
            FromReceiver::Retracted { number } => {
                outbox.end_retracted(host, number);
                roster.tell(host, from, Frame::Sender(FromSender::Cancelled { number }));
            }
            FromReceiver::Claimed { number } => {
                let Some(message) = outbox.offered.get_mut(&number) else { return };
                message.is_retracted = false;
                message.complete_with_copy(host);
                host.loans.recall(&mut host.fabric);
            }
            FromReceiver::Pull { number, bytes } => {
                let Some(mut message) = outbox.offered.remove(&number) else { return };
                message.is_retracted = false;
                let rest = message.head_bytes..bytes.min(message.data.bytes);
                if rest.is_empty() {
                    return message.end(host, Ok(Outcome::Done));
                }
                // A receiver that cannot read a loan would have every trade cost a round trip more.
                if outbox.last_traded == Some(number) {
                    self.abstentions = TRADE_ABSTENTIONS;
                }
                let is_short = message.is_remote && rest.end <= SHORT_PULL_BYTES;
                // Programs count on one test to finish a matched message to oneself, and then free its buffers.
                let is_own = from == roster.rank && rest.end <= PIECE_BYTES;
                if (is_short || is_own) && rest.end <= roster.frame_bytes(host, from) {
                    let frame = Frame::Sender(FromSender::Piece { number, offset: 0, seal: message.seal });
                    roster.send(host, from, Lane::Small, frame, At(&message.data.memory, 0), rest.end);
                    return message.end(host, Ok(Outcome::Done));
                }
                if outbox.pulled.is_empty() {
                    self.streaming.push(from);
                }
                outbox.pulled.push_back((message, rest));
            }
        }
    }

    pub fn retract<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        request: Request,
    ) {
        let (to, number) = host.requests.message_of(request);
        if let Some(outbox) = self.outboxes.get_mut(&to).filter(|outbox| outbox.has(number, request)) {
            outbox.retract(host, roster, number);
        }
    }

    /// The receiver has left, and all its frames have come. So what it has not pulled, it has not matched.
    pub fn end_retractions<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, to: Rank) {
        let Some(outbox) = self.outboxes.get_mut(&to) else { return };
        let retracted = outbox.offered.values().filter(|message| message.is_retracted);
        for number in retracted.map(|message| message.number).collect::<Vec<_>>() {
            outbox.end_retracted(host, number);
        }
    }

    pub fn is_streaming(&self) -> bool {
        !self.streaming.is_empty()
    }

    pub fn advance<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &mut Roster) -> bool {
        let mut moved = false;
        self.streaming.retain(|to| {
            self.outboxes.get_mut(to).is_some_and(|outbox| {
                moved |= outbox.stream(host, roster);
                !outbox.pulled.is_empty()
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

    /// The messages whose data is still in the program's buffer, and whether each is sealed.
    pub fn unbuffered(&mut self) -> impl Iterator<Item = (Request, bool, &mut M)> {
        let messages = self.outboxes.values_mut().flat_map(|Outbox { held, offered, pulled, .. }| {
            pulled.iter_mut().map(|pulled| &mut pulled.0).chain(offered.values_mut()).chain(held.values_mut())
        });
        messages.filter(|it| !it.buffered).map(|it| (it.request, it.seal.is_some(), &mut it.data.memory))
    }

    /// The sends that are offered or held, with their receivers.
    pub fn unpulled(&self) -> impl Iterator<Item = (Request, Rank)> {
        self.outboxes.values().flat_map(|Outbox { to, held, offered, .. }| {
            offered.values().chain(held.values()).map(|message| (message.request, *to))
        })
    }

    /// How many messages to a receiver have been numbered.
    pub fn messages_sent(&self, to: Rank) -> u64 {
        self.outboxes.get(&to).map_or(0, |outbox| outbox.next_number)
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

    /// Ends all that is unfinished towards the receivers that `affects` picks.
    pub fn fail<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        failure: Failure,
        affects: impl Fn(Rank) -> bool,
    ) {
        self.streaming.retain(|&to| !affects(to));
        for (to, outbox) in self.outboxes.extract_if(|&to, _| affects(to)) {
            if !outbox.offered.is_empty() {
                host.loans.recall(&mut host.fabric);
            }
            let error = roster.message_error(host, failure, &format!("send to rank {to}"));
            let pulled = outbox.pulled.into_iter().map(|pulled| pulled.0);
            for message in pulled.chain(outbox.offered.into_values()).chain(outbox.held.into_values()) {
                message.end(host, Err(error.clone()));
            }
        }
    }

    /// Drops the copies that wait for a receiver that has left.
    pub fn drop_copies<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, to: Rank) {
        let Some(Outbox { held, held_by_tag, offered, .. }) = self.outboxes.get_mut(&to) else { return };
        for messages in [offered, held] {
            let copies: Vec<_> = messages.values().filter(|it| it.buffered).map(|it| it.number).collect();
            if !copies.is_empty() {
                host.loans.recall(&mut host.fabric);
            }
            for message in copies.iter().filter_map(|number| messages.remove(number)) {
                held_by_tag.remove(&(matched_part(message.tag), message.number));
                message.end(host, Ok(Outcome::Done));
            }
        }
    }

    /// Completes pending sends whose receives may never come. One that has come must get its data, so that is copied.
    pub fn disown<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, requests: &[Request]) {
        if requests.is_empty() {
            return;
        }
        for &request in requests {
            let (to, number) = host.requests.message_of(request);
            let Some(Outbox { held, offered, pulled, .. }) = self.outboxes.get_mut(&to) else { continue };
            let mut pulled = pulled.iter_mut().map(|pulled| &mut pulled.0);
            let found = held
                .get_mut(&number)
                .or_else(|| offered.get_mut(&number))
                .or_else(|| pulled.find(|it| it.number == number));
            if let Some(message) = found.filter(|message| message.request == request) {
                message.complete_with_copy(host);
            }
        }
        host.loans.recall(&mut host.fabric);
    }

    /// The receiver of a pending send.
    pub fn receiver_of(&self, requests: &Requests, request: Request) -> Option<Rank> {
        let (to, number) = requests.message_of(request);
        self.outboxes.get(&to).is_some_and(|outbox| outbox.has(number, request)).then_some(to)
    }
}
