//! A job on one screen, whatever its size.

use shoal::directory::Directory;
use shoal_report::units::rate;

use super::activity::Activity;
use super::deadlock::Waiter;
use super::groups::Group;
use super::limits::SHOWN_ROWS;
use super::nodes::Node;
use super::verdict::{doing, located, unjudged};
use super::words::{Ranks, time};
use super::{Findings, Status};
use crate::print::counted;

pub fn draw(status: &Status, directory: &Directory) -> String {
    let Status { verdict, program, size, transport, findings } = status;
    let Findings { groups, ranks, stragglers, nodes, .. } = findings;
    let activity =
        |activity: &Activity| format!("{}{}", located(&activity.ranks, directory), doing(activity));
    let stragglers = stragglers.iter().map(|it| {
        format!(
            "{} is {} late for each collective",
            located(&Ranks(vec![it.rank]), directory),
            time(it.late_s)
        )
    });
    let mut lines = vec![verdict.clone(), String::new()];
    let on = counted(nodes.len(), "node");
    let over = if nodes.len() > 1 { format!(", over {transport}") } else { String::new() };
    lines
        .extend(section("Job", [format!("{program}, {} on {on}{over}", counted(*size, "rank"))].into_iter()));
    lines.extend(section("Cycle", findings.deadlock.iter().map(|it| waiter(it, directory))));
    lines.extend(section("Groups", groups.iter().map(group)));
    lines.extend(section("Ranks", ranks.iter().map(activity)));
    if findings.deadlock.is_empty() {
        lines.extend(section("Late", stragglers));
    }
    if nodes.len() > 1 {
        lines.extend(section("Nodes", nodes.iter().map(node)));
    }
    lines.extend(section("Links", unjudged(nodes).into_iter()));
    lines.join("\n")
}

/// The first few rows, beside a title.
fn section(title: &str, rows: impl ExactSizeIterator<Item = String>) -> Vec<String> {
    let more = rows.len().checked_sub(SHOWN_ROWS + 1).map(|more| format!("and {} more", more + 1));
    let titles = [title].into_iter().chain(std::iter::repeat(""));
    titles.zip(rows.take(SHOWN_ROWS).chain(more)).map(|(title, row)| format!("{title:8}{row}")).collect()
}

fn waiter(Waiter { rank, call, place, near_miss }: &Waiter, directory: &Directory) -> String {
    let place = place.as_ref().map_or(String::new(), |place| format!(" at {place}"));
    let near_miss = near_miss.as_ref().map_or(String::new(), |it| {
        let comm = if it.is_on_other_comm { " on another communicator" } else { "" };
        format!(
            "; unreceived: {} from rank {} with tag {}{comm}",
            counted(it.bytes, "byte"),
            it.sender,
            it.tag
        )
    });
    format!("{} waits in {call}{place}{near_miss}", located(&Ranks(vec![*rank]), directory))
}

fn group(Group { ranks, collective, waiting_s, absent }: &Group) -> String {
    let Some(waiting) = waiting_s.map(time) else { return format!("{ranks}: at {collective}") };
    let mut missing: Vec<_> = absent.iter().flat_map(|activity| activity.ranks.0.iter().copied()).collect();
    missing.sort_unstable();
    match missing.is_empty() {
        true => format!("{ranks}: in {collective} for {waiting}; all have arrived"),
        false => format!("{ranks}: {collective} has waited {waiting} for {}", Ranks(missing)),
    }
}

fn node(node: &Node) -> String {
    if node.is_silent {
        return format!("{:9} SILENT", node.name);
    }
    let [out, into] = [node.sent_bytes_per_s, node.received_bytes_per_s].map(rate);
    let link =
        node.link.map(|link| format!("  link {:>7}, {:>13}", link.delay(), link.rate())).unwrap_or_default();
    let slow = if node.link_fault.is_some() { "  SLOW" } else { "" };
    format!("{:9} out {out:>11}  in {into:>11}{link}{slow}", node.name)
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use shoal::diagnose::recorder::{CallKind, Signature};
    use shoal::diagnose::status::Sighting;
    use shoal::directory::{self, Listing};
    use shoal_report::links::Links;

    use super::super::sample::Sample;
    use super::super::stragglers::Straggler;
    use super::super::{activity, nodes, verdict};
    use super::*;

    #[test]
    fn a_job_of_32768_ranks_in_utter_disorder_fits_one_screen() {
        let node = |index| directory::Node::new(format!("node{index}"), [127, 0, 0, 1].into(), 0);
        let listing = |rank: u32| Listing { pid: rank, node: (rank % 512) as u16, port: 0 };
        let directory = Directory::new((0..512).map(node).collect(), (0..32_768).map(listing).collect());
        let sighting = |rank: u64| {
            let call_kind = Some(CallKind::Collective(Signature::duplication(rank % 100)));
            Some(Sighting { call_kind, for_ns: 5_000_000_000, ..Sighting::default() })
        };
        let sample = Sample { taken_at: Instant::now(), sightings: (0..32_768).map(sighting).collect() };
        let group = |first| Group {
            ranks: Ranks((first..32_768).step_by(64).collect()),
            collective: "barrier #1".into(),
            waiting_s: Some(5.0),
            absent: activity::of(&sample, (first..32_768).step_by(128)),
        };
        let findings = Findings {
            deadlock: Vec::new(),
            groups: (0..64).map(group).collect(),
            ranks: activity::of(&sample, 0..32_768),
            stragglers: (0..9000).map(|rank| Straggler { rank, late_s: 0.005 }).collect(),
            lossy_link: None,
            nodes: nodes::of(&directory, [&sample; 2], &Links::new(512, &[])),
        };
        let verdict = verdict::of(&findings, &directory);
        let transport = "libfabric's `verbs;ofi_rxm` on mlx5_0, because every node has RDMA".into();
        let screen =
            draw(&Status { verdict, program: "tide".into(), size: 32_768, transport, findings }, &directory);
        assert!(screen.lines().count() <= 24 && screen.lines().all(|line| line.len() <= 160), "{screen}");
    }
}
