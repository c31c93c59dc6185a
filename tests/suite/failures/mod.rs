//! How a failure is found, and which calls report it.

#[path = ""]
mod long {
    mod compound_calls;
    mod cut_off_ranks;
    mod deadlines;
    mod finalizing;
    mod left_out;
    mod node_agent;
    mod shrink_and_agree;
}
