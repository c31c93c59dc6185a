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

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::ops::Range;

    use shoal_engine::Error;
    use shoal_plan::{Call, Layout};

    use super::super::history::{Activity, TeamId, Wait};
    use super::super::oracles::judge;
    use super::*;
    use crate::{Caller, Setup, Simulation};

    fn error_for_a_lost_rank_1(setup: &Setup) -> Error {
        let error = Cell::new(None);
        let program = async |caller: Caller| {
            let barrier = caller.collective(caller.world().await, Call::BARRIER, &[]);
            error.set(caller.finish(barrier).await.err());
        };
        let mut simulation = Simulation::new(setup, program);
        simulation.kill(1);
        simulation.run(3 * PROMISED);
        error.take().expect("the barrier has failed")
    }

    /// The history of seed 5500930068489 at 8c0cde75, which is written out because any change of the protocols gives a seed
    /// another. The link from node 0 to node 1 drops large packets from 7.8 s on. At 12.2 s node 2, the only relay, is cut
    /// off and node 1 loses power. Rank 0 gets its error 7.2 s later. The relay was also cut off during `outage_ms`.
    fn judge_an_error_after_a_detour(outage_ms: Option<Range<u64>>) {
        let (setup, at) = (Setup::new(&Layout::block(&[1; 3]), 0), Duration::from_millis);
        let (mut history, meeting) = (History::new(&setup), (TeamId::whole(0), 0));
        let cut_off_relay =
            |span| Incident { fault: Fault::Cut { from: vec![2], to: vec![0, 1], both_ways: true }, span };
        let bad_link = Fault::BlackHole { from: 0, to: 1, both_ways: false, is_by_size: true };
        history.incidents.extend(outage_ms.map(|it| cut_off_relay(at(it.start)..at(it.end))));
        history.incidents.extend([
            Incident { fault: bad_link, span: at(7800)..Duration::MAX },
            cut_off_relay(at(12_200)..Duration::MAX),
            Incident { fault: Fault::PowerOff(vec![1]), span: at(12_200)..Duration::MAX },
        ]);
        history.entries.insert(meeting, (0..3).map(|process| (process, at(8000))).collect());
        let end = Some((at(19_400), Err(error_for_a_lost_rank_1(&setup))));
        history.waits.push(Wait {
            process: 0,
            meeting,
            activity: Activity::Collective,
            since: at(8000),
            end,
        });
        mark_detours(&mut history, &[(); 3].map(|()| Host::default()));
        judge(&history, &[], None, &[]);
    }

    #[test]
    fn an_error_is_not_due_while_a_relay_carries_the_data() {
        judge_an_error_after_a_detour(None);
    }

    /// A known gap: see journal/bugs/oracle-misses-a-late-relay.md. Once it is mended, expect no panic.
    #[test]
    #[should_panic(expected = "an answer came 11.4s after it was due")]
    fn nor_is_it_if_the_relay_came_late() {
        judge_an_error_after_a_detour(Some(7000..9300));
    }
}
