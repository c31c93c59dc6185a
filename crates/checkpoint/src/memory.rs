//! The images that a rank keeps in memory, its own and its wards', and how they travel.
//!
//! Each is in a slot on the keeper's shelf, tagged with its number and its owner. A later pass counts it only if the slot is
//! published and the checksum holds. A rank's own image is published once its commit has been accepted. A copy is published
//! before it comes, so that it counts from its last byte on.

use std::fs::File;
use std::io;
use std::sync::Arc;

use shoal::link::shelf;
use shoal::{Communicator, Rank, Shipment};
use shoal_os::slot::{Slot, Tag};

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

/// An image of `owner` that goes to another rank, or comes from one.
#[derive(Clone, Copy)]
pub struct Leg {
    pub owner: Rank,
    pub peer: Rank,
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

    /// The greatest number of an image that is below `bound`, or 0.
    pub fn latest_below(&self, bound: u64) -> u64 {
        self.images.iter().map(Image::number).filter(|&it| it < bound).max().unwrap_or(0)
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
        let (me, number) = (comm.rank(), image.number());
        image.bytes.publish(tag(number, me));
        self.images.push(image);
        self.copy_to_partners(comm, partners, number, |_| true)
    }

    /// Starts copying the images of the ranks that are `wanted`, from them to their partners. All ranks call it.
    pub fn copy_to_partners(
        &mut self,
        comm: &Communicator<'job>,
        partners: &Partners,
        number: u64,
        is_wanted: impl Fn(Rank) -> bool,
    ) -> Result {
        let own = Leg { owner: comm.rank(), peer: partners.of(comm.rank()) };
        let outgoing = Some(own).filter(|it| it.peer != it.owner && is_wanted(it.owner));
        let wards = partners.wards_of(comm.rank()).filter(|&ward| is_wanted(ward));
        self.start_copies(
            comm,
            number,
            outgoing.as_slice(),
            &Vec::from_iter(wards.map(|it| Leg { owner: it, peer: it })),
        )
    }

    /// Starts copying images of checkpoint `number`. All ranks call it.
    pub fn start_copies(
        &mut self,
        comm: &Communicator<'job>,
        number: u64,
        outgoing: &[Leg],
        incoming: &[Leg],
    ) -> Result {
        let (mut sends, mut receives, mut bytes) = (Vec::new(), Vec::new(), [0]);
        for &Leg { owner, peer } in outgoing {
            let image = self.image(number, owner).expect("this rank has listed it").bytes.clone();
            comm.send(&[image.len()], peer, 0)?;
            sends.push((peer, image));
        }
        for &Leg { owner, peer } in incoming {
            comm.receive(&mut bytes, peer, 0)?;
            let mut space = self.slot(bytes[0])?;
            // Without its checksum, the image that was here cannot come back to life.
            space[bytes[0] - size_of::<u64>()..].fill(0);
            space.publish(tag(number, owner));
            receives.push((peer, space));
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
