//! The agent's side of the network for one term of the lease: packets and pings, through the emulated switch if there
//! is one.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::net::{RecvFlags, recvfrom};
use shoal_agent::Agent;
use shoal_os::descriptor::await_input;
use shoal_wire::checksum;
use shoal_wire::limits::HEARTBEAT_PERIOD;

use super::limits::{LEAST_EMULATED_DELAY, PACKET_BYTES, PACKETS_PER_TURN};
use super::messages::Author;
use super::packets::{Kind, Sender};
use super::ping::Trains;
use super::{ControlFiles, NodeControl};
use crate::channel::Reach;
use crate::emulation::Port;

pub struct ControlNetwork<'a> {
    pub control: &'a NodeControl,
    /// One for each rail.
    senders: Vec<Sender>,
    /// On several rails, the packets that have come in the last beat, oldest first.
    first_copies: VecDeque<FirstCopy>,
    pub trains: Trains,
    pub port: Option<Port>,
    /// The control messages that have come, and have yet to be handled.
    pub messages: Vec<(Author, Vec<u8>)>,
    /// What the emulator holds back, until when, and for which node.
    delayed: Vec<(Duration, usize, Vec<u8>)>,
    buffer: Vec<u8>,
}

/// A packet that has come by one rail. Its copies on the other rails are dropped.
struct FirstCopy {
    checksum: u32,
    source: Option<IpAddr>,
    came_at: Duration,
}

impl<'a> ControlNetwork<'a> {
    pub fn new(control: &'a NodeControl) -> Self {
        let setup = &control.setup;
        let directory = &setup.directory;
        let port = setup.emulated_network.clone().and_then(|emulated_network| {
            Port::new(emulated_network, directory.clone(), directory.residents(setup.node).next()?)
        });
        let senders = directory.nodes()[setup.node].interfaces.iter().cloned().map(Sender::new).collect();
        let (delayed, buffer) = (Vec::new(), vec![0; PACKET_BYTES]);
        Self {
            control,
            senders,
            first_copies: VecDeque::new(),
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
        match delay {
            Some(delay) if delay < LEAST_EMULATED_DELAY => self.transmit_on_all_rails(node, &packed),
            Some(delay) => self.delayed.push((self.control.files.block.now() + delay, node, packed)),
            // The emulator has lost the packet.
            None => {}
        }
    }

    pub fn reach(&self) -> Reach<'a> {
        Reach::of(&self.control.setup.directory, self.control.setup.node)
    }

    /// Sleeps until the eventfd rings or a packet comes, but not beyond `until`. It takes neither, since they may be
    /// another holder's by then. Returns whether the eventfd has rung.
    pub fn wait(&self, until: Duration) -> bool {
        let ControlFiles { block, socket, event_fd, .. } = &self.control.files;
        let until = self.delayed.iter().map(|(due, ..)| *due).fold(until, Duration::min);
        await_input([event_fd.as_fd(), socket.unchecked()], 2, Some(until.saturating_sub(block.now())))[0]
    }

    /// Gives the agent the packets that have come, and keeps the control messages. Returns whether any needs a turn.
    pub fn deliver(&mut self, agent: &mut Agent) -> bool {
        let NodeControl { files, setup, keys, .. } = self.control;
        let (now, reach) = (files.block.now(), self.reach());
        let mut needs_turn = false;
        for _ in 0..PACKETS_PER_TURN {
            let Ok(socket) = files.socket.get() else { break };
            let Ok((length, _, source)) = recvfrom(socket, &mut self.buffer[..], RecvFlags::DONTWAIT) else {
                break;
            };
            let Some((kind, from, bytes)) = keys.unpack(setup.node, &self.buffer[..length]) else { continue };
            if self.senders.len() > 1 {
                let source = source.and_then(|address| Some(SocketAddr::try_from(address).ok()?.ip()));
                let checksum = checksum(&self.buffer[..length]);
                self.first_copies
                    .drain(..self.first_copies.partition_point(|it| it.came_at + HEARTBEAT_PERIOD < now));
                if self.first_copies.iter().any(|first| first.checksum == checksum && first.source != source)
                {
                    continue;
                }
                self.first_copies.push_back(FirstCopy { checksum, source, came_at: now });
            }
            if kind == Kind::Agent {
                reach.note_contact(from);
            }
            match kind {
                Kind::Owner => self.messages.push((Author::Owner, bytes.to_vec())),
                Kind::Application => self.control.answer_application(agent, bytes),
                _ if from >= setup.directory.nodes().len() => {}
                Kind::Agent => needs_turn |= agent.receive(from, bytes),
                Kind::Note => self.messages.push((Author::Node(from), bytes.to_vec())),
                Kind::Ping => {
                    let ping = bytes.to_vec();
                    self.accept_ping(from, &ping);
                }
            }
            needs_turn |= matches!(kind, Kind::Owner | Kind::Note | Kind::Application);
        }
        self.release_delayed(now);
        needs_turn
    }

    fn release_delayed(&mut self, now: Duration) {
        for (_, node, packed) in self.delayed.extract_if(.., |(due, ..)| *due <= now).collect::<Vec<_>>() {
            self.transmit_on_all_rails(node, &packed);
        }
    }

    /// Every packet takes every rail, so the agents lose no time when one fails.
    fn transmit_on_all_rails(&mut self, node: usize, packed: &[u8]) {
        for rail in 0..self.senders.len() {
            self.transmit_packet(node, rail, packed);
        }
    }

    /// Sends a packet at once, past the emulator.
    pub fn transmit_packet(&mut self, node: usize, rail: usize, packed: &[u8]) {
        let NodeControl { files, setup, keys, .. } = self.control;
        let Some(node) = setup.directory.occupant(node) else { return };
        let to = node.interfaces[rail].at(node.agent_port);
        match (files.socket.get(), &mut self.senders[..]) {
            (Ok(socket), [only]) => only.send(socket, keys, packed, to),
            (Ok(socket), senders) => senders[rail].send_by_interface(socket, keys, packed, to),
            (Err(_), _) => {}
        }
    }
}

/// Sends the packets that the emulator holds back. On a real link they would have left already.
impl Drop for ControlNetwork<'_> {
    fn drop(&mut self) {
        self.release_delayed(Duration::MAX);
    }
}
