//! Messages whose heads travel in pieces, and whose receives may be posted between any two of those.

#[path = "flood/post.rs"]
mod post;

use shoal_engine::limits::EAGER_BYTES;
use shoal_engine::{Buffer, Engine, Envelope, Event, GroupId, Outcome, SendMode, Sources};
use shoal_plan::Lane;

use self::post::{Memory, Post, job, memory};

const WORLD: GroupId = GroupId::WORLD;

/// Carries one frame, and one of the bulk lane if there is any, since those may overtake. False if there is none.
fn carry(from: &mut Engine<Post>, to: &mut Engine<Post>) -> bool {
    from.progress(Sources::All);
    let Post { sent, queued_for, .. } = from.fabric();
    let is_bulk = |(_, frame): &(_, Event<Memory>)| matches!(frame, Event::Frame { lane: Lane::Bulk, .. });
    let Some((_, frame)) = sent.remove(sent.iter().position(is_bulk).unwrap_or(0)) else { return false };
    queued_for.clear();
    to.fabric().arrived = Some(frame);
    to.progress(Sources::All)
}

/// Posts the receive after `early_frames` have arrived. Returns how many had been sent at once.
fn deliver(nodes: [u32; 2], bytes: usize, room_bytes: usize, early_frames: usize) -> usize {
    let [sender, receiver] = &mut [0, 1]
        .map(|me| Engine::new(Post { me, ..Post::default() }, job(me, nodes.into_iter().collect())));
    while carry(sender, receiver) {}
    let data: Vec<u8> = (0..bytes).map(|index| (index % 251) as u8).collect();
    let send = sender.send(WORLD, 1, 5, Buffer { memory: memory(data.clone()), bytes }, SendMode::Standard);
    assert_eq!(sender.is_complete(send), bytes <= EAGER_BYTES);
    let frames = sender.fabric().sent.len();
    for _ in 0..early_frames {
        carry(sender, receiver);
    }

    let received = memory(vec![0; room_bytes]);
    let receive = receiver.receive(WORLD, None, None, Buffer { memory: received.clone(), bytes: room_bytes });
    while !receiver.is_complete(receive) {
        assert!(carry(receiver, sender) | carry(sender, receiver), "the receive never ends");
    }
    let envelope = Envelope { source: 0, tag: 5, bytes: room_bytes };
    let outcome = if room_bytes < bytes { Outcome::Truncated(envelope) } else { Outcome::Received(envelope) };
    assert_eq!(receiver.take(receive), Some(Ok(outcome)));
    assert!(received.take() == data[..room_bytes]);
    while carry(receiver, sender) | carry(sender, receiver) {}
    assert_eq!(sender.take(send), Some(Ok(Outcome::Done)));
    frames
}

#[test]
fn a_receive_of_any_size_gets_its_bytes_whenever_it_is_posted() {
    for (nodes, bytes, least_frames) in [([0, 0], EAGER_BYTES - 3, 5), ([0, 1], 5 * EAGER_BYTES, 2)] {
        for room_bytes in [0, 5000, bytes / 2, bytes] {
            let frames = deliver(nodes, bytes, room_bytes, 0);
            assert!(frames >= least_frames, "only {frames} frames left at once");
            for early_frames in 1..=frames {
                deliver(nodes, bytes, room_bytes, early_frames);
            }
        }
    }
}
