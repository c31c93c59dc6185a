//! Nonblocking calls.
//!
//! Forgetting a value is safe in Rust, so a request's destructor cannot be what protects its buffers. The
//! scope does that: it lists every request, and the caller never owns it.

use std::cell::RefCell;
use std::time::Instant;
use std::{iter, thread};

use shoal_engine::Outcome;
use shoal_os::Operation;
use shoal_plan::{Collective, Flow, Rank};

use super::arguments::Arguments;
use super::limits::{ABANDONED_COLLECTIVE_POLL, ABANDONED_COLLECTIVE_TIME};
use super::{Data, Input, Number, Received};
use crate::raw::{self, Action, Request};
use crate::{Error, Result, Tag};

/// Starts the nonblocking forms of a [`Communicator`](crate::Communicator)'s calls, on buffers that last for
/// `'env`. They go on while the caller computes. See [`Communicator::scope`](crate::Communicator::scope).
pub struct Scope<'a, 'env> {
    job: &'a raw::Job,
    arguments: Arguments<'a, 'env>,
    unfinished: RefCell<Vec<Started>>,
}

/// A request whose result has not been taken.
struct Started {
    request: Request,
    is_collective: bool,
}

/// A call that has been started. If it is dropped, its scope waits for it.
pub struct Pending<'scope, T = ()> {
    job: &'scope raw::Job,
    unfinished: &'scope RefCell<Vec<Started>>,
    request: Request,
    interpret: fn(Outcome) -> Result<T>,
}

impl<'a, 'env> Scope<'a, 'env> {
    pub(super) fn new(job: &'a raw::Job, arguments: Arguments<'a, 'env>) -> Self {
        Self { job, arguments, unfinished: RefCell::default() }
    }

    /// Starts a [`barrier`](crate::Communicator::barrier).
    pub fn barrier(&self) -> Pending<'_> {
        self.start(Action::BARRIER)
    }

    /// Starts a [`broadcast`](crate::Communicator::broadcast).
    pub fn broadcast<T: Data>(&self, data: &'env mut [T], root: Rank) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.broadcast(data, root)?))
    }

    /// Starts a [`reduce`](crate::Communicator::reduce).
    pub fn reduce<T: Number>(
        &self,
        input: impl Input<'env, T>,
        output: &'env mut [T],
        operation: Operation,
        root: Rank,
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.reduce(input.slice(), output, operation, Some(root))?))
    }

    /// Starts an [`allreduce`](crate::Communicator::allreduce).
    pub fn allreduce<T: Number>(
        &self,
        input: impl Input<'env, T>,
        output: &'env mut [T],
        operation: Operation,
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.reduce(input.slice(), output, operation, None)?))
    }

    /// Starts an [`allgather`](crate::Communicator::allgather).
    pub fn allgather<T: Data>(
        &self,
        input: impl Input<'env, T>,
        output: &'env mut [T],
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.blocks(Collective::Allgather, input.slice(), output)?))
    }

    /// Starts an [`alltoall`](crate::Communicator::alltoall).
    pub fn alltoall<T: Data>(
        &self,
        input: impl Input<'env, T>,
        output: &'env mut [T],
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.blocks(Collective::Alltoall, input.slice(), output)?))
    }

    /// Starts a [`gather`](crate::Communicator::gather).
    pub fn gather<T: Data>(
        &self,
        input: impl Input<'env, T>,
        output: &'env mut [T],
        root: Rank,
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.gather(input.slice(), output, root)?))
    }

    /// Starts a [`scatter`](crate::Communicator::scatter).
    pub fn scatter<T: Data>(
        &self,
        input: &'env [T],
        output: &'env mut [T],
        root: Rank,
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.scatter(input, output, root)?))
    }

    /// Starts a [`gatherv`](crate::Communicator::gatherv).
    pub fn gatherv<T: Data>(
        &self,
        input: &'env [T],
        output: &'env mut [T],
        counts: &[usize],
        root: Rank,
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.vector_coll(Flow::To(root), (input, &[]), (output, counts))?))
    }

    /// Starts a [`scatterv`](crate::Communicator::scatterv).
    pub fn scatterv<T: Data>(
        &self,
        input: &'env [T],
        counts: &[usize],
        output: &'env mut [T],
        root: Rank,
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.vector_coll(Flow::From(root), (input, counts), (output, &[]))?))
    }

    /// Starts an [`allgatherv`](crate::Communicator::allgatherv).
    pub fn allgatherv<T: Data>(
        &self,
        input: impl Input<'env, T>,
        output: &'env mut [T],
        counts: &[usize],
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.allgatherv(input.slice(), output, counts)?))
    }

    /// Starts an [`alltoallv`](crate::Communicator::alltoallv).
    pub fn alltoallv<T: Data>(
        &self,
        input: &'env [T],
        input_counts: &[usize],
        output: &'env mut [T],
        output_counts: &[usize],
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.vector_coll(
            Flow::AllToAll,
            (input, input_counts),
            (output, output_counts),
        )?))
    }

    /// Starts a [`reduce_scatter`](crate::Communicator::reduce_scatter).
    pub fn reduce_scatter<T: Number>(
        &self,
        input: impl Input<'env, T>,
        output: &'env mut [T],
        operation: Operation,
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.reduce_scatter(input.slice(), output, None, operation)?))
    }

    /// Starts a [`reduce_scatterv`](crate::Communicator::reduce_scatterv).
    pub fn reduce_scatterv<T: Number>(
        &self,
        input: impl Input<'env, T>,
        output: &'env mut [T],
        counts: &[usize],
        operation: Operation,
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.reduce_scatter(input.slice(), output, Some(counts), operation)?))
    }

    /// Starts a [`scan`](crate::Communicator::scan).
    pub fn scan<T: Number>(
        &self,
        input: impl Input<'env, T>,
        output: &'env mut [T],
        operation: Operation,
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.scan(input.slice(), output, operation, false)?))
    }

    /// Starts an [`exscan`](crate::Communicator::exscan).
    pub fn exscan<T: Number>(
        &self,
        input: impl Input<'env, T>,
        output: &'env mut [T],
        operation: Operation,
    ) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.scan(input.slice(), output, operation, true)?))
    }

    /// Starts a [`send`](crate::Communicator::send).
    pub fn send<T: Data>(&self, data: &'env [T], to: Rank, tag: Tag) -> Result<Pending<'_>> {
        Ok(self.start(self.arguments.send(data, to, tag)?))
    }

    /// Starts a [`receive`](crate::Communicator::receive).
    pub fn receive<T: Data>(
        &self,
        space: &'env mut [T],
        from: impl Into<Option<Rank>>,
        tag: impl Into<Option<Tag>>,
    ) -> Result<Pending<'_, Received>> {
        let Pending { job, unfinished, request, .. } =
            self.start(self.arguments.receive(space, from.into(), tag.into())?);
        Ok(Pending { job, unfinished, request, interpret: Received::from_outcome::<T> })
    }

    fn start(&self, action: Action) -> Pending<'_> {
        let is_collective = matches!(action, Action::Collective { .. });
        let request = self.arguments.comm.start(action);
        self.unfinished.borrow_mut().push(Started { request, is_collective });
        Pending { job: self.job, unfinished: &self.unfinished, request, interpret: |_| Ok(()) }
    }

    /// Stops at the first error, and leaves the rest to `drop`.
    pub(super) fn wait_for_all(&self) -> Result<()> {
        let mut unfinished = self.unfinished.borrow_mut();
        while !unfinished.is_empty() {
            let (index, result) = self.job.wait_any(unfinished.iter().map(|each| each.request).enumerate());
            unfinished.swap_remove(index);
            if let Outcome::Truncated(envelope) = result? {
                return Err(Error::Truncated(envelope));
            }
        }
        Ok(())
    }

    /// Sees to it that every request ends, whatever the other ranks' programs do. They may have failed too, and so
    /// never post a receive or enter a collective.
    fn abandon(&self) {
        let (comm, unfinished) = (self.arguments.comm, self.unfinished.borrow());
        let requests: Vec<_> = unfinished.iter().map(|each| each.request).collect();
        comm.abandon_messages(&requests);
        let collectives = unfinished.iter().filter(|each| each.is_collective).map(|each| each.request);
        let deadline = Instant::now() + ABANDONED_COLLECTIVE_TIME;
        while !self.job.are_complete(collectives.clone()) {
            if Instant::now() >= deadline {
                return comm.reject();
            }
            thread::sleep(ABANDONED_COLLECTIVE_POLL);
        }
    }
}

/// Requests are left only if an error or a panic is on its way already, so their own errors add nothing.
impl Drop for Scope<'_, '_> {
    fn drop(&mut self) {
        if !self.unfinished.get_mut().is_empty() {
            self.abandon();
        }
        while self.wait_for_all().is_err() {}
    }
}

impl<T> Pending<'_, T> {
    /// Makes some progress, and says whether [`wait`](Self::wait) would return at once.
    pub fn is_complete(&self) -> bool {
        self.job.are_complete(iter::once(self.request))
    }

    /// Waits for the call to end.
    pub fn wait(self) -> Result<T> {
        let ((), result) = self.job.wait_any(iter::once(((), self.request)));
        self.unfinished.borrow_mut().retain(|each| each.request != self.request);
        (self.interpret)(result?)
    }
}
