//! Errors and a shrink on hundreds of slow nodes, whose first packets to each other are held up for seconds.

use std::cell::RefCell;
use std::time::Duration;

use shoal_engine::Outcome;
use shoal_plan::{Layout, Node};
use shoal_sim::fabric::Hardware;
use shoal_sim::{Caller, Setup, Simulation};

const PROMISED: Duration = Duration::from_secs(10);

/// All compute until then, and then make their first call.
const FAULT_AT: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_secs(120);

#[derive(Clone, Default)]
struct Story {
    failed_at: Option<Duration>,
    /// When its shrink ended, and the size of the group if it got one.
    shrunk: Option<(Duration, Option<usize>)>,
}

async fn live(caller: Caller, stories: &RefCell<Vec<Story>>) {
    let world = caller.world().await;
    caller.compute(FAULT_AT).await;
    if caller.run(|engine| engine.duplicate(world)).await.is_err() {
        stories.borrow_mut()[caller.me()].failed_at = Some(caller.now());
    }
    let size = match caller.run(|engine| engine.shrink(world)).await {
        Ok(Outcome::Created(group)) => Some(caller.place_in(group).1),
        _ => None,
    };
    stories.borrow_mut()[caller.me()].shrunk = Some((caller.now(), size));
    caller.compute(LIMIT).await;
}

/// Cuts some nodes off from the rest, which must go on without them and with each other.
fn lose(layout: &Layout, is_lost: impl Fn(Node) -> bool) {
    let hardware = Hardware {
        latency: Duration::from_micros(700),
        link_bytes_per_second: 1e8,
        // A datagram costs 30 us, and the ranks of a node share two cores.
        message_cost: Duration::from_micros(30) * layout.most_locals().div_ceil(2) as u32,
        first_packet_delay: Duration::from_millis(6) * layout.nodes().min(512) as u32,
        datagram_loss: 0.01,
        ..Hardware::default()
    };
    let stories = RefCell::new(vec![Story::default(); layout.size()]);
    let setup = Setup { hardware, ..Setup::new(layout, 1) };
    let mut simulation = Simulation::new(&setup, |caller| live(caller, &stories));
    while simulation.step(FAULT_AT) {}
    let (lost, kept): (Vec<_>, Vec<_>) = (0..layout.nodes()).partition(|&node| is_lost(node));
    lost.iter().for_each(|&a| kept.iter().for_each(|&b| simulation.set_cut(a, b, true)));
    let mut now = FAULT_AT;
    while now < LIMIT && stories.borrow().iter().any(|story| story.shrunk.is_none()) {
        now += Duration::from_secs(1);
        while simulation.step(now) {}
    }
    let survivors: usize = kept.iter().map(|&node| layout.locals(node)).sum();
    let (mut error_at, mut shrunk_at) = (FAULT_AT, FAULT_AT);
    for (rank, story) in stories.borrow().iter().enumerate() {
        let (at, size) = story.shrunk.unwrap_or_else(|| panic!("rank {rank} hangs"));
        assert_eq!(size, (!is_lost(layout.node_of(rank))).then_some(survivors), "rank {rank} at {at:?}");
        assert_eq!(story.failed_at.is_some(), !lost.is_empty(), "rank {rank}");
        error_at = error_at.max(story.failed_at.unwrap_or_default());
        shrunk_at = shrunk_at.max(size.map_or(FAULT_AT, |_| at));
    }
    let busiest = (0..layout.size()).map(|rank| simulation.datagrams_for(rank)).max().unwrap();
    let (error, shrink, all) = (error_at - FAULT_AT, shrunk_at - FAULT_AT, now - FAULT_AT);
    println!(
        "errors by {error:.1?}, shrunk by {shrink:.1?}, over by {all:?}; {busiest} datagrams at the busiest"
    );
    assert!(error < PROMISED);
    let each_second = busiest / all.as_secs();
    assert!(each_second < 4 * (layout.nodes() + layout.most_locals()) as u64, "{each_second} a second");
}

#[test]
fn a_coordinator_hears_from_nodes_and_not_from_ranks() {
    lose(&Layout::block(&[32; 40]), |node| node == 7);
}

#[test]
fn only_the_larger_side_goes_on() {
    lose(&Layout::cyclic(&[4; 200]), |node| node < 80);
}

#[test]
#[ignore = "large"]
fn slow_first_packets_raise_no_alarm() {
    lose(&Layout::block(&[8; 512]), |_| false);
}

#[test]
#[ignore = "large"]
fn a_node_of_512_is_lost() {
    lose(&Layout::block(&[16; 512]), |node| node == 300);
}

#[test]
#[ignore = "large"]
fn the_first_node_of_512_is_lost() {
    lose(&Layout::block(&[8; 512]), |node| node == 0);
}

#[test]
#[ignore = "large"]
fn six_hundred_nodes_go_on_without_four_hundred() {
    lose(&Layout::block(&[4; 1000]), |node| node >= 600);
}

#[test]
#[ignore = "takes tens of gigabytes"]
fn a_node_is_lost_at_full_size() {
    lose(&Layout::block(&[64; 512]), |node| node == 300);
}
