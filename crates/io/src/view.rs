//! Which bytes of a file a rank sees.
//!
//! A view repeats a *filetype* from a displacement on. Its data, end to end, is the rank's *stream*:
//!
//! ```text
//! file     ....ab..c...de..f...gh..i...      displacement 4, filetype "xx..x..."
//! stream   abcdefghi
//! ```
//!
//! In this crate an *offset* counts bytes of the file, and a *position* counts bytes of the stream. The runs are never
//! listed: each question is a walk over the filetype's shape, which finds its start by bisection.

use std::ops::Range;

use shoal::datatype::Typemap;
use shoal_os::{Runs, Shape};

use crate::error::{Result, fail};

/// How values are stored in the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Representation {
    /// As in memory.
    Native,
    /// Big-endian, with the sizes that MPI fixes.
    External32,
}

impl Representation {
    /// A datatype as it lies in the file.
    pub fn lay_out(self, datatype: &Typemap) -> &Typemap {
        match self {
            Self::Native => datatype,
            Self::External32 => datatype.external(),
        }
    }
}

/// A rank's view of a file.
pub struct View {
    displacement: u64,
    /// The size of the *etype*, the unit in which programs count positions.
    pub(crate) etype_bytes: u64,
    shape: Shape,
    extent_bytes: u64,
    /// From the start of one filetype to the end of its data.
    reach_bytes: u64,
    /// Whether the data of one filetype reaches beyond the start of the next one's.
    filetypes_overlap: bool,
    pub(crate) representation: Representation,
}

/// All bytes of the file.
impl Default for View {
    fn default() -> Self {
        let (shape, representation) = (Shape::dense(1), Representation::Native);
        Self {
            displacement: 0,
            etype_bytes: 1,
            shape,
            extent_bytes: 1,
            reach_bytes: 1,
            filetypes_overlap: false,
            representation,
        }
    }
}

impl View {
    /// Checks the arguments of `MPI_File_set_view`.
    pub fn new(
        etype: &Typemap,
        filetype: &Typemap,
        representation: Representation,
        is_writable: bool,
    ) -> Result<Self> {
        if etype.is_dense() && !representation.lay_out(etype).is_dense() {
            fail!(
                UnsupportedRepresentation,
                "the etype has no holes in memory, but would have in external32; for packed records, use MPI_BYTE as etype and filetype"
            );
        }
        let (etype, filetype) = (representation.lay_out(etype), representation.lay_out(filetype));
        check_displacements("etype", etype, is_writable)?;
        check_displacements("filetype", filetype, is_writable)?;
        let (etype_bytes, shape, extent) =
            (etype.shape().bytes(), filetype.shape().clone(), filetype.extent_bytes());
        if etype_bytes == 0 || !shape.bytes().is_multiple_of(etype_bytes) {
            fail!(Type, "a filetype of {} bytes is not made of etypes of {etype_bytes}", shape.bytes());
        }
        if shape.bytes() > 0 && extent < 0 {
            fail!(Type, "the filetype has a negative extent");
        }
        let reach_bytes = match shape.is_dense() {
            true => shape.bytes() as u64,
            false => (filetype.true_lower_bound() + filetype.true_extent_bytes()) as u64,
        };
        let (etype_bytes, extent_bytes) = (etype_bytes as u64, extent as u64);
        let filetypes_overlap = filetype.true_extent_bytes() > filetype.extent_bytes();
        Ok(Self {
            displacement: 0,
            etype_bytes,
            shape,
            extent_bytes,
            reach_bytes,
            filetypes_overlap,
            representation,
        })
    }

    pub(crate) fn displaced(self, displacement: u64) -> Self {
        Self { displacement, ..self }
    }

    /// The length of the stream: that of all the filetypes that lie below the largest offset of any file.
    fn stream_bytes(&self) -> u64 {
        let limit = i64::MAX as u64;
        let Some(room) = limit.checked_sub(self.displacement.saturating_add(self.reach_bytes)) else {
            return 0;
        };
        let filetypes = room.checked_div(self.extent_bytes).unwrap_or(0) + 1;
        filetypes.saturating_mul(self.shape.bytes() as u64).min(limit)
    }

    /// The positions of `bytes` that start `etypes` into the stream.
    pub(crate) fn positions(&self, etypes: u64, bytes: u64) -> Result<Range<u64>> {
        let start = etypes.saturating_mul(self.etype_bytes);
        if bytes > 0 && start.saturating_add(bytes) > self.stream_bytes() {
            fail!(Argument, "the view has no room for {bytes} bytes at offset {etypes}");
        }
        Ok(start..start + bytes)
    }

    /// Fails if a write of `positions` could meet itself. Programs often give a careless extent to a filetype that they use once.
    pub(crate) fn check_disjoint(&self, positions: &Range<u64>) -> Result {
        let filetype_at = |position| position / self.shape.bytes() as u64;
        if self.filetypes_overlap
            && !positions.is_empty()
            && filetype_at(positions.start) != filetype_at(positions.end - 1)
        {
            fail!(
                Io,
                "the write repeats a filetype whose data is longer than its extent of {} bytes",
                self.extent_bytes
            );
        }
        Ok(())
    }

    /// The offset at which an etype of the stream starts.
    pub(crate) fn offset_of_etype(&self, etypes: u64) -> Result<u64> {
        match self.shape.bytes() {
            0 => Ok(self.displacement),
            _ => Ok(self.offset_of(self.positions(etypes, 1)?.start)),
        }
    }

    /// The first etype of the stream that starts at or after `offset`.
    pub(crate) fn etypes_before(&self, offset: u64) -> u64 {
        self.first_at(offset, 0..self.stream_bytes()).div_ceil(self.etype_bytes)
    }

    pub(crate) fn offset_of(&self, position: u64) -> u64 {
        let mut offset = 0;
        self.walk(position..position + 1, |runs| offset = runs.address as u64);
        offset
    }

    /// The first of `positions` that lies at or after `offset`, or else their end. Their offsets must ascend.
    pub(crate) fn first_at(&self, offset: u64, positions: Range<u64>) -> u64 {
        let Range { start: mut low, end: mut high } = positions;
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.offset_of(middle) < offset { (middle + 1, high) } else { (low, middle) };
        }
        low
    }

    /// Shows `visit` the runs that hold `positions`, in the stream's order. Their addresses are offsets.
    pub(crate) fn walk(&self, positions: Range<u64>, visit: impl FnMut(Runs)) {
        let positions = positions.start as usize..positions.end as usize;
        self.shape.walk_tiled(self.displacement as isize, self.extent_bytes as isize, positions, visit);
    }
}

/// MPI's rules for the types of a view. The error's class is the one that ROMIO gives.
fn check_displacements(name: &str, datatype: &Typemap, is_writable: bool) -> Result {
    // Runs may overlap in a file that is only read, but none may start before the one before it.
    let least_step = |runs: Runs| if is_writable { runs.bytes as isize } else { 0 };
    let (shape, mut least_start, mut is_legal) = (datatype.shape(), 0, true);
    shape.walk_tiled(0, 0, 0..shape.bytes(), |runs| {
        let first = runs.address as isize;
        is_legal &= first >= least_start && (runs.count == 1 || runs.stride >= least_step(runs));
        least_start = first + (runs.count as isize - 1) * runs.stride + least_step(runs);
    });
    if !is_legal {
        fail!(
            Io,
            "the {name}'s displacements are negative, decrease, or overlap in a file that is open for writing"
        );
    }
    Ok(())
}
