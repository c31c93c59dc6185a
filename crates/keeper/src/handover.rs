//! Copying a rank's part of the [shelf] to the keeper that is to have that rank next.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use shoal::link::shelf;
use shoal::{Communicator, Rank};
use shoal_os::{Region, slot};

use crate::limits::HANDOVER_BYTES;
use crate::{Hooks, Result};

/// Entries of a shelf, with their names.
pub type Entries = Vec<(String, File)>;

fn portable(hooks: Hooks) -> io::Result<Entries> {
    let mut entries = Entries::new();
    for name in shelf::names()? {
        entries.extend(
            shelf::get(&name)?.filter(|file| (hooks.is_portable)(&name, file)).map(|file| (name, file)),
        );
    }
    Ok(entries)
}

fn pieces(bytes: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..bytes).step_by(HANDOVER_BYTES).map(move |start| (start, HANDOVER_BYTES.min(bytes - start)))
}

/// The shelf stays as it is. The model must be dead.
pub fn send(comm: &Communicator, to: Rank, hooks: Hooks) -> Result {
    let (entries, mut piece) = (portable(hooks)?, vec![0u8; HANDOVER_BYTES]);
    comm.send(&[entries.len()], to, 0)?;
    for (name, file) in entries {
        let bytes = file.metadata()?.len() as usize;
        comm.send(&[name.len(), bytes], to, 0)?;
        comm.send(name.as_bytes(), to, 0)?;
        for (start, length) in pieces(bytes) {
            file.read_exact_at(&mut piece[..length], start as u64)?;
            comm.send(&piece[..length], to, 0)?;
        }
    }
    Ok(())
}

/// What it returns is not on the shelf yet.
pub fn receive(comm: &Communicator, from: Rank) -> Result<Entries> {
    let (mut count, mut lengths, mut piece) = ([0usize], [0usize; 2], vec![0u8; HANDOVER_BYTES]);
    comm.receive(&mut count, from, 0)?;
    let mut entries = Entries::new();
    for _ in 0..count[0] {
        comm.receive(&mut lengths, from, 0)?;
        let (mut name, bytes) = (vec![0u8; lengths[0]], lengths[1]);
        comm.receive(&mut name, from, 0)?;
        let name = String::from_utf8(name).expect("a keeper has sent it");
        let file = shelf::new_file(&name)?;
        slot::grow(&file, bytes as u64)?;
        for (start, length) in pieces(bytes) {
            comm.receive(&mut piece[..length], from, 0)?;
            // A write would obey the soft `ulimit -f`.
            Region::map(&file, start as u64, length)?.write(0, &piece[..length]);
        }
        entries.push((name, file));
    }
    Ok(entries)
}

/// Forgets all that the models have left here, and keeps `entries` in its place.
pub fn replace_shelf(entries: Entries) -> io::Result<()> {
    shoal::link::scratch::remove_all()?;
    let names = shelf::names()?;
    names.iter().filter(|name| *name != shoal::link::page::NAME).try_for_each(|name| shelf::remove(name))?;
    entries.iter().try_for_each(|(name, file)| shelf::put(name, file))
}
