//! The vector collectives (alltoallv, gatherv and scatterv), whose counts only the two ends of each pair
//! know.

use std::ffi::c_int;

use shoal::raw::{Action, Call, Flow};
use shoal_os::Region;

use crate::abi::*;
use crate::argument::{Integer, List};
use crate::coll::block::{self, Block, alike, various};
use crate::comm;
use crate::datatype::Access;
use crate::error::{Result, fail};
use crate::request::{Continuation, Mode};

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
    mode.perform(comm, action(Flow::AllToAll, sent, received)?, Continuation::Nothing)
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
    let mut action = action(Flow::AllToAll, sent, received)?;
    if let Action::Collective { call, .. } = &mut action {
        call.has_types = true;
    }
    mode.perform(comm, action, Continuation::Nothing)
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
    let own = own_block(Block::new(input, input_count, input_type), all.as_mut().map(|all| &mut all[root]))?;
    mode.perform(
        comm,
        action(Flow::To(root), Some(vec![own]), all.unwrap_or_default())?,
        Continuation::Nothing,
    )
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
    let own =
        own_block(Block::new(output, output_count, output_type), all.as_mut().map(|all| &mut all[root]))?;
    mode.perform(
        comm,
        action(Flow::From(root), Some(all.unwrap_or_default()), vec![own])?,
        Continuation::Nothing,
    )
}

/// The block that a rank trades with the root. In place, the root has nothing to trade with itself, at either end.
fn own_block(block: Block, at_root: Option<&mut Block>) -> Result<Block> {
    match at_root {
        _ if !block.address.is_in_place() => Ok(block),
        Some(other_end) => {
            other_end.count = 0;
            Ok(*other_end)
        }
        None => Err(block::in_place_off_root()),
    }
}

/// Without blocks to send, the call is in place.
fn action(flow: Flow, sent: Option<Vec<Block>>, received: Vec<Block>) -> Result<Action> {
    if let Some(sent) = &sent
        && let Some((input, sent_size)) = block::adjacent(sent, Access::Read)
        && let Some((output, received_size)) = block::adjacent(&received, Access::Write)
    {
        let sent = sent.iter().map(|block| block.count as usize * sent_size);
        let counts = sent.chain(received.iter().map(|block| block.count as usize * received_size)).collect();
        let (call, input, output) = (Call::vector_coll(flow, counts), Some(input), Some(output));
        return Ok(Action::Collective { call, input, output, operator: None });
    }
    let inputs = sent.map(|sent| block::regions(sent, Access::Read)).transpose()?;
    let outputs = block::regions(received, Access::Write)?;
    let sizes = inputs.as_ref().unwrap_or(&outputs).iter().chain(&outputs).map(Region::len);
    if sizes.fold(0, usize::saturating_add) > isize::MAX as usize {
        fail!(ERR_COUNT, "the blocks are too large for a buffer");
    }
    Ok(Action::vector_coll(flow, inputs, outputs))
}
