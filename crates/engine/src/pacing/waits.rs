//! Predicts how long a rank will be idle, from the waits of its earlier steps.
//!
//! A *wait* is one blocking call. It passes through [stages](Stage), and the rank is needed at the end of each. Models
//! repeat their steps, so a stage lasts about as long as it did the last few times:
//!
//! ```text
//! | the least that it usually takes | until it is overdue | for as long as it lasts
//! | slices that will end in time    | no bulk work        | any slice
//! ```
//!
//! Where that leaves the link dry, a rank begins its wait with a *shift*, in which any slice may start. All
//! ranks then lose the same part of the step, and not each another part.

use super::limits::{
    CAUTION_PERCENT, DRY_PERCENT, HARMLESS_NS, HASTY_WAITS, LEAST_COMPUTING_NS, LONGEST_GAP_NS, OVERDUE_NS,
    REMEMBERED_WAITS, WAITS_BEFORE_SHIFTS,
};

/// What a blocked rank waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Messages, such as a halo's.
    #[default]
    Messages,
    /// Ranks of its node, whose values it has to send on. The number is that of the step in a small collective's plan.
    Gathering(usize),
    /// Other nodes, or the ranks that deal with them.
    Awaiting(usize),
}

/// How long a slice may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Room {
    Ns(u64),
    Any,
}

/// A running mean and mean deviation, as TCP keeps of its round trips.
#[derive(Clone, Copy, Default)]
struct Estimate {
    mean_ns: u64,
    deviation_ns: u64,
    /// How many samples the mean counts for against a new one.
    weight: u64,
}

impl Estimate {
    fn add(&mut self, sample_ns: u64) {
        let sample_ns = sample_ns.min(LONGEST_GAP_NS);
        if self.weight == 0 {
            self.mean_ns = sample_ns;
        }
        // One stall says little about the next step.
        let (sample_ns, weight) = (sample_ns.min(2 * self.mean_ns + 50_000), self.weight);
        self.deviation_ns = (weight * self.deviation_ns + sample_ns.abs_diff(self.mean_ns)) / (weight + 1);
        self.mean_ns = (weight * self.mean_ns + sample_ns) / (weight + 1);
        self.weight = (weight + 1).min(7);
    }
}

/// Estimates for the keys that were used last.
struct History<K>(Vec<(K, Estimate)>);

impl<K> Default for History<K> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: PartialEq> History<K> {
    fn of(&mut self, key: K) -> &mut Estimate {
        let index = self.0.iter().position(|(known, _)| *known == key).unwrap_or_else(|| {
            self.0.truncate(REMEMBERED_WAITS - 1);
            self.0.push((key, Estimate::default()));
            self.0.len() - 1
        });
        self.0[..=index].rotate_right(1);
        &mut self.0[0].1
    }
}

/// Tells the waits of a step apart: how many requests were made for this one, and for the one before.
type Site = [u64; 2];

#[derive(Default)]
pub(super) struct Waits {
    stages: History<(Site, Stage)>,
    /// From the end of a wait to the start of the next.
    absences: History<Site>,
    coming_absence_ns: u64,
    longest_absence_ns: u64,

    /// How many requests had been made when the present wait began.
    requests: u64,
    site: Site,
    began_ns: u64,
    last_pass_ns: u64,
    stage: Stage,
    stage_began_ns: u64,
    expected: Estimate,
    /// When the present stage will have lasted so long that its end can no longer be predicted.
    pub overdue_ns: u64,
    /// Whether the last pass could start only slices that fit.
    is_fitting: bool,

    /// How many waits have begun since one last had time for all the bulk work.
    waits_behind: u64,
    /// From the start of one wait to the start of the next.
    interval: Estimate,
    /// How far ahead the node's link was booked at the last pass.
    pub booked_ns: u64,
    /// How many more waits will remember that the link has run dry.
    hasty_waits: u64,
    has_played_part: bool,
    shift_end_ns: u64,
}

impl Waits {
    /// Notes a pass of a blocked rank that has made so many `requests`. Returns true once in each wait, as soon as
    /// nobody waits for this rank.
    pub fn note_pass(&mut self, requests: u64, stage: Stage, now_ns: u64) -> bool {
        if (requests, stage) != (self.requests, self.stage) {
            self.stages.of((self.site, self.stage)).add(self.last_pass_ns - self.stage_began_ns);
            if requests != self.requests {
                self.begin_wait(requests, now_ns);
            }
            (self.stage, self.stage_began_ns) = (stage, now_ns);
            self.expected = *self.stages.of((self.site, stage));
        }
        self.last_pass_ns = now_ns;
        !self.is_gathering() && !std::mem::replace(&mut self.has_played_part, true)
    }

    /// Begins a shift of `percent` of the usual time from one wait to the next.
    pub fn begin_shift(&mut self, percent: u64) {
        self.shift_end_ns = self.last_pass_ns + 1 + self.interval.mean_ns * percent / 100;
    }

    /// Counts the time until now as part of the wait. Returns whether its shift goes on.
    pub fn prolong(&mut self, now_ns: u64) -> bool {
        self.last_pass_ns = now_ns;
        now_ns < self.shift_end_ns
    }

    /// Leaves some time that has just passed out of the program's absence.
    pub fn leave_out(&mut self, time_ns: u64) {
        self.last_pass_ns += time_ns;
        self.stage_began_ns += time_ns;
    }

    /// What the present pass has time for.
    pub fn room(&mut self) -> Room {
        let (Estimate { mean_ns, deviation_ns, .. }, now_ns) = (self.expected, self.last_pass_ns);
        let usual_end_ns = self.stage_began_ns + mean_ns;
        self.overdue_ns = usual_end_ns + 2 * deviation_ns + OVERDUE_NS;
        self.is_fitting = (self.shift_end_ns..self.overdue_ns).contains(&now_ns);
        let left_ns = usual_end_ns.saturating_sub(now_ns + deviation_ns * CAUTION_PERCENT / 100);
        if self.is_fitting { Room::Ns(left_ns + HARMLESS_NS) } else { Room::Any }
    }

    fn begin_wait(&mut self, requests: u64, now_ns: u64) {
        self.absences.of(self.site).add(now_ns - self.last_pass_ns);
        let is_dry = self.booked_ns <= self.coming_absence_ns * DRY_PERCENT / 100;
        self.hasty_waits = if is_dry { HASTY_WAITS } else { self.hasty_waits.saturating_sub(1) };
        self.site = [requests - self.requests, self.site[0]];
        self.coming_absence_ns = self.absences.of(self.site).mean_ns;
        self.longest_absence_ns = self.coming_absence_ns.max(faded(self.longest_absence_ns));
        self.interval.add(now_ns - self.began_ns);
        self.waits_behind += 1;
        (self.requests, self.began_ns, self.shift_end_ns, self.has_played_part) =
            (requests, now_ns, 0, false);
    }

    /// Whether the program does more between its waits than call the library.
    pub fn is_computing(&self) -> bool {
        self.longest_absence_ns >= LEAST_COMPUTING_NS
    }

    pub fn is_gathering(&self) -> bool {
        matches!(self.stage, Stage::Gathering(_))
    }

    pub fn has_left_link_dry(&self) -> bool {
        self.hasty_waits > 0
    }

    pub fn is_far_behind(&self) -> bool {
        self.waits_behind > WAITS_BEFORE_SHIFTS
    }

    /// The last pass has found no work, and has left none for lack of time.
    pub fn note_drained(&mut self) {
        if self.is_fitting {
            self.waits_behind = 0;
        }
    }

    pub fn is_stepping(&self, now_ns: u64) -> bool {
        self.requests > 0 && now_ns < self.began_ns + LONGEST_GAP_NS
    }

    /// For how long the program usually computes after the present wait. 0 while this rank has yet to send its part.
    pub fn coming_absence_ns(&self) -> u64 {
        if self.is_gathering() { 0 } else { self.coming_absence_ns }
    }

    /// The longest that the program usually computes between two waits.
    pub fn longest_absence_ns(&self) -> u64 {
        self.longest_absence_ns
    }
}

fn faded(time_ns: u64) -> u64 {
    time_ns - time_ns / 16
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE_NS: u64 = 30_000;
    const STAGE: Stage = Stage::Awaiting(0);

    /// A rank that has taken 100 steps with work left over, and is at the start of the next wait. Returns the time.
    fn after_steps(waits: &mut Waits, wait_ns: u64, computing_ns: u64) -> u64 {
        for step in 0..100 {
            let start_ns = step * (wait_ns + computing_ns);
            waits.note_pass(step + 1, STAGE, start_ns);
            waits.note_pass(step + 1, STAGE, start_ns + wait_ns);
        }
        100 * (wait_ns + computing_ns)
    }

    fn room_at(waits: &mut Waits, now_ns: u64) -> Room {
        waits.note_pass(101, STAGE, now_ns);
        waits.room()
    }

    #[test]
    fn slices_fill_a_wait_stop_before_its_usual_end_and_resume_once_it_is_overdue() {
        let mut waits = Waits::default();
        let start_ns = after_steps(&mut waits, 200_000, 300_000);
        let mut room_after = |time_ns| room_at(&mut waits, start_ns + time_ns);
        assert!(matches!(room_after(0), Room::Ns(200_000..=210_000)));
        assert_eq!(room_after(200_000), Room::Ns(HARMLESS_NS));
        assert_eq!(room_after(650_000), Room::Ns(HARMLESS_NS));
        assert_eq!(room_after(750_000), Room::Any);
        assert!((299_000..=300_000).contains(&waits.coming_absence_ns()));
    }

    #[test]
    fn a_shift_gives_room_to_a_wait_that_has_none_for_a_third_of_the_step() {
        let mut waits = Waits::default();
        let start_ns = after_steps(&mut waits, 1_000, 300_000);
        assert!(matches!(room_at(&mut waits, start_ns), Room::Ns(..SLICE_NS)) && waits.is_far_behind());
        waits.begin_shift(33);
        assert_eq!(room_at(&mut waits, start_ns + 90_000), Room::Any);
        assert_eq!(room_at(&mut waits, start_ns + 110_000), Room::Ns(HARMLESS_NS));
    }

    #[test]
    fn a_wait_is_prolonged_until_its_shift_ends_and_that_is_not_taken_for_computing() {
        let mut waits = Waits::default();
        for step in 1..100 {
            let start_ns = step * 300_000;
            waits.note_pass(step, STAGE, start_ns);
            waits.begin_shift(33);
            assert!(waits.prolong(start_ns + 90_000) && !waits.prolong(start_ns + 299_000));
        }
        assert!(!waits.is_computing());
    }

    #[test]
    fn a_leader_has_played_its_part_only_once_it_has_sent() {
        let mut waits = Waits::default();
        let start_ns = after_steps(&mut waits, 1_000, 300_000);
        assert!(!waits.note_pass(101, Stage::Gathering(0), start_ns));
        assert_eq!(waits.coming_absence_ns(), 0);
        assert!(waits.note_pass(101, STAGE, start_ns + 5_000));
        assert!(!waits.note_pass(101, Stage::Awaiting(1), start_ns + 6_000));
    }
}
