//! New nodes apply to join while others crash, lose power, pause and are cut off. Any node may be hit, newcomers too.
//!
//! The ranks are those of [outages](super::outages), and the job has no spares but newcomers. Applications reach sponsors on
//! every side of a cut, and many faults are aimed at the vote that an application starts.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use shoal_agent::Admission;
use shoal_plan::Layout;
use shoal_wire::Process;

use super::oracles::PROMISED_FOR_VOTES;
use super::outages::{Habits, Record, live};
use super::schedule::{self, Fault};
use super::{Tally, random_setup, time_between};
use crate::fabric::{OUTAGE_DEADLINE, pick};
use crate::{Setup, Simulation};

const SECOND: Duration = Duration::from_secs(1);
const APPLICATION_PERIOD: Duration = Duration::from_millis(100);

/// The last newcomer comes when all is calm, and so must be admitted.
const LAST_NONCE: u64 = u64::MAX;

#[derive(Debug)]
enum Event {
    Begin(Fault),
    End(Fault),
    Apply { nonce: u64, processes: usize },
}

pub fn trial(seed: u64, tracing: bool) -> Tally {
    let mut rng = Rng::with_seed(seed);
    let (founders, room, rounds) =
        (pick(&mut rng, [1, 2, 3, 3, 4, 5, 9]), rng.usize(1..=3), rng.usize(1..=6));
    let setup = random_setup((Layout::block(&vec![room; founders]), 0), &mut rng);
    let setup = Setup { tracing, ..setup }.with_vacancies(rng.usize(rounds..=3 * rounds), room);
    let (events, end) = plan(&setup, founders, rounds, &mut rng);
    if tracing {
        println!("{setup:?}\n{events:?}");
    }
    let (habits, record) = (Habits { repeats_agree: true, nap: Duration::ZERO, end }, RefCell::default());
    let mut simulation = Simulation::new(&setup, |caller| live(caller, &habits, &record));
    let (mut nodes, mut applicants, mut killed) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
    let mut was_last_refused = false;
    for (at, event) in &events {
        while simulation.step(*at) {}
        let speakers = simulation.control_packets().iter().rposition(|[sent, _]| sent.total() > 0);
        assert!(speakers < Some(founders + applicants.len()), "a node that nobody has applied for speaks");
        match event {
            Event::Begin(fault) => {
                if let Fault::Kill(victims) | Fault::PowerOff(victims) = fault {
                    killed.extend_from_slice(victims);
                }
                schedule::inflict(fault, &mut simulation.world.borrow_mut());
            }
            Event::End(fault) => schedule::lift(fault, &mut simulation.world.borrow_mut()),
            &Event::Apply { nonce, processes } => {
                applicants.insert(nonce);
                let sponsor = rng.usize(..founders + applicants.len().min(setup.vacancies.nodes));
                let answer = simulation.apply(sponsor, nonce, processes);
                if let Some(Admission::Granted(node)) = answer {
                    assert_eq!(*nodes.entry(nonce).or_insert(node), node, "a newcomer is two nodes");
                    assert_eq!(
                        nodes.values().filter(|&&it| it == node).count(),
                        1,
                        "two newcomers are node {node}"
                    );
                }
                was_last_refused |= nonce == LAST_NONCE && answer == Some(Admission::NoRoom);
            }
        }
    }
    while simulation.step(end + OUTAGE_DEADLINE + 2 * PROMISED_FOR_VOTES) {}
    drop(simulation);

    let record @ Record { workers, finishers, outcasts, .. } = &record.into_inner();
    for process in workers.iter().filter(|process| !killed.contains(process)) {
        assert!(finishers.contains_key(process) || outcasts.contains_key(process), "process {process} hangs");
    }
    let is_full = was_last_refused && applicants.len() > setup.vacancies.nodes;
    assert!(
        finishers.is_empty() || is_full || nodes.contains_key(&LAST_NONCE),
        "a healthy job admits nobody"
    );
    let faults = events.iter().filter(|(_, event)| matches!(event, Event::Begin(_))).count();
    Tally { faults, ..record.judge(&setup) }
}

/// What happens, in order, and when the ranks have worked enough.
fn plan(setup: &Setup, founders: usize, rounds: usize, rng: &mut Rng) -> (Vec<(Duration, Event)>, Duration) {
    let (mut events, mut now, mut nonce, room) = (Vec::new(), SECOND, 0, setup.vacancies.room);
    let applications = |from: Duration, tries, nonce, processes| {
        (0..tries).map(move |turn| (from + APPLICATION_PERIOD * turn, Event::Apply { nonce, processes }))
    };
    for _ in 0..rounds {
        for _ in 0..rng.usize(1..=3) {
            let (tries, fewer) = (pick(rng, [1, 20, 100, 300]), rng.usize(1..=room));
            events.extend(applications(now, tries, nonce, pick(rng, [room, room, fewer])));
            nonce += 1;
        }
        let offset = time_between(rng, Duration::from_micros(10), 5 * SECOND);
        let start = pick(rng, [now + offset, now + offset, now - offset.min(SECOND), now + 3 * SECOND]);
        let length = time_between(rng, SECOND, 15 * SECOND);
        let fault = random_fault(setup, founders + setup.vacancies.nodes.min(nonce as usize), rng);
        events.extend([(start, Event::Begin(fault.clone())), (start + length, Event::End(fault))]);
        now = start + length + SECOND + time_between(rng, Duration::from_millis(1), 10 * SECOND);
    }
    let calm_at = now + PROMISED_FOR_VOTES;
    events.extend(applications(calm_at, 400, LAST_NONCE, room));
    events.sort_by_key(|&(at, _)| at);
    (events, calm_at + 400 * APPLICATION_PERIOD)
}

/// A fault among the first `nodes`.
fn random_fault(setup: &Setup, nodes: usize, rng: &mut Rng) -> Fault {
    // The lowest nodes coordinate the votes.
    let any = rng.usize(..nodes);
    let node = pick(rng, [any, any / 2, any / 4]);
    let residents: Vec<Process> =
        (0..setup.nodes.len()).filter(|&it| setup.nodes[it] as usize == node).collect();
    match rng.u8(..8) {
        0 | 1 => Fault::Kill(residents),
        2 => Fault::Kill(residents[..1].into()),
        3 => Fault::PowerOff(residents),
        4 => Fault::Pause(residents),
        _ => {
            let (from, to) = (0..nodes).partition(|&it| it == node || rng.u8(..3) == 0);
            Fault::Cut { from, to, both_ways: rng.u8(..4) > 0 }
        }
    }
}
