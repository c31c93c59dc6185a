//! A crowd that waits for one member neither buries it in questions nor is late to learn of its failure.

use std::cell::RefCell;
use std::time::Duration;

use shoal_engine::SendMode;
use shoal_plan::{Call, Collective, Layout, Rank};
use shoal_sim::faults::BUDGET_PACKETS_PER_SECOND;
use shoal_sim::{Caller, Setup, Simulation};

use crate::links::detours::exact;

const NODES: usize = 16;
const RANKS_A_NODE: usize = 64;
const SIZE: usize = NODES * RANKS_A_NODE;

/// The member that all others wait for. It has no special place in any tree.
const SOUGHT: Rank = 5;

const PROMISED: Duration = Duration::from_secs(10);

/// Early, while waits are only starting to stall, and when all has settled.
const MOMENTS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(3330)];

/// Even ranks send to [`SOUGHT`] and odd ones receive from it, while it computes. `watch` runs the job for as long
/// as it likes. Returns when each rank's wait failed.
fn crowd(watch: impl FnOnce(&mut Simulation)) -> Vec<Option<Duration>> {
    let failed_at = RefCell::new(vec![None; SIZE]);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() != SOUGHT {
            let pending = match caller.me() % 2 {
                0 => caller.send(world, SOUGHT, 0, vec![0; 8], SendMode::Synchronous),
                _ => caller.receive(world, Some(SOUGHT), None, 8),
            };
            caller.finish(pending).await.unwrap_err();
            failed_at.borrow_mut()[caller.me()] = Some(caller.now());
        }
        caller.compute(100 * PROMISED).await;
    };
    watch(&mut Simulation::new(&Setup::new(&Layout::block(&[RANKS_A_NODE; NODES]), 1), program));
    failed_at.take()
}

fn run_until(simulation: &mut Simulation, time: Duration) {
    while simulation.step(time) {}
}

fn fails_in_time(fault: impl Fn(&mut Simulation), is_affected: impl Fn(Rank) -> bool) {
    for moment in MOMENTS {
        let failed_at = crowd(|simulation| {
            run_until(simulation, moment);
            fault(simulation);
            run_until(simulation, moment + PROMISED);
        });
        for rank in (0..SIZE).filter(|&rank| rank != SOUGHT && is_affected(rank)) {
            assert!(failed_at[rank].is_some_and(|time| time > moment), "rank {rank}: {:?}", failed_at[rank]);
        }
    }
}

#[test]
fn a_crowd_that_waits_keeps_every_node_within_the_budget() {
    const SECONDS: u64 = 15;
    let failed_at = crowd(|simulation| {
        run_until(simulation, Duration::from_secs(SECONDS));
        let each_second = simulation.peak_control_rate();
        assert!(each_second <= BUDGET_PACKETS_PER_SECOND, "{each_second} packets a second");
    });
    assert!(failed_at.iter().all(Option::is_none));
}

/// The most packets a second that an agent sends or is sent while 200 nodes wait for [`SOUGHT`] in a barrier.
fn packets_of_200_waiting_nodes() -> u32 {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
        caller.compute(if caller.me() == SOUGHT { 100 * PROMISED } else { PROMISED }).await;
        let end = caller.finish(caller.collective(world, Call::BARRIER, &[])).await;
        panic!("a member is late, and the barrier ended with {:?}", end.err());
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; 200]), 1), program);
    let totals = [1, 2].map(|times| {
        run_until(&mut simulation, times * PROMISED);
        simulation.control_packets().iter().flatten().map(|counts| counts.total()).collect::<Vec<_>>()
    });
    let most = totals[1].iter().zip(&totals[0]).map(|(after, before)| after - before).max().unwrap();
    most.div_ceil(PROMISED.as_secs()) as u32
}

/// Those relays would add about 17.
#[test]
fn no_relay_brings_200_nodes_that_wait_a_question_that_they_ask_themselves() {
    let each_second = packets_of_200_waiting_nodes();
    assert!(each_second <= 38, "{each_second} packets a second");
}

/// 200 nodes wait for [`SOUGHT`] in `calls`, and a link from `end` is cut meanwhile.
fn a_cut_fails_nobody(calls: &[(Collective, usize)], end: Rank) {
    const NODES: usize = 200;
    let finished = RefCell::new(0);
    let program = async |caller: Caller| {
        exact(&caller, Collective::Barrier, 0).await.unwrap();
        caller.compute(if caller.me() == SOUGHT { 2 * PROMISED } else { Duration::ZERO }).await;
        for &(collective, bytes) in calls {
            exact(&caller, collective, bytes).await.unwrap();
        }
        *finished.borrow_mut() += 1;
        caller.compute(100 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; NODES]), 1), program);
    run_until(&mut simulation, PROMISED / 2);
    simulation.cut(end, end + 87);
    while *finished.borrow() < NODES {
        assert!(simulation.step(3 * PROMISED), "a call is late");
    }
}

#[test]
fn a_cut_link_fails_none_of_them_whether_or_not_their_calls_need_it() {
    let (barrier, long) = ((Collective::Barrier, 0), (Collective::Broadcast { root: SOUGHT }, 256 << 10));
    a_cut_fails_nobody(&[barrier], SOUGHT);
    a_cut_fails_nobody(&[long], 20);
    a_cut_fails_nobody(&[barrier, barrier, (Collective::Alltoall, 4096)], 20);
}

/// 200 nodes wait for [`SOUGHT`] in a barrier, which a transpose follows. The two ends of a link are late for that.
/// The link is cut, which must fail nobody, and one of its ends is cut off 3 s later. Unless the others `start_both`
/// calls at once, the barrier ends as the link is cut.
fn a_cut_link_and_then_a_lost_end_fail_in_time(start_both: bool) {
    const NODES: usize = 200;
    const LINK: [Rank; 2] = [20, 107];
    const CUT_AT: Duration = Duration::from_secs(3);
    const LOST_AT: Duration = Duration::from_secs(6);
    let failed = RefCell::new(0);
    let program = async |caller: Caller| {
        let (world, me) = (caller.world().await, caller.me());
        caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
        if me == SOUGHT {
            caller.compute(if start_both { 100 * PROMISED } else { CUT_AT - caller.now() }).await;
        }
        let call = Call::new(Collective::Alltoall, 4096);
        let transpose = || caller.collective(world, call.clone(), &vec![0; 4096 * NODES]);
        let barrier = caller.collective(world, Call::BARRIER, &[]);
        let started = (start_both && !LINK.contains(&me)).then(transpose);
        _ = caller.finish(barrier).await;
        if !LINK.contains(&me) {
            caller.finish(started.unwrap_or_else(transpose)).await.unwrap_err();
            *failed.borrow_mut() += 1;
        }
        caller.compute(100 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; NODES]), 1), program);
    run_until(&mut simulation, CUT_AT);
    simulation.set_cut(LINK[0], LINK[1], true);
    run_until(&mut simulation, LOST_AT);
    assert_eq!(*failed.borrow(), 0, "a link with a way round has failed a call");
    (0..NODES).filter(|&it| it != LINK[0]).for_each(|node| simulation.set_cut(LINK[0], node, true));
    while *failed.borrow() < NODES - LINK.len() - usize::from(start_both) {
        assert!(simulation.step(LOST_AT + PROMISED), "the error is late");
    }
}

#[test]
fn two_faults_are_found_in_time_if_the_next_call_needs_the_link() {
    a_cut_link_and_then_a_lost_end_fail_in_time(false);
}

#[test]
fn also_if_only_other_members_have_started_that_call() {
    a_cut_link_and_then_a_lost_end_fail_in_time(true);
}

#[test]
fn all_learn_of_its_pause_in_time() {
    fails_in_time(|simulation| simulation.set_paused(SOUGHT, true), |_| true);
}

#[test]
fn they_do_so_though_their_deputies_pause_with_it() {
    let is_paused = |rank| rank == SOUGHT || rank % RANKS_A_NODE >= RANKS_A_NODE / 2;
    fails_in_time(
        |simulation| {
            (0..SIZE).filter(|&rank| is_paused(rank)).for_each(|rank| simulation.set_paused(rank, true))
        },
        |rank| !is_paused(rank),
    );
}

#[test]
fn a_node_whose_tcp_passes_nowhere_learns_of_that_in_time() {
    for is_deaf in [false, true] {
        let swallow = |simulation: &mut Simulation| {
            for other in 0..NODES - 1 {
                let (from, to) = if is_deaf { (other, NODES - 1) } else { (NODES - 1, other) };
                simulation.open_black_hole(from, to);
            }
        };
        fails_in_time(swallow, |rank| rank / RANKS_A_NODE == NODES - 1);
    }
}

#[test]
fn a_cut_of_one_link_either_way_fails_nobody() {
    for ((from, to), moment) in
        [(0, NODES - 1), (NODES - 1, 0)].into_iter().flat_map(|it| MOMENTS.map(|at| (it, at)))
    {
        let failed_at = crowd(|simulation| {
            run_until(simulation, moment);
            simulation.cut(from, to);
            run_until(simulation, 2 * PROMISED);
        });
        assert!(failed_at.iter().all(Option::is_none));
    }
}

#[test]
fn paused_deputies_fail_nobody() {
    let failed_at = crowd(|simulation| {
        run_until(simulation, MOMENTS[1]);
        (SIZE - RANKS_A_NODE / 2..SIZE).for_each(|rank| simulation.set_paused(rank, true));
        run_until(simulation, 2 * PROMISED);
    });
    assert!(failed_at.iter().all(Option::is_none));
}

/// The waiter's only neighbour in the tree is paused, and wakes just before it would be blamed.
#[test]
fn a_slow_first_rank_hides_no_failure_from_its_node() {
    let (first, waiter) = (SIZE - RANKS_A_NODE, SIZE - 1);
    let failed_at = RefCell::new(None);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == waiter {
            caller.run(|engine| engine.duplicate(world)).await.unwrap_err();
            failed_at.replace(Some(caller.now()));
        }
        caller.compute(100 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[RANKS_A_NODE; NODES]), 1), program);
    [first, SOUGHT].into_iter().for_each(|rank| simulation.set_paused(rank, true));
    run_until(&mut simulation, Duration::from_secs(6));
    simulation.set_paused(first, false);
    run_until(&mut simulation, PROMISED);
    assert!(failed_at.borrow().is_some());
}
