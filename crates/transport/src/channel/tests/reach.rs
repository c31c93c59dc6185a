//! A node finds out that it can exchange data with nobody, and takes nothing else for that.

use super::*;

/// What the 10 s leave beside a silence, and the time in which a node learns that it is waited for.
const IN_TIME: Duration = ms(1800);

impl Job {
    /// Lets member 0 wait for `time`. Returns for how long its node has been cut off at the end, and at the most.
    fn wait(&mut self, time: Duration) -> [Duration; 2] {
        let [mut latest, mut longest] = [Duration::ZERO; 2];
        for _ in 0..time.as_millis() / 100 {
            self.members[0].channels.check_reach();
            self.run_for(ms(100));
            let is_cut_off =
                self.members[0].channels.cx.reach().checks(self.now()) == shoal_agent::Checks::Failing;
            latest = if is_cut_off { latest + ms(100) } else { Duration::ZERO };
            longest = longest.max(latest);
        }
        [latest, longest]
    }
}

#[test]
fn a_node_is_cut_off_for_as_long_as_no_full_packet_passes_both_ways() {
    let ways: [&[_]; 2] = [&[[0, 1], [0, 2]], &[[1, 0], [2, 0]]];
    let faults = [None, Some(1400)].into_iter().flat_map(|it| ways.map(|ways| (it, ways)));
    for (fault, ways) in faults.chain([(Some(10), ways[0])]) {
        for seed in seeds(8) {
            let mut job = Job::new(3, Weather::FINE, seed);
            assert_eq!(job.wait(ms(3000 + 100 * (seed % 8))), [Duration::ZERO; 2]);
            job.world().bad_links.extend(ways.iter().map(|&way| (way, fault)));
            assert!(job.wait(MINUTE)[0] >= MINUTE - IN_TIME, "{fault:?} on {ways:?}, seed {seed}");
            job.world().bad_links.clear();
            assert_eq!(job.wait(ms(500))[0], Duration::ZERO);
            job.assert_comes_to_rest();
        }
    }
}

/// Its stuck connections fill the table, and their standbys take the places of trials.
#[test]
fn it_stays_cut_off_though_its_repairs_take_all_their_files() {
    for (files, fault) in [48, 128].into_iter().flat_map(|files| [(files, None), (files, Some(1400))]) {
        for seed in seeds(4) {
            let caps = Caps::within(Some(files), 1, 1);
            let peers = caps.connections;
            let mut job = Job::new(peers + 1, Weather::FINE, seed);
            job.members[0].channels.caps = caps;
            (1..=peers).for_each(|peer| job.send(0, peer, 4000));
            assert_eq!(job.wait(ms(3000)), [Duration::ZERO; 2]);
            job.world()
                .bad_links
                .extend((1..=peers).flat_map(|peer| [([0, peer], fault), ([peer, 0], fault)]));
            (1..=peers).for_each(|peer| job.send(0, peer, 4000));
            let cut_off_for = job.wait(ms(10_000))[0];
            assert!(
                cut_off_for >= ms(10_000) - IN_TIME,
                "{files} files, {fault:?}, seed {seed}: {cut_off_for:?}"
            );
        }
    }
}

#[test]
fn a_peer_that_is_busy_or_a_lack_of_files_does_not_cut_a_node_off() {
    let troubles: [fn(&mut Job); 3] = [
        |job| job.members[1].mode = Mode::Stopped,
        |job| job.world().hosts[0].files = Some(0),
        |job| job.world().hosts[1].files = Some(0),
    ];
    for (index, trouble) in troubles.into_iter().enumerate() {
        for (loss, seed) in [0, 100].into_iter().cycle().zip(seeds(16)) {
            let mut job = Job::new(2, Weather { loss, accept_queue: 12, ..Weather::FINE }, seed);
            trouble(&mut job);
            let longest = job.wait(MINUTE)[1];
            assert!(longest <= ms(30 * loss), "trouble {index}, seed {seed}: {longest:?}");
        }
    }
}

#[test]
fn a_node_whose_mtu_has_shrunk_resets_all_its_connections_at_once() {
    let mut job = Job::on_nodes(&[0, 0, 1, 2], Weather { packet_bytes: 9000, ..Weather::FINE }, 0);
    [(2, 0), (3, 0), (2, 1), (3, 1)].into_iter().for_each(|(from, to)| job.send(from, to, 8));
    job.wait(ms(3000));
    let streams = |job: &Job| [2, 3].map(|host| job.world().hosts[host].streams.len());
    assert_eq!(streams(&job), [2, 2]);
    job.world().weather.packet_bytes = 1500;
    job.wait(ms(1500));
    assert_eq!(streams(&job), [0, 0]);
}

#[test]
fn a_node_with_one_good_link_finds_that_before_it_is_silent_and_keeps_to_it() {
    for (good, seed) in [1, 12, 23].into_iter().cycle().zip(seeds(6)) {
        let mut job = Job::new(24, Weather::FINE, seed);
        job.world().bad_links.extend((1..24).filter(|&it| it != good).map(|peer| ([0, peer], Some(1400))));
        assert!(job.wait(ms(7000))[1] < ms(5000), "seed {seed}");
        assert_eq!(job.wait(MINUTE)[1], Duration::ZERO, "seed {seed}");
    }
}

#[test]
fn a_process_that_was_respawned_on_its_host_does_not_hide_that_a_node_is_cut_off() {
    let mut job = Job::with_respawns(&[0], 0);
    job.world().bad_links.extend([1, 2].map(|peer| ([0, peer], None)));
    assert!(job.wait(MINUTE)[0] >= MINUTE - IN_TIME);
}
