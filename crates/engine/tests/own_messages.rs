//! Messages from a rank to itself.

#[path = "flood/post.rs"]
mod post;

use shoal_engine::{Engine, Outcome, Request, SendMode};
use shoal_wire::{Buffer, CommId, Sources};

use self::post::{Memory, Post, config, memory};

const WORLD: CommId = CommId::WORLD;
const LONG_BYTES: usize = 1 << 20;

fn alone() -> Engine<Post> {
    Engine::new(Post::default(), config(0, [0].into_iter().collect()))
}

fn filled(value: u8, bytes: usize) -> Buffer<Memory> {
    Buffer { memory: memory(vec![value; bytes]), bytes }
}

fn post_receive(engine: &mut Engine<Post>, bytes: usize) -> (Request, Memory) {
    let buffer = filled(0, bytes);
    (engine.receive(WORLD, None, None, buffer.clone()), buffer.memory)
}

#[test]
fn one_whose_receive_is_posted_arrives_without_a_pass() {
    let mut engine = alone();
    let (receive, received) = post_receive(&mut engine, LONG_BYTES);
    assert!(engine.try_send(WORLD, 0, 5, &filled(1, LONG_BYTES)));
    assert!(matches!(engine.take(receive), Some(Ok(Outcome::Received(envelope))) if envelope.tag == 5));
    assert!(*received.borrow() == [1; LONG_BYTES]);
}

#[test]
fn it_overtakes_no_earlier_one_and_overruns_no_buffer() {
    let mut engine = alone();
    engine.send(WORLD, 0, 0, filled(1, 8), SendMode::Standard);
    let receives = [8, 8, 4].map(|bytes| post_receive(&mut engine, bytes));
    for value in [2, 3] {
        assert!(engine.try_send(WORLD, 0, 0, &filled(value, 8)));
        engine.progress(Sources::All);
    }
    assert!(matches!(engine.take(receives[2].0), Some(Ok(Outcome::Truncated(_)))));
    assert_eq!(receives.map(|(_, received)| received.take()), [vec![1; 8], vec![2; 8], vec![3; 4]]);
}
