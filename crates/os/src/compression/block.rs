//! The code of one block of up to 1,024 words of 64 bits.
//!
//! Zeroes are left out. The other words are differenced as integers, and each group of eight differences keeps only the bits
//! that its largest needs. The sign of a double is first moved to the lowest bit, so that a field may cross zero.
//!
//! ```text
//! edge map   a bit for each 8 words: whether a run of zeroes starts or ends among them
//! edges      a byte for each such 8: the words at which one does
//! widths     a byte for each group: w = 8 b + r bits, from 0 to 64
//! groups     w bytes each: the low b bytes of each difference, and then the r bits above those of all eight
//! ```

use zerocopy::{FromZeros, IntoBytes};

use super::kernels::Kernels;

/// The most words in a block.
pub const WORDS: usize = 1024;
/// The words that one mask of zeroes covers. A block is padded with zeroes to a multiple of this.
pub const ROW: usize = u64::BITS as usize;
/// The differences that share a width.
pub const GROUP: usize = 8;
/// How often words may be differenced. Once more gains under 1% on a smooth field.
pub const MOST_ORDER: usize = 4;

const ROWS: usize = WORDS / ROW;
const GROUPS: usize = WORDS / GROUP;
/// What the coding of a group may touch: its eight words, and a word of high bits.
pub const GROUP_ROOM_BYTES: usize = 8 * GROUP + 8;
/// The longest code of a block.
pub const CODE_BYTES: usize = ROWS + 2 * GROUPS + 8 * WORDS;

/// A block's code, and room for whole words to be loaded and stored across its end.
pub type Code = [u8; CODE_BYTES + GROUP_ROOM_BYTES];

/// A block in each of its forms. Together they fit the nearest cache.
#[derive(FromZeros)]
#[repr(C, align(64))]
pub struct Block {
    pub words: [[u64; ROW]; ROWS],
    /// A group of zeroes for the first differences to start from, the words that are not zero, and room to pad them.
    dense: [u64; GROUP + WORDS + GROUP],
    pub code: Code,
}

impl Block {
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        self.words.as_mut_bytes()
    }

    /// Codes the first `rows` of the words, and returns the length of the code.
    #[inline(always)]
    pub fn encode<const ORDER: usize>(&mut self, kernels: impl Kernels, rows: usize) -> usize {
        let Self { words, dense, code } = self;
        let (mut count, mut at, mut before) = (0usize, rows, 1);
        for (index, row) in words[..rows].iter().enumerate() {
            let mask = kernels.gather(row, window_mut(dense, GROUP + count));
            count += mask.count_ones() as usize;
            let mut map = 0;
            for (bit, edges) in (mask ^ (mask << 1 | before)).to_le_bytes().into_iter().enumerate() {
                code[at] = edges;
                at = at.wrapping_add(usize::from(edges != 0));
                map |= u8::from(edges != 0) << bit;
            }
            (code[index], before) = (map, mask >> 63);
        }
        // Repeats of the last word do not widen its group, as zeroes would.
        let last = dense[GROUP + count - 1];
        dense[GROUP + count..][..GROUP].fill(last);
        let (widths_at, groups) = (at, count.div_ceil(GROUP));
        at += groups;
        for index in 0..groups {
            let (group, width) =
                kernels.differences::<ORDER>(window(dense, GROUP * index + GROUP - MOST_ORDER));
            code[widths_at.wrapping_add(index)] = width as u8;
            kernels.pack(&group, width, window_mut(code, at));
            at = at.wrapping_add(width);
        }
        at
    }

    /// Fills the first `rows` of the words from the first `bytes` of the code. `None` if that is not the code of so many.
    #[inline(always)]
    pub fn decode<const ORDER: usize>(
        &mut self,
        kernels: impl Kernels,
        rows: usize,
        bytes: usize,
    ) -> Option<()> {
        let Self { words, dense, code } = self;
        let (mut masks, mut count, mut at, mut before) = ([0; ROWS], 0, rows, u64::MAX);
        for (mask, map) in masks[..rows].iter_mut().zip(&code[..rows]) {
            let mut edges = 0;
            for bit in 0..8 {
                let is_there = map >> bit & 1;
                edges |= u64::from(code[at] & is_there.wrapping_neg()) << (8 * bit);
                at = at.wrapping_add(usize::from(is_there));
            }
            *mask = [1, 2, 4, 8, 16, 32].iter().fold(edges, |bits, step| bits ^ bits << step) ^ before;
            before = (*mask >> 63).wrapping_neg();
            count += mask.count_ones() as usize;
        }
        let widths = &code[at..][..count.div_ceil(GROUP)];
        at += widths.len();
        let (sum, most) = widths
            .iter()
            .fold((0u16, 0), |(sum, most), &width| (sum.wrapping_add(width.into()), width.max(most)));
        if most > 64 || at + usize::from(sum) != bytes {
            return None;
        }
        let (dense, mut sums) = (&mut dense[GROUP..], [[0; GROUP]; ORDER]);
        for (group, &width) in dense.as_chunks_mut().0.iter_mut().zip(widths) {
            *group = kernels.add_up(kernels.unpack(window(code, at), width.into()), &mut sums);
            at = at.wrapping_add(width.into());
        }
        let mut taken = 0;
        for (row, &mask) in words.iter_mut().zip(&masks[..rows]) {
            kernels.scatter(window(dense, taken), mask, row);
            taken += mask.count_ones() as usize;
        }
        Some(())
    }
}

#[inline(always)]
pub fn window<T, const COUNT: usize>(items: &[T], at: usize) -> &[T; COUNT] {
    items[at..].first_chunk().expect("a block has room for its longest form")
}

#[inline(always)]
pub fn window_mut<T, const COUNT: usize>(items: &mut [T], at: usize) -> &mut [T; COUNT] {
    items[at..].first_chunk_mut().expect("a block has room for its longest form")
}
