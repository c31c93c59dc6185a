//! Ranks that wait in `MPI_Finalize` while others work are no fault, so nobody may fall silent for it.

use std::time::Duration;

use crate::control::{Phase, Report, View, decode, encode};
use crate::packet::{Body, Packet};
use crate::tests::cluster::{Cluster, State};
use crate::{Agent, AgentConfig, Vitals};

/// The most nodes that any node took for silent, in 15 s on a faultless network.
fn most_silent(nodes: usize, locals: usize, is_finalizing: impl Fn(usize, usize) -> bool) -> usize {
    let places = (0..nodes * locals).map(|process| (process / locals) as u32).collect();
    let config = AgentConfig::new(0, places);
    let mut agents: Vec<_> =
        (0..nodes).map(|node| Agent::new(&AgentConfig { node, ..config.clone() })).collect();
    let (mut inboxes, mut due) = (vec![Vec::<(usize, Vec<u8>)>::new(); nodes], vec![Duration::ZERO; nodes]);
    let (done, mut most) = (encode(&Report { phase: Phase::Done, ..Report::default() }), 0);
    for step in 1..1700 {
        let (now, mut sent) = (Duration::from_millis(10 * step), Vec::new());
        for (node, agent) in agents.iter_mut().enumerate() {
            if step == 200 {
                (0..locals)
                    .filter(|&local| is_finalizing(node, local))
                    .for_each(|local| agent.read_report(local, &done));
            }
            if now < due[node] && inboxes[node].is_empty() {
                continue;
            }
            inboxes[node].drain(..).for_each(|(from, bytes)| _ = agent.receive(from, &bytes));
            let actions = agent.tick(now, &vec![Vitals::BeatAt(now); locals]);
            due[node] = actions.next_tick;
            sent.extend(actions.packets.into_iter().map(|(to, bytes)| (to, node, bytes)));
            if let Some(view) = actions.view.map(|view| view.bytes) {
                most = most.max(decode::<View>(&view).expect("ranks can read it").silent.len() / locals);
            }
        }
        sent.into_iter().for_each(|(to, from, bytes)| inboxes[to].push((from, bytes)));
    }
    most
}

#[test]
fn when_nobody_finalizes() {
    assert_eq!(most_silent(512, 64, |_, _| false), 0);
}

#[test]
fn when_every_other_rank_has_finalized() {
    assert_eq!(most_silent(512, 64, |_, local| local % 2 == 1), 0);
}

/// Among so many nodes an answer takes two packets, and only the first has the failure log.
#[test]
fn word_that_a_node_has_stopped_working_does_not_overtake_its_death() {
    const LAST: usize = 511;
    let mut cluster = Cluster::new(LAST + 1, 0);
    for node in 0..LAST {
        cluster.report(node, &Report { phase: Phase::Done, ..Report::default() });
    }
    cluster.run(1.5);
    cluster.sites[LAST].state = State::Ending;
    cluster.run_with(0.5, |_, _, bytes| {
        decode::<Packet>(bytes)
            .is_some_and(|it| it.failure_log.is_none() && !matches!(it.body, Body::Outline(_)))
    });
    assert!(cluster.sites[..LAST].iter().all(|site| !site.view.may_finalize));
    cluster.run(2.0);
    assert!(cluster.sites[..LAST].iter().all(|site| site.view.lost.first() == Some(LAST)));
}

/// A status understates a silence by up to a tick, if the run that made it came earlier in its tick than
/// later ones do.
#[test]
fn a_paused_process_is_lost_as_soon_as_finalizing_may_end_without_it() {
    let config = AgentConfig::new(0, [0, 0].into_iter().collect());
    let (mut agent, mut view) = (Agent::new(&config), View::default());
    agent.read_report(0, &encode(&Report { phase: Phase::Done, ..Report::default() }));
    for tick in 1..100 {
        let now = Duration::from_millis(100 * tick + if tick > 60 { 20 } else { 0 });
        let vitals = [now, now.min(Duration::from_millis(1010))].map(Vitals::BeatAt);
        if let Some(bytes) = agent.tick(now, &vitals).view.map(|view| view.bytes) {
            view = decode(&bytes).expect("ranks can read it");
        }
        assert_eq!(view.may_finalize, view.lost.contains(1), "at {now:?}");
    }
    assert!(view.may_finalize);
}
