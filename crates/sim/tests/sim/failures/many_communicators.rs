//! Failures in several communicators at once, and errors that must get past a crowd of other news.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::{Membership, Outcome};
use shoal_plan::{Call, Layout, Node};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::CommId;

const PROMISED: Duration = Duration::from_secs(10);
const PROMISED_FOR_VOTES: Duration = Duration::from_secs(30);
const FAULT_AT: Duration = Duration::from_secs(1);
const HEAL_AT: Duration = Duration::from_secs(20);
const LIMIT: Duration = Duration::from_secs(200);

async fn compute_until(caller: &Caller, time: Duration) {
    caller.compute(time.saturating_sub(caller.now())).await;
}

async fn shrink(caller: &Caller, comm: CommId) -> Option<CommId> {
    let Ok(Outcome::Created(new)) = caller.run(|engine| engine.shrink(comm)).await else { return None };
    Some(new)
}

async fn duplicates(caller: &Caller, count: usize) -> Vec<CommId> {
    let (world, mut comms) = (caller.world().await, Vec::new());
    while comms.len() < count {
        let Ok(Outcome::Created(comm)) = caller.run(|engine| engine.duplicate(world)).await else {
            panic!("nothing has failed")
        };
        comms.push(comm);
    }
    comms
}

/// Two of five nodes are cut off, and shrink a team in which they outnumber the first of the other three. Those shrink
/// the whole and free it. After the heal the two shrink the whole too, which must fail.
fn a_minority_evicts_the_majoritys_first_rank(minority: [Node; 2], first_of_majority: Node) {
    let ends = RefCell::new(vec![None; 5]);
    let program = async |caller: Caller| {
        let (me, whole) = (caller.me(), duplicates(&caller, 1).await[0]);
        let team = caller.split(whole, u8::from(minority.contains(&me) || me == first_of_majority)).await;
        compute_until(&caller, 2 * FAULT_AT).await;
        if minority.contains(&me) {
            shrink(&caller, team.unwrap()).await;
            compute_until(&caller, HEAL_AT + PROMISED).await;
        }
        let new = shrink(&caller, whole).await;
        let members = new.map(|new| caller.with(|engine| engine.group(new).processes().collect::<Vec<_>>()));
        ends.borrow_mut()[me] = Some(members);
        caller.with(|engine| engine.free(whole));
        // A freed group is remembered until enough others have been freed.
        for new in new.iter().cycle().take(300) {
            if let Ok(Outcome::Created(copy)) = caller.run(|engine| engine.duplicate(*new)).await {
                caller.with(|engine| engine.free(copy));
            }
        }
        caller.compute(LIMIT).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; 5]), 1), program);
    for (at, is_cut) in [(FAULT_AT, true), (HEAL_AT, false)] {
        while simulation.step(at) {}
        for node in (0..5).filter(|node| !minority.contains(node)) {
            minority.iter().for_each(|&other| simulation.set_cut(node, other, is_cut));
        }
    }
    while simulation.step(HEAL_AT + PROMISED + PROMISED_FOR_VOTES) {}
    let ends = ends.borrow();
    assert!(ends.iter().all(Option::is_some), "a shrink hangs: {ends:?}");
    let comms: Vec<_> = ends.iter().flatten().flatten().collect();
    assert!(comms.iter().all(|comm| *comm == comms[0]), "two sides went on: {ends:?}");
}

#[test]
fn crossed_evictions_leave_one_side() {
    a_minority_evicts_the_majoritys_first_rank([0, 1], 2);
}

#[test]
fn crossed_evictions_hang_nobody() {
    a_minority_evicts_the_majoritys_first_rank([3, 4], 0);
}

/// Every rank shrinks and frees the same random teams, and then the whole, while a partition comes and goes.
fn teams_shrink_across_a_partition(seed: u64) {
    let mut rng = Rng::with_seed(seed);
    let layout = Layout::block(&(0..rng.usize(3..8)).map(|_| rng.usize(1..=2)).collect::<Vec<_>>());
    let colourings: Vec<Vec<u8>> = (0..rng.usize(1..4))
        .map(|_| (0..layout.size()).map(|_| rng.u8(..2)).collect())
        .chain([vec![0; layout.size()]])
        .collect();
    let sides: Vec<_> = (0..layout.nodes()).map(|_| rng.bool()).collect();
    let heal_at = Duration::from_millis(rng.u64(8_000..30_000));
    // By side: when it turns to each team, or else frees it unshrunk.
    let plans = [(); 2].map(|()| {
        let turn = |_| (rng.u8(..4) > 0).then(|| Duration::from_secs([2, 2, 2, 15, 35][rng.usize(..5)]));
        colourings.iter().map(turn).collect::<Vec<_>>()
    });
    let (results, entries, ended) =
        (RefCell::new(BTreeMap::new()), RefCell::new(BTreeMap::new()), Cell::new(0));
    let program = async |caller: Caller| {
        let (me, world, mut teams) = (caller.me(), caller.world().await, Vec::new());
        for colours in &colourings {
            teams.push(caller.split(world, colours[me]).await.unwrap());
        }
        let side = sides[layout.node_of(me)];
        for (index, turn) in plans[usize::from(side)].iter().enumerate() {
            compute_until(&caller, turn.unwrap_or_default()).await;
            let team = (index, colourings[index][me]);
            entries.borrow_mut().insert((team, side), caller.now());
            let new = if turn.is_some() { shrink(&caller, teams[index]).await } else { None };
            // Nobody may wait for an entry behind the partition.
            let far_entry_at = entries.borrow().get(&(team, !side)).copied().filter(|&at| at >= heal_at);
            let last_entry_at = entries.borrow()[&(team, side)].max(far_entry_at.unwrap_or_default());
            let time = caller.now().saturating_sub(last_entry_at);
            assert!(time <= PROMISED_FOR_VOTES, "seed {seed}: a shrink took {time:?} from the last entry");
            if let Some(new) = new {
                let members = caller.with(|engine| engine.group(new).processes().collect::<Vec<_>>());
                let mut results = results.borrow_mut();
                let first = results.entry(team).or_insert(members.clone());
                assert_eq!(*first, members, "seed {seed}: two sides went on from team {index}");
            }
            caller.with(|engine| engine.free(teams[index]));
        }
        ended.set(ended.get() + 1);
        caller.compute(LIMIT).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&layout, seed), program);
    for (at, is_cut) in [(FAULT_AT, true), (heal_at, false)] {
        while simulation.step(at) {}
        for (a, b) in (0..sides.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
            if sides[a] != sides[b] {
                simulation.set_cut(a, b, is_cut);
            }
        }
    }
    let limit = Duration::from_secs(35) + PROMISED_FOR_VOTES;
    while ended.get() < layout.size() && simulation.step(limit) {}
    assert_eq!(ended.get(), layout.size(), "seed {seed}: a shrink hangs");
}

#[test]
fn no_team_goes_on_twice_or_hangs_whoever_evicts_whom() {
    (0..2000)
        .into_par_iter()
        .chain([4615, 6382, 8219, 10684, 12889, 22287, 25833, 49004, 54097])
        .for_each(teams_shrink_across_a_partition);
}

/// Rank 3 is cut off, and the world goes on without it. Rank 2 then shrinks the pair that it had with rank 3.
#[test]
fn a_rank_that_was_left_out_costs_its_partner_nothing() {
    let errors = RefCell::new(Vec::new());
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let pair = caller.split(world, caller.me() as u8 / 2).await.unwrap();
        compute_until(&caller, 2 * FAULT_AT).await;
        let Some(rest) = shrink(&caller, world).await else { return };
        shrink(&caller, pair).await;
        let barrier = caller.finish(caller.collective(rest, Call::BARRIER, &[])).await;
        errors.borrow_mut().push(barrier.err().map(|error| error.to_string()));
        caller.compute(LIMIT).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; 4]), 1), program);
    while simulation.step(FAULT_AT) {}
    (0..3).for_each(|node| simulation.set_cut(node, 3, true));
    while simulation.step(LIMIT) {}
    assert_eq!(*errors.borrow(), [None, None, None]);
}

/// Runs until the program has said how long an error or an agreement took.
fn time_taken(layout: &Layout, program: impl AsyncFn(&Caller) -> Option<Duration>) -> Duration {
    let taken = Cell::new(None);
    let live = async |caller: Caller| {
        let time = program(&caller).await;
        taken.set(taken.get().or(time));
        caller.compute(LIMIT).await;
    };
    let mut simulation = Simulation::new(&Setup::new(layout, 1), live);
    while taken.get().is_none() && simulation.step(LIMIT) {}
    taken.get().expect("it hangs")
}

/// Neighbourhood collectives are made of such receives.
#[test]
fn a_receive_from_a_rank_that_has_finalized_fails_in_time_on_512_nodes() {
    let time = time_taken(&Layout::block(&[1; 512]), async |caller| {
        let world = caller.world().await;
        if caller.me() == 510 {
            drop(caller.run(|engine| engine.finalize()).await);
        }
        (caller.me() == 511).then_some(())?;
        caller.finish(caller.receive(world, Some(510), None, 0)).await.unwrap_err();
        Some(caller.now())
    });
    assert!(time < PROMISED, "{time:?}");
}

/// The last rank has freed so many communicators since that it has only a tombstone of this one.
#[test]
fn a_collective_of_a_rank_that_has_forgotten_it_fails_in_time_on_512_nodes() {
    let time = time_taken(&Layout::block(&[1; 512]), async |caller| {
        let comm = duplicates(caller, 1).await[0];
        if caller.me() == 511 {
            caller.with(|engine| engine.free(comm));
            for _ in 0..100 {
                let Ok(Outcome::Created(own)) = caller.run(|engine| engine.duplicate(CommId::ALONE)).await
                else {
                    panic!("nothing has failed")
                };
                caller.with(|engine| engine.free(own));
                caller.compute(Duration::from_millis(5)).await;
            }
            return None;
        }
        compute_until(caller, FAULT_AT).await;
        caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.unwrap_err();
        Some(caller.now() - FAULT_AT)
    });
    assert!(time < PROMISED, "{time:?}");
}

/// The list of so many members in no simple order takes several packets.
#[test]
fn a_large_shuffled_group_reaches_its_spare() {
    const SIZE: usize = 601;
    let order = || (0..SIZE).map(|rank| rank * 233 % SIZE);
    let seen = RefCell::new(None);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == SIZE {
            *seen.borrow_mut() = Some(caller.with(|engine| engine.group(world).processes().collect()));
        } else {
            let group = caller.select(world, order());
            let Ok(Outcome::Created(comm)) =
                caller.run(|engine| engine.create_from_group(world, group, 0)).await
            else {
                panic!("nothing has failed")
            };
            compute_until(&caller, 2 * FAULT_AT).await;
            caller.run(|engine| engine.rebuild(comm)).await.unwrap();
        }
        caller.compute(LIMIT).await;
    };
    let mut setup = Setup::new(&Layout::block(&[60, 60, 60, 60, 60, 60, 60, 60, 60, 61]), 1);
    setup.nodes.push(10);
    setup.spares = 1;
    let mut simulation = Simulation::new(&setup, program);
    while simulation.step(FAULT_AT) {}
    simulation.kill(7);
    while seen.borrow().is_none() && simulation.step(PROMISED) {}
    let expected: Vec<_> = order().map(|process| if process == 7 { SIZE } else { process }).collect();
    assert_eq!(seen.take(), Some(expected));
}

/// Every rank of one node has a receive posted in each of many communicators. In one more, a barrier is never joined.
#[test]
fn idle_receives_put_no_error_off() {
    const LOCALS: usize = 64;
    for entry_at in [2, 8, 14, 20].map(Duration::from_secs) {
        let time = time_taken(&Layout::block(&[LOCALS; 2]), async |caller| {
            let (me, comms) = (caller.me(), duplicates(caller, 32).await);
            let pair = caller.split(comms[0], (me % LOCALS) as u8).await.unwrap();
            if me >= LOCALS {
                caller.with(|engine| engine.free(pair));
                return None;
            }
            let _posted: Vec<_> =
                comms.iter().map(|&it| caller.receive(it, Some(me + LOCALS), None, 0)).collect();
            compute_until(caller, if me == 0 { entry_at } else { LIMIT }).await;
            caller.finish(caller.collective(pair, Call::BARRIER, &[])).await.unwrap_err();
            Some(caller.now() - entry_at)
        });
        assert!(time < PROMISED, "{time:?}");
    }
}

#[test]
fn thousands_of_revocations_all_arrive_in_time() {
    let time = time_taken(&Layout::block(&[1; 2]), async |caller| {
        let comms = duplicates(caller, 4200).await;
        let since = caller.now();
        if caller.me() == 0 {
            comms.iter().for_each(|&comm| caller.with(|engine| engine.revoke(comm)));
            return None;
        }
        caller.finish(caller.collective(comms[4199], Call::BARRIER, &[])).await.unwrap_err();
        Some(caller.now() - since)
    });
    assert!(time < PROMISED, "{time:?}");
}

/// Every rank of some nodes starts so many agreements on the world, and then waits for all.
fn time_of_a_queue_of_agreements(nodes: usize, count: usize, is_revoked: bool) -> Duration {
    time_taken(&Layout::block(&vec![1; nodes]), async |caller| {
        let (world, since) = (caller.world().await, caller.now());
        if is_revoked {
            caller.with(|engine| engine.revoke(world));
        }
        let requests: Vec<_> = (0..count).map(|_| caller.with(|engine| engine.agree(world, 1))).collect();
        for request in requests {
            caller.run(|_| request).await.unwrap();
        }
        Some(caller.now() - since)
    })
}

#[test]
fn agreements_that_queue_on_one_group_take_two_milliseconds_each_among_three_nodes() {
    for count in [1000, 12_000] {
        let time = time_of_a_queue_of_agreements(3, count, true);
        assert!(time < Duration::from_micros(2100) * count as u32, "{count} took {time:?}");
    }
}

#[test]
fn on_an_open_group_thousands_end_in_time() {
    let time = time_of_a_queue_of_agreements(4, 12_000, false);
    assert!(time < PROMISED_FOR_VOTES, "the last agreement took {time:?}");
}

#[test]
fn on_a_revoked_group_thousands_end_in_time() {
    let time = time_of_a_queue_of_agreements(4, 12_000, true);
    assert!(time < PROMISED_FOR_VOTES, "the last agreement took {time:?}");
}

/// They run 32 at a time, each lot as soon as the last is decided.
#[test]
fn any_number_of_them_end_in_time() {
    let time = time_of_a_queue_of_agreements(16, 70_000, true);
    assert!(time < PROMISED_FOR_VOTES, "the last agreement took {time:?}");
}

/// Two of five nodes are cut off, and the rest go on without them. Returns whether rank 3 outlives rank 4's abort.
fn outlives_an_abort_on_its_side(is_healed_first: bool) -> bool {
    const ABORT_AT: Duration = Duration::from_secs(30);
    let (has_aborted, survivors) = (Cell::new(false), RefCell::new(BTreeSet::new()));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        compute_until(&caller, 2 * FAULT_AT).await;
        if caller.me() < 3 {
            assert_eq!(caller.place_in(shrink(&caller, world).await.unwrap()).1, 3);
        }
        compute_until(&caller, ABORT_AT).await;
        if caller.me() == 4 {
            caller.with(|engine| {
                let is_in_doubt = engine.membership() != Membership::Member;
                engine.abort(1, is_in_doubt);
            });
            has_aborted.set(true);
        }
        caller.compute(PROMISED).await;
        survivors.borrow_mut().insert(caller.me());
        caller.compute(LIMIT).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; 5]), 1), program);
    for (at, is_cut) in [(FAULT_AT, true), (HEAL_AT, !is_healed_first)] {
        while simulation.step(at) {}
        (0..3).for_each(|node| (3..5).for_each(|other| simulation.set_cut(node, other, is_cut)));
    }
    while simulation.step(ABORT_AT + 2 * PROMISED) {}
    let survivors = survivors.borrow();
    assert!(has_aborted.get() && (0..3).all(|rank| survivors.contains(&rank)), "{survivors:?}");
    survivors.contains(&3)
}

#[test]
fn the_abort_of_a_rank_that_was_left_out_ends_no_other() {
    assert!(outlives_an_abort_on_its_side(true));
}

/// A known issue, by design: it cannot know that it was left out, and a fatal error must end a job that has no majority.
#[test]
#[should_panic(expected = "the abort has ended its side")]
fn nor_does_it_while_that_rank_is_still_cut_off() {
    assert!(outlives_an_abort_on_its_side(false), "the abort has ended its side");
}

/// The 64 columns of 512 nodes of 64 need half as many messages again, all from one node.
#[test]
#[ignore = "large"]
fn agreements_with_one_proposer_all_end_in_time() {
    let time = time_taken(&Layout::block(&[1; 128]), async |caller| {
        let comms = duplicates(caller, 170).await;
        let since = caller.now();
        let requests: Vec<_> = comms.iter().map(|&it| caller.with(|engine| engine.agree(it, 1))).collect();
        for request in requests {
            caller.run(|_| request).await.unwrap();
        }
        (caller.me() == 127).then(|| caller.now() - since)
    });
    assert!(time < PROMISED_FOR_VOTES, "{time:?}");
}
