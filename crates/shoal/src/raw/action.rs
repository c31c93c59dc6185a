//! Operations as data.

use shoal_engine::{Buffer, GroupId, Invocation, Outcome, SendMode, Tag};
use shoal_os::Region;
use shoal_plan::{Call, Rank};

use super::Result;
use super::operator::{self, Operator};
use crate::runtime::RealEngine;

/// Something to do on a communicator. Its regions are dropped by the time that its result is known.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum Action {
    /// Done at once, as a message to or from nobody is.
    Nothing,
    /// A collective, with whichever buffers its call gives this rank.
    Collective { call: Call, input: Option<Region>, output: Option<Region>, operator: Option<Operator> },
    /// Sends all of `data`.
    Send { to: Rank, tag: Tag, data: Region, mode: SendMode },
    /// Receives a message that fits `space`. `None` matches anything.
    Receive { from: Option<Rank>, tag: Option<Tag>, space: Region },
    /// Makes a communicator with the same members.
    Duplicate,
    /// Agrees on the bitwise AND of the live members' flags.
    Agree { flags: u32 },
    /// Makes a communicator of the live members.
    Shrink,
    /// Makes a communicator in which spares have the failed members' ranks.
    Rebuild,
}

/// An action that has been started. Its result can be taken once.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Request(pub(super) Option<shoal_engine::Request>);

impl Action {
    /// A barrier, which has no arguments.
    pub const BARRIER: Self =
        Self::Collective { call: Call::BARRIER, input: None, output: None, operator: None };

    /// Always inlined, so that a caller who knows the variant pays for no match.
    #[inline(always)]
    pub(super) fn start(self, engine: &mut RealEngine, group: GroupId) -> Request {
        let whole = |memory: Region| Buffer { bytes: memory.len(), memory };
        Request(Some(match self {
            Self::Nothing => return Request(None),
            Self::Collective { call, input, output, operator } => {
                let operator = operator.map(|operator| {
                    let code = operator::code(&operator);
                    (operator, code)
                });
                engine.collective(group, Invocation { call, input, output, operator })
            }
            Self::Send { to, tag, data, mode } => engine.send(group, to, tag, whole(data), mode),
            Self::Receive { from, tag, space } => engine.receive(group, from, tag, whole(space)),
            Self::Duplicate => engine.duplicate(group),
            Self::Agree { flags } => engine.agree(group, flags),
            Self::Shrink => engine.shrink(group),
            Self::Rebuild => engine.rebuild(group),
        }))
    }
}

impl Request {
    #[inline]
    pub(super) fn take(self, engine: &mut RealEngine) -> Option<Result<Outcome>> {
        self.0.map_or(Some(Ok(Outcome::Done)), |request| engine.take(request))
    }

    /// Like `take`, for a caller that will wait for nothing else. It fails if its peer has left for good.
    #[inline]
    pub(super) fn insist(self, engine: &mut RealEngine) -> Option<Result<Outcome>> {
        engine.insist(self.0);
        self.take(engine)
    }

    pub(super) fn cancel(self, engine: &mut RealEngine) {
        if let Some(request) = self.0 {
            engine.cancel(request);
        }
    }
}
