//! Plain data that every layer above speaks of: the job, groups, requests, errors and limits.

mod config;
mod error;
mod group;
pub mod limits;
mod losses;
mod request;
mod slab_map;

pub use self::config::JobConfig;
pub(crate) use self::error::{Complaint, Finding};
pub use self::error::{Error, ErrorKind};
pub use self::group::Group;
pub(crate) use self::losses::Unattended;
pub(crate) use self::request::{ALL_TASKS, Requests};
pub use self::request::{Outcome, Request};
pub(crate) use self::slab_map::SlabMap;
