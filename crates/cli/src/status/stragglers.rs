//! The ranks that others keep waiting for.
//!
//! Nodes share no clock, so nobody can say who arrived last. But a rank that is always late spends longer
//! between its calls than the rest of its communicator, and each rank measures that on its own clock. Waiting
//! for a slow link or a late neighbour is time inside a call, and so is never held against a rank.

use std::collections::HashMap;

use serde::Serialize;
use shoal::diagnose::status::Sighting;
use shoal_plan::Rank;

use super::limits::{
    HABIT_COLLECTIVES, LATE_NS, LATE_SHARE_OF_COMPUTING, LATE_SHARE_OF_STEP, LEAST_SHARE_OF_STEP,
    OUTLIER_FACTOR, POLLING_FACTOR, RANKS_PER_OUTLIER,
};
use super::median;
use super::sample::Sample;

#[derive(Debug, Serialize)]
pub struct Straggler {
    pub rank: Rank,
    /// How much longer than its communicator's median it computes, for each collective.
    pub late_s: f64,
}

/// A rank's times for each collective.
#[derive(Clone, Copy)]
struct Pace {
    computing_ns: f64,
    step_ns: f64,
    polls: f64,
}

/// The stragglers, the latest first.
pub fn of(samples: &[Sample]) -> Vec<Straggler> {
    let mut groups = HashMap::<_, Vec<_>>::new();
    for (rank, sighting) in samples.last().into_iter().flat_map(Sample::seen) {
        let mut sightings: Vec<_> =
            samples.iter().filter_map(|sample| sample.sightings[rank].as_ref()).collect();
        sightings.dedup_by_key(|sighting| sighting.collectives);
        if let Some(pace) = habit(&sightings) {
            groups.entry(sighting.latest.as_ref().map(|mark| mark.comm)).or_default().push((rank, pace));
        }
    }
    let mut stragglers: Vec<_> = groups.values().flat_map(|paces| among(paces)).collect();
    stragglers.sort_by(|one, other| other.late_s.total_cmp(&one.late_s));
    stragglers
}

/// A rank's quickest pace from one sample to the next, so that one bad moment is no habit. Where collectives are too
/// rare for that, its pace since the job began.
fn habit(sightings: &[&Sighting]) -> Option<Pace> {
    let paces: Vec<_> = sightings.windows(2).filter_map(|pair| pace(pair[0], pair[1])).collect();
    if paces.len() > 1 {
        return paces.into_iter().min_by(|one, other| one.computing_ns.total_cmp(&other.computing_ns));
    }
    pace(&Sighting::default(), sightings.last().filter(|last| last.collectives >= HABIT_COLLECTIVES)?)
}

fn pace(before: &Sighting, after: &Sighting) -> Option<Pace> {
    let collectives = after.collectives.checked_sub(before.collectives).filter(|&count| count > 0)? as f64;
    Some(Pace {
        computing_ns: after.computed_ns.saturating_sub(before.computed_ns) as f64 / collectives,
        step_ns: after.age_ns.saturating_sub(before.age_ns) as f64 / collectives,
        polls: after.polls.saturating_sub(before.polls) as f64 / collectives,
    })
}

/// Those who cost much of each step, and those who cost little but stand well clear of everybody's noise.
fn among(paces: &[(Rank, Pace)]) -> Vec<Straggler> {
    let usual = |of: fn(&Pace) -> f64| median(paces.iter().map(|(_, pace)| of(pace)));
    let (usual_ns, step_ns) = (usual(|pace| pace.computing_ns), usual(|pace| pace.step_ns));
    let most_polls = POLLING_FACTOR * usual(|pace| pace.polls) + 1.0;
    let working = paces.iter().filter(|(_, pace)| pace.polls <= most_polls);
    let mut late: Vec<_> = working.map(|(rank, pace)| (*rank, pace.computing_ns - usual_ns)).collect();
    late.sort_by(|one, other| other.1.total_cmp(&one.1));

    let later_than = |least_ns: f64| late.partition_point(|&(_, late_ns)| late_ns >= least_ns.max(LATE_NS));
    let costly = later_than((LATE_SHARE_OF_COMPUTING * usual_ns).max(LATE_SHARE_OF_STEP * step_ns));
    let odd =
        later_than(usual_ns.max(LEAST_SHARE_OF_STEP * step_ns)).min(paces.len().div_ceil(RANKS_PER_OUTLIER));
    let gap = late.windows(2).take(odd).position(|pair| pair[0].1 >= OUTLIER_FACTOR * pair[1].1);
    late.truncate(costly.max(gap.map_or(0, |place| place + 1)));
    late.into_iter().map(|(rank, late_ns)| Straggler { rank, late_s: late_ns / 1e9 }).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    /// Who is named among four ranks, given how long each computes in each of three intervals of ten collectives.
    fn named(computing_ms: impl Fn(Rank, u64) -> u64) -> Vec<Rank> {
        let sighting = |rank, intervals| Sighting {
            collectives: 10 * intervals,
            computed_ns: (0..intervals).map(|interval| 1_000_000 * computing_ms(rank, interval)).sum(),
            age_ns: 400_000_000 * intervals,
            ..Sighting::default()
        };
        let sample = |intervals| Sample {
            taken_at: Instant::now(),
            sightings: (0..4).map(|rank| Some(sighting(rank, intervals))).collect(),
        };
        of(&[0, 1, 2, 3].map(sample)).iter().map(|straggler| straggler.rank).collect()
    }

    #[test]
    fn a_rank_that_is_always_late_is_named_but_not_one_that_is_late_once_or_barely() {
        assert_eq!(named(|rank, _| if rank == 2 { 150 } else { 100 }), [2]);
        assert!(named(|rank, interval| if (rank, interval) == (2, 1) { 390 } else { 100 }).is_empty());
        assert!(named(|rank, _| 100 + rank as u64).is_empty());
    }

    /// Who is named among 1,024 ranks whose steps take 150 ms, given how each spends one.
    fn named_in_long_steps(computing_us_and_polls: impl Fn(Rank) -> (usize, f64)) -> Vec<Rank> {
        let pace =
            |(computing_us, polls)| Pace { computing_ns: 1e3 * computing_us as f64, step_ns: 150e6, polls };
        let paces: Vec<_> = (0..1024).map(|rank| (rank, pace(computing_us_and_polls(rank)))).collect();
        among(&paces).iter().map(|straggler| straggler.rank).collect()
    }

    #[test]
    fn noise_that_is_small_beside_a_step_names_nobody_and_hides_nobody() {
        let noisy_us = |rank: Rank| 2000 + 4 * rank.saturating_sub(700);
        assert!(named_in_long_steps(|rank| (noisy_us(rank), 0.0)).is_empty());
        assert_eq!(named_in_long_steps(|rank| (if rank == 9 { 7000 } else { noisy_us(rank) }, 0.0)), [9]);
    }

    #[test]
    fn a_rank_that_polls_for_a_late_message_is_not_late() {
        assert!(named_in_long_steps(|rank| if rank == 9 { (90_000, 800.0) } else { (2000, 3.0) }).is_empty());
    }
}
