//! Outages in which no side has a majority, and which heal before the deadline.
//!
//! The ranks follow the recipe of docs/by-hand.md. The network falls apart into racks, perhaps one way only and
//! perhaps again and again, and the racks come back one by one. Nobody may be left out but a rank that was killed.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use shoal_engine::{Engine, Error, ErrorKind, Outcome, Request};
use shoal_plan::{Call, Layout};
use shoal_wire::{CommId, Process};

use super::oracles::PROMISED_FOR_VOTES;
use super::schedule::{self, Fault};
use super::{Tally, random_setup, time_between};
use crate::fabric::{OUTAGE_DEADLINE, Port, pick};
use crate::{Caller, Setup, Simulation};

const SECOND: Duration = Duration::from_secs(1);

/// The last rack comes back at most this long after the first.
const STAGGER: Duration = Duration::from_secs(4);

/// For so long after a cut has healed, a rack may not have heard from the other side.
const HEALING_UNHEARD: Duration = SECOND;

/// Among three racks, only seeds from this one on have a death. Tests replay some of the earlier ones.
pub const FIRST_WITH_DEATHS_AMONG_THREE_RACKS: u64 = super::FIRST_WITH_OUTAGES + 1_000_000_000;

struct Plan {
    faults: Vec<(Fault, Range<Duration>)>,
    racks: usize,
    killed: Option<(Process, Duration)>,
    habits: Habits,
}

/// How the ranks behave.
pub struct Habits {
    /// Whether ranks call an agree again that had no quorum, or go straight on to rebuild.
    pub repeats_agree: bool,
    /// How long they sleep before they call again.
    pub nap: Duration,
    /// When they have worked enough.
    pub end: Duration,
}

#[derive(Default)]
pub struct Record {
    /// How many legs each process had committed in each communicator when it left that.
    legs: BTreeMap<CommId, BTreeMap<Process, usize>>,
    /// The last communicator of each process that finished.
    pub finishers: BTreeMap<Process, Vec<Process>>,
    /// The processes that were told that they were out.
    pub outcasts: BTreeMap<Process, Error>,
    /// When any process first learnt that each was out.
    out_at: BTreeMap<Process, Duration>,
    /// The communicator that has followed each, and its members.
    successors: BTreeMap<CommId, (CommId, Vec<Process>)>,
    /// The processes that have had a rank.
    pub workers: Vec<Process>,
    calls_without_quorum: usize,
    slowest_vote: Duration,
}

pub fn trial(seed: u64, tracing: bool) -> Tally {
    let mut rng = Rng::with_seed(seed);
    let (racks, nodes_per_rack) = (rng.usize(2..=5), pick(&mut rng, [1, 1, 2, 3, 8]));
    let layout = Layout::block(&vec![rng.usize(1..=2); racks * nodes_per_rack]);
    let setup = Setup { tracing, ..random_setup((layout, 1), &mut rng) };
    // Of two racks, a death alone would give one a majority.
    let may_kill = racks > 3 || racks == 3 && seed >= FIRST_WITH_DEATHS_AMONG_THREE_RACKS;
    let (plan, record) = (Plan::new(&setup, racks, may_kill, &mut rng), RefCell::default());
    if tracing {
        println!("{setup:?}\n{:?}", plan.faults);
    }
    let mut simulation = Simulation::new(&setup, |caller| live(caller, &plan.habits, &record));
    schedule::play(&plan.faults, &mut simulation);
    while simulation.step(plan.habits.end + 2 * PROMISED_FOR_VOTES) {}
    let missed = simulation.warnings().iter().filter(|it| it.contains("succeeded for others")).count();
    drop(simulation);
    plan.judge(&setup, &record.into_inner(), missed)
}

pub async fn live(caller: Caller, habits: &Habits, record: &RefCell<Record>) {
    let (me, mut comm, mut legs) = (caller.me(), caller.world().await, 0);
    record.borrow_mut().workers.push(me);
    let members = |comm| caller.with(|engine| Vec::from_iter(engine.group(comm).processes()));
    let vote = async |comm, repeats: bool, start: &dyn Fn(&mut Engine<Port>) -> Request| loop {
        let since = caller.now();
        let result = caller.run(start).await;
        let has_no_quorum = result.as_ref().is_err_and(|error| error.kind == ErrorKind::NoQuorum);
        record.borrow_mut().note_vote(caller.now() - since, has_no_quorum);
        let failed = caller.with(|engine| engine.failed(comm)).into_iter().map(|rank| members(comm)[rank]);
        for process in failed.chain(caller.with(|engine| engine.is_excluded()).then_some(me)) {
            record.borrow_mut().out_at.entry(process).or_insert(caller.now());
        }
        if !(has_no_quorum && repeats) {
            return result;
        }
        caller.compute(habits.nap).await;
    };
    loop {
        // Legs begin on whole seconds, so that a fault can be aimed at their calls.
        caller.compute(SECOND - Duration::from_nanos(caller.now().subsec_nanos().into())).await;
        let is_sound = caller.finish(caller.collective(comm, Call::BARRIER, &[])).await.is_ok();
        if !is_sound {
            caller.with(|engine| engine.revoke(comm));
        }
        let flags = u32::from(is_sound) | u32::from(caller.now() >= habits.end) << 1;
        match vote(comm, habits.repeats_agree, &|engine| engine.agree(comm, flags)).await {
            Ok(Outcome::Agreed { flags: 3, unacknowledged: None }) => break,
            Ok(Outcome::Agreed { flags: 1, unacknowledged: None }) => {
                legs += 1;
                continue;
            }
            _ => {}
        }
        let mut result = vote(comm, true, &|engine| engine.rebuild(comm)).await;
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::TooFewSpares) {
            result = vote(comm, true, &|engine| engine.shrink(comm)).await;
        }
        match result {
            Ok(Outcome::Created(next)) => {
                record.borrow_mut().legs.entry(comm).or_default().insert(me, legs);
                let own = (next, members(next));
                assert_eq!(
                    *record.borrow_mut().successors.entry(comm).or_insert(own.clone()),
                    own,
                    "two sides went on"
                );
                (comm, legs) = (next, 0);
            }
            other => return drop(record.borrow_mut().outcasts.insert(me, other.unwrap_err())),
        }
    }
    record.borrow_mut().legs.entry(comm).or_default().insert(me, legs);
    record.borrow_mut().finishers.insert(me, members(comm));
    drop(caller.run(Engine::finalize).await);
}

impl Record {
    /// Checks what must hold under any faults.
    pub fn judge(&self, setup: &Setup) -> Tally {
        let Self { legs, finishers, outcasts, slowest_vote, .. } = self;
        assert!(*slowest_vote <= PROMISED_FOR_VOTES, "a vote took {slowest_vote:?}");
        for legs in legs.values() {
            assert!(
                legs.values().min() == legs.values().max(),
                "survivors committed different legs: {legs:?}"
            );
        }
        assert!(finishers.values().min() == finishers.values().max(), "two groups went on: {finishers:?}");
        Tally {
            seeds: 1,
            successes: legs.values().flat_map(BTreeMap::values).sum(),
            errors: self.calls_without_quorum,
            recoveries: legs.len().saturating_sub(1),
            recruits: finishers.range(setup.nodes.len() - setup.spares..).count(),
            outcasts: outcasts.len(),
            slowest_vote: *slowest_vote,
            most_processes: setup.nodes.len(),
            ..Tally::default()
        }
    }

    fn note_vote(&mut self, time: Duration, has_no_quorum: bool) {
        self.slowest_vote = self.slowest_vote.max(time);
        self.calls_without_quorum += usize::from(has_no_quorum);
    }
}

impl Plan {
    fn new(setup: &Setup, racks: usize, may_kill: bool, rng: &mut Rng) -> Self {
        let nodes = setup.nodes.iter().max().map_or(0, |&last| last as usize + 1);
        let rack = |index: usize| (index..nodes).step_by(racks).collect();
        let (mut faults, mut calm_at) = (Vec::new(), Duration::ZERO);
        for _ in 0..pick(rng, [1, 1, 2, 3]) {
            let start = Duration::from_secs(calm_at.as_secs() + rng.u64(3..12))
                + time_between(rng, Duration::from_micros(1), SECOND);
            // Silence is found after 7.2 s, and the first calls fail 2 and 5 s later.
            let any = rng.u64(3_000..OUTAGE_DEADLINE.as_millis() as u64);
            let length = Duration::from_millis(pick(rng, [any, any, 6_800, 8_800, 11_800]) + rng.u64(..800));
            let (stagger, both_ways) = (pick(rng, [Duration::ZERO, STAGGER]), rng.u8(..4) > 0);
            let back_at: Vec<_> = (0..racks).map(|_| start + length + stagger.mul_f64(rng.f64())).collect();
            for (a, b) in (0..racks).flat_map(|a| (0..a).map(move |b| (a, b))) {
                let cut = Fault::Cut { from: rack(a), to: rack(b), both_ways };
                faults.push((cut, start..back_at[a].max(back_at[b])));
            }
            calm_at = start + length + stagger;
        }
        let killed = (may_kill && rng.bool())
            .then(|| (rng.usize(..setup.nodes.len() - setup.spares), calm_at.mul_f64(rng.f64())));
        faults.extend(killed.map(|(it, at)| (Fault::Kill(vec![it]), at..Duration::MAX)));
        let nap = pick(rng, [Duration::ZERO, Duration::ZERO, SECOND, 3 * SECOND]);
        Self {
            faults,
            racks,
            killed,
            habits: Habits { repeats_agree: rng.bool(), nap, end: calm_at + 10 * SECOND },
        }
    }

    /// Whether `process` was evicted by a rack that was still cut off from it, and that had a majority by then. Ranks that
    /// withdraw can give it one, and so can a spare.
    fn was_outvoted(&self, setup: &Setup, record: &Record, process: Process) -> bool {
        let fate = |it: Process| record.outcasts.get(&it).map(|error| error.kind);
        let Some(&evicted_at) = record.out_at.get(&process) else { return false };
        let is_gone = |it: Process| match self.killed {
            Some((killed, at)) if killed == it => at <= evicted_at,
            _ => fate(it) == Some(ErrorKind::NoMajority) && record.out_at[&it] <= evicted_at,
        };
        let electors = Vec::from_iter(record.workers.iter().copied().filter(|&it| !is_gone(it)));
        let rack_of = |it: Process| setup.nodes[it] as usize % self.racks;
        let has_majority =
            |rack| 2 * electors.iter().filter(|&&it| rack_of(it) == rack).count() > electors.len();
        // A rack has the number of its first node.
        self.faults.iter().any(|(fault, span)| {
            let Fault::Cut { from, to, .. } = fault else { return false };
            let outvotes = |[winner, loser]: [usize; 2]| loser == rack_of(process) && has_majority(winner);
            fate(process) == Some(ErrorKind::Evicted)
                && (span.start..span.end + HEALING_UNHEARD).contains(&evicted_at)
                && [[from[0], to[0]], [to[0], from[0]]].into_iter().any(outvotes)
        })
    }

    /// `missed` counts the ranks that have said that they did not repeat an agree which succeeded.
    fn judge(&self, setup: &Setup, record: &Record, missed: usize) -> Tally {
        let Record { finishers, outcasts, .. } = record;
        let outvoted = outcasts.keys().filter(|&&it| self.was_outvoted(setup, record, it)).count();
        assert!(
            outcasts.len() == missed + outvoted && !(self.habits.repeats_agree && missed > 0),
            "an outage put out {outcasts:?}"
        );
        let killed = self.killed.map(|(process, _)| process);
        for process in (0..setup.nodes.len() - setup.spares).filter(|&it| Some(it) != killed) {
            assert!(
                finishers.contains_key(&process) || outcasts.contains_key(&process),
                "process {process} hangs"
            );
        }
        Tally { faults: self.faults.len(), ..record.judge(setup) }
    }
}
