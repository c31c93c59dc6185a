//! Copying with stores that go round the cache, and so need not first read the lines that they fill.

use crate::Region;

/// Makes what this thread has [streamed](Region::stream_to) visible to others before anything that it stores later.
#[inline]
pub fn store_fence() {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has SSE.
    unsafe {
        std::arch::x86_64::_mm_sfence();
    }
}

#[cfg(target_arch = "x86_64")]
use self::x86::{LINE_BYTES, Streamer, stream_lines, stream_quarters};

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    pub const LINE_BYTES: usize = 64;
    /// How far ahead lines are asked for. The processor's own prefetcher stops at the end of each page.
    const PREFETCH_BYTES: usize = 4 << 10;

    /// Streams whole lines from a source to an aligned target.
    pub type Streamer = unsafe fn(*const u8, *mut u8, usize);

    #[target_feature(enable = "avx512f")]
    pub unsafe fn stream_lines(source: *const u8, target: *mut u8, bytes: usize) {
        for at in (0..bytes).step_by(LINE_BYTES) {
            _mm_prefetch::<_MM_HINT_T1>(
                source.wrapping_add(bytes.min(at.wrapping_add(PREFETCH_BYTES))).cast(),
            );
            // SAFETY: the caller's ranges.
            unsafe { _mm512_stream_si512(target.add(at).cast(), _mm512_loadu_si512(source.add(at).cast())) };
        }
    }

    pub unsafe fn stream_quarters(source: *const u8, target: *mut u8, bytes: usize) {
        for at in (0..bytes).step_by(size_of::<__m128i>()) {
            // SAFETY: the caller's ranges. Every x86-64 has SSE2.
            unsafe { _mm_stream_si128(target.add(at).cast(), _mm_loadu_si128(source.add(at).cast())) };
        }
    }
}

impl Region {
    /// Like [`copy_to`](Self::copy_to), for a destination that would not stay in the cache anyway.
    /// Other threads may see the old bytes until this one has called [`store_fence`].
    #[cfg(target_arch = "x86_64")]
    pub fn stream_to(&self, offset: usize, to: &Region, to_offset: usize, bytes: usize) {
        /// Below this, a fence would cost more than the stores save.
        const LEAST_BYTES: usize = 1024;

        to.check_writable(bytes);
        let (Some(source), Some(target), LEAST_BYTES..) =
            (self.run(offset, bytes), to.run(to_offset, bytes), bytes)
        else {
            return self.copy_to(offset, to, to_offset, bytes);
        };
        let head = target.addr().wrapping_neg() % LINE_BYTES;
        let body = (bytes - head) / LINE_BYTES * LINE_BYTES;
        self.copy_to(offset, to, to_offset, head);
        let stream: Streamer =
            if is_x86_feature_detected!("avx512f") { stream_lines } else { stream_quarters };
        // SAFETY: both ranges are checked, the target is aligned, and the processor has the routine's instructions.
        unsafe { crate::racy::opaque(stream)(source.wrapping_add(head), target.wrapping_add(head), body) };
        self.copy_to(offset + head + body, to, to_offset + head + body, bytes - head - body);
    }

    /// Like [`copy_to`](Self::copy_to), for a destination that would not stay in the cache anyway.
    #[cfg(not(target_arch = "x86_64"))]
    pub fn stream_to(&self, offset: usize, to: &Region, to_offset: usize, bytes: usize) {
        self.copy_to(offset, to, to_offset, bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_alignment_gets_its_bytes_and_no_others() {
        let (from, data) =
            (Region::zeroed(2000), (0..2000).map(|index| (index % 251 + 1) as u8).collect::<Vec<_>>());
        from.write(0, &data);
        for (start, bytes) in (0..70).flat_map(|start| [5, 1024, 1501].map(|bytes| (start, bytes))) {
            let (to, mut expected) = (Region::zeroed(2000), vec![0; 2000]);
            from.stream_to(3, &to, start, bytes);
            expected[start..][..bytes].copy_from_slice(&data[3..][..bytes]);
            assert_eq!(to.to_vec(0, 2000), expected);
        }
    }
}
