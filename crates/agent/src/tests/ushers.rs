//! Agreements that are large enough for ushers: what they cost, and every way in which a few faults can strike one.

use std::collections::BTreeMap;
use std::time::Duration;

use rayon::prelude::*;
use shoal_plan::Node;
use shoal_wire::RangeSet;
use shoal_wire::limits::AGREEMENT_DEADLINE;

use super::cluster::{Cluster, State};
use super::entering;
use crate::agreement::Message;
use crate::control::{Decision, Excuse, Purpose, Report, decode};
use crate::packet::{Body, Packet};

/// A proposer, and two ushers that each have one more guest.
const NODES: usize = 5;
const STEP_S: f64 = 0.005;

/// The first usher gets equal answers, and the second unequal ones.
fn flags_of(node: Node) -> u32 {
    !(1 << (if node == 2 { 1 } else { node % 32 }))
}

fn entry_of(node: Node, nodes: usize) -> Report {
    let mut report = entering(Purpose::Agree, nodes);
    report.entries[0].flags[0] = flags_of(node);
    report
}

fn messages(bytes: &[u8]) -> Vec<Message> {
    match decode(bytes) {
        Some(Packet { body: Body::Agreement(_, message), .. }) => vec![message],
        Some(Packet { body: Body::Bundle(messages), .. }) => messages.into_iter().map(|it| it.1).collect(),
        _ => Vec::new(),
    }
}

/// What happens as a packet leaves.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Lost,
    /// It comes after its usher has stopped waiting, or after the repeats.
    Late {
        ms: u64,
    },
    /// It comes now, and again in a later phase.
    Repeated,
    LinkBreaks,
    SenderDies,
    ReceiverLosesPower,
    /// For long enough to be evicted. What it is sent meanwhile reaches it when it wakes.
    ReceiverFreezes,
}

const OF_PACKETS: [Fault; 4] =
    [Fault::Lost, Fault::Late { ms: 25 }, Fault::Late { ms: 120 }, Fault::Repeated];
const OF_MACHINES: [Fault; 4] =
    [Fault::LinkBreaks, Fault::SenderDies, Fault::ReceiverLosesPower, Fault::ReceiverFreezes];

/// One agreement. Each fault strikes the agreement's packet with that number.
#[derive(Clone, Debug)]
struct Case {
    /// For how long the last node's rank lets the others wait.
    lateness: Duration,
    faults: Vec<(usize, Fault)>,
}

impl Case {
    /// Checks the outcome, and returns how many packets the agreement took.
    fn run(&self) -> usize {
        let mut cluster = Cluster::new(NODES, 0);
        cluster.sites.iter_mut().for_each(|site| site.agent.job.direct_voters = 2);
        cluster.run(0.2);
        let (start, mut packets) = (cluster.now, 0);
        let (mut held, mut broken, mut changes) = (Vec::new(), Vec::new(), Vec::new());
        let (mut victims, mut decisions) = (RangeSet::EMPTY, BTreeMap::<Node, Decision>::new());
        (0..NODES - 1).for_each(|node| cluster.report(node, &entry_of(node, NODES)));
        loop {
            let now = cluster.now;
            if now == start + self.lateness {
                cluster.report(NODES - 1, &entry_of(NODES - 1, NODES));
            }
            cluster.run_with(STEP_S, |from, to, bytes| {
                let is_counted = !messages(bytes).is_empty();
                packets += usize::from(is_counted);
                let fault = self.faults.iter().find(|it| is_counted && it.0 + 1 == packets).map(|it| it.1);
                let mut hold = |ms| held.push((now + Duration::from_millis(ms), from, to, bytes.clone()));
                match fault {
                    Some(Fault::Late { ms }) => hold(ms),
                    Some(Fault::Repeated) => hold(25),
                    Some(Fault::LinkBreaks) => broken.extend([(from, to), (to, from)]),
                    Some(Fault::SenderDies) => changes.push((now, from, State::Ending)),
                    Some(Fault::ReceiverLosesPower) => changes.push((now, to, State::Off)),
                    Some(Fault::ReceiverFreezes) => changes.extend([
                        (now, to, State::Frozen),
                        (now + Duration::from_secs(9), to, State::Running),
                    ]),
                    Some(Fault::Lost) | None => {}
                }
                !matches!(fault, Some(Fault::Lost | Fault::Late { .. })) && !broken.contains(&(from, to))
            });
            for (_, from, to, bytes) in held.extract_if(.., |it| it.0 <= now) {
                cluster.deliver(from, to, bytes);
            }
            for (_, node, state) in changes.extract_if(.., |it| it.0 <= now) {
                victims.add(&RangeSet::of(node));
                if matches!(cluster.sites[node].state, State::Running | State::Frozen) {
                    cluster.sites[node].state = state;
                }
            }
            self.take_decisions(&mut cluster, &mut decisions);
            let waits = |node: Node| {
                let site = &cluster.sites[node];
                site.state == State::Running
                    && !decisions.contains_key(&node)
                    && !site.view.failure_log.failed().contains(node)
            };
            let has_quorum = 2 * victims.len() < NODES;
            let is_over = held.is_empty() && changes.is_empty() && !(0..NODES).any(waits);
            if is_over || now > start + AGREEMENT_DEADLINE {
                assert!(is_over || !has_quorum, "{self:?} hangs");
                break;
            }
        }
        for site in &cluster.sites {
            assert!(victims.covers(&site.view.failure_log.failed()), "{self:?} costs a healthy node");
        }
        for decision in decisions.values() {
            let counted = (0..NODES).filter(|&node| !decision.failed.contains(node));
            assert_eq!(decision.flags[0], counted.fold(!0, |all, node| all & flags_of(node)), "{self:?}");
            assert_eq!(Some(decision), decisions.values().next(), "{self:?} splits");
        }
        packets
    }

    /// Each rank leaves with the decision that it is shown, and from then on answers for it.
    fn take_decisions(&self, cluster: &mut Cluster, decisions: &mut BTreeMap<Node, Decision>) {
        for node in 0..NODES {
            let Some((key, decision)) = cluster.sites[node].view.decisions.first().cloned() else { continue };
            let excuses = vec![(key, Excuse::Decided(crate::control::digest(&decision)))];
            if decisions.insert(node, decision).is_none() {
                cluster.report(node, &Report { excuses, ..Report::default() });
            }
        }
    }

    /// Runs this case, and all that have up to `more` further faults. Returns their number.
    fn explore(&self, kinds: &[Fault], more: usize) -> usize {
        let packets = self.run();
        let first = self.faults.last().map_or(0, |it| it.0 + 1);
        let strike = |number| kinds.par_iter().map(move |&kind| (number, kind));
        let further = (first..if more == 0 { 0 } else { packets }).into_par_iter().flat_map(strike);
        let with = |fault| Self { faults: [&self.faults[..], &[fault]].concat(), ..*self };
        1 + further.map(|fault| with(fault).explore(kinds, more - 1)).sum::<usize>()
    }
}

/// The last rank comes on time, while its usher waits, or after that.
fn explore(kinds: &[Fault], faults: usize) {
    let case = |ms| Case { lateness: Duration::from_millis(ms), faults: Vec::new() };
    let cases: usize = [0, 15, 60].into_iter().map(|ms| case(ms).explore(kinds, faults)).sum();
    println!("{cases} cases");
}

#[test]
fn any_one_fault_at_any_packet_leaves_one_exact_decision_in_time() {
    explore(&[OF_PACKETS, OF_MACHINES].concat(), 1);
}

#[test]
fn so_do_any_two_losses() {
    explore(&[Fault::Lost], 2);
}

#[test]
#[ignore = "large"]
fn so_do_any_two_faults() {
    explore(&[OF_PACKETS, OF_MACHINES].concat(), 2);
}

#[test]
#[ignore = "large"]
fn so_do_any_three_losses() {
    explore(&[Fault::Lost], 3);
}

#[test]
fn no_node_of_a_hundred_handles_over_ten_packets_a_phase_each_way() {
    const NODES: usize = 101;
    let mut cluster = Cluster::new(NODES, 0);
    cluster.run(1.0);
    (0..NODES).for_each(|node| cluster.report(node, &entry_of(node, NODES)));
    let mut counts = [[0; 2]; NODES];
    cluster.run_with(1.0, |from, to, bytes| {
        let count = usize::from(!messages(bytes).is_empty());
        counts[from][0] += count;
        counts[to][1] += count;
        true
    });
    assert!(
        cluster.sites.iter().all(|site| matches!(&site.view.decisions[..], [(_, it)] if it.flags[0] == 0))
    );
    assert_eq!(counts.as_flattened().iter().max(), Some(&30));
}
