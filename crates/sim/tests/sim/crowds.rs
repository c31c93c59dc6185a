//! A crowd that waits for one member neither buries it in probes nor is late to learn of its failure.

use std::cell::RefCell;
use std::time::Duration;

use shoal_engine::SendMode;
use shoal_plan::{Call, Collective, Layout, Rank};
use shoal_sim::faults::BUDGET_PACKETS_PER_SECOND;
use shoal_sim::{Caller, Setup, Simulation};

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

/// Soundings come on top of the agents' packets. On the wire those of 200 nodes were up to 40 a second.
#[test]
fn so_do_200_nodes_that_wait_in_a_short_collective_with_room_for_their_soundings() {
    const SOUNDINGS_PER_SECOND: u32 = 40;
    let each_second = packets_of_200_waiting_nodes();
    assert!(
        each_second + SOUNDINGS_PER_SECOND <= BUDGET_PACKETS_PER_SECOND,
        "{each_second} packets a second"
    );
}

/// It is 156, and those relays would add about 17.
#[test]
fn no_relay_brings_them_a_question_that_they_ask_themselves() {
    let each_second = packets_of_200_waiting_nodes();
    assert!(each_second <= 159, "{each_second} packets a second");
}

/// 200 nodes wait for [`SOUGHT`] in `calls`, and a link is cut just after `prober` has tried it. Returns how soon all have failed.
fn time_to_find_a_cut(calls: &[Call], prober: Rank) -> Duration {
    const NODES: usize = 200;
    const PROBE_TIMEOUT: Duration = Duration::from_millis(6500);
    let ends_after_cut = |at: Duration| {
        let ends = RefCell::new(Vec::new());
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
            caller.compute(if caller.me() == SOUGHT { 100 * PROMISED } else { Duration::ZERO }).await;
            let start = |call: &Call| {
                caller.collective(world, call.clone(), &vec![0; call.contribution_bytes(caller.me(), NODES)])
            };
            for pending in calls.iter().map(start).collect::<Vec<_>>() {
                caller.finish(pending).await.unwrap_err();
            }
            ends.borrow_mut().push(caller.now());
            caller.compute(100 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; NODES]), 1), program);
        run_until(&mut simulation, at);
        simulation.cut(prober, prober + 87);
        while ends.borrow().len() < NODES - 1 {
            assert!(simulation.step(at + PROMISED), "the error is late");
        }
        ends.take()
    };
    // A first run shows when the link is probed.
    let at = ends_after_cut(PROMISED / 2)[0] - PROBE_TIMEOUT + Duration::from_millis(10);
    ends_after_cut(at)[NODES - 2] - at
}

#[test]
fn a_cut_link_is_found_with_room_for_a_second_fault_even_if_their_calls_do_not_need_it() {
    let (barrier, long) = (Call::BARRIER, Call::new(Collective::Broadcast { root: SOUGHT }, 256 << 10));
    for (calls, prober) in [
        (vec![barrier.clone()], 20),
        (vec![barrier.clone()], SOUGHT),
        (vec![barrier; 2], 20),
        (vec![long], 20),
    ] {
        let time = time_to_find_a_cut(&calls, prober);
        assert!(time < Duration::from_millis(8400), "{time:?} by rank {prober} in {calls:?}");
    }
}

/// 200 nodes wait for [`SOUGHT`] in a barrier, which a transpose follows. The two ends of a link are late for that.
/// The link is cut just after a probe, and its prober is cut off 3 s later. Unless the others `start_both` calls at once,
/// the barrier ends as the link is cut.
fn a_link_that_only_the_next_call_needs_fails_in_time(start_both: bool) {
    const NODES: usize = 200;
    const LINK: [Rank; 2] = [20, 107];
    const PROBE_TIMEOUT: Duration = Duration::from_millis(6500);
    let ends_after_cut = |at: Duration, is_rehearsal: bool| {
        let ends = RefCell::new(Vec::new());
        let program = async |caller: Caller| {
            let (world, me) = (caller.world().await, caller.me());
            caller.finish(caller.collective(world, Call::BARRIER, &[])).await.unwrap();
            if me == SOUGHT {
                caller
                    .compute(if start_both || is_rehearsal { 100 * PROMISED } else { at - caller.now() })
                    .await;
            }
            let call = Call::new(Collective::Alltoall, 4096);
            let transpose = || caller.collective(world, call.clone(), &vec![0; 4096 * NODES]);
            let barrier = caller.collective(world, Call::BARRIER, &[]);
            let started = (start_both && !LINK.contains(&me)).then(transpose);
            _ = caller.finish(barrier).await;
            if !LINK.contains(&me) {
                caller.finish(started.unwrap_or_else(transpose)).await.unwrap_err();
                ends.borrow_mut().push(caller.now());
            }
            caller.compute(100 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; NODES]), 1), program);
        run_until(&mut simulation, at);
        simulation.set_cut(LINK[0], LINK[1], true);
        if !is_rehearsal {
            run_until(&mut simulation, at + Duration::from_secs(3));
            (0..NODES).filter(|&it| it != LINK[0]).for_each(|node| simulation.set_cut(LINK[0], node, true));
        }
        while ends.borrow().len() < NODES - LINK.len() - usize::from(start_both || is_rehearsal) {
            assert!(simulation.step(at + PROMISED), "the error is late");
        }
        ends.take()
    };
    // A rehearsal shows when the link is probed.
    let probed_at = ends_after_cut(Duration::from_secs(3), true)[0] - PROBE_TIMEOUT;
    ends_after_cut(probed_at + Duration::from_millis(10), false);
}

#[test]
fn two_faults_are_found_in_time_if_the_next_call_needs_the_link() {
    a_link_that_only_the_next_call_needs_fails_in_time(false);
}

#[test]
fn also_if_only_other_members_have_started_that_call() {
    a_link_that_only_the_next_call_needs_fails_in_time(true);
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
fn one_node_learns_in_time_of_a_cut_either_way() {
    for (from, to) in [(0, NODES - 1), (NODES - 1, 0)] {
        fails_in_time(|simulation| simulation.cut(from, to), |rank| rank / RANKS_A_NODE == NODES - 1);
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
