//! Compressing bulk frames for other nodes, where the link would take longer over the saved bytes than the cores take to save them.
//!
//! The sender decides for each frame, from a sample of it, and nothing above the worker knows. The frame's checksum is of what
//! crosses the link, so channels repair it like any other. The compressed form has the checksum of the original inside it.

use shoal_plan::limits::MESSAGE_BYTES;
use shoal_plan::{Lane, Machine};
use shoal_wire::{At, Buffer, CollFrame, Fabric, Frame, Header};

use super::Worker;
use crate::base::limits::{CODED_BYTES_PER_MS, COMPRESSED_FRAME_BYTES, LEAST_SAVING_ONE_IN};

/// A frame in another form. Its payload is to be [recycled](Worker::recycle).
pub(crate) struct Recoded<M> {
    pub header: Header,
    pub payload: Buffer<M>,
}

impl<F: Fabric> Worker<F> {
    /// The compressed form of a frame, if that is worth sending.
    #[inline(always)]
    pub(super) fn compress(
        &mut self,
        lane: Lane,
        header: &Header,
        payload: At<F::Region>,
    ) -> Option<Recoded<F::Region>> {
        if lane != Lane::Bulk || header.length() < COMPRESSED_FRAME_BYTES {
            return None;
        }
        self.compress_bulk(header, payload)
    }

    #[inline(never)]
    fn compress_bulk(&mut self, header: &Header, payload: At<F::Region>) -> Option<Recoded<F::Region>> {
        let (bytes, machine) = (header.length(), &self.config.machine);
        let most_bytes = most_bytes(machine, sharing_cores(machine, header), bytes)?;
        let room = self.spare_buffer(bytes);
        let compressed = self.fabric.compress(payload, bytes, &room.memory, most_bytes);
        // If the program has changed a zero-copy payload, the frame goes as it is, and the transport reports that.
        match compressed.filter(|it| [0, it.checksum].contains(&header.payload_checksum)) {
            Some(compressed) => Some(Recoded { header: header.compressed(compressed.bytes), payload: room }),
            None => {
                self.recycle(room);
                None
            }
        }
    }

    /// The original of a compressed frame, unless it fails its checksum.
    pub fn expand(&mut self, header: &Header, payload: At<F::Region>) -> Option<Recoded<F::Region>> {
        let bytes =
            self.fabric.expanded_bytes(payload, header.length()).filter(|&bytes| bytes <= MESSAGE_BYTES)?;
        let room = self.spare_buffer(bytes);
        let Some(checksum) = self.fabric.expand(payload, header.length(), &room.memory, bytes) else {
            self.recycle(room);
            return None;
        };
        Some(Recoded { header: header.expanded(bytes, checksum), payload: room })
    }
}

/// How many cores share the coding of what a link carries. In a transpose all of a node's do, with half of their time. Any
/// other frame may be all that its receiver waits for.
fn sharing_cores(machine: &Machine, header: &Header) -> usize {
    match Frame::decode(header) {
        Some(Frame::Coll(CollFrame::Data { signature, .. })) if signature.is_all_to_all() => {
            (machine.node_ranks / machine.crowding / 2).max(1)
        }
        _ => 1,
    }
}

/// The longest compressed form of `bytes` that repays its coding. `None` if the link is too fast for any.
fn most_bytes(machine: &Machine, cores: usize, bytes: usize) -> Option<usize> {
    let carried_meanwhile = bytes.saturating_mul(machine.link_bytes_per_ms) / (cores * CODED_BYTES_PER_MS);
    bytes.checked_sub(carried_meanwhile.max(bytes / LEAST_SAVING_ONE_IN)).filter(|&most| most > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_faster_link_needs_a_greater_saving_or_more_cores() {
        let most = |gbit: usize, cores| {
            most_bytes(&Machine { link_bytes_per_ms: gbit * 125_000, ..Machine::default() }, cores, 1600)
        };
        assert_eq!([most(1, 1), most(1, 64)], [Some(1500); 2]);
        assert!(most(10, 1) < most(10, 4) && most(10, 4) < most(10, 64));
        assert_eq!(most(100, 1), None);
        assert!(most(100, 32) > Some(1600 * 10 / 17));
    }
}
