//! Regions whose bytes lie scattered in memory, such as a column of an array.
//!
//! To its user such a region is its runs end to end. Reading it packs and writing it unpacks, a range at a
//! time, so nothing that moves data needs to know the difference, or a second buffer.

mod copy;
mod index;
mod overlap;
mod remote;
mod shape;
#[cfg(test)]
mod tests;
mod update;
mod walk;

use std::collections::BTreeMap;
use std::ptr;
use std::sync::Mutex;

use shape::Part;
pub use shape::{Shape, ShapeBuilder};
pub use update::{Rule, Update};
pub use walk::Runs;
use walk::{Local, walk};
use zerocopy::FromBytes;

use crate::limits::{BRIDGED_GAP_BYTES, LONG_RUN_BYTES, SAMPLED_RUNS, SPARSE_COST_RATIO, STAGED_BYTES};
use crate::{Region, racy};

/// What a scattered region's handle points to.
pub(crate) struct Scatter {
    root: Root,
    /// Keeps the root's lists alive.
    shape: Shape,
    /// The roots of the tails that have been named to other processes.
    tails: Mutex<BTreeMap<usize, Box<Root>>>,
}

/// Where a walk over a region starts.
#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
struct Root {
    /// Its displacement is an address.
    part: Part,
    /// The bytes of the part that come before the region.
    skipped_bytes: usize,
}

impl Region {
    /// A handle to `count` of `shape`, `stride` apart from `origin` on. Runs that touch make a dense region.
    ///
    /// # Safety
    /// Every run must be valid for reads, and for writes if `writable`, whenever a handle is used.
    pub unsafe fn from_shape(
        origin: *mut u8,
        count: usize,
        stride: isize,
        shape: &Shape,
        writable: bool,
    ) -> Self {
        let bytes = count.checked_mul(shape.bytes()).expect("a possible size");
        let root = shape.repeated(origin.expose_provenance() as isize, count, stride);
        if root.is_run() || bytes == 0 {
            let start = ptr::with_exposed_provenance_mut(root.displacement as usize);
            // SAFETY: the caller's promise.
            return unsafe { Self::new(start, bytes, writable, None) };
        }
        let scatter = Scatter::new(Root { part: root, skipped_bytes: 0 }, shape);
        // SAFETY: the caller's promise.
        unsafe { Self::scattered(scatter, bytes, writable) }
    }

    /// The parts end to end. It can be written if all of them can, and is dense if they touch in memory.
    pub fn joined(parts: impl IntoIterator<Item = Region>) -> Self {
        let (mut builder, mut owners, mut writable) = (ShapeBuilder::default(), Vec::new(), true);
        for part in parts.into_iter().filter(|part| !part.is_empty()) {
            match part.scatter() {
                Some(scatter) => scatter.append(&mut builder, part.len()),
                None => builder.push_run(part.address() as isize, part.len()),
            }
            writable &= part.is_writable();
            owners.extend(part.into_owner());
        }
        // SAFETY: the runs are those of the parts, whose keepers it takes over.
        let whole = unsafe { Self::from_shape(ptr::null_mut(), 1, 0, &builder.finish(), writable) };
        if owners.is_empty() { whole } else { whole.guarded(owners) }
    }

    /// What [`from_shape`](Self::from_shape) would pick if this region's bytes lay end to end, with `origin` an offset
    /// into them. None if any of that lies outside. If this region is scattered, it takes time for each run that is picked.
    pub fn select(&self, origin: isize, count: usize, stride: isize, shape: &Shape) -> Option<Self> {
        let (picked, mut builder) = (shape.repeated(origin, count, stride), ShapeBuilder::default());
        let add = |runs: Runs| {
            if !self.is_scattered() {
                let Runs { address: first, bytes, count, stride } = runs;
                let last = first.checked_add_signed((count as isize - 1).checked_mul(stride)?)?;
                return (first.max(last).checked_add(bytes)? <= self.len()).then_some(());
            }
            (0..runs.count as isize).try_for_each(|index| {
                let offset = runs.address.wrapping_add_signed(index.wrapping_mul(runs.stride));
                offset.checked_add(runs.bytes).filter(|&end| end <= self.len())?;
                self.each_run(offset, runs.bytes, |Runs { address, bytes, count, stride }| {
                    builder.push_of(Part { count, stride, ..Part::run(address as isize, bytes) }, shape);
                });
                Some(())
            })
        };
        // SAFETY: `shape` keeps the lists alive.
        walk(&mut unsafe { Local::new(add) }, (0, &picked), 0, count.checked_mul(shape.bytes())?, 0)?;
        // SAFETY: the runs are this region's, which the guard keeps.
        let selection = unsafe {
            if self.is_scattered() {
                Self::from_shape(ptr::null_mut(), 1, 0, &builder.finish(), self.is_writable())
            } else {
                let origin = self.source(0, self.len()).cast_mut().wrapping_offset(origin);
                Self::from_shape(origin, count, stride, shape, self.is_writable())
            }
        };
        Some(selection.guarded(self.clone()))
    }

    /// Whether its runs are so short that it is best packed by its owner, and only once. The first few decide.
    #[inline]
    pub fn is_fragmented(&self) -> bool {
        self.scatter().is_some_and(|scatter| scatter.mean_run_bytes(self.len()) < LONG_RUN_BYTES)
    }

    /// Whether its runs are so short and far apart that another process should never [`fetch`](Self::fetch) them.
    /// The first few decide.
    pub fn has_sparse_runs(&self) -> bool {
        self.scatter().is_some_and(|scatter| scatter.has_sparse_runs(self.len()))
    }

    /// The addresses from its lowest byte to its highest.
    pub fn span(&self) -> std::ops::Range<usize> {
        let (mut start, mut end) = (usize::MAX, 0);
        self.each_run(0, self.len(), |Runs { address, bytes, count, stride }| {
            let last = address.wrapping_add_signed((count as isize - 1) * stride);
            (start, end) = (start.min(address.min(last)), end.max(address.max(last) + bytes));
        });
        start.min(end)..end
    }

    /// Where a range lies, if it lies in one run.
    #[inline]
    pub(crate) fn run(&self, offset: usize, bytes: usize) -> Option<*mut u8> {
        self.check(offset, bytes);
        match self.scatter() {
            Some(scatter) => scatter.run(offset, bytes),
            None => Some(self.source(offset, bytes).cast_mut()),
        }
    }

    /// # Safety
    /// `to` must be valid for writes of `bytes`.
    #[inline]
    pub(crate) unsafe fn pack(&self, offset: usize, to: *mut u8, bytes: usize) {
        let pack = racy::opaque::<unsafe fn(&Self, usize, *mut u8, usize)>(Self::pack_runs);
        // SAFETY: the caller's promise.
        unsafe { pack(self, offset, to, bytes) }
    }

    unsafe fn pack_runs(&self, offset: usize, mut to: *mut u8, bytes: usize) {
        self.check(offset, bytes);
        // SAFETY: the range is checked, and the caller vouches for `to`.
        if self.scatter().is_some_and(|it| unsafe { it.copy_indexed::<true>(offset, to, bytes) }) {
            return;
        }
        self.each_run(
            offset,
            bytes,
            #[inline(always)]
            |runs| {
                // SAFETY: the runs are the region's, and come to `bytes` in all.
                unsafe { copy::pack(runs, to) };
                to = to.wrapping_add(runs.count * runs.bytes);
            },
        );
    }

    /// # Safety
    /// `from` must be valid for reads of `bytes`.
    #[inline]
    pub(crate) unsafe fn unpack(&self, offset: usize, from: *const u8, bytes: usize) {
        let unpack = racy::opaque::<unsafe fn(&Self, usize, *const u8, usize)>(Self::unpack_runs);
        // SAFETY: the caller's promise.
        unsafe { unpack(self, offset, from, bytes) }
    }

    unsafe fn unpack_runs(&self, offset: usize, mut from: *const u8, bytes: usize) {
        self.check_writable(bytes);
        self.check(offset, bytes);
        // SAFETY: the range is checked and writable, and `from` is only read.
        let copy = |it: &Scatter| unsafe { it.copy_indexed::<false>(offset, from.cast_mut(), bytes) };
        if self.scatter().is_some_and(copy) {
            return;
        }
        self.each_run(
            offset,
            bytes,
            #[inline(always)]
            |runs| {
                // SAFETY: the runs are the region's, which is writable, and come to `bytes` in all.
                unsafe { copy::unpack(from, runs) };
                from = from.wrapping_add(runs.count * runs.bytes);
            },
        );
    }

    /// [`copy_to`](Self::copy_to), where either region is scattered.
    #[inline(never)]
    pub(crate) fn copy_scattered(&self, offset: usize, to: &Region, to_offset: usize, bytes: usize) {
        to.check_writable(bytes);
        if let Some(target) = to.run(to_offset, bytes) {
            // SAFETY: the run is checked and writable.
            return unsafe { self.pack(offset, target, bytes) };
        }
        if let Some(source) = self.run(offset, bytes) {
            // SAFETY: the run is checked.
            return unsafe { to.unpack(to_offset, source, bytes) };
        }
        let mut stage = Box::<[u8]>::new_uninit_slice(bytes.min(STAGED_BYTES));
        for done in (0..bytes).step_by(STAGED_BYTES) {
            let (stage, bytes) = (stage.as_mut_ptr().cast(), STAGED_BYTES.min(bytes - done));
            // SAFETY: the stage has room, and is filled before it is read.
            unsafe {
                self.pack(offset + done, stage, bytes);
                to.unpack(to_offset + done, stage, bytes);
            }
        }
    }

    #[inline(always)]
    fn each_run(&self, offset: usize, bytes: usize, mut visit: impl FnMut(Runs)) {
        self.check(offset, bytes);
        let dense;
        let (root, skipped_bytes) = match self.scatter() {
            Some(scatter) => (&scatter.root.part, scatter.root.skipped_bytes),
            None => {
                dense = Part::run(self.address() as isize, self.len());
                (&dense, 0)
            }
        };
        // SAFETY: the region keeps its shape alive.
        let mut walker = unsafe {
            Local::new(
                #[inline(always)]
                |runs| {
                    visit(runs);
                    Some(())
                },
            )
        };
        walk(&mut walker, (0, root), skipped_bytes + offset, bytes, 0).expect("a shape holds all its bytes");
    }
}

impl Root {
    fn skip(self, offset: usize) -> Self {
        Self { skipped_bytes: self.skipped_bytes + offset, ..self }
    }
}

impl Scatter {
    fn new(root: Root, shape: &Shape) -> Self {
        Self { root, shape: shape.clone(), tails: Mutex::default() }
    }

    /// The same runs, from `offset` on.
    pub(crate) fn skip(&self, offset: usize) -> Self {
        Self::new(self.root.skip(offset), &self.shape)
    }

    /// A root for the runs from `offset` on, which stays in its place for as long as this does.
    fn root_from(&self, offset: usize) -> *const Root {
        if offset == 0 {
            return &self.root;
        }
        let mut tails = self.tails.lock().expect("nothing panics with the lock");
        &raw const **tails.entry(offset).or_insert_with(|| Box::new(self.root.skip(offset)))
    }

    fn mean_run_bytes(&self, region_bytes: usize) -> usize {
        let (mut count, mut bytes) = (0, 0);
        self.walk(0, region_bytes, |runs| {
            (count, bytes) = (count + runs.count, bytes + runs.count * runs.bytes);
            (count < SAMPLED_RUNS).then_some(())
        });
        bytes / count.max(1)
    }

    /// A reader pays for a narrow gap by reading it, and for a wider one about as much as for the widest that it reads.
    fn has_sparse_runs(&self, region_bytes: usize) -> bool {
        let (mut visits, mut bytes, mut gap_bytes, mut last) = (0, 0, 0, None);
        self.walk(0, region_bytes, |runs| {
            let gap = |pitch_bytes: usize| pitch_bytes.saturating_sub(runs.bytes).min(BRIDGED_GAP_BYTES);
            gap_bytes += last.map_or(0, |last| gap(runs.address.abs_diff(last)));
            gap_bytes += (runs.count - 1) * gap(runs.stride.unsigned_abs());
            last = Some(runs.address.wrapping_add((runs.count - 1).wrapping_mul(runs.stride as usize)));
            (visits, bytes) = (visits + 1, bytes + runs.count * runs.bytes);
            (visits < SAMPLED_RUNS).then_some(())
        });
        (bytes + gap_bytes) / SPARSE_COST_RATIO > bytes
    }

    fn run(&self, offset: usize, bytes: usize) -> Option<*mut u8> {
        let mut found = (bytes == 0).then(ptr::dangling_mut);
        self.walk(offset, bytes, |runs| {
            found = (runs.bytes == bytes).then(|| ptr::with_exposed_provenance_mut(runs.address));
            None
        });
        found
    }

    #[inline(always)]
    fn walk(&self, offset: usize, bytes: usize, visit: impl FnMut(Runs) -> Option<()>) {
        // SAFETY: `shape` keeps the root's lists alive.
        let mut walker = unsafe { Local::new(visit) };
        walk(&mut walker, (0, &self.root.part), self.root.skipped_bytes + offset, bytes, 0);
    }

    /// Appends the first `bytes` to a shape whose origin is address zero.
    fn append(&self, builder: &mut ShapeBuilder, bytes: usize) {
        if bytes == self.root.part.bytes() {
            return builder.push_of(self.root.part, &self.shape);
        }
        self.walk(0, bytes, |Runs { address, bytes, count, stride }| {
            builder.push_of(Part { count, stride, ..Part::run(address as isize, bytes) }, &self.shape);
            Some(())
        });
    }
}
