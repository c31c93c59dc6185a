//! Overlapping communicators that agree and shrink on both sides of cuts, which move and heal.
//!
//! The other workload recovers only its whole group, so one side of a cut never has anything to decide. Here every rank is in
//! several teams, whose majorities are on different sides. Each node turns to each team at a time of its own. When all has
//! healed, those that are left rebuild the world, and use it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use shoal_engine::{Engine, Error, ErrorKind, Outcome, Request};
use shoal_plan::{Call, Layout};
use shoal_wire::{CommId, Process};

use super::oracles::PROMISED_FOR_VOTES;
use super::schedule::{self, Fault};
use super::troubles::PROMISED;
use super::{Tally, random_setup};
use crate::fabric::{Port, pick};
use crate::{Caller, Setup, Simulation};

const SECOND: Duration = Duration::from_secs(1);

/// The teams have been made by the first, and no fault begins or call starts after the second.
const FIRST_FAULT: Duration = Duration::from_secs(1);
const LAST_START: Duration = Duration::from_secs(30);

/// How often a rank looks at its calls.
const LOOK: Duration = Duration::from_millis(100);

/// A partition of the workers, by its index, and the colour of one part.
type Team = (usize, u8);

/// What happens in one run.
struct Plan {
    /// The node of each process.
    nodes: Vec<usize>,
    workers: usize,
    /// The colour of each worker in each partition.
    colourings: Vec<Vec<u8>>,
    /// For each partition: whether its teams rebuild or shrink, and when each node begins.
    turns: Vec<(bool, Vec<Duration>)>,
    faults: Vec<(Fault, Range<Duration>)>,
    /// When nothing is cut or paused any more, and every call has begun.
    calm_at: Duration,
}

#[derive(Clone, Debug, PartialEq)]
enum Decision {
    Flags(u32),
    Comm(Vec<Process>),
    TooFewSpares,
}

/// How one process's agreement or shrink ended.
#[derive(Debug)]
struct End {
    process: Process,
    /// The team, and the call's number in it.
    vote: (Team, usize),
    /// When the call was made, if an earlier one had no quorum. Otherwise zero.
    repeated_at: Duration,
    at: Duration,
    /// `None` if it was told that it cannot go on.
    decision: Option<Decision>,
    /// The members that it then knew to have failed.
    failed: Vec<Process>,
}

#[derive(Default)]
struct Record {
    ends: Vec<End>,
    /// The calls that had no quorum, and were made again.
    repeated: Vec<End>,
    /// The workers that have had all their answers and have not been told that they are out, once all is calm.
    members: BTreeSet<Process>,
    /// Those whose last group worked, with its members.
    finishers: BTreeMap<Process, Vec<Process>>,
}

pub fn trial(seed: u64, tracing: bool) -> Tally {
    let mut rng = Rng::with_seed(seed);
    let (nodes, is_even, locals) = (rng.usize(2..=9), rng.bool(), rng.usize(1..=3));
    let sizes: Vec<_> = (0..nodes).map(|_| if is_even { locals } else { rng.usize(1..=3) }).collect();
    let spares = pick(&mut rng, [0, 0, 2, 4]);
    let setup = Setup { tracing, ..random_setup((Layout::block(&sizes), spares), &mut rng) };
    let (plan, record) = (Plan::new(&setup, &mut rng), RefCell::default());
    if tracing {
        println!("{setup:?}\n{:?}\n{:?}\n{:?}", plan.colourings, plan.turns, plan.faults);
    }
    let mut simulation = Simulation::new(&setup, |caller| live(caller, &plan, &record));
    schedule::play(&plan.faults, &mut simulation);
    while simulation.step(plan.end() + SECOND) {}
    drop(simulation);
    plan.judge(&record.into_inner())
}

async fn live(caller: Caller, plan: &Plan, record: &RefCell<Record>) {
    let (me, world) = (caller.me(), caller.world().await);
    let last_comm = if me < plan.workers {
        vote_in_teams(&caller, world, plan, record).await;
        caller.compute(plan.last_rebuild().saturating_sub(caller.now())).await;
        rebuild_world(&caller, world, record).await
    } else {
        // A spare that a team has taken has nothing more to do.
        (caller.now() >= plan.last_rebuild()).then_some(world)
    };
    if let Some(comm) = last_comm {
        let barrier = caller.finish(caller.collective(comm, Call::BARRIER, &[])).await;
        barrier.unwrap_or_else(|error| panic!("the last group does not work for process {me}: {error}"));
        let members = caller.with(|engine| engine.group(comm).processes().collect());
        record.borrow_mut().finishers.insert(me, members);
    }
    // One that is out stays too, as one may that goes on with its own files.
    caller.compute(plan.end().saturating_sub(caller.now())).await;
}

/// Agrees and then shrinks or rebuilds in each team, without waiting for the others.
async fn vote_in_teams(caller: &Caller, world: CommId, plan: &Plan, record: &RefCell<Record>) {
    let (me, mut waiting, mut open) = (caller.me(), Vec::new(), Vec::<(_, CommId, Request, Duration)>::new());
    for (index, colours) in plan.colourings.iter().enumerate() {
        waiting.push((index, caller.split(world, colours[me]).await.expect("nothing has failed")));
    }
    let call = |((index, _), number): (Team, usize), comm| {
        let recover = if plan.turns[index].0 { Engine::rebuild } else { Engine::shrink };
        caller.with(|engine| if number == 0 { engine.agree(comm, !(1 << me)) } else { recover(engine, comm) })
    };
    while !waiting.is_empty() || !open.is_empty() {
        let is_due = |&mut (index, _): &mut (usize, _)| caller.now() >= plan.turns[index].1[plan.nodes[me]];
        for (index, comm) in waiting.extract_if(.., is_due) {
            let team = (index, plan.colourings[index][me]);
            open.extend([(team, 0), (team, 1)].map(|vote| (vote, comm, call(vote, comm), Duration::ZERO)));
        }
        open.retain_mut(|&mut (vote, comm, ref mut request, ref mut repeated_at)| {
            let Some(result) = caller.with(|engine| engine.take(*request)) else { return true };
            let end = End {
                process: me,
                vote,
                repeated_at: *repeated_at,
                at: caller.now(),
                decision: None,
                failed: Vec::new(),
            };
            if has_no_quorum(&result) {
                record.borrow_mut().repeated.push(end);
                (*request, *repeated_at) = (call(vote, comm), caller.now());
                return true;
            }
            let (decision, failed) = caller.with(|engine| {
                let members: Vec<_> = engine.group(comm).processes().collect();
                (decision(engine, result), engine.failed(comm).into_iter().map(|it| members[it]).collect())
            });
            let end = End { decision, failed, ..end };
            caller.trace(format_args!("{end:?}"));
            record.borrow_mut().ends.push(end);
            false
        });
        // Calls must be repeated in the order in which they were made.
        open.sort_by_key(|&(.., repeated_at)| repeated_at);
        caller.compute(LOOK).await;
    }
}

fn has_no_quorum(result: &Result<Outcome, Error>) -> bool {
    result.as_ref().is_err_and(|error| error.kind == ErrorKind::NoQuorum)
}

fn decision(engine: &Engine<Port>, result: Result<Outcome, Error>) -> Option<Decision> {
    match result {
        Ok(Outcome::Agreed { flags, .. }) => Some(Decision::Flags(flags)),
        Ok(Outcome::Created(new)) => Some(Decision::Comm(engine.group(new).processes().collect())),
        Err(error) if error.kind == ErrorKind::TooFewSpares => Some(Decision::TooFewSpares),
        Err(error) if matches!(error.kind, ErrorKind::Evicted | ErrorKind::NoMajority) => None,
        other => panic!("a vote ended in {other:?}"),
    }
}

async fn rebuild_world(caller: &Caller, world: CommId, record: &RefCell<Record>) -> Option<CommId> {
    caller.with(|engine| !engine.is_excluded()).then_some(())?;
    record.borrow_mut().members.insert(caller.me());
    let mut result = caller.run(|engine| engine.rebuild(world)).await;
    if result.as_ref().is_err_and(|error| error.kind == ErrorKind::TooFewSpares) {
        result = caller.run(|engine| engine.shrink(world)).await;
    }
    let Ok(Outcome::Created(comm)) = result else { return None };
    Some(comm)
}

impl Plan {
    fn new(setup: &Setup, rng: &mut Rng) -> Self {
        let nodes: Vec<_> = setup.nodes.iter().map(|&node| node as usize).collect();
        let (workers, count) = (nodes.len() - setup.spares, nodes.iter().max().map_or(0, |last| last + 1));
        let colouring = |rng: &mut Rng| {
            let (kind, width) = (rng.u8(..4), rng.usize(2..=6));
            let colour = |rank: usize| match kind {
                0 => 0,
                1 => (rank / width) as u8,
                _ => rng.u8(..kind),
            };
            (0..workers).map(colour).collect()
        };
        let colourings: Vec<Vec<u8>> = (0..rng.usize(2..=5)).map(|_| colouring(rng)).collect();
        let faults = draw_faults(&nodes, count, rng);
        let turn = |rng: &mut Rng| {
            let any = |rng: &mut Rng| FIRST_FAULT + (LAST_START - FIRST_FAULT).mul_f64(rng.f64());
            let (usual, other) = (if rng.bool() { 2 * FIRST_FAULT } else { any(rng) }, any(rng));
            let lateness = pick(rng, [0, 1, 2]);
            (
                rng.u8(..4) == 0,
                (0..count).map(|_| if rng.u8(..4) < lateness { other } else { usual }).collect(),
            )
        };
        let turns = colourings.iter().map(|_| turn(rng)).collect();
        let ends = faults.iter().map(|(_, span)| span.end).filter(|&end| end < Duration::MAX);
        Self { nodes, workers, colourings, turns, calm_at: ends.fold(LAST_START, Duration::max), faults }
    }

    /// By then every call has ended, and everybody has had time to hear how.
    fn last_rebuild(&self) -> Duration {
        self.calm_at + PROMISED_FOR_VOTES + PROMISED
    }

    fn end(&self) -> Duration {
        self.last_rebuild() + PROMISED_FOR_VOTES
    }

    fn members(&self, (index, colour): Team) -> impl Iterator<Item = Process> {
        (0..self.workers).filter(move |&worker| self.colourings[index][worker] == colour)
    }

    /// The processes that some fault ends for good.
    fn ended(&self) -> BTreeSet<Process> {
        let victims = self.faults.iter().filter_map(|(fault, _)| match fault {
            Fault::Kill(victims) | Fault::PowerOff(victims) => Some(victims),
            _ => None,
        });
        victims.flatten().copied().collect()
    }

    /// The processes that are ever stopped, or on the side of a cut that has no more workers than the other.
    fn troubled(&self) -> BTreeSet<Process> {
        let on = |side: &[usize]| -> Vec<_> {
            (0..self.nodes.len()).filter(|&process| side.contains(&self.nodes[process])).collect()
        };
        let workers = |side: &[Process]| side.iter().filter(|&&process| process < self.workers).count();
        let mut troubled = self.ended();
        for (fault, _) in &self.faults {
            match fault {
                Fault::Pause(victims) => troubled.extend(victims),
                Fault::Cut { from, to, .. } => {
                    let (a, b) = (on(from), on(to));
                    // A broken link costs neither end its place, for as long as a third node can reach both.
                    let is_detour = |worker: Process| {
                        let node = self.nodes[worker];
                        let is_spoilt = |(other, _): &(Fault, _)| match other {
                            Fault::Cut { from, to, .. } => from.contains(&node) || to.contains(&node),
                            Fault::Kill(it) | Fault::PowerOff(it) | Fault::Pause(it) => it.contains(&worker),
                            _ => false,
                        };
                        !self.faults.iter().any(is_spoilt)
                    };
                    if (0..self.workers).any(is_detour) {
                        continue;
                    }
                    for (side, other) in [(&a, &b), (&b, &a)] {
                        if a.len() + b.len() < self.nodes.len() || workers(side) <= workers(other) {
                            troubled.extend(side);
                        }
                    }
                }
                _ => {}
            }
        }
        troubled
    }

    fn judge(&self, record: &Record) -> Tally {
        let slowest_vote = self.every_call_ends_in_time(record);
        let left_out = self.all_decide_alike(record);
        for &(judge, victim) in &left_out {
            let is_crossed = left_out.contains(&(victim, judge));
            assert!(!is_crossed, "processes {judge} and {victim} each went on without the other");
            assert!(!record.members.contains(&victim), "process {victim} never learnt that it was left out");
        }
        self.a_healthy_majority_goes_on(record);
        for (process, members) in &record.finishers {
            let is_whole = members.iter().eq(record.finishers.values().flatten().take(members.len()))
                && record.members.iter().all(|member| members.contains(member));
            assert!(is_whole, "process {process} ended in {members:?}, of {:?}", record.members);
        }
        let comms = record.ends.iter().filter(|end| matches!(end.decision, Some(Decision::Comm(_))));
        Tally {
            seeds: 1,
            faults: self.faults.len(),
            successes: record.ends.iter().filter(|end| end.decision.is_some()).count(),
            errors: record.ends.iter().filter(|end| end.decision.is_none()).count(),
            recoveries: comms.map(|end| end.vote).collect::<BTreeSet<_>>().len(),
            recruits: record.finishers.range(self.workers..).count(),
            outcasts: self.workers - self.ended().range(..self.workers).count() - record.members.len(),
            slowest_vote,
            most_processes: self.nodes.len(),
            ..Tally::default()
        }
    }

    /// Returns the longest time that a call took.
    fn every_call_ends_in_time(&self, record: &Record) -> Duration {
        for process in (0..self.workers).filter(|process| !self.ended().contains(process)) {
            let ends = record.ends.iter().filter(|end| end.process == process).count();
            assert_eq!(ends, 2 * self.colourings.len(), "a call of process {process} hangs");
        }
        let time = |end: &End| {
            let (team, number) = end.vote;
            let entries = self.members(team).map(|member| self.turns[team.0].1[self.nodes[member]]);
            let earlier = record.ends.iter().filter(|it| it.vote.0 == team && it.vote.1 < number);
            // A process that wakes enters only then.
            let faults = self.faults.iter().flat_map(|(fault, span)| {
                [span.start, if matches!(fault, Fault::Pause(_)) { span.end } else { span.start }]
            });
            let events = entries.chain(earlier.map(|it| it.at)).chain(faults).chain([end.repeated_at]);
            let time = end.at - events.filter(|&at| at <= end.at).max().unwrap_or_default();
            assert!(
                time <= PROMISED_FOR_VOTES,
                "a vote ended {time:?} after the last entry or fault: {end:?}"
            );
            time
        };
        record.ends.iter().chain(&record.repeated).map(time).max().unwrap_or_default()
    }

    /// Returns each process that went on from a vote, with each member that it went on without.
    fn all_decide_alike(&self, record: &Record) -> BTreeSet<(Process, Process)> {
        let (mut decisions, mut left_out) = (BTreeMap::new(), BTreeSet::new());
        for end in &record.ends {
            let Some(decision) = &end.decision else { continue };
            let first = *decisions.entry(end.vote).or_insert(decision);
            assert_eq!(first, decision, "{:?} was decided in two ways", end.vote);
            let is_missing = |member: &Process| match decision {
                Decision::Flags(flags) => flags & (1 << member) != 0,
                Decision::Comm(members) => !members.contains(member),
                Decision::TooFewSpares => false,
            };
            for member in self.members(end.vote.0).filter(is_missing) {
                assert!(
                    end.failed.contains(&member),
                    "process {member} is missing, but has not failed: {end:?}"
                );
                left_out.insert((end.process, member));
            }
        }
        left_out
    }

    /// "A deaf node or a healed minority cannot push out healthy ranks." A spare that is troubled may have got a vote.
    fn a_healthy_majority_goes_on(&self, record: &Record) {
        let troubled = self.troubled();
        let healthy: Vec<_> = (0..self.workers).filter(|worker| !troubled.contains(worker)).collect();
        let may_recruit = self.turns.iter().any(|&(rebuilds, _)| rebuilds);
        let against = if may_recruit { troubled.len() } else { self.workers - healthy.len() };
        if healthy.len() > against {
            let lost = healthy.iter().find(|process| !record.finishers.contains_key(process));
            assert!(lost.is_none(), "healthy process {lost:?} was lost, with only {troubled:?} troubled");
        }
    }
}

/// A cut, and often more: some begin just as the one before ends, so that a node changes sides.
fn draw_faults(nodes: &[usize], count: usize, rng: &mut Rng) -> Vec<(Fault, Range<Duration>)> {
    let mut faults: Vec<(Fault, Range<Duration>)> = Vec::new();
    for _ in 0..pick(rng, [1, 1, 2, 3, 4]) {
        let any = FIRST_FAULT + (LAST_START - FIRST_FAULT).mul_f64(rng.f64());
        // Silence is found after 7.2 s, and the votes that follow take milliseconds.
        let critical = Duration::from_micros(rng.u64(7_100_000..7_400_000));
        let start = match faults.last() {
            None => FIRST_FAULT + SECOND.mul_f64(rng.f64()),
            Some((_, last)) => pick(rng, [any, last.end, last.start + critical]).min(LAST_START),
        };
        let length = Duration::from_millis(rng.u64(2_000..25_000));
        let span = start..start + pick(rng, [length, length, critical]);
        let victim = rng.usize(..nodes.len());
        let residents: Vec<_> = (0..nodes.len()).filter(|&it| nodes[it] == nodes[victim]).collect();
        let victims = if rng.bool() { residents.clone() } else { vec![victim] };
        let is_paused = |(fault, _): &(Fault, _)| matches!(fault, Fault::Pause(_));
        faults.push(match if faults.is_empty() { 0 } else { rng.u8(..10) } {
            6 if !faults.iter().any(is_paused) => (Fault::Pause(victims), span),
            7..9 => (Fault::Kill(victims), start..Duration::MAX),
            9 => (Fault::PowerOff(residents), start..Duration::MAX),
            _ => (schedule::cut(nodes[victim], count, rng), span),
        });
    }
    faults
}
