//! Sets of small numbers, kept as bits in a run of words.

/// The word that holds `number`, and its bit there.
pub fn locate(number: usize) -> (usize, u64) {
    (number / 64, 1 << (number % 64))
}

/// How many words hold the numbers below `count`.
pub fn words(count: usize) -> usize {
    count.div_ceil(64)
}

/// The positions of the ones in word `index` of a bitmap.
pub fn ones(index: usize, mut word: u64) -> impl Iterator<Item = usize> + Clone {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(index * 64 + bit)
    })
}
