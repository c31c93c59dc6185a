//! The flight recorder: each process's recent calls, kept where its neighbours can read them after its death.
//!
//! A process has a [`Slot`] in its node's shared memory. Its [`Recorder`] writes there under the engine's lock, so
//! there is one writer however many threads call. Readers take no lock, and the writer never learns of them.

mod call_kind;
mod clock;
pub(crate) mod limits;
mod ranges;
mod slot;
#[cfg(test)]
mod tests;
mod writer;

pub use shoal_wire::{CommId, Signature};

pub use self::call_kind::CallKind;
pub use self::clock::now;
pub use self::ranges::in_ranges;
pub use self::slot::{History, Record, Slot, Totals};
pub use self::writer::{Recorder, Ticket};
