//! The images that a rank keeps in memory, its own and its wards', and how they travel.

use std::collections::BTreeSet;
use std::sync::Arc;

use shoal::{Communicator, Rank, Shipment};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::error::{Result, fail};
use crate::image::{Image, fit};
use crate::partners::Partners;

#[derive(Default)]
pub struct Memory<'job> {
    images: Vec<Image>,
    arriving: Option<Shipment<'job>>,
    /// The memory of images that were let go. New pages would take several times as long to fill.
    idle_buffers: Vec<Vec<u8>>,
}

/// Says that a rank has an image, whole and checked.
#[derive(Clone, Copy, Default, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
struct Holding {
    number: u64,
    owner: Rank,
    holder: Rank,
    bytes: usize,
}

/// Who has the images of one checkpoint, by their owners' ranks. None is missing.
pub struct Inventory {
    by_owner: Vec<Vec<Holding>>,
    /// A fault has cut some of its copies short, so the checkpoint before it has more.
    pub lacks_copies: bool,
}

impl Inventory {
    pub fn number(&self) -> u64 {
        self.by_owner[0][0].number
    }
}

impl<'job> Memory<'job> {
    pub fn image(&self, number: u64, owner: Rank) -> Option<&Image> {
        self.images.iter().find(|image| (image.number(), image.header.rank) == (number, owner))
    }

    pub fn images(&self) -> &[Image] {
        &self.images
    }

    pub fn buffer(&mut self) -> Vec<u8> {
        self.idle_buffers.pop().unwrap_or_default()
    }

    pub fn keep_only(&mut self, stays: impl Fn(u64) -> bool) {
        let gone = self.images.extract_if(.., |image| !stays(image.number()));
        self.idle_buffers.extend(gone.filter_map(|image| Arc::into_inner(image.bytes)));
    }

    /// Keeps this rank's new image, and starts its copy on the way. All ranks call it.
    pub fn add(&mut self, comm: &Communicator<'job>, partners: &Partners, image: Image) -> Result {
        let (me, number, mut bytes) = (comm.rank(), image.number(), [image.bytes.len()]);
        self.images.push(image);
        let mut moves = Vec::new();
        if partners.of(me) != me {
            comm.send(&bytes, partners.of(me), 0)?;
            moves.push((Holding { number, owner: me, holder: me, bytes: bytes[0] }, partners.of(me)));
        }
        for ward in partners.wards_of(me) {
            comm.receive(&mut bytes, ward, 0)?;
            moves.push((Holding { number, owner: ward, holder: ward, bytes: bytes[0] }, me));
        }
        self.start_copies(comm, moves.into_iter());
        Ok(())
    }

    /// Starts copying each image to the rank beside it. Those that do not concern this rank may be left out.
    fn start_copies(&mut self, comm: &Communicator<'job>, moves: impl Iterator<Item = (Holding, Rank)>) {
        let (mut sends, mut receives) = (Vec::new(), Vec::new());
        for (Holding { number, owner, holder, bytes }, to) in moves {
            if holder == comm.rank() {
                sends.push((to, self.image(number, owner).expect("this rank has listed it").bytes.clone()));
            } else if to == comm.rank() {
                let mut space = self.buffer();
                fit(&mut space, bytes);
                receives.push((holder, space));
            }
        }
        self.arriving = Some(comm.ship(sends, receives));
    }

    /// Waits for the copies that are on their way here, and checks them.
    pub fn finish_copies(&mut self) -> Result {
        let Some(shipment) = self.arriving.take() else { return Ok(()) };
        for bytes in shipment.wait()? {
            match Image::open(bytes.into()) {
                Ok(image) => self.images.push(image),
                Err(flaw) => fail!(Checkpoint, "a copy of a checkpoint {flaw}, so memory is being corrupted"),
            }
        }
        Ok(())
    }

    /// The latest checkpoint of which every image is left somewhere. All ranks call it, and get the same.
    pub fn take_inventory(&mut self, comm: &Communicator) -> Result<Option<Inventory>> {
        // Copies that a fault has cut short are simply not listed.
        let _ = self.finish_copies();
        self.images.retain(|image| Image::open(image.bytes.clone()).is_ok());
        let own = Vec::from_iter(self.images.iter().map(|image| Holding {
            number: image.number(),
            owner: image.header.rank,
            holder: comm.rank(),
            bytes: image.bytes.len(),
        }));
        let mut counts = vec![0; comm.size()];
        comm.allgather(&[own.len()], &mut counts)?;
        let mut all = vec![Holding::default(); counts.iter().sum()];
        comm.allgatherv(&own, &mut all, &counts)?;

        let numbers: BTreeSet<_> = all.iter().map(|holding| holding.number).collect();
        let copies = |number| all.iter().filter(|holding| holding.number == number).count();
        Ok(numbers.into_iter().rev().find_map(|number| {
            let mut by_owner = vec![Vec::new(); comm.size()];
            for holding in all.iter().filter(|holding| holding.number == number) {
                by_owner[holding.owner].push(*holding);
            }
            let lacks_copies = copies(number) < copies(number - 1);
            by_owner
                .iter()
                .all(|holdings| !holdings.is_empty())
                .then_some(Inventory { by_owner, lacks_copies })
        }))
    }

    /// Brings each rank its own image, and then starts copies of those that one blow could take. All ranks call it.
    pub fn repair(
        &mut self,
        comm: &Communicator<'job>,
        partners: &Partners,
        inventory: &Inventory,
    ) -> Result {
        let homeless =
            inventory.by_owner.iter().filter(|holdings| holdings.iter().all(|it| it.holder != it.owner));
        self.start_copies(comm, homeless.map(|holdings| (holdings[0], holdings[0].owner)));
        self.finish_copies()?;

        let is_safe = |it: &Holding| comm.size() == 1 || partners.are_apart(it.holder, it.owner);
        let exposed =
            inventory.by_owner.iter().filter(|holdings| !holdings.iter().any(is_safe)).map(|it| it[0]);
        self.start_copies(
            comm,
            exposed.map(|it| (Holding { holder: it.owner, ..it }, partners.of(it.owner))),
        );
        Ok(())
    }
}
