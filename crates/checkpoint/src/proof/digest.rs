//! Two words that stand for an array's contents.

use serde::{Deserialize, Serialize};
use shoal_os::Region;

use crate::image::checksum;
use crate::limits::COPY_BYTES;

/// What an array's bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    Integers,
    Singles,
    Doubles,
    /// They may be structures.
    Bytes,
}

impl Contents {
    /// For the name that a binding has given the elements.
    pub fn of(element: Option<&str>) -> Self {
        match &*element.unwrap_or_default().to_ascii_lowercase() {
            "f32" | "complexf32" | "floatfloat" => Self::Singles,
            "f64" | "complexf64" | "doubledouble" => Self::Doubles,
            "i16" | "i32" | "i64" | "i128" | "isize" | "u16" | "u32" | "u64" | "u128" | "usize" => {
                Self::Integers
            }
            _ => Self::Bytes,
        }
    }

    pub fn are_reals(self) -> bool {
        matches!(self, Self::Singles | Self::Doubles)
    }

    /// The unit in which the proof looks at single values.
    pub fn word_bytes(self) -> usize {
        if self == Self::Doubles { 8 } else { 4 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub bytes: usize,
    checksum: u64,
}

impl Digest {
    /// `buffer` is scratch.
    pub fn of(region: &Region, buffer: &mut Vec<u8>) -> Self {
        Self::of_edited(region, buffer, |_, _| {})
    }

    /// The same for what `edit` makes of a copy of each chunk, whose offset it is told.
    pub fn of_edited(region: &Region, buffer: &mut Vec<u8>, mut edit: impl FnMut(usize, &mut [u8])) -> Self {
        let mut digest = Self { bytes: region.len(), checksum: 0 };
        buffer.resize(buffer.len().max(region.len().min(COPY_BYTES)), 0);
        for offset in (0..region.len()).step_by(COPY_BYTES) {
            let chunk = &mut buffer[..COPY_BYTES.min(region.len() - offset)];
            region.read(offset, chunk);
            edit(offset, chunk);
            digest.checksum =
                checksum([digest.checksum, checksum(chunk)].map(u64::to_le_bytes).as_flattened());
        }
        digest
    }
}
