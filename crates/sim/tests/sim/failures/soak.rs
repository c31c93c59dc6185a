//! A short soak. `tests/run soak` runs many more seeds, and replays any of these with a trace.

use std::cell::Cell;
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::{Engine, Outcome, SendMode};
use shoal_plan::{Call, Layout};
use shoal_sim::fabric::{Damage, Hardware};
use shoal_sim::faults::{self, Tally};
use shoal_sim::{Caller, Setup, Simulation};

const SEEDS: u64 = 3000;

#[test]
fn every_promise_holds_under_seeded_faults() {
    let run = |seed| faults::run(seed, false).unwrap_or_else(|failure| panic!("{failure}"));
    let tally = (0..SEEDS).into_par_iter().map(run).reduce(Tally::default, |a, b| a + b);
    let Tally { seeds, errors, recoveries, recruits, outcasts, .. } = tally;
    let common = seeds / 10;
    assert!(
        errors.min(recoveries).min(recruits).min(outcasts) > common,
        "the faults are too tame: {tally:?}"
    );
}

#[test]
fn links_that_swallow_tcp_alone_break_no_promise() {
    all_pass(faults::FIRST_WITH_BLACK_HOLES, SEEDS);
}

#[test]
fn every_promise_holds_while_collectives_lend_their_buffers() {
    (0..SEEDS).into_par_iter().for_each(|seed| {
        faults::run(faults::FIRST_SINGLE_COPY_SEED + seed, false)
            .unwrap_or_else(|failure| panic!("{failure}"));
    });
}

#[test]
fn every_promise_holds_for_every_kind_of_call() {
    (0..SEEDS).into_par_iter().for_each(|seed| {
        faults::run(faults::FIRST_WITH_EVERY_CALL + seed, false)
            .unwrap_or_else(|failure| panic!("{failure}"));
    });
}

#[test]
fn every_promise_holds_for_windows_users_operations_and_rollbacks() {
    all_pass(faults::FIRST_WITH_MODELS, SEEDS / 3);
}

#[test]
fn every_promise_holds_while_one_lane_overtakes_the_other() {
    all_pass(faults::FIRST_WITH_A_LAGGING_LANE, SEEDS / 10);
}

#[test]
fn every_promise_holds_while_nodes_share_hosts() {
    all_pass(faults::FIRST_WITH_SHARED_HOSTS, SEEDS / 10);
}

/// The two tests after the next have these seeds.
const STALL_IN_FINALIZE: u64 = faults::FIRST_WITH_STALLS + 157;
const STALLS_BACK_TO_BACK: u64 = faults::FIRST_WITH_STALLS + 284;

#[test]
fn every_promise_holds_while_machines_stall() {
    let seeds = (faults::FIRST_WITH_STALLS..faults::FIRST_WITH_STALLS + SEEDS / 10).into_par_iter();
    seeds
        .filter(|seed| ![STALL_IN_FINALIZE, STALLS_BACK_TO_BACK].contains(seed))
        .for_each(|seed| all_pass(seed, 1));
}

/// A known issue: see journal/six-seconds.md. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "an error has no cause: finalize failed")]
fn also_if_one_stalls_while_the_others_end() {
    replay(STALL_IN_FINALIZE);
}

/// A known issue: see journal/six-seconds.md. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "was left out of an agreement")]
fn also_if_one_stalls_just_as_another_wakes() {
    replay(STALLS_BACK_TO_BACK);
}

#[test]
fn every_promise_holds_in_bad_weather() {
    all_pass(faults::FIRST_WITH_WEATHER, 100);
}

/// journal/simulated-weather.md and journal/bugs/failing-seeds.md tell of each.
#[test]
fn so_it_does_in_the_seeds_that_once_failed() {
    [250, 395, 692, 1055, 3873, 11_748, 31_420, 34_374, 88_000_335]
        .into_par_iter()
        .for_each(|seed| all_pass(faults::FIRST_WITH_WEATHER + seed, 1));
}

/// Which of some seeds with weather fail for a known reason. None may fail for another.
fn failing_for(reason: &str, seeds: &[u64]) -> Vec<u64> {
    let run = |seed| faults::run(faults::FIRST_WITH_WEATHER + seed, false).err();
    let failures: Vec<_> = seeds.par_iter().filter_map(run).collect();
    assert!(failures.iter().all(|failure| failure.reason.contains(reason)), "{failures:#?}");
    failures.iter().map(|failure| failure.seed).collect()
}

/// A known issue: see journal/loosened-checks.md. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "these seeds are slow")]
fn no_call_takes_a_minute_though_it_makes_many_round_trips_on_a_lossy_link() {
    let slow = failing_for("a call took over a minute", &[1522, 13_334, 30_243, 88_000_088, 880_000_458]);
    assert!(slow.is_empty(), "these seeds are slow: {slow:?}");
}

/// See journal/bugs/damage-behind-a-pause.md.
#[test]
fn damage_is_an_error_in_time_though_its_sender_pauses() {
    let late = failing_for("after it was due", &[32_318]);
    assert!(damage_is_in_time(Duration::ZERO), "it is late even with no pause");
    let is_in_time = damage_is_in_time(Duration::from_secs(5));
    assert!(is_in_time && late.is_empty(), "the pause put off the error: {is_in_time}, {late:?}");
}

/// Passes on the reason for which a seed fails.
fn replay(seed: u64) {
    if let Err(failure) = faults::run(seed, false) {
        panic!("{}", failure.reason);
    }
}

/// A known issue: see journal/closing-cases-and-seeds.md. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "after it was due")]
fn an_error_is_in_time_though_a_second_link_stops_during_the_detour() {
    replay(5_000_731_046_757);
}

#[test]
fn an_error_is_in_time_though_a_node_pauses_behind_a_link_that_drops_large_packets() {
    replay(5_500_734_028_179);
}

#[test]
fn a_vote_is_in_time_through_a_series_of_partitions() {
    replay(9_500_731_046_199);
}

/// The oracle once misjudged this seed, whose frames have since changed. See journal/bugs/oracle-misses-a-late-relay.md.
#[test]
fn an_error_is_in_time_though_a_relay_comes_and_goes() {
    all_pass(5_500_930_068_489, 1);
}

/// See journal/bugs/oracle-counts-an-unmade-revocation.md.
#[test]
fn no_error_is_due_for_a_revocation_whose_rank_is_killed_inside_the_call() {
    all_pass(5_500_720_002_371, 1);
}

/// See journal/bugs/detour-behind-a-pause.md.
#[test]
fn data_takes_a_detour_in_time_though_its_sender_pauses() {
    assert!(detour_is_in_time(Duration::ZERO), "it is late even with no pause");
    assert!(detour_is_in_time(Duration::from_secs(7)), "the pause put off the detour");
}

/// Node 0 pauses just after rank 0 has sent on a link that has stopped. Jitter in earlier connects has made that link look full.
fn detour_is_in_time(pause: Duration) -> bool {
    let (second, has_arrived) = (Duration::from_secs(1), Cell::new(false));
    let struck_at = 40 * second;
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let send =
            async |to| caller.finish(caller.send(world, to, 0, vec![1; 3000], SendMode::Standard)).await;
        if caller.me() < 4 {
            for to in 5..8 {
                send(to).await.unwrap();
            }
        }
        caller.compute(struck_at - caller.now()).await;
        match caller.me() {
            0 => drop(send(4).await),
            4 => has_arrived.set(caller.finish(caller.receive(world, Some(0), Some(0), 3000)).await.is_ok()),
            _ => {}
        }
        caller.compute(100 * second).await;
    };
    let hardware = Hardware { jitter: Duration::from_millis(5), ..Hardware::default() };
    let mut simulation =
        Simulation::new(&Setup { hardware, ..Setup::new(&Layout::block(&[4, 4, 1]), 0) }, program);
    while simulation.step(struck_at - second) {}
    simulation.open_black_hole(0, 1);
    while simulation.step(struck_at + second / 100) {}
    for (paused, time) in [(true, pause), (false, 10 * second)] {
        (0..4).for_each(|process| simulation.set_paused(process, paused));
        while simulation.step(struck_at + time) {}
    }
    has_arrived.get()
}

/// Both faults strike rank 0 while its part of a barrier is on the wire.
fn damage_is_in_time(pause: Duration) -> bool {
    let (second, hop, has_failed) = (Duration::from_secs(1), Duration::from_millis(10), Cell::new(false));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.compute(second - caller.now()).await;
        caller.finish(caller.collective(world, Call::BARRIER, &[])).await.ok();
        if caller.me() == 1 {
            has_failed.set(caller.finish(caller.collective(world, Call::BARRIER, &[])).await.is_err());
        }
        caller.compute(100 * second).await;
    };
    let hardware = Hardware { latency: hop, ..Hardware::default() };
    let mut simulation =
        Simulation::new(&Setup { hardware, ..Setup::new(&Layout::block(&[1, 1]), 0) }, program);
    let struck_at = second + hop / 2;
    while simulation.step(struck_at) {}
    simulation.damage(0, Damage::EveryFrame);
    for (paused, time) in [(true, pause), (false, 10 * second)] {
        simulation.set_paused(0, paused);
        while simulation.step(struck_at + time) {}
    }
    has_failed.get()
}

#[test]
fn every_promise_holds_for_exchanges_floods_and_crowds_of_groups() {
    all_pass(faults::FIRST_WITH_EXCHANGES, 300);
}

#[test]
fn every_promise_holds_on_over_a_hundred_nodes() {
    all_pass(faults::FIRST_WITH_MANY_NODES, 12);
}

/// See journal/membership.md.
#[test]
fn seeds_that_only_a_million_found() {
    let seeds = [
        230_709,
        307_766,
        6_040_096,
        faults::FIRST_WITH_EVERY_CALL + 154_499,
        faults::FIRST_WITH_EVERY_CALL + 249_910,
    ];
    seeds.into_par_iter().for_each(|seed| all_pass(seed, 1));
}

/// See journal/bugs/unwelcomed-spares.md.
#[test]
fn the_seed_that_hung_in_finalizing() {
    all_pass(faults::FIRST_WITH_EVERY_CALL + 5_024_481, 1);
}

/// See journal/bugs/answer-went-to-one-asker.md.
#[test]
fn the_seed_whose_first_asker_was_cut_off() {
    all_pass(faults::FIRST_WITH_EVERY_CALL + 910_086_579, 1);
}

/// See journal/bugs/finalize-beside-an-idle-spare.md.
#[test]
fn the_seed_that_finalized_late_beside_an_idle_spare() {
    all_pass(faults::FIRST_WITH_EVERY_CALL + 910_087_304, 1);
}

/// See journal/bugs/revoked-by-a-deaf-node.md.
#[test]
fn the_seeds_in_which_a_deaf_node_revoked() {
    all_pass(faults::FIRST_WITH_EVERY_CALL + 910_064_160, 1);
    all_pass(faults::FIRST_WITH_EVERY_CALL + 910_091_733, 1);
    all_pass(faults::FIRST_WITH_EXCHANGES + 910_022_644, 1);
}

/// See journal/bugs/wildcard-before-its-message.md.
#[test]
fn the_seeds_in_which_a_link_broke_before_a_wildcard_needed_it() {
    all_pass(faults::FIRST_WITH_EXCHANGES + 910_037_302, 1);
    all_pass(faults::FIRST_WITH_EXCHANGES + 910_098_524, 1);
}

#[test]
fn and_one_in_which_it_heard_of_the_link_late() {
    all_pass(faults::FIRST_WITH_EXCHANGES + 880_010_179, 1);
}

/// See journal/simulated-weather.md.
#[test]
fn seeds_with_many_nodes_that_once_broke_the_budget() {
    [1001, 1286, 1660, 1993]
        .into_par_iter()
        .for_each(|seed| all_pass(faults::FIRST_WITH_MANY_NODES + seed, 1));
}

/// See journal/bugs/news-took-six-hops.md.
#[test]
#[ignore = "large"]
fn a_stall_among_407_nodes_keeps_within_the_budget() {
    all_pass(faults::FIRST_WITH_MANY_NODES + 7_100_035, 1);
}

#[test]
#[ignore = "large"]
fn so_does_one_among_203() {
    all_pass(faults::FIRST_WITH_MANY_NODES + 7_400_028, 1);
}

#[test]
#[ignore = "large"]
fn and_one_among_397() {
    all_pass(3_000_880_000_004, 1);
}

/// See journal/bugs/quick-votes.md.
#[test]
fn an_agree_ends_though_a_rank_pauses_at_its_last_frame() {
    all_pass(5_500_610_113_761, 1);
    all_pass(5_500_810_020_761, 1);
}

#[test]
fn a_rank_that_wakes_does_not_decide_an_agree_again() {
    for seed in [5_500_610_259_886, 1_810_046_006, 1_000_810_084_446, 5_000_810_018_756] {
        all_pass(seed, 1);
    }
}

#[test]
fn a_pause_does_not_put_off_the_error_for_a_node_that_loses_large_packets() {
    all_pass(5_500_610_122_565, 1);
}

#[test]
fn an_error_is_in_time_with_three_bad_links_among_four_nodes() {
    all_pass(5_500_730_083_984, 1);
}

#[test]
fn overlapping_votes_under_faults_end_in_no_mismatch() {
    all_pass(4_000_860_007_054, 1);
}

#[test]
fn a_node_with_one_good_link_or_back_late_from_a_short_outage_is_kept() {
    for seed in [5_500_610_077_168, 5_500_610_279_070, 9_000_610_113_390, 9_000_730_048_391] {
        all_pass(seed, 1);
    }
}

#[test]
fn a_withdrawal_may_give_one_rack_a_majority_and_a_killed_node_spreads_no_revocation() {
    for seed in [9_000_610_227_791, 9_000_820_079_490, 1_000_730_040_253] {
        all_pass(seed, 1);
    }
}

/// By their own clocks, the others enter just after the waiting rank has left.
#[test]
fn finalizing_may_wait_for_the_last_rank() {
    for seed in [5_000_610_217_258, 1_000_730_031_831, 1_810_070_105] {
        all_pass(seed, 1);
    }
}

/// A known issue: see journal/simulated-channels.md. Once it is mended, expect no panic.
#[test]
#[ignore = "large"]
#[should_panic(expected = "an error has no cause")]
fn a_slow_node_is_not_left_out_while_many_ranks_connect_to_it() {
    all_pass(faults::FIRST_WITH_WEATHER + 2050, 1);
}

/// Three outages follow each other, and the second is just too short to fail a call by itself.
#[test]
fn a_vote_ends_in_time_after_outages() {
    all_pass(9_000_910_045_490, 1);
}

fn all_pass(first: u64, seeds: u64) {
    let seeds = (first..first + seeds).into_par_iter();
    let failures: Vec<_> = seeds.filter_map(|seed| faults::run(seed, false).err()).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Ranks 0 to 3 go on and end behind a cut. Of the others, rank 4's partner is rank 5, so it sees no lapse for itself.
#[test]
fn ranks_that_compute_all_through_a_partition_do_not_go_on_after_the_job() {
    let (layout, second) = (Layout::block(&[4, 1, 1]), Duration::from_secs(1));
    for seed in 0..100 {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.compute(second * [1, 1, 1, 1, 30, 12][caller.me()]).await;
            // The one witness dies too.
            if caller.me() != 5 {
                let outcome = caller.run(|engine| engine.shrink(world)).await;
                assert_eq!(outcome.is_ok(), caller.me() < 4, "seed {seed}: {outcome:?}");
                drop(caller.run(Engine::finalize).await);
            }
        };
        let hardware = Hardware::random(&mut Rng::with_seed(seed));
        let mut simulation = Simulation::new(&Setup { hardware, ..Setup::new(&layout, seed) }, program);
        for (is_cut, time) in [(true, second / 2), (false, 11 * second)] {
            while simulation.step(time) {}
            (1..3).for_each(|node| simulation.set_cut(0, node, is_cut));
        }
        simulation.run(60 * second);
    }
}

#[test]
fn only_a_job_on_several_nodes_sends_control_packets_and_no_more_for_its_ranks_or_steps() {
    let packets_per_second = |sizes: &[usize], steps: u32| {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            let barrier = Call::BARRIER;
            // A group that is never used must not add to them.
            caller.run(|engine| engine.duplicate(world)).await.unwrap();
            for _ in 0..steps {
                caller.compute(Duration::from_secs(10) / steps).await;
                caller.finish(caller.collective(world, barrier.clone(), &[])).await.unwrap();
            }
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(sizes), 0), program);
        while simulation.step(Duration::from_millis(9500)) {}
        simulation.peak_control_rate()
    };
    assert_eq!((packets_per_second(&[4], 100), packets_per_second(&[4], 1)), (0, 0));
    // Ten pings a second to the one neighbour, and the answers to its ten.
    for (locals, steps) in [(2, 1), (2, 100), (64, 1), (64, 100)] {
        let rate = packets_per_second(&[locals; 2], steps);
        assert!((20..=22).contains(&rate), "{rate} a second with {locals} ranks a node and {steps} steps");
    }
}

#[test]
fn a_rank_that_computes_while_all_others_die_goes_on_alone() {
    let second = Duration::from_secs(1);
    for (sizes, seed) in
        [&[2][..], &[1, 1], &[2, 3, 1]].into_iter().flat_map(|sizes| (0..50).map(move |seed| (sizes, seed)))
    {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() > 0 {
                return caller.compute(second / 3 * caller.me() as u32).await;
            }
            caller.compute(20 * second).await;
            let Ok(Outcome::Created(rest)) = caller.run(|engine| engine.shrink(world)).await else {
                panic!("no recovery on {sizes:?} with seed {seed}");
            };
            assert_eq!(caller.place_in(rest), (0, 1));
        };
        let hardware = Hardware::random(&mut Rng::with_seed(seed));
        let setup = Setup { hardware, ..Setup::new(&Layout::block(sizes), seed) };
        Simulation::new(&setup, program).run(30 * second);
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(faults::run(seed, false).ok(), faults::run(seed, false).ok());
    }
}

#[test]
fn waking_from_a_suspension_of_the_whole_job_blames_nobody() {
    let (layout, second) = (Layout::block(&[2, 3, 1]), Duration::from_secs(1));
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        // Rank 0 keeps the others waiting, so that stall queries and checks are on their way when everything stops.
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.compute(if caller.me() == 0 { 40 * second } else { Duration::ZERO }).await;
            caller.run(|engine| engine.duplicate(world)).await.unwrap();
            caller.run(Engine::finalize).await.unwrap();
        };
        let setup = Setup { hardware: Hardware::random(rng), ..Setup::new(&layout, seed) };
        let (mut simulation, mut time) = (Simulation::new(&setup, program), Duration::ZERO);
        for (paused, delay) in [(true, second), (false, 30 * second)] {
            time += delay;
            for process in 0..layout.size() {
                time += Duration::from_millis(rng.u64(..200));
                while simulation.step(time) {}
                simulation.set_paused(process, paused);
            }
        }
        simulation.run(100 * second);
    }
}

/// Rank 0's node stops long before the notice of its first error can have been answered.
#[test]
fn a_revocation_that_follows_another_notice_leaves_its_node_at_once() {
    let (second, moment) = (Duration::from_secs(1), Duration::from_millis(1));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.compute(second).await;
        if caller.me() == 0 {
            caller.with(|engine| engine.reject(world));
            caller.compute(moment).await;
            caller.with(|engine| engine.revoke(world));
        } else if caller.me() == 1 {
            caller.finish(caller.receive(world, Some(2), None, 0)).await.unwrap_err();
            assert!(caller.now() < 2 * second);
        }
        caller.compute(20 * second).await;
    };
    let hardware = Hardware { latency: 5 * moment, ..Hardware::default() };
    let mut simulation =
        Simulation::new(&Setup { hardware, ..Setup::new(&Layout::block(&[1, 2]), 0) }, program);
    for (paused, time) in [(true, second + 2 * moment), (false, 15 * second)] {
        while simulation.step(time) {}
        simulation.set_paused(0, paused);
    }
    simulation.run(60 * second);
}

/// The seeds' oracle excuses a node whose processes are all killed within 200 us of a revocation. These are the bounds of that.
#[test]
fn a_revocation_outlives_its_rank_given_an_instant_or_a_survivor_on_its_node() {
    let second = Duration::from_secs(1);
    for (sizes, revoker, delay_us) in [([2, 1], 2, 200), ([2, 2], 2, 0), ([2, 2], 3, 0)] {
        let (revoked_at, has_heard) = (Cell::new(None), Cell::new(false));
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.compute(second).await;
            if caller.me() == revoker {
                caller.with(|engine| engine.revoke(world));
                revoked_at.set(Some(caller.now()));
            } else if caller.me() == 0 {
                caller.finish(caller.receive(world, Some(1), None, 0)).await.unwrap_err();
                has_heard.set(true);
            }
            caller.compute(20 * second).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&sizes), 0), program);
        while revoked_at.get().is_none() && simulation.step(2 * second) {}
        while simulation.step(revoked_at.get().unwrap() + Duration::from_micros(delay_us)) {}
        simulation.kill(revoker);
        while simulation.step(11 * second) {}
        assert!(has_heard.get(), "rank {revoker} of {sizes:?} was killed after {delay_us} us");
    }
}

/// Rank 0 revokes while its node hears nothing, from 1 s on. Rank 1 waits for rank 2, which only computes.
/// The other nodes, if any, hear both. `is_link_cut` breaks the way from rank 0's node to rank 1's too.
fn a_deaf_node_revokes(sizes: &[usize], revoked_s: u32, is_link_cut: bool) {
    let (second, has_heard) = (Duration::from_secs(1), Cell::new(false));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 0 {
            caller.compute(revoked_s * second).await;
            caller.with(|engine| engine.revoke(world));
        } else if caller.me() == 1 {
            caller.finish(caller.receive(world, Some(2), None, 0)).await.unwrap_err();
            has_heard.set(true);
        }
        caller.compute(100 * second).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(sizes), 0), program);
    while simulation.step(second) {}
    (1..sizes.len()).for_each(|node| simulation.cut(node, 0));
    if is_link_cut {
        simulation.cut(0, 1);
    }
    while simulation.step((revoked_s + 3) * second) {}
    assert!(has_heard.get(), "a revocation at {revoked_s} s is late among {sizes:?}");
}

#[test]
fn a_revocation_crosses_a_cut_that_goes_one_way_however_old_it_is() {
    for revoked_s in [2, 5, 7, 12, 50] {
        a_deaf_node_revokes(&[1, 2], revoked_s, false);
        a_deaf_node_revokes(&[1, 2, 1, 1, 1, 1, 1], revoked_s, false);
        a_deaf_node_revokes(&[1, 2, 1, 1], revoked_s, true);
    }
}

/// The last node can send nothing. The others revoke and at once leave it out, while its two ranks wait for each other.
#[test]
fn a_majority_s_revocation_reaches_a_mute_node() {
    let (second, heard) = (Duration::from_secs(1), Cell::new(0));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() < 4 {
            caller.compute(12 * second).await;
            caller.with(|engine| engine.revoke(world));
            caller.run(|engine| engine.shrink(world)).await.unwrap();
        } else {
            caller.finish(caller.receive(world, Some(caller.me() ^ 1), None, 0)).await.unwrap_err();
            heard.set(heard.get() + 1);
        }
        caller.compute(100 * second).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[2; 3]), 0), program);
    while simulation.step(second) {}
    (0..2).for_each(|node| simulation.cut(2, node));
    while simulation.step(15 * second) {}
    assert_eq!(heard.get(), 2);
}

/// Rank 0 finds rank 1 silent, and revokes. Only its own node is at fault.
#[test]
fn a_deaf_node_s_revocation_blames_no_healthy_rank() {
    let (second, culprit) = (Duration::from_secs(1), Cell::new(None));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() < 2 {
            let error =
                caller.finish(caller.receive(world, Some(caller.me() + 1), None, 0)).await.unwrap_err();
            caller.with(|engine| engine.revoke(world));
            culprit.set(error.culprit().filter(|_| caller.me() == 1));
        }
        caller.compute(100 * second).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1, 2]), 0), program);
    while simulation.step(second) {}
    simulation.cut(1, 0);
    while simulation.step(11 * second) {}
    assert_eq!(culprit.get(), Some(0));
}
