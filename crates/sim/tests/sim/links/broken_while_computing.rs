//! A link that a collective needs breaks while the ranks that would use it are still computing. Once they have entered,
//! the call goes round it, or fails in time if there is no way round.

use std::cell::RefCell;
use std::time::Duration;

use rayon::prelude::*;
use shoal_plan::{Call, Collective, Layout, Node, Rank};
use shoal_sim::{Caller, Setup, Simulation};

use crate::links::detours::exact;

const PROMISED: Duration = Duration::from_secs(10);
const CUT_AT: Duration = Duration::from_millis(500);
const ENTRY_AT: Duration = Duration::from_secs(1);
const LATENESS: Duration = Duration::from_secs(20);

const BARRIER: (Collective, usize) = (Collective::Barrier, 0);
const RANKS_A_NODE: usize = 3;
const LATE_LOCALS: [&[usize]; 3] = [&[1, 2], &[0], &[0, 1, 2]];

type Break = fn(&mut Simulation, [Node; 2]);

const FAULTS: [(&str, Break); 4] = [
    ("cut", |simulation, [a, b]| simulation.set_cut(a, b, true)),
    ("cut one way", |simulation, [a, b]| simulation.cut(a, b)),
    ("black hole", |simulation, [a, b]| {
        [(a, b), (b, a)].into_iter().for_each(|(a, b)| simulation.open_black_hole(a, b))
    }),
    ("black hole one way", |simulation, [a, b]| simulation.open_black_hole(a, b)),
];

/// All make `earlier_calls` barriers, and then the `call`, for which `late` ranks on the link's two nodes are late.
#[derive(Clone, Copy, Debug)]
struct Trial {
    nodes: usize,
    link: [Node; 2],
    late: &'static [usize],
    earlier_calls: usize,
    call: (Collective, usize),
}

impl Trial {
    /// When the last rank's call ended, and how many of them failed.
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
            let outcome = exact(&caller, self.call.0, self.call.1).await;
            ends.borrow_mut()[caller.me()] = Some((caller.now(), outcome.is_err()));
            caller.compute(10 * LATENESS).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&layout, 1), program);
        while simulation.step(CUT_AT) {}
        cut(&mut simulation);
        while simulation.step(LATENESS + PROMISED) {}
        let ends =
            (0..layout.size()).map(|rank| ends.borrow()[rank].unwrap_or_else(|| panic!("{self:?} hangs")));
        ends.fold((Duration::ZERO, 0), |(last, errors), (at, failed)| {
            (last.max(at), errors + failed as usize)
        })
    }

    /// Whether anybody fails for the link when nobody is late, and nobody relays.
    fn needs_link(self) -> bool {
        let cut = |simulation: &mut Simulation| {
            simulation.refuse_relays();
            simulation.cut(self.link[0], self.link[1]);
        };
        Self { late: &[], ..self }.run(cut).1 > 0
    }

    fn ends_in_time(self) {
        for (index, (name, fault)) in FAULTS.into_iter().enumerate() {
            let (at, errors) = self.run(|simulation| fault(simulation, self.link));
            assert!(
                errors == 0 && at <= LATENESS + PROMISED / 2,
                "{self:?}, {name}: {errors} errors by {at:?}"
            );
            if index == self.link[0] % FAULTS.len() {
                let (_, errors) = self.run(|simulation| {
                    simulation.refuse_relays();
                    fault(simulation, self.link);
                });
                assert!(errors > 0, "{self:?}, {name}");
            }
        }
    }
}

/// Cuts each link that the call needs between the last node and the eight before it.
fn needed_links_are_gone_round(
    nodes: usize,
    late: &'static [usize],
    earlier_calls: usize,
    call: (Collective, usize),
) {
    let links = (nodes.saturating_sub(9)..nodes - 1)
        .into_par_iter()
        .flat_map(|node| [[node, nodes - 1], [nodes - 1, node]]);
    let trials =
        links.map(|link| Trial { nodes, link, late, earlier_calls, call }).filter(|trial| trial.needs_link());
    assert!(trials.map(Trial::ends_in_time).count() > 0, "no link is needed on {nodes} nodes");
}

#[test]
fn on_few_nodes_whoever_is_late() {
    for nodes in [4, 8, 32] {
        LATE_LOCALS.into_iter().for_each(|late| needed_links_are_gone_round(nodes, late, 0, BARRIER));
    }
}

#[test]
fn on_many_nodes_whoever_is_late() {
    for earlier_calls in [0, 1] {
        LATE_LOCALS
            .into_iter()
            .for_each(|late| needed_links_are_gone_round(64, late, earlier_calls, BARRIER));
    }
}

/// A long call's links are used by other ranks than the first, and need not be those of the call before.
#[test]
fn on_many_nodes_in_a_call_that_is_new() {
    for call in [(Collective::Alltoall, 64), (Collective::Broadcast { root: 50 }, 100_000)] {
        needed_links_are_gone_round(36, LATE_LOCALS[2], 1, call);
    }
}

#[test]
fn lateness_alone_fails_nobody() {
    for (nodes, late) in [8, 64].into_iter().flat_map(|nodes| LATE_LOCALS.map(|late| (nodes, late))) {
        assert_eq!(Trial { nodes, link: [5, 6], late, earlier_calls: 1, call: BARRIER }.run(|_| {}).1, 0);
    }
}

/// A member that wakes reads the view before it reads its connections, so its first sign of life says nothing of those.
#[test]
fn a_long_pause_of_a_late_rank_is_no_broken_link() {
    let trial = Trial { nodes: 4, link: [2, 3], late: LATE_LOCALS[2], earlier_calls: 1, call: BARRIER };
    (0..40).into_par_iter().for_each(|phase| {
        let pause = |simulation: &mut Simulation| {
            let paused_at = 3 * ENTRY_AT + phase * Duration::from_millis(20);
            for (at, is_paused) in [(paused_at, true), (paused_at + Duration::from_millis(6400), false)] {
                while simulation.step(at) {}
                simulation.set_paused(3 * RANKS_A_NODE, is_paused);
            }
        };
        assert_eq!(trial.run(pause).1, 0, "phase {phase}");
    });
}
