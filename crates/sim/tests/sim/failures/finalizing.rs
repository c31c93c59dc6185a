//! Which losses fail finalizing. The soak's oracles and tests/programs/finalizing.c have the common cases.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use shoal_engine::{Engine, SendMode};
use shoal_plan::Layout;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{CommId, Process};

const SECOND: Duration = Duration::from_secs(1);

/// Three nodes have a process each, and `fault` strikes after a second. Returns the processes that came out of
/// finalizing, each with whether that succeeded.
fn finalize_after(
    spares: usize,
    fault: impl FnOnce(&mut Simulation),
    work: impl AsyncFn(&Caller),
) -> Vec<(Process, bool)> {
    let results = RefCell::new(BTreeMap::new());
    let program = async |caller: Caller| {
        caller.world().await;
        work(&caller).await;
        let result = caller.run(Engine::finalize).await;
        results.borrow_mut().insert(caller.me(), result.is_ok());
    };
    let mut simulation =
        Simulation::new(&Setup { spares, ..Setup::new(&Layout::block(&[1, 1, 1]), 0) }, program);
    while simulation.step(SECOND) {}
    fault(&mut simulation);
    while simulation.step(30 * SECOND) {}
    results.take().into_iter().collect()
}

fn lose_process_2(simulation: &mut Simulation, is_killed: bool) {
    if is_killed { simulation.kill(2) } else { simulation.set_paused(2, true) }
}

#[test]
fn neither_an_idle_spare_counts_nor_a_rank_that_was_already_finalizing() {
    for (spares, is_killed) in [(0, false), (0, true), (1, false), (1, true)] {
        let work = async |caller: &Caller| caller.compute(u32::from(caller.me() < 2) * 2 * SECOND).await;
        let results = finalize_after(spares, |it| lose_process_2(it, is_killed), work);
        assert_eq!(results, [(0, true), (1, true)], "{spares} spares, killed: {is_killed}");
    }
}

#[test]
fn a_spare_counts_once_it_has_a_rank() {
    for is_killed in [false, true] {
        let faults = |simulation: &mut Simulation| {
            simulation.kill(1);
            while simulation.step(4 * SECOND) {}
            lose_process_2(simulation, is_killed);
        };
        let work = async |caller: &Caller| {
            if caller.me() > 0 {
                return caller.compute(60 * SECOND).await;
            }
            let world = caller.world().await;
            caller.run(|engine| engine.rebuild(world)).await.unwrap();
        };
        assert_eq!(finalize_after(1, faults, work), [(0, false)], "killed: {is_killed}");
    }
}

/// Only heartbeats go round the link, so nobody is silent. One message leaves at once, and of 40 some wait as copies.
#[test]
fn a_completed_send_that_a_broken_link_has_lost_fails_it_at_both_ends_unless_they_recover() {
    for (messages, recovers) in [(1, false), (40, false), (40, true)] {
        let work = async |caller: &Caller| {
            let world = caller.world().await;
            caller.compute(2 * SECOND).await;
            if caller.me() == 0 {
                for _ in 0..messages {
                    let send = caller.send(world, 1, 0, vec![0; messages * 1000], SendMode::Standard);
                    caller.finish(send).await.unwrap();
                }
            } else if caller.me() == 1 {
                caller.finish(caller.receive(world, Some(0), Some(0), messages * 1000)).await.unwrap_err();
            }
            if recovers {
                caller.run(|engine| engine.shrink(world)).await.unwrap();
            }
        };
        let cut = |it: &mut Simulation| {
            it.refuse_relays();
            it.set_cut(0, 1, true);
        };
        let results = finalize_after(0, cut, work);
        assert_eq!(results, [(0, recovers), (1, recovers), (2, true)], "{messages} messages");
    }
}

/// Each rank sends to the next: long before the outage, too late to be acknowledged, or in it.
#[test]
fn an_outage_that_a_repeated_agree_has_ridden_out_fails_it_only_if_a_message_was_lost() {
    for (sent_at_ms, bytes, is_lost) in
        [(0, 8, false), (2900, 8, false), (2900, 300_000, false), (3100, 8, true)]
    {
        let work = async |caller: &Caller| {
            let world = caller.world().await;
            caller.compute(Duration::from_millis(sent_at_ms)).await;
            let receive = caller.receive(world, Some((caller.me() + 2) % 3), Some(0), bytes);
            let send = caller.send(world, (caller.me() + 1) % 3, 0, vec![0; bytes], SendMode::Standard);
            caller.finish(send).await.unwrap();
            assert_eq!(caller.finish(receive).await.is_err(), is_lost);
            caller.compute(4 * SECOND).await;
            while caller.run(|engine| engine.agree(world, 1)).await.is_err() {}
        };
        let outage = |simulation: &mut Simulation| {
            for (at, is_cut) in [(3 * SECOND, true), (18 * SECOND, false)] {
                while simulation.step(at) {}
                (0..3).for_each(|node| simulation.set_cut(node, (node + 1) % 3, is_cut));
            }
        };
        let expected = [0, 1, 2].map(|process| (process, !is_lost));
        assert_eq!(finalize_after(0, outage, work), expected, "sent at {sent_at_ms} ms");
    }
}

/// Each rank sends to the one that is `distance` above it. All finalize at once, so each waits for one that is waiting.
#[test]
fn freed_sends_fail_it_unless_they_are_received() {
    const BYTES: usize = 1 << 20;
    for (distance, received_tag) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let work = async |caller: &Caller| {
            let world = caller.world().await;
            let send =
                caller.send(world, (caller.me() + distance) % 3, 0, vec![0; BYTES], SendMode::Standard);
            for pending in [send, caller.receive(world, None, Some(received_tag), BYTES)] {
                caller.with(|engine| engine.free_request(pending.request));
            }
        };
        assert_eq!(finalize_after(0, |_| {}, work), [0, 1, 2].map(|process| (process, received_tag == 0)));
    }
}

/// The nodes stop and wake up to 2 s apart. Each rank reaches the call just before it stops, or as it wakes.
#[test]
fn a_suspension_of_the_whole_job_does_not_fail_it() {
    const NODES: usize = 5;
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (skew_ms, length_ms) = ([5, 500, 2000][rng.usize(..3)], [4000, 7000, 11_500][rng.usize(..3)]);
        let mut about = |at_ms: u64| Duration::from_millis(at_ms + rng.u64(..skew_ms));
        let work = [(); NODES].map(|()| about(1000 + seed % 2 * 2000));
        let mut changes: Vec<_> = (0..NODES)
            .flat_map(|process| [(about(1000), process, true), (about(1000 + length_ms), process, false)])
            .collect();
        changes.sort_unstable();
        let results = RefCell::new(Vec::new());
        let program = async |caller: Caller| {
            caller.world().await;
            caller.compute(work[caller.me()]).await;
            let result = caller.run(Engine::finalize).await;
            results.borrow_mut().push(result.map(drop));
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; NODES]), seed), program);
        for (at, process, is_paused) in changes {
            while simulation.step(at) {}
            simulation.set_paused(process, is_paused);
        }
        while simulation.step(30 * SECOND) {}
        assert_eq!(results.take(), vec![Ok(()); NODES], "seed {seed}");
    }
}

fn pause(simulation: &mut Simulation, process: Process, seconds: std::ops::Range<u32>) {
    for (at, is_paused) in [(seconds.start, true), (seconds.end, false)] {
        while simulation.step(at * SECOND) {}
        simulation.set_paused(process, is_paused);
    }
}

/// Node 0 is cut off from 3 s to 15 s.
fn outage(simulation: &mut Simulation) {
    for (at, is_cut) in [(3, true), (15, false)] {
        while simulation.step(at * SECOND) {}
        (1..3).for_each(|node| simulation.set_cut(0, node, is_cut));
    }
}

async fn send(caller: &Caller, comm: CommId, to: Process, bytes: usize) {
    caller.finish(caller.send(comm, to, 0, vec![0; bytes], SendMode::Standard)).await.unwrap();
}

async fn receives(caller: &Caller, comm: CommId, from: Process, bytes: usize) -> bool {
    caller.finish(caller.receive(comm, Some(from), Some(0), bytes)).await.is_ok()
}

#[test]
fn a_rank_has_not_finished_while_copies_of_its_sends_wait() {
    const BYTES: usize = 64 << 10;
    for is_killed in [false, true] {
        let work = async |caller: &Caller| {
            let world = caller.world().await;
            for _ in 0..if caller.me() == 2 { 40 } else { 0 } {
                send(caller, world, 0, BYTES).await;
            }
            if caller.me() == 0 {
                caller.compute(3 * SECOND).await;
                while receives(caller, world, 2, BYTES).await {}
            }
        };
        assert_eq!(finalize_after(0, |it| lose_process_2(it, is_killed), work), [(0, false), (1, false)]);
    }
}

/// The message has left its sender's engine, and a short cut holds it up until the sender dies.
#[test]
fn a_message_that_dies_with_a_sender_that_has_finalized_fails_it_for_the_receiver() {
    for (received_at, source) in [(2, Some(2)), (5, Some(2)), (2, None), (5, None)] {
        let work = async |caller: &Caller| {
            let world = caller.world().await;
            caller.compute(if caller.me() == 0 { received_at } else { 2 } * SECOND).await;
            match caller.me() {
                0 => _ = caller.finish(caller.receive(world, source, None, 8)).await.unwrap_err(),
                2 => send(caller, world, 0, 8).await,
                _ => {}
            }
        };
        let faults = |simulation: &mut Simulation| {
            simulation.set_cut(0, 2, true);
            while simulation.step(3 * SECOND) {}
            simulation.kill(2);
        };
        assert_eq!(finalize_after(0, faults, work), [(0, false), (1, true)]);
    }
}

#[test]
fn a_message_that_is_dropped_behind_a_long_one_fails_it() {
    let work = async |caller: &Caller| {
        let world = caller.world().await;
        if caller.me() == 0 {
            let long = caller.send(world, 1, 1, vec![0; 1 << 20], SendMode::Standard);
            send(caller, world, 1, 8).await;
            caller.finish(long).await.unwrap_err();
            caller.compute(8 * SECOND).await;
        } else if caller.me() == 1 {
            caller.finish(caller.receive(world, Some(0), Some(2), 8)).await.unwrap_err();
            assert!(!receives(caller, world, 0, 8).await);
        }
    };
    assert_eq!(finalize_after(0, |it| pause(it, 1, 3..13), work), [(0, false), (1, false), (2, true)]);
}

/// Rank 0 gives up rank 1, which never hears of that. All shrink the world, but go on using it.
#[test]
fn no_shrink_makes_up_for_a_message_that_is_lost_after_it() {
    for (shrinks_first, sends) in [(true, true), (false, true), (false, false)] {
        let work = async |caller: &Caller| {
            let world = caller.world().await;
            for is_first in [true, false] {
                if is_first == shrinks_first {
                    caller.run(|engine| engine.shrink(world)).await.unwrap();
                } else {
                    assert!(caller.me() != 0 || !receives(caller, world, 1, 8).await);
                    caller.compute(14 * SECOND - caller.now()).await;
                }
            }
            match caller.me() {
                0 if sends => assert!(!receives(caller, world, 1, 8).await),
                1 if sends => send(caller, world, 0, 8).await,
                _ => {}
            }
        };
        assert_eq!(finalize_after(0, |it| pause(it, 1, 1..12), work), [(0, !sends), (1, true), (2, true)]);
    }
}

/// Rank 0's message is stuck from before the shrink, and its link is given up only afterwards.
#[test]
fn a_shrink_makes_up_for_what_its_fault_later_does_to_a_communicator_that_is_left_behind() {
    let work = async |caller: &Caller| {
        let world = caller.world().await;
        caller.compute(2 * SECOND).await;
        if caller.me() == 0 {
            send(caller, world, 1, 8).await;
        }
        caller.with(|engine| engine.reject(world));
        caller.run(|engine| engine.shrink(world)).await.unwrap();
        caller.compute(12 * SECOND).await;
    };
    let cut = |it: &mut Simulation| {
        it.refuse_relays();
        it.set_cut(0, 1, true);
    };
    assert_eq!(finalize_after(0, cut, work), [0, 1, 2].map(|process| (process, true)));
}

/// After 4 s rank 0 sends to rank 1, and frees so many communicators that it forgets that one.
async fn send_and_forget(caller: &Caller) -> CommId {
    let (world, mut comms) = (caller.world().await, Vec::new());
    for _ in 0..70 {
        comms.push(caller.split(world, 0).await.unwrap());
    }
    caller.compute(4 * SECOND).await;
    if caller.me() == 0 {
        send(caller, comms[0], 1, 8).await;
        comms.iter().for_each(|&comm| caller.with(|engine| engine.free(comm)));
    }
    comms[0]
}

#[test]
fn a_message_that_is_stuck_fails_it_though_its_communicator_is_forgotten() {
    let work = async |caller: &Caller| {
        let comm = send_and_forget(caller).await;
        assert!(caller.me() != 1 || !receives(caller, comm, 0, 8).await);
    };
    let cut = |it: &mut Simulation| {
        while it.step(3 * SECOND) {}
        it.refuse_relays();
        it.set_cut(0, 1, true);
    };
    assert_eq!(finalize_after(0, cut, work), [(0, false), (1, false), (2, true)]);
}

#[test]
fn such_a_message_does_not_fail_it_if_it_arrives_after_an_outage() {
    let work = async |caller: &Caller| {
        let comm = send_and_forget(caller).await;
        caller.compute(20 * SECOND).await;
        assert!(caller.me() != 1 || receives(caller, comm, 0, 8).await);
    };
    assert_eq!(finalize_after(0, outage, work), [0, 1, 2].map(|process| (process, true)));
}

#[test]
fn no_acknowledgement_hides_a_message_that_a_wildcard_cannot_get() {
    for posts_first in [false, true] {
        let work = async |caller: &Caller| {
            let world = caller.world().await;
            assert!(caller.me() != 0 || !receives(caller, world, 1, 8).await);
            caller.compute(14 * SECOND - caller.now()).await;
            caller.with(|engine| engine.acknowledge(world, 3));
            let early = posts_first.then(|| caller.receive(world, None, None, 8));
            caller.run(|engine| engine.shrink(world)).await.unwrap();
            let receive = early.unwrap_or_else(|| caller.receive(world, None, None, 8));
            if caller.me() == 1 {
                send(caller, world, 0, 8).await;
            }
            caller.with(|engine| engine.cancel(receive.request));
        };
        assert_eq!(finalize_after(0, |it| pause(it, 1, 1..12), work), [(0, false), (1, true), (2, true)]);
    }
}

#[test]
fn a_freed_wildcard_receive_is_seen_through_after_an_acknowledged_death() {
    let work = async |caller: &Caller| {
        let world = caller.world().await;
        caller.compute(2 * SECOND).await;
        caller.with(|engine| engine.acknowledge(world, 1));
        if caller.me() == 0 {
            // It is too short, so finalizing fails if it gets its message.
            let receive = caller.receive(world, None, Some(0), 1);
            caller.with(|engine| engine.free_request(receive.request));
        } else {
            caller.compute(SECOND).await;
            send(caller, world, 0, 8).await;
        }
    };
    let faults = |simulation: &mut Simulation| {
        simulation.kill(2);
        simulation.open_black_hole(1, 0);
        while simulation.step(4 * SECOND) {}
        simulation.close_black_hole(1, 0);
    };
    assert_eq!(finalize_after(0, faults, work), [(0, false), (1, true)]);
}

#[test]
fn revoking_makes_up_for_a_failed_receive_but_not_for_completed_sends() {
    for sends in [0, 40] {
        let work = async |caller: &Caller| {
            let world = caller.world().await;
            if caller.me() == 0 {
                for _ in 0..sends {
                    send(caller, world, 1, 64 << 10).await;
                }
                assert!(!receives(caller, world, 1, 8).await);
                caller.with(|engine| engine.revoke(world));
            }
            caller.compute(15 * SECOND - caller.now()).await;
        };
        assert_eq!(
            finalize_after(0, |it| pause(it, 1, 1..12), work),
            [(0, sends == 0), (1, true), (2, true)]
        );
    }
}

#[test]
fn an_outage_that_has_only_just_ended_does_not_fail_it() {
    let work = async |caller: &Caller| {
        caller.world().await;
        caller.compute(15 * SECOND - caller.now()).await;
    };
    assert_eq!(finalize_after(0, outage, work), [0, 1, 2].map(|process| (process, true)));
}
