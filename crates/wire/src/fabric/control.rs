//! The clock, and the way to the node's agent.

use std::time::Duration;

/// What the engine needs in order to time waits and report them. The agent answers by [`Event::View`](super::Event::View).
pub trait Control {
    /// The time since some fixed instant.
    fn now(&self) -> Duration;
    /// Replaces this process's report to its node's agent, and wakes that.
    fn publish_report(&mut self, bytes: &[u8]);
    /// Replaces the report with one that the agent needs only at its next tick.
    fn leave_report(&mut self, bytes: &[u8]) {
        self.publish_report(bytes);
    }
    /// Takes the address of a node that has joined the running job. It may be told again.
    fn introduce(&mut self, node: shoal_plan::Node, address: &[u8]);
    /// Whether a thread other than the caller might yet send this process a message. It may be slow.
    fn has_other_callers(&self) -> bool;
    /// Whether the caller is a thread of the program's. One of the library's makes a file's nonblocking calls.
    fn is_program_thread(&self) -> bool {
        true
    }
    /// Whether the process can surely make no other call while the caller waits. It may be slow.
    fn is_sole_caller(&self) -> bool {
        !self.has_other_callers()
    }
}
