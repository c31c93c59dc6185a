//! Checking that the nodes' agents hear each other. A job whose UDP is blocked would otherwise start, and fail at its
//! first long wait.

use std::time::Instant;
use std::{mem, thread};

use shoal_wire::Process;

use super::StartupError;
use super::address::describe;
use super::limits::{UDP_HEAD_START, UDP_LONGEST_STEP, UDP_MOST_CREDIT, UDP_PAUSES, UDP_TIMEOUT};
use crate::directory::Directory;
use crate::init::settings::Settings;
use crate::progress::Runtime;

/// Every process has had its runtime since `start`. The first process of each node waits for its agent.
pub fn check_udp(
    runtime: &Runtime,
    directory: &Directory,
    me: Process,
    settings: &Settings,
    start: Instant,
) -> Result<(), StartupError> {
    let node = directory.node_of(me);
    if directory.nodes().len() == 1 || directory.residents(node).next() != Some(me) {
        return Ok(());
    }
    let least_timeout = if node == 0 { UDP_TIMEOUT - UDP_HEAD_START } else { UDP_TIMEOUT };
    let (mut waited, mut last_look) = (start.elapsed().min(UDP_MOST_CREDIT), Instant::now());
    while !runtime.poll(|engine| engine.has_heard_all_nodes()) {
        if settings.timeouts && waited >= least_timeout {
            let silent = runtime.with(|engine| {
                (0..directory.size())
                    .find(|&other| directory.node_of(other) != node && engine.is_silent(other))
            });
            if silent.is_some() || waited >= UDP_TIMEOUT {
                let name = |node: usize| describe(&directory.nodes()[node]);
                let unheard = silent.map_or("every other".into(), |other| name(directory.node_of(other)));
                let ports = match &settings.ports {
                    Some(ports) => format!("ports {}-{}", ports.start(), ports.end()),
                    None => "all ports, or on a range that you give in SHOAL_PORTS".into(),
                };
                return Err(StartupError::UdpBlocked { node: name(node), unheard, waited, ports });
            }
        }
        thread::sleep((waited / 8).clamp(*UDP_PAUSES.start(), *UDP_PAUSES.end()));
        let now = Instant::now();
        waited += (now - mem::replace(&mut last_look, now)).min(UDP_LONGEST_STEP);
    }
    Ok(())
}
