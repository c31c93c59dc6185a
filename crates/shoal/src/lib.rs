//! Two-level collectives with exact results and bounded failure.
//!
//! ```
//! use shoal::Operation;
//!
//! # fn main() -> shoal::Result<()> {
//! let job = shoal::init()?;
//! let world = job.world();
//!
//! let rows = vec![world.rank() as f64; 192 * world.size()];
//! let mut columns = vec![0.0; rows.len()];
//! let step_s = world.scope(|scope| {
//!     // The transpose goes on until the scope ends, and other calls pass it.
//!     scope.alltoall(&rows, &mut columns)?;
//!     world.allreduce_one(0.5 + world.rank() as f64, Operation::Min)
//! })?;
//! assert_eq!((step_s, columns[0]), (0.5, 0.0));
//!
//! job.finalize()
//! # }
//! ```
//!
//! Start it with `shoal run`, or any launcher that speaks PMI-1. Begin reading at [`Communicator`].

mod api;
pub mod datatype;
pub mod diagnose;
mod error;
pub mod init;
pub mod link;
pub mod progress;
pub mod raw;
mod shm;

pub use shoal_engine::{Backlog, Error as Failure, ErrorKind as FailureKind};
pub use shoal_os::Operation;
pub use shoal_plan::{Layout, Machine, Rank};
pub use shoal_transport::{control, directory, emulation};
pub use shoal_wire::Envelope;

pub use crate::api::{
    Agreement, Communicator, Data, InPlace, Input, Job, Number, Pending, Received, Scope, Shipment, Vitals,
    init,
};
pub use crate::error::{Error, Result};

/// The sockets on which processes listen, for the launcher and its tools.
pub mod net {
    pub use shoal_transport::net::{Carrier, Endpoint, Losses, SocketOptions, accept_queues, listeners};
    pub(crate) use shoal_transport::net::{Network, NetworkSetup};
    pub use shoal_transport::ofi::{Adapter, Device, Unavailable, Wish, adapters};
}

/// A message's tag, below 2³¹.
pub type Tag = u32;
