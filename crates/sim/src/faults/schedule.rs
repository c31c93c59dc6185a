//! Which faults strike, and when.
//!
//! The moments that matter last microseconds, in runs that last a minute. So a fault is not given a time
//! but a [`Cue`], and follows it after a delay of any scale.

use std::ops::Range;
use std::slice::from_ref;
use std::time::Duration;

use fastrand::Rng;
use shoal_wire::Process;

use super::history::{History, Incident};
use super::{FIRST_WITH_BLACK_HOLES, FIRST_WITH_WEATHER, time_between};
use crate::fabric::{Damage, World, pick};
use crate::{Setup, Simulation};

/// A pause up to this long must only delay the answer.
pub const SHORT_PAUSE: Duration = Duration::from_secs(2);

/// So must a stall of whole machines up to this long, if nothing else happens.
const LONGEST_STALL: Duration = Duration::from_secs(6);

/// Two pauses of a process that are closer than this would be one longer pause in all but name.
const BREATH: Duration = Duration::from_secs(1);

const LONGEST_OUTAGE: Duration = Duration::from_secs(30);

/// Something that an application does wrong, at its next collective.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misdeed {
    Exit,
    Finalize,
    /// It frees its groups, computes for a long time and exits.
    Free,
    Mismatch,
    InvalidArgument,
}

#[derive(Clone, Debug)]
pub enum Fault {
    Kill(Vec<Process>),
    /// The processes of a node end, and nothing is left to say so.
    PowerOff(Vec<Process>),
    Pause(Vec<Process>),
    /// The machines of these processes are paused and cut off at once. Beside other faults, the history has it as a pause.
    Stall(Vec<Process>),
    /// Nothing gets from the nodes of one side to those of the other.
    Cut {
        from: Vec<usize>,
        to: Vec<usize>,
        both_ways: bool,
    },
    /// TCP gets nothing from one node to another, and no word of it. Datagrams pass.
    BlackHole {
        from: usize,
        to: usize,
        both_ways: bool,
        /// Only full packets are lost.
        is_by_size: bool,
    },
    /// What a bad link between two nodes is in the history, for as long as there is a way round it.
    Detour(usize, usize),
    Reset(Process, Process),
    /// A bit flips in the next frame that this process sends to another node.
    Garble(Process),
    /// The same in every frame.
    Damage(Process),
    Misdeed(Process, Misdeed),
}

/// A kind of moment in the life of the application.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cue {
    Call,
    Error,
    /// A process enters an agreement, a shrink or a rebuild.
    Vote,
    /// A process learns what was decided, perhaps before any other.
    Decision,
}

enum Action {
    /// Some fault strikes, and quite likely this process.
    Strike(Process),
    Lift(Fault),
}

pub struct Schedule {
    rng: Rng,
    /// The faults still to come, one after the other: a cue each, and how often to let it pass.
    cues: Vec<(Option<Cue>, usize)>,
    actions: Vec<(Duration, Action)>,
    /// In some runs nothing happens that would excuse an error.
    is_gentle: bool,
    has_black_holes: bool,
    has_lasting_damage: bool,
    has_stalls: bool,
    /// Most faults are then bad links, and half of those lose only full packets.
    pub has_detours: bool,
}

impl Schedule {
    pub fn new(setup: &Setup, seed: u64, mut rng: Rng) -> Self {
        let size = setup.nodes.len();
        let later = |rng: &mut Rng| {
            // No cue at all means together with the fault before.
            let cue =
                pick(rng, [None, Some(Cue::Call), Some(Cue::Error), Some(Cue::Vote), Some(Cue::Decision)]);
            (cue, if rng.bool() { 0 } else { rng.usize(..2 * size) })
        };
        let mut cues: Vec<_> = (0..pick(&mut rng, [0, 0, 1, 1, 2, 4])).map(|_| later(&mut rng)).collect();
        let first = pick(&mut rng, [(Cue::Call, 6), (Cue::Call, 6), (Cue::Vote, 1), (Cue::Decision, 1)]);
        cues.push((Some(first.0), rng.usize(..first.1 * size)));
        let (has_black_holes, has_lasting_damage) =
            (seed >= FIRST_WITH_BLACK_HOLES, seed >= FIRST_WITH_WEATHER);
        Self {
            is_gentle: rng.u8(..8) == 0,
            has_black_holes,
            has_lasting_damage,
            has_stalls: false,
            has_detours: false,
            rng,
            cues,
            actions: Vec::new(),
        }
    }

    /// Makes half of the faults stalls, and in half of the runs all.
    pub fn draw_stalls(&mut self) {
        (self.has_stalls, self.is_gentle) = (true, self.rng.bool());
    }

    pub fn next_time(&self) -> Option<Duration> {
        self.actions.iter().map(|&(time, _)| time).min()
    }

    /// Hears the latest cues, and does what is due.
    pub fn advance(&mut self, world: &mut World, history: &mut History) {
        let now = world.agenda.now();
        for (cue, process) in history.cues.drain(..) {
            self.hear(cue, process, now);
        }
        while let Some(due) = self.actions.iter().position(|&(time, _)| time <= now) {
            match self.actions.remove(due).1 {
                Action::Strike(process) => self.strike(process, world, history),
                Action::Lift(fault) => lift(&fault, world),
            }
        }
    }

    fn hear(&mut self, cue: Cue, process: Process, now: Duration) {
        let Some((_, passes)) = self.cues.last_mut().filter(|(awaited, _)| *awaited == Some(cue)) else {
            return;
        };
        if *passes > 0 {
            *passes -= 1;
            return;
        }
        self.cues.pop();
        let longest = pick(&mut self.rng, [10, 1_000, 10_000, 10_000_000]);
        let at = now + time_between(&mut self.rng, Duration::from_nanos(100), Duration::from_micros(longest));
        self.actions.push((at, Action::Strike(process)));
        while self.cues.pop_if(|(cue, _)| cue.is_none()).is_some() {
            self.actions.push((at, Action::Strike(process)));
        }
    }

    fn strike(&mut self, cued: Process, world: &mut World, history: &mut History) {
        let now = world.agenda.now();
        let (mut fault, length) = self.draw(cued, world);
        let has_breathed = |&process: &Process| history.pauses(process).all(|pause| pause.end + BREATH < now);
        match &mut fault {
            Fault::Pause(processes) => processes.retain(has_breathed),
            Fault::Stall(processes) => {
                processes.retain(|&it| world.nodes[world.hosts[it].node].processes.iter().all(has_breathed))
            }
            _ => {}
        }
        world.trace(cued, format_args!("FAULT {fault:?} for {length:?}"));
        inflict(&fault, world);
        match fault {
            Fault::Misdeed(process, misdeed) => history.temptations[process] = Some(misdeed),
            _ => {
                self.actions.extend(length.map(|length| (now + length, Action::Lift(fault.clone()))));
                let end = length.map_or(Duration::MAX, |length| now + length);
                let fault = match fault {
                    Fault::Stall(processes) if !self.is_gentle => Fault::Pause(processes),
                    fault => fault,
                };
                history.incidents.push(Incident { fault, span: now..end });
            }
        }
    }

    /// A fault, and how long it lasts unless that is for ever.
    fn draw(&mut self, cued: Process, world: &World) -> (Fault, Option<Duration>) {
        let rng = &mut self.rng;
        let (anybody, other) = (rng.usize(..world.hosts.len()), rng.usize(..world.hosts.len()));
        // The lowest process that lives is the likeliest to be leading something.
        let lowest = world.hosts.iter().position(|host| host.ended_at.is_none()).unwrap_or(0);
        let victim = pick(rng, [cued, lowest, anybody, anybody]);
        let (node, other_node) = (world.hosts[victim].node, world.hosts[other].node);
        let neighbours = world.nodes[node].processes.clone();
        if self.has_stalls && (self.is_gentle || rng.bool()) {
            // Beside other faults it must not pass for a short pause, which loses no packet.
            let shortest = if self.is_gentle { Duration::ZERO } else { SHORT_PAUSE };
            let any = LONGEST_STALL - (LONGEST_STALL - shortest).mul_f64(rng.f64());
            return (stall(node, world, rng), Some(pick(rng, [LONGEST_STALL, any])));
        }
        let victims = if rng.u8(..3) == 0 { neighbours.clone() } else { vec![victim] };
        let outage = SHORT_PAUSE + (LONGEST_OUTAGE - SHORT_PAUSE).mul_f64(rng.f64());
        if self.has_black_holes
            && !self.is_gentle
            && node != other_node
            && (rng.bool() || self.has_detours && rng.bool())
        {
            let (from, to) = pick(rng, [(node, other_node), (other_node, node)]);
            let blink = time_between(rng, Duration::from_millis(1), SHORT_PAUSE);
            let length = pick(rng, [None, None, Some(outage), Some(blink)]);
            return (
                Fault::BlackHole {
                    from,
                    to,
                    both_ways: rng.bool(),
                    is_by_size: self.has_detours && rng.bool(),
                },
                length,
            );
        }
        match if self.is_gentle { 0 } else { rng.u8(..16) } {
            0 => {
                let length = if rng.bool() { SHORT_PAUSE } else { SHORT_PAUSE.mul_f64(rng.f64()) };
                (Fault::Pause(victims), Some(length))
            }
            1..3 => (Fault::Pause(victims), Some(outage)),
            3 => (Fault::PowerOff(neighbours), None),
            4..8 if world.nodes.len() > 1 => {
                let blink = time_between(rng, Duration::from_millis(1), SHORT_PAUSE);
                (
                    cut(node, world.nodes.len(), rng),
                    pick(rng, [None, None, Some(outage), Some(outage), Some(blink)]),
                )
            }
            8 if node != other_node => (Fault::Reset(victim, other), Some(Duration::ZERO)),
            9 if self.has_lasting_damage && rng.bool() => {
                (Fault::Damage(victim), pick(rng, [None, Some(outage)]))
            }
            9 => (Fault::Garble(victim), None),
            10..13 => {
                use Misdeed::*;
                (
                    Fault::Misdeed(
                        victim,
                        pick(rng, [Exit, Finalize, Free, Mismatch, Mismatch, InvalidArgument]),
                    ),
                    None,
                )
            }
            _ => (Fault::Kill(victims), None),
        }
    }
}

/// Stalls `node`, a rack of which it is the first, or all.
fn stall(node: usize, world: &World, rng: &mut Rng) -> Fault {
    let nodes = world.nodes.len();
    let rack = rng.usize(1..=nodes.div_ceil(2));
    let stalled = (node..node + pick(rng, [1, 1, rack, nodes])).map(|it| &world.nodes[it % nodes]);
    Fault::Stall(stalled.flat_map(|it| it.processes.clone()).collect())
}

fn set_stalled(processes: &[Process], world: &mut World, is_stalled: bool) {
    let mut nodes = Vec::from_iter(processes.iter().map(|&process| world.hosts[process].node));
    nodes.dedup();
    nodes.into_iter().for_each(|node| world.set_stalled(node, is_stalled));
}

/// Cuts `node` off from all others, from one other, or together with some others from the rest.
pub fn cut(node: usize, nodes: usize, rng: &mut Rng) -> Fault {
    let mut others: Vec<_> = (0..nodes).filter(|&other| other != node).collect();
    rng.shuffle(&mut others);
    let mut side = vec![node];
    match rng.u8(..3) {
        0 => others.truncate(1),
        1 => side.extend(others.drain(rng.usize(1..=others.len())..)),
        _ => {}
    }
    let (from, to) = if rng.bool() { (side, others) } else { (others, side) };
    Fault::Cut { from, to, both_ways: rng.bool() }
}

/// Runs a simulation until the last of these faults has begun or ended.
pub fn play(faults: &[(Fault, Range<Duration>)], simulation: &mut Simulation) {
    let mut changes: Vec<_> = faults.iter().map(|(fault, span)| (span.start, true, fault)).collect();
    changes.extend(faults.iter().map(|(fault, span)| (span.end, false, fault)));
    changes.sort_by_key(|&(at, ..)| at);
    for (at, begins, fault) in changes.into_iter().filter(|&(at, ..)| at < Duration::MAX) {
        while simulation.step(at) {}
        let change = if begins { inflict } else { lift };
        change(fault, &mut simulation.world.borrow_mut());
    }
}

pub fn inflict(fault: &Fault, world: &mut World) {
    let now = world.agenda.now();
    match fault {
        Fault::Kill(processes) => processes.iter().for_each(|&process| world.end(process, now)),
        Fault::PowerOff(processes) => {
            world.nodes[world.hosts[processes[0]].node].powered_off = true;
            processes.iter().for_each(|&process| world.end(process, now));
        }
        Fault::Pause(processes) => processes.iter().for_each(|&process| world.set_paused(process, true)),
        Fault::Stall(processes) => set_stalled(processes, world, true),
        Fault::Cut { .. } => links(fault).into_iter().for_each(|(from, to)| world.cut(from, to)),
        Fault::BlackHole { is_by_size: true, .. } => {
            links(fault).into_iter().for_each(|(from, to)| world.set_size_limit(from, to, true))
        }
        Fault::BlackHole { .. } => {
            links(fault).into_iter().for_each(|(from, to)| world.open_black_hole(from, to))
        }
        Fault::Reset(a, b) => world.reset(*a, *b),
        Fault::Garble(process) => _ = world.hosts[*process].damage.get_or_insert(Damage::OneFrame),
        Fault::Damage(process) => world.set_damage(*process, Some(Damage::EveryFrame)),
        Fault::Misdeed(..) | Fault::Detour(..) => {}
    }
}

pub fn lift(fault: &Fault, world: &mut World) {
    match fault {
        Fault::Pause(processes) => processes.iter().for_each(|&process| world.set_paused(process, false)),
        Fault::Stall(processes) => set_stalled(processes, world, false),
        Fault::BlackHole { is_by_size: true, .. } => {
            links(fault).into_iter().for_each(|(from, to)| world.set_size_limit(from, to, false))
        }
        Fault::BlackHole { .. } => {
            links(fault).into_iter().for_each(|(from, to)| world.close_black_hole(from, to))
        }
        Fault::Damage(process) => world.set_damage(*process, None),
        _ => links(fault).into_iter().for_each(|(from, to)| world.heal(from, to)),
    }
}

/// The links that a fault breaks, each in one direction.
pub fn links(fault: &Fault) -> Vec<(usize, usize)> {
    let (from, to, both_ways) = match fault {
        Fault::Cut { from, to, both_ways } => (&from[..], &to[..], both_ways),
        Fault::BlackHole { from, to, both_ways, .. } => (from_ref(from), from_ref(to), both_ways),
        _ => return Vec::new(),
    };
    let forth = from.iter().flat_map(|&a| to.iter().map(move |&b| (a, b)));
    forth.clone().chain(forth.filter(|_| *both_ways).map(|(a, b)| (b, a))).collect()
}
