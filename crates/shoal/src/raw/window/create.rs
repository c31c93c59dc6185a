//! Making a window.

use std::sync::{Arc, Mutex};

use shoal_engine::Server;
use shoal_os::Region;
use shoal_wire::{Purpose, SharedMemory};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::locks::Locks;
use super::neighbour::Neighbour;
use super::shares::Shares;
use super::target::Target;
use super::{Flavour, Window, WindowError};
use crate::raw::Comm;
use crate::shm::limits::{PAGE_BYTES, WINDOW_BYTES};

/// What one rank asks of a window.
#[derive(Clone, Copy, Default, PartialEq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Share {
    /// The size of its part.
    pub bytes: usize,
    /// What a displacement in the rank's part counts.
    pub unit_bytes: usize,
    alignment_bytes: usize,
}

impl Share {
    /// That of a dynamic window, whose displacements are addresses.
    pub const ADDRESS_SPACE: Self = Self { bytes: isize::MAX as usize, unit_bytes: 1, alignment_bytes: 1 };

    /// A part that is not `apart` starts where the one before it ends. One that is starts a page, which then lies
    /// near the core that touches it first.
    pub fn new(bytes: usize, unit_bytes: usize, apart: bool) -> Self {
        Self { bytes, unit_bytes, alignment_bytes: if apart { PAGE_BYTES } else { 1 } }
    }
}

impl Window {
    /// Makes a window. It is a collective on `parent`. Only a created window takes `memory`, of the size of `own`.
    pub fn new(
        parent: &Comm,
        flavour: Flavour,
        own: Share,
        memory: Option<Region>,
    ) -> Result<Self, WindowError> {
        let (layout, me, size) = (parent.group().layout(), parent.rank(), parent.size());
        if flavour == Flavour::Shared && layout.nodes() > 1 {
            return Err(WindowError::SeveralNodes(layout.nodes()));
        }
        let signature = Purpose::Window.with(flavour);
        let shares = Shares::gather(parent, signature, own)?;
        let (node, local) = (layout.node_of(me), layout.local_of(me));
        let locals = layout.locals(node);
        let locks_bytes = |node| Locks::bytes(2 * layout.locals(node), size);
        let names_end = |node, count| locks_bytes(node) + count * Neighbour::NAME_BYTES;
        let plan = |node| {
            let allocated = layout.ranks_on(node).filter(|_| flavour.is_shared()).map(|rank| shares.of(rank));
            lay_out(names_end(node, layout.locals(node)).next_multiple_of(PAGE_BYTES), allocated)
                .ok_or(WindowError::TooLarge)
        };
        // All ranks must come to the same verdict.
        (0..layout.nodes()).try_for_each(|node| plan(node).map(drop))?;
        let (offsets, bytes) = plan(node)?;

        let comm = parent.duplicate_hidden(signature)?;
        let key =
            (local == 0).then(|| comm.runtime.with(|engine| engine.fabric().reserve_segment(bytes, locals)));
        let halves: [u32; 2] = zerocopy::transmute!(key.unwrap_or(0));
        let keys = parent.share_words(signature, halves)?;
        let key: u64 = zerocopy::transmute!(keys.map(|half| half.at(layout.rank_at(node, 0)) as u32));
        let segment = comm.runtime.with(|engine| {
            let segment = engine.fabric().attach_segment(key, bytes, locals)?;
            if flavour.is_shared() && locals > 1 {
                return engine.fabric().map_for_program((segment, key), bytes);
            }
            Ok(engine.fabric().map_segment((&segment, key), 0, bytes)?.memory)
        });
        let segment = segment.inspect_err(|_| parent.reject())?;

        let neighbour = |(index, rank): (usize, usize)| {
            let allocated = offsets.get(index).map(|&offset| segment.slice(offset, shares.of(rank).bytes));
            let part = allocated.or(memory.clone().filter(|_| rank == me));
            let peer = comm.runtime.with(|engine| engine.fabric().peer(parent.group().process(rank)));
            Neighbour::new(rank, part, peer, segment.slice(names_end(node, index), Neighbour::NAME_BYTES))
        };
        let neighbours: Vec<_> = layout.ranks_on(node).enumerate().map(neighbour).collect();
        let next = neighbours[(local + 1) % locals].rank;
        let window = Self {
            near_command_bytes: comm.runtime.with(|engine| engine.command_bytes(comm.comm, next)),
            comm,
            flavour,
            shares,
            is_served: layout.nodes() > 1 || neighbours.iter().any(|it| it.part.is_none()),
            neighbours,
            own: local,
            status: Arc::default(),
            flushes: Default::default(),
            settled_until_ns: Default::default(),
            attachments: Arc::default(),
            locks: Locks::new(segment.slice(0, locks_bytes(node)), me, size),
            lazy_locks: Mutex::default(),
            has_shown_parts: false.into(),
            waits: Arc::default(),
            accumulating: Mutex::default(),
            checksum_at_lock: Mutex::default(),
        };
        window.open();
        // Nobody has the window unless everybody could map it. The barrier may still fail for some only.
        parent.meet(signature).inspect_err(|error| window.comm.disown(error))?;
        Ok(window)
    }

    fn open(&self) {
        let local = self.own;
        self.neighbours[local].expose();
        if let Some(part) = &self.neighbours[local].part {
            self.attach(0, part.clone());
        }
        let server = self.is_served.then(|| -> Box<dyn Server<Region>> {
            let (attachments, locks, waits) =
                (self.attachments.clone(), self.locks.clone(), self.waits.clone());
            Box::new(Target { attachments, is_shared: self.flavour.is_shared(), locks, waits, local })
        });
        self.comm.runtime.with(|engine| engine.open_window(self.comm.comm, server, self.status.clone()));
    }
}

/// Where each part starts, and where the last one ends, unless that is past the limit.
fn lay_out(mut end: usize, shares: impl Iterator<Item = Share>) -> Option<(Vec<usize>, usize)> {
    let place = |share: Share| {
        let start = end.next_multiple_of(share.alignment_bytes);
        end = start.saturating_add(share.bytes);
        (end <= WINDOW_BYTES).then_some(start)
    };
    Some((shares.map(place).collect::<Option<_>>()?, end))
}
