//! Control messages: all that reaches the lease's holder and is not for the agent's protocols.
//!
//! The crash report and `shoal status` are made of them. This crate only carries them, and any may be lost.
//! Those between a process and the holder pass through two queues in the control block, each of which keeps
//! its latest few.

use std::net::SocketAddr;
use std::sync::Arc;

use super::arena::DoubleBuffer;
use super::block::MessageQueue;
use super::packets::{Kind, OWNER, Sender};
use super::{Driver, NodeControl};

/// Who has written a control message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Author {
    /// The node's process with this local number.
    Local(usize),
    /// The holder on the node with this number.
    Node(usize),
    /// The job's owner.
    Owner,
}

/// What the holder does with a control message. It runs on the heartbeat thread, so it must take no lock and
/// never wait.
pub type MessageHandler = Box<dyn FnMut(&mut Driver, Author, &[u8]) + Send>;

/// A process's end of its two queues. It takes no lock. A process may have several, and each gets every
/// message.
pub struct ControlQueues {
    control: Arc<NodeControl>,
    local: usize,
    sent: DoubleBuffer,
    seen: u64,
}

impl ControlQueues {
    pub(super) fn new(control: Arc<NodeControl>, local: usize) -> Self {
        let seen = control.files.block.queue_version(local, MessageQueue::In);
        Self { control, local, sent: DoubleBuffer::default(), seen }
    }

    /// Writes to whoever holds the lease now.
    pub fn send(&mut self, message: &[u8]) {
        self.control.files.block.post(self.local, MessageQueue::Out, &mut self.sent, message);
        self.control.files.event_fd.ring();
    }

    /// The control messages that have come since the last call, oldest first.
    #[inline]
    pub fn receive(&mut self) -> Vec<Vec<u8>> {
        self.control.files.block.collect(self.local, MessageQueue::In, &mut self.seen)
    }

    /// Whether the job has timeouts, and its owner has not suspended them.
    pub fn has_timeouts(&self) -> bool {
        self.control.has_timeouts()
    }

    /// Answers the job's owner, by the node's socket.
    pub fn answer_owner(&self, address: SocketAddr, message: &[u8]) {
        self.control.answer_owner(address, message);
    }
}

impl NodeControl {
    /// For how much longer the job's owner has suspended the node's timeouts.
    pub fn suspension(&self) -> std::time::Duration {
        self.files.block.suspension()
    }

    pub(super) fn has_timeouts(&self) -> bool {
        self.setup.timeouts && !self.files.block.are_timeouts_suspended()
    }

    /// Sends straight to the job's owner, who is not on the emulated switch.
    pub(super) fn answer_owner(&self, address: SocketAddr, message: &[u8]) {
        self.answer(Kind::Owner, address, message);
    }

    /// Sends straight to somebody who is no node of the job.
    pub(super) fn answer(&self, kind: Kind, address: SocketAddr, message: &[u8]) {
        let packed = self.keys.pack(kind, self.setup.node, OWNER, message);
        let mut sender = Sender::new(self.setup.directory.interface(self.setup.node, 0).clone());
        if let Ok(socket) = self.files.socket.get() {
            sender.send(socket, &self.keys, &packed, address);
        }
    }
}
