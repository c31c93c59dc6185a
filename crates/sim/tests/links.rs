//! A broken link that a collective needs is found in time, although the ranks that would use it are still computing.

use std::cell::RefCell;
use std::time::Duration;

use rayon::prelude::*;
use shoal_plan::{Call, Layout, Node, Rank};
use shoal_sim::{Caller, Setup, Simulation};

const PROMISED: Duration = Duration::from_secs(10);
const CUT_AT: Duration = Duration::from_millis(500);
const ENTRY_AT: Duration = Duration::from_secs(1);
const LATENESS: Duration = Duration::from_secs(20);

const RANKS_A_NODE: usize = 3;
const LATE_LOCALS: [&[usize]; 3] = [&[1, 2], &[0], &[0, 1, 2]];

/// All make `earlier_calls` barriers, and then one more, for which `late` ranks on the link's two nodes are late.
#[derive(Clone, Copy, Debug)]
struct Trial {
    nodes: usize,
    link: [Node; 2],
    late: &'static [usize],
    earlier_calls: usize,
}

impl Trial {
    /// When the last punctual rank's call ended, and how many of them failed.
    fn run(self, cut: impl FnOnce(&mut Simulation)) -> (Duration, usize) {
        let layout = Layout::block(&vec![RANKS_A_NODE; self.nodes]);
        let is_late = |rank: Rank| {
            self.link.contains(&layout.node_of(rank)) && self.late.contains(&layout.local_of(rank))
        };
        let ends = RefCell::new(vec![None; layout.size()]);
        let program = async |caller: Caller| {
            let world = caller.world().await;
            for _ in 0..self.earlier_calls {
                caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
            }
            caller.compute(if is_late(caller.me()) { LATENESS } else { ENTRY_AT }).await;
            let outcome = caller.finish(caller.collective(world, Call::BARRIER, &[])).await;
            ends.borrow_mut()[caller.me()] = Some((caller.now(), outcome.is_err()));
            caller.compute(10 * LATENESS).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&layout, 1), program);
        while simulation.step(CUT_AT) {}
        cut(&mut simulation);
        while simulation.step(LATENESS + PROMISED) {}
        let punctual = (0..layout.size()).filter(|&rank| !is_late(rank));
        let ends = punctual.map(|rank| ends.borrow()[rank].unwrap_or_else(|| panic!("{self:?} hangs")));
        ends.fold((Duration::ZERO, 0), |(last, errors), (at, failed)| {
            (last.max(at), errors + failed as usize)
        })
    }

    /// Whether anybody fails for the link when nobody is late.
    fn needs_link(self) -> bool {
        Self { late: &[], ..self }.run(|simulation| simulation.cut(self.link[0], self.link[1])).1 > 0
    }

    fn fails_in_time(self) {
        let [a, b] = self.link;
        for is_one_way in [false, true] {
            let (at, errors) =
                self.run(
                    |simulation| {
                        if is_one_way { simulation.cut(a, b) } else { simulation.set_cut(a, b, true) }
                    },
                );
            assert_eq!(errors, RANKS_A_NODE * self.nodes - 2 * self.late.len(), "{self:?}");
            assert!(at <= ENTRY_AT + PROMISED, "{self:?}, one way: {is_one_way}, failed at {at:?}");
        }
    }
}

/// Cuts each link that the call needs between the last node and the eight before it.
fn needed_links_are_found(nodes: usize, late: &'static [usize], earlier_calls: usize) {
    let links = (nodes.saturating_sub(9)..nodes - 1)
        .into_par_iter()
        .flat_map(|node| [[node, nodes - 1], [nodes - 1, node]]);
    let trials =
        links.map(|link| Trial { nodes, link, late, earlier_calls }).filter(|trial| trial.needs_link());
    assert!(trials.map(Trial::fails_in_time).count() > 0, "no link is needed on {nodes} nodes");
}

#[test]
fn on_few_nodes_whoever_is_late() {
    for nodes in [4, 8, 32] {
        LATE_LOCALS.into_iter().for_each(|late| needed_links_are_found(nodes, late, 0));
    }
}

#[test]
fn on_many_nodes_if_a_first_rank_is_in_the_call() {
    needed_links_are_found(64, LATE_LOCALS[0], 0);
}

#[test]
fn on_many_nodes_whoever_is_late_if_the_call_is_repeated() {
    LATE_LOCALS.into_iter().for_each(|late| needed_links_are_found(64, late, 1));
}

#[test]
fn lateness_alone_fails_nobody() {
    for (nodes, late) in [8, 64].into_iter().flat_map(|nodes| LATE_LOCALS.map(|late| (nodes, late))) {
        assert_eq!(Trial { nodes, link: [5, 6], late, earlier_calls: 1 }.run(|_| {}).1, 0);
    }
}
