//! The constructors of derived datatypes.

use std::cell::Cell;
use std::ffi::c_int;
use std::iter::repeat;
use std::sync::Arc;

use shoal::datatype::{Builder, Cut, Dimension, Typemap};

use super::contents::{Contents, Number};
pub use super::named::{type_create_f90_complex, type_create_f90_integer, type_create_f90_real};
use super::{Definition, add, typemap};
use crate::abi::*;
use crate::error::{Result, fail};

type New<'a> = &'a Cell<Datatype>;

/// Gives a member's layout, either in memory or in external32.
type Lookup<'call> = fn(Datatype) -> Result<&'call Typemap>;

/// What a constructor's strides and displacements count.
#[derive(Clone, Copy)]
enum Unit {
    Byte,
    Extent,
}

pub fn type_contiguous<C: Number>(count: C, old: Datatype, new: New) -> Result {
    let contents = Contents::of(COMBINER_CONTIGUOUS).numbers([count]).datatype(old)?;
    define(|typemap| Ok(typemap(old)?.contiguous(counted(count)?)), contents, new)
}

pub fn type_vector<C: Number>(count: C, length: C, stride: C, old: Datatype, new: New) -> Result {
    vector((COMBINER_VECTOR, Unit::Extent), count, length, stride, old, new)
}

pub fn type_create_hvector<C: Number>(
    count: C,
    length: C,
    stride: impl Number,
    old: Datatype,
    new: New,
) -> Result {
    vector((COMBINER_HVECTOR, Unit::Byte), count, length, stride, old, new)
}

pub fn type_indexed<C: Number>(
    count: C,
    lengths: &[Cell<C>],
    places: &[Cell<C>],
    old: Datatype,
    new: New,
) -> Result {
    let contents = Contents::of(COMBINER_INDEXED).numbers([count]).array(lengths);
    indexed((contents, Unit::Extent), lengths.iter().map(Cell::get), places, old, new)
}

pub fn type_create_hindexed<C: Number>(
    count: C,
    lengths: &[Cell<C>],
    places: &[Cell<impl Number>],
    old: Datatype,
    new: New,
) -> Result {
    let contents = Contents::of(COMBINER_HINDEXED).numbers([count]).array(lengths);
    indexed((contents, Unit::Byte), lengths.iter().map(Cell::get), places, old, new)
}

pub fn type_create_indexed_block<C: Number>(
    count: C,
    length: C,
    places: &[Cell<C>],
    old: Datatype,
    new: New,
) -> Result {
    let contents = Contents::of(COMBINER_INDEXED_BLOCK).numbers([count, length]);
    indexed((contents, Unit::Extent), repeat(length), places, old, new)
}

pub fn type_create_hindexed_block<C: Number>(
    count: C,
    length: C,
    places: &[Cell<impl Number>],
    old: Datatype,
    new: New,
) -> Result {
    let contents = Contents::of(COMBINER_HINDEXED_BLOCK).numbers([count, length]);
    indexed((contents, Unit::Byte), repeat(length), places, old, new)
}

pub fn type_create_struct<C: Number>(
    count: C,
    lengths: &[Cell<C>],
    places: &[Cell<impl Number>],
    members: &[Cell<Datatype>],
    new: New,
) -> Result {
    let mut contents = Contents::of(COMBINER_STRUCT).numbers([count]).array(lengths).array(places);
    for member in members {
        contents = contents.datatype(member.get())?;
    }
    let build = |typemap: Lookup| {
        let mut builder = Builder::default();
        for ((length, place), member) in lengths.iter().zip(places).zip(members) {
            fitting(builder.push(place.get().value(), counted(length.get())?, typemap(member.get())?))?;
        }
        Ok(builder.finish_aligned())
    };
    define(build, contents, new)
}

pub fn type_create_resized<S: Number>(old: Datatype, lower_bound: S, extent: S, new: New) -> Result {
    let contents = Contents::of(COMBINER_RESIZED).numbers([lower_bound, extent]).datatype(old)?;
    define(|typemap| Ok(typemap(old)?.resized(lower_bound.value(), extent.value())), contents, new)
}

pub fn type_create_subarray<C: Number>(
    dimensions: c_int,
    sizes: &[Cell<C>],
    lengths: &[Cell<C>],
    starts: &[Cell<C>],
    order: c_int,
    old: Datatype,
    new: New,
) -> Result {
    let dimension = |index: usize| match [sizes, lengths, starts].map(|numbers| numbers[index].get().value())
    {
        [size, length, start] if (0..=size).contains(&length) && (0..=size - length).contains(&start) => {
            Ok(Dimension { size: size as usize, cut: Cut::range(start as usize, length as usize) })
        }
        [size, length, start] => fail!(ERR_ARG, "{length} indices from {start} on do not lie among {size}"),
    };
    let contents =
        Contents::of(COMBINER_SUBARRAY).numbers([dimensions]).array(sizes).array(lengths).array(starts);
    array(contents, (0..sizes.len()).map(dimension).collect::<Result<_>>()?, order, old, new)
}

pub fn type_create_darray<C: Number>(
    processes: c_int,
    rank: c_int,
    dimensions: c_int,
    sizes: &[Cell<C>],
    distributions: &[Cell<c_int>],
    arguments: &[Cell<c_int>],
    grid: &[Cell<c_int>],
    order: c_int,
    old: Datatype,
    new: New,
) -> Result {
    let product = grid.iter().try_fold(1, |product: c_int, side| product.checked_mul(side.get().max(0)));
    if product != Some(processes) || !(0..processes).contains(&rank) {
        fail!(ERR_ARG, "the grid does not have {processes} processes, or rank {rank} is not among them");
    }
    // The grid is in C's order, whatever the array's is.
    let mut behind = processes;
    let dimension = |index: usize| {
        let (size, side) = (counted(sizes[index].get())?, grid[index].get());
        behind /= side;
        let place = ((rank / behind % side) as usize, side as usize);
        Ok(Dimension { size, cut: share(size, distributions[index].get(), arguments[index].get(), place)? })
    };
    let contents = Contents::of(COMBINER_DARRAY).numbers([processes, rank, dimensions]);
    let contents = contents.array(sizes).array(distributions).array(arguments).array(grid);
    array(contents, (0..sizes.len()).map(dimension).collect::<Result<_>>()?, order, old, new)
}

/// The indices that a process gets, in one dimension of a distributed array.
fn share(
    size: usize,
    distribution: c_int,
    argument: c_int,
    (coordinate, side): (usize, usize),
) -> Result<Cut> {
    let length = match (distribution, argument) {
        (DISTRIBUTE_NONE, _) => return Ok(Cut::range(0, size)),
        (DISTRIBUTE_BLOCK, DISTRIBUTE_DFLT_DARG) => size.div_ceil(side),
        (DISTRIBUTE_CYCLIC, DISTRIBUTE_DFLT_DARG) => 1,
        (DISTRIBUTE_BLOCK, 1..) if argument as usize * side >= size => argument as usize,
        (DISTRIBUTE_CYCLIC, 1..) => argument as usize,
        _ => fail!(
            ERR_ARG,
            "distribution {distribution} with argument {argument} cannot deal out {size} indices"
        ),
    };
    Ok(Cut::dealt(length, coordinate, side))
}

fn vector<C: Number>(
    (combiner, unit): (c_int, Unit),
    count: C,
    length: C,
    stride: impl Number,
    old: Datatype,
    new: New,
) -> Result {
    let contents = Contents::of(combiner).numbers([count, length]).numbers([stride]).datatype(old)?;
    let build = |typemap: Lookup| {
        let block = fitting(typemap(old)?.contiguous(counted(length)?))?;
        Ok(block.strided(counted(count)?, unit.bytes(stride, typemap(old)?)?))
    };
    define(build, contents, new)
}

fn indexed(
    (contents, unit): (Contents, Unit),
    lengths: impl Iterator<Item = impl Number> + Clone,
    places: &[Cell<impl Number>],
    old: Datatype,
    new: New,
) -> Result {
    let build = |typemap: Lookup| {
        let member = typemap(old)?;
        let mut builder = Builder::of(member);
        for (length, place) in lengths.clone().zip(places) {
            fitting(builder.push(unit.bytes(place.get(), member)?, counted(length)?, member))?;
        }
        Ok(builder.finish())
    };
    define(build, contents.array(places).datatype(old)?, new)
}

fn array(
    contents: Contents,
    mut dimensions: Vec<Dimension>,
    order: c_int,
    old: Datatype,
    new: New,
) -> Result {
    match order {
        _ if dimensions.is_empty() => fail!(ERR_ARG, "an array needs a dimension"),
        ORDER_C => dimensions.reverse(),
        ORDER_FORTRAN => {}
        _ => fail!(ERR_ARG, "{order} is neither MPI_ORDER_C nor MPI_ORDER_FORTRAN"),
    }
    define(
        |typemap| Ok(typemap(old)?.array(dimensions.iter().copied())),
        contents.numbers([order]).datatype(old)?,
        new,
    )
}

/// `build` runs again for the layout in external32, if that of any member differs from its layout in memory.
fn define(build: impl Fn(Lookup) -> Result<Option<Typemap>>, contents: Contents, new: New) -> Result {
    let mut made = fitting(build(typemap)?)?;
    if contents.members().any(Typemap::has_external) {
        made = made.with_external(fitting(build(|member| Ok(typemap(member)?.external()))?)?);
        if contents.is_record() {
            made = made.packed_if_dense();
        }
    }
    new.set(add(Arc::new(Definition { typemap: made, contents, predefined: None }), false)?);
    Ok(())
}

impl Unit {
    fn bytes(self, number: impl Number, member: &Typemap) -> Result<isize> {
        match self {
            Self::Byte => Ok(number.value()),
            Self::Extent => fitting(number.value().checked_mul(member.extent_bytes())),
        }
    }
}

fn counted(count: impl Number) -> Result<usize> {
    match count.value() {
        count @ 0.. => Ok(count as usize),
        count => fail!(ERR_COUNT, "the count {count} is negative"),
    }
}

fn fitting<T>(result: Option<T>) -> Result<T> {
    match result {
        Some(result) => Ok(result),
        None => fail!(ERR_VALUE_TOO_LARGE, "the datatype is larger than an address space"),
    }
}
