//! The blocks of a collective's buffers, as C describes them. Displacements and types end here.

use shoal::raw::Counts;
use shoal_os::Region;

use crate::abi::*;
use crate::argument::{Integer, List};
use crate::datatype::{self, Access, Type};
use crate::error::{Error, Result, fail};

/// So many elements of a type, at an address. Nothing is checked yet, since the call may have to ignore it.
#[derive(Clone, Copy)]
pub struct Block {
    pub address: Address,
    pub count: Count,
    pub datatype: Datatype,
}

impl Block {
    #[inline(always)]
    pub fn new(address: Address, count: Count, datatype: Datatype) -> Self {
        Self { address, count, datatype }
    }

    /// Its packed data. The type of an empty block is not looked at, since programs leave it unset.
    #[inline]
    pub fn region(self, access: Access) -> Result<Region> {
        match self.count {
            0 => Ok(Region::default()),
            count => datatype::get(self.datatype)?.region(self.address, count, access),
        }
    }
}

/// The blocks of a `v` call, whose displacements count elements.
#[inline]
pub fn alike(
    address: Address,
    counts: List<impl Integer>,
    displacements: List<impl Integer>,
    handle: Datatype,
    blocks: usize,
) -> Result<Vec<Block>> {
    let datatype = datatype::get(handle)?;
    let places = counts.integers(blocks)?.zip(displacements.integers(blocks)?);
    Ok(places.map(|(count, index)| Block::new(datatype.displace(address, index), count, handle)).collect())
}

/// The blocks of a `w` call, whose displacements count bytes.
pub fn various(
    address: Address,
    counts: List<impl Integer>,
    displacements: List<impl Integer>,
    datatypes: List<Datatype>,
    blocks: usize,
) -> Result<Vec<Block>> {
    let places = counts.integers(blocks)?.zip(displacements.integers(blocks)?);
    let block = |((count, bytes), datatype)| Block::new(address.offset(bytes as isize), count, datatype);
    Ok(places.zip(datatypes.values(blocks)?).map(block).collect())
}

#[inline]
pub fn regions(blocks: Vec<Block>, access: Access) -> Result<Vec<Region>> {
    blocks.into_iter().map(|block| block.region(access)).collect()
}

/// The one region of blocks that have one basic type and lie end to end, as most programs' do, and the size of that type.
/// Any others, and so all mistakes, are left to [`regions`].
pub fn adjacent(blocks: &[Block], access: Access) -> Option<(Region, usize)> {
    let mut filled = blocks.iter().filter(|block| block.count != 0).peekable();
    let Some(&&first) = filled.peek() else { return Some((Region::joined([]), 0)) };
    let size_bytes = datatype::basic(first.datatype)?.size_bytes;
    let bytes = filled.try_fold(0, |bytes: usize, block| {
        (block.datatype == first.datatype && block.address == first.address.offset(bytes as isize))
            .then_some(())?;
        let block_bytes = usize::try_from(block.count).ok()?.checked_mul(size_bytes)?;
        // A call's two buffers together must fit an `isize`.
        bytes.checked_add(block_bytes).filter(|&bytes| bytes <= isize::MAX as usize / 2)
    })?;
    let region = match access {
        Access::Read => first.address.plain_input(bytes),
        Access::Write => first.address.plain_output(bytes),
    };
    Some((region?, size_bytes))
}

/// The sizes of blocks with these counts, and the sum of the counts.
pub fn sizes(counts: impl Iterator<Item = Count> + Clone, datatype: Type) -> Result<(Counts, Count)> {
    let add = |sum: Count, count: Count| sum.checked_add(count).filter(|_| count >= 0);
    let Some(sum) = counts.clone().try_fold(0, add) else {
        fail!(ERR_COUNT, "a count is negative or too large")
    };
    datatype.bytes(sum)?;
    Ok((counts.map(|count| count as usize * datatype.size_bytes).collect(), sum))
}

/// A rank's two descriptions of its own block must agree.
#[inline]
pub fn require_equal(sent_bytes: usize, expected_bytes: usize) -> Result {
    if sent_bytes != expected_bytes {
        let class = if sent_bytes > expected_bytes { ERR_TRUNCATE } else { ERR_COUNT };
        fail!(class, "blocks of {sent_bytes} bytes are sent, but blocks of {expected_bytes} are expected");
    }
    Ok(())
}

#[cold]
pub fn in_place_off_root() -> Error {
    Error::new(ERR_BUFFER, "only the root may pass MPI_IN_PLACE")
}

#[cold]
pub fn aliased() -> Error {
    Error::new(ERR_BUFFER, "the send and receive buffers are the same; pass MPI_IN_PLACE to mean that")
}
