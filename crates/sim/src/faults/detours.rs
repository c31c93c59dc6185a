//! "A broken link between two nodes that can both reach a third costs time, not an error."
//!
//! Before a history is judged, each fault of a single link is cut in two. While some third node is sure to offer a way
//! round, it is a [`Fault::Detour`], which excuses nothing. Only what is left of it counts as a broken link.

use std::time::Duration;

use super::history::{History, Incident};
use super::schedule::{Fault, links};
use super::troubles::PROMISED;
use crate::fabric::Host;

pub fn mark_detours(history: &mut History, hosts: &[Host]) {
    let mut incidents = Vec::new();
    for incident @ Incident { fault, span } in &history.incidents {
        let mut start = span.start;
        if let [(a, b)] | [(a, b), _] = links(fault)[..]
            && links(fault).iter().all(|&link| link == (a, b) || link == (b, a))
        {
            start = last_way_round(history, hosts, incident, [a, b]).clamp(span.start, span.end);
            if start > span.start {
                incidents.push(Incident { fault: Fault::Detour(a, b), span: span.start..start });
            }
        }
        if start == span.start || start < span.end {
            incidents.push(Incident { fault: fault.clone(), span: start..span.end });
        }
    }
    history.incidents = incidents;
}

/// Until when some process of a third node is sure to run, and to reach both `ends` of a `link`.
fn last_way_round(history: &History, hosts: &[Host], link: &Incident, ends: [usize; 2]) -> Duration {
    let lost_at = |process: usize| {
        let node = history.nodes[process];
        let spoils = |it: &&Incident| {
            let is_leg =
                |&(a, b): &(usize, usize)| a == node && ends.contains(&b) || b == node && ends.contains(&a);
            let strikes = links(&it.fault).iter().any(is_leg)
                || matches!(it.fault, Fault::Damage(victim) if victim == process)
                || matches!(&it.fault, Fault::Pause(victims) if victims.contains(&process));
            strikes && !it.is_harmless() && it.span.end.saturating_add(PROMISED) >= link.span.start
        };
        // Nobody relays by a process that an earlier silence has had evicted, though it may run on.
        let verdicts = history.verdicts.iter().filter(|it| it.processes.contains(&process)).map(|it| it.at);
        let faults = history.incidents.iter().filter(spoils).map(|it| it.span.start);
        let ends = [
            history.outcasts.get(&process),
            history.finalized_at.get(&process),
            hosts[process].ended_at.as_ref(),
        ];
        faults.chain(verdicts).chain(ends.into_iter().flatten().copied()).min().unwrap_or(Duration::MAX)
    };
    (0..hosts.len())
        .filter(|&process| !ends.contains(&history.nodes[process]))
        .map(lost_at)
        .max()
        .unwrap_or_default()
}
