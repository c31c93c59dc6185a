//! Calls that make a communicator.

mod after_recovery;
mod forgotten_groups;
mod invalid_arguments;
mod under_faults;

#[path = ""]
mod long {
    mod partial_failures;
    mod random_series;
    mod stalled_calls;
}
