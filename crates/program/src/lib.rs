//! All that reaches into the program's own state: its output when it ends, its files and Fortran units, its signals, its
//! children and its stores. Little of that has an interface, so this crate reads the insides of other runtimes.
//!
//! It is kept from growing by one rule: *a new case gets a clear refusal, and never a new detector.*

#![expect(unsafe_code, reason = "the program's state has no safe interface")]

pub mod beginning;
pub mod exit;
pub mod files;
mod foreign_units;
mod fork_safe_list;
mod fortran_runtime;
mod fortran_units;
pub mod freed;
pub mod guest_book;
mod interception;
mod limits;
pub mod missing_input;
pub mod offspring;
mod open_files;
pub mod own_libraries;
pub mod quarantine;
pub mod relay;
pub mod unbuffering;
pub mod waits;
