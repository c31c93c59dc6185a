//! What becomes of a collective that reads lent buffers when a loan goes wrong.

use std::time::Duration;

use shoal_engine::{Engine, ErrorKind, Outcome, SendMode};
use shoal_plan::{Call, Collective, Layout};
use shoal_sim::cases::{SINGLE_COPY_RANKS, with_single_copy};
use shoal_sim::fabric::Memory;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::Buffer;

const LIMIT: Duration = Duration::from_secs(60);
const BYTES: usize = 4 << 20;
const BROADCAST: Call = Call::new(Collective::Broadcast { root: 0 }, BYTES);

/// While rank 1 is in the middle of reading.
const MIDWAY: Duration = Duration::from_millis(5);

fn setup() -> Setup {
    let mut setup = Setup::new(&Layout::block(&[2]), 0);
    setup.hardware.copy_bytes_per_second = 1e8;
    Setup {
        machine: with_single_copy(setup.machine),
        algorithm: Some(SINGLE_COPY_RANKS[1].to_owned()),
        ..setup
    }
}

#[test]
fn a_lender_whose_call_fails_takes_its_buffer_back_and_the_reader_learns_why() {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let pending = caller.collective(world, BROADCAST, &vec![7; BYTES]);
        if caller.me() == 0 {
            caller.compute(MIDWAY).await;
            caller.with(|engine| engine.revoke(world));
        }
        assert_eq!(caller.finish(pending).await.unwrap_err().kind, ErrorKind::Revoked);
        caller.compute(LIMIT / 10).await;
    };
    let mut setup = setup();
    setup.hardware.datagram_delay = Duration::from_secs(2);
    Simulation::new(&setup, program).run(LIMIT);
}

#[test]
fn a_failure_in_one_group_leaves_the_loans_of_another_standing() {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let Ok(Outcome::Created(doomed)) = caller.run(|engine| engine.duplicate(world)).await else {
            panic!()
        };
        let pending = caller.collective(world, BROADCAST, &vec![7; BYTES]);
        if caller.me() == 0 {
            let lost = caller.collective(doomed, BROADCAST, &vec![8; BYTES]);
            caller.compute(MIDWAY).await;
            caller.with(|engine| engine.revoke(doomed));
            caller.finish(lost).await.unwrap_err();
        }
        assert!(caller.finish(pending).await.unwrap().1 == vec![7; BYTES]);
        caller.run(Engine::finalize).await.ok();
    };
    Simulation::new(&setup(), program).run(LIMIT);
}

#[test]
fn a_loan_that_the_system_refuses_fails_the_call_everywhere() {
    let program = async |caller: Caller| {
        let pending = caller.collective(caller.world().await, BROADCAST, &vec![7; BYTES]);
        let error = caller.finish(pending).await.unwrap_err();
        assert!(error.to_string().contains("SHOAL_SINGLE_COPY"), "{error}");
        caller.compute(LIMIT / 10).await;
    };
    let mut setup = setup();
    setup.hardware.single_copy = false;
    Simulation::new(&setup, program).run(LIMIT);
}

/// The reader is paused for so long that the lender finalizes without it, and it wakes before the news of that.
#[test]
fn a_sender_that_finalizes_without_its_receiver_takes_its_buffer_back() {
    const WAKING: Duration = Duration::from_secs(12);
    for start in (1..11).map(Duration::from_secs) {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() == 0 {
                caller.compute(start).await;
                let data = Buffer { memory: Memory::from(vec![7; BYTES]), bytes: BYTES };
                let send = caller.with(|engine| engine.send(world, 1, 0, data.clone(), SendMode::Standard));
                caller.with(|engine| engine.detach(send));
                assert_eq!(caller.run(Engine::finalize).await.unwrap_err().culprit(), Some(1));
                assert!(caller.now() < WAKING && caller.with(|engine| engine.is_complete(send)));
                data.memory.withdraw();
                caller.compute(LIMIT / 2).await;
            } else {
                caller.finish(caller.receive(world, Some(0), None, BYTES)).await.unwrap_err();
                assert!(caller.now() < WAKING + Duration::from_secs(10));
            }
        };
        let mut simulation = Simulation::new(&setup(), program);
        for (time, is_paused) in [(Duration::from_millis(500), true), (WAKING, false)] {
            while simulation.step(time) {}
            simulation.set_paused(1, is_paused);
        }
        simulation.run(LIMIT);
    }
}
