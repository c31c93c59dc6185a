//! The bounds of this crate.

/// How much of a scattered region is packed at a time on its way elsewhere. It stays in the nearest caches.
pub const STAGED_BYTES: usize = 16 << 10;

/// A shape this deep is copied into the next one rather than nested in it, unless it is repeated.
pub const NESTING_DEPTH: usize = 32;

/// No shape is deeper, since each repetition at least doubles its size.
pub const SHAPE_DEPTH: usize = NESTING_DEPTH + usize::BITS as usize;
