//! Reduction operations.

mod user;

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::Arc;

use shoal::raw::Operator;
use shoal_os::Operation;

use self::user::{Bound, Function, Pointer};
use crate::abi::*;
use crate::comm::Communicator;
use crate::datatype::{self, Type};
use crate::error::{Result, fail};
use crate::handle::Table;

static CREATED: Table<Op, Created> = Table::new(ERR_OP);

/// What a handle from `MPI_Op_create` stands for. Calls keep the function, so the handle may be freed under them.
struct Created {
    function: Function,
    is_commutative: bool,
}

/// An operation on a datatype, and that type, for a call that reduces `count` elements on `comm`.
#[inline(always)]
pub fn resolve(op: Op, handle: Datatype, count: Count, comm: &Communicator) -> Result<(Operator, Type)> {
    let datatype = datatype::get(handle)?;
    match predefined(op) {
        Some(operation) => Ok((Operator::Predefined(kernel(operation, datatype)?), datatype)),
        None => {
            let bound = bind(op, handle)?;
            if count > 0 && comm.size() > 1 {
                bound.require_room()?;
            }
            Ok((Operator::User(Arc::new(bound)), datatype))
        }
    }
}

#[inline]
pub fn predefined(op: Op) -> Option<Operation> {
    Some(match op {
        SUM => Operation::Sum,
        PROD => Operation::Product,
        MIN => Operation::Min,
        MAX => Operation::Max,
        LAND => Operation::LogicalAnd,
        LOR => Operation::LogicalOr,
        LXOR => Operation::LogicalXor,
        BAND => Operation::BitAnd,
        BOR => Operation::BitOr,
        BXOR => Operation::BitXor,
        MINLOC => Operation::MinLoc,
        MAXLOC => Operation::MaxLoc,
        _ => return None,
    })
}

#[inline]
pub fn kernel(operation: Operation, datatype: Type) -> Result<shoal_os::Operator> {
    match datatype.element.and_then(|element| shoal_os::Operator::new(operation, element)) {
        Some(kernel) => Ok(kernel),
        None => fail!(ERR_OP, "{operation:?} is not defined on this datatype"),
    }
}

#[inline(never)]
fn bind(op: Op, datatype: Datatype) -> Result<Bound> {
    if matches!(op, REPLACE | NO_OP) {
        fail!(ERR_OP, "MPI_REPLACE and MPI_NO_OP are for one-sided calls");
    }
    Bound::new(created(op)?.function, datatype)
}

fn created<'call>(op: Op) -> Result<&'call Created> {
    // SAFETY: by the caller's contract no other thread frees it, and no call keeps the reference.
    unsafe { CREATED.get(op) }
}

pub fn op_create(function: Option<impl Pointer>, commute: c_int, op: &Cell<Op>) -> Result {
    let context = crate::adapter::take_context();
    let Some(function) = function else { fail!(ERR_ARG, "the function is a null pointer") };
    op.set(CREATED.insert(Created { function: function.with(context), is_commutative: commute != 0 })?);
    Ok(())
}

pub fn op_free(op: &Cell<Op>) -> Result {
    if predefined(op.get()).is_some() {
        fail!(ERR_OP, "a predefined operation cannot be freed");
    }
    CREATED.remove(op.get())?;
    op.set(OP_NULL);
    Ok(())
}

pub fn op_commutative(op: Op, commute: &Cell<c_int>) -> Result {
    commute.set(c_int::from(match op {
        REPLACE | NO_OP => false,
        _ => predefined(op).is_some() || created(op)?.is_commutative,
    }));
    Ok(())
}

pub fn reduce_local(input: Address, inout: Address, count: Count, handle: Datatype, op: Op) -> Result {
    let datatype = datatype::get(handle)?;
    let (left, right) = (datatype.input(input, count)?, datatype.output(inout, count)?);
    if input == inout && !left.is_empty() {
        fail!(ERR_BUFFER, "the two buffers are the same");
    }
    match predefined(op) {
        Some(operation) => {
            kernel(operation, datatype)?.combine((&left, 0), (&right, 0), (&right, 0), left.len())
        }
        None => bind(op, handle)?.call(input, inout, count as usize),
    }
    Ok(())
}
