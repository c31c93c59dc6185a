//! The bounds that every plan keeps, and on which the engine relies.

/// The largest payload of one `Send`.
pub const MESSAGE_BYTES: usize = 1 << 20;

/// The size of [`Space::Shared`](crate::Space::Shared). Only what a plan claims is mapped, and only the pages that it touches exist.
pub const SHARED_BYTES: usize = 64 << 20;

/// The most strands in one plan.
pub const STRANDS: usize = 14;

/// A cache line. What different ranks write is kept this far apart.
pub(crate) const LINE_BYTES: usize = 64;

/// From one counter to the next: two cache lines, since processors fetch them in pairs.
pub const COUNTER_STRIDE_BYTES: usize = 128;

/// What a counter and its call's signature take of [`COUNTER_STRIDE_BYTES`].
pub const COUNTER_BYTES: usize = 24;

/// What is left beside a counter, for a payload that should travel on the same cache line.
pub const NOTE_BYTES: usize = COUNTER_STRIDE_BYTES - COUNTER_BYTES;

/// The most ranks on one node.
pub const NODE_RANKS: usize = 4096;

/// From so many ranks to a core they are a *throng*. A yield then costs as much as a sleep, since the caches are cold, and keeps
/// a rank with work waiting. So a waiter sleeps at once. See journal/one-sleeper.md.
pub const THRONG_RANKS: usize = 16;

/// Where in shared space the counter of a local rank's strand lies, on a node of `locals` ranks.
pub const fn counter_offset(locals: usize, strand: usize, local: usize) -> usize {
    (strand * locals + local) * COUNTER_STRIDE_BYTES
}

/// Where a local rank posts its exposed buffer: in one more row of counters, after those of the strands.
pub const fn exposed_buffer_offset(locals: usize, local: usize) -> usize {
    counter_offset(locals, STRANDS, local)
}

/// Where the fabric notes which [staging](crate::Plan::staging_bytes) a call has: after the last row of counters.
pub const fn staging_note_offset(locals: usize) -> usize {
    exposed_buffer_offset(locals, locals)
}

/// Where a plan's claims on shared space begin.
pub const fn staging_offset(locals: usize) -> usize {
    staging_note_offset(locals) + COUNTER_STRIDE_BYTES
}

/// Calls whose buffers are no larger than this take the small lane.
pub(crate) const SMALL_CALL_BYTES: usize = 32 << 10;

/// The most that a node may be sent in one call without having granted credit for it.
pub(crate) const UNCREDITED_BYTES: usize = 2 << 20;

/// What [`Step::Stamp`](crate::Step::Stamp) writes.
pub const STAMP_BYTES: usize = size_of::<u64>();

/// What one node may send another in a vector collective without credit, even if all together then exceed a window.
pub(crate) const HEAD_BYTES: usize = 1 << 10;

/// The most that one staging ring may take of shared space. No plan has more than four.
pub(crate) const RING_BYTES: usize = 12 << 20;

/// The same for each of the two rings of an all-to-all between nodes, which has only one more. They bound its credit, and
/// hold 1.7 ms of a link of 100 Gbit/s.
pub(crate) const TRANSPOSE_RING_BYTES: usize = 20 << 20;

/// The most that one rank may be sent on the [direct route](crate::direct) without having granted credit for it.
pub(crate) const RANK_UNCREDITED_BYTES: usize = 1 << 20;

/// The shortest frame that is sent without a copy.
pub const ZERO_COPY_BYTES: usize = 32 << 10;

/// The least input for which sending without a copy repays the barrier that must follow.
pub(crate) const ZERO_COPY_INPUT_BYTES: usize = 4 << 20;

/// The most ranks that may each talk to every other. Each then holds thousands of connections.
pub(crate) const PAIRWISE_RANKS: usize = 4096;

/// The largest slab of an all-to-all or an allgather. A rank that writes or reads one holds up every small call
/// meanwhile. With its headers it fits in three of a network stack's largest packets. See journal/forecast.md.
pub(crate) const PACKED_SLAB_BYTES: usize = 176 << 10;

/// The most that one step reads of an exposed buffer. The engine reads it in parts while small calls may be waiting.
pub(crate) const FETCH_BYTES: usize = 256 << 10;

/// The widest window of an all-to-all while other calls go on. A step among hundreds of nodes waits, at each hop, for
/// the longest of all their queues. See journal/forecast.md.
pub(crate) const TRANSPOSE_WINDOW_BYTES: usize = 4 << 20;

/// The most other nodes that each node may talk to before that counts against a plan. Also the most ranks among which one
/// that connects every pair of ranks may be chosen unasked.
pub(crate) const DIRECT_PEERS: usize = 256;

/// The least of a value that is worth another rank's help to combine.
pub(crate) const SHARE_BYTES: usize = 2 << 10;

/// A list of up to this many numbers is a plain table however regular it is, since that is the quickest to read.
pub(crate) const TABULATED_ENTRIES: usize = 256;

/// Beyond this many ranks that are placed at random, a node's ranks divide the last work of a small call among them.
/// That costs one more barrier. See journal/large-tables.md.
pub(crate) const SCATTERED_RANKS: usize = 512;

/// How many nodes a cost looks at, where it has to go through their ranks.
pub(crate) const SAMPLED_NODES: usize = 32;

/// The width of a [signal](crate::Step::Signal)'s mark in its counter.
pub const MARK_BITS: u32 = 30;
