//! Where messages wait for their receives. Every member may have some here, so the commonest take few bytes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use shoal_plan::Rank;

use super::pigeonholes::{Key, Pigeonholes};
use super::{Arrival, Data};
use crate::host::Host;
use crate::limits::{CELL_BYTES, FLOODED_MESSAGES, HEAD_BYTES, TIDIED_HOLES, TRAY_CELLS};
use crate::mailbox::{Buffer, Envelope, eager_cost_bytes};
use crate::{At, Fabric};

/// The first two are for tags that fit in 32 bits, as all the program's do.
pub(super) enum Early<M> {
    /// Whole, in a cell.
    Tiny {
        tag: u32,
        bytes: u8,
        cell: usize,
    },
    /// At its sender, and not lent.
    Offered {
        tag: u32,
        bytes: usize,
        cost_bytes: u16,
    },
    Other(Box<Arrival<Buffer<M>>>),
}

impl<M> Early<M> {
    pub fn envelope(&self, source: Rank) -> Envelope {
        match *self {
            Self::Tiny { tag, bytes, .. } => Envelope { source, tag: tag.into(), bytes: bytes.into() },
            Self::Offered { tag, bytes, .. } => Envelope { source, tag: tag.into(), bytes },
            Self::Other(ref arrival) => arrival.envelope,
        }
    }

    pub fn is_whole(&self) -> bool {
        match self {
            Self::Tiny { .. } => true,
            Self::Offered { .. } => false,
            Self::Other(arrival) => matches!(arrival.data, Data::Here(_)),
        }
    }
}

pub(super) struct Shelf<M> {
    messages: Pigeonholes<Early<M>>,
    /// Those that have been claimed, which no search finds.
    aside: BTreeMap<Key, Early<M>>,
    /// One for each of [`CELL_BYTES`].
    racks: [Rack<M>; CELL_BYTES.len()],
    /// How many holes there were when the fabric last tidied.
    tidied_holes: usize,
}

impl<M> Default for Shelf<M> {
    fn default() -> Self {
        let rack = |cell_bytes| Rack { cell_bytes, trays: Vec::new(), cells: 0, free_cells: Vec::new() };
        Self {
            messages: Pigeonholes::default(),
            aside: BTreeMap::new(),
            racks: CELL_BYTES.map(rack),
            tidied_holes: 0,
        }
    }
}

impl<M: Clone> Shelf<M> {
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
        self.messages.get(key).expect("it has just been found").envelope(key.0)
    }

    pub fn range(&self, keys: RangeInclusive<Key>) -> impl Iterator<Item = (Key, &Early<M>)> {
        self.messages.range(keys)
    }

    /// A sender's messages, with those that are set aside.
    pub fn all_from(&self, source: Rank) -> impl Iterator<Item = (Key, &Early<M>)> {
        let keys = (source, 0)..=(source, u64::MAX);
        self.range(keys.clone()).chain(self.aside.range(keys).map(|(&key, early)| (key, early)))
    }

    pub fn set_aside(&mut self, key: Key) {
        let early = self.take(key);
        self.aside.insert(key, early);
    }

    pub fn is_set_aside(&self, key: Key) -> bool {
        self.aside.contains_key(&key)
    }

    pub fn put<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, arrival: Arrival<At<M>>) {
        let Arrival { number, envelope, data, cost_bytes } = arrival;
        let Envelope { source, tag, bytes } = envelope;
        let other = |data| Early::Other(Box::new(Arrival { number, envelope, data, cost_bytes }));
        let early = match (data, u32::try_from(tag).ok()) {
            (Data::Here(payload), tag) => match tag.zip(rack_for(bytes)) {
                Some((tag, rack)) => Early::Tiny {
                    tag,
                    bytes: bytes as u8,
                    cell: self.racks[rack].store(host, payload, bytes),
                },
                None => other(Data::Here(host.keep(payload, bytes))),
            },
            (Data::AtSender(None), Some(tag)) => Early::Offered { tag, bytes, cost_bytes: cost_bytes as u16 },
            (Data::AtSender(loan), _) => other(Data::AtSender(loan)),
            (Data::Begun(head), _) => other(Data::Begun(head.map(|head| host.keep(head, HEAD_BYTES)))),
        };
        self.messages.insert((source, number), early);
        self.tidy_if_due(host);
    }

    pub fn discard<F: Fabric<Memory = M>>(mut self, host: &mut Host<F>) {
        self = Self { tidied_holes: self.tidied_holes, ..Self::default() };
        self.tidy_if_due(host);
    }

    /// A flood takes much of what a rank may hold. It should not come on top of what an earlier call has left idle,
    /// nor leave as much to the next.
    #[inline(always)]
    fn tidy_if_due<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>) {
        let holes = self.messages.holes();
        if holes.abs_diff(self.tidied_holes) >= TIDIED_HOLES {
            self.tidied_holes = holes;
            host.fabric.tidy();
        }
    }

    /// False if the message is not here, having been matched.
    pub fn put_head<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, key: Key, head: At<M>) -> bool {
        let early = self.messages.get_mut(key).or_else(|| self.aside.get_mut(&key));
        let Some(Early::Other(arrival)) = early else { return false };
        arrival.data = Data::Begun(Some(host.keep(head, HEAD_BYTES)));
        true
    }

    /// Removes a message. Its data can be [seen](Self::view) until it is [released](Self::release).
    pub fn take(&mut self, key: Key) -> Early<M> {
        self.messages.remove(key).or_else(|| self.aside.remove(&key)).expect("it has just been found")
    }

    /// Where a tiny message's cell is.
    pub fn cell_of(&self, early: &Early<M>) -> Option<(M, usize)> {
        let &Early::Tiny { bytes, cell, .. } = early else { return None };
        let At(tray, offset) = self.racks[rack_for(bytes.into())?].locate(cell);
        Some((tray.clone(), offset))
    }

    pub fn view<'a>(
        (source, number): Key,
        early: &'a Early<M>,
        cell: Option<&'a (M, usize)>,
    ) -> Arrival<At<'a, M>> {
        let (data, cost_bytes) = match early {
            Early::Tiny { bytes, .. } => {
                let (tray, offset) = cell.expect("a tiny message has a cell");
                (Data::Here(At(tray, *offset)), eager_cost_bytes((*bytes).into()))
            }
            Early::Offered { cost_bytes, .. } => (Data::AtSender(None), (*cost_bytes).into()),
            Early::Other(arrival) => {
                let data = match &arrival.data {
                    Data::Here(copy) => Data::Here(At(&copy.memory, 0)),
                    Data::AtSender(loan) => Data::AtSender(*loan),
                    Data::Begun(head) => Data::Begun(head.as_ref().map(|copy| At(&copy.memory, 0))),
                };
                (data, arrival.cost_bytes)
            }
        };
        Arrival { number, envelope: early.envelope(source), data, cost_bytes }
    }

    pub fn release<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, early: Early<M>) {
        match early {
            Early::Tiny { bytes, cell, .. } => {
                self.racks[rack_for(bytes.into()).expect("it was put in one")].free(cell)
            }
            Early::Offered { .. } => {}
            Early::Other(arrival) => {
                if let Data::Here(copy) | Data::Begun(Some(copy)) = arrival.data {
                    host.recycle(copy);
                }
            }
        }
        self.tidy_if_due(host);
    }
}

fn rack_for(bytes: usize) -> Option<usize> {
    CELL_BYTES.iter().position(|&cell_bytes| bytes <= cell_bytes)
}

/// Cells of one size. An allocation for each would take several times as much.
struct Rack<M> {
    cell_bytes: usize,
    /// Each has [`TRAY_CELLS`] cells.
    trays: Vec<M>,
    /// How many cells have been used, and those of them that are free again.
    cells: usize,
    free_cells: Vec<u32>,
}

impl<M: Clone> Rack<M> {
    fn locate(&self, cell: usize) -> At<'_, M> {
        At(&self.trays[cell / TRAY_CELLS], cell % TRAY_CELLS * self.cell_bytes)
    }

    fn store<F: Fabric<Memory = M>>(&mut self, host: &mut Host<F>, payload: At<M>, bytes: usize) -> usize {
        let cell = self.free_cells.pop().map(|cell| cell as usize).unwrap_or_else(|| {
            if self.cells == self.trays.len() * TRAY_CELLS {
                self.trays.push(host.fabric.allocate(TRAY_CELLS * self.cell_bytes));
            }
            self.cells += 1;
            self.cells - 1
        });
        host.copy(payload, self.locate(cell), bytes);
        cell
    }

    fn free(&mut self, cell: usize) {
        self.free_cells.push(cell as u32);
        if self.free_cells.len() == self.cells && self.trays.len() > 1 {
            self.trays.truncate(1);
            (self.cells, self.free_cells) = (0, Vec::new());
        }
    }
}
