//! What a process asks of its node's agent, and who deals with each control message there.
//!
//! The messages are handled by the heartbeat thread that holds the node's lease. It reads the recorder's
//! slots of all the node's processes, living or not, and needs no engine's lock. Any message may be lost or
//! repeated.

use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_report::links::Path;

use crate::control::{Author, ControlQueues, MessageHandler};
use crate::diagnose::crash_report::{Collector, Plea};
use crate::diagnose::recorder::Slot;
use crate::diagnose::status;

/// How soon a process looks for its agent's reply. Later it looks more rarely, since the agent may be waiting for its core.
const LOOK_TIME: Duration = Duration::from_millis(2);

/// A message from a process to its agent.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Find out whether this process is to report. A reply comes only if it is, and may answer a repeat of
    /// the request.
    CrashReport(Plea),
    /// Tell every node that the report is out.
    Announce,
    /// How good are the node's paths? Then time the one to `ping`.
    Paths { ping: Option<Node> },
}

/// A message from an agent to one of its processes.
#[derive(Serialize, Deserialize)]
pub enum Delivery {
    /// What follows the report's first line.
    Findings(String),
    Announced,
    Paths {
        paths: Vec<Path>,
        is_echoed: bool,
    },
    /// The job's owner has a question for this process's engine.
    Question(status::ControlMessage),
}

/// The handler of control messages, which runs whenever this process holds the lease.
pub fn handler(slots: Vec<Slot>, residents: Vec<usize>, mut collector: Collector) -> MessageHandler {
    Box::new(move |holder, author, bytes| match author {
        Author::Owner => status::answer_for_node(holder, &slots, &residents, bytes),
        Author::Node(node) => collector.read_note(holder, node, bytes),
        Author::Local(local) => match postcard::from_bytes(bytes) {
            Ok(Request::CrashReport(plea)) => collector.pursue(holder, local, plea),
            Ok(Request::Announce) => {
                collector.announce(holder);
                holder.deliver(local, &encode(&Delivery::Announced));
            }
            Ok(Request::Paths { ping }) => {
                let (paths, is_echoed) = (holder.paths(ping), holder.is_echoed());
                holder.deliver(local, &encode(&Delivery::Paths { paths, is_echoed }));
            }
            Err(_) => {}
        },
    })
}

/// Sends a request, and waits for at most `patience` until a delivery is one that `accept` takes.
pub fn ask<T>(
    queues: &mut ControlQueues,
    request: &Request,
    timeout: Duration,
    accept: impl Fn(Delivery) -> Option<T>,
) -> Option<T> {
    let start = Instant::now();
    queues.send(&encode(request));
    while start.elapsed() < timeout {
        thread::sleep(LOOK_TIME.max(start.elapsed() / 2));
        if let Some(reply) = deliveries(queues).filter_map(&accept).last() {
            return Some(reply);
        }
    }
    None
}

#[inline]
pub fn deliveries(queues: &mut ControlQueues) -> impl Iterator<Item = Delivery> + use<> {
    queues.receive().into_iter().filter_map(|bytes| postcard::from_bytes(&bytes).ok())
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(message).expect("every letter has an encoding")
}
