//! Whether a node that hears the others can exchange data with none of them, and since when.
//!
//! The node's processes find that out by their checks. But checks also fail while the node is *away*: paused, or deaf. Silence
//! explains those, so the node takes part as soon as it is back, and only the checks that fail afterwards cut it off.
//!
//! Its heartbeats meanwhile would put off the others' errors by the whole absence. So while its checks go on failing though its
//! pings are answered promptly, it says that it has been [stuck](super::status::Status::stuck) since it went away.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_wire::limits::SILENCE;

use super::limits::{FAILING_CHECKS, LONGEST_GAP, PROMPT_ANSWER, QUIET, SUSPICION};

/// How a node's latest checks have gone. In each it tries to exchange packets of full size with some other node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Checks {
    /// None has been made lately, or the first has only just begun.
    #[default]
    Unknown,
    /// Data has just passed.
    Passed,
    /// One is overdue.
    Overdue,
    /// Several in a row are.
    Failing,
}

/// Times are on the agent's clock.
#[derive(Default, Serialize, Deserialize)]
pub struct Isolation {
    /// When an answer to a ping last came, and when the latest ping to be answered promptly had left.
    answered_at: Duration,
    prompt_at: Duration,
    /// How long the latest answer took.
    round_trip: Duration,
    /// When the checks were last not [failing](Checks::Failing).
    hopeful_at: Duration,
    /// The latest absence, until a check passes or it is clear that none is being made.
    absence: Option<Absence>,
    /// Whether the node keeps its heartbeats to itself.
    pub is_cut_off: bool,
    /// For how long all of its processes are to be listed as stuck.
    pub stuck_for: Option<Duration>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Absence {
    /// Unlike the clock, these count pauses in full.
    since_start: Duration,
    length: Duration,
    ended_at: Duration,
}

impl Isolation {
    pub fn note_answer(&mut self, asked_at: Duration, clock: Duration) {
        (self.answered_at, self.round_trip) = (clock, clock - asked_at);
        if self.round_trip <= PROMPT_ANSWER {
            self.prompt_at = asked_at;
        }
    }

    /// `gap` is the time since the agent's last run.
    pub fn advance(&mut self, checks: Checks, gap: Duration, clock: Duration) {
        if let Some(absence) = &mut self.absence {
            absence.since_start += gap;
        }
        if gap > LONGEST_GAP || clock >= self.answered_at + QUIET {
            let since_start = self.absence.map_or(gap.max(clock - self.answered_at), |it| it.since_start);
            self.absence = Some(Absence { since_start, length: since_start, ended_at: clock });
        } else if checks == Checks::Passed {
            self.absence = None;
        }
        self.absence.take_if(|it| checks == Checks::Unknown && clock >= it.ended_at + SUSPICION);
        if checks != Checks::Failing {
            self.hopeful_at = clock;
        }
        // A check takes three round trips, and one that is slow has not failed.
        let time_to_pass = (4 * self.round_trip).clamp(FAILING_CHECKS, 2 * FAILING_CHECKS);
        let began_at = self.hopeful_at.saturating_sub(FAILING_CHECKS);
        let counted_from = self.absence.map_or(began_at, |it| began_at.max(it.ended_at));
        self.is_cut_off = checks == Checks::Failing && clock >= counted_from + time_to_pass;
        let is_in_vain = matches!(checks, Checks::Overdue | Checks::Failing);
        // After a longer absence the others have had their error, or were suspended too.
        let counts = |it: &Absence| it.length < SILENCE && self.prompt_at >= it.ended_at;
        self.stuck_for = self.absence.filter(|it| is_in_vain && counts(it)).map(|it| it.since_start);
    }
}
