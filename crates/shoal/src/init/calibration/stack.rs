//! Steadying what was measured between nodes, according to what moves the data.

use super::limits::{
    CORE_SPREAD, HOP_SPREAD, USUAL_MESSAGE_NS, USUAL_RDMA_BYTES_PER_MS, USUAL_RDMA_MESSAGE_NS,
    USUAL_SOCKET_BYTES_PER_MS,
};
use super::timing::unless_unusual;

/// What does the work of sending.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stack {
    Kernel,
    Adapter,
}

impl Stack {
    /// libfabric's software providers go through the kernel, and show that by what a message costs.
    pub fn new(has_rdma: bool, message_ns: usize) -> Self {
        if has_rdma && message_ns <= CORE_SPREAD * USUAL_RDMA_MESSAGE_NS {
            Self::Adapter
        } else {
            Self::Kernel
        }
    }

    pub fn message_ns(self, measured: usize) -> usize {
        unless_unusual(if self == Self::Kernel { USUAL_MESSAGE_NS } else { USUAL_RDMA_MESSAGE_NS }, measured)
    }

    pub fn socket_bytes_per_ms(self, measured: usize) -> usize {
        unless_unusual(
            if self == Self::Kernel { USUAL_SOCKET_BYTES_PER_MS } else { USUAL_RDMA_BYTES_PER_MS },
            measured,
        )
    }

    /// Much of an adapter's hop is on the bus and the wire, however short it is.
    pub fn hop_ns(self, measured: usize, message_ns: usize) -> usize {
        if self == Self::Kernel && measured <= HOP_SPREAD * message_ns {
            message_ns
        } else {
            measured.max(message_ns)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn steadied(has_rdma: bool, [hop_ns, message_ns]: [usize; 2]) -> [usize; 2] {
        let stack = Stack::new(has_rdma, message_ns);
        [stack.hop_ns(hop_ns, stack.message_ns(message_ns)), stack.message_ns(message_ns)]
    }

    #[test]
    fn an_adapters_short_hop_is_not_taken_for_a_lucky_one_of_the_kernel() {
        assert_eq!(steadied(true, [2000, 1400]), [2000, 1000]);
        assert_eq!(steadied(true, [3000, 2600]), [3000, 1000]);
        assert_eq!(steadied(false, [3000, 2600]), [10_000; 2]);
        assert_eq!(steadied(true, [14_000, 12_000]), [10_000; 2]);
    }
}
