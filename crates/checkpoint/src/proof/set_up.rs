//! The cells that only the set-up has written since the restore, such as a halo that no step uses.
//!
//! The pass that made the checkpoint went on without a set-up, so there those cells kept the checkpoint's values. With these
//! put back, an array must have the record's digest.
//!
//! Unless the loop begins with a commit, no call says where the set-up ends. A first step that changes something once, behind
//! a flag that is not protected, must not pass for the set-up. So only two kinds of cell count:
//!
//! | In | The cell has changed before |
//! |---|---|
//! | A single integer, such as a count of restarts | The first call that communicates |
//! | A field of reals, whose other cells the steps change | The first call that finds a counter changed |
//!
//! Nor do they count if the set-up has wiped them, since they may have held the results of earlier steps. For the same reason a
//! field's cells must have got *copies*: values that the checkpoint has elsewhere in that array, on any rank.

use std::collections::{BTreeMap, BTreeSet};

use shoal_os::Region;

use super::counters::Find;
use super::digest::{Contents, Digest};
use super::known::Known;
use super::limits::{ORIGINAL_CELLS, SAMPLED_CELLS, SMALL_BYTES};
use crate::image::Image;

/// For each array, the offsets and the old values of the cells that a set-up has changed and then committed again.
pub type Originals = BTreeMap<String, BTreeMap<usize, Vec<u8>>>;

/// A few of the values that a set-up has left in a field, each with its cell's offset.
pub type Sample = BTreeMap<Vec<u8>, usize>;

/// An array as it would be if no set-up had written to it.
pub struct Undone {
    pub digest: Digest,
    /// Empty for an integer.
    pub sample: Sample,
}

/// How far a pass has got.
#[derive(Clone, Copy, PartialEq)]
pub enum Sign {
    Call,
    /// A call that finds a counter changed.
    Count,
    /// A commit that no step has preceded.
    Recommit,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Integer,
    Field { cell_bytes: usize },
}

impl Kind {
    fn of(contents: Contents, region: &Region) -> Option<Self> {
        match contents {
            Contents::Integers if region.len() <= size_of::<u64>() => Some(Self::Integer),
            _ if contents.are_reals() && region.len() > SMALL_BYTES => {
                Some(Self::Field { cell_bytes: contents.word_bytes() })
            }
            _ => None,
        }
    }

    fn cell_bytes(self) -> usize {
        if let Self::Field { cell_bytes } = self { cell_bytes } else { size_of::<u64>() }
    }
}

/// The values that a set-up has left in the cells which it has changed.
#[derive(Default)]
struct Written {
    cells: usize,
    sample: Sample,
}

impl Written {
    fn add(&mut self, cell: &[u8], offset: usize) {
        self.cells += 1;
        if self.sample.len() < SAMPLED_CELLS {
            self.sample.insert(cell.into(), offset);
        }
    }

    /// Whether it has set one cell to zero, or several to one value.
    fn is_wipe(&self) -> bool {
        self.sample.len() == 1 && (self.cells > 1 || self.sample.keys().flatten().all(|&byte| byte == 0))
    }
}

pub struct SetUp {
    image: Image,
    /// The arrays that have yet to be copied. Only those are that an earlier fresh pass has found to differ.
    awaited: BTreeSet<String>,
    /// Each as the set-up has left it.
    left: BTreeMap<String, (Kind, Vec<u8>)>,
}

impl SetUp {
    /// For a pass that starts from `image`.
    pub fn new(image: &Image, suspects: BTreeSet<String>) -> Self {
        Self { image: image.clone(), awaited: suspects, left: BTreeMap::new() }
    }

    pub fn note(&mut self, sign: Sign, arrays: &Known, find: Find) {
        self.awaited.retain(|name| {
            let (Some(contents), Some(region)) = (arrays.contents_of(name), find(name)) else { return true };
            match (Kind::of(contents, &region), sign) {
                (Some(Kind::Field { .. }), Sign::Call) => return true,
                (None, _) | (Some(Kind::Integer), Sign::Count) => {}
                (Some(kind), _) => _ = self.left.insert(name.clone(), (kind, region.to_vec(0, region.len()))),
            }
            false
        });
    }

    pub fn undone(&self, originals: &Originals, find: Find) -> BTreeMap<String, Undone> {
        let undo = |(name, (kind, left)): (&String, &(Kind, Vec<u8>))| {
            let region = find(name).filter(|it| it.len() == left.len())?;
            let saved = self.image.array(name).filter(|it| it.len() == left.len())?;
            let (cell_bytes, originals, mut has_moved_on) = (kind.cell_bytes(), originals.get(name), false);
            let mut written = Written::default();
            let digest = Digest::of_edited(&region, &mut Vec::new(), |start, chunk| {
                for (cell, offset) in chunk.chunks_mut(cell_bytes).zip((start..).step_by(cell_bytes)) {
                    let place = offset..offset + cell.len();
                    if *cell == left[place.clone()] {
                        let original = originals.and_then(|it| it.get(&offset));
                        let original = original.map_or(&saved[place], Vec::as_slice);
                        if cell != original {
                            written.add(cell, offset);
                            cell.copy_from_slice(original);
                        }
                    } else {
                        has_moved_on = true;
                    }
                }
            });
            let (is_field, is_wipe) = (*kind != Kind::Integer, written.is_wipe());
            let sample = if is_field { written.sample } else { Sample::new() };
            (has_moved_on == is_field && !is_wipe).then(|| (name.clone(), Undone { digest, sample }))
        };
        self.left.iter().filter_map(undo).collect()
    }

    /// For each value of any rank's `sample`, 1 if this rank has saved it in another cell of the array. A set-up's own cell is none.
    pub fn find_sources(&self, name: &str, sample: &Sample, originals: &Originals) -> Vec<u8> {
        let (saved, originals) = (self.image.array(name).unwrap_or_default(), originals.get(name));
        let has_source = |(value, &copy): (&Vec<u8>, &usize)| {
            let is_source = |offset| offset != copy && originals.is_none_or(|it| !it.contains_key(&offset));
            let mut cells = saved.chunks(value.len()).zip((0..).step_by(value.len()));
            cells.any(|(cell, offset)| cell == value && is_source(offset))
        };
        sample.iter().map(has_source).map(u8::from).collect()
    }
}

/// For a commit that no step has preceded, after which `image` is let go. It adds the cells of the `changed` arrays.
pub fn note_originals(
    originals: &mut Originals,
    image: &Image,
    changed: BTreeSet<String>,
    arrays: &Known,
    find: Find,
) {
    for name in changed {
        let (Some(region), Some(saved)) = (find(&name), image.array(&name)) else { continue };
        let Some(kind) = arrays.contents_of(&name).and_then(|it| Kind::of(it, &region)) else { continue };
        let (now, cells) = (region.to_vec(0, region.len()), originals.entry(name).or_default());
        let pairs = saved.chunks(kind.cell_bytes()).zip(now.chunks(kind.cell_bytes()));
        let differing = (0..).step_by(kind.cell_bytes()).zip(pairs).filter(|(_, (old, new))| old != new);
        for (offset, (old, _)) in differing.take(ORIGINAL_CELLS) {
            cells.entry(offset).or_insert_with(|| old.into());
        }
    }
}
