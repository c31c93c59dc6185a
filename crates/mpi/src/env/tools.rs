//! The tools interface, `MPI_T`. It has no variables, categories or events, so a tool that looks for one goes on without it.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::abi::*;
use crate::error::{Error, Result};

/// How many more times it has been initialised than finalised.
static USERS: AtomicUsize = AtomicUsize::new(0);

/// These calls return their classes as they are.
fn fail(class: c_int) -> Result {
    Error::of_callback(class, "the tools interface")
}

fn require_initialised() -> Result {
    if USERS.load(Relaxed) == 0 { fail(T_ERR_NOT_INITIALIZED) } else { Ok(()) }
}

pub fn init_thread(required: c_int, provided: &Cell<c_int>) -> Result {
    USERS.fetch_add(1, Relaxed);
    provided.set(required);
    Ok(())
}

pub fn finalize() -> Result {
    USERS
        .fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1))
        .map_or_else(|_| fail(T_ERR_NOT_INITIALIZED), |_| Ok(()))
}

pub fn count(count: &Cell<c_int>) -> Result {
    require_initialised().map(|()| count.set(0))
}

pub fn find(_name: Text, _index: &Cell<c_int>) -> Result {
    require_initialised().and_then(|()| fail(T_ERR_INVALID_NAME))
}

pub fn find_of_class(name: Text, _class: c_int, index: &Cell<c_int>) -> Result {
    find(name, index)
}
