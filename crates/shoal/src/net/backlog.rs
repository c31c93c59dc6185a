//! Bytes that could not leave at once.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use rustc_hash::FxHashMap;
use shoal_engine::At;
use shoal_os::Region;
use socket2::Socket;

use super::limits::{KEPT_BACKLOG_BYTES, KEPT_BACKLOGS, TURN_BYTES};
use super::{Route, endpoint};

pub(super) type Backlog = VecDeque<u8>;

/// A backlog for each route that has one. None is empty.
#[derive(Default)]
pub(super) struct Backlogs {
    queued: FxHashMap<Route, Backlog>,
    spare: Vec<Backlog>,
}

impl Backlogs {
    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    pub fn contains(&self, route: Route) -> bool {
        self.queued.contains_key(&route)
    }

    /// Queues a prefix and `bytes` of payload, less the bytes at their start that have been sent.
    pub fn append(
        &mut self,
        route: Route,
        prefix: &[u8],
        payload: At<Region>,
        bytes: usize,
        sent_bytes: usize,
    ) {
        if sent_bytes < prefix.len() + bytes {
            let backlog = self.queued.entry(route).or_insert_with(|| self.spare.pop().unwrap_or_default());
            backlog.extend(prefix.get(sent_bytes..).unwrap_or_default());
            let skipped_bytes = sent_bytes.saturating_sub(prefix.len());
            payload.0.append_to(payload.1 + skipped_bytes, bytes - skipped_bytes, backlog);
        }
    }

    /// Writes up to one turn's worth, and returns how much that was.
    pub fn flush(&mut self, route: Route, socket: &Socket) -> io::Result<usize> {
        let Some(backlog) = self.queued.get_mut(&route) else { return Ok(0) };
        let (front, _) = backlog.as_slices();
        let bytes = match endpoint::write(socket, &[IoSlice::new(&front[..front.len().min(TURN_BYTES)])]) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            outcome => outcome?,
        };
        backlog.drain(..bytes);
        if backlog.is_empty() {
            self.discard(route);
        }
        Ok(bytes)
    }

    pub fn transfer(&mut self, route: Route, to: &mut Self) {
        to.queued.extend(self.queued.remove_entry(&route));
    }

    pub fn drop_spares(&mut self) {
        self.spare.clear();
    }

    pub fn discard(&mut self, route: Route) {
        if let Some(mut backlog) = self.queued.remove(&route)
            && self.spare.len() < KEPT_BACKLOGS
            && backlog.capacity() <= KEPT_BACKLOG_BYTES
        {
            backlog.clear();
            self.spare.push(backlog);
        }
    }
}
