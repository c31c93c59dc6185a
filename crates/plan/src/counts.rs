//! The sizes of blocks that are not all alike.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

/// The sizes of blocks that lie end to end. It is cheap to clone and to hash, and the empty list costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts(Option<Arc<Table>>);

#[derive(Debug, PartialEq, Eq)]
struct Table {
    digest: u64,
    /// Where each block starts, and then where the last one ends. If the blocks are `listed`, only those are here.
    offsets: Vec<usize>,
    /// The numbers of some blocks in ascending order, and then how many there are in all. The others are empty.
    listed: Option<Vec<usize>>,
    filled_blocks: usize,
}

impl Counts {
    /// No blocks.
    pub const NONE: Self = Self(None);

    /// So many blocks, of which only those with these numbers have a size. It takes no memory for the others, and is
    /// for [vector collectives](crate::Flow) alone.
    ///
    /// # Panics
    /// If a number is not below `blocks`.
    pub fn listed(blocks: usize, sizes: &BTreeMap<usize, usize>) -> Self {
        assert!(sizes.keys().all(|&block| block < blocks), "a block that is listed does not exist");
        Self::new(sizes.values().copied(), Some(sizes.keys().copied().chain([blocks]).collect()))
    }

    fn new(sizes: impl Iterator<Item = usize>, listed: Option<Vec<usize>>) -> Self {
        let mut filled_blocks = 0;
        let ends = sizes.scan(0, |end, bytes| {
            *end += bytes;
            filled_blocks += usize::from(bytes > 0);
            Some(*end)
        });
        let offsets: Vec<usize> = std::iter::once(0).chain(ends).collect();
        let mut hasher = DefaultHasher::new();
        offsets.hash(&mut hasher);
        if let Some(listed) = &listed {
            listed.hash(&mut hasher);
        }
        Self(Some(Arc::new(Table { digest: hasher.finish(), offsets, listed, filled_blocks })))
    }

    fn list(&self) -> Option<&[usize]> {
        self.0.as_ref()?.listed.as_deref()
    }

    /// The number of blocks.
    pub fn blocks(&self) -> usize {
        self.list().map_or(self.offsets().len() - 1, |listed| listed[listed.len() - 1])
    }

    /// The number of blocks that are not empty.
    pub fn filled_blocks(&self) -> usize {
        self.0.as_ref().map_or(0, |table| table.filled_blocks)
    }

    /// The numbers of those blocks.
    pub fn filled(&self) -> impl Iterator<Item = usize> {
        let filled = self.offsets().windows(2).enumerate().filter(|(_, ends)| ends[0] < ends[1]);
        filled.map(|(index, _)| self.list().map_or(index, |listed| listed[index]))
    }

    /// The size of all blocks before this one.
    #[inline]
    pub fn start(&self, block: usize) -> usize {
        self.offsets()[self.list().map_or(block, |listed| listed.partition_point(|&it| it < block))]
    }

    /// The size of one block.
    pub fn bytes(&self, block: usize) -> usize {
        self.range(block).len()
    }

    /// Where one block lies.
    pub fn range(&self, block: usize) -> Range<usize> {
        self.start(block)..self.start(block + 1)
    }

    /// Where each block starts, and then where the last one ends. Blocks that are not [listed](Self::listed) are left out.
    pub fn offsets(&self) -> &[usize] {
        self.0.as_ref().map_or(&[0], |table| &table.offsets)
    }

    /// The size of all blocks together.
    pub fn total_bytes(&self) -> usize {
        self.offsets()[self.offsets().len() - 1]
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
        Self::new(sizes.into_iter(), None)
    }
}

impl Hash for Counts {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.iter().for_each(|table| hasher.write_u64(table.digest));
    }
}
