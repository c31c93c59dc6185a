//! A bad link with a way round costs a few seconds. One with none is reported in time.

use super::limits::{LINK_TIMEOUT, RETURN_DELAY};
use super::*;

const CUT: Option<usize> = None;
const SIZE_LIMIT: Option<usize> = Some(1400);

/// The longest stall that a detour may take on a quick network.
const STALL: Duration = ms(3200);

/// Each fault, one way, the other way and both.
fn faults() -> impl Iterator<Item = (Option<usize>, &'static [[usize; 2]], u64)> {
    let ways: [&[_]; 3] = [&[[0, 1]], &[[1, 0]], &[[0, 1], [1, 0]]];
    let faults = [CUT, SIZE_LIMIT].into_iter().flat_map(move |fault| ways.map(|ways| (fault, ways)));
    faults.flat_map(|(fault, ways)| seeds(6).map(move |seed| (fault, ways, seed)))
}

impl Job {
    /// Spoils the links from each process of one node to each of another.
    fn spoil(&mut self, ways: &[[usize; 2]], fault: Option<usize>) {
        let directory = self.members[0].channels.cx.directory.clone();
        for &[from, to] in ways {
            for from in directory.residents(from) {
                self.world().bad_links.extend(directory.residents(to).map(|to| ([from, to], fault)));
            }
        }
    }

    /// Members 0 and 1 send each other short and long frames on both lanes.
    fn swap(&mut self) {
        for (from, bytes) in [(0, 8), (1, 8), (0, 300_000), (1, 300_000)] {
            LANES.into_iter().for_each(|lane| self.send_in(0, from, Route { peer: 1 - from, lane }, bytes));
        }
    }

    /// Members 0 and 1 of `size` have gone round their link.
    fn on_a_detour(size: usize, fault: Option<usize>, ways: &[[usize; 2]], seed: u64) -> Self {
        let mut job = Self::new(size, Weather::FINE, seed);
        job.members[2..].iter_mut().for_each(|member| member.mode = Mode::Computing);
        if seed.is_multiple_of(2) {
            job.swap();
            job.run_for(Duration::from_micros(300 * seed));
        }
        job.spoil(ways, fault);
        job.swap();
        job.deliver_within(STALL);
        job
    }

    fn relays(&self) -> Vec<Process> {
        (0..self.members.len()).filter(|&it| self.members[it].channels.tunnels.streams() > 0).collect()
    }
}

#[test]
fn frames_go_round_a_bad_link_by_a_node_that_computes() {
    for (fault, ways, seed) in faults() {
        let mut job = Job::on_a_detour(3, fault, ways, seed);
        for _ in 0..10 {
            job.run_for(ms(1700));
            job.swap();
            job.deliver_within(ms(20));
        }
        job.assert_comes_to_rest();
    }
}

#[test]
fn they_go_back_once_it_has_healed() {
    for (fault, ways, seed) in faults() {
        let mut job = Job::on_a_detour(3, fault, ways, seed);
        job.world().bad_links.clear();
        for _ in 0..=RETURN_DELAY.as_secs() {
            job.swap();
            job.deliver_within(ms(20));
            job.run_for(ms(1000));
        }
        assert!(job.relays().is_empty(), "seed {seed}");
    }
}

/// A lost packet lets the reset of the old connection overtake the hello of the new one. The peer then tries the detour again.
#[test]
fn they_go_back_only_once() {
    for seed in seeds(200) {
        let mut job = Job::on_a_detour(3, CUT, &[[0, 1]], seed);
        job.world().bad_links.clear();
        job.world().weather.loss = 30;
        let end = job.now() + RETURN_DELAY + ms(2000);
        while job.now() < end {
            job.send(0, 1, 8);
            job.send(1, 0, 8);
            job.run_for(ms(10));
        }
        for (me, peer) in [(0, 1), (1, 0)] {
            let advice = job.members[me].channels.cx.advice(peer).get();
            assert!(advice.version <= 2, "seed {seed}: {advice:?}");
        }
    }
}

#[test]
fn a_relay_that_stops_or_loses_power_is_replaced() {
    for (fault, ways, seed) in faults() {
        let mut job = Job::on_a_detour(6, fault, ways, seed);
        job.swap();
        job.run_for(Duration::from_micros(200 * seed));
        for relay in job.relays() {
            job.members[relay].mode = Mode::Stopped;
            job.world().hosts[relay].is_mute = seed % 3 > 0;
        }
        job.swap();
        job.deliver_within(STALL);
    }
}

#[test]
fn a_link_is_reported_in_time_once_the_last_way_round_has_failed() {
    let failures: [fn(&mut Job); 5] = [
        |job| job.members[2].mode = Mode::Stopped,
        |job| job.spoil(&[[0, 2]], CUT),
        |job| job.spoil(&[[2, 1]], CUT),
        |job| job.spoil(&[[0, 2]], SIZE_LIMIT),
        |job| job.spoil(&[[2, 1]], SIZE_LIMIT),
    ];
    for (index, fail) in failures.into_iter().enumerate() {
        for (fault, seed) in [CUT, SIZE_LIMIT].into_iter().cycle().zip(seeds(8)) {
            let mut job = Job::on_a_detour(3, fault, &[[0, 1]], seed);
            job.run_for(ms(1000));
            fail(&mut job);
            job.send(0, 1, 300_000);
            let start = job.now();
            // Short frames the other way must not pass for progress.
            while job.reports.iter().all(|report| report.by != 0) {
                assert!(job.now() < start + ms(9000), "failure {index}, seed {seed}: the report is late");
                job.send(1, 0, 8);
                job.run_for(ms(100));
            }
            assert!(job.reports[0].time >= start + LINK_TIMEOUT, "failure {index}, seed {seed}");
        }
    }
}

#[test]
fn a_relay_holds_little_for_a_receiver_that_pauses() {
    let mut job = Job::on_a_detour(3, CUT, &[[0, 1]], 0);
    job.members[1].mode = Mode::Stopped;
    let before = job.world().delivered_bytes(0);
    (0..10).for_each(|_| job.send(0, 1, 300_000));
    job.run_for(ms(900));
    assert!(job.world().delivered_bytes(0) - before <= 512 << 10);
    job.run_for(ms(1100));
    job.members[1].mode = Mode::Waiting;
    job.deliver_within(ms(1500));
}

#[test]
fn a_receiver_behind_a_relay_may_be_busy_for_minutes() {
    for (fault, ways, seed) in faults() {
        let mut job = Job::on_a_detour(3, fault, ways, seed);
        job.run_for(ms(1000));
        job.members[1].mode = Mode::Stopped;
        job.send(0, 1, [8, 5000, 1 << 20][seed as usize % 3]);
        job.run_for(2 * MINUTE);
        job.members[1].mode = Mode::Waiting;
        job.deliver_within(ms(1500));
    }
}

/// As in a transpose, in which each rank sends to one rank of the other node after another.
#[test]
fn a_nodes_channels_stall_once_and_not_in_turn() {
    const EACH: usize = 16;
    for (fault, seed) in [CUT, SIZE_LIMIT].into_iter().cycle().zip(seeds(4)) {
        let mut job = Job::on_nodes(&[[0; EACH], [1; EACH], [2; EACH]].concat(), Weather::FINE, seed);
        let transpose = |job: &mut Job| {
            for round in 0..EACH {
                (0..EACH).for_each(|from| job.send(from, EACH + (from + round) % EACH, 5000));
                job.deliver_within(STALL);
            }
        };
        if seed >= 2 {
            transpose(&mut job);
        }
        job.spoil(&[[0, 1]], fault);
        let start = job.now();
        transpose(&mut job);
        assert!(job.now() - start < ms(4000), "seed {seed}: {:?}", job.now() - start);
    }
}

#[test]
fn a_process_goes_round_a_hundred_bad_links_at_once() {
    const PEERS: usize = 100;
    let mut job = Job::new(2 * PEERS, Weather::FINE, 0);
    job.spoil(&(1..=PEERS).map(|peer| [0, peer]).collect::<Vec<_>>(), SIZE_LIMIT);
    (1..=PEERS).for_each(|peer| job.send(0, peer, 5000));
    job.deliver_within(ms(4500));
}

#[test]
fn a_detour_bears_a_long_and_lossy_way() {
    for (fault, ways, seed) in faults() {
        let weather = match seed % 2 {
            0 => Weather { latency: ms(200), ..Weather::FINE },
            _ => Weather { loss: 100, ..Weather::FINE },
        };
        let mut job = Job::new(4, weather, seed);
        job.spoil(ways, fault);
        job.swap();
        job.deliver_within(MINUTE);
    }
}

/// Each trial takes about a second, as it does into a full port or between processes that wait for a core.
#[test]
fn no_link_is_reported_while_one_slow_detour_after_another_passes_its_trial() {
    two_relays_stop_in_turn(ms(100));
}

#[test]
fn nor_is_one_if_round_trips_take_400_ms() {
    two_relays_stop_in_turn(ms(200));
}

fn two_relays_stop_in_turn(latency: Duration) {
    for seed in seeds(4) {
        let mut job = Job::new(8, Weather { latency, ..Weather::FINE }, seed);
        job.spoil(&[[0, 1]], CUT);
        job.send(0, 1, 5000);
        for _ in 0..2 {
            let running_relay = |job: &Job| {
                let path = job.members[0].channels.channels.values().next()?.connection.as_ref()?.path;
                let crate::channel::Path::Relay { node, .. } = path else { return None };
                Some(usize::from(node)).filter(|&it| job.members[it].mode != Mode::Stopped)
            };
            assert!(job.run_until(MINUTE, |job| running_relay(job).is_some()), "seed {seed}");
            let relay = running_relay(&job).unwrap();
            job.members[relay].mode = Mode::Stopped;
        }
        job.deliver_within(LINK_TIMEOUT);
        assert!(job.reports.is_empty(), "seed {seed}");
    }
}

#[test]
fn a_search_passes_over_processes_that_were_respawned_at_either_end_and_its_warning_names_the_hosts() {
    thread_local!(static WARNINGS: RefCell<Vec<String>> = RefCell::default());
    let respawns = [0, 2].repeat(30);
    let on =
        |host| [0, 1, 2].iter().chain(&respawns).enumerate().filter(move |it| *it.1 == host).map(|it| it.0);
    for seed in seeds(4) {
        let mut job = Job::with_respawns(&respawns, seed);
        job.members[3].channels.warn = Some(|line| WARNINGS.with_borrow_mut(|all| all.push(line)));
        job.world().bad_links.extend(on(0).flat_map(|from| on(2).map(move |to| ([from, to], CUT))));
        job.send(3, 4, 5000);
        job.deliver_within(STALL);
        let warning = "data is stuck on the link between nodes n0 and n2, so it now goes by way of node n1";
        assert_eq!(WARNINGS.take(), [warning]);
    }
}

#[test]
fn busy_channels_take_turns_at_a_full_relay() {
    const EACH: usize = 6;
    for seed in seeds(2) {
        let mut job = Job::on_nodes(&[&[0; EACH][..], &[1; EACH], &[2]].concat(), Weather::FINE, seed);
        job.members[2 * EACH].channels.caps.connections = 24;
        job.spoil(&[[0, 1], [1, 0]], CUT);
        for _ in 0..400 {
            (0..EACH * EACH).for_each(|pair| job.send(pair / EACH, EACH + pair % EACH, 4));
            job.run_for(ms(50));
        }
        job.deliver_within(MINUTE);
    }
}

#[test]
fn a_link_that_has_healed_is_taken_up_again_though_no_connection_is_on_its_detour() {
    let mut job = Job::new(3, Weather::FINE, 0);
    job.members[0].channels.note_path(1, Path::Relay { node: 2, rails: [0; 2] });
    job.members[2].channels.caps.connections = 2;
    for _ in 0..10 {
        job.send(0, 1, 8);
        job.run_for(ms(500));
    }
    assert!(!job.members[0].channels.cx.advice(1).get().is_detour());
}

/// The node's advice still names a relay, which has since been lost or stopped.
#[test]
fn advice_that_is_out_of_date_holds_up_only_the_first_new_channel() {
    const EACH: usize = 8;
    let troubles: [fn(&mut Job); 2] =
        [|job| job.members[2 * EACH].mode = Mode::Stopped, |job| job.world().jam(2 * EACH, 10 * MINUTE)];
    for trouble in troubles {
        let mut job = Job::on_nodes(&[&[0; EACH][..], &[1; EACH], &[2]].concat(), Weather::FINE, 0);
        job.members[0].channels.note_path(EACH, Path::Relay { node: 2, rails: [0; 2] });
        trouble(&mut job);
        let start = job.now();
        for from in 0..EACH {
            job.send(from, EACH + from, 8);
            job.deliver_within(ms(4000));
        }
        assert!(job.now() < start + ms(6000), "they took {:?}", job.now() - start);
    }
}

#[test]
fn a_search_takes_up_a_way_round_that_the_agents_name_late() {
    for seed in seeds(8) {
        let (mut job, hub) = (Job::new(100, Weather::FINE, seed), 2 + 11 * (seed as usize % 8));
        job.world().bad_links.extend((0..100).filter(|&it| it != hub).map(|it| ([it, 1], None)));
        job.send(0, 1, 8);
        job.run_for(ms(4000));
        job.members[0].channels.cx.reach().note_gateway(1, hub);
        job.deliver_within(ms(4000));
    }
}

/// Node 0 is in a rack of so many, and the last node in the other. Only one node reaches both.
fn two_racks(nodes: usize, rack: usize, seed: u64) -> Job {
    let (mut job, bridge) = (Job::new(nodes, Weather::FINE, seed), 1 + seed as usize * 37 % (nodes - 2));
    let links = (0..rack).flat_map(|near| (rack..nodes).map(move |far| [near, far]));
    let ways =
        links.filter(|link| !link.contains(&bridge)).map(|[a, b]| if seed % 4 < 2 { [a, b] } else { [b, a] });
    job.spoil(&ways.collect::<Vec<_>>(), [CUT, SIZE_LIMIT][seed as usize % 2]);
    job
}

#[test]
fn a_lone_channel_finds_the_only_node_between_two_racks() {
    for seed in seeds(8) {
        let mut job = two_racks(150, 75, seed);
        job.send(0, 149, 5000);
        job.deliver_within(LINK_TIMEOUT);
        job.assert_comes_to_rest();
    }
}

#[test]
fn so_do_all_of_a_processs_channels() {
    for seed in seeds(8) {
        let mut job = two_racks(100, 50, seed);
        (1..100).for_each(|peer| job.send(0, peer, 5000));
        job.deliver_within(LINK_TIMEOUT);
    }
}

#[test]
fn so_do_the_tests_of_its_links() {
    for seed in seeds(8) {
        assert_eq!(two_racks(150, 75, seed).wait_for(&[149], ms(30_000)), None, "seed {seed}");
    }
}

#[test]
fn a_node_of_a_small_rack_finds_it_for_a_sender_that_it_waits_for() {
    for seed in seeds(8) {
        let mut job = two_racks(150, 3, seed);
        let sender = 149 - seed as usize % 100;
        job.send(sender, 0, 5000);
        assert_eq!(job.wait_for(&[sender], LINK_TIMEOUT), None, "seed {seed}");
        job.deliver_within(ms(0));
    }
}

/// A known issue. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "Report {")]
fn that_sender_finds_it_if_nobody_waits() {
    for seed in seeds(8) {
        let mut job = two_racks(150, 3, seed);
        job.send(149 - seed as usize % 100, 0, 5000);
        job.deliver_within(MINUTE);
    }
}

#[test]
fn a_relay_with_few_files_serves_two_full_nodes() {
    const EACH: usize = 16;
    for seed in seeds(4) {
        let mut job = Job::on_nodes(&[&[0; EACH][..], &[1; EACH], &[2]].concat(), Weather::FINE, seed);
        job.members.iter_mut().for_each(|it| it.channels.caps = Caps::within(Some(64), 33, 3));
        for round in 0..3 {
            for (near, far) in (0..EACH * EACH).map(|pair| (pair / EACH, EACH + pair % EACH)) {
                job.send(near, far, 100);
                job.send(far, near, 100);
            }
            job.deliver_within(5 * MINUTE);
            job.run_for(ms(500));
            if round == 0 {
                job.spoil(&[[0, 1], [1, 0]], CUT);
            }
        }
    }
}

/// A known issue. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "the stalls add up")]
fn bad_links_that_are_met_in_turn_cost_no_more_than_one() {
    let mut job = Job::new(4, Weather::FINE, 0);
    job.spoil(&[[0, 1], [1, 2]], CUT);
    let start = job.now();
    for from in 0..2 {
        job.send(from, from + 1, 5000);
        job.deliver_within(STALL);
    }
    assert!(job.now() <= start + ms(5000), "the stalls add up to {:?}", job.now() - start);
}
