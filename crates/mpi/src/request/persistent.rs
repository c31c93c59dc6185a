//! Persistent requests: the modes of the `_init` calls.

use std::cell::Cell;
use std::sync::Arc;

use shoal::raw::{self, Act, Action, PartitionedSend};

use crate::abi::*;
use crate::comm::Communicator;
use crate::error::Result;
use crate::request::{self, Continuation, Kind, Mode, Recipe};
use crate::resilient::watch;

/// What a persistent request does at every start.
pub enum Standing {
    Message(Box<dyn Recipe>),
    /// A collective. It runs on a shadow communicator, so that ranks may start theirs in any order.
    Collective(Box<dyn Recipe>, raw::Comm),
    PartitionedSend(Arc<PartitionedSend>),
    PartitionedReceive {
        action: Action,
        partitions: usize,
        /// The size of all partitions together.
        bytes: usize,
    },
}

impl Standing {
    #[inline]
    pub fn start(&self, comm: &Communicator) -> Result<raw::Request> {
        Ok(match self {
            Self::Message(make) => watch::start(comm, make(comm)?),
            Self::Collective(make, shadow) => watch::start(shadow, make(comm)?),
            Self::PartitionedSend(send) => send.start(comm),
            Self::PartitionedReceive { action, .. } => comm.start(action.clone()),
        })
    }

    /// Makes an inactive request of it.
    pub fn register(
        self,
        comm: &Arc<Communicator>,
        continuation: Continuation,
        request: &Cell<Request>,
    ) -> Result {
        request.set(request::register(comm, None, continuation, Kind::Persistent(Box::new(self)))?);
        Ok(())
    }
}

pub struct Persistent<'a>(pub &'a Cell<Request>);

impl Mode for Persistent<'_> {
    fn perform(self, comm: &Arc<Communicator>, action: impl Act, continuation: Continuation) -> Result {
        self.perform_with(comm, repeat(action.into()), continuation)
    }

    fn perform_with(self, comm: &Arc<Communicator>, make: impl Recipe, continuation: Continuation) -> Result {
        Standing::Message(Box::new(make)).register(comm, continuation, self.0)
    }
}

/// Making one is itself a collective, as the standard allows. That is how they match in order of creation.
pub struct PersistentCollective<'a>(pub &'a Cell<Request>);

impl Mode for PersistentCollective<'_> {
    fn perform(self, comm: &Arc<Communicator>, action: impl Act, continuation: Continuation) -> Result {
        self.perform_with(comm, repeat(action.into()), continuation)
    }

    fn perform_with(self, comm: &Arc<Communicator>, make: impl Recipe, continuation: Continuation) -> Result {
        Standing::Collective(Box::new(make), comm.shadow()?).register(comm, continuation, self.0)
    }
}

fn repeat(action: Action) -> impl Recipe {
    move |_: &Communicator| Ok(action.clone())
}
