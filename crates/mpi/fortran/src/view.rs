//! The files whose views were made of a [promoted](crate::kinds) datatype. Each access must confirm its size.

use std::collections::BTreeSet;
use std::sync::{PoisonError, RwLock};

use crate::handle::Handle;

static PROMOTED: RwLock<BTreeSet<Handle>> = RwLock::new(BTreeSet::new());

pub fn note(file: Handle, is_promoted: bool) {
    let mut files = PROMOTED.write().unwrap_or_else(PoisonError::into_inner);
    _ = if is_promoted { files.insert(file) } else { files.remove(&file) };
}

pub fn is_promoted(file: Handle) -> bool {
    PROMOTED.read().unwrap_or_else(PoisonError::into_inner).contains(&file)
}
