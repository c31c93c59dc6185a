//! A rank's side of failure handling. A rank keeps no clock on any peer and sends no control traffic: its
//! node's [agent](shoal_agent) does both, and the rank acts on the agent's
//! [view](shoal_agent::control::View). docs/design/failures.md specifies both sides.
//!
//! | Module | Does | |---|---|
//! | [`view`] | Applies the view, and keeps the rank's report up to date |
//! | [`error_state`] | Closes a communicator, ends its calls and announces its error |
//! | [`stalled_waits`] | Fails waits for the unreachable, and asks the rest why they have not come |
//! | [`needed_links`] | Has the links of stalled waits tested before any data crosses them |
//! | [`answers`] | Tells those who wait for this rank that it will never come |
//! | [`overflow`] | Asks by the channels what the agents have no room for |
//! | [`recovery`] | Revokes, agrees, shrinks and rebuilds |
//! | [`queued_agrees`] | Decides several agrees at once |
//! | [`no_quorum`] | Keeps an agreement open through an outage, though its call has failed |
//! | [`repeats`] | Refuses a repeated call that might get another's result |
//! | [`futility`] | Ends a loop of recovery that a broken link keeps going |
//! | [`revocations`] | Repeats a revocation for members that may have missed it |
//! | [`deadlines`] | Ends waits for messages that last too long |
//! | [`deadlocks`] | Proves that a wait can end only with a request whose peer has left |
//! | [`departure`] | Proves that a departed member never entered a stalled collective |
//! | [`stalemate`] | Proves that no request to or from a departed member can end |
//! | [`long_lists`] | Finds failures among more requests than a wait can watch |
//! | [`spares`] | Brings standbys into a rebuilt communicator |
//! | [`rollback`] | Revokes everything, for a program that goes back to a checkpoint |
//! | [`given_up`] | Notes the peers whose messages may have been lost |
//! | [`ending`] | Finalizes and aborts |

mod answers;
mod deadlines;
mod deadlocks;
pub(crate) mod departure;
mod ending;
pub(crate) mod error_state;
mod futility;
mod given_up;
mod long_lists;
mod needed_links;
mod newcomers;
mod no_quorum;
mod overflow;
mod queued_agrees;
mod recovery;
mod repeats;
mod revocations;
mod rollback;
mod spares;
pub(crate) mod stalemate;
pub(crate) mod stalled_waits;
mod view;

pub(crate) use self::answers::{Answer, Answers};
pub(crate) use self::deadlines::MessageDeadlines;
pub(crate) use self::deadlocks::{DeadlockProbeName, DeadlockProbes};
pub(crate) use self::futility::Outages;
pub use self::long_lists::Samples;
pub(crate) use self::no_quorum::Unclaimed;
pub(crate) use self::overflow::Overflow;
pub(crate) use self::recovery::Agreements;
pub(crate) use self::revocations::Revocations;
pub use self::rollback::Backlog;
pub(crate) use self::spares::Spares;
pub use self::view::Membership;
