//! Timing the links for the report, once the program is done with them.

use std::thread;
use std::time::Instant;

use shoal_engine::{GroupId, Process};
use shoal_report::limits::PINGS;
use shoal_report::links::{Path, partners};

use super::limits::{ECHO_TIME, LOOK_INTERVAL};
use crate::runtime::Runtime;

/// The first of a node's `survivors` times its paths. The others have none.
pub fn time(runtime: &Runtime, survivors: &[Process], me: Process) -> Vec<Path> {
    let layout = runtime.with(|engine| engine.members(GroupId::JOB).layout().clone());
    let first = |node| layout.ranks_on(node).find(|process| survivors.binary_search(process).is_ok());
    if first(layout.node_of(me)) != Some(me) {
        return Vec::new();
    }
    let firsts: Vec<_> = (0..layout.nodes()).filter_map(first).collect();
    let place = firsts.iter().take_while(|&&first| first != me).count();
    let peers = partners(place, firsts.len()).into_iter().map(|partner| firsts[partner]);
    for peer in peers.cycle().take(PINGS) {
        runtime.with(|engine| engine.fabric().network().ping(peer));
        let start = Instant::now();
        while !runtime.poll(|engine| engine.fabric().network().is_echoed()) && start.elapsed() < ECHO_TIME {
            thread::sleep(LOOK_INTERVAL);
        }
    }
    runtime.with(|engine| engine.fabric().network().paths())
}
