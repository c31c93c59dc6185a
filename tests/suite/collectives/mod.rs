//! Collectives, their operations and their costs.

mod against_reference;
mod compression;
mod exact_sum;
mod reductions;
mod tidal_model;
mod topologies;
mod uneven_counts;

#[path = ""]
mod long {
    mod call_costs;
    mod emulated_links;
    mod gather_scatter_scan;
    mod mismatches;
    mod random_mixes;
    mod scaling;
    mod user_operations;
}
