//! The frames that a channel has been given and its peer has not acknowledged.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_os::{Region, drop_with_pages};
use shoal_wire::{CommId, Header, Transfer};
use zerocopy::{FromBytes, IntoBytes};

use super::limits::{ACK_BYTES, IN_PLACE_ACK_BYTES, KEPT_BYTES, LARGE_FRAME_BYTES, POOLED_BYTES};
use super::record::{ACK_NOW, PREFIX_BYTES, Prefix};
use crate::link::Span;

/// What a frame takes besides its record: its place in the queue, and the allocator's header.
const OVERHEAD_BYTES: usize = 64;

/// An emptied queue keeps room for this many frames.
const IDLE_FRAMES: usize = 16;

/// What all of a process's outboxes share.
#[derive(Default)]
pub(super) struct Store {
    /// The bytes that the outboxes hold together.
    pub kept_bytes: usize,
    /// How many of those are [envelopes](super::forwarding).
    pub envelope_bytes: usize,
    /// Large buffers, the latest and so the warmest last. Fresh ones would cost a page fault every 4 KiB.
    pool: Vec<Vec<u8>>,
    pooled_bytes: usize,
    /// The sends in place that have completed, and have yet to be reported.
    pub sent: VecDeque<Transfer>,
}

impl Store {
    pub fn tidy(&mut self) {
        self.pool.drain(..).for_each(drop_with_pages);
        self.pooled_bytes = 0;
    }

    /// A buffer that holds a prefix and then a payload.
    #[inline]
    pub fn record(&mut self, prefix: &Prefix, payload: Span) -> Vec<u8> {
        // Neither conversion moves anything.
        let mut record = VecDeque::from(self.take(PREFIX_BYTES + payload.bytes));
        record.extend(prefix.as_bytes());
        payload.region.append_to(payload.offset, payload.bytes, &mut record);
        let mut record = Vec::from(record);
        let (header, copy) = (prefix.header, &record[PREFIX_BYTES..]);
        if header.is_zero_copy() || header.is_guarded() {
            let header =
                if header.is_guarded() { header.summed_afresh(copy) } else { header.checked_against(copy) };
            let prefix = Prefix::new(prefix.number, prefix.ack, prefix.flags, header);
            record[..PREFIX_BYTES].copy_from_slice(prefix.as_bytes());
        }
        record
    }

    #[inline]
    fn take(&mut self, bytes: usize) -> Vec<u8> {
        let fits = |buffer: &Vec<u8>| (bytes..2 * bytes).contains(&buffer.capacity());
        if bytes > LARGE_FRAME_BYTES
            && let Some(index) = self.pool.iter().rposition(fits)
        {
            self.pooled_bytes -= self.pool[index].capacity();
            return self.pool.remove(index);
        }
        Vec::with_capacity(bytes)
    }

    #[inline]
    fn give_back(&mut self, mut buffer: Vec<u8>) {
        if buffer.len() > LARGE_FRAME_BYTES {
            buffer.clear();
            self.pooled_bytes += buffer.capacity();
            self.pool.push(buffer);
            while self.pooled_bytes > POOLED_BYTES {
                self.pooled_bytes -= self.pool[0].capacity();
                drop_with_pages(self.pool.remove(0));
            }
        }
    }
}

struct Kept {
    /// Only the prefix, while the payload is in place.
    record: Vec<u8>,
    /// The sender's own memory. Such a frame has been written whole to the latest connection, or is the next that it writes.
    in_place: Option<Box<(Transfer, Region)>>,
    /// When the frame was sent, by the process's running time.
    sent_at: Duration,
    is_envelope: bool,
}

impl Kept {
    /// The length of its record, as it is written.
    fn bytes(&self) -> usize {
        self.record.len() + self.in_place.as_ref().map_or(0, |in_place| in_place.1.len())
    }

    /// Copies a payload that is in place, and returns the send that this completes.
    fn copy_payload(&mut self, store: &mut Store) -> Option<Transfer> {
        let (transfer, region) = *self.in_place.take()?;
        self.record = store.record(&self.prefix(), Span { region: &region, offset: 0, bytes: region.len() });
        Some(transfer)
    }

    fn prefix(&self) -> Prefix {
        Prefix::read_from_prefix(&self.record).expect("a record begins with a prefix").0
    }
}

#[derive(Default)]
pub(super) struct Outbox {
    /// The number of the oldest frame here, which is how many the peer has acknowledged.
    pub first: u32,
    pub bytes: usize,
    frames: VecDeque<Kept>,
    /// What has been added since the last frame that asked for an acknowledgement.
    unasked_bytes: usize,
}

impl Outbox {
    pub fn starting_at(first: u32) -> Self {
        Self { first, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// The number of the next frame to be added.
    pub fn end(&self) -> u32 {
        self.first.wrapping_add(self.frames.len() as u32)
    }

    /// Whether so much is kept that the next frame should ask for an acknowledgement.
    #[inline]
    pub fn should_ask(&mut self, header: &Header, is_in_place: bool, store: &Store) -> bool {
        self.unasked_bytes += PREFIX_BYTES + header.length() + OVERHEAD_BYTES;
        let is_due = self.unasked_bytes >= LARGE_FRAME_BYTES
            && match header.following_bytes() {
                // One acknowledgement serves a whole message.
                Some(1..) if is_in_place => false,
                _ if store.kept_bytes > KEPT_BYTES => true,
                Some(0) if is_in_place => self.unasked_bytes >= IN_PLACE_ACK_BYTES,
                _ => self.unasked_bytes >= ACK_BYTES,
            };
        if is_due {
            self.unasked_bytes = 0;
        }
        is_due
    }

    /// Has the next frame ask for an acknowledgement, if `bytes` have been added since the last that did.
    pub fn ask_after(&mut self, bytes: usize) {
        if self.unasked_bytes >= bytes {
            self.unasked_bytes = ACK_BYTES;
        }
    }

    #[inline]
    pub fn push(&mut self, prefix: &Prefix, payload: Span, now: Duration, store: &mut Store) {
        let is_envelope = prefix.header.comm() == CommId::ENVELOPES;
        self.keep(
            Kept { record: store.record(prefix, payload), in_place: None, sent_at: now, is_envelope },
            store,
        );
    }

    /// Numbers a record that has been made already, and keeps it.
    #[inline]
    pub fn push_record(
        &mut self,
        mut record: Vec<u8>,
        (ack, flags): (u32, u32),
        now: Duration,
        store: &mut Store,
    ) {
        let header = Prefix::read_from_prefix(&record).expect("a record begins with a prefix").0.header;
        let flags = flags | if self.should_ask(&header, false, store) { ACK_NOW } else { 0 };
        record[..PREFIX_BYTES].copy_from_slice(Prefix::new(self.end(), ack, flags, header).as_bytes());
        let is_envelope = header.comm() == CommId::ENVELOPES;
        self.keep(Kept { record, in_place: None, sent_at: now, is_envelope }, store);
    }

    /// Takes flags off the latest record, which must not have left.
    pub fn clear_flags(&mut self, cleared: u32) {
        if let Some(kept) = self.frames.back_mut() {
            let Prefix { number, ack, flags, header, .. } = kept.prefix();
            let prefix = Prefix::new(number, ack, flags & !cleared, header);
            kept.record[..PREFIX_BYTES].copy_from_slice(prefix.as_bytes());
        }
    }

    /// Keeps a frame without copying its payload. It counts in full, since it may be copied at any time.
    pub fn push_in_place(
        &mut self,
        prefix: &Prefix,
        (transfer, payload): (Transfer, Span),
        now: Duration,
        store: &mut Store,
    ) {
        let in_place = Some(Box::new((transfer, payload.region.slice(payload.offset, payload.bytes))));
        self.keep(
            Kept { record: prefix.as_bytes().to_vec(), in_place, sent_at: now, is_envelope: false },
            store,
        );
    }

    #[inline]
    fn keep(&mut self, kept: Kept, store: &mut Store) {
        self.bytes += kept.bytes() + OVERHEAD_BYTES;
        store.kept_bytes += kept.bytes() + OVERHEAD_BYTES;
        if kept.is_envelope {
            store.envelope_bytes += kept.bytes() + OVERHEAD_BYTES;
        }
        self.frames.push_back(kept);
    }

    /// Copies the payloads that are in place.
    pub fn copy_payloads(&mut self, store: &mut Store) {
        for kept in &mut self.frames {
            let sent = kept.copy_payload(store);
            store.sent.extend(sent);
        }
    }

    /// Copies the payload of one send, if it is still in place.
    pub fn copy_payload(&mut self, transfer: Transfer, store: &mut Store) {
        let is_wanted = |kept: &&mut Kept| kept.in_place.as_ref().is_some_and(|it| it.0 == transfer);
        if let Some(kept) = self.frames.iter_mut().find(is_wanted) {
            kept.copy_payload(store);
        }
    }

    /// Lets go of the frames before number `ack`.
    #[inline]
    pub fn release(&mut self, ack: u32, store: &mut Store) {
        for kept in self.frames.drain(..ack.wrapping_sub(self.first) as usize) {
            self.bytes -= kept.bytes() + OVERHEAD_BYTES;
            store.kept_bytes -= kept.bytes() + OVERHEAD_BYTES;
            if kept.is_envelope {
                store.envelope_bytes -= kept.bytes() + OVERHEAD_BYTES;
            }
            store.give_back(kept.record);
            if let Some(in_place) = kept.in_place {
                store.sent.push_back(in_place.0);
            }
        }
        self.first = ack;
        self.unasked_bytes = self.unasked_bytes.min(self.bytes);
        if self.frames.is_empty() {
            self.frames.shrink_to(IDLE_FRAMES);
        }
    }

    /// When the oldest frame was sent.
    pub fn oldest_sent_at(&self) -> Option<Duration> {
        self.frames.front().map(|kept| kept.sent_at)
    }

    /// The lengths of all the records.
    pub fn lengths(&self) -> impl DoubleEndedIterator<Item = usize> + ExactSizeIterator {
        self.frames.iter().map(Kept::bytes)
    }

    /// The records from `number` on, of which none may be in place.
    pub fn records(&self, number: u32) -> impl Iterator<Item = &[u8]> {
        self.frames.range(number.wrapping_sub(self.first) as usize..).map(|kept| &kept.record[..])
    }

    /// The prefix and the payload of the frame with this number, if that is in place.
    #[inline]
    pub fn in_place(&self, number: u32) -> Option<(&[u8], &Region)> {
        let kept = self.frames.get(number.wrapping_sub(self.first) as usize)?;
        Some((&kept.record, &kept.in_place.as_ref()?.1))
    }

    /// Brings the acknowledgement in a record up to date, if there is such a record. None of it may be in a stream.
    pub fn restamp(&mut self, number: u32, ack: u32) {
        if let Some(kept) = self.frames.get_mut(number.wrapping_sub(self.first) as usize) {
            let Prefix { flags, header, .. } = kept.prefix();
            kept.record[..PREFIX_BYTES].copy_from_slice(Prefix::new(number, ack, flags, header).as_bytes());
        }
    }

    pub fn headers(&self) -> impl DoubleEndedIterator<Item = Header> + ExactSizeIterator {
        self.frames.iter().map(|kept| kept.prefix().header)
    }

    /// The communicators of the frames that were sent by `time`, each once.
    pub fn comms_sent_by(&self, time: Duration) -> Vec<CommId> {
        let old = self.frames.iter().take_while(|kept| kept.sent_at <= time);
        let mut comms: Vec<_> = old.map(|kept| kept.prefix().header.comm()).collect();
        comms.retain(|&comm| comm != CommId::ENVELOPES);
        comms.sort_unstable();
        comms.dedup();
        comms
    }
}
