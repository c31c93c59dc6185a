//! A receiver's end of one ring: finding each frame's payload, and joining those that come in pieces.

use std::ops::Range;

use shoal_os::Region;
use shoal_wire::{At, Event, Process};

use super::LANES;
use super::limits::LINE_BYTES;
use super::node_memory::{Local, NodeMemory};
use super::pool::{Buffer, Pool};
use super::ring::{Place, Reader};
use super::shared_ring::Preamble;

/// The frames of which only some pieces have come, by the index of the sender's own ring. In a dense node the rest may come
/// through another ring.
#[derive(Default)]
pub struct Pieces(rustc_hash::FxHashMap<usize, Region>);

impl Pieces {
    /// Adds a piece, and returns the payload if that was the last.
    #[cold]
    fn join(
        &mut self,
        origin: usize,
        whole_bytes: usize,
        At(ring, offset): At<Region>,
        piece: Range<usize>,
    ) -> Option<Region> {
        if piece.start == 0 {
            self.0.insert(origin, Region::zeroed(whole_bytes));
        }
        ring.copy_to(offset, &self.0[&origin], piece.start, piece.len());
        (piece.end == whole_bytes).then(|| self.0.remove(&origin))?
    }
}

pub struct Inbox {
    pub reader: Reader,
    /// The ring's index. It tells the sender and the lane, unless there is a preamble.
    index: usize,
    preamble: Option<Preamble>,
    /// How many frames [`Node::last_words`](super::Node::last_words) has taken for the view that waits.
    pub last_words: usize,
}

impl Inbox {
    pub fn open(node_memory: &NodeMemory, me: Local, index: usize) -> Self {
        let reader = Reader::new(node_memory.ring(me, index), node_memory.lap_bytes(index));
        Self { reader, index, preamble: node_memory.preamble(me, index), last_words: 0 }
    }

    /// The next whole frame. `release` gives back the room of a piece.
    #[inline(always)]
    pub fn pop(
        &mut self,
        residents: &[Process],
        pool: &mut Pool,
        pieces: &mut Pieces,
        release: impl Fn(&mut Self),
    ) -> Option<Event<Region>> {
        loop {
            let (header, place) = self.reader.pop()?;
            let mut origin = self.index;
            if let Some(preamble) = &self.preamble {
                preamble.set_popped(self.reader.position());
                origin = header.origin() as usize;
            }
            let sender = origin / LANES.len();
            let payload = match place {
                Place::Enclosed(offset) => (self.reader.memory().clone(), offset),
                Place::Pooled(name) => {
                    pool.receive(sender, Buffer(name));
                    (pool.memory().clone(), Buffer(name).offset())
                }
                Place::InRing { offset, bytes, .. } if bytes == header.length() => {
                    pool.note_unpooled(sender);
                    (self.reader.memory().clone(), offset)
                }
                Place::InRing { offset, start, bytes } => {
                    let Some(whole) = pieces.join(
                        origin,
                        header.length(),
                        At(self.reader.memory(), offset),
                        start..start + bytes,
                    ) else {
                        release(self);
                        continue;
                    };
                    (whole, 0)
                }
            };
            return Some(Event::Frame {
                from: residents[sender],
                lane: LANES[origin % LANES.len()],
                header,
                payload,
            });
        }
    }

    /// Whether a process that has ended may have left a frame here. In a shared ring, that may be any frame of the next lap.
    pub fn may_have_last_words(&self, node_memory: &NodeMemory, has_ended: impl Fn(Local) -> bool) -> bool {
        match self.preamble {
            Some(_) => self.last_words < node_memory.lap_bytes(self.index) / LINE_BYTES,
            None => has_ended(self.index / LANES.len()),
        }
    }
}
