//! Reductions on scattered regions: a piece at a time is packed, reduced and unpacked.

use super::Operator;
use crate::Region;
use crate::limits::STAGED_BYTES;

type Place<'a> = (&'a Region, usize);

impl Operator {
    #[inline(never)]
    pub(super) fn combine_staged(&self, left: Place, right: Place, to: Place, bytes: usize) {
        let piece_bytes = self.piece_bytes(1).min(bytes);
        let stage = Region::zeroed(2 * piece_bytes);
        for (done, bytes) in pieces(bytes, piece_bytes) {
            let [left, right] = [(left, 0), (right, piece_bytes)].map(|((region, offset), place)| {
                if !region.is_scattered() {
                    return (region, offset + done);
                }
                region.copy_to(offset + done, &stage, place, bytes);
                (&stage, place)
            });
            self.combine(left, right, (&stage, 0), bytes);
            stage.copy_to(0, to.0, to.1 + done, bytes);
        }
    }

    #[inline(never)]
    pub(super) fn fold_staged(&self, first: Place, stride: usize, count: usize, to: Place, bytes: usize) {
        let staged_rows = if first.0.is_scattered() { count } else { 1 };
        let piece_bytes = self.piece_bytes(staged_rows).min(bytes);
        let stage = Region::zeroed(staged_rows * piece_bytes);
        for (done, bytes) in pieces(bytes, piece_bytes) {
            if first.0.is_scattered() {
                for row in 0..count {
                    first.0.copy_to(first.1 + row * stride + done, &stage, row * piece_bytes, bytes);
                }
                self.fold((&stage, 0), piece_bytes, count, (&stage, 0), bytes);
            } else {
                self.fold((first.0, first.1 + done), stride, count, (&stage, 0), bytes);
            }
            stage.copy_to(0, to.0, to.1 + done, bytes);
        }
    }

    /// Whole elements, so that `rows` of them are about as much as is staged at once.
    fn piece_bytes(&self, rows: usize) -> usize {
        STAGED_BYTES.div_ceil(rows).next_multiple_of(self.element_bytes().max(1))
    }
}

/// The offset and size of each piece.
fn pieces(bytes: usize, piece_bytes: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..bytes).step_by(piece_bytes.max(1)).map(move |done| (done, piece_bytes.min(bytes - done)))
}
