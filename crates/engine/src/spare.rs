//! An idle spare's only activity: making sure, now and then, that there is still a job to wait for.

use std::time::Duration;

use crate::datagram::Datagram;
use crate::host::Host;
use crate::limits::{SPARE_PATIENCE, SPARE_PERIOD};
use crate::{Fabric, Notice, Process};

/// How many processes are asked at once when the last one known to be at work has stopped answering.
const SEARCH_WIDTH: usize = 64;

#[derive(Default)]
pub(crate) struct IdleSpare {
    /// The process last heard to be at work, or where the search for one goes on.
    worker: Process,
    heard_at: Duration,
    ask_at: Duration,
    other_idlers: Vec<Process>,
}

impl IdleSpare {
    pub fn hear<F: Fabric>(&mut self, host: &Host<F>, from: Process, idle: bool) {
        self.other_idlers.retain(|&process| process != from);
        if idle {
            self.other_idlers.push(from);
        } else {
            (self.worker, self.heard_at) = (from, host.clock);
        }
    }

    pub fn tick<F: Fabric>(&mut self, host: &mut Host<F>) {
        if host.clock < self.ask_at {
            return;
        }
        self.ask_at = host.clock + SPARE_PERIOD;
        let (size, me) = (host.job.nodes.len(), host.job.me);
        let searching = host.clock > self.heard_at + SPARE_PERIOD * 3 / 2;
        let living = (0..size)
            .map(|step| (self.worker + step) % size)
            .filter(|p| *p != me && !host.failed.contains_key(p));
        let candidates: Vec<_> = living.collect();
        if candidates.iter().all(|process| self.other_idlers.contains(process))
            || host.has_expired(self.heard_at, SPARE_PATIENCE)
        {
            return host.notices.push_back(Notice::Dismissed);
        }
        for &process in candidates.iter().take(if searching { SEARCH_WIDTH } else { 1 }) {
            host.post(process, &Datagram::AreYouIdle);
            if searching {
                host.fabric.knock(process);
                self.worker = process;
            }
        }
    }
}
