//! The promises that only the whole history can show: errors and votes on time, no hang, no false alarm, and no
//! healthy rank pushed out. Each oracle panics if its promise was broken.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_engine::{Error, ErrorKind};
use shoal_wire::Process;

use super::Tally;
use super::budget::control_stays_within_budget;
use super::history::{Activity, History, Incident, Meeting, Revocation, TeamId, Verdict, Wait};
use super::pace::Pace;
use super::schedule::{Fault, Misdeed};
use super::script::LONG_COMPUTATION;
use super::troubles::{PROMISED, Troubles};
use crate::fabric::PacketCounts;

/// Less than it takes a rank and its node's agent to hear from each other.
const INSTANT: Duration = Duration::from_micros(200);

/// "Agree, shrink and rebuild return within 30 seconds of the last survivor's entry or the last fault."
pub const PROMISED_FOR_VOTES: Duration = Duration::from_secs(30);

/// "The fifth shrink or rebuild in a row that follows a broken link, leaves nobody out and takes no spare fails."
const FUTILE_ROUNDS: usize = 5;

/// "The link has at least 48 seconds to come back."
const TIMEOUT_WITH_A_LINK: Duration = Duration::from_secs(48);

/// A history, and what is worked out from it once because thousands of waits ask for it.
struct Judge<'a> {
    history: &'a History,
    troubles: BTreeMap<TeamId, Troubles<'a>>,
    /// The times at which each meeting was entered, in order.
    entries: FxHashMap<Meeting, Vec<Duration>>,
    /// When each process last entered a collective or a vote that then succeeded.
    went_on_at: FxHashMap<Process, Duration>,
    /// When any process stopped working, and any fault began or ended, in order.
    ends_of_work_and_faults: Vec<Duration>,
    /// By process: the index of the wait in which it finalized, or `usize::MAX`.
    finalizing_waits: Vec<usize>,
    /// When anybody first waited in each generation.
    first_waits: BTreeMap<usize, Duration>,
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
            Activity::Collective
            | Activity::Message(_)
            | Activity::Wildcard(_)
            | Activity::Swap { .. }
            | Activity::CreateFromGroup => {
                let time = judge.time_past_due(wait, *ended_at, result, pace_in_weather.as_ref());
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
            Activity::Finalize => {
                if result.is_ok() {
                    judge.everybody_has_finished(wait);
                }
                let time = judge.time_in_finalize(wait, *ended_at, pace_in_weather.as_ref());
                assert!(
                    time <= PROMISED,
                    "finalizing ended {time:?} after all work and the last fault: {wait:?}"
                );
            }
        }
    }
    history.verdicts.iter().for_each(|verdict| judge.only_the_troubled_are_failed(verdict));
    history.surrenders.iter().for_each(|&(team, at)| judge.only_a_broken_link_defeats_rebuilding(team, at));
    if let Some(pace) = pace_in_weather {
        pace.no_call_took_over_a_minute();
    }
    tally
}

/// Every process ends, but for an idle spare that the news of the end may not have reached.
fn nobody_hangs(history: &History, survivors: &[Process]) {
    let ended_well =
        |wait: &Wait| wait.activity == Activity::Finalize && matches!(wait.end, Some((_, Ok(()))));
    let hides_news = |incident: &Incident| match incident.fault {
        Fault::Kill(_) => false,
        // It loses packets, as any cut does.
        Fault::Stall(_) => true,
        _ => !incident.is_harmless(),
    };
    let spares_must_know = history.waits.iter().any(ended_well) && !history.incidents.iter().any(hides_news);
    for &process in survivors {
        let wait = || history.waits.iter().rfind(|wait| wait.process == process);
        assert!(!history.has_worked[process], "a process hangs: {:?}", wait());
        assert!(!spares_must_know, "an idle spare was never dismissed: process {process}");
    }
}

/// A revocation names its first cause, which the wait need not have met.
fn blames(error: &Error, process: Process) -> bool {
    error.kind == ErrorKind::ProcessFailed && error.culprit() == Some(process)
}

fn says_out(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Evicted | ErrorKind::NoMajority)
}

/// When the last of some faults struck before some time. A pause that only delays the answer does so until it ends.
fn last_fault<'a>(incidents: impl IntoIterator<Item = &'a Incident>, before: Duration) -> Duration {
    let restart = |incident: &Incident| {
        if incident.is_harmless() && !matches!(incident.fault, Fault::Detour(..)) {
            incident.span.end
        } else {
            incident.span.start
        }
    };
    let begun = incidents.into_iter().filter(|incident| incident.span.start <= before);
    begun.filter(|incident| !incident.is_repaired()).map(restart).max().unwrap_or_default()
}

fn ends_of_work_and_faults(history: &History) -> Vec<Duration> {
    let faults = history.incidents.iter().filter(|it| !it.is_repaired()).flat_map(|it| match it.fault {
        Fault::Misdeed(_, Misdeed::Free) => [it.span.start, it.span.start + LONG_COMPUTATION],
        _ => [it.span.start, it.span.end],
    });
    let entries = history.waits.iter().filter(|it| it.activity == Activity::Finalize).map(|it| it.since);
    let mut times: Vec<_> = faults.chain(entries).chain(history.outcasts.values().copied()).collect();
    times.sort_unstable();
    times
}

impl<'a> Judge<'a> {
    fn new(history: &'a History) -> Self {
        let in_order = |entries: &BTreeMap<Process, Duration>| {
            let mut times: Vec<_> = entries.values().copied().collect();
            times.sort_unstable();
            times
        };
        let mut went_on_at = FxHashMap::<_, Duration>::default();
        let (mut finalizing_waits, mut first_waits) =
            (vec![usize::MAX; history.nodes.len()], BTreeMap::new());
        for (index, wait) in history.waits.iter().enumerate() {
            first_waits.entry(wait.meeting.0.generation).or_insert(wait.since);
            if wait.activity == Activity::Finalize {
                finalizing_waits[wait.process] = index;
            }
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
            finalizing_waits,
            first_waits,
            ends_of_work_and_faults: ends_of_work_and_faults(history),
        }
    }

    fn error_has_a_cause(&self, wait: &Wait, at: Duration, error: &Error) {
        let (history, id) = (self.history, wait.meeting.0);
        let (team, troubles) = (&history.teams[&id], &self.troubles[&id]);
        let is_excused = match wait.activity {
            Activity::Vote if error.kind == ErrorKind::TooFewSpares => troubles.victims(at) > 0,
            Activity::Vote if error.kind == ErrorKind::BrokenLink => self.is_futile(id.generation, at),
            Activity::Vote => troubles.may_stop(wait.process, at),
            Activity::Finalize => self.may_fail_to_finalize(wait, at, error),
            // A process that is out gets errors in all its groups, even those that the fault did not touch.
            _ if says_out(error) => self.troubles[&TeamId::whole(id.generation)].may_stop(wait.process, at),
            Activity::Collective
            | Activity::Message(_)
            | Activity::Wildcard(_)
            | Activity::Swap { .. }
            | Activity::CreateFromGroup => {
                troubles.felt(at).next().is_some()
                    || troubles.first_left_at.is_some_and(|left_at| left_at < at)
                    || team.revocations.iter().any(|it| it.at < at)
                    || team.no_shows.iter().any(|&(member, since)| {
                        since < at && (wait.needs(member) || wait.fails_with_its_comm())
                    })
            }
        };
        assert!(is_excused, "an error has no cause: {error}: {wait:?}");
        let text = error.to_string();
        let names_culprit = text.contains("rank ") && text.contains("node");
        let must_name = matches!(error.kind, ErrorKind::ProcessFailed | ErrorKind::Revoked);
        assert!(!must_name || names_culprit, "an error names no culprit: {text}");
    }

    /// "Success from `MPI_Finalize` means that every rank finished, or was replaced or left out by the program's own recovery."
    fn everybody_has_finished(&self, wait: &Wait) {
        let last = self.history.generations().last().expect("there is a world");
        if let [Incident { fault: Fault::Misdeed(process, Misdeed::Free), span }] =
            &self.history.incidents[..]
        {
            let is_late_vote = |it: &Wait| {
                it.activity == Activity::Vote
                    && it.end.as_ref().is_some_and(|end| end.0 >= span.start + LONG_COMPUTATION)
            };
            assert!(
                self.history.waits.iter().any(is_late_vote),
                "finalizing succeeded, though process {process} exited after the last recovery: {wait:?}"
            );
        }
        // Only those who gave a spare its rank can know of one that never took it up.
        let is_member = last.members.contains(&wait.process);
        for &member in last.members.iter().filter(|&&member| is_member || self.history.has_worked[member]) {
            assert!(
                self.finalizing_waits[member] < self.history.waits_when_finalized[&wait.process],
                "finalizing succeeded, though process {member} had neither finished nor been left out: {wait:?}"
            );
        }
    }

    /// Whether anything has struck this process or the latest generation that the making of that did not leave behind.
    fn may_fail_to_finalize(&self, wait: &Wait, at: Duration, error: &Error) -> bool {
        let history = self.history;
        // One that finalizes early sees generations come that it has no part in.
        let latest = self
            .first_waits
            .iter()
            .rfind(|(_, since)| **since <= at)
            .map_or(0, |(&generation, _)| generation);
        let processes = [&history.teams[&TeamId::whole(latest)].members[..], &[wait.process]].concat();
        let strikes = |incident: &Incident| {
            let loses_nobody = matches!(
                incident.fault,
                Fault::Misdeed(_, Misdeed::Finalize | Misdeed::Mismatch | Misdeed::InvalidArgument)
            );
            // Such a process lives on outside the generations, and then exits without finalizing.
            if matches!(incident.fault, Fault::Misdeed(process, Misdeed::Free) if blames(error, process)) {
                return incident.span.start <= at;
            }
            !(loses_nobody || incident.is_harmless())
                && incident.span.start <= at
                && incident.span.end.saturating_add(PROMISED) >= history.teams[&wait.meeting.0].begun_at
                && incident.touches(&processes, history)
        };
        history.incidents.iter().any(strikes) || processes.iter().any(|it| history.outcasts.contains_key(it))
    }

    /// Whether a shrink may fail for all alike, so that a loop of recoveries ends.
    fn is_futile(&self, generation: usize, at: Duration) -> bool {
        let Some(first) = (generation + 1).checked_sub(FUTILE_ROUNDS) else { return false };
        let members = |generation| &self.history.teams[&TeamId::whole(generation)].members;
        let broken_since = |generation| {
            let breaks = self.troubles[&TeamId::whole(generation)].felt(at).filter(|it| it.breaks_a_link());
            breaks.map(|it| it.span.start).min()
        };
        (first..=generation).all(|it| members(it) == members(generation) && broken_since(it).is_some())
            && broken_since(first).is_some_and(|since| since + TIMEOUT_WITH_A_LINK <= at)
    }

    /// When the first thing happened that could make a call fail.
    fn first_cause(&self, wait: &Wait, at: Duration) -> Option<Duration> {
        let (team, troubles) = (&self.history.teams[&wait.meeting.0], &self.troubles[&wait.meeting.0]);
        let no_shows = team.no_shows.iter().filter(|&&(member, _)| wait.needs(member));
        let deeds = team.revocations.iter().map(|it| it.at).chain(no_shows.map(|&(_, since)| since));
        let faults = troubles.felt(at).map(|incident| incident.span.start);
        faults.chain(troubles.first_left_at).chain(deeds).min().filter(|&since| since <= at)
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

    /// How long a vote went on after the last entry and the last fault. A member that was sent away counts as a fault.
    fn time_in_vote(&self, wait: &Wait, ended_at: Duration) -> Duration {
        let latest =
            |times: &[Duration]| times[..times.partition_point(|&at| at <= ended_at)].last().copied();
        let others = [&self.entries[&wait.meeting], &self.troubles[&wait.meeting.0].departures];
        let since = self.awake_since(wait, ended_at).max(last_fault(&self.history.incidents, ended_at));
        ended_at
            .saturating_sub(others.into_iter().filter_map(|times| latest(times)).fold(since, Duration::max))
    }

    /// "A fault holds up `MPI_Finalize` no longer than a collective." It waits for those at work, whom a healing may bring back.
    fn time_in_finalize(&self, wait: &Wait, ended_at: Duration, pace_in_weather: Option<&Pace>) -> Duration {
        let events = &self.ends_of_work_and_faults;
        let last = events[..events.partition_point(|&at| at <= ended_at)].last().copied();
        // Each process has its own clock within a turn, so an entry that came first may bear a later time.
        let waits = self.history.waits_when_finalized.get(&wait.process).copied().unwrap_or(0);
        let last_entry = self.finalizing_waits.iter().filter(|&&index| index < waits).max();
        let last_entry = last_entry.map(|&index| self.history.waits[index].since.min(ended_at));
        let due = last.max(last_entry).unwrap_or_default().max(wait.since);
        let Some(pace) = pace_in_weather else { return ended_at - due };
        pace.is_kept(self.history, wait, due..ended_at);
        Duration::ZERO
    }

    /// How long a wait went on after its answer was due, counting from when the process could have known. Until it is
    /// doomed, an answer is due once all have entered, and a fault among them may put that off. Nothing puts an error off.
    fn time_past_due(
        &self,
        wait: &Wait,
        ended_at: Duration,
        result: &Result<(), Error>,
        pace_in_weather: Option<&Pace>,
    ) -> Duration {
        let since = self.awake_since(wait, ended_at);
        // Most waits are short, and there are millions.
        if result.is_ok() && ended_at.saturating_sub(since) <= PROMISED {
            return Duration::ZERO;
        }
        let doomed_at = self.doomed_at(wait, since, ended_at, result);
        let all_entered_at = self.all_entered_at(wait).unwrap_or(Duration::MAX);
        let undisturbed_at = all_entered_at.max(last_fault(self.incidents_in(wait), ended_at));
        let due = doomed_at.unwrap_or(Duration::MAX).min(undisturbed_at).max(since).min(ended_at);
        let Some(pace) = pace_in_weather else { return ended_at - due };
        // However slow the call, no error is due before its cause. What puts a process out may be in another team.
        // Nor does a late doom, such as a revocation, put off the error of a fault that has passed.
        let quiet_since = all_entered_at.max(last_fault(&self.history.incidents, ended_at));
        let (sound_until, caused_at) = match result {
            Ok(()) => (ended_at, ended_at),
            Err(error) if says_out(error) => {
                (doomed_at.unwrap_or(last_fault(&self.history.incidents, ended_at)), quiet_since)
            }
            Err(_) => {
                let first_cause = self.first_cause(wait, ended_at).unwrap_or_default();
                (doomed_at.unwrap_or(due), first_cause.max(quiet_since))
            }
        };
        pace.is_kept(self.history, wait, due..sound_until.clamp(due, ended_at));
        ended_at - sound_until.min(caused_at).clamp(due, ended_at)
    }

    /// The faults among the processes that a wait is for.
    fn incidents_in(&self, wait: &Wait) -> impl Iterator<Item = &'a Incident> {
        let history = self.history;
        self.troubles[&wait.meeting.0].touching.iter().copied().filter(move |incident| {
            wait.peers()
                .is_none_or(|peers| peers.iter().any(|&it| incident.touches(&[wait.process, it], history)))
        })
    }

    fn all_entered_at(&self, wait: &Wait) -> Option<Duration> {
        let Some([a, b]) = wait.peers() else {
            let size = self.history.teams[&wait.meeting.0].members.len();
            return self.entries.get(&wait.meeting)?.get(size - 1).copied();
        };
        let entered_at = |process| self.history.entered_at(wait.meeting, process);
        Some(entered_at(wait.process)?.max(entered_at(a)?).max(entered_at(b)?))
    }

    /// When the first thing happened after which the wait had to end within the promised time, whatever else happened.
    fn doomed_at(
        &self,
        wait: &Wait,
        since: Duration,
        ended_at: Duration,
        result: &Result<(), Error>,
    ) -> Option<Duration> {
        let (history, id) = (self.history, wait.meeting.0);
        let no_shows = history.teams[&id].no_shows.iter().copied().filter(|&(member, _)| wait.needs(member));
        let left_at = wait.peers().is_none().then_some(self.troubles[&id].first_left_at).flatten();
        let peers = wait.peers().into_iter().flatten().chain([wait.process]);
        let leavers = peers.filter_map(|process| Some((process, *history.outcasts.get(&process)?)));
        // Either half of a swap may be over, unless its sender never came, or the call itself has failed for that peer.
        let missed_at = |(member, at): (Process, Duration)| match wait.activity {
            Activity::Swap { to, from, .. } => {
                let other = if member == from { to } else { from };
                let is_awaited = member == from && history.entered_at(wait.meeting, from).is_none()
                    || result.as_ref().is_err_and(|error| blames(error, member));
                Some(if is_awaited { at } else { history.entered_at(wait.meeting, other)?.max(at) })
            }
            _ => Some(at),
        };
        // A fault that outlasts the promise dooms a call that needs what it breaks, whoever is still computing. And once
        // all have entered, there is nothing else to wait for.
        let dooms_at = |incident: &Incident| {
            let start = match (wait.activity, &incident.fault) {
                // It silences nobody, and a receive from any rank needs no link until the message has been sent.
                // A flood sends in the meeting before the one in which it receives.
                (Activity::Wildcard(sender), Fault::BlackHole { .. }) => {
                    history.entered_at((id, wait.meeting.1 - 1), sender)?.max(incident.span.start)
                }
                _ => incident.span.start,
            };
            let is_needed = self.needs(wait, incident, result);
            let at = if is_needed { start } else { self.all_entered_at(wait)?.max(start) };
            (!incident.is_harmless() && incident.span.end >= ended_at.min(since.max(at) + PROMISED))
                .then_some(at)
        };
        let faults = self.incidents_in(wait).filter_map(dooms_at);
        let deeds = no_shows
            .chain(leavers)
            .filter_map(missed_at)
            .chain(left_at)
            .chain(self.revoked_at(wait, since, ended_at));
        faults.chain(deeds).min().filter(|&at| at <= ended_at)
    }

    /// Whether a wait needs what one of the faults among its processes stops or breaks. A link that silences nobody is
    /// needed only once data waits for it, which is sure to be so when all have entered.
    fn needs(&self, wait: &Wait, incident: &Incident, result: &Result<(), Error>) -> bool {
        let history = self.history;
        // Either half of a swap may be over, unless its sender has yet to come, or the call has failed for that peer.
        if let Activity::Swap { to, from, .. } = wait.activity {
            let has_sent = history.entered_at(wait.meeting, from).is_some_and(|at| at <= incident.span.start);
            let is_blamed = |peer: Process| {
                result.as_ref().is_err_and(|error| blames(error, peer))
                    && incident.touches(&[wait.process, peer], history)
            };
            let is_awaited = !has_sent && incident.touches(&[wait.process, from], history);
            if !(is_awaited || is_blamed(to) || is_blamed(from)) {
                return false;
            }
        }
        match incident.fault {
            // A receive from a rank that lives has no deadline, even if that rank has freed the group.
            Fault::Misdeed(_, Misdeed::Free) => wait.activity == Activity::Collective,
            // The node's other processes may pass its checks.
            Fault::Damage(culprit) => {
                history.nodes.iter().filter(|&&it| it == history.nodes[culprit]).count() == 1
            }
            Fault::Cut { .. } | Fault::BlackHole { .. } => incident.parts_the_job(history),
            _ => !incident.victims().is_empty(),
        }
    }

    /// When the news of a revocation first had a way to the process.
    fn revoked_at(&self, wait: &Wait, since: Duration, ended_at: Duration) -> Option<Duration> {
        let (history, id) = (self.history, wait.meeting.0);
        let mut first = None;
        // No news crosses a partition. A collective needs none, being doomed by it, but two on one side may talk on.
        // If it heals within the promised time, the news is due from then.
        for &Revocation { revoker, at, entered_at } in &history.teams[&id].revocations {
            if at > first.unwrap_or(ended_at) {
                break;
            }
            // A rank's clock runs ahead within its turn, so a kill can come before a call that the turn has simulated.
            let forestalls = |incident: &Incident| {
                matches!(incident.fault, Fault::Kill(_))
                    && incident.span.start <= entered_at
                    && incident.victims().contains(&revoker)
            };
            if history.incidents.iter().any(forestalls) {
                continue;
            }
            // Nor does any leave a node that stops in the very instant of the revocation, until it wakes.
            let stops_node = |incident: &&Incident| {
                let mut residents =
                    (0..history.nodes.len()).filter(|&it| history.nodes[it] == history.nodes[revoker]);
                matches!(
                    incident.fault,
                    Fault::PowerOff(_) | Fault::Pause(_) | Fault::Stall(_) | Fault::Kill(_)
                ) && (at..at + INSTANT).contains(&incident.span.start)
                    && residents.all(|process| incident.victims().contains(&process))
            };
            let blocks = |cut: &&Incident| {
                cut.span.start <= ended_at && cut.cuts(history.nodes[revoker], history.nodes[wait.process])
            };
            let cuts = self.troubles[&id].partitions.iter().copied().filter(blocks);
            let obstacles = cuts.chain(history.incidents.iter().filter(stops_node));
            let healed_at = obstacles.map(|obstacle| obstacle.span.end).fold(at, Duration::max);
            if healed_at <= since.max(at + PROMISED) {
                first = Some(healed_at.min(first.unwrap_or(healed_at)));
            }
        }
        first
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
