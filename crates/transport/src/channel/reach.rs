//! Whether this node can exchange packets of full size with any other.
//!
//! Heartbeats are short datagrams, so they pass a node whose TCP is blocked, or whose port drops large packets. No detour
//! helps such a node. So while a wait is stalled, the node *checks* itself, by a [trial](super::trial) with a node of another host.
//! If check after check fails, the node is *cut off*: its agent exchanges no heartbeats, and it falls silent like any deaf node.
//! That is no verdict yet. One trial that passes ends it, and nobody has an error unless it lasts as long as any silence must.
//!
//! A node makes about one check a second, however many of its ranks wait, and for however many peers.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_agent::{Agent, Checks};
use shoal_wire::Process;
use zerocopy::{FromBytes, Immutable, IntoBytes, transmute};

use super::detours::sweeps::SharedSweep;
use super::limits::{CHECK_PERIOD, CUT_OFF_CHECKS, FLOW_MEMORY, TICK};
use super::link_tests::SharedTests;
use super::path::SharedAdvice;
use crate::directory::Directory;

/// What a node's processes and its agent share about the node's reach. Times are by the channels' [`Clock`](crate::link::Clock).
pub struct Reach<'a> {
    directory: &'a Directory,
    node: usize,
    word: &'a AtomicU64,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct State {
    /// When the last check began, or data last passed. It wraps.
    checked_at_ms: u32,
    /// The last node from which the agent has had a packet.
    contact: u16,
    /// How many checks have begun since data last passed.
    open_checks: u8,
    /// How often a process has found its MTU smaller than before. It wraps.
    mtu_changes: u8,
}

/// Whom the node has last reached. Nodes are counted from one, and zero is none.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Reached {
    /// When data last came through a relay, and from which node.
    relayed_at_ms: u32,
    relayed_from: u16,
    answerer: u16,
}

pub(super) fn since(then_ms: u32, now: Duration) -> Duration {
    // Another process may have read the clock later than this one.
    let ms = (now.as_millis() as u32).wrapping_sub(then_ms).cast_signed();
    Duration::from_millis(ms.unsigned_abs().into())
}

impl<'a> Reach<'a> {
    /// The reach of `node`, whose processes share `directory`.
    pub fn of(directory: &'a Directory, node: usize) -> Self {
        // A node needs no path to itself, so that word is free.
        Self { directory, node, word: directory.path_word(node) }
    }

    /// Tells the agent what the processes have found, before it runs.
    pub fn brief(&self, agent: &mut Agent, now: Duration) {
        agent.set_checks(self.checks(now));
        agent.note_passes(|node| SharedTests(self.directory.tests_word(node)).age_of_pass(now));
    }

    /// Tells the processes what the agent knows, after it has run.
    pub fn debrief(&self, agent: &Agent, now: Duration) {
        for (node, silence) in agent.notable_silences().enumerate() {
            self.note_silence(node, silence);
        }
        for (node, gateway) in agent.gateways() {
            self.note_gateway(node, gateway);
        }
        // No relay mends that.
        if let Some(sweep) =
            SharedSweep::of(self.directory, self.node).filter(|_| agent.suspects_a_partition())
        {
            sweep.put_off(now);
        }
    }

    pub(super) fn checks(&self, now: Duration) -> Checks {
        let state = self.get();
        match state.open_checks {
            _ if since(state.checked_at_ms, now) >= FLOW_MEMORY => Checks::Unknown,
            0 => Checks::Passed,
            1 => Checks::Unknown,
            2..CUT_OFF_CHECKS => Checks::Overdue,
            _ => Checks::Failing,
        }
    }

    pub(super) fn note_silence(&self, node: usize, silence: Option<Duration>) {
        let (word, ms) = (self.directory.silence_word(node), silence.map_or(0, |it| it.as_millis() as u64));
        // A store would take the word out of every process's cache.
        if word.load(Relaxed) != ms {
            word.store(ms, Relaxed);
        }
    }

    /// For how long the node of `peer` has been silent, if that [explains](super::calm) a stall.
    pub(super) fn silence(&self, peer: Process) -> Option<Duration> {
        self.silence_of(self.directory.node_of(peer))
    }

    pub(super) fn silence_of(&self, node: usize) -> Option<Duration> {
        let ms = self.directory.silence_word(node).load(Relaxed);
        (ms > 0).then(|| Duration::from_millis(ms))
    }

    /// Notes that the agent has had a packet from `node`. If this node has only one link left, that is the one.
    pub fn note_contact(&self, node: usize) {
        self.update(|state| Some(State { contact: node as u16, ..state }));
    }

    /// Notes that `node` has lost most of its links, and can be reached by way of `gateway`.
    pub(super) fn note_gateway(&self, node: usize, gateway: usize) {
        SharedAdvice(self.directory.path_word(node)).note_gateway(gateway);
    }

    pub(super) fn contact(&self) -> usize {
        self.get().contact.into()
    }

    /// Notes that packets of full size have passed between this node and that of `peer`.
    pub(super) fn note_pass(&self, peer: Process, now: Duration) {
        self.tests(peer).note_pass(now);
        if !self.directory.share_links(self.node, self.directory.node_of(peer)) {
            self.excuse(now);
        }
    }

    /// Like [`note_pass`](Self::note_pass), for a trial. It has passed both ways, so the next check goes to the same node.
    pub(super) fn note_answer(&self, peer: Process, now: Duration) {
        self.note_pass(peer, now);
        let node = self.directory.node_of(peer);
        if !self.directory.share_links(self.node, node) {
            self.update_reached(|old| Reached { answerer: (node + 1) as u16, ..old });
        }
    }

    /// The last node to have [answered](Self::note_answer).
    pub(super) fn answerer(&self) -> Option<usize> {
        usize::from(self.reached()?.answerer).checked_sub(1)
    }

    /// Notes that data has come from `peer` through a relay.
    pub(super) fn note_relayed(&self, peer: Process, now: Duration) {
        self.tests(peer).note_pass(now);
        let (relayed_at_ms, relayed_from) =
            (now.as_millis() as u32, (self.directory.node_of(peer) + 1) as u16);
        self.update_reached(|old| Reached { relayed_at_ms, relayed_from, ..old });
    }

    /// Whether data from the node of `peer` has just [come through a relay](Self::note_relayed).
    pub(super) fn is_relayed(&self, peer: Process, now: Duration) -> bool {
        self.reached().is_some_and(|it| {
            usize::from(it.relayed_from) == self.directory.node_of(peer) + 1
                && since(it.relayed_at_ms, now) < FLOW_MEMORY
        })
    }

    /// The tests of the link to the node of `peer`.
    pub(super) fn tests(&self, peer: Process) -> SharedTests<'a> {
        SharedTests(self.directory.tests_word(self.directory.node_of(peer)))
    }

    fn reached(&self) -> Option<Reached> {
        Some(transmute!(self.directory.reached_word(self.node)?.load(Relaxed)))
    }

    fn update_reached(&self, change: impl Fn(Reached) -> Reached) {
        if let Some(word) = self.directory.reached_word(self.node) {
            let _ = word.fetch_update(Relaxed, Relaxed, |word| Some(transmute!(change(transmute!(word)))));
        }
    }

    /// Forgets the checks that have begun.
    pub(super) fn excuse(&self, now: Duration) {
        self.update(|state| Some(State { checked_at_ms: now.as_millis() as u32, open_checks: 0, ..state }));
    }

    /// How many checks have begun since data last passed.
    pub(super) fn open_checks(&self) -> usize {
        self.get().open_checks.into()
    }

    /// Whether a check is due. Only one of the processes that ask is told so.
    pub(super) fn claim_check(&self, now: Duration) -> bool {
        self.update(|state| {
            let since = since(state.checked_at_ms, now);
            // While checks fail, there is one at every other tick.
            let period = if state.open_checks == 0 { CHECK_PERIOD } else { TICK * 3 / 2 };
            // Checks from before a pause of the node say nothing about the present.
            let earlier = if since < FLOW_MEMORY { state.open_checks } else { 0 };
            let (checked_at_ms, open_checks) = (now.as_millis() as u32, earlier.saturating_add(1));
            (since >= period).then_some(State { checked_at_ms, open_checks, ..state })
        })
    }

    pub(super) fn mtu_changes(&self) -> u8 {
        self.get().mtu_changes
    }

    pub(super) fn note_mtu_change(&self) {
        self.update(|state| Some(State { mtu_changes: state.mtu_changes.wrapping_add(1), ..state }));
    }

    fn get(&self) -> State {
        transmute!(self.word.load(Relaxed))
    }

    fn update(&self, change: impl Fn(State) -> Option<State>) -> bool {
        self.word
            .fetch_update(Relaxed, Relaxed, |word| change(transmute!(word)).map(|it| transmute!(it)))
            .is_ok()
    }
}
