//! Driving the node's [`Agent`] for one term of the lease. A *turn* is one call of [`Agent::tick`], with the
//! commit and the sends that follow it.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use shoal_agent::{Agent, AgentConfig};
use shoal_report::links::Path;
use shoal_wire::limits::HEARTBEAT_PERIOD;

use super::NodeControl;
use super::block::{HolderBuffers, Lease, MessageQueue};
use super::messages::Author;
use super::network::ControlNetwork;
use super::packets::Kind;
use crate::tcp::poller::monotonic_time;

/// The lease's holder. Its public methods are what it can do about a control message.
pub struct Driver<'a> {
    control: &'a NodeControl,
    lease: Lease<'a>,
    pub(super) agent: Agent,
    network: ControlNetwork<'a>,
    /// For each process, the version of its report that the agent has read.
    reports_seen: Vec<u64>,
    /// For each process, the version of its queue to the holder that has been read.
    messages_seen: Vec<u64>,
    next_turn: Duration,
}

impl<'a> Driver<'a> {
    /// Resumes the agent, if the lease has lapsed and nobody else is quicker. It allocates only then.
    pub(super) fn take_over(
        control: &'a NodeControl,
        local: Option<usize>,
        buffers: &'a mut HolderBuffers,
    ) -> io::Result<Option<Self>> {
        let (block, setup) = (&control.files.block, &control.setup);
        let Some(lapsed) = block.lapsed_lease(block.now()) else { return Ok(None) };
        let Some((lease, saved)) = block.take_lease(lapsed, local, buffers)? else { return Ok(None) };
        let nodes =
            (0..setup.directory.size()).map(|process| setup.directory.node_of(process) as u32).collect();
        let config = AgentConfig {
            node: setup.node,
            nodes,
            spares: setup.spares + setup.directory.vacancies().processes(),
            vacancies: setup.directory.vacancies().nodes,
            timeouts: setup.timeouts,
            outage_deadline: setup.outage_deadline,
        };
        // A new agent would have forgotten its promises.
        let agent = if saved.is_empty() { Some(Agent::new(&config)) } else { Agent::resume(&config, &saved) };
        let mut agent = agent.ok_or_else(|| io::Error::other("the agent's saved state is damaged"))?;
        let mut network = ControlNetwork::new(control);
        network.deliver(&mut agent);
        let reports_seen = vec![0; block.locals()];
        // Earlier control messages are dropped, since the last holder may have acted on them.
        let messages_seen =
            (0..block.locals()).map(|local| block.queue_version(local, MessageQueue::Out)).collect();
        Ok(Some(Self {
            control,
            lease,
            agent,
            network,
            reports_seen,
            messages_seen,
            next_turn: Duration::ZERO,
        }))
    }

    /// Gives the agent a turn and carries out its actions. False if this holder has been deposed, and then it does nothing.
    pub(super) fn turn(&mut self) -> io::Result<bool> {
        let block = &self.control.files.block;
        block.expect_reports();
        // In this order, so that a pause in between makes no beat look old, and a process's last report is never missed.
        let now = block.now();
        let vitals = block.all_vitals();
        for (local, seen) in self.reports_seen.iter_mut().enumerate() {
            if let Some(report) = block.new_report(local, seen)? {
                self.agent.read_report(local, &report);
            }
        }
        self.network.reach().brief(&mut self.agent, monotonic_time());
        self.agent.set_timeouts(self.control.has_timeouts());
        self.agent.set_awaits_leases(block.awaits_leases());
        let actions = self.agent.tick(now, &vitals);
        self.next_turn = actions.next_tick;
        if actions.is_routine {
            self.send(&actions.packets);
            return Ok(true);
        }
        if !self.lease.commit(self.agent.save(), actions.view.as_ref().map(|view| &view.bytes[..]))? {
            return Ok(false);
        }
        for (local, grant) in self.agent.leases().enumerate() {
            block.grant(local, grant);
        }
        let directory = &self.control.setup.directory;
        for (node, newcomer) in self.agent.newcomers() {
            directory.introduce(node, &newcomer.address);
        }
        self.agent.learn_hosts(|node| (0..node).find(|&it| directory.share_links(it, node)).unwrap_or(node));
        // Packets first, since a process may exit as soon as the view says that its report was taken.
        self.send(&actions.packets);
        self.lease.publish_view();
        block.call(actions.view.iter().flat_map(|view| view.concerned.below(block.locals())));
        self.network.reach().debrief(&self.agent, monotonic_time());
        Ok(true)
    }

    fn send(&mut self, packets: &[(usize, Vec<u8>)]) {
        for (node, bytes) in packets {
            self.network.send(Kind::Agent, *node, bytes);
        }
    }

    /// The control messages that have come since the last call.
    pub(super) fn take_messages(&mut self) -> Vec<(Author, Vec<u8>)> {
        let mut messages = std::mem::take(&mut self.network.messages);
        for (local, seen) in self.messages_seen.iter_mut().enumerate() {
            let posted = self.control.files.block.collect(local, MessageQueue::Out, seen);
            messages.extend(posted.into_iter().map(|message| (Author::Local(local), message)));
        }
        messages
    }

    /// Sleeps until a turn or a beat is due. False if this holder has been deposed meanwhile.
    pub(super) fn wait(&mut self) -> bool {
        let block = &self.control.files.block;
        let until = self.next_turn.min(next_beat(block.now()));
        loop {
            let has_rung = self.network.wait(until);
            // After a pause of the node, others wake to a lapsed lease. If one took it now, all that has queued would be lost.
            if !self.lease.renew() {
                return false;
            }
            if has_rung {
                self.control.files.event_fd.silence();
            }
            if self.network.deliver(&mut self.agent) || has_rung || block.now() >= until {
                return true;
            }
        }
    }
}

impl Driver<'_> {
    /// The node's agent.
    pub fn agent(&self) -> &Agent {
        &self.agent
    }

    /// Turns the timeouts of the node's agent and processes off, for this long from now.
    pub fn suspend_timeouts(&self, time: Duration) {
        self.control.files.block.suspend_timeouts(time);
    }

    /// What is left of that time.
    pub fn suspension(&self) -> Duration {
        self.control.suspension()
    }

    /// Writes to the holder on another node.
    pub fn send_note(&mut self, node: usize, message: &[u8]) {
        self.network.send(Kind::Note, node, message);
    }

    /// Writes to the [control queues](super::ControlQueues) of the node's process number `local`.
    pub fn deliver(&mut self, local: usize, message: &[u8]) {
        self.lease.deliver(local, message);
    }

    /// Writes to the job's owner.
    pub fn answer_owner(&self, address: SocketAddr, message: &[u8]) {
        self.control.answer_owner(address, message);
    }

    /// What the latest trains of pings have found. It then sends one more, if `ping` names a node.
    pub fn paths(&mut self, ping: Option<usize>) -> Vec<Path> {
        let paths = self.network.paths();
        if let Some(node) = ping {
            self.network.ping(node);
        }
        paths
    }

    /// Whether all of the latest train has been echoed.
    pub fn is_echoed(&self) -> bool {
        self.network.is_echoed()
    }
}

/// The first multiple of [`HEARTBEAT_PERIOD`] after `now`.
pub fn next_beat(now: Duration) -> Duration {
    now + HEARTBEAT_PERIOD - Duration::from_nanos((now.as_nanos() % HEARTBEAT_PERIOD.as_nanos()) as u64)
}
