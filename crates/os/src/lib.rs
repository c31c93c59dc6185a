//! What Shoal cannot write in safe Rust: raw and shared memory, arithmetic on it, and a few system calls.
//!
//! This crate knows nothing of ranks, groups or frames.

#![expect(unsafe_code, reason = "this crate exists to hold it")]

pub mod arguments;
mod biased;
mod compression;
mod crc;
pub mod cycles;
pub mod descriptor;
pub mod dry_run;
pub mod elf;
mod file_limit;
pub mod fork;
pub mod gate;
mod hints;
mod huge_pages;
pub mod hwloc;
pub mod launch;
pub mod libfabric;
mod library;
pub mod life;
mod limits;
mod lines;
mod loan;
mod mapped_file;
mod mapping;
pub mod memcheck;
pub mod owner;
pub mod pmix;
pub mod private_socket;
pub mod process;
mod racy;
pub mod range_lock;
mod reduction;
mod region;
pub mod room;
mod scatter;
mod scope;
pub mod segment;
pub mod sentinel;
mod sibling;
pub mod slot;
pub mod socket;
mod splice;
mod token;
mod transfer;
mod uncached;
pub mod unnoticed;
pub mod unwinding;
pub mod warden;

pub use biased::{BiasedGuard, BiasedMutex};
pub use compression::Compressor;
pub use file_limit::with_hard_limit;
pub use hints::Intent;
pub use huge_pages::HugePages;
pub use lines::{Line, Lines};
pub use loan::{Bytes, Loan};
pub use mapped_file::MappedFile;
pub use mapping::drop_with_pages;
pub use racy::RaceFreedom;
pub use reduction::{Element, ExactSum, Operation, Operator};
pub use region::Region;
pub use scatter::{Rule, Runs, Shape, ShapeBuilder, Update};
pub use scope::{Scope, scope};
pub use sibling::Sibling;
pub use splice::Splicer;
pub use token::{Peer, Token};
pub use uncached::store_fence;
