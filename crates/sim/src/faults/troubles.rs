//! What the faults of a run meant for each team: whom they stopped, whom they cut off, and which calls they doomed.

use std::time::Duration;

use shoal_wire::Process;

use super::history::{History, Incident, Team};
use super::schedule::{Fault, Misdeed, SHORT_PAUSE, links};
use super::script::LONG_COMPUTATION;

/// "Every surviving participant in an affected collective returns an error within 10 seconds."
pub const PROMISED: Duration = Duration::from_secs(10);

const NEVER: Duration = Duration::MAX;

/// A process that left an earlier group, but is still in the job.
struct Voter {
    /// When it got out of the members' reach.
    lost_since: Duration,
    /// Until when it is sure to be running, and within their reach.
    present_until: Duration,
}

/// Which members of a team something has happened to, and since when.
pub struct Troubles<'a> {
    /// The incidents that may make its calls fail.
    felt: Vec<&'a Incident>,
    /// All that ever struck its members or a link between them, harmless or not.
    pub touching: Vec<&'a Incident>,
    /// The cuts that have each member on one side or the other.
    pub partitions: Vec<&'a Incident>,
    /// When members left because a vote had told them that they could not go on, in order.
    pub departures: Vec<Duration>,
    pub first_left_at: Option<Duration>,
    /// By process: since when it has been ended, paused for long, or on the smaller side of a cut.
    victim_since: Vec<Duration>,
    /// The same times for the members alone, in order.
    victims: Vec<Duration>,
    voters: Vec<Voter>,
    /// By process: since when it has been on either side of a cut.
    cut_off_since: Vec<Duration>,
    /// Until when the others could confirm of every victim that it is dead.
    plain_until: Duration,
}

impl<'a> Troubles<'a> {
    pub fn of(history: &'a History, team: &Team) -> Self {
        let touching: Vec<_> =
            history.incidents.iter().filter(|it| it.touches(&team.members, history)).collect();
        let is_felt = |incident: &&Incident| {
            incident.span.end.saturating_add(PROMISED) >= team.begun_at && !incident.is_harmless()
        };
        let felt: Vec<_> = touching.iter().copied().filter(is_felt).collect();
        let [mut victim_since, mut cut_off_since] = [(); 2].map(|()| vec![NEVER; history.nodes.len()]);
        let (mut departures, mut plain_until) = (Vec::new(), NEVER);
        for &member in &*team.members {
            if let Some(&left_at) = history.outcasts.get(&member) {
                departures.push(left_at);
                // Its own departure does not explain the error that made it leave.
                victim_since[member] = left_at + Duration::from_nanos(1);
            }
        }
        for incident in &felt {
            let mark = |since: &mut [Duration], processes: &[Process], start: Duration| {
                processes.iter().for_each(|&process| since[process] = since[process].min(start));
            };
            if matches!(incident.fault, Fault::PowerOff(_) | Fault::Pause(_)) {
                plain_until = plain_until.min(incident.span.start);
            }
            mark(&mut victim_since, incident.victims(), incident.span.start);
            if let Some([a, b]) = incident.sides(&team.members, history) {
                // A broken link costs neither end its place, for as long as a third node can reach both.
                let is_total = incident.parts(&team.members, history);
                let start =
                    if is_total { incident.span.start } else { last_detour_lost(history, team, incident) };
                plain_until = plain_until.min(start);
                for (side, other) in [(&a, &b), (&b, &a)] {
                    mark(&mut cut_off_since, side, start);
                    if !is_total || side.len() <= other.len() {
                        mark(&mut victim_since, side, start);
                    }
                }
            }
        }
        let mut victims: Vec<_> = team.members.iter().map(|&member| victim_since[member]).collect();
        let mut members_since = vec![NEVER; history.nodes.len()];
        team.members.iter().for_each(|&member| members_since[member] = victim_since[member]);
        victims.sort_unstable();
        departures.sort_unstable();
        Self {
            felt,
            partitions: touching.iter().copied().filter(|it| it.parts(&team.members, history)).collect(),
            touching,
            first_left_at: departures.first().copied(),
            departures,
            voters: voters(history, team, &members_since),
            victim_since: members_since,
            victims,
            cut_off_since,
            plain_until,
        }
    }

    /// The incidents that the team can have felt by some time.
    pub fn felt(&self, at: Duration) -> impl Iterator<Item = &'a Incident> {
        self.felt.iter().copied().filter(move |incident| incident.span.start <= at)
    }

    pub fn victims(&self, at: Duration) -> usize {
        self.victims.partition_point(|&since| since <= at)
    }

    pub fn is_victim(&self, process: Process, at: Duration) -> bool {
        self.victim_since[process] <= at
    }

    pub fn is_cut_off(&self, process: Process, at: Duration) -> bool {
        self.cut_off_since[process] <= at
    }

    /// Whether the members that nothing has happened to outnumber the rest, and any excess of lost voters over present ones.
    pub fn leave_a_majority(&self, at: Duration) -> bool {
        let lost = self.voters.iter().filter(|voter| voter.lost_since <= at).count();
        let present = self.voters.iter().filter(|voter| at < voter.present_until).count();
        2 * self.victims(at) + lost.saturating_sub(present) < self.victims.len()
    }

    /// Whether a vote may tell a process that it cannot go on.
    pub fn may_stop(&self, process: Process, at: Duration) -> bool {
        self.is_victim(process, at) || !(self.leave_a_majority(at) || at < self.plain_until)
    }
}

/// Since when no member has been sure to be running on a third node that can reach both ends of a broken link.
fn last_detour_lost(history: &History, team: &Team, cut: &Incident) -> Duration {
    let Some([from, to]) = cut.nodes_on_each_side(history) else { return NEVER };
    let ends = [from[0], to[0]];
    let lost_at = |&member: &Process| {
        let node = history.nodes[member];
        let spoils = |it: &&Incident| {
            let is_cut = links(&it.fault)
                .iter()
                .any(|&(a, b)| ends.iter().any(|&end| [(node, end), (end, node)].contains(&(a, b))));
            !it.is_harmless()
                && it.span.end.saturating_add(PROMISED) >= cut.span.start
                && (is_cut || it.victims().contains(&member))
        };
        let left_at = history.outcasts.get(&member).or(history.finalized_at.get(&member));
        history
            .incidents
            .iter()
            .filter(spoils)
            .map(|it| it.span.start)
            .chain(left_at.copied())
            .min()
            .unwrap_or(NEVER)
    };
    let others = team.members.iter().filter(|&&member| !ends.contains(&history.nodes[member]));
    let since = others.map(lost_at).fold(cut.span.start, Duration::max);
    if since <= cut.span.end.saturating_add(PROMISED) { since } else { NEVER }
}

/// It takes a majority of the job to evict. A process that has freed its groups or finalized still counts in that.
fn voters(history: &History, team: &Team, victim_since: &[Duration]) -> Vec<Voter> {
    let lost_since = |voter: Process| {
        let loses = |incident: &&Incident| {
            let is_parted = |&member: &Process| {
                victim_since[member] > incident.span.start
                    && incident.sides(&[voter, member], history).is_some()
            };
            let stops = matches!(incident.fault, Fault::PowerOff(_) | Fault::Pause(_));
            !incident.is_harmless()
                && incident.span.end.saturating_add(PROMISED) >= team.begun_at
                && (stops && incident.victims().contains(&voter) || team.members.iter().any(is_parted))
        };
        history.incidents.iter().filter(loses).map(|incident| incident.span.start).min()
    };
    let voter = |leaving: &Incident| {
        let (process, exits_at) = match leaving.fault {
            Fault::Misdeed(process, Misdeed::Free) => (process, leaving.span.start + LONG_COMPUTATION),
            Fault::Misdeed(process, Misdeed::Finalize) => (process, NEVER),
            _ => return None,
        };
        let strikes = |it: &&Incident| {
            !matches!(it.fault, Fault::Misdeed(..))
                && !it.is_harmless()
                && (it.victims().contains(&process)
                    || team.members.iter().any(|&member| it.sides(&[process, member], history).is_some()))
        };
        let present_until =
            history.incidents.iter().filter(strikes).map(|it| it.span.start).fold(exits_at, Duration::min);
        (!team.members.contains(&process))
            .then(|| Voter { lost_since: lost_since(process).unwrap_or(NEVER), present_until })
    };
    history.incidents.iter().filter_map(voter).collect()
}

impl Incident {
    /// "A pause of a second or two only delays the answer."
    pub fn is_harmless(&self) -> bool {
        self.is_repaired()
            || matches!(self.fault, Fault::Detour(..) | Fault::Stall(_))
            || (matches!(self.fault, Fault::Pause(_)) && self.span.end - self.span.start <= SHORT_PAUSE)
    }

    /// "A damaged frame and a reset connection cost time, not an error."
    pub fn is_repaired(&self) -> bool {
        matches!(self.fault, Fault::Reset(..) | Fault::Garble(_))
    }

    pub fn breaks_a_link(&self) -> bool {
        match &self.fault {
            Fault::Cut { from, to, .. } => !from.is_empty() && !to.is_empty(),
            fault => matches!(fault, Fault::BlackHole { .. } | Fault::Damage(_)),
        }
    }

    /// Whether it lets nothing get from one node to another.
    pub fn cuts(&self, a: usize, b: usize) -> bool {
        let Fault::Cut { from, to, both_ways } = &self.fault else { return false };
        let leads = |a, b| from.contains(&a) && to.contains(&b);
        leads(a, b) || (*both_ways && leads(b, a))
    }

    /// The processes that it stops.
    pub fn victims(&self) -> &[Process] {
        match &self.fault {
            Fault::Kill(victims)
            | Fault::PowerOff(victims)
            | Fault::Pause(victims)
            | Fault::Stall(victims) => victims,
            Fault::Misdeed(culprit, Misdeed::Exit | Misdeed::Finalize | Misdeed::Free) => {
                std::slice::from_ref(culprit)
            }
            Fault::Misdeed(..)
            | Fault::Cut { .. }
            | Fault::BlackHole { .. }
            | Fault::Detour(..)
            | Fault::Reset(..)
            | Fault::Garble(_)
            | Fault::Damage(_) => &[],
        }
    }

    /// Which of some processes are on each side, if this is a cut that comes between any. "A node that can exchange data with
    /// nobody is cut off, whatever else it passes", so a fault of TCP alone may be one too.
    fn sides(&self, processes: &[Process], history: &History) -> Option<[Vec<Process>; 2]> {
        let on = |nodes: Vec<usize>| {
            processes.iter().copied().filter(|&each| nodes.contains(&history.nodes[each])).collect()
        };
        Some(self.nodes_on_each_side(history)?.map(on))
            .filter(|sides: &[Vec<_>; 2]| sides.iter().all(|side| !side.is_empty()))
    }

    fn nodes_on_each_side(&self, history: &History) -> Option<[Vec<usize>; 2]> {
        match &self.fault {
            Fault::Cut { from, to, .. } => Some([from.clone(), to.clone()]),
            Fault::BlackHole { from, to, .. } => Some([vec![*from], vec![*to]]),
            Fault::Damage(process) => {
                let nodes = 0..=history.nodes.iter().copied().max()?;
                Some(nodes.partition(|&node| node == history.nodes[*process]).into())
            }
            _ => None,
        }
    }

    /// Whether it leaves no way between two parts of the whole job, so that each finds the other silent.
    pub fn parts_the_job(&self, history: &History) -> bool {
        let sides = self.nodes_on_each_side(history).map(|sides| sides.concat());
        sides.is_some_and(|nodes| history.nodes.iter().max() < Some(&nodes.len()))
    }

    /// Whether it may make a call of these processes fail.
    pub fn touches(&self, processes: &[Process], history: &History) -> bool {
        match self.fault {
            Fault::Misdeed(culprit, _) => processes.contains(&culprit),
            Fault::Damage(culprit) => {
                processes.contains(&culprit) || self.sides(processes, history).is_some()
            }
            Fault::Cut { .. } => self.sides(processes, history).is_some(),
            Fault::BlackHole { from, to, .. } | Fault::Detour(from, to) => {
                [from, to].iter().all(|&node| processes.iter().any(|&each| history.nodes[each] == node))
            }
            _ => self.victims().iter().any(|victim| processes.contains(victim)),
        }
    }

    /// Whether it is a cut that has each of these processes on one side or the other.
    pub fn parts(&self, processes: &[Process], history: &History) -> bool {
        self.sides(processes, history).is_some_and(|[a, b]| a.len() + b.len() == processes.len())
    }
}
