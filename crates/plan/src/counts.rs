//! The sizes of blocks that are not all alike.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

/// The sizes of blocks that lie end to end. It is cheap to clone and to hash, and the empty list costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts(Option<Arc<Table>>);

#[derive(Debug, PartialEq, Eq)]
struct Table {
    digest: u64,
    /// Where each block starts, and then where the last one ends.
    offsets: Vec<usize>,
}

impl Counts {
    /// No blocks.
    pub const NONE: Self = Self(None);

    /// The number of blocks.
    pub fn blocks(&self) -> usize {
        self.offsets().len() - 1
    }

    /// The size of one block.
    pub fn bytes(&self, block: usize) -> usize {
        self.range(block).len()
    }

    /// Where one block lies.
    pub fn range(&self, block: usize) -> Range<usize> {
        self.offsets()[block]..self.offsets()[block + 1]
    }

    /// Where each block starts, and then where the last one ends.
    pub fn offsets(&self) -> &[usize] {
        self.0.as_ref().map_or(&[0], |table| &table.offsets)
    }

    /// The size of all blocks together.
    pub fn total_bytes(&self) -> usize {
        self.offsets()[self.blocks()]
    }

    /// A hash of the sizes, which is the same in every process.
    #[inline]
    pub fn digest(&self) -> u64 {
        self.0.as_ref().map_or(0, |table| table.digest)
    }
}

/// Collects the blocks' sizes, in bytes.
impl FromIterator<usize> for Counts {
    fn from_iter<Sizes: IntoIterator<Item = usize>>(sizes: Sizes) -> Self {
        let ends = sizes.into_iter().scan(0, |end, bytes| {
            *end += bytes;
            Some(*end)
        });
        let offsets: Vec<usize> = std::iter::once(0).chain(ends).collect();
        let mut hasher = DefaultHasher::new();
        offsets.hash(&mut hasher);
        Self(Some(Arc::new(Table { digest: hasher.finish(), offsets })))
    }
}

impl Hash for Counts {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.iter().for_each(|table| hasher.write_u64(table.digest));
    }
}
