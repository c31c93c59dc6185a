//! Errors, a shrink and finalizing on hundreds of slow nodes, whose first packets to each other are held up for seconds.

use std::cell::RefCell;
use std::time::Duration;

use shoal_engine::Outcome;
use shoal_plan::{Layout, Node, Rank};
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
    finalized_at: Option<Duration>,
}

async fn live(caller: Caller, stories: &RefCell<Vec<Story>>) {
    let world = caller.world().await;
    caller.compute(FAULT_AT).await;
    if caller.run(|engine| engine.duplicate(world)).await.is_err() {
        stories.borrow_mut()[caller.me()].failed_at = Some(caller.now());
    }
    let size = match caller.run(|engine| engine.shrink(world)).await {
        Ok(Outcome::Created(comm)) => Some(caller.place_in(comm).1),
        _ => None,
    };
    stories.borrow_mut()[caller.me()].shrunk = Some((caller.now(), size));
    assert_eq!(caller.run(|engine| engine.finalize()).await.is_ok(), size.is_some());
    stories.borrow_mut()[caller.me()].finalized_at = Some(caller.now());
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
    while now < LIMIT && stories.borrow().iter().any(|story| story.finalized_at.is_none()) {
        now += Duration::from_secs(1);
        while simulation.step(now) {}
    }
    let survivors: usize = kept.iter().map(|&node| layout.locals(node)).sum();
    let (mut error_at, mut shrunk_at) = (FAULT_AT, FAULT_AT);
    for (rank, story) in stories.borrow().iter().enumerate() {
        let (at, size) = story.shrunk.unwrap_or_else(|| panic!("rank {rank} hangs"));
        assert!(story.finalized_at.is_some(), "rank {rank} hangs in finalizing");
        assert_eq!(size, (!is_lost(layout.node_of(rank))).then_some(survivors), "rank {rank} at {at:?}");
        assert_eq!(story.failed_at.is_some(), !lost.is_empty(), "rank {rank}");
        error_at = error_at.max(story.failed_at.unwrap_or_default());
        shrunk_at = shrunk_at.max(size.map_or(FAULT_AT, |_| at));
    }
    let busiest = simulation.control_packets().iter().map(|[_, received]| received.total()).max().unwrap();
    let (error, shrink, all) = (error_at - FAULT_AT, shrunk_at - FAULT_AT, now - FAULT_AT);
    println!(
        "errors by {error:.1?}, shrunk by {shrink:.1?}, over by {all:?}; {busiest} packets at the busiest node"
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

/// Rank 0 waits alone, while the `victim` is paused from the start and others pause or wake as the script says.
fn hide(layout: &Layout, victim: Rank, script: &[(u64, Rank, bool)]) {
    let failed_at = RefCell::new(None);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 0 {
            caller.run(|engine| engine.duplicate(world)).await.unwrap_err();
            failed_at.replace(Some(caller.now()));
        }
        caller.compute(LIMIT).await;
    };
    let mut simulation = Simulation::new(&Setup::new(layout, 1), program);
    simulation.set_paused(victim, true);
    for &(at_ms, rank, is_paused) in script {
        while simulation.step(Duration::from_millis(at_ms)) {}
        simulation.set_paused(rank, is_paused);
    }
    while failed_at.borrow().is_none() && simulation.step(2 * PROMISED) {}
    let failed_at = failed_at.take();
    println!("the error came at {failed_at:.1?}");
    assert!(failed_at.is_some_and(|at| at < PROMISED));
}

/// Node 1 is the parent of node 11, and wakes just before it would be blamed.
#[test]
fn a_pause_hides_no_failure_behind_it() {
    let layout = Layout::block(&[8; 512]);
    let (parent, child) = (layout.rank_at(1, 0), layout.rank_at(11, 0));
    hide(&layout, child, &[(0, parent, true), (6400, parent, false)]);
}

/// The first ranks of the victim's node and of another each stop shortly before the victim's silence runs out.
#[test]
fn witnesses_that_fail_in_turn_hide_no_failure() {
    for (layout, node) in [(Layout::block(&[4; 64]), 21), (Layout::block(&[8; 512]), 101)] {
        let [first, second] = [node, (node - 1) / 8].map(|node| layout.rank_at(node, 0));
        hide(&layout, layout.rank_at(node, 3), &[(6200, first, true), (6500, second, true)]);
    }
}
