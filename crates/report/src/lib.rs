//! Where a job's time went.
//!
//! Each rank fills a [`Series`] for each collective that it repeats, and ends with a [`Summary`] of itself. Summaries
//! merge, in any order, into one of the job, from which come the [`page()`] and the [`trace`]. Nothing here reads a
//! clock or sends a message. `shoal status` shares the judging of [`links`], and the [`units`].

mod histogram;
pub mod limits;
pub mod links;
mod page;
mod series;
mod summary;
#[cfg(test)]
mod tests;
mod timeline;
pub mod units;

pub use page::page;
pub use series::Series;
pub use summary::{Choice, Kind, Occasion, RankTotals, Summary};
pub use timeline::{Span, Timeline, trace};
