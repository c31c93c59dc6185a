//! The Rust API: slices imply type and count, and borrows last as long as the operations that use them.

mod arguments;
mod communicator;
mod data;
mod job;
mod keeping;
mod limits;
mod scope;
mod shipment;
mod vitals;

pub use self::communicator::{Agreement, Communicator};
pub use self::data::{Data, InPlace, Input, Number, Received};
pub use self::job::{Job, init};
pub use self::scope::{Pending, Scope};
pub use self::shipment::Shipment;
pub use self::vitals::Vitals;
