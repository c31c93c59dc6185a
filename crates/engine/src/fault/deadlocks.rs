//! Proving that a wait for any of several messages can end only with the failure of one whose peer has left.
//!
//! Such a request may yet be cancelled, once another of the wait has ended. So it fails only if the others never will,
//! because all the live ranks that they need are blocked for good. The proof is a *survey*: the diffusing computation of
//! Chandy, Misra and Haas (Distributed deadlock detection, 1983, section 4).
//!
//! A process is *stuck* if its only caller blocks on unmatched messages, and its engine has nothing to do unless a frame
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

use super::Answer;
use crate::host::Host;
use crate::limits::{JOINED_SURVEYS, SURVEY_DELAY, SURVEY_LIFE, SURVEYED_WILDCARD_PEERS};
use crate::{Engine, Fabric, GroupId, Process, Request};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SurveyName {
    surveyor: Process,
    number: u64,
}

/// The history of a process's requests, and its count of point-to-point frames. Neither changes while it is stuck.
type Activity = (u64, u64);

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
}

impl<F: Fabric> Engine<F> {
    /// For a caller that is about to insist, but may return with its requests still pending. It is not stuck.
    pub fn drop_surveys(&mut self) {
        self.host.surveys.open.clear();
    }

    /// For a caller that is blocked on any of `requests`. It begins a survey each time that its idleness has doubled.
    pub(super) fn look_for_deadlock(
        &mut self,
        requests: impl Iterator<Item = Request> + Clone,
        has_several: bool,
    ) {
        let Host { surveys, clock, requests: all, job, anybody_spent, .. } = &mut self.host;
        let (idle_for, me) = (*clock - surveys.idle_since, job.me);
        if surveys.history != all.history() || idle_for < SURVEY_DELAY {
            return;
        }
        if has_several && *anybody_spent && *clock >= surveys.next_at {
            surveys.next_at = *clock + idle_for.min(SURVEY_LIFE);
            if self.impasse(requests.clone()).is_some_and(|impasse| impasse.orphan.is_some()) {
                let Host { surveys, clock, .. } = &mut self.host;
                surveys.begun += 1;
                surveys.hear_query(me, SurveyName { surveyor: me, number: surveys.begun }, *clock);
            }
        }
        self.take_part_in_surveys(requests);
    }

    /// For a caller that is blocked on any of `requests`, or with none for a process that is finalizing.
    pub(super) fn take_part_in_surveys(&mut self, requests: impl Iterator<Item = Request>) {
        let is_due = |survey: &Survey| {
            !survey.askers.is_empty()
                || survey.joined.as_ref().is_some_and(|it| it.parent.is_some() && it.unconfirmed.is_empty())
        };
        if !self.host.surveys.open.values().any(is_due) {
            return;
        }
        let Some(Impasse { live_peers, orphan }) = self.impasse(requests) else {
            return self.drop_surveys();
        };
        let frames = self.groups.values().map(|it| it.roster.posted_frames + it.roster.taken_frames).sum();
        let (host, mut is_proven) = (&mut self.host, false);
        let mut open = std::mem::take(&mut host.surveys.open);
        let (activity, me) = ((host.requests.history(), frames), host.job.me);
        open.retain(|&surveyor, survey| {
            let name = SurveyName { surveyor, number: survey.number };
            let joined = survey.joined.get_or_insert_with(|| {
                for &peer in &live_peers {
                    host.send_answer(peer, GroupId::JOB, &Answer::Query(name));
                }
                Joined { activity, parent: survey.askers.pop(), unconfirmed: live_peers.clone() }
            });
            if joined.activity != activity {
                return false;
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

    /// `None` unless the process is stuck in its wait for any of `requests`.
    fn impasse(&self, requests: impl Iterator<Item = Request>) -> Option<Impasse> {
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
        for request in requests.filter(|&request| Some(request) != self.finalizing) {
            let group = &self.groups[&host.requests.pending_in(request)?];
            let peers = group.live_peers(*unmatched.get(&request)?, SURVEYED_WILDCARD_PEERS)?;
            impasse.orphan = impasse.orphan.or(peers.is_empty().then_some(request));
            impasse.live_peers.extend(peers.into_iter().map(|peer| group.roster.members.process(peer)));
        }
        impasse.live_peers.remove(&host.job.me);
        (!host.fabric.has_other_callers()).then_some(impasse)
    }
}
