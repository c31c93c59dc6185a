//! Processes whose programs have left them few files, and hosts with small buffers.

use shoal_engine::GroupId;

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

/// A process that has no connection has no file to take from one.
#[test]
fn a_sounding_that_finds_no_file_is_no_broken_link() {
    for seed in seeds(32) {
        let (needy, has_data) = (seed as usize % 2, seed % 4 < 2);
        let mut job = Job::new(2, Weather::FINE, seed);
        job.world().hosts[needy].files = Some(0);
        job.send_in(GroupId::SOUNDINGS.to_bits(), 0, SMALL, 1500);
        job.run_for(ms(20_000 + 130 * (seed % 32)));
        if has_data {
            job.send(0, 1, 8);
            job.run_for(ms(3000));
        }
        job.world().hosts[needy].files = None;
        job.deliver_within(ms(4000));
    }
}

#[test]
fn data_behind_such_a_sounding_is_reported_in_time() {
    for needy in 0..2 {
        let mut job = Job::new(2, Weather::FINE, 0);
        job.world().hosts[needy].files = Some(0);
        job.send_in(GroupId::SOUNDINGS.to_bits(), 0, SMALL, 1500);
        job.run_for(ms(20_000));
        job.send(0, 1, 8);
        assert!(job.run_until(ms(8000), |job| !job.reports.is_empty()));
    }
}

#[test]
fn so_is_a_sounding_that_is_stuck_once_the_two_have_met() {
    let mut job = Job::new(2, Weather { passes_bytes: Some(1400), ..Weather::FINE }, 0);
    job.send_in(GroupId::SOUNDINGS.to_bits(), 0, SMALL, 1500);
    assert!(job.run_until(ms(8000), |job| !job.reports.is_empty()));
}

/// A known issue: stuck channels keep rewriting their frames, so they never lose their places. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "is late")]
fn a_frame_that_waits_for_room_behind_stuck_ones_is_reported_in_time() {
    const PEERS: usize = 64;
    let mut job = Job::new(PEERS + 1, Weather { passes_bytes: Some(1000), ..Weather::FINE }, 0);
    job.members[0].channels.caps = Caps::within(Some(128), PEERS + 1, PEERS + 1);
    (1..=PEERS).for_each(|peer| job.send(0, peer, 4000));
    let is_reported = |job: &mut Job| job.reports.iter().any(|report| report.peer == PEERS);
    assert!(job.run_until(ms(10_000), is_reported), "the report is late");
}
