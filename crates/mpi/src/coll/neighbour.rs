//! Neighbourhood collectives. Each says where its blocks lie, and the topology says who is at their other ends.

use std::sync::Arc;

use shoal::raw::Trade;
use shoal::raw::topology::Neighbourhood;

use crate::abi::*;
use crate::argument::{Integer, List};
use crate::coll::block::{Block, alike, various};
use crate::comm::{self, Communicator};
use crate::datatype::Access;
use crate::error::{Result, fail};
use crate::request::{Continuation, Mode};
use crate::{datatype, topo};

pub fn neighbor_allgather(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let received = even(Block::new(output, output_count, output_type))?;
    trade(Trade::Allgather, comm::get(comm)?, |_| Block::new(input, input_count, input_type), received, mode)
}

pub fn neighbor_allgatherv<C: Integer, D: Integer>(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_counts: List<C>,
    output_displacements: List<D>,
    output_type: Datatype,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let received =
        alike(output, output_counts, output_displacements, output_type, around(comm)?.sources.len())?;
    trade(
        Trade::Allgatherv,
        comm,
        |_| Block::new(input, input_count, input_type),
        |index| received[index],
        mode,
    )
}

pub fn neighbor_alltoall(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let (sent, received) = (
        even(Block::new(input, input_count, input_type))?,
        even(Block::new(output, output_count, output_type))?,
    );
    trade(Trade::Alltoall, comm::get(comm)?, sent, received, mode)
}

pub fn neighbor_alltoallv<C: Integer, D: Integer>(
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
    let Neighbourhood { destinations, sources } = around(comm)?;
    let sent = alike(input, input_counts, input_displacements, input_type, destinations.len())?;
    let received = alike(output, output_counts, output_displacements, output_type, sources.len())?;
    trade(Trade::Alltoallv, comm, |index| sent[index], |index| received[index], mode)
}

pub fn neighbor_alltoallw<C: Integer>(
    input: Address,
    input_counts: List<C>,
    input_displacements: List<Aint>,
    input_types: List<Datatype>,
    output: Address,
    output_counts: List<C>,
    output_displacements: List<Aint>,
    output_types: List<Datatype>,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let Neighbourhood { destinations, sources } = around(comm)?;
    let sent = various(input, input_counts, input_displacements, input_types, destinations.len())?;
    let received = various(output, output_counts, output_displacements, output_types, sources.len())?;
    trade(Trade::Alltoallw, comm, |index| sent[index], |index| received[index], mode)
}

fn around(comm: &Communicator) -> Result<&Neighbourhood> {
    match &topo::shape(comm)?.neighbourhood {
        Some(neighbourhood) => Ok(neighbourhood),
        None => fail!(ERR_TOPOLOGY, "the communicator's graph has an edge that only one of its ends lists"),
    }
}

/// Blocks like the first, one after another.
fn even(first: Block) -> Result<impl Fn(usize) -> Block> {
    let datatype = datatype::get_for(first.count, first.datatype)?;
    let address = move |index| datatype.displace(first.address, first.count.wrapping_mul(index as Count));
    Ok(move |index| Block { address: address(index), ..first })
}

fn trade(
    kind: Trade,
    comm: &Arc<Communicator>,
    sent: impl Fn(usize) -> Block,
    received: impl Fn(usize) -> Block,
    mode: impl Mode,
) -> Result {
    let action = around(comm)?.exchange(
        kind,
        |index| sent(index).region(Access::Read),
        |index| received(index).region(Access::Write),
    )?;
    mode.perform(comm, action, Continuation::Nothing)
}
