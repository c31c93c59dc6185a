//! Keeping a decision from the node's ranks until the node has heard its members again.
//!
//! A decision needs only its proposer to have heard everybody, so after an outage or a pause it overtakes the heartbeats.
//! Ranks that went on at once would blame their next call on a silence that is over.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::JobMap;
use super::control::{CommKey, Report, Topic, View};
use super::failure_detector::FailureDetector;
use super::limits::{DISTRUST, SUSPICION};

/// Since when each decision has been held, by its agreement's number. A spare's welcome has no number.
#[derive(Default, Serialize, Deserialize)]
pub struct HeldNews(BTreeMap<(CommKey, Option<u64>), Duration>);

impl HeldNews {
    /// Takes out of `view` what counts on processes that are silent or nearly so. Their heartbeats get [`SUSPICION`] in
    /// which to come. A silence that outlasts that is a real one.
    pub fn withhold(
        &mut self,
        view: &mut View,
        (job, detector, clock): (&JobMap, &FailureDetector, Duration),
        reports: &[Report],
    ) {
        let earlier = std::mem::take(&mut self.0);
        let mut hold =
            |key| clock < *self.0.entry(key).or_insert(*earlier.get(&key).unwrap_or(&clock)) + SUSPICION;
        let unheard = std::cell::LazyCell::new(|| detector.silent(job, clock, DISTRUST));
        view.decisions.retain(|(key, decision)| {
            let mut entries = reports.iter().flat_map(|report| &report.entries);
            let is_early = !unheard.is_empty()
                && entries.find(|entry| entry.key == *key).is_some_and(|entry| {
                    let counted =
                        entry.participants.members.without(&decision.departed).union(&decision.spares);
                    !counted.intersection(&unheard).is_empty()
                });
            !(is_early && hold((key.comm, Some(key.number))))
        });
        view.stall_queries.retain(|query| {
            let is_early = matches!(query.topic, Topic::Welcome(_))
                && !detector.excused(job, clock).intersection(&unheard).is_empty();
            !(is_early && hold((query.comm, None)))
        });
    }
}
