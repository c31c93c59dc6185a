//! Which losses fail finalizing. The soak's oracles and tests/programs/finalizing.c have the common cases.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use shoal_engine::{Engine, Process, SendMode};
use shoal_plan::Layout;
use shoal_sim::{Caller, Setup, Simulation};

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
fn a_completed_send_that_a_broken_link_has_lost_fails_it_unless_the_sender_recovers() {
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
        assert_eq!(results, [(0, recovers), (1, true), (2, true)], "{messages} messages");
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
