//! Steadying what was measured between nodes, according to what moves the data.

use super::limits::{HOP_SPREAD, USUAL_MESSAGE_NS, USUAL_SOCKET_BYTES_PER_MS};
use super::timing::unless_unusual;

/// What does the work of sending.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stack {
    Kernel,
    /// Adapters differ too much to have usual figures, so every measurement counts.
    Adapter,
}

impl Stack {
    pub fn new(has_rdma: bool) -> Self {
        if has_rdma { Self::Adapter } else { Self::Kernel }
    }

    pub fn message_ns(self, measured: usize) -> usize {
        if self == Self::Kernel { unless_unusual(USUAL_MESSAGE_NS, measured) } else { measured }
    }

    pub fn socket_bytes_per_ms(self, measured: usize) -> usize {
        if self == Self::Kernel { unless_unusual(USUAL_SOCKET_BYTES_PER_MS, measured) } else { measured }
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

    fn steadied(stack: Stack, [hop_ns, message_ns, bytes_per_ms]: [usize; 3]) -> [usize; 3] {
        let message_ns = stack.message_ns(message_ns);
        [stack.hop_ns(hop_ns, message_ns), message_ns, stack.socket_bytes_per_ms(bytes_per_ms)]
    }

    #[test]
    fn an_adapters_costs_are_those_that_were_measured() {
        for measured in [[2000, 400, 12_500_000], [3000, 2600, 5_000_000], [14_000, 6300, 2_000_000]] {
            assert_eq!(steadied(Stack::Adapter, measured), measured);
        }
        assert_eq!(steadied(Stack::Kernel, [3000, 2600, 5_000_000]), [10_000, 10_000, 4_000_000]);
    }
}
