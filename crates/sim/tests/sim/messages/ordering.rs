//! MPI's rules for matching and order, under wildcards, probes and floods far beyond any credit.
//!
//! Every rank starts all its sends, and then receives what it is owed in an order of its own. The rule is the
//! same for every receive and probe: of the chosen sender's messages that fit, it gets the earliest.

use std::time::Duration;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_engine::limits::{EAGER_BYTES, UNEXPECTED_BYTES};
use shoal_engine::{Engine, Outcome, SendMode};
use shoal_plan::{Layout, Rank};
use shoal_sim::cases::Placement;
use shoal_sim::fabric::Hardware;
use shoal_sim::{Caller, Setup, Simulation};
use shoal_wire::{CommId, Envelope, Tag};

const TAGS: Tag = 4;

#[derive(Clone, Copy, Debug)]
struct Message {
    from: Rank,
    to: Rank,
    tag: Tag,
    bytes: usize,
    mode: SendMode,
    seed: u64,
}

impl Message {
    fn random(from: Rank, to: Rank, bytes: usize, rng: &mut Rng) -> Self {
        let mode = if rng.u8(..8) == 0 { SendMode::Synchronous } else { SendMode::Standard };
        Self { from, to, tag: rng.u32(..TAGS as u32).into(), bytes, mode, seed: rng.u64(..) }
    }

    fn data(&self) -> Vec<u8> {
        let mut data = vec![0; self.bytes];
        Rng::with_seed(self.seed).fill(&mut data);
        data
    }

    fn fits(&self, (source, tag): Pattern) -> bool {
        source.is_none_or(|source| source == self.from) && tag.is_none_or(|tag| tag == self.tag)
    }

    fn envelope(&self) -> Envelope {
        Envelope { source: self.from, tag: self.tag, bytes: self.bytes }
    }
}

type Pattern = (Option<Rank>, Option<Tag>);

struct Receiver<'a> {
    caller: &'a Caller,
    world: CommId,
    /// In the order of sending.
    owed: Vec<Message>,
    rng: Rng,
}

impl Receiver<'_> {
    async fn drain(mut self) {
        while !self.owed.is_empty() {
            match self.rng.u8(..8) {
                0 => self.probe_and_receive().await,
                1 => self.cancel_a_receive().await,
                2..5 => self.receive_several().await,
                _ => {
                    let pattern = self.pattern();
                    self.receive_in_order(&[pattern], usize::MAX).await;
                }
            }
        }
    }

    /// Something that an outstanding message fits: quite often the very last.
    fn pattern(&mut self) -> Pattern {
        let last = self.owed.len() - 1;
        let Message { from, tag, .. } =
            self.owed[if self.rng.bool() { last } else { self.rng.usize(..=last) }];
        (self.rng.bool().then_some(from), self.rng.bool().then_some(tag))
    }

    fn earliest(&self, source: Rank, pattern: Pattern) -> usize {
        let fits = |message: &Message| message.from == source && message.fits(pattern);
        self.owed.iter().position(fits).expect("a message came that was not sent, or came twice")
    }

    async fn probe_and_receive(&mut self) {
        let pattern = self.pattern();
        let found = self.caller.wait(|engine| engine.probe(self.world, pattern.0, pattern.1).unwrap()).await;
        assert_eq!(found, self.owed[self.earliest(found.source, pattern)].envelope());
        let room_bytes = if self.rng.u8(..4) == 0 { found.bytes / 2 } else { found.bytes };
        self.receive_in_order(&[(Some(found.source), Some(found.tag))], room_bytes).await;
    }

    async fn cancel_a_receive(&mut self) {
        let pending = self.caller.receive(self.world, self.pattern().0, Some(TAGS), 8);
        self.caller.compute(Duration::from_micros(self.rng.u64(..300))).await;
        self.caller.with(|engine| engine.cancel(pending.request));
        assert_eq!(self.caller.finish(pending).await.unwrap().0, Outcome::Cancelled);
    }

    /// Posts several receives at once, each sure of a message whatever the earlier ones get.
    async fn receive_several(&mut self) {
        let mut patterns = Vec::new();
        while patterns.len() < self.owed.len().min(6) {
            let pattern = self.pattern();
            let is_safe = self.owed.iter().filter(|message| message.fits(pattern)).count() > patterns.len();
            patterns.push(if is_safe { pattern } else { (None, None) });
        }
        self.receive_in_order(&patterns, usize::MAX).await;
    }

    /// Receives match in the order of their posting.
    async fn receive_in_order(&mut self, patterns: &[Pattern], room_bytes: usize) {
        let room_bytes = room_bytes.min(self.owed.iter().map(|message| message.bytes).max().unwrap_or(0));
        let post = |&(source, tag): &Pattern| self.caller.receive(self.world, source, tag, room_bytes);
        for (pending, &pattern) in patterns.iter().map(post).collect::<Vec<_>>().into_iter().zip(patterns) {
            let (outcome, data) = self.caller.finish(pending).await.unwrap();
            let (Outcome::Received(envelope) | Outcome::Truncated(envelope)) = outcome else {
                panic!("{outcome:?}")
            };
            let message = self.owed.remove(self.earliest(envelope.source, pattern));
            let stored = Envelope { bytes: message.bytes.min(room_bytes), ..message.envelope() };
            let wanted = if stored.bytes < message.bytes {
                Outcome::Truncated(stored)
            } else {
                Outcome::Received(stored)
            };
            assert_eq!(outcome, wanted, "for {pattern:?}");
            assert!(
                data[..stored.bytes] == message.data()[..stored.bytes],
                "{pattern:?} did not get {message:?}"
            );
        }
    }
}

fn exchange(seed: u64, layout: &Layout, messages: &[Message]) {
    let setup = Setup { hardware: Hardware::random(&mut Rng::with_seed(seed)), ..Setup::new(layout, seed) };
    let program = async |caller: Caller| {
        let (world, me) = (caller.world().await, caller.me());
        let mut rng = Rng::with_seed(seed << 8 | me as u64).fork();
        let mut sends = Vec::new();
        for message in messages.iter().filter(|message| message.from == me) {
            if rng.u8(..20) == 0 {
                caller.compute(Duration::from_micros(rng.u64(..500))).await;
            }
            sends.push(caller.send(world, message.to, message.tag, message.data(), message.mode));
        }
        caller.compute(Duration::from_millis(rng.u64(..2) * rng.u64(..300))).await;
        let owed = messages.iter().filter(|message| message.to == me).copied().collect();
        Receiver { caller: &caller, world, owed, rng }.drain().await;
        for send in sends {
            caller.finish(send).await.unwrap();
        }
        assert_eq!(caller.with(|engine| engine.probe(world, None, None)).unwrap(), None);
        caller.run(Engine::finalize).await.unwrap();
    };
    let run = std::panic::AssertUnwindSafe(|| Simulation::new(&setup, program).run(Duration::from_secs(600)));
    assert!(std::panic::catch_unwind(run).is_ok(), "seed {seed} failed");
}

#[test]
fn messages_of_all_sizes_match_in_order() {
    (0..1000u64).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let size = rng.usize(1..7);
        let layout = Placement::Random.layout(size, rng);
        let message = |_| {
            let bytes =
                [0, 1, 100, 5000, EAGER_BYTES, EAGER_BYTES + 1, 300_000][rng.usize(..7).min(rng.usize(..7))];
            Message::random(rng.usize(..size), rng.usize(..size), bytes, rng)
        };
        exchange(seed, &layout, &(0..100).map(message).collect::<Vec<_>>());
    });
}

#[test]
fn a_flood_far_beyond_the_credit_arrives_in_order() {
    const MEAN_BYTES: usize = 24 << 10;
    (0..32u64).into_par_iter().for_each(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let size = rng.usize(2..12);
        let layout = Placement::Random.layout(size, rng);
        let message = |_| Message::random(rng.usize(..size), 0, rng.usize(..2 * MEAN_BYTES), rng);
        exchange(seed, &layout, &(0..4 * UNEXPECTED_BYTES / MEAN_BYTES).map(message).collect::<Vec<_>>());
    });
}

#[test]
fn a_synchronous_send_waits_for_its_receive() {
    const LATE: Duration = Duration::from_secs(20);
    for sizes in [&[2][..], &[1, 1]] {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            if caller.me() == 0 {
                caller.finish(caller.send(world, 1, 0, vec![7], SendMode::Synchronous)).await.unwrap();
                assert!(caller.now() >= LATE);
            } else {
                caller.compute(LATE).await;
                assert_eq!(caller.finish(caller.receive(world, None, None, 1)).await.unwrap().1, [7]);
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(sizes), 0), program).run(2 * LATE);
    }
}

/// Otherwise a sender that waits inside its node is a millisecond late for every pull.
#[test]
fn a_buffered_send_keeps_the_network_watched_while_another_node_has_yet_to_pull_it() {
    const LATE: Duration = Duration::from_millis(50);
    const MESSAGES: usize = 32;
    for (sizes, is_remote) in [(&[2][..], false), (&[1, 1], true)] {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            let watches = || caller.with(|engine| [engine.needs_network(), engine.expects_network()]);
            if caller.me() == 0 {
                for _ in 0..MESSAGES {
                    let send = caller.send(world, 1, 0, vec![7; EAGER_BYTES], SendMode::Standard);
                    caller.finish(send).await.unwrap();
                }
                caller.compute(LATE).await;
                assert_eq!(watches(), [is_remote; 2]);
                caller.compute(20 * LATE).await;
                assert_eq!(watches(), [false; 2]);
            } else {
                caller.compute(10 * LATE).await;
                for _ in 0..MESSAGES {
                    caller.finish(caller.receive(world, None, None, EAGER_BYTES)).await.unwrap();
                }
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        Simulation::new(&Setup::new(&Layout::block(sizes), 0), program).run(100 * LATE);
    }
}

/// In the larger group the first allowance is too small for a head, and the first message has to earn more.
#[test]
fn a_long_message_keeps_the_link_busy_while_it_waits_to_be_pulled() {
    const BYTES: usize = 256 << 10;
    const ROUND: Duration = Duration::from_millis(100);
    let hardware =
        Hardware { latency: Duration::from_micros(200), link_bytes_per_second: 125e6, ..Hardware::default() };
    let limit = Duration::from_secs_f64(BYTES as f64 / hardware.link_bytes_per_second) + 2 * hardware.latency;
    for width in [1, 64] {
        let program = async |caller: Caller| {
            let world = caller.world().await;
            for start in [ROUND, 2 * ROUND] {
                caller.compute(start - caller.now()).await;
                if caller.me() == 0 {
                    let send = caller.send(world, width, 0, vec![7; BYTES], SendMode::Standard);
                    caller.finish(send).await.unwrap();
                } else if caller.me() == width {
                    caller.finish(caller.receive(world, Some(0), None, BYTES)).await.unwrap();
                    let taken = caller.now() - start;
                    assert!(start == ROUND || taken < limit, "{taken:?} on nodes of {width}");
                }
            }
            caller.run(Engine::finalize).await.unwrap();
        };
        let setup = Setup { hardware: hardware.clone(), ..Setup::new(&Layout::block(&[width; 2]), 0) };
        Simulation::new(&setup, program).run(100 * ROUND);
    }
}
