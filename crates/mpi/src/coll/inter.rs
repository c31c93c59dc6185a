//! Collectives on intercommunicators. An entry point that the table marks `sided` comes here in place of its usual
//! function, which has the same name and arguments. Counts and roots are of the remote group.

use std::ffi::c_int;
use std::sync::Arc;

use shoal::raw::{Action, Counts, Form, IntercommColl, Operator, Role};
use shoal_os::Region;

use crate::abi::*;
use crate::argument::{Integer, List};
pub use crate::coll::barrier;
use crate::coll::block::{self, Block, alike, sizes, various};
use crate::comm::{self, Communicator};
use crate::datatype::Access::{self, Read, Write};
use crate::error::{Result, fail};
use crate::op;
use crate::request::{Continuation, Mode};

/// The packed blocks of a buffer, and their sizes.
type Packed = (Region, Counts);

pub fn bcast(
    buffer: Address,
    count: Count,
    datatype: Datatype,
    root: c_int,
    comm: Comm,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let role = role(comm, root)?;
    let input = only(role == Role::Root, || whole(Block::new(buffer, count, datatype), Read))?;
    let output = only(is_facing(role), || whole(Block::new(buffer, count, datatype), Write))?;
    cross(comm, IntercommColl::Broadcast(role), [input, output], None, mode)
}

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
    let received = |peers| repeat(Block::new(output, output_count, output_type), peers, Write);
    collect(comm, root, Form::Even, Block::new(input, input_count, input_type), received, mode)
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
    let sent = |peers| repeat(Block::new(input, input_count, input_type), peers, Read);
    deal(comm, root, Form::Even, sent, Block::new(output, output_count, output_type), mode)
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
    let received = |peers| alike(output, output_counts, output_displacements, output_type, peers);
    collect(
        comm,
        root,
        Form::Listed,
        Block::new(input, input_count, input_type),
        |peers| pack(received(peers)?, Write),
        mode,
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
    let sent = |peers| alike(input, input_counts, input_displacements, input_type, peers);
    deal(
        comm,
        root,
        Form::Listed,
        |peers| pack(sent(peers)?, Read),
        Block::new(output, output_count, output_type),
        mode,
    )
}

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
    let input = whole(Block::new(input, input_count, input_type), Read)?;
    let (output, counts) = repeat(Block::new(output, output_count, output_type), comm.peers().len(), Write)?;
    cross(comm, IntercommColl::Allgather(Form::Even, counts), [input, output], None, mode)
}

pub fn allgatherv<C: Integer, D: Integer>(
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
    let input = whole(Block::new(input, input_count, input_type), Read)?;
    let received = alike(output, output_counts, output_displacements, output_type, comm.peers().len())?;
    let (output, counts) = pack(received, Write)?;
    cross(comm, IntercommColl::Allgather(Form::Listed, counts), [input, output], None, mode)
}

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
    let sent = repeat(Block::new(input, input_count, input_type), comm.peers().len(), Read)?;
    let received = repeat(Block::new(output, output_count, output_type), comm.peers().len(), Write)?;
    transpose(comm, Form::Even, sent, received, mode)
}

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
    let sent = alike(apart(input)?, input_counts, input_displacements, input_type, comm.peers().len())?;
    let received = alike(output, output_counts, output_displacements, output_type, comm.peers().len())?;
    transpose(comm, Form::Listed, pack(sent, Read)?, pack(received, Write)?, mode)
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
    let sent = various(apart(input)?, input_counts, input_displacements, input_types, comm.peers().len())?;
    let received = various(output, output_counts, output_displacements, output_types, comm.peers().len())?;
    transpose(comm, Form::Typed, pack(sent, Read)?, pack(received, Write)?, mode)
}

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
    let role = role(comm, root)?;
    let (buffers, operator) = match role {
        Role::Bystander => Default::default(),
        Role::Root => {
            // The remote group does all the reducing.
            let (operator, datatype) = op::resolve(op, datatype, 0, comm)?;
            ([Region::default(), datatype.output(output, count)?], Some(operator))
        }
        Role::Facing(_) => {
            let (operator, datatype) = op::resolve(op, datatype, count, comm)?;
            ([datatype.input(apart(input)?, count)?, Region::default()], Some(operator))
        }
    };
    cross(comm, IntercommColl::Reduce(role), buffers, operator, mode)
}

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
    let buffers = [datatype.input(apart(input)?, count)?, datatype.output(output, count)?];
    cross(comm, IntercommColl::Allreduce, buffers, Some(operator), mode)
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
    reduce_and_cut(
        comm,
        Form::Even,
        [input, output],
        std::iter::repeat_n(count, comm.size()),
        datatype,
        op,
        mode,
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
    reduce_and_cut(comm, Form::Listed, [input, output], counts.integers(comm.size())?, datatype, op, mode)
}

pub fn scan(_: Address, _: Address, _: Count, _: Datatype, _: Op, _: Comm, _: impl Mode) -> Result {
    fail!(ERR_COMM, "scans are not defined on an intercommunicator")
}

pub use scan as exscan;

/// A reduce-scatter, whose counts are those of the local group.
fn reduce_and_cut(
    comm: &Arc<Communicator>,
    form: Form,
    [input, output]: [Address; 2],
    mut counts: impl Iterator<Item = Count> + Clone,
    datatype: Datatype,
    op: Op,
    mode: impl Mode,
) -> Result {
    let (operator, datatype) = op::resolve(op, datatype, counts.clone().max().unwrap_or(0), comm)?;
    let (sizes, all) = sizes(counts.clone(), datatype)?;
    let own = counts.nth(comm.rank()).expect("each rank has a count");
    let buffers = [datatype.input(apart(input)?, all)?, datatype.output(output, own)?];
    cross(comm, IntercommColl::ReduceScatter(form, sizes), buffers, Some(operator), mode)
}

/// A gather, given how to describe the root's buffer for so many peers.
fn collect(
    comm: Comm,
    root: c_int,
    form: Form,
    sent: Block,
    received: impl FnOnce(usize) -> Result<Packed>,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let role = role(comm, root)?;
    let input = only(is_facing(role), || whole(sent, Read))?;
    let (output, counts) = only(role == Role::Root, || received(comm.peers().len()))?;
    cross(comm, IntercommColl::Gather(role, form, counts), [input, output], None, mode)
}

/// A scatter, given how to describe the root's buffer for so many peers.
fn deal(
    comm: Comm,
    root: c_int,
    form: Form,
    sent: impl FnOnce(usize) -> Result<Packed>,
    received: Block,
    mode: impl Mode,
) -> Result {
    let comm = comm::get(comm)?;
    let role = role(comm, root)?;
    let (input, counts) = only(role == Role::Root, || sent(comm.peers().len()))?;
    let output = only(is_facing(role), || whole(received, Write))?;
    cross(comm, IntercommColl::Scatter(role, form, counts), [input, output], None, mode)
}

fn transpose(
    comm: &Arc<Communicator>,
    form: Form,
    sent: Packed,
    received: Packed,
    mode: impl Mode,
) -> Result {
    cross(comm, IntercommColl::Alltoall(form, [sent.1, received.1]), [sent.0, received.0], None, mode)
}

#[inline(never)]
fn cross(
    comm: &Arc<Communicator>,
    intercomm_coll: IntercommColl,
    buffers: [Region; 2],
    operator: Option<Operator>,
    mode: impl Mode,
) -> Result {
    mode.perform(comm, Action::Cross(Box::new((intercomm_coll, buffers, operator))), Continuation::Nothing)
}

fn role(comm: &Communicator, root: c_int) -> Result<Role> {
    Ok(match root {
        ROOT => Role::Root,
        PROC_NULL => Role::Bystander,
        _ => Role::Facing(comm.peer(root, ERR_ROOT)? - comm.peers().start),
    })
}

fn is_facing(role: Role) -> bool {
    matches!(role, Role::Facing(_))
}

/// Arguments that are not significant on this rank may be anything.
fn only<T: Default>(is_significant: bool, convert: impl FnOnce() -> Result<T>) -> Result<T> {
    if is_significant { convert() } else { Ok(T::default()) }
}

fn apart(address: Address) -> Result<Address> {
    if address.is_in_place() {
        fail!(ERR_BUFFER, "MPI_IN_PLACE is not allowed on an intercommunicator");
    }
    Ok(address)
}

fn whole(block: Block, access: Access) -> Result<Region> {
    apart(block.address)?;
    block.region(access)
}

/// So many blocks like the first, one after another.
fn repeat(first: Block, blocks: usize, access: Access) -> Result<Packed> {
    let region = whole(Block { count: first.count.saturating_mul(blocks as Count), ..first }, access)?;
    let counts = std::iter::repeat_n(region.len() / blocks, blocks).collect();
    Ok((region, counts))
}

fn pack(blocks: Vec<Block>, access: Access) -> Result<Packed> {
    let regions = block::regions(blocks, access)?;
    let counts = regions.iter().map(Region::len).collect();
    Ok((Region::joined(regions), counts))
}
