//! The receives that a strand has posted and not yet awaited.

use std::collections::VecDeque;

use shoal_plan::{BufferOffset, Rank};

use crate::error::Cause;

/// What a [`PostReceive`](shoal_plan::Step::PostReceive) has said.
#[derive(Clone, Copy)]
pub(super) struct Receive {
    pub from: Rank,
    pub tag: u8,
    pub to: BufferOffset,
    pub bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// The transport should write the payload in place, and has yet to be asked.
    ToOffer,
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
        self.queue[index].1 = State::Open;
        Some(self.queue[index].0)
    }

    #[inline]
    fn oldest_open(&self, from: Rank, tag: u8) -> Option<usize> {
        self.queue.iter().position(|(it, state)| *state != State::Arrived && (it.from, it.tag) == (from, tag))
    }

    /// Where a message belongs, if a receive is open for it. It then counts as arrived.
    #[inline]
    pub fn claim(&mut self, from: Rank, tag: u8, bytes: usize) -> Option<Result<BufferOffset, Cause>> {
        let index = self.oldest_open(from, tag)?;
        let (receive, state) = &mut self.queue[index];
        self.to_offer -= usize::from(std::mem::replace(state, State::Arrived) == State::ToOffer);
        Some(if receive.bytes == bytes { Ok(receive.to) } else { Err(Cause::Counts) })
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

    #[test]
    fn a_message_may_overtake_those_of_other_senders() {
        let mut receives = Receives::default();
        receives.post(receive(1, 0), false);
        receives.post(receive(2, 8), false);
        assert_eq!(receives.claim(2, 0, 8), Some(Ok(Space::Scratch.at(8))));
        assert!(!receives.take(1) && receives.missing(2).eq([1]));
        assert_eq!(receives.claim(1, 0, 8), Some(Ok(Space::Scratch.at(0))));
        assert!(receives.take(1) && receives.take(1));
    }

    #[test]
    fn the_transport_gets_a_receive_only_when_no_older_one_could_match_its_message() {
        let mut receives = Receives::default();
        receives.post(receive(1, 0), false);
        receives.post(receive(1, 8), true);
        assert!(receives.next_for_transport().is_none());
        assert_eq!(receives.claim(1, 0, 8), Some(Ok(Space::Scratch.at(0))));
        assert_eq!(receives.next_for_transport().map(|it| it.to.offset), Some(8));
        assert!(receives.next_for_transport().is_none());
    }
}
