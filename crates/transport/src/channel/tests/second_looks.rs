//! The two rules by which a channel holds back: a silent connection behind a queue, and a sounding that has met nobody.

use shoal_engine::CommId;

use super::limits::CROWDED_TIMEOUT;
use super::*;

const SMALL: Route = Route { peer: 1, lane: Lane::Small };

/// Processes 0 and 1 connect, and then every packet takes 50 ms more, as it does behind other jobs' traffic.
fn behind_a_queue(seed: u64) -> Job {
    let job = Job::connected_pair(seed);
    job.world().weather.latency = ms(50);
    job
}

#[test]
fn a_silent_connection_behind_a_long_queue_is_kept_for_a_while_and_then_replaced_in_time() {
    for seed in seeds(8) {
        let mut job = behind_a_queue(seed);
        job.world().kill_flows(0);
        job.send(0, 1, 8);
        assert!(!job.run_until(CROWDED_TIMEOUT - ms(500), |job| job.in_flight == 0), "seed {seed}");
        job.deliver_within(ms(2000));
    }
}

#[test]
fn its_successor_can_be_stuck_too() {
    for seed in seeds(8) {
        let mut job = behind_a_queue(seed);
        job.world().kill_flows(0);
        job.send(0, 1, 8);
        job.world().weather.flow_bytes = 0;
        job.run_for(ms(5500));
        job.world().weather.flow_bytes = usize::MAX;
        job.deliver_within(ms(2500));
    }
}

#[test]
fn a_size_limit_behind_a_long_queue_is_reported_in_time() {
    for seed in seeds(8) {
        let mut job = behind_a_queue(seed);
        job.world().weather.passes_bytes = Some(1400);
        job.send(0, 1, 20_000);
        assert!(job.run_until(ms(8000), |job| !job.reports.is_empty()), "seed {seed}");
    }
}

#[test]
fn a_sounding_that_finds_no_file_is_no_broken_link_though_the_two_have_met_before() {
    for seed in seeds(8) {
        let (mut job, needy) = (Job::connected_pair(seed), seed as usize % 2);
        job.world().reset(0);
        job.run_for(ms(100));
        job.world().hosts[needy].files = Some(0);
        job.send_in(CommId::SOUNDINGS.to_bits(), 0, SMALL, 1500);
        job.run_for(ms(20_000));
        job.world().hosts[needy].files = None;
        job.deliver_within(ms(4000));
    }
}

/// The agents' probes only open a connection, so they pass.
#[test]
fn a_sounding_finds_a_link_that_opens_connections_and_passes_no_hello() {
    for seed in seeds(4) {
        let mut job = Job::new(2, Weather { passes_bytes: Some(10), ..Weather::FINE }, seed);
        job.send_in(CommId::SOUNDINGS.to_bits(), 0, SMALL, 1500);
        assert!(job.run_until(ms(8000), |job| !job.reports.is_empty()), "seed {seed}");
    }
}

/// The packets of 20 exchanges of a frame each way, 1.6 s apart.
fn packets_of_exchanges(comm: u64) -> u64 {
    let mut job = Job::connected_pair(0);
    let before = job.world().packets;
    for _ in 0..20 {
        job.send_in(comm, 0, SMALL, 1500);
        job.deliver_within(ms(10));
        job.send_in(comm, 1, Route { peer: 0, ..SMALL }, 1500);
        job.run_for(ms(1600));
    }
    let packets = job.world().packets - before;
    job.assert_comes_to_rest();
    packets as u64
}

#[test]
fn the_acknowledgement_of_an_echo_rides_on_the_next_sounding() {
    let [data, soundings] = [0, CommId::SOUNDINGS.to_bits()].map(packets_of_exchanges);
    assert!(soundings + 19 <= data, "{soundings} packets, and {data} for data");
}

#[test]
fn lost_packets_do_not_make_a_lack_of_files_look_like_that() {
    for seed in seeds(16) {
        let mut job = Job::new(2, Weather { loss: 100, ..Weather::FINE }, seed);
        job.world().hosts[1].files = Some(0);
        job.send_in(CommId::SOUNDINGS.to_bits(), 0, SMALL, 1500);
        job.run_for(MINUTE);
        assert!(job.reports.is_empty(), "seed {seed}");
    }
}
