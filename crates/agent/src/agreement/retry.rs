//! Getting an agreement's messages through: repeats with back-off, and relays round a broken link.
//!
//! What one run of the agent has for one node shares packets, and the budgets count packets. A ping waits in
//! the same queues as they do, so its answer shows that all before it have left those. That keeps the queues
//! short on a link of any speed. A decision shows the same of all up to the node's acceptance, and those packets
//! are then given back to the budget. So agreements in a row go as fast as they are answered.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;

use super::Message;
use super::coordinator::VOTE;
use crate::Context;
use crate::control::AgreementKey;
use crate::limits::{
    ANSWER_DEADLINE, ANSWER_TRIES, CROWDING_PACKETS, LONGEST_HOLD, LONGEST_RETRY, POLL_BURST, POLL_PERIOD,
    POLL_RATE, PROMPT_RATE, PROMPT_TRIES, RETRY, RETRY_DOUBLINGS, RETRY_PER_NODE, Rate, TALKING_NODE_TRIES,
    WINDOW_PACKETS,
};
use crate::packet::{Body, Budget};

/// The timer of one message that wants an answer.
#[derive(Clone, Serialize, Deserialize)]
pub struct Retry {
    pub due: Duration,
    sent_at: Duration,
    first_wait: Duration,
    /// The pause between an answer and the next message, and the most that it may grow to.
    pause: Duration,
    longest_pause: Duration,
    /// The tries since the last answer, and the time of the first.
    unanswered: Option<(u32, Duration)>,
    /// Since the first of those tries, the node has sent something about another agreement.
    is_node_talking: bool,
    /// An answer has come, but not the one that is waited for.
    pub is_polling: bool,
    /// The message has gone by an usher, which counts as no try.
    is_ushered: bool,
}

impl Retry {
    /// For a message that goes at once, in an agreement among so many nodes.
    pub fn now(clock: Duration, nodes: usize) -> Self {
        let (first_wait, pause) = (first_wait(nodes), POLL_PERIOD);
        Self {
            due: clock,
            sent_at: clock,
            first_wait,
            pause,
            longest_pause: pause,
            unanswered: None,
            is_node_talking: false,
            is_polling: false,
            is_ushered: false,
        }
    }

    /// For a message that goes only when the other end has been quiet, and less often each time that it asks
    /// for patience.
    pub fn when_quiet(clock: Duration, nodes: usize, longest_pause: Duration) -> Self {
        let retry = Self::now(clock, nodes);
        let pause = 2 * retry.first_wait;
        Self { due: clock + pause, pause, longest_pause: longest_pause.max(pause), ..retry }
    }

    /// From now on its packets share their queues with those of so many nodes.
    pub fn set_crowd(&mut self, nodes: usize) {
        self.first_wait = first_wait(nodes);
    }

    /// A sort key: the least goes first. A repeat must not wait behind a round of polls, since its deadline
    /// is running.
    pub fn precedence(&self) -> impl Ord + use<> {
        (self.unanswered.is_none(), self.due)
    }

    pub fn note_answer(&mut self, clock: Duration, slows_down: bool) {
        if slows_down {
            self.pause = self.longest_pause.min(2 * self.pause);
        }
        (self.due, self.unanswered, self.is_polling) = (clock + self.pause, None, true);
    }

    /// Goes on to the next message, which is due after `waits` round trips. The deadline runs on.
    pub fn restart(&mut self, clock: Duration, waits: u32) {
        (self.due, self.is_polling) = (clock + self.first_wait * waits, false);
        self.is_ushered = false;
    }

    /// The message has just gone by an usher, and shares its queues with those of so many nodes.
    pub fn note_usher(&mut self, clock: Duration, nodes: usize) {
        (self.is_ushered, self.sent_at, self.due) = (true, clock, clock + first_wait(nodes));
    }

    pub fn is_past_deadline(&self, context: &Context) -> bool {
        let least_tries = if self.is_node_talking { TALKING_NODE_TRIES } else { ANSWER_TRIES };
        let is_past = |(tries, since)| tries >= least_tries && context.clock >= since + ANSWER_DEADLINE;
        context.job.timeouts && self.unanswered.is_some_and(is_past)
    }

    /// Forgets the tries so far, while the other end is silent and so is not being asked.
    pub fn suspend(&mut self) {
        self.unanswered = None;
    }
}

fn first_wait(nodes: usize) -> Duration {
    RETRY + RETRY_PER_NODE * nodes as u32
}

#[derive(Default, Serialize, Deserialize)]
pub struct Transmitter {
    /// For each node whose last packet came by a relay, that relay.
    relays: BTreeMap<Node, Node>,
    /// What each node's last packet was about and when it came, unless that was longer ago than the deadline.
    heard: BTreeMap<Node, (AgreementKey, Duration)>,
    prompt_budget: Budget,
    poll_budget: Budget,
    /// When the latest packets left, unless an answered ping has followed them.
    in_flight: VecDeque<Duration>,
}

impl Transmitter {
    pub fn forget_the_past(&mut self, context: &Context) {
        let clock = context.clock;
        self.in_flight.drain(..self.in_flight.len() - self.packets_in_flight(context));
        self.heard.retain(|_, (_, at)| clock < *at + ANSWER_DEADLINE);
    }

    /// A packet of the run at this time has been answered, so only later ones of that run can still be queued.
    pub fn note_arrival(&mut self, left_at: Duration) {
        let arrived = self.in_flight.partition_point(|&it| it <= left_at);
        self.in_flight.drain(..arrived);
        self.prompt_budget.refund(arrived as u32, PROMPT_RATE);
    }

    /// Returns whether the node's last packet was about the same agreement, and came in the same
    /// run of the agent.
    pub fn note_packet(
        &mut self,
        from: Node,
        relay: Option<Node>,
        key: AgreementKey,
        clock: Duration,
    ) -> bool {
        match relay {
            Some(relay) => self.relays.insert(from, relay),
            None => self.relays.remove(&from),
        };
        self.note_talk(from, key, clock)
    }

    /// Like [`Self::note_packet`], for a message that an usher has carried.
    pub fn note_talk(&mut self, from: Node, key: AgreementKey, clock: Duration) -> bool {
        self.heard.insert(from, (key, clock)) == Some((key, clock))
    }

    /// Whether a message is due for its first try, and nothing is known to be wrong with the node or its link.
    pub fn may_usher(&self, context: &Context, to: Node, retry: &Retry) -> bool {
        let is_new = retry.unanswered.is_none() && !retry.is_polling && !retry.is_ushered;
        is_new
            && retry.due <= context.clock
            && context.is_worth_asking(to)
            && !self.relays.contains_key(&to)
            && context.detector.known_relay(context.job, to).is_none()
    }

    /// Sends by the route that the node's last packet came on.
    pub fn send_once(&mut self, context: &mut Context, to: Node, key: AgreementKey, message: Message) {
        self.emit(context, (self.relays.get(&to).copied(), to), key, message);
    }

    /// Whether a message that nobody has asked for can be [sent once](Self::send_once) now. Its packet is then paid for.
    pub fn admits(&mut self, context: &mut Context, to: Node, key: AgreementKey) -> bool {
        self.pay(context, (self.relays.get(&to).copied(), to), key, None)
    }

    /// Whether there is room for a message, in a packet that is leaving or in the budget. `slow` is its rate unless it is prompt.
    fn pay(
        &mut self,
        context: &mut Context,
        (relay, to): (Option<Node>, Node),
        key: AgreementKey,
        slow: Option<Rate>,
    ) -> bool {
        if to == context.job.node || key != VOTE && context.outbox.has_room(relay, to, key) {
            return true;
        }
        let (budget, rate) = match slow {
            None if self.packets_in_flight(context) < WINDOW_PACKETS => {
                (&mut self.prompt_budget, PROMPT_RATE)
            }
            _ => (&mut self.poll_budget, slow.unwrap_or(POLL_RATE)),
        };
        let is_paid = budget.spend(context.clock, rate);
        if !is_paid {
            context.outbox.wake_at(budget.allows_at(rate));
        }
        is_paid
    }

    /// Sends a message if it is due and the budget allows. Every other repeat goes by a relay: a new one each time,
    /// or the gateway of a node that has lost most of its links.
    /// The rest take turns between the direct link and a relay that has worked, for this node or else for another.
    pub fn send(
        &mut self,
        context: &mut Context,
        to: Node,
        key: AgreementKey,
        retry: &mut Retry,
        message: impl FnOnce() -> Message,
    ) {
        let (clock, (tries, since)) = (context.clock, retry.unanswered.unwrap_or((0, context.clock)));
        let is_talking = self.heard.get(&to).is_some_and(|&(about, at)| about != key && at > since);
        retry.is_node_talking = tries > 0 && (retry.is_node_talking || is_talking);
        // After a long suspension, the others may all have gone.
        let prompt_tries = if context.detector.is_unheard_since_waking() { 1 } else { PROMPT_TRIES };
        if clock < retry.due {
            return context.outbox.wake_at(retry.due);
        }
        // The last try may still be in a queue, which a repeat would only make longer.
        if (tries > 0 || retry.is_ushered && !retry.is_polling)
            && retry.sent_at > context.detector.answered_ping_at
            && clock < retry.sent_at + LONGEST_HOLD
            && self.packets_in_flight(context) >= CROWDING_PACKETS
        {
            return;
        }
        let slow = match tries < prompt_tries && !retry.is_polling {
            true => None,
            false if tries > 0 => Some(POLL_RATE),
            false => Some(Rate { burst: POLL_BURST, ..POLL_RATE }),
        };
        let known = context.detector.known_relay(context.job, to);
        // A relay is picked only for a packet that leaves, or some would never get their turn.
        let relay = match tries % 4 {
            0 => Some(
                self.relays.get(&to).or(self.relays.values().find(|&&it| it != to && tries > 0)).copied(),
            ),
            2 => Some(None),
            1 if known.is_some() => Some(known),
            _ => context.outbox.trial_relays.get(&to).copied(),
        };
        if !self.pay(context, (relay.unwrap_or(Some(to)), to), key, slow) {
            return;
        }
        let Context { job, detector, outbox, .. } = context;
        let relay = relay
            .unwrap_or_else(|| *outbox.trial_relays.entry(to).or_insert(detector.next_relay(job, to, clock)));
        let wait = retry.first_wait * (1 << tries.min(RETRY_DOUBLINGS));
        retry.sent_at = clock;
        (retry.unanswered, retry.due) = (Some((tries + 1, since)), clock + wait.min(LONGEST_RETRY));
        outbox.wake_at(retry.due);
        self.emit(context, (relay, to), key, message());
    }

    fn packets_in_flight(&self, context: &Context) -> usize {
        let answered_ping_at = context.detector.answered_ping_at;
        self.in_flight.len() - self.in_flight.partition_point(|&left_at| left_at <= answered_ping_at)
    }

    fn emit(
        &mut self,
        context: &mut Context,
        (relay, to): (Option<Node>, Node),
        key: AgreementKey,
        message: Message,
    ) {
        let failure_log = message.needs_failure_log().then(|| context.detector.failure_log());
        // All agreements may be waiting for a vote. And a release is sent in copies, which must not be lost together.
        if key == VOTE || matches!(message, Message::Reserve { wanted: 0, .. }) {
            context.outbox.send_by(relay, to, failure_log.cloned(), Body::Agreement(key, message));
        } else if !context.outbox.bundle((relay, to), failure_log, (key, message)) {
            return;
        }
        if to != context.job.node {
            self.in_flight.drain(..self.in_flight.len().saturating_sub(WINDOW_PACKETS - 1));
            self.in_flight.push_back(context.clock);
        }
    }
}
