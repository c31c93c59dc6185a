//! The memory that a process has in a window, by the addresses that origins use for it.

use std::collections::BTreeMap;

use shoal_os::{Region, Runs, Shape};

/// A dynamic window has any number of regions, each at its own address. Another has one, at zero.
#[derive(Default)]
pub struct Attachments {
    regions: BTreeMap<usize, Region>,
    /// The addresses of the empty ones, which may lie anywhere.
    empty: Vec<usize>,
}

impl Attachments {
    /// Returns false if some of it is attached already.
    pub fn attach(&mut self, address: usize, memory: Region) -> bool {
        if memory.is_empty() {
            self.empty.push(address);
            return true;
        }
        let before = self.regions.range(..address.saturating_add(memory.len())).next_back();
        let is_free = before.is_none_or(|(start, other)| start + other.len() <= address);
        if is_free {
            self.regions.insert(address, memory);
        }
        is_free
    }

    /// Returns false if nothing was attached at this address.
    pub fn detach(&mut self, address: usize) -> bool {
        let empty = self.empty.iter().position(|&it| it == address);
        empty.map(|index| self.empty.swap_remove(index)).is_some() || self.regions.remove(&address).is_some()
    }

    /// The memory of `runs`, if all of it is attached.
    pub fn find(&self, runs: Runs) -> Option<Region> {
        let (offset, region) = self.around(runs.address)?;
        if runs.count == 1 && runs.bytes <= region.len() - offset {
            return Some(region.slice(offset, runs.bytes));
        }
        region
            .select(offset as isize, runs.count, runs.stride, &Shape::dense(runs.bytes))
            .or_else(|| self.find_in_several(runs))
    }

    fn find_in_several(&self, runs: Runs) -> Option<Region> {
        let mut parts = Vec::new();
        for mut address in runs.addresses() {
            let end = address.checked_add(runs.bytes)?;
            while address < end {
                let (offset, region) = self.around(address)?;
                let bytes = (end - address).min(region.len() - offset);
                parts.push(region.slice(offset, bytes));
                address += bytes;
            }
        }
        Some(Region::joined(parts))
    }

    /// The region that has the byte at `address`, after that byte's offset in it.
    fn around(&self, address: usize) -> Option<(usize, &Region)> {
        let (start, region) = self.regions.range(..=address).next_back()?;
        (address - start < region.len()).then_some((address - start, region))
    }
}
