//! Joining two groups, whose leaders share a third, into one group with two sides.
//!
//! Each group holds a barrier, after which all its members expect the new group. The leaders swap introductions, and
//! each broadcasts the sum of them. A barrier on the new group ends it. Bad news takes the same way as good, so a
//! failure in one group reaches the other without closing it. A leader that cannot or does not yet pass it on is
//! [reminded](super::reminder).
//!
//! A member that computes holds up its group's barrier, but not bad news. The leader listens from the start, and if
//! the barrier has stalled it [spreads](crate::group::joining) the news. The two collectives then end in the background.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_plan::{Call, Collective, Rank};

use super::patience::Patience;
use super::rejection::{Address, is_rejection};
use super::reminder::{Plea, Schedule};
use super::{Ending, Work, letter};
use crate::error::{Cause, Complaint, Failure};
use crate::founding::Prospect;
use crate::limits::{ERROR_BYTES, FORECAST_AFTER, LEADER_REMINDER, STALL};
use crate::miscarriage::Origin;
use crate::signature::Signature;
use crate::{
    At, Buffer, Engine, Error, ErrorKind, Fabric, GroupId, Invocation, Members, Outcome, Process, Request,
    SendMode, Tag,
};

const CALL: &str = "joining two groups";

/// How a leader reaches the other.
#[derive(Clone, Copy, Debug)]
pub struct Bridge {
    /// A group that both are in.
    pub group: GroupId,
    /// The other's rank in it.
    pub peer: Rank,
    /// Calls that are under way together differ in this.
    pub tag: Tag,
}

/// One side of the new group, or both. The side that has coined the lower name comes first, and names the whole.
#[derive(Serialize, Deserialize)]
struct Introduction {
    name: u64,
    sides: Vec<Vec<u32>>,
    origins: Vec<Origin>,
}

type News = Result<Introduction, Complaint>;

pub(super) struct Connection<M> {
    leader: Rank,
    bridge: Option<Bridge>,
    /// The outsider that this member takes to be the other leader.
    named: Option<Process>,
    /// Its number among the group's connections.
    number: u64,
    /// What a leader has coined.
    name: u64,
    origin: Origin,
    /// The broadcast.
    letter: Buffer<M>,
    /// The other leader's introduction, which may still arrive after this one has given up.
    theirs: Buffer<M>,
    /// Held until the leader has news. Meanwhile it tells the leader of failures in its own group.
    broadcast: Request,
    phase: Phase,
    patience: Patience,
    reminders: Schedule,
}

enum Phase {
    /// Only a leader has the receive.
    Gathering {
        barrier: Request,
        receive: Option<Request>,
    },
    Swapping {
        pair: Request,
        ours: Introduction,
    },
    Announcing,
    Opening {
        joint: GroupId,
        barrier: Request,
    },
}

impl<F: Fabric> Engine<F> {
    /// Starts joining `group` to another that does likewise, which ends in [`Outcome::Created`]. The leader must have
    /// a bridge. Another member's says only who [may be told](crate::group::joining) of a failure while the leader is late.
    pub fn connect(&mut self, group: GroupId, leader: Rank, bridge: Option<Bridge>) -> Request {
        let named = bridge.map(|bridge| self.members(bridge.group).process(bridge.peer));
        let named = named.filter(|&process| self.members(group).rank_of(process).is_none());
        let bridge = bridge.filter(|_| self.rank(group) == leader);
        if bridge.is_some_and(|it| self.is_barred(it.address(), it.peer)) {
            self.decline_connection(group, Some(leader));
            return self.refuse_barred(group, CALL, "tag, remote leader or peer communicator");
        }
        let origin = self.next_expected(group).origin();
        self.prospects.push_back(Prospect::Joint);
        // No process appears twice in a valid introduction, and a number takes five bytes at most.
        let bytes = ERROR_BYTES + 5 * self.job().nodes.len();
        let letter = letter::blank(self, bytes);
        let theirs = letter::blank(self, if bridge.is_some() { bytes } else { 0 });
        let call = Call::new(Collective::Broadcast { root: leader }, bytes);
        let (signature, output) = (Signature::new(0, &call, 0), Some(letter.memory.clone()));
        let invocation = Invocation { call, input: None, output, operator: None };
        let [barrier, broadcast] = self.with_group(group, |group, host| {
            let barrier =
                group.call(host, Invocation::barrier(), |number| Signature::connection(number, leader));
            [barrier, group.enqueue(host, invocation, |number| signature.numbered(number), true)]
        });
        let receive = bridge.map(|bridge| bridge.listen(self, &theirs));
        let (phase, patience) = (Phase::Gathering { barrier, receive }, Patience::new(&mut self.host, CALL));
        let reminders = Schedule::new(self.host.clock, LEADER_REMINDER);
        let number = self.with_group(group, |group, _| group.joining.count_call());
        let name = if bridge.is_some() { self.coin_name() } else { 0 };
        self.begin(
            group,
            Work::Connection(Connection {
                leader,
                bridge,
                named,
                number,
                name,
                origin,
                letter,
                theirs,
                broadcast,
                phase,
                patience,
                reminders,
            }),
        )
    }

    /// Stands in for a connection of `group` whose arguments were invalid here. It is given the leader if that was valid.
    pub fn decline_connection(&mut self, group: GroupId, leader: Option<Rank>) {
        self.reject(group);
        self.with_group(group, |group, host| {
            let number = group.joining.count_call();
            if let Some(leader) = leader {
                group.tell_leader_of_failure(host, leader, number, None);
            }
        });
    }
}

impl<M> Connection<M> {
    /// Whether it swaps letters with `peer` by this address.
    pub fn swaps_with(&self, address: Address, peer: Rank) -> bool {
        self.bridge.is_some_and(|it| it.address() == address && it.peer == peer)
    }

    pub fn parts(&self) -> [Request; 2] {
        match self.phase {
            Phase::Gathering { barrier, .. } | Phase::Opening { barrier, .. } => [barrier, self.broadcast],
            Phase::Swapping { pair, .. } => [pair, self.broadcast],
            Phase::Announcing => [self.broadcast; 2],
        }
    }
}

impl<M: Clone> Connection<M> {
    pub fn advance<F: Fabric<Memory = M>>(&mut self, engine: &mut Engine<F>, group: GroupId) -> Ending {
        loop {
            self.phase = match &self.phase {
                &Phase::Gathering { barrier, receive } => match engine.take(barrier) {
                    Some(gathered) => self.introduce(engine, group, receive, gathered.err()),
                    None => {
                        let error = self.early_error(engine, group, receive)?;
                        engine.detach(barrier);
                        engine.detach(self.broadcast);
                        engine.miscarry(self.origin, &error);
                        engine.stop_expecting(Prospect::Joint);
                        return Some(Err(error));
                    }
                },
                // The receive stays posted, or the answer would be taken for that of a later call.
                &Phase::Swapping { pair, .. } if engine.is_complete(self.broadcast) => {
                    let bridge = self.bridge?;
                    engine.remind(bridge.address(), bridge.peer, Plea::default());
                    engine.detach(pair);
                    Phase::Announcing
                }
                Phase::Swapping { pair, ours } => {
                    engine.give_up_if_hopeless([*pair]);
                    let bridge = self.bridge?;
                    let crossing = bridge.crossing(engine, *pair, &self.patience);
                    let swapped = match crossing.map(Err).or_else(|| engine.peek(*pair)) {
                        Some(swapped) => swapped,
                        None => {
                            let forecast =
                                bridge.forecast(engine, self.name, &self.patience, &mut self.reminders);
                            Err(forecast.or_else(|| bridge.lateness(engine, &mut self.patience))?)
                        }
                    };
                    engine.detach(*pair);
                    let news =
                        bridge.read(engine, swapped, &self.theirs).and_then(|theirs| ours.join(theirs));
                    self.announce(engine, group, &news)
                }
                Phase::Announcing => {
                    let announced = engine.take(self.broadcast)?;
                    let founded = announced.and_then(|_| self.found(engine));
                    let founded = founded.inspect_err(|error| engine.miscarry(self.origin, error));
                    engine.stop_expecting(Prospect::Joint);
                    match founded {
                        Ok(joint) => {
                            Phase::Opening { joint, barrier: engine.collective(joint, Invocation::barrier()) }
                        }
                        Err(error) => return Some(Err(error)),
                    }
                }
                &Phase::Opening { joint, barrier } => {
                    let opened = engine.take(barrier)?.inspect_err(|_| engine.free(joint));
                    return Some(opened.map(|_| Outcome::Created(joint)));
                }
            }
        }
    }

    fn introduce<F: Fabric<Memory = M>>(
        &self,
        engine: &mut Engine<F>,
        group: GroupId,
        receive: Option<Request>,
        error: Option<Error>,
    ) -> Phase {
        let Some(bridge) = self.bridge else {
            if error.is_some() {
                engine.with_group(group, |group, host| {
                    group.tell_leader_of_failure(host, self.leader, self.number, self.named)
                });
            }
            engine.release(group, self.broadcast);
            return Phase::Announcing;
        };
        let side = engine.members(group).processes().map(|process| process as u32).collect();
        let ours = Introduction { name: self.name, sides: vec![side], origins: vec![self.origin] };
        let send = bridge.send(engine, error.map_or(Ok(&ours), |error| Err(error.to_complaint())));
        Phase::Swapping { pair: engine.pair(bridge.group, Some(send), receive), ours }
    }

    /// Why the call is bound to fail, though the group has not gathered. If it is, the broadcast is let go.
    fn early_error<F: Fabric<Memory = M>>(
        &mut self,
        engine: &mut Engine<F>,
        group: GroupId,
        receive: Option<Request>,
    ) -> Option<Error> {
        let Some((bridge, receive)) = self.bridge.zip(receive) else {
            let finding = engine.groups[&group].joining.doom_of(self.number)?;
            engine.release(group, self.broadcast);
            return Some(finding.to_error(engine.job(), CALL));
        };
        if self.patience.waited(&engine.host) < STALL {
            return None;
        }
        engine.give_up_if_hopeless([receive]);
        let error = match bridge
            .crossing(engine, receive, &self.patience)
            .map(Err)
            .or_else(|| engine.peek(receive))
        {
            Some(received) => bridge.read(engine, received, &self.theirs).err()?.into_error(CALL),
            None => bridge.forecast(engine, self.name, &self.patience, &mut self.reminders)?,
        };
        let finding = error.finding()?;
        let send = bridge.send(engine, Err(error.to_complaint()));
        engine.detach(send);
        engine.detach(receive);
        engine.with_group(group, |group, host| group.spread_doom(host, self.number, finding));
        self.announce(engine, group, &Err(error.to_complaint()));
        Some(error)
    }

    fn announce<F: Fabric<Memory = M>>(&self, engine: &mut Engine<F>, group: GroupId, news: &News) -> Phase {
        let Buffer { memory, bytes } = letter::of(engine, news);
        engine.host.copy(At(&memory, 0), At(&self.letter.memory, 0), bytes);
        engine.release(group, self.broadcast);
        Phase::Announcing
    }

    fn found<F: Fabric<Memory = M>>(&self, engine: &mut Engine<F>) -> Result<GroupId, Error> {
        let Introduction { name, sides, origins } =
            read(engine, &self.letter).map_err(|complaint| complaint.into_error(CALL))?;
        let processes = sides.iter().flatten().map(|&process| process as usize);
        let members = Members::new(processes, &engine.job().nodes).divided_at(sides[0].len());
        let id = engine.found(GroupId::named(name), Arc::new(members), &origins);
        engine.new_groups.add(id);
        Ok(id)
    }
}

impl Bridge {
    fn address(self) -> Address {
        Address { group: self.group, tag: self.tag, members: None }
    }

    /// Starts receiving the other leader's letter.
    fn listen<F: Fabric>(self, engine: &mut Engine<F>, letter: &Buffer<F::Memory>) -> Request {
        let pattern = self.address().pattern(self.peer);
        engine.clear_rejections(self.address(), self.peer);
        engine.with_group(self.group, |group, host| group.receive(host, pattern, letter.clone()))
    }

    fn send<F: Fabric>(self, engine: &mut Engine<F>, news: Result<&Introduction, Complaint>) -> Request {
        let (address, letter) =
            ((self.peer, self.address().letter_tag(), SendMode::Standard), letter::of(engine, &news));
        engine.with_group(self.group, |group, host| group.send(host, address, letter).0)
    }

    /// What the other leader has said, given how the receive of its letter has ended.
    fn read<F: Fabric>(
        self,
        engine: &mut Engine<F>,
        received: Result<Outcome, Error>,
        letter: &Buffer<F::Memory>,
    ) -> News {
        if is_rejection(&received.map_err(|error| error.to_complaint())?) {
            let failure = Failure { cause: Cause::InvalidArgument, culprit: self.peer, witness: self.peer };
            return Err(engine.groups[&self.group].roster.error(&engine.host, failure, CALL).to_complaint());
        }
        read(engine, letter)
    }

    /// Reminds the other leader, and returns the error that it has foretold, if any. This one has coined `name`.
    fn forecast<F: Fabric>(
        self,
        engine: &mut Engine<F>,
        name: u64,
        patience: &Patience,
        reminders: &mut Schedule,
    ) -> Option<Error> {
        if let Some((_, finding)) = engine.reminders.forecast.take_if(|forecast| forecast.0 == name) {
            // In the bridge's ranks, which the program knows, if it has them.
            let (bridge, failure) = (&engine.groups[&self.group].roster, finding.failure);
            return Some(match [failure.culprit, failure.witness].map(|it| bridge.members.rank_of(it)) {
                [Some(culprit), Some(witness)] => {
                    bridge.error(&engine.host, Failure { culprit, witness, ..failure }, CALL)
                }
                _ => finding.to_error(engine.job(), CALL),
            });
        }
        if reminders.take_turn(engine.host.clock) {
            let is_long = patience.waited(&engine.host) >= FORECAST_AFTER;
            let is_stuck = engine.is_stuck(patience.waited(&engine.host));
            let is_overdue = patience.is_overdue(&engine.host);
            let plea = Plea { name: is_long.then_some(name), is_stuck, is_overdue, ..Plea::default() };
            engine.remind(self.address(), self.peer, plea);
        }
        None
    }

    /// The error, if the other leader waits for this one in another call. It then tells that one, and rejects that call.
    fn crossing<F: Fabric>(
        self,
        engine: &mut Engine<F>,
        receive: Request,
        patience: &Patience,
    ) -> Option<Error> {
        let Self { group, peer, .. } = self;
        let failure = engine.crossing_with(self.address(), peer, receive, patience.waited(&engine.host))?;
        engine.remind(self.address(), peer, Plea { is_stuck: true, ..Plea::default() });
        engine.reject_crossed_calls(self.address(), &[engine.members(group).process(peer)]);
        Some(engine.groups[&group].roster.error(&engine.host, failure, CALL))
    }

    fn lateness<F: Fabric>(self, engine: &mut Engine<F>, patience: &mut Patience) -> Option<Error> {
        let roster = &engine.groups[&self.group].roster;
        let lateness = patience.check(&mut engine.host, roster, [self.peer]);
        lateness.map(|failure| roster.error(&engine.host, failure, CALL))
    }
}

impl Introduction {
    fn join(&self, other: Self) -> News {
        if other.sides.len() != 1 {
            return Err(garbled());
        }
        let [first, second] = if self.name < other.name { [self, &other] } else { [&other, self] };
        let sides = [&first.sides[..], &second.sides].concat();
        let mut processes = sides.concat();
        processes.sort_unstable();
        match processes.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => {
                Err(Complaint::new(ErrorKind::InvalidArgument, format!("process {} is in both", pair[0])))
            }
            None => {
                Ok(Self { name: first.name, sides, origins: [&first.origins[..], &second.origins].concat() })
            }
        }
    }
}

fn read<F: Fabric>(engine: &mut Engine<F>, letter: &Buffer<F::Memory>) -> News {
    letter::read(engine, letter).ok_or_else(garbled)?
}

fn garbled() -> Complaint {
    Complaint::new(ErrorKind::Mismatch, "the other leader made another call with this tag".to_owned())
}
