//! `MPI_Intercomm_create`: joining two groups, whose leaders share a peer communicator, into an intercommunicator. Such
//! a call is a *connection*.
//!
//! Each group holds a barrier, after which all its members expect the intercommunicator. The leaders swap
//! introductions, and each broadcasts the two together. A barrier on the intercommunicator ends the call. Bad news
//! takes the same way as good, so a failure in one group reaches the other without closing it. A leader that cannot or
//! does not yet pass it on is sent [queries](super::query).
//!
//! A member that computes holds up its group's barrier, but not bad news. The leader listens from the start, and if
//! the barrier has stalled it spreads (`comm/intercomm_failure.rs`) the news. The two collectives then end in the background.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_plan::{Call, Collective, Rank};
use shoal_wire::{At, Buffer, Cause, CommId, Fabric, Failure, Origin, Process, Signature, Tag};

use super::invalid::{Address, is_invalid_create};
use super::query::Schedule;
use crate::base::limits::{ERROR_BYTES, FORECAST_AFTER, LEADER_QUERY_PERIOD, STALL};
use crate::base::{Complaint, Error, ErrorKind, Group, Outcome, Request};
use crate::coll::Invocation;
use crate::comm::PendingCreate;
use crate::engine::Engine;
use crate::engine::task::{Ending, StallDeadline, Work, control_message};
use crate::p2p::SendMode;
use crate::worker::{CreateQuestion, Guarding};

const CALL: &str = "joining two groups";

/// How a leader reaches the other.
#[derive(Clone, Copy, Debug)]
pub struct PeerComm {
    /// A communicator that both leaders are in.
    pub comm: CommId,
    /// The other leader's rank in `comm`.
    pub peer: Rank,
    /// Calls that are under way together differ in this.
    pub tag: Tag,
}

/// One group of the intercommunicator, or both. The group whose leader picked the lower context id comes first, and
/// that id names the intercommunicator.
#[derive(Serialize, Deserialize)]
struct Introduction {
    name: u64,
    sides: Vec<Vec<u32>>,
    origins: Vec<Origin>,
}

type News = Result<Introduction, Complaint>;

pub(crate) struct Connection<M> {
    leader: Rank,
    peer_comm: Option<PeerComm>,
    /// The outsider that this member takes to be the other leader.
    named: Option<Process>,
    /// This call's number among the local communicator's connections.
    number: u64,
    /// The context id that this member picked, if it is the leader.
    name: u64,
    origin: Origin,
    /// The buffer of the leader's broadcast.
    control_message: Buffer<M>,
    /// The other leader's introduction, which may still arrive after this one has given up.
    theirs: Buffer<M>,
    /// The broadcast, which is held until the leader has news. Meanwhile it tells the leader of failures in its own
    /// group.
    broadcast: Request,
    phase: Phase,
    deadline: StallDeadline,
    create_queries: Schedule,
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
        joint: CommId,
        barrier: Request,
    },
}

impl<F: Fabric> Engine<F> {
    /// Starts joining the group of `comm` to another that does likewise, which ends in [`Outcome::Created`]. The leader
    /// must have a `peer_comm`. Another member's says only who may be told (`comm/intercomm_failure.rs`) of
    /// a failure while the leader is late.
    pub fn connect(&mut self, comm: CommId, leader: Rank, peer_comm: Option<PeerComm>) -> Request {
        let named = peer_comm.map(|peer_comm| self.group(peer_comm.comm).process(peer_comm.peer));
        let named = named.filter(|&process| self.group(comm).rank_of(process).is_none());
        let peer_comm = peer_comm.filter(|_| self.rank(comm) == leader);
        if peer_comm.is_some_and(|it| self.is_barred(it.address(), it.peer)) {
            self.decline_connection(comm, Some(leader));
            return self.refuse_barred(comm, CALL, "tag, remote leader or peer communicator");
        }
        let origin = self.next_expected(comm).origin();
        self.pending_creates.push_back(PendingCreate::Joint);
        // No process appears twice in a valid introduction, and a number takes five bytes at most.
        let bytes = ERROR_BYTES + 5 * self.config().nodes.len();
        let control_message = control_message::blank(self, bytes);
        let theirs = control_message::blank(self, if peer_comm.is_some() { bytes } else { 0 });
        let call = Call::new(Collective::Broadcast { root: leader }, bytes);
        let (signature, output) = (Signature::new(0, &call, 0), Some(control_message.memory.clone()));
        let invocation = Invocation { call, input: None, output, operator: None };
        let [barrier, broadcast] = self.with_comm(comm, |comm, worker| {
            let sign = |number| Signature::connection(number, leader);
            let (barrier, _) = comm.call(worker, Invocation::barrier(), sign, Guarding::Off);
            [barrier, comm.hold(worker, invocation, |number| signature.numbered(number), Guarding::Off)]
        });
        let receive = peer_comm.map(|peer_comm| peer_comm.listen(self, &theirs));
        let (phase, deadline) =
            (Phase::Gathering { barrier, receive }, StallDeadline::new(&mut self.worker, CALL));
        let create_queries = Schedule::new(self.worker.clock, LEADER_QUERY_PERIOD);
        let number = self.with_comm(comm, |comm, _| comm.joining.count_call());
        let name = if peer_comm.is_some() { self.new_context_id() } else { 0 };
        self.begin(
            comm,
            Work::Connection(Connection {
                leader,
                peer_comm,
                named,
                number,
                name,
                origin,
                control_message,
                theirs,
                broadcast,
                phase,
                deadline,
                create_queries,
            }),
        )
    }

    /// Stands in for a connection of `comm` whose arguments were invalid here. It is given the leader if that was
    /// valid.
    pub fn decline_connection(&mut self, comm: CommId, leader: Option<Rank>) {
        self.reject(comm);
        self.with_comm(comm, |comm, worker| {
            let number = comm.joining.count_call();
            if let Some(leader) = leader {
                comm.tell_leader_of_failure(worker, leader, number, None);
            }
        });
    }
}

impl<M> Connection<M> {
    /// Whether this call swaps control messages with `peer` by this address.
    pub fn swaps_with(&self, address: Address, peer: Rank) -> bool {
        self.peer_comm.is_some_and(|it| it.address() == address && it.peer == peer)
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
    pub fn advance<F: Fabric<Region = M>>(&mut self, engine: &mut Engine<F>, comm: CommId) -> Ending {
        loop {
            self.phase = match &self.phase {
                &Phase::Gathering { barrier, receive } => match engine.take(barrier) {
                    Some(gathered) => self.introduce(engine, comm, receive, gathered.err()),
                    None => {
                        let error = self.early_error(engine, comm, receive)?;
                        engine.detach(barrier);
                        engine.detach(self.broadcast);
                        engine.remember_failed_create(self.origin, &error);
                        engine.stop_expecting(PendingCreate::Joint);
                        return Some(Err(error));
                    }
                },
                // The receive stays posted, or the answer would be taken for that of a later call.
                &Phase::Swapping { pair, .. } if engine.is_complete(self.broadcast) => {
                    let peer_comm = self.peer_comm?;
                    engine.send_query(peer_comm.address(), peer_comm.peer, CreateQuestion::default());
                    engine.detach(pair);
                    Phase::Announcing
                }
                Phase::Swapping { pair, ours } => {
                    engine.give_up_if_hopeless([*pair]);
                    let peer_comm = self.peer_comm?;
                    let crossed_call = peer_comm.crossed_call(engine, *pair, &self.deadline);
                    let swapped = match crossed_call.map(Err).or_else(|| engine.peek(*pair)) {
                        Some(swapped) => swapped,
                        None => {
                            let forecast = peer_comm.forecast(
                                engine,
                                self.name,
                                &self.deadline,
                                &mut self.create_queries,
                            );
                            Err(forecast.or_else(|| peer_comm.lateness(engine, &mut self.deadline))?)
                        }
                    };
                    engine.detach(*pair);
                    let news =
                        peer_comm.read(engine, swapped, &self.theirs).and_then(|theirs| ours.join(theirs));
                    self.announce(engine, comm, &news)
                }
                Phase::Announcing => {
                    let announced = engine.take(self.broadcast)?;
                    let created = announced.and_then(|_| self.found(engine));
                    let created =
                        created.inspect_err(|error| engine.remember_failed_create(self.origin, error));
                    engine.stop_expecting(PendingCreate::Joint);
                    match created {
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

    fn introduce<F: Fabric<Region = M>>(
        &self,
        engine: &mut Engine<F>,
        comm: CommId,
        receive: Option<Request>,
        error: Option<Error>,
    ) -> Phase {
        let Some(peer_comm) = self.peer_comm else {
            if error.is_some() {
                engine.with_comm(comm, |comm, worker| {
                    comm.tell_leader_of_failure(worker, self.leader, self.number, self.named)
                });
            }
            engine.release(comm, self.broadcast);
            return Phase::Announcing;
        };
        let side = engine.group(comm).processes().map(|process| process as u32).collect();
        let ours = Introduction { name: self.name, sides: vec![side], origins: vec![self.origin] };
        let send = peer_comm.send(engine, error.map_or(Ok(&ours), |error| Err(error.to_complaint())));
        Phase::Swapping { pair: engine.pair(peer_comm.comm, Some(send), receive), ours }
    }

    /// Why the call is bound to fail, though the group has not gathered. If it is, the broadcast is let go.
    fn early_error<F: Fabric<Region = M>>(
        &mut self,
        engine: &mut Engine<F>,
        comm: CommId,
        receive: Option<Request>,
    ) -> Option<Error> {
        let Some((peer_comm, receive)) = self.peer_comm.zip(receive) else {
            let finding = engine.comms[&comm].joining.doom_of(self.number)?;
            engine.release(comm, self.broadcast);
            return Some(finding.to_error(engine.config(), CALL));
        };
        if self.deadline.waited(&engine.worker) < STALL {
            return None;
        }
        engine.give_up_if_hopeless([receive]);
        let error = match peer_comm
            .crossed_call(engine, receive, &self.deadline)
            .map(Err)
            .or_else(|| engine.peek(receive))
        {
            Some(received) => peer_comm.read(engine, received, &self.theirs).err()?.into_error(CALL),
            None => peer_comm.forecast(engine, self.name, &self.deadline, &mut self.create_queries)?,
        };
        let finding = error.finding()?;
        let send = peer_comm.send(engine, Err(error.to_complaint()));
        engine.detach(send);
        engine.detach(receive);
        engine.with_comm(comm, |comm, worker| comm.spread_doom(worker, self.number, finding));
        self.announce(engine, comm, &Err(error.to_complaint()));
        Some(error)
    }

    fn announce<F: Fabric<Region = M>>(&self, engine: &mut Engine<F>, comm: CommId, news: &News) -> Phase {
        let Buffer { memory, bytes } = control_message::of(engine, news);
        engine.worker.copy(At(&memory, 0), At(&self.control_message.memory, 0), bytes);
        engine.release(comm, self.broadcast);
        Phase::Announcing
    }

    fn found<F: Fabric<Region = M>>(&self, engine: &mut Engine<F>) -> Result<CommId, Error> {
        let Introduction { name, sides, origins } =
            read(engine, &self.control_message).map_err(|complaint| complaint.into_error(CALL))?;
        let processes = sides.iter().flatten().map(|&process| process as usize);
        let group = Group::new(processes, &engine.config().nodes).divided_at(sides[0].len());
        let id = engine.found(CommId::named(name), Arc::new(group), &origins);
        engine.new_comms.add(id);
        Ok(id)
    }
}

impl PeerComm {
    fn address(self) -> Address {
        Address { comm: self.comm, tag: self.tag, members: None }
    }

    /// Starts receiving the other leader's control message.
    fn listen<F: Fabric>(self, engine: &mut Engine<F>, control_message: &Buffer<F::Region>) -> Request {
        let pattern = self.address().pattern(self.peer);
        engine.clear_invalid_creates(self.address(), self.peer);
        engine.with_comm(self.comm, |comm, worker| comm.receive(worker, pattern, control_message.clone()))
    }

    fn send<F: Fabric>(self, engine: &mut Engine<F>, news: Result<&Introduction, Complaint>) -> Request {
        let (address, control_message) = (
            (self.peer, self.address().control_message_tag(), SendMode::Standard),
            control_message::of(engine, &news),
        );
        engine
            .with_comm(self.comm, |comm, worker| comm.send(worker, address, control_message, Guarding::Off).0)
    }

    /// What the other leader has said, given how the receive of its control message has ended.
    fn read<F: Fabric>(
        self,
        engine: &mut Engine<F>,
        received: Result<Outcome, Error>,
        control_message: &Buffer<F::Region>,
    ) -> News {
        if is_invalid_create(&received.map_err(|error| error.to_complaint())?) {
            let failure = Failure { cause: Cause::InvalidArgument, culprit: self.peer, witness: self.peer };
            return Err(engine.comms[&self.comm]
                .peer_table
                .error(&engine.worker, failure, CALL)
                .to_complaint());
        }
        read(engine, control_message)
    }

    /// Queries the other leader, and returns the error that it has forecast, if any. `name` is this leader's context
    /// id.
    fn forecast<F: Fabric>(
        self,
        engine: &mut Engine<F>,
        name: u64,
        deadline: &StallDeadline,
        create_queries: &mut Schedule,
    ) -> Option<Error> {
        if let Some((_, finding)) = engine.create_queries.forecast.take_if(|forecast| forecast.0 == name) {
            // Use the peer communicator's ranks, which the program knows, if both processes are in it.
            let (peer_comm, failure) = (&engine.comms[&self.comm].peer_table, finding.failure);
            return Some(match [failure.culprit, failure.witness].map(|it| peer_comm.group.rank_of(it)) {
                [Some(culprit), Some(witness)] => {
                    peer_comm.error(&engine.worker, Failure { culprit, witness, ..failure }, CALL)
                }
                _ => finding.to_error(engine.config(), CALL),
            });
        }
        if create_queries.take_turn(engine.worker.clock) {
            let is_long = deadline.waited(&engine.worker) >= FORECAST_AFTER;
            let is_stuck = engine.is_stuck(deadline.waited(&engine.worker));
            let is_overdue = deadline.is_overdue(&engine.worker);
            let question = CreateQuestion {
                name: is_long.then_some(name),
                is_stuck,
                is_overdue,
                ..CreateQuestion::default()
            };
            engine.send_query(self.address(), self.peer, question);
        }
        None
    }

    /// The error, if the other leader waits for this one in another call. This leader then tells the other, and rejects
    /// that call.
    fn crossed_call<F: Fabric>(
        self,
        engine: &mut Engine<F>,
        receive: Request,
        deadline: &StallDeadline,
    ) -> Option<Error> {
        let Self { comm, peer, .. } = self;
        let failure =
            engine.crossed_call_with(self.address(), peer, receive, deadline.waited(&engine.worker))?;
        engine.send_query(
            self.address(),
            peer,
            CreateQuestion { is_stuck: true, ..CreateQuestion::default() },
        );
        engine.reject_crossed_calls(self.address(), &[engine.group(comm).process(peer)]);
        Some(engine.comms[&comm].peer_table.error(&engine.worker, failure, CALL))
    }

    fn lateness<F: Fabric>(self, engine: &mut Engine<F>, deadline: &mut StallDeadline) -> Option<Error> {
        let peer_table = &engine.comms[&self.comm].peer_table;
        let lateness = deadline.check(&mut engine.worker, peer_table, [self.peer]);
        lateness.map(|failure| peer_table.error(&engine.worker, failure, CALL))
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

fn read<F: Fabric>(engine: &mut Engine<F>, control_message: &Buffer<F::Region>) -> News {
    control_message::read(engine, control_message).ok_or_else(garbled)?
}

fn garbled() -> Complaint {
    Complaint::new(ErrorKind::Mismatch, "the other leader made another call with this tag".to_owned())
}
