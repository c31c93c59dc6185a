//! A coordinator's calls to each member, and what it may conclude from their going unanswered.

use std::time::Duration;

use shoal_plan::Rank;

use super::{Errand, Message, Standing};
use crate::Fabric;
use crate::datagram::Control;
use crate::host::Host;
use crate::limits::{CALL_BEAT, CHANCES, KNOCK, LAPSE, cold_start, probe_period};
use crate::roster::Roster;

/// A time in milliseconds, in the five bytes that 34 years take. A coordinator keeps four for each member.
#[derive(Clone, Copy, Default)]
struct Moment([u8; 5]);

impl Moment {
    fn new(time: Duration) -> Self {
        let [bytes @ .., _, _, _] = (time.as_millis() as u64).to_le_bytes();
        Self(bytes)
    }

    fn time(self) -> Duration {
        Duration::from_millis(self.0.iter().rfold(0, |higher, &byte| higher << 8 | u64::from(byte)))
    }
}

/// The calls to one member.
#[derive(Clone, Default)]
pub(super) struct Line {
    pub has_answered: bool,
    call_at: Moment,
    knock_at: Moment,
    /// The first call that it has not answered.
    called_at: Option<Moment>,
    /// The first of those that went to it directly, and over a path that had had time to open. Only from then on is
    /// the silence its own. And how many calls there have been since.
    silent_since: Option<Moment>,
    chances: u8,
}

impl Line {
    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.call_at.time()
    }

    pub fn make_due(&mut self) {
        self.call_at = Moment::default();
    }

    pub fn owes_answer(&self) -> bool {
        self.called_at.is_some()
    }

    pub fn is_prompt(&self) -> bool {
        self.has_answered && !self.owes_answer()
    }

    /// Whether it has answered lately, as far as it could have.
    pub fn is_heard(&self, now: Duration, roster: &Roster) -> bool {
        let patience = probe_period(roster.size()) + cold_start(roster.layout().nodes());
        self.has_answered && self.called_at.is_none_or(|then| now < then.time() + patience)
    }

    /// Whether ushers have had their chance.
    pub fn is_overdue(&self, now: Duration, roster: &Roster) -> bool {
        let patience = probe_period(roster.size()) / 2 + cold_start(roster.layout().nodes());
        self.called_at.is_some_and(|then| now >= then.time() + patience)
    }

    pub fn has_lapsed<F: Fabric>(&self, host: &Host<F>) -> bool {
        self.silent_since.is_some_and(|since| host.has_expired(since.time(), LAPSE))
    }

    pub fn is_silent<F: Fabric>(&self, host: &Host<F>, patience: Duration) -> bool {
        self.chances > CHANCES
            && self.silent_since.is_some_and(|since| host.has_expired(since.time(), patience))
    }

    /// Returns the length of the silence that has ended.
    pub fn note_answer(&mut self, now: Duration) -> Duration {
        let silence = self.silent_since.map_or(Duration::ZERO, |since| now - since.time());
        self.has_answered = true;
        self.hang_up();
        silence
    }

    /// It owes no answer, so its silence means nothing.
    pub fn hang_up(&mut self) {
        (self.called_at, self.silent_since, self.chances) = (None, None, 0);
    }

    /// Books a call to `rank`, and if that has long been silent asks whether it still exists.
    pub fn note_call<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        standing: &Standing,
        rank: Rank,
        is_direct: bool,
    ) {
        let (roster, now) = (standing.roster, host.clock);
        let (period, process) = (probe_period(roster.size()), roster.members.process(rank));
        let called_at = self.called_at.get_or_insert(Moment::new(now)).time();
        self.call_at = Moment::new(now + period / 2);
        if !is_direct || now < called_at + cold_start(roster.layout().nodes()) {
            return;
        }
        if now >= self.knock_at.time().max(called_at + period / 4) && rank != roster.rank {
            self.knock_at = Moment::new(now + KNOCK);
            host.fabric.knock(process);
        }
        self.chances = self.chances.saturating_add(1);
        host.note_silence(process, self.silent_since.get_or_insert(Moment::new(now)).time());
        // The accused have little time, so they get as many chances in it as the others do in theirs.
        if !self.has_answered && standing.is_accused(rank) {
            self.call_at = Moment::new(now + 2 * CALL_BEAT);
        }
    }
}

/// Sends a message to some members of one node, through each of `ushers` or else directly. Returns how many datagrams
/// that took.
pub(super) fn dispatch<F: Fabric>(
    host: &mut Host<F>,
    roster: &Roster,
    ranks: &[Rank],
    ushers: &[Rank],
    (number, message): (u64, &Message),
) -> usize {
    if ushers.is_empty() {
        for rank in ranks.repeat(message.copies()) {
            roster.post(host, rank, Control::Agreement { number, message: message.clone() });
        }
        return ranks.len();
    }
    for usher in ushers.repeat(message.copies()) {
        let locals = ranks.iter().map(|&rank| roster.layout().local_of(rank)).collect();
        let errand = Errand::Order { locals, message: message.clone() };
        roster.post(host, usher, Control::Errand { number, errand });
    }
    ushers.len()
}
