//! What the resilient loop does about the program's files.

use std::sync::{Arc, Mutex};

use super::{FILES, UNCLOSED, unchecked};
use crate::abi::{COMM_WORLD, File};
use crate::comm;
use crate::error::Result;
use crate::ft::resilient::is_in_pass;
use crate::guard::lock;

/// Those that a fault has kept from being closed, until all ranks have cleared up after it.
static ABANDONED: Mutex<Vec<Arc<shoal_io::File>>> = Mutex::new(Vec::new());

pub fn finish_calls() {
    let files = lock(&UNCLOSED).clone();
    for file in files {
        file.finish_calls();
    }
}

/// Succeeds if all that this rank has begun to write is in its files. After a commit, nothing would write it again.
pub fn check_written() -> Result {
    finish_calls();
    unchecked::check()
}

pub fn note_failed_close(file: &Arc<shoal_io::File>, error: &shoal_io::Error) {
    if matches!(error, shoal_io::Error::Failure(_)) && is_in_pass() {
        lock(&ABANDONED).push(file.clone());
    }
}

/// Closes the files of a pass that has failed, once the next has its world. That will write again what is not committed.
pub fn abandon_all_but(older: &[File]) -> Result {
    unchecked::forget_failures();
    let mut abandoned = lock(&ABANDONED);
    for file in FILES.remove_all_but(older) {
        lock(&UNCLOSED).retain(|other| !Arc::ptr_eq(other, &file.raw));
        abandoned.push(file.raw.clone());
    }
    let world = comm::get(COMM_WORLD)?;
    Ok(abandoned.iter().try_for_each(|file| file.abandon(world))?)
}

/// For when every rank has [abandoned](abandon_all_but) its files.
pub fn forget_abandoned() {
    lock(&ABANDONED).clear();
}
