//! Finalizing sees freed receives through, and does not wait for those that cannot match.

use std::cell::Cell;
use std::time::Duration;

use shoal_engine::{Engine, ErrorKind, SendMode};
use shoal_plan::{Layout, Rank};
use shoal_sim::fabric::Memory;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{Buffer, CommId, Tag};

const SECOND: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_secs(60);
const LAYOUTS: [&[usize]; 5] = [&[1], &[2], &[1, 1], &[3, 1], &[2, 2, 1]];

/// Returns the buffer.
fn receive_freed(caller: &Caller, comm: CommId, from: Option<Rank>, tag: Tag, bytes: usize) -> Memory {
    let buffer = Buffer { bytes, memory: Memory::from(vec![!0; bytes]) };
    let receive = caller.with(|engine| engine.receive(comm, from, Some(tag), buffer.clone()));
    // Every other one is half of an `MPI_Isendrecv`.
    let whole = |engine: &mut Engine<_>| engine.pair(comm, None, Some(receive));
    let request = if tag % 2 == 1 { caller.with(whole) } else { receive };
    caller.with(|engine| engine.detach(request));
    buffer.memory
}

fn send_freed(caller: &Caller, comm: CommId, to: Rank, tag: Tag, bytes: usize) {
    let send = caller.send(comm, to, tag, vec![tag as u8; bytes], SendMode::Standard);
    caller.with(|engine| engine.detach(send.request));
}

/// Each rank sends the next so many messages, of which the next receives the last first. Rank 0 is late.
fn ring(sizes: &[usize], (messages, bytes): (Tag, usize), variant: u64) {
    let [is_wild, has_strays, has_spare] = [1, 2, 4].map(|bit| variant & bit != 0);
    let (mut setup, finished) = (Setup::new(&Layout::block(sizes), variant), Cell::new(0));
    let size = setup.nodes.len();
    if has_spare {
        setup.nodes.push(0);
        setup.spares = 1;
    }
    let program = async |caller: Caller| {
        if caller.me() == size {
            return caller.compute(20 * SECOND).await;
        }
        let (world, me) = (caller.world().await, caller.me());
        let (next, from) = ((me + 1) % size, Some((me + size - 1) % size).filter(|_| !is_wild));
        let receive = |tag| (tag, receive_freed(&caller, world, from, tag, bytes));
        let buffers: Vec<_> = (0..messages).rev().map(receive).collect();
        caller.compute(u32::from(me == 0) * 12 * SECOND).await;
        (0..messages).for_each(|tag| send_freed(&caller, world, next, tag, bytes));
        if has_strays {
            receive_freed(&caller, world, from, 1000, bytes);
            (0..messages).for_each(|_| send_freed(&caller, world, next, 1001, bytes));
        }
        caller.run(Engine::finalize).await.unwrap();
        for (tag, buffer) in buffers {
            assert!(
                buffer.withdraw() == vec![tag as u8; bytes],
                "{sizes:?}, {bytes} bytes, variant {variant}"
            );
        }
        finished.set(finished.get() + 1);
    };
    let mut simulation = Simulation::new(&setup, program);
    while simulation.step(18 * SECOND) {}
    assert_eq!(finished.get(), size, "{sizes:?}, {bytes} bytes, variant {variant}");
}

#[test]
fn freed_receives_get_their_messages_and_those_with_none_hold_up_nobody() {
    for sizes in LAYOUTS {
        for shape in [(1, 8), (1, 2 << 20), (64, 32 << 10)] {
            (0..8).for_each(|variant| ring(sizes, shape, variant));
        }
    }
}

#[test]
fn a_freed_receive_does_not_outlast_a_fault_of_its_sender() {
    for (from, is_killed) in [(Some(2), false), (Some(2), true), (None, false), (None, true)] {
        let finished = Cell::new(0);
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() == 2 {
                return caller.compute(LIMIT).await;
            }
            receive_freed(&caller, world, from, 0, 8);
            assert_eq!(caller.run(Engine::finalize).await.unwrap_err().culprit(), Some(2));
            finished.set(finished.get() + 1);
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1, 1, 2]), 0), program);
        while simulation.step(2 * SECOND) {}
        if is_killed {
            simulation.kill(2)
        } else {
            simulation.set_paused(2, true)
        }
        while simulation.step(12 * SECOND) {}
        assert_eq!(finished.get(), 3, "from {from:?}, killed: {is_killed}");
    }
}

/// Rank 0 finalizes with a receive pending. Rank 1 waits for it in vain, perhaps after it has sent something late.
#[test]
fn a_pending_receive_does_not_hide_that_a_rank_has_finalized() {
    const BYTES: usize = 2 << 20;
    let run = |sizes: &[usize], variant: u64| {
        let [listens_to_all, waits_for_any, sends_late] = [1, 2, 4].map(|bit| variant & bit != 0);
        let finished = Cell::new(0);
        let program = async |caller: Caller| {
            let (world, me) = (caller.world().await, caller.me());
            let from = Some(1).filter(|_| !listens_to_all);
            let buffers =
                (me == 0).then(|| [2, 4].map(|tag| receive_freed(&caller, world, from, tag, BYTES)));
            if me == 1 {
                let in_vain = caller.receive(world, Some(0).filter(|_| !waits_for_any), Some(7), 8);
                if sends_late {
                    caller.compute(4 * SECOND).await;
                    caller
                        .finish(caller.send(world, 0, 2, vec![2; BYTES], SendMode::Standard))
                        .await
                        .unwrap();
                }
                assert_eq!(caller.finish(in_vain).await.unwrap_err().kind, ErrorKind::ProcessFailed);
            }
            caller.run(Engine::finalize).await.unwrap();
            if let Some([late, _]) = buffers.filter(|_| sends_late) {
                assert!(late.withdraw() == vec![2; BYTES], "{sizes:?}, variant {variant}");
            }
            finished.set(finished.get() + 1);
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(sizes), variant), program);
        while simulation.step(10 * SECOND) {}
        assert_eq!(finished.get(), sizes.iter().sum::<usize>(), "{sizes:?}, variant {variant}");
    };
    for sizes in &LAYOUTS[1..] {
        (0..8).for_each(|variant| run(sizes, variant));
    }
}

/// Rank 0 leaves with these requests, none of which rank 1 matches by the wait that is tried.
fn leave_strays(caller: &Caller, comm: CommId, strays: u64) {
    if strays & 1 != 0 {
        send_freed(caller, comm, 1, 2, 2 << 20);
    }
    if strays & 2 != 0 {
        receive_freed(caller, comm, Some(1).filter(|_| strays & 1 != 0), 4, 8);
    }
    if strays & 4 != 0 {
        // More than the credit allows, so that some are held.
        (0..400).for_each(|_| send_freed(caller, comm, 1, 6, 32 << 10));
    }
}

#[test]
fn no_leftover_request_hides_that_a_rank_has_left() {
    let run = |sizes: &[usize], strays: u64, wait: u64, only_frees: bool| {
        let finished = Cell::new(0);
        let program = async |caller: Caller| {
            let comm = caller.split(caller.world().await, 0).await.unwrap();
            if caller.me() == 0 {
                leave_strays(&caller, comm, strays);
            }
            if caller.me() == 1 {
                let from = Some(0).filter(|_| wait != 1);
                let error = match wait {
                    0 | 1 => caller.finish(caller.receive(comm, from, Some(7), 8)).await.unwrap_err(),
                    2 => caller
                        .finish(caller.send(comm, 0, 7, vec![7], SendMode::Synchronous))
                        .await
                        .unwrap_err(),
                    _ => {
                        (0..400).for_each(|_| send_freed(&caller, comm, 0, 9, 32 << 10));
                        let send = caller.send(comm, 0, 7, vec![7; 2 << 20], SendMode::Standard);
                        caller.finish(send).await.unwrap_err()
                    }
                };
                assert!(error.kind == ErrorKind::ProcessFailed && caller.now() < 5 * SECOND, "{error}");
            } else if only_frees {
                caller.with(|engine| engine.free(comm));
                caller.compute(6 * SECOND).await;
            }
            caller.run(Engine::finalize).await.unwrap();
            finished.set(finished.get() + 1);
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(sizes), strays), program);
        while simulation.step(10 * SECOND) {}
        let case = format!("{sizes:?}, strays {strays}, wait {wait}, only frees: {only_frees}");
        assert_eq!(finished.get(), sizes.iter().sum::<usize>(), "{case}");
    };
    for sizes in [&[2][..], &[1, 2]] {
        for strays in [1, 2, 3, 4, 7] {
            (0..8).for_each(|variant| run(sizes, strays, variant / 2, variant % 2 == 1));
        }
    }
}

/// Each of rank 1's requests is made long after it has been told that rank 0 has left, and still finds its match.
#[test]
fn leftover_requests_can_be_matched_after_a_wait_has_failed_beside_them() {
    for sizes in [&[2][..], &[1, 1]] {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() == 0 {
                leave_strays(&caller, world, 7);
                send_freed(&caller, world, 1, 8, 8);
            } else {
                let _keeps_asking = caller.receive(world, Some(0), Some(9), 8);
                for (tag, bytes) in [(8, 8), (2, 2 << 20), (6, 32 << 10)] {
                    caller.finish(caller.receive(world, Some(0), Some(7), 8)).await.unwrap_err();
                    caller.finish(caller.receive(world, Some(0), Some(tag), bytes)).await.unwrap();
                }
                caller.compute(3 * SECOND).await;
                caller.finish(caller.send(world, 0, 4, vec![4], SendMode::Synchronous)).await.unwrap();
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(sizes), 0), program).run(LIMIT);
    }
}

/// The last rank but one stops while the others finalize. Its neighbour, which runs their node's agent, may come late.
#[test]
fn a_pause_holds_up_finalizing_only_once_though_its_node_is_the_first_to_leave() {
    for sizes in [&[1, 1, 2][..], &[1, 1, 1, 1, 1, 3]] {
        for seed in 0..12 {
            let (size, finished) = (sizes.iter().sum::<usize>(), Cell::new(0));
            let program = async |caller: Caller| {
                caller.world().await;
                if caller.me() == size - 2 {
                    return caller.compute(LIMIT).await;
                }
                caller
                    .compute(u32::from(caller.me() == size - 1) * [0, 9, 10][seed as usize % 3] * SECOND)
                    .await;
                assert_eq!(caller.run(Engine::finalize).await.unwrap_err().culprit(), Some(size - 2));
                finished.set(finished.get() + 1);
            };
            let mut simulation = Simulation::new(&Setup::new(&Layout::block(sizes), seed), program);
            while simulation.step(2 * SECOND) {}
            simulation.set_paused(size - 2, true);
            while simulation.step(12 * SECOND) {}
            assert_eq!(finished.get(), size - 1, "{sizes:?}, seed {seed}");
        }
    }
}

/// Rank 2 stops beside an idle spare. Rank 0 hears of their node only through rank 1, which leaves as soon as it may.
#[test]
fn so_it_does_beside_an_idle_spare_whose_node_is_heard_at_second_hand() {
    for seed in 0..100 {
        let finished = Cell::new(0);
        let program = async |caller: Caller| {
            caller.world().await;
            if caller.me() == 2 {
                return caller.compute(LIMIT).await;
            }
            assert_eq!(caller.run(Engine::finalize).await.unwrap_err().culprit(), Some(2));
            finished.set(finished.get() + 1);
        };
        let mut setup = Setup { spares: 1, ..Setup::new(&Layout::block(&[1, 1, 2]), seed) };
        setup.hardware.datagram_delay = SECOND / 20;
        let mut simulation = Simulation::new(&setup, program);
        let fault_at = 2 * SECOND + SECOND / 100 * seed as u32;
        while simulation.step(fault_at) {}
        simulation.set_cut(0, 2, true);
        simulation.set_paused(2, true);
        while simulation.step(fault_at + 10 * SECOND) {}
        assert_eq!(finished.get(), 2, "seed {seed}");
    }
}

/// Rank 3 stops beside the spare, which rank 1 takes in place of rank 2: before, as or after the pause becomes a silence.
/// Rank 1 then finalizes or dies. Rank 0 has been finalizing all along, and may hear of the spare only at second hand.
#[test]
fn nobody_finalizes_while_a_spare_works_beside_a_pause() {
    for seed in 0..200 {
        let (is_cut, recruiter_dies) = (seed % 3 == 1, seed % 3 == 2);
        let (fault_at, work) = (2 * SECOND, 15 * SECOND);
        let rebuild_at = fault_at + SECOND / 20 * seed as u32;
        let (has_rebuilt, has_worked, finished) = (Cell::new(false), Cell::new(false), Cell::new(0));
        let program = async |caller: Caller| {
            let (world, me) = (caller.world().await, caller.me());
            if me == 4 {
                caller.compute(work).await;
                has_worked.set(true);
            } else {
                let team = caller.split(world, u8::from(me == 1 || me == 2)).await.unwrap();
                if me == 1 {
                    caller.compute(rebuild_at - caller.now()).await;
                    caller.run(|engine| engine.rebuild(team)).await.unwrap();
                    has_rebuilt.set(true);
                } else if me > 1 {
                    return caller.compute(LIMIT).await;
                }
            }
            caller.run(Engine::finalize).await.unwrap_err();
            assert!(has_worked.get(), "seed {seed}: process {me} has left at {:?}", caller.now());
            finished.set(finished.get() + 1);
        };
        let mut setup = Setup { spares: 1, ..Setup::new(&Layout::block(&[1, 2, 2]), seed) };
        setup.hardware.datagram_delay = SECOND / 20;
        let mut simulation = Simulation::new(&setup, program);
        while simulation.step(fault_at) {}
        simulation.kill(2);
        simulation.set_paused(3, true);
        if is_cut {
            simulation.set_cut(0, 2, true);
        }
        while !has_rebuilt.get() && simulation.step(LIMIT) {}
        if recruiter_dies {
            simulation.kill(1);
        }
        while simulation.step(rebuild_at + work + 15 * SECOND) {}
        assert_eq!(finished.get(), 3 - usize::from(recruiter_dies), "seed {seed}");
    }
}
