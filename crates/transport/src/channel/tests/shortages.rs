//! Processes whose programs have left them few files, and hosts with small buffers.

use rustc_hash::FxHashSet;
use shoal_wire::CommId;

use super::limits::LINK_TIMEOUT;
use super::*;

const SMALL: Route = Route { peer: 1, lane: Lane::Small };
const BULK: Route = Route { peer: 1, lane: Lane::Bulk };

#[test]
fn an_idle_connection_gives_its_file_to_a_new_one() {
    for (seed, needy) in seeds(8).zip([0, 1].into_iter().cycle()) {
        let mut job = Job::connected_pair(seed);
        job.world().hosts[needy].files = Some(1);
        for _ in 0..3 {
            job.send_in(0, 0, BULK, 300_000);
            job.deliver_within(ms(1000));
            job.send(0, 1, 8);
            job.deliver_within(ms(1000));
        }
    }
}

#[test]
fn a_receiver_with_no_file_at_all_is_reported_in_time_and_loses_nothing() {
    for seed in seeds(8) {
        let mut job =
            if seed % 2 == 0 { Job::connected_pair(seed) } else { Job::new(2, Weather::FINE, seed) };
        job.members[1].mode = if seed % 4 < 2 { Mode::Computing } else { Mode::Waiting };
        job.world().hosts[1].files = Some(0);
        job.send_in(0, 0, BULK, 8);
        assert!(job.run_until(ms(8000), |job| !job.reports.is_empty()), "seed {seed}");
        job.world().hosts[1].files = None;
        assert!(job.run_until(ms(4000), |job| job.in_flight == 0), "seed {seed}");
    }
}

#[test]
fn processes_whose_last_files_are_dials_to_each_other_do_not_wait_for_ever() {
    for seed in seeds(20) {
        let mut job = Job::new(3, Weather::FINE, seed);
        for me in 0..3 {
            job.world().hosts[me].files = Some(1 + seed as usize % 2);
            LANES.into_iter().for_each(|lane| job.send_in(0, me, Route { peer: (me + 1) % 3, lane }, 8));
        }
        assert!(
            job.run_until(ms(20_000), |job| job.in_flight == 0 || !job.reports.is_empty()),
            "seed {seed}"
        );
    }
}

#[test]
fn a_peer_that_does_not_read_gives_up_the_last_file_too() {
    let mut job = Job::new(3, Weather::FINE, 0);
    job.send(0, 1, 8);
    job.deliver_within(ms(10));
    job.members[1].mode = Mode::Stopped;
    job.send(0, 1, 8);
    job.world().hosts[0].files = Some(1);
    job.send(0, 2, 8);
    assert!(job.run_until(ms(8000), |job| job.in_flight == 1));
}

#[test]
fn a_receiver_with_a_small_window_may_be_stopped_for_minutes() {
    let mut job = Job::new(2, Weather { window_bytes: 16 << 10, ..Weather::FINE }, 0);
    job.send(0, 1, 8);
    job.deliver_within(ms(10));
    job.members[1].mode = Mode::Stopped;
    job.send(0, 1, 1 << 20);
    job.run_for(10 * MINUTE);
    job.members[1].mode = Mode::Waiting;
    job.deliver_within(ms(100));
}

/// The engine ignores a report that names only stall queries. The data may come in a long pause between connects, and the
/// hello after that must not pass for progress.
#[test]
fn data_behind_a_stall_query_that_finds_no_file_is_reported_in_time() {
    for seed in seeds(64) {
        let mut job = Job::new(2, Weather::FINE, seed / 2);
        job.world().hosts[seed as usize % 2].files = Some(0);
        job.send_in(CommId::STALL_QUERIES.to_bits(), 0, SMALL, 1500);
        job.run_for(ms(20_000 + 130 * (seed / 2 % 32)));
        job.send(0, 1, 8);
        let names_the_data = |job: &mut Job| job.reports.iter().any(|report| report.comms == 2);
        assert!(!job.run_until(ms(7000), names_the_data), "seed {seed}");
        assert!(job.run_until(ms(1000), names_the_data), "seed {seed}");
    }
}

/// Stuck channels keep rewriting their frames, so they are never idle.
#[test]
fn a_frame_that_waits_for_room_behind_stuck_ones_is_reported_in_time() {
    const PEERS: usize = 64;
    let mut job = Job::new(PEERS + 1, Weather { passes_bytes: Some(1000), ..Weather::FINE }, 0);
    job.members[0].channels.caps = Caps::within(Some(128), PEERS + 1, PEERS + 1);
    (1..=PEERS).for_each(|peer| job.send(0, peer, 4000));
    let is_reported = |job: &mut Job| job.reports.iter().any(|report| report.peer == PEERS);
    assert!(job.run_until(ms(10_000), is_reported), "the report is late");
}

/// Process 0, which may open so many files, sends to each of its peers.
fn crowded_table(files: u64, peers: usize, weather: Weather, seed: u64) -> Job {
    let mut job = Job::new(peers + 1, weather, seed);
    job.members[0].channels.caps = Caps::within(Some(files), peers + 1, peers + 1);
    (1..=peers).for_each(|peer| job.send(0, peer, 4000));
    job
}

fn all_are_reported(job: &mut Job) -> bool {
    let peers: FxHashSet<_> = job.reports.iter().map(|report| report.peer).collect();
    peers.len() == job.members.len() - 1
}

#[test]
fn so_are_all_of_three_tables_full_and_they_lose_nothing() {
    // A table has 6 places with 29 files, and 410 with 1,024. Connects that are not answered get half of
    // them.
    let trials = [(29, 7, Some(1000), 8000), (29, 18, Some(1000), 9600), (29, 9, None, 9600)];
    for (files, peers, passes_bytes, limit) in trials.into_iter().chain([(1024, 511, Some(1000), 8000)]) {
        for seed in seeds(if peers < 100 { 8 } else { 1 }) {
            let mut job = crowded_table(files, peers, Weather { passes_bytes, ..Weather::FINE }, seed);
            job.run_for(LINK_TIMEOUT - ms(1));
            assert!(job.reports.is_empty(), "{peers} peers, seed {seed}");
            let is_in_time = job.run_until(ms(limit) - LINK_TIMEOUT, all_are_reported);
            assert!(is_in_time, "{peers} peers, seed {seed}");
            job.world().weather = Weather::FINE;
            assert!(job.run_until(ms(8000), |job| job.in_flight == 0), "{peers} peers, seed {seed}");
        }
    }
}

/// A peer that replaces its connection cuts a turn short, since its new one finds the table full.
#[test]
fn so_are_they_if_the_peers_are_stuck_too() {
    for seed in seeds(24) {
        let mut job = crowded_table(24, 7, Weather { passes_bytes: Some(1000), ..Weather::FINE }, seed);
        for peer in 1..=7 {
            job.run_for(ms(17 * (seed % 24)));
            job.send(peer, 0, 4000);
        }
        job.run_for(ms(9000 - 7 * 17 * (seed % 24)));
        job.reports.retain(|report| report.by == 0);
        assert!(all_are_reported(&mut job), "seed {seed}");
    }
}

#[test]
fn a_frame_for_a_healthy_link_gets_past_stuck_ones_and_is_not_blamed() {
    for (seed, wait) in seeds(8).zip([0, 2000, 5000, 20_000].into_iter().cycle()) {
        let weather = Weather { passes_bytes: Some(1000), ..Weather::FINE };
        let mut job = Job::new(9, weather, seed);
        job.members[0].channels.caps = Caps::within(Some(29), 9, 9);
        (1..8).for_each(|peer| job.send(0, peer, 4000));
        job.run_for(ms(wait));
        job.send(0, 8, 8);
        assert!(job.run_until(ms(4000), |job| job.in_flight == 7), "seed {seed}");
        job.run_for(ms(20_000));
        assert!(job.reports.iter().all(|report| report.peer != 8), "seed {seed}");
    }
}

/// Whether those of 40 channels that are `stuck`, and no others, are reported within `limit_ms`. The table has six places.
fn only_the_stuck_are_reported(stuck: usize, limit_ms: u64, seed: u64) -> bool {
    const PEERS: usize = 40;
    let weather = Weather { passes_bytes: Some(3500), latency: ms(100), ..Weather::FINE };
    let mut job = Job::new(PEERS + 1, weather, seed);
    job.members[0].channels.caps = Caps::within(Some(29), PEERS + 1, PEERS + 1);
    if seed.is_multiple_of(2) {
        job.world().jam(1, MINUTE);
    }
    (1..=stuck).for_each(|peer| job.send(0, peer, 4000));
    for _ in 0..limit_ms / 500 {
        (stuck + 1..=PEERS).for_each(|peer| job.send(0, peer, 8));
        job.run_for(ms(500));
    }
    let is_blamed = |&peer: &Process| job.reports.iter().any(|report| report.peer == peer);
    (1..=PEERS).filter(is_blamed).eq(1..=stuck)
}

/// Healthy channels keep the queue for the table long, so one that went to its back would never be judged.
#[test]
fn stuck_frames_are_reported_in_time_while_healthy_ones_keep_the_table_full() {
    for (seed, stuck) in seeds(8).zip([1, 1, 2, 2].into_iter().cycle()) {
        assert!(only_the_stuck_are_reported(stuck, 10_000, seed), "seed {seed}");
    }
}

#[test]
fn so_they_are_if_they_are_half_of_that_table() {
    seeds(32).for_each(|seed| assert!(only_the_stuck_are_reported(3, 10_000, seed), "seed {seed} is late"));
}

#[test]
fn nor_is_a_healthy_link_blamed_just_afterwards() {
    seeds(32).for_each(|seed| assert!(only_the_stuck_are_reported(3, 10_500, seed), "seed {seed}"));
}

/// A known issue: they then make way for links that have not been tried, and only a part of their wait counts.
#[test]
#[should_panic(expected = "late")]
fn so_they_are_if_they_fill_that_table() {
    seeds(8).for_each(|seed| assert!(only_the_stuck_are_reported(6, 10_000, seed), "seed {seed} is late"));
}

/// The test above ends at its first late seed, and would pass too if a healthy link were blamed, or a stuck one never.
#[test]
fn they_are_then_at_most_four_seconds_late() {
    seeds(8).for_each(|seed| assert!(only_the_stuck_are_reported(6, 14_000, seed), "seed {seed}"));
}

/// Each new connection waits in the receiver's host, just as if the receiver were paused.
#[test]
fn so_are_stuck_senders_that_take_turns_in_their_receivers_table() {
    const SENDERS: usize = 9;
    for seed in seeds(4) {
        let mut job = Job::new(SENDERS + 1, Weather { passes_bytes: Some(1000), ..Weather::FINE }, seed);
        job.members[0].channels.caps = Caps::within(Some(29), SENDERS + 1, SENDERS + 1);
        (1..=SENDERS).for_each(|sender| job.send(sender, 0, 4000));
        job.run_for(ms(9500));
        assert!((1..=SENDERS).all(|it| job.reports.iter().any(|report| report.by == it)), "seed {seed}");
    }
}

#[test]
fn a_long_wait_for_room_on_slow_or_lossy_links_is_no_stall() {
    let slow = Weather { latency: ms(900), ..Weather::FINE };
    for (seed, weather) in seeds(8).zip([slow, Weather { loss: 100, ..Weather::FINE }].into_iter().cycle()) {
        let mut job = crowded_table(29, 60, weather, seed);
        // With no room for a standby, a connect that takes seconds would be given up.
        job.members[0].channels.caps.standbys = 12;
        job.deliver_within(5 * MINUTE);
    }
}

/// A known issue: each link is tried for 3 s before it is blamed, and only a tableful can be tried at once.
#[test]
#[should_panic(expected = "late")]
fn frames_behind_many_tables_full_of_stuck_ones_are_reported_in_time() {
    let mut job = crowded_table(29, 36, Weather { passes_bytes: Some(1000), ..Weather::FINE }, 0);
    assert!(job.run_until(ms(10_000), all_are_reported), "a report is late");
}

/// A known issue: a sender cannot tell its wait for room at the receiver from a pause, so that does not count.
#[test]
#[should_panic(expected = "late")]
fn so_are_many_tables_full_of_stuck_senders_to_one_receiver() {
    const SENDERS: usize = 18;
    let mut job = Job::new(SENDERS + 1, Weather { passes_bytes: Some(1000), ..Weather::FINE }, 0);
    job.members[0].channels.caps = Caps::within(Some(29), SENDERS + 1, SENDERS + 1);
    (1..=SENDERS).for_each(|sender| job.send(sender, 0, 4000));
    job.run_for(ms(10_000));
    assert!((1..=SENDERS).all(|it| job.reports.iter().any(|report| report.by == it)), "a report is late");
}

#[test]
fn a_process_that_could_not_listen_again_after_a_shortage_keeps_trying() {
    let mut job = Job::new(2, Weather::FINE, 0);
    job.world().hosts[1].files = Some(0);
    job.world().hosts[1].cannot_listen = true;
    job.send(0, 1, 8);
    job.run_for(ms(2000));
    assert!(job.world().hosts[1].is_gone);
    job.world().hosts[1].files = None;
    job.world().hosts[1].cannot_listen = false;
    job.deliver_within(ms(2000));
}
