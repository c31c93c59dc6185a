//! The receives that a strand has posted and not yet awaited.

use std::collections::VecDeque;

use shoal_plan::{BufferOffset, Rank};
use shoal_wire::{Cause, Signature};

/// Says which message a frame is part of.
#[derive(Clone, Copy)]
pub(crate) struct Envelope {
    pub from: Rank,
    pub signature: Signature,
    pub tag: u8,
    /// The length of the message, from this frame's start on.
    pub left_bytes: usize,
}

impl Envelope {
    /// Whether both are of one call, sender and tag, and so are received in order.
    #[inline]
    pub fn is_in_stream(self, other: Self) -> bool {
        (self.from, self.tag, self.signature) == (other.from, other.tag, other.signature)
    }
}

/// What has yet to come of a [`PostReceive`](shoal_plan::Step::PostReceive).
#[derive(Clone, Copy)]
pub(super) struct Receive {
    pub from: Rank,
    pub tag: u8,
    pub to: BufferOffset,
    pub bytes: usize,
}

impl Receive {
    /// Whether a frame of `bytes` belongs to a message of the length that it waits for.
    #[inline]
    fn fits(&self, envelope: Envelope, bytes: usize) -> bool {
        self.bytes == envelope.left_bytes && self.bytes >= bytes
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// The transport should write the payload in place, and has yet to be asked.
    ToOffer,
    Offered,
    Open,
    Arrived,
}

#[derive(Default)]
pub(super) struct Receives {
    /// Oldest first.
    queue: VecDeque<(Receive, State)>,
    /// How many are in [`State::ToOffer`].
    to_offer: usize,
}

impl Receives {
    pub fn heap_bytes(&self) -> usize {
        self.queue.capacity() * size_of::<(Receive, State)>()
    }

    #[inline]
    pub fn post(&mut self, receive: Receive, wants_in_place: bool) {
        self.to_offer += usize::from(wants_in_place);
        self.queue.push_back((receive, if wants_in_place { State::ToOffer } else { State::Open }));
    }

    /// Takes over the receives that another strand has posted.
    pub fn append(&mut self, other: &mut Self) {
        self.queue.append(&mut other.queue);
        self.to_offer += std::mem::take(&mut other.to_offer);
    }

    /// Whether the receive that was posted last waits for more.
    #[inline]
    pub fn is_latest_open(&self) -> bool {
        self.queue.back().is_some_and(|(_, state)| *state != State::Arrived)
    }

    /// The next receive to post in the transport. Only the oldest open one of each sender and tag may be there, since the
    /// transport knows nothing of those that it is not given, and would let a later one take their message.
    #[inline]
    pub fn next_for_transport(&mut self) -> Option<Receive> {
        if self.to_offer == 0 {
            return None;
        }
        let index = self.queue.iter().enumerate().position(|(index, (receive, state))| {
            *state == State::ToOffer && self.oldest_open(receive.from, receive.tag) == Some(index)
        })?;
        self.to_offer -= 1;
        self.queue[index].1 = State::Offered;
        Some(self.queue[index].0)
    }

    #[inline]
    fn oldest_open(&self, from: Rank, tag: u8) -> Option<usize> {
        self.queue.iter().position(|(it, state)| *state != State::Arrived && (it.from, it.tag) == (from, tag))
    }

    /// Whether [`claim`](Self::claim) would fail.
    #[inline]
    pub fn would_refuse(&self, envelope: Envelope, bytes: usize) -> bool {
        self.oldest_open(envelope.from, envelope.tag)
            .is_some_and(|index| !self.queue[index].0.fits(envelope, bytes))
    }

    /// Where a frame of `bytes` belongs, if a receive is open for it. It then counts as arrived.
    #[inline]
    pub fn claim(&mut self, envelope: Envelope, bytes: usize) -> Option<Result<BufferOffset, Cause>> {
        let index = self.oldest_open(envelope.from, envelope.tag)?;
        let (receive, state) = &mut self.queue[index];
        if !receive.fits(envelope, bytes) {
            return Some(Err(Cause::Counts));
        }
        let to = receive.to;
        (receive.to, receive.bytes) = (to + bytes, receive.bytes - bytes);
        self.to_offer -= usize::from(*state == State::ToOffer);
        if receive.bytes == 0 {
            *state = State::Arrived;
        } else if *state != State::Open {
            *state = State::ToOffer;
            self.to_offer += 1;
        }
        Some(Ok(to))
    }

    /// The senders that the oldest `count` receives still wait for.
    #[inline]
    pub fn missing(&self, count: usize) -> impl Iterator<Item = Rank> {
        self.queue
            .range(..count)
            .filter(|(_, state)| *state != State::Arrived)
            .map(|(receive, _)| receive.from)
    }

    /// Removes the oldest `count` receives if all of them have arrived, and returns whether it did.
    #[inline]
    pub fn take(&mut self, count: usize) -> bool {
        let have_arrived = self.missing(count).next().is_none();
        if have_arrived {
            self.queue.drain(..count);
        }
        have_arrived
    }
}

#[cfg(test)]
mod tests {
    use shoal_plan::Space;

    use super::*;

    fn receive(from: Rank, offset: usize) -> Receive {
        Receive { from, tag: 0, to: Space::Scratch.at(offset), bytes: 8 }
    }

    fn envelope(from: Rank, left_bytes: usize) -> Envelope {
        Envelope { from, signature: Signature([0; 2]), tag: 0, left_bytes }
    }

    #[test]
    fn the_frames_of_a_message_fill_its_receive_in_turn() {
        let mut receives = Receives::default();
        receives.post(receive(1, 0), true);
        assert!(receives.next_for_transport().is_some());
        assert_eq!(receives.claim(envelope(1, 8), 3), Some(Ok(Space::Scratch.at(0))));
        assert!(!receives.take(1));
        assert_eq!(receives.next_for_transport().map(|it| (it.to.offset, it.bytes)), Some((3, 5)));
        assert_eq!(receives.claim(envelope(1, 5), 5), Some(Ok(Space::Scratch.at(3))));
        assert!(receives.take(1));
    }

    #[test]
    fn the_first_frame_of_a_message_of_another_length_is_refused() {
        for (left_bytes, bytes) in [(9, 3), (7, 3), (8, 9)] {
            let mut receives = Receives::default();
            receives.post(receive(1, 0), false);
            assert_eq!(receives.claim(envelope(1, left_bytes), bytes), Some(Err(Cause::Counts)));
        }
    }

    #[test]
    fn a_message_may_overtake_those_of_other_senders() {
        let mut receives = Receives::default();
        receives.post(receive(1, 0), false);
        receives.post(receive(2, 8), false);
        assert_eq!(receives.claim(envelope(2, 8), 8), Some(Ok(Space::Scratch.at(8))));
        assert!(!receives.take(1) && receives.missing(2).eq([1]));
        assert_eq!(receives.claim(envelope(1, 8), 8), Some(Ok(Space::Scratch.at(0))));
        assert!(receives.take(1) && receives.take(1));
    }

    #[test]
    fn the_transport_gets_a_receive_only_when_no_older_one_could_match_its_message() {
        let mut receives = Receives::default();
        receives.post(receive(1, 0), false);
        receives.post(receive(1, 8), true);
        assert!(receives.next_for_transport().is_none());
        assert_eq!(receives.claim(envelope(1, 8), 8), Some(Ok(Space::Scratch.at(0))));
        assert_eq!(receives.next_for_transport().map(|it| it.to.offset), Some(8));
        assert!(receives.next_for_transport().is_none());
    }
}
