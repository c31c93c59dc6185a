//! Transfers that own their buffers, and so may go on beyond any scope.

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_os::{Bytes, Loan, Region};
use shoal_plan::{Call, Counts, Flow, Rank};

use super::Communicator;
use crate::Result;
use crate::raw::{self, Action};

/// What [`Communicator::ship`] has started. If it is dropped, the transfer ends unseen.
pub struct Shipment<'job, B = Vec<u8>> {
    job: &'job raw::Job,
    request: raw::Request,
    spaces: Vec<Loan<B>>,
}

impl<'job> Communicator<'job> {
    /// Starts a collective in which this rank sends a block to each of a few ranks, and receives one from each of a few.
    /// The two ends of a block must agree on its length. It takes the bulk lane, so small calls pass it.
    /// If a rank is listed several times, its blocks travel as one, in the order of the list.
    ///
    /// # Panics
    /// If a rank does not exist.
    pub fn ship<B: Bytes>(&self, sends: Vec<(Rank, Arc<B>)>, receives: Vec<(Rank, B)>) -> Shipment<'job, B> {
        let (size, mut sizes) = (self.size(), BTreeMap::new());
        let mut inputs = Vec::from_iter(sends.into_iter().map(|(to, block)| (to, Region::sharing(block))));
        let mut outputs = Vec::new();
        let mut spaces = Vec::new();
        for (from, space) in receives {
            let (loan, region) = Loan::new(space);
            outputs.push((from, region));
            spaces.push(loan);
        }
        for (first, blocks) in [(0, &mut inputs), (size, &mut outputs)] {
            blocks.sort_by_key(|&(rank, _)| rank);
            for (rank, region) in blocks {
                assert!(*rank < size, "there is no rank {rank}");
                *sizes.entry(first + *rank).or_default() += region.len();
            }
        }
        let call = Call::vector_coll(Flow::AllToAll, Counts::listed(2 * size, &sizes));
        let [input, output] = [inputs, outputs].map(|it| Some(Region::joined(it.into_iter().map(|it| it.1))));
        let request =
            self.raw.start_on_own_memory(Action::Collective { call, input, output, operator: None });
        Shipment { job: self.job, request, spaces }
    }

    /// Starts a [`barrier`](Self::barrier), which is a shipment of nothing.
    pub fn start_barrier(&self) -> Shipment<'job> {
        Shipment { job: self.job, request: self.raw.start_on_own_memory(Action::BARRIER), spaces: Vec::new() }
    }
}

impl<B: Bytes> Shipment<'_, B> {
    /// Makes some progress, and says whether [`wait`](Self::wait) would return at once.
    pub fn is_complete(&self) -> bool {
        self.job.are_complete(std::iter::once(self.request))
    }

    /// Waits for the end, and gives the blocks that were received, in the order in which they were listed.
    pub fn wait(mut self) -> Result<Vec<B>> {
        let request = std::mem::replace(&mut self.request, raw::Request::DONE);
        self.job.wait_any(std::iter::once(((), request))).1?;
        Ok(self.spaces.drain(..).map(|loan| loan.end().expect("a finished action has no region")).collect())
    }
}

impl<B> Drop for Shipment<'_, B> {
    fn drop(&mut self) {
        self.job.discard(self.request);
    }
}
