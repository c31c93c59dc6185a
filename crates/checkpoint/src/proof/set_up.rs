//! The cells that only the set-up has written since the restore, such as a halo that no step uses.
//!
//! The pass that made the checkpoint went on without a set-up, so there those cells kept the checkpoint's values. With these
//! put back, an array must have the record's digest.
//!
//! No call says where the set-up ends and the first step begins. A first step that changes something once, behind a flag that
//! is not protected, must not pass for the set-up. So only two kinds of cell count:
//!
//! | In | The cell has changed before |
//! |---|---|
//! | A single integer, such as a count of restarts | The first call that communicates |
//! | A field of reals, whose other cells the steps change | The first call that finds a counter changed |

use std::collections::{BTreeMap, BTreeSet};

use super::counters::Find;
use super::digest::{Contents, Digest};
use super::known::Known;
use super::limits::SMALL_BYTES;
use crate::image::Image;

pub struct SetUp {
    image: Image,
    /// The arrays that have yet to be copied. Only those are that an earlier fresh pass has found to differ.
    awaited: BTreeSet<String>,
    /// Each as the set-up has left it.
    left: BTreeMap<String, (Contents, Vec<u8>)>,
}

impl SetUp {
    /// For a pass that starts from `image`.
    pub fn new(image: &Image, suspects: BTreeSet<String>) -> Option<Self> {
        (!suspects.is_empty()).then(|| Self {
            image: image.clone(),
            awaited: suspects,
            left: BTreeMap::new(),
        })
    }

    /// For each call that communicates. If it `has_counted`, a counter has changed.
    pub fn note_call(&mut self, has_counted: bool, arrays: &Known, find: Find) {
        self.awaited.retain(|name| {
            let (Some(contents), Some(region)) = (arrays.contents_of(name), find(name)) else { return true };
            let is_field = contents.are_reals() && region.len() > SMALL_BYTES;
            let is_integer = contents == Contents::Integers && region.len() <= size_of::<u64>();
            if is_field && has_counted || is_integer && !has_counted {
                self.left.insert(name.clone(), (contents, region.to_vec(0, region.len())));
            }
            is_field && !has_counted
        });
    }

    /// The digests that the arrays would have now, if the set-up had not written to them.
    pub fn undone(&self, find: Find) -> BTreeMap<String, Digest> {
        let undo = |(name, (contents, left)): (&String, &(Contents, Vec<u8>))| {
            let (region, saved) = (find(name).filter(|it| it.len() == left.len())?, self.image.array(name)?);
            let (cell_bytes, mut has_moved_on) = (contents.word_bytes(), false);
            let digest = Digest::of_edited(&region, &mut Vec::new(), |start, chunk| {
                for (cell, offset) in chunk.chunks_mut(cell_bytes).zip((start..).step_by(cell_bytes)) {
                    let place = offset..offset + cell.len();
                    match saved.get(place.clone()).filter(|_| *cell == left[place]) {
                        Some(saved) => cell.copy_from_slice(saved),
                        None => has_moved_on = true,
                    }
                }
            });
            (has_moved_on == contents.are_reals()).then(|| (name.clone(), digest))
        };
        self.left.iter().filter_map(undo).collect()
    }
}
