//! The production ring and wake-up protocol under loom, which tries the interleavings and the stale reads that
//! the memory model allows. The two source files are compiled here against stand-ins for shared memory.

#![expect(dead_code, reason = "the models use only part of each file")]

#[path = "../src/shm/bitmap.rs"]
mod bitmap;
#[path = "../src/shm/limits.rs"]
mod limits;
#[path = "../src/shm/ring.rs"]
mod ring;
#[path = "../src/shm/wake.rs"]
mod wake;

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use loom::cell::UnsafeCell;
use loom::sync::atomic::{AtomicU64, fence};
use loom::thread;
use shoal_wire::{Counter, Header, Thresholds};

use self::node_memory::NodeMemory;
use self::ring::{Place, Reader, Writer};

/// Whole words only. Each has a cell beside it, by which loom finds plain accesses that race.
#[derive(Clone)]
struct Region {
    words: Arc<[AtomicU64]>,
    cells: Arc<[UnsafeCell<()>]>,
}

impl Region {
    fn of(words: impl Iterator<Item = u64>) -> Self {
        let words: Arc<[_]> = words.map(AtomicU64::new).collect();
        Self { cells: words.iter().map(|_| UnsafeCell::new(())).collect(), words }
    }

    fn read(&self, offset: usize, to: &mut [u8]) {
        for (index, to) in (offset / 8..).zip(to.as_chunks_mut().0) {
            *to = self.cells[index].with(|_| self.words[index].load(Relaxed).to_ne_bytes());
        }
    }

    fn write(&self, offset: usize, from: &[u8]) {
        for (index, from) in (offset / 8..).zip(from.as_chunks().0) {
            self.cells[index].with_mut(|_| self.words[index].store(u64::from_ne_bytes(*from), Relaxed));
        }
    }

    fn is_scattered(&self) -> bool {
        false
    }

    fn hint(&self, _offset: usize, _bytes: usize, _intent: shoal_os::Intent) {}

    fn copy_to(&self, offset: usize, to: &Region, to_offset: usize, bytes: usize) {
        let mut buffer = vec![0; bytes];
        self.read(offset, &mut buffer);
        to.write(to_offset, &buffer);
    }
}

type Line = [AtomicU64; 8];

struct Lines(Region);

impl Lines {
    fn new(region: Region) -> Self {
        Self(region)
    }

    fn region(&self) -> &Region {
        &self.0
    }
}

impl std::ops::Deref for Lines {
    type Target = [Line];

    fn deref(&self) -> &[Line] {
        self.0.words.as_chunks().0
    }
}

#[derive(Default)]
struct StoreChoice {}

impl StoreChoice {
    fn copy(&mut self, from: (&Region, usize), to: (&Region, usize), bytes: usize) {
        from.0.copy_to(from.1, to.0, to.1, bytes);
    }
}

mod node_memory {
    use super::{AtomicU64, Region};

    pub type Local = usize;

    pub enum Field {
        Watchers,
        Asleep,
    }

    /// The watchers' word, and then those of `Asleep`.
    const WORDS: usize = 11;

    #[derive(Clone)]
    pub struct NodeMemory(Region);

    impl NodeMemory {
        pub fn new(locals: usize) -> Self {
            Self(Region::of((0..WORDS * locals).map(|_| 0)))
        }

        pub fn locals(&self) -> usize {
            self.0.words.len() / WORDS
        }

        pub fn word(&self, owner: Local, field: Field, index: usize) -> &AtomicU64 {
            &self.0.words[WORDS * owner + field as usize + index]
        }
    }
}

const LAP_BYTES: usize = 256;

fn ring() -> (Writer, Reader) {
    let memory = Region::of((0..ring::footprint_bytes(LAP_BYTES) / 8).map(|_| 0));
    (Writer::new(memory.clone(), LAP_BYTES, 0), Reader::new(memory, LAP_BYTES))
}

/// Every word of the payload is the stamp that the second line of the second lap will have.
fn push(writer: &mut Writer, bytes: usize) -> bool {
    let payload = Region::of((0..bytes / 8).map(|_| LAP_BYTES as u64 + 64 + 1));
    let header = Header::bare(bytes, 7);
    if bytes <= ring::ENCLOSED_BYTES {
        writer.push_enclosed(&header, &payload, 0)
    } else {
        writer.push_piece(&header, &payload, 0, 0..bytes)
    }
}

/// The size of the next frame, which must be whole.
fn pop(reader: &mut Reader) -> Option<usize> {
    let (header, Place::Enclosed(offset) | Place::InRing { offset, .. }) = reader.pop()? else {
        panic!("no payload was pooled")
    };
    assert_eq!(header, Header::bare(header.length(), 7));
    let mut payload = vec![0; header.length()];
    reader.memory().read(offset, &mut payload);
    assert!(payload.as_chunks().0.iter().all(|&word| u64::from_ne_bytes(word) == LAP_BYTES as u64 + 64 + 1));
    Some(payload.len())
}

#[test]
fn a_ring_hands_over_whole_frames_and_reuses_only_what_was_released() {
    const SIZES: [usize; 4] = [16, 16, 8, 16];
    loom::model(|| {
        let (mut writer, mut reader) = ring();
        let writing =
            thread::spawn(move || SIZES.iter().take_while(|&&bytes| push(&mut writer, bytes)).count());
        let mut next = || pop(&mut reader).inspect(|_| _ = reader.release());
        let mut sizes: Vec<usize> = (0..SIZES.len()).filter_map(|_| next()).collect();
        let pushed = writing.join().unwrap();
        sizes.extend(std::iter::from_fn(next));
        assert_eq!(sizes, SIZES[..pushed]);
    });
}

/// As a sender does with a shared ring, whose position it reads without the lock.
#[test]
fn a_sender_that_looks_at_a_position_which_the_reader_has_passed_finds_room() {
    loom::model(|| {
        let (mut writer, mut reader) = ring();
        let mut onlooker = Writer::new(reader.memory().clone(), LAP_BYTES, 1);
        let mut pass_on = move |frames| {
            for _ in 0..frames {
                assert!(push(&mut writer, 8) && pop(&mut reader).is_some());
                reader.release();
            }
            writer.position()
        };
        onlooker.resume_at(pass_on(4));
        let others = thread::spawn(move || pass_on(4));
        assert!(onlooker.has_ample_room());
        others.join().unwrap();
    });
}

/// Runs `publish` and returns whether it rang the doorbell.
fn rings(publish: impl FnOnce(&dyn Fn(usize))) -> bool {
    let rang = std::cell::Cell::new(false);
    publish(&|_| rang.set(true));
    rang.get()
}

#[test]
fn a_receiver_sees_the_frame_or_is_rung() {
    loom::model(|| {
        let (node_memory, (mut writer, mut reader)) = (NodeMemory::new(2), ring());
        let shared = node_memory.clone();
        let sender =
            thread::spawn(move || push(&mut writer, 8) && rings(|ring| wake::receivers(&shared, [0], ring)));
        wake::announce_sleep(&node_memory, 0, [].into_iter());
        assert!(pop(&mut reader).is_some() | sender.join().unwrap());
    });
}

#[test]
fn a_blocked_sender_sees_the_space_or_is_rung() {
    loom::model(|| {
        let (node_memory, (mut writer, mut reader)) = (NodeMemory::new(2), ring());
        while push(&mut writer, 8) {}
        let shared = node_memory.clone();
        let receiver = thread::spawn(move || {
            pop(&mut reader).is_some()
                && reader.release()
                && rings(|ring| reader.take_blocked(2, |writer| wake::receivers(&shared, [writer], ring)))
        });
        wake::announce_sleep(&node_memory, 0, [].into_iter());
        assert!(push(&mut writer, 8) | receiver.join().unwrap());
    });
}

#[test]
fn a_watcher_sees_the_second_of_two_signals_or_is_rung() {
    loom::model(|| {
        let (node_memory, counter) = (NodeMemory::new(2), Arc::new(AtomicU64::new(0)));
        let (shared, raised) = (node_memory.clone(), counter.clone());
        let signal = move |value| {
            raised.store(value, Release);
            rings(|ring| {
                wake::watchers(
                    &shared,
                    1,
                    |_| false,
                    |index, bits| wake::sleepers(&shared, index, bits).for_each(ring),
                )
            })
        };
        let signaller = thread::spawn(move || signal(1) | signal(2));
        wake::announce_sleep(&node_memory, 0, [1].into_iter());
        assert!((counter.load(Acquire) == 2) | signaller.join().unwrap());
    });
}

#[test]
fn a_watcher_that_lowers_its_threshold_sees_the_signal_or_is_rung() {
    loom::model(|| {
        let (node_memory, counter) = (NodeMemory::new(2), Arc::new(AtomicU64::new(0)));
        let (shared, raised) = (node_memory.clone(), counter.clone());
        let lie_down = |mark| {
            wake::set_thresholds(&node_memory, 0, &Thresholds { signature: [0; 2], marks: [mark; _] });
            wake::announce_sleep(&node_memory, 0, [1].into_iter());
        };
        lie_down(5);
        let signaller = thread::spawn(move || {
            raised.store(2, Release);
            let spares =
                |watcher| wake::sleeps_through(&shared, watcher, 0, Counter { value: 2, signature: [0; 2] });
            rings(|ring| {
                wake::watchers(&shared, 1, spares, |index, bits| {
                    wake::sleepers(&shared, index, bits).for_each(ring)
                })
            })
        });
        lie_down(2);
        assert!((counter.load(Acquire) == 2) | signaller.join().unwrap());
    });
}
