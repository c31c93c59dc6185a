//! The tests that run the engine in the simulator, one module for each subject.
//!
//! They are one program, because every program compiles its own copy of the engine's generic code.
//! `budget.rs` is apart, because it counts allocations with an allocator of its own.

mod absences;
mod cancelling;
mod compounds;
mod conformance;
mod crowds;
mod damage;
mod deadlines;
mod deadlocks;
mod detours;
mod dialogues;
mod draining;
mod exiting;
mod extremes;
mod faults;
mod finalizing;
mod forecast;
mod forgotten;
mod founding;
mod futility;
mod generations;
mod idle_links;
mod idle_receives;
mod in_a_row;
mod joins;
mod links;
mod loans;
mod many_stalls;
mod matching;
mod messages;
mod miscarriages;
mod mismatches;
mod multitudes;
mod outages;
mod overlaps;
mod plans;
mod planted_bugs;
mod recoveries;
mod reminders;
mod renewals;
mod retries;
mod roll_calls;
mod spares;
mod succession;
mod swaps;
mod ten_seconds;
mod transposes;
mod uncached;
mod uneven;
mod votes;
mod weather;
mod welcomes;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
