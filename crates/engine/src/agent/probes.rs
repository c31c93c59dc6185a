//! Testing that TCP passes to the nodes that stalled ranks depend on.
//!
//! A channel finds a broken link only once there is something to send across it. If the rank that would send is still
//! computing, or has yet to get that far in a long call, nothing is. So a stalled wait has the link to its peer probed,
//! and a stalled collective all links among its nodes, at a bounded rate. A probe is one SYN, which the other kernel answers.
//! Where nodes have several interfaces, each [rail](crate::JobConfig::rails) between two nodes is a link of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;

use super::Context;
use super::limits::{
    COLLECTIVE_PROBE_PERIOD, FAILING_TRIES, FEW_NODES, FRUGAL_NODES, FRUGAL_PROBE_PERIOD,
    HURRIED_RETRIES_PER_SECOND, LISTED_LINKS, PROBE_LEAD, PROBE_RATE, PROBE_RETRY, PROBE_TIMEOUT,
    PROBE_TRIES, QUICK_RETRY, QUIET, Rate, SLOW_TRIES, STALL_PERIOD, SUSPICION, TICK, TIMELY_PROBE_PERIOD,
};
use super::packet::{Budget, Pace};
use crate::agent::control::{StallQuery, Topic, longest_by_node};
use crate::limits::{LINK_TIMEOUT, SILENCE};
use crate::range_set::RangeSet;

/// The link that a probe tests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Probe {
    /// The node at its other end.
    pub node: Node,
    /// Which interface it uses, at both ends.
    pub rail: usize,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Probes {
    links: BTreeMap<Probe, Link>,
    /// For each rail, the nodes that TCP does not reach, as the view shows them.
    broken_links: Vec<RangeSet>,
    budget: Budget,
    /// Whether a link has answered since the last tick after many tries in vain, and until when that slows repeats down.
    has_recovered: bool,
    wary_until: Duration,
}

#[derive(Serialize, Deserialize)]
struct Link {
    /// When the next probe is due if the last was answered.
    due: Duration,
    unanswered: Option<Unanswered>,
    /// The last answer came before a repeat could have been due.
    was_prompt: bool,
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
    /// The nodes that the plans of open collectives are known to need.
    partners: RangeSet,
    /// All other nodes of those collectives.
    in_collectives: RangeSet,
}

impl Probes {
    pub fn broken_links(&self) -> &[RangeSet] {
        &self.broken_links
    }

    /// The nodes whose links have been failing probes or data for longest, and for how long. A suspect's silence explains that
    /// better, unless it came later.
    pub fn failing_links(&self, context: &Context) -> Vec<(Node, Duration)> {
        let Context { job, clock, detector, reports, .. } = context;
        if detector.is_behind_queue {
            return Vec::new();
        }
        let is_large = job.nodes() > FEW_NODES;
        let probed = self.links.iter().filter_map(|(probe, link)| {
            let Unanswered { tries, first_at, latest_at } = link.unanswered?;
            let missed = tries - u32::from(*clock < latest_at + PROBE_RETRY / 2);
            (missed >= FAILING_TRIES + u32::from(is_large)).then_some((probe.node, *clock - first_at))
        });
        // A channel is given longer than a probe. A process that has stopped can no longer say how its own are doing.
        let pauses = (0..reports.len()).map(|local| detector.pause(local, *clock));
        let processes = job.own().zip(reports.iter().zip(pauses));
        let stuck = processes
            .filter(|&(process, (_, pause))| pause < SILENCE && !detector.failed().contains(process))
            .flat_map(|(_, (report, pause))| {
                report.stuck_links.iter().map(move |&(node, time)| (node, time, pause))
            })
            .filter(|&(node, time, _)| node < job.nodes() && (!is_large || time >= SUSPICION))
            .map(|(node, time, pause)| {
                (node, time.saturating_add(pause).saturating_sub(LINK_TIMEOUT - PROBE_TIMEOUT))
            });
        let is_explained = |&(node, time): &(Node, Duration)| {
            detector.is_suspect(node, *clock) && time < detector.silence(node, *clock) + QUIET
        };
        longest_by_node(probed.chain(stuck).filter(|link| !is_explained(link)), LISTED_LINKS)
    }

    pub fn note_answer(&mut self, probe: Probe, clock: Duration) {
        if let Some(link) = self.links.get_mut(&probe)
            && let Some(Unanswered { tries, first_at, .. }) = link.unanswered.take()
        {
            self.has_recovered |= tries > SLOW_TRIES;
            link.was_prompt = clock < first_at + TICK;
        }
    }

    /// Returns the probes to send. `stall_queries` are those about this node's processes.
    pub fn tick(&mut self, context: &Context, stall_queries: &[StallQuery]) -> Vec<Probe> {
        let (wanted, clock, rails) = (Wanted::of(context, stall_queries), context.clock, context.job.rails);
        let all = wanted.awaited.union(&wanted.partners).union(&wanted.in_collectives);
        let all = all.intersection(context.detector.living_nodes()).without(&RangeSet::of(context.job.node));
        self.links.retain(|&Probe { node, .. }, link| {
            // A wait drops out of its report for a moment when an older one ends. That must not restart the count.
            link.unanswered.take_if(|it| !all.contains(node) && clock >= it.latest_at + STALL_PERIOD);
            all.contains(node) || clock < link.due || link.unanswered.is_some()
        });
        let mut due = Vec::new();
        self.broken_links.clear();
        let unanswered = self.links.values().filter(|link| link.unanswered.is_some()).count();
        let for_collectives = wanted.partners.union(&wanted.in_collectives).intersection(&all);
        let is_frugal = context.job.nodes() <= FRUGAL_NODES;
        let urgent = if is_frugal { FRUGAL_PROBE_PERIOD } else { COLLECTIVE_PROBE_PERIOD };
        let on_each_rail = |node| (0..rails).map(move |rail| Probe { node, rail });
        for probe @ Probe { node, rail } in all.below(context.job.nodes()).flat_map(on_each_rail) {
            let (calm, is_for_collective) = (wanted.pace(context, node), for_collectives.contains(node));
            let timely = if is_for_collective { urgent } else { TIMELY_PROBE_PERIOD };
            let pace = calm.hurried(timely, rails);
            let first = Link { due: clock + pace.delay, unanswered: None, was_prompt: false };
            let link = self.links.entry(probe).or_insert(first);
            link.due = link.due.min(clock + pace.period);
            // A suspect is probed on, since its kernel would answer if it were only paused. But its silence is the better
            // explanation if both began together.
            let silence = Some(context.detector.silence(node, clock)).filter(|&it| it >= SUSPICION);
            let excuse = silence.map_or(Duration::ZERO, |silence| silence + PROBE_LEAD);
            let is_broken =
                |it: Unanswered| it.tries >= PROBE_TRIES && clock >= it.first_at + PROBE_TIMEOUT.max(excuse);
            if link.unanswered.is_some_and(is_broken) {
                self.broken_links.resize(rails, RangeSet::EMPTY);
                self.broken_links[rail].add(&RangeSet::of(node));
            }
            let may_be_quick = is_for_collective && link.was_prompt && unanswered <= LISTED_LINKS;
            let repeat_at = |it: Unanswered| it.repeat_at(clock, calm.period, silence, may_be_quick);
            // Links that have not answered go first, and then those that matter most. Among equals each node begins
            // with the next on the ring, or all would probe the same one.
            if clock >= link.unanswered.map_or(link.due, repeat_at) {
                due.push((link.unanswered.is_none(), pace.period, link.due, node < context.job.node, probe));
            }
        }
        due.sort_unstable();
        // A round fits in its period, and repeats come on top, so no number of links that fail at once puts an error off.
        // But if such links begin to answer, it may be the repeats themselves that crowd out the other answers.
        if std::mem::take(&mut self.has_recovered) {
            self.wary_until = clock + STALL_PERIOD;
        }
        let repeats =
            if clock < self.wary_until { 0 } else { unanswered as u32 * HURRIED_RETRIES_PER_SECOND };
        // A round takes two seconds for the links of messages, and 1.33 for those of collectives.
        let round = (2 * all.len() + for_collectives.len()) * rails / 4;
        let per_second = PROBE_RATE.per_second.max(round as u32) + repeats;
        let rate = Rate { per_second, burst: PROBE_RATE.burst * per_second / PROBE_RATE.per_second };
        let allowed = due.into_iter().take_while(|_| self.budget.spend(clock, rate));
        let note = |(_, period, _, _, probe)| {
            let link = self.links.get_mut(&probe).expect("it is due");
            let unanswered =
                link.unanswered.get_or_insert(Unanswered { tries: 0, first_at: clock, latest_at: clock });
            (unanswered.tries, unanswered.latest_at, link.due) =
                (unanswered.tries + 1, clock, clock + period);
            probe
        };
        allowed.map(note).collect()
    }
}

impl Unanswered {
    /// When the next try is due. `calm` is the link's period before any cut, and `silence` that of its other end, if it is a suspect.
    fn repeat_at(
        self,
        clock: Duration,
        calm: Duration,
        silence: Option<Duration>,
        may_be_quick: bool,
    ) -> Duration {
        let Self { tries, first_at, latest_at } = self;
        // The many nodes that may be probing a lost one slow down. But behind queues, healthy ones are suspects now and then.
        if silence.is_some_and(|silence| clock < first_at + silence + QUIET) {
            latest_at + PROBE_RETRY.mul_f64(calm.div_duration_f64(STALL_PERIOD))
        } else if calm <= TIMELY_PROBE_PERIOD {
            latest_at + PROBE_RETRY
        } else if may_be_quick && tries <= FAILING_TRIES {
            latest_at + QUICK_RETRY
        } else if tries < SLOW_TRIES {
            first_at + SUSPICION * tries / (SLOW_TRIES - 1)
        } else if latest_at < first_at + SUSPICION {
            // Quick tries have had the link listed as failing. If it has healed, that must be taken back
            // before this node can pause.
            latest_at + PROBE_RETRY
        } else {
            latest_at + Duration::from_secs(1) / HURRIED_RETRIES_PER_SECOND
        }
    }
}

impl Wanted {
    fn of(context: &Context, stall_queries: &[StallQuery]) -> Self {
        let (job, mut wanted) = (context.job, Self::default());
        for (_, report) in context.live_reports().filter(|_| job.timeouts) {
            wanted.awaited.add(&report.waits.awaited_nodes);
            wanted.partners.add(&report.waits.partner_nodes);
            wanted.in_collectives.add(&report.waits.collective_nodes);
        }
        // The kernel may answer a probe by another interface than the one that it came by. So on several rails the node
        // that is waited for tests the way back itself.
        if job.rails > 1 && job.timeouts {
            for query in stall_queries
                .iter()
                .filter(|query| matches!(query.topic, Topic::Messages { .. } | Topic::Overflow))
            {
                wanted.awaited.add(&job.nodes_of(&query.askers).collect());
            }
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
        let job = context.job;
        if self.partners.contains(node) {
            Pace::over_links(self.partners.len() * job.rails)
        } else if self.in_collectives.contains(node) {
            // A node with more processes may be in as many more communicators, and be probed by the nodes of each.
            let links = self.in_collectives.len();
            let crowd = links * job.on(node).len().div_ceil(job.own().len());
            Pace::over_links(crowd.min(job.nodes() / 2).max(links) * job.rails)
        } else {
            Pace::towards_one_node_on_all_rails(job)
        }
    }
}
