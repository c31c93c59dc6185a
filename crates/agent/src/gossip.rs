//! How heartbeats, the failure log and errors reach every node.
//!
//! At each tick a node pings the next of its neighbours, which are 1, 2, 4, ... places away on the ring of nodes, and
//! gets that one's whole table of heartbeats in return. Heartbeats travel only in answers, so they cross only links that
//! work both ways: a deaf node falls silent like a mute one, and one broken link silences nobody.
//!
//! Statuses come behind the heartbeats, and never in their place. They fill the last packet, and only those that the ping
//! asks for, and the answering node's own, get further packets.
//!
//! A node that most of its neighbours do not answer keeps to the last node that did, its *gateway*, and names that in its
//! heartbeat as the way to reach it. One that gets no answer at all searches the job for a link that works.
//!
//! News does not wait for a tick. It is pushed to all neighbours at once, and each passes it on to its own. [`ErrorBroadcasts`] has
//! neighbours of its own for each error.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::RangeSet;

use super::error_broadcasts::{ErrorBroadcasts, Offer};
use super::failure_detector::{FailureDetector, Heartbeat, Listing};
use super::limits::{
    ANSWERS_PER_TICK, DISTRUST, GATEWAY_TICKS, NEWS_RATE, NEWS_RETRIES, NEWS_RETRY, NEWS_WINDOW,
    PACKET_BYTES, PROMPT_ANSWER, PROMPT_STATUS_PACKETS, SEARCH_AFTER_TICKS, SEARCH_ROUND_TICKS,
    SEARCH_ROUNDS, STATUS_PACKETS, SUSPECT_PINGS, TICK,
};
use super::packet::{Body, Budget, fill, size_of_encoded};
use super::{Context, JobMap};
use crate::control::{ErrorBroadcast, Report};

#[derive(Debug, Serialize, Deserialize)]
pub struct Ping {
    /// The sender's clock, which the answer echoes.
    sent_at: Duration,
    /// What the receiver will know once it has taken this in.
    knowledge: Knowledge,
    error_broadcasts: Vec<Offer>,
    wants_heartbeats: bool,
    /// The nodes whose latest statuses the sender lacks.
    wants_statuses: RangeSet,
    /// The sender's pings are being answered promptly, so it has room for more statuses.
    has_room: bool,
    /// The receiver is the sender's gateway. Heartbeats travel only in answers, so it must ask for the sender's.
    wants_ping: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Pong {
    asked_at: Duration,
    /// The ping's `knowledge`, and the numbers of its error broadcasts that were taken in.
    knowledge: Knowledge,
    taken: RangeSet,
    /// The sender has just woken from a suspension, so its failure log proves nothing.
    is_waking: bool,
    /// The asker needs the failure log, and that is in an earlier packet of this answer, which may be lost.
    is_ahead_of_failure_log: bool,
    counter: u32,
    /// `heartbeats` are those of consecutive nodes from `first_node` on.
    first_node: Node,
    heartbeats: Vec<Heartbeat>,
    statuses: Vec<Listing>,
}

impl Ping {
    pub fn is_routine(&self) -> bool {
        self.error_broadcasts.is_empty() && !self.wants_ping
    }

    pub fn for_news_only(self) -> Self {
        Self { wants_heartbeats: false, ..self }
    }
}

impl Pong {
    pub fn is_routine(&self) -> bool {
        self.taken.is_empty() && self.statuses.is_empty()
    }

    pub fn without_heartbeats(self) -> Self {
        Self { heartbeats: Vec::new(), ..self }
    }

    /// Whether the table of heartbeats goes on in another packet.
    pub fn has_sequel(&self, nodes: usize) -> bool {
        !self.heartbeats.is_empty() && self.first_node.saturating_add(self.heartbeats.len()) < nodes
    }
}

/// What one packet of an answer has of the table.
#[derive(Default)]
struct Part {
    first_node: Node,
    heartbeats: Vec<Heartbeat>,
    statuses: Vec<Listing>,
}

/// What a ping is for. Each does all that those before it do.
#[derive(Clone, Copy, PartialEq)]
enum PingPurpose {
    News,
    Heartbeats,
    Gateway,
}

/// How much of this node's news another has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Knowledge {
    failure_log_digest: u32,
    is_finished: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Peer {
    knowledge: Knowledge,
    /// The pings with news since the peer last took any, and when the next may go.
    tries: u32,
    retry_at: Duration,
    /// The pings with news since the peer last answered.
    unanswered: u32,
    /// The peer has been pinged in its turn as a neighbour, and has not answered since.
    is_overdue: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Gossip {
    peers: FxHashMap<Node, Peer>,
    error_broadcasts: ErrorBroadcasts,
    /// The digest of the failure log that was last pushed.
    pushed_digest: u32,
    last_suspect: Node,
    /// The last node to answer, or the last suspect to ping.
    last_contact: Option<Node>,
    /// The ticks since any node answered.
    unanswered_ticks: usize,
    /// How many answers have been made. Each starts its statuses at another node.
    answers: u32,
    budget: Budget,
}

impl Gossip {
    pub fn error_broadcasts(&self, reports: &[Report]) -> Vec<ErrorBroadcast> {
        self.error_broadcasts.shown(reports)
    }

    /// Takes the errors that the node's own ranks have found.
    pub fn take_error_broadcasts(&mut self, context: &Context) {
        // A revocation follows its error at once, and no other node has it. So it does not wait for the error's answer.
        if self.error_broadcasts.take_reported(context) {
            for peer in self.peers.values_mut().filter(|peer| peer.tries == 1) {
                peer.retry_at = context.clock;
            }
        }
    }

    /// Takes in offered errors. Returns the numbers of those that need not be offered again.
    pub fn take_offers(&mut self, context: &Context, from: Node, mut offers: Vec<Offer>) -> RangeSet {
        let is_trusted = context.detector.silence(from, context.clock) < DISTRUST;
        offers.retain(|offer| is_trusted || offer.is_revocation());
        self.error_broadcasts.take_offers(context, from, &offers)
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.error_broadcasts.tick(context);
        // Tries for news that is no longer owed say nothing of the next.
        let behind: RangeSet = self.behind(context.detector).collect();
        for (&node, peer) in &mut self.peers {
            if !behind.contains(node) && context.clock >= peer.retry_at + DISTRUST {
                (peer.tries, peer.unanswered) = (0, 0);
            }
        }
        let Context { job, detector, .. } = context;
        let (tick, period) = (detector.counter(job.node) as usize, detector.ticks_per_ping(job));
        if !(tick + job.node).is_multiple_of(period) {
            return;
        }
        let (neighbours, turn) = (detector.neighbours(), tick / period);
        let neighbour = turn.checked_rem(neighbours.len()).map(|index| neighbours[index]);
        let is_overdue = |node: &&Node| self.peers.get(node).is_some_and(|peer| peer.is_overdue);
        let is_lonely =
            neighbours.len() > 1 && 4 * neighbours.iter().filter(is_overdue).count() >= 3 * neighbours.len();
        let old_gateway = std::mem::replace(&mut detector.gateway, self.last_contact.filter(|_| is_lonely));
        let gateway =
            detector.gateway.filter(|&it| turn.is_multiple_of(GATEWAY_TICKS) || Some(it) != old_gateway);
        let suspect = self.next_suspect(context, turn).filter(|&node| Some(node) != neighbour);
        if let Some(neighbour) = neighbour {
            self.peers.entry(neighbour).or_default().is_overdue = true;
        }
        for node in neighbour.into_iter().chain(suspect) {
            self.ping(context, node, PingPurpose::Heartbeats);
        }
        if let Some(gateway) = gateway {
            self.ping(context, gateway, PingPurpose::Gateway);
        }
        self.search(context);
    }

    /// Pings the next of the other nodes, if none has answered for a while. The pings to suspects would find
    /// a last link too late.
    fn search(&mut self, context: &mut Context) {
        let Context { job, detector, .. } = context;
        if !detector.has_heard_all_nodes(job)
            || detector.failure_log().is_finished
            || !detector.living_nodes().contains(job.node)
        {
            return;
        }
        self.unanswered_ticks += 1;
        let Some(tick) = self.unanswered_ticks.checked_sub(SEARCH_AFTER_TICKS) else { return };
        let steps = tick * job.nodes() / SEARCH_ROUND_TICKS..(tick + 1) * job.nodes() / SEARCH_ROUND_TICKS;
        let steps = steps.take_while(|&step| step < SEARCH_ROUNDS * job.nodes());
        let is_untried = |node: &Node| {
            *node != job.node
                && detector.living_nodes().contains(*node)
                && !detector.neighbours().contains(node)
        };
        for node in steps.map(|step| (job.node + step) % job.nodes()).filter(is_untried).collect::<Vec<_>>() {
            self.ping(context, node, PingPurpose::News);
        }
    }

    /// Suspects are pinged directly too, since failures may have left no chain of neighbours to them. The nodes take
    /// turns, so that a suspect is not buried however many there are.
    fn next_suspect(&mut self, context: &Context, turn: usize) -> Option<Node> {
        let Context { job, clock, detector, .. } = context;
        let suspects: Vec<_> = detector.suspects(*clock).below(job.nodes()).collect();
        let ticks_per_second = (1000 / TICK.as_millis()) as usize;
        let period = ((job.nodes() - suspects.len()) * ticks_per_second / SUSPECT_PINGS).max(1);
        let (before, after) = suspects.split_at(suspects.partition_point(|&node| node <= self.last_suspect));
        let is_due = |&&node: &&Node| (turn + job.node + node).is_multiple_of(period);
        self.last_suspect = *after.iter().chain(before).find(is_due)?;
        Some(self.last_suspect)
    }

    /// Tells the neighbours what they have not acknowledged, as far as the budget allows.
    pub fn push_news(&mut self, context: &mut Context) {
        // A neighbour that has stopped answering still gets a couple of tries, since this may be the node's last word.
        if std::mem::replace(&mut self.pushed_digest, context.detector.digest()) != self.pushed_digest {
            for peer in self.peers.values_mut() {
                peer.tries = peer.tries.min(NEWS_RETRIES - 1);
            }
        }
        self.error_broadcasts.follow_ring(context);
        let is_lost = |node: &Node| self.peers.get(node).is_some_and(|peer| peer.unanswered > NEWS_RETRIES);
        for node in self.error_broadcasts.creditors().filter(is_lost).collect::<Vec<_>>() {
            self.error_broadcasts.widen(context, node);
        }
        self.error_broadcasts.tell_the_unheard(context);
        let pushes: Vec<_> = self.pushes(context.detector).collect();
        if pushes.is_empty() {
            return;
        }
        let is_awaited = |peer: &&Peer| (1..=NEWS_RETRIES).contains(&peer.unanswered);
        let mut awaited = self.peers.values().filter(is_awaited).count();
        for (node, _) in pushes.into_iter().filter(|&(_, due)| due <= context.clock).collect::<Vec<_>>() {
            let peer = self.peers.entry(node).or_default();
            // Beyond the budget, errors go as fast as they are taken. So no queue grows, and none waits long behind others.
            let is_in_step = peer.tries == 0 && awaited < NEWS_WINDOW && self.error_broadcasts.owes(node);
            if self.budget.spend(context.clock, NEWS_RATE) || is_in_step {
                peer.retry_at = context.clock + NEWS_RETRY * (1 << peer.tries.min(NEWS_RETRIES));
                awaited += usize::from(peer.unanswered == 0);
                (peer.tries, peer.unanswered) = (peer.tries + 1, peer.unanswered + 1);
                self.ping(context, node, PingPurpose::News);
            }
        }
        if let Some(due) = self.pushes(context.detector).map(|(_, due)| due).min() {
            context.outbox.wake_at(due.max(self.budget.allows_at(NEWS_RATE)));
        }
    }

    pub fn has_told_neighbours(&self, job: &JobMap, detector: &FailureDetector) -> bool {
        // Once the job has finished, a neighbour that does not answer has most likely exited.
        if detector.failure_log().is_finished {
            return self.pushes(detector).next().is_none();
        }
        // In a long cut all others leave the ring, and none of them has been told.
        let is_alone = RangeSet::of(job.node).covers(detector.living_nodes());
        self.behind(detector).next().is_none() && (is_alone || !detector.neighbours().is_empty())
    }

    /// The nodes that lack news and have not left it unanswered for too long, and when each may be told.
    fn pushes(&self, detector: &FailureDetector) -> impl Iterator<Item = (Node, Duration)> {
        self.behind(detector).filter_map(|node| {
            let Some(peer) = self.peers.get(&node) else { return Some((node, Duration::ZERO)) };
            let may_get_room = self.error_broadcasts.owes(node) && peer.unanswered <= NEWS_RETRIES;
            (peer.tries <= NEWS_RETRIES || may_get_room).then_some((node, peer.retry_at))
        })
    }

    /// The neighbours that lack the failure log, and then the other nodes that are owed error broadcasts.
    fn behind(&self, detector: &FailureDetector) -> impl Iterator<Item = Node> {
        let neighbours = detector.neighbours();
        let lacks_failure_log =
            move |node: &Node| neighbours.contains(node) && self.lacks_failure_log(detector, *node);
        let creditors = self.error_broadcasts.creditors().filter(move |node| !lacks_failure_log(node));
        neighbours.iter().copied().filter(|&node| self.lacks_failure_log(detector, node)).chain(creditors)
    }

    fn knowledge_of(&self, node: Node) -> Knowledge {
        self.peers.get(&node).map(|peer| peer.knowledge).unwrap_or_default()
    }

    /// The deaths that follow the end of the job are no news.
    fn lacks_failure_log(&self, detector: &FailureDetector, node: Node) -> bool {
        let knowledge = self.knowledge_of(node);
        knowledge.failure_log_digest != detector.digest() && !knowledge.is_finished
    }

    pub fn ask_for_heartbeats(&self, context: &mut Context, node: Node) {
        self.ping(context, node, PingPurpose::Heartbeats);
    }

    fn ping(&self, context: &mut Context, node: Node, purpose: PingPurpose) {
        let Context { job, clock, detector, .. } = context;
        // Many errors make a packet that some links do not pass. That must hold up neither a heartbeat nor
        // the first of them.
        let is_cautious =
            purpose != PingPurpose::News || self.peers.get(&node).is_some_and(|it| it.unanswered > 2);
        let error_broadcasts = fill(&mut self.error_broadcasts.offers(node, *clock).take(if is_cautious {
            1
        } else {
            usize::MAX
        }));
        let knowledge = Knowledge {
            failure_log_digest: detector.digest(),
            is_finished: detector.failure_log().is_finished,
        };
        let failure_log = self.lacks_failure_log(detector, node).then(|| detector.failure_log().clone());
        let (wants_heartbeats, wants_ping) = (purpose != PingPurpose::News, purpose == PingPurpose::Gateway);
        let wants_statuses = if wants_heartbeats { detector.lacking_statuses(job) } else { RangeSet::EMPTY };
        let has_room = *clock <= detector.answered_ping_at + PROMPT_ANSWER;
        let ping = Ping {
            has_room,
            sent_at: *clock,
            knowledge,
            error_broadcasts,
            wants_heartbeats,
            wants_statuses,
            wants_ping,
        };
        context.outbox.send(node, failure_log, Body::Ping(ping));
    }

    /// Answers each sender once, so that a node which wakes to a queue of old pings does not flood its neighbours.
    /// Much of the job may have pinged it as a suspect. Only a few of those get an answer, and the rest hear by gossip.
    pub fn answer_all(&mut self, context: &mut Context, mut pings: Vec<(Node, Ping)>) {
        pings.sort_by_key(|(from, ping)| (*from, Reverse(ping.sent_at)));
        pings.dedup_by(|(from, earlier), (kept_from, kept)| {
            kept.wants_heartbeats |= from == kept_from && earlier.wants_heartbeats;
            kept.wants_ping |= from == kept_from && earlier.wants_ping;
            if from == kept_from {
                if kept.error_broadcasts.len() < earlier.error_broadcasts.len() {
                    std::mem::swap(&mut kept.error_broadcasts, &mut earlier.error_broadcasts);
                }
                kept.wants_statuses.add(&earlier.wants_statuses);
            }
            from == kept_from
        });
        pings.sort_by_key(|(from, _)| !context.detector.neighbours().contains(from));
        for (from, ping) in pings.into_iter().take(ANSWERS_PER_TICK) {
            self.answer(context, from, ping);
        }
    }

    fn answer(&mut self, context: &mut Context, from: Node, ping: Ping) {
        let Ping {
            has_room,
            sent_at,
            knowledge,
            error_broadcasts,
            wants_heartbeats,
            wants_statuses,
            wants_ping,
        } = ping;
        // A ping shows only that its link works one way.
        if context.detector.is_suspect(from, context.clock) && self.unanswered_ticks >= SEARCH_AFTER_TICKS {
            self.last_contact = Some(from);
        }
        if wants_ping {
            self.ask_for_heartbeats(context, from);
        }
        let mut taken = self.take_offers(context, from, error_broadcasts);
        let parts = if wants_heartbeats {
            self.table(context, from, &wants_statuses, has_room)
        } else {
            vec![Part::default()]
        };
        let Context { job, clock, detector, outbox, .. } = context;
        if knowledge.is_finished {
            self.peers.entry(from).or_default().knowledge.is_finished = true;
        }
        let mut failure_log =
            (knowledge.failure_log_digest != detector.digest()).then(|| detector.failure_log().clone());
        for Part { first_node, heartbeats, statuses } in parts {
            let is_ahead_of_failure_log =
                failure_log.is_none() && knowledge.failure_log_digest != detector.digest();
            let (counter, taken) = (detector.counter(job.node), std::mem::take(&mut taken));
            let pong = Pong {
                asked_at: sent_at,
                knowledge,
                taken,
                is_waking: detector.is_waking(*clock),
                is_ahead_of_failure_log,
                counter,
                first_node,
                heartbeats,
                statuses,
            };
            outbox.send(from, failure_log.take(), Body::Pong(pong));
        }
    }

    /// The heartbeats of all nodes, and then as many statuses as there is room for.
    fn table(&mut self, context: &Context, asker: Node, wanted: &RangeSet, has_room: bool) -> Vec<Part> {
        let Context { job, clock, detector, .. } = context;
        let (mut parts, mut first_node) = (Vec::new(), 0);
        while first_node < job.nodes() {
            let heartbeats =
                fill(&mut (first_node..job.nodes()).map(|it| detector.heartbeat(job, it, *clock)));
            let count = heartbeats.len();
            parts.push(Part { first_node, heartbeats, statuses: Vec::new() });
            first_node += count;
        }
        let most_parts = parts.len() + if has_room { PROMPT_STATUS_PACKETS } else { STATUS_PACKETS };
        let mut bytes = parts.last().map_or(0, |last| size_of_encoded(&last.heartbeats));
        // Steps of the golden ratio leave no status out for long, and make neighbours pass on different ones.
        self.answers = self.answers.wrapping_add(1);
        let fraction = self.answers.wrapping_add(job.node as u32).wrapping_mul(0x9e37_79b9);
        let start = ((u64::from(fraction) * job.nodes() as u64) >> 32) as usize;
        let all = (start..job.nodes()).chain(0..start).filter(|&node| node != job.node && node != asker);
        let mut asked: Vec<_> = wanted.below(job.nodes()).filter(|&node| node != job.node).collect();
        // The asker may well have a status that is out of date here too.
        asked.sort_by_key(|&node| (detector.lacks_status(node), node < start));
        let needed = [job.node].into_iter().chain(asked).filter_map(|node| detector.listing(node));
        let offered = all.filter_map(|node| detector.listing(node).filter(|_| !wanted.contains(node)));
        for (listing, is_needed) in needed.map(|it| (it, true)).chain(offered.map(|it| (it, false))) {
            let size = size_of_encoded(&listing);
            if bytes + size > PACKET_BYTES {
                if !is_needed || parts.len() == most_parts {
                    break;
                }
                parts.push(Part::default());
                bytes = 0;
            }
            bytes += size;
            parts.last_mut().expect("a job has a node").statuses.push(listing);
        }
        parts
    }

    pub fn hear(&mut self, context: &mut Context, from: Node, pong: Pong) {
        let begins_table = pong.first_node == 0 && !pong.heartbeats.is_empty();
        if begins_table && !context.detector.neighbours().contains(&from) {
            self.error_broadcasts.include(context, from);
        }
        let Context { job, clock, detector, .. } = context;
        detector.answered_ping_at = detector.answered_ping_at.max(pong.asked_at.min(*clock));
        detector.isolation.note_answer(pong.asked_at.min(*clock), *clock);
        // Only the packet with the failure log can say that this node is still a member.
        if !pong.is_waking && !pong.is_ahead_of_failure_log {
            detector.reassure(pong.asked_at);
        }
        for (node, heartbeat) in (pong.first_node..job.nodes()).zip(pong.heartbeats) {
            if node != job.node {
                let heartbeat = if pong.is_ahead_of_failure_log {
                    detector.still_at_work(node, heartbeat)
                } else {
                    heartbeat
                };
                detector.hear(node, heartbeat, pong.counter, (pong.asked_at, *clock));
            }
        }
        for listing in pong.statuses {
            detector.hear_status(job, listing);
        }
        let peer = self.peers.entry(from).or_default();
        (peer.is_overdue, peer.unanswered, self.last_contact) = (false, 0, Some(from));
        self.unanswered_ticks = 0;
        let known = peer.knowledge;
        // An answer that has been overtaken must not undo a later one.
        let is_current = pong.knowledge.failure_log_digest == detector.digest();
        let knowledge = Knowledge {
            failure_log_digest: if is_current {
                pong.knowledge.failure_log_digest
            } else {
                known.failure_log_digest
            },
            is_finished: known.is_finished || pong.knowledge.is_finished,
        };
        // A node that answers without taking the news is not hurried.
        if self.error_broadcasts.note_holder(from, &pong.taken) || knowledge != known || !is_current {
            (peer.tries, peer.retry_at) = (0, Duration::ZERO);
        }
        peer.knowledge = knowledge;
    }
}
