//! What costs time, and no error.

use shoal_plan::limits::MESSAGE_BYTES;

use super::limits::{ACK_BYTES, KEPT_BYTES, WINDOW_BYTES};
use super::*;

const LOSSY: Weather = Weather { loss: 100, packet_bytes: 9000, ..Weather::FINE };

#[test]
fn frames_come_once_and_in_order_through_resets_damage_dead_flows_and_churn() {
    const SIZE: usize = 5;
    for seed in seeds(40) {
        let weather = Weather { damage: seed % 3 * 10, loss: seed % 4 * 10, ..Weather::FINE };
        let mut job = Job::new(SIZE, weather, seed);
        if seed % 2 == 0 {
            job.members.iter_mut().for_each(|member| member.channels.caps = Caps::within(Some(0), 2, 2));
        }
        for _ in 0..200 {
            let [from, hop, lane, size, deed, wait] =
                [SIZE, SIZE - 1, 2, 256, 100, 16].map(|bound| job.world().draw(bound));
            let route = Route { peer: (from + 1 + hop) % SIZE, lane: LANES[lane] };
            match deed {
                0..3 => job.world().reset(from),
                3 => job.world().kill_flows(from),
                4..8 => job.members[from].mode = Mode::Computing,
                8..16 => job.members[from].mode = Mode::Waiting,
                _ => job.send_in(0, from, route, if size < 8 { 300_000 } else { size }),
            }
            job.run_for(Duration::from_micros(if wait < 4 { 0 } else { 1 << (wait + 3) }));
        }
        job.deliver_within(5 * MINUTE);
        job.world().weather = Weather::FINE;
        job.assert_comes_to_rest();
    }
}

#[test]
fn a_send_that_was_left_behind_is_repaired() {
    let mishaps: [fn(&mut World); 4] = [
        |world| world.kill_flows(0),
        |world| world.reset(0),
        |world| world.reset(1),
        |world| world.weather.damage = 1000,
    ];
    for (seed, mishap) in seeds(8).flat_map(|seed| mishaps.map(|mishap| (seed, mishap))) {
        let mut job = Job::connected_pair(seed);
        job.members.iter_mut().for_each(|member| member.mode = Mode::Computing);
        mishap(&mut job.world());
        job.send(0, 1, 8);
        job.world().weather = Weather::FINE;
        job.deliver_within(ms(2000));
    }
}

#[test]
fn a_payload_that_was_sent_in_place_is_sent_again_before_and_after_its_release() {
    for (seed, is_released) in seeds(4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut job = Job::connected_pair(seed);
        job.world().kill_flows(0);
        let memory = job.send_for(true, 0, 0, Route { peer: 1, lane: Lane::Small }, 20_000);
        if is_released {
            let (transfer, _) = job.members[0].held[0];
            job.members[0].channels.release(transfer);
            memory.write(0, &[0xff; 20_000]);
        }
        job.deliver_within(ms(2000));
    }
}

#[test]
fn a_frame_that_the_peers_host_took_and_lost_is_sent_again() {
    let mut job = Job::connected_pair(0);
    job.members[1].mode = Mode::Stopped;
    job.send(0, 1, 8);
    job.run_for(ms(10));
    job.world().reset(1);
    job.world().kill_flows(1);
    job.members[1].mode = Mode::Waiting;
    job.deliver_within(ms(4000));
}

#[test]
fn hundreds_of_dead_flows_are_repaired_together() {
    let mut job = Job::new(300, Weather::FINE, 0);
    for _ in 0..2 {
        (1..300).for_each(|peer| job.send(0, peer, 8));
        job.deliver_within(ms(5000));
        job.world().kill_flows(0);
    }
}

#[test]
fn crossed_dials_end_in_one_connection() {
    for seed in seeds(20) {
        let mut job = Job::new(2, Weather::FINE, seed);
        job.send(seed as usize % 2, 1 - seed as usize % 2, 8);
        job.run_for(Duration::from_micros(seed / 2 * 20));
        job.send(1 - seed as usize % 2, seed as usize % 2, 8);
        job.deliver_within(ms(1));
        job.assert_comes_to_rest();
        let world = job.world();
        assert!(world.connects <= 2 && world.hosts.iter().all(|host| host.streams.len() == 1), "seed {seed}");
    }
}

#[test]
fn a_tenth_of_all_packets_may_be_lost() {
    const SIZE: usize = 24;
    for seed in seeds(10) {
        let mut job = Job::new(SIZE, LOSSY, seed);
        for _ in 0..2 {
            for (from, hop) in (0..SIZE).flat_map(|from| (1..SIZE).map(move |hop| (from, hop))) {
                job.send(from, (from + hop) % SIZE, if hop == 1 { 176 << 10 } else { 400 });
            }
            job.deliver_within(2 * MINUTE);
        }
    }
}

#[test]
fn the_longest_frame_gets_through_a_lossy_link() {
    for seed in seeds(20) {
        let mut job = Job::new(2, LOSSY, seed);
        job.send(0, 1, MESSAGE_BYTES);
        job.deliver_within(3 * MINUTE);
    }
}

#[test]
fn seconds_of_queueing_are_no_failure_and_draw_no_resending() {
    for latency in [500, 1000, 1700].map(ms) {
        let mut job = Job::new(2, Weather { latency, ..Weather::FINE }, 0);
        job.send(0, 1, 200_000);
        job.deliver_within(MINUTE);
        assert!(job.world().written_bytes < 201_000);
    }
    let mut job = Job::connected_pair(0);
    job.world().jam(1, ms(6000));
    job.send(0, 1, 10_000);
    job.deliver_within(ms(6100));
    job.assert_comes_to_rest();
    assert!(job.world().written_bytes < 11_000);
}

#[test]
fn a_full_link_is_not_filled_further() {
    const SIZE: usize = 200;
    let weather = Weather { packet_time: Duration::from_secs(1) / 1500, packet_bytes: 1500, ..Weather::FINE };
    let mut job = Job::new(SIZE, weather, 0);
    job.world().jam(0, ms(2000));
    (1..SIZE).for_each(|peer| job.send(0, peer, 20_000));
    job.deliver_within(MINUTE);
    let world = job.world();
    assert!(world.connects < SIZE + 20 && world.written_bytes < SIZE * 20_500, "{} dials", world.connects);
}

#[test]
fn a_receiver_may_be_stopped_for_minutes() {
    for (is_connected, bytes) in [(false, 8), (false, MESSAGE_BYTES), (true, 8), (true, MESSAGE_BYTES)] {
        let mut job = if is_connected { Job::connected_pair(0) } else { Job::new(2, Weather::FINE, 0) };
        job.members[1].mode = Mode::Stopped;
        job.send(0, 1, bytes);
        job.run_for(MINUTE);
        job.world().reset(0);
        job.run_for(MINUTE);
        assert!(job.world().connects <= 4 && job.world().packets < 200, "{bytes} bytes");
        job.members[1].mode = Mode::Waiting;
        job.deliver_within(ms(100));
    }
}

#[test]
fn a_receiver_may_stop_just_after_a_run_of_damage() {
    let mut job = Job::new(2, Weather { damage: 1000, ..Weather::FINE }, 0);
    job.send(0, 1, 8);
    job.run_for(ms(500));
    job.world().weather = Weather::FINE;
    job.members[1].mode = Mode::Stopped;
    job.run_for(MINUTE);
    job.members[1].mode = Mode::Waiting;
    job.deliver_within(ms(100));
}

#[test]
fn a_receiver_that_computes_does_not_slow_a_repair() {
    let mut job = Job::new(2, Weather { damage: 1000, ..Weather::FINE }, 0);
    job.members[1].mode = Mode::Computing;
    job.send(0, 1, MESSAGE_BYTES);
    job.run_for(ms(100));
    job.world().weather = Weather::FINE;
    job.deliver_within(ms(500));
}

#[test]
fn a_crowd_may_dial_a_receiver_that_accepts_nothing() {
    let places: Vec<u16> = [0].into_iter().chain((0..192).map(|index| 1 + index / 64)).collect();
    let mut job = Job::on_nodes(&places, Weather { accept_queue: 12, ..Weather::FINE }, 0);
    job.members[0].mode = Mode::Stopped;
    job.members[0].channels.caps = Caps::within(Some(64), 2, 2);
    (1..places.len()).for_each(|caller| job.send(caller, 0, 8));
    job.run_for(ms(30_000));
    job.members[0].mode = Mode::Waiting;
    job.deliver_within(ms(5000));
}

/// Two nodes of 64, in which each process of the first has sent to its partner on the second.
fn first_connects_of_a_node(weather: Weather, prepare: impl Fn(&mut World)) -> Job {
    let mut job = Job::on_nodes(&[[0; 64], [1; 64]].concat(), weather, 0);
    prepare(&mut job.world());
    (0..64).for_each(|caller| job.send(caller, 64 + caller, 8));
    job
}

#[test]
fn a_nodes_first_dials_go_at_the_pace_at_which_they_are_answered() {
    let mut job = first_connects_of_a_node(Weather::FINE, |_| ());
    assert_eq!(job.world().connects, 2);
    job.deliver_within(ms(100));

    let mut job = first_connects_of_a_node(Weather { latency: ms(200), ..Weather::FINE }, |_| ());
    job.run_for(ms(5000));
    assert!((8..24).contains(&job.world().connects), "{} dials", job.world().connects);
    job.deliver_within(MINUTE);
}

#[test]
fn dials_that_get_no_answer_do_not_condemn_those_that_wait_behind_them() {
    let mut job =
        first_connects_of_a_node(Weather::FINE, |world| (64..96).for_each(|it| world.jam(it, MINUTE)));
    job.run_for(MINUTE - ms(1000));
    let reporters: Vec<_> = (0..64).filter(|&it| job.reports.iter().any(|report| report.by == it)).collect();
    assert_eq!((reporters, job.in_flight), ((0..32).collect(), 32));
}

#[test]
fn a_suspended_sender_counts_no_time() {
    let mut job = Job::connected_pair(0);
    job.world().kill_flows(0);
    job.send(0, 1, 8);
    job.run_for(ms(500));
    job.members[0].mode = Mode::Stopped;
    job.run_for(MINUTE);
    job.members[0].mode = Mode::Waiting;
    job.deliver_within(ms(1000));
}

#[test]
fn stopped_peers_do_not_block_a_full_table() {
    let mut job = Job::new(5, Weather::FINE, 0);
    job.members[0].channels.caps = Caps::within(Some(0), 2, 2);
    for peer in [3, 4] {
        job.send(0, peer, 8);
        job.deliver_within(ms(10));
        job.members[peer].mode = Mode::Stopped;
        job.send(0, peer, 8);
        job.in_flight -= 1;
    }
    job.send(1, 0, 8);
    job.send(0, 2, 8);
    job.deliver_within(ms(8000));
}

#[test]
fn acknowledgements_ride_on_frames_that_flow_anyway() {
    let mut job = Job::connected_pair(0);
    let before = job.world().written_bytes;
    for step in 0..100 {
        job.send(step % 2, 1 - step % 2, 8);
        job.run_for(ms(150));
    }
    assert_eq!(job.world().written_bytes - before, 100 * (record::PREFIX_BYTES + 8));
}

#[test]
fn what_is_kept_for_resending_is_bounded() {
    const SLAB_BYTES: usize = 176 << 10;
    let mut job = Job::new(41, Weather::FINE, 0);
    for turn in 0..200 {
        job.send(0, 1 + turn % 40, SLAB_BYTES);
        job.deliver_within(ms(10));
        assert!(job.members[0].channels.cx.store.kept_bytes < KEPT_BYTES + 3 * SLAB_BYTES);
    }
    let (route, mut sent_bytes) = (Route { peer: 1, lane: Lane::Small }, 0);
    job.members[1].mode = Mode::Stopped;
    while !job.members[0].channels.is_congested(route) {
        job.send(0, 1, 1000);
        sent_bytes += 1000;
        assert!(sent_bytes < WINDOW_BYTES + ACK_BYTES);
    }
}

#[test]
fn winding_down_repairs_the_last_frames() {
    for seed in seeds(20) {
        let mut job = Job::new(2, Weather { damage: 100, ..LOSSY }, seed);
        (0..10).for_each(|_| job.send(0, 1, 5000));
        assert!(job.run_until(MINUTE, |job| job.members[0].channels.wind_down(false)));
        assert!(job.members[0].channels.close() && job.in_flight == 0, "seed {seed}");
    }
}

/// Whether a tick falls between the hello's receipt and the welcome must not matter.
#[test]
fn a_new_channel_has_the_whole_time_for_two_round_trips() {
    for (seed, latency) in seeds(24).zip([700, 1230, 1710].into_iter().cycle()) {
        let mut job = Job::new(2, Weather { latency: ms(latency), ..Weather::FINE }, seed);
        job.send(0, 1, 8000);
        job.deliver_within(ms(8 * latency));
        job.assert_comes_to_rest();
        assert!(job.reports.is_empty(), "seed {seed}");
    }
}

/// The three ways to open channels that take more round trips than two. Returns how many of them raise a false alarm.
fn alarms_in_slow_openings(round_trip: Duration) -> usize {
    let weather = Weather { latency: round_trip / 2, ..Weather::FINE };
    let cross = |seed| {
        let mut job = Job::new(2, weather, seed);
        job.send(0, 1, 8);
        job.run_for(round_trip / 8 * (seed % 8) as u32);
        job.send(1, 0, 8);
        job
    };
    let crowd = |receivers| {
        let mut job = Job::on_nodes(&[[0; 64], [1; 64]].concat(), weather, 0);
        (0..64).for_each(|caller| job.send(caller, 64 + caller % receivers, 8));
        job
    };
    let is_alarmed = |mut job: Job| {
        assert!(job.run_until(10 * MINUTE, |job| job.in_flight == 0 || !job.reports.is_empty()));
        !job.reports.is_empty()
    };
    let alarms = [(0..8).map(cross).any(is_alarmed), is_alarmed(crowd(64)), is_alarmed(crowd(1))];
    alarms.into_iter().filter(|&alarm| alarm).count()
}

#[test]
fn channels_may_cross_or_open_in_a_crowd_on_a_long_way() {
    assert_eq!(alarms_in_slow_openings(ms(1600)), 0);
}

#[test]
fn so_they_may_if_a_round_trip_takes_3_seconds() {
    let ways = alarms_in_slow_openings(ms(3000));
    assert!(ways == 0, "false alarms in {ways} ways");
}

#[test]
fn a_lone_new_channel_bears_round_trips_of_4_seconds() {
    let mut job = Job::new(2, Weather { latency: ms(2000), ..Weather::FINE }, 0);
    job.send(0, 1, 8);
    job.deliver_within(MINUTE);
}

#[test]
fn a_dialler_may_stop_for_minutes_before_its_proof() {
    for seed in seeds(12) {
        let mut job = Job::new(2, Weather { latency: ms(10), ..Weather::FINE }, seed);
        job.send(0, 1, 8);
        job.run_for(ms(35));
        job.members[0].mode = Mode::Stopped;
        job.send(1, 0, 8);
        job.run_for(5 * MINUTE);
        assert!(job.world().connects <= 2, "seed {seed}");
        job.members[0].mode = Mode::Waiting;
        job.deliver_within(ms(1000));
    }
}

/// Its connects are lost like those to blocked ports, and most have waited long for the connect limit.
#[test]
fn a_crowd_of_first_dials_may_lose_a_tenth_of_its_packets() {
    for seed in seeds(2) {
        let mut job = Job::on_nodes(&[[0; 32], [1; 32]].concat(), LOSSY, seed);
        (0..32 * 32).for_each(|pair| job.send(pair / 32, 32 + pair % 32, 8));
        job.deliver_within(10 * MINUTE);
    }
}
