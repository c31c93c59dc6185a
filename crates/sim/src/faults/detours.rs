//! "A broken link between two nodes that can both reach a third costs time, not an error."
//!
//! Before a history is judged, each fault of a single link is cut in two. While some third node is sure to offer a way
//! round, it is a [`Fault::Detour`], which excuses nothing. Only what is left of it counts as a broken link.
//! That excuses errors. But it dooms no call for as long as frames are seen to go round it, by a relay that was not sure.

use std::time::Duration;

use super::history::{History, Incident};
use super::schedule::{Fault, links};
use super::troubles::PROMISED;
use crate::fabric::Host;

pub fn mark_detours(history: &mut History, hosts: &[Host]) {
    let mut incidents = Vec::new();
    for incident @ Incident { fault, span } in &history.incidents {
        let mut start = span.start;
        if let Some([a, b]) = only_link(fault) {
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

/// Since when, as seen `at` some time, no frame has gone round what an incident breaks.
pub fn unavoided_since(history: &History, Incident { fault, span }: &Incident, at: Duration) -> Duration {
    let Some([a, b]) = only_link(fault) else { return span.start };
    let earlier = &history.relayed_frames[..history.relayed_frames.partition_point(|frame| frame.0 <= at)];
    let last = earlier.iter().rfind(|frame| [[a, b], [b, a]].contains(&frame.1));
    last.map_or(span.start, |frame| frame.0.max(span.start))
}

/// The two nodes of a fault that breaks a single link.
fn only_link(fault: &Fault) -> Option<[usize; 2]> {
    let links = links(fault);
    let &(a, b) = links.first()?;
    links.iter().all(|&link| link == (a, b) || link == (b, a)).then_some([a, b])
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The fault strikes in second 5, and is judged in second 20.
    fn second_of_doom(fault: Fault, frames: &[(u64, [usize; 2])]) -> u64 {
        let second = Duration::from_secs;
        let mut history = History::default();
        history.relayed_frames.extend(frames.iter().map(|&(at, nodes)| (second(at), nodes)));
        unavoided_since(&history, &Incident { fault, span: second(5)..Duration::MAX }, second(20)).as_secs()
    }

    #[test]
    fn only_a_frame_that_has_gone_round_the_same_link_meanwhile_puts_off_its_error() {
        let cut = |to: &[usize]| Fault::Cut { from: vec![0], to: to.to_vec(), both_ways: true };
        assert_eq!(second_of_doom(cut(&[1]), &[(7, [0, 1]), (9, [1, 0])]), 9);
        assert_eq!(second_of_doom(cut(&[1]), &[(4, [0, 1]), (9, [0, 2]), (21, [0, 1])]), 5);
        assert_eq!(second_of_doom(cut(&[1, 2]), &[(9, [0, 1])]), 5);
    }
}
