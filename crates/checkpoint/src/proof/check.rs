//! Holding one rank of a fresh pass to its record.

use std::collections::{BTreeMap, BTreeSet};

use super::counters::Counter;
use super::digest::{Difference, Digest};
use super::limits::SMALL_BYTES;
use super::record::{Lessons, Look, Moment, Record, Trial};

#[derive(Default)]
pub struct Check {
    pub record: Record,
    /// The arrays as the checkpoint has them.
    committed: BTreeMap<String, Digest>,
    /// The places in the record of the looks that this pass has yet to reach.
    ahead: Vec<usize>,
    /// The place of the one that shows most, of those that it has reached, and what this pass had then.
    /// Earlier ones do not count, since a model may fill its halos after a restore, and otherwise later in a step.
    deepest: Option<(usize, Look)>,
    /// Whether that is at another moment than in the first fresh pass.
    is_astray: bool,
}

/// How a rank's arrays compare with the record.
#[derive(Debug, Default)]
pub struct Finding {
    /// Those that differ, as they would if the model had forgotten something.
    pub suspects: Vec<String>,
    /// Those that differ, but may do so in a right model.
    pub excused: Vec<String>,
    /// Whether at least a whole step has been compared.
    pub is_enough: bool,
    /// Whether an array could not be compared.
    pub is_doubtful: bool,
}

fn note_variation<'a>(
    lessons: &mut Lessons,
    first: &BTreeMap<String, Digest>,
    arrays: impl Iterator<Item = (&'a String, &'a Digest)>,
) {
    for (name, digest) in arrays {
        let difference = first.get(name).map_or(Difference::None, |it| it.difference(digest));
        if difference != Difference::None {
            lessons.varying.insert(name.clone());
            lessons.is_erratic |= digest.bytes > SMALL_BYTES && difference != Difference::Padding;
        }
    }
}

impl Check {
    pub fn new(record: Record, committed: BTreeMap<String, Digest>) -> Self {
        Self { ahead: (0..record.looks.len()).collect(), record, committed, ..Self::default() }
    }

    pub fn has_seen_all(&self) -> bool {
        self.ahead.is_empty()
    }

    /// For a call that has found `changed` counters, of `all`. Returns the place of the look to which it corresponds.
    pub fn reach_call(&mut self, changed: &[Counter], all: &[Counter]) -> Option<usize> {
        let counters = |place: usize| match &self.record.looks[place].moment {
            Moment::Call(counters) => Some(counters),
            Moment::Commit(_) => None,
        };
        // One is enough. Another may be a timer, or be wrong by now.
        let reached =
            |&place: &usize| counters(place).is_some_and(|it| it.iter().any(|it| changed.contains(it)));
        let is_past =
            |then: &Counter| all.iter().any(|now| now.name == then.name && now.changes >= then.changes);
        let place = self.ahead.iter().copied().find(reached);
        self.ahead.retain(|&it| Some(it) != place && !counters(it).is_some_and(|it| it.iter().all(is_past)));
        place
    }

    /// The same for a commit. A model that commits by the clock may do so at another step.
    pub fn reach_commit(&self, all: &[Counter]) -> Option<usize> {
        let is_same =
            |then: &Counter| all.iter().any(|now| (&now.name, &now.value) == (&then.name, &then.value));
        self.ahead.iter().copied().find(|&place| {
            matches!(&self.record.looks[place].moment, Moment::Commit(it) if it.is_empty() || it.iter().any(is_same))
        })
    }

    /// Whether the model has gone on from the checkpoint. Its set-up alone may have changed timers and halos.
    pub fn has_stepped(&self, counters: &[Counter], arrays: &BTreeMap<String, Digest>) -> bool {
        let mut stepping = self.record.looks.iter().flat_map(|look| look.moment.counters()).peekable();
        if stepping.peek().is_some() {
            return stepping.any(|then| counters.iter().any(|now| now.name == then.name && now.changes > 0));
        }
        arrays.iter().any(|(name, now)| !self.committed.get(name).is_some_and(|it| it.has_bytes_of(now)))
    }

    pub fn compare(&mut self, place: usize, arrays: BTreeMap<String, Digest>) {
        let moment = self.record.looks[place].moment.clone();
        if self.deepest.as_ref().is_none_or(|(_, it)| moment.depth() >= it.moment.depth()) {
            self.deepest = Some((place, Look { moment, arrays }));
        }
    }

    /// Compares this pass with the fresh ones before it. It is called once, when no look can follow.
    pub fn teach(&mut self, lessons: &mut Lessons) {
        let (origin, Some((_, look))) = (self.record.head.origin, &self.deepest) else { return };
        let first = Trial { origin, passes: 0, look: look.clone(), at_commit: None };
        let mut trial = lessons.trial.take().filter(|it| it.origin == origin).unwrap_or(first);
        trial.passes += 1;
        self.is_astray = trial.look.moment != look.moment;
        if !self.is_astray {
            let arrays = look.arrays.iter().filter(|(name, _)| !self.may_be_elsewhere(name, look));
            note_variation(lessons, &trial.look.arrays, arrays);
        }
        lessons.trial = Some(trial);
    }

    /// The same for this pass's `arrays` at its first commit, whether the record goes so far or not.
    pub fn teach_at_commit(&self, lessons: &mut Lessons, arrays: BTreeMap<String, Digest>) {
        if let Some(mut trial) = lessons.trial.take_if(|it| it.origin == self.record.head.origin) {
            if let Some(first) = &trial.at_commit {
                note_variation(lessons, first, arrays.iter());
            }
            trial.at_commit.get_or_insert(arrays);
            lessons.trial = Some(trial);
        }
    }

    /// How many changes of a counter this pass has been compared over.
    pub fn depth(&self) -> u64 {
        self.deepest.as_ref().map_or(0, |(_, look)| look.moment.depth())
    }

    fn may_be_elsewhere(&self, name: &str, look: &Look) -> bool {
        matches!(look.moment, Moment::Call(_)) && self.record.head.moved.contains(name)
    }

    /// The `varying` arrays are left out. In a race, sums may be rounded differently.
    pub fn finding(&self, varying: &BTreeSet<String>, is_race: bool) -> Finding {
        let Some((place, look)) = self.deepest.as_ref().filter(|_| !self.is_astray) else {
            return Finding { is_doubtful: self.is_astray, ..Finding::default() };
        };
        let mut finding = Finding { is_enough: look.moment.is_enough(), ..Finding::default() };
        for (name, then) in &self.record.looks[*place].arrays {
            let Some(now) = look.arrays.get(name) else { continue };
            let was_idle = self.committed.get(name).is_some_and(|it| it.has_bytes_of(then));
            match then.difference(now) {
                // It may be memory that the model has left for good.
                difference if self.may_be_elsewhere(name, look) => {
                    finding.is_doubtful |=
                        was_idle && then.bytes > 0 && finding.is_enough || difference != Difference::None
                }
                Difference::None => {}
                // The counter may be counted up before the step's work, and only the set-up have changed the array.
                _ if was_idle && !finding.is_enough => {}
                _ if varying.contains(name) => finding.excused.push(name.clone()),
                Difference::Padding => finding.excused.push(name.clone()),
                Difference::Rounding if is_race => finding.excused.push(name.clone()),
                // Such as a count of the restarts, or the step of the last.
                _ if was_idle && then.bytes <= size_of::<u64>() => finding.excused.push(name.clone()),
                _ => finding.suspects.push(name.clone()),
            }
        }
        finding
    }

    /// Where the model was at the look that counts.
    pub fn whereabouts(&self) -> String {
        match self.deepest.as_ref().map(|(_, look)| &look.moment) {
            Some(Moment::Call(counters)) => match (counters[0].changes, &counters[0].name) {
                (1, name) => format!("once `{name}` has changed"),
                (changes, name) => format!("after {changes} changes of `{name}`"),
            },
            _ => "at the next commit".into(),
        }
    }
}
