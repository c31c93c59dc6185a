//! The vocabulary that Shoal's engine, agent and transport share: names, frames, failures, and the [`Fabric`].
//!
//! Nothing here has a protocol's state.

mod crc;
mod creation;
mod fabric;
mod failure;
mod frame;
mod ids;
pub mod limits;
mod message;
mod peer_map;
mod range_set;
mod signature;
mod tags;

pub use crc::{ChecksumJoiner, checksum, extend_checksum, join_checksums};
pub use creation::{FailedCreate, Origin, Place, RollCall, Title};
pub use fabric::{
    At, BrokenLink, Compressed, Control, Counter, Event, ExposedBuffer, Fabric, LinkHealth, Mapped, Memory,
    SharedMemory, Sources, Staging, StagingClaim, Thresholds, Transfer, Transport,
};
pub use failure::{Cause, Failure};
pub use frame::{CollFrame, FaultFrame, Frame, FromReceiver, FromSender, HEADER_BYTES, Header, RmaFrame};
pub use ids::{CommId, Process, digest_words};
pub use message::{Buffer, BufferGuard, Envelope};
pub use peer_map::{PeerMap, cache_place};
pub use range_set::RangeSet;
pub use signature::{Purpose, Signature, hash};
pub use tags::{
    FIRST_OWN_TAG, Tag, WindowMessage, channel_tag, create_tag, exchange_tag, invitation_tag, matched_part,
};
