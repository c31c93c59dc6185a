//! Single copy (CMA) in collectives: exposing this rank's buffers, and reading those of others.
//!
//! An exposed buffer is *posted* in the communicator's shared segment, in the shape of a counter. The fabric withdraws
//! all of a process's exposed buffers at once, but a failure in one communicator must not fail a call of another. So a
//! *recall* takes every posting down, and puts up again those that are still good. A reader that finds none waits, for
//! the new one or for the news of what closed the communicator.
//!
//! The system may refuse a read at any time, as when the program enters a sandbox. The reader then uses the *copy
//! fallback*: it asks the owner for each fragment, which comes back in a frame. No owner finishes before its readers,
//! so it is still in the call. An owner also sends its readers that way if its buffer has short runs far apart, and is
//! too large for a packed copy.
//!
//! Data that has [guards](super::buffer_guard) is checked by its reader, who finds a [`Trailer`] that describes
//! them beside the posting. If the check fails, the reader uses the fallback, and the owner finds out for itself.

use std::ops::Range;

use shoal_plan::limits::COUNTER_BYTES;
use shoal_plan::{Lane, Rank};
use shoal_wire::{At, Buffer, Cause, CollFrame, Counter, ExposedBuffer, Fabric, Frame, Process};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::buffer_guard::BufferGuards;
use super::peer_table::PeerTable;
use super::{Worker, buffer_guard};
use crate::base::Request;
use crate::base::limits::{DIRECTLY_CHECKED_BYTES, GUARDED_BLOCK_BYTES, PACKED_EXPOSED_BUFFER_BYTES};

/// A posting's counter is odd while it is up.
fn is_up(posting: Counter) -> bool {
    posting.value % 2 == 1
}

/// What follows a posting. It is written first, so the posting's counter publishes it.
#[derive(FromBytes, Immutable, IntoBytes)]
#[repr(C)]
struct Trailer {
    /// The size of the exposed data, or 0 if it has no guards, or [`ASK_OWNER`].
    guarded_bytes: u64,
    gap: [u64; 2],
    table: ExposedBuffer,
}

/// In a trailer: the buffer is to be had only by the copy fallback.
const ASK_OWNER: u64 = u64::MAX;

struct Posting<M> {
    request: Request,
    board: (M, usize),
    buffer: (M, usize),
    bytes: usize,
    guards: Option<BufferGuards<M>>,
    exposed_buffer: ExposedBuffer,
}

impl<M> Posting<M> {
    fn put_up<F: Fabric<Region = M>>(&mut self, fabric: &mut F) -> Option<()> {
        self.exposed_buffer = fabric.expose(At(&self.buffer.0, self.buffer.1))?;
        let trailer = match &self.guards {
            _ if fabric.has_sparse_runs(&self.buffer.0) => {
                Trailer { guarded_bytes: ASK_OWNER, ..Trailer::new_zeroed() }
            }
            Some(BufferGuards { table, bytes, gap, .. }) => Trailer {
                guarded_bytes: *bytes as u64,
                gap: [gap.start as u64, gap.end as u64],
                table: fabric.expose(At(&table.memory, 0))?,
            },
            None => Trailer::new_zeroed(),
        };
        fabric.write(At(&self.board.0, self.board.1 + COUNTER_BYTES), trailer.as_bytes());
        self.write(fabric, true);
        Some(())
    }

    /// Puts the posting up or takes it down. It names the exposed buffer either way, so that a torn read never names
    /// other memory.
    fn write<F: Fabric<Region = M>>(&self, fabric: &mut F, up: bool) {
        let board = At(&self.board.0, self.board.1);
        let before = fabric.observe(board);
        let value = before.value + if is_up(before) == up { 2 } else { 1 };
        fabric.signal(board, Counter { value, signature: self.exposed_buffer });
    }
}

/// A fragment that this process has asked a buffer's owner for.
struct CopyFallback<M> {
    number: u64,
    request: Request,
    fragment: Option<Buffer<M>>,
}

pub(crate) struct SingleCopy<M> {
    postings: Vec<Posting<M>>,
    /// At most one for each strand that is running.
    fallbacks: Vec<CopyFallback<M>>,
    fallbacks_sent: u64,
}

impl<M: Clone> SingleCopy<M> {
    pub fn new() -> Self {
        Self { postings: Vec::new(), fallbacks: Vec::new(), fallbacks_sent: 0 }
    }

    /// Exposes `bytes` at `buffer` until `request` ends, and says so at `board`. They must not change meanwhile.
    pub fn expose<F: Fabric<Region = M>>(
        &mut self,
        fabric: &mut F,
        request: Request,
        board: At<M>,
        from: At<M>,
        bytes: usize,
        guards: Option<BufferGuards<M>>,
    ) -> Result<(), Cause> {
        let [board, mut buffer] = [board, from].map(|At(memory, offset)| (memory.clone(), offset));
        if bytes <= PACKED_EXPOSED_BUFFER_BYTES && fabric.is_fragmented(from.0) {
            buffer = (fabric.allocate(bytes), 0);
            fabric.copy(from, At(&buffer.0, 0), bytes);
        }
        let mut posting =
            Posting { request, board, buffer, bytes, guards, exposed_buffer: ExposedBuffer::default() };
        posting.put_up(fabric).ok_or(Cause::Unreadable)?;
        self.postings.push(posting);
        Ok(())
    }

    /// Forgets the exposed buffer of a call that has finished, and so has no readers left.
    pub fn settle(&mut self, request: Request) {
        self.postings.retain(|posting| posting.request != request);
    }

    /// Withdraws the exposed buffer of a call that has failed, if it has one.
    pub fn cancel<F: Fabric<Region = M>>(&mut self, fabric: &mut F, request: Request) {
        self.fallbacks.retain(|fallback| fallback.request != request);
        if let Some(index) = self.postings.iter().position(|posting| posting.request == request) {
            self.postings.swap_remove(index).write(fabric, false);
            self.recall(fabric);
        }
    }

    /// The buffer that each call has exposed. While single copy is [suspended](Self::suspend), it may be replaced by a
    /// copy.
    pub fn exposed(&mut self) -> impl Iterator<Item = (Request, &mut M)> {
        self.postings.iter_mut().map(|posting| (posting.request, &mut posting.buffer.0))
    }

    /// Withdraws all that this process has exposed. The collectives' readers wait for the next
    /// [`recall`](Self::recall).
    pub fn suspend<F: Fabric<Region = M>>(&mut self, fabric: &mut F) {
        self.postings.iter().for_each(|posting| posting.write(fabric, false));
        fabric.withdraw_exposed();
    }

    /// Withdraws all that this process has exposed, except for the collectives that are still running.
    pub fn recall<F: Fabric<Region = M>>(&mut self, fabric: &mut F) {
        self.suspend(fabric);
        for posting in &mut self.postings {
            posting.put_up(fabric).expect("a fabric that has lent once lends again");
        }
    }
}

impl<F: Fabric> Worker<F> {
    /// Sends a reader the next fragment of `wanted`, which is part of what `request` has exposed.
    #[cold]
    pub fn run_fallback(
        &mut self,
        peer_table: &mut PeerTable,
        (reader, lane): (Rank, Lane),
        request: Option<Request>,
        fallback: u64,
        wanted: Range<usize>,
    ) -> Result<(), Cause> {
        let covers = |posting: &&Posting<_>| Some(posting.request) == request && wanted.end <= posting.bytes;
        let posting = self.single_copy.postings.iter().find(covers).ok_or(Cause::Unreadable)?;
        let ((memory, start), bytes) =
            (posting.buffer.clone(), wanted.len().min(peer_table.frame_bytes(self, reader)));
        let frame = Frame::Coll(CollFrame::Fetched { fallback });
        let Some(guards) = posting.guards.clone() else {
            peer_table.send(self, reader, lane, frame, At(&memory, start + wanted.start), bytes);
            return Ok(());
        };
        let fragment = wanted.start..wanted.start + bytes;
        let excerpt = guards.excerpt(self, At(&memory, start), fragment).ok_or(Cause::Changed)?;
        peer_table.send(self, reader, lane, frame, excerpt.at(), bytes);
        self.recycle(excerpt.blocks);
        Ok(())
    }

    /// Reads `part` of the buffer that is posted at `board`. False if that failed.
    fn read_exposed(
        &mut self,
        exposer: Process,
        exposed_buffer: ExposedBuffer,
        board: At<F::Region>,
        part: Range<usize>,
        (to, is_uncached): (At<F::Region>, bool),
    ) -> bool {
        // By way of a warm buffer, the data costs less than if the kernel wrote it to cold memory.
        if is_uncached {
            let warm = self.spare_buffer(part.len());
            let was_read =
                self.read_exposed(exposer, exposed_buffer, board, part, (At(&warm.memory, 0), false));
            if was_read {
                self.copy_uncached(At(&warm.memory, 0), to, warm.bytes);
            }
            self.recycle(warm);
            return was_read;
        }
        let mut trailer = Trailer::new_zeroed();
        self.fabric.read(At(board.0, board.1 + COUNTER_BYTES), trailer.as_mut_bytes());
        if trailer.guarded_bytes == 0 {
            return self.fabric.fetch(exposer, exposed_buffer, part.start, to, part.len());
        }
        if trailer.guarded_bytes == ASK_OWNER || part.end as u64 > trailer.guarded_bytes {
            return false;
        }
        let around = buffer_guard::around(&part, trailer.guarded_bytes as usize);
        let in_table = buffer_guard::in_table(&around);
        let gap = trailer.gap[0] as usize..trailer.gap[1] as usize;
        let table = self.spare_buffer(in_table.len());
        let guards = At(&table.memory, 0);
        let fetch = |fabric: &mut F, range: &Range<usize>, to: At<F::Region>| {
            range.is_empty() || fabric.fetch(exposer, exposed_buffer, range.start, to, range.len())
        };
        let is_direct = part.len() >= DIRECTLY_CHECKED_BYTES
            && buffer_guard::is_clear_of(&around, &gap)
            && !self.fabric.is_fragmented(to.0);
        let blocks = self.spare_buffer(if is_direct { GUARDED_BLOCK_BYTES } else { around.len() });
        let (fabric, spare) = (&mut self.fabric, At(&blocks.memory, 0));
        let mut is_sound = fabric.fetch(exposer, trailer.table, in_table.start, guards, in_table.len());
        if is_direct {
            let mut sum = 0;
            for (range, to) in
                [(around.start..part.start, spare), (part.clone(), to), (part.end..around.end, spare)]
            {
                is_sound = is_sound && fetch(fabric, &range, to);
                sum = buffer_guard::extend(fabric, sum, to, range.len());
            }
            is_sound &= sum == buffer_guard::joined(fabric, guards, around.len());
        } else {
            is_sound = is_sound
                && fetch(fabric, &around, spare)
                && buffer_guard::hold(fabric, guards, spare, around.clone(), &gap);
            if is_sound {
                self.copy(At(&blocks.memory, part.start - around.start), to, part.len());
            }
        }
        self.recycle(blocks);
        self.recycle(table);
        is_sound
    }

    /// Keeps what a copy fallback has brought, unless its call has failed meanwhile.
    #[cold]
    pub fn take_fetched(&mut self, number: u64, payload: At<F::Region>, bytes: usize) {
        if let Some(index) = self.single_copy.fallbacks.iter().position(|fallback| fallback.number == number)
        {
            self.single_copy.fallbacks[index].fragment = Some(self.keep(payload, bytes));
        }
    }
}

/// What one step reads of another rank's exposed buffer.
pub(crate) struct Reading<'a, M> {
    pub request: Request,
    pub lane: Lane,
    pub exposer: Rank,
    /// Where the buffer is posted.
    pub board: At<'a, M>,
    pub offset: usize,
    pub to: At<'a, M>,
    pub bytes: usize,
    /// Whether `to` would leave the cache before it is read.
    pub is_uncached: bool,
}

/// The fragment that one strand has asked an owner for, if any.
#[derive(Default)]
pub(crate) struct SingleCopyReader {
    fallback: Option<u64>,
}

impl SingleCopyReader {
    /// Reads from the start of `reading`, and returns how many bytes came. `None` if it has to be tried again.
    ///
    /// The length may differ from try to try, so a fragment may be longer than this try asks. The start must not.
    pub fn fetch<F: Fabric>(
        &mut self,
        worker: &mut Worker<F>,
        peer_table: &mut PeerTable,
        reading: Reading<F::Region>,
    ) -> Option<usize> {
        let Reading { request, lane, exposer, board, offset, to, bytes, is_uncached } = reading;
        if let Some(number) = self.fallback {
            let is_back =
                |fallback: &CopyFallback<_>| fallback.number == number && fallback.fragment.is_some();
            let index = worker.single_copy.fallbacks.iter().position(is_back)?;
            let fragment = worker.single_copy.fallbacks.swap_remove(index).fragment.expect("it is back");
            let fragment_bytes = fragment.bytes;
            worker.copy(At(&fragment.memory, 0), to, fragment_bytes);
            worker.recycle(fragment);
            self.fallback = None;
            return Some(fragment_bytes);
        }
        let posting = worker.fabric.observe(board);
        if !is_up(posting) {
            return None;
        }
        if bytes == 0
            || worker.read_exposed(
                peer_table.group.process(exposer),
                posting.signature,
                board,
                offset..offset + bytes,
                (to, is_uncached),
            )
        {
            return Some(bytes);
        }
        // An owner that has died or given up does not answer, and then the news of that ends the call.
        worker.single_copy.fallbacks_sent += 1;
        let fallback = *self.fallback.insert(worker.single_copy.fallbacks_sent);
        worker.single_copy.fallbacks.push(CopyFallback { number: fallback, request, fragment: None });
        let nothing = worker.nothing.clone();
        peer_table.send(
            worker,
            exposer,
            lane,
            Frame::Coll(CollFrame::Fetch { fallback, offset, bytes }),
            At(&nothing, 0),
            0,
        );
        None
    }
}
