//! The inner loops of a [block](super::block)'s code, in portable Rust. A processor's own instructions may replace any of them.

use super::block::{GROUP, GROUP_ROOM_BYTES, MOST_ORDER, ROW, window, window_mut};

pub type Group = [u64; GROUP];
pub type Row = [u64; ROW];
/// A group, after the words that its differences reach back to.
pub type Stretch = [u64; MOST_ORDER + GROUP];

/// A value of the type shows that the processor has what its methods use.
pub trait Kernels: Copy {
    /// Moves the words that are not zero to the front of `dense`, and returns which they were.
    #[inline(always)]
    fn gather(self, row: &Row, dense: &mut Row) -> u64 {
        let mask =
            row.iter().enumerate().fold(0, |mask, (index, &word)| mask | u64::from(word != 0) << index);
        match mask {
            0 => {}
            u64::MAX => *dense = *row,
            _ => {
                let mut count = 0usize;
                for &word in row {
                    dense[count % ROW] = word;
                    count = count.wrapping_add(usize::from(word != 0));
                }
            }
        }
        mask
    }

    /// The reverse of [`gather`](Self::gather).
    #[inline(always)]
    fn scatter(self, dense: &Row, mask: u64, row: &mut Row) {
        match mask {
            0 => *row = [0; ROW],
            u64::MAX => *row = *dense,
            _ => {
                let mut count = 0usize;
                for (index, word) in row.iter_mut().enumerate() {
                    let is_there = mask >> index & 1;
                    *word = dense[count % ROW] & is_there.wrapping_neg();
                    count = count.wrapping_add(is_there as usize);
                }
            }
        }
    }

    /// A group's differences, each with its sign in the lowest bit, and the width of the largest.
    #[inline(always)]
    fn differences<const ORDER: usize>(self, stretch: &Stretch) -> (Group, usize) {
        let mut words = stretch.map(|word| word.rotate_left(1));
        for pass in 0..ORDER {
            for index in (MOST_ORDER - ORDER + pass + 1..words.len()).rev() {
                words[index] = words[index].wrapping_sub(words[index - 1]);
            }
        }
        let group = window(&words, MOST_ORDER).map(|word| word << 1 ^ (word >> 63).wrapping_neg());
        (group, width_of(group.iter().fold(0, |bits, word| bits | word)))
    }

    /// Writes a group of differences of `width` bits into as many bytes, and rubbish after them.
    #[inline(always)]
    fn pack(self, group: &Group, width: usize, code: &mut [u8; GROUP_ROOM_BYTES]) {
        let ((low_bytes, high_bits), mut high) = (split(width), 0u64);
        for (index, word) in group.iter().enumerate() {
            *window_mut(code, index * low_bytes) = word.to_le_bytes();
            high |= word >> (8 * low_bytes) << (index * high_bits);
        }
        *window_mut(code, GROUP * low_bytes) = high.to_le_bytes();
    }

    /// The reverse of [`pack`](Self::pack), which also gives the differences their signs back.
    #[inline(always)]
    fn unpack(self, code: &[u8; GROUP_ROOM_BYTES], width: usize) -> Group {
        let (low_bytes, high_bits) = split(width);
        let (low_mask, high_mask) = (!(u64::MAX << (8 * low_bytes)), !(u64::MAX << high_bits));
        let high = u64::from_le_bytes(*window(code, GROUP * low_bytes));
        let mut group = [0; GROUP];
        for (index, difference) in group.iter_mut().enumerate() {
            let low = u64::from_le_bytes(*window(code, index * low_bytes)) & low_mask;
            let folded = low | (high >> (index * high_bits) & high_mask) << (8 * low_bytes);
            *difference = folded >> 1 ^ (folded & 1).wrapping_neg();
        }
        group
    }

    /// The words that a group of differences stands for. `sums` start as zeroes, and carry on from one group to the next.
    #[inline(always)]
    fn add_up<const ORDER: usize>(self, mut group: Group, sums: &mut [Group; ORDER]) -> Group {
        for word in &mut group {
            for [sum, ..] in &mut *sums {
                *sum = sum.wrapping_add(*word);
                *word = *sum;
            }
            *word = word.rotate_right(1);
        }
        group
    }
}

/// What every processor has. On aarch64 that includes NEON, for which the compiler vectorises these loops.
#[derive(Clone, Copy)]
pub struct Portable;

impl Kernels for Portable {}

#[inline(always)]
pub fn width_of(bits: u64) -> usize {
    (u64::BITS - bits.leading_zeros()) as usize
}

/// A width as whole bytes, of which there are at most 7, and the bits above them.
#[inline(always)]
pub fn split(width: usize) -> (usize, usize) {
    let low_bytes = (width / 8).min(7);
    (low_bytes, width.wrapping_sub(8 * low_bytes).min(8))
}
