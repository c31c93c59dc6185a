//! Lossless compression of arrays of doubles.
//!
//! The low bits of a computed double are noise, so nearly all of the gain is zeroes: a tide with 30% land shrinks 1.7 times, and
//! a spectrum 1.1 times. Any bytes come back exactly. journal/compression.md compares the crates that were tried.
//!
//! ```text
//! 4 bytes   the length of the original
//! 4 bytes   its CRC-32C
//! 1 byte    how often its words were differenced
//! then, for each 8 KiB of it: 2 bytes of length, and the code of a block
//! ```
//!
//! Both directions work on a private copy of one [`block`] at a time, and sum that. So the checksum is of the very bytes that were
//! coded or decoded, and nobody can change a code between its check and its use.

mod block;
mod coder;
mod kernels;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use self::block::{Block, CODE_BYTES, MOST_ORDER, ROW, WORDS};
use self::coder::Coder;
use self::kernels::{Group, Kernels, Portable, Stretch};
use crate::{Region, crc};

const BLOCK_BYTES: usize = 8 * WORDS;
const ROW_BYTES: usize = 8 * ROW;
const LENGTH_BYTES: usize = size_of::<u16>();

/// At how many places data is sampled before it is compressed. With 30% land, all miss the land once in 300 times.
const SAMPLES: usize = 16;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Preamble {
    bytes: U32,
    checksum: U32,
    order: u8,
}

const PREAMBLE_BYTES: usize = size_of::<Preamble>();

/// Compresses and expands ranges of regions. It takes 25 KiB when it first does either.
#[derive(Default)]
pub struct Compressor {
    block: Option<Box<Block>>,
}

/// A region, and an offset and a length in it.
type Span<'a> = (&'a Region, usize, usize);

impl Compressor {
    /// Compresses `from` into the start of `to`. Returns the length of the result and the checksum of the original, or `None` if
    /// it would take more than `most_bytes`. A sample of 1.5 KiB usually shows that, and nothing else is then read.
    pub fn compress(&mut self, from: Span, to: &Region, most_bytes: usize) -> Option<(usize, u32)> {
        let (order, _) = sample(from).filter(|&(_, predicted_bytes)| predicted_bytes <= most_bytes)?;
        self.compress_by(Coder::best(order)?, from, to, most_bytes)
    }

    /// The length that the result of [`compress`](Self::compress) claims for its original.
    pub fn expanded_bytes(from: Span) -> Option<usize> {
        Some(Preamble::of(from)?.bytes.get() as usize)
    }

    /// Undoes [`compress`](Self::compress) into the start of `to`, and returns the checksum of the original. It takes any
    /// bytes. `None` if they are not the compressed form of `expanded_bytes`, and `to` then holds rubbish.
    pub fn expand(&mut self, from: Span, to: &Region, expanded_bytes: usize) -> Option<u32> {
        self.expand_by(Coder::best, from, to, expanded_bytes)
    }

    fn block(&mut self) -> &mut Block {
        self.block.get_or_insert_with(|| Block::new_box_zeroed().expect("there is memory for a block"))
    }

    fn compress_by(
        &mut self,
        coder: Coder,
        (from, offset, bytes): Span,
        to: &Region,
        most_bytes: usize,
    ) -> Option<(usize, u32)> {
        let (block, mut sum, mut end) = (self.block(), 0, PREAMBLE_BYTES);
        for done in (0..bytes).step_by(BLOCK_BYTES) {
            let bytes = BLOCK_BYTES.min(bytes - done);
            let (data, padding) = block.bytes_mut()[..bytes.next_multiple_of(ROW_BYTES)].split_at_mut(bytes);
            from.read(offset + done, data);
            padding.fill(0);
            sum = crc::extend_by_slice(sum, data);
            let code_bytes = coder.encode(block, bytes.div_ceil(ROW_BYTES));
            if end + LENGTH_BYTES + code_bytes > most_bytes {
                return None;
            }
            to.write(end, &(code_bytes as u16).to_le_bytes());
            to.write(end + LENGTH_BYTES, &block.code[..code_bytes]);
            end += LENGTH_BYTES + code_bytes;
        }
        let preamble =
            Preamble { bytes: u32::try_from(bytes).ok()?.into(), checksum: sum.into(), order: coder.order };
        to.write(0, preamble.as_bytes());
        Some((end, sum))
    }

    fn expand_by(
        &mut self,
        coder_for: impl Fn(u8) -> Option<Coder>,
        span @ (from, offset, all_code_bytes): Span,
        to: &Region,
        bytes: usize,
    ) -> Option<u32> {
        let Preamble { checksum, order, .. } =
            Preamble::of(span).filter(|it| it.bytes.get() as usize == bytes)?;
        let coder = coder_for(order)?;
        let (block, mut sum, mut end) = (self.block(), 0, PREAMBLE_BYTES);
        let mut take = |to: &mut [u8]| {
            (to.len() <= all_code_bytes - end).then(|| from.read(offset + end, to))?;
            end += to.len();
            Some(())
        };
        for done in (0..bytes).step_by(BLOCK_BYTES) {
            let (bytes, mut length) = (BLOCK_BYTES.min(bytes - done), [0; LENGTH_BYTES]);
            take(&mut length)?;
            let code_bytes = u16::from_le_bytes(length).into();
            take(block.code[..CODE_BYTES].get_mut(..code_bytes)?)?;
            coder.decode(block, bytes.div_ceil(ROW_BYTES), code_bytes)?;
            let data = &block.bytes_mut()[..bytes];
            sum = crc::extend_by_slice(sum, data);
            to.write(done, data);
        }
        (end == all_code_bytes && sum == checksum.get()).then_some(sum)
    }
}

impl Preamble {
    fn of((from, offset, bytes): Span) -> Option<Self> {
        let mut preamble = Self::new_zeroed();
        (bytes >= PREAMBLE_BYTES).then(|| from.read(offset, preamble.as_mut_bytes()))?;
        Some(preamble)
    }
}

/// The order that suits some data best, and the length that it predicts. `None` if the data is too short to tell.
fn sample((from, offset, bytes): Span) -> Option<(u8, usize)> {
    let mut samples = [Stretch::default(); SAMPLES];
    let last_word = bytes.checked_sub(size_of::<Stretch>())? / 8;
    for (index, sample) in samples.iter_mut().enumerate() {
        // The places are uneven, since rows of one length would otherwise all be met at the same column.
        let word = last_word * (8 * index + index * index % 7) / (8 * SAMPLES);
        from.read(offset + 8 * word, sample.as_mut_bytes());
    }
    let mut code_bytes = [0; MOST_ORDER];
    for sample in &samples {
        let widths = if sample.contains(&0) {
            [8 * sample[MOST_ORDER..].iter().filter(|&&word| word != 0).count(); MOST_ORDER]
        } else {
            [
                Portable.differences::<1>(sample).1,
                Portable.differences::<2>(sample).1,
                Portable.differences::<3>(sample).1,
                Portable.differences::<4>(sample).1,
            ]
        };
        for (sum, width) in code_bytes.iter_mut().zip(widths) {
            *sum += width + usize::from(width > 0);
        }
    }
    let (order, code_bytes) = (1..).zip(code_bytes).min_by_key(|&(_, code_bytes)| code_bytes)?;
    Some((order, bytes * code_bytes / (SAMPLES * size_of::<Group>())))
}
