//! The fabric: the engine's only way to memory, other processes and the clock.

mod control;
mod link_health;
mod memory;
mod plain;
mod shared_memory;
mod transport;

pub use self::control::Control;
pub use self::link_health::{BrokenLink, LinkHealth};
pub use self::memory::{At, Compressed, Memory};
pub use self::shared_memory::{
    Counter, ExposedBuffer, Mapped, SharedMemory, Staging, StagingClaim, Thresholds,
};
pub use self::transport::{Event, Sources, Transfer, Transport};

/// All five parts together. No method of any of them blocks.
pub trait Fabric: Memory + SharedMemory + Transport<<Self as Memory>::Region> + LinkHealth + Control {}

impl<F: SharedMemory + Transport<<F as Memory>::Region> + LinkHealth + Control> Fabric for F {}
