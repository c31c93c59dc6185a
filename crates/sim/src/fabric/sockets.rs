//! TCP sockets as each kernel keeps them: handshakes, timers, resets, and what becomes of them when a process ends.
//!
//! Without weather, two shortcuts keep seeds fast. An acknowledgement takes no time, though a cut still stops it. And
//! no timer runs until the connection has lost a packet.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use shoal_transport::link::{Ending, Interest};
use shoal_wire::Process;

use super::network::Route;
use super::tcp::{Acknowledgement, Flow, Transmission};
use super::wiretap::Wiretap;
use super::world::{Happening, World};

/// However small a connection's buffers are, they hold a channel's handshake and a few acknowledgements.
const LEAST_BUFFER_BYTES: usize = 256;

/// A socket sends no more while its last packet has longer than this to wait in its own node, so that flows share a slow
/// link as they do under Linux's small queues. Without weather, it is also the longest that one segment takes to send.
const BURST: Duration = Duration::from_millis(10);

/// After so many timeouts in a row, the kernel gives up on a socket that its process has closed.
const ORPHAN_TIMEOUTS: u32 = 8;

/// One end of a connection. No two connections of a run have the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SocketId(pub usize);

impl SocketId {
    /// The other end.
    pub fn peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Connecting,
    /// The listener's end, until data comes. Its kernel keeps nothing for it before that.
    Unborn,
    Open,
    Failed(ErrorKind),
}

#[derive(Clone, Copy, Debug)]
pub enum Packet {
    /// With the time at which it was sent.
    Syn(Duration),
    /// The answer to the SYN of that time.
    SynAck(Duration),
    Data(Transmission),
    WindowProbe,
    Ack(Acknowledgement),
    Reset,
}

pub struct Socket {
    /// From its own process.
    pub route: Route,
    pub state: State,
    /// Whether its process has let go of it.
    is_closed: bool,
    /// What it sends.
    pub flow: Flow,
    pub wiretap: Wiretap,
    /// The segments that have arrived, and how much of the first has been read. An empty one is the end of the stream.
    pub unread: VecDeque<Vec<u8>>,
    pub read_offset: usize,
    pub unread_since: Duration,
    /// The tag that its process polls it by, and for what.
    pub watch: Option<(u64, Interest)>,
    /// Whether it is among its process's [`ready`](super::world::Host::ready) sockets.
    pub is_listed: bool,
    /// When its latest packet reaches the switch. No later one gets there sooner.
    latest_at: Duration,
    /// When the agenda next looks at its timers.
    alarm_at: Option<Duration>,
    has_timers: bool,
    /// Whether a packet or its answer has been lost at random since the last timeout.
    has_lost: bool,
}

impl Socket {
    fn is_at_end(&self) -> bool {
        matches!(self.state, State::Failed(_)) || self.unread.back().is_some_and(Vec::is_empty)
    }

    /// Whether a poll would report it.
    pub fn is_ready(&self) -> bool {
        self.watch.is_some_and(|(_, Interest { write, is_full, .. })| {
            !is_full && (!self.unread.is_empty() || self.is_at_end())
                || write && matches!(self.state, State::Failed(_))
                || write && self.state == State::Open && self.flow.has_room()
        })
    }

    /// Whether being ready wakes the service thread.
    pub fn is_urgent(&self) -> bool {
        self.is_at_end() || self.watch.is_some_and(|(_, interest)| interest.is_urgent)
    }

    fn is_gone(&self) -> bool {
        self.state == State::Unborn || self.is_closed && matches!(self.state, State::Failed(_))
    }
}

/// Both ends of every connection, until both are gone.
#[derive(Default)]
pub struct Sockets(Vec<Option<Box<[Socket; 2]>>>);

impl Sockets {
    pub fn get(&mut self, id: SocketId) -> Option<&mut Socket> {
        Some(&mut self.0[id.0 / 2].as_mut()?[id.0 % 2])
    }

    fn free_if_gone(&mut self, id: SocketId) {
        self.0[id.0 / 2].take_if(|ends| ends.iter().all(Socket::is_gone));
    }
}

impl Index<SocketId> for Sockets {
    type Output = Socket;

    fn index(&self, id: SocketId) -> &Socket {
        &self.0[id.0 / 2].as_ref().expect("the connection exists")[id.0 % 2]
    }
}

impl IndexMut<SocketId> for Sockets {
    fn index_mut(&mut self, id: SocketId) -> &mut Socket {
        self.get(id).expect("the connection exists")
    }
}

impl World {
    pub fn connect(&mut self, route: Route, now: Duration) -> SocketId {
        self.packets.connects += 1;
        let has_weather = self.hardware.weather.is_some();
        let buffer_bytes = self.hardware.connection_bytes.max(LEAST_BUFFER_BYTES);
        let burst_bytes = (self.hardware.link_bytes_per_second * BURST.as_secs_f64()) as usize;
        let end = |route, state| Socket {
            route,
            state,
            is_closed: false,
            flow: if has_weather {
                Flow::of_packets(buffer_bytes)
            } else {
                Flow::of_bursts(buffer_bytes, burst_bytes)
            },
            wiretap: Wiretap::default(),
            unread: VecDeque::new(),
            read_offset: 0,
            unread_since: now,
            watch: None,
            is_listed: false,
            latest_at: now,
            alarm_at: None,
            has_timers: has_weather,
            has_lost: false,
        };
        let id = SocketId(2 * self.sockets.0.len());
        self.sockets
            .0
            .push(Some(Box::new([end(route, State::Connecting), end(route.reversed(), State::Unborn)])));
        self.hosts[route.from].sockets.insert(id);
        self.send_syn(id, now);
        id
    }

    fn send_syn(&mut self, id: SocketId, now: Duration) {
        self.sockets[id].flow.start_timer(now);
        self.emit(id, Packet::Syn(now), 0, now);
        self.set_timer(id, now);
    }

    /// As in Linux, a socket that is closed with unread data is reset, and what it has yet to send is lost.
    pub fn close(&mut self, id: SocketId, ending: Ending, now: Duration) {
        let socket = &mut self.sockets[id];
        self.hosts[socket.route.from].sockets.remove(&id);
        (socket.is_closed, socket.watch) = (true, None);
        let has_unread_data = std::mem::take(&mut socket.unread).iter().any(|data| !data.is_empty());
        if socket.state == State::Open && ending == Ending::Flush && !has_unread_data {
            socket.flow.finish();
            self.transmit(id, now);
        } else {
            self.abort(id, now);
            self.sockets.free_if_gone(id);
        }
    }

    /// The kernel closes the sockets of a process that ends.
    pub fn close_sockets(&mut self, ended: Process, at: Duration) {
        self.hosts[ended].accept_queue.clear();
        for id in std::mem::take(&mut self.hosts[ended].sockets) {
            self.sockets[id].flow.unwrite_after(at);
            self.close(id, Ending::Flush, at);
        }
    }

    /// Resets both ends of the connections between two processes.
    pub fn reset(&mut self, a: Process, b: Process) {
        for (from, to) in [(a, b), (b, a)] {
            for id in self.hosts[from].sockets.clone() {
                if self.sockets[id].route.to == to {
                    self.sockets[id].state = State::Failed(ErrorKind::ConnectionReset);
                    self.announce(id, self.agenda.now());
                }
            }
        }
    }

    fn abort(&mut self, id: SocketId, now: Duration) {
        if std::mem::replace(&mut self.sockets[id].state, State::Failed(ErrorKind::ConnectionAborted))
            == State::Open
        {
            self.emit(id, Packet::Reset, 0, now);
        }
    }

    /// A packet reaches the kernel that has the socket `id`.
    pub fn receive_packet(&mut self, id: SocketId, packet: Packet) {
        let Some(&mut Socket { route, state, .. }) = self.sockets.get(id) else { return };
        let (now, is_listening) = (self.agenda.now(), self.hosts[route.from].ended_at.is_none());
        if !self.carries(route.to, route.from) {
            return self.note_cut(id, now);
        }
        match (state, packet) {
            (State::Failed(_) | State::Unborn, Packet::Reset | Packet::Ack(_)) => {}
            (State::Connecting, Packet::Reset) => {
                self.sockets[id].state = State::Failed(ErrorKind::ConnectionRefused)
            }
            (State::Open, Packet::Reset) => {
                self.sockets[id].state = State::Failed(ErrorKind::ConnectionReset)
            }
            (State::Unborn, Packet::Syn(sent_at)) if is_listening => {
                self.emit(id, Packet::SynAck(sent_at), 0, now)
            }
            (State::Unborn, Packet::Data(transmission)) if is_listening => {
                self.queue_for_accept(id);
                self.receive_data(id, transmission);
            }
            (State::Failed(_) | State::Unborn, _) => self.emit(id, Packet::Reset, 0, now),
            (State::Connecting, Packet::SynAck(sent_at)) => {
                let socket = &mut self.sockets[id];
                socket.state = State::Open;
                socket.flow.note_round_trip(now - sent_at);
                socket.flow.stop_timer();
                self.send_ack(id, None, now);
            }
            (State::Connecting, _) | (State::Open, Packet::Syn(_) | Packet::SynAck(_)) => {}
            (State::Open, Packet::Data(transmission)) => self.receive_data(id, transmission),
            (State::Open, Packet::WindowProbe) => self.send_ack(id, None, now),
            (State::Open, Packet::Ack(answer)) => self.receive_ack(id, answer, now),
        }
        self.announce(id, now);
        self.sockets.free_if_gone(id);
    }

    fn queue_for_accept(&mut self, id: SocketId) {
        self.sockets[id].state = State::Open;
        self.sockets[id].flow.round_trips = self.sockets[id.peer()].flow.round_trips;
        let process = self.sockets[id].route.from;
        self.hosts[process].sockets.insert(id);
        self.hosts[process].accept_queue.push_back(id);
        self.alert(process, self.agenda.now());
    }

    fn receive_data(&mut self, id: SocketId, transmission: Transmission) {
        let now = self.agenda.now();
        if self.sockets[id].is_closed {
            return self.abort(id, now);
        }
        self.sockets[id.peer()].flow.receive(transmission);
        while let Some(mut data) = self.sockets[id.peer()].flow.next_in_order() {
            self.tap(id.peer(), &mut data);
            let socket = &mut self.sockets[id];
            if socket.unread.is_empty() {
                socket.unread_since = now;
            }
            socket.unread.push_back(data);
        }
        self.send_ack(id, Some(transmission), now);
    }

    pub fn send_ack(&mut self, id: SocketId, of: Option<Transmission>, now: Duration) {
        let (route, sender) = (self.sockets[id].route, &self.sockets[id.peer()]);
        let mut answer = sender.flow.answer(of);
        if self.hardware.weather.is_some()
            || sender.state != State::Open
            || !self.carries(route.from, route.to)
        {
            return self.emit(id, Packet::Ack(answer), 0, now);
        }
        // The way back still counts in the round trip.
        if let Some(of) = &mut answer.of {
            of.sent_at = of.sent_at.saturating_sub(self.hardware.latency);
        }
        self.receive_ack(id.peer(), answer, now);
        self.announce(id.peer(), now);
    }

    fn receive_ack(&mut self, id: SocketId, answer: Acknowledgement, now: Duration) {
        self.sockets[id].flow.acknowledge(answer, now);
        self.transmit(id, now);
    }

    /// Sends all that the socket may.
    pub fn transmit(&mut self, id: SocketId, now: Duration) {
        while let Some((transmission, bytes)) = self.sockets[id].flow.transmit(now) {
            self.emit(id, Packet::Data(transmission), bytes, transmission.sent_at);
        }
        self.set_timer(id, now);
    }

    fn emit(&mut self, id: SocketId, packet: Packet, payload_bytes: usize, now: Duration) {
        let route = self.sockets[id].route;
        if !self.carries(route.from, route.to) || self.is_too_large(route, payload_bytes) {
            return self.note_cut(id, now);
        }
        let leaves_at = self.leave(route, payload_bytes, now);
        if payload_bytes > 0 {
            self.sockets[id].flow.queued_until = leaves_at.saturating_sub(BURST);
        }
        let latency = self.latency(route.from, route.to) + self.hardware.lane_delays[route.lane as usize];
        let at = (leaves_at + latency).max(self.sockets[id].latest_at);
        self.sockets[id].latest_at = at;
        if !self.send_packet(
            self.hosts[route.to].node,
            payload_bytes,
            at,
            Happening::Packet(id.peer(), packet),
        ) {
            let is_answer = matches!(packet, Packet::Ack(_) | Packet::SynAck(_));
            self.sockets[if is_answer { id.peer() } else { id }].has_lost = true;
        }
    }

    /// A cut has swallowed a packet of this connection, so both ends need their timers.
    fn note_cut(&mut self, id: SocketId, now: Duration) {
        for end in [id, id.peer()] {
            self.sockets[end].has_timers = true;
            self.set_timer(end, now);
        }
    }

    fn set_timer(&mut self, id: SocketId, now: Duration) {
        let Socket { flow, alarm_at, has_timers, .. } = &mut self.sockets[id];
        let deadline = flow.deadline.filter(|_| *has_timers || flow.has_zero_window());
        if let Some(at) = deadline.into_iter().chain(flow.held_until(now)).min()
            && alarm_at.is_none_or(|planned| at < planned)
        {
            *alarm_at = Some(at);
            self.agenda.add(at, Happening::Timer(id));
        }
    }

    pub fn check_timer(&mut self, id: SocketId) {
        let (now, Some(socket)) = (self.agenda.now(), self.sockets.get(id)) else { return };
        if socket.alarm_at.take_if(|at| *at <= now).is_none() || matches!(socket.state, State::Failed(_)) {
            return;
        }
        if socket.flow.deadline.is_none_or(|deadline| deadline > now) {
            return self.transmit(id, now);
        }
        if std::mem::take(&mut socket.has_lost) {
            let since = now.saturating_sub(socket.flow.timeout());
            self.note_timeout(self.carried_route(id), since..now);
        }
        let socket = &mut self.sockets[id];
        socket.flow.time_out();
        if socket.is_closed && socket.flow.timeouts > ORPHAN_TIMEOUTS {
            self.abort(id, now);
            return self.sockets.free_if_gone(id);
        } else if socket.state == State::Connecting {
            socket.flow.resent_packets += 1;
            self.send_syn(id, now);
        } else if socket.flow.has_zero_window() {
            self.emit(id, Packet::WindowProbe, 0, now);
        }
        self.transmit(id, now);
    }
}
