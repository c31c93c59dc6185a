//! The agent by itself, where the simulator's soak is a poor instrument.

mod cluster;
mod crowds;
mod error_broadcasts;
mod grid;
mod leases;
mod races;
mod routine;
mod ushers;
mod votes;

#[path = ""]
mod long {
    mod budget;
    mod delays;
    mod finalizing;
    mod losses;
    mod paused;
    mod reach;
    mod routes;
    mod second_reader;
    mod stalls;
    mod suspensions;
}

use fastrand::Rng;
use shoal_plan::Node;
use shoal_wire::{Cause, CommId, Failure, RangeSet};

use self::cluster::{Cluster, State};
use crate::control::{
    AgreementKey, CommError, CommKey, Entry, ErrorBroadcast, Participants, Purpose, Report, StallQuery,
    Topic, Waits, encode,
};

const COMM: CommKey = CommKey { id: CommId::WORLD, first: 0 };

const WORKERS: usize = 6;
const SPARES: usize = 2;

fn entering(purpose: Purpose, members: usize) -> Report {
    let entry = Entry {
        key: AgreementKey { comm: COMM, number: 0 },
        participants: Participants {
            members: (0..members).into(),
            excluded: 0,
            other_programs: Default::default(),
        },
        purpose,
        flags: [u32::MAX; 2],
        acknowledged: 0,
        is_unclaimed: false,
        shares: 0,
        followers: Vec::new(),
        starts_generation: false,
    };
    Report { entries: vec![entry], ..Report::default() }
}

fn waiting_for(asker: Node, peer: Node) -> Report {
    let (topic, askers) = (Topic::Messages { is_long: false }, RangeSet::of(asker));
    let stall_queries = vec![StallQuery { comm: COMM, topic, askers, about: RangeSet::of(peer) }];
    let waits = Waits { stall_queries };
    Report { waits, ..Report::default() }
}

fn revoking(author: Node) -> Report {
    let failure = Failure { cause: Cause::Dead, culprit: 1, witness: author };
    let comm_error = CommError { failure, revoked: true };
    let error_broadcast =
        ErrorBroadcast { comm: COMM, link: None, comm_error, author, nodes: (0..WORKERS + SPARES).into() };
    Report { errors: vec![error_broadcast], ..Report::default() }
}

/// Every node runs for 0.2 to 0.4 s in every two, so some are never awake together.
#[test]
fn short_pauses_of_every_node_do_not_add_up_to_a_silence() {
    const NODES: usize = 5;
    for seed in 0..20 {
        let (mut cluster, mut rng) = (Cluster::new(NODES, 0), Rng::with_seed(seed));
        cluster.run(1.0);
        let mut tenths_left = [(); NODES].map(|()| rng.usize(1..20));
        for _ in 0..300 {
            for (site, left) in cluster.sites.iter_mut().zip(&mut tenths_left) {
                assert!(site.view.silent.is_empty(), "seed {seed}: {:?} fell silent", site.view.silent);
                *left -= 1;
                (site.state, *left) = match (site.state, *left) {
                    (State::Running, 0) => (State::Frozen, rng.usize(14..20)),
                    (_, 0) => (State::Running, rng.usize(2..=4)),
                    same => same,
                };
            }
            cluster.run(0.1);
        }
    }
}

/// Uses every protocol: a wait, a death, an error, and a rebuild that leaves out a frozen node, which then wakes.
fn play_a_recovery(
    cluster: &mut Cluster,
    mut report: impl FnMut(&mut Cluster, Node, Report),
    mut run: impl FnMut(&mut Cluster, f64),
) {
    run(cluster, 1.0);
    (2..WORKERS).for_each(|node| report(cluster, node, waiting_for(node, 1)));
    run(cluster, 2.0);
    (cluster.sites[0].state, cluster.sites[1].state) = (State::Frozen, State::Ending);
    report(cluster, 2, revoking(2));
    run(cluster, 1.0);
    (2..WORKERS).for_each(|node| report(cluster, node, entering(Purpose::Rebuild, WORKERS)));
    run(cluster, 14.0);
    cluster.sites[0].state = State::Running;
    run(cluster, 3.0);
}

#[test]
fn an_agent_that_is_resumed_before_every_turn_does_just_the_same() {
    for seed in 0..10 {
        let [steady, resumed] = [false, true].map(|hands_over| {
            let mut cluster = Cluster { hands_over, ..Cluster::new(WORKERS + SPARES, SPARES) };
            let (mut rng, mut packets, mut views) = (Rng::with_seed(seed), Vec::new(), Vec::new());
            let run = |cluster: &mut Cluster, seconds: f64| {
                for _ in 0..(10.0 * seconds) as usize {
                    let now = cluster.now;
                    cluster.run_with(0.1, |from, to, bytes| {
                        packets.push((now, from, to, bytes.clone()));
                        rng.u8(..10) > 0
                    });
                    views.extend(cluster.sites.iter().map(|site| (site.view.clone(), site.sent.clone())));
                }
            };
            play_a_recovery(&mut cluster, |cluster, node, report| cluster.report(node, &report), run);
            let (_, decision) = &cluster.sites[2].view.decisions[0];
            assert_eq!((&decision.failed, decision.spares.len()), (&(0..2).into(), SPARES), "seed {seed}");
            (packets, views)
        });
        assert!(steady == resumed, "seed {seed}");
    }
}

/// Random bytes would hardly ever be decoded. So one byte of something true gives way, often to a number at a limit.
fn garble(bytes: &mut Vec<u8>, rng: &mut Rng) {
    let number = match rng.u8(..4) {
        0 => u64::MAX >> [0, 1, 32, 33][rng.usize(..4)],
        1 => rng.u64(..) >> rng.u32(..64),
        _ => rng.u64(..12),
    };
    let at = rng.usize(..bytes.len());
    bytes.splice(at..=at, encode(&number));
}

#[test]
fn garbled_packets_and_reports_panic_nobody() {
    for seed in 0..400 {
        let (mut rng, mut cluster) = (Rng::with_seed(seed), Cluster::new(WORKERS + SPARES, SPARES));
        let (mut report_rng, rarity) = (rng.fork(), 1 << rng.u8(1..8));
        let report = |cluster: &mut Cluster, node, report| {
            let mut bytes = encode(&report);
            (0..report_rng.u64(..=seed % 3)).for_each(|_| garble(&mut bytes, &mut report_rng));
            cluster.report_bytes(node, bytes);
        };
        play_a_recovery(&mut cluster, report, |cluster, seconds| {
            cluster.run_with(seconds, |_, _, bytes| {
                while rng.u8(..rarity) == 0 {
                    garble(bytes, &mut rng);
                }
                true
            })
        });
    }
}

/// Four nodes are parted in halves for 11 s, and enter an agreement so long after the cut. Returns whether all are to fail their
/// calls 9.5 s after the cut, and whether all have a decision that keeps everybody in the end.
fn halves_part_and_meet(entry_s: f64) -> [bool; 2] {
    const NODES: usize = 4;
    let mut cluster = Cluster::new(NODES, 0);
    let part = |cluster: &mut Cluster, seconds| cluster.run_with(seconds, |from, to, _| from / 2 == to / 2);
    cluster.run(1.0);
    part(&mut cluster, entry_s);
    (0..NODES).for_each(|node| cluster.report(node, &entering(Purpose::Agree, NODES)));
    part(&mut cluster, 9.5 - entry_s);
    let all_in_time = cluster.sites.iter().all(|site| site.view.without_quorum.len() == 1);
    part(&mut cluster, 1.5);
    cluster.run(5.0);
    [
        all_in_time,
        cluster
            .sites
            .iter()
            .all(|site| matches!(&site.view.decisions[..], [(_, it)] if it.failed.is_empty())),
    ]
}

#[test]
fn an_agreement_that_a_cut_leaves_without_a_quorum_fails_within_ten_seconds_and_stays_open() {
    assert_eq!(halves_part_and_meet(0.0), [true, true]);
}

#[test]
fn one_that_begins_after_the_error_keeps_everybody_too() {
    assert!(halves_part_and_meet(7.3)[1]);
}
