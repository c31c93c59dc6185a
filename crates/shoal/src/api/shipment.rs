//! Transfers that own their buffers, and so may go on beyond any scope.

use std::sync::Arc;

use shoal_os::{Bytes, Loan, Region};
use shoal_plan::{Flow, Rank};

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
        let [mut inputs, mut outputs] = [(); 2].map(|()| vec![Vec::new(); self.size()]);
        for (to, block) in sends {
            inputs[to].push(Region::sharing(block));
        }
        let mut spaces = Vec::new();
        for (from, space) in receives {
            let (loan, region) = Loan::new(space);
            outputs[from].push(region);
            spaces.push(loan);
        }
        let [inputs, outputs] =
            [inputs, outputs].map(|ranks| ranks.into_iter().map(Region::joined).collect());
        let request =
            self.raw.start_on_own_memory(Action::vector_coll(Flow::AllToAll, Some(inputs), outputs));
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
