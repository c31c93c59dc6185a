//! The communicators that have steps to run or data to move.
//!
//! Nothing announces that a neighbour has raised a counter, so a communicator that waits for one must be tried again
//! and again. Each pass tries the *active* communicators. Where those are many, one that keeps waiting becomes
//! *stalled*, and the stalled take turns. A frame, a call or a step makes a communicator active again.

use std::collections::VecDeque;

use shoal_plan::Lane;
use shoal_wire::{CommId, Fabric};

use super::Comm;
use crate::base::SlabMap;
use crate::base::limits::{ACTIVE_COMMS, FRUITLESS_PASSES};
use crate::worker::Worker;

type Comms<F> = SlabMap<CommId, Box<Comm<F>>>;

#[derive(Default)]
pub(crate) struct ActiveComms {
    active: Vec<CommId>,
    /// A communicator that has become active again is dropped from here when its turn comes.
    stalled: VecDeque<CommId>,
    /// Whether any stalled communicator waited for another node when it was last tried.
    stalled_need_network: bool,
}

/// Which of the lists a communicator is on.
#[derive(Default)]
pub(crate) struct Listing {
    is_active: bool,
    is_stalled: bool,
    fruitless_passes: u32,
}

impl ActiveComms {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.active.is_empty() && self.stalled.is_empty()
    }

    /// Makes a communicator active, if it has work.
    #[inline(always)]
    pub fn enlist<F: Fabric>(&mut self, comm: &mut Comm<F>) {
        if !comm.listing.is_active && comm.has_work() {
            (comm.listing.is_active, comm.listing.fruitless_passes) = (true, 0);
            self.active.push(comm.peer_table.id);
        }
    }

    pub fn forget(&mut self, comm: CommId) {
        self.active.retain(|&id| id != comm);
        self.stalled.retain(|&id| id != comm);
    }

    pub fn active<'a, F: Fabric>(&self, comms: &'a Comms<F>) -> impl Iterator<Item = &'a Comm<F>> {
        self.active.iter().map(|id| &*comms[id])
    }

    pub fn all<'a, F: Fabric>(&self, comms: &'a Comms<F>) -> impl Iterator<Item = &'a Comm<F>> {
        let stalled = self.stalled.iter().map(|id| &*comms[id]).filter(|comm| !comm.listing.is_active);
        self.active(comms).chain(stalled)
    }

    #[inline]
    pub fn needs_network<F: Fabric>(&self, comms: &Comms<F>) -> bool {
        self.stalled_need_network || self.active.iter().any(|id| comms[id].collectives.needs_network())
    }

    /// Tries the active communicators, and up to `most_stalled` stalled ones. Returns whether anything moved.
    pub fn advance<F: Fabric>(
        &mut self,
        comms: &mut Comms<F>,
        worker: &mut Worker<F>,
        most_stalled: usize,
    ) -> bool {
        let mut moved = false;
        for lane in [Lane::Small, Lane::Bulk] {
            let pending = worker.requests.pending;
            self.active.retain(|id| {
                let comm = comms.get_mut(id).expect("a listed group exists");
                if comm.advance(worker, lane) {
                    (moved, comm.listing.fruitless_passes) = (true, 0);
                }
                comm.listing.is_active = comm.has_work();
                comm.listing.is_active
            });
            // Somebody may be waiting for that small call, and bulk data can wait for the next pass.
            if worker.requests.pending < pending {
                break;
            }
        }
        if !self.stalled.is_empty() {
            moved |= self.try_stalled(comms, worker, most_stalled);
        }
        if self.active.len() > ACTIVE_COMMS {
            self.set_aside_fruitless(comms);
        }
        moved
    }

    /// Tries stalled communicators until `most` have not moved. Those that move are not counted, since neighbours raise
    /// many counters in a row.
    #[inline(never)]
    fn try_stalled<F: Fabric>(
        &mut self,
        comms: &mut Comms<F>,
        worker: &mut Worker<F>,
        mut most: usize,
    ) -> bool {
        let (mut moved, count) = (false, self.stalled.len());
        self.stalled_need_network &= most < count;
        for _ in 0..count {
            let Some(id) = self.stalled.pop_front() else { break };
            let comm = comms.get_mut(&id).expect("a listed group exists");
            let has_moved = !comm.listing.is_active
                && comm.advance(worker, Lane::Small) | comm.advance(worker, Lane::Bulk);
            if has_moved || comm.listing.is_active || !comm.has_work() {
                (moved, comm.listing.is_stalled) = (moved || has_moved, false);
                self.enlist(comm);
                continue;
            }
            self.stalled_need_network |= comm.collectives.needs_network();
            self.stalled.push_back(id);
            most -= 1;
            if most == 0 {
                break;
            }
        }
        self.stalled_need_network &= !self.stalled.is_empty();
        moved
    }

    #[inline(never)]
    fn set_aside_fruitless<F: Fabric>(&mut self, comms: &mut Comms<F>) {
        self.active.retain(|&id| {
            let comm = comms.get_mut(&id).expect("a listed group exists");
            comm.listing.fruitless_passes += 1;
            comm.listing.is_active = comm.listing.fruitless_passes < FRUITLESS_PASSES;
            if !comm.listing.is_active {
                self.stalled_need_network |= comm.collectives.needs_network();
                if !std::mem::replace(&mut comm.listing.is_stalled, true) {
                    self.stalled.push_back(id);
                }
            }
            comm.listing.is_active
        });
    }
}
