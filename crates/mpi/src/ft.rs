//! Going on after a failure: ULFM's calls, and a rebuild with spares.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::OnceLock;

use shoal::raw::Action;

use crate::abi::*;
use crate::comm;
use crate::comm::group;
use crate::error::{Result, fail};
use crate::io::unchecked;
use crate::request::{Continuation, Mode};

pub fn comm_revoke(comm: Comm) -> Result {
    comm::get(comm)?.revoke();
    Ok(())
}

pub fn comm_is_revoked(comm: Comm, flag: &Cell<c_int>) -> Result {
    flag.set(comm::get(comm)?.is_revoked().into());
    Ok(())
}

pub fn comm_shrink(comm: Comm, survivors: &Cell<Comm>, mode: impl Mode) -> Result {
    let parent = comm::get(comm)?;
    comm::create(parent, Action::Shrink, parent.child(OnceLock::new()), survivors, mode)?;
    unchecked::note_recovery();
    Ok(())
}

pub fn comm_rebuild(comm: Comm, rebuilt: &Cell<Comm>, mode: impl Mode) -> Result {
    let parent = comm::get_intra(comm)?;
    comm::create(parent, Action::Rebuild, parent.child(OnceLock::new()), rebuilt, mode)?;
    unchecked::note_recovery();
    Ok(())
}

pub fn comm_agree(comm: Comm, flags: &Cell<c_int>, mode: impl Mode) -> Result {
    let action = Action::Agree { flags: flags.get() as u32 };
    let comm = comm::get(comm)?;
    mode.perform(comm, action, Continuation::Agree(flags.as_ptr().into()))
}

pub fn comm_get_failed(comm: Comm, failed: &Cell<Group>) -> Result {
    let comm = comm::get(comm)?;
    failed.set(group::select(comm.group(), comm.failed())?);
    Ok(())
}

pub fn comm_ack_failed(comm: Comm, count: c_int, acknowledged: &Cell<c_int>) -> Result {
    let comm = comm::get(comm)?;
    let Ok(count) = usize::try_from(count) else {
        fail!(ERR_ARG, "the number of failures to acknowledge is {count}");
    };
    acknowledged.set(comm.acknowledge(count) as c_int);
    Ok(())
}

pub fn comm_failure_ack(comm: Comm) -> Result {
    comm::get(comm)?.acknowledge(usize::MAX);
    Ok(())
}

pub fn comm_failure_get_acked(comm: Comm, acknowledged: &Cell<Group>) -> Result {
    let comm = comm::get(comm)?;
    let (count, mut ranks) = (comm.acknowledge(0), comm.failed());
    ranks.truncate(count);
    acknowledged.set(group::select(comm.group(), ranks)?);
    Ok(())
}
