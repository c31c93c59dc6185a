//! A few words that stand for an array's contents.

use serde::{Deserialize, Serialize};
use shoal_os::Region;

use super::limits::ROUNDING_ULPS;
use crate::image::checksum;
use crate::limits::COPY_BYTES;

/// The weights of a [`Gauge`] run through the odd numbers below twice this. Every chunk has a whole number of such runs.
const WEIGHTS: usize = 256;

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

/// Two are equal if their arrays' bytes are.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub bytes: usize,
    checksum: u64,
    gauge: Option<Gauge>,
}

/// A weighted sum of the bits of reals, which rounding changes only a little.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Gauge {
    elements: usize,
    sum: u64,
}

impl PartialEq for Digest {
    fn eq(&self, other: &Self) -> bool {
        (self.bytes, self.checksum) == (other.bytes, other.checksum)
    }
}

fn weighted_sum<const SIZE: usize>(bytes: &[u8], value: impl Fn([u8; SIZE]) -> u64) -> u64 {
    let of_run = |run: &[[u8; SIZE]]| {
        let terms = run.iter().zip(0..).map(|(&it, place): (_, u64)| value(it).wrapping_mul(2 * place + 1));
        terms.fold(0, u64::wrapping_add)
    };
    bytes.as_chunks().0.chunks(WEIGHTS).map(of_run).fold(0, u64::wrapping_add)
}

impl Digest {
    /// `buffer` is scratch.
    pub fn of(region: &Region, buffer: &mut Vec<u8>) -> Self {
        Self::of_edited(region, buffer, |_, _| {})
    }

    /// The same, but it can tell [rounding](Self::differs_by_rounding) if the array has reals.
    pub fn of_typed(region: &Region, contents: Contents, buffer: &mut Vec<u8>) -> Self {
        let mut sum = 0u64;
        let digest = Self::of_edited(region, buffer, |_, chunk| {
            sum = sum.wrapping_add(match contents {
                Contents::Singles => weighted_sum(chunk, |it| u32::from_ne_bytes(it).into()),
                Contents::Doubles => weighted_sum(chunk, u64::from_ne_bytes),
                Contents::Integers | Contents::Bytes => 0,
            })
        });
        let gauge = Gauge { elements: digest.bytes / contents.word_bytes(), sum };
        Self { gauge: contents.are_reals().then_some(gauge), ..digest }
    }

    /// Whether two arrays of reals seem to differ only in their last bits.
    pub fn differs_by_rounding(&self, other: &Self) -> bool {
        self.gauge.zip(other.gauge).is_some_and(|(Gauge { elements, sum }, other)| {
            let distance = (sum.wrapping_sub(other.sum) as i64).unsigned_abs();
            elements == other.elements
                && distance <= ROUNDING_ULPS * (elements * elements.min(WEIGHTS)) as u64
        })
    }

    /// The same as [`Self::of`] for what `edit` makes of a copy of each chunk, whose offset it is told.
    pub fn of_edited(region: &Region, buffer: &mut Vec<u8>, mut edit: impl FnMut(usize, &mut [u8])) -> Self {
        let mut digest = Self { bytes: region.len(), checksum: 0, gauge: None };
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

#[cfg(test)]
mod tests {
    use zerocopy::IntoBytes;

    use super::*;

    #[test]
    fn rounding_is_told_from_a_small_error_even_beside_a_fill_value() {
        let digest = |it: &[f64]| {
            shoal_os::scope(|scope| {
                Digest::of_typed(&scope.borrow(it.as_bytes()), Contents::Doubles, &mut Vec::new())
            })
        };
        let field = Vec::from_iter((0..40_000).map(|at| if at % 3 == 0 { 1e36 } else { f64::from(at) }));
        let rounded = Vec::from_iter(field.iter().map(|it| it.next_up()));
        let (mut wrong, mut exchanged) = (field.clone(), field.clone());
        wrong[39_998] *= 1.0 + 1e-5;
        exchanged.swap(1, 2);
        let verdicts =
            [&rounded, &wrong, &exchanged].map(|it| digest(&field).differs_by_rounding(&digest(it)));
        assert_eq!(verdicts, [true, false, false]);
    }
}
