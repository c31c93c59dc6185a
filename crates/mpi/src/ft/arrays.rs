//! Where the protected arrays of a pass are.

use std::collections::BTreeMap;

use shoal_checkpoint::Checkpoints;
use shoal_os::Region;

use super::resilient::in_pass;
use crate::abi::*;
use crate::error::{Result, fail};
use crate::{datatype, rma};

/// The arrays that a pass has protected, by name.
#[derive(Default)]
pub struct Protected(BTreeMap<String, Region>);

impl Protected {
    /// For a pass that begins.
    pub fn at_start(checkpoints: &mut Checkpoints) -> Self {
        Self(checkpoints.restore_empty_arrays().into_iter().map(|name| (name, Region::default())).collect())
    }

    /// The memory that a commit saves.
    pub fn regions(&self) -> Result<&BTreeMap<String, Region>> {
        if let Some((name, _)) = self.0.iter().find(|(_, region)| shoal_os::freed::is_surely_freed(region)) {
            fail!(
                ERR_BUFFER,
                "the protected array `{name}` has been freed; in Fortran, assign to it with `(:)`, or else protect its name with a count of 0, and then with any new array"
            );
        }
        Ok(&self.0)
    }
}

pub fn checkpoint_protect(name: Text, start: Address, count: Count, datatype: Datatype) -> Result {
    let (name, datatype) = (name.read()?, datatype::get_for(count, datatype)?);
    let region = datatype.output(start, count)?;
    let element = datatype.element.filter(|_| !region.is_empty()).map(|element| format!("{element:?}"));
    in_pass(|checkpoints, Protected(arrays)| {
        // An array moves by way of a count of 0. Any other second use of a name is refused.
        if arrays.get(&name).is_some_and(|old| old.is_empty() || region.is_empty()) {
            checkpoints.check_move(&name, &region)?;
        } else {
            checkpoints.restore_region(&name, element, &region)?;
            let windows = rma::restores::note_restore(&region)?;
            checkpoints.window_use.restored |= windows;
            if windows != 0 && checkpoints.has_sent() {
                checkpoints.window_use.restored_after_sending |= windows;
            }
        }
        arrays.insert(name, region);
        Ok(())
    })
}
