//! The receiver's half: matching, and asking for what senders hold.

mod credit;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_plan::Rank;

use super::transfer::{Transfer, Transfers};
use super::{Buffer, Envelope, Tag, eager_cost_bytes, first_allowance_bytes};
use crate::error::Failure;
use crate::host::Host;
use crate::limits::{
    EAGER_BYTES, EARLY_BYTES, ENVELOPE_BYTES, HEAD_BYTES, RAISED_ALLOWANCE_BYTES, WILDCARD_BURST,
};
use crate::roster::Roster;
use crate::wire::{Frame, FromReceiver, FromSender};
use crate::{At, Fabric, Loan, Outcome, Request};

/// What a receive or a probe will accept. `None` is the wildcard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Pattern {
    pub source: Option<Rank>,
    pub tag: Option<Tag>,
}

impl Pattern {
    pub fn admits(self, source: Rank) -> bool {
        self.source.is_none_or(|wanted| wanted == source)
    }

    fn matches(self, envelope: &Envelope) -> bool {
        self.admits(envelope.source) && self.tag.is_none_or(|wanted| wanted == envelope.tag)
    }

    pub fn describe(self) -> String {
        self.source.map_or("receive from any rank".to_owned(), |source| format!("receive from rank {source}"))
    }
}

struct Posted<M> {
    request: Request,
    pattern: Pattern,
    buffer: Buffer<M>,
}

/// Where a message's data is.
enum Data<T> {
    Here(T),
    AtSender(Option<Loan>),
    /// At the sender but for its head, which is here or on its way.
    Begun(Option<T>),
}

/// A message as it is matched.
struct Arrival<T> {
    number: u64,
    envelope: Envelope,
    data: Data<T>,
    cost_bytes: usize,
}

/// What is known of one sender.
struct Inbox<M> {
    /// Every message before this one has arrived.
    turn: u64,
    /// One more than the highest number that has. It is beyond `turn` only after answers out of turn.
    seen: u64,
    allowance_bytes: usize,
    /// Credit that has been freed and not yet returned.
    owed_bytes: usize,
    /// Credit that goes back to the reserve instead, as it is freed.
    recalled_bytes: usize,
    asked: FxHashSet<Option<Tag>>,
    next_loan: Option<Loan>,
    transfers: Transfers<M>,
}

pub(crate) struct Incoming<M> {
    posted: VecDeque<Posted<M>>,
    /// By sender and number.
    unexpected: BTreeMap<(Rank, u64), Arrival<Buffer<M>>>,
    inboxes: FxHashMap<Rank, Inbox<M>>,
    /// The senders that hold messages.
    holders: BTreeSet<Rank>,
    /// The senders whose memory is being read.
    lenders: Vec<Rank>,
    reserve_bytes: usize,
    /// The senders that have a share of the reserve, and for how many matches in a row wildcards have preferred them.
    raised: BTreeSet<Rank>,
    raised_run: usize,
    /// The sender that wildcards try first, and for how many more matches.
    favourite: (Rank, usize),
}

impl<M: Clone> Incoming<M> {
    pub fn new() -> Self {
        let (posted, unexpected, inboxes, holders, lenders, raised, favourite) = Default::default();
        let (reserve_bytes, raised_run) = (EARLY_BYTES, 0);
        Self { posted, unexpected, inboxes, holders, lenders, reserve_bytes, raised, raised_run, favourite }
    }

    /// Matches a receive with a message that is here, or else gives its buffer back.
    #[inline(always)]
    pub fn try_receive<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        request: Request,
        pattern: Pattern,
        buffer: Buffer<M>,
    ) -> Option<Buffer<M>> {
        let preferred = self.find_raised(pattern);
        let Some(key) = preferred.or_else(|| self.find(pattern)) else { return Some(buffer) };
        if preferred.is_some() {
            self.raised_run += 1;
        } else if pattern.source.is_none() {
            self.raised_run = 0;
            self.favourite = match self.favourite {
                (source, 0) if source == key.0 => (source + 1, WILDCARD_BURST),
                (source, left) if source == key.0 => (source, left - 1),
                _ => (key.0, WILDCARD_BURST),
            };
        }
        self.match_unexpected(host, roster, key, Posted { request, pattern, buffer });
        None
    }

    #[inline(always)]
    pub fn post<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        request: Request,
        pattern: Pattern,
        buffer: Buffer<M>,
    ) {
        self.posted.push_back(Posted { request, pattern, buffer });
        self.ask_holders(host, roster, pattern);
    }

    pub fn probe<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        pattern: Pattern,
    ) -> Option<Envelope> {
        let key = self.find_raised(pattern).or_else(|| self.find(pattern));
        let found = key.map(|key| self.unexpected[&key].envelope);
        if found.is_none() {
            self.ask_holders(host, roster, pattern);
        }
        found
    }

    /// The first unexpected message that a new receive may take.
    fn find(&self, pattern: Pattern) -> Option<(Rank, u64)> {
        if self.unexpected.is_empty() {
            return None;
        }
        let start = (pattern.source.unwrap_or(self.favourite.0), 0);
        let onwards = self.unexpected.range(start..).take_while(|((source, _), _)| pattern.admits(*source));
        let before = self.unexpected.range(..start).take_while(|_| pattern.source.is_none());
        let is_free = |arrival: &Arrival<_>| {
            arrival.number < self.inboxes[&arrival.envelope.source].turn
                || pattern.tag.is_some() && self.first_posted(&arrival.envelope).is_none()
        };
        onwards
            .chain(before)
            .find(|(_, arrival)| pattern.matches(&arrival.envelope) && is_free(arrival))
            .map(|(&key, _)| key)
    }

    fn first_posted(&self, envelope: &Envelope) -> Option<usize> {
        self.posted.iter().position(|posted| posted.pattern.matches(envelope))
    }

    #[inline(always)]
    pub fn hear<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        source: Rank,
        frame: FromSender,
        payload: At<M>,
        bytes: usize,
    ) {
        let inbox = self.inboxes.entry(source).or_insert_with(|| Inbox {
            turn: 0,
            seen: 0,
            allowance_bytes: first_allowance_bytes(roster.size()),
            owed_bytes: 0,
            recalled_bytes: 0,
            asked: FxHashSet::default(),
            next_loan: None,
            transfers: Transfers::new(),
        });
        match frame {
            FromSender::Eager { number, tag } => {
                let (envelope, cost_bytes) = (Envelope { source, tag, bytes }, eager_cost_bytes(bytes));
                // Most come in turn to a receive that waits, and need no record.
                if (inbox.turn, inbox.seen) == (number, number)
                    && inbox.transfers.oldest().is_none()
                    && let Some(index) =
                        self.posted.iter().position(|posted| posted.pattern.matches(&envelope))
                    && let Posted { request, buffer, .. } = &self.posted[index]
                    && bytes <= buffer.bytes
                {
                    (inbox.turn, inbox.seen) = (number + 1, number + 1);
                    host.copy(payload, At(&buffer.memory, 0), bytes);
                    host.requests.complete(*request, Ok(Outcome::Received(envelope)));
                    // Receives mostly match in order, and `pop_front` is far shorter than `remove`.
                    _ = if index == 0 { self.posted.pop_front() } else { self.posted.remove(index) };
                    return self.free_credit(host, roster, source, cost_bytes);
                }
                self.arrive(
                    host,
                    roster,
                    Arrival { number, envelope, data: Data::Here(payload), cost_bytes },
                );
            }
            FromSender::Offer { number, tag, bytes, asked } => {
                let (envelope, data) =
                    (Envelope { source, tag, bytes }, Data::AtSender(inbox.next_loan.take()));
                asked.inspect(|pattern| _ = inbox.asked.remove(pattern));
                let cost_bytes = if asked.is_some() { 0 } else { ENVELOPE_BYTES };
                self.arrive(host, roster, Arrival { number, envelope, data, cost_bytes });
                // With more credit the next such message would come whole, or with its head.
                if bytes <= EAGER_BYTES || host.is_remote(roster.members.process(source)) {
                    self.raise_allowance(host, roster, source);
                }
                let still_wanted =
                    |tag: &_| self.posted.iter().any(|p| p.pattern.admits(source) && p.pattern.tag == *tag);
                if let Some(tag) = asked.filter(still_wanted) {
                    self.ask_holders(host, roster, Pattern { source: Some(source), tag });
                }
            }
            FromSender::HeadedOffer { number, tag, bytes } => {
                let (envelope, cost_bytes) = (Envelope { source, tag, bytes }, eager_cost_bytes(HEAD_BYTES));
                self.arrive(host, roster, Arrival { number, envelope, data: Data::Begun(None), cost_bytes });
            }
            FromSender::Head { .. } if bytes != HEAD_BYTES => {}
            FromSender::Head { number } => match self.unexpected.get_mut(&(source, number)) {
                Some(arrival) => arrival.data = Data::Begun(Some(host.keep(payload, bytes))),
                None => inbox.transfers.store_head(host, number, payload),
            },
            FromSender::Refund { bytes } => {
                self.free_credit(host, roster, source, bytes.min(RAISED_ALLOWANCE_BYTES))
            }
            FromSender::Loan(loan) => inbox.next_loan = Some(loan),
            FromSender::Backlog { holding, turn } => self.note_backlog(host, roster, source, holding, turn),
            FromSender::Piece { number, offset } => {
                inbox.transfers.store(host, number, offset, payload, bytes)
            }
        }
    }

    fn arrive<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        arrival: Arrival<At<M>>,
    ) {
        let (source, number) = (arrival.envelope.source, arrival.number);
        let inbox = self.inbox(source);
        let (turn, in_order) = (inbox.turn, number == inbox.turn && number == inbox.seen);
        inbox.turn += u64::from(number == turn);
        inbox.seen = inbox.seen.max(number.saturating_add(1));
        if in_order
            && let Some(posted) =
                self.first_posted(&arrival.envelope).and_then(|index| self.posted.remove(index))
        {
            return self.accept(host, roster, arrival, posted);
        }
        let Arrival { envelope, cost_bytes, .. } = arrival;
        let data = match arrival.data {
            Data::Here(payload) => Data::Here(host.keep(payload, envelope.bytes)),
            Data::AtSender(loan) => Data::AtSender(loan),
            Data::Begun(head) => Data::Begun(head.map(|head| host.keep(head, HEAD_BYTES))),
        };
        self.unexpected.insert((source, number), Arrival { number, envelope, data, cost_bytes });
        if !in_order {
            self.settle(host, roster, source, turn);
        }
    }

    fn note_backlog<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        source: Rank,
        holding: bool,
        turn: u64,
    ) {
        let earlier_turn = std::mem::replace(&mut self.inbox(source).turn, turn);
        self.settle(host, roster, source, earlier_turn);
        if !holding {
            self.holders.remove(&source);
            self.inbox(source).asked.clear();
        } else if self.holders.insert(source) {
            self.raise_allowance(host, roster, source);
            let waiting = self.posted.iter().filter(|posted| posted.pattern.admits(source));
            for tag in waiting.map(|posted| posted.pattern.tag).collect::<Vec<_>>() {
                self.ask_holders(host, roster, Pattern { source: Some(source), tag });
            }
        }
    }

    /// Matches a sender's messages from `first` on, some of which came out of turn, with the posted receives. One
    /// that is out of turn and due to a receive for any tag must wait, and so must those behind it.
    fn settle<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        source: Rank,
        mut first: u64,
    ) {
        while !self.posted.is_empty() {
            let mut later = self.unexpected.range((source, first)..=(source, u64::MAX));
            let Some((key, index)) =
                later.find_map(|(&key, arrival)| Some((key, self.first_posted(&arrival.envelope)?)))
            else {
                return;
            };
            if key.1 >= self.inboxes[&source].turn && self.posted[index].pattern.tag.is_none() {
                return;
            }
            let posted = self.posted.remove(index).expect("it has just been found");
            self.match_unexpected(host, roster, key, posted);
            first = key.1;
        }
    }

    fn match_unexpected<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        key: (Rank, u64),
        posted: Posted<M>,
    ) {
        let Arrival { number, envelope, data, cost_bytes } =
            self.unexpected.remove(&key).expect("it has just been found");
        let view = match &data {
            Data::Here(copy) => Data::Here(At(&copy.memory, 0)),
            Data::AtSender(loan) => Data::AtSender(*loan),
            Data::Begun(head) => Data::Begun(head.as_ref().map(|copy| At(&copy.memory, 0))),
        };
        self.accept(host, roster, Arrival { number, envelope, data: view, cost_bytes }, posted);
        if let Data::Here(copy) | Data::Begun(Some(copy)) = data {
            host.recycle(copy);
        }
    }

    #[inline(always)]
    fn accept<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        arrival: Arrival<At<M>>,
        posted: Posted<M>,
    ) {
        let Arrival { number, envelope, data, cost_bytes } = arrival;
        let (source, bytes) = (envelope.source, envelope.bytes.min(posted.buffer.bytes));
        let (request, any_tag, buffer) =
            (posted.request, posted.pattern.tag.is_none(), Buffer { bytes, ..posted.buffer });
        let mut transfer = Transfer {
            request,
            number,
            envelope,
            buffer,
            stored_bytes: 0,
            awaits_head: false,
            loan: None,
            any_tag,
        };
        match data {
            Data::Here(payload) => {
                host.copy(payload, At(&transfer.buffer.memory, 0), bytes);
                transfer.stored_bytes = bytes;
            }
            Data::AtSender(Some(loan)) if bytes > 0 => {
                transfer.loan = Some(loan);
                if !self.lenders.contains(&source) {
                    self.lenders.push(source);
                }
            }
            Data::Begun(head) => {
                roster.tell(host, source, Frame::Receiver(FromReceiver::Pull { number, bytes }));
                transfer.stored_bytes = HEAD_BYTES.min(bytes);
                match head {
                    Some(head) => host.copy(head, At(&transfer.buffer.memory, 0), transfer.stored_bytes),
                    None => transfer.awaits_head = true,
                }
            }
            Data::AtSender(_) => {
                roster.tell(host, source, Frame::Receiver(FromReceiver::Pull { number, bytes }))
            }
        }
        self.inbox(source).transfers.add(host, transfer);
        self.free_credit(host, roster, source, cost_bytes);
    }

    fn ask_holders<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        pattern: Pattern,
    ) {
        if self.holders.is_empty() {
            return;
        }
        for &holder in self.holders.range(pattern.source.map_or(0..=Rank::MAX, |source| source..=source)) {
            if self.inboxes.get_mut(&holder).is_some_and(|inbox| inbox.asked.insert(pattern.tag)) {
                roster.tell(host, holder, Frame::Receiver(FromReceiver::Ask { tag: pattern.tag }));
            }
        }
    }

    #[inline(always)]
    fn inbox(&mut self, source: Rank) -> &mut Inbox<M> {
        self.inboxes.get_mut(&source).expect("its first frame made one")
    }

    pub fn is_fetching(&self) -> bool {
        !self.lenders.is_empty()
    }

    pub fn advance<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &mut Roster) -> bool {
        let Self { lenders, inboxes, .. } = self;
        lenders.retain(|&from| {
            inboxes.get_mut(&from).is_some_and(|inbox| inbox.transfers.fetch(host, roster, from))
        });
        self.is_fetching()
    }

    /// The senders that unfinished receives wait for, with the receives' serial numbers.
    pub fn waits(&self) -> impl Iterator<Item = (Option<Rank>, u64)> {
        let matched = self
            .inboxes
            .iter()
            .filter_map(|(&from, inbox)| Some((Some(from), inbox.transfers.oldest()?.serial)));
        self.posted.iter().map(|posted| (posted.pattern.source, posted.request.serial)).chain(matched)
    }

    pub fn pattern_of(&self, request: Request) -> Option<Pattern> {
        self.posted.iter().find(|posted| posted.request == request).map(|posted| posted.pattern)
    }

    pub fn cancel<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, request: Request) {
        if let Some(index) = self.posted.iter().position(|posted| posted.request == request) {
            self.posted.remove(index);
            host.requests.complete(request, Ok(Outcome::Cancelled));
        }
    }

    /// Ends the unmatched receives that `affects` picks.
    pub fn fail_posted<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        failure: Failure,
        affects: impl Fn(Request, Pattern) -> bool,
    ) {
        self.posted.retain(|posted| {
            let affected = affects(posted.request, posted.pattern);
            if affected {
                host.requests
                    .complete(posted.request, Err(roster.error(host, failure, &posted.pattern.describe())));
            }
            !affected
        });
    }

    /// Gives up on a sender. Its whole messages before the first gap can still be received.
    pub fn fail_sender<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        source: Rank,
        failure: Failure,
    ) {
        self.fail_posted(host, roster, failure, |_, pattern| pattern.source == Some(source));
        self.holders.remove(&source);
        let Some(inbox) = self.inboxes.get_mut(&source) else { return };
        let mut gap = inbox.transfers.first_number().map_or(inbox.turn, |number| number.min(inbox.turn));
        let call = Pattern { source: Some(source), tag: None }.describe();
        inbox.transfers.fail(host, |host| roster.error(host, failure, &call));
        let mut kept = self.unexpected.range((source, 0)..(source, gap));
        if let Some((key, _)) = kept.find(|(_, arrival)| !matches!(arrival.data, Data::Here(_))) {
            gap = key.1;
        }
        while let Some((&key, _)) = self.unexpected.range((source, gap)..=(source, u64::MAX)).next() {
            self.unexpected.remove(&key);
        }
    }

    /// Ends every receive, and drops every message.
    pub fn fail<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &Roster, failure: Failure) {
        self.fail_posted(host, roster, failure, |_, _| true);
        for source in self.inboxes.keys().copied().collect::<Vec<_>>() {
            self.fail_sender(host, roster, source, failure);
        }
        *self = Self::new();
    }
}
