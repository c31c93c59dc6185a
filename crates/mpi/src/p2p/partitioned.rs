//! Partitioned communication.

use std::cell::Cell;
use std::ffi::c_int;
use std::iter;
use std::sync::Arc;

use shoal::Rank;
use shoal::raw::{Action, Outcome, PartitionedSend};

use crate::abi::*;
use crate::comm::{self, Communicator};
use crate::datatype;
use crate::env::init;
use crate::error::{Error, Result, fail};
use crate::p2p::checked_tag;
use crate::request::persistent::Standing;
use crate::request::{self, Continuation, Kind, Pending};

pub fn psend_init(
    buffer: Address,
    partitions: c_int,
    count: Count,
    datatype: Datatype,
    to: c_int,
    tag: c_int,
    comm: Comm,
    _hints: Info,
    request: &Cell<Request>,
) -> Result {
    let (comm, tag) = (comm::get(comm)?, checked_tag(tag)?);
    let data = datatype::get(datatype)?.input(buffer, total_count(partitions, count)?)?;
    let message = peer(comm, to)?.map(|to| (to, tag, data));
    let send = PartitionedSend::new(comm, message, partitions as usize);
    Standing::PartitionedSend(Arc::new(send)).register(comm, Continuation::Nothing, request)
}

pub fn precv_init(
    buffer: Address,
    partitions: c_int,
    count: Count,
    datatype: Datatype,
    from: c_int,
    tag: c_int,
    comm: Comm,
    _hints: Info,
    request: &Cell<Request>,
) -> Result {
    let (comm, continuation, tag) =
        (comm::get(comm)?, Continuation::Partitioned(tag as isize), checked_tag(tag)?);
    let space = datatype::get(datatype)?.output(buffer, total_count(partitions, count)?)?;
    let (partitions, bytes) = (partitions as usize, space.len());
    let action = peer(comm, from)?.map_or(Action::Nothing, |from| comm.partitioned_receive(from, tag, space));
    Standing::PartitionedReceive { action, partitions, bytes }.register(comm, continuation, request)
}

pub fn pready(partition: c_int, request: Request) -> Result {
    mark_ready([partition], request)
}

pub fn pready_range(first: c_int, last: c_int, request: Request) -> Result {
    mark_ready(first..=last, request)
}

pub fn pready_list(_length: c_int, partitions: &[Cell<c_int>], request: Request) -> Result {
    mark_ready(partitions.iter().map(Cell::get), request)
}

/// The partitions arrive together.
pub fn parrived(request: Request, partition: c_int, flag: &Cell<c_int>) -> Result {
    if request == REQUEST_NULL {
        flag.set(1);
        return Ok(());
    }
    let found = request::inspect(request, |pending| match *standing(pending)? {
        Standing::PartitionedReceive { partitions, bytes, .. } => Some((pending.raw, partitions, bytes)),
        _ => None,
    });
    let Some((raw, partitions, bytes)) = found? else {
        fail!(ERR_REQUEST, "the request is not a partitioned receive")
    };
    if !(0..partitions).contains(&(partition as usize)) {
        fail!(ERR_ARG, "there is no partition {partition} among {partitions}");
    }
    let result =
        match init::get()?.peek(iter::repeat(()).zip(raw)).pop().map(|((), result)| result).transpose() {
            Ok(result) => result,
            Err(failure) => return request::blame(request, failure.into()),
        };
    if let Some(Outcome::Received(message)) = &result
        && message.bytes < bytes / partitions * (partition as usize + 1)
    {
        let sent = message.bytes;
        let text =
            format_args!("partition {partition} will never be full: {sent} of {bytes} bytes were sent");
        return request::blame(request, Error::new(ERR_COUNT, text));
    }
    flag.set((raw.is_none() || result.is_some()).into());
    Ok(())
}

fn mark_ready(partitions: impl IntoIterator<Item = c_int>, request: Request) -> Result {
    let found = request::inspect(request, |pending| match standing(pending)? {
        Standing::PartitionedSend(send) => Some(send.clone()),
        _ => None,
    });
    let Some(send) = found? else { fail!(ERR_REQUEST, "the request is not a partitioned send") };
    for partition in partitions {
        if !send.mark_ready(init::get()?, partition as usize) {
            fail!(ERR_ARG, "partition {partition} does not exist, is ready already, or has not been started");
        }
    }
    Ok(())
}

fn standing(pending: &Pending) -> Option<&Standing> {
    match &pending.kind {
        Kind::Persistent(standing) => Some(standing),
        _ => None,
    }
}

fn total_count(partitions: c_int, count: Count) -> Result<Count> {
    match count.checked_mul(partitions.into()) {
        _ if partitions < 0 => fail!(ERR_ARG, "there cannot be {partitions} partitions"),
        Some(total) if count >= 0 => Ok(total),
        _ => fail!(ERR_COUNT, "there cannot be {partitions} partitions of {count} elements"),
    }
}

fn peer(comm: &Communicator, rank: c_int) -> Result<Option<Rank>> {
    (rank != PROC_NULL).then(|| comm.peer(rank, ERR_RANK)).transpose()
}
