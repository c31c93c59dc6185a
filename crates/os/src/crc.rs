//! CRC-32C, alone or fused with a copy.
//!
//! A fused copy reads each byte once and sums the very registers that it stores. So it costs no more than the copy, and
//! the sum is right for the copy even if another thread writes the source meanwhile. `crc-fast` has no such routine.
//! A processor without 512-bit carry-less multiplication copies a part at a time, and sums that in its cache.

use std::{mem, ptr, slice};

use crc_fast::{CrcAlgorithm, Digest};

use crate::{Region, racy};

/// What is packed on the stack before it is summed.
const PART_BYTES: usize = 8 << 10;
/// What is copied before the copy is summed, where the two cannot be fused. It stays in the cache.
const COPIED_PART_BYTES: usize = 32 << 10;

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
            (_, _, Some(_)) => (0..bytes).step_by(COPIED_PART_BYTES).fold(sum, |sum, done| {
                let bytes = COPIED_PART_BYTES.min(bytes - done);
                self.copy_to(offset + done, to, to_offset + done, bytes);
                to.extend_checksum(sum, to_offset + done, bytes)
            }),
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

/// Folding by carry-less multiplication: Gopal et al., "Fast CRC computation for generic polynomials using PCLMULQDQ".
#[cfg(target_arch = "x86_64")]
mod wide {
    use std::arch::asm;
    use std::arch::x86_64::*;

    use super::{DISCARD, Kernel, STORE, STORE_UNCACHED};
    use crate::racy;

    const LINE_BYTES: usize = 64;
    /// Four lines are folded side by side, which hides the multiplier's latency.
    const ROUND_BYTES: usize = 4 * LINE_BYTES;
    /// How far ahead lines are asked for. The processor's own prefetcher stops at the end of each page.
    const PREFETCH_BYTES: usize = 2 << 10;

    #[inline(always)]
    pub fn kernel<const MODE: u8>() -> Option<Kernel> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("vpclmulqdq"))
            .then(|| racy::opaque::<Kernel>(run::<MODE>))
    }

    /// The two factors that move 16 bytes forward by `bytes`.
    const fn factors(bytes: usize) -> [i64; 2] {
        /// x to this power, modulo the polynomial, with its bits reflected.
        const fn power(mut exponent: usize) -> i64 {
            let mut value = 1u32 << 31;
            while exponent > 0 {
                (value, exponent) = (value >> 1 ^ ((value & 1) * 0x82f6_3b78), exponent - 1);
            }
            value as i64
        }
        [power(8 * bytes + 31), power(8 * bytes - 33)]
    }

    /// For each 16 bytes of a line, the factors that move it forward by so many bytes. Those for 0 are zero.
    const fn line_factors(bytes: [usize; 4]) -> __m512i {
        let last = if bytes[3] > 0 { factors(bytes[3]) } else { [0; 2] };
        // SAFETY: any 64 bytes are a vector.
        unsafe { std::mem::transmute([factors(bytes[0]), factors(bytes[1]), factors(bytes[2]), last]) }
    }

    const BY_ROUND: __m512i = line_factors([ROUND_BYTES; 4]);
    const BY_LINE: __m512i = line_factors([LINE_BYTES; 4]);
    const TO_END_OF_LINE: __m512i = line_factors([48, 32, 16, 0]);

    #[inline]
    #[target_feature(enable = "avx512f,vpclmulqdq")]
    fn fold(earlier: __m512i, factors: __m512i, later: __m512i) -> __m512i {
        let low = _mm512_clmulepi64_epi128::<0x00>(earlier, factors);
        let high = _mm512_clmulepi64_epi128::<0x11>(earlier, factors);
        _mm512_xor_si512(_mm512_xor_si512(low, high), later)
    }

    /// # Safety
    /// The processor must have the features. `from` must be valid for reads of `bytes`, and `to` for writes unless
    /// they are discarded.
    #[target_feature(enable = "avx512f,vpclmulqdq")]
    unsafe fn run<const MODE: u8>(sum: u32, from: *const u8, to: *mut u8, bytes: usize) -> u32 {
        // SAFETY: every access lies within `bytes`, and uncached stores begin at the start of a line.
        unsafe {
            if bytes < ROUND_BYTES + LINE_BYTES {
                return !by_words::<MODE>(!sum, from, to, 0, bytes);
            }
            let line = |at: usize| {
                let mut line = _mm512_loadu_si512(from.add(at).cast());
                // The compiler must not read the source a second time.
                asm!("/* {0} */", inout(zmm_reg) line, options(pure, nomem, nostack, preserves_flags));
                match MODE {
                    STORE => _mm512_storeu_si512(to.add(at).cast(), line),
                    STORE_UNCACHED => _mm512_stream_si512(to.add(at).cast(), line),
                    _ => {}
                }
                line
            };
            let aligned = if MODE == DISCARD { from.addr() } else { to.addr() };
            let mut at = aligned.wrapping_neg() % LINE_BYTES;
            let state = _mm_cvtsi32_si128(by_words::<MODE>(!sum, from, to, 0, at) as i32);
            let mut sums = [line(at), line(at + 64), line(at + 128), line(at + 192)];
            sums[0] = _mm512_xor_si512(sums[0], _mm512_zextsi128_si512(state));
            at += ROUND_BYTES;
            while at + ROUND_BYTES <= bytes {
                let has_more = at + PREFETCH_BYTES + ROUND_BYTES <= bytes;
                for sum in &mut sums {
                    if has_more {
                        _mm_prefetch::<_MM_HINT_T0>(from.add(at + PREFETCH_BYTES).cast());
                    }
                    *sum = fold(*sum, BY_ROUND, line(at));
                    at += LINE_BYTES;
                }
            }
            let mut all = fold(fold(fold(sums[0], BY_LINE, sums[1]), BY_LINE, sums[2]), BY_LINE, sums[3]);
            while at + LINE_BYTES <= bytes {
                all = fold(all, BY_LINE, line(at));
                at += LINE_BYTES;
            }
            if MODE == STORE_UNCACHED {
                _mm_sfence();
            }
            let all = fold(all, TO_END_OF_LINE, _mm512_maskz_mov_epi64(0xc0, all));
            let half = _mm256_xor_si256(_mm512_castsi512_si256(all), _mm512_extracti64x4_epi64::<1>(all));
            let end = _mm_xor_si128(_mm256_castsi256_si128(half), _mm256_extracti128_si256::<1>(half));
            let state = _mm_crc32_u64(0, _mm_extract_epi64::<0>(end) as u64);
            let state = _mm_crc32_u64(state, _mm_extract_epi64::<1>(end) as u64);
            !by_words::<MODE>(state as u32, from, to, at, bytes)
        }
    }

    /// Takes the CRC's state from `at` to `end`.
    ///
    /// # Safety
    /// As for [`run`].
    #[inline]
    #[target_feature(enable = "sse4.2")]
    unsafe fn by_words<const MODE: u8>(
        mut state: u32,
        from: *const u8,
        to: *mut u8,
        mut at: usize,
        end: usize,
    ) -> u32 {
        // SAFETY: every access lies before `end`.
        unsafe {
            while at + size_of::<u64>() <= end {
                let mut word = from.add(at).cast::<u64>().read_unaligned();
                asm!("/* {0} */", inout(reg) word, options(pure, nomem, nostack, preserves_flags));
                if MODE != DISCARD {
                    to.add(at).cast::<u64>().write_unaligned(word);
                }
                (state, at) = (_mm_crc32_u64(state.into(), word) as u32, at + size_of::<u64>());
            }
            for at in at..end {
                let byte = from.add(at).read_volatile();
                if MODE != DISCARD {
                    to.add(at).write(byte);
                }
                state = _mm_crc32_u8(state, byte);
            }
        }
        state
    }
}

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
