//! Many senders to a process that may have few connections.

use super::*;
use crate::channel::limits::{
    ENVELOPES_BYTES, FORWARD_TIMEOUT, FORWARDED_BYTES, LINK_TIMEOUT, REGULAR_VISITS, TICK,
};

const NODES: usize = 9;
const LOCALS: usize = 8;
const SIZE: usize = NODES * LOCALS;

/// The gateways between node 0 and node 1.
const NEAR_GATEWAY: Process = LOCALS - 2;
const FAR_GATEWAY: Process = 2 * LOCALS - 1;

fn flood(job: &mut Job, bytes: usize) {
    for sender in LOCALS..SIZE {
        if job.members[sender].mode != Mode::Stopped {
            job.send(sender, 0, bytes);
        }
    }
}

/// A job whose process 0 may have 20 connections, and has heard from 64 others.
fn overflowing(seed: u64) -> Job {
    let places: Vec<_> = (0..SIZE).map(|process| (process / LOCALS) as u16).collect();
    let mut job = Job::on_nodes(&places, Weather::FINE, seed);
    job.members[0].channels.caps = Caps::within(Some(64), SIZE, NODES);
    for _ in 0..3 {
        flood(&mut job, 256);
        job.deliver_within(ms(1000));
        job.run_for(ms(2000 + seed * 53 % 600));
    }
    job
}

/// A process of node 1 that is no gateway, and has no connection to process 0.
fn unconnected(job: &mut Job) -> Process {
    job.members[LOCALS].channels.retire_up_to(usize::MAX);
    job.run_for(ms(10));
    LOCALS
}

#[test]
fn floods_and_their_answers_take_no_new_connections_though_the_gateways_compute() {
    let mut job = overflowing(0);
    let round = |job: &mut Job| {
        flood(job, 256);
        job.deliver_within(ms(5));
        (LOCALS..SIZE).for_each(|receiver| job.send(0, receiver, 3000));
        job.deliver_within(ms(700));
    };
    job.members[1..].iter_mut().for_each(|member| member.mode = Mode::Computing);
    round(&mut job);
    let connects = job.world().connects;
    (0..2 * REGULAR_VISITS).for_each(|_| round(&mut job));
    assert_eq!(job.world().connects, connects);
    job.assert_comes_to_rest();
}

#[test]
fn the_acknowledgements_of_a_flood_take_a_few_bytes_each_while_the_gateways_confirm_none() {
    let mut job = overflowing(0);
    job.members[0].mode = Mode::Stopped;
    (0..20).for_each(|_| flood(&mut job, 8));
    job.run_for(ms(20));
    let (sent, before_bytes) = (job.in_flight, job.members[0].channels.cx.store.envelope_bytes);
    job.members[0].mode = job.members[LOCALS].mode;
    job.members[1..LOCALS].iter_mut().for_each(|gateway| gateway.mode = Mode::Stopped);
    job.run_for(ms(20));
    let (received, bytes) =
        (sent - job.in_flight, job.members[0].channels.cx.store.envelope_bytes - before_bytes);
    assert!(received > 500 && bytes < 16 * received, "{bytes} bytes for {received} frames");
}

#[test]
fn a_neighbour_of_an_overflowing_process_gets_its_own_connection_whichever_end_sends() {
    for is_inbound in [true, false] {
        let mut job = overflowing(0);
        let neighbour = unconnected(&mut job);
        let (from, to) = if is_inbound { (neighbour, 0) } else { (0, neighbour) };
        for _ in 0..REGULAR_VISITS + 2 {
            job.send(from, to, 100);
            job.run_for(ms(2));
        }
        job.members[FAR_GATEWAY].mode = Mode::Stopped;
        job.send(from, to, 100);
        job.deliver_within(Weather::FINE.latency);
    }
}

#[test]
fn a_gateway_that_stops_or_dies_with_envelopes_in_hand_costs_a_second() {
    for seed in seeds(24) {
        let mut job = overflowing(seed);
        let gateway = [NEAR_GATEWAY, FAR_GATEWAY][seed as usize % 2];
        (0..3).for_each(|_| flood(&mut job, 256));
        job.run_for(Duration::from_micros(seed / 4 * 50));
        job.members[gateway].mode = Mode::Stopped;
        job.world().hosts[gateway].is_gone = seed % 4 < 2;
        flood(&mut job, 256);
        let route = Route { peer: gateway, lane: Lane::Small };
        let sent = job.members[gateway].sent.values().sum::<u64>();
        let is_done = |job: &mut Job| {
            job.in_flight as u64 == sent - job.members[0].received.get(&route).copied().unwrap_or(0)
        };
        assert!(job.run_until(FORWARD_TIMEOUT + 2 * TICK, is_done), "seed {seed}");
        job.run_for(2 * LINK_TIMEOUT);
        assert!(job.reports.is_empty(), "seed {seed}: {:?}", job.reports);
    }
}

#[test]
fn a_gateway_that_stays_stopped_is_passed_over() {
    for gateway in [NEAR_GATEWAY, FAR_GATEWAY] {
        let mut job = overflowing(0);
        job.members[gateway].mode = Mode::Stopped;
        for longest in [FORWARD_TIMEOUT + 2 * TICK, ms(5)] {
            let sender = unconnected(&mut job);
            job.send(sender, 0, 8);
            job.deliver_within(longest);
            job.run_for(ms(3000));
        }
    }
}

#[test]
fn a_node_that_is_cut_off_is_reported_in_time_although_its_gateway_takes_the_frames() {
    for seed in seeds(3) {
        let mut job = overflowing(seed);
        let sender = unconnected(&mut job);
        for (inside, outside) in (0..LOCALS).flat_map(|inside| (LOCALS..SIZE).map(move |it| (inside, it))) {
            job.world().bad_links.extend([([inside, outside], None), ([outside, inside], None)]);
        }
        job.send(sender, 0, 8);
        assert!(job.run_until(LINK_TIMEOUT + 2 * TICK, |job| !job.reports.is_empty()), "seed {seed}");
        job.run_for(ms(2000));
        assert!(
            job.reports.iter().all(|it| (it.by, it.peer, it.comms) == (sender, 0, 1)),
            "{:?}",
            job.reports
        );
    }
}

#[test]
fn a_gateway_keeps_little_for_a_receiver_that_has_stopped() {
    let places: Vec<_> = (0..342).map(|process| u16::from(process >= 2)).collect();
    let mut job = Job::on_nodes(&places, Weather::FINE, 0);
    job.members[2].channels.cx.directory.note_overflowing(0);
    job.members[0].mode = Mode::Stopped;
    (2..places.len()).for_each(|sender| job.send(sender, 0, 16_000));
    job.run_until(ms(3000), |job| {
        assert!(job.members[301].channels.cx.store.kept_bytes < ENVELOPES_BYTES + 2 * FORWARDED_BYTES);
        false
    });
    job.members[0].mode = Mode::Waiting;
    job.deliver_within(MINUTE);
}

#[test]
fn frames_of_any_size_arrive_once_and_in_order_through_losses_resets_and_pauses() {
    for seed in seeds(8) {
        let mut job = overflowing(seed);
        job.world().weather = Weather { loss: seed % 2 * 20, damage: seed % 3 * 5, ..Weather::FINE };
        for _ in 0..600 {
            let [peer, anyone, action, size, pause] =
                [2 * LOCALS, 3 * LOCALS, 20, 8, 400].map(|bound| job.world().draw(bound));
            let bytes = [0, 8, 8, 256, 256, 3000, 9000, 40_000][size];
            match action {
                0 => job.world().reset(anyone),
                1 => job.members[anyone].channels.retire_up_to(usize::MAX),
                2 => {
                    job.members[anyone].mode = Mode::Stopped;
                    job.run_for(ms(4 * pause as u64));
                    job.members[anyone].mode = Mode::Computing;
                }
                3..12 => job.send_in(0, LOCALS + peer, Route { peer: 0, lane: LANES[pause % 2] }, bytes),
                _ => job.send_in(0, 0, Route { peer: LOCALS + peer, lane: LANES[pause % 2] }, bytes),
            }
            job.run_for(Duration::from_micros(pause as u64 / 4));
        }
        job.deliver_within(MINUTE);
        job.assert_comes_to_rest();
    }
}
