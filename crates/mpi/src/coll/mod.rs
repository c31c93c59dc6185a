//! Collectives. Each is described once, as an action, and its [`Mode`] says how to carry that out.

pub(crate) mod block;
pub(crate) mod exact;
pub(crate) mod inter;
pub(crate) mod neighbour;
pub(crate) mod partial;
pub(crate) mod vector;

use std::ffi::c_int;

use shoal::raw::{Action, Call, Collective, Operator};

use self::block::Block;
use crate::abi::*;
use crate::comm::{self, Communicator};
use crate::datatype::Type;
use crate::error::{Result, fail};
use crate::request::{Continuation, Mode};
use crate::{datatype, op};

#[inline]
pub fn barrier(comm: Comm, mode: impl Mode) -> Result {
    mode.perform(comm::get(comm)?, Action::BARRIER, Continuation::Nothing)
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
    mode.perform(
        comm,
        Action::Collective { call, input: None, output, operator: None },
        Continuation::Nothing,
    )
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
    let comm = comm::get(comm)?;
    let (operator, datatype) = op::resolve(op, datatype, count, comm)?;
    let root = comm.member(root, ERR_ROOT)?;
    if input.is_in_place() && root != comm.rank() {
        return Err(block::in_place_off_root());
    }
    let collective = Collective::Reduce { root, reduction: shoal::raw::reduction(&operator) };
    let action =
        action(comm, collective, (input, count, datatype), (output, count, datatype), Some(operator))?;
    mode.perform(comm, action, Continuation::Nothing)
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
    let comm = comm::get(comm)?;
    let (operator, datatype) = op::resolve(op, datatype, count, comm)?;
    let collective = Collective::Allreduce(shoal::raw::reduction(&operator));
    let action =
        action(comm, collective, (input, count, datatype), (output, count, datatype), Some(operator))?;
    mode.perform(comm, action, Continuation::Nothing)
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
    let sent = Block::new(input, input_count, input_type);
    let (input, output) = resolve(comm, sent, Block::new(output, output_count, output_type))?;
    mode.perform(comm, action(comm, Collective::Allgather, input, output, None)?, Continuation::Nothing)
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
    let sent = Block::new(input, input_count, input_type);
    let (input, output) = resolve(comm, sent, Block::new(output, output_count, output_type))?;
    mode.perform(comm, action(comm, Collective::Alltoall, input, output, None)?, Continuation::Nothing)
}

/// A [`Block`] whose type has been looked up. Its buffer has one such, or one for each rank.
type Resolved = (Address, Count, Type);

/// The two buffers of an exchange, which must agree on the size of the block that goes from one rank to another.
#[inline]
fn resolve(comm: &Communicator, sent: Block, received: Block) -> Result<(Resolved, Resolved)> {
    let (count, datatype) = (received.count, datatype::get_for(received.count, received.datatype)?);
    let (input_count, input_type) = match sent.address.is_in_place() {
        true => (count, datatype),
        false => (sent.count, datatype::get_for(sent.count, sent.datatype)?),
    };
    let (sent_bytes, bytes) = (input_type.bytes(input_count)?, datatype.bytes(count)?);
    if bytes.saturating_mul(comm.size()) > isize::MAX as usize {
        fail!(ERR_COUNT, "{} blocks of {bytes} bytes are too large for a buffer", comm.size());
    }
    block::require_equal(sent_bytes, bytes)?;
    Ok(((sent.address, input_count, input_type), (received.address, count, datatype)))
}

#[inline(always)]
fn action(
    comm: &Communicator,
    collective: Collective,
    (input, input_count, input_type): Resolved,
    (output, output_count, output_type): Resolved,
    operator: Option<Operator>,
) -> Result<Action> {
    let call = Call::new(collective, output_type.bytes(output_count)?).in_place(input.is_in_place());
    let has_output = collective.root().is_none_or(|root| root == comm.rank());
    if has_output && call.bytes > 0 && input == output && input_type.is_basic() && output_type.is_basic() {
        return Err(block::aliased());
    }
    let all =
        |count: Count, bytes: usize| if bytes > call.bytes { count * comm.size() as Count } else { count };
    let input_count = all(input_count, call.input_bytes(comm.rank(), comm.size()));
    let output_count = all(output_count, call.output_bytes(comm.rank(), comm.size()));
    let input = (!call.in_place).then(|| input_type.input(input, input_count)).transpose()?;
    let output = has_output.then(|| output_type.output(output, output_count)).transpose()?;
    Ok(Action::Collective { call, input, output, operator })
}
