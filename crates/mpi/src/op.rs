//! Reduction operations.

use shoal::raw::Operator;
use shoal_os::Operation;

use crate::abi::*;
use crate::datatype::Type;
use crate::error::{Result, fail};
use crate::handle::invalid;

#[inline]
pub fn operator(op: Op, datatype: Type) -> Result<Operator> {
    let operation = match op {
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
        REPLACE | NO_OP => fail!(ERR_OP, "MPI_REPLACE and MPI_NO_OP are for one-sided calls"),
        _ => return Err(invalid(ERR_OP, op)),
    };
    match datatype.element.and_then(|element| shoal_os::Operator::new(operation, element)) {
        Some(kernel) => Ok(Operator::Predefined(kernel)),
        None => fail!(ERR_OP, "{operation:?} is not defined on this datatype"),
    }
}
