//! Checking that the nodes' agents hear each other. A job whose UDP is blocked would otherwise start, and fail at its
//! first long wait.

use std::thread;
use std::time::Instant;

use shoal_engine::Process;

use super::StartupError;
use super::limits::{UDP_DEFERENCE, UDP_PATIENCE, UDP_PAUSES};
use crate::directory::Directory;
use crate::runtime::Runtime;
use crate::settings::Settings;

/// To be called once every process has started its runtime. The first process of each node waits for its agent.
pub fn check_udp(
    runtime: &Runtime,
    directory: &Directory,
    me: Process,
    settings: &Settings,
) -> Result<(), StartupError> {
    let (node, start) = (directory.node_of(me), Instant::now());
    if directory.nodes().len() == 1 || directory.residents(node).next() != Some(me) {
        return Ok(());
    }
    let patience = if node == 0 { UDP_PATIENCE } else { UDP_PATIENCE + UDP_DEFERENCE };
    while !runtime.poll(|engine| engine.has_heard_all_nodes()) {
        if settings.timeouts && start.elapsed() >= patience {
            let ports = match &settings.ports {
                Some(ports) => format!("ports {}-{}", ports.start(), ports.end()),
                None => "all ports, or on a range that you give in SHOAL_PORTS".into(),
            };
            return Err(StartupError::UdpBlocked {
                node: directory.nodes()[node].name.clone(),
                patience,
                ports,
            });
        }
        thread::sleep((start.elapsed() / 8).clamp(*UDP_PAUSES.start(), *UDP_PAUSES.end()));
    }
    Ok(())
}
