//! The sends and posted receives whose buffers the transport holds, by the request that they serve.

use std::collections::BTreeMap;

use shoal_plan::Lane;
use shoal_wire::{At, Fabric, Header, Process, Transfer};

use super::Worker;
use crate::base::Request;

/// For how long the payload of a frame stays as it is.
pub(crate) enum Lifetime<'a, M> {
    /// Until the send returns.
    Call,
    /// The same bytes lie here until the request [releases its buffers](Worker::release_buffers): the payload itself, or what
    /// it is a copy of.
    Request(Request, At<'a, M>),
}

/// Where the payload of a frame has arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Landing {
    /// In the fabric's memory or in a copy, from which it must be stored.
    Elsewhere,
    /// In the buffer of a [posted receive](Worker::post_receive), where it belongs.
    InPlace,
}

pub(crate) struct InPlace<M> {
    /// The held transfers, by [`Transfer::id`], which is the request's serial number and then a count. A receive has
    /// its buffer here.
    transfers: BTreeMap<[u64; 2], Held<M>>,
    /// How many transfers have been started, which is the count of the latest.
    pub started: u64,
}

type Held<M> = (Transfer, Option<(M, usize)>);

impl<M> Default for InPlace<M> {
    fn default() -> Self {
        Self { transfers: BTreeMap::new(), started: 0 }
    }
}

impl<M> InPlace<M> {
    pub fn is_empty(&self) -> bool {
        self.transfers.is_empty()
    }

    fn next(&mut self, request: Request, (peer, lane): (Process, Lane)) -> Transfer {
        self.started += 1;
        Transfer { peer, lane, id: [request.serial, self.started] }
    }

    /// Forgets a transfer that has completed, and returns its buffer if it was a receive.
    pub fn complete(&mut self, transfer: Transfer) -> Option<(M, usize)> {
        self.transfers.remove(&transfer.id)?.1
    }
}

impl<F: Fabric> Worker<F> {
    #[inline(never)]
    pub fn send_in_place(
        &mut self,
        request: Request,
        to: (Process, Lane),
        header: &Header,
        payload: At<F::Region>,
        source: At<F::Region>,
    ) {
        let transfer = self.in_place.next(request, to);
        if self.fabric.send_in_place(transfer, header, payload, source) {
            self.in_place.transfers.insert(transfer.id, (transfer, None));
        }
    }

    /// Lets the transport write the payload of the next frame like `header` straight to `to`, if it can.
    #[inline(never)]
    pub fn post_receive(
        &mut self,
        request: Request,
        from: (Process, Lane),
        header: &Header,
        to: At<F::Region>,
    ) {
        let transfer = self.in_place.next(request, from);
        if self.fabric.post(transfer, header, to) {
            self.in_place.transfers.insert(transfer.id, (transfer, Some((to.0.clone(), to.1))));
        }
    }

    /// Takes a request's buffers back from the transport. This must come before they change or go back to their owner.
    #[inline]
    pub fn release_buffers(&mut self, request: Request) {
        if !self.in_place.is_empty() {
            self.release_between(request.serial, request.serial);
        }
    }

    /// Takes back the sources of a request's sends, up to the one whose count is `last`.
    pub fn release_sends(&mut self, request: Request, last: u64) {
        let ids = [request.serial, 0]..=[request.serial, last];
        let sends = self.in_place.transfers.range(ids).filter(|(_, (_, buffer))| buffer.is_none());
        for transfer in Vec::from_iter(sends.map(|(_, (transfer, _))| *transfer)) {
            self.in_place.transfers.remove(&transfer.id);
            self.fabric.release(transfer);
        }
    }

    pub fn release_all_buffers(&mut self) {
        self.release_between(0, u64::MAX);
    }

    #[inline(never)]
    fn release_between(&mut self, first_serial: u64, last_serial: u64) {
        let ids = [first_serial, 0]..=[last_serial, u64::MAX];
        while let Some((&id, &(transfer, ref buffer))) = self.in_place.transfers.range(ids.clone()).next() {
            match buffer {
                Some(_) => self.fabric.cancel(transfer),
                None => self.fabric.release(transfer),
            }
            self.in_place.transfers.remove(&id);
        }
    }
}
