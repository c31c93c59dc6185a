//! Collectives. Each is described once, as an action, and its [`Mode`] says how to carry that out.

use std::ffi::c_int;

use shoal::raw::{Action, Call, Collective, Operator};

use crate::abi::*;
use crate::comm::{self, Communicator};
use crate::datatype::Type;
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
    let output = datatype::get_for(count, datatype)?.output(buffer, count)?;
    let (call, output) = (Call::new(collective, output.len()), Some(output));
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
    let (comm, (operator, datatype)) = (comm::get(comm)?, op::resolve(op, datatype)?);
    let root = comm.member(root, ERR_ROOT)?;
    if input.is_in_place() && root != comm.rank() {
        fail!(ERR_BUFFER, "only the root may pass MPI_IN_PLACE");
    }
    let collective = Collective::Reduce { root, reduction: shoal::raw::reduction(&operator) };
    let action =
        action(comm, collective, (input, count, datatype), (output, count, datatype), Some(operator))?;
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
    let (comm, (operator, datatype)) = (comm::get(comm)?, op::resolve(op, datatype)?);
    let collective = Collective::Allreduce(shoal::raw::reduction(&operator));
    let action =
        action(comm, collective, (input, count, datatype), (output, count, datatype), Some(operator))?;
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
    let (input, output) =
        blocks(comm, (input, input_count, input_type), (output, output_count, output_type))?;
    mode.perform(comm, action(comm, Collective::Allgather, input, output, None)?, Sequel::Nothing)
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
    let (input, output) =
        blocks(comm, (input, input_count, input_type), (output, output_count, output_type))?;
    mode.perform(comm, action(comm, Collective::Alltoall, input, output, None)?, Sequel::Nothing)
}

/// A buffer, and the count and type of each block in it.
type Blocks = (Address, Count, Type);

/// The two buffers of an exchange, which must agree on the size of the block that goes from one rank to another.
#[inline]
fn blocks(
    comm: &Communicator,
    sent: (Address, Count, Datatype),
    received: (Address, Count, Datatype),
) -> Result<(Blocks, Blocks)> {
    let (output, count, datatype) = (received.0, received.1, datatype::get_for(received.1, received.2)?);
    let (input_count, input_type) =
        if sent.0.is_in_place() { (count, datatype) } else { (sent.1, datatype::get_for(sent.1, sent.2)?) };
    let (sent_bytes, bytes) = (input_type.bytes(input_count)?, datatype.bytes(count)?);
    if bytes.saturating_mul(comm.size()) > isize::MAX as usize {
        fail!(ERR_COUNT, "{} blocks of {bytes} bytes are too large for a buffer", comm.size());
    }
    require_equal(sent_bytes, bytes)?;
    Ok(((sent.0, input_count, input_type), (output, count, datatype)))
}

#[inline(always)]
fn action(
    comm: &Communicator,
    collective: Collective,
    (input, input_count, input_type): Blocks,
    (output, output_count, output_type): Blocks,
    operator: Option<Operator>,
) -> Result<Action> {
    let call = Call::new(collective, output_type.bytes(output_count)?).in_place(input.is_in_place());
    let has_output = collective.root().is_none_or(|root| root == comm.rank());
    if has_output && call.bytes > 0 && input == output && input_type.is_basic() && output_type.is_basic() {
        fail!(ERR_BUFFER, "the send and receive buffers are the same; pass MPI_IN_PLACE to mean that");
    }
    // A buffer holds one block, or one for each rank.
    let all =
        |count: Count, bytes: usize| if bytes > call.bytes { count * comm.size() as Count } else { count };
    let input_count = all(input_count, call.input_bytes(comm.rank(), comm.size()));
    let output_count = all(output_count, call.output_bytes(comm.rank(), comm.size()));
    let input = (!call.in_place).then(|| input_type.input(input, input_count)).transpose()?;
    let output = has_output.then(|| output_type.output(output, output_count)).transpose()?;
    Ok(Action::Collective { call, input, output, operator })
}

/// A rank's two descriptions of its own block must agree.
#[inline]
pub fn require_equal(sent_bytes: usize, expected_bytes: usize) -> Result {
    if sent_bytes != expected_bytes {
        let class = if sent_bytes > expected_bytes { ERR_TRUNCATE } else { ERR_COUNT };
        fail!(class, "blocks of {sent_bytes} bytes are sent, but blocks of {expected_bytes} are expected");
    }
    Ok(())
}
