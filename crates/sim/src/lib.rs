//! Evidence that Shoal is right, gathered without a network.
//!
//! - The [`checker`] proves plans on symbols, for all data and all schedules at once.
//! - The [`reference`](mod@reference) says what each collective must give.
//! - A [`Simulation`] runs the production engine on a seeded [`fabric`] with virtual time.
//! - [`faults`] breaks such simulations on purpose, and holds them to Shoal's promises.
//! - A [`forecast`] runs the same engine without payloads or faults, to time the main job at full size.

mod caller;
pub mod cases;
pub mod checker;
pub mod fabric;
pub mod faults;
pub mod forecast;
pub mod reference;
mod simulation;
pub mod traffic;

pub use caller::{Caller, Pending};
pub use fabric::Damage;
pub use simulation::{Setup, Simulation};
