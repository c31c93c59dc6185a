//! Requests that are made of other requests.
//!
//! A compound starts its *parts* like any caller. The engine wakes it in the pass in which one of them ends, so it goes
//! on while the program computes, and costs nothing meanwhile. A failure, a departure and each beat wake all compounds.
//! One ends only when all its parts have, since they hold its buffers.

mod claims;
mod connection;
mod crossing;
mod exchange;
mod letter;
mod muster;
mod pair;
mod partitioned;
mod patience;
mod rejection;
mod reminder;
mod roll;
mod sequence;
mod watch;

use rustc_hash::FxHashMap;

pub use self::connection::Bridge;
use self::connection::Connection;
pub use self::crossing::{Crossing, Form, Role};
use self::exchange::Exchange;
pub use self::exchange::Leg;
use self::muster::Muster;
use self::pair::Pair;
pub use self::partitioned::Channel;
use self::partitioned::Partitioned;
pub use self::rejection::PartialBridge;
pub(crate) use self::rejection::Rejections;
pub(crate) use self::reminder::{Reminder, Reminders};
pub(crate) use self::roll::{Roll, Rolls};
use self::sequence::Sequence;
use self::watch::Watch;
use crate::founding::Sequel;
use crate::request::ALL_COMPOUNDS;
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
    /// What follows a hidden barrier. It is taken out when that has ended.
    Sequel(Request, Option<Sequel>),
}

impl<M> Work<M> {
    /// Names the parts whose end may let it go on.
    fn awaited(&self, mut each: impl FnMut(Request)) {
        match self {
            Self::Pair(pair) => pair.parts().into_iter().flatten().for_each(each),
            Self::Exchange(exchange) => exchange.parts().for_each(each),
            Self::Sequence(sequence) => sequence.parts().for_each(each),
            Self::Watch(watch) => watch.parts().for_each(each),
            Self::Partitioned(partitioned) => partitioned.parts().for_each(each),
            Self::Muster(muster) => muster.parts().for_each(each),
            Self::Connection(connection) => connection.parts().into_iter().for_each(each),
            Self::Sequel(barrier, _) => each(*barrier),
        }
    }

    /// Whether its group counts it. The group of a sequel knows of the barrier, which is a collective like any other.
    fn is_counted(&self) -> bool {
        !matches!(self, Self::Sequel(..))
    }
}

/// A compound's result, once it has one.
type Ending = Option<Result<Outcome, Error>>;

impl<F: Fabric> Engine<F> {
    fn begin(&mut self, group: GroupId, work: Work<F::Memory>) -> Request {
        let request = self.host.requests.open(group, false);
        self.with_group(group, |group, _| group.compounds += 1);
        self.carry_on(Box::new(Compound { request, group, work }));
        request
    }

    /// Has `request` end with `sequel`, once `barrier` has ended.
    pub(crate) fn follow_up(&mut self, request: Request, group: GroupId, barrier: Request, sequel: Sequel) {
        self.carry_on(Box::new(Compound { request, group, work: Work::Sequel(barrier, Some(sequel)) }));
    }

    /// Carries on those that have been woken. Returns whether that started or ended any request.
    pub(crate) fn run_compounds(&mut self) -> bool {
        let before = self.host.requests.history();
        if !self.host.reminders.is_empty() {
            self.heed_reminders();
        }
        while let Some(index) = self.host.requests.woken.pop_front() {
            if index == ALL_COMPOUNDS {
                let mut all: Vec<_> = self.compounds.values().map(|compound| compound.request).collect();
                all.sort_unstable_by_key(|request| request.serial);
                self.host.requests.woken = all.into_iter().map(|request| request.index).collect();
            } else if let Some(compound) = self.compounds.remove(&index) {
                self.carry_on(compound);
            }
        }
        self.host.requests.history() != before
    }

    fn carry_on(&mut self, mut compound: Box<Compound<F::Memory>>) {
        let (request, group, before) = (compound.request, compound.group, self.host.requests.history());
        let ending = match &mut compound.work {
            Work::Pair(pair) => pair.advance(self),
            Work::Exchange(exchange) => exchange.advance(self, group),
            Work::Sequence(sequence) => sequence.advance(self, group),
            Work::Watch(watch) => watch.advance(self),
            Work::Partitioned(partitioned) => partitioned.advance(self, group),
            Work::Muster(muster) => muster.advance(self, group),
            Work::Connection(connection) => connection.advance(self, group),
            Work::Sequel(barrier, sequel) => {
                self.take(*barrier).and_then(|ended| Some(self.run_sequel(sequel.take()?, ended)))
            }
        };
        let requests = &mut self.host.requests;
        if let Some(result) = ending {
            requests.complete(request, result);
            if compound.work.is_counted() {
                self.with_group(group, |group, _| group.compounds -= 1);
            }
            return;
        }
        compound.work.awaited(|part| requests.subscribe(part, request));
        // It may have ended a part of its own, after looking at it and before subscribing.
        if requests.history() != before {
            requests.woken.push_back(request.index);
        }
        self.compounds.insert(request.index, compound);
    }

    /// The unfinished parts that stand for a request when it is cancelled or insisted on. Most have only themselves.
    pub(crate) fn proxies(&self, request: Request) -> impl Iterator<Item = Request> + use<F> {
        let compound = self.compounds.get(&request.index).filter(|compound| compound.request == request);
        let parts = match compound.map(|compound| &compound.work) {
            Some(Work::Pair(pair)) => pair.parts(),
            _ => [Some(request), None],
        };
        parts.into_iter().flatten()
    }

    /// For each part, the request whose buffers it uses, or `None` if they are the library's own.
    pub(crate) fn owners_of_parts(&self) -> FxHashMap<Request, Option<Request>> {
        let mut owners = FxHashMap::default();
        for Compound { request, work, .. } in self.compounds.values().map(Box::as_ref) {
            let owner = match work {
                Work::Pair(_) | Work::Exchange(_) | Work::Sequence(_) | Work::Partitioned(_) => {
                    Some(*request)
                }
                Work::Muster(_) | Work::Connection(_) | Work::Sequel(..) => None,
                Work::Watch(_) => continue,
            };
            work.awaited(|part| _ = owners.insert(part, owner));
            if let Work::Sequence(sequence) = work {
                owners.extend(sequence.roll_call().map(|part| (part, None)));
            }
        }
        owners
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
