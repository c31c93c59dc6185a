//! The arrays that a pass names: restoring them, and capturing them in an image.

use std::collections::{BTreeMap, BTreeSet};

use shoal::Data;
use shoal_os::Region;
use zerocopy::IntoBytes;

use crate::checkpoints::Checkpoints;
use crate::error::{Result, fail};
use crate::image::{Header, Image, Label};
use crate::program;
use crate::saver::Saver;
use crate::seeds::Seeds;

/// The type of an array that a pass has named, but only with no elements. It is in users' checkpoints.
const NEVER_FILLED: &str = "none";

/// Begins the name under which an image has an array's first value. No name in C can begin so.
const FIRST_VALUE_OF: &str = "\0first value of ";

/// Part of a rank's state, under its name.
pub struct Array<'a>(pub(crate) &'a str, pub(crate) &'a [u8]);

impl<'a> Array<'a> {
    /// Names `values`.
    pub fn new<T: Data>(name: &'a str, values: &'a [T]) -> Self {
        Self(name, values.as_bytes())
    }
}

/// What an array held when it was first named.
struct FirstValue {
    bytes: Vec<u8>,
    /// The number of the first checkpoint that has the array.
    since: Option<u64>,
    /// The array was then restored, so the program may not have set it.
    is_doubtful: bool,
}

/// What this rank knows of its arrays, apart from their contents.
#[derive(Default)]
pub(crate) struct Arrays {
    /// The names that this pass has restored.
    restored: BTreeSet<String>,
    /// The types of their elements, where those are known.
    types: BTreeMap<String, String>,
    /// The arrays that were empty when this pass began, and that it has yet to name.
    unnamed: BTreeSet<String>,
    /// What each array held when it was first named, until every checkpoint that could be chosen has it. A program may set its
    /// arrays before the loop, and would otherwise start again with what a failed pass had made of them.
    first_values: BTreeMap<String, FirstValue>,
    /// The names that any pass has restored.
    ever_restored: BTreeSet<String>,
    pub(crate) seeds: Seeds,
}

impl Arrays {
    pub(crate) fn begin_pass(&mut self) {
        self.restored.clear();
        self.types.clear();
        self.seeds = Seeds::default();
    }

    /// The pass starts from checkpoint `number`.
    pub(crate) fn note_start(&mut self, number: u64) {
        for first in self.first_values.values_mut() {
            first.since.take_if(|since| *since > number);
        }
    }

    /// Checkpoint `number` has `regions`.
    pub(crate) fn note_commit(&mut self, number: u64, regions: &BTreeMap<String, Region>) {
        for (_, first) in self.first_values.iter_mut().filter(|(name, _)| regions.contains_key(*name)) {
            first.since.get_or_insert(number);
        }
    }

    /// No pass will start from a checkpoint before `oldest`.
    pub(crate) fn note_oldest(&mut self, oldest: u64) {
        self.first_values.retain(|_, first| first.since.is_none_or(|since| since > oldest));
    }
}

impl Checkpoints<'_> {
    /// Fills `values` from the checkpoint from which this pass starts. If that lacks the name, or there is none, they get
    /// what they held when the name was first given. Each pass calls it for each array, before it commits that.
    pub fn restore<T: Data>(&mut self, name: &str, values: &mut [T]) -> Result {
        // Only the names of the built-in types are the same in every build.
        let element = Some(std::any::type_name::<T>()).filter(|name| !name.contains("::"));
        shoal_os::scope(|scope| {
            self.restore_region(name, element.map(String::from), &scope.borrow_mut(values))
        })
    }

    /// Like [`restore`](Self::restore), for memory that is no slice. `element` names the type of its values, if they have one.
    pub fn restore_region(&mut self, name: &str, element: Option<String>, region: &Region) -> Result {
        if self.arrays.restored.contains(name) {
            fail!(Misuse, "two arrays have the name `{name}`");
        }
        let image = self.memory.image(self.latest.number, self.comm.rank());
        if let (Some(saver), Some(image)) = (&self.saver, image)
            && image.array(name).is_none()
            && !region.is_empty()
        {
            saver.check_new_array(self.latest.number, name)?;
        }
        if let Some(ours) = element {
            let foreign =
                image.map(|image| &image.header).filter(|header| header.label.run != self.latest.run);
            if let Some(theirs) =
                foreign.and_then(|header| header.types.get(name)).filter(|&theirs| *theirs != ours)
            {
                fail!(
                    Checkpoint,
                    "the array `{name}` has the type {ours}, but had {theirs} when it was saved"
                );
            }
            self.arrays.types.insert(name.into(), ours);
        } else if region.is_empty() {
            self.arrays.types.insert(name.into(), NEVER_FILLED.into());
        }
        let (saved, first) = (
            image.and_then(|image| image.array(name)),
            self.arrays.first_values.get(name).map(|it| &*it.bytes),
        );
        if saved.is_none() {
            if self
                .arrays
                .first_values
                .get(name)
                .is_some_and(|it| it.is_doubtful && it.bytes != region.to_vec(0, region.len()))
            {
                fail!(
                    Checkpoint,
                    "a former spare does not know the first value of `{name}`; a new job can go on from the disk"
                );
            }
            if self.comm.all_collectives_called() != self.first_collectives {
                self.arrays.seeds.note(name, region, first);
            }
        }
        // A spare may yet have to go back to a checkpoint that lacks the array.
        let is_new = self.arrays.ever_restored.insert(name.into());
        let found = is_new.then(|| FirstValue {
            bytes: region.to_vec(0, region.len()),
            since: saved.map(|_| self.latest.number),
            is_doubtful: saved.is_some(),
        });
        match saved.or(first) {
            Some(saved) if saved.len() == region.len() => region.write(0, saved),
            Some(saved) => {
                fail!(
                    Misuse,
                    "the array `{name}` has {} bytes, but had {} when it was saved",
                    region.len(),
                    saved.len()
                )
            }
            None => {}
        }
        self.arrays.first_values.extend(found.map(|first| (name.into(), first)));
        self.arrays.restored.insert(name.into());
        Ok(())
    }

    /// Restores the arrays that the checkpoint has with no bytes, and returns their names.
    pub fn restore_empty_arrays(&mut self) -> Vec<String> {
        let image = self.memory.image(self.latest.number, self.comm.rank());
        let empty = image.iter().flat_map(|image| &image.header.arrays).filter(|(_, bytes)| *bytes == 0);
        let names = Vec::from_iter(empty.map(|(name, _)| name.clone()));
        let types = image.iter().flat_map(|image| &image.header.types);
        self.arrays
            .types
            .extend(types.filter(|it| it.1 == NEVER_FILLED).map(|(name, it)| (name.clone(), it.clone())));
        self.arrays.restored.extend(names.iter().cloned());
        self.arrays.unnamed = names.iter().cloned().collect();
        names
    }

    /// For a restored name that now stands for `region`. An array that was saved empty, and is first named with elements, is a new one.
    /// But if an earlier job has only ever named it empty, the two jobs differ in its size.
    pub fn check_move(&mut self, name: &str, region: &Region) -> Result {
        let is_first = self.arrays.unnamed.remove(name);
        if region.is_empty() {
            return Ok(());
        }
        let was_never_filled = self.arrays.types.get(name).is_some_and(|it| it == NEVER_FILLED);
        if was_never_filled {
            self.arrays.types.remove(name);
        }
        if let Some(saver) = self.saver.as_ref().filter(|_| is_first) {
            saver.check_new_array(self.latest.number, name)?;
            let image = self.memory.image(self.latest.number, self.comm.rank());
            if was_never_filled && image.is_some_and(|image| image.header.label.run != self.latest.run) {
                fail!(Misuse, "the array `{name}` has {} bytes, but had 0 when it was saved", region.len());
            }
        }
        Ok(())
    }

    /// The image also has the first values of the arrays that the disk's checkpoint lacks, since a spare may have to go back to that.
    pub(crate) fn capture(&mut self, label: Label, regions: &BTreeMap<String, Region>) -> Image {
        let on_disk = self.saver.as_ref().and_then(Saver::oldest).unwrap_or(u64::MAX);
        let late = self.arrays.first_values.iter().filter(|(name, first)| {
            !first.is_doubtful && regions.contains_key(*name) && first.since.unwrap_or(label.number) > on_disk
        });
        shoal_os::scope(|scope| {
            let first_values =
                BTreeMap::from_iter(late.map(|(name, first)| {
                    (format!("{FIRST_VALUE_OF}{name}"), scope.borrow(&first.bytes[..]))
                }));
            let all = || regions.iter().chain(&first_values);
            let header = Header {
                label,
                rank: self.comm.rank(),
                command: program::command(),
                types: self.arrays.types.clone(),
                arrays: all().map(|(name, region)| (name.clone(), region.len())).collect(),
            };
            Image::capture(header, all().map(|(_, region)| region), self.memory.buffer())
        })
    }

    /// Takes over the first values that the image has, unless this process has named those arrays itself.
    pub(crate) fn inherit_first_values(&mut self) {
        let Some(image) = self.memory.image(self.latest.number, self.comm.rank()) else { return };
        for (entry, _) in &image.header.arrays {
            if let Some(name) = entry.strip_prefix(FIRST_VALUE_OF)
                && let Some(bytes) = image.array(entry)
                && self.arrays.ever_restored.insert(name.into())
            {
                let first =
                    FirstValue { bytes: bytes.into(), since: Some(image.number()), is_doubtful: false };
                self.arrays.first_values.insert(name.into(), first);
            }
        }
    }

    /// An array that is saved and not restored, or the other way round, would change the result after a fault.
    pub(crate) fn check_names(&self, regions: &BTreeMap<String, Region>) -> Result {
        if let Some(name) = regions.keys().find(|&name| !self.arrays.restored.contains(name)) {
            fail!(Misuse, "the array `{name}` is committed, but this pass has not restored it");
        }
        if let Some(name) = self.arrays.restored.iter().find(|&name| !regions.contains_key(name)) {
            fail!(Misuse, "the array `{name}` was restored, but is not committed");
        }
        self.check_all_restored()
    }

    pub(crate) fn check_all_restored(&self) -> Result {
        let Some(image) = self.memory.image(self.latest.number, self.comm.rank()) else { return Ok(()) };
        let mut arrays = image.header.arrays.iter().filter(|(name, _)| !name.starts_with(FIRST_VALUE_OF));
        match arrays.find(|(name, bytes)| *bytes > 0 && !self.arrays.restored.contains(name)) {
            Some((name, _)) => {
                fail!(Misuse, "the checkpoint has an array `{name}`, which this pass has not named")
            }
            None => Ok(()),
        }
    }
}
