//! Applying faults at their times.

use std::time::Instant;

use rustix::time::{ClockId, clock_gettime};
use shoal::emulation::{EmulatedNetwork, PathFault};
use shoal_plan::Rank;
use signal_hook::consts::{SIGCONT, SIGKILL, SIGSTOP};

use super::console::say;
use super::fault::{Action, Fault, Impairment, Origin, Target};
use super::proxies::Proxies;
use super::rank_table::RankTable;
use super::wire::Order;
use super::{Job, Site};

pub struct Injector<'job> {
    site: &'job Site,
    emulated_network: Option<EmulatedNetwork>,
    /// Faults whose clocks have not started.
    dormant: Vec<&'job Fault>,
    /// The other faults still to come, earliest first. Equal times keep the order of the command line.
    schedule: Vec<(Instant, &'job Fault)>,
    /// Restarts that have been ordered and not yet reported.
    restarts_due: usize,
    has_model_started: bool,
}

impl<'job> Injector<'job> {
    pub fn new(job: &'job Job, emulated_network: Option<EmulatedNetwork>) -> Self {
        let dormant = job.faults.iter().filter(|fault| concerns(&fault.action, &job.site)).collect();
        Self {
            site: &job.site,
            emulated_network,
            dormant,
            schedule: Vec::new(),
            restarts_due: 0,
            has_model_started: false,
        }
    }

    pub fn start_clock(&mut self, origin: Origin) {
        let now = Instant::now();
        let woken = self.dormant.extract_if(.., |fault| fault.origin == origin);
        self.schedule.extend(woken.map(|fault| (now + fault.delay, fault)));
        self.schedule.sort_by_key(|&(time, _)| time);
    }

    /// For ranks that become keepers after their start-up. The times of faults count from that of the first model.
    pub fn await_models_start(&mut self) {
        let early = self
            .schedule
            .extract_if(.., |(_, fault)| fault.origin == Origin::Startup && !self.has_model_started);
        self.dormant.extend(early.map(|(_, fault)| fault));
    }

    pub fn note_models_start(&mut self) {
        self.has_model_started = true;
        self.start_clock(Origin::Startup);
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.schedule.first().map(|&(time, _)| time)
    }

    pub fn apply_due(&mut self, proxies: &Proxies, rank_table: &mut RankTable) {
        while self.next_due().is_some_and(|time| time <= Instant::now()) {
            let (_, fault) = self.schedule.remove(0);
            // Read first, so that no effect of the fault can seem to come before it.
            let now = clock_gettime(ClockId::Monotonic);
            self.apply(&fault.action, proxies);
            self.mark_victims(&fault.action, rank_table);
            say(format_args!("fault {fault} applied at {}.{:09} (CLOCK_MONOTONIC)", now.tv_sec, now.tv_nsec));
        }
    }

    /// Whether ranks that are stopped now should be waited for.
    pub fn will_wake_ranks(&self) -> bool {
        self.is_restarting()
            || self.schedule.iter().any(|(_, fault)| matches!(fault.action, Action::Resume(_)))
    }

    pub fn is_restarting(&self) -> bool {
        self.restarts_due > 0
    }

    pub fn note_restart(&mut self) {
        self.restarts_due -= 1;
    }

    /// A rehearsal in which nothing happened must not pass for a success.
    pub fn report_unused(&self) {
        for fault in &self.dormant {
            say(format_args!("{fault} was never due: no start-up of Shoal's ended (see @launch in --help)"));
        }
        for (_, fault) in &self.schedule {
            say(format_args!("{fault} was never due: the job ended first"));
        }
    }

    fn apply(&mut self, action: &Action, proxies: &Proxies) {
        let layout = &self.site.layout;
        let emulated_network =
            || self.emulated_network.as_ref().expect("a job with faults of links has a switchboard");
        match action {
            Action::Kill(target) => self.signal(target, SIGKILL, proxies),
            Action::Pause(target) => self.signal(target, SIGSTOP, proxies),
            Action::Resume(target) => self.signal(target, SIGCONT, proxies),
            Action::Restart(target) => {
                self.signal(target, SIGKILL, proxies);
                for rank in target.ranks(layout).into_iter().filter(|&rank| self.site.holds(rank)) {
                    proxies.order(layout.node_of(rank), &Order::Restart(rank));
                    self.restarts_due += 1;
                }
            }
            Action::Cut(links, fault) => {
                for (from, to) in links.directions(layout) {
                    emulated_network().impair(Some(from), Some(to), *fault);
                }
            }
            Action::Heal(links) => {
                for (from, to) in links.directions(layout) {
                    emulated_network().heal(Some(from), Some(to));
                }
            }
            Action::Impair(target, impairment) => {
                for node in target.nodes(layout) {
                    match *impairment {
                        Impairment::Corruption { frames } => emulated_network().corrupt(node, frames),
                        Impairment::Rate { bits_per_second } => {
                            emulated_network().limit(node, bits_per_second)
                        }
                        Impairment::Latency(more) => emulated_network().lengthen(node, more),
                    }
                }
            }
        }
    }

    fn signal(&self, target: &Target, signal: i32, proxies: &Proxies) {
        match target {
            Target::Ranks(ranks) => {
                ranks.iter().for_each(|&rank| {
                    proxies.order(self.site.layout.node_of(rank), &Order::SignalRank(rank, signal))
                });
            }
            Target::Nodes(nodes) => proxies.order_all(&Order::SignalNodes(nodes.clone(), signal)),
        }
    }

    fn mark_victims(&self, action: &Action, rank_table: &mut RankTable) {
        let layout = &self.site.layout;
        let (ranks, mark): (_, fn(&mut RankTable, Rank)) = match action {
            Action::Kill(target) | Action::Restart(target) => (target.ranks(layout), RankTable::hit),
            Action::Pause(target) => (target.ranks(layout), RankTable::inject_pause),
            Action::Resume(target) => (target.ranks(layout), RankTable::end_injected_pause),
            Action::Cut(links, PathFault::Cut | PathFault::BlackHole | PathFault::DropLarge) => {
                (links.losers(layout), RankTable::hit)
            }
            // What is repaired, or only slow, is no reason for anybody to fail.
            Action::Cut(..) | Action::Heal(_) | Action::Impair(..) => return,
        };
        ranks.into_iter().for_each(|rank| mark(rank_table, rank));
    }
}

/// Each machine applies the faults that hit its own ranks.
fn concerns(action: &Action, site: &Site) -> bool {
    match action {
        Action::Kill(target) | Action::Pause(target) | Action::Resume(target) | Action::Restart(target) => {
            target.ranks(&site.layout).into_iter().any(|rank| site.holds(rank))
        }
        Action::Cut(..) | Action::Heal(_) | Action::Impair(..) => true,
    }
}
