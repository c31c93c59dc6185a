//! Knowing when others may have gone on without this process.
//!
//! Nobody is left out without seconds of silence. So a process that has never been out of touch with those that it
//! finds dead knows that they did not first leave it out and finish. One that has is *estranged* from them, until they
//! answer a question asked since, and their deaths make no quorum.
//!
//! A wait notices silence by itself. To notice it while computing, each member of a group that makes no calls hails
//! a *partner* on the next node once a second. Any partition cuts that ring, and answers pass the news along it.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::datagram::Datagram;
use crate::group::Tenure;
use crate::host::Host;
use crate::limits::{ABSENCE, HAIL_PERIOD, HAIL_RETRY, KNOCK, LAPSE, LONGEST_GAP, SOUGHT};
use crate::roster::Roster;
use crate::runs::Runs;
use crate::{Engine, Fabric, GroupId, Process};

pub(crate) struct Contact {
    /// Each partner, and since when it has owed an answer.
    partners: FxHashMap<Process, Option<Duration>>,
    /// Each process with which contact has lapsed, either way, and when that was last found.
    estranged: FxHashMap<Process, Duration>,
    /// When one of those last answered anything.
    reunited_at: Option<Duration>,
    round_at: Duration,
    retry_at: Duration,
    seek_at: Duration,
    /// How many hails the estranged have had. They take turns if they are many.
    seekings: usize,
}

impl Contact {
    /// Starting up was contact, so the first round can wait.
    pub fn new() -> Self {
        let (partners, estranged, reunited_at, retry_at, seek_at) = Default::default();
        Self { partners, estranged, reunited_at, round_at: HAIL_PERIOD, retry_at, seek_at, seekings: 0 }
    }

    pub fn is_estranged(&self, process: Process) -> bool {
        self.estranged.contains_key(&process)
    }

    pub fn estranged(&self) -> impl Iterator<Item = Process> {
        self.estranged.keys().copied()
    }

    pub fn estrange(&mut self, process: Process, now: Duration) {
        self.estranged.insert(process, now);
    }

    pub fn note_answer(&mut self, from: Process, now: Duration) {
        if self.is_estranged(from) {
            self.reunited_at = Some(now);
        }
    }

    /// Whether a lapse has just ended, so that the silences which this process has found may have been its own doing.
    pub fn was_cut_off(&self, now: Duration) -> bool {
        self.reunited_at.is_some_and(|then| now < then + ABSENCE)
    }

    /// This process has not run for long enough to have been missed.
    pub fn note_suspension(&mut self, now: Duration) {
        for (&partner, debt) in &mut self.partners {
            *debt = Some(now);
            self.estranged.insert(partner, now);
        }
    }
}

impl<F: Fabric> Host<F> {
    /// Notes that `process` has not answered since `since`, and tells it so if that is long.
    pub fn note_silence(&mut self, process: Process, since: Duration) {
        if self.has_expired(since, LAPSE) && process != self.job.me {
            self.contact.estrange(process, self.clock);
            self.post(process, &Datagram::YouAreMissed);
        }
    }

    pub fn answer_hail(&mut self, from: Process, asked_at: Duration) {
        let mut estranged: Vec<_> = self.contact.estranged().collect();
        estranged.sort_unstable();
        self.post(from, &Datagram::Here { asked_at, estranged: estranged.into_iter().collect() });
    }

    /// Takes the answer to a hail. A partner's lapses become this process's own, which may outlive it.
    pub fn hear_here(&mut self, from: Process, asked_at: Duration, estranged: &Runs) {
        self.contact.note_answer(from, self.clock);
        self.confirmations.note_answer(from, asked_at);
        if self.contact.estranged.get(&from).is_some_and(|&since| since <= asked_at) {
            self.contact.estranged.remove(&from);
        }
        let debt = self.contact.partners.get_mut(&from);
        if debt.and_then(|debt| debt.take_if(|since| *since <= asked_at)).is_none() {
            return;
        }
        let mut hails = 0;
        for process in estranged.below(self.job.nodes.len()) {
            if process != self.job.me && !self.contact.is_estranged(process) {
                self.contact.estrange(process, self.clock);
                // At once, or a lapse that has ended could go round the ring for ever.
                if hails < SOUGHT {
                    self.hail(process);
                    hails += 1;
                }
            }
        }
    }

    /// Starts watching over a group, or over what is left of it.
    pub fn take_partner(&mut self, roster: &Roster) {
        if let Some(partner) = self.partner_in(roster) {
            self.contact.partners.entry(partner).or_default();
        }
    }

    /// The member in this one's place on the next node, or the first after it that has not failed.
    fn partner_in(&self, roster: &Roster) -> Option<Process> {
        // Nothing hangs on the job's own agreement, and its idle spares are to be left in peace.
        if roster.id == GroupId::JOB || !self.job.timeouts {
            return None;
        }
        let layout = roster.layout();
        let (home, place) = (layout.node_of(roster.rank), layout.local_of(roster.rank));
        let members_on = |node| {
            let count = layout.locals(node);
            (0..count).map(move |step| roster.members.process(layout.rank_at(node, (place + step) % count)))
        };
        (1..layout.nodes())
            .flat_map(|step| members_on((home + step) % layout.nodes()))
            .find(|process| !self.failed.contains_key(process))
    }

    fn hail(&mut self, process: Process) {
        if !self.failed.contains_key(&process) {
            self.post(process, &Datagram::Hail { asked_at: self.clock });
        }
    }

    /// Hails the partners that owe an answer and, less often, the estranged. Returns whether there are any.
    fn repeat_hails(&mut self) -> bool {
        let (now, contact) = (self.clock, &mut self.contact);
        let lives = |process: &Process| !self.failed.contains_key(process);
        let owing = contact.partners.iter().filter_map(|(&partner, &since)| Some((partner, since?)));
        let owing: Vec<_> = owing.filter(|(partner, _)| lives(partner)).collect();
        let sought: Vec<_> = contact.estranged().filter(lives).collect();
        let is_due = |at: &mut Duration, period| (now >= *at).then(|| *at = now + period).is_some();
        let (retries, seeks) =
            (is_due(&mut contact.retry_at, HAIL_RETRY), is_due(&mut contact.seek_at, KNOCK));
        for &(partner, since) in &owing {
            if seeks || retries && !self.contact.is_estranged(partner) {
                self.note_silence(partner, since);
                self.hail(partner);
                // A death must be confirmed before its silence passes for a lapse.
                if self.has_expired(since, KNOCK) {
                    self.fabric.knock(partner);
                }
            }
        }
        if seeks {
            let (first, count) = (self.contact.seekings, sought.len().min(SOUGHT));
            (first..first + count).for_each(|turn| self.hail(sought[turn % sought.len()]));
            self.contact.seekings += count;
        }
        !(owing.is_empty() && sought.is_empty())
    }
}

impl<F: Fabric> Engine<F> {
    /// Returns how soon it must be called again.
    pub(crate) fn keep_in_touch(&mut self) -> Option<Duration> {
        if self.host.clock >= self.host.contact.round_at {
            self.begin_round();
        }
        let is_hailing = self.host.repeat_hails();
        let Host { contact, clock, .. } = &self.host;
        let patience = if is_hailing { HAIL_RETRY } else { LONGEST_GAP };
        (is_hailing || !contact.partners.is_empty()).then(|| patience.min(contact.round_at - *clock))
    }

    /// Chooses the partners anew. Each owes an answer, unless collectives with it have been going on.
    fn begin_round(&mut self) {
        let Self { host, groups, .. } = self;
        let (mut stepping, mut partners) = (Vec::new(), Vec::new());
        for group in groups.values_mut().filter(|group| group.tenure == Tenure::InUse) {
            let calls = std::mem::replace(&mut group.calls_at_last_round, group.collectives.calls);
            if calls != group.collectives.calls && group.closure.verdict.is_none() {
                stepping.push(&group.roster.members);
            }
            partners.extend(host.partner_in(&group.roster));
        }
        let debt = |partner| {
            let is_in_step = stepping.iter().any(|members| members.rank_of(partner).is_some());
            host.contact.partners.get(&partner).copied().flatten().or((!is_in_step).then_some(host.clock))
        };
        host.contact.partners = partners.into_iter().map(|partner| (partner, debt(partner))).collect();
        host.contact.round_at = host.clock + HAIL_PERIOD;
    }
}
