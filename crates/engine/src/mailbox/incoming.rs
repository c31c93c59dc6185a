//! The receiver's half: posting receives, and taking in what senders say.

mod asking;
mod claim;
mod credit;
mod ending;
mod matching;
mod pigeonholes;
mod posted;
mod rank_set;
mod shelf;
mod window;

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use self::asking::Asks;
pub use self::claim::Claim;
use self::pigeonholes::Key;
use self::posted::{Posted, PostedQueue};
use self::rank_set::RankSet;
use self::shelf::Shelf;
use self::window::Window;
use super::seal::Sums;
use super::transfer::{Transfer, Transfers};
use super::{
    Buffer, Envelope, FIRST_OWN_TAG, Seal, Tag, eager_cost_bytes, first_allowance_bytes, matched_part,
};
use crate::host::Host;
use crate::limits::{
    EAGER_BYTES, EARLY_BYTES, ENVELOPE_BYTES, FAR_EAGER_BYTES, HEAD_BYTES, RAISED_ALLOWANCE_BYTES,
};
use crate::roster::Roster;
use crate::wire::{Frame, FromReceiver, FromSender};
use crate::{At, Fabric, Loan, Outcome, Pages, Request};

/// What a receive or a probe will accept. `None` is the wildcard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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

/// Where a message's data is.
enum Data<T> {
    Here(T),
    AtSender(Option<(Loan, Option<Seal>)>),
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
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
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
    posted: PostedQueue<M>,
    unexpected: Shelf<M>,
    /// The offers on the shelf that are retracted, until their senders confirm it.
    retracted: BTreeSet<Key>,
    inboxes: Pages<Inbox>,
    /// Only for senders that have any.
    transfers: FxHashMap<Rank, Transfers<M>>,
    /// An empty list that keeps its memory for the next sender, so that a long message allocates nothing.
    no_transfers: Transfers<M>,
    /// What each sender's next offer is lent under.
    next_loans: FxHashMap<Rank, (Loan, Option<Seal>)>,
    /// The senders that hold messages.
    holders: RankSet,
    asks: Asks,
    window: Window,
    /// What waits for the window: senders whose credit is due, and whether a wildcard has holders yet to ask.
    unpaid: RankSet,
    has_unasked: bool,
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
        let (transfers, next_loans, asks, window, unpaid, has_unasked) = Default::default();
        let (reserve_bytes, raised_run) = (EARLY_BYTES, 0);
        Self {
            posted,
            unexpected,
            retracted: BTreeSet::new(),
            inboxes,
            transfers,
            no_transfers: Transfers::new(),
            next_loans,
            holders,
            asks,
            window,
            unpaid,
            has_unasked,
            lenders,
            first_bytes,
            reserve_bytes,
            raised,
            raised_run,
            favourite,
        }
    }

    /// Matches a receive with the message that has been [chosen](Self::choose) for it.
    #[inline(always)]
    pub fn receive_early<F: Fabric<Memory = M>>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        key: Key,
        (request, pattern): (Request, Pattern),
        buffer: Buffer<M>,
    ) {
        self.match_unexpected(host, roster, key, Posted { request, pattern, buffer });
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
        self.posted.push(Posted { request, pattern, buffer });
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
                    && self.retracted.is_empty()
                    && let Some((place, Posted { request, buffer, .. })) = self.posted.find(&envelope)
                    && bytes <= buffer.bytes
                {
                    (inbox.turn, inbox.seen) = (number + 1, number + 1);
                    host.copy(payload, At(&buffer.memory, 0), bytes);
                    host.requests.complete(*request, Ok(Outcome::Received(envelope)));
                    self.posted.remove(place);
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
                asked.inspect(|&tag| self.asks.remove(source, [tag; 2]));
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
                if bytes <= FAR_EAGER_BYTES {
                    self.raise_allowance(host, roster, source);
                }
            }
            FromSender::Head { .. } if bytes != HEAD_BYTES => {}
            FromSender::Head { number } => {
                if !self.unexpected.put_head(host, (source, number), payload) {
                    self.with_transfers(source, |transfers| {
                        transfers.store_head(host, roster, number, payload)
                    });
                }
            }
            FromSender::Refund { bytes } => {
                self.free_credit(host, roster, source, bytes.min(RAISED_ALLOWANCE_BYTES))
            }
            FromSender::Retract { number } => self.answer_retraction(host, roster, (source, number)),
            FromSender::Cancelled { number } => self.forget(host, roster, (source, number)),
            FromSender::Loan(loan, seal) => _ = self.next_loans.insert(source, (loan, seal)),
            FromSender::Backlog { holding, turn } => self.note_backlog(host, roster, source, holding, turn),
            FromSender::Piece { number, offset, seal } => self.with_transfers(source, |transfers| {
                transfers.store(host, roster, (number, offset, seal), payload, bytes)
            }),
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
            && !self.is_barred((source, number))
            && let Some((place, _)) = self.posted.find(&arrival.envelope)
        {
            let posted = self.posted.remove(place);
            return self.accept(host, roster, arrival, posted);
        }
        self.posted.file_unmatched();
        host.has_early_message = true;
        self.unexpected.put(host, arrival);
        if !in_order {
            self.settle(host, roster, source, turn);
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
            seal: None,
            sums: Sums::default(),
            any_tag,
        };
        match data {
            Data::Here(payload) => {
                host.copy(payload, At(&transfer.buffer.memory, 0), bytes);
                transfer.stored_bytes = bytes;
            }
            Data::AtSender(Some((loan, seal))) if bytes > 0 => {
                (transfer.loan, transfer.seal) = (Some(loan), seal);
                if !self.lenders.contains(&source) {
                    self.lenders.push(source);
                }
            }
            Data::Begun(head) => {
                roster.tell(host, source, Frame::Receiver(FromReceiver::Pull { number, bytes }));
                transfer.stored_bytes = HEAD_BYTES.min(bytes);
                match head {
                    Some(head) => transfer.store_head(host, head),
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
            |transfers| transfers.add(host, roster, transfer),
        );
        self.free_credit(host, roster, source, cost_bytes);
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

    /// Whether a receive with this pattern still waits for a match. Unlike `pattern_of`, it does not read all the others.
    pub fn is_posted(&self, request: Request, pattern: Pattern) -> bool {
        self.posted.has(request, pattern)
    }

    /// How many receives with this very pattern wait for a match.
    pub fn count_posted(&self, pattern: Pattern) -> usize {
        self.posted.iter().filter(|posted| posted.pattern == pattern).count()
    }

    /// Whether a message has come for which no receive has been posted.
    pub fn has_early(&self, pattern: Pattern) -> bool {
        self.find(pattern).is_some()
    }

    pub fn has_work(&self) -> bool {
        !self.lenders.is_empty() || self.awaits_window()
    }

    /// Whether a message has been matched, and its data is still to come.
    pub fn has_transfers(&self) -> bool {
        !self.transfers.is_empty()
    }

    pub fn awaits_window(&self) -> bool {
        self.has_unasked || !self.unpaid.is_empty()
    }

    pub fn advance<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, roster: &mut Roster) -> bool {
        if self.awaits_window() && self.window.has_room(host, roster) {
            self.resume_paying(host, roster);
            self.resume_asking(host, roster);
        }
        let mut lenders = std::mem::take(&mut self.lenders);
        lenders.retain(|&from| self.with_transfers(from, |transfers| transfers.fetch(host, roster, from)));
        self.lenders = lenders;
        !self.lenders.is_empty()
    }

    /// The senders that unfinished receives wait for, with the receives' serial numbers.
    pub fn waits(&self) -> impl Iterator<Item = (Option<Rank>, u64)> {
        let matched = self
            .transfers
            .iter()
            .filter_map(|(&from, transfers)| Some((Some(from), transfers.oldest()?.serial)));
        self.posted.iter().map(|posted| (posted.pattern.source, posted.request.serial)).chain(matched)
    }

    /// The unfinished receives that are not the library's own, with their senders.
    pub fn programs_receives(&self) -> impl Iterator<Item = (Request, Option<Rank>)> {
        let matched = self.transfers.values().flat_map(Transfers::iter);
        let matched = matched.map(|it| (it.request, Some(it.envelope.source), Some(it.envelope.tag)));
        let posted = self.posted.iter().map(|it| (it.request, it.pattern.source, it.pattern.tag));
        matched.chain(posted).filter(|it| it.2 < Some(FIRST_OWN_TAG)).map(|it| (it.0, it.1))
    }

    /// The unfinished receives, whether each has a tag that a program could give, and its memory, which may be replaced by a copy.
    pub fn buffers(&mut self) -> impl Iterator<Item = (Request, bool, &mut M)> {
        let matched = self.transfers.values_mut().flat_map(Transfers::iter_mut);
        let matched = matched.map(|it| (it.request, Some(it.envelope.tag), &mut it.buffer));
        let posted = self.posted.iter_mut().map(|it| (it.request, it.pattern.tag, &mut it.buffer));
        matched
            .chain(posted)
            .map(|(request, tag, buffer)| (request, tag < Some(FIRST_OWN_TAG), &mut buffer.memory))
    }

    /// The receives that wait for a match, with their sources.
    pub fn unmatched(&self) -> impl Iterator<Item = (Request, Option<Rank>)> {
        self.posted.iter().map(|posted| (posted.request, posted.pattern.source))
    }

    pub fn pattern_of(&self, request: Request) -> Option<Pattern> {
        self.posted.iter().find(|posted| posted.request == request).map(|posted| posted.pattern)
    }
}
