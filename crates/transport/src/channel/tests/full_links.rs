//! Links whose short queues overflow with the job's own packets, and faults beside them.

use super::limits::ACK_DELAY;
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

/// Nothing excuses their stalls, so their standbys must get through. They would not if all left at the same
/// instant.
#[test]
fn nor_are_those_that_other_nodes_starve_behind_a_queue_of_a_few_packets() {
    for (seed, queue) in seeds(2).zip([ms(3), ms(10)].into_iter().cycle()) {
        let mut job = crowd(false, 0, seed);
        job.world().weather = Weather { packet_time: ms(1), queue: Some(queue), ..NARROW };
        for sender in 1..=SENDERS {
            (0..20).for_each(|_| job.send(sender, 0, 20_000));
        }
        job.deliver_within(2 * MINUTE);
    }
}

#[test]
fn starved_flows_take_no_detour() {
    for seed in seeds(4) {
        let mut job = crowd(false, 200_000, seed);
        for _ in 0..200 {
            job.run_for(ms(200));
            let channels = job.members.iter().flat_map(|member| member.channels.channels.values());
            let relayed =
                channels.filter(|it| it.connection.as_ref().is_some_and(|open| open.path.is_relayed()));
            assert_eq!(relayed.count(), 0, "seed {seed}");
        }
        job.deliver_within(2 * MINUTE);
    }
}

#[test]
fn a_bad_link_into_a_full_port_still_has_a_way_round() {
    for (seed, fault) in seeds(4).zip([None, Some(1400)].into_iter().cycle()) {
        let mut job = crowd(false, 100_000, seed);
        job.world().bad_links.extend([([1, 0], fault)]);
        job.deliver_within(2 * MINUTE);
    }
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

/// Returns after what time a port that answers nothing is reported, while others to its node stream so many bytes each.
fn report_of_a_blocked_port(bytes: usize) -> Duration {
    let mut job = Job::on_nodes(&[vec![0, 0], vec![1; SENDERS]].concat(), NARROW, 0);
    (2..2 + SENDERS).for_each(|sender| job.send(sender, 0, bytes));
    job.run_for(ms(5000));
    job.world().jam(1, 10 * MINUTE);
    job.send(2, 1, 8);
    let start = job.now();
    assert!(job.run_until(10 * MINUTE, |job| !job.reports.is_empty()) && job.reports[0].peer == 1);
    job.now() - start
}

#[test]
fn a_port_that_cannot_be_reached_is_reported_in_time_on_a_link_with_room_and_in_the_end_on_a_full_one() {
    assert!(report_of_a_blocked_port(1000) <= ms(8000));
    assert!(report_of_a_blocked_port(400_000) <= ms(88_000));
}

/// A known issue: a queue that counts packets can drop every connect of a healthy channel too.
#[test]
#[should_panic(expected = "late")]
fn a_port_that_cannot_be_reached_is_reported_in_time_beside_a_full_link_to_its_node() {
    assert!(report_of_a_blocked_port(400_000) <= ms(8000), "the report is late");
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
fn a_full_link_excuses_a_stall_only_for_so_long() {
    for is_on_one_node in [true, false] {
        let mut job = crowd(is_on_one_node, 800_000, 0);
        job.world().hosts[1].loses_full_packets = true;
        let is_reported = |job: &mut Job| job.reports.iter().any(|report| report.by == 1);
        assert!(job.run_until(ms(88_500), is_reported));
    }
}

/// Sender 1 loses its full packets, while the others keep the link full.
fn size_limit_on_a_full_link(is_on_one_node: bool, seed: u64) -> Job {
    let mut job = crowd(is_on_one_node, 0, seed);
    job.world().weather = Weather { packet_time: ms(2), ..NARROW };
    for sender in 2..=SENDERS {
        (0..20).for_each(|_| job.send(sender, 0, 20_000));
    }
    job.run_for(ms(500 * (seed % 8)));
    job.world().hosts[1].loses_full_packets = true;
    job.send(1, 0, 20_000);
    job
}

fn size_limit_is_reported_in_time(is_on_one_node: bool, seed: u64) -> bool {
    let mut job = size_limit_on_a_full_link(is_on_one_node, seed);
    let is_in_time = job.run_until(ms(9500), |job| !job.reports.is_empty());
    assert!(job.run_until(2 * MINUTE, |job| job.in_flight == 1), "seed {seed}");
    assert!(job.reports.iter().all(|report| report.by == 1), "seed {seed}");
    is_in_time
}

/// A known issue: the channel sees just what a starved one sees.
#[test]
#[should_panic(expected = "late")]
fn a_size_limit_is_reported_in_time_on_a_link_that_other_nodes_fill() {
    assert!(size_limit_is_reported_in_time(false, 0), "the report is late");
}

#[test]
fn it_is_reported_in_time_once_they_have_done_and_no_other_link_is() {
    for seed in seeds(8) {
        let mut job = size_limit_on_a_full_link(false, seed);
        assert!(job.run_until(2 * MINUTE, |job| job.in_flight == 1), "seed {seed}");
        assert!(job.run_until(ms(9500), |job| !job.reports.is_empty()), "seed {seed}");
        assert!(job.reports.iter().all(|report| report.by == 1), "seed {seed}");
    }
}

/// A known issue: the large packets of its neighbours are taken to speak for the channel.
#[test]
#[should_panic(expected = "late")]
fn so_is_one_that_spares_the_other_flows_of_its_node() {
    assert!(size_limit_is_reported_in_time(true, 1), "the report is late");
}

/// Sender 1 loses its full packets on a link that has room, while the others of its node stream. Of every thousand packets,
/// the link lost `earlier_loss` until 10 s before, and loses `loss` now.
fn size_limit_on_a_roomy_link_is_reported_in_time(earlier_loss: u64, loss: u64, seed: u64) -> bool {
    const SENDERS: usize = 8;
    let roomy = Weather { latency: ms(2), packet_bytes: 1500, ..Weather::FINE };
    let mut job = Job::on_nodes(&[&[0][..], &[1; SENDERS]].concat(), Weather::FINE, seed);
    (1..=SENDERS).for_each(|sender| job.send(sender, 0, 8));
    job.run_for(ms(3000));
    job.world().weather = Weather { loss: earlier_loss, ..roomy };
    (2..=SENDERS).for_each(|sender| job.send(sender, 0, 30_000));
    job.deliver_within(MINUTE);
    job.world().weather = Weather { loss, ..roomy };
    job.run_for(ms(10_000));
    job.world().hosts[1].loses_full_packets = true;
    job.send(1, 0, 6000);
    (0..100).any(|_| {
        (2..=SENDERS).for_each(|sender| job.send(sender, 0, 20_000));
        job.run_until(ms(100), |job| job.reports.iter().any(|report| report.by == 1))
    })
}

#[test]
fn a_size_limit_on_one_channel_is_reported_in_time_if_the_link_has_room() {
    assert!(seeds(8).all(|seed| size_limit_on_a_roomy_link_is_reported_in_time(0, 0, seed)));
}

#[test]
fn so_it_is_if_its_neighbours_once_lost_packets() {
    let is_in_time = |seed| size_limit_on_a_roomy_link_is_reported_in_time(100, 0, seed);
    assert!(seeds(8).all(is_in_time), "the report is late");
}

#[test]
fn so_it_is_if_they_lose_a_few_now() {
    let is_in_time = |seed| size_limit_on_a_roomy_link_is_reported_in_time(0, 20, seed);
    assert!(seeds(8).all(is_in_time), "the report is late");
}

#[test]
fn so_it_is_if_the_flow_dies_too_behind_a_queue() {
    let mut job = Job::connected_pair(0);
    job.world().weather.latency = ms(30);
    job.send(0, 1, 8);
    job.run_for(ms(100));
    job.world().weather.passes_bytes = Some(1400);
    job.world().kill_flows(0);
    job.send(0, 1, 3000);
    assert!(job.run_until(ms(10_000), |job| !job.reports.is_empty()), "the report is late");
}

/// Returns the longest time to the report in 100 runs, in which the flow dies at different times after a frame has arrived.
fn slowest_report_after_a_dead_flow(first_latency: Duration, latency: Duration) -> Duration {
    let time_to_report = |seed| {
        let mut job = Job::new(2, Weather { latency: first_latency, ..Weather::FINE }, seed);
        job.send(0, 1, 8);
        job.run_for(ms(6000));
        job.world().weather.latency = latency;
        job.send(0, 1, 8);
        job.run_for(2 * latency + ms(1 + 7 * seed));
        job.world().weather.passes_bytes = Some(1400);
        job.world().kill_flows(0);
        job.send(0, 1, 3000);
        let start = job.now();
        assert!(job.run_until(MINUTE, |job| !job.reports.is_empty()), "seed {seed} has no report");
        job.now() - start
    };
    (0..100).map(time_to_report).max().expect("there are runs")
}

#[test]
fn that_report_is_at_most_4_seconds_late_and_in_time_without_the_queue() {
    for latency in [15, 100].map(ms) {
        assert!(slowest_report_after_a_dead_flow(latency, latency) <= ms(10_000), "{latency:?}");
        assert!(slowest_report_after_a_dead_flow(ms(1), latency) <= ms(14_000), "{latency:?}");
    }
}

#[test]
fn so_it_is_in_time_if_round_trips_have_always_taken_over_half_a_second() {
    let time = slowest_report_after_a_dead_flow(ms(300), ms(300));
    assert!(time <= ms(10_000), "the report is late, after {time:?}");
}

/// The senders start one after another, each with a packet that keeps the port busy for 70 ms. The queue drops nothing.
fn deep_queue(seed: u64) -> Job {
    let mut job = crowd(true, 0, seed);
    job.world().weather = Weather { packet_time: ms(70), queue: Some(MINUTE), ..NARROW };
    for sender in 1..=SENDERS {
        job.send(sender, 0, 6000);
        job.run_for(ms(20));
    }
    job
}

#[test]
fn a_queue_that_grows_12_seconds_deep_is_no_broken_link() {
    for seed in seeds(4) {
        let (mut job, mut depth) = (deep_queue(seed), Duration::ZERO);
        job.run_until(ms(30_000), |job| {
            depth = depth.max(job.world().queue_depth(0));
            false
        });
        job.deliver_within(10 * MINUTE);
        assert!(depth > ms(12_000), "it was only {depth:?} deep");
    }
}

#[test]
fn a_cut_behind_a_deep_queue_is_reported_in_time() {
    let mut job = deep_queue(0);
    job.run_for(ms(15_000));
    job.world().weather.passes_bytes = None;
    assert!(job.reports.is_empty() && job.run_until(ms(8000), |job| !job.reports.is_empty()));
}

/// No connect tells that the queue has gone, and flows that lost packets in it keep the node's memory of it
/// alive.
#[test]
fn a_queue_that_has_drained_puts_off_no_report() {
    const SENDERS: usize = 8;
    const BLOCKED: Process = SENDERS + 1;
    for seed in seeds(8) {
        let mut job = Job::on_nodes(&[&[0][..], &[1; SENDERS], &[0]].concat(), Weather::FINE, seed);
        (1..=SENDERS).for_each(|sender| job.send(sender, 0, 8));
        job.send(1, BLOCKED, 8);
        job.run_for(ms(2000));
        job.world().weather = Weather { packet_time: ms(525), queue: Some(MINUTE), ..NARROW };
        for sender in 1..=SENDERS {
            job.send(sender, 0, 3000);
            job.run_for(ms(20));
        }
        job.run_until(MINUTE, |job| job.in_flight == 0 && job.world().queue_depth(0).is_zero());
        job.world().weather = Weather { latency: ms(2), packet_bytes: 1500, ..Weather::FINE };
        let stream_for_10_seconds = |job: &mut Job| {
            for _ in 0..100 {
                (2..SENDERS).for_each(|sender| job.send(sender, 0, 20_000));
                job.run_for(ms(100));
            }
        };
        stream_for_10_seconds(&mut job);
        assert!(job.reports.is_empty(), "seed {seed}");
        job.world().jam(BLOCKED, MINUTE);
        job.send(1, BLOCKED, 8);
        stream_for_10_seconds(&mut job);
        assert!(job.reports.iter().any(|report| report.peer == BLOCKED), "seed {seed} is late");
    }
}

/// Hurried connects take no room here. On a real link they alone keep such a queue full.
#[test]
fn few_dials_go_into_a_deep_queue() {
    let mut job = deep_queue(0);
    job.run_for(ms(10_000));
    let before = job.world().connects;
    job.run_for(ms(10_000));
    let connects = job.world().connects - before;
    assert!(connects < 2 * SENDERS, "{connects} dials");
}

#[test]
fn a_flow_that_is_lost_in_a_deep_queue_has_the_time_to_be_repaired() {
    let mut job = deep_queue(0);
    job.run_for(ms(10_000));
    job.send(1, 0, 6000);
    job.world().kill_flows(1);
    job.deliver_within(10 * MINUTE);
}

/// The receiver's acknowledgements arrive, but its host hears that only through the queue.
#[test]
fn a_receiver_keeps_a_connection_on_which_it_is_answered_late() {
    let mut job = Job::connected_pair(0);
    job.send(1, 0, 8);
    job.run_for(ms(100));
    job.world().jam(0, ms(12_000));
    job.run_for(ms(11_000));
    assert_eq!(job.world().hosts[0].streams.len(), 1);
}

/// A known issue: until the first answer comes, the sender sees just what it would of a cut.
#[test]
#[should_panic(expected = "false alarm")]
fn a_deep_queue_that_other_nodes_fill_at_once_is_no_broken_link() {
    let mut job = Job::connected_pair(0);
    job.world().jam(1, ms(12_000));
    job.send(0, 1, 8);
    job.run_for(MINUTE);
    assert!(job.reports.is_empty(), "false alarm");
}

#[test]
fn nor_is_a_queue_of_3_seconds_in_which_a_lone_flow_is_lost() {
    let mut job = Job::connected_pair(0);
    job.world().weather.latency = ms(1500);
    job.world().kill_flows(0);
    job.send(0, 1, 6000);
    assert!(job.run_until(MINUTE, |job| job.in_flight == 0));
    assert!(job.reports.is_empty(), "false alarm");
}

/// A known issue: the channel sees just what it would if that link lost a few packets in a row.
#[test]
#[should_panic(expected = "late")]
fn a_size_limit_is_reported_in_time_if_round_trips_take_a_second() {
    let mut job = Job::new(2, Weather { latency: ms(500), passes_bytes: Some(1400), ..Weather::FINE }, 0);
    job.send(0, 1, 6000);
    let is_in_time = job.run_until(ms(10_000), |job| !job.reports.is_empty());
    assert!(job.run_until(ms(12_000), |job| !job.reports.is_empty()), "twelve round trips have not ended it");
    assert!(is_in_time, "the report is late");
}

/// A known issue: an answer would take as long as the promise allows.
#[test]
#[should_panic(expected = "late")]
fn a_fault_that_spares_other_flows_is_reported_in_time_behind_a_deep_queue() {
    let mut job = deep_queue(0);
    job.run_for(ms(10_000));
    job.world().hosts[1].loses_full_packets = true;
    job.send(1, 0, 6000);
    assert!(job.run_until(ms(10_000), |job| !job.reports.is_empty()), "the report is late");
}

/// The port takes a packet in `packet_us`.
fn starve_with_no_queue(packet_us: u64, seed: u64) {
    let mut job = crowd(false, 0, seed);
    let (packet_time, queue) = (Duration::from_micros(packet_us), Some(Duration::from_micros(100)));
    job.world().weather = Weather { packet_time, queue, ..NARROW };
    for sender in 1..=SENDERS {
        (0..25).for_each(|_| job.send(sender, 0, 20_000));
    }
    job.deliver_within(2 * MINUTE);
}

#[test]
fn flows_that_other_nodes_starve_at_a_port_with_no_queue_at_all_are_no_broken_link() {
    (0..12).for_each(|seed| starve_with_no_queue(800, seed));
}

/// A known issue: a flow that gets nothing through from its first packet on has seen no sign of a busy port.
#[test]
#[should_panic(expected = "Report {")]
fn nor_are_they_at_any_rate() {
    (0..12).rev().for_each(|seed| starve_with_no_queue(800 + 7 * seed, seed));
}

/// The link has 170 kbit/s, which is a packet for each flow every two seconds, and a queue of seven packets.
#[test]
fn thirty_flows_on_a_very_slow_link_are_no_broken_link() {
    const SENDERS: usize = 30;
    for seed in 0..64 {
        let mut job = Job::on_nodes(&[&[0][..], &[1; SENDERS]].concat(), Weather::FINE, seed);
        (1..=SENDERS).for_each(|sender| job.send(sender, 0, 8));
        job.run_for(ms(3000));
        job.world().weather = Weather { packet_time: ms(70), queue: Some(ms(500)), ..NARROW };
        for sender in 1..=SENDERS {
            (0..7).for_each(|_| job.send(sender, 0, 8000));
            let pause = job.world().draw(100_000);
            job.run_for(Duration::from_micros(pause as u64));
        }
        job.run_until(3 * MINUTE, |job| job.in_flight == 0 || !job.reports.is_empty());
        assert!(job.reports.is_empty(), "false alarm with seed {seed}");
    }
}
