//! The images that a rank keeps in memory, its own and its wards', and how they travel.
//!
//! Each is in a slot on the keeper's shelf, tagged with its number and its owner. A later pass counts it only if the slot is
//! published and the checksum holds. A rank's own image is published once its commit has been accepted. A copy is published
//! before it comes, so that it counts from its last byte on.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::sync::Arc;

use shoal::link::shelf;
use shoal::{Communicator, Rank, Shipment};
use shoal_os::slot::{Slot, Tag};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::error::{Result, fail};
use crate::image::Image;
use crate::partners::Partners;

pub const PREFIX: &str = "checkpoint-image-";

/// The files of all slots, by name.
pub fn slots() -> io::Result<Vec<(String, File)>> {
    let names = shelf::names()?.into_iter().filter(|name| name.starts_with(PREFIX));
    names.filter_map(|name| Some(shelf::get(&name).transpose()?.map(|file| (name, file)))).collect()
}

fn tag(number: u64, owner: Rank) -> Tag {
    [number, owner as u64]
}

#[derive(Default)]
pub struct Memory<'job> {
    images: Vec<Image>,
    arriving: Option<Shipment<'job, Slot>>,
    /// Those of images that were let go. New pages would take several times as long to fill.
    idle_slots: Vec<Slot>,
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
    /// Takes over what earlier passes have left.
    pub fn open() -> io::Result<Self> {
        let mut memory = Self::default();
        for (name, file) in slots()? {
            let slot = Arc::new(Slot::open(name, &file)?);
            match slot.tag().and_then(|_| Image::open(slot.clone()).ok()) {
                Some(image) => memory.images.push(image),
                None => memory.release(slot)?,
            }
        }
        Ok(memory)
    }

    pub fn image(&self, number: u64, owner: Rank) -> Option<&Image> {
        self.images.iter().find(|image| (image.number(), image.header.rank) == (number, owner))
    }

    pub fn images(&self) -> &[Image] {
        &self.images
    }

    /// An unpublished slot of so many bytes.
    pub fn slot(&mut self, bytes: usize) -> io::Result<Slot> {
        let fitting = self.idle_slots.iter().enumerate().filter(|(_, slot)| slot.room() >= bytes);
        let mut slot = match fitting.min_by_key(|(_, slot)| slot.room()) {
            Some((index, _)) => self.idle_slots.swap_remove(index),
            None => {
                // One that is too small gives way.
                let outgrown = self.idle_slots.pop().map(|slot| slot.name);
                shelf::make_slot(
                    outgrown.unwrap_or_else(|| format!("{PREFIX}{:x}", crate::draw_id())),
                    bytes,
                )?
            }
        };
        slot.reuse(bytes);
        Ok(slot)
    }

    pub fn keep_only(&mut self, stays: impl Fn(u64) -> bool) -> io::Result<()> {
        let gone = Vec::from_iter(self.images.extract_if(.., |image| !stays(image.number())));
        gone.into_iter().try_for_each(|image| self.release(image.bytes))
    }

    /// A slot that is still being written to disk is freed after that.
    fn release(&mut self, slot: Arc<Slot>) -> io::Result<()> {
        slot.withdraw();
        match Arc::try_unwrap(slot) {
            Ok(slot) => self.idle_slots.push(slot),
            Err(shared) => shelf::remove(&shared.name)?,
        }
        Ok(())
    }

    /// For a loop that is over.
    pub fn free_all() -> io::Result<()> {
        slots()?.iter().try_for_each(|(name, _)| shelf::remove(name))
    }

    /// Keeps this rank's new image, and starts its copy on the way. All ranks call it.
    pub fn add(&mut self, comm: &Communicator<'job>, partners: &Partners, image: Image) -> Result {
        let (me, number, mut bytes) = (comm.rank(), image.number(), [image.bytes.len()]);
        image.bytes.publish(tag(number, me));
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
        self.start_copies(comm, moves.into_iter())
    }

    /// Starts copying each image to the rank beside it. Those that do not concern this rank may be left out.
    fn start_copies(
        &mut self,
        comm: &Communicator<'job>,
        moves: impl Iterator<Item = (Holding, Rank)>,
    ) -> Result {
        let (mut sends, mut receives) = (Vec::new(), Vec::new());
        for (Holding { number, owner, holder, bytes }, to) in moves {
            if holder == comm.rank() {
                sends.push((to, self.image(number, owner).expect("this rank has listed it").bytes.clone()));
            } else if to == comm.rank() {
                let mut space = self.slot(bytes)?;
                // Without its checksum, the image that was here cannot come back to life.
                space[bytes - size_of::<u64>()..].fill(0);
                space.publish(tag(number, owner));
                receives.push((holder, space));
            }
        }
        self.arriving = Some(comm.ship(sends, receives));
        Ok(())
    }

    /// Waits for the copies that are on their way here, and checks them.
    pub fn finish_copies(&mut self) -> Result {
        let Some(shipment) = self.arriving.take() else { return Ok(()) };
        for bytes in shipment.wait()? {
            match Image::open(Arc::new(bytes)) {
                Ok(image) => self.images.push(image),
                Err(flaw) => fail!(Checkpoint, "a copy of a checkpoint {flaw}, so memory is being corrupted"),
            }
        }
        Ok(())
    }

    /// The latest checkpoint of which every image is left somewhere. All ranks call it, and get the same.
    pub fn take_inventory(&self, comm: &Communicator) -> Result<Option<Inventory>> {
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
        self.start_copies(comm, homeless.map(|holdings| (holdings[0], holdings[0].owner)))?;
        self.finish_copies()?;

        let is_safe = |it: &Holding| comm.size() == 1 || partners.are_apart(it.holder, it.owner);
        let exposed =
            inventory.by_owner.iter().filter(|holdings| !holdings.iter().any(is_safe)).map(|it| it[0]);
        self.start_copies(comm, exposed.map(|it| (Holding { holder: it.owner, ..it }, partners.of(it.owner))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Disk;

    #[test]
    fn a_later_pass_finds_only_whole_published_images_and_uses_the_other_slots_again() {
        let disk = Disk(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/stored/version-2").into());
        let label = disk.latest(disk.runs().unwrap()[0]).unwrap().unwrap();
        for _ in 0..3 {
            let mut memory = Memory::open().unwrap();
            memory.keep_only(|_| false).unwrap();
            let [whole, torn, _unpublished] =
                [0, 1, 2].map(|rank| disk.read(label, rank, |it| memory.slot(it)).unwrap());
            whole.bytes.publish(tag(label.number, 0));
            let mut torn = Arc::into_inner(torn.bytes).unwrap();
            torn.publish(tag(label.number, 1));
            torn[100] ^= 1;

            let owners = Vec::from_iter(Memory::open().unwrap().images.iter().map(|image| image.header.rank));
            assert_eq!((owners, slots().unwrap().len()), (vec![0], 3));
        }
    }
}
