//! MPI's portable format, external32: big-endian, with sizes that the standard fixes.

use std::cell::Cell;

use shoal_os::Region;

use super::Signature;

/// The largest word.
const WORD_BYTES: usize = 16;
/// How many words are converted at a time.
const BATCH_WORDS: usize = 64;

/// A basic value: one word, or the two of a complex number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scalar {
    /// The number of words: one or two.
    pub words: usize,
    /// The size of a word, which is also its alignment.
    pub word_bytes: usize,
    /// What each word becomes in external32.
    pub encoding: Encoding,
}

/// How a word in external32 differs from the native one, besides the order of its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// Only the byte order differs.
    Same,
    /// The external word is the lower half of a signed integer.
    SignedHalf,
    /// The external word is the lower half of an unsigned integer.
    UnsignedHalf,
    /// The external word is an IEEE quadruple, where the native word is the x87's 80 bits.
    Extended,
}

/// An integer is too large for its size in external32.
#[derive(Debug, thiserror::Error)]
#[error(
    "a value does not fit external32, which has 4 bytes for a long and 2 for a wchar_t; use a type such as MPI_INT64_T"
)]
pub struct OutOfRange;

impl Scalar {
    /// The native size.
    pub const fn bytes(self) -> usize {
        self.words * self.word_bytes
    }

    pub(super) fn external_bytes(self) -> usize {
        self.words * self.external_word_bytes()
    }

    fn external_word_bytes(self) -> usize {
        match self.encoding {
            Encoding::Same | Encoding::Extended => self.word_bytes,
            Encoding::SignedHalf | Encoding::UnsignedHalf => self.word_bytes / 2,
        }
    }

    /// Whether encoding keeps the word's value.
    fn fits(self, native: &[u8]) -> bool {
        let (kept, dropped) = native.split_at(self.external_word_bytes());
        dropped.iter().all(|&byte| byte == self.padding(kept[kept.len() - 1]))
    }

    /// What extends a word whose most significant byte is `highest`.
    fn padding(self, highest: u8) -> u8 {
        if self.encoding == Encoding::SignedHalf && (highest as i8) < 0 { u8::MAX } else { 0 }
    }

    fn encode(self, native: &[u8], external: &mut [u8]) {
        let mut word = [0; WORD_BYTES];
        word[..native.len()].copy_from_slice(native);
        let word = u128::from_le_bytes(word);
        let word = if self.encoding == Encoding::Extended { quadruple(word) } else { word };
        external.copy_from_slice(&word.to_be_bytes()[WORD_BYTES - external.len()..]);
    }

    fn decode(self, external: &[u8], native: &mut [u8]) {
        let mut word = [self.padding(external[0]); WORD_BYTES];
        word[WORD_BYTES - external.len()..].copy_from_slice(external);
        let word = u128::from_be_bytes(word);
        let word = if self.encoding == Encoding::Extended { extended(word) } else { word };
        native.copy_from_slice(&word.to_le_bytes()[..native.len()]);
    }
}

const _: () = assert!(cfg!(target_endian = "little"), "native words are read as little-endian");

impl Signature {
    /// Converts `count` of this from packed native data to external32.
    pub fn encode(&self, count: usize, native: &Region, external: &Region) -> Result<(), OutOfRange> {
        let sizes = |scalar: Scalar| (scalar.word_bytes, scalar.external_word_bytes());
        let all_fit = Cell::new(true);
        self.convert(count, (native, external), sizes, |scalar, native, external| {
            all_fit.set(all_fit.get() && scalar.fits(native));
            scalar.encode(native, external);
        });
        if all_fit.get() { Ok(()) } else { Err(OutOfRange) }
    }

    /// The reverse of [`encode`](Self::encode).
    pub fn decode(&self, count: usize, external: &Region, native: &Region) {
        let sizes = |scalar: Scalar| (scalar.external_word_bytes(), scalar.word_bytes);
        self.convert(count, (external, native), sizes, Scalar::decode);
    }

    fn convert(
        &self,
        count: usize,
        (from, to): (&Region, &Region),
        sizes: impl Fn(Scalar) -> (usize, usize),
        convert_word: impl Fn(Scalar, &[u8], &mut [u8]),
    ) {
        let [mut before, mut after] = [[0; BATCH_WORDS * WORD_BYTES]; 2];
        let (mut read, mut written) = (0, 0);
        self.each(count, &mut |scalar, values| {
            let ((from_bytes, to_bytes), words) = (sizes(scalar), values * scalar.words);
            for batch in (0..words).step_by(BATCH_WORDS).map(|done| BATCH_WORDS.min(words - done)) {
                let (before, after) = (&mut before[..batch * from_bytes], &mut after[..batch * to_bytes]);
                from.read(read, before);
                let pairs = before.chunks(from_bytes).zip(after.chunks_mut(to_bytes));
                pairs.for_each(|(before, after)| convert_word(scalar, before, after));
                to.write(written, after);
                (read, written) = (read + before.len(), written + after.len());
            }
        });
    }
}

/// The two formats share their sign and exponent. The x87 stores the leading one, and 63 bits of the 112 after it.
const FRACTION_BITS: u32 = 63;
const DROPPED_BITS: u32 = 49;
const FRACTION: u128 = (1 << FRACTION_BITS) - 1;
const EXPONENT: u128 = 0x7fff;

fn quadruple(extended: u128) -> u128 {
    (extended >> 64 << FRACTION_BITS | extended & FRACTION) << DROPPED_BITS
}

/// Rounds to nearest, and to even on a tie.
fn extended(quadruple: u128) -> u128 {
    let exponent = |short: u128| short >> FRACTION_BITS & EXPONENT;
    let (short, dropped) = (quadruple >> DROPPED_BITS, quadruple & ((1 << DROPPED_BITS) - 1));
    let short = match exponent(short) {
        // A NaN stays one, whichever bits were set.
        EXPONENT => short | u128::from(dropped != 0),
        _ => short + u128::from(dropped + (short & 1) > 1 << (DROPPED_BITS - 1)),
    };
    short >> FRACTION_BITS << 64 | u128::from(exponent(short) != 0) << FRACTION_BITS | short & FRACTION
}
