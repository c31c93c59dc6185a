//! Several runtimes in one process, so that a test can see who sleeps and who calls.

use std::net::Ipv4Addr;
use std::time::Duration;

use rustix::fs::{MemfdFlags, memfd_create};
use shoal_engine::{Invocation, Outcome, Request, SendMode};
use shoal_os::Region;
use shoal_plan::Call;
use shoal_wire::{Buffer, Tag};

use super::*;
use crate::control::{AgentSocket, ControlFiles};
use crate::directory::{Directory, Listing, Node, Secret};
use crate::net::Endpoint;

/// The node of each of two processes.
const LAYOUTS: [[u16; 2]; 2] = [[0, 0], [0, 1]];

/// More than any ring or socket holds.
const LARGE_BYTES: usize = 32 << 20;

fn start<const N: usize>(nodes: [u16; N], single_copy: bool) -> [Runtime; N] {
    let ip = Ipv4Addr::LOCALHOST.into();
    let mut endpoints = nodes.map(|_| Some(Endpoint::bind(ip).unwrap()));
    let listing = |(&node, endpoint): (&u16, &Endpoint)| Listing {
        pid: std::process::id(),
        node,
        port: endpoint.address().port(),
    };
    let listings = nodes.iter().zip(endpoints.iter().flatten()).map(listing).collect();
    let secret = Secret::random().unwrap();
    let host = |node| {
        let socket = AgentSocket::bind(&[ip.into()], None, 0, &secret).unwrap();
        let host = Node::new(format!("node{node}"), ip, socket.port());
        (host, ControlFiles::create(nodes.iter().filter(|&&other| other == node).count(), socket).unwrap())
    };
    let (hosts, controls): (Vec<_>, Vec<_>) = (0..=nodes[N - 1]).map(host).unzip();
    let directory = Arc::new(Directory::new(hosts, listings));
    let segments = nodes.map(|_| memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
    std::array::from_fn(|me| {
        let control = controls[usize::from(nodes[me])].descriptors();
        let joined = Joined {
            first_input: None,
            control: ControlFiles::open(control.map(|file| file.try_clone_to_owned().unwrap())).unwrap(),
            may_fetch: single_copy,
            me,
            directory: directory.clone(),
            secret: secret.clone(),
            endpoint: endpoints[me].take().unwrap(),
            segment: segments[usize::from(nodes[me])].try_clone().unwrap(),
            carrier: crate::net::Carrier::Tcp,
            transport: Default::default(),
            spares: 0,
            machine: None,
            other_programs: Vec::new(),
            crowding: 1,
            emulated_network: None,
            pmi: None,
        };
        Runtime::start(joined, &Settings { single_copy, ..Settings::default() }).unwrap()
    })
}

fn send(engine: &mut RealEngine, to: usize, tag: Tag, memory: &Region) -> Request {
    let buffer = Buffer { memory: memory.clone(), bytes: memory.len() };
    engine.send(engine.world().unwrap(), to, tag, buffer, SendMode::Synchronous)
}

fn receive(engine: &mut RealEngine, tag: Tag, memory: &Region) -> Request {
    let buffer = Buffer { memory: memory.clone(), bytes: memory.len() };
    engine.receive(engine.world().unwrap(), None, Some(tag), buffer)
}

fn barrier(engine: &mut RealEngine) -> Request {
    let call = Call::BARRIER;
    engine.collective(engine.world().unwrap(), Invocation { call, input: None, output: None, operator: None })
}

fn complete(runtime: &Runtime, start: impl FnOnce(&mut RealEngine) -> Request) -> Outcome {
    runtime.run(start, RealEngine::take).unwrap()
}

/// Returns once `holds` does, without driving the engine or disturbing its sleepers.
fn until(runtime: &Runtime, holds: impl Fn(&State) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds(&runtime.lock.enter()) {
        assert!(Instant::now() < deadline, "it never happened");
        thread::sleep(Duration::from_millis(1));
    }
}

fn until_asleep(runtime: &Runtime) {
    until(runtime, |state| !state.sleepers.is_empty());
}

#[test]
fn a_long_wait_sleeps_and_is_woken_by_a_message_or_a_collective() {
    for [early, late] in LAYOUTS.map(|nodes| start(nodes, true)) {
        thread::scope(|scope| {
            scope.spawn(|| {
                complete(&early, barrier);
                complete(&early, |engine| receive(engine, 0, &Region::zeroed(8)));
                complete(&early, barrier);
            });
            until_asleep(&early);
            complete(&late, barrier);
            until_asleep(&early);
            complete(&late, |engine| send(engine, 0, 0, &Region::zeroed(8)));
            until_asleep(&early);
            complete(&late, barrier);
        });
    }
}

/// No call is recorded here, so nothing else can count.
#[test]
fn handing_work_over_does_not_pass_for_computing() {
    let [runtime, _peer] = start([0, 1], true);
    let inside = || runtime.lock.enter().engine.fabric().recorder().history().unwrap().totals.inside;
    assert_eq!(inside(), Duration::ZERO);
    let mut locked = runtime.lock_engine();
    barrier(&mut locked);
    locked.end();
    assert!(inside() > Duration::ZERO);
}

/// The caller tires before its first pass, so it makes no round that would start them. News may start them by chance.
#[test]
fn a_caller_that_falls_asleep_at_once_starts_the_timers() {
    let [runtime] = start([0], true);
    for round in 0..10 {
        until(&runtime, |state| state.next_tick.is_none());
        let has_timers = thread::scope(|scope| {
            scope.spawn(|| {
                let mut state = runtime.lock.enter();
                let request = receive(&mut state.engine, 0, &Region::zeroed(8));
                runtime.progress_until(state, |state| {
                    state.backoff.exhaust();
                    state.engine.take(request)
                })
            });
            until_asleep(&runtime);
            let has_timers = runtime.lock.enter().next_tick.is_some();
            runtime.with(|engine| send(engine, 0, 0, &Region::zeroed(8)));
            has_timers
        });
        assert!(has_timers, "in round {round}");
    }
}

#[test]
fn a_transfer_completes_while_both_callers_are_away() {
    for [sender, receiver] in LAYOUTS.map(|nodes| start(nodes, false)) {
        let (from, to) = (Region::zeroed(LARGE_BYTES), Region::zeroed(LARGE_BYTES));
        from.write(LARGE_BYTES - 4, b"tide");
        let sent = sender.with(|engine| send(engine, 1, 0, &from));
        let received = receiver.with(|engine| receive(engine, 0, &to));
        until(&sender, |state| state.engine.is_complete(sent));
        until(&receiver, |state| state.engine.is_complete(received));
        assert_eq!(to.to_vec(LARGE_BYTES - 4, 4), b"tide");
    }
}

#[test]
fn a_sleeping_thread_is_woken_when_another_completes_its_request() {
    let [runtime] = start([0], true);
    thread::scope(|scope| {
        scope.spawn(|| complete(&runtime, |engine| receive(engine, 0, &Region::zeroed(8))));
        until_asleep(&runtime);
        runtime.with(|engine| send(engine, 0, 0, &Region::zeroed(8)));
    });
}

/// As if a signal handler had taken it away in its sleep.
#[test]
fn a_watcher_that_does_not_come_back_is_stood_in_for() {
    for [sender, receiver] in LAYOUTS.map(|nodes| start(nodes, false)) {
        let (from, to) = (Region::zeroed(LARGE_BYTES), Region::zeroed(LARGE_BYTES));
        let mut state = receiver.lock.enter();
        receive(&mut state.engine, 0, &to);
        receiver.futex.lie_down();
        state.begin_watch(Instant::now(), Duration::ZERO);
        drop(state);
        thread::scope(|scope| {
            scope.spawn(|| complete(&receiver, barrier));
            complete(&sender, |engine| send(engine, 1, 0, &from));
            complete(&sender, barrier);
        });
    }
}

/// Has every fruitless pass lead to a sleep.
fn join_throng(runtime: &Runtime) {
    runtime.lock.enter().backoff.set_surroundings(Surroundings {
        can_be_woken: true,
        polls_in_kernel: true,
        hop: limits::LONG_HOP,
        crowding: limits::THRONG_RANKS,
        locals: 2,
        cores: 1,
        quota_cores: None,
    });
}

#[test]
fn threads_that_wait_let_each_other_in() {
    relay_among_threads(|_| ());
}

#[test]
fn threads_that_sleep_at_once_wake_each_other() {
    relay_among_threads(join_throng);
}

fn relay_among_threads(prepare: fn(&Runtime)) {
    const THREADS: Tag = 4;
    for runtimes in LAYOUTS.map(|nodes| start(nodes, true)) {
        runtimes.iter().for_each(prepare);
        let relay = |rank: usize, tag: Tag| {
            let word = Region::zeroed(8);
            for turn in 0..200 {
                if turn % 2 == rank {
                    word.write(0, &[turn as u8, tag as u8]);
                    complete(&runtimes[rank], |engine| send(engine, 1 - rank, tag, &word));
                } else {
                    complete(&runtimes[rank], |engine| receive(engine, tag, &word));
                    assert_eq!(word.to_vec(0, 2), [turn as u8, tag as u8]);
                }
            }
        };
        thread::scope(|scope| {
            for (rank, tag) in (0..THREADS).flat_map(|tag| [(0, tag), (1, tag)]) {
                scope.spawn(move || relay(rank, tag));
            }
        });
    }
}

#[test]
fn a_revocation_reaches_a_process_that_makes_no_call() {
    for [revoker, idle] in LAYOUTS.map(|nodes| start(nodes, true)) {
        revoker.with(|engine| engine.revoke(engine.world().unwrap()));
        until(&idle, |state| state.engine.is_revoked(state.engine.world().unwrap()));
    }
}

/// Each such call puts the service thread off. The message to itself needs one pass, by anybody.
#[test]
fn calls_that_make_no_pass_do_not_starve_a_request() {
    let [runtime] = start([0], true);
    let make_a_flurry = || (0..=limits::FLURRY_LEAVES).for_each(|_| runtime.with(|_| ()));
    for tag in 0..50 {
        let space = Region::zeroed(8);
        let request = runtime.with(|engine| receive(engine, tag, &space));
        runtime.with(|engine| send(engine, 0, tag, &Region::zeroed(8)));
        make_a_flurry();
        let start = Instant::now();
        while start.elapsed() <= limits::TAKEOVER_TIME {
            make_a_flurry();
        }
        make_a_flurry();
        assert!(runtime.with(|engine| engine.is_complete(request)), "in round {tag}");
    }
}
