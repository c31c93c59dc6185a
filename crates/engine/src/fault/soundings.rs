//! Testing with data of full size the links that stalled waits need.
//!
//! The agent's probes are bare SYNs, which pass a link that drops or damages only large packets. So a process also
//! *sounds* its peers: it sends a padded frame, and the peer's engine sends one back. The channels judge both as they do
//! any frame. Nothing here keeps a clock on the peer, so an echo that is merely late is no fault.
//!
//! A process may have a thousand peers, or a link may have room for few soundings. So each sounding takes a *credit*. A
//! process earns those slowly, and gets one back with each prompt echo. It thus speeds up only while no queue builds up,
//! and it earns them more slowly still while the agent's pings meet a queue.
//! A sounding that is stuck looks like one in a queue. The agent's pings tell the two apart, and only the first frees its credit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_plan::Lane;

use crate::limits::{
    BEAT, DISTANT_ECHO, LONGEST_SOUNDING_PERIOD, PROMPT_ECHO, SOUNDING_BYTES, SOUNDING_GAP, SOUNDING_GAPS,
    SOUNDING_HANDOVER, SOUNDING_PERIOD, SOUNDING_PERIOD_PER_LINK, SOUNDING_WINDOW, SOUNDINGS_PER_BEAT,
};
use crate::wire::{FaultFrame, Frame, Header};
use crate::worker::Worker;
use crate::{At, CommId, Fabric, Lifetime, Process};

#[derive(Default)]
pub(crate) struct Soundings {
    peers: BTreeMap<Process, Peer>,
    /// The peers that this process's own waits needed at the last beat.
    needed: BTreeSet<Process>,
    /// The peers that may be sounded before the next beat, the most overdue last.
    queue: Vec<Process>,
    credits: usize,
    is_active: bool,
    /// The time between two soundings of a peer.
    period: Duration,
    /// An echo has been slow, so until then one that is missing may be too, whatever the pings say.
    wary_until: Duration,
    /// The last beat, if this process had any link to test then.
    beat_at: Option<Duration>,
    /// When this process, at its slow pace, could have sent as many soundings as it has received.
    free_at: Duration,
}

#[derive(Default)]
struct Peer {
    due: Duration,
    /// When the peer was sounded, if it has yet to echo. It is not sounded again until then.
    sounded_at: Option<Duration>,
    /// That sounding has yet to give its credit back.
    holds_credit: bool,
    /// The peer needs the link, and this process has taken over the soundings.
    is_adopted: bool,
    /// The peer has taken over the soundings from this process.
    has_taken_over: bool,
}

impl Soundings {
    /// Whether this process sounds or is sounded. Its frames must then be read at once, or no echo would be
    /// prompt.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Sounds those of `needed` that have been due the longest, and the first among equals. Returns how many links it has to test.
    pub fn beat<F: Fabric>(&mut self, worker: &mut Worker<F>, mut needed: Vec<Process>) -> usize {
        let now = worker.clock;
        self.needed.clear();
        needed.retain(|&process| self.needed.insert(process));
        self.peers.retain(|process, peer| {
            peer.is_adopted &= !worker.is_finalizing;
            let matters = peer.is_adopted || peer.sounded_at.is_some() || now < peer.due;
            (matters || self.needed.contains(process)) && !worker.failed.contains_key(process)
        });
        let adopted =
            self.peers.iter().filter(|(process, peer)| peer.is_adopted && !self.needed.contains(process));
        needed.extend(adopted.map(|(&process, _)| process));
        let links = needed.len();
        self.period = (SOUNDING_PERIOD_PER_LINK * (links * place(worker)) as u32)
            .clamp(SOUNDING_PERIOD, LONGEST_SOUNDING_PERIOD);
        needed.retain(|&it| !is_swamped(worker, it));
        // No credits are kept for swamped links, or they would all be sounded at once.
        let open_links = needed.len();
        let most_credits = open_links.min(SOUNDING_WINDOW);
        let may_sound = |it: &Process| self.peers.get(it).is_none_or(|peer| peer.sounded_at.is_none());
        needed.retain(may_sound);
        self.is_active = !needed.is_empty() || self.peers.values().any(|peer| now < peer.due);
        let since = std::mem::replace(&mut self.beat_at, (links > 0).then_some(now))
            .map_or(BEAT, |at| now.saturating_sub(at));
        self.credits = self.credits.min(if open_links == 0 { 0 } else { SOUNDING_WINDOW });
        let due = |it: &Process| self.peers.get(it).map_or(Duration::ZERO, |peer| peer.due);
        needed.retain(|it| due(it) <= now);
        needed.sort_by_key(due);
        needed.truncate(SOUNDINGS_PER_BEAT);
        needed.reverse();
        self.queue = needed;
        let has_room = worker.view.link_has_room && now >= self.wary_until;
        if self.credits < most_credits && (has_had_turn(worker, since) || has_room) {
            self.credits += 1;
        }
        if has_room {
            // Many links may have failed at once, so each that is stuck lets two more be tried.
            self.credits += 2 * self.write_off_stuck(now);
        }
        self.spend_credits(worker);
        links
    }

    /// Returns how many soundings have newly gone without an echo for a beat.
    fn write_off_stuck(&mut self, now: Duration) -> usize {
        let stuck = self.peers.values_mut().filter(|peer| peer.sounded_at.is_some_and(|at| now >= at + BEAT));
        stuck.map(|peer| usize::from(std::mem::take(&mut peer.holds_credit))).sum()
    }

    fn spend_credits<F: Fabric>(&mut self, worker: &mut Worker<F>) {
        while self.credits > 0
            && let Some(process) = self.queue.pop()
        {
            if !worker.failed.contains_key(&process) {
                self.credits -= 1;
                let peer = self.peers.entry(process).or_default();
                (peer.due, peer.sounded_at) = (worker.clock + self.period, Some(worker.clock));
                peer.holds_credit = true;
                send(worker, process, FaultFrame::Sounding);
            }
        }
    }

    #[cold]
    pub fn hear<F: Fabric>(&mut self, worker: &mut Worker<F>, from: Process, frame: FaultFrame) {
        worker.read_clock();
        if worker.failed.contains_key(&from) {
            return;
        }
        let (now, is_needed) = (worker.clock, self.needed.contains(&from));
        let period = self.period.max(SOUNDING_PERIOD);
        let peer = self.peers.entry(from).or_default();
        match frame {
            FaultFrame::Sounding => {
                // Two soundings that have crossed would do so for ever, unless one end gives way.
                let has_crossed = peer.sounded_at.is_some();
                // A crowd cannot tell how fast one process may be sounded, so that one takes over from all but a few.
                if self.free_at < now + SOUNDING_PERIOD {
                    self.free_at = self.free_at.max(now) + gap(worker);
                } else {
                    peer.is_adopted = true;
                }
                peer.has_taken_over &= is_needed && !peer.is_adopted;
                let leads = if has_crossed { worker.config.me < from } else { peer.is_adopted };
                // A sounding tests both ways, so one end is enough.
                peer.due = now
                    + match () {
                        () if peer.has_taken_over => SOUNDING_HANDOVER,
                        () if leads => period,
                        () => period + 2 * SOUNDING_GAP,
                    };
                self.queue.retain(|&process| process != from);
                send(worker, from, FaultFrame::Echo { is_needed, takes_over: peer.is_adopted });
            }
            FaultFrame::Echo { is_needed, takes_over } => {
                peer.is_adopted &= is_needed;
                peer.has_taken_over = takes_over && !peer.is_adopted;
                if peer.has_taken_over {
                    peer.due = now + SOUNDING_HANDOVER;
                }
                let Some(delay) = peer.sounded_at.take().map(|at| now.saturating_sub(at)) else { return };
                // Where the pings meet no queue, a slower echo has only had a long way, or has lost a packet.
                if delay < if worker.view.link_has_room { DISTANT_ECHO } else { PROMPT_ECHO } {
                    self.credits = SOUNDING_WINDOW.min(self.credits + 1);
                    self.spend_credits(worker);
                } else {
                    self.wary_until = now + LONGEST_SOUNDING_PERIOD;
                }
            }
            _ => {}
        }
    }
}

/// Whether the link of either node is swamped. Then `peer` is not sounded, and a sounding that is stuck proves nothing.
pub(super) fn is_swamped<F: Fabric>(worker: &Worker<F>, peer: Process) -> bool {
    [worker.config.me, peer].into_iter().any(|end| worker.view.swamped_nodes.contains(worker.node_of(end)))
}

/// This process's place on its node, from 1. A node's first ranks lead most calls, and have most peers.
fn place<F: Fabric>(worker: &Worker<F>) -> usize {
    worker.everybody.layout().local_of(worker.config.me) + 1
}

/// The time in which this process earns a credit.
fn gap<F: Fabric>(worker: &Worker<F>) -> Duration {
    let halvings = worker.view.link_strain;
    SOUNDING_GAP * (place(worker).min(SOUNDING_GAPS << halvings) << halvings) as u32
}

/// Whether this process has earned a credit in the last `time`. A node's processes take turns, or their
/// soundings would leave in bursts.
fn has_had_turn<F: Fabric>(worker: &Worker<F>, time: Duration) -> bool {
    // Steps of the golden ratio spread any number of them evenly.
    let offset = gap(worker).mul_f64((place(worker) as f64 * 0.618).fract());
    (worker.clock + offset).as_nanos() % gap(worker).as_nanos() < time.as_nanos()
}

fn send<F: Fabric>(worker: &mut Worker<F>, to: Process, frame: FaultFrame) {
    let bytes =
        worker.fabric.mtu().filter(|mtu| SOUNDING_BYTES.contains(mtu)).unwrap_or(*SOUNDING_BYTES.start());
    // Every value of a byte occurs, so that damage to any shows.
    let padding: Vec<_> = (0..bytes).map(|index| index as u8).collect();
    let memory = worker.fabric.allocate(bytes);
    worker.fabric.write(At(&memory, 0), &padding);
    let header = Header::new(CommId::SOUNDINGS, Frame::Fault(frame), bytes, 0);
    worker.send_frame(to, Lane::Small, header, At(&memory, 0), Lifetime::Call);
}
