//! What Cartesian and graph topologies have in common.

pub(crate) mod cartesian;
pub(crate) mod graph;

use std::cell::Cell;
use std::ffi::c_int;

use shoal::raw::Signature;
use shoal::raw::topology::{Neighbourhood, Topology};

use crate::abi::*;
use crate::comm::{self, Communicator};
use crate::error::{Result, fail};

/// A topology, with this rank's neighbours worked out once.
pub struct Shape {
    pub topology: Topology,
    /// `None` if the ends of the edges do not pair up, which only a neighbourhood collective minds.
    pub neighbourhood: Option<Neighbourhood>,
}

pub fn shape(comm: &Communicator) -> Result<&Shape> {
    match &comm.shape {
        Some(shape) => Ok(shape),
        None => fail!(ERR_TOPOLOGY, "the communicator has no topology"),
    }
}

/// Makes a communicator of the first `size` ranks of `parent`. The others get the null one. The signature must cover
/// the size.
pub fn create(parent: &Communicator, signature: Signature, size: usize, topology: Topology) -> Result<Comm> {
    let raw = match size == parent.size() {
        true => Some(parent.duplicate_as(signature)?),
        false => parent.split_into(signature, (parent.rank() < size).then_some(0..size))?,
    };
    raw.map_or(Ok(COMM_NULL), |raw| register(parent.child(raw.into()), topology))
}

pub fn register(mut child: Communicator, topology: Topology) -> Result<Comm> {
    let neighbourhood = topology.is_paired().then(|| topology.neighbourhood(child.rank()));
    child.shape = Some(Shape { neighbourhood, topology }.into());
    child.register()
}

/// The rank that [`create`] would give this process.
pub fn place(parent: &Communicator, size: usize) -> c_int {
    if parent.rank() < size { parent.rank() as c_int } else { UNDEFINED }
}

pub fn topo_test(comm: Comm, kind: &Cell<c_int>) -> Result {
    kind.set(match comm::get(comm)?.shape.as_ref().map(|shape| &shape.topology) {
        Some(Topology::Grid(_)) => CART,
        Some(Topology::Graph(_)) => GRAPH,
        Some(Topology::Adjacency(_)) => DIST_GRAPH,
        None => UNDEFINED,
    });
    Ok(())
}
