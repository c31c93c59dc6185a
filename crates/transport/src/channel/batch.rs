//! Batches: the short frames for one peer leave together, in one datagram or one write.
//!
//! A write costs as much as twenty short sends without one, and a model sends each neighbour a message for each field.
//! So the frame of a nonblocking send is *held* while more are expected for the same peer. A *burst* is the sends that
//! a process starts in a row, and each channel remembers how many frames its latest bursts gave it:
//!
//! ```text
//! bursts so far     this burst                     what leaves
//! 1 1 1 1           a                              a, at once
//! 4 4 4 4           a b c d                        abcd, inside the send of d
//! 4 4 4 4           a b, and then a wait           ab, as the wait begins
//! 4 4 4 4           a b, and then computing        ab, when the alarm rings
//! 2 2 2 2           a b                            a, and then b
//! ```
//!
//! So a program that repeats itself never waits for the alarm. On a virtual machine, setting and clearing that costs as
//! much as two writes, so nothing is held in bursts that would save no more.
//!
//! The answers to frames that were read together are held too, until the last of those has been handled.
//! journal/batches.md has the measurements.

use std::mem;
use std::time::Duration;

use shoal_plan::Lane;
use shoal_wire::Header;

use super::datagram::Cargo;
use super::limits::{
    ALARM_MARGIN, BATCH_BYTES, BATCH_FRAMES, BURST_GAP, HELD_FRAME_BYTES, HOLD_TIME, LEAST_SAVED_WRITES,
    LONGEST_HOLD, OPEN_BATCHES,
};
use super::record::Prefix;
use super::{Channels, Route};
use crate::link::{Clock, Link, Span};

/// The sends that the process is starting in a row.
#[derive(Default)]
struct Burst {
    number: u32,
    /// Whether another call has come since its last send.
    is_ended: bool,
    /// When its last send returned, and the longest pause between two.
    sent_at: Duration,
    longest_gap: Duration,
    /// How many of its frames were not their channel's first. Batches save as many writes.
    repeats: u8,
    /// A bit for each of the latest bursts, which is set if batches paid in it.
    paid: u8,
}

impl Burst {
    /// Takes note of a send that begins `now`, and may be the first of a new burst.
    #[inline]
    fn go_on(&mut self, now: Duration) {
        let gap = now.saturating_sub(mem::replace(&mut self.sent_at, now));
        if self.is_ended || gap > BURST_GAP {
            let paid = self.paid << 1 | u8::from(mem::take(&mut self.repeats) >= LEAST_SAVED_WRITES);
            *self = Self { number: self.number.wrapping_add(1), paid, sent_at: now, ..Self::default() };
        } else {
            self.longest_gap = self.longest_gap.max(gap);
        }
    }

    #[inline]
    fn is_worth_holding(&self) -> bool {
        self.paid != 0 || self.repeats >= LEAST_SAVED_WRITES
    }
}

/// How many frames a channel's latest bursts have had.
pub(super) struct BurstHistory {
    /// The latest burst that had any, and how many it has had so far.
    burst: u32,
    frames: u8,
    earlier: [u8; 8],
}

impl Default for BurstHistory {
    fn default() -> Self {
        Self { burst: 0, frames: 0, earlier: [1; 8] }
    }
}

impl BurstHistory {
    /// Counts a frame, and returns whether it is likely to be the channel's last in this burst.
    #[inline]
    fn count(&mut self, burst: &mut Burst) -> bool {
        if mem::replace(&mut self.burst, burst.number) != burst.number && self.frames > 0 {
            self.earlier.rotate_right(1);
            self.earlier[0] = mem::take(&mut self.frames);
        }
        burst.repeats = burst.repeats.saturating_add((self.frames > 0).into());
        self.frames = self.frames.saturating_add(1);
        // An interrupt can end any burst early, so once is no habit.
        self.frames < u8::MAX && self.earlier.iter().filter(|&&frames| frames == self.frames).count() > 1
    }
}

/// The frames that are held for one channel, as records that have yet to be numbered.
struct Batch {
    route: Route,
    records: Vec<Vec<u8>>,
    cargo: Cargo,
    /// Whether it has all the frames that were expected, and waits only for other batches.
    is_whole: bool,
}

#[derive(Default)]
pub(super) struct Batches {
    open: Vec<Batch>,
    /// The emptied lists of records, which keep their memory.
    spare: Vec<Vec<Vec<u8>>>,
    burst: Burst,
    /// When the oldest frame was held.
    held_at: Duration,
    /// When the held frames must leave, if a send has left any behind.
    pub due: Option<Duration>,
    /// How long setting the alarm for that has lately taken.
    setting_time: Duration,
    /// Whether an arrival is being handled.
    pub is_answering: bool,
}

impl Batches {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    #[inline]
    fn place_of(&self, route: Route) -> Option<usize> {
        self.open.iter().position(|batch| batch.route == route)
    }
}

#[inline]
fn may_be_held(route: Route, header: &Header) -> bool {
    route.lane == Lane::Small && header.length() <= HELD_FRAME_BYTES && header.is_point_to_point()
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// Like [`send`](Self::send), but the frame may be held for others to the same peer: until
    /// [`send_held`](Self::send_held) or a [`gather`](Self::gather), for which the alarm rings after [`HOLD_TIME`].
    #[inline]
    pub fn send_soon(&mut self, route: Route, header: &Header, payload: Span) {
        // An adapter takes fifty frames in the time that the alarm would cost.
        if !self.cx.link.polls_in_kernel() {
            return self.send(route, header, payload);
        }
        let now = self.cx.clock.now();
        let burst = &mut self.batches.burst;
        burst.go_on(now);
        let channel =
            self.channels.get_mut(&route).filter(|it| may_be_held(route, header) && it.is_welcomed());
        let is_last = channel.map(|channel| channel.bursts.count(burst) || !burst.is_worth_holding());
        if self.batches.is_empty() {
            self.batches.held_at = now;
        }
        match is_last {
            Some(is_last) if !is_last || self.batches.place_of(route).is_some() => {
                let is_full = self.hold(route, header, payload, is_last);
                let is_late = now >= self.batches.held_at + LONGEST_HOLD;
                if is_full || is_late || self.batches.open.iter().all(|batch| batch.is_whole) {
                    self.send_batches();
                } else if !self.put_off_alarm(now, self.batches.burst.longest_gap + ALARM_MARGIN) {
                    return;
                }
            }
            _ => {
                if !self.batches.is_empty() {
                    self.put_off_alarm(now, BURST_GAP + ALARM_MARGIN);
                }
                self.send(route, header, payload);
            }
        }
        // A system call is no pause of the program's.
        self.batches.burst.sent_at = self.cx.clock.now();
    }

    /// Ends the burst, and sends what it has held.
    #[inline]
    pub fn send_held(&mut self) {
        self.batches.burst.is_ended = true;
        self.end_run();
        self.send_batches();
    }

    /// Holds a frame that answers an arrival, and returns whether it has.
    #[inline]
    pub(super) fn try_hold_answer(&mut self, route: Route, header: &Header, payload: Span) -> bool {
        let is_held = self.batches.is_answering && may_be_held(route, header);
        if is_held && self.hold(route, header, payload, false) {
            self.send_batches();
        }
        is_held
    }

    /// Returns whether no more should be held.
    #[inline]
    fn hold(&mut self, route: Route, header: &Header, payload: Span, is_last: bool) -> bool {
        let place = self.batches.place_of(route).unwrap_or_else(|| {
            let records = self.batches.spare.pop().unwrap_or_default();
            self.batches.open.push(Batch { route, records, cargo: Cargo::default(), is_whole: false });
            self.batches.open.len() - 1
        });
        let batch = &mut self.batches.open[place];
        batch.records.push(self.cx.store.record(&Prefix::unnumbered(*header), payload));
        batch.cargo.add(header);
        batch.is_whole = is_last;
        batch.cargo.frames >= BATCH_FRAMES
            || batch.cargo.bytes >= BATCH_BYTES
            || self.batches.open.len() >= OPEN_BATCHES
    }

    /// Sees that the alarm rings within [`HOLD_TIME`], but not within `margin`. Returns whether it had to be set.
    #[inline]
    fn put_off_alarm(&mut self, now: Duration, margin: Duration) -> bool {
        let is_near = self.batches.due.is_none_or(|due| due < now + margin);
        if is_near {
            // The program cannot compute until the system call has returned.
            self.batches.due = Some(now + self.batches.setting_time + HOLD_TIME);
            self.set_alarm();
            let time = self.cx.clock.now().saturating_sub(now);
            self.batches.setting_time = time.min(self.batches.setting_time + ALARM_MARGIN).min(BURST_GAP);
        }
        is_near
    }

    #[inline]
    pub(super) fn send_batches(&mut self) {
        if !self.batches.is_empty() {
            self.send_open_batches();
        }
    }

    #[inline(never)]
    fn send_open_batches(&mut self) {
        // First, or it would ring during the writes.
        if self.batches.due.take().is_some() {
            self.set_alarm();
        }
        self.end_run();
        let mut open = mem::take(&mut self.batches.open);
        for batch in open.drain(..) {
            self.send_batch(batch);
        }
        self.batches.open = open;
    }

    /// Sends what is held for a channel whose next frame cannot be.
    #[inline]
    pub(super) fn make_way(&mut self, route: Route) {
        if let Some(place) = self.batches.place_of(route) {
            // Behind a datagram, a frame on the connection would take a copy of all that along.
            self.batches.open[place].cargo.needs_connection = true;
            self.send_open_batches();
        }
    }

    fn send_batch(&mut self, Batch { route, mut records, cargo, .. }: Batch) {
        self.update_or_open(route, |channel, cx| channel.send_records(cx, records.drain(..), cargo));
        records.clear();
        self.batches.spare.push(records);
    }
}
