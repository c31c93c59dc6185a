//! The simulated world keeps the contract of channels and of the lease. No engine takes part.

use std::time::Duration;

use shoal_engine::limits::{HEARTBEAT_PERIOD, LEASE, LINK_TIMEOUT};
use shoal_engine::wire::Header;
use shoal_engine::{CommId, Event};
use shoal_plan::Lane;

use super::agents::Holder;
use super::network::Route;
use super::{Damage, Hardware, Weather, World};

const ROUTE: Route = Route { from: 0, to: 1, lane: Lane::Bulk };
const SECOND: Duration = Duration::from_secs(1);
const MOMENT: Duration = Duration::from_millis(10);

/// Two nodes of one process, without weather and with it.
fn worlds(loss: f64, seed: u64) -> [World; 2] {
    let weather = Weather { packets_per_second: 1500.0, queue: 10 * MOMENT, loss };
    [None, Some(weather)]
        .map(|weather| World::new(&[0, 1], 0, Hardware { weather, ..Hardware::default() }, seed))
}

fn run_for(world: &mut World, time: Duration) {
    let end = world.agenda.now() + time;
    while world.next_turn(end).is_some() {}
    world.hosts.iter_mut().for_each(|host| host.clock = end);
}

fn send(world: &mut World, comm: u64) {
    let mut header = Header::default();
    header.comm = comm;
    world.send(ROUTE, header, vec![0; 20_000]);
}

fn arrived(world: &World) -> Vec<u64> {
    world.hosts[1].inboxes[1].iter().map(|(_, frame)| frame.header.comm).collect()
}

fn complaints(world: &mut World) -> Vec<(Vec<CommId>, bool)> {
    let complaint = |event| match event {
        Event::Broken { peer: 1, comms, is_damaged } => (comms, is_damaged),
        _ => panic!("only a broken link to process 1 can be news"),
    };
    world.hosts[0].news.drain(..).map(complaint).collect()
}

#[test]
fn resets_losses_and_a_damaged_frame_only_cost_time() {
    for mut world in (0..100).flat_map(|seed| worlds(0.1, seed)) {
        for comm in 0..20 {
            send(&mut world, comm);
            run_for(&mut world, Duration::from_micros(30) * 2u32.pow(comm as u32 % 10));
            match comm % 3 {
                0 => world.reset(0, 1),
                1 => world.set_damage(0, Some(Damage::OneFrame)),
                _ => {}
            }
        }
        run_for(&mut world, 60 * SECOND);
        assert_eq!((arrived(&world), complaints(&mut world)), ((0..20).collect(), Vec::new()));
    }
}

#[test]
fn a_broken_link_is_reported_while_it_lasts_and_loses_nothing() {
    type Change = fn(&mut World);
    let faults: [(Change, Change, bool); 4] = [
        (|world| world.cut(0, 1), |world| world.heal(0, 1), false),
        (|world| world.cut(1, 0), |world| world.heal(1, 0), false),
        (|world| world.open_black_hole(0, 1), |world| world.close_black_hole(0, 1), false),
        (|world| world.set_damage(0, Some(Damage::EveryFrame)), |world| world.set_damage(0, None), true),
    ];
    for (inflict, lift, is_damaged) in faults {
        for mut world in worlds(0.0, 1) {
            send(&mut world, 0);
            run_for(&mut world, SECOND);
            inflict(&mut world);
            for (comm, time) in [(1, 2 * SECOND), (2, LINK_TIMEOUT - 2 * SECOND - MOMENT)] {
                send(&mut world, comm);
                run_for(&mut world, time);
            }
            assert_eq!(complaints(&mut world), []);
            run_for(&mut world, SECOND);
            assert_eq!(complaints(&mut world), vec![(vec![CommId::from_bits(1)], is_damaged); 2]);
            lift(&mut world);
            run_for(&mut world, SECOND + MOMENT);
            assert_eq!(arrived(&world), [0, 1, 2]);
            complaints(&mut world);
            run_for(&mut world, 2 * LINK_TIMEOUT);
            assert_eq!(complaints(&mut world), []);
        }
    }
}

#[test]
fn a_paused_receiver_is_no_broken_link_but_a_dead_one_is_until_it_is_forgotten() {
    for mut world in worlds(0.0, 1) {
        world.set_paused(1, true);
        (0..300).for_each(|comm| send(&mut world, comm));
        run_for(&mut world, 60 * SECOND);
        assert_eq!(complaints(&mut world), []);
        world.end(1, world.agenda.now());
        run_for(&mut world, LINK_TIMEOUT + MOMENT);
        assert_eq!(complaints(&mut world).len(), 1);
        world.forget(0, 1);
        run_for(&mut world, 2 * LINK_TIMEOUT);
        assert_eq!(complaints(&mut world), []);
    }
}

#[test]
fn a_senders_own_pause_does_not_count_against_a_link() {
    for mut world in worlds(0.0, 1) {
        world.cut(0, 1);
        send(&mut world, 1);
        for (is_paused, time) in
            [(false, SECOND), (true, 60 * SECOND), (false, LINK_TIMEOUT - SECOND - MOMENT)]
        {
            world.set_paused(0, is_paused);
            run_for(&mut world, time);
        }
        assert_eq!(complaints(&mut world), []);
        run_for(&mut world, SECOND);
        assert!(!complaints(&mut world).is_empty());
    }
}

#[test]
fn the_lease_passes_after_a_pause_and_after_a_death() {
    let mut world = World::new(&[0, 0, 1], 0, Hardware::default(), 1);
    let holder_after = |world: &mut World, time| {
        run_for(world, time);
        world.agencies[0].holder
    };
    assert_eq!(holder_after(&mut world, SECOND), Holder::Process(0));
    world.set_paused(0, true);
    assert_eq!(holder_after(&mut world, LEASE - HEARTBEAT_PERIOD), Holder::Process(0));
    assert_eq!(holder_after(&mut world, 2 * HEARTBEAT_PERIOD), Holder::Process(1));
    world.set_paused(0, false);
    assert_eq!(holder_after(&mut world, SECOND), Holder::Process(1));
    world.end(1, world.agenda.now());
    assert_eq!(holder_after(&mut world, HEARTBEAT_PERIOD + MOMENT), Holder::Process(0));
    world.end(0, world.agenda.now());
    assert_ne!(holder_after(&mut world, MOMENT), Holder::Process(0));
}
