//! Holding one rank of a fresh pass to its record.

use std::collections::{BTreeMap, BTreeSet};

use shoal_program::exit::CallPath;

use super::counters::{Counter, Find};
use super::digest::Digest;
use super::limits::SMALL_BYTES;
use super::record::{Lessons, Look, Moment, Record, Trial};
use super::set_up::{SetUp, Undone};

#[derive(Default)]
pub struct Check {
    pub record: Record,
    pub set_up: Option<SetUp>,
    /// The arrays as the checkpoint has them.
    pub committed: BTreeMap<String, Digest>,
    /// The places in the record of the looks that this pass has yet to reach.
    ahead: Vec<usize>,
    /// The place of the one that shows most, of those that it has reached, and what this pass had then.
    /// Earlier ones do not count, since a model may fill its halos after a restore, and otherwise later in a step.
    deepest: Option<(usize, Look)>,
    /// What those would have been without the set-up's writes.
    pub undone: BTreeMap<String, Undone>,
    /// Whether that has shown a lag, which later looks may hide again.
    has_lagged: bool,
    /// Whether that has only the counters, since their values do not show that the moments are the same.
    is_paired_by_count: bool,
    /// Whether that is at another moment than in the first fresh pass.
    is_astray: bool,
}

/// How a moment of this pass corresponds to the look at a place in the record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pairing {
    ByValue(usize),
    /// A counter has changed as often, but to another value. Either it is wrong itself, or this is another moment.
    ByCount(usize),
}

/// Whether the model has gone on from the checkpoint. Of the ranks' answers, the last in this list counts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stepping {
    LikelyNot,
    Likely,
    No,
    Yes,
}

/// How a rank's arrays compare with the record.
#[derive(Debug, Default)]
pub struct Finding {
    /// Those that differ, as they would if the model had forgotten something.
    pub suspects: Vec<String>,
    /// Those that differ, as they have between two fresh passes, or by a race's rounding.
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
    for (name, digest) in arrays.filter(|(name, now)| first.get(*name).is_some_and(|then| then != *now)) {
        lessons.varying.insert(name.clone());
        lessons.is_unsteady |= digest.bytes > SMALL_BYTES;
    }
}

impl Check {
    pub fn new(record: Record, committed: BTreeMap<String, Digest>, set_up: Option<SetUp>) -> Self {
        Self { ahead: (0..record.looks.len()).collect(), record, committed, set_up, ..Self::default() }
    }

    pub fn has_seen_all(&self) -> bool {
        self.ahead.is_empty()
    }

    /// For a call that has found `changed` counters, of `all`. Returns the look to which it corresponds.
    pub fn reach_call(&mut self, call: &str, changed: &[Counter], all: &[Counter]) -> Option<Pairing> {
        let counters = |place: usize| match &self.record.looks[place].moment {
            Moment::Call(counters, ..) => &counters[..],
            Moment::Commit(_) => &[],
        };
        let find = |matches: &dyn Fn(&Counter, &Counter) -> bool| {
            let is_reached = |then: &Counter| changed.iter().any(|now| matches(now, then));
            self.ahead.iter().copied().find(|&place| counters(place).iter().any(is_reached))
        };
        // One is enough. Another may be a timer, or be wrong by now.
        // Another call is at another place in the step, as when a monitor counts its steps from the start of the process.
        let is_same_call =
            |&place: &usize| matches!(&self.record.looks[place].moment, Moment::Call(_, it, _) if it == call);
        let pairing = find(&|now, then| now == then).filter(is_same_call).map(Pairing::ByValue);
        let is_past = |then: &Counter| all.iter().any(|now| now.is(then) && now.changes >= then.changes);
        let is_over = |place| !counters(place).is_empty() && counters(place).iter().all(is_past);
        let by_count = find(&|now, then| now.is(then) && now.changes == then.changes);
        self.ahead.retain(|&place| pairing != Some(Pairing::ByValue(place)) && !is_over(place));
        pairing.or(by_count.map(Pairing::ByCount))
    }

    /// The same for a commit. A model that commits by the clock may do so at another step, though its count of commits is the same.
    pub fn reach_commit(&self, all: &[Counter]) -> Option<Pairing> {
        let has_value = |then: &Counter| all.iter().any(|now| now.is(then) && now.value == then.value);
        let is_elsewhere = |then: &Counter| {
            !has_value(then) && all.iter().any(|now| now.is(then) && now.changes != then.changes)
        };
        let is_reached = |&place: &usize| match &self.record.looks[place].moment {
            Moment::Commit(it) => it.is_empty() || it.iter().any(has_value) && !it.iter().any(is_elsewhere),
            Moment::Call(..) => false,
        };
        self.ahead.iter().copied().find(is_reached).map(Pairing::ByValue)
    }

    /// A monitor may also make the step's own call, from another place in the program. But a compiler may copy a loop, so a look
    /// from another place still counts if it finds the record's `arrays`.
    pub fn heed_path(&self, pairing: Pairing, path: CallPath, arrays: &BTreeMap<String, Digest>) -> Pairing {
        let Pairing::ByValue(place) = pairing else { return pairing };
        match &self.record.looks[place] {
            Look { moment: Moment::Call(.., then), arrays: recorded }
                if then.is_apart_from(path) && recorded != arrays =>
            {
                Pairing::ByCount(place)
            }
            _ => pairing,
        }
    }

    fn is_idle(&self, name: &str, digest: &Digest) -> bool {
        self.committed.get(name) == Some(digest)
    }

    /// Those of `arrays` that are not as the checkpoint has them.
    pub fn changed(&self, arrays: &BTreeMap<String, Digest>) -> BTreeSet<String> {
        arrays.iter().filter(|(name, it)| !self.is_idle(name, it)).map(|(name, _)| name.clone()).collect()
    }

    /// For the first commit of the pass. The model's set-up alone may have changed timers and halos.
    pub fn stepping(&self, counters: &[Counter], arrays: &BTreeMap<String, Digest>) -> Stepping {
        let (changed, looks) = (self.changed(arrays), &self.record.looks);
        let has_changed = |then: &Counter| counters.iter().any(|now| now.is(then) && now.changes > 0);
        let mut recorded = looks.iter().flat_map(|look| look.moment.counters()).peekable();
        let has_stepped = match looks.last() {
            Some(_) if recorded.peek().is_some() => recorded.any(has_changed),
            Some(look) => self.changed(&look.arrays).is_subset(&changed),
            None if changed.is_empty() || !counters.is_empty() && !counters.iter().any(has_changed) => {
                return Stepping::LikelyNot;
            }
            None => return Stepping::Likely,
        };
        if has_stepped { Stepping::Yes } else { Stepping::No }
    }

    /// Whether an array that differed at the look before has now become what the record had all the while.
    /// So it is if the checkpoint has an older time level, as after a swap with an array that is not protected.
    fn has_caught_up(&self, place: usize, arrays: &BTreeMap<String, Digest>) -> bool {
        let Some((earlier, look)) = self.deepest.as_ref().filter(|_| !self.is_paired_by_count) else {
            return false;
        };
        self.record.looks[*earlier].arrays.iter().any(|(name, then)| {
            let [was, is, should_be] =
                [&look.arrays, arrays, &self.record.looks[place].arrays].map(|it| it.get(name) == Some(then));
            !was && is && should_be && !self.is_idle(name, then)
        })
    }

    pub fn compare(&mut self, pairing: Pairing, mut arrays: BTreeMap<String, Digest>, find: Find) {
        let (Pairing::ByValue(place) | Pairing::ByCount(place)) = pairing;
        let (moment, is_by_count) =
            (self.record.looks[place].moment.clone(), pairing == Pairing::ByCount(place));
        self.has_lagged |= !is_by_count && self.has_caught_up(place, &arrays);
        if self.has_lagged {
            return;
        }
        if is_by_count {
            arrays.retain(|name, it| {
                it.bytes <= SMALL_BYTES && moment.counters().iter().any(|it| it.name == *name)
            });
        }
        if self.deepest.is_none()
            || (!is_by_count, moment.depth()) >= (!self.is_paired_by_count, self.depth())
        {
            (self.deepest, self.is_paired_by_count) = (Some((place, Look { moment, arrays })), is_by_count);
            let originals = &self.record.preface.originals;
            self.undone = self.set_up.as_ref().map(|it| it.undone(originals, find)).unwrap_or_default();
        }
    }

    /// The arrays whose changing has been compared. One that stood still says nothing of the steps that change it.
    pub fn exercised(&self) -> BTreeSet<String> {
        match self.deepest.as_ref().filter(|_| !self.is_paired_by_count) {
            Some((_, look)) if look.moment.is_enough() => self.changed(&look.arrays),
            _ => BTreeSet::new(),
        }
    }

    /// The arrays that had changed by the last look that was compared, however early that was.
    pub fn touched(&self) -> BTreeSet<String> {
        self.deepest.as_ref().map(|(_, look)| self.changed(&look.arrays)).unwrap_or_default()
    }

    /// Compares this pass with the fresh ones before it. It is called once, when no look can follow.
    pub fn teach(&mut self, lessons: &mut Lessons) {
        let (origin, Some((_, look))) = (self.record.preface.origin, &self.deepest) else { return };
        let suspects =
            self.finding(&lessons.varying, super::watch::is_race(lessons)).suspects.into_iter().collect();
        let first = Trial { origin, passes: 0, look: look.clone(), suspects, at_commit: None };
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
    pub fn teach_at_commit(&self, lessons: &mut Lessons, all: &[Counter], arrays: BTreeMap<String, Digest>) {
        if let Some(mut trial) = lessons.trial.take_if(|it| it.origin == self.record.preface.origin) {
            // Arrays differ of course if the passes commit at different steps.
            if let Some((_, first)) = trial.at_commit.as_ref().filter(|(counters, _)| counters == all) {
                note_variation(lessons, first, arrays.iter());
            }
            trial.at_commit.get_or_insert((all.into(), arrays));
            lessons.trial = Some(trial);
        }
    }

    /// How many changes of a counter this pass has been compared over.
    pub fn depth(&self) -> u64 {
        self.deepest.as_ref().map_or(0, |(_, look)| look.moment.depth())
    }

    fn may_be_elsewhere(&self, name: &str, look: &Look) -> bool {
        matches!(look.moment, Moment::Call(..)) && self.record.preface.moved.contains(name)
    }

    /// The `varying` arrays are left out. In a race, sums may be rounded differently, though all fresh passes happen to agree.
    pub fn finding(&self, varying: &BTreeSet<String>, is_race: bool) -> Finding {
        let Some((place, look)) = self.deepest.as_ref().filter(|_| !self.is_astray) else {
            return Finding { is_doubtful: self.is_astray, ..Finding::default() };
        };
        let mut finding =
            Finding { is_enough: look.moment.is_enough() && !self.is_paired_by_count, ..Finding::default() };
        for (name, then) in &self.record.looks[*place].arrays {
            let Some(now) = look.arrays.get(name) else { continue };
            let was_idle = self.is_idle(name, then);
            if self.may_be_elsewhere(name, look) {
                // It may be memory that the model has left for good.
                finding.is_doubtful |= was_idle && then.bytes > 0 && finding.is_enough || then != now;
            } else if then == now || self.undone.get(name).is_some_and(|it| it.digest == *then) {
                continue;
            } else if was_idle && !finding.is_enough {
                // The counter may be counted up before the step's work, so that no step has been compared.
                continue;
            } else if varying.contains(name) || is_race && then.differs_by_rounding(now) {
                finding.excused.push(name.clone());
            } else {
                finding.suspects.push(name.clone());
            }
        }
        finding
    }

    /// Where the model was at the look that counts.
    pub fn whereabouts(&self) -> String {
        match self.deepest.as_ref().map(|(_, look)| &look.moment) {
            Some(Moment::Call(counters, ..)) => match (counters[0].changes, &counters[0].name) {
                (1, name) => format!("once `{name}` has changed"),
                (changes, name) => format!("after {changes} changes of `{name}`"),
            },
            _ => "at the next commit".into(),
        }
    }
}
