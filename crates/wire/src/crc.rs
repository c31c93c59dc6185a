//! CRC-32C, and the arithmetic that joins the checksums of adjacent ranges without reading them.
//!
//! A checksum is a polynomial over GF(2), with x^0 in its highest bit. Appending n bytes multiplies it by x^(8n).

const POLYNOMIAL: u32 = 0x82f6_3b78;
const ONE: u32 = 1 << 31;

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The CRC-32C of some data whose checksum is `sum`, followed by `bytes`.
pub fn extend_checksum(sum: u32, bytes: &[u8]) -> u32 {
    let mut digest = crc_fast::Digest::new_with_init_state(crc_fast::CrcAlgorithm::Crc32Iscsi, (!sum).into());
    digest.update(bytes);
    digest.finalize() as u32
}

/// The checksum of two ranges end to end. Given that in place of `second`, it gives the checksum of the second alone.
pub const fn join_checksums(mut first: u32, second: u32, mut second_bytes: usize) -> u32 {
    while first != 0 && second_bytes != 0 {
        first = multiply(first, POWERS[second_bytes.trailing_zeros() as usize]);
        second_bytes &= second_bytes - 1;
    }
    first ^ second
}

/// [`join_checksums`] for one length of the second range, by four look-ups.
pub struct ChecksumJoiner([[u32; 256]; 4]);

impl ChecksumJoiner {
    /// For second ranges of this length.
    pub const fn new(second_bytes: usize) -> Self {
        let (mut table, mut index) = ([[0; 256]; 4], 0);
        while index < 4 * 256 {
            let (place, byte) = (index / 256, index % 256);
            table[place][byte] = join_checksums((byte as u32) << (8 * place), 0, second_bytes);
            index += 1;
        }
        Self(table)
    }

    /// The checksum of the two ranges together.
    #[inline]
    pub fn join(&self, first: u32, second: u32) -> u32 {
        self.0.iter().zip(first.to_le_bytes()).fold(second, |sum, (row, byte)| sum ^ row[usize::from(byte)])
    }
}

/// What appending 1, 2, 4 and so on bytes multiplies by.
const POWERS: [u32; usize::BITS as usize] = {
    let (mut powers, mut index) = ([ONE >> 8; usize::BITS as usize], 1);
    while index < powers.len() {
        powers[index] = multiply(powers[index - 1], powers[index - 1]);
        index += 1;
    }
    powers
};

const fn multiply(mut left: u32, mut right: u32) -> u32 {
    let mut product = 0;
    while left != 0 {
        product ^= (left >> 31) * right;
        (left, right) = (left << 1, right >> 1 ^ ((right & 1) * POLYNOMIAL));
    }
    product
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checksums_join_and_part_at_every_cut() {
        let data: Vec<_> = (0..3000u32).map(|index| (index * index % 251) as u8).collect();
        for (first, second) in (0..=data.len()).step_by(125).map(|cut| data.split_at(cut)) {
            let sums = [checksum(first), checksum(second)];
            assert_eq!(join_checksums(sums[0], sums[1], second.len()), checksum(&data));
            assert_eq!(join_checksums(sums[0], checksum(&data), second.len()), sums[1]);
            assert_eq!(ChecksumJoiner::new(second.len()).join(sums[0], sums[1]), checksum(&data));
        }
    }
}
