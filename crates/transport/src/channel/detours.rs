//! Going round a link that does not carry a channel's frames, and going back when it does.
//!
//! Nothing here judges a link. A channel that has been stuck for a while *searches*: it puts one path after another on
//! [trial](super::trial), first the other rails and then third nodes. It moves to the first that passes, if it is still
//! stuck by then. So a wrong guess costs a few packets, or at worst a longer way for a few seconds.
//!
//! The path that has passed becomes the node's [advice](super::path::Advice), and other channels take it without a search.

mod probing;
pub(super) mod sweeps;

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use shoal_plan::Lane;
use shoal_wire::Process;

use super::limits::{
    HELLO_TIMEOUT, HURRY_AFTER, LINK_TIMEOUT, LONGEST_EXCUSE, LONGEST_ROUND_TRIP, LONGEST_SKIP,
    STANDBY_DELAY, SWEEP_TIME, TEST_ROUND_TRIPS, TICK, TRIAL_BYTES,
};
use super::path::{Path, SharedAdvice, scattered};
use super::state::{Channel, Wait};
use super::trial::Trial;
use super::{Channels, Context, Route, detour_tag};
use crate::link::{Clock, Ending, Link};

/// Why a channel wants a trial. The most pressing comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Want {
    /// Another channel has found a detour.
    Advised,
    Search,
    /// The channel has long been on a detour.
    Return,
}

/// Whom a trial is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Channel(Route),
    /// The node's [check](super::reach).
    Check,
    /// The [test](super::link_tests) of the link to `peer`.
    Test {
        peer: Process,
        is_signed: bool,
    },
    /// The node's [sweep](sweeps) for a way to this peer.
    Sweep(Process),
}

impl Purpose {
    fn route(self) -> Option<Route> {
        if let Self::Channel(route) = self { Some(route) } else { None }
    }

    fn tested(self) -> Option<Process> {
        if let Self::Test { peer, .. } = self { Some(peer) } else { None }
    }
}

/// A trial that this process has begun for itself.
struct Attempt<S> {
    stream: S,
    trial: Trial,
    purpose: Purpose,
    path: Path,
    /// By the process's running time, as are all times here.
    started_at: Duration,
    /// When it began, or was last held.
    heard_at: Duration,
    /// Whether a relay has left its hello unread for a while.
    has_slow_relay: bool,
}

impl<S> Attempt<S> {
    fn is_sweep(&self) -> bool {
        matches!(self.purpose, Purpose::Sweep(_))
    }

    /// Whether this is a channel's trial of the relay that has just brought other data from the peer's node.
    fn has_working_relay<L, C: Clock>(&self, cx: &Context<L, C>) -> bool {
        self.purpose.route().is_some_and(|Route { peer, .. }| {
            self.path == cx.advice(peer).get().path && cx.reach().is_relayed(peer, cx.clock.now())
        })
    }
}

pub(super) struct Detours<S> {
    /// Oldest first, by the numbers in their streams' tags.
    attempts: BTreeMap<u64, Attempt<S>>,
    numbers: u64,
    dice: u64,
    /// The channels that want a trial.
    queue: VecDeque<Route>,
    /// How many more searches may begin before the next tick. Many channels stall together on a full link, so a tick
    /// allows one. Each trial that passes allows two more.
    searches: usize,
    /// The last detour that this process has taken. It may well serve for the next peer too.
    latest_path: Option<Path>,
    /// When a trial last failed to reach its relay.
    missed_relay_at: Option<Duration>,
    /// For each node that is behind a relay, since when the way back has not been due.
    relayed_since: BTreeMap<usize, Duration>,
    /// Whether the next search is to take a random step. Where several channels search, that of every other tick does. Otherwise a hundred stuck
    /// channels would all try the same first step before any tried a second.
    should_skip: bool,
    /// Whether this process has begun a [check](super::reach), and no data has passed since.
    is_checking: bool,
    /// How long the connect of the latest trial took. It is a guess until one has opened.
    round_trip: Duration,
    /// Whether a trial has passed in spite of lost packets.
    has_seen_losses: bool,
    mtu: Option<usize>,
    /// The node's count of changes when `mtu` was read.
    mtu_changes: u8,
}

impl<S> Detours<S> {
    pub fn new(me: Process, mtu: Option<usize>) -> Self {
        Self {
            attempts: BTreeMap::new(),
            numbers: 0,
            dice: FxBuildHasher.hash_one(me),
            queue: VecDeque::new(),
            searches: 0,
            latest_path: None,
            missed_relay_at: None,
            relayed_since: BTreeMap::new(),
            should_skip: false,
            is_checking: false,
            round_trip: STANDBY_DELAY,
            has_seen_losses: false,
            mtu,
            mtu_changes: 0,
        }
    }

    pub fn streams(&self) -> usize {
        self.attempts.len()
    }

    /// Whether trials have been seen to fail though some path worked.
    pub fn are_trials_chancy(&self) -> bool {
        self.latest_path.is_some() || self.has_seen_losses
    }

    /// How long a test may keep its place from another.
    fn test_time(&self) -> Duration {
        2 * TICK + TICK * (TEST_ROUND_TRIPS * self.round_trip).div_duration_f32(TICK) as u32
    }

    /// Whether ticks have anything to do.
    pub fn is_busy(&self) -> bool {
        !self.attempts.is_empty() || self.is_checking
    }

    /// A number for the tag of a trial or a tunnel.
    pub fn next_number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }
}

impl<S> Channel<S> {
    fn want(&self, cx: &Context<impl Link, impl Clock>) -> Option<Want> {
        let (open, watchdog) = (self.connection.as_ref(), &self.watchdog);
        if !self.is_stuck() {
            let (open, advice) = (open?, cx.advice(self.route.peer).get());
            let is_due = match open.path {
                // Where files are few, no connection stays on a detour for long enough to try the way back.
                Path::Direct => advice.path.is_relayed() && open.has_heard && open.tried_at == open.opened_at,
                _ => cx.running >= open.tried_at + advice.return_delay(),
            };
            let is_current = open.path != Path::Direct || open.advice_version == advice.version;
            return (is_due && is_current && self.idle < advice.return_delay()).then_some(Want::Return);
        }
        if matches!(self.wait, Wait::Room | Wait::Forwarded { .. })
            || cx.is_local(self.route.peer)
            || watchdog.explained.is_silent
        {
            return None;
        }
        let advice = cx.advice(self.route.peer).get();
        if advice.is_detour()
            && watchdog.tried_advice != Some(advice.version)
            && open.is_none_or(|open| open.path != advice.path)
        {
            return Some(Want::Advised);
        }
        // No detour helps a peer that is only slow, and on crowded cores a relay is one more process to wait for.
        if !advice.is_detour() && !watchdog.doubts_path() && open.is_none_or(|open| open.path == Path::Direct)
        {
            return None;
        }
        let is_new =
            open.is_some_and(|it| it.path != Path::Direct && cx.running < it.opened_at + STANDBY_DELAY);
        let is_full =
            if advice.is_detour() { cx.has_busy_port(self.route.peer) } else { watchdog.was_queued };
        let delay = match () {
            // Only TCP's flows can be seen to move on a full link.
            () if cx.link.has_rdma() && !advice.is_detour() => HURRY_AFTER,
            // A detour would share the full port, so it is a last resort.
            () if is_full && !watchdog.is_damaged() => watchdog.excused + LINK_TIMEOUT - HURRY_AFTER,
            () if advice.is_detour() => STANDBY_DELAY,
            () => HURRY_AFTER,
        };
        (!is_new && watchdog.should_search(delay, cx.running)).then_some(Want::Search)
    }

    /// Whether a full link may explain the stall.
    pub(super) fn is_crowded<L>(&self, cx: &Context<L, impl Clock>) -> bool {
        let Self { watchdog, route, .. } = self;
        (watchdog.is_excused() || watchdog.was_queued || cx.has_busy_port(route.peer))
            && !watchdog.is_damaged()
    }

    /// Whether frames wait, and are not seen to move.
    fn is_stuck(&self) -> bool {
        !self.outbox.is_empty() && (self.connection.is_none() || !self.watchdog.waited().is_zero())
    }
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// Has a channel without a stream try the detour that another has found.
    pub(super) fn follow_advice(&mut self, route: Route) {
        self.detours.queue.push_back(route);
        self.start_attempts();
    }

    pub(super) fn tick_detours(&mut self) {
        self.review_attempts();
        self.carry_over_time_on_detours();
        let want = |it: &Channel<_>| Some((it.want(&self.cx)?, it.watchdog.searched_at, it.route));
        let mut wants: Vec<_> = self.awake_channels().filter_map(want).collect();
        for peer in self.peers_behind_busy_relays() {
            self.excuse_wait_for_relay(peer, |_| true);
            // More trials would only add to its work.
            let node_of = |process| self.cx.directory.node_of(process);
            wants.retain(|&(want, _, route)| want == Want::Return || node_of(route.peer) != node_of(peer));
        }
        wants.sort_unstable();
        self.detours.should_skip = wants.len() > 1 && self.cx.running.as_millis() / TICK.as_millis() % 2 == 1;
        (self.detours.queue, self.detours.searches) = (wants.into_iter().map(|want| want.2).collect(), 1);
        self.start_attempts();
        self.sweep();
        // Checks go on until data has passed, whatever becomes of the wait that began them.
        self.detours.is_checking &= self.cx.reach().open_checks() > 0;
        if self.detours.is_checking {
            self.check_reach();
        }
        if self.detours.mtu_changes != self.cx.reach().mtu_changes() {
            self.review_mtu();
        }
    }

    /// Where channels take turns at a relay, no connection lasts long enough to try the way back. So one inherits the others' time.
    fn carry_over_time_on_detours(&mut self) {
        let (cx, relayed_since) = (&self.cx, &mut self.detours.relayed_since);
        relayed_since.retain(|&node, _| SharedAdvice(cx.directory.path_word(node)).get().is_detour());
        for route in &self.awake {
            let Some(channel) = self.channels.get_mut(route).filter(|it| !it.is_stuck()) else { continue };
            let Some(open) = channel.connection.as_mut().filter(|open| open.path.is_relayed()) else {
                continue;
            };
            let since = relayed_since.entry(cx.directory.node_of(channel.route.peer)).or_insert(cx.running);
            if open.tried_at == open.opened_at
                && cx.running >= *since + cx.advice(channel.route.peer).get().return_delay()
            {
                open.tried_at = open.tried_at.min(std::mem::replace(since, cx.running));
            }
        }
    }

    fn start_attempts(&mut self) {
        let mut put_off = VecDeque::new();
        while let Some(route) = self.detours.queue.pop_front() {
            let Some(want) = self.channels.get(&route).and_then(|it| it.want(&self.cx)) else { continue };
            if want == Want::Search && !self.may_search()
                || !self.make_room_for_attempt(want)
                || !self.pay_for_repair(route)
            {
                put_off.push_back(route);
            } else if let Some(path) = self.choose_path(route, want) {
                self.attempt_path(route.peer, Purpose::Channel(route), path);
            }
        }
        self.detours.queue = put_off;
    }

    /// With few files, a search would otherwise end the one that has just begun, before that could pass.
    fn may_search(&self) -> bool {
        let is_fresh = |it: &Attempt<_>| {
            let time =
                if it.trial.is_open() && it.has_working_relay(&self.cx) { STANDBY_DELAY } else { TICK };
            it.purpose.route().is_some() && self.cx.running < it.started_at + time
        };
        self.detours.searches > 0
            && (self.has_room_for_attempt() || !self.detours.attempts.values().all(is_fresh))
    }

    /// Tests go first, since no data waits for them.
    pub(super) fn end_oldest_attempt(&mut self) {
        let number =
            self.oldest_test().or(self.detours.attempts.first_key_value()).map(|(&number, _)| number);
        if let Some(oldest) = number.and_then(|number| self.detours.attempts.remove(&number)) {
            if let Some(peer) = oldest.purpose.tested()
                && self.cx.running < oldest.started_at + self.detours.test_time()
            {
                self.link_tests.void_trial(peer);
            }
            self.cx.link.close(oldest.stream, Ending::Abort);
        }
    }

    fn has_room_for_attempt(&self) -> bool {
        self.detours.streams() < self.caps.trials() && self.spare_files() > 0
    }

    /// A test makes way for any other attempt. The oldest attempt makes way for a search, and once it is overdue for any other.
    fn make_room_for_attempt(&mut self, want: Want) -> bool {
        if !self.has_room_for_attempt()
            && let Some(oldest) = self.detours.attempts.values().next()
            && (want == Want::Search
                || self.oldest_test().is_some()
                || self.cx.running >= oldest.started_at + STANDBY_DELAY)
        {
            self.end_oldest_attempt();
        }
        self.has_room_for_attempt()
    }

    /// Says which path a channel tries next, and notes that it has.
    fn choose_path(&mut self, route: Route, want: Want) -> Option<Path> {
        if want == Want::Search
            && let Some(path) = self.try_found_relay(route)
        {
            return Some(path);
        }
        let Channel { watchdog, connection, .. } = &mut **self.channels.get_mut(&route)?;
        match want {
            Want::Advised => {
                let advice = self.cx.advice(route.peer).get();
                watchdog.tried_advice = Some(advice.version);
                Some(advice.path)
            }
            Want::Return => {
                connection.as_mut()?.tried_at = self.cx.running;
                Some(Path::Direct)
            }
            Want::Search => {
                // The agents may learn of a node's last link only after the search has passed the likely paths.
                let gateway = self.cx.advice(route.peer).get().gateway;
                if std::mem::replace(&mut watchdog.known_gateway, gateway) != gateway {
                    watchdog.searches = 0;
                }
                let (step, should_skip) = (watchdog.searches, std::mem::take(&mut self.detours.should_skip));
                (watchdog.searches, watchdog.searched_at) =
                    (step + usize::from(!should_skip), self.cx.running);
                let step = if should_skip { step + 1 + self.roll(LONGEST_SKIP) } else { step };
                let path = self.search_step(route, step)?;
                self.detours.searches -= 1;
                Some(path)
            }
        }
    }

    /// The path that a channel's search tries in its turn number `step`. After the last it begins again.
    fn search_step(&mut self, route: Route, step: usize) -> Option<Path> {
        let directory = self.cx.directory.clone();
        let [own, theirs] = [self.cx.me, route.peer].map(|process| directory.node_of(process));
        let rails = [(); 2].map(|()| self.roll(directory.rails()) as u8);
        let living = self.living_nodes();
        let is_apart =
            |node| living[node] && !directory.share_links(node, own) && !directory.share_links(node, theirs);
        // A node on either end's host helps only if the fault is one process's port.
        let has_other_hosts = (0..living.len()).any(is_apart);
        let is_third = |node: usize| {
            if has_other_hosts { is_apart(node) } else { node != own && node != theirs && living[node] }
        };
        let is_rail_a_detour = directory.rails() > 1 || self.cx.link.has_rdma();
        let other_rails = (1..=directory.rails()).filter(|_| is_rail_a_detour);
        let other_rails = other_rails
            .map(|step| Path::Rail(((directory.rail(route.peer) + step) % directory.rails()) as u8));
        // Where one of the two nodes has few links left, the agents know of one that works.
        let known =
            [self.cx.advice(route.peer).get().gateway.map(usize::from), Some(self.cx.reach().contact())];
        // Each channel begins elsewhere, so that together they search faster, and no node relays for all.
        let thirds = scattered(FxBuildHasher.hash_one((self.cx.me, route)) as u16 as usize, living.len());
        let relays =
            known.into_iter().flatten().chain(thirds).map(|node| Path::Relay { node: node as u16, rails });
        let paths = self.detours.latest_path.into_iter().chain(other_rails).chain(relays);
        paths
            .filter(|path| !matches!(path, Path::Relay { node, .. } if !is_third((*node).into())))
            .cycle()
            .nth(step)
    }

    /// A random number below `bound`, or zero if there is none.
    fn roll(&mut self, bound: usize) -> usize {
        (super::timers::roll(&mut self.detours.dice) as usize * bound) >> 16
    }

    /// For each node, whether it has a process that has not failed.
    fn living_nodes(&self) -> Vec<bool> {
        let directory = &self.cx.directory;
        let is_living = |process| directory.exists(process) && !self.forgotten.get(process);
        (0..directory.nodes().len()).map(|node| directory.residents(node).any(is_living)).collect()
    }

    /// A process of `node` that has not failed. They take turns by `number`.
    fn pick_resident(&self, node: usize, number: usize) -> Option<Process> {
        let residents: Vec<_> =
            self.cx.directory.residents(node).filter(|&it| !self.forgotten.get(it)).collect();
        Some(residents[number.checked_rem(residents.len())?])
    }

    fn attempt_path(&mut self, peer: Process, purpose: Purpose, path: Path) -> bool {
        let listener = match path {
            Path::Relay { node, .. } => {
                let residents = self.cx.directory.residents(node.into()).len();
                let number = self.roll(residents);
                self.pick_resident(node.into(), number)
            }
            Path::Direct | Path::Rail(_) => Some(peer),
        };
        listener.is_some_and(|listener| self.attempt(listener, purpose, path))
    }

    /// Returns false if the process has no file for it.
    fn attempt(&mut self, listener: Process, purpose: Purpose, path: Path) -> bool {
        let waiting_bytes = match purpose.route().and_then(|route| self.channels.get(&route)) {
            Some(_) if path == Path::Direct => usize::MAX,
            channel => channel.map_or(0, |channel| channel.outbox.bytes),
        };
        let mtu = self.detours.mtu.filter(|mtu| TRIAL_BYTES.contains(mtu));
        let bytes = mtu.unwrap_or(waiting_bytes.clamp(*TRIAL_BYTES.start(), *TRIAL_BYTES.end()));
        let (target, is_signed) = match purpose {
            Purpose::Channel(route) => ((route.peer, route.lane), false),
            Purpose::Sweep(peer) => ((peer, Lane::Small), false),
            Purpose::Check => ((listener, Lane::Small), false),
            Purpose::Test { peer, is_signed } => ((peer, Lane::Small), is_signed),
        };
        let (number, started_at) = (self.detours.next_number(), self.cx.running);
        match Trial::start(&mut self.cx, listener, target, (path, is_signed), bytes) {
            Ok((trial, stream)) => {
                self.advance(
                    number,
                    Attempt {
                        stream,
                        trial,
                        purpose,
                        path,
                        started_at,
                        heard_at: started_at,
                        has_slow_relay: false,
                    },
                );
                true
            }
            Err(error) if super::table::is_lack_of_files(&error) => {
                if matches!(purpose, Purpose::Sweep(_)) {
                    return false;
                }
                // A test, or a check that is getting nowhere may have the last socket.
                let streams = self.detours.streams();
                let (is_pressing, test_time) = (purpose.tested().is_none(), self.detours.test_time());
                if let Some((_, test)) = self.oldest_test()
                    && (is_pressing || started_at >= test.started_at + test_time)
                {
                    let ousted = test.purpose.tested().filter(|_| is_pressing);
                    self.link_tests.without_socket.extend(ousted);
                    self.end_oldest_attempt();
                }
                self.end_attempts(|it| {
                    it.purpose == Purpose::Check
                        && (is_pressing && !it.trial.is_open() || started_at >= it.heard_at + STANDBY_DELAY)
                });
                if self.detours.streams() < streams {
                    return self.attempt(listener, purpose, path);
                }
                if self.detours.attempts.values().all(|attempt| attempt.purpose.route().is_some()) {
                    self.excuse_check();
                }
                // A connection makes way for the next attempt.
                self.retire_up_to(1);
                self.link_tests.without_socket.extend(purpose.tested());
                false
            }
            Err(_) => {
                if path.is_relayed() {
                    self.detours.missed_relay_at = Some(started_at);
                }
                true
            }
        }
    }

    pub(super) fn advance_attempt(&mut self, number: u64) {
        if let Some(attempt) = self.detours.attempts.remove(&number) {
            self.advance(number, attempt);
            self.start_attempts();
        }
    }

    fn advance(&mut self, number: u64, mut attempt: Attempt<L::Stream>) {
        if let Some(peer) = attempt.purpose.tested()
            && self.meets_queue(&mut attempt, peer)
        {
            self.cx.link.close(attempt.stream, Ending::Abort);
            return self.pass_test(peer);
        }
        let was_open = attempt.trial.is_open();
        let outcome = attempt.trial.advance(&mut self.cx, &mut attempt.stream, detour_tag(number));
        if !was_open && attempt.trial.is_open() {
            // A connect whose SYN was repeated may not have been timed.
            self.detours.round_trip =
                self.cx.link.round_trip(&mut attempt.stream).unwrap_or(self.cx.running - attempt.started_at);
        }
        if matches!(outcome, Ok(true)) {
            self.note_relay(attempt.path);
            let (link, stream) = (&mut self.cx.link, &mut attempt.stream);
            self.detours.has_seen_losses |=
                link.lost_packets(stream) + link.receipt(stream).resent_packets > 0;
        }
        if outcome.is_err() && attempt.path.is_relayed() && !attempt.trial.is_open() {
            self.detours.missed_relay_at = Some(self.cx.running);
        }
        match (outcome, attempt.purpose) {
            (outcome, Purpose::Test { peer, .. } | Purpose::Sweep(peer)) => {
                self.advance_test(number, attempt, peer, outcome)
            }
            (Ok(false), _) => _ = self.detours.attempts.insert(number, attempt),
            (Ok(true), _) => self.take_path(attempt),
            (Err(error), _) => {
                // A listener that has no file left resets its callers within a tick.
                if attempt.trial.is_unanswered() && self.cx.running < attempt.heard_at + STANDBY_DELAY {
                    self.excuse_check();
                }
                if let Some(Route { peer, .. }) = attempt.purpose.route() {
                    if attempt.trial.has_found_no_room() {
                        self.excuse_wait_for_relay(peer, |_| true);
                    } else if attempt.trial.was_dropped_by_relay(&error)
                        && attempt.has_working_relay(&self.cx)
                    {
                        self.excuse_wait_for_relay(peer, |channel| !channel.watchdog.is_damaged());
                    }
                }
                self.cx.link.close(attempt.stream, Ending::Abort);
            }
        }
    }

    /// A peer for each node to which a trial waits for a slow relay, while that relay is seen to serve other channels.
    fn peers_behind_busy_relays(&mut self) -> Vec<Process> {
        let (cx, mut peers) = (&mut self.cx, BTreeMap::new());
        for attempt in self.detours.attempts.values_mut().filter(|it| it.path.is_relayed()) {
            attempt.has_slow_relay |= cx.running >= attempt.started_at + 2 * TICK
                && attempt.trial.is_unanswered()
                && cx.link.receipt(&mut attempt.stream).undelivered_bytes == 0;
            let Some(Route { peer, .. }) = attempt.purpose.route().filter(|_| attempt.has_slow_relay) else {
                continue;
            };
            if attempt.has_working_relay(cx) {
                peers.insert(cx.directory.node_of(peer), peer);
            }
        }
        peers.into_values().collect()
    }

    /// A relay reaches the node of `peer`. That speaks for the channels to that node which `wait` for their turn at it.
    fn excuse_wait_for_relay(&mut self, peer: Process, wait: impl Fn(&Channel<L::Stream>) -> bool) {
        let node_of = |process| self.cx.directory.node_of(process);
        for channel in
            self.channels.values_mut().filter(|it| node_of(it.route.peer) == node_of(peer) && wait(it))
        {
            channel.watchdog.await_turn();
        }
    }

    /// Moves a channel to a stream whose trial has passed, if it still has a reason to.
    fn take_path(&mut self, Attempt { mut stream, purpose, path, started_at, .. }: Attempt<L::Stream>) {
        let route = purpose.route();
        if let Some(Route { peer, .. }) = route {
            self.cx.budget(peer).refund();
        }
        if let Some(Route { peer, .. }) = route.filter(|_| path == Path::Direct) {
            let round_trip = self.cx.link.average_round_trip(&mut stream);
            let is_full = self.cx.port(peer).time(round_trip) || self.cx.has_busy_port(peer);
            // RDMA shows no progress within a message, so on a link that is still full it would seem stuck again.
            if is_full && self.cx.link.has_rdma() {
                return self.cx.link.close(stream, Ending::Abort);
            }
            self.note_path(peer, path);
        }
        let trial_time = self.cx.running - started_at;
        let is_wanted = |channel: &Channel<_>| match &channel.connection {
            Some(open) if path == Path::Direct => open.path != path,
            // A detour's handshake and first frame take as many round trips as a trial.
            Some(open) if open.path != Path::Direct && open.flow.silence < trial_time + TICK => false,
            _ => channel.is_stuck(),
        };
        let has_room = self.has_room();
        let Some(channel) = route.and_then(|route| self.channels.get_mut(&route)).filter(|it| is_wanted(it))
        else {
            return self.cx.link.close(stream, Ending::Abort);
        };
        let route = channel.route;
        if channel.streams() == 0 && !has_room {
            channel.watchdog.tried_advice = None;
            self.note_path(route.peer, path);
            return self.cx.link.close(stream, Ending::Abort);
        }
        // What has held the trial up, a queue or a wait for a core, will hold up the frames too.
        if trial_time > TICK && !channel.watchdog.is_damaged() || channel.is_crowded(&self.cx) {
            channel.watchdog.excuse(HURRY_AFTER, LONGEST_EXCUSE);
        }
        self.end_attempts(|attempt| attempt.purpose == purpose);
        self.detours.searches += 2;
        self.note_path(route.peer, path);
        self.update(route, |channel, cx| channel.move_to(cx, stream, path));
    }

    /// Tells the node's other processes that `path` leads to `peer`. The lower of the two nodes tells the user too.
    pub(super) fn note_path(&mut self, peer: Process, path: Path) {
        if path.is_relayed() {
            // A channel that has no tunnel, and no trial of late, has been waiting behind the others.
            let running = self.cx.running;
            self.excuse_wait_for_relay(peer, |Channel { route, connection, watchdog, .. }| {
                route.peer != peer
                    && connection.as_ref().is_none_or(|open| !open.path.is_relayed())
                    && running >= watchdog.searched_at + STANDBY_DELAY
            });
        }
        let (directory, ends) = (&self.cx.directory, [self.cx.me, peer]);
        if path != Path::Direct {
            self.detours.latest_path = Some(path);
        }
        let is_news = self.cx.advice(peer).note_pass(path, ends.map(|end| directory.rail(end) as u8));
        let [own, theirs] = ends.map(|end| directory.node_of(end));
        let Some(warn) = self.warn.filter(|_| is_news && own < theirs) else { return };
        let name = |node: usize| &directory.node(node).name;
        let link = format!("the link between nodes {} and {}", name(own), name(theirs));
        warn(match path {
            Path::Direct => format!("{link} carries data again"),
            Path::Rail(_) if self.cx.link.has_rdma() => {
                let complaint =
                    self.cx.link.rdma_error().map(|it| format!(" (libfabric's last error: {it})"));
                format!("RDMA is stuck on {link}, so data now goes by TCP{}", complaint.unwrap_or_default())
            }
            Path::Rail(rail) => {
                let ip = directory.interface(own, rail.into()).ip;
                format!("data is stuck on {link}, so it now goes by the rail of {ip}")
            }
            Path::Relay { node, .. } => {
                format!("data is stuck on {link}, so it now goes by way of node {}", name(node.into()))
            }
        });
    }

    /// The peer has brought a channel back to the direct path. A detour that passed its trial now would undo that.
    pub(super) fn end_trials_of(&mut self, route: Route) {
        self.end_attempts(|attempt| attempt.purpose == Purpose::Channel(route));
    }

    fn end_attempts(&mut self, is_over: impl Fn(&Attempt<L::Stream>) -> bool) {
        for (number, attempt) in std::mem::take(&mut self.detours.attempts) {
            if is_over(&attempt) {
                self.cx.link.close(attempt.stream, Ending::Abort);
            } else {
                self.detours.attempts.insert(number, attempt);
            }
        }
    }

    /// Ends every trial and tunnel, for a process that is ending.
    pub(super) fn close_detours(&mut self) {
        self.end_attempts(|_| true);
        self.close_tunnels(|_| true);
        self.detours.is_checking = false;
    }

    /// Ends the attempts that have got nowhere. One that is [held](super::trial) has reached its host, so it excuses the
    /// node's check or the channel's stall, as a receipt would on a direct connection.
    fn review_attempts(&mut self) {
        let (running, cx, mut held_tests) = (self.cx.running, &mut self.cx, Vec::new());
        for Attempt { stream, trial, purpose, path, heard_at, .. } in self.detours.attempts.values_mut() {
            // The connect takes one round trip, and the answer another.
            let is_overdue = running >= *heard_at + 3 * cx.link.round_trip(stream).unwrap_or_default();
            if is_overdue && trial.misses_its_relay(&mut cx.link, stream) {
                self.detours.missed_relay_at = Some(running);
            }
            if let Some(peer) = purpose.tested() {
                if !path.is_relayed() && is_overdue && trial.hold(&mut cx.link, stream) {
                    cx.tests(peer).note_pass(cx.clock.now());
                    held_tests.push(peer);
                }
            } else if *purpose == Purpose::Check && is_overdue && trial.hold(&mut cx.link, stream) {
                *heard_at = running;
                cx.reach().excuse(cx.clock.now());
            } else if std::mem::take(&mut trial.is_held_by_relay)
                && let Some(channel) = purpose.route().and_then(|route| self.channels.get_mut(&route))
            {
                *heard_at = running;
                channel.watchdog.restart(TICK);
            }
        }
        self.end_attempts(|Attempt { purpose, started_at, heard_at, .. }| {
            // A held check sends only short packets, so it must not speak for the node for ever.
            running >= *heard_at + HELLO_TIMEOUT
                || *purpose == Purpose::Check && running >= *started_at + LONGEST_ROUND_TRIP
                || matches!(purpose, Purpose::Sweep(_)) && running >= *started_at + SWEEP_TIME
                || purpose.tested().is_some_and(|peer| held_tests.contains(&peer))
        });
    }

    /// Resets every connection if the MTU has shrunk, and has the node's other processes look too. Peers would go on sending
    /// packets of the old size, and find their connections stuck one after another. A new connection agrees on the new size.
    fn review_mtu(&mut self) {
        let Some(mtu) = self.cx.link.mtu() else { return };
        if self.detours.mtu.replace(mtu).is_some_and(|old| mtu < old) {
            self.cx.reach().note_mtu_change();
            self.close_tunnels(|_| true);
            for route in self.channels.keys().copied().collect::<Vec<_>>() {
                self.update(route, Channel::abort);
            }
        }
        self.detours.mtu_changes = self.cx.reach().mtu_changes();
    }
}
