//! Sends and receives as types of their own.
//!
//! An [`Action`] is too large for registers, so it is copied from call to call and matched on at each. That was a fifth
//! of a short message's instructions. A caller that knows what it has passes one of these instead.

use shoal_engine::{Guarding, SendMode};
use shoal_os::Region;
use shoal_plan::Rank;
use shoal_wire::{CommId, Tag};

use super::action::whole;
use super::{Act, Action, Request};
use crate::diagnose::recorder::CallKind;
use crate::progress::RealEngine;

/// Beside the copy of a longer message, making room for a request costs nothing.
const SHORT_SEND_BYTES: usize = 4 << 10;

/// An [`Action::Send`].
#[expect(missing_docs, reason = "the fields' names say it all")]
pub struct Sending {
    pub to: Rank,
    pub tag: Tag,
    pub data: Region,
    pub mode: SendMode,
}

/// An [`Action::Receive`].
#[expect(missing_docs, reason = "the fields' names say it all")]
pub struct Receiving {
    pub from: Option<Rank>,
    pub tag: Option<Tag>,
    pub space: Region,
}

impl Act for Sending {
    #[inline(always)]
    fn is_message(&self) -> bool {
        true
    }

    #[inline(always)]
    fn call_kind(&self, _: &RealEngine, _: CommId) -> CallKind {
        CallKind::Send { to: self.to, tag: self.tag, bytes: self.data.len() }
    }

    #[inline(always)]
    fn as_short_send(&self) -> Option<&Sending> {
        (self.mode == SendMode::Standard && self.data.len() <= SHORT_SEND_BYTES).then_some(self)
    }

    #[inline(always)]
    fn start(self, engine: &mut RealEngine, comm: CommId, guarding: Guarding) -> Request {
        let data = whole(self.data);
        if self.mode == SendMode::Standard && engine.try_send(comm, self.to, self.tag, &data) {
            return Request::DONE;
        }
        Request(Some(engine.send_with(comm, (self.to, self.tag, self.mode), data, guarding)))
    }
}

impl Act for Receiving {
    #[inline(always)]
    fn is_message(&self) -> bool {
        true
    }

    #[inline(always)]
    fn call_kind(&self, _: &RealEngine, _: CommId) -> CallKind {
        CallKind::Receive { from: self.from, tag: self.tag }
    }

    #[inline(always)]
    fn start(self, engine: &mut RealEngine, comm: CommId, _: Guarding) -> Request {
        Request(Some(engine.receive(comm, self.from, self.tag, whole(self.space))))
    }
}

impl From<Sending> for Action {
    #[inline]
    fn from(Sending { to, tag, data, mode }: Sending) -> Self {
        Self::Send { to, tag, data, mode }
    }
}

impl From<Receiving> for Action {
    #[inline]
    fn from(Receiving { from, tag, space }: Receiving) -> Self {
        Self::Receive { from, tag, space }
    }
}
