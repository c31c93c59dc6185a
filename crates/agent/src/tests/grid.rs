//! The columns of a grid each shrink after many nodes are lost, on a network that loses a tenth of its frames.

use std::time::Duration;

use fastrand::Rng;
use shoal_wire::RangeSet;

use super::entering;
use crate::control::{Purpose, View, decode, encode};
use crate::{Agent, AgentConfig, Vitals};

const LOCALS: usize = 64;

/// Returns how many processes of healthy nodes were left out or gave up, and how many nodes lack a decision after 30 s.
/// A datagram is lost if any of its frames is.
fn shrink_columns(nodes: usize, frame_bytes: usize) -> (usize, usize) {
    let is_lost = |node: usize| node % 3 == 1;
    let places = (0..nodes * LOCALS).map(|process| (process / LOCALS) as u32).collect();
    let config = AgentConfig::new(0, places);
    let mut agents: Vec<_> =
        (0..nodes).map(|node| Agent::new(&AgentConfig { node, ..config.clone() })).collect();
    let (mut inboxes, mut due) = (vec![Vec::<(usize, Vec<u8>)>::new(); nodes], vec![Duration::ZERO; nodes]);
    let (mut views, mut rng, mut longest) = (vec![View::default(); nodes], Rng::with_seed(1), 0);
    let column = |local: usize| {
        let mut report = entering(Purpose::Shrink, 0);
        let entry = &mut report.entries[0];
        (entry.key.comm.id, entry.key.comm.first) = (entry.key.comm.id.child([1, local as u64]), local);
        entry.participants.members = (0..nodes).map(|node| node * LOCALS + local).collect();
        encode(&report)
    };
    let healthy = || (0..nodes).filter(|&node| !is_lost(node));
    // Nodes are lost at 1 s, and the others enter at 9 s, when they have had their errors.
    for step in 1..=39 * 50 {
        let (now, mut sent) = (Duration::from_millis(20 * step), Vec::new());
        for (node, agent) in agents.iter_mut().enumerate().filter(|&(node, _)| step < 50 || !is_lost(node)) {
            if step == 9 * 50 {
                (0..LOCALS).for_each(|local| agent.read_report(local, &column(local)));
            } else if now < due[node] && inboxes[node].is_empty() {
                continue;
            }
            inboxes[node].drain(..).for_each(|(from, bytes)| _ = agent.receive(from, &bytes));
            let actions = agent.tick(now, &[Vitals::BeatAt(now); LOCALS]);
            due[node] = actions.next_tick;
            sent.extend(actions.packets.into_iter().map(|(to, bytes)| (to, node, bytes)));
            actions.view.inspect(|view| views[node] = decode(&view.bytes).expect("ranks can read it"));
        }
        for (to, from, bytes) in sent.into_iter().filter(|&(to, ..)| step < 50 || !is_lost(to)) {
            longest = longest.max(bytes.len());
            if (0..bytes.len().div_ceil(frame_bytes)).all(|_| rng.u8(..10) > 0) {
                inboxes[to].push((from, bytes));
            }
        }
        if healthy().all(|node| views[node].decisions.len() == LOCALS) {
            println!("done at {now:?}");
            break;
        }
    }
    let failed = healthy().fold(RangeSet::EMPTY, |all, node| all.union(&views[node].failure_log.failed()));
    let wronged = failed.below(nodes * LOCALS).filter(|sorted_index| !is_lost(sorted_index / LOCALS)).count();
    let undecided = healthy().filter(|&node| views[node].decisions.len() < LOCALS).count();
    println!(
        "{nodes} nodes: longest datagram {longest} bytes, {wronged} healthy ranks out, {undecided} nodes undecided"
    );
    (wronged, undecided)
}

#[test]
#[ignore = "large"]
fn on_ethernet() {
    assert_eq!(shrink_columns(256, 1480), (0, 0));
}

/// The control.
#[test]
#[ignore = "large"]
fn where_every_datagram_is_one_frame() {
    assert_eq!(shrink_columns(256, usize::MAX), (0, 0));
}
