//! The promises that only the whole history can show: errors and votes on time, no hang, no false alarm, and no
//! healthy rank pushed out. Each oracle panics if its promise was broken.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_engine::{Error, ErrorKind, Process};

use super::Tally;
use super::budget::control_stays_within_budget;
use super::history::{Activity, History, Incident, Meeting, TeamId, Verdict, Wait};
use super::pace::Pace;
use super::schedule::Fault;
use super::troubles::{PROMISED, Troubles};
use crate::fabric::PacketCounts;

/// Less than it takes a rank and its node's agent to hear from each other.
const INSTANT: Duration = Duration::from_micros(200);

/// "Agree, shrink and rebuild return within 30 seconds of the last survivor's entry or the last fault."
const PROMISED_FOR_VOTES: Duration = Duration::from_secs(30);

/// A history, and what is worked out from it once because thousands of waits ask for it.
struct Judge<'a> {
    history: &'a History,
    troubles: BTreeMap<TeamId, Troubles<'a>>,
    /// The times at which each meeting was entered, in order.
    entries: FxHashMap<Meeting, Vec<Duration>>,
    /// When each process last entered a collective or a vote that then succeeded.
    went_on_at: FxHashMap<Process, Duration>,
}

pub fn judge(
    history: &History,
    survivors: &[Process],
    pace_in_weather: Option<Pace>,
    control: &[[PacketCounts; 2]],
) -> Tally {
    nobody_hangs(history, survivors);
    let judge = Judge::new(history);
    let mut tally = Tally {
        seeds: 1,
        faults: history.incidents.len(),
        recoveries: history.generations().count() - 1,
        recruits: history.workers().count()
            - history.generations().next().map_or(0, |team| team.members.len()),
        outcasts: history.outcasts.len(),
        most_processes: history.nodes.len(),
        control_packets_per_second: control_stays_within_budget(history, control),
        ..Tally::default()
    };
    for wait in &history.waits {
        let Some((ended_at, result)) = &wait.end else { continue };
        if let Err(error) = result {
            judge.error_has_a_cause(wait, *ended_at, error);
            judge.who_is_out_stays_out(wait.process, *ended_at, error);
        }
        match wait.activity {
            Activity::Collective | Activity::Message(_) => {
                let mut time = judge.time_past_due(wait, *ended_at);
                if let Some(pace) = &pace_in_weather {
                    let due = *ended_at - time;
                    let sound_until = match result {
                        Ok(()) => *ended_at,
                        Err(error) => judge.first_cause(wait, *ended_at, error).map_or(due, |at| at.max(due)),
                    };
                    pace.is_kept(history, wait, due..sound_until);
                    time = *ended_at - sound_until;
                }
                assert!(time <= PROMISED, "an answer came {time:?} after it was due: {wait:?}");
                *if result.is_ok() { &mut tally.successes } else { &mut tally.errors } += 1;
                tally.slowest_error =
                    tally.slowest_error.max(if result.is_err() { time } else { Duration::ZERO });
            }
            Activity::Vote => {
                let time = judge.time_in_vote(wait, *ended_at);
                assert!(
                    time <= PROMISED_FOR_VOTES,
                    "a vote ended {time:?} after the last entry or fault: {wait:?}"
                );
                tally.slowest_vote = tally.slowest_vote.max(time);
            }
            Activity::Finalize => {}
        }
    }
    history.verdicts.iter().for_each(|verdict| judge.only_the_troubled_are_failed(verdict));
    history.surrenders.iter().for_each(|&(team, at)| judge.only_a_broken_link_defeats_rebuilding(team, at));
    tally
}

/// Every process ends, but for an idle spare that the news of the end may not have reached.
fn nobody_hangs(history: &History, survivors: &[Process]) {
    let ended_well =
        |wait: &Wait| wait.activity == Activity::Finalize && matches!(wait.end, Some((_, Ok(()))));
    let hides_news =
        |incident: &Incident| !incident.is_harmless() && !matches!(incident.fault, Fault::Kill(_));
    let spares_must_know = history.waits.iter().any(ended_well) && !history.incidents.iter().any(hides_news);
    for &process in survivors {
        let wait = || history.waits.iter().rfind(|wait| wait.process == process);
        assert!(!history.has_worked[process], "a process hangs: {:?}", wait());
        assert!(!spares_must_know, "an idle spare was never dismissed: process {process}");
    }
}

fn says_out(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Evicted | ErrorKind::NoMajority)
}

impl<'a> Judge<'a> {
    fn new(history: &'a History) -> Self {
        let in_order = |entries: &BTreeMap<Process, Duration>| {
            let mut times: Vec<_> = entries.values().copied().collect();
            times.sort_unstable();
            times
        };
        let mut went_on_at = FxHashMap::<_, Duration>::default();
        for wait in &history.waits {
            if matches!(wait.activity, Activity::Collective | Activity::Vote)
                && matches!(wait.end, Some((_, Ok(()))))
                && let Some(entered_at) = history.entered_at(wait.meeting, wait.process)
            {
                let latest = went_on_at.entry(wait.process).or_default();
                *latest = entered_at.max(*latest);
            }
        }
        Self {
            history,
            troubles: history.teams.iter().map(|(&id, team)| (id, Troubles::of(history, team))).collect(),
            entries: history.entries.iter().map(|(&meeting, entries)| (meeting, in_order(entries))).collect(),
            went_on_at,
        }
    }

    fn error_has_a_cause(&self, wait: &Wait, at: Duration, error: &Error) {
        let (history, id) = (self.history, wait.meeting.0);
        let (team, troubles) = (&history.teams[&id], &self.troubles[&id]);
        let is_excused = match wait.activity {
            Activity::Vote if error.kind == ErrorKind::TooFewSpares => troubles.victims(at) > 0,
            Activity::Vote if error.kind == ErrorKind::BrokenLink => {
                id.generation >= 4 && troubles.felt(at).any(Incident::breaks_a_link)
            }
            Activity::Vote => troubles.may_stop(wait.process, at),
            // A process that is out gets errors in all its groups, even those that the fault did not touch.
            _ if says_out(error) => self.troubles[&TeamId::whole(id.generation)].may_stop(wait.process, at),
            Activity::Finalize => history.incidents.iter().any(|incident| !incident.is_harmless()),
            Activity::Collective | Activity::Message(_) => {
                troubles.felt(at).next().is_some()
                    || troubles.first_left_at.is_some_and(|left_at| left_at < at)
                    || team.revocations.iter().any(|&(_, since)| since < at)
                    || team.no_shows.iter().any(|&(member, since)| since < at && wait.needs(member))
            }
        };
        assert!(is_excused, "an error has no cause: {error}: {wait:?}");
        let text = error.to_string();
        let names_culprit = text.contains("rank ") && text.contains("node");
        let must_name = matches!(error.kind, ErrorKind::ProcessFailed | ErrorKind::Revoked);
        assert!(!must_name || names_culprit, "an error names no culprit: {text}");
    }

    /// When the first thing happened that could make a call fail. Until then no error can be due, however slow the call.
    fn first_cause(&self, wait: &Wait, at: Duration, error: &Error) -> Option<Duration> {
        let (team, troubles) = (&self.history.teams[&wait.meeting.0], &self.troubles[&wait.meeting.0]);
        let no_shows = team.no_shows.iter().filter(|&&(member, _)| wait.needs(member));
        let deeds = team.revocations.iter().chain(no_shows).map(|&(_, since)| since);
        let faults = troubles.felt(at).map(|incident| incident.span.start);
        // What puts a process out may have happened in another team.
        faults
            .chain(troubles.first_left_at)
            .chain(deeds)
            .min()
            .filter(|&since| since <= at && !says_out(error))
    }

    /// "A rank that is failed stays failed." So the error that says so, and that is excused in every group, must be true.
    fn who_is_out_stays_out(&self, process: Process, at: Duration, error: &Error) {
        let goes_on = says_out(error) && self.went_on_at.get(&process) > Some(&at);
        assert!(!goes_on, "process {process} went on after it was told at {at:?} that it was out: {error}");
    }

    /// A rebuild leaves every other fault behind, but a link can stay broken between two members that both answer.
    fn only_a_broken_link_defeats_rebuilding(&self, id: TeamId, at: Duration) {
        let has_broken_link = |&(generation, ended_at): &(usize, Duration)| {
            self.troubles[&TeamId::whole(generation)].felt(ended_at).any(Incident::breaks_a_link)
        };
        let ends = self.history.generations().skip(1).map(|next| next.begun_at).chain([at]);
        // One that heals, or whose end is evicted, may still have used up most of the application's patience.
        let is_excused = 2 * ends.enumerate().filter(has_broken_link).count() > id.generation;
        assert!(is_excused, "no broken link explains why the job was still rebuilding in {id:?}");
    }

    /// An agent that gives up for want of a majority may tell other ranks an instant before its own. That error is judged
    /// like any other.
    fn is_giving_up(&self, process: Process, at: Duration) -> bool {
        let gives_up = |wait: &Wait| {
            matches!(&wait.end, Some((told_at, Err(error)))
                if error.kind == ErrorKind::NoMajority && (at..=at + INSTANT).contains(told_at))
        };
        self.history.waits.iter().any(|wait| wait.process == process && gives_up(wait))
    }

    /// A member that is lost in the middle of a rebuild may have a rank in the new group, which it never takes up.
    fn was_lost_before_joining(&self, process: Process, generation: usize) -> bool {
        let begun_at = self.history.teams[&TeamId::whole(generation)].begun_at;
        let has_joined = |wait: &Wait| wait.process == process && wait.meeting.0.generation == generation;
        generation > 0
            && self.troubles[&TeamId::whole(generation - 1)].is_victim(process, begun_at)
            && !self.history.waits.iter().any(has_joined)
    }

    /// When a wait began, or if later, when its process last woke.
    fn awake_since(&self, wait: &Wait, ended_at: Duration) -> Duration {
        let wakings = self.history.pauses(wait.process).map(|pause| pause.end).filter(|&end| end <= ended_at);
        wakings.fold(wait.since, Duration::max)
    }

    /// When the last fault before some time struck. One that only delays the answer does so until it ends.
    fn last_fault(&self, before: Duration) -> Duration {
        let restart = |incident: &Incident| {
            if incident.is_harmless() { incident.span.end } else { incident.span.start }
        };
        let begun = self.history.incidents.iter().filter(|incident| incident.span.start <= before);
        begun.filter(|incident| !incident.is_repaired()).map(restart).max().unwrap_or_default()
    }

    /// How long a vote went on after the last entry and the last fault. A member that was sent away counts as a fault.
    fn time_in_vote(&self, wait: &Wait, ended_at: Duration) -> Duration {
        let latest =
            |times: &[Duration]| times[..times.partition_point(|&at| at <= ended_at)].last().copied();
        let others = [&self.entries[&wait.meeting], &self.troubles[&wait.meeting.0].departures];
        let since = self.awake_since(wait, ended_at).max(self.last_fault(ended_at));
        ended_at
            .saturating_sub(others.into_iter().filter_map(|times| latest(times)).fold(since, Duration::max))
    }

    /// How long a wait went on after its outcome was settled, counting from when the process could have known.
    fn time_past_due(&self, wait: &Wait, ended_at: Duration) -> Duration {
        let (history, id) = (self.history, wait.meeting.0);
        let (team, troubles) = (&history.teams[&id], &self.troubles[&id]);
        let since = self.awake_since(wait, ended_at);
        let has_begun = |incident: &&Incident| incident.span.start <= ended_at;
        let pair =
            if let Activity::Message(peer) = wait.activity { Some([wait.process, peer]) } else { None };

        // Once all have entered or one has given up, only a new fault can start the clock again.
        let all_entered_at = match pair
            .map(|pair| pair.map(|process| history.entered_at(wait.meeting, process)))
        {
            Some([a, b]) => a.zip(b).map(|(a, b)| a.max(b)),
            None => {
                self.entries.get(&wait.meeting).and_then(|times| times.get(team.members.len() - 1).copied())
            }
        };
        let no_shows =
            team.no_shows.iter().filter(|&&(member, _)| wait.needs(member)).map(|&(_, since)| since);
        let mut settled_at = no_shows.chain(all_entered_at).min().unwrap_or(Duration::MAX);
        // No news crosses a partition. A collective needs none, being doomed by it, but two on one side may talk on.
        // If it heals within the promised time, the news is due from then.
        for &(revoker, at) in &team.revocations {
            if at >= settled_at.min(ended_at) {
                break;
            }
            // Nor does any leave a node that stops in the very instant of the revocation, until it wakes.
            let stops_node = |incident: &&Incident| {
                let mut residents =
                    (0..history.nodes.len()).filter(|&it| history.nodes[it] == history.nodes[revoker]);
                matches!(incident.fault, Fault::PowerOff(_) | Fault::Pause(_))
                    && (at..at + INSTANT).contains(&incident.span.start)
                    && residents.all(|process| incident.victims().contains(&process))
            };
            let blocks = |cut: &&Incident| cut.cuts(history.nodes[revoker], history.nodes[wait.process]);
            let cuts = troubles.dooming.iter().copied().filter(has_begun).filter(blocks);
            let obstacles = cuts.chain(history.incidents.iter().filter(stops_node));
            let healed_at = obstacles.map(|obstacle| obstacle.span.end).fold(at, Duration::max);
            if healed_at <= since.max(at + PROMISED) {
                settled_at = settled_at.min(healed_at);
            }
        }

        // A fault that outlasts the promise dooms the call, whoever is still computing.
        let lasts = |incident: &&Incident| {
            has_begun(incident)
                && incident.span.end >= ended_at.min(since.max(incident.span.start) + PROMISED)
        };
        let start = |incident: &Incident| incident.span.start;
        let (doomed_at, left_at) = match pair {
            Some(pair) => {
                let dooms = |incident: &&Incident| incident.dooms(&pair, wait.activity, history);
                let left_at = pair.iter().filter_map(|process| history.outcasts.get(process)).min().copied();
                (history.incidents.iter().filter(lasts).filter(dooms).map(start).min(), left_at)
            }
            None => (troubles.dooming.iter().copied().filter(lasts).map(start).min(), troubles.first_left_at),
        };
        let due = doomed_at
            .into_iter()
            .chain(left_at)
            .fold(settled_at.max(self.last_fault(ended_at)), Duration::min);
        ended_at.saturating_sub(due.max(since))
    }

    /// "An accusation evicts nobody, so a deaf node or a healed minority cannot push out healthy ranks."
    fn only_the_troubled_are_failed(&self, &Verdict { team, judge, ref processes, at }: &Verdict) {
        let troubles = &self.troubles[&TeamId::whole(team.generation)];
        let (may_be_behind, has_majority) = (troubles.may_stop(judge, at), troubles.leave_a_majority(at));
        for &process in &**processes {
            // One that was left behind may well find that the others have finished and gone.
            let is_just = troubles.is_victim(process, at)
                || (!has_majority && troubles.is_cut_off(process, at))
                || (may_be_behind && self.history.has_finalized(process, at))
                || self.is_giving_up(process, at)
                || self.was_lost_before_joining(process, team.generation);
            assert!(is_just, "a healthy process was declared failed: {process} in {team:?} by {at:?}");
        }
    }
}
