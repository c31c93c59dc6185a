//! The fabric: the engine's only way to memory, other processes and the clock.

mod control;
mod memory;
mod plain;
mod shared_memory;
mod transport;

pub use self::control::Control;
pub use self::memory::{At, Memory};
pub use self::shared_memory::{Counter, ExposedBuffer, Mapped, SharedMemory, Staging, StagingClaim};
pub use self::transport::{BrokenLink, Event, Sources, Transfer, Transport};

/// All four parts together. No method of any of them blocks.
pub trait Fabric: Memory + SharedMemory + Transport<<Self as Memory>::Region> + Control {}

impl<F: SharedMemory + Transport<<F as Memory>::Region> + Control> Fabric for F {}
