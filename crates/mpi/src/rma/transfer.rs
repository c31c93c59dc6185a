//! Put, get and the accumulates.

#![expect(clippy::too_many_arguments, reason = "they are the standard's")]

use std::cell::Cell;
use std::ffi::c_int;

use shoal::Rank;
use shoal::raw::window::Place;
use shoal::raw::{self};
use shoal_os::{Element, Region, Rule, Update};

use crate::abi::*;
use crate::datatype::{self, Type};
use crate::error::{Result, fail};
use crate::request::{self, Blocking, Continuation, Kind};
use crate::resilient::restores;
use crate::rma::Window;
use crate::{comm, op, rma};

/// Whether a call makes a request.
pub trait Mode {
    /// Runs `access`, which has no `target` if that is `MPI_PROC_NULL`.
    fn perform(self, handle: Win, target: Option<Rank>, access: impl FnOnce() -> Result) -> Result;
}

impl Mode for Blocking {
    #[inline(always)]
    fn perform(self, _: Win, _: Option<Rank>, access: impl FnOnce() -> Result) -> Result {
        access()
    }
}

impl Mode for &Cell<Request> {
    fn perform(self, handle: Win, target: Option<Rank>, access: impl FnOnce() -> Result) -> Result {
        self.set(REQUEST_NULL);
        let raw = match target {
            Some(target) => rma::get(handle)?.raw.with_request(target, access)?,
            None => raw::Request::DONE,
        };
        self.set(match raw {
            raw::Request::DONE => request::DONE,
            _ => request::register(
                comm::get(COMM_SELF)?,
                Some(raw),
                Continuation::Nothing,
                Kind::Window(handle),
            )?,
        });
        Ok(())
    }
}

/// A call's arguments about its target.
struct Target {
    rank: c_int,
    displacement: Aint,
    count: Count,
    datatype: Datatype,
    window: Win,
}

impl Target {
    /// The short way for the commonest access: of a basic type, to shared memory. Gives the type, the part and the offset in it.
    /// Any other access is left to [`access`](Self::access), as are all mistakes.
    #[inline(always)]
    fn mapped<'call>(&self) -> Option<(Type, &'call Region, usize)> {
        let (datatype, target) = (datatype::basic(self.datatype)?, usize::try_from(self.rank).ok()?);
        let window = rma::get(self.window)
            .ok()
            .filter(|window| window.admits_neighbour(target) && !restores::is_watching())?;
        let bytes = usize::try_from(self.count).ok()?.checked_mul(datatype.size_bytes)?;
        let (part, offset) = window.raw.locate(target, self.displacement, bytes)?;
        Some((datatype, part, offset))
    }

    /// Checks the arguments and the epoch, and gives `act` the place and the size of the data there.
    #[inline(never)]
    fn access(&self, mode: impl Mode, act: impl FnOnce(&Window, Place, usize) -> Result) -> Result {
        let window = rma::get(self.window)?;
        let datatype = datatype::get_for(self.count, self.datatype)?;
        let (bytes, target) = (datatype.bytes(self.count)?, window.target(self.rank)?);
        mode.perform(self.window, target, || {
            let Some(target) = target else { return Ok(()) };
            if self.displacement < 0 {
                fail!(ERR_DISP, "the displacement is {}", self.displacement);
            }
            window.admit(target)?;
            if restores::is_watching() {
                restores::note_access(window, target);
            }
            act(window, Place { target, displacement: self.displacement, typemap: datatype.typemap }, bytes)
        })
    }
}

pub fn put(
    origin: Address,
    origin_count: Count,
    origin_type: Datatype,
    rank: c_int,
    displacement: Aint,
    count: Count,
    datatype: Datatype,
    window: Win,
    mode: impl Mode,
) -> Result {
    let target = Target { rank, displacement, count, datatype, window };
    if (origin_count, origin_type) == (count, datatype)
        && let Some((datatype, part, offset)) = target.mapped()
    {
        let data = datatype.input(origin, count)?;
        data.copy_to(0, part, offset, data.len());
        return mode.perform(window, Some(rank as Rank), || Ok(()));
    }
    target.access(mode, move |window, place, bytes| {
        let data = datatype::get_for(origin_count, origin_type)?.input(origin, origin_count)?;
        check_fit(data.len(), bytes)?;
        Ok(window.raw.put(place, &data)?)
    })
}

pub fn get(
    origin: Address,
    origin_count: Count,
    origin_type: Datatype,
    rank: c_int,
    displacement: Aint,
    count: Count,
    datatype: Datatype,
    window: Win,
    mode: impl Mode,
) -> Result {
    let target = Target { rank, displacement, count, datatype, window };
    if (origin_count, origin_type) == (count, datatype)
        && let Some((datatype, part, offset)) = target.mapped()
    {
        let space = datatype.output(origin, count)?;
        part.copy_to(offset, &space, 0, space.len());
        return mode.perform(window, Some(rank as Rank), || Ok(()));
    }
    target.access(mode, move |window, place, bytes| {
        let space = datatype::get_for(origin_count, origin_type)?.output(origin, origin_count)?;
        Ok(window.raw.get(place, &start_of(space, bytes)?)?)
    })
}

pub fn accumulate(
    origin: Address,
    origin_count: Count,
    origin_type: Datatype,
    rank: c_int,
    displacement: Aint,
    count: Count,
    datatype: Datatype,
    op: Op,
    window: Win,
    mode: impl Mode,
) -> Result {
    Target { rank, displacement, count, datatype, window }.access(mode, |window, place, bytes| {
        if op == NO_OP {
            fail!(ERR_OP, "MPI_NO_OP is only for the calls that fetch");
        }
        let target_type = datatype::get_for(count, datatype)?;
        let operand = alike(origin_count, origin_type, target_type)?.input(origin, origin_count)?;
        check_fit(operand.len(), bytes)?;
        Ok(window.raw.accumulate(place, &Update { operand, ..update(op, target_type, bytes)? })?)
    })
}

pub fn get_accumulate(
    origin: Address,
    origin_count: Count,
    origin_type: Datatype,
    result: Address,
    result_count: Count,
    result_type: Datatype,
    rank: c_int,
    displacement: Aint,
    count: Count,
    datatype: Datatype,
    op: Op,
    window: Win,
    mode: impl Mode,
) -> Result {
    Target { rank, displacement, count, datatype, window }.access(mode, |window, place, bytes| {
        let target_type = datatype::get_for(count, datatype)?;
        let space = alike(result_count, result_type, target_type)?.output(result, result_count)?;
        let mut update = Update { previous: start_of(space, bytes)?, ..update(op, target_type, bytes)? };
        if op != NO_OP {
            update.operand = alike(origin_count, origin_type, target_type)?.input(origin, origin_count)?;
            check_fit(update.operand.len(), bytes)?;
            if update.operand.len() < bytes {
                // All of the target is fetched, and only its start is changed.
                let all = update.previous.clone();
                update.previous = all.slice(0, update.operand.len());
                window.raw.accumulate(
                    place,
                    &Update { previous: all, ..self::update(NO_OP, target_type, bytes)? },
                )?;
            }
        }
        Ok(window.raw.accumulate(place, &update)?)
    })
}

pub fn fetch_and_op(
    origin: Address,
    result: Address,
    datatype: Datatype,
    rank: c_int,
    displacement: Aint,
    op: Op,
    window: Win,
) -> Result {
    let target = Target { rank, displacement, count: 1, datatype, window };
    if let Some((datatype, part, offset)) = target.mapped()
        && update_of_one(origin, result, op, datatype)?.try_apply_to_word(part, offset)
    {
        return Ok(());
    }
    target.access(Blocking, move |window, place, _| {
        Ok(window.raw.accumulate(place, &update_of_one(origin, result, op, datatype::get(datatype)?)?)?)
    })
}

#[inline(always)]
fn update_of_one(origin: Address, result: Address, op: Op, datatype: Type) -> Result<Update> {
    let operand = if op == NO_OP { Region::default() } else { datatype.input(origin, 1)? };
    let previous = datatype.output(result, 1)?;
    Ok(Update { operand, previous, ..update(op, datatype, datatype.size_bytes)? })
}

pub fn compare_and_swap(
    origin: Address,
    compare: Address,
    result: Address,
    datatype: Datatype,
    rank: c_int,
    displacement: Aint,
    window: Win,
) -> Result {
    Target { rank, displacement, count: 1, datatype, window }.access(
        Blocking,
        |window, place, element_bytes| {
            let (is_f90_integer, datatype) = (datatype::is_f90_integer(datatype), datatype::get(datatype)?);
            if !datatype.is_basic() && !is_f90_integer || datatype.element.is_some_and(Element::is_floating) {
                fail!(ERR_TYPE, "only a predefined integer, logical or byte can be compared and swapped");
            }
            let update = Update {
                rule: Rule::ReplaceIfEqual,
                element_bytes,
                operand: datatype.input(origin, 1)?,
                comparand: datatype.input(compare, 1)?,
                previous: datatype.output(result, 1)?,
            };
            Ok(window.raw.accumulate(place, &update)?)
        },
    )
}

/// What `op` does to `bytes` of `datatype`, as yet without buffers.
#[inline(always)]
fn update(op: Op, datatype: Type, bytes: usize) -> Result<Update> {
    let rule = match op {
        NO_OP => Rule::Keep,
        REPLACE => Rule::Replace,
        _ => match op::predefined(op) {
            // The datatype of no data may be anything.
            Some(_) if bytes == 0 => Rule::Keep,
            Some(operation) => Rule::Combine(op::kernel(operation, datatype)?),
            None => fail!(ERR_OP, "one-sided calls take only predefined operations"),
        },
    };
    let element_bytes = match rule {
        Rule::Combine(operator) => operator.element_bytes(),
        _ if datatype.is_basic() => datatype.size_bytes,
        _ => {
            let of_values = || datatype.typemap?.signature().value_bytes();
            datatype.element.and_then(|element| element.bytes()).or_else(of_values).unwrap_or(1)
        }
    };
    let [operand, comparand, previous] = Default::default();
    Ok(Update { rule, element_bytes, operand, comparand, previous })
}

/// The type of a buffer that is combined with data of `target_type`.
#[inline(always)]
fn alike(count: Count, datatype: Datatype, target_type: Type) -> Result<Type> {
    let datatype = datatype::get_for(count, datatype)?;
    let is_whole = !target_type.is_basic() || datatype.size_bytes.is_multiple_of(target_type.size_bytes);
    if (datatype.element != target_type.element || !is_whole) && count > 0 && datatype.size_bytes > 0 {
        fail!(ERR_TYPE, "the datatypes of an accumulate must be made of the same predefined one");
    }
    Ok(datatype)
}

#[inline(always)]
fn start_of(space: Region, bytes: usize) -> Result<Region> {
    check_fit(bytes, space.len())?;
    Ok(if bytes < space.len() { space.slice(0, bytes) } else { space })
}

#[inline(always)]
fn check_fit(data_bytes: usize, space_bytes: usize) -> Result {
    if data_bytes > space_bytes {
        fail!(ERR_TRUNCATE, "{data_bytes} bytes do not fit the {space_bytes} that are given for them");
    }
    Ok(())
}
