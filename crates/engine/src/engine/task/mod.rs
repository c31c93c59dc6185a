//! Tasks: requests that are made of other requests.
//!
//! A task starts its *parts* like any caller. The engine wakes it in the pass in which one of them ends, so it goes on
//! while the program computes, and costs nothing meanwhile. A failure, a departure and each beat wake all tasks. A task
//! ends only when all its parts have, since they hold its buffers.

mod claims;
pub(super) mod control_message;
mod deadline;
mod exchange;
mod intercomm_coll;
mod pair;
mod partitioned;
mod sequence;
mod watch;

use rustc_hash::FxHashMap;
use shoal_wire::{CommId, Fabric};

pub(crate) use self::deadline::StallDeadline;
use self::exchange::Exchange;
pub use self::exchange::Subtask;
pub use self::intercomm_coll::{Form, IntercommColl, Role};
use self::pair::Pair;
pub use self::partitioned::Channel;
use self::partitioned::Partitioned;
use self::sequence::Sequence;
use self::watch::Watch;
use super::Engine;
use super::create::{Connection, Continuation, CreateFromGroup};
use super::rma::Completion;
use crate::base::{ALL_TASKS, Error, Outcome, Request};

pub(crate) struct Task<M> {
    pub(crate) request: Request,
    comm: CommId,
    pub(crate) work: Work<M>,
}

pub(crate) enum Work<M> {
    Pair(Pair),
    Exchange(Exchange),
    Sequence(Sequence<M>),
    Watch(Watch),
    Completion(Completion),
    Partitioned(Partitioned<M>),
    CreateFromGroup(CreateFromGroup<M>),
    Connection(Connection<M>),
    /// What follows a hidden barrier. It is taken out when that has ended.
    Continuation(Request, Option<Continuation>),
}

impl<M> Work<M> {
    /// Names the parts whose end may let it go on.
    fn awaited(&self, mut each: impl FnMut(Request)) {
        match self {
            Self::Pair(pair) => pair.parts().into_iter().flatten().for_each(each),
            Self::Exchange(exchange) => exchange.parts().for_each(each),
            Self::Sequence(sequence) => sequence.parts().for_each(each),
            Self::Watch(watch) => watch.parts().for_each(each),
            Self::Completion(completion) => completion.parts().for_each(each),
            Self::Partitioned(partitioned) => partitioned.parts().for_each(each),
            Self::CreateFromGroup(create_from_group) => create_from_group.parts().for_each(each),
            Self::Connection(connection) => connection.parts().into_iter().for_each(each),
            Self::Continuation(barrier, _) => each(*barrier),
        }
    }

    /// Whether the task counts in its communicator's `tasks`. The communicator of a continuation knows of the barrier,
    /// which is a collective like any other.
    fn is_counted(&self) -> bool {
        !matches!(self, Self::Continuation(..))
    }
}

/// A task's result, once it has one.
pub(crate) type Ending = Option<Result<Outcome, Error>>;

impl<F: Fabric> Engine<F> {
    pub(crate) fn begin(&mut self, comm: CommId, work: Work<F::Region>) -> Request {
        let request = self.worker.requests.open(comm, false);
        self.with_comm(comm, |comm, _| comm.tasks += 1);
        self.carry_on(Box::new(Task { request, comm, work }));
        request
    }

    /// Has `request` end with `continuation`, once `barrier` has ended.
    pub(crate) fn follow_up(
        &mut self,
        request: Request,
        comm: CommId,
        barrier: Request,
        continuation: Continuation,
    ) {
        self.carry_on(Box::new(Task {
            request,
            comm,
            work: Work::Continuation(barrier, Some(continuation)),
        }));
    }

    /// Carries on the tasks that have been woken. Returns whether that started or ended any request.
    pub(crate) fn run_tasks(&mut self) -> bool {
        let before = self.worker.requests.history();
        if !self.worker.health.create_queries.is_empty() {
            self.heed_create_queries();
        }
        while let Some(index) = self.worker.requests.woken.pop_front() {
            if index == ALL_TASKS {
                let mut all: Vec<_> = self.tasks.values().map(|task| task.request).collect();
                all.sort_unstable_by_key(|request| request.serial);
                self.worker.requests.woken = all.into_iter().map(|request| request.index).collect();
            } else if let Some(task) = self.tasks.remove(&index) {
                self.carry_on(task);
            }
        }
        self.worker.requests.history() != before
    }

    fn carry_on(&mut self, mut task: Box<Task<F::Region>>) {
        let (request, comm, before) = (task.request, task.comm, self.worker.requests.history());
        let ending = match &mut task.work {
            Work::Pair(pair) => pair.advance(self),
            Work::Exchange(exchange) => exchange.advance(self, comm),
            Work::Sequence(sequence) => sequence.advance(self, comm),
            Work::Watch(watch) => watch.advance(self),
            Work::Completion(completion) => completion.advance(self, comm),
            Work::Partitioned(partitioned) => partitioned.advance(self, comm),
            Work::CreateFromGroup(create_from_group) => create_from_group.advance(self, comm),
            Work::Connection(connection) => connection.advance(self, comm),
            Work::Continuation(barrier, continuation) => {
                self.take(*barrier).and_then(|ended| Some(self.run_continuation(continuation.take()?, ended)))
            }
        };
        let requests = &mut self.worker.requests;
        if let Some(result) = ending {
            requests.complete(request, result);
            if task.work.is_counted() {
                self.with_comm(comm, |comm, _| comm.tasks -= 1);
            }
            return;
        }
        task.work.awaited(|part| requests.subscribe(part, request));
        // The task may have ended a part of its own, after looking at it and before subscribing.
        if requests.history() != before {
            requests.woken.push_back(request.index);
        }
        self.tasks.insert(request.index, task);
    }

    /// The unfinished parts that stand for a request when it is cancelled or insisted on. Most have only themselves.
    pub(crate) fn proxies(&self, request: Request) -> impl Iterator<Item = Request> + use<F> {
        let task = self.tasks.get(&request.index).filter(|task| task.request == request);
        let parts = match task.map(|task| &task.work) {
            Some(Work::Pair(pair)) => pair.parts(),
            _ => [Some(request), None],
        };
        parts.into_iter().flatten()
    }

    /// For each part, the request whose buffers it uses, or `None` if they are the library's own.
    pub(crate) fn owners_of_parts(&self) -> FxHashMap<Request, Option<Request>> {
        let mut owners = FxHashMap::default();
        for Task { request, work, .. } in self.tasks.values().map(Box::as_ref) {
            let owner = match work {
                Work::Pair(_) | Work::Exchange(_) | Work::Sequence(_) | Work::Partitioned(_) => {
                    Some(*request)
                }
                Work::CreateFromGroup(_) | Work::Connection(_) | Work::Continuation(..) => None,
                Work::Watch(_) | Work::Completion(_) => continue,
            };
            work.awaited(|part| _ = owners.insert(part, owner));
            if let Work::Sequence(sequence) = work {
                owners.extend(sequence.roll_call().map(|part| (part, None)));
            }
        }
        owners
    }

    /// Whether a part has ended, after giving it up if it is hopeless. For a part that cannot be cancelled, and so need
    /// not wait for a member that has left.
    fn has_ended_or_is_given_up(&mut self, part: Request) -> bool {
        if self.worker.health.anybody_spent {
            self.give_up_if_hopeless([part]);
        }
        self.is_complete(part)
    }

    /// The error for `call`, if the communicator is closed.
    pub(crate) fn refusal(&self, comm: CommId, call: &str) -> Option<Error> {
        let comm = &self.comms[&comm];
        Some(comm.peer_table.error(&self.worker, comm.error_state.comm_error?.failure, call))
    }
}
