//! The [`Kernels`] for AVX2 and AVX-512. Vectors come from arrays and go back to them by value, so the compiler checks every bound.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::block::{GROUP, GROUP_ROOM_BYTES, MOST_ORDER, window, window_mut};
use super::kernels::{Group, Kernels, Row, Stretch, split, width_of};

/// The processor has AVX2.
#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    #[target_feature(enable = "avx2")]
    pub fn new() -> Self {
        Self(())
    }
}

/// For each mask of four words, the permutations of their halves that gather and that scatter them.
static PERMUTATIONS: [[[u32; 8]; 2]; 16] = {
    let (mut table, mut index) = ([[[0; 8]; 2]; 16], 0);
    while index < 16 * 8 {
        let (mask, half) = (index / 8, index % 8);
        let dense_half = 2 * (mask & ((1usize << (half / 2)) - 1)).count_ones() as usize + half % 2;
        table[mask][0][dense_half] = half as u32;
        // The sign bit marks the words that are not zero. A permutation looks only at the low bits.
        table[mask][1][half] = dense_half as u32 | (mask as u32 >> (half / 2) & 1) << 31;
        index += 1;
    }
    table
};

impl Kernels for Avx2 {
    #[inline(always)]
    fn gather(self, row: &Row, dense: &mut Row) -> u64 {
        let (mut all, mut count) = (0, 0usize);
        for (index, &words) in row.as_chunks::<4>().0.iter().enumerate() {
            let words: __m256i = transmute!(words);
            // SAFETY: `self` shows that the processor has these instructions.
            let (mask, gathered) = unsafe {
                let zeroes = _mm256_cmpeq_epi64(words, _mm256_setzero_si256());
                let mask = !_mm256_movemask_pd(_mm256_castsi256_pd(zeroes)) as usize & 15;
                (mask, _mm256_permutevar8x32_epi32(words, transmute!(PERMUTATIONS[mask][0])))
            };
            *window_mut::<_, 4>(dense, count) = transmute!(gathered);
            (all, count) =
                (all | (mask as u64) << (4 * index), count.wrapping_add(mask.count_ones() as usize));
        }
        all
    }

    #[inline(always)]
    fn scatter(self, dense: &Row, all: u64, row: &mut Row) {
        let mut count = 0usize;
        for (index, words) in row.as_chunks_mut::<4>().0.iter_mut().enumerate() {
            let mask = (all >> (4 * index)) as usize & 15;
            let (gathered, places): (__m256i, __m256i) =
                (transmute!(*window::<_, 4>(dense, count)), transmute!(PERMUTATIONS[mask][1]));
            // SAFETY: as above.
            let scattered = unsafe {
                _mm256_and_si256(
                    _mm256_permutevar8x32_epi32(gathered, places),
                    _mm256_srai_epi32::<31>(places),
                )
            };
            (*words, count) = (transmute!(scattered), count.wrapping_add(mask.count_ones() as usize));
        }
    }
}

/// The processor has AVX-512 with VBMI2, and BMI2.
#[derive(Clone, Copy)]
pub struct Avx512(());

impl Avx512 {
    #[target_feature(enable = "avx512vbmi2,bmi2")]
    pub fn new() -> Self {
        Self(())
    }
}

/// The lowest `bits` of each of eight bytes.
#[inline(always)]
fn low_of_each_byte(bits: usize) -> u64 {
    0x0101_0101_0101_0101u64.wrapping_mul(!(u64::MAX << bits))
}

impl Kernels for Avx512 {
    #[inline(always)]
    fn gather(self, row: &Row, dense: &mut Row) -> u64 {
        let (mut all, mut count) = (0, 0usize);
        for (index, &words) in row.as_chunks::<GROUP>().0.iter().enumerate() {
            let words: __m512i = transmute!(words);
            // SAFETY: `self` shows that the processor has these instructions.
            let (mask, gathered) = unsafe {
                let mask = _mm512_test_epi64_mask(words, words);
                (mask, _mm512_mask_compress_epi64(words, mask, words))
            };
            *window_mut::<_, GROUP>(dense, count) = transmute!(gathered);
            (all, count) =
                (all | u64::from(mask) << (GROUP * index), count.wrapping_add(mask.count_ones() as usize));
        }
        all
    }

    #[inline(always)]
    fn scatter(self, dense: &Row, all: u64, row: &mut Row) {
        let mut count = 0usize;
        for (words, mask) in row.as_chunks_mut::<GROUP>().0.iter_mut().zip(all.to_le_bytes()) {
            // SAFETY: as above.
            let scattered =
                unsafe { _mm512_maskz_expand_epi64(mask, transmute!(*window::<_, GROUP>(dense, count))) };
            (*words, count) = (transmute!(scattered), count.wrapping_add(mask.count_ones() as usize));
        }
    }

    #[inline(always)]
    fn differences<const ORDER: usize>(self, stretch: &Stretch) -> (Group, usize) {
        // SAFETY: as above.
        unsafe {
            let mut rows = [_mm512_setzero_si512(); MOST_ORDER + 1];
            for (back, row) in rows[..=ORDER].iter_mut().enumerate() {
                *row = _mm512_rol_epi64::<1>(transmute!(*window::<_, GROUP>(stretch, MOST_ORDER - back)));
            }
            for pass in 0..ORDER {
                for back in 0..ORDER - pass {
                    rows[back] = _mm512_sub_epi64(rows[back], rows[back + 1]);
                }
            }
            let group = _mm512_xor_si512(_mm512_slli_epi64::<1>(rows[0]), _mm512_srai_epi64::<63>(rows[0]));
            (transmute!(group), width_of(_mm512_reduce_or_epi64(group).cast_unsigned()))
        }
    }

    #[inline(always)]
    fn pack(self, group: &Group, width: usize, code: &mut [u8; GROUP_ROOM_BYTES]) {
        let ((low_bytes, high_bits), group): (_, __m512i) = (split(width), transmute!(*group));
        // SAFETY: as above.
        let (low, high) = unsafe {
            let high = _mm512_cvtepi64_epi8(_mm512_srl_epi64(group, _mm_cvtsi32_si128(8 * low_bytes as i32)));
            (
                _mm512_mask_compress_epi8(group, low_of_each_byte(low_bytes), group),
                _pext_u64(_mm_cvtsi128_si64(high).cast_unsigned(), low_of_each_byte(high_bits)),
            )
        };
        *window_mut::<_, 64>(code, 0) = transmute!(low);
        *window_mut(code, GROUP * low_bytes) = high.to_le_bytes();
    }

    #[inline(always)]
    fn unpack(self, code: &[u8; GROUP_ROOM_BYTES], width: usize) -> Group {
        let (low_bytes, high_bits) = split(width);
        let (low, high) =
            (transmute!(*window::<_, 64>(code, 0)), u64::from_le_bytes(*window(code, GROUP * low_bytes)));
        // SAFETY: as above.
        let group = unsafe {
            let high = _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(
                _pdep_u64(high, low_of_each_byte(high_bits)).cast_signed(),
            ));
            let high = _mm512_sll_epi64(high, _mm_cvtsi32_si128(8 * low_bytes as i32));
            let folded = _mm512_or_si512(_mm512_maskz_expand_epi8(low_of_each_byte(low_bytes), low), high);
            _mm512_xor_si512(
                _mm512_srli_epi64::<1>(folded),
                _mm512_srai_epi64::<63>(_mm512_slli_epi64::<63>(folded)),
            )
        };
        transmute!(group)
    }

    #[inline(always)]
    fn add_up<const ORDER: usize>(self, group: Group, sums: &mut [Group; ORDER]) -> Group {
        let mut group: __m512i = transmute!(group);
        // SAFETY: as above.
        let words = unsafe {
            let (zero, last) = (_mm512_setzero_si512(), _mm512_set1_epi64(7));
            for sum in sums {
                group = _mm512_add_epi64(group, _mm512_alignr_epi64::<7>(group, zero));
                group = _mm512_add_epi64(group, _mm512_alignr_epi64::<6>(group, zero));
                group = _mm512_add_epi64(group, _mm512_alignr_epi64::<4>(group, zero));
                let before: __m512i = transmute!(*sum);
                let after = _mm512_add_epi64(before, _mm512_permutexvar_epi64(last, group));
                (group, *sum) = (_mm512_add_epi64(group, before), transmute!(after));
            }
            _mm512_ror_epi64::<1>(group)
        };
        transmute!(words)
    }
}
