//! How a rebuild gets spares that no other rebuild is given.
//!
//! Each node's agent reserves its own spares. A proposer asks the lowest nodes that should have enough, all at once. It holds
//! nothing beyond one at which it has to wait for another rebuild, so rebuilds cannot wait for each other in a circle.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_plan::Node;
use shoal_wire::RangeSet;
use shoal_wire::limits::SILENCE;

use super::Message;
use super::retry::{Retry, Transmitter};
use crate::Context;
use crate::control::AgreementKey;
use crate::limits::{HAIL_PERIOD, LONGEST_RETRY, RESERVATION_LIFE, RESERVATION_TRUST};

/// Nothing acknowledges the release of a reservation, which would otherwise hold up other rebuilds until it lapses.
const RELEASE_COPIES: usize = 3;

/// This node's reserved spares. A reservation that has been released stays for a while, with no spares.
#[derive(Default, Serialize, Deserialize)]
pub struct Reservations(BTreeMap<AgreementKey, Reservation>);

#[derive(Serialize, Deserialize)]
struct Reservation {
    spares: RangeSet,
    /// When the reservation lapses, since nobody may be left to release it.
    expiry: Duration,
    /// Who last asked for the spares, and when by that node's clock.
    request: (Node, Duration),
    is_released: bool,
}

impl Reservations {
    /// Reserves as many spares as are wanted, or all that are left. `None` if it is too early to say how many
    /// are left.
    pub fn reserve(
        &mut self,
        context: &Context,
        key: AgreementKey,
        wanted: usize,
        request: (Node, Duration),
    ) -> Option<RangeSet> {
        let Context { job, clock, detector, .. } = context;
        self.0.retain(|_, it| *clock < it.expiry);
        // A repeat that its release has overtaken would hold the spares until it lapsed.
        let is_later = |it: &Reservation| (it.request.1, it.is_released) > (request.1, wanted == 0);
        if self.0.get(&key).is_some_and(|it| it.request.0 == request.0 && is_later(it)) {
            return None;
        }
        let idle = idle_spares(context).within(job.own()).without(&detector.silent(job, *clock, SILENCE));
        let held = self.0.iter().filter(|(holder, _)| **holder != key).flat_map(|(_, it)| it.spares.ranges());
        let free = idle.without(&RangeSet::from_ranges(held)).without(&detector.quiet(job, *clock));
        if free.len() < wanted && free != idle {
            return None;
        }
        // The spares that this agreement had come first, since a proposal may already name them.
        let kept = self.0.remove(&key).map_or_else(RangeSet::default, |it| it.spares.intersection(&free));
        let fresh = free.without(&kept);
        let spares: RangeSet = kept.below(job.size()).chain(fresh.below(job.size())).take(wanted).collect();
        self.0.insert(
            key,
            Reservation {
                spares: spares.clone(),
                expiry: *clock + RESERVATION_LIFE,
                request,
                is_released: wanted == 0,
            },
        );
        Some(spares)
    }
}

/// A proposer's requests to the nodes that have spares.
#[derive(Default, Serialize, Deserialize)]
pub struct Recruiter(BTreeMap<Node, Request>);

#[derive(Serialize, Deserialize)]
struct Request {
    /// None are wanted of a node that is only [hailed](Message::Hail).
    wanted: usize,
    since: Duration,
    /// When `wanted` was last set. What was granted before that may have been released, and have gone to a rival.
    changed_at: Duration,
    retry: Retry,
    /// The spares that were reserved, and when that was said.
    granted: Option<(RangeSet, Duration)>,
}

impl Request {
    fn new(wanted: usize, clock: Duration) -> Self {
        Self { wanted, since: clock, changed_at: clock, retry: Retry::now(clock, 1), granted: None }
    }
}

impl Recruiter {
    pub fn hear(
        &mut self,
        context: &Context,
        from: Node,
        (wanted, asked_at): (usize, Duration),
        spares: Option<RangeSet>,
    ) {
        let is_answered =
            |it: &&mut Request| it.wanted == wanted && (wanted == 0 || asked_at >= it.changed_at);
        if let Some(request) = self.0.get_mut(&from).filter(is_answered) {
            request.retry.note_answer(context.clock, false);
            request.granted = spares.map(|spares| (spares, context.clock));
        }
    }

    /// `count` reserved spares, or all that are left if those are fewer. `None` while that is not settled.
    pub fn secure(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        count: usize,
    ) -> Option<RangeSet> {
        let (job, clock, idle) = (context.job, context.clock, idle_spares(context));
        let (mut secured, mut givers) = (RangeSet::default(), Vec::new());
        // What the nodes that have yet to grant anything should give, and since when the longest has been asked.
        let (mut expected, mut waits_since) = (0, None::<Duration>);
        // Whether a silent node of spares may yet be heard, since an outage has only lately ended.
        let (excused, mut may_be_more) = (context.detector.excused(job, clock).intersection(&idle), false);
        for node in job.nodes_of(&idle) {
            let wanted = count.saturating_sub(secured.len() + expected).min(idle.within(job.on(node)).len());
            if context.detector.is_absent(job, node, clock, SILENCE) {
                // The node is not being asked, so its deadline starts afresh if it comes back.
                self.0.remove(&node);
                may_be_more |= !excused.within(job.on(node)).is_empty();
                continue;
            }
            if wanted == 0 || self.0.get(&node).is_some_and(|request| request.retry.is_past_deadline(context))
            {
                continue;
            }
            let fresh = || Request::new(wanted, clock);
            let request = self.0.entry(node).or_insert_with(fresh);
            let is_spoilt = request.granted.as_ref().is_some_and(|(spares, _)| !idle.covers(spares));
            if request.wanted != wanted && !request.retry.is_polling {
                // The node has yet to answer, so its deadline runs on.
                (request.wanted, request.changed_at, request.granted) = (wanted, clock, None);
            } else if request.wanted != wanted || is_spoilt {
                *request = fresh();
            }
            let Some((spares, _)) = &request.granted else {
                let is_refused = request.retry.is_polling;
                expected += wanted;
                waits_since = Some(waits_since.map_or(request.since, |since| since.min(request.since)));
                let message = || Message::Reserve { wanted, sent_at: clock };
                transmitter.send(context, node, key, &mut request.retry, message);
                if is_refused {
                    self.release_from(context, transmitter, key, node + 1);
                    break;
                }
                continue;
            };
            secured.add(spares);
            givers.push(node);
        }
        if let Some(since) = waits_since {
            // The reservations already held must not lapse meanwhile, and the waits for several nodes must
            // not add up.
            self.confirm(context, transmitter, key, &givers);
            if clock >= since + LONGEST_RETRY {
                self.hail(context, transmitter, key, job.nodes_of(&idle));
            }
            return None;
        }
        if secured.len() < count && may_be_more {
            self.confirm(context, transmitter, key, &givers);
            return None;
        }
        if secured.len() < count {
            self.release_from(context, transmitter, key, 0);
            return Some(secured);
        }
        self.confirm(context, transmitter, key, &givers).then_some(secured)
    }

    /// Starts the deadlines of nodes whose turn has not come, and starts them again a while after each answer.
    fn hail(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        nodes: impl Iterator<Item = Node>,
    ) {
        for node in nodes {
            if context.detector.is_absent(context.job, node, context.clock, SILENCE) {
                self.0.remove(&node);
                continue;
            }
            let request = self.0.entry(node).or_insert_with(|| Request::new(0, context.clock));
            if request.wanted == 0 && request.retry.is_polling && context.clock >= request.since + HAIL_PERIOD
            {
                *request = Request::new(0, context.clock);
            }
            if request.wanted == 0 && !request.retry.is_polling {
                transmitter.send(context, node, key, &mut request.retry, || Message::Hail);
            }
        }
    }

    fn release_from(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        first: Node,
    ) {
        let (released, mut hailed): (BTreeMap<_, _>, _) =
            self.0.split_off(&first).into_iter().partition(|(_, request)| request.wanted > 0);
        self.0.append(&mut hailed);
        for node in released.into_keys().flat_map(|node| [node; RELEASE_COPIES]) {
            transmitter.send_once(context, node, key, Message::Reserve { wanted: 0, sent_at: context.clock });
        }
    }

    /// Whether the reservations at these nodes are all recent. If not, all are renewed at once, and not again until each
    /// has answered. Renewing each as it aged would outgrow the budget among many nodes.
    fn confirm(
        &mut self,
        context: &mut Context,
        transmitter: &mut Transmitter,
        key: AgreementKey,
        nodes: &[Node],
    ) -> bool {
        let clock = context.clock;
        let is_giver = |(node, _): &(&Node, &mut Request)| nodes.binary_search(node).is_ok();
        let mut requests: Vec<_> = self.0.iter_mut().filter(is_giver).collect();
        let is_old =
            |it: &Request| it.granted.as_ref().is_none_or(|(_, then)| clock >= *then + RESERVATION_TRUST);
        if !requests.iter().any(|(_, request)| is_old(request)) {
            return true;
        }
        if requests.iter().all(|(_, request)| request.retry.is_polling) {
            requests.iter_mut().for_each(|(_, request)| request.retry.restart(clock, 0));
        }
        requests.retain(|(_, request)| !request.retry.is_polling);
        let crowd = requests.len();
        for (&node, Request { wanted, retry, .. }) in requests {
            retry.set_crowd(crowd);
            transmitter
                .send(context, node, key, retry, || Message::Reserve { wanted: *wanted, sent_at: clock });
        }
        false
    }
}

fn idle_spares(context: &Context) -> RangeSet {
    context.job.spares.without(&context.detector.failure_log().recruited).without(context.detector.failed())
}
