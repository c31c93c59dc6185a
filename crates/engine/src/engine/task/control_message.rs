//! Control messages: point-to-point messages that the engine itself writes and reads.

use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_wire::{At, Buffer, Fabric};

use crate::engine::Engine;

/// A buffer in which to receive a control message.
pub(crate) fn blank<F: Fabric>(engine: &mut Engine<F>, bytes: usize) -> Buffer<F::Region> {
    Buffer { memory: engine.worker.fabric.allocate(bytes), bytes }
}

/// Encodes `news` as a control message.
pub(crate) fn of<F: Fabric>(engine: &mut Engine<F>, news: &impl Serialize) -> Buffer<F::Region> {
    let bytes = postcard::to_allocvec(news).expect("a vector has room");
    let control_message = blank(engine, bytes.len());
    engine.worker.fabric.write(At(&control_message.memory, 0), &bytes);
    control_message
}

/// Decodes a control message. `None` if it is of another kind.
pub(crate) fn read<F: Fabric, T: DeserializeOwned>(
    engine: &mut Engine<F>,
    control_message: &Buffer<F::Region>,
) -> Option<T> {
    let mut bytes = vec![0; control_message.bytes];
    engine.worker.fabric.read(At(&control_message.memory, 0), &mut bytes);
    postcard::from_bytes(&bytes).ok()
}
