//! Proving that a wait for any of several messages can end only with the failure of one whose peer has left.
//!
//! Such a request may yet be cancelled, once another of the wait has ended. So it fails only if the others never will,
//! because all the live ranks that they need are blocked for good. The proof is a *survey*: the diffusing computation of
//! Chandy, Misra and Haas (Distributed deadlock detection, 1983, section 4).
//!
//! A process is *stuck* if its only caller blocks on unmatched messages or in a probe, and its engine has nothing to do unless a frame
//! comes. The surveyor *queries* those that it waits for. One that is stuck passes its first query on in the same way, and
//! *confirms* it once all of those have confirmed. Later queries of that survey it confirms at once. Any other process
//! says nothing, and one that has since sent or taken a frame, or started or ended a request, drops the survey.
//!
//! A confirmation travels behind all that its author has sent. So whoever was the first to stir after joining a survey that
//! succeeds would have been woken by one that had stirred earlier still. There is none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

use super::Answer;
use crate::group::{Counterpart, Group};
use crate::host::Host;
use crate::limits::{JOINED_SURVEYS, SURVEY_DELAY, SURVEY_LIFE, SURVEYED_PEERS};
use crate::{Engine, Fabric, GroupId, Process, Request};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SurveyName {
    surveyor: Process,
    number: u64,
}

/// The history of a process's requests, and its count of point-to-point frames. Neither changes while it is stuck.
type Activity = (u64, u64);

/// The group and the source of the probe in which the caller is blocked, if it is.
type Probe = Option<(GroupId, Option<Rank>)>;

/// One process's part in a survey.
struct Survey {
    number: u64,
    heard_at: Duration,
    /// Whose queries it has yet to confirm, other than its parent's.
    askers: Vec<Process>,
    joined: Option<Joined>,
}

struct Joined {
    activity: Activity,
    /// Whose query it has passed on, until it has confirmed that. The surveyor is its own parent.
    parent: Option<Process>,
    unconfirmed: BTreeSet<Process>,
    /// Those that it queries once these have confirmed. So one that is not stuck spares most of the others their query.
    unasked: Vec<Process>,
}

#[derive(Default)]
pub(crate) struct Surveys {
    /// The latest of each surveyor. If there are too many, the lowest surveyors go on.
    open: BTreeMap<Process, Survey>,
    begun: u64,
    /// The history of requests at the last beat, since when it has been so, and when to begin a survey if it stays so.
    history: u64,
    idle_since: Duration,
    next_at: Duration,
}

impl Surveys {
    pub fn is_any_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn beat(&mut self, history: u64, now: Duration) {
        if std::mem::replace(&mut self.history, history) != history {
            (self.idle_since, self.next_at) = (now, now);
        }
        self.open.retain(|_, survey| now < survey.heard_at + SURVEY_LIFE);
    }

    pub fn hear_query(&mut self, from: Process, SurveyName { surveyor, number }: SurveyName, now: Duration) {
        let fresh = || Survey { number, heard_at: now, askers: Vec::new(), joined: None };
        let survey = self.open.entry(surveyor).or_insert_with(fresh);
        if survey.number < number {
            *survey = fresh();
        }
        if survey.number == number {
            survey.askers.push(from);
        }
        if self.open.len() > JOINED_SURVEYS {
            self.open.pop_last();
        }
    }

    pub fn hear_confirmation(&mut self, from: Process, SurveyName { surveyor, number }: SurveyName) {
        let survey = self.open.get_mut(&surveyor).filter(|survey| survey.number == number);
        if let Some(joined) = survey.and_then(|survey| survey.joined.as_mut()) {
            joined.unconfirmed.remove(&from);
        }
    }
}

/// What a stuck caller's requests wait for.
#[derive(Default)]
struct Impasse {
    live_peers: BTreeSet<Process>,
    /// The first whose peer has left.
    orphan: Option<Request>,
    /// One could come from any of over [`SURVEYED_PEERS`]. The process then takes part in its own surveys only.
    is_wide: bool,
}

impl Impasse {
    /// Lists at `most` so many of those that could match a request. Returns whether there are any.
    fn add<F: Fabric>(&mut self, group: &Group<F>, counterpart: Counterpart, most: usize) -> bool {
        let peers = group.live_peers(counterpart, most);
        self.is_wide |= peers.len() > SURVEYED_PEERS;
        self.live_peers.extend(peers.iter().map(|&peer| group.roster.members.process(peer)));
        !peers.is_empty()
    }
}

impl<F: Fabric> Engine<F> {
    /// For a caller that is about to insist, but may return with its requests still pending. It is not stuck.
    pub fn drop_surveys(&mut self) {
        self.host.surveys.open.clear();
    }

    /// For a caller that is blocked on any of `requests`, or in a `probe`. It begins a survey each time that its idleness has doubled.
    pub(super) fn look_for_deadlock(
        &mut self,
        requests: impl Iterator<Item = Request> + Clone,
        probe: Probe,
        has_several: bool,
    ) {
        let Host { surveys, clock, requests: all, job, anybody_spent, .. } = &mut self.host;
        let (idle_for, me) = (*clock - surveys.idle_since, job.me);
        if surveys.history != all.history() || idle_for < SURVEY_DELAY {
            return;
        }
        if has_several && *anybody_spent && *clock >= surveys.next_at {
            surveys.next_at = *clock + idle_for.min(SURVEY_LIFE);
            if self.impasse(requests.clone(), probe).is_some_and(|impasse| impasse.orphan.is_some()) {
                let Host { surveys, clock, .. } = &mut self.host;
                surveys.begun += 1;
                surveys.hear_query(me, SurveyName { surveyor: me, number: surveys.begun }, *clock);
            }
        }
        self.take_part_in_surveys(requests, probe);
    }

    /// For a caller that is blocked on any of `requests` or in a `probe`, or with neither for a process that is finalizing.
    pub(super) fn take_part_in_surveys(&mut self, requests: impl Iterator<Item = Request>, probe: Probe) {
        let is_due = |survey: &Survey| {
            !survey.askers.is_empty()
                || survey.joined.as_ref().is_some_and(|it| it.parent.is_some() && it.unconfirmed.is_empty())
        };
        if !self.host.surveys.open.values().any(is_due) {
            return;
        }
        let Some(Impasse { live_peers, orphan, is_wide }) = self.impasse(requests, probe) else {
            return self.drop_surveys();
        };
        let frames = self.groups.values().map(|it| it.roster.posted_frames + it.roster.taken_frames).sum();
        let (host, mut is_proven) = (&mut self.host, false);
        let mut open = std::mem::take(&mut host.surveys.open);
        let (activity, me) = ((host.requests.history(), frames), host.job.me);
        open.retain(|&surveyor, survey| {
            let name = SurveyName { surveyor, number: survey.number };
            let joined = survey.joined.get_or_insert_with(|| {
                // Each begins with those after itself, or all would query the same ones.
                let unasked = live_peers.range(me..).chain(live_peers.range(..me)).rev().copied().collect();
                Joined { activity, parent: survey.askers.pop(), unconfirmed: BTreeSet::new(), unasked }
            });
            if joined.activity != activity || is_wide && surveyor != me {
                return false;
            }
            if joined.unconfirmed.is_empty() {
                let rest = joined.unasked.len().saturating_sub(SURVEYED_PEERS);
                for peer in joined.unasked.drain(rest..) {
                    host.send_answer(peer, GroupId::JOB, &Answer::Query(name));
                    joined.unconfirmed.insert(peer);
                }
            }
            let parent = joined.parent.take_if(|_| joined.unconfirmed.is_empty());
            is_proven |= parent == Some(me);
            for asker in survey.askers.drain(..).chain(parent) {
                host.send_answer(asker, GroupId::JOB, &Answer::Stuck(name));
            }
            true
        });
        host.surveys.open = open;
        if is_proven {
            self.give_up_if_hopeless(orphan);
        }
    }

    /// `None` unless the process is stuck in its wait for any of `requests`, or in its `probe`.
    fn impasse(&self, requests: impl Iterator<Item = Request>, probe: Probe) -> Option<Impasse> {
        let host = &self.host;
        let is_at_rest = host.requests.woken.is_empty()
            && host.loopback.is_empty()
            && host.job.message_deadline.is_none()
            && self.groups.values().all(|group| group.is_at_rest());
        if !is_at_rest {
            return None;
        }
        let groups = self.groups.values().filter(|group| group.roster.id != GroupId::JOB);
        let unmatched: FxHashMap<_, _> = groups.flat_map(|group| group.unmatched()).collect();
        let mut impasse = Impasse::default();
        // Unless it is a surveyor, one more is enough to show that it is wide.
        let most = if host.surveys.open.contains_key(&host.job.me) { usize::MAX } else { SURVEYED_PEERS + 1 };
        // Very many requests may be for any rank of one group.
        let mut has_hope = FxHashMap::default();
        for request in requests.filter(|&request| Some(request) != self.finalizing) {
            let (id, counterpart) = (host.requests.pending_in(request)?, *unmatched.get(&request)?);
            if !*has_hope
                .entry((id, counterpart))
                .or_insert_with(|| impasse.add(&self.groups[&id], counterpart, most))
            {
                impasse.orphan.get_or_insert(request);
            }
        }
        if let Some((id, source)) = probe {
            impasse.add(
                self.groups.get(&id).filter(|_| id != GroupId::JOB)?,
                Counterpart::Sender(source),
                most,
            );
        }
        impasse.live_peers.remove(&host.job.me);
        (!host.fabric.has_other_callers()).then_some(impasse)
    }
}
