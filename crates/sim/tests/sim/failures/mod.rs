//! How a failure is found, and how soon each call reports it.

mod finalizing;
mod many_stalls;
mod sendrecv_peers;
mod ten_seconds;

#[path = ""]
mod long {
    mod absent_members;
    mod full_views;
    mod hundreds_of_nodes;
    mod many_communicators;
    mod soak;
    mod waiting_crowds;
}
