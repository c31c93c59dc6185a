//! Cartesian topologies.

use std::cell::Cell;
use std::ffi::c_int;

use shoal::raw::Purpose;
use shoal::raw::topology::{Axis, Grid, Topology, balanced_factors};

use crate::abi::*;
use crate::argument::{List, natural, store};
use crate::comm::{self, Communicator};
use crate::error::{Result, fail};
use crate::topo;

pub fn dims_create(cells: c_int, count: c_int, lengths: List<c_int>) -> Result {
    let lengths = lengths.places(natural(count, "ndims", ERR_DIMS)?)?;
    if cells < 1 {
        fail!(ERR_ARG, "a grid cannot have {cells} cells");
    }
    let (open, given): (Vec<_>, Vec<_>) = lengths.iter().partition(|length| length.get() == 0);
    let divide = |rest: c_int, length: c_int| (length > 0 && rest % length == 0).then(|| rest / length);
    match given.into_iter().map(Cell::get).try_fold(cells, divide) {
        Some(1) if open.is_empty() => {}
        Some(rest) if !open.is_empty() => {
            let factors = balanced_factors(rest as usize, open.len());
            open.into_iter().zip(factors).for_each(|(length, factor)| length.set(factor as c_int));
        }
        _ => fail!(ERR_DIMS, "no grid of {cells} cells has the given dimensions"),
    }
    Ok(())
}

pub fn cart_create(
    comm: Comm,
    count: c_int,
    lengths: List<c_int>,
    periods: List<c_int>,
    _reorder: c_int,
    child: &Cell<Comm>,
) -> Result {
    child.set(COMM_NULL);
    let parent = comm::get_intra(comm)?;
    let grid = described(parent, count, lengths, periods)?;
    child.set(topo::create(parent, Purpose::Grid.with(&grid), grid.size(), Topology::Grid(grid))?);
    Ok(())
}

pub fn cart_map(
    comm: Comm,
    count: c_int,
    lengths: List<c_int>,
    periods: List<c_int>,
    rank: &Cell<c_int>,
) -> Result {
    let parent = comm::get_intra(comm)?;
    rank.set(topo::place(parent, described(parent, count, lengths, periods)?.size()));
    Ok(())
}

/// With no axis kept, each rank gets a grid of its own.
pub fn cart_sub(comm: Comm, kept: List<c_int>, child: &Cell<Comm>) -> Result {
    child.set(COMM_NULL);
    let (parent, grid) = get(comm)?;
    let kept: Vec<bool> = kept.values(grid.axes().len())?.map(|flag| flag != 0).collect();
    let (section, ranks) = grid.section(parent.rank(), kept.iter().copied());
    let raw = parent
        .split_into(Purpose::GridSection.with(&kept), Some(ranks))?
        .expect("every rank is in a section");
    child.set(topo::register(parent.child(raw.into()), Topology::Grid(section))?);
    Ok(())
}

pub fn cartdim_get(comm: Comm, count: &Cell<c_int>) -> Result {
    count.set(get(comm)?.1.axes().len() as c_int);
    Ok(())
}

pub fn cart_get(
    comm: Comm,
    room: c_int,
    lengths: List<c_int>,
    periods: List<c_int>,
    coordinates: List<c_int>,
) -> Result {
    let (own, grid) = get(comm)?;
    cart_coords(comm, own.rank() as c_int, room, coordinates)?;
    let axes = grid.axes();
    store(lengths.places(axes.len())?, axes.iter().map(|axis| axis.length));
    store(periods.places(axes.len())?, axes.iter().map(|axis| axis.is_periodic.into()));
    Ok(())
}

pub fn cart_coords(comm: Comm, rank: c_int, room: c_int, coordinates: List<c_int>) -> Result {
    let (comm, grid) = get(comm)?;
    let (rank, count) = (comm.member(rank, ERR_RANK)?, grid.axes().len());
    if natural(room, "maxdims", ERR_ARG)? < count {
        fail!(ERR_ARG, "maxdims is {room}, and the grid has {count} dimensions");
    }
    store(coordinates.places(count)?, (0..count).map(|axis| grid.coordinate(rank, axis)));
    Ok(())
}

pub fn cart_rank(comm: Comm, coordinates: List<c_int>, rank: &Cell<c_int>) -> Result {
    let (_, grid) = get(comm)?;
    let Some(found) = grid.rank(coordinates.integers(grid.axes().len())?) else {
        fail!(ERR_ARG, "a coordinate is beyond the end of a dimension that is not periodic");
    };
    rank.set(found as c_int);
    Ok(())
}

pub fn cart_shift(
    comm: Comm,
    direction: c_int,
    steps: c_int,
    source: &Cell<c_int>,
    destination: &Cell<c_int>,
) -> Result {
    let (comm, grid) = get(comm)?;
    let Some(axis) = usize::try_from(direction).ok().filter(|&axis| axis < grid.axes().len()) else {
        fail!(ERR_ARG, "there is no direction {direction} in a grid of {} dimensions", grid.axes().len());
    };
    let shift = |steps| grid.shift(comm.rank(), axis, steps).map_or(PROC_NULL, |rank| rank as c_int);
    source.set(shift(-i64::from(steps)));
    destination.set(shift(steps.into()));
    Ok(())
}

fn get<'call>(comm: Comm) -> Result<(&'call Communicator, &'call Grid)> {
    let comm = comm::get(comm)?;
    match &topo::shape(comm)?.topology {
        Topology::Grid(grid) => Ok((comm, grid)),
        _ => fail!(ERR_TOPOLOGY, "the communicator's topology is not Cartesian"),
    }
}

fn described(
    parent: &Communicator,
    count: c_int,
    lengths: List<c_int>,
    periods: List<c_int>,
) -> Result<Grid> {
    let count = natural(count, "ndims", ERR_DIMS)?;
    let axis = |(length, period)| match length {
        1.. => Ok(Axis { length: length as usize, is_periodic: period != 0 }),
        _ => fail!(ERR_DIMS, "a dimension has the length {length}"),
    };
    let axes = lengths.values(count)?.zip(periods.values(count)?).map(axis).collect::<Result<_>>()?;
    match Grid::new(axes, parent.size()) {
        Some(grid) => Ok(grid),
        None => fail!(ERR_ARG, "the grid has more cells than the communicator's {} ranks", parent.size()),
    }
}
