//! The channels keep their contract in the simulated world, and so does the lease. No engine takes part.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;

use shoal_plan::Lane;
use shoal_transport::channel::limits::{LONGEST_STANDBY_DELAY, LONGEST_TICK, TICK};
use shoal_wire::limits::{HEARTBEAT_PERIOD, LEASE, LINK_TIMEOUT};
use shoal_wire::{At, CommId, Event, Header, Sources, Transport};

use super::agents::Holder;
use super::{Damage, Hardware, Port, Weather, World};

const SECOND: Duration = Duration::from_secs(1);
const MOMENT: Duration = Duration::from_millis(10);
static PAYLOAD: [u8; 20_000] = [7; _];

/// Two nodes of one process. The first sends to the second.
struct Pair {
    world: Rc<RefCell<World>>,
    ports: [Port; 2],
    /// The communicator of each frame.
    arrived: Vec<u64>,
    complaints: Vec<(Vec<CommId>, bool)>,
}

/// One without weather, and one with it.
fn pairs(loss: f64, seed: u64) -> [Pair; 2] {
    let weather = Weather { packets_per_second: 1500.0, queue: 10 * MOMENT, loss };
    [None, Some(weather)].map(|weather| {
        let world = Rc::new(RefCell::new(World::new(
            &[0, 1],
            0,
            Default::default(),
            Hardware { weather, ..Hardware::default() },
            seed,
        )));
        let ports = [0, 1].map(|me| Port::new(me, world.clone()));
        world.borrow_mut().hosts.iter_mut().for_each(|host| host.reaction = Some(Duration::ZERO));
        Pair { world, ports, arrived: Vec::new(), complaints: Vec::new() }
    })
}

impl Pair {
    fn world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
    }

    fn send(&mut self, comm: u64) {
        let header = Header::bare_for(&PAYLOAD, comm, 0);
        self.ports[0].send(1, Lane::Bulk, &header, At(&PAYLOAD.to_vec().into(), 0));
        self.world().wake(0, Duration::ZERO);
    }

    fn run_for(&mut self, time: Duration) {
        let end = self.world().agenda.now() + time;
        loop {
            let Some(process) = self.world().next_turn(end) else { break };
            self.take_turn(process);
        }
        self.world().hosts.iter_mut().for_each(|host| host.clock = host.clock.max(end));
    }

    fn take_turn(&mut self, process: usize) {
        let port = &mut self.ports[process];
        port.gather(Sources::All);
        while let Some(event) = port.next_event() {
            match event {
                Event::Frame { from: 0, header, payload: (memory, offset), .. } => {
                    assert!(memory.read(offset, header.length()) == PAYLOAD, "damage was delivered");
                    self.arrived.push(header.comm);
                }
                Event::Broken { peer: 1, comms, is_damaged } => self.complaints.push((comms, is_damaged)),
                Event::View(_) => {}
                _ => panic!("no other event is expected"),
            }
        }
        let pause = if port.has_work_due() { Duration::ZERO } else { SECOND };
        let now = self.world().hosts[process].clock;
        self.world().plan_poll(process, now + pause);
    }

    fn complaints(&mut self) -> Vec<(Vec<CommId>, bool)> {
        std::mem::take(&mut self.complaints)
    }
}

#[test]
fn resets_losses_and_a_damaged_frame_only_cost_time() {
    for (seed, mut pair) in (0..100).flat_map(|seed| pairs(0.1, seed).map(|pair| (seed, pair))) {
        for comm in 0..20 {
            pair.send(comm);
            pair.run_for(Duration::from_micros(30) * 2u32.pow(comm as u32 % 10));
            match comm % 3 {
                0 => pair.world().reset(0, 1),
                1 => pair.world().set_damage(0, Some(Damage::OneFrame)),
                _ => {}
            }
        }
        pair.run_for(60 * SECOND);
        assert_eq!((pair.complaints(), pair.arrived), (Vec::new(), (0..20).collect()), "seed {seed}");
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
        for mut pair in pairs(0.0, 1) {
            pair.send(0);
            // Long enough for the channel's acknowledgement.
            pair.run_for(2 * SECOND);
            inflict(&mut pair.world());
            for (comm, time) in [(1, 2 * SECOND), (2, LINK_TIMEOUT - 2 * SECOND - MOMENT)] {
                pair.send(comm);
                pair.run_for(time);
            }
            assert_eq!(pair.complaints(), []);
            pair.run_for(SECOND);
            assert_eq!(pair.complaints(), vec![(vec![CommId::from_bits(1)], is_damaged); 2]);
            lift(&mut pair.world());
            // A channel that has been reported tries again only this often, and up to half as long again.
            pair.run_for(LONGEST_STANDBY_DELAY * 3 / 2 + MOMENT);
            assert_eq!(pair.arrived, [0, 1, 2]);
            pair.complaints();
            pair.run_for(2 * LINK_TIMEOUT);
            assert_eq!(pair.complaints(), []);
        }
    }
}

#[test]
fn a_paused_receiver_is_no_broken_link_but_a_dead_one_is_until_it_is_forgotten() {
    for mut pair in pairs(0.0, 1) {
        pair.world().set_paused(1, true);
        (0..300).for_each(|comm| pair.send(comm));
        pair.run_for(60 * SECOND);
        assert_eq!(pair.complaints(), []);
        pair.world().end(1, 60 * SECOND);
        pair.run_for(LINK_TIMEOUT + TICK);
        assert_eq!(pair.complaints().len(), 1);
        pair.ports[0].forget(1);
        pair.run_for(2 * LINK_TIMEOUT);
        assert_eq!(pair.complaints(), []);
    }
}

#[test]
fn a_senders_own_pause_counts_against_a_link_as_one_long_tick() {
    for mut pair in pairs(0.0, 1) {
        pair.world().cut(0, 1);
        pair.send(1);
        for (is_paused, time) in
            [(false, SECOND), (true, 60 * SECOND), (false, LINK_TIMEOUT - SECOND - LONGEST_TICK - MOMENT)]
        {
            pair.world().set_paused(0, is_paused);
            pair.run_for(time);
        }
        assert_eq!(pair.complaints(), []);
        pair.run_for(SECOND);
        assert!(!pair.complaints().is_empty());
    }
}

#[test]
fn the_lease_passes_after_a_pause_and_after_a_death() {
    let mut world = World::new(&[0, 0, 1], 0, Default::default(), Hardware::default(), 1);
    let holder_after = |world: &mut World, time| {
        let end = world.agenda.now() + time;
        while world.next_turn(end).is_some() {}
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
