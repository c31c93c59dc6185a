//! `_from_group` calls work again after a fault, and never match a call from before a recovery.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::{Error, ErrorKind, Outcome};
use shoal_plan::{Call, Layout};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::CommId;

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

/// Every rank repeats its call until it has a communicator that works.
fn retry_through_a_fault(seed: u64) {
    let mut rng = Rng::with_seed(seed);
    let mut time = |most_ms| Duration::from_millis(rng.u64(1000..most_ms));
    let (entries, start, length) = ([(); 3].map(|()| time(20_000)), time(12_000), time(25_000));
    let (victim, is_pause) = (rng.usize(..SIZE), rng.bool());
    let made = RefCell::new(BTreeMap::<CommId, Vec<usize>>::new());
    let program = async |caller: Caller| {
        caller.world().await;
        caller.compute(entries[caller.me() * 3 / SIZE]).await;
        for attempt in 0.. {
            let group = caller.select(CommId::JOB, 0..SIZE);
            if let Ok(Outcome::Created(comm)) =
                caller.run(|it| it.create_from_group(CommId::JOB, group, 0)).await
            {
                made.borrow_mut().entry(comm).or_default().push(attempt);
                // A barrier that the fault could still strike might itself succeed for only some.
                caller.compute((start + SECOND).saturating_sub(caller.now())).await;
                if caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.is_ok()
                    && caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.is_ok()
                {
                    break;
                }
            }
        }
        assert!(
            caller.now() < entries.into_iter().fold(start + length, Duration::max) + 10 * SECOND,
            "seed {seed} is late"
        );
        caller.compute(50 * SECOND - caller.now()).await;
        made.borrow_mut().entry(CommId::JOB).or_default().push(0);
    };
    let layout = Layout::block(&[SIZE / 3; 3]);
    let (mut simulation, node) =
        (Simulation::new(&Setup::new(&layout, seed), program), layout.node_of(victim));
    for (at, is_on) in [(start, true), (start + length, false)] {
        while simulation.step(at) {}
        if is_pause {
            simulation.set_paused(victim, is_on);
        } else {
            (1..3).for_each(|step| simulation.set_cut(node, (node + step) % 3, is_on));
        }
    }
    while simulation.step(60 * SECOND) {}
    let made = made.borrow();
    assert_eq!(made.get(&CommId::JOB).map(Vec::len), Some(SIZE), "seed {seed} hangs: {made:?}");
    assert!(
        made.values().all(|it| it.iter().min() == it.iter().max()),
        "seed {seed} is out of step: {made:?}"
    );
}

#[test]
fn calls_that_are_repeated_through_a_fault_succeed_together_soon_after_it() {
    (0..100).into_par_iter().for_each(retry_through_a_fault);
}

#[test]
fn a_member_that_comes_after_the_others_have_given_up_does_not_succeed_alone() {
    simulate(
        |simulation, is_on| simulation.set_paused(0, is_on),
        async |caller, _| {
            caller.compute(u32::from(caller.me() == 0) * 5 * SECOND).await;
            create(caller).await.unwrap_err();
            caller.compute(25 * SECOND - caller.now()).await;
            create(caller).await.unwrap();
        },
    );
}
