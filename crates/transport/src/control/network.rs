//! The agent's side of the network for one term of the lease: packets, pings and probes, through the emulated switch if there
//! is one.

use std::os::fd::AsFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use shoal_engine::{Agent, Probe};
use shoal_os::descriptor::await_input;

use super::limits::{LEAST_EMULATED_DELAY, PACKET_BYTES, PACKETS_PER_TURN};
use super::messages::Author;
use super::packets::{Kind, Sender};
use super::ping::Trains;
use super::probes::Probes;
use super::{ControlFiles, NodeControl};
use crate::channel::is_behind_deep_queue;
use crate::emulation::Port;
use crate::tcp::endpoint::dscp_of;
use crate::tcp::poller::monotonic_time;

pub struct ControlNetwork<'a> {
    pub control: &'a NodeControl,
    sender: Sender,
    probes: Probes,
    pub trains: Trains,
    pub port: Option<Port>,
    /// The control messages that have come, and have yet to be handled.
    pub messages: Vec<(Author, Vec<u8>)>,
    /// What the emulator holds back, and until when.
    delayed: Vec<(Duration, Outgoing)>,
    buffer: Vec<u8>,
}

/// A packet or a probe, with the node that it is for.
enum Outgoing {
    Packet(usize, Vec<u8>),
    Probe(Probe),
}

impl<'a> ControlNetwork<'a> {
    pub fn new(control: &'a NodeControl) -> Self {
        let setup = &control.setup;
        let directory = &setup.directory;
        let port = setup.emulated_network.clone().and_then(|emulated_network| {
            Port::new(emulated_network, directory.clone(), directory.residents(setup.node).next()?)
        });
        let sender = Sender::new(directory.interface(setup.node, 0).clone());
        let probes =
            Probes::new(dscp_of(control.files.socket.unchecked())).with_reserve(control.reserve.clone());
        let (delayed, buffer) = (Vec::new(), vec![0; PACKET_BYTES]);
        Self {
            control,
            sender,
            probes,
            trains: Trains::default(),
            port,
            messages: Vec::new(),
            delayed,
            buffer,
        }
    }

    pub fn send(&mut self, kind: Kind, node: usize, bytes: &[u8]) {
        let packed = self.control.keys.pack(kind, self.control.setup.node, node, bytes);
        let delay =
            self.port.as_ref().map_or(Some(Duration::ZERO), |port| port.datagram_delay(node, packed.len()));
        self.dispatch(delay, Outgoing::Packet(node, packed));
    }

    pub fn probe(&mut self, probe: Probe) {
        self.trains.make_room_for_probes();
        let delay = self.port.as_ref().map_or(Some(Duration::ZERO), |port| port.probe_delay(probe.node));
        self.dispatch(delay, Outgoing::Probe(probe));
    }

    /// Sleeps until the eventfd rings, a packet comes or a probe ends, but not beyond `until`. It takes none
    /// of them, since they may be another holder's by then.
    pub fn wait(&self, until: Duration) -> Ready {
        let ControlFiles { block, socket, event_fd, .. } = &self.control.files;
        let inputs =
            [event_fd.as_fd(), socket.unchecked()].map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN));
        let probes = self.probes.sockets().map(|socket| PollFd::from_borrowed_fd(socket, PollFlags::OUT));
        let mut watched: Vec<_> = inputs.into_iter().chain(probes).collect();
        let until = self.delayed.iter().map(|(due, _)| *due).fold(until, Duration::min);
        let timeout =
            if self.probes.has_answers() { Duration::ZERO } else { until.saturating_sub(block.now()) };
        // An interrupted sleep is only a short one. But Linux refuses to watch more files than the process may open, and the
        // program may have lowered that limit. Then the probes are looked at after the sleep, which ends by the next tick.
        if poll(&mut watched, Timespec::try_from(timeout).ok().as_ref()) == Err(Errno::INVAL) {
            let [event_fd, _] = await_input([event_fd.as_fd(), socket.unchecked()], 2, Some(timeout));
            return Ready { event_fd, probes: self.probes.have_ended() };
        }
        let is_ready: Vec<_> = watched.iter().map(|file| !file.revents().is_empty()).collect();
        Ready { event_fd: is_ready[0], probes: is_ready[2..].to_vec() }
    }

    /// Gives the agent the packets and answers that have come, and keeps the control messages. Returns
    /// whether any needs a turn. An answer to a probe does not: the agent reads those at its next tick, and
    /// each turn saves all its state.
    pub fn deliver(&mut self, ready: &Ready, agent: &mut Agent) -> bool {
        let NodeControl { files, setup, keys, .. } = self.control;
        let now = files.block.now();
        for probe in self.probes.finish(&ready.probes, now) {
            agent.probe_answered(probe);
        }
        let mut needs_turn = false;
        for _ in 0..PACKETS_PER_TURN {
            let Ok(socket) = files.socket.get() else { break };
            let Ok((length, _)) = recv(socket, &mut self.buffer[..], RecvFlags::DONTWAIT) else {
                break;
            };
            let Some((kind, from, bytes)) = keys.unpack(setup.node, &self.buffer[..length]) else { continue };
            match kind {
                Kind::Owner => self.messages.push((Author::Owner, bytes.to_vec())),
                _ if from >= setup.directory.nodes().len() => {}
                Kind::Agent => needs_turn |= agent.receive(from, bytes),
                Kind::Note => self.messages.push((Author::Node(from), bytes.to_vec())),
                Kind::Ping => {
                    let ping = bytes.to_vec();
                    self.accept_ping(from, &ping);
                }
            }
            needs_turn |= matches!(kind, Kind::Owner | Kind::Note);
        }
        self.release_delayed(now);
        needs_turn
    }

    /// Sends now, or after `delay`. `None` means that the emulator has lost the packet.
    fn dispatch(&mut self, delay: Option<Duration>, outgoing: Outgoing) {
        match delay {
            Some(delay) if delay < LEAST_EMULATED_DELAY => self.transmit(outgoing),
            Some(delay) => self.delayed.push((self.control.files.block.now() + delay, outgoing)),
            None => {}
        }
    }

    fn release_delayed(&mut self, now: Duration) {
        for (_, outgoing) in self.delayed.extract_if(.., |(due, _)| *due <= now).collect::<Vec<_>>() {
            self.transmit(outgoing);
        }
    }

    fn transmit(&mut self, outgoing: Outgoing) {
        match outgoing {
            Outgoing::Packet(node, packed) => self.transmit_packet(node, &packed),
            Outgoing::Probe(probe) => {
                let NodeControl { files, setup, .. } = self.control;
                let (directory, Probe { node, rail }) = (&setup.directory, probe);
                // TCP passes, but the probe's own answer would come too late.
                if is_behind_deep_queue(directory, node, rail, monotonic_time()) {
                    return self.probes.take_for_answered(probe);
                }
                let source = (directory.rails() > 1).then(|| directory.interface(setup.node, rail));
                let address = directory.interface(node, rail).at(directory.nodes()[node].agent_port);
                self.probes.start(probe, source, address, files.block.now());
            }
        }
    }

    /// Sends a packet at once, past the emulator.
    pub fn transmit_packet(&mut self, node: usize, packed: &[u8]) {
        let NodeControl { files, setup, keys, .. } = self.control;
        if let Ok(socket) = files.socket.get() {
            self.sender.send(socket, keys, packed, setup.directory.agent_address(node));
        }
    }
}

/// Sends the packets that the emulator holds back. On a real link they would have left already.
impl Drop for ControlNetwork<'_> {
    fn drop(&mut self) {
        self.release_delayed(Duration::MAX);
    }
}

/// What ended a [wait](ControlNetwork::wait).
#[derive(Default)]
pub struct Ready {
    pub event_fd: bool,
    probes: Vec<bool>,
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr, TcpStream};
    use std::sync::Arc;

    use socket2::{Domain, Socket, Type};

    use super::*;
    use crate::channel::feign_deep_queue;
    use crate::control::{AgentSetup, AgentSocket};
    use crate::directory::{Directory, Listing, Node, Secret};

    #[test]
    fn a_link_that_answers_through_a_deep_queue_needs_no_probe() {
        let (ip, secret) = (IpAddr::from(Ipv4Addr::LOCALHOST), Secret::random().unwrap());
        // A listener whose queue is full answers no SYN.
        let listener = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        listener.bind(&std::net::SocketAddr::new(ip, 0).into()).unwrap();
        listener.listen(0).unwrap();
        let address = listener.local_addr().unwrap().as_socket().unwrap();
        let _queued = TcpStream::connect(address).unwrap();

        let nodes = (0..3).map(|node| Node::new(node.to_string(), ip, address.port())).collect();
        let listings = (0..3).map(|node| Listing { pid: 0, node, port: 0 }).collect();
        let directory = Arc::new(Directory::new(nodes, listings));
        feign_deep_queue(&directory, 1, monotonic_time() + Duration::from_secs(3600));
        let socket = AgentSocket::bind(&[ip.into()], None, 0, &secret).unwrap();
        let setup = AgentSetup {
            directory,
            node: 0,
            secret,
            spares: 0,
            timeouts: true,
            outage_deadline: shoal_engine::OUTAGE_DEADLINE,
            emulated_network: None,
        };
        let control = NodeControl::new(ControlFiles::create(1, socket).unwrap(), setup);
        let mut network = ControlNetwork::new(&control);
        let links = [1, 2].map(|node| Probe { node, rail: 0 });
        links.into_iter().for_each(|link| network.probe(link));
        assert_eq!(network.probes.finish(&[], Duration::ZERO), links[..1]);
    }
}
