//! Evidence that Shoal is right, gathered without a network.
//!
//! The [`checker`] proves plans on symbols, for all data and all schedules at once.

pub mod checker;
