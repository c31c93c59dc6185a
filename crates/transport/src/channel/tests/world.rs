//! A seeded network in virtual time, with as much of TCP as channels can notice: handshakes, windows, timeouts that
//! double, resets that may be lost, a bounded accept queue, and one queue at each host's port.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, IoSlice};
use std::net::{Ipv6Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use shoal_plan::Lane;
use shoal_wire::Process;

use crate::link::{Clock, Connect, Ending, Interest, Link, Receipt, Span, Token};

const BUFFER_BYTES: usize = 128 << 10;
const RTO: Duration = Duration::from_millis(200);
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(20);
const SYN_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Weather {
    pub latency: Duration,
    /// How long a packet keeps the receiver's port busy.
    pub packet_time: Duration,
    pub packet_bytes: usize,
    /// If there is one, the port drops a full packet that would wait for longer. Others always fit, and take no time.
    pub queue: Option<Duration>,
    /// How many packets in a thousand are lost.
    pub loss: u64,
    pub damage: u64,
    /// Packets with more data are lost. `None` loses handshakes too.
    pub passes_bytes: Option<usize>,
    /// A flow falls silent once it has carried so much.
    pub flow_bytes: usize,
    pub accept_queue: usize,
    /// How much a host holds that its process has not read.
    pub window_bytes: usize,
}

impl Weather {
    pub const FINE: Self = Self {
        latency: Duration::from_micros(50),
        packet_time: Duration::ZERO,
        packet_bytes: 32 << 10,
        queue: None,
        loss: 0,
        damage: 0,
        passes_bytes: Some(usize::MAX),
        flow_bytes: usize::MAX,
        accept_queue: 4096,
        window_bytes: BUFFER_BYTES,
    };
}

/// One end of a connection. The other's index differs in the lowest bit, and the initiator's is even.
#[derive(Default)]
struct End {
    host: Process,
    is_open: bool,
    is_closed: bool,
    is_dead: bool,
    error: Option<ErrorKind>,
    watch: Option<(u64, Interest)>,
    unacknowledged: VecDeque<u8>,
    acknowledged_bytes: usize,
    unread: VecDeque<u8>,
    received_bytes: usize,
    window_bytes: usize,
    /// One packet is in flight at a time. Timeouts for earlier ones are ignored.
    flight: Option<u64>,
    round_trip: Duration,
    sent_at: Duration,
    heard_at: Duration,
    resent_packets: u32,
    is_merging: bool,
    handshake_time: Option<Duration>,
}

enum Packet {
    Syn,
    SynAck,
    Data(usize, Vec<u8>),
    Ack { bytes: usize, window_bytes: usize },
    Reset,
}

enum Happening {
    Arrival(Packet),
    Timeout(u64, Duration),
}

#[derive(Default)]
pub struct Host {
    pub alarm: Option<Duration>,
    pub is_gone: bool,
    /// Whether it fails to listen again once it has turned its callers away.
    pub cannot_listen: bool,
    /// Whether its full packets are lost.
    pub loses_full_packets: bool,
    /// Whether all that it sends is lost.
    pub is_mute: bool,
    pub streams: Vec<usize>,
    /// How many streams its program has left it the files for.
    pub files: Option<usize>,
    is_listening: bool,
    accept_queue: VecDeque<usize>,
    port_free_at: Duration,
}

impl Host {
    fn find_file(&self) -> io::Result<()> {
        let is_out = self.files.is_some_and(|files| self.streams.len() >= files);
        if is_out { Err(rustix::io::Errno::MFILE.into()) } else { Ok(()) }
    }
}

pub struct World {
    pub now: Duration,
    pub weather: Weather,
    pub hosts: Vec<Host>,
    /// For a sender and a receiver, what takes the place of the weather's `passes_bytes`.
    pub bad_links: BTreeMap<[Process; 2], Option<usize>>,
    pub connects: usize,
    pub packets: usize,
    pub written_bytes: usize,
    /// How often a host has been told to acknowledge at once.
    pub prompt_acks: usize,
    ends: Vec<End>,
    agenda: BTreeMap<(Duration, u64), (usize, Happening)>,
    serial: u64,
    dice: u64,
}

impl World {
    pub fn new(hosts: usize, weather: Weather, seed: u64) -> Self {
        let (connects, packets, written_bytes, ends, agenda, serial) = Default::default();
        let hosts = (0..hosts).map(|_| Host::default()).collect();
        let now = Duration::from_secs(1000) + Duration::from_millis(seed * 37 % 600);
        Self {
            now,
            weather,
            hosts,
            bad_links: BTreeMap::new(),
            connects,
            packets,
            written_bytes,
            prompt_acks: 0,
            ends,
            agenda,
            serial,
            dice: seed,
        }
    }

    /// A number below `bound`.
    pub fn draw(&mut self, bound: usize) -> usize {
        self.dice = self.dice.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let bits = (self.dice ^ self.dice >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (bits ^ bits >> 31) as usize % bound
    }

    /// Silences a host's present connections for ever.
    pub fn kill_flows(&mut self, host: Process) {
        for &end in &self.hosts[host].streams {
            (self.ends[end].is_dead, self.ends[end ^ 1].is_dead) = (true, true);
        }
    }

    /// Resets a host's ends of its connections, and throws away what it had not read. Its peers are not told.
    pub fn reset(&mut self, host: Process) {
        for &end in &self.hosts[host].streams {
            self.ends[end].error = Some(ErrorKind::ConnectionReset);
            self.ends[end].unread.clear();
        }
    }

    /// Keeps a host's port busy for a while.
    pub fn jam(&mut self, host: Process, time: Duration) {
        self.hosts[host].port_free_at = self.now + time;
    }

    /// How long a packet for a host would now wait at its port.
    pub fn queue_depth(&self, host: Process) -> Duration {
        self.hosts[host].port_free_at.saturating_sub(self.now)
    }

    /// How many of the bytes that a host has sent on its open streams have arrived.
    pub fn delivered_bytes(&self, host: Process) -> usize {
        self.hosts[host].streams.iter().map(|&end| self.ends[end].acknowledged_bytes).sum()
    }

    /// Whether any open stream may merge its writes.
    pub fn is_merging(&self) -> bool {
        self.ends.iter().any(|end| end.is_merging && !end.is_closed)
    }

    pub fn next_time(&self) -> Option<Duration> {
        self.agenda.keys().next().map(|key| key.0)
    }

    pub fn advance_to(&mut self, time: Duration) {
        self.now = self.now.max(time);
        while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= self.now) {
            match entry.remove() {
                (end, Happening::Arrival(packet)) => self.arrive(end, packet),
                (end, Happening::Timeout(flight, wait)) if self.ends[end].flight == Some(flight) => {
                    self.ends[end].resent_packets += 1;
                    self.transmit(end, 2 * wait);
                }
                _ => {}
            }
        }
    }

    fn schedule(&mut self, time: Duration, end: usize, happening: Happening) {
        self.serial += 1;
        self.agenda.insert((time, self.serial), (end, happening));
    }

    fn post(&mut self, from: usize, mut packet: Packet) {
        self.packets += 1;
        let (weather, mut bytes) = (self.weather, 0);
        if let Packet::Data(start, data) = &mut packet {
            bytes = data.len();
            self.ends[from].is_dead |= *start + bytes > weather.flow_bytes;
            if bytes > 0 && (self.draw(1000) as u64) < weather.damage {
                data[bytes - 1 - self.draw(bytes.min(8))] ^= 4;
            }
        }
        let link = self.bad_links.get(&[from, from ^ 1].map(|end| self.ends[end].host));
        let passes = link.unwrap_or(&weather.passes_bytes).is_some_and(|most| bytes <= most)
            && !self.ends[from].is_dead;
        let is_full = bytes == weather.packet_bytes;
        let sender = &self.hosts[self.ends[from].host];
        let passes = passes && !sender.is_mute && !(is_full && sender.loses_full_packets);
        if passes && self.draw(1000) as u64 >= weather.loss {
            let port = &mut self.hosts[self.ends[from ^ 1].host].port_free_at;
            match weather.queue {
                Some(queue) if is_full && *port > self.now + queue => return,
                Some(_) if !is_full => *port = self.now.max(*port),
                _ => *port = self.now.max(*port) + weather.packet_time,
            }
            let time = *port + weather.latency;
            self.schedule(time, from ^ 1, Happening::Arrival(packet));
        }
    }

    /// Sends a SYN, a packet of data or a probe of a shut window, and again after `wait`.
    fn transmit(&mut self, index: usize, wait: Duration) {
        let (flight, end) = (self.serial + 1, &mut self.ends[index]);
        end.flight = None;
        let packet = match end.unacknowledged.len().min(end.window_bytes).min(self.weather.packet_bytes) {
            _ if end.error.is_some() || end.is_closed && wait > ORPHAN_TIMEOUT => return,
            _ if !end.is_open => Packet::Syn,
            0 if end.unacknowledged.is_empty() => return,
            bytes => {
                Packet::Data(end.acknowledged_bytes, end.unacknowledged.range(..bytes).copied().collect())
            }
        };
        end.flight = Some(flight);
        self.schedule(self.now + wait, index, Happening::Timeout(flight, wait));
        self.post(index, packet);
    }

    fn start_flight(&mut self, index: usize) {
        self.ends[index].sent_at = self.now;
        self.transmit(index, RTO + self.ends[index].round_trip);
    }

    fn acknowledge(&mut self, index: usize) {
        let end = &self.ends[index];
        self.post(
            index,
            Packet::Ack {
                bytes: end.received_bytes,
                window_bytes: self.weather.window_bytes - end.unread.len(),
            },
        );
    }

    fn arrive(&mut self, index: usize, packet: Packet) {
        let (now, end) = (self.now, &mut self.ends[index]);
        let host = &mut self.hosts[end.host];
        let is_full = !end.is_open && index % 2 == 1 && host.accept_queue.len() >= self.weather.accept_queue;
        match packet {
            Packet::Reset => {
                end.error =
                    Some(if end.is_open { ErrorKind::ConnectionReset } else { ErrorKind::ConnectionRefused });
            }
            Packet::Ack { .. } if end.error.is_some() => {}
            Packet::Data(..) if end.is_closed => self.post(index, Packet::Reset),
            _ if end.error.is_some() || host.is_gone => self.post(index, Packet::Reset),
            _ if is_full => {}
            Packet::Syn => self.post(index, Packet::SynAck),
            Packet::SynAck if end.is_open => {}
            Packet::SynAck => {
                (end.is_open, end.flight, end.round_trip) = (true, None, 2 * self.weather.latency);
                end.handshake_time = (end.resent_packets == 0).then(|| now - end.sent_at);
            }
            Packet::Data(start, data) => {
                if !std::mem::replace(&mut end.is_open, true) {
                    end.round_trip = 2 * self.weather.latency;
                    host.accept_queue.push_back(index);
                }
                let fresh = data.get(end.received_bytes - start..).unwrap_or_default();
                let fresh = &fresh[..fresh.len().min(self.weather.window_bytes - end.unread.len())];
                end.unread.extend(fresh);
                end.received_bytes += fresh.len();
                self.acknowledge(index);
            }
            Packet::Ack { bytes, window_bytes } => {
                let (fresh, was_shut) = (bytes.saturating_sub(end.acknowledged_bytes), end.window_bytes == 0);
                end.unacknowledged.drain(..fresh);
                end.acknowledged_bytes += fresh;
                (end.window_bytes, end.heard_at) = (window_bytes, now);
                // After a timeout the sample is ambiguous, but a queue's delay has to be learnt somehow.
                if fresh > 0 && self.weather.loss == 0 {
                    end.round_trip = now - end.sent_at;
                }
                if fresh > 0 || was_shut && window_bytes > 0 {
                    self.start_flight(index);
                }
            }
        }
    }
}

/// One process's link and clock.
#[derive(Clone)]
pub struct Access(pub Rc<RefCell<World>>, pub Process);

impl Clock for Access {
    fn now(&self) -> Duration {
        self.0.borrow().now
    }

    fn set_alarm(&mut self, time: Option<Duration>) {
        self.0.borrow_mut().hosts[self.1].alarm = time;
    }
}

impl Link for Access {
    type Stream = usize;

    fn connect(&mut self, peer: Process, _: Lane, _: Connect) -> io::Result<usize> {
        let world = &mut *self.0.borrow_mut();
        world.hosts[self.1].find_file()?;
        let index = world.ends.len();
        world.ends.extend([self.1, peer].map(|host| End {
            host,
            window_bytes: world.weather.window_bytes,
            ..End::default()
        }));
        world.hosts[self.1].streams.push(index);
        world.connects += 1;
        world.ends[index].sent_at = world.now;
        world.transmit(index, SYN_TIMEOUT);
        Ok(index)
    }

    fn is_open(&mut self, stream: &mut usize) -> io::Result<bool> {
        let end = &self.0.borrow().ends[*stream];
        end.error.map_or(Ok(end.is_open), |kind| Err(kind.into()))
    }

    fn addresses(&mut self, stream: &mut usize) -> io::Result<[SocketAddr; 2]> {
        Ok([*stream, *stream ^ 1].map(|end| (Ipv6Addr::from_bits(end as u128), 0).into()))
    }

    fn listen(&mut self, is_wanted: bool) -> io::Result<()> {
        self.0.borrow_mut().hosts[self.1].is_listening = is_wanted;
        Ok(())
    }

    fn accept(&mut self) -> io::Result<usize> {
        let host = &mut self.0.borrow_mut().hosts[self.1];
        host.find_file()?;
        let stream = host.accept_queue.pop_front().ok_or(ErrorKind::WouldBlock)?;
        host.streams.push(stream);
        Ok(stream)
    }

    fn turn_away(&mut self) -> io::Result<()> {
        let queue = std::mem::take(&mut self.0.borrow_mut().hosts[self.1].accept_queue);
        queue.into_iter().for_each(|stream| self.close(stream, Ending::Abort));
        let host = &mut self.0.borrow_mut().hosts[self.1];
        host.is_gone = host.cannot_listen;
        if host.is_gone { Err(ErrorKind::OutOfMemory.into()) } else { Ok(()) }
    }

    fn identify(&mut self, stream: usize, _: Process, _: Lane) -> usize {
        stream
    }

    fn write(&mut self, stream: &mut usize, parts: &[IoSlice]) -> io::Result<usize> {
        let world = &mut *self.0.borrow_mut();
        let end = &mut world.ends[*stream];
        let before = end.error.map_or(Ok(end.unacknowledged.len()), Err)?;
        for part in parts {
            end.unacknowledged.extend(&part[..part.len().min(BUFFER_BYTES - end.unacknowledged.len())]);
        }
        let bytes = end.unacknowledged.len() - before;
        world.written_bytes += bytes;
        if end.flight.is_none() {
            world.start_flight(*stream);
        }
        Ok(bytes)
    }

    fn read(&mut self, stream: &mut usize, room: Span) -> io::Result<usize> {
        let world = &mut *self.0.borrow_mut();
        let end = &mut world.ends[*stream];
        if end.unread.is_empty() {
            return Err(end.error.unwrap_or(ErrorKind::WouldBlock).into());
        }
        let (was_full, bytes) =
            (end.unread.len() == world.weather.window_bytes, end.unread.len().min(room.bytes));
        room.region.write(room.offset, &end.unread.make_contiguous()[..bytes]);
        end.unread.drain(..bytes);
        if was_full {
            world.acknowledge(*stream);
        }
        Ok(bytes)
    }

    fn receipt(&mut self, stream: &mut usize) -> Receipt {
        let world = self.0.borrow();
        let end = &world.ends[*stream];
        let is_shut = end.window_bytes == 0 && !end.unacknowledged.is_empty();
        Receipt {
            undelivered_bytes: end.unacknowledged.len(),
            zero_window_age: is_shut.then(|| world.now - end.heard_at),
            resent_packets: end.resent_packets,
        }
    }

    fn round_trip(&mut self, stream: &mut usize) -> Option<Duration> {
        self.0.borrow().ends[*stream].handshake_time
    }

    fn average_round_trip(&mut self, stream: &mut usize) -> Option<Duration> {
        Some(self.0.borrow().ends[*stream].round_trip)
    }

    fn merge_writes(&mut self, stream: &mut usize, is_wanted: bool) {
        self.0.borrow_mut().ends[*stream].is_merging = is_wanted;
    }

    fn acknowledge_now(&mut self, _: &mut usize) {
        self.0.borrow_mut().prompt_acks += 1;
    }

    fn mtu(&self) -> Option<usize> {
        Some(self.0.borrow().weather.packet_bytes)
    }

    fn close(&mut self, stream: usize, ending: Ending) {
        let world = &mut *self.0.borrow_mut();
        world.hosts[self.1].streams.retain(|&open| open != stream);
        let end = &mut world.ends[stream];
        end.is_closed = true;
        if ending == Ending::Abort && end.error.replace(ErrorKind::ConnectionAborted).is_none() && end.is_open
        {
            world.post(stream, Packet::Reset);
        }
    }

    fn watch(&mut self, stream: &mut usize, tag: u64, interest: Interest) -> io::Result<()> {
        self.0.borrow_mut().ends[*stream].watch = Some((tag, interest));
        Ok(())
    }

    fn poll(&mut self, ready: &mut Vec<Token>) {
        self.0.borrow().poll(self.1, false, ready);
    }
}

impl World {
    /// With `is_for_service`, only what would wake a service thread.
    pub fn poll(&self, host: Process, is_for_service: bool, ready: &mut Vec<Token>) {
        let host = &self.hosts[host];
        ready.extend((host.is_listening && !host.accept_queue.is_empty()).then_some(Token::Listener));
        ready.extend(host.alarm.filter(|&time| time <= self.now).map(|_| Token::Clock));
        for end in host.streams.iter().map(|&index| &self.ends[index]) {
            let Some((tag, Interest { write, is_urgent, is_full })) = end.watch else { continue };
            let can_move = !end.unread.is_empty() && !is_full
                || write && end.is_open && end.unacknowledged.len() < BUFFER_BYTES;
            if end.error.is_some() && (write || !is_full) || can_move && (is_urgent || !is_for_service) {
                ready.push(Token::Stream(tag));
            }
        }
    }
}
