//! Testing that TCP passes to the nodes that stalled ranks depend on.
//!
//! A channel finds a broken link only once there is something to send across it. If the rank that would send is still
//! computing, or has yet to get that far in a long call, nothing is. So a stalled wait has the link to its peer probed,
//! and a stalled collective all links among its nodes, at a fixed rate. A probe is one SYN, which the other kernel answers.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;

use super::Context;
use super::limits::{
    FEW_NODES, LATE_LINK_WEIGHT, PROBE_LEAD, PROBE_RATE, PROBE_RETRY, PROBE_TIMEOUT, PROBE_TRIES,
    STALL_PERIOD, TIMELY_LINKS,
};
use super::packet::{Budget, Pace};
use crate::range_set::RangeSet;

#[derive(Default, Serialize, Deserialize)]
pub struct Probes {
    links: BTreeMap<Node, Link>,
    broken_links: RangeSet,
    budget: Budget,
}

#[derive(Serialize, Deserialize)]
struct Link {
    /// When the next probe is due if the last was answered.
    due: Duration,
    unanswered: Option<Unanswered>,
}

/// The probes since the last answer.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Unanswered {
    tries: u32,
    first_at: Duration,
    latest_at: Duration,
}

/// The nodes whose links are of interest, and why.
#[derive(Default)]
struct Wanted {
    awaited: RangeSet,
    /// Those that the plans of open collectives are known to need.
    partners: RangeSet,
    /// All others of those collectives.
    in_collectives: RangeSet,
}

impl Probes {
    pub fn broken_links(&self) -> &RangeSet {
        &self.broken_links
    }

    pub fn note_answer(&mut self, node: Node) {
        if let Some(link) = self.links.get_mut(&node) {
            link.unanswered = None;
        }
    }

    /// Returns the nodes to probe.
    pub fn tick(&mut self, context: &Context) -> Vec<Node> {
        let (wanted, clock) = (Wanted::of(context), context.clock);
        let all = wanted.awaited.union(&wanted.partners).union(&wanted.in_collectives);
        let all =
            all.intersection(context.membership.living_nodes()).without(&RangeSet::of(context.job.node));
        self.links.retain(|&node, link| {
            // A wait drops out of its report for a moment when an older one ends. That must not restart the count.
            link.unanswered.take_if(|it| !all.contains(node) && clock >= it.latest_at + STALL_PERIOD);
            all.contains(node) || clock < link.due || link.unanswered.is_some()
        });
        let (mut due, mut broken) = (Vec::new(), Vec::new());
        for node in all.below(context.job.nodes()) {
            let (pace, is_suspect) = (wanted.pace(context, node), context.membership.is_suspect(node, clock));
            let link = self.links.entry(node).or_insert(Link { due: clock + pace.delay, unanswered: None });
            link.due = link.due.min(clock + pace.period);
            // A suspect is probed on, since its kernel would answer if it were only paused. But its silence is the better
            // explanation if both began together, and the many nodes that may be probing it slow down.
            let excuse = if is_suspect {
                context.membership.silence(node, clock) + PROBE_LEAD
            } else {
                Duration::ZERO
            };
            let is_broken =
                |it: Unanswered| it.tries >= PROBE_TRIES && clock >= it.first_at + PROBE_TIMEOUT.max(excuse);
            if link.unanswered.is_some_and(is_broken) {
                broken.push(node);
            }
            let retry = if is_suspect {
                PROBE_RETRY.mul_f64(pace.period.div_duration_f64(STALL_PERIOD))
            } else {
                PROBE_RETRY
            };
            // Links that have not answered go first, and then those that matter most. Among equals each node begins
            // with the next on the ring, or all would probe the same one.
            if clock >= link.unanswered.map_or(link.due, |it| it.latest_at + retry) {
                due.push((link.unanswered.is_none(), pace.period, link.due, node < context.job.node, node));
            }
        }
        self.broken_links = broken.into_iter().collect();
        due.sort_unstable();
        let allowed = due.into_iter().take_while(|_| self.budget.spend(clock, PROBE_RATE));
        let note = |(_, period, _, _, node)| {
            let link = self.links.get_mut(&node).expect("it is due");
            let unanswered =
                link.unanswered.get_or_insert(Unanswered { tries: 0, first_at: clock, latest_at: clock });
            (unanswered.tries, unanswered.latest_at, link.due) =
                (unanswered.tries + 1, clock, clock + period);
            node
        };
        allowed.map(note).collect()
    }
}

impl Wanted {
    fn of(context: &Context) -> Self {
        let (job, mut wanted) = (context.job, Self::default());
        for (_, report) in context.live_reports().filter(|_| job.timeouts) {
            wanted.awaited.add(&report.waits.awaited_nodes);
            wanted.partners.add(&report.waits.partner_nodes);
            wanted.in_collectives.add(&report.waits.collective_nodes);
        }
        // Among many nodes, a link is probed only by the end that has the other at most half the ring ahead of it.
        if wanted.in_collectives.len() > FEW_NODES {
            let end = job.node + job.nodes() / 2 + 1;
            let ahead = RangeSet::from_ranges([job.node..end, 0..end.saturating_sub(job.nodes())]);
            wanted.in_collectives = wanted.in_collectives.intersection(&ahead);
            wanted.partners = wanted.partners.intersection(&ahead);
        }
        wanted
    }

    fn pace(&self, context: &Context, node: Node) -> Pace {
        if self.partners.contains(node) {
            Pace::over_links(self.partners.len())
        } else if self.in_collectives.contains(node) {
            // A node with more processes may be in as many more communicators, and be probed by the nodes of each.
            let (job, links) = (context.job, self.in_collectives.len());
            let crowd = links * job.on(node).len().div_ceil(job.own().len());
            let links = crowd.min(job.nodes() / 2).max(links);
            Pace::over_links(links.min(TIMELY_LINKS) + LATE_LINK_WEIGHT * links.saturating_sub(TIMELY_LINKS))
        } else {
            Pace::towards_one_node(context.job)
        }
    }
}
