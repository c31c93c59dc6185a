//! Collectives. Each is described once, as an action, and its [`Mode`] says how to carry that out.

use std::ffi::c_int;

use shoal::raw::{Action, Call, Collective, Operator};

use crate::abi::*;
use crate::comm::{self, Communicator};
use crate::error::{Result, fail};
use crate::request::{Mode, Sequel};
use crate::{datatype, op};

#[inline]
pub fn barrier(comm: Comm, mode: impl Mode) -> Result {
    mode.perform(comm::get(comm)?, Action::BARRIER, Sequel::Nothing)
}

#[inline]
pub fn bcast(
    buffer: Address,
    count: Count,
    datatype: Datatype,
    root: c_int,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let collective = Collective::Broadcast { root: comm.member(root, ERR_ROOT)? };
    let call = Call::new(collective, datatype::get(datatype)?.bytes(count)?);
    let output = Some(buffer.output(call.bytes)?);
    mode.perform(comm, Action::Collective { call, input: None, output, operator: None }, Sequel::Nothing)
}

#[inline]
pub fn reduce(
    input: Address,
    output: Address,
    count: Count,
    datatype: Datatype,
    op: Op,
    root: c_int,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let (comm, datatype) = (comm::get(comm)?, datatype::get(datatype)?);
    let (root, operator) = (comm.member(root, ERR_ROOT)?, op::operator(op, datatype)?);
    if input.is_in_place() && root != comm.rank() {
        fail!(ERR_BUFFER, "only the root may pass MPI_IN_PLACE");
    }
    let collective = Collective::Reduce { root, reduction: shoal::raw::reduction(&operator) };
    let action = action(comm, collective, datatype.bytes(count)?, input, output, Some(operator))?;
    mode.perform(comm, action, Sequel::Nothing)
}

#[inline]
pub fn allreduce(
    input: Address,
    output: Address,
    count: Count,
    datatype: Datatype,
    op: Op,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let (comm, datatype) = (comm::get(comm)?, datatype::get(datatype)?);
    let operator = op::operator(op, datatype)?;
    let collective = Collective::Allreduce(shoal::raw::reduction(&operator));
    let action = action(comm, collective, datatype.bytes(count)?, input, output, Some(operator))?;
    mode.perform(comm, action, Sequel::Nothing)
}

#[inline]
pub fn allgather(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let bytes = block_bytes(comm, input, (input_count, input_type), (output_count, output_type))?;
    mode.perform(comm, action(comm, Collective::Allgather, bytes, input, output, None)?, Sequel::Nothing)
}

#[inline]
pub fn alltoall(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let bytes = block_bytes(comm, input, (input_count, input_type), (output_count, output_type))?;
    mode.perform(comm, action(comm, Collective::Alltoall, bytes, input, output, None)?, Sequel::Nothing)
}

/// The size of the block that goes from one rank to another, on which both descriptions of it must agree.
#[inline]
fn block_bytes(
    comm: &Communicator,
    input: Address,
    sent: (Count, Datatype),
    received: (Count, Datatype),
) -> Result<usize> {
    let size = |(count, datatype)| datatype::get(datatype)?.bytes(count);
    let bytes = size(received)?;
    if bytes.saturating_mul(comm.size()) > isize::MAX as usize {
        fail!(ERR_COUNT, "{} blocks of {bytes} bytes are too large for a buffer", comm.size());
    }
    let sent_bytes = if input.is_in_place() { bytes } else { size(sent)? };
    if sent_bytes != bytes {
        let class = if sent_bytes > bytes { ERR_TRUNCATE } else { ERR_COUNT };
        fail!(class, "blocks of {sent_bytes} bytes are sent, but blocks of {bytes} are expected");
    }
    Ok(bytes)
}

#[inline(always)]
fn action(
    comm: &Communicator,
    collective: Collective,
    bytes: usize,
    input: Address,
    output: Address,
    operator: Option<Operator>,
) -> Result<Action> {
    let call = Call::new(collective, bytes).in_place(input.is_in_place());
    let has_output = collective.root().is_none_or(|root| root == comm.rank());
    if has_output && bytes > 0 && input == output {
        fail!(ERR_BUFFER, "the send and receive buffers are the same; pass MPI_IN_PLACE to mean that");
    }
    let input =
        (!call.in_place).then(|| input.input(call.input_bytes(comm.rank(), comm.size()))).transpose()?;
    let output =
        has_output.then(|| output.output(call.output_bytes(comm.rank(), comm.size()))).transpose()?;
    Ok(Action::Collective { call, input, output, operator })
}
