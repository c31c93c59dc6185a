//! A process's own memory, and arithmetic on it.

/// A position in some memory.
pub struct At<'a, M>(pub &'a M, pub usize);

impl<M> Clone for At<'_, M> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<M> Copy for At<'_, M> {}

/// What [`Memory::compress`] has made.
pub struct Compressed {
    /// The length of the compressed form.
    pub bytes: usize,
    /// The checksum of the very bytes that were compressed, whoever wrote to them meanwhile.
    pub checksum: u32,
}

/// Allocates, copies, reduces and checksums. No method keeps hold of memory that it is passed.
pub trait Memory {
    /// A cheap handle to some bytes: a caller's buffer, scratch, a shared segment or a frame's payload.
    type Region: Clone;
    /// An operation on a type of element.
    type Operator: Clone;
    /// New private memory.
    fn allocate(&mut self, bytes: usize) -> Self::Region;
    /// Gives back memory that is idle. It is slow, and called only as a flood comes and goes.
    fn tidy(&mut self);
    /// Fills `to` from memory.
    fn read(&mut self, from: At<Self::Region>, to: &mut [u8]);
    /// Writes `from` into memory.
    fn write(&mut self, to: At<Self::Region>, from: &[u8]);
    /// Copies between ranges that do not overlap.
    fn copy(&mut self, from: At<Self::Region>, to: At<Self::Region>, bytes: usize);
    /// Like [`copy`](Self::copy), to memory that would leave the cache before it is read.
    /// A [`store_fence`](Self::store_fence) must follow before a signal, a send or the end of the pass.
    fn copy_uncached(&mut self, from: At<Self::Region>, to: At<Self::Region>, bytes: usize);
    /// Makes the uncached copies so far visible to other threads and processes.
    fn store_fence(&mut self);
    /// Whether the bytes lie in many short runs, which makes each pass over them dear, and a fetch very dear.
    fn is_fragmented(&self, memory: &Self::Region) -> bool;
    /// Whether the runs are also far apart, so that a fetch costs many times what packing them and two copies do.
    fn has_sparse_runs(&self, memory: &Self::Region) -> bool;
    /// Carries out [`Step::Combine`](shoal_plan::Step::Combine).
    fn combine(
        &mut self,
        operator: &Self::Operator,
        operands: [At<Self::Region>; 2],
        to: At<Self::Region>,
        bytes: usize,
    );
    /// Carries out [`Step::Fold`](shoal_plan::Step::Fold).
    fn fold(
        &mut self,
        operator: &Self::Operator,
        first: At<Self::Region>,
        stride: usize,
        count: usize,
        to: At<Self::Region>,
        bytes: usize,
    );
    /// The [`wire::checksum`](crate::checksum) of a range.
    fn checksum(&mut self, from: At<Self::Region>, bytes: usize) -> u32;
    /// The checksum of some bytes and then this range, given that of the former, which is 0 if there are none.
    fn extend_checksum(&mut self, sum: u32, from: At<Self::Region>, bytes: usize) -> u32;
    /// Copies, [round the cache](Self::copy_uncached) if `is_uncached`, and [extends](Self::extend_checksum) `sum` by the
    /// bytes that were stored, whoever writes `from` meanwhile.
    fn copy_and_checksum(
        &mut self,
        sum: u32,
        from: At<Self::Region>,
        to: At<Self::Region>,
        bytes: usize,
        is_uncached: bool,
    ) -> u32;
    /// Compresses a range into the start of `to`, unless that would take more than `most_bytes`.
    fn compress(
        &mut self,
        from: At<Self::Region>,
        bytes: usize,
        to: &Self::Region,
        most_bytes: usize,
    ) -> Option<Compressed>;
    /// The length that a compressed form claims for its original.
    fn expanded_bytes(&mut self, from: At<Self::Region>, bytes: usize) -> Option<usize>;
    /// Undoes [`compress`](Self::compress) into the start of `to`, and returns the checksum. `None` if the range is not the
    /// compressed form of `expanded_bytes`. It takes any bytes.
    fn expand(
        &mut self,
        from: At<Self::Region>,
        bytes: usize,
        to: &Self::Region,
        expanded_bytes: usize,
    ) -> Option<u32>;
    /// Whether memory lies in many runs, which makes it dear to fetch from or into.
    fn is_scattered(&self, memory: &Self::Region) -> bool;
    /// Whether memory is known to have no bytes.
    fn is_empty(&self, memory: &Self::Region) -> bool;
    /// Makes up to `bytes` of `buffer` equal to the `copy` that `Engine::move_onto_copies` was given for it.
    fn copy_back(&mut self, copy: &Self::Region, buffer: &Self::Region, bytes: usize);
}
