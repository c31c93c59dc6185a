//! CRC-32C, alone or fused with a copy.
//!
//! A fused copy reads each byte once and sums the very registers that it stores. So it costs no more than the copy, and
//! the sum is right for the copy even if another thread writes the source meanwhile. `crc-fast` has no such routine.
//! A processor without wide carry-less multiplication copies a part at a time, and sums that in its cache.

use std::{mem, ptr, slice};

use crc_fast::{CrcAlgorithm, Digest};

use crate::{Region, racy};

/// What is packed on the stack before it is summed.
const PART_BYTES: usize = 8 << 10;

/// What a kernel does with the bytes that it sums.
const DISCARD: u8 = 0;
const STORE: u8 = 1;
const STORE_UNCACHED: u8 = 2;

impl Region {
    /// The CRC-32C of a range.
    #[inline]
    pub fn checksum(&self, offset: usize, bytes: usize) -> u32 {
        self.extend_checksum(0, offset, bytes)
    }

    /// The CRC-32C of what has the checksum `sum`, followed by a range.
    #[inline]
    pub fn extend_checksum(&self, sum: u32, offset: usize, bytes: usize) -> u32 {
        match self.run(offset, bytes) {
            // SAFETY: the run is checked.
            Some(start) => unsafe { extend(sum, start, bytes) },
            None => self.sum_in_parts(sum, offset, None, bytes),
        }
    }

    /// Copies a range to one that does not overlap it, and [extends](Self::extend_checksum) `sum` by what was copied.
    /// `is_uncached` says that the destination would leave the cache before it is read.
    #[inline]
    pub fn copy_and_checksum(
        &self,
        sum: u32,
        offset: usize,
        (to, to_offset): (&Region, usize),
        bytes: usize,
        is_uncached: bool,
    ) -> u32 {
        to.check_writable(bytes);
        let kernel = if is_uncached { wide::kernel::<STORE_UNCACHED>() } else { wide::kernel::<STORE>() };
        match (kernel, self.run(offset, bytes), to.run(to_offset, bytes)) {
            // SAFETY: both runs are checked, and the target is writable.
            (Some(kernel), Some(source), Some(target)) => unsafe { kernel(sum, source, target, bytes) },
            _ => self.sum_in_parts(sum, offset, Some((to, to_offset)), bytes),
        }
    }

    #[inline(never)]
    fn sum_in_parts(&self, mut sum: u32, offset: usize, to: Option<(&Region, usize)>, bytes: usize) -> u32 {
        let mut stage = mem::MaybeUninit::<[u8; PART_BYTES]>::uninit();
        for done in (0..bytes).step_by(PART_BYTES) {
            let (stage, bytes) = (stage.as_mut_ptr().cast(), PART_BYTES.min(bytes - done));
            // SAFETY: the stage has room, and is filled before it is read.
            unsafe {
                self.pack(offset + done, stage, bytes);
                sum = extend(sum, stage, bytes);
                if let Some((to, to_offset)) = to {
                    to.unpack(to_offset + done, stage, bytes);
                }
            }
        }
        sum
    }
}

/// Like [`Region::extend_checksum`], for private bytes.
#[inline]
pub(crate) fn extend_by_slice(sum: u32, bytes: &[u8]) -> u32 {
    // SAFETY: the slice holds its own length.
    unsafe { extend(sum, bytes.as_ptr(), bytes.len()) }
}

/// Extends a sum by the bytes of a source, and may store them at a target.
type Kernel = unsafe fn(u32, *const u8, *mut u8, usize) -> u32;

/// # Safety
/// `start` must be valid for reads of `bytes`.
#[inline]
unsafe fn extend(sum: u32, start: *const u8, bytes: usize) -> u32 {
    unsafe fn by_library(sum: u32, start: *const u8, _: *mut u8, bytes: usize) -> u32 {
        // SAFETY: the caller's range, which only this routine sees.
        let data = unsafe { slice::from_raw_parts(start, bytes) };
        if sum == 0 {
            return crc_fast::crc32_iscsi(data);
        }
        let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, (!sum).into());
        digest.update(data);
        digest.finalize() as u32
    }
    let kernel = wide::kernel::<DISCARD>().unwrap_or_else(|| racy::opaque::<Kernel>(by_library));
    // SAFETY: the caller's promise. Neither kernel stores.
    unsafe { kernel(sum, start, ptr::null_mut(), bytes) }
}

#[cfg(not(target_arch = "x86_64"))]
mod wide {
    pub fn kernel<const MODE: u8>() -> Option<super::Kernel> {
        None
    }
}

#[cfg(target_arch = "x86_64")]
mod wide;

#[cfg(test)]
mod tests {
    use super::*;

    type Copier<'a> = &'a dyn Fn((&Region, usize)) -> u32;

    #[test]
    fn the_checksum_is_crc_32c() {
        let region = Region::zeroed(10);
        region.write(1, b"123456789");
        assert_eq!(region.checksum(1, 9), 0xe306_9283);
        assert_eq!(region.extend_checksum(region.extend_checksum(0, 1, 4), 5, 5), 0xe306_9283);
    }

    #[test]
    fn every_length_and_alignment_gets_the_librarys_sum_and_only_its_bytes() {
        let data: Vec<_> = (0..20_000u32).map(|index| (index.wrapping_mul(index) >> 3) as u8 | 1).collect();
        let from = Region::zeroed(data.len());
        from.write(0, &data);
        for bytes in (0..900).step_by(7).chain([4096, 19_001]) {
            for start in [0, 1, 8, 37, 63, 64] {
                let before = crc_fast::crc32_iscsi(&data[..start]);
                let after = crc_fast::crc32_iscsi(&data[..start + bytes]);
                assert_eq!(from.extend_checksum(before, start, bytes), after);
                let copies: [Copier; 3] = [
                    &|to| from.copy_and_checksum(before, start, to, bytes, false),
                    &|to| from.copy_and_checksum(before, start, to, bytes, true),
                    &|to| from.sum_in_parts(before, start, Some(to), bytes),
                ];
                for copy in copies {
                    let (to, mut expected) = (Region::zeroed(bytes + 200), vec![0; bytes + 200]);
                    expected[2 * start..][..bytes].copy_from_slice(&data[start..][..bytes]);
                    assert_eq!(copy((&to, 2 * start)), after);
                    assert_eq!(to.to_vec(0, to.len()), expected);
                }
            }
        }
    }
}
