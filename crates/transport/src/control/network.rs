//! The agent's side of the network for one term of the lease: packets and probes, through the emulated switch if there is one.

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use shoal_engine::{Agent, Process};

use super::{ControlFiles, NodeControl};
use super::limits::{PACKET_BYTES, PACKETS_PER_TURN};
use super::packets::{self, Sender};
use super::probes::Probes;
use crate::emulation::Port;

pub struct ControlNetwork<'a> {
    control: &'a NodeControl,
    sender: Sender,
    probes: Probes,
    port: Option<Port>,
    /// A process of each node, by which the emulator knows that node.
    residents: Vec<Process>,
    buffer: Vec<u8>,
}

impl<'a> ControlNetwork<'a> {
    pub fn new(control: &'a NodeControl) -> Self {
        let (setup, directory) = (&control.setup, &control.setup.directory);
        let mut residents = vec![0; directory.nodes().len()];
        for process in 0..directory.size() {
            residents[directory.node_of(process)] = process;
        }
        let port = setup.switchboard.clone().and_then(|board| Port::new(board, directory.clone(), residents[setup.node]));
        let sender = Sender::new(directory.nodes()[setup.node].ip);
        Self { control, sender, probes: Probes::default(), port, residents, buffer: vec![0; PACKET_BYTES] }
    }

    pub fn send(&mut self, node: usize, bytes: &[u8]) {
        if self.port.as_ref().is_some_and(|port| port.is_cut_to(self.residents[node])) {
            return;
        }
        let NodeControl { files: ControlFiles { socket, .. }, setup } = self.control;
        let packed = packets::pack(&setup.secret, setup.node, node, bytes);
        self.sender.send(socket, &setup.secret, &packed, self.address(node));
    }

    /// Returns true if the node has answered at once.
    pub fn probe(&mut self, node: usize, now: Duration) -> bool {
        let peer = self.residents[node];
        let is_cut = self.port.as_ref().is_some_and(|port| port.is_cut_to(peer) || port.is_cut_from(peer));
        !is_cut && self.probes.start(node, self.address(node), now)
    }

    /// Sleeps until the bell rings, a packet comes or a probe ends, but not beyond `until`. It takes none of them, since
    /// they may be another holder's by then.
    pub fn wait(&self, until: Duration) -> Ready {
        let ControlFiles { block, socket, bell, .. } = &self.control.files;
        let inputs = [bell.as_fd(), socket.as_fd()].map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN));
        let probes = self.probes.sockets().map(|socket| PollFd::from_borrowed_fd(socket, PollFlags::OUT));
        let mut watched: Vec<_> = inputs.into_iter().chain(probes).collect();
        // An interrupted sleep is only a short one.
        let _ = poll(&mut watched, Timespec::try_from(until.saturating_sub(block.now())).ok().as_ref());
        let is_ready: Vec<_> = watched.iter().map(|file| !file.revents().is_empty()).collect();
        Ready { bell: is_ready[0], probes: is_ready[2..].to_vec() }
    }

    /// Gives the agent the packets and answers that have come. Returns whether there were any.
    pub fn deliver(&mut self, ready: &Ready, agent: &mut Agent) -> bool {
        let NodeControl { files: ControlFiles { block, socket, .. }, setup } = self.control;
        let answered = self.probes.finish(&ready.probes, block.now());
        let mut has_delivered = !answered.is_empty();
        for node in answered {
            agent.probe_answered(node);
        }
        for _ in 0..PACKETS_PER_TURN {
            let Ok((length, _)) = recv(socket, &mut self.buffer[..], RecvFlags::DONTWAIT) else { break };
            if let Some((from, bytes)) = packets::unpack(&setup.secret, setup.node, &self.buffer[..length])
                && from < self.residents.len()
            {
                agent.receive(from, bytes);
                has_delivered = true;
            }
        }
        has_delivered
    }

    fn address(&self, node: usize) -> SocketAddr {
        let node = &self.control.setup.directory.nodes()[node];
        SocketAddr::new(node.ip, node.agent_port)
    }
}

/// What ended a [wait](ControlNetwork::wait).
#[derive(Default)]
pub struct Ready {
    pub bell: bool,
    probes: Vec<bool>,
}
