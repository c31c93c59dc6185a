//! Messages, requests and threads.

mod datatypes;
mod point_to_point;

#[path = ""]
mod long {
    mod buffer_guards;
    mod cancelled_threads;
    mod halo_budgets;
    mod libfabric;
    mod providers;
    mod requests;
    mod requests_at_disconnect;
    mod requests_at_exit;
    mod threads_and_forks;
    mod unusual_routes;
    mod waiting;
}
