//! The worker, as in UCX: the state that all the communicators of one process share.

mod buffer_guard;
mod compression;
mod health;
mod in_place;
mod large_lanes;
mod observation;
pub(crate) mod peer_table;
mod pool;
mod single_copy;
pub(crate) mod upcall;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_agent::control::SortedIndex;
use shoal_plan::{Lane, Node, Rank};
use shoal_wire::{At, Event, Fabric, Header, Process, RangeSet};

pub use self::buffer_guard::Guarding;
pub(crate) use self::buffer_guard::{BufferGuards, Excerpt};
pub(crate) use self::compression::Recoded;
pub(crate) use self::health::{
    Answer, Clues, CreateQuery, CreateQuestion, DeadlockProbe, DeadlockProbeName, Fate, Health, Joined,
    Manner, Outages, Retraction, Subject,
};
use self::in_place::InPlace;
pub(crate) use self::in_place::{Landing, Lifetime};
use self::large_lanes::LargeLanes;
pub use self::observation::Observation;
pub(crate) use self::peer_table::{FrameCounts, Payload, PeerTable};
pub(crate) use self::pool::footprint;
use self::single_copy::SingleCopy;
pub(crate) use self::single_copy::{Reading, SingleCopyReader};
pub use self::upcall::{Operator, Upcall, UserFunction};
use crate::base::limits::{ABSENCE, LONGEST_GAP};
use crate::base::{Group, JobConfig, Requests};
use crate::pacing::Pacing;

/// Something that the process must do whether or not the caller is in the library.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AsyncEvent {
    /// Print this.
    Warning(String),
    /// Another process has aborted the job, so this one must exit.
    Abort {
        /// The exit status.
        code: i32,
        /// Most of the job may have gone on without both, so the launcher must not be told.
        is_in_doubt: bool,
    },
    /// This idle spare will not be needed.
    Dismissed,
}

/// What the communicators of a process share: the fabric, the requests, the clock and the news of failures.
pub(crate) struct Worker<F: Fabric> {
    pub fabric: F,
    pub config: JobConfig,
    /// All the job's processes, in order.
    pub everybody: Arc<Group>,
    /// The processes of this node, if they follow each other.
    node_run: Option<Range<Process>>,
    pub requests: Requests,
    /// Not for `p2p` or `coll`, which return a failure and leave the rest to their caller.
    pub health: Health,
    pub single_copy: SingleCopy<F::Region>,
    pub large_lanes: LargeLanes,
    /// The upcalls that wait for a calling thread.
    pub upcalls: VecDeque<Arc<Upcall<F::Region>>>,
    pub async_events: VecDeque<AsyncEvent>,
    /// Events for the profiler. `None` unless it is on.
    pub observations: Option<VecDeque<Observation>>,
    /// The messages that this process has sent to others and not cancelled.
    pub messages_sent: i64,
    /// Those from others that its receives have matched.
    pub messages_received: i64,
    pub pacing: Pacing,
    pub in_place: InPlace<F::Region>,
    /// Whether a probe has lately looked in vain for a message that may come from another node.
    pub is_seeking_afar: bool,
    /// How many windows this process serves commands for, and how many of those have members on other nodes.
    pub served_windows: usize,
    pub remote_windows: usize,
    /// What the process has sent to itself.
    pub loopback: VecDeque<Event<F::Region>>,
    /// Stands in for a buffer that a call does not have.
    pub nothing: F::Region,
    /// What is held for standard sends that have completed but not left.
    pub buffered_bytes: usize,
    /// How many buffered sends are for other nodes. No request stands for them, but their receivers may be waiting.
    pub buffered_remote: usize,
    /// How many buffered sends were copied when the buffer was already over its limit.
    pub overdrafts: usize,
    /// The time for which this process is known to have been running. All timeouts use it, so that waking
    /// from a suspension blames nobody.
    pub clock: Duration,
    read_at: Duration,
    /// Idle buffers, by the logarithm of their size.
    pool: Vec<Vec<F::Region>>,
    pooled_bytes: usize,
    pub pooled_buffers: usize,
    /// An uncached copy has been made since the last fence.
    needs_store_fence: bool,
}

impl<F: Fabric> Worker<F> {
    pub fn new(mut fabric: F, mut config: JobConfig, everybody: Arc<Group>) -> Self {
        config.machine.node_ranks = everybody.layout().most_locals();
        let (layout, node) = (everybody.layout(), everybody.layout().node_of(config.me));
        let run = layout.rank_at(node, 0)..layout.rank_at(node, layout.locals(node) - 1) + 1;
        Self {
            health: Health::new(config.timeouts),
            node_run: (run.len() == layout.locals(node)).then_some(run),
            nothing: fabric.allocate(0),
            read_at: fabric.now(),
            fabric,
            config,
            everybody,
            requests: Requests::default(),
            single_copy: SingleCopy::new(),
            large_lanes: LargeLanes::default(),
            upcalls: VecDeque::new(),
            async_events: VecDeque::new(),
            observations: None,
            messages_sent: 0,
            messages_received: 0,
            pacing: Pacing::default(),
            in_place: InPlace::default(),
            is_seeking_afar: false,
            served_windows: 0,
            remote_windows: 0,
            loopback: VecDeque::new(),
            buffered_bytes: 0,
            buffered_remote: 0,
            overdrafts: 0,
            clock: Duration::ZERO,
            pool: vec![Vec::new(); usize::BITS as usize],
            pooled_bytes: 0,
            pooled_buffers: 0,
            needs_store_fence: false,
        }
    }

    pub fn read_clock(&mut self) {
        let now = self.fabric.now();
        let gap = now.saturating_sub(std::mem::replace(&mut self.read_at, now));
        self.clock += gap.min(LONGEST_GAP);
        self.health.was_away |= gap >= ABSENCE;
    }

    /// Whether `limit` has run out since `start`.
    pub fn has_expired(&self, start: Duration, limit: Duration) -> bool {
        self.config.timeouts && self.clock >= start.saturating_add(limit)
    }

    pub fn warn_of_lateness(&mut self, group: &Group, rank: Rank, call: &str, waited: Duration) {
        let (node, seconds) =
            (&self.config.node_names[self.config.nodes.at(group.process(rank))], waited.as_secs());
        let warning = format!("rank {rank} on node {node} has kept {call} waiting for {seconds} s");
        self.async_events.push_back(AsyncEvent::Warning(warning));
    }

    #[inline(always)]
    pub fn is_remote(&self, process: Process) -> bool {
        match &self.node_run {
            Some(run) => !run.contains(&process),
            None => self.config.nodes.at(process) != self.config.nodes.at(self.config.me),
        }
    }

    pub fn node_of(&self, process: Process) -> Node {
        self.everybody.layout().node_of(process)
    }

    pub fn sorted_index(&self, process: Process) -> SortedIndex {
        self.everybody.layout().sorted_rank_of(process)
    }

    pub fn sorted_indices_on(&self, node: Node) -> Range<SortedIndex> {
        let layout = self.everybody.layout();
        layout.first_sorted_rank(node)..layout.first_sorted_rank(node) + layout.locals(node)
    }

    pub fn processes(&self, sorted_indices: &RangeSet) -> Vec<Process> {
        let layout = self.everybody.layout();
        sorted_indices.below(layout.size()).map(|sorted_index| layout.rank_at_sorted(sorted_index)).collect()
    }

    /// Sends a frame to another process. If it crosses the network it gets checksums, and may be compressed. The payload is
    /// summed unless the header has its checksum.
    #[inline(always)]
    pub fn send_frame(
        &mut self,
        to: Process,
        lane: Lane,
        mut header: Header,
        payload: At<F::Region>,
        lifetime: Lifetime<F::Region>,
    ) {
        if !self.is_remote(to) {
            return self.fabric.send(to, lane, &header, payload);
        }
        // Pack fragmented data once, or the checksum and the socket would each pack it.
        let mut packed = self.fabric.is_fragmented(payload.0).then(|| self.keep(payload, header.length()));
        let dense = packed.as_ref().map_or(payload, |packed| At(&packed.memory, 0));
        if let Some(compressed) = self.compress(lane, &header, dense) {
            header = compressed.header;
            if let Some(original) = packed.replace(compressed.payload) {
                self.recycle(original);
            }
        }
        let bytes = header.length();
        self.pacing.note_sent(bytes);
        let (payload, lifetime) =
            packed.as_ref().map_or((payload, lifetime), |packed| (At(&packed.memory, 0), Lifetime::Call));
        if bytes > 0 && header.payload_checksum == 0 {
            header.payload_checksum = self.fabric.checksum(payload, bytes);
        }
        let header = header.with_checksum();
        match lifetime {
            Lifetime::Call => self.fabric.send(to, lane, &header, payload),
            Lifetime::Request(request, source) => {
                self.send_in_place(request, (to, lane), &header, payload, source)
            }
        }
        if let Some(packed) = packed {
            self.recycle(packed);
        }
    }

    /// Sends a frame from a copy. A store between its checksum and its sending would otherwise look like a damaged link.
    #[inline(never)]
    pub fn send_snapshot(
        &mut self,
        to: Process,
        lane: Lane,
        mut header: Header,
        payload: At<F::Region>,
        bytes: usize,
    ) {
        let copy = self.spare_buffer(bytes);
        header.payload_checksum =
            self.fabric.copy_and_checksum(0, payload, At(&copy.memory, 0), bytes, false);
        self.send_frame(to, lane, header, At(&copy.memory, 0), Lifetime::Call);
        self.recycle(copy);
    }

    /// A copy that others may not see until [`store_fence`](Self::store_fence).
    #[inline]
    pub fn copy_uncached(&mut self, from: At<F::Region>, to: At<F::Region>, bytes: usize) {
        self.needs_store_fence = true;
        self.fabric.copy_uncached(from, to, bytes);
    }

    /// Publishes the uncached copies, if there have been any.
    #[inline(always)]
    pub fn store_fence(&mut self) {
        if std::mem::take(&mut self.needs_store_fence) {
            self.fabric.store_fence();
        }
    }

    /// An empty range need not lie inside its memory.
    #[inline(always)]
    pub fn copy(&mut self, from: At<F::Region>, to: At<F::Region>, bytes: usize) {
        if bytes > 0 {
            self.fabric.copy(from, to, bytes);
        }
    }
}
