//! Paused ranks on many nodes at once are all found in time, and nobody else is blamed.

use std::time::Duration;

use fastrand::Rng;
use shoal_wire::RangeSet;

use crate::control::{View, decode};
use crate::{Agent, AgentConfig, Vitals};

const STEP_MS: u64 = 50;
/// Leaves room for the MAC and the headers, on a link with an MTU of 1,280.
const LONGEST_PACKET: usize = 1180;
const NEVER: u64 = u64::MAX;

/// `pause` gives the milliseconds at which a process stops and goes on. One that goes on does so within 5 s. Every node
/// must find each of the others within 9.8 s, which leaves a rank its two beats, and none within 7.2 s.
fn play(nodes: usize, locals: usize, mut pause: impl FnMut(usize, usize) -> Option<(u64, u64)>) {
    let pauses: Vec<_> =
        (0..nodes * locals).map(|it| pause(it / locals, it % locals).unwrap_or((NEVER, NEVER))).collect();
    let stopped_by = |ms: u64| -> RangeSet {
        (0..pauses.len()).filter(|&it| pauses[it].0 <= ms && pauses[it].1 == NEVER).collect()
    };
    let places = (0..nodes * locals).map(|process| (process / locals) as u32).collect();
    let config = AgentConfig::new(0, places);
    let mut agents: Vec<_> =
        (0..nodes).map(|node| Agent::new(&AgentConfig { node, ..config.clone() })).collect();
    let mut inboxes = vec![Vec::<(usize, Vec<u8>)>::new(); nodes];
    let (mut found, all) = (vec![RangeSet::EMPTY; nodes], stopped_by(NEVER - 1));
    let mut longest = 0;
    for ms in (1..).map(|step| STEP_MS * step) {
        let (may, must) = (stopped_by(ms.saturating_sub(7200)), stopped_by(ms.saturating_sub(9800)));
        let mut sent = Vec::new();
        for (node, agent) in agents.iter_mut().enumerate() {
            let beat = |&(from, to): &(u64, u64)| if (from..to).contains(&ms) { from } else { ms };
            let beats = pauses[node * locals..][..locals].iter().map(beat);
            let vitals: Vec<_> = beats.map(|ms| Vitals::BeatAt(Duration::from_millis(ms))).collect();
            inboxes[node].drain(..).for_each(|(from, bytes)| _ = agent.receive(from, &bytes));
            let actions = agent.tick(Duration::from_millis(ms), &vitals);
            sent.extend(actions.packets.into_iter().map(|(to, bytes)| (to, node, bytes)));
            if let Some(view) = actions.view.map(|view| view.bytes) {
                let view: View = decode(&view).expect("ranks can read it");
                assert!(ms < 3000 || !view.is_in_doubt, "node {node} is in doubt at {ms} ms");
                assert!(may.covers(&view.silent), "node {node} blames the innocent at {ms} ms");
                found[node] = view.silent;
            }
            assert!(found[node].covers(&must), "node {node} has not found all at {ms} ms");
        }
        for (to, from, bytes) in sent {
            longest = bytes.len().max(longest);
            inboxes[to].push((from, bytes));
        }
        if found.iter().all(|it| *it == all) {
            break;
        }
    }
    assert!(longest <= LONGEST_PACKET, "a packet has {longest} bytes");
}

#[test]
fn when_every_other_rank_of_1000_nodes_is_paused() {
    play(1000, 32, |_, local| (local % 2 == 1).then_some((1000 + 3 * local as u64, NEVER)));
}

#[test]
fn when_ranks_stop_one_by_one_and_most_go_on() {
    let mut rng = Rng::with_seed(1);
    play(256, 64, |_, local| {
        let from = rng.u64(2000..5000);
        (local > 0).then_some((from, if local == 7 { NEVER } else { from + rng.u64(2000..5000) }))
    });
}

#[test]
fn when_a_status_has_more_processes_than_silences() {
    play(3, 2048, |_, local| (local % 3 > 0).then_some((2000 + local as u64 / 4, NEVER)));
}

/// The statuses of all nodes keep changing.
#[test]
#[ignore = "large"]
fn when_nearly_all_ranks_of_1000_nodes_stop_and_go_on_for_seconds() {
    let mut rng = Rng::with_seed(1);
    play(1000, 64, |_, local| {
        let from = rng.u64(2000..10000);
        (local > 0).then_some(if local == 7 { (2000, NEVER) } else { (from, from + rng.u64(2000..5000)) })
    });
}
