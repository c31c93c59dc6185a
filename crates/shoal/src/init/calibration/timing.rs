//! From noisy samples to a figure that comes out the same in most runs.

use std::time::{Duration, Instant};

use super::limits::{
    AGREEMENT_ONE_IN, CORE_SPREAD, DOUBTFUL_SAMPLES, DOUBTFUL_SERIES_TIME, LARGEST_PARAMETER, LONG_SAMPLES,
    SENDING_SERIES_TIME, SERIES_TIME, SETTLING_SAMPLES, SHORT_SAMPLES,
};
use crate::Failure;

/// Renard's R10 series: ten steps of about a quarter to each decade. Common link rates lie on it.
const PREFERRED: [usize; 10] = [100, 125, 160, 200, 250, 315, 400, 500, 630, 800];

/// The lower quartile of many samples: neither a disturbed one nor a lucky one. On busy cores most are disturbed,
/// so it counts for at most twice the least.
pub fn typical(sample: impl FnMut() -> Result<usize, Failure>) -> Result<usize, Failure> {
    series(SHORT_SAMPLES, sample).map(|samples| samples[samples.len() / 4].min(2 * samples[0]))
}

/// The least of many samples, for work that noise can only make longer. Each takes a trip, so long hops get fewer.
pub fn least(hop_ns: usize, sample: impl FnMut() -> Result<usize, Failure>) -> Result<usize, Failure> {
    let trips = nanoseconds(SENDING_SERIES_TIME) / (2 * hop_ns).max(1);
    series(trips.clamp(LONG_SAMPLES, SHORT_SAMPLES), sample).map(|samples| samples[0])
}

/// The least of a few samples.
pub fn best(sample: impl FnMut() -> Result<usize, Failure>) -> Result<usize, Failure> {
    series(LONG_SAMPLES, sample).map(|samples| samples[0])
}

/// The least of as many samples as it takes for two more to come close to it. A link takes the same time again and again,
/// and a wait for a core does not.
pub fn confirmed(mut sample: impl FnMut() -> Result<usize, Failure>) -> Result<usize, Failure> {
    let (start, mut samples) = (Instant::now(), series(LONG_SAMPLES, &mut sample)?);
    let is_in_doubt = |samples: &[usize]| {
        samples[LONG_SAMPLES.min(samples.len()) - 1] > samples[0] + samples[0] / AGREEMENT_ONE_IN
    };
    while is_in_doubt(&samples) && samples.len() < DOUBTFUL_SAMPLES && start.elapsed() < DOUBTFUL_SERIES_TIME
    {
        samples.push(sample()?);
        samples.sort_unstable();
    }
    Ok(samples[0])
}

/// The least of enough samples for the scheduler to spread processes that have just woken over the cores.
pub fn settled(sample: impl FnMut() -> Result<usize, Failure>) -> Result<usize, Failure> {
    series(SETTLING_SAMPLES, sample).map(|samples| samples[0])
}

/// At least one sample, in rising order.
fn series(count: usize, mut sample: impl FnMut() -> Result<usize, Failure>) -> Result<Vec<usize>, Failure> {
    let (start, mut samples, mut quickest) = (Instant::now(), Vec::new(), Duration::MAX);
    while samples.is_empty()
        || samples.len() < count && has_time_left(samples.len(), quickest, start.elapsed())
    {
        let began = Instant::now();
        samples.push(sample()?);
        quickest = quickest.min(began.elapsed());
    }
    samples.sort_unstable();
    Ok(samples)
}

/// A stall must not use up a series, so each sample counts for as long as the `quickest`. One alone may have been stalled.
fn has_time_left(taken: usize, quickest: Duration, elapsed: Duration) -> bool {
    elapsed < DOUBTFUL_SERIES_TIME && (taken == 1 || quickest * (taken as u32) < SERIES_TIME)
}

pub fn nanoseconds(time: Duration) -> usize {
    time.as_nanos().try_into().unwrap_or(usize::MAX)
}

/// The bytes a millisecond at which `bytes` more turn `short_ns` into `long_ns`. A short time that was disturbed
/// would make that endless, so it counts for at most half of the long one.
pub fn slope(bytes: usize, long_ns: usize, short_ns: usize) -> usize {
    bytes * 1_000_000 / (long_ns - short_ns.min(long_ns / 2)).max(1)
}

/// `usual`, unless the measurement is too far from it to be noise.
pub fn unless_unusual(usual: usize, measured: usize) -> usize {
    if (usual / CORE_SPREAD..=usual * CORE_SPREAD).contains(&measured) { usual } else { measured }
}

/// The nearest preferred number.
pub fn preferred(value: usize) -> usize {
    let decades = std::iter::successors(Some(1), |decade| Some(decade * 10));
    let steps = decades.flat_map(|decade| PREFERRED.map(|step| step * decade));
    let nearest = steps.take_while(|&step| step <= LARGEST_PARAMETER).min_by_key(|step| step.abs_diff(value));
    nearest.expect("there are steps")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_quick_round_trip_shows_that_the_slow_ones_waited_for_a_core() {
        let mut samples = [120_000].into_iter().chain(std::iter::repeat(8_000_000));
        assert_eq!(typical(|| Ok(samples.next().unwrap())).unwrap(), 240_000);
    }

    #[test]
    fn a_disturbed_series_goes_on_until_its_quickest_samples_agree() {
        let mut samples = [7400, 11_000, 5200, 3400, 9000, 3450, 3380, 1].into_iter();
        assert_eq!(confirmed(|| Ok(samples.next().unwrap())).unwrap(), 3380);
    }

    #[test]
    fn a_stall_does_not_end_a_series_and_slow_samples_do() {
        let ms = Duration::from_millis;
        assert!(has_time_left(1, ms(100), ms(100)) && has_time_left(5, ms(2), ms(150)));
        assert!(!has_time_left(2, ms(50), ms(100)) && !has_time_left(1, ms(900), ms(900)));
    }

    #[test]
    fn nearby_measurements_give_one_figure() {
        assert_eq!([290_000, 312_500, 350_000].map(preferred), [315_000; 3]);
        assert_eq!([0, 950, usize::MAX].map(preferred), [100, 1000, LARGEST_PARAMETER]);
    }
}
