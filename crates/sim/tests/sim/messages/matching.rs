//! Receives that must find their messages: behind those that a sender holds, and among those of the rank itself.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::{Engine, Guarding, Outcome, SendMode, Subtask};
use shoal_plan::Layout;
use shoal_sim::fabric::Memory;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{Buffer, Tag};

const LIMIT: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);

/// So many messages of this size are more than any receiver has credit for.
const BACKLOG: usize = 64;
const BYTES: usize = 32 << 10;

fn buffer(bytes: Vec<u8>) -> Buffer<Memory> {
    Buffer { bytes: bytes.len(), memory: bytes.into() }
}

#[test]
fn exchanges_of_any_kind_pass_the_messages_that_a_neighbour_holds() {
    for sizes in [&[2][..], &[1, 1]] {
        let program = async |caller: Caller| {
            let (world, peer) = (caller.world().await, 1 - caller.me());
            let send = |_| caller.send(world, peer, 0, vec![7; BYTES], SendMode::Standard);
            let sends: Vec<_> = (0..BACKLOG).map(send).collect();
            for kind in [0, 0, 2, 2, 2, 4, 1] {
                let [sent, received] = [vec![kind], vec![!0]].map(buffer);
                let legs = |buffer| vec![Subtask { peer, label: 0, buffer }];
                let (sends, receives) = (legs(sent), legs(received.clone()));
                caller
                    .run(|engine| engine.exchange(world, kind, sends, receives, Guarding::Off))
                    .await
                    .unwrap();
                assert_eq!(received.memory.withdraw(), [kind]);
            }
            for send in sends {
                caller.finish(caller.receive(world, None, None, BYTES)).await.unwrap();
                caller.finish(send).await.unwrap();
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(sizes), 0), program).run(LIMIT);
    }
}

#[test]
fn a_wildcard_finds_its_own_ranks_message_when_all_others_have_finalized() {
    for (earlier, is_probed) in [(0, false), (0, true), (BACKLOG, false), (BACKLOG, true)] {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() == 0 {
                caller.finish(caller.receive(world, None, None, 1)).await.unwrap_err();
                for _ in 0..earlier {
                    caller
                        .finish(caller.send(world, 0, 0, vec![7; BYTES], SendMode::Standard))
                        .await
                        .unwrap();
                }
                let send = caller.send(world, 0, 1, vec![42], SendMode::Standard);
                let receive = match is_probed {
                    true => caller.claim(world, None, Some(1)).await.unwrap(),
                    false => caller.receive(world, None, Some(1), 1),
                };
                assert_eq!(caller.finish(receive).await.unwrap().1, [42]);
                caller.finish(send).await.unwrap();
                caller.finish(caller.receive(world, None, Some(1), 1)).await.unwrap_err();
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(&[2]), 0), program).run(LIMIT);
    }
}

/// The wildcard's asks wait for a crowd of senders that read nothing, so it has yet to ask the last when that answers a
/// later receive. The answer is due to the wildcard first, until that is cancelled.
#[test]
fn a_message_that_waited_behind_a_wildcard_is_matched_once_that_is_gone() {
    const LAST: usize = 300;
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() > 0 {
            let send = |tag| caller.send(world, 0, tag, vec![7], SendMode::Standard);
            // The library's own tags match no wildcard, and use up the credit.
            let fillers: Vec<_> = (0..1500).map(|_| send(1 << 31)).collect();
            let wanted = (caller.me() == LAST).then(|| send(1));
            caller.compute(10 * SECOND).await;
            drop((fillers, wanted));
        } else {
            let early = caller.receive(world, Some(LAST), Some(2), 1);
            caller.compute(2 * SECOND).await;
            let others = [2, 3].map(|tag| caller.receive(world, None, Some(tag), 1));
            let wildcard = caller.receive(world, None, None, 1);
            let receive = caller.receive(world, Some(LAST), Some(1), 1);
            caller.compute(SECOND / 10).await;
            caller.with(|engine| engine.cancel(wildcard.request));
            assert_eq!(caller.finish(wildcard).await.unwrap().0, Outcome::Cancelled);
            assert_eq!(caller.finish(receive).await.unwrap().1, [7]);
            drop((early, others));
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    let mut setup = Setup::new(&Layout::block(&[1, LAST - 1, 1]), 0);
    setup.hardware.connection_bytes = 1;
    let mut simulation = Simulation::new(&setup, program);
    while simulation.step(SECOND * 3 / 2) {}
    (1..LAST).for_each(|process| simulation.set_paused(process, true));
    while simulation.step(3 * SECOND) {}
    (1..LAST).for_each(|process| simulation.set_paused(process, false));
    simulation.run(LIMIT);
}

#[test]
fn partitioned_messages_match_by_all_the_bits_of_their_tags() {
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let tags = [0, 1 << 29, 1 << 30, 3 << 29];
        if caller.me() == 0 {
            for (value, channel) in
                (0..).zip(tags.map(|tag| caller.with(|it| it.find_channel(world, 1, tag))))
            {
                let ready = caller.with(Engine::start_grequest);
                let send = caller.with(|it| it.send_partitioned(world, channel, buffer(vec![value]), ready));
                caller.with(|engine| engine.fulfil(ready));
                caller.run(|_| send).await.unwrap();
            }
        } else {
            let open = |index: usize| (index, caller.with(|it| it.open_channel(world, 0, tags[index])));
            for (index, channel) in [3, 2, 1, 0].map(open) {
                let data = caller.finish(caller.receive(world, Some(0), Some(channel), 1)).await.unwrap().1;
                assert_eq!(data, [index as u8]);
            }
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[2]), 0), program).run(LIMIT);
}

/// A synchronous message of this size is too long to travel with its envelope.
const OFFERED_BYTES: usize = 4097;

/// Rank 0 offers one message, sends a whole one with another tag, and is stopped. Rank 1 then matches them in order with
/// the given tags, each by a receive or by a matched probe. Returns whether it gets the second.
fn second_message_passes_a_lost_one(receives: [(Option<Tag>, bool); 2]) -> bool {
    let passes = Cell::new(None);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 0 {
            let first = caller.send(world, 1, 1, vec![1; OFFERED_BYTES], SendMode::Synchronous);
            caller.finish(caller.send(world, 1, 2, vec![2], SendMode::Standard)).await.unwrap();
            let _ = caller.finish(first).await;
        } else {
            caller.wait(|engine| engine.probe(world, Some(0), Some(2)).unwrap()).await;
            caller.compute(2 * SECOND).await;
            let mut pending = Vec::new();
            for (tag, is_probed) in receives {
                pending.push(match is_probed {
                    true => caller.claim(world, Some(0), tag).await.unwrap(),
                    false => caller.receive(world, Some(0), tag, OFFERED_BYTES),
                });
            }
            let second = caller.finish(pending.remove(1)).await;
            caller.finish(pending.remove(0)).await.unwrap_err();
            passes.set(Some(second.is_ok()));
        }
        caller.compute(LIMIT).await;
    };
    let mut simulation = Simulation::new(&Setup::new(&Layout::block(&[1, 1]), 0), program);
    while simulation.step(SECOND) {}
    simulation.set_paused(0, true);
    while simulation.step(12 * SECOND) {}
    passes.get().expect("both receives have ended")
}

/// Two messages have an order if either receive could have matched both.
#[test]
fn no_message_passes_a_lost_one_unless_their_receives_name_different_tags() {
    let ways = |tag| [(Some(tag), false), (Some(tag), true), (None, false), (None, true)];
    let pairs = ways(1).into_iter().flat_map(|first| ways(2).map(|second| [first, second]));
    let is_wrong = |&receives: &[(Option<Tag>, bool); 2]| {
        let may_pass = receives.iter().all(|(tag, _)| tag.is_some());
        second_message_passes_a_lost_one(receives) != may_pass
    };
    let wrong: Vec<_> = pairs.filter(is_wrong).collect();
    assert!(wrong.is_empty(), "{wrong:?}");
}

/// The second message is at its receiver but for one round trip, while the first has a long way to go.
#[test]
fn claimed_messages_complete_in_their_order_whichever_is_received_first() {
    const LONG: usize = 4 << 20;
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 0 {
            let sends = [LONG, OFFERED_BYTES]
                .map(|bytes| caller.send(world, 1, 0, vec![7; bytes], SendMode::Synchronous));
            for send in sends {
                caller.finish(send).await.unwrap();
            }
        } else {
            let mut claims = Vec::new();
            for _ in 0..2 {
                caller.wait(|engine| engine.probe(world, Some(0), Some(0)).unwrap()).await;
                claims.push(caller.with(|engine| engine.claim(world, Some(0), Some(0))));
            }
            let spaces = [LONG, OFFERED_BYTES].map(|bytes| buffer(vec![0; bytes]));
            let [second, first] = [1, 0].map(|it| {
                caller.with(|engine| engine.receive_claimed(world, claims[it], spaces[it].clone()))
            });
            caller.run(|_| second).await.unwrap();
            let ended_at = caller.now();
            caller.run(|_| first).await.unwrap();
            assert!(caller.now() < ended_at + Duration::from_micros(10), "the second has passed the first");
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    Simulation::new(&Setup::new(&Layout::block(&[1, 1]), 0), program).run(LIMIT);
}

const MANY: Tag = 1500;

/// The processor's time, in ticks, for many long messages, one more that a receive for `tag` takes, and many short ones.
fn ticks_for_a_crowd_around(tag: Option<Tag>) -> u64 {
    let ticks = || -> u64 {
        let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        status.rsplit_once(')').unwrap().1.split_whitespace().nth(11).unwrap().parse().unwrap()
    };
    let program = async |caller: Caller| {
        let world = caller.world().await;
        let mode = |it| if it <= MANY { SendMode::Synchronous } else { SendMode::Standard };
        let pending: Vec<_> = if caller.me() == 0 {
            caller.compute(SECOND).await;
            (0..2 * MANY).map(|it| caller.send(world, 1, it, vec![7], mode(it))).collect()
        } else {
            let wanted = |it| if it == MANY { tag } else { Some(it) };
            (0..2 * MANY).map(|it| caller.receive(world, Some(0), wanted(it), 1)).collect()
        };
        for it in pending {
            caller.finish(it).await.unwrap();
        }
        caller.run(Engine::finalize).await.unwrap();
    };
    let start = ticks();
    Simulation::new(&Setup::new(&Layout::block(&[1, 1]), 0), program).run(LIMIT);
    ticks() - start
}

#[test]
fn messages_that_wait_behind_a_receive_for_any_tag_cost_little_time() {
    let [named, any] = [Some(MANY), None].map(ticks_for_a_crowd_around);
    assert!(any < 10 * named + 50, "{any} ticks against {named}");
}

/// Rank 0 sends messages of all kinds, and in most runs is stopped or killed meanwhile. Returns whether only some arrived.
fn is_cut_short_in_order(seed: u64) -> bool {
    const MESSAGES: usize = 24;
    let mut rng = Rng::with_seed(seed);
    let message = |_| {
        let mode = if rng.u8(..4) == 0 { SendMode::Synchronous } else { SendMode::Standard };
        (rng.u64(..4), [1, 1, 1, 3000, 70_000, 600_000][rng.usize(..6)], mode)
    };
    let messages: Vec<_> = (0..MESSAGES).map(message).collect();
    // The model: each receive takes the first message that fits it and is left.
    let (mut left, mut receives) = (Vec::from_iter(0..MESSAGES), Vec::new());
    while let Some(&some) = rng.choice(&left) {
        let tag = (rng.u8(..4) > 0).then_some(messages[some].0);
        let first = left.iter().position(|&it| tag.is_none_or(|tag| tag == messages[it].0)).unwrap();
        receives.push((tag, left.remove(first)));
    }
    let lateness = [0, 1].map(|_| Duration::from_micros(rng.u64(..100)));
    let arrived = RefCell::new(Vec::new());
    let program = async |caller: Caller| {
        let world = caller.world().await;
        caller.compute(SECOND + lateness[caller.me()] - caller.now()).await;
        if caller.me() == 0 {
            let send = |(it, &(tag, bytes, mode))| caller.send(world, 1, tag, vec![it; bytes], mode);
            for send in (0..).zip(&messages).map(send).collect::<Vec<_>>() {
                caller.finish(send).await.unwrap();
            }
        } else {
            let receive = |&(tag, it): &(_, usize)| (caller.receive(world, Some(0), tag, messages[it].1), it);
            for (receive, it) in receives.iter().map(receive).collect::<Vec<_>>() {
                let data = caller.finish(receive).await.ok().map(|it| it.1);
                assert!(data.iter().all(|data| *data == vec![it as u8; messages[it].1]), "seed {seed}");
                arrived.borrow_mut().push(data.is_some());
            }
        }
        caller.compute(LIMIT).await;
    };
    let layout = Layout::block(if rng.bool() { &[2] } else { &[1, 1] });
    let mut simulation = Simulation::new(&Setup::new(&layout, seed), program);
    let moment = SECOND + Duration::from_micros(rng.u64(..20) << rng.u8(..8));
    while simulation.step(moment) {}
    let fault = rng.u8(..5);
    match fault {
        0 => {}
        1 | 2 => simulation.kill(0),
        _ => simulation.set_paused(0, true),
    }
    while arrived.borrow().len() < MESSAGES {
        assert!(simulation.step(12 * SECOND), "seed {seed}: a receive still waits");
    }
    let arrived = arrived.take();
    // A receive that names a tag may end before an earlier message's is even posted.
    for (place, &(lost_tag, lost)) in receives.iter().enumerate().filter(|&(place, _)| !arrived[place]) {
        let is_behind = |(tag, it): (Option<Tag>, _)| {
            it > lost && (tag.is_none() || lost_tag.is_none() || tag == lost_tag)
        };
        let has_gap = (place..MESSAGES).any(|later| arrived[later] && is_behind(receives[later]));
        assert!(fault > 0 && !has_gap, "seed {seed}: message {lost} is lost");
    }
    arrived.contains(&true) && arrived.contains(&false)
}

#[test]
fn random_messages_match_as_in_a_naive_model_and_leave_no_gap() {
    assert!((0..2000).into_par_iter().filter(|&seed| is_cut_short_in_order(seed)).count() > 50);
}
