//! A node's shared memory: rings of frames, segments, single copies, and waking other processes.

pub(crate) mod bitmap;
mod doorbell;
mod futex;
mod inbox;
pub(crate) mod limits;
mod lookout;
mod node;
mod node_memory;
mod outbox;
mod poll_group;
mod pool;
mod ring;
mod ring_poller;
mod roll;
mod shared_ring;
mod single_copy;
mod staging;
mod store;
mod store_choice;
#[cfg(test)]
mod tests;
mod wake;

// The rings take `fence` and their memory from here, so that the test of interleavings can supply its own.
use std::sync::atomic::fence;

use shoal_os::{Line, Lines, Region};
use shoal_plan::Lane;

pub(crate) use self::doorbell::Doorbell;
pub use self::futex::Futex;
pub(crate) use self::lookout::{Lookout, Rest};
pub(crate) use self::node::Node;
pub(crate) use self::node_memory::slots_in;
pub(crate) use self::single_copy::Withdrawal;
pub(crate) use self::staging::StagingPool;
pub(crate) use self::store::file_size_limit;
use self::store_choice::StoreChoice;

/// In the order of their numbers.
const LANES: [Lane; 2] = [Lane::Small, Lane::Bulk];
