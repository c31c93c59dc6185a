//! What is reported as a broken link, and how soon.

use super::limits::LINK_TIMEOUT;
use super::*;

/// It leaves two of the promised ten seconds for the news to spread.
const IN_TIME: Duration = ms(8000);

const CUT: Weather = Weather { passes_bytes: None, ..Weather::FINE };

/// Sends a frame into bad weather, and checks the reports, and that the frame arrives once the weather clears.
fn reports_in(weather: Weather, bytes: usize) -> Vec<Report> {
    let mut reports = Vec::new();
    for seed in seeds(12) {
        let mut job = if seed % 2 == 0 { Job::connected_pair(seed) } else { Job::new(2, weather, seed) };
        job.world().weather = weather;
        job.members[0].mode = if seed % 4 < 2 { Mode::Computing } else { Mode::Waiting };
        let start = job.now();
        job.send(0, 1, bytes);
        job.run_for(ms(20_000));
        let times: Vec<_> = job.reports.iter().map(|report| report.time - start).collect();
        assert!(
            times.first().is_some_and(|first| (LINK_TIMEOUT..=IN_TIME).contains(first)),
            "seed {seed}: {times:?}"
        );
        assert!(
            times.windows(2).all(|pair| pair[1] - pair[0] <= ms(500)) && times[times.len() - 1] >= ms(19_500)
        );
        assert!(job.reports.iter().all(|report| (report.by, report.peer, report.comms) == (0, 1, 1)));
        assert!(job.world().connects < 45, "seed {seed}: {} dials", job.world().connects);

        job.world().weather = Weather::FINE;
        assert!(job.run_until(ms(4000), |job| job.in_flight == 0), "seed {seed}");
        job.assert_comes_to_rest();
        reports.append(&mut job.reports);
    }
    reports
}

#[test]
fn a_cut_is_reported_in_time_and_loses_nothing() {
    assert!(reports_in(CUT, 8).iter().all(|report| !report.is_damaged));
}

#[test]
fn so_is_a_link_that_passes_only_handshakes() {
    reports_in(Weather { passes_bytes: Some(0), ..Weather::FINE }, 8);
}

#[test]
fn so_is_a_link_that_passes_only_small_packets() {
    reports_in(Weather { passes_bytes: Some(1400), ..Weather::FINE }, 8000);
}

#[test]
fn a_handshake_on_a_long_link_does_not_put_that_off() {
    for (seed, latency) in seeds(12).zip([20, 100, 250].into_iter().cycle()) {
        let mut job = Job::connected_pair(seed);
        job.world().weather = Weather { passes_bytes: Some(1400), latency: ms(latency), ..Weather::FINE };
        job.send(0, 1, 8000);
        assert!(job.run_until(IN_TIME, |job| !job.reports.is_empty()), "seed {seed}");
    }
}

#[test]
fn so_is_a_link_that_passes_only_the_start_of_each_connection() {
    reports_in(Weather { flow_bytes: 100_000, ..Weather::FINE }, 300_000);
}

/// Each end then replaces the other's connections, and each of those carries a handshake.
fn is_reported_while_both_ends_send(
    passes_bytes: usize,
    latency: Duration,
    limit: Duration,
    seed: u64,
) -> bool {
    let mut job = Job::connected_pair(seed);
    job.world().weather = Weather { passes_bytes: Some(passes_bytes), latency, ..Weather::FINE };
    let head_start = ms(37 * (seed % 24));
    job.send(0, 1, 8000);
    job.run_for(head_start);
    job.send(1, 0, 8000);
    job.run_until(limit - head_start, |job| job.reports.iter().any(|report| report.by == 0))
}

#[test]
fn so_is_a_link_that_passes_only_small_packets_while_both_ends_send() {
    for (seed, latency) in seeds(48).zip([0, 1].into_iter().cycle()) {
        for bytes in [100, 1400] {
            assert!(
                is_reported_while_both_ends_send(bytes, ms(latency), IN_TIME, seed),
                "seed {seed}, {bytes} bytes"
            );
        }
    }
}

/// A proof is lost with the frame behind it, and the peer must not take its initiator for paused.
#[test]
fn so_is_such_a_link_with_a_long_delay() {
    for (seed, latency) in seeds(48).zip([20, 100].into_iter().cycle()) {
        assert!(is_reported_while_both_ends_send(1400, ms(latency), IN_TIME, seed), "seed {seed} is late");
    }
}

/// If these replacements counted as a full link's do, the link would not be reported at all.
#[test]
fn replacements_that_carry_only_a_handshake_count_as_failures() {
    for seed in seeds(24) {
        assert!(is_reported_while_both_ends_send(1400, ms(20), ms(11_000), seed), "seed {seed}");
    }
}

#[test]
fn so_is_a_link_that_damages_everything() {
    for bytes in [8, 300_000] {
        reports_in(Weather { damage: 1000, ..Weather::FINE }, bytes);
    }
}

/// Damage begins after one frame that is not yet acknowledged. The sender stops `lead` after it has sent the next.
fn pause_amid_damage(seed: u64, lead: Duration, pause: Duration) -> Job {
    let mut job = Job::connected_pair(seed);
    if seed.is_multiple_of(2) {
        job.send(0, 1, 8);
        job.deliver_within(ms(10));
    }
    let latency = ms([0, 1, 20][seed as usize % 3]);
    job.world().weather = Weather { damage: 1000, latency, ..Weather::FINE };
    job.send(0, 1, if seed % 4 < 2 { 8 } else { 300_000 });
    job.run_for(lead);
    job.members[0].mode = Mode::Stopped;
    job.run_for(pause);
    job.members[0].mode = Mode::Waiting;
    job
}

/// A known issue: see journal/bugs/damage-behind-a-pause.md.
#[test]
#[should_panic(expected = "late")]
fn a_pause_of_the_sender_does_not_put_off_the_report_of_damage() {
    for (lead, pause) in [(0, 2000), (0, 4700), (0, 6800), (300, 3000), (2000, 4700), (4000, 3000)] {
        for seed in seeds(12) {
            let mut job = pause_amid_damage(seed, ms(lead), ms(pause));
            let start = job.now() - ms(lead + pause);
            job.run_until(MINUTE, |job| !job.reports.is_empty());
            let (time, comms) = (job.reports[0].time - start, job.reports[0].comms);
            assert!(time >= LINK_TIMEOUT && comms == 1, "seed {seed}, {lead}, {pause}: {time:?}, {comms}");
            assert!(time <= ms(9200), "seed {seed}, {lead}, {pause}: late, after {time:?}");
        }
    }
}

/// A known issue: see journal/bugs/damage-behind-a-pause.md.
#[test]
#[should_panic(expected = "late")]
fn nor_does_one_that_lasts_until_the_report_is_due() {
    let mut job = pause_amid_damage(0, ms(4000), ms(5500));
    assert!(job.run_until(ms(500), |job| !job.reports.is_empty()), "the report is late");
}

#[test]
fn damage_that_ends_in_time_is_repaired_with_or_without_a_pause() {
    for (lead, pause, rest) in
        [(6700, 0, 0), (0, 4700, 2000), (0, 6800, 1000), (4000, 6000, 0), (0, 60_000, 5000)]
    {
        for seed in seeds(12) {
            let mut job = pause_amid_damage(seed, ms(lead), ms(pause));
            job.run_for(ms(rest));
            job.world().weather = Weather::FINE;
            job.deliver_within(ms(2000));
            job.assert_comes_to_rest();
            assert!(job.reports.is_empty(), "seed {seed}, {lead}, {pause}");
        }
    }
}

#[test]
fn a_pause_before_the_damage_takes_no_time_from_its_repair() {
    for seed in seeds(12) {
        let mut job = Job::connected_pair(seed);
        job.members[0].mode = Mode::Stopped;
        job.run_for(ms(6000));
        job.members[0].mode = Mode::Waiting;
        job.run_for(ms(1));
        job.world().weather = Weather { damage: 1000, ..Weather::FINE };
        job.send(0, 1, 8);
        job.run_for(ms(6000));
        job.world().weather = Weather::FINE;
        job.deliver_within(ms(2000));
    }
}

/// Damages everything for `time`, and expects that to be repaired.
#[track_caller]
fn survive_damage(job: &mut Job, time: Duration) {
    job.world().weather.damage = 1000;
    job.run_for(time);
    job.world().weather = Weather::FINE;
    job.deliver_within(ms(3000));
    job.assert_comes_to_rest();
    assert!(job.reports.is_empty(), "seed {}", job.seed);
}

fn suspend(job: &mut Job, members: usize, time: Duration) {
    job.members[..members].iter_mut().for_each(|it| it.mode = Mode::Stopped);
    job.run_for(time);
    job.members.iter_mut().for_each(|it| it.mode = Mode::Waiting);
}

#[test]
fn nor_if_the_frame_is_sent_before_the_sweep_has_found_the_pause() {
    for seed in seeds(12) {
        let mut job = Job::connected_pair(seed);
        suspend(&mut job, 1 + seed as usize % 2, ms(6000));
        job.world().weather.damage = 1000;
        job.send(0, 1, 8);
        survive_damage(&mut job, ms(6000));
    }
}

/// The frame has arrived before the whole job is suspended. Only its acknowledgement meets the damage.
#[test]
fn nor_if_an_older_frame_is_yet_to_be_acknowledged() {
    for seed in seeds(12) {
        let mut job = Job::connected_pair(seed);
        job.send(0, 1, 8);
        job.deliver_within(ms(10));
        suspend(&mut job, 2, ms(7000));
        survive_damage(&mut job, ms(3000));
    }
}

#[test]
fn a_cut_that_gives_way_to_damage_is_one_broken_link() {
    for (seed, bytes) in seeds(12).zip([8, 300_000].into_iter().cycle()) {
        let mut job = Job::connected_pair(seed);
        job.world().weather = CUT;
        job.send(0, 1, bytes);
        job.run_for(ms(6000));
        job.world().weather = Weather { damage: 1000, ..Weather::FINE };
        assert!(job.run_until(IN_TIME - ms(6000), |job| !job.reports.is_empty()), "seed {seed}");
    }
}

#[test]
fn a_refused_connection_is_only_a_failed_attempt() {
    let mut job = Job::new(2, Weather::FINE, 0);
    job.world().hosts[1].is_gone = true;
    job.send(0, 1, 8);
    job.run_for(LINK_TIMEOUT);
    assert!(job.reports.is_empty() && job.run_until(IN_TIME - LINK_TIMEOUT, |job| !job.reports.is_empty()));
    job.world().hosts[1].is_gone = false;
    assert!(job.run_until(ms(4000), |job| job.in_flight == 0));
}

#[test]
fn other_traffic_puts_no_report_off_and_only_old_frames_are_blamed() {
    let mut job = Job::connected_pair(0);
    job.world().weather.passes_bytes = Some(1400);
    let (start, bulk) = (job.now(), Route { peer: 1, lane: Lane::Bulk });
    [1, 2, 1].into_iter().for_each(|comm| job.send_in(comm, 0, bulk, 8000));
    job.run_for(ms(2000));
    while job.reports.is_empty() {
        assert!(job.now() < start + IN_TIME);
        job.send_in(3, 0, bulk, 8);
        job.send(0, 1, 8);
        job.send(1, 0, 8);
        job.run_for(ms(50));
    }
    assert_eq!(job.reports[0].comms, 2);
}

#[test]
fn a_cut_behind_a_stopped_receiver_is_found() {
    for bytes in [8, 1 << 20] {
        let mut job = Job::connected_pair(0);
        job.members[1].mode = Mode::Stopped;
        job.send(0, 1, bytes);
        job.run_for(MINUTE);
        job.world().weather = CUT;
        assert!(job.reports.is_empty() && job.run_until(ms(9800), |job| !job.reports.is_empty()));
    }
}

#[test]
fn those_who_wait_at_a_turnstile_hear_of_a_cut_too() {
    let mut job = Job::on_nodes(&[vec![0], vec![1; 64]].concat(), CUT, 0);
    (1..=64).for_each(|caller| job.send(caller, 0, 8));
    job.run_for(IN_TIME);
    assert!((1..=64).all(|caller| job.reports.iter().any(|report| report.by == caller)));
}

#[test]
fn a_forgotten_peer_costs_nothing_and_is_not_heard() {
    let mut job = Job::new(2, CUT, 0);
    job.send(0, 1, 8);
    job.run_for(ms(3000));
    job.members[0].channels.forget(1);
    job.send(0, 1, 8);
    job.assert_comes_to_rest();
    job.world().weather = Weather::FINE;
    job.send(1, 0, 8);
    job.run_for(MINUTE);
    assert!(job.in_flight == 3 && job.reports.iter().all(|report| report.by == 1));
}

#[test]
fn so_is_such_a_link_whatever_its_limit_and_delay() {
    for seed in seeds(24) {
        for (bytes, latency) in [40, 70, 100, 1400].into_iter().flat_map(|it| [5, 50, 250].map(|ms| (it, ms)))
        {
            let is_in_time = is_reported_while_both_ends_send(bytes, ms(latency), IN_TIME, seed);
            assert!(is_in_time, "seed {seed}, {bytes} bytes, {latency} ms");
        }
    }
}

/// The listener has nothing to send, so only the initiator can report it.
#[test]
fn so_is_a_link_that_passes_a_hello_and_nothing_longer() {
    for bytes in [32, 63, 79] {
        reports_in(Weather { passes_bytes: Some(bytes), ..Weather::FINE }, 100);
    }
}

/// Two nodes of 64, in which each process of the first connects to its partner on the second. So many in 8
/// are blocked.
fn blocked_ports_are_reported_in_time(eighths: usize, seed: u64) -> bool {
    let mut job = Job::on_nodes(&[[0; 64], [1; 64]].concat(), Weather::FINE, seed);
    let blocked: Vec<_> = (0..64).filter(|_| job.world().draw(8) < eighths).collect();
    blocked.iter().for_each(|&caller| job.world().jam(64 + caller, MINUTE));
    (0..64).for_each(|caller| job.send(caller, 64 + caller, 8));
    job.run_for(ms(9000));
    let has_reported = |&caller: &usize| job.reports.iter().any(|report| report.by == caller);
    (0..64).filter(has_reported).eq(blocked.iter().copied()) && job.in_flight == blocked.len()
}

#[test]
fn blocked_ports_hold_up_no_dials_at_a_nodes_turnstile() {
    for (seed, eighths) in seeds(16).zip([1, 2, 4, 8].into_iter().cycle()) {
        assert!(blocked_ports_are_reported_in_time(eighths, seed), "seed {seed}");
    }
}

/// The rare answer must not set the waiting clocks back.
#[test]
fn nor_do_they_if_nearly_all_are_blocked() {
    seeds(40).for_each(|seed| assert!(blocked_ports_are_reported_in_time(7, seed), "seed {seed} is late"));
}

/// Each lost connect also holds a place in the connect limit, so at that pace the last of the crowd would
/// leave after minutes.
#[test]
fn nor_does_a_crowd_on_a_lossy_link_put_off_the_report_of_one() {
    let mut job = Job::on_nodes(&[[0; 32], [1; 32]].concat(), Weather { loss: 100, ..Weather::FINE }, 0);
    job.world().jam(63, MINUTE);
    (0..32 * 32).for_each(|pair| job.send(pair / 32, 32 + pair % 32, 8));
    job.run_for(IN_TIME);
    assert!((0..32).all(|caller| job.reports.iter().any(|report| report.by == caller)));
    assert!(job.reports.iter().all(|report| report.peer == 63));
}

#[test]
fn blocked_ports_are_reported_in_time_behind_a_queue() {
    let mut job = Job::on_nodes(&[[0; 64], [1; 64]].concat(), Weather::FINE, 0);
    job.send(0, 64, 8);
    job.deliver_within(ms(10));
    job.world().weather.latency = ms(20);
    let blocked = || (1..64).filter(|caller| caller % 4 == 0);
    blocked().for_each(|caller| job.world().jam(64 + caller, MINUTE));
    (1..64).for_each(|caller| job.send(caller, 64 + caller, 8));
    job.run_for(ms(10_000));
    assert!(blocked().all(|caller| job.reports.iter().any(|report| report.by == caller)), "a report is late");
}

/// By this the engine knows that a send which has completed may be lost.
#[test]
fn a_channel_says_that_it_is_stuck_until_it_moves_again() {
    for seed in seeds(12) {
        let mut job = Job::connected_pair(seed);
        job.world().weather = Weather { passes_bytes: Some(1400), ..Weather::FINE };
        job.send(0, 1, 8000);
        job.run_for(ms(800));
        assert!(!job.members[0].channels.is_stuck(1), "seed {seed}");
        for elapsed in (1800..7000).step_by(1000).map(ms) {
            job.run_for(ms(1000));
            assert!(job.members[0].channels.is_stuck(1), "seed {seed}: after {elapsed:?}");
        }
        job.world().weather = Weather::FINE;
        job.deliver_within(ms(4000));
        job.run_for(ms(2000));
        assert!(!job.members[0].channels.is_stuck(1), "seed {seed}");
    }
}
