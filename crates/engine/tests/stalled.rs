//! What a pass does for communicators whose collectives have long been waiting.

#[path = "flood/post.rs"]
mod post;

use shoal_engine::{Engine, Invocation, Request};
use shoal_plan::Call;
use shoal_wire::{CommId, Counter, Sources};

use self::post::{Post, config};

const COMMS: usize = 100;

/// The second of a node's two ranks, long after it has entered a barrier on each of its communicators.
fn stalled() -> (Engine<Post>, Vec<Request>) {
    let [(mut first, _), (mut second, comms)] = [0, 1].map(|me| {
        let mut engine =
            Engine::new(Post { me, ..Post::default() }, config(me, [0, 0].into_iter().collect()));
        let create = |colour| {
            let (expected, group) = (engine.expect_comm(CommId::WORLD), engine.group(CommId::WORLD).clone());
            engine.create_comm(expected, colour, group)
        };
        let comms: Vec<_> = (0..COMMS as u64).map(create).collect();
        (engine, comms)
    });
    for (_, segment) in std::mem::take(&mut first.fabric().sent) {
        second.fabric().arrived = Some(segment);
        second.progress(Sources::All);
    }
    let barrier = || Invocation { call: Call::BARRIER, input: None, output: None, operator: None };
    let barriers = comms.into_iter().map(|comm| second.collective(comm, barrier())).collect();
    assert!((0..1000).all(|_| !second.poll(Sources::Node)));
    (second, barriers)
}

fn readings(engine: &mut Engine<Post>, pass: fn(&mut Engine<Post>, Sources) -> bool) -> usize {
    engine.fabric().readings = 0;
    pass(engine, Sources::Node);
    engine.fabric().readings
}

#[test]
fn a_poll_tries_one_stalled_group_and_a_pass_before_sleeping_tries_all() {
    let (mut engine, _) = stalled();
    assert_eq!(readings(&mut engine, Engine::poll), 1);
    assert_eq!(readings(&mut engine, Engine::progress), COMMS);
    let mut awaited = 0;
    engine.awaited(|_| awaited += 1);
    assert_eq!((awaited, engine.unfinished().count()), (COMMS, COMMS));
}

#[test]
fn one_poll_ends_all_the_stalled_calls_that_can_end() {
    let (mut engine, barriers) = stalled();
    let post = engine.fabric();
    post.shown = Counter { value: post.raised.value + 1, ..post.raised };
    assert!(engine.poll(Sources::Node));
    assert!(barriers.into_iter().all(|barrier| engine.take(barrier).is_some_and(|result| result.is_ok())));
    assert_eq!(readings(&mut engine, Engine::progress), 0);
}
