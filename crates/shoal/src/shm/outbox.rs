//! A sender's end of the way to one process of its node, on one lane: where each payload goes, and the frames that wait.

use std::collections::VecDeque;

use shoal_os::Region;
use shoal_wire::{At, Header};

use super::LANES;
use super::limits::UNPOOLED_LAP_DIVISOR;
use super::node_memory::{Local, NodeMemory};
use super::pool::Pool;
use super::ring::{self, ENCLOSED_BYTES, Writer};
use super::shared_ring::SharedWriter;

enum RingWriter {
    Pair(Writer),
    Shared(SharedWriter),
}

/// What it takes to push a frame.
struct Pusher {
    writer: RingWriter,
    to: Local,
    /// How much has been pushed of a frame that goes in pieces.
    cut_bytes: usize,
}

pub struct Outbox {
    pusher: Pusher,
    /// Frames that found the ring full.
    queue: VecDeque<(Header, Region)>,
}

impl Outbox {
    /// `index` is that of the sender's own ring to the receiver.
    #[cold]
    pub fn open(node_memory: &NodeMemory, to: Local, index: usize) -> Box<Self> {
        let writer = match node_memory.preamble(to, index) {
            Some(_) => RingWriter::Shared(SharedWriter::new(node_memory, to, index)),
            None => RingWriter::Pair(node_memory.open_ring(index / LANES.len(), to, index)),
        };
        Box::new(Self { pusher: Pusher { writer, to, cut_bytes: 0 }, queue: VecDeque::new() })
    }

    /// Writes a frame, unless it has to be [queued](Self::enqueue).
    #[inline(always)]
    pub fn push(
        &mut self,
        node_memory: &NodeMemory,
        pool: &mut Pool,
        header: &Header,
        payload: At<Region>,
    ) -> bool {
        self.queue.is_empty() && self.pusher.push(node_memory, pool, header, payload)
    }

    pub fn enqueue(&mut self, header: &Header, At(payload, offset): At<Region>) {
        let copy = Region::zeroed(header.length());
        payload.copy_to(offset, &copy, 0, copy.len());
        self.queue.push_back((*header, copy));
    }

    /// Writes what it can of the queue. Returns whether that was anything.
    pub fn flush(&mut self, node_memory: &NodeMemory, pool: &mut Pool) -> bool {
        let before = (self.queue.len(), self.pusher.cut_bytes);
        while let Some((header, payload)) = self.queue.front()
            && self.pusher.push(node_memory, pool, header, At(payload, 0))
        {
            self.queue.pop_front();
        }
        before != (self.queue.len(), self.pusher.cut_bytes)
    }

    /// Drops the queue, for a receiver that has failed. It drops the pieces that it has of a frame when another begins.
    pub fn clear(&mut self) {
        self.queue.clear();
        self.pusher.cut_bytes = 0;
    }

    #[inline]
    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Whether a long frame would find room.
    pub fn has_ample_room(&mut self) -> bool {
        match &mut self.pusher.writer {
            RingWriter::Pair(writer) => writer.has_ample_room(),
            RingWriter::Shared(writer) => writer.has_ample_room(),
        }
    }

    pub fn is_locked_out(&self) -> bool {
        matches!(&self.pusher.writer, RingWriter::Shared(writer) if writer.is_locked_out())
    }
}

impl Pusher {
    /// If this fails, the next call must be for the same frame.
    #[inline(always)]
    fn push(
        &mut self,
        node_memory: &NodeMemory,
        pool: &mut Pool,
        header: &Header,
        payload: At<Region>,
    ) -> bool {
        let Self { writer, to, cut_bytes } = self;
        match writer {
            RingWriter::Pair(writer) => write(writer, node_memory, pool, (*to, cut_bytes), header, payload),
            RingWriter::Shared(writer) => writer.push(node_memory, header, &mut |writer, header| {
                write(writer, node_memory, pool, (*to, cut_bytes), header, payload)
            }),
        }
    }
}

/// Writes a frame, unless the ring is too full. Its payload goes in the record's first line, or in a buffer that is warm, or in
/// one that is worth taking from the pool, or else in the ring.
#[inline(always)]
fn write(
    writer: &mut Writer,
    node_memory: &NodeMemory,
    pool: &mut Pool,
    (to, cut_bytes): (Local, &mut usize),
    header: &Header,
    At(payload, start): At<Region>,
) -> bool {
    let bytes = header.length();
    if bytes <= ENCLOSED_BYTES {
        return writer.push_enclosed(header, payload, start);
    }
    if *cut_bytes == 0 {
        if !writer.has_room_for_pooled(bytes) {
            return false;
        }
        if let Some(buffer) = pool.take_kept(to, bytes) {
            payload.copy_to(start, pool.memory(), buffer.offset(), bytes);
            writer.push_pooled(header, buffer.0);
            return true;
        }
    }
    write_cold(writer, node_memory.ring_bytes(), pool, (to, cut_bytes), header, At(payload, start))
}

#[inline(never)]
fn write_cold(
    writer: &mut Writer,
    lap_bytes: usize,
    pool: &mut Pool,
    (to, cut_bytes): (Local, &mut usize),
    header: &Header,
    At(payload, start): At<Region>,
) -> bool {
    let bytes = header.length();
    if *cut_bytes == 0
        && (pool.answers(to) || bytes > lap_bytes / UNPOOLED_LAP_DIVISOR)
        && let Some(buffer) = pool.take_free(bytes)
    {
        writer.store((payload, start), (pool.memory(), buffer.offset()), bytes);
        writer.push_pooled(header, buffer.0);
        return true;
    }
    while *cut_bytes < bytes {
        let piece_bytes = (bytes - *cut_bytes).min(ring::payload_bytes(lap_bytes));
        if !writer.push_piece(header, payload, start, *cut_bytes..*cut_bytes + piece_bytes) {
            return false;
        }
        *cut_bytes += piece_bytes;
    }
    *cut_bytes = 0;
    true
}
