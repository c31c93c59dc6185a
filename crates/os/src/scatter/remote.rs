//! Reading a region of another process, dense or scattered.
//!
//! Ranks may describe the same data by different shapes, so the reader walks the lender's own description, in
//! the lender's memory. The kernel's price for each run is that of copying a thousand bytes or more, so runs
//! that lie close together are read as one span, gaps and all, and packed here.

use std::io;

use zerocopy::FromBytes;

use super::shape::{List, Part};
use super::walk::{Runs, Walker, walk};
use super::{Root, copy};
use crate::limits::{BRIDGED_GAP_BYTES, FETCHED_BYTES, PARTS_AT_ONCE, SPANS_AT_ONCE, WINDOWS};
use crate::process::Span;
use crate::{Peer, Region, racy};

/// Set in the name of a scattered region, whose other bits are the address of its [`Root`].
const SCATTERED: u64 = 1 << 63;

impl Region {
    /// The name by which another process can [`fetch`](Self::fetch) the bytes from `offset` on, for as long as
    /// this handle lives.
    pub fn name(&self, offset: usize) -> u64 {
        self.check(offset, 0);
        match self.scatter() {
            Some(scatter) => scatter.root_from(offset).expose_provenance() as u64 | SCATTERED,
            None => (self.address() + offset) as u64,
        }
    }

    /// Fills a range of this region from `from_offset` in the region that `peer` calls `name`. It fails unless every
    /// byte came from that very process. After a failure, or if the peer has dropped the region, the range may hold
    /// rubbish, but nothing else is touched.
    pub fn fetch(
        &self,
        offset: usize,
        bytes: usize,
        (peer, name): (Peer, u64),
        from_offset: usize,
    ) -> io::Result<()> {
        self.check_writable(bytes);
        let mut reader = Reader::new(peer);
        let root = match name & SCATTERED {
            0 => Root { part: Part::run(name as isize, 0), skipped_bytes: 0 },
            _ => reader.root((name ^ SCATTERED) as usize).ok_or(io::ErrorKind::InvalidData)?,
        };
        if let Some(target) = self.run(offset, bytes) {
            // SAFETY: the run is checked and writable.
            return unsafe { reader.read(&root, from_offset, target, bytes) };
        }
        let mut stage = Box::<[u8]>::new_uninit_slice(bytes.min(FETCHED_BYTES));
        for done in (0..bytes).step_by(FETCHED_BYTES) {
            let (stage, bytes) = (stage.as_mut_ptr().cast(), FETCHED_BYTES.min(bytes - done));
            // SAFETY: the stage has room, and is filled before it is read.
            unsafe {
                reader.read(&root, from_offset + done, stage, bytes)?;
                self.unpack(offset + done, stage, bytes);
            }
        }
        Ok(())
    }
}

/// Collects runs of another process, and reads many with each system call.
struct Reader {
    peer: Peer,
    /// Parts that have been read: for each list, a window and the index at which it starts.
    windows: Vec<(List, usize, Vec<Part>)>,
    /// Where the packed bytes of the next visit go.
    target: usize,
    /// What is to be read next, and where to: straight to the target, or to the scratch.
    remote: Vec<Span>,
    local: Vec<Span>,
    /// Its capacity is the space. It has no length, since only the kernel writes it.
    scratch: Vec<u8>,
    scratch_bytes: usize,
    /// Runs that will be in the scratch, and where each is to be packed.
    packings: Vec<(Runs, usize)>,
}

impl Reader {
    fn new(peer: Peer) -> Self {
        let (windows, remote, local, scratch, packings) = Default::default();
        Self { peer, windows, target: 0, remote, local, scratch, scratch_bytes: 0, packings }
    }

    fn root(&self, address: usize) -> Option<Root> {
        self.copy_of(address, 1)?.pop()
    }

    fn copy_of<T: FromBytes>(&self, address: usize, count: usize) -> Option<Vec<T>> {
        let mut copy: Vec<T> = (0..count).map(|_| T::new_zeroed()).collect();
        let bytes = size_of_val(&copy[..]);
        let local = Span { address: copy.as_mut_ptr().expose_provenance(), bytes };
        // SAFETY: the vector has those bytes, and any bytes are a valid `T`.
        unsafe { self.peer.read(&[Span { address, bytes }], &[local]) }.ok().map(|()| copy)
    }

    /// # Safety
    /// `target` must be valid for writes of `bytes`.
    unsafe fn read(&mut self, root: &Root, offset: usize, target: *mut u8, bytes: usize) -> io::Result<()> {
        let (offset, target) = (root.skipped_bytes.wrapping_add(offset), target.expose_provenance());
        if root.part.is_run() {
            let address = (root.part.displacement as usize).wrapping_add(offset);
            // SAFETY: the caller's promise.
            return unsafe { self.peer.read(&[Span { address, bytes }], &[Span { address: target, bytes }]) };
        }
        self.target = target;
        let read = walk(self, (0, &root.part), offset, bytes, 0).and_then(|()| self.flush());
        read.ok_or(io::ErrorKind::InvalidData.into())
    }

    /// Reads one run straight to the target.
    fn take_run(&mut self, address: usize, bytes: usize) -> Option<()> {
        self.add(Span { address, bytes }, self.target);
        self.target += bytes;
        if self.is_full() { self.flush() } else { Some(()) }
    }

    /// Reads runs by way of the scratch, where their span must fit.
    fn take_span(&mut self, runs: Runs) -> Option<()> {
        let reach = (runs.count - 1) * runs.stride.unsigned_abs();
        let lead_bytes = if runs.stride < 0 { reach } else { 0 };
        let span = Span { address: runs.address.wrapping_sub(lead_bytes), bytes: reach + runs.bytes };
        if self.scratch_bytes + BRIDGED_GAP_BYTES + span.bytes > FETCHED_BYTES {
            self.flush()?;
        }
        self.scratch.reserve(FETCHED_BYTES);
        let place = self.scratch.as_mut_ptr().expose_provenance() + self.scratch_bytes;
        let gap_bytes = self.gap_before(span.address, place);
        self.add(Span { address: span.address - gap_bytes, bytes: gap_bytes + span.bytes }, place);
        self.scratch_bytes += gap_bytes + span.bytes;
        self.packings.push((Runs { address: place + gap_bytes + lead_bytes, ..runs }, self.target));
        self.target += runs.count * runs.bytes;
        if self.is_full() { self.flush() } else { Some(()) }
    }

    /// The bytes to read besides, so that what is read from `address` to `place` continues the last span.
    fn gap_before(&self, address: usize, place: usize) -> usize {
        let last = self.remote.last().zip(self.local.last()).filter(|(_, local)| local.end() == place);
        let gap_bytes = last.and_then(|(remote, _)| address.checked_sub(remote.end()));
        gap_bytes.filter(|&bytes| bytes <= BRIDGED_GAP_BYTES).unwrap_or(0)
    }

    fn add(&mut self, span: Span, place: usize) {
        for (spans, span) in [(&mut self.remote, span), (&mut self.local, Span { address: place, ..span })] {
            match spans.last_mut().filter(|last| last.end() == span.address) {
                Some(last) => last.bytes += span.bytes,
                None => spans.push(span),
            }
        }
    }

    fn is_full(&self) -> bool {
        self.remote.len().max(self.local.len()).max(self.packings.len()) == SPANS_AT_ONCE
    }

    fn flush(&mut self) -> Option<()> {
        let pack = racy::opaque::<unsafe fn(Runs, *mut u8)>(copy::pack);
        // SAFETY: each local span and each packing lies in the scratch, which is read once it is filled, or in
        // the target, since a walk visits no more bytes than `read` asked for.
        unsafe {
            self.peer.read(&self.remote, &self.local).ok()?;
            for (runs, target) in self.packings.drain(..) {
                pack(runs, std::ptr::with_exposed_provenance_mut(target));
            }
        }
        self.remote.clear();
        self.local.clear();
        self.scratch_bytes = 0;
        Some(())
    }
}

impl Walker for Reader {
    fn part(&mut self, list: List, index: usize) -> Option<Part> {
        let first = index - index % PARTS_AT_ONCE;
        let known = self.windows.iter().rev().find(|window| (window.0, window.1) == (list, first));
        if let Some((_, _, parts)) = known {
            return Some(parts[index - first]);
        }
        let address = list.address.wrapping_add(first.wrapping_mul(size_of::<Part>()));
        let parts = self.copy_of::<Part>(address, PARTS_AT_ONCE.min(list.length - first))?;
        let part = parts[index - first];
        if self.windows.len() == WINDOWS {
            self.windows.remove(0);
        }
        self.windows.push((list, first, parts));
        Some(part)
    }

    fn visit(&mut self, runs: Runs) -> Option<()> {
        let address = |index: usize| runs.address.wrapping_add(index.wrapping_mul(runs.stride as usize));
        let pitch_bytes = runs.stride.unsigned_abs().max(runs.bytes);
        if runs.bytes > BRIDGED_GAP_BYTES || runs.count > 1 && pitch_bytes > BRIDGED_GAP_BYTES {
            return (0..runs.count).try_for_each(|index| self.take_run(address(index), runs.bytes));
        }
        let most = if runs.count > 1 { (FETCHED_BYTES - BRIDGED_GAP_BYTES) / pitch_bytes } else { 1 };
        (0..runs.count).step_by(most).try_for_each(|first| {
            self.take_span(Runs { address: address(first), count: most.min(runs.count - first), ..runs })
        })
    }
}
