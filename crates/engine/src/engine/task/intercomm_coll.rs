//! Collectives on an intercommunicator, as sequences of ordinary ones.
//!
//! Data crosses in one vector collective on the *whole*, which is both groups together. Only the two ends of a block
//! need know of it. What a group (a *side*) has in common is reduced to its first member beforehand, in the fixed tree
//! over that group's ranks, or is spread from there afterwards. So it crosses once.
//!
//! Those stages look alike in many calls. A *roll call* comes first: a barrier under the name of the real call, or for
//! a rooted one the gathering of [`Claims`]. Another comes last, since only the receiver of a block knows if it fits.

use shoal_plan::{Call, Collective, Counts, Flow, Rank, Reduction};
use shoal_wire::{Buffer, CommId, Fabric, Signature};

use super::claims::Claims;
use super::sequence::Stage;
use crate::base::Request;
use crate::coll::{Invocation, OperatorOf};
use crate::engine::Engine;
use crate::worker::{Guarding, Operator};

/// A member's part in a rooted call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The root: `MPI_ROOT`.
    Root,
    /// In the root's group, with no data: `MPI_PROC_NULL`.
    Bystander,
    /// The root has this rank in the remote group.
    Facing(Rank),
}

/// Whether the program gave one count for all blocks or a list, as in gather and gatherv. Those are different calls.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Form {
    Even,
    Listed,
    /// With a list of datatypes too.
    Typed,
}

/// A collective on an intercommunicator. Counts are the sizes of blocks, one for each member of the remote group.
#[derive(Clone, Debug)]
pub enum IntercommColl {
    /// The root's input becomes the output of all who face it.
    Broadcast(Role),
    /// The root's output is the inputs of those who face it. Only the root has counts.
    Gather(Role, Form, Counts),
    /// The root's input is cut into the outputs of those who face it. Only the root has counts.
    Scatter(Role, Form, Counts),
    /// Every output is the remote group's inputs.
    Allgather(Form, Counts),
    /// A block of the input goes to each member of the remote group, and a block of the output comes from each.
    Alltoall(Form, [Counts; 2]),
    /// The root's output is the reduction of the inputs of those who face it. Bystanders have no operator.
    Reduce(Role),
    /// Every output is the reduction of the remote group's inputs.
    Allreduce,
    /// The reduction of the remote group's inputs is cut into blocks, here one for each member of the local group.
    ReduceScatter(Form, Counts),
}

impl IntercommColl {
    fn name(&self) -> &'static str {
        use Form::{Even, Listed, Typed};
        match self {
            Self::Broadcast(_) => "broadcast",
            Self::Gather(_, Even, _) => "gather",
            Self::Gather(..) => "gatherv",
            Self::Scatter(_, Even, _) => "scatter",
            Self::Scatter(..) => "scatterv",
            Self::Allgather(Even, _) => "allgather",
            Self::Allgather(..) => "allgatherv",
            Self::Alltoall(Even, _) => "all-to-all",
            Self::Alltoall(Listed, _) => "alltoallv",
            Self::Alltoall(Typed, _) => "alltoallw",
            Self::Reduce(_) => "reduce",
            Self::Allreduce => "allreduce",
            Self::ReduceScatter(Even, _) => "reduce-scatter-block",
            Self::ReduceScatter(..) => "reduce-scatter",
        }
    }

    fn has_common_size(&self) -> bool {
        matches!(self, Self::Broadcast(_) | Self::Reduce(_) | Self::Allreduce)
    }

    fn role(&self) -> Option<Role> {
        match *self {
            Self::Broadcast(role) | Self::Gather(role, ..) | Self::Scatter(role, ..) | Self::Reduce(role) => {
                Some(role)
            }
            _ => None,
        }
    }
}

/// Blocks that lie end to end in some memory, each with the remote rank that it is traded with.
type Blocks<M> = (M, Vec<(Rank, usize)>);

/// One member's stages, as they are being written.
struct Route<'a, F: Fabric> {
    engine: &'a mut Engine<F>,
    whole: CommId,
    side: CommId,
    guarding: Guarding,
    stages: Vec<Stage<F>>,
}

impl<F: Fabric> Engine<F> {
    /// Starts a collective on the intercommunicator `comm`. A buffer that the call does not give this member is empty.
    pub fn cross(
        &mut self,
        comm: CommId,
        intercomm_coll: IntercommColl,
        [input, output]: [Buffer<F::Region>; 2],
        operator: Option<(Reduction, (OperatorOf<F>, u16))>,
        guarding: Guarding,
    ) -> Request {
        let mut route =
            Route { whole: comm, side: self.side(comm), engine: self, guarding, stages: Vec::new() };
        // The groups may cut the same data into elements of different sizes. Each compares its own as it reduces.
        let code = match operator {
            Some((_, (Operator::User(_), _))) => Signature::ANY_ELEMENTS,
            Some((_, (_, code))) => code,
            None => 0,
        };
        let claims = route.compare_calls(&intercomm_coll, input.bytes.max(output.bytes), code);
        if let IntercommColl::Allgather(Form::Listed, counts)
        | IntercommColl::ReduceScatter(Form::Listed, counts) = &intercomm_coll
        {
            route.compare_counts(intercomm_coll.name(), counts);
        }
        let first_with_data = route.stages.len();
        let input = match operator.filter(|_| intercomm_coll.role() != Some(Role::Root)) {
            Some((reduction, operator)) => route.reduce(input, reduction, operator),
            None => input,
        };
        route.carry(&intercomm_coll, input, output);
        route.stages[first_with_data].reads_program = true;
        route.roll_call(comm, Signature::roll_call(intercomm_coll.name(), None, 0, 0));
        let stages = route.stages;
        self.sequence(comm, intercomm_coll.name(), stages, claims, guarding)
    }
}

impl<F: Fabric> Route<'_, F> {
    /// Adds the stages that come before any data. `bytes` is the larger of this member's buffers.
    fn compare_calls(
        &mut self,
        intercomm_coll: &IntercommColl,
        bytes: usize,
        operator: u16,
    ) -> Option<Claims<F::Region>> {
        let (name, bytes) = (intercomm_coll.name(), if intercomm_coll.has_common_size() { bytes } else { 0 });
        let Some(role) = intercomm_coll.role() else {
            self.roll_call(self.whole, Signature::roll_call(name, None, bytes, operator));
            return None;
        };
        let (group, rank) = (self.engine.group(self.whole), self.engine.rank(self.whole));
        let root = match role {
            Role::Root => Some(rank),
            Role::Bystander => None,
            Role::Facing(root) => Some(group.peers_of(rank).start + root),
        };
        let (own, group) = (Signature::roll_call(name, root, bytes, operator), group.clone());
        let (claims, invocation) = Claims::new(self.engine.fabric(), own, &group);
        let signature = Signature::roll_call(name, None, 0, 0);
        self.stages.push(Stage { signature, ..Stage::new(self.whole, invocation) });
        Some(claims)
    }

    /// All of a group must give the same list, though only its first member's is put to use.
    fn compare_counts(&mut self, name: &str, counts: &Counts) {
        self.roll_call(self.side, Signature::roll_call_of_counts(name, counts.digest()));
    }

    fn roll_call(&mut self, comm: CommId, signature: Signature) {
        self.stages.push(Stage { signature, ..Stage::new(comm, Invocation::barrier()) });
    }

    fn carry(&mut self, intercomm_coll: &IntercommColl, input: Buffer<F::Region>, output: Buffer<F::Region>) {
        let nothing = (self.engine.worker.nothing.clone(), Vec::new());
        match *intercomm_coll {
            IntercommColl::Broadcast(Role::Root) => self.trade(one(input, 0), nothing),
            IntercommColl::Broadcast(Role::Facing(root)) => {
                self.trade_and_spread(nothing, output, |landing| one(landing, root))
            }
            IntercommColl::Gather(Role::Root, _, ref counts) => self.trade(nothing, each(output, counts)),
            IntercommColl::Gather(Role::Facing(root), ..) => self.trade(one(input, root), nothing),
            IntercommColl::Scatter(Role::Root, _, ref counts) => self.trade(each(input, counts), nothing),
            IntercommColl::Scatter(Role::Facing(root), ..) => self.trade(nothing, one(output, root)),
            IntercommColl::Reduce(Role::Root) => self.trade(nothing, one(output, 0)),
            IntercommColl::Reduce(Role::Facing(root)) => self.trade(self.if_first(one(input, root)), nothing),
            IntercommColl::Broadcast(_)
            | IntercommColl::Gather(..)
            | IntercommColl::Scatter(..)
            | IntercommColl::Reduce(_) => self.trade(nothing.clone(), nothing),
            IntercommColl::Alltoall(_, [ref sent, ref received]) => {
                self.trade(each(input, sent), each(output, received))
            }
            IntercommColl::Allgather(_, ref counts) => {
                self.trade_and_spread(one(input, 0), output, |landing| each(landing, counts))
            }
            IntercommColl::Allreduce => {
                self.trade_and_spread(self.if_first(one(input, 0)), output, |landing| one(landing, 0))
            }
            IntercommColl::ReduceScatter(_, ref counts) => {
                let result = self.scratch(counts.total_bytes());
                self.trade(self.if_first(one(input, 0)), self.if_first(one(result.clone(), 0)));
                self.scatter(result, counts, output);
            }
        }
    }

    /// Adds a reduction within the local group. Returns where the first member will have the result.
    fn reduce(
        &mut self,
        input: Buffer<F::Region>,
        reduction: Reduction,
        operator: (OperatorOf<F>, u16),
    ) -> Buffer<F::Region> {
        let (call, result) =
            (Call::new(Collective::Reduce { root: 0, reduction }, input.bytes), self.scratch(input.bytes));
        let (input, output) = (Some(input.memory), self.is_first().then(|| result.memory.clone()));
        self.stages.push(Stage::new(self.side, Invocation { call, input, output, operator: Some(operator) }));
        result
    }

    /// The first member receives the blocks that `cut` makes of the output, and broadcasts them. If the program might
    /// write there meanwhile, they land in scratch until they can be guarded.
    fn trade_and_spread(
        &mut self,
        sent: Blocks<F::Region>,
        output: Buffer<F::Region>,
        cut: impl FnOnce(Buffer<F::Region>) -> Blocks<F::Region>,
    ) {
        let withheld = (self.guarding == Guarding::On && self.is_first()).then(|| self.scratch(output.bytes));
        self.trade(sent, self.if_first(cut(withheld.as_ref().unwrap_or(&output).clone())));
        let call = Call::new(Collective::Broadcast { root: 0 }, output.bytes);
        self.add(self.side, call, withheld.map(|it| it.memory), output.memory);
    }

    fn scatter(&mut self, input: Buffer<F::Region>, counts: &Counts, output: Buffer<F::Region>) {
        let sent = (0..if self.is_first() { counts.blocks() } else { 0 }).map(|block| counts.bytes(block));
        let counts = sent.chain([output.bytes]).collect();
        let call = Call::vector_coll(Flow::From(0), counts);
        self.add(self.side, call, Some(input.memory), output.memory);
    }

    fn trade(&mut self, (input, sent): Blocks<F::Region>, (output, received): Blocks<F::Region>) {
        let group = self.engine.group(self.whole);
        let (size, first_peer) = (group.size(), group.peers_of(self.engine.rank(self.whole)).start);
        let mut sizes = vec![0; 2 * size];
        sent.into_iter().for_each(|(peer, bytes)| sizes[first_peer + peer] = bytes);
        received.into_iter().for_each(|(peer, bytes)| sizes[size + first_peer + peer] = bytes);
        let call = Call::vector_coll(Flow::AllToAll, sizes.into_iter().collect());
        self.add(self.whole, call, Some(input), output);
    }

    fn add(&mut self, comm: CommId, call: Call, input: Option<F::Region>, output: F::Region) {
        self.stages.push(Stage::new(comm, Invocation { call, input, output: Some(output), operator: None }));
    }

    fn is_first(&self) -> bool {
        self.engine.rank(self.side) == 0
    }

    fn if_first(&self, (memory, blocks): Blocks<F::Region>) -> Blocks<F::Region> {
        (memory, if self.is_first() { blocks } else { Vec::new() })
    }

    /// Memory that only the first member needs.
    fn scratch(&mut self, bytes: usize) -> Buffer<F::Region> {
        let bytes = if self.is_first() { bytes } else { 0 };
        Buffer { memory: self.engine.worker.fabric.allocate(bytes), bytes }
    }
}

fn one<M>(buffer: Buffer<M>, peer: Rank) -> Blocks<M> {
    (buffer.memory, vec![(peer, buffer.bytes)])
}

fn each<M>(buffer: Buffer<M>, counts: &Counts) -> Blocks<M> {
    (buffer.memory, (0..counts.blocks()).map(|peer| (peer, counts.bytes(peer))).collect())
}
