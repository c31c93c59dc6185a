//! Folding by carry-less multiplication: Gopal et al., "Fast CRC computation for generic polynomials using PCLMULQDQ".

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::transmute_copy;
use std::sync::LazyLock;

use super::{DISCARD, Kernel, STORE, STORE_UNCACHED};
use crate::racy;

const LINE_BYTES: usize = 64;
/// Four lines are folded side by side, which hides the multiplier's latency.
const ROUND_BYTES: usize = 4 * LINE_BYTES;
/// The same where every other line is [summed by words](weave).
const WOVEN_ROUND_BYTES: usize = 2 * ROUND_BYTES;
const LEAST_WOVEN_BYTES: usize = 4 * WOVEN_ROUND_BYTES;
/// How far ahead lines are asked for. The processor's own prefetcher stops at the end of each page.
const PREFETCH_BYTES: usize = 2 << 10;

/// Whether [weaving](weave) beats even the widest multiplier. It does on AMD's processors from Zen 5 on.
static HAS_THREE_CRC_UNITS: LazyLock<bool> = LazyLock::new(|| {
    const ZEN_5_FAMILY: u32 = 0x1a;
    let version = __cpuid(1).eax;
    __cpuid(0).ebx == u32::from_le_bytes(*b"Auth")
        && (version >> 8 & 0xf) + (version >> 20 & 0xff) >= ZEN_5_FAMILY
});

#[inline(always)]
pub fn kernel<const MODE: u8>() -> Option<Kernel> {
    let kernel: Kernel = if is_x86_feature_detected!("avx512f") { run_512::<MODE> } else { run_256::<MODE> };
    (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("vpclmulqdq")).then(|| racy::opaque(kernel))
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

/// For each 16 bytes of a line, the factors that move it forward.
type Factors = [[i64; 2]; 4];

const BY_ROUND: Factors = [factors(ROUND_BYTES); 4];
const BY_LINE: Factors = [factors(LINE_BYTES); 4];
const BY_WOVEN_ROUND: Factors = [factors(WOVEN_ROUND_BYTES); 4];
const BY_PAIR: Factors = [factors(2 * LINE_BYTES); 4];
const TO_END_OF_LINE: Factors = [factors(48), factors(32), factors(16), [0; 2]];

/// A cache line in registers. Each method needs the processor's features for that width.
trait Line: Copy {
    #[inline(always)]
    fn from_words(words: Factors) -> Self {
        // SAFETY: a line has 64 bytes, and any will do.
        unsafe { transmute_copy(&words) }
    }

    #[inline(always)]
    fn quarters(self) -> [__m128i; 4] {
        // SAFETY: as above.
        unsafe { transmute_copy(&self) }
    }

    /// Reads a line once, and stores it as `MODE` says.
    unsafe fn carry<const MODE: u8>(from: *const u8, to: *mut u8) -> Self;
    unsafe fn plus(self, other: Self) -> Self;
    unsafe fn times(self, factors: Self) -> Self;
}

impl Line for __m512i {
    #[inline]
    #[target_feature(enable = "avx512f")]
    unsafe fn carry<const MODE: u8>(from: *const u8, to: *mut u8) -> Self {
        // SAFETY: the caller's lines.
        unsafe {
            let mut line = _mm512_loadu_si512(from.cast());
            // The compiler must not read the source a second time.
            asm!("/* {0} */", inout(zmm_reg) line, options(pure, nomem, nostack, preserves_flags));
            match MODE {
                STORE => _mm512_storeu_si512(to.cast(), line),
                STORE_UNCACHED => _mm512_stream_si512(to.cast(), line),
                _ => {}
            }
            line
        }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    unsafe fn plus(self, other: Self) -> Self {
        _mm512_xor_si512(self, other)
    }

    #[inline]
    #[target_feature(enable = "avx512f,vpclmulqdq")]
    unsafe fn times(self, factors: Self) -> Self {
        _mm512_xor_si512(
            _mm512_clmulepi64_epi128::<0x00>(self, factors),
            _mm512_clmulepi64_epi128::<0x11>(self, factors),
        )
    }
}

impl Line for [__m256i; 2] {
    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn carry<const MODE: u8>(from: *const u8, to: *mut u8) -> Self {
        let mut line = [_mm256_setzero_si256(); 2];
        for (index, half) in line.iter_mut().enumerate() {
            // SAFETY: the caller's lines.
            unsafe {
                *half = _mm256_loadu_si256(from.cast::<__m256i>().add(index));
                asm!("/* {0} */", inout(ymm_reg) * half, options(pure, nomem, nostack, preserves_flags));
                match MODE {
                    STORE => _mm256_storeu_si256(to.cast::<__m256i>().add(index), *half),
                    STORE_UNCACHED => _mm256_stream_si256(to.cast::<__m256i>().add(index), *half),
                    _ => {}
                }
            }
        }
        line
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn plus(self, other: Self) -> Self {
        [_mm256_xor_si256(self[0], other[0]), _mm256_xor_si256(self[1], other[1])]
    }

    #[inline]
    #[target_feature(enable = "avx2,vpclmulqdq")]
    unsafe fn times(mut self, factors: Self) -> Self {
        for (half, factors) in self.iter_mut().zip(factors) {
            *half = _mm256_xor_si256(
                _mm256_clmulepi64_epi128::<0x00>(*half, factors),
                _mm256_clmulepi64_epi128::<0x11>(*half, factors),
            );
        }
        self
    }
}

#[target_feature(enable = "avx512f,vpclmulqdq")]
unsafe fn run_512<const MODE: u8>(sum: u32, from: *const u8, to: *mut u8, bytes: usize) -> u32 {
    // SAFETY: the caller's promise.
    unsafe {
        if MODE == DISCARD && bytes >= LEAST_WOVEN_BYTES && *HAS_THREE_CRC_UNITS {
            run_woven::<__m512i>(sum, from, bytes)
        } else {
            run::<__m512i, MODE>(sum, from, to, bytes)
        }
    }
}

#[target_feature(enable = "avx2,vpclmulqdq")]
unsafe fn run_256<const MODE: u8>(sum: u32, from: *const u8, to: *mut u8, bytes: usize) -> u32 {
    // SAFETY: the caller's promise.
    unsafe {
        if MODE == DISCARD && bytes >= LEAST_WOVEN_BYTES {
            run_woven::<[__m256i; 2]>(sum, from, bytes)
        } else {
            run::<[__m256i; 2], MODE>(sum, from, to, bytes)
        }
    }
}

/// # Safety
/// As for [`run`], with at least [`LEAST_WOVEN_BYTES`].
#[inline(always)]
unsafe fn run_woven<L: Line>(sum: u32, from: *const u8, bytes: usize) -> u32 {
    let (start, nowhere) = (from.addr().wrapping_neg() % LINE_BYTES, std::ptr::null_mut());
    let rounds = (bytes - start) / WOVEN_ROUND_BYTES;
    let end = start + rounds * WOVEN_ROUND_BYTES;
    // SAFETY: the three parts lie within `bytes`, and nothing is stored.
    unsafe {
        let state = weave::<L>(by_words::<DISCARD>(!sum, from, nowhere, 0, start), from.add(start), rounds);
        run::<L, DISCARD>(!state, from.add(end), nowhere, bytes - end)
    }
}

/// Takes the CRC's state over `rounds`, of which there is at least one. A narrow multiplier is no faster than the CRC
/// instruction, so the two take lines in turn. A line's CRC is added to the start of the next, which is folded.
///
/// # Safety
/// As for [`run`].
#[inline(always)]
unsafe fn weave<L: Line>(mut state: u32, from: *const u8, rounds: usize) -> u32 {
    // SAFETY: every access lies within the rounds.
    unsafe {
        let [by_round, by_pair] = [BY_WOVEN_ROUND, BY_PAIR].map(L::from_words);
        let mut sums = [L::from_words([[0; 2]; 4]); 4];
        for round in 0..rounds {
            let pair = |index: usize| from.add(round * WOVEN_ROUND_BYTES + index * 2 * LINE_BYTES);
            let mut states = [u64::from(std::mem::take(&mut state)), 0, 0, 0];
            for word in 0..LINE_BYTES / size_of::<u64>() {
                for (index, state) in states.iter_mut().enumerate() {
                    *state = _mm_crc32_u64(*state, pair(index).cast::<u64>().add(word).read_unaligned());
                }
            }
            for (index, sum) in sums.iter_mut().enumerate() {
                for ahead in [PREFETCH_BYTES, PREFETCH_BYTES + LINE_BYTES] {
                    _mm_prefetch::<_MM_HINT_T0>(pair(index).wrapping_add(ahead).cast());
                }
                let line = L::carry::<DISCARD>(pair(index).add(LINE_BYTES), std::ptr::null_mut());
                let before = L::from_words([[states[index] as i64, 0], [0; 2], [0; 2], [0; 2]]);
                *sum = sum.times(by_round).plus(line.plus(before));
            }
        }
        let mut all = sums[0];
        for &sum in &sums[1..] {
            all = all.times(by_pair).plus(sum);
        }
        state_after(all)
    }
}

/// The CRC's state at the end of a line into which all has been folded.
///
/// # Safety
/// The processor must have the features.
#[inline(always)]
unsafe fn state_after<L: Line>(all: L) -> u32 {
    // SAFETY: the caller's promise.
    unsafe {
        let [first, second, third, _] = all.times(L::from_words(TO_END_OF_LINE)).quarters();
        let end = _mm_xor_si128(_mm_xor_si128(first, second), _mm_xor_si128(third, all.quarters()[3]));
        let state = _mm_crc32_u64(0, _mm_extract_epi64::<0>(end) as u64);
        _mm_crc32_u64(state, _mm_extract_epi64::<1>(end) as u64) as u32
    }
}

/// # Safety
/// The processor must have the features. `from` must be valid for reads of `bytes`, and `to` for writes unless
/// they are discarded.
#[inline(always)]
unsafe fn run<L: Line, const MODE: u8>(sum: u32, from: *const u8, to: *mut u8, bytes: usize) -> u32 {
    // SAFETY: every access lies within `bytes`, and uncached stores begin at the start of a line.
    unsafe {
        if bytes < ROUND_BYTES + LINE_BYTES {
            return !by_words::<MODE>(!sum, from, to, 0, bytes);
        }
        let aligned = if MODE == DISCARD { from.addr() } else { to.addr() };
        let mut at = aligned.wrapping_neg() % LINE_BYTES;
        let mut sums = [L::from_words([[0; 2]; 4]); 4];
        sums[0] =
            L::from_words([[by_words::<MODE>(!sum, from, to, 0, at).into(), 0], [0; 2], [0; 2], [0; 2]]);
        for sum in &mut sums {
            *sum = sum.plus(L::carry::<MODE>(from.add(at), to.wrapping_add(at)));
            at += LINE_BYTES;
        }
        let [by_round, by_line] = [L::from_words(BY_ROUND), L::from_words(BY_LINE)];
        while at + ROUND_BYTES <= bytes {
            for sum in &mut sums {
                // Guards are made block after block, so a plain sum also asks for what lies beyond its end.
                if MODE == DISCARD || at + PREFETCH_BYTES < bytes {
                    _mm_prefetch::<_MM_HINT_T0>(from.wrapping_add(at + PREFETCH_BYTES).cast());
                }
                *sum = sum.times(by_round).plus(L::carry::<MODE>(from.add(at), to.wrapping_add(at)));
                at += LINE_BYTES;
            }
        }
        let mut all = sums[0];
        for &sum in &sums[1..] {
            all = all.times(by_line).plus(sum);
        }
        while at + LINE_BYTES <= bytes {
            all = all.times(by_line).plus(L::carry::<MODE>(from.add(at), to.wrapping_add(at)));
            at += LINE_BYTES;
        }
        if MODE == STORE_UNCACHED {
            _mm_sfence();
        }
        !by_words::<MODE>(state_after(all), from, to, at, bytes)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A processor with wider registers would never run it.
    #[test]
    fn the_narrower_kernel_agrees_with_the_library() {
        let data: Vec<_> = (0..3000u32).map(|index| (index * index % 251) as u8).collect();
        let kernels: [Kernel; 2] = [run_256::<STORE>, run_256::<STORE_UNCACHED>];
        for run in kernels.into_iter().filter(|_| kernel::<STORE>().is_some()) {
            for bytes in (0..data.len()).step_by(37) {
                let mut copy = vec![0; bytes];
                // SAFETY: both have `bytes`, and the processor has the features.
                let sum = unsafe { run(0, data.as_ptr(), copy.as_mut_ptr(), bytes) };
                assert_eq!((sum, &copy[..]), (crc_fast::crc32_iscsi(&data[..bytes]), &data[..bytes]));
            }
        }
    }

    #[test]
    fn the_woven_sum_agrees_with_the_library() {
        let data: Vec<_> = (0..6000u32).map(|index| (index * index % 251) as u8).collect();
        for end in (LEAST_WOVEN_BYTES..data.len()).filter(|_| kernel::<DISCARD>().is_some()) {
            let (before, rest) = data[..end].split_at(end % 71);
            let before = crc_fast::crc32_iscsi(before);
            // SAFETY: nothing is stored, and the processor has the features.
            let sum = unsafe { run_256::<DISCARD>(before, rest.as_ptr(), std::ptr::null_mut(), rest.len()) };
            assert_eq!(sum, crc_fast::crc32_iscsi(&data[..end]));
            assert_eq!(super::super::extend_by_slice(before, rest), sum);
        }
    }
}
