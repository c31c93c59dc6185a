//! Where the protected arrays of a pass are.
//!
//! The first use of a name restores its array. Each later one only says where the array now is.

use std::collections::BTreeMap;
use std::ffi::c_int;

use shoal_checkpoint::Checkpoints;
use shoal_os::{Element, Region};
use shoal_program::freed::{is_mapped, is_surely_freed};

use super::{in_pass, restores};
use crate::abi::*;
use crate::datatype;
use crate::error::{Result, fail};

/// A change within so many bytes of an array's start shows that the model has begun to step.
const HEAD_BYTES: usize = 256;

/// The arrays that a pass has protected, by name.
#[derive(Default)]
pub struct Protected {
    places: BTreeMap<String, Place>,
    /// Those that were restored since the last commit, each with the bytes that it then began with.
    restored: BTreeMap<String, (Region, Vec<u8>)>,
}

enum Place {
    Given(Array),
    /// The program's function finds it, from this context.
    Followed(Locate, Address),
}

type Locate = unsafe extern "C" fn(Address, Address, *mut Count, *mut Datatype) -> c_int;

#[derive(Clone, Default)]
struct Array {
    region: Region,
    element: Option<Element>,
}

impl Array {
    fn new(start: Address, count: Count, datatype: Datatype) -> Result<Self> {
        let datatype = datatype::get_for(count, datatype)?;
        let region = datatype.output(start, count)?;
        Ok(Self { element: datatype.element.filter(|_| !region.is_empty()), region })
    }
}

impl Place {
    fn array(&self, name: &str) -> Result<Array> {
        match *self {
            Self::Given(ref array) => Ok(array.clone()),
            Self::Followed(locate, context) => {
                let (mut start, mut count, mut datatype) = (Address::NULL, 0, BYTE);
                // SAFETY: the program gave this function for this context.
                if unsafe { locate(context, Address::of(&raw mut start), &mut count, &mut datatype) }
                    != SUCCESS
                {
                    fail!(
                        ERR_BUFFER,
                        "the protected array `{name}` cannot be located; in Fortran it must have no gaps, and be protected again if it has been deallocated, or its object moved"
                    );
                }
                Array::new(start, count, datatype)
            }
        }
    }
}

fn head(region: &Region) -> Option<Vec<u8>> {
    let head = region.slice(0, region.len().min(HEAD_BYTES));
    is_mapped(&head).then(|| head.to_vec(0, head.len()))
}

impl Protected {
    /// For a pass that begins.
    pub fn at_start(checkpoints: &mut Checkpoints) -> Self {
        let empty = checkpoints.restore_empty_arrays().into_iter();
        Self { places: empty.map(|name| (name, Place::Given(Array::default()))).collect(), ..Self::default() }
    }

    /// The memory that a commit saves.
    pub fn regions(&mut self) -> Result<BTreeMap<String, Region>> {
        self.restored.clear();
        let find = |(name, place): (&String, &Place)| {
            let Array { region, .. } = place.array(name)?;
            if is_surely_freed(&region) || !region.is_scattered() && !is_mapped(&region) {
                fail!(
                    ERR_BUFFER,
                    "the protected array `{name}` has been freed; protect it again before each commit, or in Fortran protect it with no count and no datatype"
                );
            }
            Ok((name.clone(), region))
        };
        self.places.iter().map(find).collect()
    }

    /// The array of that name, if it can be read. The program may have freed it since the last commit.
    pub fn find(&self, name: &str) -> Option<Region> {
        Some(self.places.get(name)?.array(name).ok()?.region).filter(is_mapped)
    }

    pub fn find_all(&self) -> impl Iterator<Item = Region> {
        self.places.keys().filter_map(|name| self.find(name))
    }

    pub fn is_any_in_a_window(&self) -> bool {
        restores::may_any_hold(self.find_all())
    }

    /// Whether a second use of `name` is surely for a second array, since the model has done nothing after the first.
    fn is_taken(&self, name: &str, region: &Region) -> bool {
        let is_elsewhere = |(first, _): &(Region, _)| !first.is_empty() && first.span() != region.span();
        !region.is_empty() && self.restored.get(name).is_some_and(is_elsewhere) && !self.has_stepped()
    }

    fn has_stepped(&self) -> bool {
        self.restored.values().any(|(region, bytes)| head(region).as_ref() != Some(bytes))
    }

    fn put(&mut self, checkpoints: &mut Checkpoints, name: String, place: Place) -> Result {
        let Array { region, element } = place.array(&name)?;
        super::end_setup(checkpoints)?;
        super::watch::note_thread();
        let is_fixed = matches!(place, Place::Given(_)) && !region.is_empty();
        checkpoints.note_place(&name, is_fixed.then(|| region.span().start));
        let has_elements = |place: &Place| !matches!(place, Place::Given(array) if array.region.is_empty());
        if !region.is_empty() && !self.places.get(&name).is_some_and(has_elements) {
            // A window's memory may be the whole node's.
            let is_own = || !restores::may_any_hold([region.clone()].into_iter());
            checkpoints.check_placement(&name, || self.has_stepped() && is_own())?;
        }
        if self.is_taken(&name, &region) {
            fail!(
                ERR_ARG,
                "two arrays have the name `{name}`; if the array has moved, first give a count of 0"
            );
        } else if self.places.contains_key(&name) {
            checkpoints.check_move(&name, &region)?;
            if region.is_empty() {
                self.restored.remove(&name);
            }
        } else {
            checkpoints.restore_region(&name, element.map(|element| format!("{element:?}")), &region)?;
            if restores::is_any_shared() {
                checkpoints.await_others_restores();
            }
            let windows = restores::note_restore(&region)?;
            checkpoints.window_use.restored |= windows;
            if windows != 0 && checkpoints.has_sent() {
                checkpoints.window_use.restored_after_sending |= windows;
            }
            self.restored.extend(head(&region).map(|bytes| (name.clone(), (region, bytes))));
        }
        self.places.insert(name, place);
        Ok(())
    }
}

pub fn checkpoint_protect(name: Text, start: Address, count: Count, datatype: Datatype) -> Result {
    let (name, place) = (name.read()?, Place::Given(Array::new(start, count, datatype)?));
    in_pass(|checkpoints, protected| protected.put(checkpoints, name, place))
}

pub fn checkpoint_follow(name: Text, locate: MPIX_Locate_function, context: Address) -> Result {
    let (name, Some(locate)) = (name.read()?, locate) else {
        fail!(ERR_ARG, "the function is a null pointer")
    };
    in_pass(|checkpoints, protected| protected.put(checkpoints, name, Place::Followed(locate, context)))
}
