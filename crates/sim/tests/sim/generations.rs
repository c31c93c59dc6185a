//! `_from_group` calls work again after a fault, and never match a call from before a recovery.

use std::time::Duration;

use shoal_engine::{CommId, Error, ErrorKind, Outcome};
use shoal_plan::{Call, Layout};
use shoal_sim::{Caller, Setup, Simulation};

const SIZE: usize = 12;
const SECOND: Duration = Duration::from_secs(1);

/// The fault is set at 1 s, and lifted at 14 s.
fn simulate(fault: impl Fn(&mut Simulation, bool), program: impl AsyncFn(&Caller, CommId)) {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.compute(2 * SECOND).await;
        program(&caller, world).await;
        caller.compute(60 * SECOND - caller.now()).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[SIZE / 2; 2]), 1), program);
    for (seconds, is_on) in [(1, true), (14, false)] {
        while simulation.step(seconds * SECOND) {}
        fault(&mut simulation, is_on);
    }
    simulation.run(100 * SECOND);
}

/// Makes a communicator of all. If that succeeds, the communicator must work.
async fn create(caller: &Caller) -> Result<(), Error> {
    let group = caller.select(CommId::JOB, 0..SIZE);
    let made = caller.run(|engine| engine.create_from_group(CommId::JOB, group, 0)).await?;
    let Outcome::Created(comm) = made else { panic!("the call gives a communicator") };
    caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.expect("all have it");
    Ok(())
}

#[test]
fn a_call_that_failed_in_an_outage_can_be_made_again() {
    simulate(
        |simulation, is_on| simulation.set_cut(0, 1, is_on),
        async |caller, _| {
            create(caller).await.unwrap_err();
            assert!(caller.now() < 11 * SECOND);
            caller.compute(25 * SECOND - caller.now()).await;
            create(caller).await.unwrap();
        },
    );
}

#[test]
fn a_call_that_others_skipped_matches_none_after_an_agreement() {
    for (early, shrinks) in [(0, true), (1, true), (1, false), (5, false)] {
        simulate(
            |simulation, is_on| simulation.set_paused(SIZE - 1, is_on),
            async |caller, world| {
                if caller.me() == early {
                    create(caller).await.unwrap_err();
                }
                caller.compute(20 * SECOND - caller.now()).await;
                caller.run(|it| if shrinks { it.shrink(world) } else { it.agree(world, 0) }).await.unwrap();
                create(caller).await.unwrap();
            },
        );
    }
}

#[test]
fn a_call_fails_if_a_member_has_skipped_it_and_waits_to_recover() {
    for skipper in [0, 1, SIZE - 1] {
        simulate(
            |_, _| {},
            async |caller, world| {
                if caller.me() == skipper {
                    caller.with(|engine| engine.revoke_all());
                } else {
                    assert_eq!(create(caller).await.unwrap_err().kind, ErrorKind::Revoked);
                }
                caller.run(|engine| engine.agree(world, 0)).await.unwrap();
                assert!(caller.now() < 5 * SECOND);
                create(caller).await.unwrap();
            },
        );
    }
}

#[test]
fn members_may_enter_a_call_on_either_side_of_an_agreements_end() {
    for late in [0, 1, SIZE - 1] {
        simulate(
            |_, _| {},
            async |caller, world| {
                let group = caller.select(CommId::JOB, 0..SIZE);
                caller.with(|engine| engine.reject_create_from_group(Some(&group), Some(7)));
                let agreement = caller.with(|engine| engine.agree(world, 0));
                caller.compute(u32::from(caller.me() == late) * SECOND).await;
                create(caller).await.unwrap();
                caller.run(|_| agreement).await.unwrap();
            },
        );
    }
}
