//! Receives that must find their messages: behind those that a sender holds, and among those of the rank itself.

use std::cell::Cell;
use std::time::Duration;

use shoal_engine::{Buffer, Engine, Leg, Outcome, SendMode, Tag};
use shoal_plan::Layout;
use shoal_sim::fabric::Memory;
use shoal_sim::{Caller, Setup, Simulation};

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
                let legs = |buffer| vec![Leg { peer, label: 0, buffer }];
                let (sends, receives) = (legs(sent), legs(received.clone()));
                caller.run(|engine| engine.exchange(world, kind, sends, receives)).await.unwrap();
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
                let ready = caller.with(Engine::pledge);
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

/// Rank 0 offers one message, sends a whole one with another tag, and is stopped. Rank 1 then matches them in order with
/// the given tags, each by a receive or by a matched probe. Returns whether it gets the second.
fn second_message_passes_a_lost_one(receives: [(Option<Tag>, bool); 2]) -> bool {
    let passes = Cell::new(None);
    let program = async |caller: Caller| {
        let world = caller.world().await;
        if caller.me() == 0 {
            let first = caller.send(world, 1, 1, vec![1], SendMode::Synchronous);
            caller.finish(caller.send(world, 1, 2, vec![2], SendMode::Standard)).await.unwrap();
            let _ = caller.finish(first).await;
        } else {
            caller.wait(|engine| engine.probe(world, Some(0), Some(2)).unwrap()).await;
            caller.compute(2 * SECOND).await;
            let mut pending = Vec::new();
            for (tag, is_probed) in receives {
                pending.push(match is_probed {
                    true => caller.claim(world, Some(0), tag).await.unwrap(),
                    false => caller.receive(world, Some(0), tag, 1),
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
            let sends =
                [LONG, 1].map(|bytes| caller.send(world, 1, 0, vec![7; bytes], SendMode::Synchronous));
            for send in sends {
                caller.finish(send).await.unwrap();
            }
        } else {
            let mut claims = Vec::new();
            for _ in 0..2 {
                caller.wait(|engine| engine.probe(world, Some(0), Some(0)).unwrap()).await;
                claims.push(caller.with(|engine| engine.claim(world, Some(0), Some(0))));
            }
            let spaces = [LONG, 1].map(|bytes| buffer(vec![0; bytes]));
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
