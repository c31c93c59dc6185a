//! Keeping streams under their caps.
//!
//! When the table is full, connects queue here and the peers' connects queue in the host, while the
//! connections that were used least recently are retired. Unanswered connects take only half of the table, so
//! there is always something to retire, and a retirement needs no room at the other end. Hence no deadlock.
//!
//! When the program has left the process no file, the table counts as full. So old connections make way for new ones.

use std::cmp::Reverse;
use std::io;

use rustix::io::Errno;
use shoal_plan::Lane;

use super::limits::{HURRY_AFTER, RDMA_BACKLOGS, STANDBY_DELAY};
use super::state::{Channel, Wait};
use super::{Channels, Route};
use crate::link::{Clock, Link};

/// How many channels, or streams, are of each kind. Each channel remembers its own part in the sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct ConnectionCounts {
    /// Channels with a stream, and those of them whose peer has yet to answer.
    pub connections: u32,
    pub unanswered: u32,
    /// The streams that channels have beside their first.
    pub standbys: u32,
    pub retiring: u32,
    /// Channels with something to write, unless their link is broken.
    pub backlogs: u32,
    /// Of those on the bulk lane: the ones that have been used lately, and the rest.
    pub moving_backlogs: u32,
    pub idle_backlogs: u32,
    /// Channels that are in the list of those with an acknowledgement due.
    pub acks_due: u32,
    /// What the channels keep whose frames are on their way in envelopes.
    pub forwarded_bytes: u32,
}

impl ConnectionCounts {
    #[inline]
    fn of<S>(channel: &Channel<S>) -> Self {
        let streams = channel.streams() as u32;
        let has_backlog = channel.is_congested() && !channel.watchdog.is_broken();
        let has_bulk_backlog = has_backlog && channel.route.lane == Lane::Bulk;
        Self {
            connections: streams.min(1),
            unanswered: u32::from(streams > 0 && !channel.is_welcomed()),
            standbys: streams.saturating_sub(1),
            retiring: channel.is_retiring.into(),
            backlogs: has_backlog.into(),
            moving_backlogs: u32::from(has_bulk_backlog && channel.idle < STANDBY_DELAY),
            idle_backlogs: u32::from(has_bulk_backlog && channel.idle >= STANDBY_DELAY),
            acks_due: channel.is_ack_deferred().into(),
            forwarded_bytes: channel.forwarded_end().map_or(0, |_| channel.outbox.bytes as u32),
        }
    }

    /// See [`RDMA_BACKLOGS`].
    #[inline]
    pub fn fill_rdma_pool(&self) -> bool {
        self.moving_backlogs >= RDMA_BACKLOGS * (1 + self.idle_backlogs)
    }

    fn replace(&mut self, old: Self, new: Self) {
        self.connections = self.connections + new.connections - old.connections;
        self.unanswered = self.unanswered + new.unanswered - old.unanswered;
        self.standbys = self.standbys + new.standbys - old.standbys;
        self.retiring = self.retiring + new.retiring - old.retiring;
        self.backlogs = self.backlogs + new.backlogs - old.backlogs;
        self.moving_backlogs = self.moving_backlogs + new.moving_backlogs - old.moving_backlogs;
        self.idle_backlogs = self.idle_backlogs + new.idle_backlogs - old.idle_backlogs;
        self.acks_due = self.acks_due + new.acks_due - old.acks_due;
        self.forwarded_bytes = self.forwarded_bytes + new.forwarded_bytes - old.forwarded_bytes;
    }
}

pub(super) fn is_lack_of_files(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// Acts on a channel, if it is in the table, and keeps the books. Every change to a channel goes through here.
    #[inline]
    pub(super) fn update<T>(
        &mut self,
        route: Route,
        act: impl FnOnce(&mut Channel<L::Stream>, &mut super::Context<L, C>) -> T,
    ) -> Option<T> {
        let channel = self.channels.get_mut(&route)?;
        let outcome = act(channel, &mut self.cx);
        let is_unwatched = !self.is_ticking_often && channel.is_busy();
        if is_unwatched
            || channel.is_waking()
            || channel.is_retiring
            || channel.streams() == 0
            || ConnectionCounts::of(channel) != channel.counted
        {
            self.reconsider(route);
        }
        Some(outcome)
    }

    fn reconsider(&mut self, route: Route) {
        self.wake(route);
        let is_forwarded = self.channels[&route].needs_a_way() && self.try_forward(route);
        let channel = self.channels.get_mut(&route).expect("it has just been changed");
        if !is_forwarded && channel.is_forwarded() {
            channel.wait = Wait::Nothing;
        }
        if channel.is_retiring && channel.is_at_rest() {
            channel.hang_up(&mut self.cx);
        }
        if channel.is_ack_deferred() && channel.counted.acks_due == 0 {
            self.acks_due.push(route);
        }
        let (counts, is_busy) = (ConnectionCounts::of(channel), channel.is_busy());
        self.counts.replace(channel.counted, counts);
        channel.counted = counts;
        if channel.streams() == 0 {
            channel.leave_connect_limits(&self.cx);
            if channel.outbox.is_empty() {
                *self.summaries[route.lane as usize].entry(route.peer) = channel.summary();
                self.channels.remove(&route);
                self.awake.remove(&route);
                self.pauses.remove(route);
            } else if channel.wait == Wait::Nothing {
                channel.wait = Wait::Room;
                self.connect_queue.push_back(route);
            } else if channel.wait != Wait::Room && !is_forwarded && !self.pauses.contains(route) {
                let pause = channel.watchdog.back_off();
                self.pause(route, pause);
            }
        } else {
            self.pauses.remove(route);
        }
        self.expect_tick(is_busy);
        self.allot();
    }

    /// Whether the table has room for a connection. An empty table always has, so that a connect is tried and
    /// its failure is reported.
    pub(super) fn has_room(&self) -> bool {
        let places = self.caps.connections.saturating_sub(self.tunnels.streams());
        (self.counts.connections as usize) < self.shortage.unwrap_or(places).max(1)
    }

    /// How many of the places for connections and standbys are free. Trials and tunnels take those.
    pub(super) fn spare_files(&self) -> usize {
        (self.caps.connections + self.caps.standbys).saturating_sub(self.taken_files())
    }

    /// Whether a check has the file of a pending accept.
    pub(super) fn has_borrowed_file(&self) -> bool {
        self.detours.streams() > 0 && self.taken_files() > self.caps.connections + self.caps.standbys
    }

    fn taken_files(&self) -> usize {
        (self.counts.connections + self.counts.standbys) as usize
            + self.detours.streams()
            + self.tunnels.streams()
    }

    /// Takes the table for full, until the next tick.
    #[cold]
    pub(super) fn note_shortage(&mut self) {
        self.shortage = Some(self.counts.connections as usize);
    }

    /// If no connection could make way, the callers are turned away. They would wait for ever, as for a busy process.
    pub(super) fn end_shortage(&mut self) {
        self.is_deaf = self.is_deaf && self.cx.link.turn_away().is_err();
        if self.shortage.take().is_some() && self.counts.connections == self.counts.unanswered {
            self.is_deaf = self.cx.link.turn_away().is_err();
            if let Some(warn) = self.warn
                && !std::mem::replace(&mut self.has_warned_of_files, true)
            {
                let me = self.cx.me;
                warn(format!(
                    "process {me} has no file left for a connection; close some, or raise `ulimit -n`"
                ));
            }
        }
        self.allot();
    }

    /// Asks for [`share_out`](Self::share_out). Connecting and retiring change the table in their turn, so
    /// the calls that they cause are left to the outermost call, and the stack stays shallow.
    pub(super) fn allot(&mut self) {
        if !std::mem::replace(&mut self.is_allotting, true) {
            self.share_out();
            self.is_allotting = false;
        }
    }

    /// Gives what room there is to the listener and to queued connects, and makes more if either is left
    /// waiting.
    fn share_out(&mut self) {
        loop {
            while self.has_room() && self.wants_to_connect() {
                let route = self.connect_queue.pop_front().expect("it is not empty");
                self.start_connect(route);
            }
            if self.has_room() {
                return self.listen(self.shortage != Some(0));
            }
            let is_wanted = !self.is_listening || self.wants_to_connect();
            if is_wanted && self.counts.retiring as usize <= self.caps.retirements() / 2 {
                self.retire_up_to(self.caps.retirements());
            }
            if !self.has_room() {
                return;
            }
        }
    }

    fn wants_to_connect(&self) -> bool {
        !self.connect_queue.is_empty() && (self.counts.unanswered as usize) < self.caps.connects()
    }

    fn start_connect(&mut self, route: Route) {
        let can_make_room = self.counts.connections > 0;
        let is_advised = |it: &Channel<_>| it.wait == Wait::Room && it.watchdog.stall < HURRY_AFTER;
        if self.cx.advice(route.peer).get().is_detour()
            && self.channels.get(&route).is_some_and(|it| is_advised(it))
        {
            self.update(route, |channel, _| channel.wait = Wait::Pause);
            return self.follow_advice(route);
        }
        self.update(route, |channel, cx| {
            if channel.wait == Wait::Room {
                channel.wait = channel.enter_connect_limits(cx);
                if channel.wait == Wait::Nothing {
                    (channel.idle, channel.time_in_table) = Default::default();
                    channel.connect(cx);
                }
                if cx.lacks_files && can_make_room {
                    // It queues again at once, and so is the one that gets the next file.
                    channel.wait = Wait::Nothing;
                }
            }
        });
        if std::mem::take(&mut self.cx.lacks_files) {
            self.note_shortage();
        }
    }

    /// Opens a standby beside a channel's stream. If there is no room for that, a channel that is running out
    /// of time gives up its stream instead, and connects afresh.
    pub(super) fn connect_standby(&mut self, route: Route) {
        let has_room = (self.counts.standbys as usize) < self.caps.standbys;
        if has_room && self.counts.standbys as usize + self.detours.streams() >= self.caps.standbys {
            self.end_oldest_attempt();
        }
        self.update(route, |channel, cx| {
            // The channel may have moved, or connected afresh, since the tick.
            if channel.streams() == 0 || channel.watchdog.since_connect.is_zero() {
                return;
            }
            if has_room {
                channel.connect(cx);
            }
            if (!has_room || cx.lacks_files) && channel.watchdog.stall >= HURRY_AFTER {
                channel.abort(cx);
                channel.connect(cx);
            }
            cx.lacks_files = false;
        });
    }

    pub(super) fn listen(&mut self, is_wanted: bool) {
        if self.is_listening != is_wanted && self.cx.link.listen(is_wanted).is_ok() {
            self.is_listening = is_wanted;
        }
    }

    /// Has the connections that were used least recently closed, each once its frames are acknowledged.
    pub(super) fn retire_up_to(&mut self, count: usize) {
        let open = self.channels.values().filter(|channel| channel.is_welcomed() && !channel.is_retiring);
        let mut open: Vec<_> = open.map(|channel| (channel.last_use, channel.route)).collect();
        open.sort_unstable();
        for (_, route) in open.into_iter().take(count) {
            self.update(route, |channel, cx| {
                channel.is_retiring = channel.connection.is_some();
                if !channel.outbox.is_empty() {
                    channel.probe(cx);
                }
            });
        }
    }

    /// Makes room in a full table. The peers asked to retire so far may be paused or cut off, so others are
    /// asked too, and channels that have got nowhere for long go to the back of the queue. So what is owed to
    /// silent peers holds up no others for long.
    ///
    /// A suspect counts time only while it has a place, so it keeps that, or gets the next. But if half of those in the way
    /// are stalled, the wait counts too, and the links that have not been tried go first, but for a verdict that is near.
    pub(super) fn relieve_pressure(&mut self) {
        let is_full = !self.has_room() && (!self.is_listening || self.wants_to_connect());
        let is_jammed = !self.connect_queue.is_empty() && !self.wants_to_connect();
        let is_in_the_way =
            |channel: &Channel<_>| channel.streams() > 0 && (is_full || is_jammed && !channel.is_welcomed());
        let holders = || self.channels.values().filter(|channel| is_in_the_way(channel));
        if is_full || is_jammed {
            // Not the shortest stall, which is a newcomer's.
            let mut stalls: Vec<_> = holders().map(|channel| channel.watchdog.stall).collect();
            stalls.sort_unstable();
            let jam = stalls.get(stalls.len() / 2).copied().unwrap_or_default();
            let is_crammed = jam >= STANDBY_DELAY;
            let must_go = |it: &Channel<_>| {
                it.has_wasted_its_turn(self.cx.running) && !it.watchdog.keeps_place(is_crammed)
            };
            let stuck = holders().filter(|channel| must_go(channel));
            let mut stuck: Vec<_> =
                stuck.map(|it| (Reverse(it.time_in_table), it.last_use, it.route)).collect();
            stuck.sort_unstable();
            self.connect_queue.make_contiguous().sort_by_cached_key(|route| {
                let Some(Channel { watchdog, .. }) = self.channels.get(route).map(Box::as_ref) else {
                    return false;
                };
                !watchdog.keeps_place(is_crammed) && (!is_crammed || watchdog.has_been_tried())
            });
            for route in Vec::from(self.connect_queue.clone()) {
                self.update(route, |channel, cx| {
                    if channel.wait == Wait::Room {
                        channel.watchdog.share_jam(jam, !stuck.is_empty());
                        channel.report_if_due(cx);
                    }
                });
            }
            for (.., route) in stuck.into_iter().take(self.connect_queue.len().max(self.caps.retirements())) {
                self.update(route, Channel::abort);
            }
        }
        if is_full && !self.has_room() {
            self.retire_up_to(self.caps.retirements());
        }
    }
}
