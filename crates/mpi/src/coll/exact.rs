//! A sum whose bits do not depend on how its terms are divided among the ranks.

use std::cell::Cell;

use shoal_os::{Element, ExactSum};

use crate::abi::*;
use crate::error::{Result, fail};
use crate::{comm, datatype};

pub fn exact_sum(terms: Address, count: Count, datatype: Datatype, sum: &Cell<f64>, comm: Comm) -> Result {
    let comm = comm::get(comm)?;
    if comm.is_inter() {
        fail!(ERR_COMM, "an exact sum needs an intracommunicator");
    }
    let datatype = datatype::get_for(count, datatype)?;
    let terms = datatype.input(terms, count)?;
    if datatype.element != Some(Element::F64) && !terms.is_empty() {
        fail!(ERR_TYPE, "the datatype must be of doubles alone, such as MPI_DOUBLE or MPI_REAL8");
    }
    let mut exact = ExactSum::of(&terms);
    comm.add_up_exactly(&mut exact)?;
    sum.set(exact.rounded());
    Ok(())
}
