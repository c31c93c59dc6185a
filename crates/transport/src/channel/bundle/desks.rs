//! The shared memory through which the processes of a node pass each other datagrams.
//!
//! ```text
//! a desk   | its crew's line | mail word | labels | 8 offers | 8 pieces of mail |
//! ```
//! Each process has a desk. Eight in a row are a *crew*, whose line is on the first one's desk: a bit for each offer that
//! waits, and the call that each member last made offers in. All zeroes is the first state.
//!
//! Nobody ever waits for a process here. One that is stopped halfway can only lose, double or tear a datagram, as a network may.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use shoal_os::Region;
use shoal_wire::Process;

use crate::link::ORDINARY_DATAGRAM_BYTES;

/// The members of a crew, and the offers or the pieces of mail that a desk holds.
pub(super) const CREW: usize = 8;
pub(super) const SLOTS: usize = 8;

/// Two cache lines, since processors fetch them in pairs.
const APART_BYTES: usize = 128;
const LENGTH_BYTES: usize = size_of::<u16>();
const SLOT_BYTES: usize = (LENGTH_BYTES + ORDINARY_DATAGRAM_BYTES).next_multiple_of(APART_BYTES);

const CALLS_OFFSET: usize = size_of::<u64>();
const MAIL_WORD_OFFSET: usize = APART_BYTES;
const LABELS_OFFSET: usize = 2 * APART_BYTES;
const OFFERS_OFFSET: usize = 3 * APART_BYTES;
const MAIL_OFFSET: usize = OFFERS_OFFSET + SLOTS * SLOT_BYTES;

/// What each process of a node takes of the memory for bundles.
pub const DESK_BYTES: usize = MAIL_OFFSET + SLOTS * SLOT_BYTES;

/// A mail word has a bit for each slot that is taken, then one for each that is filled, and last this one.
const OPEN: u64 = 1 << (2 * SLOTS);
const SLOT_BITS: u64 = (1 << SLOTS) - 1;

/// The numbers of the bits that are set.
pub(super) fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(bit)
    })
}

/// One process's view of its node's desks. An offer goes by its bit in the crew's word.
pub(super) struct Desks {
    memory: Region,
    local: usize,
}

impl Desks {
    pub fn new(memory: Region, local: usize) -> Self {
        Self { memory, local }
    }

    fn crew_offset(&self) -> usize {
        self.local / CREW * CREW * DESK_BYTES
    }

    fn waiting_word(&self) -> &AtomicU64 {
        self.memory.word(self.crew_offset())
    }

    fn call_of(&self, member: usize) -> &AtomicU32 {
        self.memory.futex(self.crew_offset() + CALLS_OFFSET + member * size_of::<u32>())
    }

    /// Where an offer's label and its datagram lie.
    fn offsets(&self, offer: usize) -> [usize; 2] {
        let (desk, slot) = (self.crew_offset() + offer / SLOTS * DESK_BYTES, offer % SLOTS);
        [desk + LABELS_OFFSET + slot * size_of::<u64>(), desk + OFFERS_OFFSET + slot * SLOT_BYTES]
    }

    /// The bits of this process's first `count` offers.
    pub fn own(&self, count: usize) -> u64 {
        ((1 << count) - 1) << (self.local % CREW * SLOTS)
    }

    /// Fills a slot, which no other process looks at until it is [published](Self::publish).
    pub fn write_offer(&self, slot: usize, to: Process, datagram: &[u8]) {
        let [label, data] = self.offsets(self.local % CREW * SLOTS + slot);
        self.memory.write(data, datagram);
        self.memory.word(label).store((to as u64) << u16::BITS | datagram.len() as u64, Relaxed);
    }

    pub fn publish(&self, offers: u64, call: u32) {
        // Release: pairs with the acquire in `waiting`.
        self.waiting_word().fetch_or(offers, Release);
        // Release: pairs with the acquire in `members_in`, so whoever sees the call sees the offers.
        self.call_of(self.local % CREW).store(call, Release);
    }

    /// The offers that nobody has taken.
    #[inline]
    pub fn waiting(&self) -> u64 {
        // Acquire: pairs with the release in `publish`, and with that in `take`.
        self.waiting_word().load(Acquire)
    }

    /// The bits of the offers of the members whose latest call is `call`.
    pub fn members_in(&self, call: u32) -> u64 {
        let members = (0..CREW).filter(|&member| self.call_of(member).load(Acquire) == call);
        members.fold(0, |bits, member| bits | SLOT_BITS << (member * SLOTS))
    }

    /// An offer's addressee and length.
    pub fn label(&self, offer: usize) -> (Process, usize) {
        let label = self.memory.word(self.offsets(offer)[0]).load(Relaxed);
        ((label >> u16::BITS) as Process, usize::from(label as u16))
    }

    pub fn read_offer(&self, offer: usize, to: &mut [u8]) {
        self.memory.read(self.offsets(offer)[1], to);
    }

    /// Takes offers that have been read, unless another process has taken any of them.
    pub fn take(&self, offers: u64) -> bool {
        let without = |waiting: u64| (waiting & offers == offers).then_some(waiting & !offers);
        // Release: their owner writes the slots again only after the reading.
        self.waiting_word().fetch_update(Release, Relaxed, without).is_ok()
    }

    fn mail_word(&self, local: usize) -> &AtomicU64 {
        self.memory.word(local * DESK_BYTES + MAIL_WORD_OFFSET)
    }

    /// Says whether this process looks for mail. It must look once more after it has closed its desk.
    pub fn set_open(&self, is_open: bool) {
        let word = self.mail_word(self.local);
        if is_open {
            word.fetch_or(OPEN, Relaxed)
        } else {
            word.fetch_and(!OPEN, Relaxed)
        };
    }

    /// Leaves a datagram on another's desk. False if that process may never see it.
    pub fn leave_mail(&self, local: usize, datagram: &[u8]) -> bool {
        let (word, first_free) = (self.mail_word(local), |word: u64| word.trailing_ones() as usize);
        let with_slot =
            |word| (word & OPEN != 0 && first_free(word) < SLOTS).then(|| word | 1 << first_free(word));
        // Acquire: pairs with the release in `take_mail`.
        let Ok(slot) = word.fetch_update(Acquire, Relaxed, with_slot).map(first_free) else { return false };
        let offset = local * DESK_BYTES + MAIL_OFFSET + slot * SLOT_BYTES;
        self.memory.write(offset, &(datagram.len() as u16).to_ne_bytes());
        self.memory.write(offset + LENGTH_BYTES, datagram);
        // Release: pairs with the acquire in `filled`. The word's own order says whether this or a closing came first.
        word.fetch_or(1 << (SLOTS + slot), AcqRel) & OPEN != 0
    }

    /// A bit for each slot of this process's mail that is filled.
    #[inline]
    pub fn filled(&self) -> u64 {
        self.mail_word(self.local).load(Acquire) >> SLOTS & SLOT_BITS
    }

    /// Reads a datagram that has been left for this process, and returns its length.
    #[inline]
    pub fn take_mail(&self, room: &mut [u8]) -> Option<usize> {
        let slot = ones(self.filled()).next()?;
        let (offset, mut length) =
            (self.local * DESK_BYTES + MAIL_OFFSET + slot * SLOT_BYTES, [0; LENGTH_BYTES]);
        self.memory.read(offset, &mut length);
        let bytes = usize::from(u16::from_ne_bytes(length));
        self.memory.read(offset + LENGTH_BYTES, &mut room[..bytes]);
        self.mail_word(self.local).fetch_and(!(1 << slot | 1 << (SLOTS + slot)), Release);
        Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node<const LOCALS: usize>() -> [Desks; LOCALS] {
        let memory = Region::zeroed(LOCALS * DESK_BYTES);
        std::array::from_fn(|local| Desks::new(memory.clone(), local))
    }

    #[test]
    fn an_offer_is_taken_once_and_only_within_its_crew() {
        let desks = node::<11>();
        desks[9].write_offer(0, 70_000, b"east");
        desks[9].write_offer(1, 3, b"north");
        assert_eq!(desks[10].waiting(), 0);
        desks[9].publish(desks[9].own(2), 5);
        assert_eq!((desks[7].waiting(), desks[7].members_in(5)), (0, 0));
        let offers: Vec<_> = ones(desks[10].waiting() & desks[10].members_in(5)).collect();
        assert_eq!(
            offers.iter().map(|&offer| desks[10].label(offer)).collect::<Vec<_>>(),
            [(70_000, 4), (3, 5)]
        );
        let mut read = [0; 5];
        desks[10].read_offer(offers[1], &mut read);
        assert_eq!(&read, b"north");
        assert!(desks[10].take(1 << offers[1]));
        assert!(!desks[9].take(desks[9].own(2)));
        assert!(desks[9].take(desks[9].own(1)));
    }

    #[test]
    fn mail_is_refused_by_a_desk_that_is_closed_or_full() {
        let ([porter, addressee], mut room) = (node(), [0; ORDINARY_DATAGRAM_BYTES]);
        assert!(!porter.leave_mail(1, b"early"));
        addressee.set_open(true);
        assert!((0..SLOTS).all(|slot| porter.leave_mail(1, &[slot as u8; ORDINARY_DATAGRAM_BYTES])));
        assert!(!porter.leave_mail(1, b"one too many"));
        addressee.set_open(false);
        for slot in 0..SLOTS {
            assert_eq!(addressee.take_mail(&mut room), Some(room.len()));
            assert_eq!(room, [slot as u8; ORDINARY_DATAGRAM_BYTES]);
        }
        assert!(!porter.leave_mail(1, b"late"));
        assert_eq!(addressee.take_mail(&mut room), None);
    }
}
