//! Packing. The packed form is the one in which data travels, so it has no header, and may be received as any
//! type of the same signature.

use std::cell::Cell;

use shoal_os::Region;

use super::contents::Number;
use super::query::Span;
use super::{get, times, typemap};
use crate::abi::*;
use crate::argument::Counted;
use crate::comm;
use crate::error::{Result, fail};

pub fn pack<P: Number + TryFrom<usize>>(
    input: Address,
    count: Count,
    datatype: Datatype,
    packed: Address,
    size: Count,
    position: &Cell<P>,
    comm: Comm,
) -> Result {
    let data = comm::get(comm).and(get(datatype))?.input(input, count)?;
    advance((packed, size, position), data.len(), Address::output, |space| {
        data.copy_to(0, space, 0, data.len());
        Ok(())
    })
}

pub fn unpack<P: Number + TryFrom<usize>>(
    packed: Address,
    size: Count,
    position: &Cell<P>,
    output: Address,
    count: Count,
    datatype: Datatype,
    comm: Comm,
) -> Result {
    let space = comm::get(comm).and(get(datatype))?.output(output, count)?;
    advance((packed, size, position), space.len(), Address::input, |data| {
        data.copy_to(0, &space, 0, data.len());
        Ok(())
    })
}

pub fn pack_size<C: Counted>(count: Count, datatype: Datatype, comm: Comm, size: &Cell<C>) -> Result {
    let bytes = times(count, comm::get(comm).and(typemap(datatype))?.shape().bytes())?;
    size.set(C::or_undefined(Some(bytes)));
    Ok(())
}

pub fn pack_external<P: Number + TryFrom<usize>>(
    format: Text,
    input: Address,
    count: Count,
    datatype: Datatype,
    packed: Address,
    size: P,
    position: &Cell<P>,
) -> Result {
    let (data, signature) = (get(datatype)?.input(input, count)?, typemap(datatype)?.signature());
    let (place, bytes) =
        ((packed, size.value() as Count, position), external_bytes(format, count, datatype)?);
    advance(place, bytes, Address::output, |space| {
        signature.encode(count as usize, &data, space).or_else(|cause| fail!(ERR_CONVERSION, "{cause}"))
    })
}

pub fn unpack_external<P: Number + TryFrom<usize>>(
    format: Text,
    packed: Address,
    size: P,
    position: &Cell<P>,
    output: Address,
    count: Count,
    datatype: Datatype,
) -> Result {
    let (space, signature) = (get(datatype)?.output(output, count)?, typemap(datatype)?.signature());
    let (place, bytes) =
        ((packed, size.value() as Count, position), external_bytes(format, count, datatype)?);
    advance(place, bytes, Address::input, |data| {
        signature.decode(count as usize, data, &space);
        Ok(())
    })
}

pub fn pack_external_size<S: Span>(format: Text, count: Count, datatype: Datatype, size: &Cell<S>) -> Result {
    size.set(S::of(external_bytes(format, count, datatype)? as isize));
    Ok(())
}

fn external_bytes(format: Text, count: Count, datatype: Datatype) -> Result<usize> {
    match &*format.read()? {
        "external32" => times(count, typemap(datatype)?.signature().external_bytes()),
        other => fail!(ERR_UNSUPPORTED_DATAREP, "the representation {other:?} is not external32"),
    }
}

/// Lets `work` have the `bytes` at `position` in a packed buffer of `size`, and moves the position past them.
fn advance<P: Number + TryFrom<usize>>(
    (packed, size, position): (Address, Count, &Cell<P>),
    bytes: usize,
    region: fn(Address, usize) -> Result<Region>,
    work: impl FnOnce(&Region) -> Result,
) -> Result {
    let (Ok(size), Ok(start)) = (usize::try_from(size), usize::try_from(position.get().value())) else {
        fail!(ERR_ARG, "the size or the position is negative");
    };
    let Some(end) = P::try_from(start + bytes).ok().filter(|_| start + bytes <= size) else {
        fail!(ERR_TRUNCATE, "{bytes} bytes at position {start} do not fit in a packed buffer of {size}");
    };
    work(&region(packed, start + bytes)?.slice(start, bytes))?;
    position.set(end);
    Ok(())
}
