//! The receiver's half: matching, and asking for what senders hold.

mod claim;
mod credit;
mod pigeonholes;
mod shelf;

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

pub use self::claim::Claim;
use self::pigeonholes::Key;
use self::shelf::{Early, Shelf};
use super::transfer::{Transfer, Transfers};
use super::{Buffer, Envelope, FIRST_OWN_TAG, Tag, eager_cost_bytes, first_allowance_bytes, matched_part};
use crate::error::Failure;
use crate::host::Host;
use crate::limits::{
    EAGER_BYTES, EARLY_BYTES, ENVELOPE_BYTES, HEAD_BYTES, RAISED_ALLOWANCE_BYTES, WILDCARD_BURST,
};
use crate::roster::Roster;
use crate::wire::{Frame, FromReceiver, FromSender};
use crate::{At, Fabric, Loan, Outcome, Pages, Request};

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
        self.admits(envelope.source)
            && self.tag.map_or(envelope.tag < FIRST_OWN_TAG, |wanted| wanted == matched_part(envelope.tag))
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
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Inbox {
    /// Every message before this one has arrived.
    turn: u64,
    /// One more than the highest number that has. It is beyond `turn` only after answers out of turn.
    seen: u64,
    /// What it has of the reserve, beyond its first allowance.
    raise_bytes: u32,
    /// Credit that has been freed and not yet returned.
    owed_bytes: u32,
    /// Credit that goes back to the reserve instead, as it is freed.
    recalled_bytes: u32,
}

pub(crate) struct Incoming<M> {
    posted: VecDeque<Posted<M>>,
    unexpected: Shelf<M>,
    inboxes: Pages<Inbox>,
    /// Only for senders that have any.
    transfers: FxHashMap<Rank, Transfers<M>>,
    /// An empty list that keeps its memory for the next sender, so that a long message allocates nothing.
    no_transfers: Transfers<M>,
    /// What each sender's next offer is lent under.
    next_loans: FxHashMap<Rank, Loan>,
    /// The tags that holders have been asked for and have not answered.
    asked: BTreeSet<(Rank, Option<Tag>)>,
    /// The senders that hold messages.
    holders: BTreeSet<Rank>,
    /// The senders whose memory is being read.
    lenders: Vec<Rank>,
    /// Every sender's first allowance.
    first_bytes: usize,
    reserve_bytes: usize,
    /// The senders that have a share of the reserve, and for how many matches in a row wildcards have preferred them.
    raised: BTreeSet<Rank>,
    raised_run: usize,
    /// The sender that wildcards try first, and for how many more matches.
    favourite: (Rank, usize),
}

impl<M: Clone> Incoming<M> {
    pub fn new(group_size: usize) -> Self {
        let first_bytes = first_allowance_bytes(group_size);
        let (posted, unexpected, inboxes, holders, lenders, raised, favourite) = Default::default();
        let (transfers, next_loans, asked) = Default::default();
        let (reserve_bytes, raised_run) = (EARLY_BYTES, 0);
        Self {
            posted,
            unexpected,
            inboxes,
            transfers,
            no_transfers: Transfers::new(),
            next_loans,
            asked,
            holders,
            lenders,
            first_bytes,
            reserve_bytes,
            raised,
            raised_run,
            favourite,
        }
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
        let Some(key) = self.choose(pattern) else { return Some(buffer) };
        self.match_unexpected(host, roster, key, Posted { request, pattern, buffer });
        None
    }

    /// Finds a message that is about to be matched, and gives other senders their turns at wildcards.
    #[inline(always)]
    fn choose(&mut self, pattern: Pattern) -> Option<Key> {
        let preferred = self.find_raised(pattern);
        let key = preferred.or_else(|| self.find(pattern))?;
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
        Some(key)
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
        let found = key.map(|key| self.unexpected.envelope(key));
        if found.is_none() {
            self.ask_holders(host, roster, pattern);
        }
        found
    }

    /// The first unexpected message that a new receive may take.
    fn find(&self, pattern: Pattern) -> Option<Key> {
        if self.unexpected.is_empty() {
            return None;
        }
        let start = (pattern.source.unwrap_or(self.favourite.0), 0);
        let mut onwards = self.unexpected.range(start..=(pattern.source.unwrap_or(Rank::MAX), u64::MAX));
        let is_free = |number: u64, envelope: &Envelope| {
            number < self.turn(envelope.source)
                || pattern.tag.is_some() && self.first_posted(envelope).is_none()
        };
        let takes = |(key, early): (Key, &Early<M>)| {
            let envelope = early.envelope(key.0);
            (pattern.matches(&envelope) && is_free(key.1, &envelope)).then_some(key)
        };
        let before = || self.unexpected.range((0, 0)..=start).find_map(takes);
        onwards.find_map(takes).or_else(|| pattern.source.is_none().then(before)?)
    }

    fn turn(&self, source: Rank) -> u64 {
        self.inboxes.get(source).turn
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
        match frame {
            FromSender::Eager { number, tag } => {
                let (envelope, cost_bytes) = (Envelope { source, tag, bytes }, eager_cost_bytes(bytes));
                let inbox = self.inboxes.entry(source);
                // Most come in turn to a receive that waits, and need no record.
                if (inbox.turn, inbox.seen) == (number, number)
                    && !self.transfers.contains_key(&source)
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
                    (Envelope { source, tag, bytes }, Data::AtSender(self.next_loans.remove(&source)));
                asked.inspect(|&pattern| _ = self.asked.remove(&(source, pattern)));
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
            FromSender::Head { number } => {
                if !self.unexpected.put_head(host, (source, number), payload) {
                    self.with_transfers(source, |transfers| transfers.store_head(host, number, payload));
                }
            }
            FromSender::Refund { bytes } => {
                self.free_credit(host, roster, source, bytes.min(RAISED_ALLOWANCE_BYTES))
            }
            FromSender::Retract { number } => self.forget(host, roster, (source, number)),
            FromSender::Loan(loan) => _ = self.next_loans.insert(source, loan),
            FromSender::Backlog { holding, turn } => self.note_backlog(host, roster, source, holding, turn),
            FromSender::Piece { number, offset } => {
                self.with_transfers(source, |transfers| transfers.store(host, number, offset, payload, bytes))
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
        self.unexpected.put(host, arrival);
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
            while let Some(&ask) = self.asked.range((source, None)..(source + 1, None)).next() {
                self.asked.remove(&ask);
            }
        } else if self.holders.insert(source) {
            self.raise_allowance(host, roster, source);
            // Its credit may have been deferred.
            self.free_credit(host, roster, source, 0);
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
            let Some((key, index)) = self
                .unexpected
                .range((source, first)..=(source, u64::MAX))
                .find_map(|(key, early)| Some((key, self.first_posted(&early.envelope(source))?)))
            else {
                return;
            };
            if key.1 >= self.turn(source) && self.posted[index].pattern.tag.is_none() {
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
        key: Key,
        posted: Posted<M>,
    ) {
        let early = self.unexpected.take(key);
        let cell = self.unexpected.cell_of(&early);
        self.accept(host, roster, Shelf::view(key, &early, cell.as_ref()), posted);
        self.unexpected.release(host, early);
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
        self.with_transfers(
            source,
            #[inline(always)]
            |transfers| transfers.add(host, transfer),
        );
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
            if self.asked.insert((holder, pattern.tag)) {
                roster.tell(host, holder, Frame::Receiver(FromReceiver::Ask { tag: pattern.tag }));
            }
        }
    }

    #[inline(always)]
    fn inbox(&mut self, source: Rank) -> &mut Inbox {
        self.inboxes.entry(source)
    }

    #[inline(always)]
    fn with_transfers<T>(&mut self, source: Rank, act: impl FnOnce(&mut Transfers<M>) -> T) -> T {
        let Some(transfers) = self.transfers.get_mut(&source) else {
            let outcome = act(&mut self.no_transfers);
            if !self.no_transfers.is_empty() {
                self.transfers.insert(source, std::mem::replace(&mut self.no_transfers, Transfers::new()));
            }
            return outcome;
        };
        let outcome = act(transfers);
        if transfers.is_empty() {
            self.no_transfers = self.transfers.remove(&source).expect("it has just been used");
        }
        outcome
    }

    pub fn is_fetching(&self) -> bool {
        !self.lenders.is_empty()
    }

    pub fn advance<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &mut Roster) -> bool {
        let mut lenders = std::mem::take(&mut self.lenders);
        lenders.retain(|&from| self.with_transfers(from, |transfers| transfers.fetch(host, roster, from)));
        self.lenders = lenders;
        self.is_fetching()
    }

    /// The senders that unfinished receives wait for, with the receives' serial numbers.
    pub fn waits(&self) -> impl Iterator<Item = (Option<Rank>, u64)> {
        let matched = self
            .transfers
            .iter()
            .filter_map(|(&from, transfers)| Some((Some(from), transfers.oldest()?.serial)));
        self.posted.iter().map(|posted| (posted.pattern.source, posted.request.serial)).chain(matched)
    }

    /// The senders that have been asked for data.
    pub fn pulls(&self) -> impl Iterator<Item = Rank> {
        self.transfers.keys().copied()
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
                host.requests.complete(
                    posted.request,
                    Err(roster.message_error(host, failure, &posted.pattern.describe())),
                );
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
        let mut gap = self.turn(source);
        if let Some(mut transfers) = self.transfers.remove(&source) {
            gap = transfers.first_number().map_or(gap, |number| number.min(gap));
            let call = Pattern { source: Some(source), tag: None }.describe();
            transfers.fail(host, |host| roster.message_error(host, failure, &call));
        }
        let offers = self.unexpected.all_from(source).filter(|(_, early)| !early.is_whole());
        gap = offers.map(|(key, _)| key.1).fold(gap, u64::min);
        let lost: Vec<_> =
            self.unexpected.all_from(source).map(|(key, _)| key).filter(|key| key.1 >= gap).collect();
        for key in lost {
            let early = self.unexpected.take(key);
            self.unexpected.release(host, early);
        }
    }

    /// Ends every receive, and drops every message.
    pub fn fail<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &Roster, failure: Failure) {
        self.fail_posted(host, roster, failure, |_, _| true);
        for source in self.transfers.keys().copied().collect::<Vec<_>>() {
            self.fail_sender(host, roster, source, failure);
        }
        *self = Self::new(roster.size());
    }
}
