//! Whether a node limps, and whether moving from it has helped. This reads no clock: it is a function of the [`Survey`]s so far.
//!
//! Every sign is a contrast, both with the other nodes and with the job's own past. So neither a machine that is slow as a whole
//! nor a rank that has always had more work is blamed.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::limits::*;

/// A node of the pass's layout.
pub type Node = usize;

/// The node with the most of something, and the most that any other has.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlier {
    pub node: Node,
    pub most: Duration,
    pub next: Duration,
}

/// What all ranks have measured in one *window*, which runs from a commit to a later one.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    pub time: Duration,
    /// The calls of all ranks, which stand for the steps.
    pub calls: u64,
    pub computing: Outlier,
    pub pauses: Outlier,
    /// The only node with a poor link, and the rest of a sentence about that. It is looked for only if the judge [asks](Judge::suspects_link).
    pub link: Option<(Node, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    Cores,
    Link,
    Pauses,
}

/// The windows in a row that blame one node for one thing.
#[derive(Clone, Debug, PartialEq)]
pub struct Case {
    pub node: Node,
    pub ailment: Ailment,
    /// The rest of a sentence about the node.
    pub complaint: String,
    windows: u32,
    time: Duration,
    calls: u64,
    /// What the job has lost in them.
    lost: Duration,
    /// The part of the first window, and of the last, that may have been well.
    margins: [Duration; 2],
}

#[derive(Debug, PartialEq)]
pub enum Ruling {
    Nothing,
    /// The case has lasted for long enough.
    Limps(Case),
    Helped,
    Futile,
}

/// A window in which no node was blamed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Usual {
    /// Seconds for each call.
    pace: f64,
    lead: f64,
}

/// A move that has yet to show whether it helps.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Trial {
    limping_pace: f64,
    ends_at: Duration,
    /// Whether more work on those ranks would have looked the same.
    is_doubtful: bool,
}

/// It is the same on all ranks, and outlives a pass.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Judge {
    /// The time of all windows so far.
    pub clock: Duration,
    usual: Vec<Usual>,
    /// Each pass numbers its nodes anew.
    #[serde(skip)]
    case: Option<Case>,
    trial: Option<Trial>,
    rests_until: Duration,
    futile_moves: u32,
}

impl Survey {
    fn pace(&self) -> f64 {
        self.time.as_secs_f64() / self.calls.max(1) as f64
    }

    fn lead(&self) -> f64 {
        let Outlier { most, next, .. } = self.computing;
        most.div_duration_f64(next.max(Duration::from_micros(1))).clamp(1.0, GREATEST_LEAD)
    }
}

impl Judge {
    fn usual(&self, of: fn(&Usual) -> f64) -> Option<f64> {
        let mut values = Vec::from_iter(self.usual.iter().map(of));
        values.sort_by(f64::total_cmp);
        values.get(values.len().saturating_sub(1) / 2).copied()
    }

    /// How much longer the window has taken than usual, if that is much.
    fn lost_in(&self, survey: &Survey) -> Option<Duration> {
        let slowdown = survey.pace() / self.usual(|it| it.pace)?;
        (slowdown >= SLOWDOWN).then(|| survey.time.mul_f64(1.0 - 1.0 / slowdown))
    }

    /// Whether the job has slowed down, and only a link is left to blame.
    pub fn suspects_link(&self, survey: &Survey) -> bool {
        self.trial.is_none() && self.lost_in(survey).is_some() && self.blame(survey).is_none()
    }

    /// The case of this window alone.
    fn blame(&self, survey: &Survey) -> Option<Case> {
        let Survey { time, calls, computing, pauses, .. } = *survey;
        let case = |node, ailment, lost, complaint| {
            let margins = [time.saturating_sub(lost), Duration::ZERO];
            Some(Case { node, ailment, complaint, windows: 1, time, calls, lost, margins })
        };
        if pauses.most >= time.mul_f64(PAUSED_SHARE) && pauses.most >= pauses.next.mul_f64(PAUSED_LEAD) {
            return case(pauses.node, Ailment::Pauses, pauses.most, "keeps pausing".into());
        }
        let lost = self.lost_in(survey).filter(|lost| pauses.next < *lost / 2)?;
        if survey.lead() >= LEAD_GROWTH * self.usual(|it| it.lead)?
            && computing.most.saturating_sub(computing.next) >= lost / 2
        {
            let complaint = format!("computes {:.1} times as long as any other", survey.lead());
            return case(computing.node, Ailment::Cores, lost, complaint);
        }
        let (node, complaint) = survey.link.clone()?;
        case(node, Ailment::Link, lost, format!("has a link that {complaint}"))
    }

    pub fn hear(&mut self, survey: &Survey) -> Ruling {
        self.clock += survey.time;
        if let Some(trial) = self.trial {
            return self.judge_trial(trial, survey);
        }
        let Some(new) = self.blame(survey) else {
            self.hear_nothing(survey);
            return Ruling::Nothing;
        };
        let case = match self.case.take().filter(|old| (old.node, old.ailment) == (new.node, new.ailment)) {
            None => new,
            Some(old) => Case {
                windows: old.windows + 1,
                time: old.time + new.time,
                calls: old.calls + new.calls,
                lost: old.lost + new.lost,
                margins: [old.margins[0], new.margins[0]],
                ..new
            },
        };
        let has_lasted =
            case.time >= LIMPING_TIME + case.margins[0] + case.margins[1] && case.windows >= LIMPING_WINDOWS;
        let is_resting = self.clock < self.rests_until || self.futile_moves >= FUTILE_MOVES;
        self.case = Some(case.clone());
        if has_lasted && !is_resting { Ruling::Limps(case) } else { Ruling::Nothing }
    }

    /// Only pauses are expected to come and go.
    fn hear_nothing(&mut self, survey: &Survey) {
        if let Some(case) = &mut self.case {
            (case.time, case.calls) = (case.time + survey.time, case.calls + survey.calls);
        }
        self.case.take_if(|it| it.ailment != Ailment::Pauses || it.lost < it.time.mul_f64(PAUSED_SHARE));
        self.usual.push(Usual { pace: survey.pace(), lead: survey.lead() });
        self.usual.drain(..self.usual.len().saturating_sub(USUAL_WINDOWS));
    }

    /// The move counts as futile until it has helped, since a fault or the keepers may undo it unheard.
    pub fn note_move(&mut self, case: &Case) {
        let limping_pace = case.time.as_secs_f64() / case.calls.max(1) as f64;
        let is_doubtful = case.ailment == Ailment::Cores;
        self.trial = Some(Trial { limping_pace, ends_at: self.clock + TRIAL_TIME, is_doubtful });
        (self.case, self.rests_until) = (None, self.clock + REST);
        self.futile_moves += 1;
    }

    pub fn is_trying_move(&self) -> bool {
        self.trial.is_some()
    }

    fn judge_trial(&mut self, trial: Trial, survey: &Survey) -> Ruling {
        if survey.pace() <= HELPED_SHARE * trial.limping_pace {
            (self.trial, self.futile_moves) = (None, self.futile_moves - 1);
            if !trial.is_doubtful {
                self.rests_until = self.clock;
            }
            Ruling::Helped
        } else if self.clock >= trial.ends_at {
            // It is the work that has changed, so this is the usual pace now.
            (self.trial, self.usual) = (None, Vec::new());
            Ruling::Futile
        } else {
            Ruling::Nothing
        }
    }
}

#[cfg(test)]
#[path = "tests.rs"]
mod tests;
