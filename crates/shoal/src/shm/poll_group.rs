//! Waiting where ranks outnumber cores: one *poller* polls for each *poll group* of ranks, and the others
//! sleep.
//!
//! Yielding hands the core on only within one scheduling group, and some launchers give each rank its own.
//! The kernel then shares the core by time used, and whoever does a moment's work waits while every idle
//! neighbour burns as much. If all slept instead, the cores would halt, and one leader would have to wake the
//! whole node. With a poller for about each core, cores stay awake, workers have them almost to themselves,
//! and wake-ups go in parallel.
//!
//! The first of a poll group to wait is its poller until that wait ends. Nothing depends on its living: the
//! sleeps are short.

use std::fs;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use super::bitmap;
use super::limits::SMALLEST_POLL_GROUP;
use super::node_memory::{Field, Local, NodeMemory};

/// The words of [`Field::PollGroup`], in the control block of a poll group's first member: the poller's
/// number plus one, and a bit for each member that it is to wake.
const POLLER: usize = 0;
const ORDERS: usize = 1;
/// The first of two [futexes](super::lookout) that follow those words.
pub const LOOKOUTS: usize = 4;

/// One process's place in its poll group.
pub struct PollGroup {
    me: Local,
    /// A power of two, so that no poll group straddles two words of a bitmap.
    size: usize,
    is_poller: bool,
}

/// Whether the kernel schedules this process apart from its neighbour. If not, yielding is quicker than any
/// sleep.
pub fn is_scheduled_apart(neighbour_pid: u32) -> bool {
    let groups_by_session =
        fs::read("/proc/sys/kernel/sched_autogroup_enabled").is_ok_and(|flag| flag.starts_with(b"1"));
    let session = |pid: u32| {
        let status = fs::read_to_string(format!("/proc/{pid}/autogroup")).ok()?;
        status.split_whitespace().next().map(str::to_owned)
    };
    groups_by_session && session(neighbour_pid) != session(std::process::id())
}

impl PollGroup {
    /// A poll group for each core, with `crowding` ranks to a core.
    pub fn new(me: Local, crowding: usize) -> Self {
        let size =
            if crowding < SMALLEST_POLL_GROUP { 1 } else { 1 << crowding.min(u64::BITS as usize).ilog2() };
        Self { me, size, is_poller: false }
    }

    /// Whether there is anybody to share the waiting with.
    #[inline]
    pub fn is_formed(&self) -> bool {
        self.size > 1
    }

    fn word<'a>(&self, node_memory: &'a NodeMemory, member: Local, index: usize) -> &'a AtomicU64 {
        node_memory.word(member - member % self.size, Field::PollGroup, index)
    }

    /// Whether this process is the poller, or has just become it.
    pub fn stand_guard(&mut self, node_memory: &NodeMemory) -> bool {
        let poller = self.word(node_memory, self.me, POLLER);
        self.is_poller = self.is_poller
            || poller.load(Relaxed) == 0
                && poller.compare_exchange(0, self.me as u64 + 1, SeqCst, Relaxed).is_ok();
        self.is_poller
    }

    /// Replaces a poller that may have stopped.
    pub fn take_over(&mut self, node_memory: &NodeMemory) {
        self.word(node_memory, self.me, POLLER).store(self.me as u64 + 1, SeqCst);
        self.is_poller = true;
    }

    /// Stops being the poller. Returns the last orders, as [`orders`](Self::orders) does.
    #[inline]
    pub fn stand_down(&mut self, node_memory: &NodeMemory) -> Option<(usize, u64)> {
        if !std::mem::take(&mut self.is_poller) {
            return None;
        }
        // Pairs with `delegate`: either this sees the order, or its sender sees that there is no poller.
        let _ =
            self.word(node_memory, self.me, POLLER).compare_exchange(self.me as u64 + 1, 0, SeqCst, SeqCst);
        self.take_orders(node_memory, self.me)
    }

    /// The members that the poller is to wake: the index of a bitmap's word, and its bits.
    #[inline]
    pub fn orders(&self, node_memory: &NodeMemory) -> Option<(usize, u64)> {
        self.is_poller.then(|| self.take_orders(node_memory, self.me)).flatten()
    }

    fn take_orders(&self, node_memory: &NodeMemory, member: Local) -> Option<(usize, u64)> {
        let orders = self.word(node_memory, member, ORDERS);
        (orders.load(SeqCst) != 0).then(|| (bitmap::locate(member).0, orders.swap(0, SeqCst)))
    }

    /// Leaves the waking of one word's processes to their pollers. Returns those that have none.
    pub fn delegate(&self, node_memory: &NodeMemory, index: usize, mut sleepers: u64) -> u64 {
        let mut unguarded = 0;
        while let Some(member) = bitmap::ones(index, sleepers).next() {
            let (_, first) = bitmap::locate(member - member % self.size);
            let poll_group = first * (u64::MAX >> (u64::BITS as usize - self.size));
            self.word(node_memory, member, ORDERS).fetch_or(sleepers & poll_group, SeqCst);
            if self.word(node_memory, member, POLLER).load(SeqCst) == 0 {
                unguarded |= self.take_orders(node_memory, member).map_or(0, |(_, bits)| bits);
            }
            sleepers &= !poll_group;
        }
        unguarded
    }
}
