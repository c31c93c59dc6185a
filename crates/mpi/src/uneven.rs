//! The collectives whose counts only the two ends of each pair know. Displacements and types end here: a plan sees
//! each side's packed blocks end to end, and their sizes.

use std::ffi::c_int;

use shoal::raw::{Action, Call, Collective, Flow};
use shoal_os::Region;

use crate::abi::*;
use crate::argument::{Integer, List};
use crate::error::{Result, fail};
use crate::request::{Mode, Sequel};
use crate::{comm, datatype};

/// Where a block is, and how many elements of which type it has.
pub type Block = (Address, Count, Datatype);

pub fn alltoallv<C: Integer, D: Integer>(
    input: Address,
    input_counts: List<C>,
    input_displacements: List<D>,
    input_type: Datatype,
    output: Address,
    output_counts: List<C>,
    output_displacements: List<D>,
    output_type: Datatype,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let received = alike(output, output_counts, output_displacements, output_type, comm.size())?;
    let sent = || alike(input, input_counts, input_displacements, input_type, comm.size());
    let sent = (!input.is_in_place()).then(sent).transpose()?;
    mode.perform(comm, action(Flow::AllToAll, sent, received)?, Sequel::Nothing)
}

pub fn alltoallw<C: Integer, D: Integer>(
    input: Address,
    input_counts: List<C>,
    input_displacements: List<D>,
    input_types: List<Datatype>,
    output: Address,
    output_counts: List<C>,
    output_displacements: List<D>,
    output_types: List<Datatype>,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let received = various(output, output_counts, output_displacements, output_types, comm.size())?;
    let sent = || various(input, input_counts, input_displacements, input_types, comm.size());
    let sent = (!input.is_in_place()).then(sent).transpose()?;
    mode.perform(comm, action(Flow::AllToAll, sent, received)?, Sequel::Nothing)
}

pub fn gatherv<C: Integer, D: Integer>(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_counts: List<C>,
    output_displacements: List<D>,
    output_type: Datatype,
    root: c_int,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let root = comm.member(root, ERR_ROOT)?;
    let all = || alike(output, output_counts, output_displacements, output_type, comm.size());
    let mut all = (root == comm.rank()).then(all).transpose()?;
    let own = own_block((input, input_count, input_type), all.as_mut().map(|all| &mut all[root]))?;
    mode.perform(comm, action(Flow::To(root), Some(vec![own]), all.unwrap_or_default())?, Sequel::Nothing)
}

pub fn scatterv<C: Integer, D: Integer>(
    input: Address,
    input_counts: List<C>,
    input_displacements: List<D>,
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
    let all = || alike(input, input_counts, input_displacements, input_type, comm.size());
    let mut all = (root == comm.rank()).then(all).transpose()?;
    let own = own_block((output, output_count, output_type), all.as_mut().map(|all| &mut all[root]))?;
    mode.perform(comm, action(Flow::From(root), Some(all.unwrap_or_default()), vec![own])?, Sequel::Nothing)
}

/// The blocks of a `v` call, whose displacements count elements.
pub fn alike(
    address: Address,
    counts: List<impl Integer>,
    displacements: List<impl Integer>,
    handle: Datatype,
    blocks: usize,
) -> Result<Vec<Block>> {
    let (datatype, places) =
        (datatype::get(handle)?, counts.integers(blocks)?.zip(displacements.integers(blocks)?));
    Ok(places.map(|(count, index)| (datatype.displace(address, index), count, handle)).collect())
}

/// The blocks of a `w` call, whose displacements count bytes.
pub fn various(
    address: Address,
    counts: List<impl Integer>,
    displacements: List<impl Integer>,
    datatypes: List<Datatype>,
    blocks: usize,
) -> Result<Vec<Block>> {
    let places = counts.integers(blocks)?.zip(displacements.integers(blocks)?);
    let block = |((count, bytes), datatype)| (address.offset(bytes as isize), count, datatype);
    Ok(places.zip(datatypes.values(blocks)?).map(block).collect())
}

/// The block that a rank trades with the root. In place, the root has nothing to trade with itself, at either end.
fn own_block(block: Block, at_root: Option<&mut Block>) -> Result<Block> {
    match at_root {
        _ if !block.0.is_in_place() => Ok(block),
        Some(other_end) => {
            other_end.1 = 0;
            Ok(*other_end)
        }
        None => fail!(ERR_BUFFER, "only the root may pass MPI_IN_PLACE"),
    }
}

/// The type of an empty block is not looked at, since programs leave it unset.
#[inline]
pub fn region((address, count, datatype): Block, is_output: bool) -> Result<Region> {
    match count {
        0 => Ok(Region::default()),
        _ if is_output => datatype::get(datatype)?.output(address, count),
        _ => datatype::get(datatype)?.input(address, count),
    }
}

/// Without blocks to send, the call is in place.
fn action(flow: Flow, sent: Option<Vec<Block>>, received: Vec<Block>) -> Result<Action> {
    let regions = |blocks: Vec<Block>, is_output| -> Result<Vec<Region>> {
        blocks.into_iter().map(|block| region(block, is_output)).collect()
    };
    let (inputs, outputs) = (sent.map(|sent| regions(sent, false)).transpose()?, regions(received, true)?);
    let sizes = inputs.as_ref().unwrap_or(&outputs).iter().chain(&outputs).map(Region::len);
    if sizes.clone().fold(0, usize::saturating_add) > isize::MAX as usize {
        fail!(ERR_COUNT, "the blocks are too large for a buffer");
    }
    let call =
        Call { counts: sizes.collect(), ..Call::new(Collective::Uneven(flow), 0).in_place(inputs.is_none()) };
    let (input, output) = (inputs.map(Region::joined), Some(Region::joined(outputs)));
    Ok(Action::Collective { call, input, output, operator: None })
}
