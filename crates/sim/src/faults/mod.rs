//! The production engine under seeded faults, judged by Shoal's promises.
//!
//! A seed decides everything: the machines, the [`script`] that the ranks follow, and the [`schedule`] of
//! faults. The [`workload`] is an application that recovers by itself. It enters all that it sees in a
//! [`history`], which the [`oracles`] judge at the end.

mod budget;
mod detours;
mod exchanges;
mod history;
mod joins;
mod oracles;
mod outages;
mod overlaps;
mod pace;
mod reckoning;
mod schedule;
mod script;
mod troubles;
mod windows;
mod workload;

use std::cell::RefCell;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use fastrand::Rng;
use shoal_plan::{ALGORITHMS, Layout, Machine};

use crate::cases::{Placement, SINGLE_COPY_RANKS, narrow_machine, with_single_copy};
use crate::fabric::{Hardware, pick};
use crate::{Setup, Simulation};
pub use budget::BUDGET_PACKETS_PER_SECOND;
use history::History;
use pace::Pace;
use schedule::Schedule;
use script::Script;
use workload::Application;

/// From this seed on, links may also swallow TCP alone. The seeds below it have been cited, and keep their meaning.
pub const FIRST_WITH_BLACK_HOLES: u64 = 1_000_000_000;

/// Far beyond the end of any run in which nobody hangs.
const HORIZON: Duration = Duration::from_secs(600);

/// Likewise in turns, so that a livelock fails in seconds instead of crawling to the horizon.
const MOST_TURNS: usize = 20_000_000;

/// What each process adds to that in a job that is not small: its ticks up to the horizon.
const MOST_TURNS_OF_A_PROCESS: usize = 30_000;

/// How long idle spares are given to leave after everybody else.
const GRACE: Duration = Duration::from_secs(15);

/// From this seed on, collectives lend their buffers wherever they can.
pub const FIRST_SINGLE_COPY_SEED: u64 = 1 << 32;

/// From this seed on, ranks also make the partial, uneven and persistent collectives, matched probes, and sends that
/// they cancel. One seed in four lends.
pub const FIRST_WITH_EVERY_CALL: u64 = 1_000_000_000_000;

/// From this seed on, the network has [weather](crate::fabric::Weather), and ranks fill it with transposes.
pub const FIRST_WITH_WEATHER: u64 = 2_000_000_000_000;

/// From this seed on, jobs have over 100 nodes. One in four has weather.
pub const FIRST_WITH_MANY_NODES: u64 = 3_000_000_000_000;

/// From this seed on, overlapping communicators agree and shrink on both sides of cuts that heal.
pub const FIRST_WITH_OVERLAPS: u64 = 4_000_000_000_000;

/// From this seed on, small jobs in good weather also make exchanges, floods of messages and crowds of groups. With the
/// feature `small-tables`, those fill every table of the engine.
pub const FIRST_WITH_EXCHANGES: u64 = 5_000_000_000_000;

/// From this seed on, most faults are bad links, and some of those lose only full packets.
pub const FIRST_WITH_DETOURS: u64 = 5_500_000_000_000;

/// From this seed on, ranks also use windows and operations of their own, and roll back as the resilient loop does.
pub const FIRST_WITH_MODELS: u64 = 7_000_000_000_000;

/// From this seed on, ranks do as in those of models, and one lane is slower than the other.
pub const FIRST_WITH_A_LAGGING_LANE: u64 = 8_000_000_000_000;

/// From this seed on, ranks do as in those of models, on crowded hosts that each have several nodes.
pub const FIRST_WITH_SHARED_HOSTS: u64 = 8_500_000_000_000;

/// From this seed on, the network falls apart so that no side has a majority, and heals.
pub const FIRST_WITH_OUTAGES: u64 = 9_000_000_000_000;
pub use outages::FIRST_WITH_DEATHS_AMONG_THREE_RACKS;

/// From this seed on, new nodes apply to join, on every side of the faults.
pub const FIRST_WITH_JOINS: u64 = 9_500_000_000_000;

/// From this seed on, whole machines stall for up to six seconds: one, a rack or all. In half of the runs nothing else happens.
pub const FIRST_WITH_STALLS: u64 = 10_000_000_000_000;

/// The first seed of each kind in a [mixed](mixed_seed) soak, and its share in percent. Seeds with weather or many nodes cost too much for one.
const MIX: [(u64, u64); 8] = [
    (FIRST_WITH_BLACK_HOLES, 15),
    (FIRST_WITH_EVERY_CALL, 29),
    (FIRST_WITH_MODELS, 10),
    (FIRST_WITH_OVERLAPS, 1),
    (FIRST_WITH_EXCHANGES, 5),
    (FIRST_WITH_DETOURS, 30),
    (FIRST_WITH_OUTAGES, 3),
    (FIRST_WITH_JOINS, 7),
];

/// Seed number `index` of a soak that takes many kinds in turn. Indices below a billion give different seeds.
pub fn mixed_seed(index: u64) -> u64 {
    let mut kinds = MIX.iter().flat_map(|&(first, percent)| (0..percent).map(move |_| first));
    kinds.nth((index % 100) as usize).expect("the shares add up to 100") + index
}

/// The most ranks on a node.
const FULL_NODE: usize = 64;

/// What some runs went through. It shows that passing them means something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Runs.
    pub seeds: usize,
    /// Faults injected.
    pub faults: usize,
    /// Collectives and messages that gave the right answer, counted on each rank.
    pub successes: usize,
    /// Those that gave an error.
    pub errors: usize,
    /// Groups made by shrinking or rebuilding.
    pub recoveries: usize,
    /// Spares that were recruited.
    pub recruits: usize,
    /// Living processes that were told that they could not go on.
    pub outcasts: usize,
    /// The longest that an error took, counted as the promise counts it.
    pub slowest_error: Duration,
    /// The same for an agreement, a shrink or a rebuild.
    pub slowest_vote: Duration,
    /// The most that a node sent or received, averaged as the budget is.
    pub control_packets_per_second: u32,
    /// The size of the largest job.
    pub most_processes: usize,
}

impl std::ops::Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            seeds: self.seeds + other.seeds,
            faults: self.faults + other.faults,
            successes: self.successes + other.successes,
            errors: self.errors + other.errors,
            recoveries: self.recoveries + other.recoveries,
            recruits: self.recruits + other.recruits,
            outcasts: self.outcasts + other.outcasts,
            slowest_error: self.slowest_error.max(other.slowest_error),
            slowest_vote: self.slowest_vote.max(other.slowest_vote),
            control_packets_per_second: self.control_packets_per_second.max(other.control_packets_per_second),
            most_processes: self.most_processes.max(other.most_processes),
        }
    }
}

/// A broken promise, or a panic in the engine.
#[derive(Clone, Debug)]
pub struct Failure {
    /// What replays it.
    pub seed: u64,
    /// What went wrong.
    pub reason: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {}: {}", self.seed, self.reason)
    }
}

/// Runs one seed. With `tracing`, prints every call, fault, frame and datagram.
pub fn run(seed: u64, tracing: bool) -> Result<Tally, Failure> {
    let trial = match seed {
        FIRST_WITH_OVERLAPS..FIRST_WITH_EXCHANGES => overlaps::trial,
        FIRST_WITH_JOINS..FIRST_WITH_STALLS => joins::trial,
        FIRST_WITH_OUTAGES..FIRST_WITH_JOINS => outages::trial,
        _ => trial,
    };
    catch_unwind(AssertUnwindSafe(|| trial(seed, tracing))).map_err(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Failure { seed, reason: text.unwrap_or("a panic").to_owned() }
    })
}

fn trial(seed: u64, tracing: bool) -> Tally {
    let mut rng = Rng::with_seed(seed);
    let has_stalls = seed >= FIRST_WITH_STALLS;
    let seed = if has_stalls { like_a_stalled(seed) } else { seed };
    // In all else such a seed is like one with every call.
    let is_model = seed >= FIRST_WITH_MODELS;
    let has_shared_hosts = seed >= FIRST_WITH_SHARED_HOSTS;
    let has_lagging_lane = seed >= FIRST_WITH_A_LAGGING_LANE && !has_shared_hosts;
    let has_detours = seed >= FIRST_WITH_DETOURS && !is_model;
    let has_exchanges = seed >= FIRST_WITH_EXCHANGES;
    let seed = if has_exchanges { FIRST_WITH_EVERY_CALL + seed % 4 } else { seed };
    let layout: fn(&mut Rng) -> (Layout, usize) = match seed {
        ..FIRST_WITH_WEATHER if !has_stalls => small_layout,
        FIRST_WITH_MANY_NODES.. => layout_of_many_nodes,
        _ if seed.is_multiple_of(5) => middling_layout,
        _ => small_layout,
    };
    let mut setup = Setup { tracing, ..random_setup(layout(&mut rng), &mut rng) };
    let has_weather = seed >= FIRST_WITH_WEATHER && (seed < FIRST_WITH_MANY_NODES || rng.u8(..4) == 0);
    let nodes = setup.nodes.iter().max().map_or(0, |&last| last as usize + 1);
    let is_sparse =
        seed >= FIRST_WITH_MANY_NODES && (nodes > 128 || setup.nodes.len() > 512 || rng.u8(..4) > 0);
    if has_weather {
        setup.hardware = setup.hardware.in_random_weather(nodes, &mut rng);
    }
    if has_shared_hosts {
        (setup.hardware.crowding, setup.machine.host_nodes) = (64, rng.usize(2..=3));
        let hosts = nodes.div_ceil(setup.machine.host_nodes);
        setup.algorithm = Some(format!("exchange:radix={hosts},cohosted={}", setup.machine.host_nodes));
    }
    if has_lagging_lane {
        setup.hardware.lane_delays[rng.usize(..2)] = Duration::from_millis(pick(&mut rng, [1, 20]));
    }
    if seed >= FIRST_WITH_MANY_NODES {
        // An algorithm that is forced, or slabs of 4 KiB, would send frames in proportion to the pairs of ranks.
        (setup.algorithm, setup.machine) = (None, Machine::default());
        // Most of a run is waiting. The engine still gets every tick that it asks for.
        setup.hardware.tick = Duration::from_millis(200);
    }
    let has_every_call = seed >= FIRST_WITH_EVERY_CALL;
    if (FIRST_SINGLE_COPY_SEED..FIRST_WITH_MANY_NODES).contains(&seed)
        && (!has_every_call || seed.is_multiple_of(4))
    {
        (setup.hardware.single_copy, setup.machine) = (true, with_single_copy(setup.machine));
        setup.algorithm = Some(
            SINGLE_COPY_RANKS[usize::from(setup.nodes.iter().all(|&node| node == 0) && rng.bool())]
                .to_owned(),
        );
    }
    if tracing {
        println!("{setup:?}");
    }
    let history = RefCell::new(History::new(&setup));
    let mut schedule = Schedule::new(&setup, seed, rng.fork());
    schedule.has_detours = has_detours;
    if has_stalls {
        schedule.draw_stalls();
    }
    let script = Script {
        seed: rng.u64(..),
        has_every_call,
        has_transposes: has_weather,
        has_exchanges,
        is_model,
        is_sparse,
        processes: setup.nodes.len(),
    };
    let reckoning = RefCell::default();
    let mut simulation =
        Simulation::new(&setup, |caller| Application::new(caller, &history, &reckoning, script).live());
    let (mut horizon, mut living_worker) = (HORIZON, None);
    let most_turns = MOST_TURNS.max(MOST_TURNS_OF_A_PROCESS * setup.nodes.len());
    for turns in 0.. {
        assert!(turns < most_turns, "the job never comes to rest");
        let limit = schedule.next_time().map_or(horizon, |time| time.min(horizon));
        if !simulation.step(limit) && limit == horizon {
            break;
        }
        let (mut world, mut history) = (simulation.world.borrow_mut(), history.borrow_mut());
        schedule.advance(&mut world, &mut history);
        let lives = |&process: &usize| world.hosts[process].ended_at.is_none();
        living_worker = living_worker.filter(lives).or_else(|| history.workers().find(lives));
        if living_worker.is_none() {
            horizon = horizon.min(world.agenda.now() + GRACE);
        } else {
            horizon = HORIZON;
        }
    }
    let world = simulation.world.borrow();
    let survivors: Vec<_> =
        (0..world.hosts.len()).filter(|&process| world.hosts[process].ended_at.is_none()).collect();
    let pace = has_weather.then(|| Pace::new(&world.hosts));
    detours::mark_detours(&mut history.borrow_mut(), &world.hosts);
    oracles::judge(&history.borrow(), &survivors, pace, &simulation.control_packets())
}

/// The seed whose kind of job and network a seed with stalls has.
fn like_a_stalled(seed: u64) -> u64 {
    let first = match seed / 20 % 100 {
        99 if seed.is_multiple_of(10) => FIRST_WITH_MANY_NODES,
        round if round % 25 == 4 => FIRST_WITH_WEATHER,
        _ => FIRST_WITH_EVERY_CALL,
    };
    first + seed % 20
}

/// The workers' places, and the number of spares.
fn small_layout(rng: &mut Rng) -> (Layout, usize) {
    let most = pick(rng, [4, 8, 8, script::MOST_RANKS]);
    let (size, spares) = (rng.usize(2..=most), pick(rng, [0, 1, 2, 4]));
    (pick(rng, Placement::ALL).layout(size, rng), spares)
}

fn middling_layout(rng: &mut Rng) -> (Layout, usize) {
    (Layout::block(&vec![pick(rng, [1, 2, 4, 8]); rng.usize(8..=32)]), pick(rng, [0, 1, 2, 4]))
}

/// A run costs about the square of its size, so most nodes are nearly empty, and few jobs have only full ones.
fn layout_of_many_nodes(rng: &mut Rng) -> (Layout, usize) {
    let kind = rng.u8(..100);
    let most_nodes: f64 = if kind == 0 { 256.0 } else { 512.0 };
    let nodes = (101.0 * (most_nodes / 101.0).powf(rng.f64().powi(2))) as usize;
    let mut sizes: Vec<_> = match kind {
        0 => vec![FULL_NODE; nodes],
        1..50 => vec![pick(rng, [1, 1, 2, 4]); nodes],
        _ => (0..nodes).map(|_| rng.usize(1..=3)).collect(),
    };
    for _ in 0..pick(rng, [0, 1, 4]) {
        let any = rng.usize(..nodes);
        sizes[pick(rng, [0, any, any])] = FULL_NODE;
    }
    let layout = if kind > 0 && rng.u8(..4) == 0 { Layout::cyclic(&sizes) } else { Layout::block(&sizes) };
    (layout, pick(rng, [0, 1, 4, FULL_NODE]))
}

fn random_setup((layout, spares): (Layout, usize), rng: &mut Rng) -> Setup {
    let mut setup = Setup::new(&layout, rng.u64(..));
    // A spare is on a node of the others, or on one more.
    let nodes = setup.nodes.iter().max().map_or(0, |last| last + 1);
    setup.nodes.extend((0..spares).map(|_| rng.u32(..=nodes)));
    Setup {
        spares,
        hardware: Hardware::random(rng),
        machine: if rng.bool() { Machine::default() } else { narrow_machine(4096) },
        algorithm: rng.bool().then(|| ALGORITHMS[rng.usize(..ALGORITHMS.len())].name().to_owned()),
        ..setup
    }
}

/// A time whose logarithm is uniform, so that every scale between the bounds is tried alike.
fn time_between(rng: &mut Rng, shortest: Duration, longest: Duration) -> Duration {
    shortest.mul_f64(longest.div_duration_f64(shortest).powf(rng.f64()))
}
