//! Finding one of the few nodes that reach both ends of a link, as when two racks have lost each other.
//!
//! A search has time for about 25 nodes. If those fail, and some could not even be reached, the node *sweeps*: its processes
//! share out all other nodes, and try each within [`SWEEP_TIME`]. A sweep moves no channel. It only names a relay, which every
//! search of the node then tries next, and so do those at the far end.
//!
//! Nothing is swept while queues may explain the stall, or while the agent hears nothing of much of the job.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_wire::Process;
use zerocopy::{FromBytes, Immutable, IntoBytes, transmute};

use super::{Attempt, Purpose};
use crate::channel::limits::{
    FLOW_MEMORY, LINK_TIMEOUT, QUEUE_DELAY, SEARCHED_NODES, STANDBY_DELAY, SWEEP_AFTER, SWEEP_TIME, TICK,
};
use crate::channel::path::scattered;
use crate::channel::reach::since;
use crate::channel::{Channels, Path, Route};
use crate::directory::Directory;
use crate::link::{Clock, Ending, Link};

/// What a node's processes and its agent share about its sweeps.
pub(in crate::channel) struct SharedSweep<'a>(&'a AtomicU64);

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct State {
    /// When the next trial may begin. It wraps.
    due_ms: u32,
    /// How many trials have begun. It wraps.
    trials: u16,
    /// The relay that was last found. Nodes are counted from one, and zero is none.
    relay: u16,
}

impl<'a> SharedSweep<'a> {
    /// `None` in a job so small that a search tries every node.
    pub fn of(directory: &'a Directory, node: usize) -> Option<Self> {
        if directory.nodes().len() > SEARCHED_NODES { directory.sweep_word(node).map(Self) } else { None }
    }

    pub fn put_off(&self, now: Duration) {
        self.update(|old| Some(State { due_ms: (now + TICK).as_millis() as u32, relay: 0, ..old }));
    }

    /// The number of the next trial, if one is due. A sweep begins with a tick's worth, and catches up after a late tick.
    fn claim(&self, now: Duration, gap: Duration) -> Option<usize> {
        let [now_ms, gap_ms, tick_ms] = [now, gap, TICK].map(|time| time.as_millis() as u32);
        let old = self.update(|old| {
            let due_ms =
                if since(old.due_ms, now) < FLOW_MEMORY { old.due_ms } else { now_ms.wrapping_sub(tick_ms) };
            let new =
                State { due_ms: due_ms.wrapping_add(gap_ms), trials: old.trials.wrapping_add(1), ..old };
            (now_ms.wrapping_sub(due_ms).cast_signed() >= 0).then_some(new)
        });
        Some(old?.trials.into())
    }

    fn relay(&self) -> Option<u16> {
        let state: State = transmute!(self.0.load(Relaxed));
        state.relay.checked_sub(1)
    }

    fn update(&self, change: impl Fn(State) -> Option<State>) -> Option<State> {
        let old =
            self.0.fetch_update(Relaxed, Relaxed, |word| change(transmute!(word)).map(|it| transmute!(it)));
        old.ok().map(|word| transmute!(word))
    }
}

impl<L: Link, C: Clock> Channels<L, C> {
    fn shared_sweep(&self) -> Option<SharedSweep<'_>> {
        SharedSweep::of(&self.cx.directory, self.cx.directory.node_of(self.cx.me))
    }

    /// Whether some trial has lately failed to reach even its relay.
    fn are_relays_scarce(&self) -> bool {
        self.detours.missed_relay_at.is_some_and(|at| self.cx.running < at + FLOW_MEMORY)
    }

    /// Tells the node's searches that a trial by way of `path` has passed, whichever end began it.
    pub(in crate::channel) fn note_relay(&self, path: Path) {
        if let (Path::Relay { node, .. }, Some(sweep)) = (path, self.shared_sweep()) {
            sweep.update(|old| Some(State { relay: node.wrapping_add(1), ..old }));
        }
    }

    /// The relay that this node has last found. Searches try it late, so that no node relays for all where many could.
    pub(super) fn found_relay(&mut self, peer: Process) -> Option<(u16, Path)> {
        let directory = &self.cx.directory;
        let is_apart = |&node: &u16| !directory.share_links(node.into(), directory.node_of(peer));
        let node = self.shared_sweep()?.relay().filter(is_apart)?;
        let rails = [(); 2].map(|()| self.roll(self.cx.directory.rails()) as u8);
        Some((node, Path::Relay { node, rails }))
    }

    /// That relay, if it is the next that a channel's search should try. The first try is beyond the tick's allowance, like one of advice.
    pub(super) fn try_found_relay(&mut self, route: Route) -> Option<Path> {
        let (relay, path) = self.found_relay(route.peer)?;
        // A second trial would only add to the work of a relay that is slow.
        let mut own = self.detours.attempts.values().filter(|it| it.purpose.route() == Some(route));
        if own.any(|it| it.trial.is_open() && matches!(it.path, Path::Relay { node, .. } if node == relay)) {
            return None;
        }
        let watchdog = &mut self.channels.get_mut(&route).filter(|it| !it.is_crowded(&self.cx))?.watchdog;
        let is_retry = watchdog.tried_relay.is_some_and(|(tried, _)| tried == relay);
        // The search needs turns of its own, however often the relay changes.
        let pause = if is_retry { STANDBY_DELAY } else { 2 * TICK };
        if !(SWEEP_AFTER..LINK_TIMEOUT).contains(&(watchdog.stall + watchdog.held_back))
            || watchdog.tried_relay.is_some_and(|(_, at)| self.cx.running < at + pause)
            || is_retry && self.detours.should_skip
        {
            return None;
        }
        (watchdog.tried_relay, watchdog.searched_at) = (Some((relay, self.cx.running)), self.cx.running);
        self.detours.searches -= usize::from(is_retry);
        Some(path)
    }

    /// Begins this tick's trials, for the peer that this process has longest failed to reach.
    pub(super) fn sweep(&mut self) {
        if !self.are_relays_scarce()
            || self.detours.round_trip >= QUEUE_DELAY
            || self.shared_sweep().is_none()
        {
            return;
        }
        let stall = self.longest_stall().filter(|&(_, stall)| stall >= SWEEP_AFTER);
        let Some(peer) = stall.map(|(link, _)| link.peer).filter(|&it| self.cx.reach().silence(it).is_none())
        else {
            return;
        };
        let (directory, living) = (self.cx.directory.clone(), self.living_nodes());
        let ends = [self.cx.me, peer].map(|end| directory.node_of(end));
        let order: Vec<_> = scattered(ends[0], living.len()).collect();
        let gap = (SWEEP_TIME / living.len() as u32).max(Duration::from_millis(1));
        while self.make_room_for_sweep()
            && let Some(number) = self.shared_sweep().and_then(|it| it.claim(self.cx.clock.now(), gap))
        {
            let node = order[number % order.len()];
            let rails = [(); 2].map(|()| self.roll(directory.rails()) as u8);
            if living[node]
                && ends.iter().all(|&end| !directory.share_links(node, end))
                && !self.attempt_path(peer, Purpose::Sweep(peer), Path::Relay { node: node as u16, rails })
            {
                return;
            }
        }
    }

    /// Half of the places stay with searches and tests, on which a timely error depends.
    fn make_room_for_sweep(&mut self) -> bool {
        let attempts = &self.detours.attempts;
        let has_its_half = attempts.values().filter(|it| it.is_sweep()).count() >= self.caps.trials() / 2;
        if !has_its_half && self.has_room_for_attempt() {
            return true;
        }
        let may_go = |it: &Attempt<_>| match self.cx.running - it.started_at {
            age if it.is_sweep() => age >= TICK,
            age => !has_its_half && age >= STANDBY_DELAY,
        };
        let oldest = attempts.iter().find(|(_, it)| may_go(it)).map(|(&number, _)| number);
        let Some(oldest) = oldest.and_then(|number| self.detours.attempts.remove(&number)) else {
            return false;
        };
        self.cx.link.close(oldest.stream, Ending::Abort);
        self.has_room_for_attempt()
    }
}
