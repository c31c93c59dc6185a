//! Running a node's [`Agent`](shoal_agent::Agent) among real processes. docs/design/agent.md has the lease's diagram.
//!
//! The processes of a node share a control block, a UDP socket and an eventfd. Each has a
//! [`HeartbeatThread`], which beats in the block. One of those threads holds the *lease* and drives the
//! agent, and saves the agent in the block at every turn, so any other can go on from there. When no process
//! is left running, the launcher can. The holder also takes all [control messages](MessageHandler) for the
//! node.

mod application;
mod arena;
mod block;
mod driver;
mod heartbeat;
#[cfg(test)]
mod letter_tests;
mod limits;
mod messages;
mod network;
mod packets;
mod ping;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use rustix::event::{EventfdFlags, eventfd};
use shoal_agent::Vitals;
use shoal_os::descriptor::{Checked, await_input};
use shoal_wire::Process;
use shoal_wire::limits::HEARTBEAT_PERIOD;
use socket2::Socket;

pub use self::application::{Reception, apply};
use self::block::{Block, HolderBuffers};
pub use self::driver::Driver;
pub use self::heartbeat::HeartbeatThread;
use self::limits::{LAST_WORD_GRACE, LAST_WORD_TIME};
pub use self::limits::{PACKET_BYTES, RECEIVE_QUEUE_BYTES};
pub use self::messages::{Author, ControlQueues, MessageHandler};
pub use self::packets::{Keys, Kind, OWNER};
use crate::directory::{Directory, Interface, Secret};
use crate::emulation::EmulatedNetwork;
use crate::tcp::endpoint::search_ports;

/// What a node's processes share. One of them creates it, and passes its [descriptors](Self::descriptors) to the others.
pub struct ControlFiles {
    block: Block,
    socket: Checked,
    /// Rung when there is a new report or control message.
    event_fd: EventFd,
}

impl ControlFiles {
    /// How many descriptors it is passed as.
    pub const COUNT: usize = 3;

    /// The files of a node of `locals` processes.
    pub fn create(locals: usize, socket: AgentSocket) -> io::Result<Self> {
        let (block, event_fd) = (Block::create(locals)?, EventFd::new()?);
        Ok(Self { block, socket: Checked::new(socket.packets.into()), event_fd })
    }

    /// The files that another process has passed on.
    pub fn open([block, socket, event_fd]: [OwnedFd; Self::COUNT]) -> io::Result<Self> {
        let [socket, event_fd] = [socket, event_fd].map(Checked::new);
        Ok(Self { block: Block::open(block)?, socket, event_fd: EventFd(event_fd) })
    }

    /// What [`open`](Self::open) takes.
    pub fn descriptors(&self) -> [BorrowedFd<'_>; Self::COUNT] {
        [self.block.as_fd(), self.socket.unchecked(), self.event_fd.as_fd()]
    }
}

/// An agent's UDP socket.
pub struct AgentSocket {
    packets: Socket,
    port: u16,
}

impl AgentSocket {
    /// Binds the socket to one of `ports`, or else to any: on the node's one interface, or on all of the machine's.
    /// Its packets carry `dscp`.
    pub fn bind(
        interfaces: &[Interface],
        ports: Option<RangeInclusive<u16>>,
        dscp: u8,
        secret: &Secret,
    ) -> io::Result<Self> {
        let interface = match interfaces {
            [only] => only.clone(),
            _ if interfaces.iter().all(|it| it.ip.is_ipv4()) => IpAddr::from(Ipv4Addr::UNSPECIFIED).into(),
            _ => IpAddr::from(Ipv6Addr::UNSPECIFIED).into(),
        };
        search_ports(ports, |port| {
            let packets = packets::bind(&interface, port, dscp, &Keys::of_job(secret))?;
            let port = packets.local_addr()?.as_socket().ok_or(io::ErrorKind::Unsupported)?.port();
            Ok(Self { packets, port })
        })
    }

    /// Where it is bound.
    pub fn port(&self) -> u16 {
        self.port
    }
}

/// What an agent must know of its job.
pub struct AgentSetup {
    /// Every process and node.
    pub directory: Arc<Directory>,
    /// The agent's own node.
    pub node: usize,
    /// The job's secret.
    pub secret: Secret,
    /// How many spares the job began with.
    pub spares: usize,
    /// Whether silence counts as a failure.
    pub timeouts: bool,
    /// How long ranks may wait for a quorum.
    pub outage_deadline: std::time::Duration,
    /// The emulated links, if there are any.
    pub emulated_network: Option<EmulatedNetwork>,
}

/// All that it takes to run a node's agent.
pub struct NodeControl {
    files: ControlFiles,
    setup: AgentSetup,
    keys: Keys,
}

impl NodeControl {
    /// A node's control, which runs nothing yet.
    pub fn new(files: ControlFiles, setup: AgentSetup) -> Self {
        let keys = Keys::of_job(&setup.secret);
        packets::narrow(files.socket.unchecked(), &keys, setup.node);
        Self { files, keys, setup }
    }

    /// Whether `process` is one of the node's.
    pub fn holds(&self, process: Process) -> bool {
        process < self.setup.directory.size() && self.setup.directory.node_of(process) == self.setup.node
    }

    /// Whether every process of the node has ended.
    pub fn have_all_ended(&self) -> bool {
        self.files.block.have_all_ended()
    }

    /// The pid of one of the node's processes that has not ended, or has yet to begin.
    pub fn living_pid(&self) -> Option<u32> {
        let AgentSetup { directory, node, .. } = &self.setup;
        let mut residents = directory.residents(*node).enumerate();
        residents
            .find(|&(local, _)| !self.files.block.has_ended(local))
            .map(|(_, process)| directory.pid(process))
    }

    /// Has another process take the lease now if its holder has ended, and not only at its next beat, and has the agent
    /// look at the processes. It is for a launcher, which hears of their ends first.
    pub fn note_end(&self) {
        let ControlFiles { block, event_fd, .. } = &self.files;
        match block.lapsed_lease(block.now()) {
            Some(_) => block.call_successor(),
            None => event_fd.ring(),
        }
    }

    /// For the launcher, once [all have ended](Self::have_all_ended) or [some have](Self::unattended_ends): tells the other
    /// nodes so. If none has heard it, it tries again for as long as ranks may wait for a quorum, and that `is_wanted`.
    pub fn announce_end(&self, is_wanted: impl Fn(Unheard) -> bool) -> io::Result<()> {
        let (ControlFiles { block, socket, .. }, mut buffers) = (&self.files, HolderBuffers::default());
        let deadline = (block.now() + LAST_WORD_GRACE).saturating_add(self.setup.outage_deadline);
        let Some(unheard) = self.say_last_word(&mut buffers, None)? else { return Ok(()) };
        let is_unattended = || self.unattended_ends() > 0 || self.have_all_ended();
        while is_unattended() && is_wanted(unheard) && block.now() < deadline {
            // Beside stopped processes the agent rests until it is pinged, or its clock would count against a job that is
            // merely suspended.
            let is_due =
                self.have_all_ended() || await_input([socket.unchecked()], 1, Some(HEARTBEAT_PERIOD))[0];
            if is_due && self.say_last_word(&mut buffers, None)?.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Whether the node's agent, which nobody may be driving, [has seen the job die](shoal_agent::Agent::is_job_lost).
    pub fn is_job_lost(&self) -> bool {
        let mut buffers = HolderBuffers::default();
        Driver::take_over(self, None, &mut buffers)
            .ok()
            .flatten()
            .is_some_and(|driver| driver.agent.is_job_lost())
    }

    /// How many of the node's processes have ended, if all the others have stopped and so nobody drives the agent.
    pub fn unattended_ends(&self) -> usize {
        let block = &self.files.block;
        let (now, vitals) = (block.now(), block.all_vitals());
        let ends = vitals.iter().filter(|&&vitals| vitals == Vitals::Ended).count();
        if Vitals::are_all_stopped(&vitals, now) { ends } else { 0 }
    }

    /// Runs the agent for a while, to tell of the processes that have ended. `None` if that needs no further try, as it does
    /// not once somebody else has taken the agent over.
    fn say_last_word(
        &self,
        buffers: &mut HolderBuffers,
        local: Option<usize>,
    ) -> io::Result<Option<Unheard>> {
        let block = &self.files.block;
        let deadline = block.now() + LAST_WORD_TIME;
        let Some(mut driver) = Driver::take_over(self, local, buffers)? else { return Ok(None) };
        // A turn for nothing would count against a job that is merely suspended.
        if !block.have_all_ended() && driver.agent.has_told_of_ends(&block.all_vitals()) {
            return Ok(None);
        }
        let was_cut_off = !driver.agent.hears_all_nodes();
        while driver.turn()? && !driver.agent.has_told_neighbours() && driver.wait() {
            if block.now() >= deadline {
                let unheard = Unheard { was_cut_off, was_answered: driver.agent.was_answered_since_deaths() };
                return Ok(driver.agent.has_deaths_to_confirm().then_some(unheard));
            }
        }
        Ok(None)
    }
}

/// News of deaths that has not reached all of the node's neighbours.
#[derive(Clone, Copy)]
pub struct Unheard {
    /// Whether the processes had found other nodes silent before they ended.
    pub was_cut_off: bool,
    /// Whether some node has taken the news. When a whole job dies, the others leave before the last has told them.
    pub was_answered: bool,
}

impl Unheard {
    /// Whether a cut that nobody had noticed is the likely reason.
    pub fn is_surprising(self) -> bool {
        !self.was_cut_off && !self.was_answered
    }
}

/// A descriptor that is readable from when it is rung until it is silenced.
pub struct EventFd(Checked);

impl EventFd {
    fn new() -> io::Result<Self> {
        Ok(Self(Checked::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)))
    }

    fn ring(&self) {
        let _ = self.0.get().map(|event_fd| rustix::io::write(event_fd, &1u64.to_ne_bytes()));
    }

    /// To be called before looking at whatever it rang for.
    pub fn silence(&self) {
        let _ = self.0.get().map(|event_fd| rustix::io::read(event_fd, &mut [0; size_of::<u64>()]));
    }
}

impl AsFd for EventFd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.unchecked()
    }
}
