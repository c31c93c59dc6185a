//! What Shoal cannot write in safe Rust: raw and shared memory, arithmetic on it, and a few system calls.
//!
//! This crate knows nothing of ranks, groups or frames.

#![expect(unsafe_code, reason = "this crate exists to hold it")]

pub mod arguments;
mod biased;
pub mod bookmarks;
mod crc;
pub mod cycles;
pub mod descriptor;
pub mod dry_run;
pub mod exit;
mod file_limit;
pub mod files;
pub mod fork;
mod fork_safe_list;
mod fortran_runtime;
pub mod fortran_units;
pub mod freed;
pub mod guest_book;
mod hints;
pub mod hwloc;
mod interception;
pub mod jump;
pub mod launch;
pub mod libfabric;
mod library;
pub mod life;
mod limits;
mod lines;
mod loan;
mod mapped_file;
mod mapping;
pub mod missing_input;
pub mod offspring;
pub mod open_files;
pub mod own_libraries;
mod piped_input;
pub mod pmix;
pub mod private_socket;
pub mod process;
pub mod quarantine;
mod racy;
pub mod range_lock;
mod reduction;
mod region;
pub mod room;
mod scatter;
mod scope;
pub mod segment;
mod sibling;
pub mod socket;
mod splice;
mod token;
mod transfer;
mod tripwire;
pub mod unbuffering;
mod uncached;
mod unit_watch;
pub mod unnoticed;
pub mod unwinding;

pub use biased::{BiasedGuard, BiasedMutex};
pub use hints::Intent;
pub use lines::{Line, Lines};
pub use loan::Loan;
pub use mapped_file::MappedFile;
pub use mapping::drop_with_pages;
pub use racy::RaceFreedom;
pub use reduction::{Element, Operation, Operator};
pub use region::Region;
pub use scatter::{Rule, Runs, Shape, ShapeBuilder, Update};
pub use scope::{Scope, scope};
pub use sibling::Sibling;
pub use splice::Splicer;
pub use token::{Peer, Token};
pub use uncached::store_fence;
