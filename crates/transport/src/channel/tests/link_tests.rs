//! A link that carries no data is found broken in time, and nothing else is taken for that.

use super::limits::LINK_TIMEOUT;
use super::*;

impl Job {
    /// Lets member 0 wait for `peers`. Returns after what time it first found a link broken, and to whom.
    pub(super) fn wait_for(&mut self, peers: &[Process], longest: Duration) -> Option<(Duration, Process)> {
        let start = self.now();
        while self.now() < start + longest {
            self.members[0].channels.check_reach();
            if let Some(link) = self.members[0].channels.test_links(peers).first() {
                return Some((self.now() - start, link.peer));
            }
            self.run_for(ms(100));
        }
        None
    }
}

/// What a process has with a limit of 48 files.
fn few_files() -> Caps {
    Caps::within(Some(48), 2, 2)
}

#[test]
fn a_link_with_no_way_round_is_found_in_time_whichever_way_it_fails() {
    let faults = [None, Some(1400)].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for ((fault, is_inward), seed) in faults.cycle().zip(seeds(48)) {
        let mut job = Job::new(4, Weather::FINE, seed);
        if seed % 8 >= 4 {
            job.members[0].channels.caps = few_files();
        }
        assert_eq!(job.wait_for(&[1, 2], ms(3000 + 100 * (seed % 13))), None);
        let ways = [[0, 1], [0, 3], [2, 1], [2, 3]].map(|[a, b]| if is_inward { [b, a] } else { [a, b] });
        job.world().bad_links.extend(ways.map(|way| (way, fault)));
        let found = job.wait_for(&[1, 2], MINUTE);
        assert!(
            found.is_some_and(|(time, peer)| (LINK_TIMEOUT..ms(9500)).contains(&time) && peer == 1),
            "seed {seed}: {found:?}"
        );
        job.assert_comes_to_rest();
    }
}

#[test]
fn so_is_one_that_brings_no_large_packets_to_a_peer_that_stands_still() {
    let mut job = Job::new(3, Weather::FINE, 0);
    job.members[1].mode = Mode::Stopped;
    job.world().bad_links.extend([0, 2].map(|from| ([from, 1], Some(1000))));
    assert!(job.wait_for(&[1], ms(9500)).is_some());
}

#[test]
fn links_with_a_way_round_are_not_broken_however_many_they_are() {
    for (loss, seed) in [0, 100].into_iter().cycle().zip(seeds(8)) {
        let mut job = Job::new(24, Weather { loss, ..Weather::FINE }, seed);
        if seed % 4 >= 2 {
            job.members[0].channels.caps = few_files();
        }
        job.world().bad_links.extend((1..12).map(|peer| ([0, peer], [None, Some(1400)][peer % 2])));
        assert_eq!(job.wait_for(&Vec::from_iter(1..24), 2 * MINUTE), None, "seed {seed}");
    }
}

#[test]
fn nor_is_one_that_is_slow_or_whose_ends_are_busy_or_lack_files() {
    let troubles: [fn(&mut Job); 6] = [
        |job| job.members[1].mode = Mode::Stopped,
        |job| job.world().hosts[0].files = Some(0),
        |job| job.world().hosts[1].files = Some(0),
        |job| job.world().weather.latency = ms(300),
        |job| job.world().weather.latency = ms(700),
        |job| job.world().weather.latency = ms(1500),
    ];
    for (index, trouble) in troubles.into_iter().enumerate() {
        for (loss, seed) in [0, 100].into_iter().cycle().zip(seeds(16)) {
            let mut job = Job::new(3, Weather { loss, ..Weather::FINE }, seed);
            trouble(&mut job);
            if seed % 4 >= 2 {
                job.members[0].channels.caps = few_files();
            }
            // No detour serves round trips of seconds.
            job.world().bad_links.extend((seed % 8 >= 4 && index <= 3).then_some(([0, 1], None)));
            assert_eq!(job.wait_for(&[1], 2 * MINUTE), None, "trouble {index}, seed {seed}");
        }
    }
}

#[test]
fn nor_is_one_that_is_cut_for_six_seconds_again_and_again() {
    let mut job = Job::new(2, Weather::FINE, 0);
    for round in 0..40 {
        job.world().bad_links.extend([([0, 1], None)]);
        assert_eq!(job.wait_for(&[1], ms(6000)), None, "round {round}");
        job.world().bad_links.clear();
        assert_eq!(job.wait_for(&[1], ms(1000 + 100 * round)), None, "round {round}");
    }
}

#[test]
fn nor_is_one_whose_only_way_round_the_agents_name_late() {
    for seed in seeds(8) {
        let (mut job, hub) = (Job::new(100, Weather::FINE, seed), 2 + 11 * (seed as usize % 8));
        job.world().bad_links.extend((0..100).filter(|&it| it != hub).map(|it| ([it, 1], None)));
        assert_eq!(job.wait_for(&[1], ms(5000)), None);
        job.members[0].channels.cx.reach().note_gateway(1, hub);
        assert_eq!(job.wait_for(&[1], ms(20_000)), None, "seed {seed}");
    }
}

/// Member 0 has one socket, and waits for member 1 for `time`. Then their link is cut, with no way round.
fn assert_one_socket_finds_a_cut(mut job: Job, time: Duration) {
    job.world().hosts[0].files = Some(1);
    assert_eq!(job.wait_for(&[1], time), None);
    job.world().bad_links.extend([[0, 1], [0, 3], [2, 1], [2, 3]].map(|way| (way, None)));
    let found = job.wait_for(&[1], MINUTE).expect("the cut is found").0;
    assert!(found <= ms(10_000), "found late: {found:?} after a cut at {time:?}");
}

#[test]
fn checks_that_take_the_only_socket_do_not_put_off_the_verdict() {
    for seed in seeds(48) {
        let job = Job::new(4, Weather::FINE, seed);
        // Only member 2 answers checks.
        job.world().hosts[1].files = Some(0);
        job.world().hosts[3].files = Some(0);
        assert_one_socket_finds_a_cut(job, ms(20_000 + 100 * (seed % 48)));
    }
}

/// A known issue: once a way round has been needed, a verdict takes more trials than one socket can make in time.
#[test]
#[should_panic(expected = "found late")]
fn one_socket_finds_in_time_that_the_way_round_is_cut_too() {
    let job = Job::new(4, Weather::FINE, 0);
    job.world().bad_links.extend([([0, 1], None)]);
    assert_one_socket_finds_a_cut(job, ms(20_000));
}
