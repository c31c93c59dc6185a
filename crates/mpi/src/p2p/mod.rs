//! Point-to-point messages.

pub(crate) mod buffered;
pub(crate) mod matched;
pub(crate) mod partitioned;
mod short;
pub(crate) mod status;

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::Arc;

use shoal::Rank;
use shoal::raw::{Action, Receiving, SendMode, Sending, Tag};

use self::status::StatusOut;
use crate::abi::*;
use crate::comm::{self, Communicator};
use crate::datatype;
use crate::error::{Result, fail};
use crate::request::{Continuation, Mode};

#[inline(always)]
pub fn send<M: Mode>(
    buffer: Address,
    count: Count,
    datatype: Datatype,
    to: c_int,
    tag: c_int,
    comm: Comm,
    mode: M,
) -> Result {
    let (comm, buffer) = (comm::get(comm)?, (buffer, count, datatype));
    if !M::IS_IMMEDIATE {
        return check_and_send(comm, buffer, to, tag, mode);
    }
    match short::sending(comm, buffer, to, tag) {
        Some(send) => mode.perform(comm, send, Continuation::Nothing),
        None => out_of_line(move || check_and_send(comm, buffer, to, tag, mode)),
    }
}

#[inline(always)]
fn check_and_send(
    comm: &Arc<Communicator>,
    buffer: Buffer,
    to: c_int,
    tag: c_int,
    mode: impl Mode,
) -> Result {
    if to == PROC_NULL {
        return mode.perform(comm, nothing(buffer, checked_tag(tag))?, Continuation::Nothing);
    }
    mode.perform(comm, to_rank(comm, buffer, to, tag, SendMode::Standard)?, Continuation::Nothing)
}

#[inline(never)]
pub fn out_of_line(work: impl FnOnce() -> Result) -> Result {
    work()
}

#[inline]
pub fn ssend(
    buffer: Address,
    count: Count,
    datatype: Datatype,
    to: c_int,
    tag: c_int,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let action = sending(comm, (buffer, count, datatype), to, tag, SendMode::Synchronous)?;
    mode.perform(comm, action, Continuation::Nothing)
}

#[inline(always)]
pub fn recv<M: Mode>(
    buffer: Address,
    count: Count,
    datatype: Datatype,
    from: c_int,
    tag: c_int,
    comm: Comm,
    mode: M,
) -> Result {
    let (comm, buffer) = (comm::get(comm)?, (buffer, count, datatype));
    if !M::IS_IMMEDIATE {
        return check_and_receive(comm, buffer, from, tag, mode);
    }
    match short::receiving(comm, buffer, from, tag) {
        Some(receive) => mode.perform(comm, receive, Continuation::Receive),
        None => out_of_line(move || check_and_receive(comm, buffer, from, tag, mode)),
    }
}

#[inline(always)]
fn check_and_receive(
    comm: &Arc<Communicator>,
    buffer: Buffer,
    from: c_int,
    tag: c_int,
    mode: impl Mode,
) -> Result {
    if from == PROC_NULL {
        return mode.perform(comm, nothing(buffer, wanted_tag(tag))?, Continuation::Receive);
    }
    mode.perform(comm, from_rank(comm, buffer, from, tag)?, Continuation::Receive)
}

pub fn sendrecv(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    to: c_int,
    send_tag: c_int,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    from: c_int,
    receive_tag: c_int,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let (input, output) = ((input, input_count, input_type), (output, output_count, output_type));
    if to == PROC_NULL || from == PROC_NULL {
        let send = sending(comm, input, to, send_tag, SendMode::Standard)?;
        let receive = receiving(comm, output, from, receive_tag)?;
        return mode.perform(comm, if to == PROC_NULL { receive } else { send }, Continuation::Receive);
    }
    let mut send = to_rank(comm, input, to, send_tag, SendMode::Standard)?;
    let receive = from_rank(comm, output, from, receive_tag)?;
    // Only `MPI_Sendrecv_replace` may have that, but the receiver would get success and the wrong data.
    if send.data.may_overlap(&receive.space) {
        send.data = send.data.snapshot();
    }
    mode.perform_pair(comm, send, receive)
}

pub fn sendrecv_replace(
    buffer: Address,
    count: Count,
    datatype: Datatype,
    to: c_int,
    send_tag: c_int,
    from: c_int,
    receive_tag: c_int,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    sendrecv(buffer, count, datatype, to, send_tag, buffer, count, datatype, from, receive_tag, comm, mode)
}

pub fn probe(from: c_int, tag: c_int, comm: Comm, status: StatusOut) -> Result {
    let (comm, tag) = (comm::get(comm)?, wanted_tag(tag)?);
    match from {
        PROC_NULL => Status::FROM_NOBODY.store(status),
        _ => Status::of(comm, comm.probe(wanted_source(comm, from)?, tag)?).store(status),
    }
    Ok(())
}

pub fn iprobe(from: c_int, tag: c_int, comm: Comm, flag: &Cell<c_int>, status: StatusOut) -> Result {
    let (comm, tag) = (comm::get(comm)?, wanted_tag(tag)?);
    flag.set(0);
    let found = match from {
        PROC_NULL => Some(Status::FROM_NOBODY),
        _ => comm.try_probe(wanted_source(comm, from)?, tag)?.map(|envelope| Status::of(comm, envelope)),
    };
    if let Some(found) = found {
        flag.set(1);
        found.store(status);
    }
    Ok(())
}

type Buffer = (Address, Count, Datatype);

#[inline(always)]
pub fn sending(comm: &Communicator, buffer: Buffer, to: c_int, tag: c_int, mode: SendMode) -> Result<Action> {
    match to {
        PROC_NULL => nothing(buffer, checked_tag(tag)),
        _ => to_rank(comm, buffer, to, tag, mode).map(Action::from),
    }
}

#[inline(always)]
fn receiving(comm: &Communicator, buffer: Buffer, from: c_int, tag: c_int) -> Result<Action> {
    match from {
        PROC_NULL => nothing(buffer, wanted_tag(tag)),
        _ => from_rank(comm, buffer, from, tag).map(Action::from),
    }
}

#[inline(always)]
fn to_rank(comm: &Communicator, buffer: Buffer, to: c_int, tag: c_int, mode: SendMode) -> Result<Sending> {
    let (address, count, datatype) = buffer;
    let (datatype, tag) = (datatype::get_for(count, datatype)?, checked_tag(tag)?);
    Ok(Sending { to: comm.peer(to, ERR_RANK)?, tag, data: datatype.input(address, count)?, mode })
}

#[inline(always)]
fn from_rank(comm: &Communicator, buffer: Buffer, from: c_int, tag: c_int) -> Result<Receiving> {
    let (address, count, datatype) = buffer;
    let (datatype, tag) = (datatype::get_for(count, datatype)?, wanted_tag(tag)?);
    Ok(Receiving { from: wanted_source(comm, from)?, tag, space: datatype.space(address, count)? })
}

/// A message to or from nobody, whose arguments must be valid all the same.
#[inline(always)]
fn nothing<T>((_, count, datatype): Buffer, tag: Result<T>) -> Result<Action> {
    let (datatype, _) = (datatype::get_for(count, datatype)?, tag?);
    datatype.bytes(count).map(|_| Action::Nothing)
}

#[inline]
pub fn checked_tag(tag: c_int) -> Result<Tag> {
    match Tag::try_from(tag) {
        Ok(tag) => Ok(tag),
        Err(_) => fail!(ERR_TAG, "the tag {tag} is negative"),
    }
}

#[inline]
pub fn wanted_tag(tag: c_int) -> Result<Option<Tag>> {
    (tag != ANY_TAG).then(|| checked_tag(tag)).transpose()
}

#[inline]
pub fn wanted_source(comm: &Communicator, from: c_int) -> Result<Option<Rank>> {
    if from == ANY_SOURCE {
        shoal_checkpoint::note_race();
        return Ok(None);
    }
    comm.peer(from, ERR_RANK).map(Some)
}
