//! A few words that stand for an array's contents, and how two such differ.

use serde::{Deserialize, Serialize};
use shoal_os::Region;

use super::limits::ROUNDING_ULPS;
use crate::image::checksum;
use crate::limits::COPY_BYTES;

/// The weights of the sum run through the odd numbers below twice this. Every chunk has a whole number of such runs.
const WEIGHTS: usize = 256;

/// What an array's bytes are, as far as that decides which differences are harmless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    Integers,
    Singles,
    Doubles,
    /// They may be structures, or `long double`s, and so have padding.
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub bytes: usize,
    contents: Contents,
    checksum: u64,
    /// Of reals, a weighted sum of their bits, which rounding changes only a little.
    /// Of bytes, one of those that cannot be padding.
    sum: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Difference {
    None,
    /// Only in the last bits of reals.
    Rounding,
    /// Only in bytes that could be padding.
    Padding,
    Real,
}

fn weighted_sum<const SIZE: usize>(bytes: &[u8], value: impl Fn([u8; SIZE]) -> u64) -> u64 {
    let of_run = |run: &[[u8; SIZE]]| {
        let terms = run.iter().zip(0..).map(|(&it, place): (_, u64)| value(it).wrapping_mul(2 * place + 1));
        terms.fold(0, u64::wrapping_add)
    };
    let (whole, rest) = bytes.as_chunks();
    let last = rest.first().map_or(0, |&byte| byte.into());
    whole.chunks(WEIGHTS).map(of_run).fold(last, u64::wrapping_add)
}

/// Padding follows a member, so the first of eight bytes is none. But that is 0 in a real with few digits, so that counts whole.
fn without_padding(bytes: [u8; 8]) -> u64 {
    let is_short_real = bytes[0] == 0 && (1e-19..1e19).contains(&f64::from_ne_bytes(bytes).abs());
    if is_short_real { u64::from_be_bytes(bytes) } else { bytes[0].into() }
}

impl Digest {
    /// `buffer` is scratch.
    pub fn of(region: &Region, contents: Contents, buffer: &mut Vec<u8>) -> Self {
        let mut digest = Self { bytes: region.len(), contents, checksum: 0, sum: 0 };
        buffer.resize(buffer.len().max(region.len().min(COPY_BYTES)), 0);
        for offset in (0..region.len()).step_by(COPY_BYTES) {
            let chunk = &mut buffer[..COPY_BYTES.min(region.len() - offset)];
            region.read(offset, chunk);
            digest.checksum =
                checksum([digest.checksum, checksum(chunk)].map(u64::to_le_bytes).as_flattened());
            digest.sum = digest.sum.wrapping_add(match contents {
                Contents::Integers => 0,
                Contents::Singles => weighted_sum(chunk, |it| u32::from_ne_bytes(it).into()),
                Contents::Doubles => weighted_sum(chunk, u64::from_ne_bytes),
                Contents::Bytes => weighted_sum(chunk, without_padding),
            });
        }
        digest
    }

    pub fn has_bytes_of(&self, other: &Self) -> bool {
        (self.bytes, self.checksum) == (other.bytes, other.checksum)
    }

    pub fn difference(&self, other: &Self) -> Difference {
        let distance = (self.sum.wrapping_sub(other.sum) as i64).unsigned_abs();
        let is_rounding = |element_bytes: usize| {
            let elements = self.bytes / element_bytes;
            distance <= ROUNDING_ULPS * (elements * elements.min(WEIGHTS)) as u64
        };
        match self.contents {
            _ if self.has_bytes_of(other) => Difference::None,
            _ if self.bytes != other.bytes => Difference::Real,
            Contents::Singles if is_rounding(4) => Difference::Rounding,
            Contents::Doubles if is_rounding(8) => Difference::Rounding,
            Contents::Bytes if distance == 0 => Difference::Padding,
            _ => Difference::Real,
        }
    }
}

#[cfg(test)]
mod tests {
    use shoal::Data;
    use zerocopy::IntoBytes;

    use super::*;

    fn difference<T: Data>(contents: Contents, arrays: [&[T]; 2]) -> Difference {
        let digest = |it: &[T]| {
            shoal_os::scope(|scope| Digest::of(&scope.borrow(it.as_bytes()), contents, &mut Vec::new()))
        };
        digest(arrays[0]).difference(&digest(arrays[1]))
    }

    #[test]
    fn rounding_is_told_from_a_small_error_even_beside_a_fill_value() {
        let field = Vec::from_iter((0..40_000).map(|at| if at % 3 == 0 { 1e36 } else { f64::from(at) }));
        let rounded = Vec::from_iter(field.iter().map(|it| it.next_up()));
        let (mut wrong, mut exchanged) = (field.clone(), field.clone());
        wrong[39_998] *= 1.0 + 1e-5;
        exchanged.swap(1, 2);
        let differences =
            [&field, &rounded, &wrong, &exchanged].map(|it| difference(Contents::Doubles, [&field, it]));
        assert_eq!(differences, [Difference::None, Difference::Rounding, Difference::Real, Difference::Real]);
    }

    #[test]
    fn only_untyped_bytes_can_be_padding_and_never_the_first_of_eight() {
        let with = |at: usize| Vec::from_iter((0..12).map(|place| u8::from(place == at)));
        let differences = [0, 3, 8, 11].map(|at| difference(Contents::Bytes, [&[0; 12], &with(at)]));
        assert_eq!(
            differences,
            [Difference::Real, Difference::Padding, Difference::Real, Difference::Padding]
        );
        assert_eq!(difference(Contents::Bytes, [&[786432.0], &[3145728.0]]), Difference::Real);
        assert_eq!(difference(Contents::Integers, [&[0; 12], &with(3)]), Difference::Real);
    }
}
