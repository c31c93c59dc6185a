//! Where the bytes of a scattered region lie.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use zerocopy::FromBytes;

use super::index::LazyIndex;
use super::overlap::bounds_of_part;
use super::walk::{Local, Runs, walk};
use crate::limits::{BUNDLED_PARTS, NESTING_DEPTH};

/// An order of bytes in memory, relative to an origin: a list of parts, each of which repeats a run of bytes or
/// another shape at a fixed stride. Its size is that of its description, however many runs it stands for.
///
/// ```text
/// ab..cd..ef......gh..ij..kl    2 units 16 apart, each of 3 runs of 2 bytes 4 apart
/// ```
#[derive(Clone, Default)]
pub struct Shape(Arc<ShapeBuilder>);

/// `count` units, `stride` apart. It is plain words, so that another process can read it where it lies.
#[derive(Clone, Copy, Default, FromBytes)]
#[repr(C)]
pub(super) struct Part {
    /// The bytes in the parts before this one.
    pub offset: usize,
    pub displacement: isize,
    pub count: usize,
    pub stride: isize,
    pub unit_bytes: usize,
    /// The parts of a unit. A run has none.
    pub unit: List,
}

/// Where a shape's parts are.
#[derive(Clone, Copy, Default, PartialEq, FromBytes)]
#[repr(C)]
pub(super) struct List {
    pub address: usize,
    pub length: usize,
    /// How many lists lie within each other, from this one down.
    pub depth: usize,
}

/// Makes a [`Shape`] from front to back, joining whatever turns out to be adjacent or regular.
#[derive(Default)]
pub struct ShapeBuilder {
    parts: Vec<Part>,
    /// The owners of the lists that `parts` point to.
    nested: Vec<Shape>,
    /// That of its deepest part's list.
    depth: usize,
    /// Whether another shape's parts have been copied into it.
    has_copies: bool,
    /// The [bounds](Shape::bounds) of the finished shape, once they have been asked for.
    bounds: OnceLock<Range<usize>>,
    lazy_index: LazyIndex,
}

impl Shape {
    /// One run at the origin.
    pub fn dense(bytes: usize) -> Self {
        let mut builder = ShapeBuilder::default();
        builder.push_run(0, bytes);
        builder.finish()
    }

    /// The bytes in all its runs.
    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }

    /// Whether it is one run at the origin.
    pub fn is_dense(&self) -> bool {
        matches!(self.0.parts[..], [only] if only.is_run() && only.displacement == 0)
    }

    /// The displacement and size of every run, in order. The list may be vast.
    pub fn runs(&self) -> Vec<(isize, usize)> {
        let mut list = Vec::new();
        let visit = |Runs { address, bytes, count, stride }| {
            list.extend((0..count as isize).map(|index| (address as isize + index * stride, bytes)));
            Some(())
        };
        // SAFETY: this shape is alive.
        walk(&mut unsafe { Local::new(visit) }, (0, &self.repeated(0, 1, 0)), 0, self.bytes(), 0);
        list
    }

    /// Shows `visit` the runs that hold a range of the bytes of an endless row of these, `stride` apart from `origin` on.
    pub fn walk_tiled(&self, origin: isize, stride: isize, bytes: Range<usize>, mut visit: impl FnMut(Runs)) {
        if bytes.is_empty() {
            return;
        }
        let row = self.repeated(origin, bytes.end.div_ceil(self.bytes()), stride);
        let visit = |runs| {
            visit(runs);
            Some(())
        };
        // SAFETY: this shape is alive.
        let mut walker = unsafe { Local::new(visit) };
        walk(&mut walker, (0, &row), bytes.start, bytes.len(), 0).expect("a shape holds all its bytes");
    }

    /// From the lowest address of its runs to the one after the highest.
    pub(super) fn bounds(&self, origin: usize) -> Range<usize> {
        /// An origin from which no displacement wraps around.
        const MIDDLE: usize = 1 << (usize::BITS - 1);
        // SAFETY: this shape is alive.
        let bounds = self.0.bounds.get_or_init(|| unsafe { bounds_of_part(MIDDLE, &self.repeated(0, 1, 0)) });
        let shift = origin.wrapping_sub(MIDDLE);
        bounds.start.wrapping_add(shift)..bounds.end.wrapping_add(shift)
    }

    pub(super) fn lazy_index(&self) -> &LazyIndex {
        &self.0.lazy_index
    }

    pub(super) fn list(&self) -> List {
        List {
            address: self.0.parts.as_ptr().expose_provenance(),
            length: self.0.parts.len(),
            depth: self.0.depth + 1,
        }
    }

    /// `count` of these, `stride` apart, as one part that is no deeper than it has to be.
    pub(super) fn repeated(&self, displacement: isize, count: usize, stride: isize) -> Part {
        let unit_bytes = self.bytes();
        let nested = Part { offset: 0, displacement, count, stride, unit_bytes, unit: self.list() };
        let [only] = self.0.parts[..] else { return nested };
        let only = Part { displacement: displacement.wrapping_add(only.displacement), ..only };
        match only.count {
            _ if count == 1 => only,
            1 => Part { count, stride, ..only }.fused(),
            _ if only.span() == stride => Part { count: count * only.count, ..only },
            _ => nested,
        }
    }
}

impl Part {
    pub fn run(displacement: isize, bytes: usize) -> Self {
        Self { displacement, count: 1, unit_bytes: bytes, ..Self::default() }
    }

    /// It wraps only for a part that is read from a process that has dropped it.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.count.wrapping_mul(self.unit_bytes)
    }

    pub fn is_run(&self) -> bool {
        self.count == 1 && self.unit.length == 0
    }

    /// From the first unit to where one more would be.
    fn span(&self) -> isize {
        self.stride.wrapping_mul(self.count as isize)
    }

    /// Runs that touch are one run.
    fn fused(self) -> Self {
        match self.unit.length == 0 && self.stride == self.unit_bytes as isize {
            true => Self { count: 1, unit_bytes: self.bytes(), ..self },
            false => self,
        }
    }

    /// This part and the next as one, if they continue each other.
    fn merged(self, next: Self) -> Option<Self> {
        let distance = next.displacement.wrapping_sub(self.displacement);
        if self.is_run() && next.is_run() && distance == self.unit_bytes as isize {
            return Some(Self { unit_bytes: self.unit_bytes + next.unit_bytes, ..self });
        }
        let this = Self { stride: if self.count == 1 { distance } else { self.stride }, ..self };
        let is_alike = (this.unit_bytes, this.unit) == (next.unit_bytes, next.unit);
        let is_in_step = this.span() == distance && (next.count == 1 || next.stride == this.stride);
        (is_alike && is_in_step).then_some(Self { count: this.count + next.count, ..this })
    }
}

impl ShapeBuilder {
    /// Appends one run.
    pub fn push_run(&mut self, displacement: isize, bytes: usize) {
        self.push_part(Part::run(displacement, bytes));
    }

    /// Appends `count` of `unit`, `stride` apart. The whole must stay below `isize::MAX` bytes.
    pub fn push(&mut self, displacement: isize, count: usize, stride: isize, unit: &Shape) {
        assert!(count.checked_mul(unit.bytes()).is_some(), "a shape is too large");
        self.push_of(unit.repeated(displacement, count, stride), unit);
    }

    /// The shape.
    pub fn finish(mut self) -> Shape {
        if self.has_copies {
            (0..NESTING_DEPTH).for_each(|depth| self.bundle(depth));
        }
        self.parts.shrink_to_fit();
        Shape(Arc::new(self))
    }

    /// Appends a part whose unit is `owner`, or is kept alive by it.
    pub(super) fn push_of(&mut self, part: Part, owner: &Shape) {
        if part.unit.length == 0 {
            return self.push_part(part);
        }
        if self.nested.last().is_none_or(|last| !Arc::ptr_eq(&last.0, &owner.0)) {
            self.nested.push(owner.clone());
        }
        let is_whole = part.unit == owner.list();
        if is_whole && part.count == 1 && owner.0.depth >= NESTING_DEPTH {
            self.has_copies = true;
            for inner in &owner.0.parts {
                let displacement = part.displacement.wrapping_add(inner.displacement);
                self.push_part(Part { displacement, ..*inner });
            }
        } else {
            self.push_part(part);
        }
    }

    /// Makes one part of each stretch that has many of `depth` and none deeper, as a counter carries. The next shape will
    /// copy this one's parts too, so a shape that grows by a part at a time would otherwise take the square of its size.
    fn bundle(&mut self, depth: usize) {
        let is_shallow = |part: &Part| part.unit.depth <= depth;
        for stretch in
            std::mem::take(&mut self.parts).chunk_by(|one, next| is_shallow(one) && is_shallow(next))
        {
            if stretch.iter().filter(|part| part.unit.depth == depth).count() < BUNDLED_PARTS {
                stretch.iter().for_each(|&part| self.push_part(part));
                continue;
            }
            // The lists that its parts point to are kept alive by this shape, as it is itself.
            let mut bundle = Self::default();
            stretch.iter().for_each(|&part| bundle.push_part(part));
            let bundle = bundle.finish();
            self.push_part(bundle.repeated(0, 1, 0));
            self.nested.push(bundle);
        }
    }

    fn push_part(&mut self, part: Part) {
        if part.bytes() == 0 {
            return;
        }
        let offset = self.bytes();
        self.depth = self.depth.max(part.unit.depth);
        assert!(offset.saturating_add(part.bytes()) <= isize::MAX as usize, "a shape is too large");
        match self.parts.last_mut().and_then(|last| Some((last.merged(part)?, last))) {
            Some((merged, last)) => *last = merged,
            None => self.parts.push(Part { offset, ..part }),
        }
    }

    fn bytes(&self) -> usize {
        self.parts.last().map_or(0, |last| last.offset + last.bytes())
    }
}

/// Each shape keeps the one that it was made from, so the chain may be longer than the stack has frames.
impl Drop for ShapeBuilder {
    fn drop(&mut self) {
        while let Some(Shape(owner)) = self.nested.pop() {
            if let Some(mut last) = Arc::into_inner(owner) {
                self.nested.append(&mut last.nested);
            }
        }
    }
}
