//! One broken link costs only time, and leaves nobody out of an agreement, whichever nodes it joins. A partition still does.

use std::cell::RefCell;
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::{Error, ErrorKind, Outcome};
use shoal_plan::{Call, Collective, Layout, Node};
use shoal_sim::fabric::Hardware;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::CommId;

const SECOND: Duration = Duration::from_secs(1);

/// Makes a barrier, a broadcast or a transpose on the world, and checks every byte of a success.
pub async fn exact(caller: &Caller, collective: Collective, bytes: usize) -> Result<(), Error> {
    let (world, call) = (caller.world().await, Call::new(collective, bytes));
    let (me, size) = caller.place_in(world);
    let byte = |from: usize, at: usize| (from * 7 + at % 251) as u8;
    let data: Vec<_> = (0..call.contribution_bytes(me, size)).map(|at| byte(me, at)).collect();
    let (_, result) = caller.finish(caller.collective(world, call, &data)).await?;
    let expected: Vec<_> = match collective {
        Collective::Barrier => Vec::new(),
        Collective::Broadcast { root } => (0..bytes).map(|at| byte(root, at)).collect(),
        _ => (0..size * bytes).map(|at| byte(at / bytes, me * bytes + at % bytes)).collect(),
    };
    assert!(result == expected, "rank {me} has a wrong result");
    Ok(())
}

/// Runs `program` in every process. After a second, nothing passes over `cuts`, each of which is one way.
fn run(sizes: &[usize], cuts: &[[Node; 2]], seed: u64, program: impl AsyncFn(&Caller)) {
    let hardware = Hardware::random(&mut Rng::with_seed(seed));
    let setup = Setup { hardware, ..Setup::new(&Layout::block(sizes), seed) };
    let mut simulation = Simulation::new(&setup, async |caller: Caller| {
        program(&caller).await;
        caller.compute(20 * SECOND).await;
    });
    while simulation.step(SECOND) {}
    // The agents go round a link by themselves.
    simulation.refuse_relays();
    cuts.iter().for_each(|&[from, to]| simulation.cut(from, to));
    simulation.run(100 * SECOND);
}

/// Tries each link among the first three nodes, cut either way and both.
fn for_each_link(trial: impl Fn(&[[Node; 2]], u64) + Sync) {
    for [a, b] in [[0, 1], [0, 2], [1, 2]] {
        for cuts in [&[[a, b]][..], &[[b, a]], &[[a, b], [b, a]]] {
            (0..10).into_par_iter().for_each(|seed| trial(cuts, seed));
        }
    }
}

async fn size_after_shrinking(caller: &Caller, comm: CommId) -> Result<usize, ErrorKind> {
    match caller.run(|engine| engine.shrink(comm)).await.map_err(|error| error.kind)? {
        Outcome::Created(rest) => Ok(caller.place_in(rest).1),
        other => panic!("a shrink ended in {other:?}"),
    }
}

#[test]
fn agreements_across_a_broken_link_hear_everybody_and_wait_out_no_silence() {
    for sizes in [&[2, 2, 2][..], &[1, 5, 1], &[4, 4, 4, 4, 4]] {
        for_each_link(|cuts, seed| {
            run(sizes, cuts, seed, async |caller| {
                let (world, size) = (caller.world().await, sizes.iter().sum::<usize>());
                caller.compute(2 * SECOND).await;
                for _ in 0..4 {
                    let began_at = caller.now();
                    let outcome = caller.run(|engine| engine.agree(world, !(1 << caller.me()))).await;
                    let unanimous = Outcome::Agreed { flags: u32::MAX << size, unacknowledged: None };
                    assert_eq!(outcome, Ok(unanimous), "{sizes:?}, {cuts:?}, seed {seed}");
                    assert!(caller.now() - began_at < 5 * SECOND, "{sizes:?}, {cuts:?}, seed {seed}");
                }
            })
        });
    }
}

#[test]
fn a_shrink_keeps_a_node_that_was_accused_across_a_broken_link() {
    for_each_link(|cuts, seed| {
        run(&[3, 3, 3], cuts, seed, async |caller| {
            let world = caller.world().await;
            caller.compute(2 * SECOND).await;
            let alltoall = caller.collective(world, Call::new(Collective::Alltoall, 8000), &[0; 9 * 8000]);
            drop(caller.finish(alltoall).await);
            // Or a rank that needed no broken link would be first, and coordinate.
            caller.compute(12 * SECOND - caller.now()).await;
            assert_eq!(size_after_shrinking(caller, world).await, Ok(9), "{cuts:?}, seed {seed}");
        })
    });
}

#[test]
fn a_group_on_the_two_ends_of_a_broken_link_is_helped_by_a_process_outside_it() {
    for_each_link(|cuts, seed| {
        run(&[2, 2, 2], cuts, seed, async |caller| {
            let is_at_an_end = cuts[0].contains(&(caller.me() / 2));
            let part = caller.split(caller.world().await, is_at_an_end.into()).await.unwrap();
            caller.compute(2 * SECOND).await;
            let size = caller.place_in(part).1;
            assert_eq!(size_after_shrinking(caller, part).await, Ok(size), "{cuts:?}, seed {seed}");
        })
    });
}

#[test]
fn no_detour_reaches_a_node_that_is_deaf_or_mute() {
    for (node, is_deaf, seed) in (0..60).map(|seed| (seed % 3, seed % 2 == 0, seed as u64)) {
        let others = (0..3).filter(|&other| other != node);
        let cuts: Vec<_> = others.map(|other| if is_deaf { [other, node] } else { [node, other] }).collect();
        let sizes = RefCell::new(vec![None; 6]);
        run(&[2, 2, 2], &cuts, seed, async |caller| {
            let world = caller.world().await;
            caller.compute(2 * SECOND).await;
            let size = size_after_shrinking(caller, world).await.ok();
            sizes.borrow_mut()[caller.me()] = size;
        });
        let expected: Vec<_> = (0..6).map(|rank| (rank / 2 != node).then_some(4)).collect();
        assert_eq!(sizes.into_inner(), expected, "{cuts:?}, seed {seed}");
    }
}

#[test]
fn data_finds_the_only_link_that_a_node_of_sixty_has_left() {
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; 60]), 0), async |caller: Caller| {
        for _ in 0..6 {
            let began_at = caller.now();
            exact(&caller, Collective::Alltoall, 2000).await.unwrap();
            assert!(caller.now() - began_at < 10 * SECOND);
            caller.compute(SECOND).await;
        }
        caller.compute(20 * SECOND).await;
    });
    while simulation.step(SECOND * 3 / 2) {}
    (1..60).filter(|&node| node != 37).for_each(|node| simulation.set_cut(0, node, true));
    simulation.run(100 * SECOND);
}

#[test]
fn a_node_that_passes_only_heartbeats_or_short_packets_is_left_out_by_the_first_shrink() {
    let faults: [fn(&mut Simulation, Node); 5] = [
        |it, other| it.open_black_hole(1, other),
        |it, other| it.open_black_hole(other, 1),
        |it, other| it.limit_size(1, other),
        |it, other| it.limit_size(other, 1),
        |it, _| [2, 3].into_iter().for_each(|process| it.damage(process, shoal_sim::Damage::EveryFrame)),
    ];
    for ((index, fault), late) in
        faults.into_iter().enumerate().flat_map(|it| [(it, None), (it, Some(1)), (it, Some(3))])
    {
        let sizes = RefCell::new(vec![None; 8]);
        let mut simulation =
            Simulation::new(&Setup::new(&Layout::block(&[2; 4]), 0), async |caller: Caller| {
                caller.compute(if late == Some(caller.me() / 2) { 20 * SECOND } else { 2 * SECOND }).await;
                let began_at = caller.now();
                while exact(&caller, Collective::Alltoall, 8000).await.is_ok() {}
                assert!(caller.now() - began_at < 10 * SECOND, "fault {index}, {late:?}: the error is late");
                let size = size_after_shrinking(&caller, caller.world().await).await.ok();
                sizes.borrow_mut()[caller.me()] = size;
                caller.compute(100 * SECOND).await;
            });
        while simulation.step(SECOND) {}
        [0, 2, 3].into_iter().for_each(|other| fault(&mut simulation, other));
        while simulation.step(50 * SECOND) {}
        let expected: Vec<_> = (0..8).map(|rank| (rank / 2 != 1).then_some(6)).collect();
        assert_eq!(*sizes.borrow(), expected, "fault {index}, {late:?}");
    }
}
