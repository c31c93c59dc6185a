//! Timing the links while the program does not use them.

use std::time::Instant;

use shoal_report::limits::PINGS;
use shoal_report::links::{Path, one_for_each_host, partners};
use shoal_wire::{CommId, Process};

use super::limits::ECHO_TIME;
use crate::diagnose::messages::{Delivery, Request, ask};
use crate::progress::Runtime;

/// The first of a node's `survivors` has its agent time the node's paths. The others have none.
pub fn time(runtime: &Runtime, survivors: &[Process], me: Process) -> Vec<Path> {
    let layout = runtime.with(|engine| engine.group(CommId::JOB).layout().clone());
    let first = |node| layout.ranks_on(node).find(|process| survivors.binary_search(process).is_ok());
    if first(layout.node_of(me)) != Some(me) {
        return Vec::new();
    }
    let (names, vacancies) =
        runtime.with(|engine| (engine.config().node_names.clone(), engine.config().vacancies));
    let living = (0..layout.nodes()).filter(|&node| first(node).is_some());
    let nodes = one_for_each_host(living.map(|node| (node, &*names[node])), layout.nodes() - vacancies);
    let Ok(place) = nodes.binary_search(&layout.node_of(me)) else { return Vec::new() };
    let (mut queues, mut found) = (runtime.with(|engine| engine.fabric().heartbeat().queues()), Vec::new());
    let accept = |delivery| match delivery {
        Delivery::Paths { paths, is_echoed } => Some((paths, is_echoed)),
        _ => None,
    };
    for partner in partners(place, nodes.len()).into_iter().cycle().take(PINGS) {
        if runtime.with(|engine| layout.ranks_on(nodes[partner]).all(|process| engine.is_silent(process))) {
            continue;
        }
        let (start, mut ping) = (Instant::now(), Some(nodes[partner]));
        while let Some((paths, is_echoed)) =
            ask(&mut queues, &Request::Paths { ping: ping.take() }, ECHO_TIME, accept)
        {
            found = paths;
            if is_echoed || start.elapsed() >= ECHO_TIME {
                break;
            }
        }
    }
    found
}
