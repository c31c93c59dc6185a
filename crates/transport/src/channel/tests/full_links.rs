//! Links whose short queues overflow with the job's own packets, and faults beside them.

use super::limits::{ACK_DELAY, LINK_TIMEOUT, LONGEST_EXCUSE};
use super::*;

const SENDERS: usize = 60;

/// 2 Mbit/s, with a queue of 50 ms.
const NARROW: Weather =
    Weather { packet_time: ms(6), packet_bytes: 1500, queue: Some(ms(50)), ..Weather::FINE };

/// Senders connect to process 0 while the link is fine. Then it narrows, and each sends so many bytes.
fn crowd(is_on_one_node: bool, bytes: usize, seed: u64) -> Job {
    let places = (0..=SENDERS as u16).map(|process| if is_on_one_node { process.min(1) } else { process });
    let mut job = Job::on_nodes(&places.collect::<Vec<_>>(), Weather::FINE, seed);
    (1..=SENDERS).for_each(|sender| job.send(sender, 0, 8));
    job.deliver_within(ms(1000));
    job.run_for(ms(2000));
    job.world().weather = NARROW;
    for sender in 1..=SENDERS {
        (0..bytes / 20_000).for_each(|_| job.send(sender, 0, 20_000));
    }
    job
}

#[test]
fn flows_that_the_others_of_their_node_starve_are_no_broken_link() {
    seeds(4).for_each(|seed| crowd(true, 100_000, seed).deliver_within(2 * MINUTE));
}

#[test]
fn nor_are_those_that_other_nodes_starve() {
    seeds(4).for_each(|seed| crowd(false, 100_000, seed).deliver_within(2 * MINUTE));
}

#[test]
fn nor_are_those_behind_a_queue_too_short_to_time() {
    let mut job = crowd(true, 0, 0);
    let (packet_time, queue) = (Duration::from_micros(800), Some(Duration::from_micros(100)));
    job.world().weather = Weather { packet_time, queue, latency: ms(1), ..NARROW };
    for sender in 1..=SENDERS {
        (0..20).for_each(|_| job.send(sender, 0, 20_000));
        // Or they would all try again at the same instants, and leave the link idle.
        job.run_for(Duration::from_micros(3137));
    }
    job.deliver_within(2 * MINUTE);
}

#[test]
fn stuck_flows_on_a_full_link_are_replaced() {
    let mut job = crowd(true, 100_000, 0);
    job.run_for(ms(1000));
    (1..10).for_each(|sender| job.world().kill_flows(sender));
    job.deliver_within(2 * MINUTE);
}

#[test]
fn a_full_link_that_is_cut_or_begins_to_drop_large_packets_is_reported_in_time() {
    for (seed, passes_bytes) in seeds(4).zip([None, Some(1400)].into_iter().cycle()) {
        let mut job = crowd(seed / 2 % 2 == 0, 400_000, seed);
        job.run_for(ms(10_000));
        job.world().weather.passes_bytes = passes_bytes;
        let has_reported = |job: &Job, sender| job.reports.iter().any(|report| report.by == sender);
        let is_done = |job: &Job, sender: usize| job.members[sender].channels.cx.store.kept_bytes == 0;
        let all_have = |job: &mut Job| (1..=SENDERS).all(|it| has_reported(job, it) || is_done(job, it));
        // A frame that had just arrived is acknowledged later, and that is progress.
        assert!(job.reports.is_empty() && job.run_until(ms(8000) + ACK_DELAY, all_have), "seed {seed}");
    }
}

#[test]
fn a_port_that_cannot_be_reached_is_reported_in_time_beside_a_full_link_to_its_node() {
    let mut job = Job::on_nodes(&[vec![0, 0], vec![1; SENDERS]].concat(), NARROW, 0);
    (2..2 + SENDERS).for_each(|sender| job.send(sender, 0, 400_000));
    job.run_for(ms(5000));
    job.world().jam(1, MINUTE);
    job.send(2, 1, 8);
    job.run_for(ms(4000));
    assert!(job.world().limited_streams() > SENDERS / 2, "the others have not made way for it");
    assert!(job.run_until(ms(4000), |job| !job.reports.is_empty()) && job.reports[0].peer == 1);
    assert!(job.run_until(MINUTE, |job| job.world().limited_streams() == 0));
}

#[test]
fn a_peer_that_has_replaced_many_connections_is_no_broken_link() {
    let mut job = Job::new(2, Weather { latency: ms(50), packet_bytes: 1500, ..Weather::FINE }, 0);
    // It takes 20 s, and starts again on each connection.
    job.send(0, 1, 300_000);
    for _ in 0..40 {
        job.run_for(ms(2000));
        job.world().reset(1);
        job.world().kill_flows(1);
        job.send(1, 0, 8);
    }
    job.deliver_within(MINUTE);
}

#[test]
fn nothing_yields_on_a_link_that_merely_loses_packets() {
    let lossy = Weather { loss: 100, packet_bytes: 1500, ..Weather::FINE };
    let mut job = Job::on_nodes(&[vec![0, 0], vec![1; SENDERS]].concat(), lossy, 0);
    (2..2 + SENDERS).for_each(|sender| job.send(sender, 0, 400_000));
    job.world().jam(1, MINUTE);
    job.send(2, 1, 8);
    assert!(!job.run_until(ms(10_000), |job| job.world().limited_streams() > 0));
}

#[test]
fn a_full_link_excuses_a_stall_only_for_so_long() {
    for is_on_one_node in [true, false] {
        let mut job = crowd(is_on_one_node, 800_000, 0);
        job.world().hosts[1].loses_full_packets = true;
        let is_reported = |job: &mut Job| job.reports.iter().any(|report| report.by == 1);
        assert!(job.run_until(LONGEST_EXCUSE + LINK_TIMEOUT + ms(1000), is_reported));
    }
}
