//! Sending from the caller's memory and receiving into it, as [`Transport`](shoal_wire::Transport) describes.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use shoal_os::Region;
use shoal_wire::{At, Header, Transfer};

use super::deframer::Record;
use super::{Arrival, Channels, Route};
use crate::link::{Clock, Link, Span};

/// A buffer that waits for the payload of a frame.
pub struct PostedReceive {
    pub(super) transfer: Transfer,
    pub(super) header: Header,
    /// At least as long as the payload.
    pub(super) buffer: Arc<Region>,
}

/// The posted receives of each channel that has any, oldest first.
#[derive(Default)]
pub(super) struct PostedReceives(FxHashMap<Route, Vec<PostedReceive>>);

impl PostedReceives {
    #[inline]
    pub fn of(&self, route: Route) -> &[PostedReceive] {
        self.0.get(&route).map_or(&[], Vec::as_slice)
    }

    #[inline]
    fn take(&mut self, route: Route, is_wanted: impl Fn(&PostedReceive) -> bool) -> Option<PostedReceive> {
        let receives = self.0.get_mut(&route)?;
        let receive = receives.remove(receives.iter().position(is_wanted)?);
        if receives.is_empty() {
            self.0.remove(&route);
        }
        Some(receive)
    }

    /// Gives a frame that is about to be handed out to its posted receive, if it has one.
    #[inline]
    pub fn complete(&mut self, route: Route, record: Record) -> Arrival {
        let header = &record.prefix.header;
        let Some(receive) = self.take(route, |receive| receive.header.admits(header)) else {
            return Arrival::Frame(route, record);
        };
        // The payload is elsewhere if it was read before the receive was posted.
        if !Arc::ptr_eq(&record.buffer, &receive.buffer) {
            record.buffer.copy_to(record.offset, &receive.buffer, 0, header.length());
        }
        Arrival::Received(receive.transfer, *header)
    }
}

impl From<Transfer> for Route {
    fn from(Transfer { peer, lane, .. }: Transfer) -> Self {
        Self { peer, lane }
    }
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// See [`Transport::send_in_place`](shoal_wire::Transport::send_in_place). The source is kept if the frame can be written at once.
    pub fn send_in_place(
        &mut self,
        transfer: Transfer,
        header: &Header,
        At(region, offset): At<Region>,
        source: At<Region>,
    ) -> bool {
        let payload = Span { region, offset, bytes: header.length() };
        self.send_from(transfer.into(), header, payload, Some((transfer, source)))
    }

    /// See [`Transport::release`](shoal_wire::Transport::release).
    pub fn release(&mut self, transfer: Transfer) {
        if let Some(channel) = self.channels.get_mut(&transfer.into()) {
            channel.outbox.copy_payload(transfer, &mut self.cx.store);
        }
    }

    /// See [`Transport::post`](shoal_wire::Transport::post). It takes any buffer that is not scattered.
    pub fn post(&mut self, transfer: Transfer, header: &Header, At(region, offset): At<Region>) -> bool {
        if region.is_scattered() {
            return false;
        }
        let receive = PostedReceive {
            transfer,
            header: *header,
            buffer: Arc::new(region.slice(offset, header.length())),
        };
        self.cx.posted.0.entry(transfer.into()).or_default().push(receive);
        true
    }

    /// See [`Transport::cancel`](shoal_wire::Transport::cancel).
    pub fn cancel(&mut self, transfer: Transfer) {
        let route = transfer.into();
        // A frame that is read in place is the only one of its read, and is handed out as soon as it is whole. So only
        // one that has partly arrived can be in the buffer.
        if let Some(receive) = self.cx.posted.take(route, |receive| receive.transfer == transfer)
            && let Some(open) = self.channels.get_mut(&route).and_then(|channel| channel.connection.as_mut())
        {
            open.deframer.leave(&receive.buffer);
        }
    }
}
