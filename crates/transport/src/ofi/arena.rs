//! Sharing out the registered memory for sends.

use std::ops::Range;

const CACHE_LINE_BYTES: usize = 64;

/// First fit, which keeps using the memory that is likeliest to be in the cache.
pub struct Arena {
    /// In ascending order, and never adjacent.
    free: Vec<Range<usize>>,
}

impl Arena {
    pub fn new(memory: Range<usize>) -> Self {
        Self { free: Vec::from([memory]) }
    }

    pub fn has_room(&self, bytes: usize) -> bool {
        self.free.iter().any(|range| range.len() >= bytes)
    }

    /// Takes whole cache lines, at least so many `bytes`.
    pub fn take(&mut self, bytes: usize) -> Option<Range<usize>> {
        let bytes = bytes.next_multiple_of(CACHE_LINE_BYTES);
        let index = self.free.iter().position(|range| range.len() >= bytes)?;
        let start = self.free[index].start;
        self.free[index].start += bytes;
        if self.free[index].is_empty() {
            self.free.remove(index);
        }
        Some(start..start + bytes)
    }

    pub fn give_back(&mut self, mut range: Range<usize>) {
        let index = self.free.partition_point(|free| free.start < range.start);
        if self.free.get(index).is_some_and(|next| next.start == range.end) {
            range.end = self.free.remove(index).end;
        }
        match self.free[..index].last_mut().filter(|previous| previous.end == range.start) {
            Some(previous) => previous.end = range.end,
            None => self.free.insert(index, range),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_never_overlap_and_all_memory_comes_back_in_one_piece() {
        let (mut arena, mut taken) = (Arena::new(640..64_640), Vec::<Range<usize>>::new());
        for turn in 1..5000usize {
            let dice = turn.wrapping_mul(0x9e37_79b9) >> 8;
            match arena.take(1 + dice % 9000) {
                Some(new) => {
                    assert!(taken.iter().all(|old| old.end <= new.start || new.end <= old.start));
                    taken.push(new);
                }
                None => arena.give_back(taken.swap_remove(dice % taken.len())),
            }
        }
        taken.into_iter().for_each(|range| arena.give_back(range));
        assert_eq!(arena.take(64_000), Some(640..64_640));
    }
}
