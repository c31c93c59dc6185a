//! One read or write, checked and ready to be carried out.

use std::ops::Range;
use std::sync::Arc;

use shoal::datatype::Signature;
use shoal_os::Region;

use crate::error::{Error, ErrorKind, Result, fail};
use crate::file::Advance;
use crate::view::{Representation, View};

/// Which way data moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Direction {
    /// From the file.
    Read,
    /// To the file.
    Write,
}

/// The program's side of a read or write.
pub struct Buffer {
    /// What is done with it.
    pub direction: Direction,
    /// Its packed bytes.
    pub region: Region,
    /// The values in each element.
    pub signature: Signature,
    /// The number of elements.
    pub count: usize,
}

impl Buffer {
    /// How far it moves a file pointer.
    pub(crate) fn etypes(&self, view: &View) -> Result<u64> {
        let bytes = match view.representation {
            Representation::Native => self.region.len(),
            Representation::External32 => self.count * self.signature.external_bytes(),
        } as u64;
        if !bytes.is_multiple_of(view.etype_bytes) {
            fail!(Type, "{bytes} bytes are not a whole number of the view's etypes of {}", view.etype_bytes);
        }
        Ok(bytes / view.etype_bytes)
    }
}

/// A buffer with its place in a file.
pub struct Access {
    /// How it has moved this rank's pointer, if it uses that.
    pub advance: Option<Advance>,
    pub(crate) view: Arc<View>,
    pub(crate) positions: Range<u64>,
    /// The bytes as the file has them: the buffer itself, or a converted copy.
    stored: Region,
    buffer: Buffer,
}

impl Access {
    pub(crate) fn new(view: Arc<View>, start_etypes: u64, buffer: Buffer) -> Result<Self> {
        let bytes = buffer.etypes(&view)? * view.etype_bytes;
        let positions = view.positions(start_etypes, bytes)?;
        if buffer.direction == Direction::Write {
            view.check_disjoint(&positions)?;
        }
        let stored = match view.representation {
            Representation::Native => buffer.region.clone(),
            Representation::External32 => Region::zeroed(bytes as usize),
        };
        if (view.representation, buffer.direction) == (Representation::External32, Direction::Write) {
            let encoded = buffer.signature.encode(buffer.count, &buffer.region, &stored);
            encoded.map_err(|cause| Error::File(ErrorKind::Conversion, cause.to_string()))?;
        }
        Ok(Self { advance: None, view, positions, stored, buffer })
    }

    /// Which way it moves data.
    pub fn direction(&self) -> Direction {
        self.buffer.direction
    }

    /// The memory for some of its positions.
    pub(crate) fn memory(&self, positions: &Range<u64>) -> Region {
        let start = positions.start - self.positions.start;
        self.stored.slice(start as usize, (positions.end - positions.start) as usize)
    }

    /// Ends an access that has come as far as the position `end`. Returns how many bytes of the buffer that is.
    pub(crate) fn finish(self, end: u64) -> usize {
        let (Buffer { direction, region, signature, count }, moved) =
            (self.buffer, end - self.positions.start);
        if self.view.representation == Representation::Native {
            return moved as usize;
        }
        let bytes = signature.bytes_within_external(moved as usize);
        if direction == Direction::Read {
            let native = Region::zeroed(region.len());
            signature.decode(count, &self.stored, &native);
            native.copy_to(0, &region, 0, bytes);
        }
        bytes
    }
}
