//! What one rank holds when 32,767 others send to it before it receives.

mod post;

use std::sync::Arc;

use shoal_engine::{Engine, Group, Outcome, SendMode};
use shoal_plan::{Rank, RankMap};
use shoal_wire::{Buffer, CommId, Event, Sources, Tag};

use self::post::{Memory, Post, config, memory};

const SIZE: usize = 512 * 64;
const WORLD: CommId = CommId::WORLD;

/// A rank may hold 4 MiB. Half is left for its connections, its plans and the allocator's waste.
const HELD_BYTES: i64 = 2 << 20;
/// What the C library adds to each allocation.
const OVERHEAD_BYTES: i64 = 16;

/// Rank 0 receives, and its allocations are counted. Frames on their way to it are not its own, and those from it are.
struct Flood {
    engines: Vec<Engine<Post>>,
    /// How many messages of each sender have been received.
    received: Vec<usize>,
    held_bytes: i64,
    most_bytes: i64,
}

fn contents(sender: Rank, number: usize, bytes: usize) -> Vec<u8> {
    (sender << 8 | number).to_le_bytes().into_iter().cycle().take(bytes).collect()
}

impl Flood {
    fn new() -> Self {
        Self::among(SIZE, 64)
    }

    fn among(size: usize, locals: usize) -> Self {
        let nodes: RankMap = (0..size).map(|process| (process / locals) as u32).collect();
        let everybody = Arc::new(Group::new(0..size, &nodes));
        let engine =
            |me| Engine::among(everybody.clone(), Post { me, ..Post::default() }, config(me, nodes.clone()));
        let mut engines: Vec<_> = (0..size).map(engine).collect();
        // The first rank of each node has told the rest where their shared segment is.
        for first in (0..size).step_by(locals) {
            engines[first].fabric().queued_for.clear();
            for (to, event) in std::mem::take(&mut engines[first].fabric().sent) {
                deliver(&mut engines[to], event);
            }
        }
        Self { engines, received: vec![0; size], held_bytes: 0, most_bytes: 0 }
    }

    fn at_receiver(&mut self, act: impl FnOnce(&mut Engine<Post>)) {
        let counted = allocation_counter::measure(|| act(&mut self.engines[0]));
        self.held_bytes += counted.bytes_current + counted.count_current * OVERHEAD_BYTES;
        self.most_bytes = self.most_bytes.max(self.held_bytes);
    }

    /// Every other rank sends a message of `bytes` for each of `tags`, in a scattered order of ranks.
    fn send(&mut self, tags: &[Tag], bytes: usize) {
        let size = self.engines.len();
        let stride = if size.is_power_of_two() { 12_345 } else { 12_347 };
        for sender in (1..size).map(|turn| turn * stride % size) {
            self.send_from(sender, tags, bytes);
        }
        while self.carry_one_back() {}
    }

    fn send_from(&mut self, sender: Rank, tags: &[Tag], bytes: usize) {
        for (number, &tag) in tags.iter().enumerate() {
            let data = Buffer { memory: memory(contents(sender, number, bytes)), bytes };
            let request = self.engines[sender].send(WORLD, 0, tag, data, SendMode::Standard);
            self.engines[sender].detach(request);
        }
        self.carry_from(sender);
    }

    fn carry_from(&mut self, sender: Rank) {
        while let Some((_, event)) = self.engines[sender].fabric().sent.pop_front() {
            self.at_receiver(|receiver| deliver(receiver, copy_of(&event)));
            self.engines[sender].fabric().queued_for.clear();
            self.engines[sender].progress(Sources::All);
        }
    }

    /// Carries the receiver's oldest frame, and any answers. It is called only when the receiver waits, as if
    /// connecting were very slow.
    fn carry_one_back(&mut self) -> bool {
        let oldest = self.engines[0].fabric().sent.front();
        let Some((to, event)) = oldest.map(|(to, event)| (*to, copy_of(event))) else { return false };
        self.at_receiver(|receiver| {
            let post = receiver.fabric();
            post.sent.pop_front();
            post.queued_for.remove(&to);
            receiver.progress(Sources::All);
        });
        deliver(&mut self.engines[to], event);
        self.carry_from(to);
        true
    }

    /// Receives from any rank, and checks that each sender's messages come in order.
    fn receive(&mut self, count: usize, tag: Option<Tag>, bytes: usize) {
        let buffer = Buffer { memory: memory(vec![0; bytes]), bytes };
        for _ in 0..count {
            let (mut request, mut outcome) = (None, None);
            self.at_receiver(|receiver| request = Some(receiver.receive(WORLD, None, tag, buffer.clone())));
            while !self.engines[0].is_complete(request.unwrap()) {
                assert!(self.carry_one_back(), "the receiver hangs");
            }
            self.at_receiver(|receiver| outcome = receiver.take(request.unwrap()));
            let Some(Ok(Outcome::Received(envelope))) = outcome else { panic!("{outcome:?}") };
            let number = &mut self.received[envelope.source];
            assert!(*buffer.memory.borrow() == contents(envelope.source, *number, bytes));
            *number += 1;
        }
    }

    fn check(&self) {
        println!("held {} KiB at most, and {} KiB at the end", self.most_bytes >> 10, self.held_bytes >> 10);
        assert!(self.most_bytes < HELD_BYTES);
    }
}

fn deliver(engine: &mut Engine<Post>, event: Event<Memory>) {
    engine.fabric().arrived = Some(event);
    engine.progress(Sources::All);
}

/// Copies a frame, so that whoever allocates a frame also frees it.
fn copy_of(event: &Event<Memory>) -> Event<Memory> {
    let &Event::Frame { from, header, ref payload, lane } = event else { panic!("only frames are carried") };
    Event::Frame { from, header, payload: (memory(payload.0.borrow().clone()), 0), lane }
}

/// The floods run one after another in the same job, since it is large.
fn send_all_kinds(mut flood: Flood) {
    for (each, bytes) in [(1, 8), (1, 64), (3, 8), (3, 256), (1, 5000)] {
        flood.received.fill(0);
        flood.send(&vec![1; each], bytes);
        flood.receive(each * (flood.engines.len() - 1), Some(1), bytes);
        while flood.carry_one_back() {}
        flood.check();
    }
}

#[test]
fn a_flooded_rank_stays_small_whatever_is_sent() {
    send_all_kinds(Flood::new());
}

#[test]
#[ignore = "takes 5 GB"]
fn it_does_so_among_196_608_ranks_at_full_size() {
    send_all_kinds(Flood::among(1024 * 192, 192));
}

#[test]
#[ignore = "takes 5 GB"]
#[should_panic(expected = "over the budget")]
fn it_does_so_though_all_their_tags_differ_at_full_size() {
    let mut flood = Flood::among(1024 * 192, 192);
    for sender in 1..flood.engines.len() {
        flood.send_from(sender, &[sender as Tag], 8);
    }
    assert!(flood.most_bytes < 2 * HELD_BYTES, "{} KiB is over the budget", flood.most_bytes >> 10);
}

/// The second message to each needs the credit that came back for the first, and the next number.
#[test]
fn a_rank_that_sends_to_all_others_stays_small_too() {
    let mut flood = Flood::new();
    for (number, to) in (0..2).flat_map(|number| (64..SIZE).map(move |to| (number, to))) {
        let buffer = Buffer { memory: memory(vec![0; 8]), bytes: 8 };
        let receive = flood.engines[to].receive(WORLD, Some(0), None, buffer.clone());
        flood.at_receiver(|root| {
            let data = Buffer { memory: memory(contents(to, number, 8)), bytes: 8 };
            let send = root.send(WORLD, to, 1, data, SendMode::Standard);
            root.detach(send);
        });
        assert!(flood.carry_one_back() && flood.engines[to].take(receive).is_some());
        assert!(*buffer.memory.borrow() == contents(to, number, 8));
    }
    flood.check();
}

/// Every other receive is too short, so some messages are truncated while their data is on its way.
#[test]
fn a_rank_that_receives_from_each_in_turn_does_not_wait_a_round_trip_for_each() {
    let (mut flood, mut round_trips) = (Flood::new(), 0);
    flood.send(&[1], 256);
    for sender in 64..SIZE {
        let bytes = 256 - sender % 2;
        let buffer = Buffer { memory: memory(vec![0; bytes]), bytes };
        let request = flood.engines[0].receive(WORLD, Some(sender), Some(1), buffer.clone());
        if !flood.engines[0].is_complete(request) {
            round_trips += 1;
            for _ in 0..flood.engines[0].fabric().sent.len() {
                flood.carry_one_back();
            }
        }
        match (flood.engines[0].take(request), bytes) {
            (Some(Ok(Outcome::Received(_))), 256) | (Some(Ok(Outcome::Truncated(_))), 255) => {}
            (outcome, _) => panic!("{outcome:?} from {sender}"),
        }
        assert!(*buffer.memory.borrow() == contents(sender, 0, bytes));
    }
    println!("{round_trips} round trips");
    assert!(round_trips < SIZE / 100);
}

#[test]
fn it_does_so_when_it_wants_every_senders_last_message_first() {
    let mut flood = Flood::new();
    flood.send(&[1, 1, 2], 8);
    flood.received.fill(2);
    flood.receive(SIZE - 1, Some(2), 8);
    flood.received.fill(0);
    flood.receive(2 * (SIZE - 1), None, 8);
    flood.check();
}

/// Rank 64's credit is due while the receiver's window is full, and then its share of the reserve is recalled.
#[test]
fn credit_that_was_recalled_while_it_was_due_is_not_paid_for_ever() {
    let mut flood = Flood::new();
    for raised in [64, 65] {
        flood.send_from(raised, &[1], 256);
        flood.receive(1, None, 256);
    }
    while flood.carry_one_back() {}
    for sender in 100..400 {
        flood.send_from(sender, &[1], 8);
        flood.receive(1, None, 8);
    }
    flood.received.fill(0);
    flood.send_from(64, &[1; 2], 60_000);
    flood.receive(2, None, 60_000);
    flood.send_from(500, &[1], 8);
    flood.send_from(501, &[1; 2], 8);
    assert!((0..1000).any(|_| !flood.carry_one_back()), "the receiver never stops sending");
}

/// A cell of a grid in three dimensions has 6 neighbours across its faces, and 20 across its edges and corners.
#[test]
fn all_26_neighbours_come_to_send_a_halo_of_8_fields_eagerly() {
    const FIELDS: usize = 8;
    let (mut flood, mut announced) = (Flood::new(), 0);
    let messages = (1..=26).flat_map(|it| [(100 * it, if it <= 6 { 8192 } else { 512 }); FIELDS]);
    for _ in 0..10 {
        let post = |(sender, bytes)| {
            flood.engines[0].receive(
                WORLD,
                Some(sender),
                Some(1),
                Buffer { memory: memory(vec![0; bytes]), bytes },
            )
        };
        let receives = Vec::from_iter(messages.clone().map(post));
        announced = 0;
        for (sender, bytes) in messages.clone() {
            let data = Buffer { memory: memory(vec![0; bytes]), bytes };
            if !flood.engines[sender].try_send(WORLD, 0, 1, &data) {
                let send = flood.engines[sender].send(WORLD, 0, 1, data, SendMode::Standard);
                flood.engines[sender].detach(send);
                announced += 1;
            }
            flood.carry_from(sender);
        }
        while flood.carry_one_back() {}
        assert!(receives.into_iter().all(|receive| flood.engines[0].take(receive).is_some()));
    }
    assert_eq!(announced, 0);
}
