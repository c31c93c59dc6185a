//! One direction of a TCP connection, packet by packet, with Linux's timers.
//!
//! It is Reno with selective acknowledgements. A loss that a later packet reveals halves the window. A loss that
//! nothing reveals waits for a timeout, which doubles each time. The handshake is a few empty segments that go one
//! at a time, so it meets the same queues and losses as the data.
//!
//! Two timers are the channel's and not the kernel's: a dial is repeated without back-off, and a connection that has
//! heard nothing for a while is [stuck](Flow::is_stuck).

use std::collections::VecDeque;
use std::time::Duration;

/// TCP's round trip and the greeting's, with the bare acknowledgements among them, come to about six packets.
const HANDSHAKE_SEGMENTS: usize = 3;

/// The payload of a jumbo frame.
const SEGMENT_BYTES: usize = 8_900;

const INITIAL_WINDOW_SEGMENTS: f64 = 10.0;

/// The timeout before any round trip has been measured, and the least that is added to one.
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);

/// How often a step of the handshake is tried. A late answer to an earlier try still counts.
const CONNECT_PERIOD: Duration = Duration::from_millis(500);

/// The most that such a try is late. The production channel, which does not run here, spreads its dials over 200 ms.
/// Without that, a dial that once met a burst of the agents' packets in a full queue would meet one every time.
pub const CONNECT_SLACK: Duration = Duration::from_millis(32);

/// How long a connection may go without any answer before the channel replaces it.
const STUCK: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Segment {
    bytes: usize,
    /// How many frames end in it.
    frames: usize,
    is_sent: bool,
    is_received: bool,
}

/// One transmission of a segment.
#[derive(Clone, Copy)]
pub struct Transmission {
    /// It grows with each transmission of the flow.
    serial: u64,
    segment: usize,
    sent_at: Duration,
}

#[derive(Clone, Copy)]
pub struct Acknowledgement {
    of: Transmission,
    /// How many segments have arrived in order.
    received: usize,
}

/// Both ends' state. Packets of a flow never overtake each other.
pub struct Flow {
    /// Those from `acknowledged` on.
    segments: VecDeque<Segment>,
    acknowledged: usize,
    received: usize,
    /// The first segment after the handshake.
    first_data: usize,
    unsent: VecDeque<usize>,
    in_flight: VecDeque<Transmission>,
    transmissions: u64,
    window: f64,
    slow_start_limit: f64,
    /// Losses among transmissions up to this one have already narrowed the window.
    recovery: u64,
    /// The smoothed round trip, and its mean deviation.
    round_trip: Option<(Duration, Duration)>,
    timeouts: u32,
    /// Since when it has waited for any answer.
    pub silent_since: Option<Duration>,
    /// When what is in flight counts as lost.
    pub deadline: Option<Duration>,
}

impl Flow {
    /// A flow needs no handshake if its connection already carries one the other way.
    pub fn new(needs_handshake: bool) -> Self {
        let first_data = if needs_handshake { HANDSHAKE_SEGMENTS } else { 0 };
        Self {
            segments: (0..first_data).map(|_| Segment::default()).collect(),
            acknowledged: 0,
            received: 0,
            first_data,
            unsent: (0..first_data).collect(),
            in_flight: VecDeque::new(),
            transmissions: 0,
            window: INITIAL_WINDOW_SEGMENTS,
            slow_start_limit: f64::INFINITY,
            recovery: 0,
            round_trip: None,
            timeouts: 0,
            silent_since: None,
            deadline: None,
        }
    }

    pub fn is_established(&self) -> bool {
        self.acknowledged >= self.first_data
    }

    pub fn is_stuck(&self, now: Duration) -> bool {
        self.is_established() && self.silent_since.is_some_and(|since| now >= since + STUCK)
    }

    /// Appends a frame. It shares a segment with the one before, if that is still waiting.
    pub fn write(&mut self, mut bytes: usize) {
        while bytes > 0 {
            let has_room = |last: &Segment| !last.is_sent && (1..SEGMENT_BYTES).contains(&last.bytes);
            if !self.segments.back().is_some_and(has_room) {
                self.unsent.push_back(self.acknowledged + self.segments.len());
                self.segments.push_back(Segment::default());
            }
            let last = self.segments.back_mut().expect("there is one with room");
            let part = bytes.min(SEGMENT_BYTES - last.bytes);
            last.bytes += part;
            bytes -= part;
            last.frames += usize::from(bytes == 0);
        }
    }

    /// The next packet that the window allows, and the size of its payload.
    pub fn transmit(&mut self, now: Duration) -> Option<(Transmission, usize)> {
        let window = if self.is_established() { self.window as usize } else { 1 };
        if self.in_flight.len() >= window {
            return None;
        }
        let index =
            std::iter::from_fn(|| self.unsent.pop_front()).find(|&index| index >= self.acknowledged)?;
        self.transmissions += 1;
        let transmission = Transmission { serial: self.transmissions, segment: index, sent_at: now };
        self.in_flight.push_back(transmission);
        self.deadline = self.deadline.or_else(|| Some(self.next_deadline(now)));
        let segment = &mut self.segments[index - self.acknowledged];
        segment.is_sent = true;
        Some((transmission, segment.bytes))
    }

    /// A packet arrives. Returns how many frames that completes, and the answer.
    pub fn receive(&mut self, transmission: Transmission) -> (usize, Acknowledgement) {
        if let Some(offset) = transmission.segment.checked_sub(self.acknowledged) {
            self.segments[offset].is_received = true;
        }
        let mut frames = 0;
        while let Some(next) =
            self.segments.get(self.received - self.acknowledged).filter(|next| next.is_received)
        {
            frames += next.frames;
            self.received += 1;
        }
        (frames, Acknowledgement { of: transmission, received: self.received })
    }

    /// An answer arrives. It settles the fate of every packet up to the one that it answers.
    pub fn acknowledge(&mut self, Acknowledgement { of, received }: Acknowledgement, now: Duration) {
        let sample = now.saturating_sub(of.sent_at);
        self.round_trip = Some(self.round_trip.map_or((sample, sample / 2), |(mean, deviation)| {
            ((7 * mean + sample) / 8, (3 * deviation + mean.abs_diff(sample)) / 4)
        }));
        self.segments.drain(..received.saturating_sub(self.acknowledged));
        self.acknowledged = self.acknowledged.max(received);
        let settled = self.in_flight.partition_point(|sent| sent.serial <= of.serial);
        for sent in self.in_flight.drain(..settled).rev() {
            let offset = sent.segment.checked_sub(self.acknowledged);
            if offset.is_none_or(|offset| self.segments[offset].is_received) {
                self.window += if self.window < self.slow_start_limit { 1.0 } else { self.window.recip() };
                continue;
            }
            self.unsent.push_front(sent.segment);
            if sent.serial > self.recovery {
                self.slow_start_limit = (self.window / 2.0).max(2.0);
                (self.window, self.recovery) = (self.slow_start_limit, self.transmissions);
            }
        }
        (self.timeouts, self.silent_since) = (0, None);
        self.deadline = (!self.in_flight.is_empty()).then(|| self.next_deadline(now));
    }

    /// The deadline has passed.
    pub fn time_out(&mut self) {
        for sent in self.in_flight.drain(..).rev() {
            self.unsent.push_front(sent.segment);
        }
        if self.timeouts == 0 {
            self.slow_start_limit = (self.window / 2.0).max(2.0);
        }
        (self.window, self.recovery, self.deadline) = (1.0, self.transmissions, None);
        self.timeouts += 1;
    }

    fn next_deadline(&mut self, now: Duration) -> Duration {
        let silent_since = *self.silent_since.get_or_insert(now);
        if !self.is_established() {
            return now + CONNECT_PERIOD;
        }
        let first = self
            .round_trip
            .map_or(FIRST_TIMEOUT, |(mean, deviation)| mean + LEAST_TIMEOUT.max(4 * deviation));
        (now + first * (1 << self.timeouts)).min(silent_since + STUCK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_double_until_the_connection_is_stuck() {
        let (mut flow, mut now, mut times_ms) = (Flow::new(false), Duration::ZERO, Vec::new());
        flow.write(8);
        let first = flow.transmit(now).unwrap().0;
        let answer = flow.receive(first).1;
        flow.acknowledge(answer, now);
        flow.write(8);
        while !flow.is_stuck(now) {
            assert_eq!(std::iter::from_fn(|| flow.transmit(now)).count(), 1);
            now = flow.deadline.unwrap();
            times_ms.push(now.as_millis());
            flow.time_out();
        }
        assert_eq!(times_ms, [200, 600, 1400, 2000]);
    }

    #[test]
    fn a_later_packet_reveals_a_loss_and_frames_wait_for_the_repair() {
        let (mut flow, now) = (Flow::new(false), Duration::ZERO);
        (0..2).for_each(|_| flow.write(SEGMENT_BYTES));
        let [_lost, second] = [(); 2].map(|()| flow.transmit(now).unwrap().0);
        let (frames, answer) = flow.receive(second);
        assert_eq!(frames, 0);
        flow.acknowledge(answer, now);
        let again = flow.transmit(now).unwrap().0;
        assert_eq!(flow.receive(again).0, 2);
        assert!(flow.transmit(now).is_none());
    }
}
