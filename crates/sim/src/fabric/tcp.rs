//! One direction of a TCP connection, packet by packet, with Linux's timers.
//!
//! It is Reno with selective acknowledgements. A loss that a later packet reveals halves the congestion window. A loss
//! that nothing reveals waits for a timeout, which doubles each time. So do the probes of a shut receive window.

use std::collections::VecDeque;
use std::time::Duration;

/// The payload of a jumbo frame.
const SEGMENT_BYTES: usize = 8_900;

const INITIAL_WINDOW_SEGMENTS: f64 = 10.0;

/// The timeout before any round trip has been measured, the least that is added to one, and the longest.
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
struct Segment {
    /// The receiver takes it. A segment that is sent with no data ends the stream.
    data: Vec<u8>,
    bytes: usize,
    /// Where in the stream its write began. A receive window that admits the start of a write admits all of it.
    write_start: u64,
    written_at: Duration,
    is_sent: bool,
    is_received: bool,
}

/// One transmission of a segment.
#[derive(Clone, Copy, Debug)]
pub struct Transmission {
    /// It grows with each transmission of the flow.
    serial: u64,
    segment: usize,
    pub sent_at: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Acknowledgement {
    /// `None` if it only tells of the receive window.
    pub of: Option<Transmission>,
    /// How many segments have arrived in order.
    received: usize,
    /// How much the receiving process has read.
    read_bytes: u64,
}

#[derive(Clone, Copy)]
pub struct RoundTrips {
    pub shortest: Duration,
    pub mean: Duration,
    deviation: Duration,
}

/// Both ends' state. Packets of a flow never overtake each other.
#[derive(Default)]
pub struct Flow {
    segment_bytes: usize,
    /// The size of the send buffer, and of the receive window.
    buffer_bytes: u64,

    /// Those from `acknowledged` on.
    segments: VecDeque<Segment>,
    acknowledged: usize,
    pub written_bytes: u64,
    pub unacknowledged_bytes: usize,
    /// `read_bytes`, as the sender last heard it.
    known_read_bytes: u64,
    unsent: VecDeque<usize>,
    in_flight: VecDeque<Transmission>,
    transmissions: u64,
    pub resent_packets: u32,
    /// The congestion window, in segments.
    window: f64,
    slow_start_limit: f64,
    /// Losses among transmissions up to this one have already narrowed the window.
    recovery: u64,
    pub round_trips: Option<RoundTrips>,
    /// In a row.
    pub timeouts: u32,
    /// When the last acknowledgement came.
    pub heard_at: Duration,
    /// When what is in flight counts as lost, or a shut window is probed.
    pub deadline: Option<Duration>,
    /// When its node's own queue lets the next packet leave.
    pub queued_until: Duration,

    received: usize,
    pub received_bytes: u64,
    read_bytes: u64,
}

impl Flow {
    /// A flow of jumbo frames, which starts slowly.
    pub fn of_packets(buffer_bytes: usize) -> Self {
        Self { window: INITIAL_WINDOW_SEGMENTS, ..Self::of_bursts(buffer_bytes, SEGMENT_BYTES) }
    }

    /// A flow that is cheaper to simulate: a segment stands for up to `burst_bytes` of packets, and there is no slow start.
    pub fn of_bursts(buffer_bytes: usize, burst_bytes: usize) -> Self {
        Self {
            segment_bytes: burst_bytes.max(SEGMENT_BYTES),
            buffer_bytes: buffer_bytes as u64,
            window: f64::INFINITY,
            slow_start_limit: f64::INFINITY,
            ..Self::default()
        }
    }

    /// Whether the send buffer takes another write, which may be of any size.
    pub fn has_room(&self) -> bool {
        (self.unacknowledged_bytes as u64) < self.buffer_bytes
    }

    /// Appends bytes. They share a segment with the ones before, if that is still waiting.
    pub fn write(&mut self, mut data: &[u8], write_start: u64, now: Duration) {
        self.written_bytes += data.len() as u64;
        self.unacknowledged_bytes += data.len();
        while !data.is_empty() {
            if self.segments.back().is_none_or(|last| last.is_sent || last.bytes == self.segment_bytes) {
                self.add_segment(write_start);
            }
            let last = self.segments.back_mut().expect("there is one with room");
            let (part, rest) = data.split_at(data.len().min(self.segment_bytes - last.bytes));
            last.data.extend_from_slice(part);
            (last.bytes, last.written_at, data) = (last.data.len(), now, rest);
        }
    }

    /// Appends the end of the stream.
    pub fn finish(&mut self) {
        self.add_segment(0);
    }

    /// Ends the stream before what was written after `time`, since the writer did not live to write that.
    pub fn unwrite_after(&mut self, time: Duration) {
        for segment in self.segments.iter_mut().filter(|segment| segment.written_at > time) {
            segment.data.clear();
        }
    }

    fn add_segment(&mut self, write_start: u64) {
        self.unsent.push_back(self.acknowledged + self.segments.len());
        self.segments.push_back(Segment { write_start, ..Segment::default() });
    }

    /// The next packet that the windows and the rate limit allow, and the size of its payload.
    pub fn transmit(&mut self, now: Duration) -> Option<(Transmission, usize)> {
        while self.unsent.front().is_some_and(|&index| index < self.acknowledged) {
            self.unsent.pop_front();
        }
        let index = *self.unsent.front()?;
        if self.held_until(now).is_some() {
            return None;
        }
        self.start_timer(now);
        if self.in_flight.len() >= self.window as usize || !self.is_admitted(index) {
            return None;
        }
        self.unsent.pop_front();
        self.transmissions += 1;
        let segment = &mut self.segments[index - self.acknowledged];
        // A process's clock runs ahead of the network's during its turn.
        let sent_at = now.max(segment.written_at);
        let transmission = Transmission { serial: self.transmissions, segment: index, sent_at };
        self.in_flight.push_back(transmission);
        self.resent_packets += u32::from(std::mem::replace(&mut segment.is_sent, true));
        Some((transmission, segment.bytes))
    }

    /// Until when the node's queue holds back a packet.
    pub fn held_until(&self, now: Duration) -> Option<Duration> {
        (now < self.queued_until && !self.unsent.is_empty()).then_some(self.queued_until)
    }

    fn is_admitted(&self, index: usize) -> bool {
        self.segments[index - self.acknowledged].write_start < self.known_read_bytes + self.buffer_bytes
    }

    /// Whether all that waits does so because the receiver has said that it has no room.
    pub fn has_zero_window(&self) -> bool {
        !self.segments.is_empty() && !self.is_admitted(self.acknowledged)
    }

    /// Whether no packet is on its way, or about to be sent again.
    pub fn is_at_rest(&self) -> bool {
        self.segments.is_empty() || self.has_zero_window()
    }

    /// A packet arrives.
    pub fn receive(&mut self, transmission: Transmission) {
        if let Some(offset) = transmission.segment.checked_sub(self.acknowledged) {
            self.segments[offset].is_received = true;
        }
    }

    /// The data of the next segment, if that has arrived. It is empty at the end of the stream.
    pub fn next_in_order(&mut self) -> Option<Vec<u8>> {
        let next =
            self.segments.get_mut(self.received - self.acknowledged).filter(|next| next.is_received)?;
        self.received += 1;
        self.received_bytes += next.data.len() as u64;
        Some(std::mem::take(&mut next.data))
    }

    /// The receiving process has read some bytes. Returns whether the sender must be told that there is room.
    pub fn note_read(&mut self, bytes: usize) -> bool {
        self.read_bytes += bytes as u64;
        2 * (self.received_bytes - self.known_read_bytes) >= self.buffer_bytes
    }

    /// What the receiver would now say.
    pub fn answer(&self, of: Option<Transmission>) -> Acknowledgement {
        Acknowledgement { of, received: self.received, read_bytes: self.read_bytes }
    }

    /// An answer arrives. It settles the fate of every packet up to the one that it answers.
    pub fn acknowledge(
        &mut self,
        Acknowledgement { of, received, read_bytes }: Acknowledgement,
        now: Duration,
    ) {
        let fresh = self.segments.drain(..received.saturating_sub(self.acknowledged));
        self.unacknowledged_bytes -= fresh.map(|segment| segment.bytes).sum::<usize>();
        self.acknowledged = self.acknowledged.max(received);
        let was_shut = self.has_zero_window();
        (self.known_read_bytes, self.heard_at) = (self.known_read_bytes.max(read_bytes), now);
        let is_settled =
            |sent: &&Transmission| sent.segment < received || of.is_some_and(|of| sent.serial <= of.serial);
        let settled = self.in_flight.iter().take_while(is_settled).count();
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
        if let Some(of) = of {
            self.note_round_trip(now.saturating_sub(of.sent_at));
        }
        if of.is_some() || settled > 0 || was_shut && !self.has_zero_window() {
            self.stop_timer();
            if !self.in_flight.is_empty() {
                self.start_timer(now);
            }
        }
    }

    pub fn note_round_trip(&mut self, sample: Duration) {
        let first = RoundTrips { shortest: sample, mean: sample, deviation: sample / 2 };
        self.round_trips =
            Some(self.round_trips.map_or(first, |RoundTrips { shortest, mean, deviation }| RoundTrips {
                shortest: shortest.min(sample),
                mean: (7 * mean + sample) / 8,
                deviation: (3 * deviation + mean.abs_diff(sample)) / 4,
            }));
    }

    /// The deadline has passed.
    pub fn time_out(&mut self) {
        if !self.in_flight.is_empty() {
            if self.timeouts == 0 {
                self.slow_start_limit = (self.window / 2.0).max(2.0);
            }
            (self.window, self.recovery) = (1.0, self.transmissions);
        }
        for sent in self.in_flight.drain(..).rev() {
            self.unsent.push_front(sent.segment);
        }
        (self.timeouts, self.deadline) = (self.timeouts + 1, None);
    }

    /// Sets the deadline, unless there is one.
    pub fn start_timer(&mut self, now: Duration) {
        self.deadline = self.deadline.or_else(|| Some(now + self.timeout()));
    }

    pub fn stop_timer(&mut self) {
        (self.timeouts, self.deadline) = (0, None);
    }

    /// How long it now waits for an answer.
    pub fn timeout(&self) -> Duration {
        let first =
            self.round_trips.map_or(FIRST_TIMEOUT, |it| it.mean + LEAST_TIMEOUT.max(4 * it.deviation));
        LONGEST_TIMEOUT.min(first * 2u32.saturating_pow(self.timeouts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::ZERO;

    fn write(flow: &mut Flow, data: &[u8]) {
        flow.write(data, flow.written_bytes, START);
    }

    /// Lets a packet and its answer arrive, and returns the bytes that this completes.
    fn deliver(flow: &mut Flow, transmission: Transmission) -> Vec<u8> {
        flow.receive(transmission);
        let data = std::iter::from_fn(|| flow.next_in_order()).flatten().collect();
        flow.acknowledge(flow.answer(Some(transmission)), START);
        data
    }

    #[test]
    fn timeouts_double() {
        let (mut flow, mut now, mut times_ms) = (Flow::of_packets(1 << 20), START, Vec::new());
        flow.note_round_trip(Duration::ZERO);
        write(&mut flow, &[0; 8]);
        for _ in 0..4 {
            assert_eq!(std::iter::from_fn(|| flow.transmit(now)).count(), 1);
            now = flow.deadline.unwrap();
            times_ms.push(now.as_millis());
            flow.time_out();
        }
        assert_eq!((times_ms, flow.resent_packets), (vec![200, 600, 1400, 3000], 3));
    }

    #[test]
    fn a_later_packet_reveals_a_loss_and_bytes_wait_for_the_repair() {
        let (mut flow, data) = (Flow::of_packets(1 << 20), [[1; SEGMENT_BYTES], [2; SEGMENT_BYTES]].concat());
        write(&mut flow, &data);
        let [_lost, second] = [(); 2].map(|()| flow.transmit(START).unwrap().0);
        assert!(deliver(&mut flow, second).is_empty());
        let again = flow.transmit(START).unwrap().0;
        assert_eq!(deliver(&mut flow, again), data);
        assert!(flow.transmit(START).is_none());
    }

    #[test]
    fn a_receiver_that_does_not_read_shuts_the_window() {
        let mut flow = Flow::of_packets(100);
        write(&mut flow, &[0; 150]);
        let first = flow.transmit(START).unwrap().0;
        assert!(!flow.has_room());
        deliver(&mut flow, first);
        write(&mut flow, &[0; 1]);
        assert!(flow.transmit(START).is_none() && flow.has_zero_window() && flow.deadline.is_some());
        assert!(flow.note_read(150));
        flow.acknowledge(flow.answer(None), START);
        assert!(flow.transmit(START).is_some());
    }
}
