//! The most nearly cubic grid of a given size.
//!
//! Dealing prime factors to the shortest axis makes 72 into 12 x 6, where 9 x 8 exists. So this searches: it tries
//! divisors in ascending order, and drops a branch that cannot beat the best spread so far.

/// `count` factors of `product`, the largest first, with the least difference between the first and the last.
/// Of equally good ones, those with the largest trailing factors, so that a program gets the grid that MPICH
/// gives it: 360 is 10 x 6 x 6, not 9 x 8 x 5. Both arguments are at least 1.
pub fn balanced_factors(product: usize, count: usize) -> Vec<usize> {
    let low = (1..=product.isqrt()).filter(|&divisor| product.is_multiple_of(divisor));
    let mut divisors: Vec<usize> = low.flat_map(|divisor| [divisor, product / divisor]).collect();
    divisors.sort_unstable();
    divisors.dedup();

    let mut search =
        Search { divisors: &divisors, chosen: Vec::new(), best: Vec::new(), best_spread: usize::MAX };
    search.extend(product, count);
    search.best.resize(count, 1);
    search.best
}

struct Search<'a> {
    divisors: &'a [usize],
    /// `chosen` and `best` leave out factors of 1.
    chosen: Vec<usize>,
    best: Vec<usize>,
    best_spread: usize,
}

impl Search<'_> {
    /// Tries the ways of making `rest` from `count` further factors.
    fn extend(&mut self, rest: usize, count: usize) {
        let reaches = |factor: usize| factor.saturating_pow(count as u32) >= rest;
        if rest == 1 {
            return self.consider(count > 0);
        }
        // The next factor is at least the mean of those to come, and the last is at most that.
        let candidates = &self.divisors[self.divisors.partition_point(|&factor| !reaches(factor))..];
        for &factor in candidates {
            let (first, previous) = (self.chosen.first(), self.chosen.last());
            let least_spread = first.unwrap_or(&factor).saturating_sub(candidates[0]);
            if previous.is_some_and(|&previous| factor > previous) || least_spread > self.best_spread {
                break;
            }
            if rest.is_multiple_of(factor) {
                self.chosen.push(factor);
                self.extend(rest / factor, count - 1);
                self.chosen.pop();
            }
        }
    }

    fn consider(&mut self, ends_in_ones: bool) {
        let last = self.chosen.last().filter(|_| !ends_in_ones);
        let spread = self.chosen.first().unwrap_or(&1) - last.unwrap_or(&1);
        // The shorter list ends in more ones.
        let tails = || self.chosen.iter().rev().cmp(self.best.iter().rev());
        let tie_break = || self.chosen.len().cmp(&self.best.len()).then_with(tails);
        if self.best_spread.cmp(&spread).then_with(tie_break).is_gt() {
            (self.best, self.best_spread) = (self.chosen.clone(), spread);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use super::*;

    /// Every list of factors that never ascend.
    fn all_factors(product: usize, count: usize, most: usize) -> Vec<Vec<usize>> {
        if count == 0 {
            return if product == 1 { vec![Vec::new()] } else { Vec::new() };
        }
        let starting_with = |first: usize| {
            all_factors(product / first, count - 1, first)
                .into_iter()
                .map(move |rest| [vec![first], rest].concat())
        };
        (1..=most).filter(|&first| product.is_multiple_of(first)).flat_map(starting_with).collect()
    }

    #[test]
    fn no_other_factors_are_closer_together() {
        for (product, count) in (1..=1500).flat_map(|product| (1..=5).map(move |count| (product, count))) {
            let backwards = |all: &[usize]| all.iter().rev().copied().collect::<Vec<_>>();
            let rating = |all: &Vec<usize>| (all[0] - all[count - 1], Reverse(backwards(all)));
            let best = all_factors(product, count, product).into_iter().min_by_key(rating);
            assert_eq!(Some(balanced_factors(product, count)), best);
        }
    }

    #[test]
    fn the_int_with_the_most_divisors_is_factored_for_any_count() {
        for count in (1..=20).chain([1000]) {
            assert_eq!(balanced_factors(2_095_133_040, count).iter().product::<usize>(), 2_095_133_040);
        }
        assert_eq!(balanced_factors(32_768, 3), [32, 32, 32]);
    }
}
