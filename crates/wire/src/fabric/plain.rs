//! The plainest answers that a fabric can give.

/// Implements the named methods of a [`Fabric`](crate::Fabric) in the plainest way, for a test or a forecast that has no use
/// for them. The traits have no defaults, since a fabric that took one unawares would never test the engine's other paths.
#[macro_export]
macro_rules! plain_answers {
    (tidy) => {
        fn tidy(&mut self) {}
    };
    (copy_uncached) => {
        fn copy_uncached(&mut self, from: $crate::At<Self::Region>, to: $crate::At<Self::Region>, bytes: usize) {
            self.copy(from, to, bytes);
        }
    };
    (store_fence) => {
        fn store_fence(&mut self) {}
    };
    (is_fragmented) => {
        fn is_fragmented(&self, _memory: &Self::Region) -> bool {
            false
        }
    };
    (has_sparse_runs) => {
        fn has_sparse_runs(&self, _memory: &Self::Region) -> bool {
            false
        }
    };
    (extend_checksum) => {
        fn extend_checksum(&mut self, sum: u32, from: $crate::At<Self::Region>, bytes: usize) -> u32 {
            let mut range = vec![0; bytes];
            self.read(from, &mut range);
            $crate::extend_checksum(sum, &range)
        }
    };
    (copy_and_checksum) => {
        fn copy_and_checksum(
            &mut self,
            sum: u32,
            from: $crate::At<Self::Region>,
            to: $crate::At<Self::Region>,
            bytes: usize,
            _is_uncached: bool,
        ) -> u32 {
            self.copy(from, to, bytes);
            self.extend_checksum(sum, to, bytes)
        }
    };
    (compression) => {
        fn compress(&mut self, _from: $crate::At<Self::Region>, _bytes: usize, _to: &Self::Region, _most_bytes: usize) -> Option<$crate::Compressed> {
            None
        }
        fn expanded_bytes(&mut self, _from: $crate::At<Self::Region>, _bytes: usize) -> Option<usize> {
            None
        }
        fn expand(&mut self, _from: $crate::At<Self::Region>, _bytes: usize, _to: &Self::Region, _expanded_bytes: usize) -> Option<u32> {
            None
        }
    };
    (is_scattered) => {
        fn is_scattered(&self, _memory: &Self::Region) -> bool {
            false
        }
    };
    (is_empty) => {
        fn is_empty(&self, _memory: &Self::Region) -> bool {
            false
        }
    };
    (copy_back) => {
        fn copy_back(&mut self, _copy: &Self::Region, _buffer: &Self::Region, _bytes: usize) {
            unreachable!("this fabric makes no such copies")
        }
    };
    (map_segment) => {
        fn map_segment(
            &mut self,
            (segment, _key): (&Self::Region, u64),
            offset: usize,
            bytes: usize,
        ) -> std::io::Result<$crate::Mapped<Self::Region>> {
            Ok($crate::Mapped { memory: segment.clone(), offset, bytes })
        }
    };
    (lease_staging) => {
        fn lease_staging(
            &mut self,
            _note: $crate::At<Self::Region>,
            _claim: $crate::StagingClaim,
        ) -> std::io::Result<Option<$crate::Staging<Self::Region>>> {
            Ok(None)
        }
    };
    (end_lease) => {
        fn end_lease(&mut self, _staging: $crate::Staging<Self::Region>) {}
    };
    (is_leased) => {
        fn is_leased(&self, _claim: $crate::StagingClaim) -> bool {
            false
        }
    };
    (signal_strand) => {
        fn signal_strand(&mut self, at: $crate::At<Self::Region>, counter: $crate::Counter, _strand: usize) {
            self.signal(at, counter);
        }
    };
    (book_link) => {
        fn book_link(&mut self, _time: std::time::Duration, _most: std::time::Duration) -> std::time::Duration {
            std::time::Duration::ZERO
        }
    };
    (count_leading) => {
        fn count_leading(
            &mut self,
            _first: $crate::At<Self::Region>,
            _count: usize,
            _is_idle: bool,
            _wanted: impl Fn($crate::Counter) -> bool,
        ) -> usize {
            0
        }
    };
    (is_waiting) => {
        fn is_waiting(&mut self, _process: $crate::Process) -> bool {
            false
        }
    };
    (send_in_place) => {
        fn send_in_place(&mut self, transfer: $crate::Transfer, header: &$crate::Header, payload: $crate::At<<Self as $crate::Memory>::Region>, _source: $crate::At<<Self as $crate::Memory>::Region>) -> bool {
            self.send(transfer.peer, transfer.lane, header, payload);
            false
        }
    };
    (takes_zero_copy) => {
        fn takes_zero_copy(&self, _to: $crate::Process) -> bool {
            false
        }
    };
    (release) => {
        fn release(&mut self, _transfer: $crate::Transfer) {}
    };
    (post) => {
        fn post(&mut self, _transfer: $crate::Transfer, _header: &$crate::Header, _to: $crate::At<<Self as $crate::Memory>::Region>) -> bool {
            false
        }
    };
    (cancel) => {
        fn cancel(&mut self, _transfer: $crate::Transfer) {}
    };
    (cut_pass_short) => {
        fn cut_pass_short(&mut self) {}
    };
    (limit_bulk) => {
        fn limit_bulk(&mut self, _bytes: usize) {}
    };
    (cut_burst_short) => {
        fn cut_burst_short(&mut self) {}
    };
    (is_stuck) => {
        fn is_stuck(&self, _peer: $crate::Process) -> bool {
            false
        }
    };
    (note_received) => {
        fn note_received(&mut self, _peer: $crate::Process, _lane: shoal_plan::Lane, _picks: &dyn Fn(&$crate::Header) -> bool) {}
    };
    (test_links) => {
        fn test_links(&mut self, _peers: &[$crate::Process]) -> Vec<$crate::BrokenLink> {
            Vec::new()
        }
    };
    (longest_stall) => {
        fn longest_stall(&self) -> Option<($crate::BrokenLink, std::time::Duration)> {
            None
        }
    };
    (check_reach) => {
        fn check_reach(&mut self) {}
    };
    (introduce) => {
        fn introduce(&mut self, _node: usize, _address: &[u8]) {}
    };
    (has_other_callers) => {
        fn has_other_callers(&self) -> bool {
            false
        }
    };
    ($first:ident, $($rest:ident),+ $(,)?) => {
        $crate::plain_answers!($first);
        $($crate::plain_answers!($rest);)+
    };
}
