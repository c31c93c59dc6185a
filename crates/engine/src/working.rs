//! The groups that have steps to run or data to move.
//!
//! Nothing announces that a neighbour has raised a counter, so a group that waits for one must be tried again and again.
//! Each pass tries the *active* groups. Where those are many, one that keeps waiting becomes *stalled*, and the stalled
//! take turns. A frame, a call or a step makes a group active again.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use shoal_plan::Lane;

use crate::group::Group;
use crate::host::Host;
use crate::limits::{ACTIVE_GROUPS, FRUITLESS_PASSES};
use crate::{Fabric, GroupId};

type Groups<F> = FxHashMap<GroupId, Box<Group<F>>>;

#[derive(Default)]
pub(crate) struct Working {
    active: Vec<GroupId>,
    /// One that has become active again is dropped from here when its turn comes.
    stalled: VecDeque<GroupId>,
    /// Whether any of those waited for another node when it was last tried.
    stalled_need_network: bool,
}

/// Which of the lists a group is on.
#[derive(Default)]
pub(crate) struct Listing {
    is_active: bool,
    is_stalled: bool,
    fruitless_passes: u32,
}

impl Working {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.active.is_empty() && self.stalled.is_empty()
    }

    /// Makes a group active, if it has work.
    #[inline(always)]
    pub fn enlist<F: Fabric>(&mut self, group: &mut Group<F>) {
        if !group.listing.is_active && group.has_work() {
            (group.listing.is_active, group.listing.fruitless_passes) = (true, 0);
            self.active.push(group.roster.id);
        }
    }

    pub fn forget(&mut self, group: GroupId) {
        self.active.retain(|&id| id != group);
        self.stalled.retain(|&id| id != group);
    }

    pub fn all<'a, F: Fabric>(&self, groups: &'a Groups<F>) -> impl Iterator<Item = &'a Group<F>> {
        let stalled = self.stalled.iter().map(|id| &*groups[id]).filter(|group| !group.listing.is_active);
        self.active.iter().map(|id| &*groups[id]).chain(stalled)
    }

    #[inline]
    pub fn needs_network<F: Fabric>(&self, groups: &Groups<F>) -> bool {
        self.stalled_need_network || self.active.iter().any(|id| groups[id].collectives.needs_network())
    }

    /// See [`Engine::overtaking`](crate::Engine::overtaking).
    pub fn overtaking<F: Fabric>(&self, groups: &Groups<F>) -> Option<bool> {
        let running =
            |lane| self.active.iter().find_map(|id| groups[id].collectives.lane_needs_network(lane));
        running(Lane::Bulk).and_then(|_| running(Lane::Small))
    }

    /// Tries the active groups, and so many of the stalled. Returns whether anything moved.
    pub fn advance<F: Fabric>(
        &mut self,
        groups: &mut Groups<F>,
        host: &mut Host<F>,
        most_stalled: usize,
    ) -> bool {
        let mut moved = false;
        for lane in [Lane::Small, Lane::Bulk] {
            let pending = host.requests.pending;
            self.active.retain(|id| {
                let group = groups.get_mut(id).expect("a listed group exists");
                if group.advance(host, lane) {
                    (moved, group.listing.fruitless_passes) = (true, 0);
                }
                group.listing.is_active = group.has_work();
                group.listing.is_active
            });
            // Somebody may be waiting for that small call, and bulk data can wait for the next pass.
            if host.requests.pending < pending || host.holds_bulk {
                break;
            }
        }
        if !self.stalled.is_empty() {
            moved |= self.try_stalled(groups, host, most_stalled);
        }
        if self.active.len() > ACTIVE_GROUPS {
            self.set_aside_fruitless(groups);
        }
        moved
    }

    /// Tries `most` in vain at most. Those that move are not counted, since neighbours raise many counters in a row.
    #[inline(never)]
    fn try_stalled<F: Fabric>(
        &mut self,
        groups: &mut Groups<F>,
        host: &mut Host<F>,
        mut most: usize,
    ) -> bool {
        let (mut moved, count) = (false, self.stalled.len());
        self.stalled_need_network &= most < count;
        for _ in 0..count {
            let Some(id) = self.stalled.pop_front() else { break };
            let group = groups.get_mut(&id).expect("a listed group exists");
            let has_moved = !group.listing.is_active
                && group.advance(host, Lane::Small) | group.advance(host, Lane::Bulk);
            if has_moved || group.listing.is_active || !group.has_work() {
                (moved, group.listing.is_stalled) = (moved || has_moved, false);
                self.enlist(group);
                continue;
            }
            self.stalled_need_network |= group.collectives.needs_network();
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
    fn set_aside_fruitless<F: Fabric>(&mut self, groups: &mut Groups<F>) {
        self.active.retain(|&id| {
            let group = groups.get_mut(&id).expect("a listed group exists");
            group.listing.fruitless_passes += 1;
            group.listing.is_active = group.listing.fruitless_passes < FRUITLESS_PASSES;
            if !group.listing.is_active {
                self.stalled_need_network |= group.collectives.needs_network();
                if !std::mem::replace(&mut group.listing.is_stalled, true) {
                    self.stalled.push_back(id);
                }
            }
            group.listing.is_active
        });
    }
}
