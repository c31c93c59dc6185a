//! Channels in a seeded world. `SHOAL_CHANNEL_SEEDS` multiplies the number of seeds.

mod alarms;
mod batches;
mod budget;
mod crowded_cores;
mod detours;
mod forwarding;
mod full_links;
mod in_place;
mod link_tests;
mod merging;
mod reach;
mod repairs;
mod second_looks;
mod shortages;
mod ticks;
mod world;

use std::cell::{RefCell, RefMut};
use std::net::Ipv4Addr;
use std::rc::Rc;

use shoal_wire::At;

use self::world::{Access, Weather, World};
use super::*;
use crate::directory::{Listing, Node, Vacancies};

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

const MINUTE: Duration = ms(60_000);

fn seeds(count: u64) -> std::ops::Range<u64> {
    0..count * std::env::var("SHOAL_CHANNEL_SEEDS").map_or(1, |times| times.parse().expect("a number"))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// In a call, and so polling.
    Waiting,
    /// Only the service thread runs.
    Computing,
    Stopped,
}

#[derive(Debug)]
struct Report {
    time: Duration,
    by: Process,
    peer: Process,
    comms: usize,
    is_damaged: bool,
}

struct Member {
    channels: Channels<Access, Access>,
    mode: Mode,
    sent: FxHashMap<Route, u64>,
    received: FxHashMap<Route, u64>,
    /// The sources of its sends in place that have not completed.
    held: Vec<(Transfer, Region)>,
    posted: FxHashMap<Route, (Transfer, Region)>,
    /// The buffers of receives that have completed or been cancelled, filled with [`POISON`].
    returned: Vec<Region>,
}

const POISON: u8 = 0xa5;

fn poison(region: Region) -> Region {
    region.write(0, &vec![POISON; region.len()]);
    region
}

impl Member {
    fn check_frame(&mut self, route: Route, payload: &[u8], seed: u64) {
        let number = self.received.entry(route).or_default();
        assert!(
            payload == pattern(*number, payload.len()),
            "seed {seed}: frame {number} of {route:?} is wrong"
        );
        *number += 1;
    }
}

/// Members that number the frames of each channel, and check the numbers and payloads of those that come.
struct Job {
    world: Rc<RefCell<World>>,
    members: Vec<Member>,
    reports: Vec<Report>,
    in_flight: usize,
    seed: u64,
}

fn pattern(number: u64, bytes: usize) -> Vec<u8> {
    (0..bytes).map(|at| at as u8 ^ (at >> 8) as u8 ^ number as u8).collect()
}

impl Job {
    fn new(size: usize, weather: Weather, seed: u64) -> Self {
        Self::on_nodes(&(0..size as u16).collect::<Vec<_>>(), weather, seed)
    }

    /// The directory lists 512 nodes, so connect limits are as narrow as in the largest jobs.
    fn on_nodes(places: &[u16], weather: Weather, seed: u64) -> Self {
        let nodes = vec![Node::new(String::new(), Ipv4Addr::LOCALHOST.into(), 0); 512];
        Self::listed(places, |listings| Directory::new(nodes.clone(), listings), weather, seed)
    }

    /// One member on each of three hosts, and then one that was respawned on each of `hosts`.
    fn with_respawns(hosts: &[usize], seed: u64) -> Self {
        let node = |name: String| Node::new(name, Ipv4Addr::LOCALHOST.into(), 0);
        let directory = |listings: Vec<_>| {
            let nodes = (0..listings.len()).map(|it| node(format!("n{it}"))).collect();
            let directory =
                Directory::new(nodes, listings).with_vacancies(Vacancies { nodes: hosts.len(), room: 1 });
            for (index, host) in hosts.iter().enumerate() {
                let arrival = crate::directory::Arrival { node: node(format!("n{host}")), ports: vec![0] };
                directory.introduce(3 + index, &arrival.encode());
            }
            directory
        };
        Self::listed(&(0..3 + hosts.len() as u16).collect::<Vec<_>>(), directory, Weather::FINE, seed)
    }

    fn listed(
        places: &[u16],
        directory: impl Fn(Vec<Listing>) -> Directory,
        weather: Weather,
        seed: u64,
    ) -> Self {
        let world = Rc::new(RefCell::new(World::new(places.len(), weather, seed)));
        let listings: Vec<_> = places.iter().map(|&node| Listing { pid: 0, node, port: 0 }).collect();
        let mut directories = FxHashMap::default();
        let member = |(me, node)| {
            let new_directory = || Arc::new(directory(listings.clone()));
            let directory = directories.entry(node).or_insert_with(new_directory).clone();
            let (access, secret) = (Access(world.clone(), me), Secret::from_bytes([1; 32]));
            let caps = Caps::within(None, 2, 2);
            let channels = Channels::new(access.clone(), access, me, directory, secret, caps).unwrap();
            Member {
                channels,
                mode: Mode::Waiting,
                sent: FxHashMap::default(),
                received: FxHashMap::default(),
                held: Vec::new(),
                posted: FxHashMap::default(),
                returned: Vec::new(),
            }
        };
        let members = places.iter().enumerate().map(member).collect();
        Self { world, members, reports: Vec::new(), in_flight: 0, seed }
    }

    /// Two members, with an idle connection on the small lane.
    fn connected_pair(seed: u64) -> Self {
        let mut job = Self::new(2, Weather::FINE, seed);
        job.send(0, 1, 8);
        job.deliver_within(ms(10));
        job.run_for(ms(3000 + seed * 53 % 600));
        job
    }

    fn world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
    }

    fn now(&self) -> Duration {
        self.world().now
    }

    fn send(&mut self, from: Process, to: Process, bytes: usize) {
        self.send_in(0, from, Route { peer: to, lane: Lane::Small }, bytes);
    }

    fn send_in(&mut self, comm: u64, from: Process, route: Route, bytes: usize) {
        self.send_for(false, comm, from, route, bytes);
    }

    /// Sends a copy, which does not last, of the memory that it returns. The channel may rely on that if it `is_steady`.
    fn send_for(&mut self, is_steady: bool, comm: u64, from: Process, route: Route, bytes: usize) -> Region {
        let member = &mut self.members[from];
        let number = member.sent.entry(route).or_default();
        let payload = pattern(*number, bytes);
        let region = &Region::zeroed(bytes);
        region.write(0, &payload);
        let (header, copy) = (Header::bare_for(&payload, comm, 0), &Region::zeroed(bytes));
        copy.write(0, &payload);
        let transfer = Transfer { peer: route.peer, lane: route.lane, id: [0, *number] };
        let source = is_steady.then_some((transfer, At(region, 0)));
        if member.channels.send_from(route, &header, Span { region: copy, offset: 0, bytes }, source) {
            member.held.push((transfer, region.clone()));
        }
        copy.write(0, &vec![0xee; bytes]);
        *number += 1;
        self.in_flight += 1;
        region.clone()
    }

    /// Lets a member work until it would sleep.
    fn step(&mut self, me: Process) {
        let member = &mut self.members[me];
        for pass in 0.. {
            assert!(pass < 10_000, "seed {}: {me} spins", self.seed);
            let mut ready = Vec::new();
            let is_service = member.mode == Mode::Computing && !member.channels.has_backlog();
            self.world.borrow().poll(me, is_service, &mut ready);
            if member.mode == Mode::Stopped || ready.is_empty() && member.channels.next_due().is_none() {
                break;
            }
            member.channels.gather();
            while let Some(arrival) = member.channels.next_arrival() {
                match arrival {
                    Arrival::Frame(route, Record { prefix, buffer, offset }) => {
                        let (posted, bytes) = (member.posted.get(&route), prefix.header.length());
                        assert!(
                            posted.is_none_or(|(_, buffer)| buffer.len() != bytes),
                            "it has missed its receive"
                        );
                        member.check_frame(route, &buffer.to_vec(offset, bytes), self.seed);
                        self.in_flight -= 1;
                    }
                    Arrival::Received(transfer, header) => {
                        let (posted, buffer) = member.posted.remove(&transfer.into()).unwrap();
                        assert_eq!(transfer, posted);
                        member.check_frame(transfer.into(), &buffer.to_vec(0, header.length()), self.seed);
                        member.returned.push(poison(buffer));
                        self.in_flight -= 1;
                    }
                    Arrival::Sent(transfer) => {
                        let index = member
                            .held
                            .iter()
                            .position(|(it, _)| *it == transfer)
                            .expect("it completes once");
                        poison(member.held.remove(index).1);
                    }
                    Arrival::Broken { peer, comms, is_damaged } => {
                        let time = self.world.borrow().now;
                        self.reports.push(Report { time, by: me, peer, comms: comms.len(), is_damaged });
                    }
                }
            }
            let Caps { connections, pending_accepts, standbys } = member.channels.caps;
            let streams = self.world.borrow().hosts[me].streams.len();
            assert!(
                streams <= connections + pending_accepts + standbys,
                "seed {}: {streams} streams",
                self.seed
            );
        }
    }

    /// Returns whether it was done in time.
    fn run_until(&mut self, longest: Duration, mut is_done: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.now() + longest;
        loop {
            (0..self.members.len()).for_each(|me| self.step(me));
            if is_done(self) || self.now() >= end {
                return is_done(self);
            }
            let world = &mut *self.world();
            let running = world.hosts.iter().zip(&self.members).filter(|(_, it)| it.mode != Mode::Stopped);
            let next =
                running.filter_map(|(host, _)| host.alarm).chain(world.next_time()).fold(end, Ord::min);
            world.advance_to(next);
        }
    }

    fn run_for(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    /// Runs until every frame has arrived, and checks that no link has been called broken.
    #[track_caller]
    fn deliver_within(&mut self, longest: Duration) {
        let is_done = self.run_until(longest, |job| job.in_flight == 0);
        assert!(self.reports.is_empty(), "seed {}: {:?}", self.seed, self.reports[0]);
        assert!(is_done, "seed {}: {} frames are missing", self.seed, self.in_flight);
    }

    /// Checks that everything is acknowledged in the end, and that nothing is sent from then on.
    #[track_caller]
    fn assert_comes_to_rest(&mut self) {
        self.run_for(MINUTE);
        let packets = self.world().packets;
        self.run_for(MINUTE);
        assert_eq!(self.world().packets, packets, "seed {}", self.seed);
        for Member { channels, .. } in &self.members {
            assert_eq!(
                (channels.cx.store.kept_bytes, channels.has_backlog()),
                (0, false),
                "seed {}",
                self.seed
            );
        }
    }
}
