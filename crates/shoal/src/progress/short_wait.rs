//! How a caller waits on the engine's short path, and when it gives that up.
//!
//! The short path runs no timers and answers no summons. So a caller leaves it if it has waited long, or if another
//! thread wants anything. It does the housekeeping on a slow beat, which is enough for a process with nothing pending.

use std::ops::ControlFlow::{self, Break, Continue};

use rustix::thread::sched_getcpu;
use rustix::time::{ClockId, clock_gettime};
use shoal_engine::{Awaited, Invocation, Request};
use shoal_wire::{CommId, Signature, Sources};

use super::EngineGuard;
use super::backoff::Backoff;
use super::fabric::RealFabric;
use super::home::move_to_shared_core;
use super::limits::{
    BLIND_LOOKS, CROWDED_SHORT_WAIT_TIME, DOUBTFUL_CALLS, REJOIN_CALLS, SHORT_SLEEP_TIME, SHORT_WAIT_SLEEPS,
    SHORT_WAIT_TIME, SLOW_BEAT_NS,
};
use super::state::State;
use crate::diagnose::recorder::Ticket;
use crate::shm::Rest;

/// What a process remembers from one call on the short path to the next.
#[derive(Default)]
pub struct ShortCalls {
    /// The beat at which it last saw to the housekeeping, and its calls since.
    beat: i64,
    calls_in_beat: u32,
    /// Where it last met the ranks that share its lookout.
    shared_core: Option<usize>,
    /// For so many more calls it does not count on the others to arrive soon.
    doubtful_calls: u32,
}

impl ShortCalls {
    /// Returns whether the housekeeping is due.
    #[inline(always)]
    fn count_call(&mut self) -> bool {
        let beat = slow_beat_now();
        self.calls_in_beat =
            if std::mem::replace(&mut self.beat, beat) == beat { self.calls_in_beat + 1 } else { 1 };
        self.doubtful_calls = self.doubtful_calls.saturating_sub(1);
        self.calls_in_beat == 1
    }

    /// The kernel scatters the ranks that share a lookout, and each wake-up then interrupts another core. Those that
    /// compute at length are left where it puts them.
    #[inline(always)]
    fn rejoin_group(&mut self, fabric: &RealFabric) {
        if self.calls_in_beat.is_multiple_of(REJOIN_CALLS) && self.shared_core != Some(sched_getcpu()) {
            self.shared_core = fabric.shared_core().and_then(move_to_shared_core);
        }
    }
}

/// One call's waiting.
struct ShortWait<'a> {
    backoff: &'a mut Backoff,
    ticket: &'a mut Ticket,
    /// By which the members of a poll group know that they are in the same call.
    name: u32,
    /// Whether all processes of the node take part.
    fills_node: bool,
    /// Whether other nodes do.
    spans_nodes: bool,
    doubtful_calls: &'a mut u32,
    looks: u32,
    sleeps: u32,
}

impl ShortWait<'_> {
    #[inline(always)]
    fn rest(&mut self, fabric: &mut RealFabric, awaited: Awaited) -> ControlFlow<(), Option<Sources>> {
        fabric.recorder().wait(self.ticket);
        let mut longest = SHORT_WAIT_TIME;
        if let Some(lookout) = fabric.lookout(self.name, self.fills_node) {
            longest = CROWDED_SHORT_WAIT_TIME;
            if self.sleeps == SHORT_WAIT_SLEEPS {
                return Break(());
            } else if awaited == Awaited::Result {
                match lookout.rest(self.fills_node && *self.doubtful_calls == 0, SHORT_SLEEP_TIME) {
                    Rest::Polling => {}
                    Rest::Woken => {
                        self.sleeps += 1;
                        self.backoff.resume();
                        return Continue(None);
                    }
                    Rest::TimedOut => {
                        *self.doubtful_calls = DOUBTFUL_CALLS;
                        return Break(());
                    }
                }
            } else if self.looks == 0 {
                lookout.relieve();
            }
        } else if self.backoff.is_drowsy() {
            return Break(());
        }
        let awaits_hop = self.spans_nodes && awaited != Awaited::Counters;
        if awaits_hop && self.backoff.invites_helpers() || self.backoff.rest(Sources::Node, true) {
            self.backoff.yield_core();
        }
        self.looks += 1;
        match awaited {
            _ if self.backoff.has_waited(longest) => Break(()),
            Awaited::Frames => Continue(Some(Sources::Network)),
            _ => Continue((self.looks > BLIND_LOOKS).then_some(Sources::Node)),
        }
    }
}

impl EngineGuard<'_> {
    /// See [`Engine::blocking_collective`](shoal_engine::Engine::blocking_collective). The communicator has `size`
    /// members, `locals` of them on this node.
    #[inline(always)]
    pub(crate) fn run_collective(
        &mut self,
        comm: CommId,
        [locals, size]: [usize; 2],
        signature: Signature,
        invocation: Invocation<RealFabric>,
        ticket: &mut Ticket,
    ) -> Option<Request> {
        let (State { engine, backoff, short_calls, .. }, lock) = (&mut *self.state, &self.runtime.lock);
        let is_round_due = short_calls.count_call();
        let name = comm.to_bits().wrapping_mul(1 << 12 | 1).wrapping_add(signature.number()) as u32;
        let fabric = &*engine.fabric();
        let fills_node = locals == fabric.node_processes();
        if let Some(lookout) = fabric.lookout(name, fills_node) {
            short_calls.rejoin_group(fabric);
            lookout.arrive();
        }
        backoff.renew();
        let doubtful_calls = &mut short_calls.doubtful_calls;
        let mut wait = ShortWait {
            backoff,
            ticket,
            name,
            fills_node,
            spans_nodes: locals < size,
            doubtful_calls,
            looks: 0,
            sleeps: 0,
        };
        let request = engine.blocking_collective(
            comm,
            signature,
            invocation,
            #[inline(always)]
            |fabric, awaited| match is_round_due && awaited != Awaited::Counters
                || lock.is_wanted()
                || lock.is_summoned()
            {
                true => Break(()),
                false => wait.rest(fabric, awaited),
            },
        );
        if let Some(lookout) = engine.fabric().lookout(name, fills_node) {
            lookout.leave();
        }
        if is_round_due {
            self.state.slow_round();
        }
        request
    }
}

/// By the wall clock, so that all processes of a job pause in the same step.
#[inline(always)]
fn slow_beat_now() -> i64 {
    let now = clock_gettime(ClockId::RealtimeCoarse);
    now.tv_sec.wrapping_mul(1_000_000_000).wrapping_add(now.tv_nsec) / SLOW_BEAT_NS
}
