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

impl Region {
    /// Like [`copy_to`](Self::copy_to), for a destination that would not stay in the cache anyway.
    /// Other threads may see the old bytes until this one has called [`store_fence`].
    #[cfg(target_arch = "x86_64")]
    pub fn stream_to(&self, offset: usize, to: &Region, to_offset: usize, bytes: usize) {
        use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_stream_si128};
        unsafe fn stream(source: *const __m128i, target: *mut __m128i, count: usize) {
            // SAFETY: the caller's ranges, of which the target is aligned. Every x86-64 has SSE2.
            unsafe {
                for index in 0..count {
                    _mm_stream_si128(target.add(index), _mm_loadu_si128(source.add(index)));
                }
            }
        }
        const LINE_BYTES: usize = 64;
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
        let source = source.wrapping_add(head).cast::<__m128i>();
        let target = target.wrapping_add(head).cast::<__m128i>();
        let stream = crate::racy::opaque::<unsafe fn(*const __m128i, *mut __m128i, usize)>(stream);
        // SAFETY: both ranges are checked, and the target is aligned.
        unsafe { stream(source, target, body / size_of::<__m128i>()) };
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
