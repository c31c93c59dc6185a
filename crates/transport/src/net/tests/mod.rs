//! Several networks in one process, over loopback.

mod conformance;
mod emulated;
mod failures;
mod frames;
mod ports;
mod strangers;

use std::cell::RefCell;
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use shoal_os::descriptor::await_input;
use shoal_plan::Lane;
use shoal_wire::{At, Event, Header, Process, Sources};

use super::tcp::{ChannelNetwork, TcpNetwork};
use super::*;
use crate::channel::Route;
use crate::channel::limits::Caps;
use crate::directory::{Directory, Listing, Node, Secret};
use crate::emulation::{Conditions, EmulatedNetwork};
use crate::link::Link;
use crate::tcp::Tcp;

/// Far longer than anything should take.
const HANG: Duration = Duration::from_secs(60);

/// Long enough for what must not happen to have its chance.
const A_WHILE: Duration = Duration::from_millis(300);

thread_local! {
    /// What the networks that this thread drives have told the user.
    static WARNINGS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Seen {
    Broken(Process),
}

/// A network that numbers the frames of each route, and checks the numbers and payloads of those that come.
struct Member<L: Link = Tcp> {
    network: ChannelNetwork<L>,
    directory: Arc<Directory>,
    secret: Secret,
    sent: FxHashMap<Route, u64>,
    received: FxHashMap<Route, u64>,
    seen: Vec<Seen>,
}

fn pattern(number: u64, bytes: usize) -> Vec<u8> {
    (0..bytes).map(|at| (at % 251) as u8 ^ number as u8).collect()
}

/// A link that a real network can have.
trait RealLink: Link<Stream: Send> + Send + 'static {}
impl<L: Link<Stream: Send> + Send + 'static> RealLink for L {}

impl<L: RealLink> Member<L> {
    fn send(&mut self, to: Process, lane: Lane, bytes: usize) {
        let number = self.sent.entry(Route { peer: to, lane }).or_default();
        let payload = Region::zeroed(bytes + 3);
        let bytes = pattern(*number, bytes);
        payload.write(3, &bytes);
        self.network.send(to, lane, &Header::bare_for(&bytes, 0, *number), At(&payload, 3));
        *number += 1;
    }

    fn set_caps(&mut self, file_limit: u64) {
        *self.network.channels.parts().1 = Caps::within(Some(file_limit), 2, 2);
    }

    /// Those of its channels, whether connected or connecting.
    fn streams(&mut self) -> usize {
        self.network.channels.parts().2.len()
    }

    fn frames(&self) -> u64 {
        self.received.values().sum()
    }

    fn step(&mut self) {
        self.network.gather(Sources::All);
        while let Some(event) = self.network.next_event() {
            let seen = match event {
                Event::Frame { from, lane, header, payload: (memory, offset) } => {
                    let (number, bytes) =
                        (self.received.entry(Route { peer: from, lane }).or_default(), header.length());
                    let sent = pattern(*number, bytes);
                    assert_eq!(
                        header,
                        Header::bare_for(&sent, 0, *number),
                        "a frame from {from} is out of order"
                    );
                    assert!(memory.to_vec(offset, bytes) == sent, "a frame is damaged");
                    *number += 1;
                    None
                }
                Event::Broken { peer, .. } => Some(Seen::Broken(peer)),
                Event::View(_) | Event::Received(..) | Event::Sent(_) => {
                    panic!("nothing has asked for this event")
                }
            };
            self.seen.extend(seen);
        }
    }

    fn rings(&self) -> bool {
        await_input([self.network.control_work()], 1, Some(Duration::ZERO)) == [true]
    }
}

/// Members that each have a node to themselves.
fn job(size: usize) -> Vec<Member> {
    job_on(size, None, private_copy, |tcp| tcp)
}

fn emulated_job(size: usize, link: Conditions) -> (EmulatedNetwork, Vec<Member>) {
    let names: Vec<_> = (0..size).map(|node| node.to_string()).collect();
    let board = EmulatedNetwork::create(&names, link).unwrap();
    let members = job_on(size, Some(&board), private_copy, |tcp| tcp);
    (board, members)
}

/// A directory with the same listings, and none of the words that a node's processes share.
fn private_copy(directory: &Arc<Directory>) -> Arc<Directory> {
    let listing = |process| Listing { pid: 0, node: process as u16, port: directory.address(process).port() };
    Arc::new(Directory::new(directory.nodes().to_vec(), (0..directory.size()).map(listing).collect()))
}

fn job_on<L: Link>(
    size: usize,
    board: Option<&EmulatedNetwork>,
    hand_out: fn(&Arc<Directory>) -> Arc<Directory>,
    wrap: fn(Tcp) -> L,
) -> Vec<Member<L>> {
    // An address for each job, so that no other test can take the port of a member that has died.
    let [a, b, c, _] = getrandom::u32().unwrap().to_ne_bytes();
    let ip = Ipv4Addr::new(127, 1 + a % 254, b, c).into();
    let endpoints: Vec<_> = (0..size).map(|_| Endpoint::bind(ip).unwrap()).collect();
    let listing = |node: usize| Listing { pid: 0, node: node as u16, port: endpoints[node].address().port() };
    let nodes = (0..size).map(|node| Node::new(node.to_string(), ip, 0)).collect();
    let directory = Arc::new(Directory::new(nodes, (0..size).map(listing).collect()));
    let secret = Secret::random().unwrap();
    let member = |(me, endpoint)| {
        let board =
            board.map(|board| EmulatedNetwork::open(board.as_fd().try_clone_to_owned().unwrap()).unwrap());
        let setup = NetworkSetup {
            endpoint,
            me,
            directory: hand_out(&directory),
            secret: secret.clone(),
            emulated_network: board,
            warn: |text| WARNINGS.with_borrow_mut(|all| all.push(text)),
        };
        let network = ChannelNetwork::new(setup, wrap).unwrap();
        Member {
            network,
            directory: directory.clone(),
            secret: secret.clone(),
            sent: FxHashMap::default(),
            received: FxHashMap::default(),
            seen: Vec::new(),
        }
    };
    endpoints.into_iter().enumerate().map(member).collect()
}

#[track_caller]
fn run_until<L: RealLink>(members: &mut [Member<L>], mut is_done: impl FnMut(&mut [Member<L>]) -> bool) {
    let start = Instant::now();
    while !is_done(members) {
        assert!(start.elapsed() < HANG, "stuck");
        members.iter_mut().for_each(Member::step);
        std::thread::yield_now();
    }
}

fn run_a_while(members: &mut [Member<impl RealLink>]) {
    let start = Instant::now();
    run_until(members, |_| start.elapsed() > A_WHILE);
}

/// Runs until every frame has arrived, and checks that nothing else happened.
#[track_caller]
fn deliver_all(members: &mut [Member<impl RealLink>]) {
    let sent: u64 = members.iter().flat_map(|member| member.sent.values()).sum();
    run_until(members, |members| {
        members.iter().for_each(|member| assert_eq!(member.seen, []));
        members.iter().map(Member::frames).sum::<u64>() == sent
    });
}

/// Two members, connected on both lanes. The second has received two frames.
fn connected_pair() -> Vec<Member> {
    let mut members = job(2);
    members[0].send(1, Lane::Small, 8);
    members[0].send(1, Lane::Bulk, 8);
    deliver_all(&mut members);
    members
}
