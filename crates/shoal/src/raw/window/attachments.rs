//! The memory that a process has in a window, by the addresses that origins use for it.

use std::collections::BTreeMap;
use std::ops::Range;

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

    /// The checksum of all the memory, unless that is over `most_bytes`.
    pub fn checksum(&self, most_bytes: usize) -> Option<u32> {
        let extend = |sum, region: &Region| region.extend_checksum(sum, 0, region.len());
        let bytes: usize = self.regions.values().map(Region::len).sum();
        (bytes <= most_bytes).then(|| self.regions.values().fold(0, extend))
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

    /// Takes the runs that lie in one region together, so that the result grows only with the number of regions.
    fn find_in_several(&self, mut rest: Runs) -> Option<Region> {
        let (mut parts, shape) = (Vec::new(), Shape::dense(rest.bytes));
        while rest.count > 0 {
            let (offset, region) = self.around(rest.address)?;
            let mut count = 1;
            if let Some(after_bytes) = (region.len() - offset).checked_sub(rest.bytes) {
                let room_bytes = if rest.stride < 0 { offset } else { after_bytes };
                count += room_bytes
                    .checked_div(rest.stride.unsigned_abs())
                    .unwrap_or(usize::MAX)
                    .min(rest.count - 1);
                parts.push(region.select(offset as isize, count, rest.stride, &shape)?);
            } else {
                self.add_pieces(rest.address..rest.address.checked_add(rest.bytes)?, &mut parts)?;
            }
            rest.address = rest.address.wrapping_add_signed(rest.stride.wrapping_mul(count as isize));
            rest.count -= count;
        }
        Some(Region::joined(parts))
    }

    /// Adds what each region has of one run.
    fn add_pieces(&self, mut run: Range<usize>, parts: &mut Vec<Region>) -> Option<()> {
        while !run.is_empty() {
            let (offset, region) = self.around(run.start)?;
            let bytes = run.len().min(region.len() - offset);
            parts.push(region.slice(offset, bytes));
            run.start += bytes;
        }
        Some(())
    }

    /// The region that has the byte at `address`, after that byte's offset in it.
    fn around(&self, address: usize) -> Option<(usize, &Region)> {
        let (start, region) = self.regions.range(..=address).next_back()?;
        (address - start < region.len()).then_some((address - start, region))
    }
}
