//! Testing with data of full size the links that stalled waits need.
//!
//! The agent's probes are bare SYNs, which pass a link that drops or damages only large packets. So a process also
//! *sounds* its peers: it sends a padded frame, and the peer's engine sends one back. The channels judge both as they do
//! any frame. Nothing here keeps a clock on the peer, so an echo that is merely late is no fault.
//!
//! A process may have a thousand peers, or a link may have room for few soundings. So each sounding takes a *credit*. A
//! process earns those slowly, and gets one back with each prompt echo. It thus speeds up only while no queue builds up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_plan::Lane;

use crate::host::Host;
use crate::limits::{
    PROMPT_ECHO, SOUNDING_BYTES, SOUNDING_GAP, SOUNDING_GAPS, SOUNDING_HANDOVER, SOUNDING_PERIOD,
    SOUNDING_WINDOW, SOUNDINGS_PER_BEAT,
};
use crate::wire::{Frame, Header};
use crate::{At, Fabric, GroupId, Lifetime, Process};

#[derive(Default)]
pub(crate) struct Soundings {
    peers: BTreeMap<Process, Peer>,
    /// Those that this process's own waits needed at the last beat.
    needed: BTreeSet<Process>,
    /// Those that may be sounded before the next beat, the most overdue last.
    queue: Vec<Process>,
    credits: usize,
    is_active: bool,
    /// When it next earns a credit.
    next_at: Duration,
    /// By when it could have made as many soundings, at its slow pace, as others have made of it.
    free_at: Duration,
}

#[derive(Default)]
struct Peer {
    due: Duration,
    /// When it was sounded, if it has yet to echo. It is not sounded again until then.
    sounded_at: Option<Duration>,
    /// It needs the link, and this process has taken over the soundings.
    is_adopted: bool,
    /// The reverse.
    has_taken_over: bool,
}

impl Soundings {
    /// Whether it sounds or is sounded. Its frames must then be read at once, or no echo would be prompt.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Sounds those of `needed` that have been due the longest, and the first among equals.
    pub fn beat<F: Fabric>(&mut self, host: &mut Host<F>, mut needed: Vec<Process>) {
        let now = host.clock;
        self.needed.clear();
        needed.retain(|&process| self.needed.insert(process));
        self.peers.retain(|process, peer| {
            peer.is_adopted &= !host.is_finalizing;
            let matters = peer.is_adopted || peer.sounded_at.is_some() || now < peer.due;
            (matters || self.needed.contains(process)) && !host.failed.contains_key(process)
        });
        let adopted =
            self.peers.iter().filter(|(process, peer)| peer.is_adopted && !self.needed.contains(process));
        needed.extend(adopted.map(|(&process, _)| process));
        let most_credits = needed.len().min(SOUNDING_WINDOW);
        let may_sound = |it: &Process| self.peers.get(it).is_none_or(|peer| peer.sounded_at.is_none());
        needed.retain(may_sound);
        self.is_active = !needed.is_empty() || self.peers.values().any(|peer| now < peer.due);
        if most_credits == 0 {
            // The first waits for its turn too, or all of a node's ranks would begin at once.
            (self.credits, self.next_at) = (0, self.next_at.max(now + gap(host) - SOUNDING_GAP));
        }
        needed.retain(|it| self.peers.get(it).is_none_or(|peer| peer.due <= now));
        needed.sort_by_key(|it| self.peers.get(it).map_or(Duration::ZERO, |peer| peer.due));
        needed.truncate(SOUNDINGS_PER_BEAT.div_ceil(place(host)));
        needed.reverse();
        self.queue = needed;
        if self.credits < most_credits && now >= self.next_at {
            (self.credits, self.next_at) = (self.credits + 1, now + gap(host));
        }
        self.spend_credits(host);
    }

    fn spend_credits<F: Fabric>(&mut self, host: &mut Host<F>) {
        while self.credits > 0
            && let Some(process) = self.queue.pop()
        {
            if !host.failed.contains_key(&process) {
                self.credits -= 1;
                let peer = self.peers.entry(process).or_default();
                (peer.due, peer.sounded_at) = (host.clock + SOUNDING_PERIOD, Some(host.clock));
                send(host, process, Frame::Sounding);
            }
        }
    }

    #[cold]
    pub fn hear<F: Fabric>(&mut self, host: &mut Host<F>, from: Process, frame: Frame) {
        host.read_clock();
        if host.failed.contains_key(&from) {
            return;
        }
        let (now, is_needed) = (host.clock, self.needed.contains(&from));
        let peer = self.peers.entry(from).or_default();
        match frame {
            Frame::Sounding => {
                // A crowd cannot tell how fast one process may be sounded, so that one takes over from all but a few.
                if self.free_at < now + SOUNDING_PERIOD {
                    self.free_at = self.free_at.max(now) + gap(host);
                } else {
                    peer.is_adopted = true;
                }
                peer.has_taken_over &= is_needed && !peer.is_adopted;
                // That tests both ways, so one end is enough.
                peer.due = now
                    + match () {
                        () if peer.has_taken_over => SOUNDING_HANDOVER,
                        () if peer.is_adopted => SOUNDING_PERIOD,
                        () => SOUNDING_PERIOD + 2 * SOUNDING_GAP,
                    };
                self.queue.retain(|&process| process != from);
                send(host, from, Frame::Echo { is_needed, takes_over: peer.is_adopted });
            }
            Frame::Echo { is_needed, takes_over } => {
                peer.is_adopted &= is_needed;
                peer.has_taken_over = takes_over && !peer.is_adopted;
                if peer.has_taken_over {
                    peer.due = now + SOUNDING_HANDOVER;
                }
                if peer.sounded_at.take().is_some_and(|at| now < at + PROMPT_ECHO) {
                    self.credits = SOUNDING_WINDOW.min(self.credits + 1);
                    self.spend_credits(host);
                }
            }
            _ => {}
        }
    }
}

/// Its place on its node, from 1. A node's first ranks lead most calls, and have most peers.
fn place<F: Fabric>(host: &Host<F>) -> usize {
    host.everybody.layout().local_of(host.job.me) + 1
}

/// The time in which this process earns a credit.
fn gap<F: Fabric>(host: &Host<F>) -> Duration {
    SOUNDING_GAP * place(host).min(SOUNDING_GAPS) as u32
}

fn send<F: Fabric>(host: &mut Host<F>, to: Process, frame: Frame) {
    let bytes =
        host.fabric.mtu().filter(|mtu| SOUNDING_BYTES.contains(mtu)).unwrap_or(*SOUNDING_BYTES.start());
    // Every value of a byte occurs, so that damage to any shows.
    let padding: Vec<_> = (0..bytes).map(|index| index as u8).collect();
    let memory = host.fabric.allocate(bytes);
    host.fabric.write(At(&memory, 0), &padding);
    let header = Header::new(GroupId::SOUNDINGS, frame, bytes, 0);
    host.send_frame(to, Lane::Small, header, At(&memory, 0), Lifetime::Call);
}
