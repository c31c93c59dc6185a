//! The collectives in which a rank brings or gets a part of the whole, and all know how large each part is.

use std::ffi::c_int;

use shoal::raw::{self, Action, Call, Collective, Operator};
use shoal_os::Region;

use crate::abi::*;
use crate::argument::{Integer, List};
use crate::coll::block::{self, Block, require_equal, sizes};
use crate::comm::{self, Communicator};
use crate::datatype::{self, Access, Type};
use crate::error::{Result, fail};
use crate::op;
use crate::request::{Continuation, Mode};

pub fn gather(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    root: c_int,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let root = comm.member(root, ERR_ROOT)?;
    let (own, all) =
        (Block::new(input, input_count, input_type), Block::new(output, output_count, output_type));
    let (call, input, output) =
        rooted(comm, Collective::Gather { root }, own, all, [Access::Read, Access::Write])?;
    mode.perform(comm, Action::Collective { call, input, output, operator: None }, Continuation::Nothing)
}

pub fn scatter(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    root: c_int,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let root = comm.member(root, ERR_ROOT)?;
    let (all, own) =
        (Block::new(input, input_count, input_type), Block::new(output, output_count, output_type));
    let (call, output, input) =
        rooted(comm, Collective::Scatter { root }, own, all, [Access::Write, Access::Read])?;
    mode.perform(comm, Action::Collective { call, input, output, operator: None }, Continuation::Nothing)
}

pub fn allgatherv<C: Integer, D: Integer>(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    counts: List<C>,
    displacements: List<D>,
    output_type: Datatype,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let (comm, output_type) = (comm::get(comm)?, datatype::get(output_type)?);
    let (counts, displacements) = (counts.integers(comm.size())?, displacements.integers(comm.size())?);
    let (sizes, _) = sizes(counts.clone(), output_type)?;
    let block = |(count, index)| output_type.output(output_type.displace(output, index), count);
    let output = Region::joined(counts.zip(displacements).map(block).collect::<Result<Vec<_>>>()?);
    let own = || datatype::get_for(input_count, input_type)?.input(input, input_count);
    let input = (!input.is_in_place()).then(own).transpose()?;
    input.as_ref().map_or(Ok(()), |input| require_equal(input.len(), sizes.bytes(comm.rank())))?;
    let call = Call::with_counts(Collective::Allgatherv, sizes).in_place(input.is_none());
    mode.perform(
        comm,
        Action::Collective { call, input, output: Some(output), operator: None },
        Continuation::Nothing,
    )
}

pub fn reduce_scatter_block(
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
    let all = for_each_rank(count, comm)?;
    let call = Call::new(Collective::ReduceScatter(raw::reduction(&operator)), datatype.bytes(all)?);
    mode.perform(
        comm,
        reducing(call, (input, all), (output, count), datatype, operator)?,
        Continuation::Nothing,
    )
}

pub fn reduce_scatter<C: Integer>(
    input: Address,
    output: Address,
    counts: List<C>,
    datatype: Datatype,
    op: Op,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let mut counts = counts.integers(comm.size())?;
    let (operator, datatype) = op::resolve(op, datatype, counts.clone().max().unwrap_or(0), comm)?;
    let (sizes, all) = sizes(counts.clone(), datatype)?;
    let own = counts.nth(comm.rank()).expect("each rank has a count");
    let call = Call::with_counts(Collective::ReduceScatter(raw::reduction(&operator)), sizes);
    mode.perform(
        comm,
        reducing(call, (input, all), (output, own), datatype, operator)?,
        Continuation::Nothing,
    )
}

pub fn scan(
    input: Address,
    output: Address,
    count: Count,
    datatype: Datatype,
    op: Op,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    mode.perform(comm, scanning(comm, [input, output], count, datatype, op, false)?, Continuation::Nothing)
}

pub fn exscan(
    input: Address,
    output: Address,
    count: Count,
    datatype: Datatype,
    op: Op,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    mode.perform(comm, scanning(comm, [input, output], count, datatype, op, true)?, Continuation::Nothing)
}

/// A gather or a scatter, this rank's `own` block unless it is in place, and at the root `all` the blocks.
fn rooted(
    comm: &Communicator,
    collective: Collective,
    own: Block,
    all: Block,
    [own_access, all_access]: [Access; 2],
) -> Result<(Call, Option<Region>, Option<Region>)> {
    let own_region =
        || datatype::get_for(own.count, own.datatype)?.region(own.address, own.count, own_access);
    let own_region = (!own.address.is_in_place()).then(own_region).transpose()?;
    if collective.root() != Some(comm.rank()) {
        let region = own_region.ok_or_else(block::in_place_off_root)?;
        return Ok((Call::new(collective, region.len()), Some(region), None));
    }
    let datatype = datatype::get_for(all.count, all.datatype)?;
    let bytes = datatype.bytes(all.count)?;
    match (&own_region, collective) {
        (Some(region), Collective::Gather { .. }) => require_equal(region.len(), bytes)?,
        (Some(region), _) => require_equal(bytes, region.len())?,
        (None, _) => {}
    }
    let all_region = datatype.region(all.address, for_each_rank(all.count, comm)?, all_access)?;
    Ok((Call::new(collective, bytes).in_place(own_region.is_none()), own_region, Some(all_region)))
}

fn scanning(
    comm: &Communicator,
    [input, output]: [Address; 2],
    count: Count,
    datatype: Datatype,
    op: Op,
    is_exclusive: bool,
) -> Result<Action> {
    let (operator, datatype) = op::resolve(op, datatype, count, comm)?;
    let collective = Collective::Scan { reduction: raw::reduction(&operator), is_exclusive };
    let output_count = if is_exclusive && comm.rank() == 0 { 0 } else { count };
    reducing(
        Call::new(collective, datatype.bytes(count)?),
        (input, count),
        (output, output_count),
        datatype,
        operator,
    )
}

/// In place, the output buffer is as long as the input would be.
fn reducing(
    call: Call,
    (input, input_count): (Address, Count),
    (output, output_count): (Address, Count),
    datatype: Type,
    operator: Operator,
) -> Result<Action> {
    if output_count > 0 && input == output && datatype.is_basic() {
        return Err(block::aliased());
    }
    let call = call.in_place(input.is_in_place());
    let input = (!call.in_place).then(|| datatype.input(input, input_count)).transpose()?;
    let output = datatype.output(output, if call.in_place { input_count } else { output_count })?;
    Ok(Action::Collective { call, input, output: Some(output), operator: Some(operator) })
}

fn for_each_rank(count: Count, comm: &Communicator) -> Result<Count> {
    match count.checked_mul(comm.size() as Count) {
        Some(all) => Ok(all),
        None => fail!(ERR_COUNT, "{} blocks of {count} elements are too large for a buffer", comm.size()),
    }
}
