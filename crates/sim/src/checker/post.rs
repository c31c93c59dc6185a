//! One node's messages, from their sends to their receives.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use shoal_plan::Rank;

use super::started::Started;
use super::symbol::Value;
use super::{Breach, Flaw, Rule, Site, require};

/// What names a stream of messages.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Route {
    pub from: Rank,
    pub to: Rank,
    pub tag: u8,
}

pub struct Message {
    pub route: Route,
    pub value: Value,
    pub started: Started,
    pub sent_at: Site,
}

#[derive(Default)]
struct Channel {
    queue: VecDeque<Box<Message>>,
    receiver: Option<usize>,
    receiver_is_blocked: bool,
}

#[derive(Default)]
#[expect(clippy::vec_box, reason = "a message moves from queue to queue")]
pub struct Post {
    /// Sent, and not yet carried to their nodes.
    pub outbox: Vec<Box<Message>>,
    /// Carried here, and not yet in their channels.
    pub inbox: Vec<Box<Message>>,
    /// The strand that sends on each route, and whether its messages carry data.
    senders: FxHashMap<Route, (usize, bool)>,
    channels: FxHashMap<Route, Channel>,
}

impl Post {
    pub fn send(&mut self, sender: usize, message: Message) -> Result<(), Breach> {
        let carries_data = message.value.bytes() > 0;
        let first = *self.senders.entry(message.route).or_insert((sender, carries_data));
        require!(first.0 == sender, Race, "another strand sends there with this tag");
        require!(first.1 == carries_data, Race, "an empty message may overtake a full one with the same tag");
        self.outbox.push(Box::new(message));
        Ok(())
    }

    /// Empties the inbox, and wakes the strands that were blocked on its messages.
    pub fn sort(&mut self, mut wake: impl FnMut(usize)) {
        for message in self.inbox.drain(..) {
            let channel = self.channels.entry(message.route).or_default();
            channel.queue.push_back(message);
            if let Some(receiver) =
                channel.receiver.filter(|_| std::mem::take(&mut channel.receiver_is_blocked))
            {
                wake(receiver);
            }
        }
    }

    /// `None` if `receiver` must block until it is woken.
    pub fn receive(
        &mut self,
        route: Route,
        receiver: usize,
        bytes: usize,
    ) -> Result<Option<Box<Message>>, Breach> {
        let channel = self.channels.entry(route).or_default();
        require!(
            *channel.receiver.get_or_insert(receiver) == receiver,
            Race,
            "another strand receives from there with this tag"
        );
        let message = channel.queue.pop_front();
        channel.receiver_is_blocked = message.is_none();
        if let Some(Message { value, sent_at, .. }) = message.as_deref() {
            require!(value.bytes() == bytes, Unpaired, "the message is of another length: {sent_at:?}");
        }
        Ok(message)
    }

    /// Checks that nothing is left over.
    pub fn close(&self) -> Result<(), Box<Flaw>> {
        let Some(message) = self.channels.values().find_map(|channel| channel.queue.front()) else {
            return Ok(());
        };
        Err(Breach(Rule::Unpaired, "nobody receives it".into())
            .at(message.route.from, Some(message.sent_at.clone())))
    }
}
