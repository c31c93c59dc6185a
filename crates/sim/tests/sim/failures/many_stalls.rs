//! Collectives or receives are stalled on more groups than the agents are asked about at a time. That must put no error off.

use std::cell::Cell;
use std::time::Duration;

use rayon::prelude::*;
use shoal_engine::{Outcome, SendMode};
use shoal_plan::{Call, Collective, Layout, Rank};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::CommId;

const SECOND: Duration = Duration::from_secs(1);
const PROMISED: Duration = Duration::from_secs(10);
/// By then all have made their groups.
const START: Duration = Duration::from_secs(2);
const HEALTHY: usize = 400;
/// More than a process keeps once it has freed them.
const FAULTY: usize = 100;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Frees,
    /// After it has been asked.
    FreesLater,
    CallsAnother,
}

async fn duplicates(caller: &Caller, count: usize) -> Vec<CommId> {
    let (world, mut comms) = (caller.world().await, Vec::new());
    for _ in 0..count {
        let made = caller.run(|engine| engine.duplicate(world)).await;
        let Ok(Outcome::Created(comm)) = made else { panic!("there is no group") };
        comms.push(comm);
    }
    comms
}

/// Rank 0 enters a barrier on every group, and only tests those in which `culprit` is at fault. The others compute.
fn beside_a_crowd(layout: &Layout, culprit: Rank, fault: Fault) {
    let (finished, delay) = (Cell::new(0), if matches!(fault, Fault::FreesLater) { 3 } else { 0 } * SECOND);
    let program = async |caller: Caller| {
        let (healthy, faulty) = (duplicates(&caller, HEALTHY).await, duplicates(&caller, FAULTY).await);
        caller.compute(START - caller.now()).await;
        let enter = |comms: &[CommId], call: Call| -> Vec<_> {
            comms.iter().map(|&comm| caller.collective(comm, call.clone(), &[])).collect()
        };
        let mut early = None;
        if caller.me() == 0 {
            early = Some(enter(&healthy, Call::BARRIER));
            for barrier in enter(&faulty, Call::BARRIER) {
                caller.wait(|engine| engine.take(barrier.request)).await.unwrap_err();
            }
            assert!(caller.now() < START + delay + PROMISED, "{fault:?}: {:?}", caller.now());
        } else if caller.me() == culprit {
            caller.compute(delay).await;
            match fault {
                Fault::CallsAnother => drop(enter(&faulty, Call::new(Collective::Allgather, 0))),
                _ => faulty.iter().for_each(|&comm| caller.with(|engine| engine.free(comm))),
            }
        }
        caller.compute(START + delay + PROMISED - caller.now()).await;
        for barrier in early.unwrap_or_else(|| enter(&healthy, Call::BARRIER)) {
            caller.finish(barrier).await.unwrap();
        }
        finished.set(finished.get() + 1);
        caller.compute(PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(layout, 0), program);
    while simulation.step(START + delay + PROMISED + SECOND) {}
    assert_eq!(finished.get(), layout.size(), "{fault:?} by rank {culprit}");
}

#[test]
fn hundreds_of_stalled_collectives_put_off_no_error_and_cause_none() {
    [Fault::Frees, Fault::FreesLater, Fault::CallsAnother].into_par_iter().for_each(|fault| {
        beside_a_crowd(&Layout::block(&[1, 1]), 1, fault);
        beside_a_crowd(&Layout::block(&[2, 1, 3, 2]), 7, fault);
    });
}

/// Rank 0 posts a receive from the last rank on every group. That one frees some after `delay`, and later sends on the rest.
fn receive_beside_a_crowd(layout: &Layout, delay: Duration) {
    let (finished, peer) = (Cell::new(0), layout.size() - 1);
    let program = async |caller: Caller| {
        let (healthy, faulty) = (duplicates(&caller, HEALTHY).await, duplicates(&caller, FAULTY).await);
        caller.compute(START - caller.now()).await;
        if caller.me() == 0 {
            let post = |comms: &[CommId]| -> Vec<_> {
                comms.iter().map(|&comm| caller.receive(comm, Some(peer), None, 1)).collect()
            };
            let (served, deserted) = (post(&healthy), post(&faulty));
            for receive in deserted {
                caller.finish(receive).await.unwrap_err();
            }
            assert!(caller.now() < START + delay + PROMISED, "after {delay:?}: {:?}", caller.now());
            for receive in served {
                assert_eq!(caller.finish(receive).await.unwrap().1, [7]);
            }
        } else if caller.me() == peer {
            caller.compute(delay).await;
            faulty.iter().for_each(|&comm| caller.with(|engine| engine.free(comm)));
            caller.compute(PROMISED).await;
            for &comm in &healthy {
                caller.finish(caller.send(comm, 0, 0, vec![7], SendMode::Standard)).await.unwrap();
            }
        }
        finished.set(finished.get() + 1);
        caller.compute(3 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(layout, 0), program);
    while simulation.step(START + delay + PROMISED + SECOND) {}
    assert_eq!(finished.get(), layout.size(), "after {delay:?}");
}

#[test]
fn hundreds_of_stalled_receives_put_off_no_error_and_cause_none() {
    [Duration::ZERO, 3 * SECOND].into_par_iter().for_each(|delay| {
        receive_beside_a_crowd(&Layout::block(&[1, 1]), delay);
        receive_beside_a_crowd(&Layout::block(&[2]), delay);
    });
}

/// Rank 2 frees its only group with rank 0 and computes. No other inquiry names it, so nothing else has it read its channels.
#[test]
fn a_member_of_none_of_the_other_stalled_groups_answers_in_time() {
    let failed_at = Cell::new(None);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let pair = caller.split(world, u8::from(caller.me() == 1)).await.unwrap();
        let mut crowd = Vec::new();
        for _ in 0..HEALTHY {
            crowd.push(caller.split(world, u8::from(caller.me() == 2)).await.unwrap());
        }
        caller.compute(START - caller.now()).await;
        if caller.me() == 0 {
            let _stalled: Vec<_> =
                crowd.iter().map(|&it| caller.collective(it, Call::BARRIER, &[])).collect();
            caller.compute(SECOND).await;
            let barrier = caller.collective(pair, Call::BARRIER, &[]);
            caller.wait(|engine| engine.take(barrier.request)).await.unwrap_err();
            failed_at.set(Some(caller.now()));
        } else if caller.me() == 2 {
            caller.with(|engine| engine.free(pair));
        }
        caller.compute(10 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1, 1, 1]), 0), program);
    while simulation.step(START + SECOND + PROMISED) {}
    assert!(failed_at.get().is_some(), "the error is late");
}
