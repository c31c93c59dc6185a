//! Matched probes, and receiving what they have found.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::Arc;

use shoal::Rank;
use shoal::raw::{self, Action, Claim, Tag};

use crate::abi::*;
use crate::comm::{self, Communicator};
use crate::datatype;
use crate::error::Result;
use crate::handle::Table;
use crate::p2p::status::StatusOut;
use crate::p2p::{wanted_source, wanted_tag};
use crate::request::{Continuation, Mode};

pub static MESSAGES: Table<Message, (Arc<Communicator>, Claim)> = Table::new(ERR_REQUEST);

pub fn mprobe(from: c_int, tag: c_int, comm: Comm, message: &Cell<Message>, status: StatusOut) -> Result {
    search(from, tag, comm, message, status, |comm, from, tag| comm.claim(from, tag).map(Some))
}

pub fn improbe(
    from: c_int,
    tag: c_int,
    comm: Comm,
    flag: &Cell<c_int>,
    message: &Cell<Message>,
    status: StatusOut,
) -> Result {
    flag.set(0);
    search(from, tag, comm, message, status, raw::Comm::try_claim)?;
    flag.set((message.get() != MESSAGE_NULL).into());
    Ok(())
}

fn search(
    from: c_int,
    tag: c_int,
    comm: Comm,
    message: &Cell<Message>,
    status: StatusOut,
    claim: impl FnOnce(&raw::Comm, Option<Rank>, Option<Tag>) -> raw::Result<Option<Claim>>,
) -> Result {
    let (comm, tag) = (comm::get(comm)?, wanted_tag(tag)?);
    message.set(MESSAGE_NULL);
    if from == PROC_NULL {
        message.set(MESSAGE_NO_PROC);
        Status::FROM_NOBODY.store(status);
    } else if let Some(claim) = claim(comm, wanted_source(comm, from)?, tag)? {
        message.set(MESSAGES.insert((comm.clone(), claim))?);
        Status::of(comm, claim.envelope).store(status);
    }
    Ok(())
}

pub fn mrecv(
    buffer: Address,
    count: Count,
    datatype: Datatype,
    message: &Cell<Message>,
    mode: impl Mode,
) -> Result {
    if message.get() == MESSAGE_NO_PROC {
        message.set(MESSAGE_NULL);
        return mode.perform(comm::get(COMM_SELF)?, Action::Nothing, Continuation::Receive);
    }
    let (comm, claim) = MESSAGES.inspect(message.get(), Clone::clone)?;
    let receive = || {
        let space = datatype::get_for(count, datatype)?.space(buffer, count)?;
        MESSAGES.remove(message.replace(MESSAGE_NULL))?;
        mode.perform(&comm, Action::ReceiveClaimed { claim, space }, Continuation::Receive)
    };
    receive().map_err(|error| error.on(comm))
}
