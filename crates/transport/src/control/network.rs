//! The agent's side of the network for one term of the lease: packets and probes, through the emulated switch if there
//! is one.

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use shoal_engine::Agent;

use super::limits::{LEAST_EMULATED_DELAY, PACKET_BYTES, PACKETS_PER_TURN};
use super::packets::{self, Sender};
use super::probes::Probes;
use super::{AgentSetup, ControlFiles, NodeControl};
use crate::emulation::Port;

pub struct ControlNetwork<'a> {
    files: &'a ControlFiles,
    setup: &'a AgentSetup,
    sender: Sender,
    probes: Probes,
    port: Option<Port>,
    /// What the emulator holds back, and until when.
    delayed: Vec<(Duration, Outgoing)>,
    buffer: Vec<u8>,
}

/// Each names its node.
enum Outgoing {
    Packet(usize, Vec<u8>),
    Probe(usize),
}

impl<'a> ControlNetwork<'a> {
    pub fn new(NodeControl { files, setup }: &'a NodeControl) -> Self {
        let directory = &setup.directory;
        let port = setup.switchboard.clone().and_then(|switchboard| {
            Port::new(switchboard, directory.clone(), directory.residents(setup.node).next()?)
        });
        let sender = Sender::new(directory.nodes()[setup.node].ip);
        let (probes, delayed, buffer) = (Probes::default(), Vec::new(), vec![0; PACKET_BYTES]);
        Self { files, setup, sender, probes, port, delayed, buffer }
    }

    pub fn send(&mut self, node: usize, bytes: &[u8]) {
        let packed = packets::pack(&self.setup.secret, self.setup.node, node, bytes);
        let delay =
            self.port.as_ref().map_or(Some(Duration::ZERO), |port| port.datagram_delay(node, packed.len()));
        self.dispatch(delay, Outgoing::Packet(node, packed));
    }

    pub fn probe(&mut self, node: usize) {
        let delay = self.port.as_ref().map_or(Some(Duration::ZERO), |port| port.probe_delay(node));
        self.dispatch(delay, Outgoing::Probe(node));
    }

    /// Sleeps until the bell rings, a packet comes or a probe ends, but not beyond `until`. It takes none of them, since
    /// they may be another holder's by then.
    pub fn wait(&self, until: Duration) -> Ready {
        let ControlFiles { block, socket, bell, .. } = self.files;
        let inputs = [bell.as_fd(), socket.as_fd()].map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN));
        let probes = self.probes.sockets().map(|socket| PollFd::from_borrowed_fd(socket, PollFlags::OUT));
        let mut watched: Vec<_> = inputs.into_iter().chain(probes).collect();
        let until = self.delayed.iter().map(|(due, _)| *due).fold(until, Duration::min);
        let timeout =
            if self.probes.has_answers() { Duration::ZERO } else { until.saturating_sub(block.now()) };
        // An interrupted sleep is only a short one.
        let _ = poll(&mut watched, Timespec::try_from(timeout).ok().as_ref());
        let is_ready: Vec<_> = watched.iter().map(|file| !file.revents().is_empty()).collect();
        Ready { bell: is_ready[0], probes: is_ready[2..].to_vec() }
    }

    /// Gives the agent the packets and answers that have come. Returns whether there were any.
    pub fn deliver(&mut self, ready: &Ready, agent: &mut Agent) -> bool {
        let (setup, now) = (self.setup, self.files.block.now());
        let answered = self.probes.finish(&ready.probes, now);
        let mut has_delivered = !answered.is_empty();
        for node in answered {
            agent.probe_answered(node);
        }
        for _ in 0..PACKETS_PER_TURN {
            let Ok((length, _)) = recv(&self.files.socket, &mut self.buffer[..], RecvFlags::DONTWAIT) else {
                break;
            };
            if let Some((from, bytes)) = packets::unpack(&setup.secret, setup.node, &self.buffer[..length])
                && from < setup.directory.nodes().len()
            {
                agent.receive(from, bytes);
                has_delivered = true;
            }
        }
        self.release_delayed(now);
        has_delivered
    }

    /// No delay at all means that the emulator has lost it.
    fn dispatch(&mut self, delay: Option<Duration>, outgoing: Outgoing) {
        match delay {
            Some(delay) if delay < LEAST_EMULATED_DELAY => self.transmit(outgoing),
            Some(delay) => self.delayed.push((self.files.block.now() + delay, outgoing)),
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
            Outgoing::Packet(node, packed) => {
                self.sender.send(&self.files.socket, &self.setup.secret, &packed, self.address(node));
            }
            Outgoing::Probe(node) => self.probes.start(node, self.address(node), self.files.block.now()),
        }
    }

    fn address(&self, node: usize) -> SocketAddr {
        let node = &self.setup.directory.nodes()[node];
        SocketAddr::new(node.ip, node.agent_port)
    }
}

/// On a real link they would have left already.
impl Drop for ControlNetwork<'_> {
    fn drop(&mut self) {
        self.release_delayed(Duration::MAX);
    }
}

/// What ended a [wait](ControlNetwork::wait).
#[derive(Default)]
pub struct Ready {
    pub bell: bool,
    probes: Vec<bool>,
}
