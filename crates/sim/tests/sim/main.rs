//! The tests that run the engine in the simulator.
//!
//! They are one program, because every program compiles its own copy of the engine's generic code.
//! `budget.rs` is apart, because it counts allocations with an allocator of its own.
//!
//! Each folder is a subject. A test is long if it is inside a module named `long`: `make test` leaves those to `make long-tests`.

mod collectives;
mod create;
mod failures;
mod links;
mod messages;
mod recovery;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
