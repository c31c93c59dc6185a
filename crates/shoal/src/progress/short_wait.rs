//! How a caller waits on the engine's short path, and when it gives that up.
//!
//! The short path runs no timers and answers no summons. So a caller leaves it if it has waited long, or if another
//! thread wants anything. It does the housekeeping on a slow beat, which is enough for a process with nothing pending.

use std::ops::ControlFlow::{self, Break, Continue};
use std::thread;

use rustix::time::{ClockId, clock_gettime};
use shoal_engine::{Awaited, CommId, Invocation, Request, Signature, Sources};

use super::EngineGuard;
use super::backoff::Backoff;
use super::fabric::RealFabric;
use super::limits::{
    BLIND_LOOKS, CROWDED_SHORT_WAIT_TIME, SHORT_SLEEP_TIME, SHORT_WAIT_SLEEPS, SHORT_WAIT_TIME, SLOW_BEAT_NS,
};
use super::state::State;
use crate::diagnose::recorder::Ticket;

/// One call's waiting.
struct ShortWait<'a> {
    backoff: &'a mut Backoff,
    ticket: &'a mut Ticket,
    /// By which the members of a poll group know that they are in the same call.
    name: u32,
    looks: u32,
    sleeps: u32,
}

impl ShortWait<'_> {
    #[inline(always)]
    fn rest(&mut self, fabric: &mut RealFabric, awaited: Awaited) -> ControlFlow<(), Option<Sources>> {
        fabric.recorder().wait(self.ticket);
        let mut longest = SHORT_WAIT_TIME;
        if let Some(lookout) = fabric.lookout(self.name) {
            longest = CROWDED_SHORT_WAIT_TIME;
            if self.sleeps == SHORT_WAIT_SLEEPS {
                return Break(());
            } else if awaited == Awaited::Result && lookout.sleep_or_watch(SHORT_SLEEP_TIME) {
                self.sleeps += 1;
                return Continue(None);
            } else if awaited != Awaited::Result && self.looks == 0 {
                lookout.relieve();
            }
        }
        if self.backoff.rest(Sources::Node, true) {
            thread::yield_now();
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
    /// See [`Engine::blocking_collective`](shoal_engine::Engine::blocking_collective).
    #[inline(always)]
    pub(crate) fn run_collective(
        &mut self,
        comm: CommId,
        signature: Signature,
        invocation: Invocation<RealFabric>,
        ticket: &mut Ticket,
    ) -> Option<Request> {
        let (State { engine, backoff, slow_beat, .. }, lock) = (&mut *self.state, &self.runtime.lock);
        let beat = slow_beat_now();
        let is_round_due = std::mem::replace(slow_beat, beat) != beat;
        let name = comm.to_bits().wrapping_mul(1 << 12 | 1).wrapping_add(signature.number()) as u32;
        backoff.renew();
        let mut wait = ShortWait { backoff, ticket, name, looks: 0, sleeps: 0 };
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
        if let Some(lookout) = engine.fabric().lookout(name) {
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
