//! What ranks are doing, with those that do the same folded together.

use std::collections::HashMap;
use std::mem::discriminant;

use serde::Serialize;
use shoal::diagnose::recorder::CallKind;
use shoal::diagnose::status::{Health, Sighting};
use shoal_plan::Rank;

use super::is_long;
use super::sample::Sample;
use super::words::{Ranks, seconds};

/// In the order in which they are to blame for keeping others waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Nobody on its node answers.
    Silent,
    Dead,
    /// Its whole node has died or been left out.
    Gone,
    /// It is stopped, and the job has gone on without it.
    LeftOut,
    Stopped,
    /// The job hears its node, but this machine does not.
    Unreachable,
    Computing,
    Polling,
    InCall,
    /// A spare that has not been needed. Nobody waits for it.
    Spare,
}

#[derive(Debug, Serialize)]
pub struct Activity {
    pub ranks: Ranks,
    pub state: State,
    /// The call that they are in, or else the last that they made. If those differ, the first rank's is given.
    pub call: String,
    /// The longest that one of them has been in that call, or out of it.
    pub for_s: f64,
}

/// The most suspicious first: those that cannot run, then those that have stalled, then by state, then the fewest.
pub fn of(sample: &Sample, ranks: impl Iterator<Item = Rank>) -> Vec<Activity> {
    let mut kinds = HashMap::<_, Vec<Rank>>::new();
    for rank in ranks {
        let sighting = sample.sightings[rank].as_ref();
        let stalled_in = sighting.filter(|it| is_long(it.for_ns)).map(|it| it.call_kind.map(likeness));
        kinds.entry((state(sighting), stalled_in)).or_default().push(rank);
    }
    let mut kinds: Vec<_> = kinds.into_iter().collect();
    kinds.sort_by_key(|((state, stalled_in), ranks)| {
        (
            State::Computing.min(*state),
            *state == State::Spare,
            stalled_in.is_none(),
            *state,
            ranks.len(),
            ranks[0],
        )
    });
    kinds.into_iter().map(|((state, _), ranks)| activity(sample, state, ranks)).collect()
}

/// What calls must share to be folded together. Peers differ from rank to rank, so they do not count.
pub fn likeness(kind: CallKind) -> impl Copy + Eq + std::hash::Hash {
    (discriminant(&kind), matches!(kind, CallKind::Collective(_)).then_some(kind))
}

fn activity(sample: &Sample, state: State, ranks: Vec<Rank>) -> Activity {
    let seen: Vec<_> = ranks.iter().filter_map(|&rank| sample.sightings[rank].as_ref()).collect();
    let call = seen.first().map(|first| {
        let such_as =
            if seen.iter().all(|it| it.call_kind == first.call_kind) { "" } else { "calls such as " };
        let wait = if first.is_wait { "a wait for " } else { "" };
        first.call_kind.map_or("start-up".into(), |kind| format!("{such_as}{wait}{kind}"))
    });
    let for_s = seconds(seen.iter().map(|it| it.for_ns).max().unwrap_or(0));
    Activity { ranks: Ranks(ranks), state, call: call.unwrap_or_default(), for_s }
}

fn state(sighting: Option<&Sighting>) -> State {
    match sighting.map(|it| (it.health, it.is_inside)) {
        None => State::Silent,
        Some((Health::Dead, _)) => State::Dead,
        Some((Health::Gone, _)) => State::Gone,
        Some((Health::LeftOut, _)) => State::LeftOut,
        Some((Health::Unreachable, _)) => State::Unreachable,
        Some((Health::Stopped, _)) => State::Stopped,
        Some((Health::Running, false)) if sighting.is_some_and(|it| it.is_polling) => State::Polling,
        Some((Health::Running, false)) => State::Computing,
        Some((Health::Running, true))
            if sighting.is_some_and(|it| it.call_kind == Some(CallKind::Standby)) =>
        {
            State::Spare
        }
        Some((Health::Running, true)) => State::InCall,
    }
}
