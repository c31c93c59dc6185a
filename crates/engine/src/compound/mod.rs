//! Requests that are made of other requests.
//!
//! A compound starts its *parts* like any caller, and looks at them after every pass of the engine, so it goes on
//! while the program computes. It ends only when all its parts have, since they hold its buffers.

mod claims;
mod connection;
mod crossing;
mod exchange;
mod letter;
mod muster;
mod pair;
mod partitioned;
mod patience;
mod sequence;
mod watch;

pub use self::connection::Bridge;
use self::connection::Connection;
pub use self::crossing::{Crossing, Role};
use self::exchange::Exchange;
pub use self::exchange::Leg;
use self::muster::Muster;
use self::pair::Pair;
pub use self::partitioned::Channel;
use self::partitioned::Partitioned;
use self::sequence::Sequence;
use self::watch::Watch;
use crate::{Engine, Error, Fabric, GroupId, Outcome, Request};

pub(crate) struct Compound<M> {
    request: Request,
    group: GroupId,
    work: Work<M>,
}

enum Work<M> {
    Pair(Pair),
    Exchange(Exchange),
    Sequence(Sequence<M>),
    Watch(Watch),
    Partitioned(Partitioned<M>),
    Muster(Muster<M>),
    Connection(Connection<M>),
}

/// A compound's result, once it has one.
type Ending = Option<Result<Outcome, Error>>;

impl<F: Fabric> Engine<F> {
    fn begin(&mut self, group: GroupId, work: Work<F::Memory>) -> Request {
        let request = self.host.requests.open(group, false);
        self.with_group(group, |group, _| group.compounds += 1);
        self.carry_on(Compound { request, group, work });
        request
    }

    /// Returns whether that started or ended any request.
    pub(crate) fn run_compounds(&mut self) -> bool {
        let first = self.host.requests.history();
        loop {
            let before = self.host.requests.history();
            let count = self.compounds.len();
            for _ in 0..count {
                let Some(compound) = self.compounds.pop_front() else { break };
                self.carry_on(compound);
            }
            // One may be a part of another.
            if self.host.requests.history() == before {
                return before != first;
            }
        }
    }

    fn carry_on(&mut self, mut compound: Compound<F::Memory>) {
        let group = compound.group;
        let ending = match &mut compound.work {
            Work::Pair(pair) => pair.advance(self),
            Work::Exchange(exchange) => exchange.advance(self, group),
            Work::Sequence(sequence) => sequence.advance(self, group),
            Work::Watch(watch) => watch.advance(self),
            Work::Partitioned(partitioned) => partitioned.advance(self, group),
            Work::Muster(muster) => muster.advance(self, group),
            Work::Connection(connection) => connection.advance(self, group),
        };
        let Some(result) = ending else { return self.compounds.push_back(compound) };
        self.host.requests.complete(compound.request, result);
        self.with_group(group, |group, _| group.compounds -= 1);
    }

    /// The unfinished parts that stand for a request when it is cancelled or insisted on. Most have only themselves.
    pub(crate) fn proxies(&self, request: Request) -> impl Iterator<Item = Request> + use<F> {
        let compound = self.compounds.iter().find(|compound| compound.request == request);
        let parts = match compound.map(|compound| &compound.work) {
            Some(Work::Pair(pair)) => pair.parts(),
            _ => [Some(request), None],
        };
        parts.into_iter().flatten()
    }

    /// For a part that cannot be cancelled, and so need not wait for a member that has left.
    fn has_ended_or_is_given_up(&mut self, part: Request) -> bool {
        if self.host.anybody_spent {
            self.give_up_if_hopeless([part]);
        }
        self.is_complete(part)
    }

    /// The error for `call`, if the group is closed.
    fn refusal(&self, group: GroupId, call: &str) -> Option<Error> {
        let group = &self.groups[&group];
        Some(group.roster.error(&self.host, group.closure.verdict?.failure, call))
    }
}
