//! The promises that only the whole history can show: errors on time, no hang, no false alarm, and no
//! healthy rank pushed out. Each oracle panics if its promise was broken.

use std::time::Duration;

use shoal_engine::{Error, ErrorKind, Process};

use super::Tally;
use super::history::{Activity, History, Incident, Team, TeamId, Verdict, Wait};
use super::schedule::{Fault, Misdeed, SHORT_PAUSE, links};

/// "Every surviving participant in an affected collective returns an error within 10 seconds."
const PROMISED: Duration = Duration::from_secs(10);

pub fn judge(history: &History, survivors: &[Process]) -> Tally {
    nobody_hangs(history, survivors);
    let mut tally = Tally {
        seeds: 1,
        faults: history.incidents.len(),
        recoveries: history.generations().count() - 1,
        recruits: history.workers().count()
            - history.generations().next().map_or(0, |team| team.members.len()),
        outcasts: history.outcasts.len(),
        ..Tally::default()
    };
    for wait in &history.waits {
        let Some((ended_at, result)) = &wait.end else { continue };
        if let Err(error) = result {
            error_has_a_cause(history, wait, *ended_at, error);
            who_is_out_stays_out(history, wait.process, *ended_at, error);
        }
        if matches!(wait.activity, Activity::Collective | Activity::Message(_)) {
            let time = time_past_due(history, wait, *ended_at);
            assert!(time <= PROMISED, "an answer came {time:?} after it was due: {wait:?}");
            *if result.is_ok() { &mut tally.successes } else { &mut tally.errors } += 1;
            tally.slowest_error =
                tally.slowest_error.max(if result.is_err() { time } else { Duration::ZERO });
        }
    }
    history.verdicts.iter().for_each(|verdict| only_the_troubled_are_failed(history, verdict));
    history
        .surrenders
        .iter()
        .for_each(|&(team, at)| only_a_broken_link_defeats_rebuilding(history, team, at));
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
        let wait = history.waits.iter().rfind(|wait| wait.process == process);
        assert!(!history.has_worked[process], "a process hangs: {wait:?}");
        assert!(!spares_must_know, "an idle spare was never dismissed: process {process}");
    }
}

fn error_has_a_cause(history: &History, wait: &Wait, at: Duration, error: &Error) {
    let team = &history.teams[&wait.meeting.0];
    let is_excused = match wait.activity {
        Activity::Vote if error.kind == ErrorKind::TooFewSpares => {
            !Troubles::of(history, team, at).victims.is_empty()
        }
        Activity::Vote => Troubles::of(history, team, at).may_stop(wait.process),
        // A process that is out gets errors in all its groups, even those that the fault did not touch.
        _ if says_out(error) => {
            Troubles::of(history, &history.teams[&TeamId::whole(wait.meeting.0.generation)], at)
                .may_stop(wait.process)
        }
        Activity::Finalize => history.incidents.iter().any(|incident| !incident.is_harmless()),
        Activity::Collective | Activity::Message(_) => {
            let needed = needed(team, wait);
            team.revocations.iter().any(|&(_, since)| since < at)
                || team.no_shows.iter().any(|(member, since)| *since < at && needed.contains(member))
                || relevant(history, team, at).any(|incident| incident.touches(&team.members, history))
                || history
                    .outcasts
                    .iter()
                    .any(|(outcast, left_at)| *left_at < at && team.members.contains(outcast))
        }
    };
    assert!(is_excused, "an error has no cause: {error}: {wait:?}");
    let text = error.to_string();
    let names_culprit = text.contains("rank ") && text.contains("node");
    let must_name = matches!(error.kind, ErrorKind::ProcessFailed | ErrorKind::Revoked);
    assert!(!must_name || names_culprit, "an error names no culprit: {text}");
}

fn says_out(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Evicted | ErrorKind::NoMajority)
}

/// "A rank that is failed stays failed." So the error that says so, and that is excused in every group, must be true.
fn who_is_out_stays_out(history: &History, process: Process, at: Duration, error: &Error) {
    let goes_on = |wait: &&Wait| {
        wait.process == process
            && matches!(wait.activity, Activity::Collective | Activity::Vote)
            && matches!(wait.end, Some((_, Ok(()))))
            && history.entries.get(&wait.meeting).and_then(|entries| entries.get(&process)) > Some(&at)
    };
    if says_out(error) {
        let wait = history.waits.iter().find(goes_on);
        assert!(wait.is_none(), "a process went on after it was told that it was out: {error}: {wait:?}");
    }
}

/// A rebuild leaves every other fault behind, but a link can stay broken between two members that both answer.
fn only_a_broken_link_defeats_rebuilding(history: &History, id: TeamId, at: Duration) {
    let has_broken_link = |&(team, ended_at): &(&Team, Duration)| {
        relevant(history, team, ended_at)
            .any(|incident| !links(&incident.fault).is_empty() && incident.touches(&team.members, history))
    };
    let ends = history.generations().skip(1).map(|next| next.begun_at).chain([at]);
    // One that heals, or whose end is evicted, may still have used up most of the application's patience.
    let is_excused = 2 * history.generations().zip(ends).filter(has_broken_link).count() > id.generation;
    assert!(is_excused, "no broken link explains why the job was still rebuilding in {id:?}");
}

/// The processes without which a wait cannot succeed.
fn needed(team: &Team, wait: &Wait) -> Vec<Process> {
    match wait.activity {
        Activity::Message(peer) => vec![wait.process, peer],
        _ => team.members.clone(),
    }
}

/// How long a wait went on after its outcome was settled, counting from when the process could have known.
fn time_past_due(history: &History, wait: &Wait, ended_at: Duration) -> Duration {
    let team = &history.teams[&wait.meeting.0];
    let needed = needed(team, wait);
    let woken_at = history.pauses(wait.process).map(|pause| pause.end).filter(|&end| end <= ended_at).max();
    let since = wait.since.max(woken_at.unwrap_or_default());
    let incidents = || history.incidents.iter().filter(|incident| incident.span.start <= ended_at);

    // Once all have entered or one has given up, only a new fault can start the clock again.
    let entered_at = |process| history.entries.get(&wait.meeting)?.get(process).copied();
    let all_entered_at =
        needed.iter().try_fold(Duration::ZERO, |latest, process| Some(latest.max(entered_at(process)?)));
    let restart =
        |incident: &Incident| if incident.is_harmless() { incident.span.end } else { incident.span.start };
    let restarted_at = incidents().map(restart).max().unwrap_or_default();
    let no_shows =
        team.no_shows.iter().filter(|(member, _)| needed.contains(member)).map(|&(_, since)| since);
    // No news crosses a partition. A collective needs none, being doomed by it, but two on one side may talk on.
    // If it heals within the promised time, the news is due from then.
    let revocations = team.revocations.iter().filter_map(|&(revoker, at)| {
        let link = (history.nodes[revoker], history.nodes[wait.process]);
        let blocks = |cut: &&Incident| {
            links(&cut.fault).contains(&link) && cut.dooms(&team.members, wait.activity, history)
        };
        let healed_at = incidents().filter(blocks).map(|cut| cut.span.end).fold(at, Duration::max);
        (healed_at <= since.max(at + PROMISED)).then_some(healed_at)
    });
    let settled =
        all_entered_at.into_iter().chain(revocations).chain(no_shows).map(|time| time.max(restarted_at));

    // A fault that outlasts the promise dooms the call, whoever is still computing.
    let lasts =
        |incident: &&Incident| incident.span.end >= ended_at.min(since.max(incident.span.start) + PROMISED);
    let doomed = incidents().filter(lasts).filter(|incident| incident.dooms(&needed, wait.activity, history));
    let left = history.outcasts.iter().filter(|(outcast, _)| needed.contains(outcast)).map(|&(_, at)| at);
    let due = settled.chain(doomed.map(|incident| incident.span.start)).chain(left).min();
    due.map_or(Duration::ZERO, |due| ended_at.saturating_sub(due.max(since)))
}

/// "An accusation evicts nobody, so a deaf node or a healed minority cannot push out healthy ranks."
fn only_the_troubled_are_failed(history: &History, &Verdict { team, judge, process, at }: &Verdict) {
    let troubles = Troubles::of(history, &history.teams[&TeamId::whole(team.generation)], at);
    // One that was left behind may well find that the others have finished and gone.
    let is_long_gone = troubles.may_stop(judge) && history.has_finalized(process, at);
    let is_just = is_long_gone
        || troubles.victims.contains(&process)
        || (!troubles.leave_a_majority() && troubles.cut_off.contains(&process));
    assert!(is_just, "a healthy process was declared failed: {process} in {team:?} by {at:?}");
}

/// The incidents that a team can have felt by some time.
fn relevant<'a>(history: &'a History, team: &Team, at: Duration) -> impl Iterator<Item = &'a Incident> {
    let begun_at = team.begun_at;
    let overlaps = move |incident: &&Incident| {
        incident.span.start <= at && incident.span.end.saturating_add(PROMISED) >= begun_at
    };
    history.incidents.iter().filter(overlaps).filter(|incident| !incident.is_harmless())
}

/// Which members of a team something has happened to.
struct Troubles {
    size: usize,
    /// Those that ended, paused for long, or were on the smaller side of a cut.
    victims: Vec<Process>,
    /// Those on either side of a cut.
    cut_off: Vec<Process>,
    /// Whether the others could confirm of every victim that it is dead.
    are_all_plain: bool,
}

impl Troubles {
    fn of(history: &History, team: &Team, at: Duration) -> Self {
        let size = team.members.len();
        let outcasts = history.outcasts.iter().filter(|&&(_, left_at)| left_at < at);
        let (mut victims, mut cut_off): (Vec<_>, _) =
            (outcasts.map(|&(process, _)| process).collect(), Vec::new());
        let mut are_all_plain = true;
        for incident in
            relevant(history, team, at).filter(|incident| incident.touches(&team.members, history))
        {
            are_all_plain &= !matches!(
                incident.fault,
                Fault::PowerOff(_) | Fault::Pause(_) | Fault::Cut { .. } | Fault::BlackHole { .. }
            );
            victims.extend(incident.victims());
            if let Some([a, b]) = incident.sides(&team.members, history) {
                // If one link among many breaks, either end may have to go.
                let is_total = a.len() + b.len() == size;
                victims.extend(a.iter().filter(|_| !is_total || a.len() <= b.len()));
                victims.extend(b.iter().filter(|_| !is_total || b.len() <= a.len()));
                cut_off.extend(a.into_iter().chain(b));
            }
        }
        let victims = team.members.iter().copied().filter(|member| victims.contains(member)).collect();
        Self { size, victims, cut_off, are_all_plain }
    }

    fn leave_a_majority(&self) -> bool {
        2 * self.victims.len() < self.size
    }

    /// Whether a vote may tell a process that it cannot go on.
    fn may_stop(&self, process: Process) -> bool {
        self.victims.contains(&process) || !(self.leave_a_majority() || self.are_all_plain)
    }
}

impl Incident {
    /// "A pause of a second or two only delays the answer."
    fn is_harmless(&self) -> bool {
        matches!(self.fault, Fault::Pause(_)) && self.span.end - self.span.start <= SHORT_PAUSE
    }

    /// The processes that it stops.
    fn victims(&self) -> &[Process] {
        match &self.fault {
            Fault::Kill(victims) | Fault::PowerOff(victims) | Fault::Pause(victims) => victims,
            Fault::Misdeed(culprit, Misdeed::Exit | Misdeed::Finalize | Misdeed::Free) => {
                std::slice::from_ref(culprit)
            }
            Fault::Misdeed(..)
            | Fault::Cut { .. }
            | Fault::BlackHole { .. }
            | Fault::Reset(..)
            | Fault::Garble(_) => &[],
        }
    }

    /// Which of some processes are on each side, if this is a cut that comes between any.
    fn sides(&self, processes: &[Process], history: &History) -> Option<[Vec<Process>; 2]> {
        let Fault::Cut { from, to, .. } = &self.fault else { return None };
        let on = |nodes: &Vec<usize>| {
            processes.iter().copied().filter(|&each| nodes.contains(&history.nodes[each])).collect()
        };
        Some([from, to].map(on)).filter(|sides: &[Vec<_>; 2]| sides.iter().all(|side| !side.is_empty()))
    }

    /// Whether it may make a call of these processes fail.
    fn touches(&self, processes: &[Process], history: &History) -> bool {
        match self.fault {
            Fault::Reset(a, b) => processes.contains(&a) && processes.contains(&b),
            Fault::Garble(culprit) | Fault::Misdeed(culprit, _) => processes.contains(&culprit),
            Fault::Cut { .. } => self.sides(processes, history).is_some(),
            Fault::BlackHole { from, to, .. } => {
                [from, to].iter().all(|&node| processes.iter().any(|&each| history.nodes[each] == node))
            }
            _ => self.victims().iter().any(|victim| processes.contains(victim)),
        }
    }

    /// Whether a call of these processes cannot complete while it lasts.
    fn dooms(&self, processes: &[Process], activity: Activity, history: &History) -> bool {
        match self.fault {
            // A receive from a rank that lives has no deadline, even if that rank has freed the group.
            Fault::Misdeed(_, Misdeed::Free) if activity != Activity::Collective => false,
            Fault::Cut { .. } => {
                self.sides(processes, history).is_some_and(|[a, b]| a.len() + b.len() == processes.len())
            }
            _ => self.victims().iter().any(|victim| processes.contains(victim)),
        }
    }
}
