//! Tickets for operations in progress.

use std::cell::Cell;

use slab::Slab;

use crate::{Envelope, Error, GroupId};

/// A ticket, to be redeemed once with [`Engine::take`](crate::Engine::take).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    index: usize,
    /// Counts the process's requests, which tells their age without a clock.
    pub(crate) serial: u64,
}

/// How a request ended, if not with an error.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// There is no more to say.
    Done,
    /// A receive was withdrawn before it matched.
    Cancelled,
    /// A message has arrived.
    Received(Envelope),
    /// A message was too long. The envelope counts the bytes that were stored.
    Truncated(Envelope),
    /// An agreement was reached.
    Agreed {
        /// The bitwise AND of what the participants put in.
        flags: u32,
        /// Set, at every participant, if a member is missing that not all had acknowledged.
        unacknowledged: Option<Error>,
    },
    /// A new group exists.
    Created(GroupId),
}

struct Slot {
    serial: u64,
    group: GroupId,
    remote: bool,
    detached: bool,
    is_send: bool,
    result: Option<Result<Outcome, Error>>,
}

#[derive(Default)]
pub(crate) struct Requests {
    slots: Slab<Slot>,
    pub next_serial: u64,
    pub pending: usize,
    /// The pending ones that wait for a message from another node.
    pub pending_remote: usize,
    /// The send that the caller has last found pending.
    heeded_send: Cell<Option<Request>>,
}

impl Requests {
    pub fn open(&mut self, group: GroupId, remote: bool) -> Request {
        let serial = self.next_serial;
        self.next_serial += 1;
        self.pending += 1;
        self.pending_remote += usize::from(remote);
        let slot = Slot { serial, group, remote, detached: false, is_send: false, result: None };
        Request { index: self.slots.insert(slot), serial }
    }

    pub fn open_send(&mut self, group: GroupId, remote: bool) -> Request {
        let request = self.open(group, remote);
        self.slots[request.index].is_send = true;
        request
    }

    pub fn complete(&mut self, request: Request, result: Result<Outcome, Error>) {
        let slot = &mut self.slots[request.index];
        debug_assert!(slot.serial == request.serial && slot.result.is_none(), "a request ends once");
        self.pending -= 1;
        self.pending_remote -= usize::from(slot.remote);
        slot.result = Some(result);
        if slot.detached {
            self.slots.remove(request.index);
        }
    }

    /// The group of a request that has not ended.
    pub fn pending_in(&self, request: Request) -> Option<GroupId> {
        self.slot(request).filter(|slot| slot.result.is_none()).map(|slot| slot.group)
    }

    /// Whether the caller has to wait on for a request.
    pub fn keeps_waiting(&self, request: Request) -> bool {
        let pending = self.slot(request).filter(|slot| slot.result.is_none());
        if pending.is_some_and(|slot| slot.is_send) {
            self.heeded_send.set(Some(request));
        }
        pending.is_some()
    }

    /// Whether the caller waits for a send, or tests one, rather than leave them all to themselves.
    pub fn is_send_heeded(&self) -> bool {
        self.heeded_send.get().is_some_and(|request| self.pending_in(request).is_some())
    }

    pub fn take(&mut self, request: Request) -> Option<Result<Outcome, Error>> {
        self.slot(request).filter(|_| !self.keeps_waiting(request))?;
        self.slots.remove(request.index).result
    }

    pub fn detach(&mut self, request: Request) {
        if self.pending_in(request).is_some() {
            self.slots[request.index].detached = true;
        } else {
            self.take(request);
        }
    }

    fn slot(&self, request: Request) -> Option<&Slot> {
        self.slots.get(request.index).filter(|slot| slot.serial == request.serial)
    }
}
