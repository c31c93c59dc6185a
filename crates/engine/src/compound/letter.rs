//! Messages that the engine itself writes and reads.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{At, Buffer, Engine, Fabric};

/// Room to receive one.
pub(super) fn blank<F: Fabric>(engine: &mut Engine<F>, bytes: usize) -> Buffer<F::Memory> {
    Buffer { memory: engine.host.fabric.allocate(bytes), bytes }
}

/// One to send.
pub(super) fn of<F: Fabric>(engine: &mut Engine<F>, news: &impl Serialize) -> Buffer<F::Memory> {
    let bytes = postcard::to_allocvec(news).expect("a vector has room");
    let letter = blank(engine, bytes.len());
    engine.host.fabric.write(At(&letter.memory, 0), &bytes);
    letter
}

/// None if it is of another kind.
pub(super) fn read<F: Fabric, T: DeserializeOwned>(
    engine: &mut Engine<F>,
    letter: &Buffer<F::Memory>,
) -> Option<T> {
    let mut bytes = vec![0; letter.bytes];
    engine.host.fabric.read(At(&letter.memory, 0), &mut bytes);
    postcard::from_bytes(&bytes).ok()
}
