//! Which way the blocks from one node to another take. Both nodes have the same [`Tally`] of them, and so choose alike.
//!
//! The [direct route](crate::direct) saves two copies, but costs a message for each block, and leaves a rank that gets
//! most of the data with most of the work. On the staged route its neighbours read the sockets for it. See journal/uneven.md.

/// A block of this size is always worth a message, a grant and an acknowledgement of its own.
pub(super) const LEAST_DIRECT_BYTES: usize = 32 << 10;

/// A smaller block goes directly if it has this much for each message that a rank then sends to the other node.
const BYTES_PER_MESSAGE: usize = 4 << 10;

/// A rank reads less than this from its sockets sooner than others could hand it over.
const LEAST_SHARED_BYTES: usize = 128 << 10;

/// How a run travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    Direct,
    /// Through leaders, among whom this local rank of the receiving node is not.
    Staged {
        spared: Option<usize>,
    },
}

/// Sums over the blocks from one node to another.
pub(super) struct Tally {
    pub bytes: usize,
    /// Those that are not empty.
    pub blocks: usize,
    /// The sum of the receivers' [weights](weight).
    pub weight: [u64; 2],
}

/// The square of the KiB that a receiver gets, and that times its local number. Where one receiver gets most of the
/// data, the sums of these show it, and their quotient names it.
pub(super) fn weight(local: usize, bytes: u64) -> [u64; 2] {
    let square = (bytes >> 10).min(1 << 23).pow(2);
    [square, square * local as u64]
}

impl Tally {
    /// The route between nodes with so many ranks.
    pub fn route(&self, senders: usize, receivers: usize) -> Route {
        let Self { bytes, blocks, weight: [squares, moment] } = *self;
        // With few blocks, the receiver's neighbours are likely to be as busy with other nodes.
        let is_lopsided = bytes >= LEAST_SHARED_BYTES
            && 2 * blocks > senders * receivers
            && 2 * weight(0, bytes as u64)[0] < squares * receivers as u64;
        let least_bytes = LEAST_DIRECT_BYTES.min(BYTES_PER_MESSAGE * blocks / senders.max(receivers));
        if is_lopsided {
            Route::Staged { spared: Some(((moment + squares / 2) / squares) as usize) }
        } else if bytes > blocks * least_bytes.max(BYTES_PER_MESSAGE) {
            Route::Direct
        } else {
            Route::Staged { spared: None }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The route between nodes of four, given the KiB for each receiver.
    fn route(blocks: usize, kib: [u64; 4]) -> Route {
        let sum = |half: usize| (0..4).map(|local| weight(local, kib[local] << 10)[half]).sum();
        Tally { bytes: (kib.iter().sum::<u64>() << 10) as usize, blocks, weight: [sum(0), sum(1)] }
            .route(4, 4)
    }

    #[test]
    fn few_or_large_blocks_go_directly_unless_one_rank_gets_most_of_them() {
        assert_eq!(route(16, [900, 1000, 1100, 1000]), Route::Direct);
        assert_eq!(route(3, [0, 9, 20, 12]), Route::Direct);
        assert_eq!(route(1, [0, 4000, 0, 0]), Route::Direct);
        assert_eq!(route(16, [20, 20, 20, 20]), Route::Staged { spared: None });
        assert_eq!(route(0, [0; 4]), Route::Staged { spared: None });
        assert_eq!(route(16, [60, 50, 1400, 70]), Route::Staged { spared: Some(2) });
    }
}
