//! A small value on the [shelf], which is whole whenever the model dies.
//!
//! It has two slots, and each change is written to the older. A change does not wake the keeper unless it needs more room.

use std::io;
use std::ops::Deref;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_os::slot::{self, Slot};

use super::shelf;

/// The model's view of such a value.
pub struct Record<T> {
    name: &'static str,
    value: T,
    changes: u64,
    slots: [Option<Slot>; 2],
}

impl<T: Default + Serialize + DeserializeOwned> Record<T> {
    /// The value as an earlier pass has left it, or else the default. A process may open each name once.
    pub fn open(name: &'static str) -> io::Result<Self> {
        let (changes, value) = Self::read_latest(name)?;
        Ok(Self { name, value, changes, slots: [None, None] })
    }

    /// For a keeper, whose model may be changing it.
    pub fn read(name: &str) -> io::Result<T> {
        Ok(Self::read_latest(name)?.1)
    }

    fn read_latest(name: &str) -> io::Result<(u64, T)> {
        loop {
            let mut found = Vec::new();
            for side in 0..2 {
                if let Some(file) = shelf::get(&format!("{name}-{side}"))? {
                    found.extend(slot::peek(&file)?.map(|(_, tag)| (tag, file)));
                }
            }
            let Some((tag, file)) = found.into_iter().max_by_key(|(tag, _)| *tag) else {
                return Ok(Default::default());
            };
            if let Some(bytes) = slot::read(&file, tag)? {
                return Ok((tag[0], postcard::from_bytes(&bytes).map_err(io::Error::other)?));
            }
        }
    }

    /// Later passes find the change once this has returned.
    pub fn change<R>(&mut self, edit: impl FnOnce(&mut T) -> R) -> io::Result<R> {
        let result = edit(&mut self.value);
        let bytes = postcard::to_allocvec(&self.value).expect("it is plain data");
        let (changes, side) = (self.changes + 1, (self.changes + 1) as usize % 2);
        let slot = match &mut self.slots[side] {
            Some(slot) if slot.room() >= bytes.len() => slot,
            place => place.insert(shelf::make_slot(format!("{}-{side}", self.name), bytes.len())?),
        };
        slot.reuse(bytes.len());
        slot.copy_from_slice(&bytes);
        slot.publish([changes, 0]);
        self.changes = changes;
        Ok(result)
    }
}

impl<T> Deref for Record<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_whole_change_is_found() {
        const NAME: &str = "record";
        for (round, length) in [1, 10_000, 3].into_iter().enumerate() {
            let mut record = Record::<Vec<usize>>::open(NAME).unwrap();
            assert_eq!(record.last().copied(), round.checked_sub(1));
            for _ in 0..3 {
                record.change(|values| *values = vec![round; length]).unwrap();
            }
            // The next change is cut short.
            let older = record.slots[(record.changes as usize + 1) % 2].as_mut().unwrap();
            older.reuse(1);
            older.fill(0xff);
            assert_eq!(Record::<Vec<usize>>::read(NAME).unwrap(), vec![round; length]);
        }
    }
}
