//! "No node sends or is sent more than 200 control packets a second, averaged over 5 s, whatever the number of ranks
//! and communicators. An error or a rebuild may add a few packets for each node of the job."

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::history::{Activity, History};
use super::troubles::PROMISED;
use crate::fabric::{BUDGET_SECONDS, PacketCounts};

/// What a node may send, and be sent, while nothing happens.
pub const BUDGET_PACKETS_PER_SECOND: u32 = 200;

/// "A few": the three exchanges of an agreement with each node, and as many again for those that are repeated.
const PACKETS_PER_NODE_AND_EVENT: u32 = 6;

/// For how long after an error or an agreement its news may still be spreading.
const AFTERMATH: Duration = Duration::from_secs(2);

/// Returns the highest rate.
pub fn control_stays_within_budget(history: &History, control: &[[PacketCounts; 2]]) -> u32 {
    let (events, mut most) = (events(history), 0);
    for (node, counts) in control.iter().enumerate() {
        for (verb, counts) in ["sent", "was sent"].into_iter().zip(counts) {
            for (second, packets) in counts.windows().enumerate() {
                let [start, end] = [second, second + BUDGET_SECONDS].map(|at| Duration::from_secs(at as u64));
                let events = events.iter().filter(|event| event.start < end && event.end >= start).count();
                let extra = PACKETS_PER_NODE_AND_EVENT * (events * control.len()) as u32;
                assert!(
                    packets <= BUDGET_PACKETS_PER_SECOND * BUDGET_SECONDS as u32 + extra,
                    "node {node} of {} {verb} {packets} control packets from {start:?} to {end:?}, with {events} errors and agreements",
                    control.len()
                );
                most = most.max(packets);
            }
        }
    }
    most.div_ceil(BUDGET_SECONDS as u32)
}

/// When each fault, each team's error and each agreement was being dealt with. To finalize is to agree.
fn events(history: &History) -> Vec<Range<Duration>> {
    let mut spans = BTreeMap::new();
    for wait in &history.waits {
        let (team, _) = wait.meeting;
        let (key, start, end) = match (wait.activity, &wait.end) {
            (Activity::Vote | Activity::Finalize, end) => {
                (wait.meeting, wait.since, end.as_ref().map_or(wait.since, |&(at, _)| at))
            }
            // No meeting has the number 0.
            (_, Some((at, Err(_)))) => ((team, 0), *at, *at),
            _ => continue,
        };
        let span = spans.entry(key).or_insert(start..end);
        *span = span.start.min(start)..span.end.max(end + AFTERMATH);
    }
    let faults = history.incidents.iter().filter(|incident| !incident.is_harmless());
    spans.into_values().chain(faults.map(|fault| fault.span.start..fault.span.start + PROMISED)).collect()
}
