//! The one line that says what is wrong.

use std::collections::{BTreeSet, HashSet};

use shoal::directory::Directory;

use super::Findings;
use super::activity::{Activity, State};
use super::limits::STALL;
use super::losses::LossyLink;
use super::nodes::Node;
use super::words::{Ranks, time};

pub fn of(findings: &Findings, directory: &Directory) -> String {
    let mut cycle: Vec<_> = findings.deadlock.iter().map(|waiter| waiter.rank).collect();
    cycle.sort_unstable();
    let deadlock = if cycle.is_empty() { String::new() } else { format!("; DEADLOCK of {}", Ranks(cycle)) };
    main_finding(findings, directory) + &deadlock
}

/// The first of these that applies: each may well be the cause of those after it.
fn main_finding(findings: &Findings, directory: &Directory) -> String {
    let doing = |activity: &Activity| format!("{}{}", located(&activity.ranks, directory), doing(activity));
    (absence(findings, directory))
        .or_else(|| idle(findings, State::Silent).map(|activity| format!("SILENT: {}", doing(activity))))
        .or_else(|| idle(findings, State::Stopped).map(|activity| format!("STOPPED: {}", doing(activity))))
        .or_else(|| slow_link(&findings.nodes))
        .or_else(|| standstill(findings).map(|activity| format!("WAITING: {}", doing(activity))))
        .or_else(|| findings.lossy_link.as_ref().map(lossy_link))
        .or_else(|| straggler(findings, directory))
        .or_else(|| {
            idle(findings, State::Dead)
                .or(idle(findings, State::Gone))
                .or(idle(findings, State::LeftOut))
                .or(idle(findings, State::Unreachable))
                .map(|activity| format!("RUNNING, but {}", doing(activity)))
        })
        .unwrap_or_else(|| match unjudged(&findings.nodes) {
            None => "RUNNING: no stalled collective, straggler or slow link".into(),
            Some(_) => {
                "RUNNING: no stalled collective or straggler, but not every link could be judged".into()
            }
        })
}

/// The rest of a sentence that starts with the activity's ranks.
pub fn doing(activity: &Activity) -> String {
    let Activity { ranks, call, .. } = activity;
    let (is, has, time) = (ranks.verb("is", "are"), ranks.verb("has", "have"), time(activity.for_s));
    match activity.state {
        State::Silent => {
            format!(" {} not answer: the node is stopped, dead or cut off", ranks.verb("does", "do"))
        }
        State::Dead => format!(" {is} dead; the last call was {call}"),
        State::Gone => format!(" {is} gone: the job has found the node dead, or left it out"),
        State::LeftOut => format!(" {is} stopped, and {has} been left out of the job"),
        State::Unreachable => " cannot be asked from this machine, though the job hears the node".into(),
        State::Stopped => format!(" {is} stopped; the last call was {call}"),
        State::Computing => format!(" {has} been computing for {time} since {call}"),
        State::Polling => format!(" {has} been polling for {time} since {call}"),
        State::InCall => format!(" {has} been in {call} for {time}"),
        State::Spare => format!(" {has} been {call} for {time}"),
    }
}

/// Ranks, with their node if they have just one.
pub fn located(ranks: &Ranks, directory: &Directory) -> String {
    let node = directory.node_of(ranks.0[0]);
    let pid = match ranks.0[..] {
        // Other nodes do not learn a newcomer's ids, and `kill 0` would hit the operator's own shell.
        [rank] if directory.pid(rank) != 0 => format!(", pid {}", directory.pid(rank)),
        _ => String::new(),
    };
    match ranks.0.iter().all(|&rank| directory.node_of(rank) == node) {
        true => format!("{ranks} ({}{pid})", directory.node(node).name),
        false => ranks.to_string(),
    }
}

fn absence(findings: &Findings, directory: &Directory) -> Option<String> {
    let group = findings.groups.first()?;
    let absent = group.absent.first()?;
    // Ranks that are still in a call behind a slow link are not to blame.
    let is_bottleneck = |node: &Node| node.link_fault.is_some() && node.bytes_per_s() > 0.0;
    if absent.state >= State::Polling && findings.nodes.iter().any(is_bottleneck) {
        return None;
    }
    let frozen = idle(findings, State::Silent).or(idle(findings, State::Stopped));
    let say = |activity: &Activity| format!("{}{}", located(&activity.ranks, directory), doing(activity));
    let (culprit, more) = match frozen {
        Some(silent) if absent.state == State::Silent => (say(&whole_nodes(absent, silent, directory)), None),
        // They are not in this communicator, but its absentees may be waiting for them.
        Some(frozen) if absent.state > State::Stopped => (say(absent), Some(format!("; {}", say(frozen)))),
        _ => (say(absent), None),
    };
    Some(format!("HELD UP: {culprit}; the others wait in {}{}", group.collective, more.unwrap_or_default()))
}

/// All the `silent` ranks on the nodes of those that are `absent` from a communicator, which may have only
/// some of them.
fn whole_nodes(absent: &Activity, silent: &Activity, directory: &Directory) -> Activity {
    let nodes: HashSet<_> = absent.ranks.0.iter().map(|&rank| directory.node_of(rank)).collect();
    let ranks = silent.ranks.0.iter().filter(|&&rank| nodes.contains(&directory.node_of(rank)));
    // An absentee is not among the silent if its address is missing from the join directory.
    let ranks = BTreeSet::from_iter(ranks.chain(&absent.ranks.0).copied());
    Activity { ranks: Ranks(ranks.into_iter().collect()), call: String::new(), ..*silent }
}

fn idle(findings: &Findings, state: State) -> Option<&Activity> {
    findings.ranks.iter().find(|activity| activity.state == state)
}

fn slow_link(nodes: &[Node]) -> Option<String> {
    let mut slow = nodes.iter().filter_map(|node| Some((node, node.link_fault.as_ref()?)));
    let (node, fault) = slow.next()?;
    let more = match slow.count() {
        0 => String::new(),
        others => format!("; {} links are slow", others + 1),
    };
    Some(format!("SLOW LINK: {} ({}) {fault}{more}", node.name, node.ranks))
}

fn lossy_link(LossyLink { node, partner, lost_packets, all_lost_packets, look_s }: &LossyLink) -> String {
    let (partner, time) = (partner.as_deref().unwrap_or("the other nodes"), time(*look_s));
    let more = match all_lost_packets - lost_packets {
        0 => String::new(),
        others => format!(", and {others} elsewhere"),
    };
    format!("LOSSY LINK: {lost_packets} packets were lost between {node} and {partner} in {time}{more}")
}

/// Which links have not been judged, and why.
pub fn unjudged(nodes: &[Node]) -> Option<String> {
    let mut unjudged = nodes.iter().filter(|node| !node.is_link_judged);
    let first = &unjudged.next().filter(|_| nodes.len() > 1)?.name;
    Some(match (nodes.len(), unjudged.count()) {
        (2, _) => "not judged: with two nodes, nothing tells one's link from the other's".into(),
        (_, 0) => format!("not judged for {first}: too few pings came back"),
        (_, more) => format!("not judged for {first} and {more} more: too few pings came back"),
    })
}

/// Where no rank is moving and some are waiting, those that are most to blame.
fn standstill(findings: &Findings) -> Option<&Activity> {
    let mut living =
        findings.ranks.iter().filter(|activity| (State::Computing..State::Spare).contains(&activity.state));
    let is_still = living.clone().all(|activity| activity.for_s >= STALL.as_secs_f64());
    let is_waiting = living.clone().any(|activity| activity.state >= State::Polling);
    living.next().filter(|_| is_still && is_waiting)
}

fn straggler(findings: &Findings, directory: &Directory) -> Option<String> {
    let (worst, count) = (findings.stragglers.first()?, findings.stragglers.len());
    let more = if count > 1 { format!("; {count} ranks are late") } else { String::new() };
    let (rank, late) = (located(&Ranks(vec![worst.rank]), directory), time(worst.late_s));
    Some(format!("STRAGGLER: {rank} is {late} late for each collective{more}"))
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use shoal::diagnose::status::Sighting;
    use shoal::directory::{self, Listing};

    use super::super::activity;
    use super::super::groups::Group;
    use super::super::sample::Sample;
    use super::*;

    /// Of three nodes with two ranks each, only the first answers. A barrier waits for the `absent` rank.
    fn verdict(absent: usize) -> String {
        let node = |index| directory::Node::new(format!("node{index}"), [127, 0, 0, 1].into(), 0);
        let listing = |rank: u16| Listing { pid: 100, node: rank / 2, port: 0 };
        let directory = Directory::new((0..3).map(node).collect(), (0..6).map(listing).collect());
        let sighting = |rank| (rank < 2).then(|| Sighting { is_inside: true, ..Sighting::default() });
        let sample = Sample { taken_at: Instant::now(), sightings: (0..6).map(sighting).collect() };
        let group = Group {
            ranks: Ranks(vec![0, absent]),
            collective: "barrier #1".into(),
            waiting_s: Some(5.0),
            absent: activity::of(&sample, [absent].into_iter()),
        };
        let ranks = activity::of(&sample, 0..6);
        of(
            &Findings {
                deadlock: Vec::new(),
                groups: vec![group],
                ranks,
                stragglers: Vec::new(),
                nodes: Vec::new(),
                lossy_link: None,
            },
            &directory,
        )
    }

    #[test]
    fn an_unknown_pid_is_left_out() {
        let node = directory::Node::new("node0".to_owned(), [127, 0, 0, 1].into(), 0);
        let listings = [100, 0].into_iter().map(|pid| Listing { pid, node: 0, port: 0 });
        let directory = Directory::new([node].into(), listings.collect());
        assert_eq!(located(&Ranks(vec![0]), &directory), "rank 0 (node0, pid 100)");
        assert_eq!(located(&Ranks(vec![1]), &directory), "rank 1 (node0)");
    }

    #[test]
    fn a_silent_node_is_named_whole_though_the_stalled_group_has_only_one_of_its_ranks() {
        assert!(verdict(3).starts_with("HELD UP: ranks 2-3 (node1) do not answer"), "{}", verdict(3));
    }

    #[test]
    fn silent_ranks_are_named_though_the_stalled_group_has_none_of_them() {
        let verdict = verdict(1);
        assert!(verdict.starts_with("HELD UP: rank 1 ") && verdict.contains("ranks 2-5 do not"), "{verdict}");
    }
}
