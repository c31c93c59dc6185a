//! Finalizing sees freed receives through, and does not wait for those that cannot match.

use std::cell::Cell;
use std::time::Duration;

use shoal_engine::{Buffer, Engine, GroupId, SendMode, Tag};
use shoal_plan::{Layout, Rank};
use shoal_sim::fabric::Memory;
use shoal_sim::{Caller, Setup, Simulation};

const SECOND: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_secs(60);
const LAYOUTS: [&[usize]; 5] = [&[1], &[2], &[1, 1], &[3, 1], &[2, 2, 1]];

/// Returns the buffer.
fn receive_freed(caller: &Caller, group: GroupId, from: Option<Rank>, tag: Tag, bytes: usize) -> Memory {
    let buffer = Buffer { bytes, memory: Memory::from(vec![!0; bytes]) };
    let receive = caller.with(|engine| engine.receive(group, from, Some(tag), buffer.clone()));
    // Every other one is half of an `MPI_Isendrecv`.
    let whole = |engine: &mut Engine<_>| engine.pair(group, None, Some(receive));
    let request = if tag % 2 == 1 { caller.with(whole) } else { receive };
    caller.with(|engine| engine.detach(request));
    buffer.memory
}

fn send_freed(caller: &Caller, group: GroupId, to: Rank, tag: Tag, bytes: usize) {
    let send = caller.send(group, to, tag, vec![tag as u8; bytes], SendMode::Standard);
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
            caller.run(Engine::finalize).await.unwrap();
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
