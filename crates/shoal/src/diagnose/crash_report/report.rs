//! The text of a report.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_plan::Node;
use shoal_wire::Process;

use super::limits::{CROWD_LINES, LAST_CALLS, RANKS_CHARACTERS};
use super::rank_state::{RankState, Whereabouts};
use crate::diagnose::recorder::{CallKind, History, in_ranges};
use crate::directory::Directory;

/// What follows the headline.
pub fn findings(rank_states: &FxHashMap<Node, RankState>, directory: &Directory) -> String {
    if directory.size() == 1 {
        return String::new();
    }
    let mut lines = vec![String::new()];
    if let Some(culprit) = rank_states.values().find_map(|rank_state| rank_state.culprit.as_ref()) {
        lines.extend(last_calls(culprit));
    }
    let unheard: Vec<_> = directory.occupied().filter(|node| !rank_states.contains_key(node)).collect();
    if let [first, others @ ..] = unheard.as_slice() {
        let ranks: Vec<_> = directory
            .processes()
            .filter(|&rank| !rank_states.contains_key(&directory.node_of(rank)))
            .collect();
        let others = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
        lines.push(format!("{}: no answer from node {}{others}", name(&ranks), directory.node(*first).name));
    }
    let sightings = rank_states.values().flat_map(|rank_state| rank_state.sightings.iter().copied());
    lines.extend(crowds(
        sightings.filter(|(_, whereabouts)| !matches!(whereabouts, Whereabouts::In(CallKind::Standby))),
    ));
    lines.join("\n  ")
}

fn last_calls(history: &History) -> Vec<String> {
    let mut calls: Vec<_> =
        history.records.iter().filter(|record| record.call_kind != CallKind::Fail).collect();
    calls.drain(..calls.len().saturating_sub(LAST_CALLS));
    if calls.is_empty() {
        return vec![format!("rank {} had made no call", history.process)];
    }
    let lines = calls.iter().map(|record| {
        let ago_s = history.read.saturating_sub(record.entered).as_secs_f64();
        let awaited = history.awaited_by(record).map(|start| format!(" for {}", start.call_kind));
        let end = if record.left.is_none() { ", which has not returned" } else { "" };
        format!("{ago_s:9.3} s ago: {}{}{end}", record.call_kind, awaited.unwrap_or_default())
    });
    [format!("the last calls of rank {}:", history.process)].into_iter().chain(lines).collect()
}

/// A line for each thing that ranks were doing. The smallest crowds come first, since they are the odd ones out.
fn crowds(sightings: impl Iterator<Item = (Process, Whereabouts)> + Clone) -> Vec<String> {
    let failure = |(_, whereabouts)| {
        if let Whereabouts::Failed(call_kind) = whereabouts { Some(call_kind) } else { None }
    };
    let failed: FxHashSet<_> = sightings.clone().filter_map(failure).collect();
    let mut crowds = BTreeMap::<_, Vec<_>>::new();
    for (process, whereabouts) in sightings {
        crowds.entry(describe(whereabouts, &failed)).or_default().push(process);
    }
    let mut crowds: Vec<_> = crowds.into_iter().collect();
    crowds.sort_by_key(|(_, ranks)| ranks.len());
    if crowds.len() > CROWD_LINES {
        let middling = crowds.drain(CROWD_LINES / 2..=crowds.len() - CROWD_LINES / 2);
        let ranks = middling.flat_map(|(_, ranks)| ranks).collect();
        crowds.push(("elsewhere".into(), ranks));
    }
    crowds.iter().map(|(doing, ranks)| format!("{}: {doing}", name(ranks))).collect()
}

/// Leaves out the peers of messages, or no two ranks would be alike.
fn describe(whereabouts: Whereabouts, failed: &FxHashSet<CallKind>) -> String {
    let call = |call_kind| match call_kind {
        CallKind::Send { .. } => "a send".into(),
        CallKind::Receive { .. } => "a receive".into(),
        CallKind::Probe { .. } => "a probe".into(),
        CallKind::Wait { .. } => "a wait".into(),
        call_kind => call_kind.to_string(),
    };
    match whereabouts {
        Whereabouts::In(CallKind::Abort | CallKind::Fail) => "ending the job".into(),
        Whereabouts::In(call_kind) | Whereabouts::Failed(call_kind) => format!("in {}", call(call_kind)),
        // A record has no outcome, and a rank may have lost its core between its error and saying so.
        Whereabouts::After(call_kind) if failed.contains(&call_kind) => {
            format!("just out of {}, perhaps with the error too", call(call_kind))
        }
        Whereabouts::After(call_kind) => format!("between calls, after {}", call(call_kind)),
        Whereabouts::BeforeAnyCall => "before any call".into(),
    }
}

fn name(ranks: &[Process]) -> String {
    let ranges = in_ranges(ranks.iter().copied());
    match ranges.get(..RANKS_CHARACTERS).and_then(|start| start.rsplit_once(',')) {
        Some((start, _)) => format!("{} ranks, {start},...", ranks.len()),
        None if ranks.len() == 1 => format!("rank {ranges}"),
        None => format!("ranks {ranges}"),
    }
}

#[cfg(test)]
mod tests {
    use shoal_wire::Signature;

    use super::*;

    #[test]
    fn ranks_that_all_do_something_else_still_fit_a_few_short_lines() {
        let doing = |rank| Whereabouts::In(CallKind::Collective(Signature::duplication(rank as u64 % 999)));
        let lines = crowds((0..32_768).map(|rank| (rank, doing(rank))));
        assert!(lines.len() == CROWD_LINES && lines.iter().all(|line| line.len() < 120), "{lines:#?}");
    }

    #[test]
    fn ranks_that_have_left_the_call_that_failed_are_not_said_to_be_past_it() {
        let [earlier, fatal] = [1, 2].map(|number| CallKind::Collective(Signature::duplication(number)));
        let all = [Whereabouts::Failed(fatal), Whereabouts::After(fatal), Whereabouts::After(earlier)];
        let lines = crowds(all.into_iter().enumerate());
        assert!(
            lines.contains(&format!("rank 1: just out of {fatal}, perhaps with the error too")),
            "{lines:#?}"
        );
        assert!(lines.contains(&format!("rank 2: between calls, after {earlier}")), "{lines:#?}");
    }
}
