//! The system calls by which a process's channels reach its [sockets](super::sockets), and what wakes it for them.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice};
use std::net::{Ipv6Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use shoal_plan::Lane;
use shoal_transport::channel::is_bundle;
use shoal_transport::channel::record::PREFIX_BYTES;
use shoal_transport::link::{Clock, Connect, Ending, Interest, Link, Receipt, Span, Token};
use shoal_wire::Process;

use super::network::Route;
use super::sockets::{SocketId, State};
use super::world::World;

/// One process's [`Link`] and [`Clock`].
#[derive(Clone)]
pub struct Kernel {
    pub me: Process,
    pub world: Rc<RefCell<World>>,
}

impl Kernel {
    /// Fails unless a socket is open and has room.
    fn check_writable(&mut self, id: &mut SocketId) -> io::Result<()> {
        let has_room = self.is_open(id)? && self.world.borrow().sockets[*id].flow.has_room();
        if has_room { Ok(()) } else { Err(ErrorKind::WouldBlock.into()) }
    }
}

impl Clock for Kernel {
    fn now(&self) -> Duration {
        self.world.borrow().hosts[self.me].clock
    }

    fn set_alarm(&mut self, time: Option<Duration>) {
        self.world.borrow_mut().hosts[self.me].alarm = time;
    }
}

impl Link for Kernel {
    type Stream = SocketId;

    fn connect(&mut self, peer: Process, lane: Lane, _: Connect) -> io::Result<SocketId> {
        let (now, world) = (self.now(), &mut *self.world.borrow_mut());
        let id = world.connect(Route { from: self.me, to: peer, lane }, now);
        world.trace(self.me, format_args!("connects {id:?} to {peer} on {lane:?}"));
        Ok(id)
    }

    fn is_open(&mut self, id: &mut SocketId) -> io::Result<bool> {
        match self.world.borrow().sockets[*id].state {
            State::Failed(kind) => Err(kind.into()),
            state => Ok(state == State::Open),
        }
    }

    fn addresses(&mut self, id: &mut SocketId) -> io::Result<[SocketAddr; 2]> {
        Ok([*id, id.peer()].map(|end| (Ipv6Addr::from_bits(end.0 as u128), 0).into()))
    }

    fn listen(&mut self, is_wanted: bool) -> io::Result<()> {
        self.world.borrow_mut().hosts[self.me].is_listening = is_wanted;
        Ok(())
    }

    fn accept(&mut self) -> io::Result<SocketId> {
        let world = &mut *self.world.borrow_mut();
        let id = world.hosts[self.me].accept_queue.pop_front().ok_or(ErrorKind::WouldBlock)?;
        world.trace(self.me, format_args!("accepts {id:?} from {}", world.sockets[id].route.to));
        Ok(id)
    }

    fn turn_away(&mut self) -> io::Result<()> {
        while let Ok(id) = self.accept() {
            self.close(id, Ending::Abort);
        }
        Ok(())
    }

    fn identify(&mut self, id: SocketId, _: Process, _: Lane) -> SocketId {
        id
    }

    /// Takes each part whole or not at all.
    fn write(&mut self, id: &mut SocketId, parts: &[IoSlice]) -> io::Result<usize> {
        self.check_writable(id)?;
        let (now, world) = (self.now(), &mut *self.world.borrow_mut());
        if let Some(first) = parts.first() {
            world.note_hello(*id, first);
        }
        if world.refuses_relays && world.carried_route(*id) != world.sockets[*id].route {
            return Err(ErrorKind::ConnectionReset.into());
        }
        let (socket, mut bytes) = (&mut world.sockets[*id], 0);
        for part in parts {
            if !socket.flow.has_room() {
                break;
            }
            socket.wiretap.note_write(socket.flow.written_bytes, part);
            socket.flow.write(part, socket.flow.written_bytes, now);
            bytes += part.len();
        }
        world.transmit(*id, now);
        Ok(bytes)
    }

    fn write_frame(&mut self, id: &mut SocketId, prefix: &[u8], payload: Span) -> io::Result<usize> {
        self.check_writable(id)?;
        let (now, world) = (self.now(), &mut *self.world.borrow_mut());
        let socket = &mut world.sockets[*id];
        // A handshake's end or other records may come before the frame's own prefix.
        let (start, lead) = (socket.flow.written_bytes, prefix.len() - PREFIX_BYTES);
        socket.wiretap.note_write(start, &prefix[..lead]);
        socket.wiretap.note_write(start + lead as u64, &prefix[lead..]);
        socket.flow.write(prefix, start, now);
        socket.flow.write(&payload.region.to_vec(payload.offset, payload.bytes), start, now);
        world.transmit(*id, now);
        Ok(prefix.len() + payload.bytes)
    }

    /// As in Linux, what arrived before a reset can still be read.
    fn read(&mut self, id: &mut SocketId, room: Span) -> io::Result<usize> {
        let (now, world) = (self.now(), &mut *self.world.borrow_mut());
        let (socket, mut bytes) = (&mut world.sockets[*id], 0);
        if socket.unread.is_empty() {
            return Err(
                if let State::Failed(kind) = socket.state { kind } else { ErrorKind::WouldBlock }.into()
            );
        }
        while let Some(data) = socket.unread.front().filter(|data| !data.is_empty() && bytes < room.bytes) {
            let rest = &data[socket.read_offset..];
            let part = &rest[..rest.len().min(room.bytes - bytes)];
            room.region.write(room.offset + bytes, part);
            bytes += part.len();
            socket.read_offset += part.len();
            if socket.read_offset == data.len() {
                socket.unread.pop_front();
                socket.read_offset = 0;
            }
        }
        let lateness = now.saturating_sub(std::mem::replace(&mut socket.unread_since, now));
        let sender = &mut world.sockets[id.peer()];
        let (route, was_at_rest) = (sender.route, sender.flow.is_at_rest());
        if sender.flow.note_read(bytes) && world.sockets[*id].state == State::Open {
            world.send_ack(*id, None, now);
        }
        if was_at_rest && world.hardware.weather.is_some() {
            world.note_late_read(route, lateness);
        }
        Ok(bytes)
    }

    fn receipt(&mut self, id: &mut SocketId) -> Receipt {
        let flow = &self.world.borrow().sockets[*id].flow;
        Receipt {
            undelivered_bytes: flow.unacknowledged_bytes,
            zero_window_age: flow.has_zero_window().then(|| self.now().saturating_sub(flow.heard_at)),
            resent_packets: if flow.unacknowledged_bytes > 0 { flow.resent_packets } else { 0 },
        }
    }

    fn round_trip(&mut self, id: &mut SocketId) -> Option<Duration> {
        Some(self.world.borrow().sockets[*id].flow.round_trips?.shortest)
    }

    fn average_round_trip(&mut self, id: &mut SocketId) -> Option<Duration> {
        Some(self.world.borrow().sockets[*id].flow.round_trips?.mean)
    }

    fn close(&mut self, id: SocketId, ending: Ending) {
        let (now, world) = (self.now(), &mut *self.world.borrow_mut());
        world.trace(self.me, format_args!("closes {id:?} to {}", world.sockets[id].route.to));
        world.close(id, ending, now);
    }

    fn send_datagram(&mut self, id: &mut SocketId, _: Process, datagram: &[u8]) -> bool {
        let (now, world) = (self.now(), &mut *self.world.borrow_mut());
        world.send_datagram(world.sockets[*id].route, datagram, now);
        true
    }

    fn send_datagram_to(&mut self, to: Process, datagram: &[u8]) -> bool {
        let (now, route) = (self.now(), Route { from: self.me, to, lane: Lane::Small });
        self.world.borrow_mut().send_datagram_of(route, 0..0, datagram, now);
        true
    }

    fn read_datagram(&mut self, room: &mut [u8]) -> Option<usize> {
        let (now, world) = (self.now(), &mut *self.world.borrow_mut());
        let datagram = world.hosts[self.me].datagrams.pop_front()?;
        if is_bundle(&datagram) {
            // Those that poll would find their mail.
            let node = world.hosts[self.me].node;
            for process in world.directories[node].clone().residents(node) {
                world.nudge(process, now);
            }
        }
        room[..datagram.len()].copy_from_slice(&datagram);
        Some(datagram.len())
    }

    fn watch(&mut self, id: &mut SocketId, tag: u64, interest: Interest) -> io::Result<()> {
        let world = &mut *self.world.borrow_mut();
        world.sockets[*id].watch = Some((tag, interest));
        world.list_if_ready(*id);
        Ok(())
    }

    fn poll(&mut self, ready: &mut Vec<Token>) {
        let world = &mut *self.world.borrow_mut();
        world.unlist_idle_sockets(self.me);
        let host = &world.hosts[self.me];
        ready.extend((!host.datagrams.is_empty()).then_some(Token::Datagram));
        ready.extend(host.has_callers().then_some(Token::Listener));
        ready.extend(host.ready.iter().filter_map(|&id| Some(Token::Stream(world.sockets[id].watch?.0))));
        ready.extend(host.alarm.is_some_and(|time| time <= host.clock).then_some(Token::Clock));
    }
}

impl World {
    /// Wakes a socket's process if the socket is ready and the process listens for that.
    pub fn announce(&mut self, id: SocketId, now: Duration) {
        if self.list_if_ready(id) {
            let socket = &self.sockets[id];
            if socket.is_urgent() {
                self.alert(socket.route.from, now)
            } else {
                self.nudge(socket.route.from, now)
            }
        }
    }

    /// Gives a process its next turn at `latest`, or sooner for its alarm or for what it has left on its sockets.
    pub fn plan_poll(&mut self, process: Process, latest: Duration) {
        self.unlist_idle_sockets(process);
        let host = &self.hosts[process];
        let (now, alarm) = (host.clock, host.alarm);
        if host.has_callers() || host.ready.iter().any(|&id| self.sockets[id].is_urgent()) {
            self.alert(process, now);
        } else if !host.ready.is_empty() || !host.datagrams.is_empty() {
            self.nudge(process, now);
        }
        self.wake(process, alarm.map_or(latest, |time| time.min(latest)));
    }

    fn list_if_ready(&mut self, id: SocketId) -> bool {
        let socket = &mut self.sockets[id];
        let is_ready = socket.is_ready();
        if is_ready && !std::mem::replace(&mut socket.is_listed, true) {
            self.hosts[socket.route.from].ready.push(id);
        }
        is_ready
    }

    fn unlist_idle_sockets(&mut self, process: Process) {
        self.hosts[process].ready.retain(|&id| {
            let Some(socket) = self.sockets.get(id) else { return false };
            socket.is_listed = socket.is_ready();
            socket.is_listed
        });
    }
}
