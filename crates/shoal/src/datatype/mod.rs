//! What a datatype means: where its bytes lie, which values they are, and how far apart its elements are.
//!
//! MPI defines a datatype by its *typemap*, a list of every value with its displacement. Here that list is never
//! written out. Its displacements are a [`Shape`] and its values a [`Signature`], both as compact as the calls
//! that made them. Every constructor is a sequence of [`Builder::push`], and returns `None` on overflow.

mod array;
mod external;
mod signature;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use shoal_os::{Element, Shape, ShapeBuilder};

pub use self::array::{Cut, Dimension};
pub use self::external::{Encoding, OutOfRange, Scalar};
pub use self::signature::Signature;

/// A datatype.
#[derive(Clone, Default)]
pub struct Typemap {
    shape: Shape,
    signature: Signature,
    element: Option<Element>,
    bounds: Bounds,
    /// Its layout in external32, if that differs.
    external: Option<Arc<Typemap>>,
}

/// Makes a [`Typemap`] from front to back.
#[derive(Default)]
pub struct Builder {
    shape: ShapeBuilder,
    bytes: usize,
    signature: Signature,
    element: Option<Element>,
    bounds: Bounds,
}

#[derive(Clone, Copy, Default)]
struct Bounds {
    lower: Bound,
    upper: Bound,
    /// The bounds of the data alone, without markers or padding.
    true_lower: Bound,
    true_upper: Bound,
    alignment_bytes: usize,
}

#[derive(Clone, Copy, Default)]
struct Bound {
    source: Source,
    displacement: isize,
}

/// What has set a bound. Each overrules those before it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    #[default]
    Nothing,
    Data,
    Marker,
}

impl Bounds {
    fn of_dense(bytes: usize, alignment_bytes: usize) -> Self {
        let [lower, upper] = [0, bytes as isize].map(|at| Bound { source: Source::Data, displacement: at });
        Self { lower, upper, true_lower: lower, true_upper: upper, alignment_bytes }
    }
}

impl Typemap {
    /// One value. `element` is what a predefined operation sees in it, if any applies.
    pub fn basic(scalar: Scalar, element: Option<Element>) -> Self {
        let of_size = |bytes: usize| Self {
            shape: Shape::dense(bytes),
            signature: Signature::of(scalar),
            element,
            bounds: Bounds::of_dense(bytes, scalar.word_bytes),
            external: None,
        };
        match scalar.external_bytes() {
            bytes if bytes == scalar.bytes() => of_size(bytes),
            bytes => of_size(scalar.bytes()).with_external(of_size(bytes)),
        }
    }

    /// A value and its index, laid out as C lays out a struct of the two.
    pub fn pair(value: Scalar, index: Scalar, element: Element) -> Self {
        let [first, second] = [value, index].map(|scalar| Self::basic(scalar, None));
        let join = |first: &Self, displacement: usize, second: &Self| {
            let mut builder = Builder::default();
            builder.push(0, 1, first)?;
            builder.push(displacement as isize, 1, second).map(|()| builder)
        };
        let build =
            || {
                let native = join(&first, value.bytes().next_multiple_of(index.word_bytes), &second)?
                    .finish_aligned()?;
                Some(native.with_external(
                    join(first.external(), value.external_bytes(), second.external())?.finish()?,
                ))
            };
        Self { element: Some(element), ..build().expect("a pair is small") }
    }

    /// How it lies in a file in external32, where values have other sizes and nothing is padded for alignment.
    /// Displacements that were given in extents scale with those, and those given in bytes do not.
    pub fn external(&self) -> &Self {
        self.external.as_deref().unwrap_or(self)
    }

    /// Whether [that](Self::external) may differ from how it lies in memory.
    pub fn has_external(&self) -> bool {
        self.external.is_some()
    }

    /// `twin` was made by the same constructor, from the members' [external](Self::external) layouts.
    pub fn with_external(self, mut twin: Self) -> Self {
        Self { external: Some(twin.external.take().unwrap_or_else(|| Arc::new(twin))), ..self }
    }

    /// For a record of basic values. If it has no holes in memory, it gets none in external32.
    /// But if all its values halve there, its displacements may as well interleave two ranks, and they stay.
    pub fn packed_if_dense(self) -> Self {
        let (bytes, external) = (self.external().shape.bytes(), self.external().clone());
        if !self.is_dense() || [bytes, 2 * bytes].contains(&self.shape.bytes()) {
            return self;
        }
        self.with_external(Self {
            shape: Shape::dense(bytes),
            bounds: Bounds::of_dense(bytes, 1),
            ..external
        })
    }

    /// MPI-1's `MPI_UB` if `upper`, or else `MPI_LB`: no data, but it fixes that bound of a struct.
    pub fn marker(upper: bool) -> Self {
        let bound =
            |marks| Bound { source: if marks { Source::Marker } else { Source::Data }, displacement: 0 };
        Self {
            bounds: Bounds { lower: bound(!upper), upper: bound(upper), ..Bounds::default() },
            ..Self::default()
        }
    }

    /// `count` elements of this type, side by side.
    pub fn contiguous(&self, count: usize) -> Option<Self> {
        self.strided(count, self.extent_bytes())
    }

    /// `count` elements of this type, `stride_bytes` apart.
    pub fn strided(&self, count: usize, stride_bytes: isize) -> Option<Self> {
        let mut builder = Builder::default();
        builder.push_strided(0, count, stride_bytes, self)?;
        builder.finish()
    }

    /// The same data within other bounds.
    pub fn resized(&self, lower_bound: isize, extent_bytes: isize) -> Option<Self> {
        let [lower, upper] = [lower_bound, lower_bound.checked_add(extent_bytes)?]
            .map(|displacement| Bound { source: Source::Marker, displacement });
        let bounds = Bounds { lower, upper, ..self.bounds };
        Some(Self { bounds, external: None, ..self.clone() })
    }

    /// Where the data of one element lies.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// Whether an array of it is laid out just as it is packed.
    pub fn is_dense(&self) -> bool {
        self.shape().is_dense() && self.extent_bytes() == self.shape().bytes() as isize
    }

    /// The values in one element.
    pub fn signature(&self) -> &Signature {
        &self.signature
    }

    /// What a predefined operation sees, if all the data is of one kind that it can take.
    pub fn element(&self) -> Option<Element> {
        self.element
    }

    /// Where an element is deemed to start.
    pub fn lower_bound(&self) -> isize {
        self.bounds.lower.displacement
    }

    /// From one element to the next. It may be negative.
    pub fn extent_bytes(&self) -> isize {
        self.bounds.upper.displacement - self.lower_bound()
    }

    /// Where the lowest byte of data is.
    pub fn true_lower_bound(&self) -> isize {
        self.bounds.true_lower.displacement
    }

    /// From the lowest byte of data to beyond the highest.
    pub fn true_extent_bytes(&self) -> isize {
        self.bounds.true_upper.displacement - self.true_lower_bound()
    }

    /// The bytes of an array of `count` elements, from its address: the data, and as much of the padding at either
    /// end as a copy of whole structs could touch. Bounds may be set anywhere, so that is at most one extent.
    pub fn span(&self, count: usize) -> Range<isize> {
        let (data_start, extent_bytes) = (self.true_lower_bound(), self.extent_bytes());
        let data_end = data_start + self.true_extent_bytes();
        let padding =
            |from: isize, to: isize| to.saturating_sub(from).clamp(0, extent_bytes.saturating_abs());
        let start = data_start - padding(self.lower_bound(), data_start);
        let end = data_end + padding(data_end, self.lower_bound() + extent_bytes);
        let last_bytes = (count as isize - 1).saturating_mul(extent_bytes);
        start.saturating_add(last_bytes.min(0))..end.saturating_add(last_bytes.max(0))
    }
}

impl Builder {
    /// For a type made of `member` alone, which operations take as they take that, even if it stays empty.
    pub fn of(member: &Typemap) -> Self {
        Self { element: member.element, ..Self::default() }
    }

    /// Appends `count` of `member`, side by side.
    pub fn push(&mut self, displacement: isize, count: usize, member: &Typemap) -> Option<()> {
        self.push_strided(displacement, count, member.extent_bytes(), member)
    }

    fn push_strided(
        &mut self,
        displacement: isize,
        count: usize,
        stride: isize,
        member: &Typemap,
    ) -> Option<()> {
        let bytes = count.checked_mul(member.shape.bytes())?;
        if self.bytes == 0 {
            self.element = member.element;
        } else if bytes > 0 && self.element != member.element {
            self.element = None;
        }
        let Some(steps) = count.checked_sub(1) else { return Some(()) };
        self.bytes = self.bytes.checked_add(bytes).filter(|&bytes| bytes <= isize::MAX as usize)?;
        let last = displacement.checked_add(isize::try_from(steps).ok()?.checked_mul(stride)?)?;
        self.bounds.cover(member.bounds, displacement.min(last), displacement.max(last))?;
        self.shape.push(displacement, count, stride, &member.shape);
        self.signature.push(count, &member.signature);
        Some(())
    }

    /// The finished type, with no padding added.
    pub fn finish(self) -> Option<Typemap> {
        let Self { signature, element, bounds, .. } = self;
        bounds.upper.displacement.checked_sub(bounds.lower.displacement)?;
        bounds.true_upper.displacement.checked_sub(bounds.true_lower.displacement)?;
        Some(Typemap { shape: self.shape.finish(), signature, element, bounds, external: None })
    }

    /// The type, with its extent rounded up as C rounds a struct's, unless a marker has fixed it.
    pub fn finish_aligned(self) -> Option<Typemap> {
        let unpadded = self.finish()?;
        let Bounds { upper, alignment_bytes, .. } = unpadded.bounds;
        let padding = unpadded.extent_bytes().checked_neg()?.rem_euclid(alignment_bytes.max(1) as isize);
        if upper.source == Source::Marker || padding == 0 {
            return Some(unpadded);
        }
        unpadded.extent_bytes().checked_add(padding)?;
        let mut padded = unpadded.clone();
        padded.bounds.upper.displacement = upper.displacement.checked_add(padding)?;
        Some(padded.with_external(unpadded))
    }
}

impl Bounds {
    /// Takes in copies of `member` from one displacement up to another.
    fn cover(&mut self, member: Self, lowest: isize, highest: isize) -> Option<()> {
        self.lower.cover(member.lower, lowest, isize::min)?;
        self.upper.cover(member.upper, highest, isize::max)?;
        self.true_lower.cover(member.true_lower, lowest, isize::min)?;
        self.true_upper.cover(member.true_upper, highest, isize::max)?;
        self.alignment_bytes = self.alignment_bytes.max(member.alignment_bytes);
        Some(())
    }
}

impl Bound {
    fn cover(&mut self, other: Self, shift: isize, outer: fn(isize, isize) -> isize) -> Option<()> {
        let displacement = other.displacement.checked_add(shift)?;
        if other.source > self.source {
            *self = Self { displacement, ..other };
        } else if other.source == self.source && other.source != Source::Nothing {
            self.displacement = outer(self.displacement, displacement);
        }
        Some(())
    }
}
