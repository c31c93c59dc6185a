//! The entries of the [unexpected queue](super::unexpected_queue) and their data. Every member may have messages here,
//! so the commonest kinds take few bytes.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use shoal_plan::Rank;
use shoal_wire::{At, Buffer, Envelope, Fabric, Tag, matched_part};

use super::prefetch::Prefetches;
use super::unexpected_queue::{Key, Shareable, UnexpectedQueue};
use super::{Arrival, Data};
use crate::base::limits::{
    CELL_BYTES, CHUNK_CELLS, FLOODED_MESSAGES, HEAD_BYTES, SKIPPED_MESSAGES, TIDIED_HOLES,
};
use crate::p2p::eager_cost_bytes;
use crate::worker::Worker;

/// An unexpected message. `Tiny` and `Announced` are for tags that fit in 32 bits, as all the program's do.
pub(super) enum Unexpected<M> {
    /// An eager message whose data is in a cell of a [`CellPool`].
    Tiny {
        tag: u32,
        bytes: u8,
        cell: usize,
    },
    /// An RTS with no exposed buffer.
    Announced {
        tag: u32,
        bytes: usize,
        cost_bytes: u16,
    },
    Other(Box<Arrival<Buffer<M>>>),
}

impl<M> Unexpected<M> {
    pub fn envelope(&self, source: Rank) -> Envelope {
        match *self {
            Self::Tiny { tag, bytes, .. } => Envelope { source, tag: tag.into(), bytes: bytes.into() },
            Self::Announced { tag, bytes, .. } => Envelope { source, tag: tag.into(), bytes },
            Self::Other(ref arrival) => arrival.envelope,
        }
    }

    fn announcement(&self) -> Option<(u32, usize, u16)> {
        let &Self::Announced { tag, bytes, cost_bytes } = self else { return None };
        Some((tag, bytes, cost_bytes))
    }

    fn tagged(&self, key: Key) -> (Tag, Key) {
        (matched_part(self.envelope(key.0).tag), key)
    }

    pub fn is_whole(&self) -> bool {
        match self {
            Self::Tiny { .. } => true,
            Self::Announced { .. } => false,
            Self::Other(arrival) => matches!(arrival.data, Data::Here(_)),
        }
    }
}

impl<M> Shareable for Unexpected<M> {
    fn is_like(&self, other: &Self) -> bool {
        self.announcement().is_some_and(|own| other.announcement() == Some(own))
    }

    fn duplicate(&self) -> Self {
        let (tag, bytes, cost_bytes) = self.announcement().expect("no other message is shared");
        Self::Announced { tag, bytes, cost_bytes }
    }
}

pub(super) struct UnexpectedStore<M> {
    messages: UnexpectedQueue<Unexpected<M>>,
    /// The same messages by tag. It is made when a search has passed over many, and dropped when few are left.
    by_tag: OnceCell<BTreeSet<(Tag, Key)>>,
    /// Messages that a probe has claimed, which no search finds.
    aside: BTreeMap<Key, Unexpected<M>>,
    /// One for each of [`CELL_BYTES`].
    pools: [CellPool<M>; CELL_BYTES.len()],
    /// How many holes there were when the fabric last tidied.
    tidied_holes: usize,
    pub prefetches: Prefetches,
}

impl<M> Default for UnexpectedStore<M> {
    fn default() -> Self {
        let pool = |cell_bytes| CellPool { cell_bytes, chunks: Vec::new(), cells: 0, free_cells: Vec::new() };
        Self {
            messages: UnexpectedQueue::default(),
            by_tag: OnceCell::new(),
            aside: BTreeMap::new(),
            pools: CELL_BYTES.map(pool),
            tidied_holes: 0,
            prefetches: Prefetches::default(),
        }
    }
}

impl<M: Clone> UnexpectedStore<M> {
    pub fn len(&self) -> usize {
        self.messages.len()
    }

    pub fn is_empty(&self) -> bool {
        self.messages.len() == 0
    }

    pub fn is_flooded(&self) -> bool {
        self.messages.len() > FLOODED_MESSAGES
    }

    pub fn envelope(&self, key: Key) -> Envelope {
        self.get(key).envelope(key.0)
    }

    /// A message that has been found or [set aside](Self::set_aside).
    pub fn get(&self, key: Key) -> &Unexpected<M> {
        self.messages.get(key).or_else(|| self.aside.get(&key)).expect("it has just been found")
    }

    pub fn range(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = (Key, &Unexpected<M>)> {
        self.messages.range(keys)
    }

    /// The first message among `keys` that has `tag`, if one is given, and that `takes` accepts.
    #[inline]
    pub fn find(
        &self,
        keys: RangeInclusive<Key>,
        tag: Option<Tag>,
        takes: impl Fn(Key, &Envelope) -> bool,
    ) -> Option<Key> {
        // The memory of a flood in a large communicator leaves no room for an index.
        let indexed_tag = tag.filter(|_| self.messages.holes() == 0);
        for (skipped, (key, unexpected)) in self.range(keys.clone()).enumerate() {
            if takes(key, &unexpected.envelope(key.0)) {
                return Some(key);
            }
            if let Some(tag) =
                indexed_tag.filter(|_| skipped == SKIPPED_MESSAGES || self.by_tag.get().is_some())
            {
                let tagged = self.index().range((tag, key)..=(tag, *keys.end()));
                return tagged.map(|&(_, key)| key).find(|&key| takes(key, &self.envelope(key)));
            }
        }
        None
    }

    fn index(&self) -> &BTreeSet<(Tag, Key)> {
        self.by_tag.get_or_init(|| {
            self.range((0, 0)..=(Rank::MAX, u64::MAX))
                .map(|(key, unexpected)| unexpected.tagged(key))
                .collect()
        })
    }

    /// A sender's messages, with those that are set aside.
    pub fn all_from(&self, source: Rank) -> impl Iterator<Item = (Key, &Unexpected<M>)> {
        let keys = (source, 0)..=(source, u64::MAX);
        self.range(keys.clone()).chain(self.aside.range(keys).map(|(&key, unexpected)| (key, unexpected)))
    }

    pub fn set_aside(&mut self, key: Key) {
        let unexpected = self.take(key);
        self.aside.insert(key, unexpected);
    }

    pub fn is_set_aside(&self, key: Key) -> bool {
        self.aside.contains_key(&key)
    }

    pub fn put<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, arrival: Arrival<At<M>>) {
        let Arrival { number, envelope, data, cost_bytes } = arrival;
        let Envelope { source, tag, bytes } = envelope;
        let other = |data| Unexpected::Other(Box::new(Arrival { number, envelope, data, cost_bytes }));
        let unexpected = match (data, u32::try_from(tag).ok()) {
            (Data::Here(payload), tag) => match tag.zip(pool_for(bytes)) {
                Some((tag, pool)) => Unexpected::Tiny {
                    tag,
                    bytes: bytes as u8,
                    cell: self.pools[pool].store(worker, payload, bytes),
                },
                None => other(Data::Here(worker.keep(payload, bytes))),
            },
            (Data::AtSender(None), Some(tag)) => {
                Unexpected::Announced { tag, bytes, cost_bytes: cost_bytes as u16 }
            }
            (Data::AtSender(exposed_buffer), _) => other(Data::AtSender(exposed_buffer)),
            (Data::WithRts(payload, guard), _) => other(Data::WithRts(worker.keep(payload, bytes), guard)),
            (Data::Begun(head), _) => other(Data::Begun(head.map(|head| worker.keep(head, HEAD_BYTES)))),
        };
        if let Some(by_tag) = self.by_tag.get_mut() {
            by_tag.insert(unexpected.tagged((source, number)));
            if self.messages.holes() > 0 {
                self.by_tag.take();
            }
        }
        self.messages.insert((source, number), unexpected);
        self.tidy_if_due(worker);
    }

    pub fn discard<F: Fabric<Region = M>>(mut self, worker: &mut Worker<F>) {
        self = Self { tidied_holes: self.tidied_holes, ..Self::default() };
        self.tidy_if_due(worker);
    }

    /// A flood takes much of what a rank may hold. It should not come on top of what an earlier call has left idle,
    /// nor leave as much to the next.
    #[inline(always)]
    fn tidy_if_due<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>) {
        let holes = self.messages.holes();
        if holes.abs_diff(self.tidied_holes) >= TIDIED_HOLES {
            self.tidied_holes = holes;
            worker.fabric.tidy();
        }
    }

    /// Keeps a message's head. False if the message is not here, having been matched.
    pub fn put_head<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, key: Key, head: At<M>) -> bool {
        let unexpected = self.messages.get_mut(key).or_else(|| self.aside.get_mut(&key));
        let Some(Unexpected::Other(arrival)) = unexpected else { return false };
        arrival.data = Data::Begun(Some(worker.keep(head, HEAD_BYTES)));
        true
    }

    /// Keeps the data of an announced message. False if the message is not here, having been matched.
    pub fn put_data<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        key: Key,
        data: At<M>,
        bytes: usize,
    ) -> bool {
        let unexpected = self.messages.get_mut(key).or_else(|| self.aside.get_mut(&key));
        let Some(unexpected @ &mut Unexpected::Announced { cost_bytes, .. }) = unexpected else {
            return false;
        };
        let (envelope, cost_bytes) = (unexpected.envelope(key.0), cost_bytes.into());
        if envelope.bytes == bytes {
            let data = Data::Here(worker.keep(data, bytes));
            *unexpected = Unexpected::Other(Box::new(Arrival { number: key.1, envelope, data, cost_bytes }));
        }
        true
    }

    /// Returns the credit that an announced message takes. From now on it takes none.
    pub fn take_cost(&mut self, key: Key) -> usize {
        let Some(Unexpected::Announced { cost_bytes, .. }) = self.messages.get_mut(key) else { return 0 };
        std::mem::take(cost_bytes).into()
    }

    /// Removes a message. Its data can be [seen](Self::view) until it is [released](Self::release).
    pub fn take(&mut self, key: Key) -> Unexpected<M> {
        let unexpected =
            self.messages.remove(key).or_else(|| self.aside.remove(&key)).expect("it has just been found");
        self.prefetches.remove(key);
        if let Some(by_tag) = self.by_tag.get_mut() {
            by_tag.remove(&unexpected.tagged(key));
            if by_tag.len() < SKIPPED_MESSAGES / 2 {
                self.by_tag.take();
            }
        }
        unexpected
    }

    /// Where a tiny message's cell is.
    pub fn cell_of(&self, unexpected: &Unexpected<M>) -> Option<(M, usize)> {
        let &Unexpected::Tiny { bytes, cell, .. } = unexpected else { return None };
        let At(chunk, offset) = self.pools[pool_for(bytes.into())?].locate(cell);
        Some((chunk.clone(), offset))
    }

    pub fn view<'a>(
        (source, number): Key,
        unexpected: &'a Unexpected<M>,
        cell: Option<&'a (M, usize)>,
    ) -> Arrival<At<'a, M>> {
        let (data, cost_bytes) = match unexpected {
            Unexpected::Tiny { bytes, .. } => {
                let (chunk, offset) = cell.expect("a tiny message has a cell");
                (Data::Here(At(chunk, *offset)), eager_cost_bytes((*bytes).into()))
            }
            Unexpected::Announced { cost_bytes, .. } => (Data::AtSender(None), (*cost_bytes).into()),
            Unexpected::Other(arrival) => {
                let data = match &arrival.data {
                    Data::Here(copy) => Data::Here(At(&copy.memory, 0)),
                    Data::AtSender(exposed_buffer) => Data::AtSender(*exposed_buffer),
                    Data::WithRts(copy, guard) => Data::WithRts(At(&copy.memory, 0), *guard),
                    Data::Begun(head) => Data::Begun(head.as_ref().map(|copy| At(&copy.memory, 0))),
                };
                (data, arrival.cost_bytes)
            }
        };
        Arrival { number, envelope: unexpected.envelope(source), data, cost_bytes }
    }

    pub fn release<F: Fabric<Region = M>>(&mut self, worker: &mut Worker<F>, unexpected: Unexpected<M>) {
        match unexpected {
            Unexpected::Tiny { bytes, cell, .. } => {
                self.pools[pool_for(bytes.into()).expect("it was put in one")].free(cell)
            }
            Unexpected::Announced { .. } => {}
            Unexpected::Other(arrival) => {
                if let Data::Here(copy) | Data::Begun(Some(copy)) | Data::WithRts(copy, _) = arrival.data {
                    worker.recycle(copy);
                }
            }
        }
        self.tidy_if_due(worker);
    }
}

fn pool_for(bytes: usize) -> Option<usize> {
    CELL_BYTES.iter().position(|&cell_bytes| bytes <= cell_bytes)
}

/// Cells of one size. An allocation for each would take several times as much.
struct CellPool<M> {
    cell_bytes: usize,
    /// Each has [`CHUNK_CELLS`] cells.
    chunks: Vec<M>,
    /// How many cells have been used, and those of them that are free again.
    cells: usize,
    free_cells: Vec<u32>,
}

impl<M: Clone> CellPool<M> {
    fn locate(&self, cell: usize) -> At<'_, M> {
        At(&self.chunks[cell / CHUNK_CELLS], cell % CHUNK_CELLS * self.cell_bytes)
    }

    fn store<F: Fabric<Region = M>>(
        &mut self,
        worker: &mut Worker<F>,
        payload: At<M>,
        bytes: usize,
    ) -> usize {
        let cell = self.free_cells.pop().map(|cell| cell as usize).unwrap_or_else(|| {
            if self.cells == self.chunks.len() * CHUNK_CELLS {
                self.chunks.push(worker.fabric.allocate(CHUNK_CELLS * self.cell_bytes));
            }
            self.cells += 1;
            self.cells - 1
        });
        worker.copy(payload, self.locate(cell), bytes);
        cell
    }

    fn free(&mut self, cell: usize) {
        self.free_cells.push(cell as u32);
        if self.free_cells.len() == self.cells && self.chunks.len() > 1 {
            self.chunks.truncate(1);
            (self.cells, self.free_cells) = (0, Vec::new());
        }
    }
}
