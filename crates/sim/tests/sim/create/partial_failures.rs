//! A call that makes a group fails for some members only. Those who have the group are told why, and soon.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::{Engine, Error, Outcome, PeerComm, Request};
use shoal_plan::{Call, Layout};
use shoal_sim::fabric::{Damage, Port};
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::CommId;

const SIZE: usize = 13;
/// It has a node to itself, which damage to its data cuts off.
const LONE_RANK: usize = 1;
const SEEDS: u64 = 400;
const PROMISED: Duration = Duration::from_secs(10);

/// All enter the call then, and within `SPAN` of it the frames of one process begin to be damaged.
const ENTRY_AT: Duration = Duration::from_secs(1);
const SPAN: Duration = Duration::from_micros(400);

/// The most that a call takes longer because it has to open channels, one after another.
const HANDSHAKES_US: u64 = 800;

type Made = Result<CommId, Error>;

/// All make a group and hold a barrier in it. Those who get no group free nothing, and try again at once, which the
/// others will never join. Nobody may wait for long, or be told of anything but the damage. If only one
/// frame is damaged, nobody may have an error at all.
fn with_damage(make: impl AsyncFn(&Caller, [CommId; 2]) -> Made + Sync) {
    let is_divided = |seed: u64, damage: Damage| {
        let (ends, made) = (RefCell::new(vec![None; SIZE]), Cell::new(0));
        let program = async |caller: Caller| {
            let world = caller.world().await;
            let parents = [world, caller.split(world, u8::from(is_in_minority(&caller))).await.unwrap()];
            caller.compute(ENTRY_AT - caller.now()).await;
            let comm = make(&caller, parents).await;
            made.set(made.get() + usize::from(comm.is_ok()));
            let error = match comm.clone() {
                Ok(comm) => caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.err(),
                Err(error) => Some(error),
            };
            ends.borrow_mut()[caller.me()] = Some(error);
            if comm.is_err() {
                let _ = make(&caller, parents).await;
            }
            caller.compute(100 * PROMISED).await;
        };
        let mut rng = Rng::with_seed(seed);
        let mut simulation = Simulation::new(&Setup::new(&Layout::cyclic(&[5, 1, 4, 3]), seed), program);
        let moment = ENTRY_AT + SPAN.mul_f64(rng.f64());
        while simulation.step(moment) {}
        let victim = rng.usize(..SIZE);
        simulation.damage(victim, damage);
        while simulation.step(ENTRY_AT + PROMISED) {}
        let mut errors = 0;
        for (rank, end) in ends.take().into_iter().enumerate() {
            let Some(error) = end.unwrap_or_else(|| panic!("seed {seed}: rank {rank} hangs")) else {
                continue;
            };
            assert_eq!(damage, Damage::EveryFrame, "seed {seed}: {error}");
            let (text, truths) = (error.to_string(), ["damaged", "failed there on account of"]);
            let is_cut_off =
                victim == LONE_RANK && text.contains("cut off") && text.contains("on node node1");
            assert!(is_cut_off || truths.iter().any(|truth| text.contains(truth)), "seed {seed}: {text}");
            errors += 1;
        }
        errors > 0 && made.get() < SIZE
    };
    (0..SEEDS).into_par_iter().for_each(|seed| _ = is_divided(seed, Damage::OneFrame));
    let divided = (0..SEEDS).into_par_iter().filter(|&seed| is_divided(seed, Damage::EveryFrame));
    assert!(divided.count() > 0, "the damage never hit the call");
}

fn is_in_minority(caller: &Caller) -> bool {
    caller.me().is_multiple_of(3)
}

async fn create(caller: &Caller, start: impl FnOnce(&mut Engine<Port>) -> Request) -> Made {
    let Outcome::Created(comm) = caller.run(start).await? else { panic!("there is no group") };
    Ok(comm)
}

#[test]
fn when_two_groups_are_joined() {
    with_damage(async |caller, [world, own]| {
        let is_leader = [2, 3].contains(&caller.me());
        let peer_comm = is_leader.then(|| PeerComm { comm: world, peer: 5 - caller.me(), tag: 7 });
        create(caller, |engine| engine.connect(own, 1, peer_comm)).await
    });
}

#[test]
fn when_a_group_is_duplicated() {
    with_damage(async |caller, [world, _]| create(caller, |engine| engine.duplicate(world)).await);
}

#[test]
fn when_an_annex_is_made() {
    with_damage(async |caller, [world, _]| create(caller, |engine| engine.shadow(world)).await);
}

#[test]
fn when_a_group_is_split() {
    with_damage(async |caller, [world, _]| caller.split(world, u8::from(is_in_minority(caller))).await);
}

#[test]
fn when_a_group_is_mustered() {
    with_damage(async |caller, [world, _]| {
        let group = caller.select(world, 0..SIZE);
        create(caller, |engine| engine.create_from_group(world, group, 0)).await
    });
}

#[test]
fn when_a_group_is_mustered_from_the_whole_job() {
    with_damage(async |caller, [world, _]| {
        let group = caller.select(world, 0..SIZE);
        create(caller, |engine| engine.create_from_group(CommId::JOB, group, 0)).await
    });
}

/// Rank 2 never gets the group. Rank 0 waits for any rank, and rank 1 for rank 0, so neither names rank 2.
fn a_receive_from_any_rank_fails_within(limit: Duration, make: impl AsyncFn(&Caller, CommId) -> Made) {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.compute(ENTRY_AT).await;
        let made = make(&caller, world).await;
        assert_eq!(made.is_ok(), caller.me() < 2);
        caller.compute(2 * PROMISED - caller.now()).await;
        if let Ok(comm) = made {
            let receive = caller.receive(comm, (caller.me() == 1).then_some(0), None, 0);
            let error = caller.finish(receive).await.unwrap_err();
            assert!(error.to_string().contains("damaged"), "{error}");
            assert!(caller.now() <= 2 * PROMISED + limit, "the error is late");
            caller.with(|engine| engine.revoke(comm));
        }
        caller.compute(10 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[2, 1]), 1), program);
    while simulation.step(ENTRY_AT / 2) {}
    simulation.damage(0, Damage::EveryFrame);
    while simulation.step(ENTRY_AT + PROMISED) {}
    simulation.end_damage(0);
    simulation.run(30 * PROMISED);
}

/// See journal/bugs/wildcard-missed-a-miscarriage.md.
#[test]
fn a_receive_from_any_rank_hears_of_a_member_that_never_got_the_group() {
    a_receive_from_any_rank_fails_within(5 * PROMISED, split);
}

#[test]
fn it_does_so_in_ten_seconds_in_a_duplicate() {
    a_receive_from_any_rank_fails_within(PROMISED, async |caller, world| {
        create(caller, |engine| engine.duplicate(world)).await
    });
}

async fn split(caller: &Caller, world: CommId) -> Made {
    caller.split(world, 0).await
}

#[test]
fn it_does_so_in_ten_seconds_after_a_split() {
    a_receive_from_any_rank_fails_within(PROMISED, split);
}

/// The agents carry only the questions about the last few groups.
#[test]
fn it_does_so_though_many_more_groups_are_made_meanwhile() {
    a_receive_from_any_rank_fails_within(PROMISED, async |caller, world| {
        let comm = split(caller, world).await?;
        for _ in 0..8 {
            split(caller, CommId::ALONE).await?;
        }
        Ok(comm)
    });
}

/// No more data passes from rank 1 to rank 2, so rank 2 never gets the group. Rank 3, which reaches both,
/// then makes eight more groups with `others`. Only rank 0 waits, and it asks rank 1.
fn assert_it_is_heard_behind_a_broken_link(others: &[usize]) {
    let is_divided = |cut_us| {
        let (made, has_failed) = (Cell::new(0), Cell::new(false));
        let program = async |caller: Caller| {
            let (world, mut comm) = (caller.world().await, None);
            caller.compute(ENTRY_AT - caller.now()).await;
            if caller.me() < 3 {
                let group = caller.select(world, [1, 2, 0]);
                comm = create(&caller, |engine| engine.create_from_group(world, group, 0)).await.ok();
                made.set(made.get() | usize::from(comm.is_some()) << caller.me());
            }
            if caller.me() == 3 || others.contains(&caller.me()) {
                let group = caller.select(world, [3].iter().chain(others).copied());
                for tag in 0..8 {
                    create(&caller, |engine| engine.create_from_group(CommId::JOB, group.clone(), tag))
                        .await
                        .unwrap();
                }
            }
            if let Some(comm) = comm.filter(|_| caller.me() == 0) {
                has_failed.set(wait_in_vain(&caller, comm, 2 * PROMISED).await);
            }
            caller.compute(10 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; 4]), 1), program);
        while simulation.step(ENTRY_AT + Duration::from_micros(cut_us)) {}
        simulation.refuse_relays();
        simulation.open_black_hole(1, 2);
        while simulation.step(3 * PROMISED) {}
        let is_divided = made.get() == 0b011;
        assert!(!is_divided || has_failed.get(), "the error is late");
        is_divided
    };
    assert!(
        (0..200 + HANDSHAKES_US).step_by(20).filter(|&us| is_divided(us)).count() > 0,
        "no cut hit the call"
    );
}

#[test]
fn it_does_so_though_the_channel_for_that_question_is_stuck() {
    assert_it_is_heard_behind_a_broken_link(&[1]);
}

/// A known issue: the questions about all the later groups need the agents too. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "the error is late")]
fn it_does_so_though_many_more_groups_span_the_broken_link() {
    assert_it_is_heard_behind_a_broken_link(&[1, 2]);
}

/// It is rank 2 that would ask rank 3, and it has forgotten the group.
#[test]
fn it_does_so_though_the_member_before_has_freed_the_group() {
    let has_failed = Cell::new(false);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.compute(ENTRY_AT).await;
        let made = split(&caller, world).await;
        assert_eq!(made.is_ok(), caller.me() < 3);
        match made {
            Ok(comm) if caller.me() == 2 => forget(&caller, comm).await,
            Ok(comm) => has_failed.set(wait_in_vain(&caller, comm, 2 * PROMISED).await || has_failed.get()),
            Err(_) => {}
        }
        caller.compute(10 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[3, 1]), 1), program);
    while simulation.step(ENTRY_AT / 2) {}
    simulation.damage(0, Damage::EveryFrame);
    while simulation.step(ENTRY_AT + PROMISED) {}
    simulation.end_damage(0);
    while simulation.step(3 * PROMISED) {}
    assert!(has_failed.get(), "the error is late");
}

/// Rank 0 keeps the group, and the ranks of the next nodes forget it. The last member never got it, since its revocation
/// divided the call. The job has so many more nodes that packets which all of them might send to one are seconds apart.
/// If the forgetful `are_waiting`, each has a receive from rank 0 posted in another group.
fn time_to_hear_from_behind(
    forgetful_nodes: &[usize],
    are_waiting: bool,
    revocation_us: u64,
) -> Option<Duration> {
    let last = 1 + forgetful_nodes.iter().sum::<usize>();
    let layout = Layout::block(&[&[1], forgetful_nodes, &[1; 200]].concat());
    let (made, failed_at) = (RefCell::new(Vec::new()), Cell::new(None));
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let other = create(&caller, |engine| engine.duplicate(world)).await.unwrap();
        let is_waiting = are_waiting && (1..last).contains(&caller.me());
        let _receive = is_waiting.then(|| caller.receive(other, Some(0), None, 0));
        if caller.me() <= last {
            // The same call opens the channels, so that the revocation is aimed at one that needs no handshakes.
            let group = caller.select(world, 0..=last);
            let first = create(&caller, |engine| engine.create_from_group(world, group, 1)).await.unwrap();
            caller.with(|engine| engine.free(first));
        }
        caller.compute(PROMISED - caller.now()).await;
        if caller.me() <= last {
            let group = caller.select(world, 0..=last);
            let request = caller.with(|engine| engine.create_from_group(world, group, 0));
            if caller.me() == last {
                caller.compute(Duration::from_micros(revocation_us)).await;
                caller.with(|engine| engine.revoke(world));
            }
            if let Ok(comm) = create(&caller, |_| request).await {
                made.borrow_mut().push(caller.me());
                if caller.me() == 0 {
                    caller.finish(caller.receive(comm, None, None, 0)).await.unwrap_err();
                    failed_at.set(Some(caller.now()));
                } else {
                    forget(&caller, comm).await;
                }
            }
        }
        caller.compute(10 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&layout, 1), program);
    while simulation.step(PROMISED + Duration::from_millis(50)) {}
    if made.borrow().len() != last || made.borrow().contains(&last) {
        return None;
    }
    while failed_at.get().is_none() && simulation.step(6 * PROMISED) {}
    Some(failed_at.get().expect("the receive fails") - PROMISED)
}

fn assert_it_is_heard_from_behind(forgetful_nodes: &[usize], are_waiting: bool, first_us: u64) {
    let mut revocations_us = (first_us..2 * first_us).step_by(25);
    let time = revocations_us.find_map(|us| time_to_hear_from_behind(forgetful_nodes, are_waiting, us));
    let time = time.expect("a revocation divides the call");
    assert!(time < PROMISED, "the error is late: {time:?}");
}

#[test]
fn it_does_so_though_whole_nodes_before_that_member_have_freed_the_group() {
    assert_it_is_heard_from_behind(&[128], false, 100);
    assert_it_is_heard_from_behind(&[64, 64], true, 200);
}

/// A known issue: each answer waits for its node's next packet to rank 0. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "the error is late")]
fn it_does_so_though_hundreds_of_nodes_have_freed_it_and_wait_for_the_receiver() {
    assert_it_is_heard_from_behind(&[1; 400], true, 350);
}

/// Frees the group, and so many more that it is not kept.
async fn forget(caller: &Caller, comm: CommId) {
    caller.with(|engine| engine.free(comm));
    for _ in 0..100 {
        let copy = create(caller, |engine| engine.duplicate(CommId::ALONE)).await.unwrap();
        caller.with(|engine| engine.free(copy));
    }
}

/// From `start` on, rank 0 waits for any rank, and the others for rank 0. Returns whether this is rank 0.
async fn wait_in_vain(caller: &Caller, comm: CommId, start: Duration) -> bool {
    caller.compute(start - caller.now()).await;
    caller.finish(caller.receive(comm, (caller.me() > 0).then_some(0), None, 0)).await.unwrap_err();
    caller.me() == 0
}

/// The cut loses the questions that follow the error, and its notices lapse before it heals.
#[test]
fn it_does_so_after_a_long_partition_has_divided_the_call() {
    let healed_at = 6 * PROMISED;
    let is_divided = |cut_us| {
        let (made, has_failed) = (Cell::new(0), Cell::new(false));
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.compute(ENTRY_AT - caller.now()).await;
            let group = caller.select(world, 0..3);
            if let Ok(comm) = create(&caller, |engine| engine.create_from_group(world, group, 0)).await {
                made.set(made.get() | 1 << caller.me());
                caller.finish(caller.collective(world, Call::BARRIER, &[])).await.ok();
                if wait_in_vain(&caller, comm, healed_at + PROMISED / 2).await {
                    has_failed.set(true);
                }
            }
            caller.compute(10 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[2, 1]), 1), program);
        for (is_cut, time) in [(true, ENTRY_AT + Duration::from_micros(cut_us)), (false, healed_at)] {
            while simulation.step(time) {}
            simulation.set_cut(0, 1, is_cut);
        }
        while simulation.step(healed_at + PROMISED / 2 + PROMISED) {}
        let is_divided = made.get() == 0b011;
        assert!(!is_divided || has_failed.get(), "the error is late");
        is_divided
    };
    assert!(
        (0..200 + HANDSHAKES_US).step_by(20).filter(|&us| is_divided(us)).count() > 0,
        "no cut hit the call"
    );
}

/// The same where rank 2's call fails because it revokes the parent, which loses no message.
#[test]
fn it_hears_in_ten_seconds_of_a_duplicate_that_a_revocation_divided() {
    let is_divided = |revocation_us| {
        let (made, failed) = (Cell::new(0), Cell::new(0));
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.compute(ENTRY_AT - caller.now()).await;
            let request = caller.with(|engine| engine.duplicate(world));
            if caller.me() == 2 {
                caller.compute(Duration::from_micros(revocation_us)).await;
                caller.with(|engine| engine.revoke(world));
            }
            if let Ok(comm) = create(&caller, |_| request).await {
                made.set(made.get() + 1);
                caller.finish(caller.receive(comm, None, None, 0)).await.unwrap_err();
                failed.set(failed.get() + 1);
            }
            caller.compute(10 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[2, 1]), 1), program);
        while simulation.step(ENTRY_AT + PROMISED) {}
        assert!(made.get() == 3 || failed.get() == made.get(), "a receive still waits");
        (1..3).contains(&made.get())
    };
    assert!(
        (0..200 + HANDSHAKES_US).step_by(10).filter(|&us| is_divided(us)).count() > 0,
        "no revocation hit the call"
    );
}

/// Rank 2 starts another duplication before it has looked at the first, so the second is the first to fail there.
/// Only rank 0 waits, and it asks rank 1.
#[test]
fn it_does_so_though_a_later_duplication_fails_first() {
    let is_divided = |revocation_us| {
        let (made, is_waiting) = (RefCell::new(Vec::new()), Cell::new(false));
        let program = async |caller: Caller| {
            let world = caller.world().await;
            caller.compute(ENTRY_AT - caller.now()).await;
            let request = caller.with(|engine| engine.duplicate(world));
            if caller.me() == 2 {
                caller.compute(Duration::from_micros(revocation_us)).await;
                caller.with(|engine| engine.revoke(world));
                create(&caller, |engine| engine.duplicate(world)).await.unwrap_err();
            }
            if let Ok(comm) = create(&caller, |_| request).await {
                made.borrow_mut().push(caller.me());
                if caller.me() == 0 {
                    is_waiting.set(true);
                    caller.finish(caller.receive(comm, None, None, 0)).await.unwrap_err();
                    is_waiting.set(false);
                }
            }
            caller.compute(10 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[2, 1]), 1), program);
        while simulation.step(ENTRY_AT + PROMISED) {}
        let made = made.take();
        assert!(made.len() == 3 || !is_waiting.get(), "a receive still waits");
        made.len() == 2 && !made.contains(&2)
    };
    assert!(
        (0..200 + HANDSHAKES_US).step_by(10).filter(|&us| is_divided(us)).count() > 0,
        "no revocation hit the call"
    );
}

/// Every member has the world, and any group in which a collective has ended.
#[test]
fn an_idle_server_asks_no_further_where_all_are_known_to_have_the_group() {
    for is_duplicate in [false, true] {
        let program = async |caller: Caller| {
            let mut comm = caller.world().await;
            if is_duplicate {
                comm = create(&caller, |engine| engine.duplicate(comm)).await.unwrap();
                caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.unwrap();
            }
            if caller.me() == 0 {
                caller.finish(caller.receive(comm, None, None, 0)).await.unwrap();
            }
            caller.compute(100 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; 16]), 1), program);
        while simulation.step(2 * PROMISED) {}
        let channels = simulation.channels();
        while simulation.step(12 * PROMISED) {}
        assert_eq!(simulation.channels(), channels, "an idle job has opened more channels");
    }
}

/// Many duplications are pending when one rank revokes their parent and starts some more. Each rank collects them in an
/// order of its own. Only one waits in them, so that no other's questions find the fault.
#[test]
fn of_many_pending_duplicates_just_those_are_closed_that_somebody_lacks() {
    const PENDING: usize = 5;
    let is_divided = |seed: u64| {
        let mut rng = Rng::with_seed(seed);
        let layout = Layout::cyclic([&[2, 1][..], &[2, 2], &[5, 1, 4, 3]][rng.usize(..3)]);
        let [revoker, waiter] = [0; 2].map(|_| rng.usize(..layout.size()));
        let delay = Duration::from_micros(rng.u64(..40 * layout.size() as u64));
        let ends = RefCell::new([(0, None); PENDING]);
        let program = async |caller: Caller| {
            let (world, mut rng) = (caller.world().await, Rng::with_seed(seed << 8 | caller.me() as u64));
            caller.compute(ENTRY_AT - caller.now()).await;
            let start = |index| (index, caller.with(|engine| engine.duplicate(world)));
            let mut requests: Vec<_> = (0..PENDING).map(start).collect();
            if caller.me() == revoker {
                caller.compute(delay).await;
                caller.with(|engine| engine.revoke(world));
                requests.extend((PENDING..PENDING + rng.usize(..3)).map(start));
            }
            rng.shuffle(&mut requests);
            let mut receives = Vec::new();
            for (index, request) in requests {
                if let Ok(comm) = create(&caller, |_| request).await {
                    ends.borrow_mut()[index].0 += 1;
                    if caller.me() == waiter {
                        receives.push((index, caller.receive(comm, None, None, 0)));
                    }
                }
            }
            caller.compute(PROMISED).await;
            for (index, receive) in receives {
                let has_failed = caller.with(|engine| engine.is_complete(receive.request));
                ends.borrow_mut()[index].1 = Some(has_failed);
            }
            caller.compute(10 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&layout, seed), program);
        while simulation.step(2 * ENTRY_AT + PROMISED) {}
        let ends = ends.take();
        assert!(
            ends.iter().all(|&(made, has_failed)| has_failed != Some(made == layout.size())),
            "seed {seed}: {ends:?}"
        );
        ends.iter().any(|end| end.1 == Some(true))
    };
    assert!((0..5000).into_par_iter().filter(|&seed| is_divided(seed)).count() > 0, "no call was divided");
}

/// Only rank 0 still has a group when another is revoked. So it asks every node, and asks again when that notice lapses.
#[test]
fn members_that_have_forgotten_the_group_say_so_in_a_few_packets_each() {
    const NODES: usize = 120;
    const PACKETS_PER_NODE: u64 = 6;
    let packets_to_rank_0 = |keeps_the_comm: bool| {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            let comm = split(&caller, world).await.unwrap();
            if caller.me() > 0 || !keeps_the_comm {
                forget(&caller, comm).await;
            }
            caller.compute(ENTRY_AT).await;
            if caller.me() == 1 {
                caller.with(|engine| engine.revoke(world));
            }
            caller.compute(10 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; NODES]), 1), program);
        while simulation.step(5 * PROMISED) {}
        simulation.control_packets()[0][1].total()
    };
    let answers = packets_to_rank_0(true) - packets_to_rank_0(false);
    assert!(answers <= PACKETS_PER_NODE * NODES as u64, "{answers} packets came from {NODES} nodes");
}

/// The same among a few nodes, whose ranks then free so many groups that nothing is left of the first.
fn assert_few_answers_long_after(has_miscarried: bool) {
    const NODES: usize = 12;
    const PACKETS_PER_NODE: u64 = 6;
    const TOMBSTONES: usize = 4096;
    let packets_to_rank_0 = |keeps_the_comm: bool| {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            let pair = caller.split(world, (caller.me() / 2) as u8).await.unwrap();
            let revoked = create(&caller, |engine| engine.duplicate(world)).await.unwrap();
            caller.compute(ENTRY_AT).await;
            caller.with(|engine| engine.revoke(revoked));
            if has_miscarried {
                split(&caller, revoked).await.unwrap_err();
            }
            caller.compute(10 * PROMISED).await;
            let comm = split(&caller, world).await.unwrap();
            if caller.me() > 0 || !keeps_the_comm {
                caller.with(|engine| engine.free(comm));
            }
            for _ in 0..TOMBSTONES + 100 {
                let copy = create(&caller, |engine| engine.duplicate(pair)).await.unwrap();
                caller.with(|engine| engine.free(copy));
            }
            caller.compute(12 * PROMISED - caller.now()).await;
            if caller.me() == 1 {
                caller.with(|engine| engine.revoke(world));
            }
            caller.compute(10 * PROMISED).await;
        };
        let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1; NODES]), 1), program);
        while simulation.step(17 * PROMISED) {}
        simulation.control_packets()[0][1].total()
    };
    let answers = packets_to_rank_0(true) - packets_to_rank_0(false);
    assert!(answers <= PACKETS_PER_NODE * NODES as u64, "too many answers: {answers} from {NODES} nodes");
}

#[test]
fn they_do_so_after_thousands_of_further_groups() {
    assert_few_answers_long_after(false);
}

/// A known issue: they cannot tell that their failed call was not this group's. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "too many answers")]
fn they_do_so_after_those_and_a_call_that_made_no_group() {
    assert_few_answers_long_after(true);
}

/// One rank of each node has forgotten more groups than the agents carry questions for. The ranks after it still have them
/// and ask for themselves, so nobody need ask far.
#[test]
fn one_forgetful_rank_on_each_node_does_not_have_all_ask_the_whole_job() {
    const NODES: usize = 24;
    const RANKS_PER_NODE: usize = 8;
    let program = async |caller: Caller| {
        let world = caller.world().await;
        for _ in 0..12 {
            let comm = split(&caller, world).await.unwrap();
            if caller.me().is_multiple_of(RANKS_PER_NODE) {
                forget(&caller, comm).await;
            }
        }
        caller.compute(PROMISED - caller.now()).await;
        if caller.me() == 1 {
            caller.with(|engine| engine.revoke(world));
        }
        caller.compute(10 * PROMISED).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[RANKS_PER_NODE; NODES]), 1), program);
    while simulation.step(PROMISED - ENTRY_AT) {}
    let before = simulation.channels();
    while simulation.step(5 * PROMISED) {}
    let opened = simulation.channels() - before;
    assert!(opened <= 5 * NODES * RANKS_PER_NODE, "the questions opened {opened} channels");
}
