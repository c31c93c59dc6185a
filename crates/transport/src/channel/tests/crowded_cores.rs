//! Processes that wait for a core most of the time, and links that are both slow and lossy.

use std::cell::Cell;

use super::*;

/// Each member runs for 20 ms at a time, with random waits of up to `longest_wait` between. Returns whether it was done in time.
fn run_in_turns(
    job: &mut Job,
    longest_wait: Duration,
    longest: Duration,
    is_done: impl Fn(&mut Job) -> bool,
) -> bool {
    let end = job.now() + longest;
    let mut turns = vec![job.now(); job.members.len()];
    while job.now() < end {
        for (me, turn) in turns.iter_mut().enumerate() {
            let is_due = *turn <= job.now();
            job.members[me].mode = if is_due { Mode::Waiting } else { Mode::Stopped };
            if is_due {
                let wait = job.world().draw(longest_wait.as_millis() as usize);
                *turn = job.now() + ms(wait as u64);
            }
        }
        if job.run_until(ms(20), &is_done) {
            return true;
        }
    }
    false
}

/// Whether a link that loses a tenth of its packets is called broken, while both ends send their first frames.
fn has_false_alarm(latency: Duration, longest_wait: Duration, seed: u64) -> bool {
    let mut job = Job::new(2, Weather { loss: 100, latency, ..Weather::FINE }, seed);
    job.send(0, 1, 8);
    job.send(1, 0, 8);
    let is_done = |job: &mut Job| job.members.iter().all(|it| it.channels.cx.store.kept_bytes == 0);
    assert!(run_in_turns(&mut job, longest_wait, 5 * MINUTE, is_done), "seed {seed}");
    !job.reports.is_empty()
}

fn false_alarms(latency: Duration, longest_wait: Duration, runs: u64) -> usize {
    (0..runs).filter(|&seed| has_false_alarm(latency, longest_wait, seed)).count()
}

#[test]
fn a_slow_and_lossy_link_is_not_broken_by_waits_for_a_core() {
    assert_eq!(false_alarms(ms(300), ms(1500), 2000), 0);
}

#[test]
fn nor_is_one_whose_round_trip_takes_100_ms() {
    assert_eq!(false_alarms(ms(50), ms(1500), 2000), 0);
    assert_eq!(false_alarms(ms(50), ms(700), 2000), 0);
}

/// Without the excuse, these are the only alarms in 40,000 seeds for each length of wait.
#[test]
fn nor_is_a_quicker_one_by_waits_of_over_a_second() {
    for (longest_wait, seed) in [(1200, 2064), (2000, 18_454), (3000, 14), (3000, 22_378)] {
        assert!(!has_false_alarm(ms(30), ms(longest_wait), seed), "seed {seed}");
    }
}

#[test]
fn nor_is_one_whose_round_trip_takes_over_a_second() {
    let alarms = false_alarms(ms(600), ms(1), 300);
    assert!(alarms == 0, "{alarms} false alarms");
}

/// Both ends send a frame. `meddle` is called whenever time has passed.
/// Returns whether the link is called broken before both frames are acknowledged.
fn exchange_has_alarm(
    mut job: Job,
    bytes: usize,
    longest_wait: Duration,
    meddle: impl Fn(&mut World),
) -> bool {
    job.send(0, 1, bytes);
    job.send(1, 0, bytes);
    let is_over = |job: &mut Job| {
        meddle(&mut job.world());
        !job.reports.is_empty() || job.members.iter().all(|it| it.channels.cx.store.kept_bytes == 0)
    };
    assert!(run_in_turns(&mut job, longest_wait, 5 * MINUTE, is_over), "seed {} hangs", job.seed);
    !job.reports.is_empty()
}

#[track_caller]
fn assert_no_alarms(runs: u64, has_alarm: impl Fn(u64) -> bool) {
    let alarms = (0..runs).filter(|&seed| has_alarm(seed)).count();
    assert!(alarms == 0, "false alarms in {alarms} runs of {runs}");
}

#[test]
fn nor_is_a_slow_and_lossy_link_that_carries_long_frames_between_waits() {
    assert_no_alarms(2000, |seed| {
        let job = Job::new(2, Weather { loss: 100, latency: ms(300), ..Weather::FINE }, seed);
        exchange_has_alarm(job, 8000, ms(1500), |_| ())
    });
}

/// Each end wakes, accepts the other's new connection, and replaces it before the other has run again.
#[test]
fn nor_is_a_quick_link_on_which_one_flow_dies_between_long_waits() {
    assert_no_alarms(2000, |seed| {
        let job = Job::connected_pair(seed);
        job.world().kill_flows(0);
        exchange_has_alarm(job, 8000, ms(3000), |_| ())
    });
}

/// One end or the other is reset every second on average, with gaps of up to 2 s.
fn resets_raise_alarm(latency: Duration, longest_wait: Duration, seed: u64) -> bool {
    let job = Job::connected_pair(seed);
    job.world().weather.latency = latency;
    let next_reset = Cell::new(job.now());
    exchange_has_alarm(job, 8000, longest_wait, |world| {
        if world.now >= next_reset.get() {
            let [host, gap] = [2, 2000].map(|bound| world.draw(bound));
            world.reset(host);
            next_reset.set(world.now + ms(gap as u64));
        }
    })
}

#[test]
fn resets_every_second_are_repaired_on_a_quick_link_between_short_waits() {
    assert_no_alarms(500, |seed| resets_raise_alarm(ms(1), ms(600), seed));
}

#[test]
fn so_they_are_between_long_waits() {
    assert_no_alarms(500, |seed| resets_raise_alarm(ms(1), ms(3000), seed));
}

/// A known issue: a repair takes three round trips, and few connections last so long.
#[test]
#[should_panic(expected = "false alarms")]
fn so_they_are_on_a_slow_link_with_no_waits() {
    assert_no_alarms(100, |seed| resets_raise_alarm(ms(300), ms(1), seed));
}

fn is_reported_in_time(passes_bytes: Option<usize>, latency: Duration, seed: u64) -> bool {
    let mut job = Job::connected_pair(seed);
    job.world().weather = Weather { passes_bytes, latency, ..Weather::FINE };
    job.send(0, 1, 8000);
    run_in_turns(&mut job, ms(600), ms(9500), |job| !job.reports.is_empty())
}

#[test]
fn waits_for_a_core_put_off_no_report_of_a_cut_or_a_size_limit() {
    for seed in seeds(32) {
        assert!(is_reported_in_time(None, ms(100), seed), "seed {seed}");
        assert!(is_reported_in_time(Some(1400), ms(1), seed), "seed {seed}");
    }
}

#[test]
fn nor_that_of_a_size_limit_on_a_slow_link() {
    for (seed, latency) in seeds(32).flat_map(|seed| [15, 100, 300].map(|it| (seed, ms(it)))) {
        assert!(is_reported_in_time(Some(1400), latency, seed), "seed {seed}, {latency:?}");
    }
}

#[test]
fn nor_that_of_a_cut_that_goes_one_way() {
    for (seed, mute) in seeds(32).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let mut job = Job::connected_pair(seed);
        job.world().weather = Weather { latency: ms(100), ..Weather::FINE };
        job.world().hosts[mute].is_mute = true;
        job.send(0, 1, 8);
        let is_in_time = run_in_turns(&mut job, ms(600), ms(9500), |job| !job.reports.is_empty());
        assert!(is_in_time, "seed {seed}, {mute} is mute");
    }
}

/// The initiator falls mute at any time in its first five round trips.
#[test]
fn a_cut_that_goes_one_way_is_reported_in_time_amid_a_handshake() {
    for seed in 0..120 {
        let mut job = Job::new(2, Weather { latency: ms(300), ..Weather::FINE }, seed);
        job.send(0, 1, 8);
        job.run_for(ms(25 * seed));
        job.world().hosts[0].is_mute = true;
        job.send(0, 1, 8);
        assert!(job.run_until(ms(10_000), |job| !job.reports.is_empty()), "seed {seed} is late");
    }
}

/// The peer's host has the first frame before the cut, and its process acknowledges that a second later.
#[test]
fn a_late_acknowledgement_does_not_put_off_the_report_of_such_a_cut() {
    for seed in seeds(12) {
        let mut job = Job::connected_pair(seed);
        job.send(0, 1, 8);
        job.run_for(ms(1));
        job.world().hosts[0].is_mute = true;
        job.send(0, 1, 8);
        assert!(job.run_until(ms(8200), |job| !job.reports.is_empty()), "seed {seed} is late");
    }
}

#[test]
fn nor_do_waits_for_a_core_amid_a_handshake_whose_round_trips_take_over_a_second() {
    for seed in 0..120 {
        let mut job = Job::new(2, Weather { latency: ms(600), ..Weather::FINE }, seed);
        job.send(0, 1, 8);
        run_in_turns(&mut job, ms(600), ms(75 * seed), |_| false);
        job.world().hosts[0].is_mute = true;
        job.send(0, 1, 8);
        let is_in_time = run_in_turns(&mut job, ms(600), ms(10_000), |job| !job.reports.is_empty());
        assert!(is_in_time, "seed {seed} is late");
    }
}

fn short_frame_is_reported_in_time(weather: Weather, seed: u64) -> bool {
    let mut job = Job::connected_pair(seed);
    job.world().weather = Weather { latency: weather.latency.max(ms(15)), ..weather };
    job.send(0, 1, 300);
    run_in_turns(&mut job, ms(600), ms(9500), |job| !job.reports.is_empty())
}

#[test]
fn nor_that_of_damage() {
    for seed in seeds(8) {
        assert!(
            short_frame_is_reported_in_time(Weather { damage: 1000, ..Weather::FINE }, seed),
            "seed {seed}"
        );
    }
}

#[test]
fn damage_is_reported_in_time_however_the_waits_fall() {
    for seed in 0..100 {
        let mut job = Job::connected_pair(seed);
        job.world().weather = Weather { latency: ms(15), damage: 1000, ..Weather::FINE };
        job.send(0, 1, 300);
        assert!(
            run_in_turns(&mut job, ms(600), ms(10_000), |job| !job.reports.is_empty()),
            "seed {seed} is late"
        );
    }
}

#[test]
fn nor_that_of_damage_to_a_new_channel_on_a_slow_link() {
    let is_late = |&seed: &u64| {
        let mut job = Job::new(2, Weather { latency: ms(100), damage: 1000, ..Weather::FINE }, seed);
        job.send(0, 1, 300);
        !run_in_turns(&mut job, ms(600), ms(10_000), |job| !job.reports.is_empty())
    };
    let late = (0..40).filter(is_late).count();
    assert!(late == 0, "{late} reports of 40 are late");
}

#[test]
fn nor_that_of_a_slow_link_that_passes_only_handshakes() {
    for (seed, latency) in seeds(16).flat_map(|seed| [15, 50].map(|it| (seed, ms(it)))) {
        let weather = Weather { flow_bytes: 250, latency, ..Weather::FINE };
        assert!(short_frame_is_reported_in_time(weather, seed), "seed {seed}, {latency:?} is late");
    }
}

#[test]
fn nor_that_of_a_slower_one() {
    let weather = Weather { flow_bytes: 250, latency: ms(100), ..Weather::FINE };
    assert!(short_frame_is_reported_in_time(weather, 0), "the report is late");
}

/// A known issue: after a wait of a second, the channel sees just what it would of a link that has lost its few tries.
#[test]
#[should_panic(expected = "late")]
fn nor_do_longer_waits_put_off_that_of_a_quicker_one() {
    let mut job = Job::connected_pair(0);
    job.world().weather = Weather { flow_bytes: 250, latency: ms(15), ..Weather::FINE };
    job.send(0, 1, 300);
    assert!(
        run_in_turns(&mut job, ms(1200), ms(10_000), |job| !job.reports.is_empty()),
        "the report is late"
    );
}

/// The same known issue.
#[test]
#[should_panic(expected = "late")]
fn nor_that_of_a_size_limit() {
    let mut job = Job::connected_pair(0);
    job.world().weather.passes_bytes = Some(1400);
    job.send(0, 1, 8000);
    assert!(
        run_in_turns(&mut job, ms(2000), ms(10_000), |job| !job.reports.is_empty()),
        "the report is late"
    );
}

/// Its first frame is lost until the first standby has opened.
#[test]
fn a_connection_is_not_replaced_before_it_has_had_a_few_round_trips() {
    let long = Weather { latency: ms(400), ..Weather::FINE };
    let mut job = Job::new(2, Weather { passes_bytes: Some(1400), ..long }, 0);
    job.send(0, 1, 8000);
    job.run_for(ms(4000));
    job.world().weather = long;
    job.deliver_within(ms(3000));
    assert!(job.world().written_bytes < 2 * 8000, "the frame has started again");
}

/// The flow dies at any time in its first five round trips.
#[test]
fn a_young_connection_that_has_died_is_replaced_in_time() {
    for (seed, latency) in (0..60).flat_map(|seed| [400, 500, 600].map(|it| (seed, ms(it)))) {
        let mut job = Job::new(2, Weather { latency, ..Weather::FINE }, seed);
        job.send(0, 1, 8);
        job.run_for(latency * seed as u32 / 6);
        job.world().kill_flows(0);
        job.send(0, 1, 8);
        job.deliver_within(MINUTE);
    }
}

/// The end whose connect gives way waits 5 s for the proof. For a first connection that is no stall, so its
/// frame has the whole time.
#[test]
fn crossed_dials_are_no_failure() {
    let mut job = Job::new(2, Weather { latency: ms(100), passes_bytes: Some(1400), ..Weather::FINE }, 0);
    job.send(0, 1, 8);
    job.send(1, 0, 8000);
    job.run_for(ms(350));
    job.world().jam(1, ms(5000));
    job.run_for(ms(9000));
    job.world().weather = Weather::FINE;
    job.deliver_within(ms(3000));
}

#[test]
fn peers_that_are_only_slow_begin_no_search() {
    for seed in seeds(20) {
        let mut job = Job::new(4, Weather::FINE, seed);
        (0..12).for_each(|pair| job.send(pair / 3, (pair / 3 + pair % 3 + 1) % 4, 1 << 20));
        let is_done = |job: &mut Job| {
            assert!(job.members.iter().all(|it| it.channels.detours.streams() == 0), "seed {seed}");
            job.in_flight == 0
        };
        job.run_for(ms(1));
        job.members[3].mode = Mode::Stopped;
        job.run_until(ms(20_000), is_done);
        assert!(run_in_turns(&mut job, ms(3000), 10 * MINUTE, is_done), "seed {seed}");
    }
}
