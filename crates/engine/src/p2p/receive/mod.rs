//! The receiver's half of point to point: posting receives, and handling senders' frames.

mod asking;
mod claim;
mod credit;
mod credit_window;
mod direct;
mod ending;
mod line;
mod matching;
mod posted_queue;
mod prefetch;
mod rank_set;
mod unexpected_queue;
mod unexpected_store;

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;
use shoal_wire::{
    At, Buffer, BufferGuard, Envelope, ExposedBuffer, FIRST_OWN_TAG, Fabric, Frame, FromReceiver, FromSender,
    PeerMap, Tag, matched_part,
};

use self::asking::Asks;
pub use self::claim::Claim;
use self::credit_window::CreditWindow;
pub(crate) use self::direct::Credit;
use self::posted_queue::{Posted, PostedQueue};
use self::rank_set::RankSet;
use self::unexpected_queue::Key;
use self::unexpected_store::UnexpectedStore;
use super::buffer_guard::{Sums, guard_from};
use super::rendezvous::{Fragment, Transfer, Transfers};
use super::{eager_cost_bytes, first_allowance_bytes, weight};
use crate::base::Request;
use crate::base::limits::{
    DEFERRED_BYTES, EAGER_BYTES, ENVELOPE_BYTES, HEAD_BYTES, RAISED_ALLOWANCE_BYTES, TENTATIVE_FETCH_PASSES,
    UNEXPECTED_BYTES, WITH_RTS_BYTES,
};
use crate::worker::{Landing, Payload, PeerTable, Worker};

/// What a receive or a probe will accept. `None` is the wildcard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Pattern {
    pub source: Option<Rank>,
    pub tag: Option<Tag>,
}

impl Pattern {
    #[inline(always)]
    pub fn admits(self, source: Rank) -> bool {
        self.source.is_none_or(|wanted| wanted == source)
    }

    #[inline(always)]
    fn matches(self, envelope: &Envelope) -> bool {
        self.admits(envelope.source)
            && self.tag.map_or(envelope.tag < FIRST_OWN_TAG, |wanted| wanted == matched_part(envelope.tag))
    }

    #[inline(always)]
    pub fn describe(self) -> String {
        #[cold]
        fn of(source: Option<Rank>) -> String {
            source.map_or("receive from any rank".to_owned(), |source| format!("receive from rank {source}"))
        }

        of(self.source)
    }
}

/// Where a message's data is.
enum Data<T> {
    Here(T),
    AtSender(Option<(ExposedBuffer, Option<BufferGuard>)>),
    /// At the sender but for its head, which is here or on its way.
    Begun(Option<T>),
    /// Here, but its sender waits for a CTS.
    WithRts(T, Option<BufferGuard>),
}

/// A message that has arrived, eagerly or as an RTS, in the form in which it is matched.
struct Arrival<T> {
    number: u64,
    envelope: Envelope,
    data: Data<T>,
    cost_bytes: usize,
}

/// What a receiver knows of one sender: its message numbers and its credit.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Inbox {
    /// The next message number in order: every message before it has arrived.
    turn: u64,
    /// One more than the highest number that has arrived. Beyond `turn` only after an ask was answered out of order.
    seen: u64,
    /// The sender's share of the reserve, beyond its first allowance.
    raise_bytes: u32,
    /// Credit that has been freed and not yet returned.
    owed_bytes: u32,
    /// Credit that goes back to the reserve instead, as it is freed.
    recalled_bytes: u32,
    /// Whether a message has gone to the sender since the last frame of credit, so that credit is likely to ride on the next.
    has_ridden: bool,
}

/// The receiving side of one communicator: its posted and unexpected queues, and its senders' credit.
pub(crate) struct Incoming<M> {
    posted: PostedQueue<M>,
    unexpected: UnexpectedStore<M>,
    /// Unexpected messages whose RTS is retracted, until their senders confirm it.
    retracted: BTreeSet<Key>,
    inboxes: PeerMap<Inbox>,
    /// Matched messages whose data is still to come, for each sender that has any.
    transfers: FxHashMap<Rank, Transfers<M>>,
    /// An empty list that keeps its memory for the next sender, so that a long message allocates nothing.
    no_transfers: Transfers<M>,
    /// The exposed buffer that goes with each sender's next RTS.
    next_exposed: FxHashMap<Rank, (ExposedBuffer, Option<BufferGuard>)>,
    /// The senders that hold messages.
    holders: RankSet,
    /// The holders whose credit may be tied up here, so that they have to be asked.
    stuck: RankSet,
    asks: Asks,
    window: CreditWindow,
    /// What waits for the credit window: senders whose credit is due, and whether a wildcard has holders yet to ask.
    unpaid: RankSet,
    has_unasked: bool,
    /// The senders whose memory is being read.
    exposers: Vec<Rank>,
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
    pub fn new(comm_size: usize) -> Self {
        let first_bytes = first_allowance_bytes(comm_size);
        let (posted, unexpected, inboxes, holders, exposers, raised, favourite) = Default::default();
        let (transfers, next_exposed, asks, window, unpaid, has_unasked) = Default::default();
        let (reserve_bytes, raised_run) = (UNEXPECTED_BYTES, 0);
        Self {
            posted,
            unexpected,
            retracted: BTreeSet::new(),
            inboxes,
            transfers,
            no_transfers: Transfers::new(),
            next_exposed,
            holders,
            stuck: RankSet::default(),
            asks,
            window,
            unpaid,
            has_unasked,
            exposers,
            first_bytes,
            reserve_bytes,
            raised,
            raised_run,
            favourite,
        }
    }

    /// Matches a receive with the message that has been [chosen](Self::choose) for it.
    #[inline(always)]
    pub fn receive_unexpected<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        key: Key,
        (request, pattern): (Request, Pattern),
        buffer: Buffer<M>,
    ) {
        self.match_unexpected(worker, peer_table, key, Posted { request, pattern, buffer });
    }

    #[inline(always)]
    pub fn post<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        request: Request,
        pattern: Pattern,
        buffer: Buffer<M>,
    ) {
        self.just_post(request, pattern, buffer);
        self.ask_holders(worker, peer_table, pattern);
    }

    /// Whether a new receive would find no message, and have nobody to ask.
    #[inline(always)]
    pub fn is_undisturbed(&self) -> bool {
        self.unexpected.is_empty() && self.stuck.is_empty()
    }

    #[inline(always)]
    pub fn just_post(&mut self, request: Request, pattern: Pattern, buffer: Buffer<M>) {
        self.posted.push(Posted { request, pattern, buffer });
    }

    pub fn probe<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        pattern: Pattern,
    ) -> Option<Envelope> {
        let key = self.find_raised(pattern).or_else(|| self.find(pattern));
        let found = key.map(|key| self.unexpected.envelope(key));
        if found.is_none() {
            self.ask_holders(worker, peer_table, pattern);
        }
        found
    }

    /// Returns whether the frame was a message that no receive waited for.
    pub fn hear<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        source: Rank,
        frame: FromSender,
        Payload { at: payload, bytes, checksum }: Payload<M>,
        landing: Landing,
    ) -> bool {
        match frame {
            FromSender::Eager { number, tag, .. } => {
                let (envelope, cost_bytes) = (Envelope { source, tag, bytes }, eager_cost_bytes(bytes));
                return self.arrive(
                    worker,
                    peer_table,
                    Arrival { number, envelope, data: Data::Here(payload), cost_bytes },
                );
            }
            FromSender::Rts { number, tag, bytes, asked } => {
                let (envelope, data) =
                    (Envelope { source, tag, bytes }, Data::AtSender(self.next_exposed.remove(&source)));
                asked.inspect(|&tag| self.asks.remove(source, [tag; 2]));
                let cost_bytes = if asked.is_some() { 0 } else { ENVELOPE_BYTES };
                let is_unexpected =
                    self.arrive(worker, peer_table, Arrival { number, envelope, data, cost_bytes });
                // With more credit the next such message would come eagerly, or with its head.
                let is_remote = worker.is_remote(peer_table.group.process(source));
                if bytes <= EAGER_BYTES || is_remote {
                    self.make_room_for(worker, peer_table, (source, bytes), !is_unexpected);
                }
                if let Some(Some(tag)) = asked.filter(|_| is_remote && bytes <= EAGER_BYTES) {
                    self.lend(worker, peer_table, source, tag);
                }
                if let Some(tag) = asked.filter(|&tag| self.posted.wants(source, tag)) {
                    self.ask_holders(worker, peer_table, Pattern { source: Some(source), tag });
                }
                return is_unexpected;
            }
            FromSender::RtsWithData { number, tag, guard } => {
                let (envelope, cost_bytes) = (Envelope { source, tag, bytes }, eager_cost_bytes(bytes));
                // The transport has verified the checksum, so a guard that fits it needs no second pass.
                let data =
                    Data::WithRts(payload, guard.filter(|&guard| checksum.map(guard_from) != Some(guard)));
                return self.arrive(worker, peer_table, Arrival { number, envelope, data, cost_bytes });
            }
            FromSender::RtsWithHead { number, tag, bytes } => {
                let (envelope, cost_bytes) = (Envelope { source, tag, bytes }, eager_cost_bytes(HEAD_BYTES));
                let is_unexpected = self.arrive(
                    worker,
                    peer_table,
                    Arrival { number, envelope, data: Data::Begun(None), cost_bytes },
                );
                if bytes <= WITH_RTS_BYTES {
                    self.make_room_for(worker, peer_table, (source, bytes), !is_unexpected);
                }
                return is_unexpected;
            }
            FromSender::Head { .. } if bytes != HEAD_BYTES => {}
            FromSender::Head { number } => {
                if !self.unexpected.put_head(worker, (source, number), payload) {
                    self.with_transfers(source, |transfers| {
                        transfers.store_head(worker, peer_table, number, payload)
                    });
                }
            }
            FromSender::Prefetched { number } => self.take_prefetched(
                worker,
                peer_table,
                (source, number),
                Payload { at: payload, bytes, checksum },
            ),
            FromSender::Refund { bytes } => {
                self.free_credit(worker, peer_table, source, bytes.min(RAISED_ALLOWANCE_BYTES))
            }
            FromSender::Retract { number } => self.answer_retraction(worker, peer_table, (source, number)),
            FromSender::Cancelled { number } => self.forget(worker, peer_table, (source, number)),
            FromSender::ExposedBuffer(exposed_buffer, guard) => {
                _ = self.next_exposed.insert(source, (exposed_buffer, guard))
            }
            FromSender::Backlog { holding, turn } => {
                self.note_backlog(worker, peer_table, source, holding, turn)
            }
            FromSender::Fragment { number, offset, guard, awaits_receipt } => {
                self.with_transfers(source, |transfers| {
                    transfers.store(
                        worker,
                        peer_table,
                        Fragment { number, offset, guard, awaits_receipt },
                        Payload { at: payload, bytes, checksum },
                        landing,
                    )
                })
            }
        }
        false
    }

    /// Returns whether the message has had to be kept as unexpected.
    fn arrive<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        arrival: Arrival<At<M>>,
    ) -> bool {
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
            self.accept(worker, peer_table, arrival, posted);
            return false;
        }
        self.posted.file_unmatched();
        self.unexpected.put(worker, arrival);
        if self.holders.contains(source) {
            self.note_stuck(worker, peer_table, source);
        }
        if !in_order {
            self.settle(worker, peer_table, source, turn);
        }
        true
    }

    fn match_unexpected<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        key: Key,
        posted: Posted<M>,
    ) {
        if self.unexpected.is_flooded() && self.first_bytes < DEFERRED_BYTES
            || !self.unexpected.prefetches.is_empty()
        {
            self.prefetch_after(worker, peer_table, key);
        }
        let unexpected = self.unexpected.take(key);
        let cell = self.unexpected.cell_of(&unexpected);
        self.accept(worker, peer_table, UnexpectedStore::view(key, &unexpected, cell.as_ref()), posted);
        self.unexpected.release(worker, unexpected);
    }

    #[inline(always)]
    fn accept<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        arrival: Arrival<At<M>>,
        posted: Posted<M>,
    ) {
        let Arrival { number, envelope, data, cost_bytes } = arrival;
        let (source, bytes) = (envelope.source, envelope.bytes.min(posted.buffer.bytes));
        worker.messages_received += weight(envelope.tag, [source, peer_table.rank]);
        let (request, any_tag, buffer) =
            (posted.request, posted.pattern.tag.is_none(), Buffer { bytes, ..posted.buffer });
        let mut transfer = Transfer {
            request,
            number,
            envelope,
            buffer,
            stored_bytes: 0,
            awaits_head: false,
            exposed_buffer: None,
            patience: TENTATIVE_FETCH_PASSES[0],
            guard: None,
            sums: Sums::default(),
            any_tag,
        };
        match data {
            Data::Here(payload) => {
                worker.copy(payload, At(&transfer.buffer.memory, 0), bytes);
                transfer.stored_bytes = bytes;
            }
            Data::AtSender(Some((exposed_buffer, guard))) if bytes > 0 => {
                (transfer.exposed_buffer, transfer.guard) = (Some(exposed_buffer), guard);
                if !self.exposers.contains(&source) {
                    self.exposers.push(source);
                }
            }
            Data::WithRts(payload, guard) => {
                peer_table.tell(
                    worker,
                    source,
                    Frame::Receiver(FromReceiver::Cts { number, offset: 0, bytes }),
                );
                let to = At(&transfer.buffer.memory, 0);
                if guard.is_some() && bytes > 0 {
                    transfer.sums.head = worker.fabric.copy_and_checksum(0, payload, to, bytes, false);
                } else {
                    worker.copy(payload, to, bytes);
                }
                (transfer.stored_bytes, transfer.guard) = (bytes, guard);
            }
            Data::Begun(head) => {
                peer_table.tell(
                    worker,
                    source,
                    Frame::Receiver(FromReceiver::Cts { number, offset: 0, bytes }),
                );
                transfer.stored_bytes = HEAD_BYTES.min(bytes);
                match head {
                    Some(head) => transfer.store_head(worker, head),
                    None => transfer.awaits_head = true,
                }
            }
            Data::AtSender(_) => peer_table.tell(
                worker,
                source,
                Frame::Receiver(FromReceiver::Cts { number, offset: 0, bytes }),
            ),
        }
        self.with_transfers(
            source,
            #[inline(always)]
            |transfers| transfers.add(worker, peer_table, transfer),
        );
        self.free_credit(worker, peer_table, source, cost_bytes);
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
    pub fn has_unexpected(&self, pattern: Pattern) -> bool {
        self.find(pattern).is_some()
    }

    /// The first such message.
    pub fn peek(&self, pattern: Pattern) -> Option<Envelope> {
        self.find(pattern).map(|key| self.unexpected.envelope(key))
    }

    pub fn has_work(&self) -> bool {
        !self.exposers.is_empty() || self.awaits_window()
    }

    /// Whether a message has been matched, and its data is still to come.
    pub fn has_transfers(&self) -> bool {
        !self.transfers.is_empty()
    }

    pub fn awaits_window(&self) -> bool {
        self.has_unasked || !self.unpaid.is_empty()
    }

    pub fn advance<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        is_sending_to: impl Fn(Rank) -> bool,
    ) -> bool {
        if self.awaits_window() && self.window.has_room(worker, peer_table) {
            self.resume_paying(worker, peer_table);
            self.resume_asking(worker, peer_table);
        }
        let mut exposers = std::mem::take(&mut self.exposers);
        exposers.retain(|&from| {
            self.with_transfers(from, |transfers| {
                transfers.fetch(worker, peer_table, from, is_sending_to(from))
            })
        });
        self.exposers = exposers;
        !self.exposers.is_empty()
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
        self.posted.pattern_of(request)
    }
}
