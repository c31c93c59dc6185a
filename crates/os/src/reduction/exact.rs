//! The exact sum of doubles, as one long integer.
//!
//! Every double is a whole multiple of 2^-1074, so a sum is an integer of at most 2,162 bits. That is kept in digits of 32 bits,
//! each in a word of 64. Sums are then added word by word, with no carries, as an allreduce of integers does.
//!
//! Adding one value to its three digits is slow, so a block is first cut into *levels* (after Rump, Ogita and Oishi, "Accurate
//! floating-point summation", 2008). Adding 1.5 * 2^52 units to a value rounds it to whole units, and leaves their number in
//! the low bits. What is left of the value is exact, and goes to the next level, whose unit is 2^52 times smaller:
//!
//! ```text
//!     a large value    1xxxxxxxxxxxxxxxxx xx
//!     a small one                1xxxxxxx xxxxxxxxxxxx
//!                     |---- level 0 -----|---- level 1 -----|
//! ```
//!
//! That takes four vector operations for each level. Two levels hold a block whose values differ by a factor of up to 2^50.
//!
//! A block that is spread too widely for five levels goes into *bins* (after Neal, "Fast exact summation using small and large
//! superaccumulators", 2015): a word for each sign and exponent, to which a value's 53 bits are added without a shift.

use std::hint::black_box;

use super::mode;
use crate::Region;

/// So many values are added at a time. They stay in the first cache, and their units fit in a word.
const BLOCK: usize = 1024;

const DIGIT_BITS: usize = 32;
const DIGITS: usize = 68;
/// After the digits come the counts of these.
const NANS: usize = DIGITS;
const INFINITIES: usize = DIGITS + 1;
const NEGATIVE_INFINITIES: usize = DIGITS + 2;

const FRACTION_BITS: usize = 52;
const FRACTION: u64 = (1 << FRACTION_BITS) - 1;
const SIGN: u64 = 1 << 63;
const SPECIAL_EXPONENT: usize = 0x7ff;
/// With these biased exponents no level overflows, and none has a subnormal number, which is slow.
const LEVELLED_EXPONENTS: std::ops::RangeInclusive<usize> = 120..=2040;
/// So many blocks can be added before a word could overflow.
const BLOCKS_BETWEEN_CARRIES: usize = 1 << 20;

/// One for each value of a double's sign and exponent.
type Bins = [u64; 2 * (SPECIAL_EXPONENT + 1)];

/// A sum that has not been rounded.
pub struct ExactSum {
    words: [i64; DIGITS + 3],
}

fn empty_bins() -> Box<Bins> {
    vec![0; size_of::<Bins>() / size_of::<u64>()].try_into().expect("it has that length")
}

impl ExactSum {
    /// Of the doubles in a region, which need not be aligned or contiguous.
    pub fn of(terms: &Region) -> Self {
        let (mut sum, mut block, _mode) = (Self { words: [0; _] }, [0.0; BLOCK], mode::Standard::enter());
        let mut bins = None;
        for (number, offset) in (1_usize..).zip((0..terms.len()).step_by(size_of::<[f64; BLOCK]>())) {
            let values = &mut block[..BLOCK.min((terms.len() - offset) / size_of::<f64>())];
            // SAFETY: any bytes are doubles.
            terms.read(offset, unsafe {
                std::slice::from_raw_parts_mut(values.as_mut_ptr().cast(), size_of_val(values))
            });
            sum.add_block(values, &mut bins);
            if number.is_multiple_of(BLOCKS_BETWEEN_CARRIES) {
                sum.carry();
            }
        }
        for (bin, &units) in
            bins.as_deref().map_or(&[][..], |it| it).iter().enumerate().filter(|it| *it.1 != 0)
        {
            sum.add_from_bin(bin, units as u32, 0);
            sum.add_from_bin(bin, (units >> 32) as u32, 32);
        }
        // This holds the arithmetic before the caller's mode comes back.
        black_box(sum)
    }

    fn add_block(&mut self, values: &[f64], bins: &mut Option<Box<Bins>>) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512f") {
            // SAFETY: the processor has the instructions.
            return unsafe { self.add_with_avx512(values, bins) };
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has the instructions.
            return unsafe { self.add_with_avx2(values, bins) };
        }
        self.add_by_spread(values, bins)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512f")]
    fn add_with_avx512(&mut self, values: &[f64], bins: &mut Option<Box<Bins>>) {
        self.add_by_spread(values, bins)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn add_with_avx2(&mut self, values: &[f64], bins: &mut Option<Box<Bins>>) {
        self.add_by_spread(values, bins)
    }

    #[inline(always)]
    fn add_by_spread(&mut self, values: &[f64], bins: &mut Option<Box<Bins>>) {
        // Taking 1 makes zero the greatest, so that it does not count as the least.
        let high_half = |bits: u64| (bits >> 32) as u32;
        let (least, most) =
            values.iter().map(|it| it.to_bits() & !SIGN).fold((u32::MAX, 0), |(least, most), bits| {
                (least.min(high_half(bits.wrapping_sub(1))), most.max(high_half(bits)))
            });
        if least == u32::MAX {
            return;
        }
        let [least, most] = [least, most].map(|it| it as usize >> (FRACTION_BITS - 32));
        let may_level = LEVELLED_EXPONENTS.contains(&least) && LEVELLED_EXPONENTS.contains(&most);
        // The first level has 51 bits, and the last must reach the 53rd of the least value.
        match (most - least + 2).div_ceil(FRACTION_BITS) + 1 {
            2 if may_level => self.add_levels::<2>(values, most),
            3 if may_level => self.add_levels::<3>(values, most),
            4 if may_level => self.add_levels::<4>(values, most),
            5 if may_level => self.add_levels::<5>(values, most),
            _ if values.len() == BLOCK && most != SPECIAL_EXPONENT => {
                self.add_to_bins(
                    values.try_into().expect("it is whole"),
                    bins.get_or_insert_with(empty_bins),
                );
                self.take_back_leading_ones(values);
            }
            // Clearing the bins would take longer than adding a few values.
            _ => values.iter().for_each(|&value| self.add_one(value)),
        }
    }

    /// `most` is the greatest biased exponent.
    #[inline(always)]
    fn add_levels<const LEVELS: usize>(&mut self, values: &[f64], most: usize) {
        let exponents: [usize; LEVELS] = std::array::from_fn(|level| most + 2 - level * FRACTION_BITS);
        let shifters =
            exponents.map(|it| f64::from_bits((it as u64) << FRACTION_BITS | 1 << (FRACTION_BITS - 1)));
        let mut totals = [0_u64; LEVELS];
        for &value in values {
            let mut rest = value;
            for (total, shifter) in totals.iter_mut().zip(shifters) {
                let shifted = rest + shifter;
                *total = total.wrapping_add(shifted.to_bits());
                rest -= shifted - shifter;
            }
        }
        for ((total, shifter), exponent) in totals.into_iter().zip(shifters).zip(exponents) {
            let units = total.wrapping_sub(shifter.to_bits().wrapping_mul(values.len() as u64));
            self.add_shifted(units as i64, exponent - 1);
        }
    }

    /// It gives every value a leading 1.
    #[inline(never)]
    fn add_to_bins(&mut self, values: &[f64; BLOCK], bins: &mut Bins) {
        let mut add = |value: &f64| {
            let (bin, units) = ((value.to_bits() >> FRACTION_BITS) as usize, value.to_bits() & FRACTION);
            let (total, has_overflowed) = bins[bin].overflowing_add(units | 1 << FRACTION_BITS);
            bins[bin] = total;
            if has_overflowed {
                self.add_overflow(bin);
            }
        };
        values.as_chunks::<8>().0.iter().for_each(|eight| eight.iter().for_each(&mut add));
    }

    /// Zeros and subnormal numbers have none.
    #[inline(always)]
    fn take_back_leading_ones(&mut self, values: &[f64]) {
        let excess = |bits: u64| if bits & !SIGN <= FRACTION { bits as i64 >> 63 | 1 } else { 0 };
        let total = values.iter().fold(0_i64, |total, it| total.wrapping_add(excess(it.to_bits())));
        self.add_shifted(-total, FRACTION_BITS);
    }

    #[cold]
    fn add_overflow(&mut self, bin: usize) {
        self.add_from_bin(bin, 1, 64);
    }

    /// Adds `units * 2^shift` of a bin's least bit.
    #[inline]
    fn add_from_bin(&mut self, bin: usize, units: u32, shift: usize) {
        let units = if bin > SPECIAL_EXPONENT { -i64::from(units) } else { units.into() };
        self.add_shifted(units, (bin & SPECIAL_EXPONENT).max(1) - 1 + shift);
    }

    #[inline]
    fn add_one(&mut self, value: f64) {
        let (bits, is_negative) = (value.to_bits(), value.is_sign_negative());
        let (exponent, fraction) = ((bits & !SIGN) as usize >> FRACTION_BITS, bits & FRACTION);
        match (exponent, fraction) {
            (SPECIAL_EXPONENT, 0) => {
                self.words[if is_negative { NEGATIVE_INFINITIES } else { INFINITIES }] += 1
            }
            (SPECIAL_EXPONENT, _) => self.words[NANS] += 1,
            _ => {
                let units = (fraction | u64::from(exponent > 0) << FRACTION_BITS) as i64;
                self.add_shifted(if is_negative { -units } else { units }, exponent.max(1) - 1);
            }
        }
    }

    /// Adds `units * 2^(place - 1074)`.
    #[inline]
    fn add_shifted(&mut self, units: i64, place: usize) {
        let (digit, wide) = (place / DIGIT_BITS, i128::from(units) << (place % DIGIT_BITS));
        let parts = [
            i64::from(wide as u32),
            i64::from((wide >> DIGIT_BITS) as u32),
            (wide >> (2 * DIGIT_BITS)) as i64,
        ];
        self.words[digit..digit + 3]
            .iter_mut()
            .zip(parts)
            .for_each(|(word, part)| *word = word.wrapping_add(part));
    }

    /// Leaves each digit between 0 and 2^32, but for the last, which has the sign.
    fn carry(&mut self) {
        for digit in 0..DIGITS - 1 {
            self.words[digit + 1] += self.words[digit] >> DIGIT_BITS;
            self.words[digit] &= i64::from(u32::MAX);
        }
    }

    /// Adding those of up to 2^31 sums, word by word, gives the words of their sum.
    pub fn words(&mut self) -> &mut [i64] {
        self.carry();
        &mut self.words
    }

    /// The nearest double, or the even one of two. Zero is positive, and a NaN is always the same one.
    pub fn rounded(mut self) -> f64 {
        match [NANS, INFINITIES, NEGATIVE_INFINITIES].map(|it| self.words[it] > 0) {
            [false, false, false] => {}
            [false, true, false] => return f64::INFINITY,
            [false, false, true] => return f64::NEG_INFINITY,
            _ => return f64::NAN,
        }
        let is_negative = self.words()[DIGITS - 1] < 0;
        if is_negative {
            self.words.iter_mut().for_each(|word| *word = -*word);
            self.carry();
        }
        let bit = |place: usize| (self.words[place / DIGIT_BITS] >> (place % DIGIT_BITS) & 1) as u64;
        let top_digit = self.words[..DIGITS].iter().rposition(|&it| it != 0).unwrap_or(0);
        let length =
            top_digit * DIGIT_BITS + self.words[top_digit].checked_ilog2().map_or(0, |it| it as usize + 1);
        let dropped = length.saturating_sub(FRACTION_BITS + 1);
        let kept = (dropped..length).rev().fold(0, |kept, place| kept << 1 | bit(place));
        let has_any_below = |place: usize| {
            let (digit, mask) = (place / DIGIT_BITS, (1 << (place % DIGIT_BITS)) - 1);
            self.words[digit] & mask != 0 || self.words[..digit].iter().any(|&it| it != 0)
        };
        let rounds_up = dropped > 0 && bit(dropped - 1) == 1 && (kept % 2 == 1 || has_any_below(dropped - 1));
        // The leading bit, and any carry out of it, add to the exponent.
        let magnitude = ((dropped as u64) << FRACTION_BITS) + kept + u64::from(rounds_up);
        f64::from_bits(magnitude.min(f64::INFINITY.to_bits()) | if is_negative { SIGN } else { 0 })
    }
}
