//! Waits that do not end: finding out why, and failing those that never will.
//!
//! A rank keeps no clock on any peer. Its node's [agent](shoal_agent) does, and the rank acts on the agent's
//! [view](shoal_agent::control::View). It sends only [answers](crate::worker::Answer) and the queries that the agent has no
//! room for. docs/design/failures.md specifies both sides, and `comm/stalled_waits.rs` has each communicator's part.
//!
//! | Module | Does |
//! |---|---|
//! | [`view`] | Applies the view, and keeps the rank's report up to date |
//! | [`needed_links`] | Has the links of stalled waits tested before any data crosses them |
//! | [`answers`] | Tells those who wait for this rank that it will never come |
//! | [`overflow`] | Asks by the channels what the agents have no room for |
//! | [`deadlines`] | Ends waits for messages that last too long |
//! | [`deadlocks`] | Proves that a wait can never end, or only with a request whose peer has left |
//! | [`long_lists`] | Finds failures among more requests than a wait can watch |

mod answers;
mod deadlines;
mod deadlocks;
mod long_lists;
mod needed_links;
mod overflow;
mod view;

pub(crate) use self::answers::{Answers, in_turns};
pub use self::long_lists::Samples;
pub(crate) use self::overflow::Overflow;
pub use self::view::Membership;
