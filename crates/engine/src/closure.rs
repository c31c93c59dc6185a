//! Closing a group, and telling everybody.
//!
//! An error needs no consensus. Each member that learns of one repeats it to its
//! [confidants](Roster::confidants) until they answer, so no member's loss can stop the news.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use crate::Fabric;
use crate::datagram::Control;
use crate::error::Failure;
use crate::host::Host;
use crate::limits::{FLOOD, cold_start, probe_period};
use crate::roster::Roster;

/// Why a group refuses collectives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Verdict {
    /// The first that this member learnt of.
    pub failure: Failure,
    /// Point to point is refused too.
    pub revoked: bool,
}

#[derive(Default)]
pub(crate) struct Closure {
    pub verdict: Option<Verdict>,
    /// Another group spreads the news for this one, which is an annex or a side of one.
    pub is_quiet: bool,
    untold: Vec<Rank>,
    since: Duration,
    repeat_at: Duration,
}

impl Closure {
    /// Takes in a verdict, and starts to spread it if it is news. Returns whether it was.
    pub fn record<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster, verdict: Verdict) -> bool {
        if self.verdict.is_some_and(|known| known.revoked >= verdict.revoked) {
            return false;
        }
        self.verdict = Some(Verdict { revoked: verdict.revoked, ..self.verdict.unwrap_or(verdict) });
        host.has_new_verdict = true;
        if !self.is_quiet {
            host.read_clock();
            (self.untold, self.since, self.repeat_at) = (roster.confidants(), host.clock, host.clock);
            self.spread(host, roster);
        }
        true
    }

    /// Closes the group without telling anybody.
    pub fn seal(&mut self, failure: Failure) {
        *self = Self { verdict: Some(Verdict { failure, revoked: true }), ..Self::default() };
    }

    /// Notes what a neighbour knows, which has been recorded here already.
    pub fn hear<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &Roster,
        from: Rank,
        theirs: Verdict,
        is_answer: bool,
    ) {
        let Some(verdict) = self.verdict else { return };
        if theirs.revoked == verdict.revoked {
            self.untold.retain(|&rank| rank != from);
        }
        if !is_answer {
            roster.post(host, from, Control::Closed { verdict, is_answer: true });
        }
    }

    pub fn is_spreading(&self) -> bool {
        !self.untold.is_empty()
    }

    pub fn spread<F: Fabric>(&mut self, host: &mut Host<F>, roster: &Roster) {
        let Some(verdict) = self.verdict.filter(|_| host.clock >= self.repeat_at) else { return };
        self.repeat_at =
            host.clock + probe_period(roster.size()) / 2 + cold_start(roster.layout().nodes()) / 4;
        let in_time = host.clock < self.since + FLOOD;
        self.untold.retain(|&rank| in_time && !host.failed.contains_key(&roster.members.process(rank)));
        for &rank in &self.untold {
            roster.post(host, rank, Control::Closed { verdict, is_answer: false });
        }
    }
}
