//! Plans under the checker, and the engine that runs them.

mod compound_requests;
mod crowded_cores;
mod forecast;
pub mod mismatches;
mod plans;
mod planted_bugs;
mod single_copy;
mod transposes;
mod uncached_copies;
mod uneven_counts;

#[path = ""]
mod long {
    mod conformance;
}
