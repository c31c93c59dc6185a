//! The trials that no channel asks for: the [check](crate::channel::reach) of a node, and the [tests](crate::channel::link_tests) of its links.

use std::io::{self, ErrorKind};

use shoal_plan::Lane;
use shoal_wire::Process;

use super::{Attempt, Purpose, Want};
use crate::channel::limits::{LIKELY_RELAYS, SLOW_ROUND_TRIP, SWEEP_CHECKS, SWEEP_WIDTH};
use crate::channel::{Channels, Path, Route};
use crate::link::{Clock, Ending, Link};

impl<L: Link, C: Clock> Channels<L, C> {
    /// See [`LinkHealth::check_reach`](shoal_wire::LinkHealth::check_reach).
    pub fn check_reach(&mut self) {
        if self.cx.directory.nodes().len() == 1 || !self.cx.reach().claim_check(self.cx.clock.now()) {
            return;
        }
        self.review_mtu();
        let (nodes, mut has_begun) = (self.nodes_to_check(), false);
        // One bad process there must not fail check after check.
        let turn = self.cx.directory.node_of(self.cx.me) + self.cx.reach().open_checks();
        for node in nodes {
            let path = Path::Rail(self.roll(self.cx.directory.rails()) as u8);
            if let Some(listener) = self.pick_resident(node, turn)
                && (self.make_room_for_attempt(if has_begun { Want::Return } else { Want::Search })
                    || self.may_borrow_file())
            {
                self.attempt(listener, Purpose::Check, path);
                has_begun = true;
            }
        }
        if !has_begun {
            self.excuse_check();
        }
        self.detours.is_checking = true;
        self.expect_tick(true);
    }

    /// On a node that is cut off, stuck connections and their standbys keep every file. So one check may have that of a pending
    /// accept, since no caller gets through to such a node.
    fn may_borrow_file(&self) -> bool {
        self.detours.streams() == 0 && self.pending_accepts.len() + 1 < self.caps.pending_accepts
    }

    /// Full packets have just come from `peer`. If this node's checks are failing, one between these two may be the only one to pass.
    pub(in crate::channel) fn return_check(&mut self, peer: Process) {
        let [own, theirs] = [self.cx.me, peer].map(|process| self.cx.directory.node_of(process));
        if self.cx.reach().open_checks() > 1
            && !self.cx.directory.share_links(own, theirs)
            && self.make_room_for_attempt(Want::Return)
        {
            self.attempt(peer, Purpose::Check, Path::Rail(self.cx.directory.rail(peer) as u8));
            self.expect_tick(true);
        }
    }

    /// The likeliest node to pass a check, and once checks have failed, the next few of all others.
    fn nodes_to_check(&mut self) -> Vec<usize> {
        let (own, living) = (self.cx.directory.node_of(self.cx.me), self.living_nodes());
        let mut others: Vec<_> = (0..living.len())
            .filter(|&node| living[node] && !self.cx.directory.share_links(node, own))
            .collect();
        let (failures, is_other) =
            (self.cx.reach().open_checks().saturating_sub(1), |it: &_| others.contains(it));
        // The last node to answer may since have been lost, and the last that was heard may be the one that is cut off.
        let answerer =
            self.cx.reach().answerer().filter(|_| failures == 0 || failures > 2 && self.roll(2) == 0);
        let contact = Some(self.cx.reach().contact()).filter(|_| self.roll(2) == 0);
        let random = others.get(self.roll(others.len())).copied();
        let likeliest = [answerer, contact, random].into_iter().flatten().find(is_other);
        // Nodes with close numbers tend to share a switch.
        others.sort_by_key(|node| node.abs_diff(own));
        let width = others.len().div_ceil(SWEEP_CHECKS).clamp(1, SWEEP_WIDTH);
        let sweep = failures
            .checked_sub(1)
            .filter(|&it| it < SWEEP_CHECKS)
            .and_then(|it| others.chunks(width).nth(it));
        let is_worth_trying = |&it: &usize| Some(it) != likeliest && self.cx.reach().silence_of(it).is_none();
        likeliest.into_iter().chain(sweep.into_iter().flatten().copied().filter(is_worth_trying)).collect()
    }

    /// Something other than the network has kept a check from passing.
    pub(super) fn excuse_check(&self) {
        self.cx.reach().excuse(self.cx.clock.now());
    }

    pub(super) fn oldest_test(&self) -> Option<(&u64, &Attempt<L::Stream>)> {
        self.detours.attempts.iter().find(|(_, attempt)| attempt.purpose.tested().is_some())
    }

    /// Whether a test can begin, if need be in the place of one that is overdue.
    pub(in crate::channel) fn has_room_for_test(&self) -> bool {
        self.has_room_for_attempt()
            || self
                .oldest_test()
                .is_some_and(|(_, it)| self.cx.running >= it.started_at + self.detours.test_time())
    }

    /// Begins the trial that a link's test makes in this `turn`. Returns whether it had a socket for that.
    pub(in crate::channel) fn begin_test(&mut self, peer: Process, turn: usize) -> bool {
        if !self.has_room_for_attempt() {
            self.end_oldest_attempt();
        }
        let route = Route { peer, lane: Lane::Small };
        let detour = match turn % 4 {
            _ if turn == 0 => Some(self.cx.advice(peer).get().path).filter(|&path| path != Path::Direct),
            // A relay cannot see that the peer's port is full, so the link itself is tried first.
            _ if turn == 1 && (self.detours.latest_path.is_none() || self.cx.has_busy_port(peer)) => None,
            // The agents may learn of a node's last link only after the search has passed the likely paths.
            1 => self.search_step(route, turn / 4 % (LIKELY_RELAYS + self.cx.directory.rails())),
            2 => None,
            3 if turn % 8 == 3 => {
                self.found_relay(peer).map(|it| it.1).or_else(|| self.search_step(route, turn / 2))
            }
            _ => self.search_step(route, turn / 2),
        };
        // Every other direct trial is signed, in case a stranger fills the peer's queue.
        let purpose = Purpose::Test { peer, is_signed: turn % 8 == 2 };
        self.expect_tick(true);
        self.attempt_path(peer, purpose, detour.unwrap_or(Path::Rail(self.cx.directory.rail(peer) as u8)))
    }

    /// Whether a test's connect has just opened on a link that is full or slow. Trials may fail there with no fault, and their padding would fill it further.
    pub(super) fn meets_queue(&mut self, test: &mut Attempt<L::Stream>, peer: Process) -> bool {
        if test.path.is_relayed()
            || test.trial.is_open()
            || !self.cx.link.is_open(&mut test.stream).unwrap_or(false)
        {
            return false;
        }
        let timed = self.cx.link.round_trip(&mut test.stream);
        self.cx.port(peer).time(timed)
            || timed.unwrap_or(self.cx.running - test.started_at) >= SLOW_ROUND_TRIP * 4 / 5
    }

    pub(super) fn pass_test(&mut self, peer: Process) {
        self.cx.tests(peer).note_pass(self.cx.clock.now());
        self.end_attempts(|it| it.purpose.tested() == Some(peer) || it.purpose == Purpose::Sweep(peer));
    }

    pub(super) fn advance_test(
        &mut self,
        number: u64,
        test: Attempt<L::Stream>,
        peer: Process,
        outcome: io::Result<bool>,
    ) {
        let age = self.cx.running - test.started_at;
        let is_excused = match &outcome {
            Ok(true) => true,
            Ok(false) => test.trial.is_held_by_relay,
            Err(error) => test.trial.was_turned_away(error, age) || test.trial.has_found_no_room(),
        };
        if is_excused {
            self.note_relay(test.path);
            self.detours.latest_path =
                Some(test.path).filter(|it| it.is_relayed()).or(self.detours.latest_path);
            self.pass_test(peer);
        } else if outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidData) {
            self.cx.tests(peer).note_damage();
        }
        if is_excused || outcome.is_err() {
            self.cx.link.close(test.stream, Ending::Abort);
        } else {
            self.detours.attempts.insert(number, test);
        }
    }
}
