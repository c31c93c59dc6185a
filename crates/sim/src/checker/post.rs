//! Messages between nodes, from their sends to their receives.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use shoal_plan::Rank;

use super::order::Started;
use super::symbol::Value;
use super::{Breach, Flaw, Proof, Rule, Site, require};

/// What names a stream of messages.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Route {
    pub from: Rank,
    pub to: Rank,
    pub tag: u8,
}

pub struct Message {
    pub value: Value,
    pub started: Started,
    pub sent_at: Site,
}

#[derive(Default)]
struct Channel {
    queue: VecDeque<Message>,
    sender: Option<usize>,
    receiver: Option<usize>,
    receiver_is_blocked: bool,
    carries_data: Option<bool>,
}

pub struct Post {
    channels: FxHashMap<Route, Channel>,
    queued_bytes: Vec<usize>,
    tally: Proof,
}

impl Post {
    pub fn new(size: usize) -> Self {
        Self { channels: FxHashMap::default(), queued_bytes: vec![0; size], tally: Proof::default() }
    }

    /// Returns the strand that was blocked on this message, if any.
    pub fn send(&mut self, route: Route, sender: usize, message: Message) -> Result<Option<usize>, Breach> {
        let channel = self.channels.entry(route).or_default();
        let bytes = message.value.bytes();
        require!(
            *channel.sender.get_or_insert(sender) == sender,
            Race,
            "another strand sends there with this tag"
        );
        require!(
            *channel.carries_data.get_or_insert(bytes > 0) == (bytes > 0),
            Race,
            "an empty message may overtake a full one with the same tag"
        );
        channel.queue.push_back(message);
        self.queued_bytes[route.to] += bytes;
        self.tally.messages += 1;
        self.tally.early_bytes = self.tally.early_bytes.max(self.queued_bytes[route.to]);
        Ok(channel.receiver.filter(|_| std::mem::take(&mut channel.receiver_is_blocked)))
    }

    /// `None` if `receiver` must block until it is woken.
    pub fn receive(
        &mut self,
        route: Route,
        receiver: usize,
        bytes: usize,
    ) -> Result<Option<Message>, Breach> {
        let channel = self.channels.entry(route).or_default();
        require!(
            *channel.receiver.get_or_insert(receiver) == receiver,
            Race,
            "another strand receives from there with this tag"
        );
        let message = channel.queue.pop_front();
        channel.receiver_is_blocked = message.is_none();
        if let Some(Message { value, sent_at, .. }) = &message {
            require!(value.bytes() == bytes, Unpaired, "the message is of another length: {sent_at:?}");
            self.queued_bytes[route.to] -= bytes;
        }
        Ok(message)
    }

    /// Checks that nothing is left over.
    pub fn close(self) -> Result<Proof, Box<Flaw>> {
        match self.channels.iter().find_map(|(route, channel)| Some((route.from, channel.queue.front()?))) {
            Some((rank, message)) => {
                Err(Breach(Rule::Unpaired, "nobody receives it".into())
                    .at(rank, Some(message.sent_at.clone())))
            }
            None => Ok(self.tally),
        }
    }
}
