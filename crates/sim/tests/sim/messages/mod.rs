//! Matching, order, and the end of a wait for a message.

mod bundles;
mod cancelling;
mod credit;
mod datagrams;
mod deadlines;
mod deadlocks;
mod freed_receives;
mod idle_receives;
mod lanes;
mod long_halos;
mod matching;
mod ordering;
mod requests_at_exit;
