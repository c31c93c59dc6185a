//! What each member takes a rooted call on an intercommunicator to be.
//!
//! Bystanders know neither root nor size, so those cannot ride on a signature that all must share. Instead everybody
//! gathers everybody's *claim*: the signature that it would have used, with the root as a rank of both groups together.

use shoal_plan::{Call, Collective, Rank};
use shoal_wire::{At, Cause, Fabric, Failure, Signature};

use crate::base::Group;
use crate::coll::Invocation;

const CLAIM_BYTES: usize = size_of::<Signature>();

/// All the members' claims, once they have been gathered.
pub(super) struct Claims<M> {
    memory: M,
    members: usize,
    /// The first rank of the second group.
    boundary: Rank,
}

impl<M: Clone> Claims<M> {
    /// Also returns the call that gathers the claims.
    pub fn new<F: Fabric<Region = M>>(
        fabric: &mut F,
        own: Signature,
        whole: &Group,
    ) -> (Self, Invocation<F>) {
        let (members, boundary) = (whole.size(), whole.boundary());
        let (input, memory) = (fabric.allocate(CLAIM_BYTES), fabric.allocate(members * CLAIM_BYTES));
        fabric.write(At(&input, 0), own.0.map(u64::to_le_bytes).as_flattened());
        let (call, output) = (Call::new(Collective::Allgather, CLAIM_BYTES), Some(memory.clone()));
        (Self { memory, members, boundary }, Invocation { call, input: Some(input), output, operator: None })
    }

    /// Two claims to call `number` that cannot both be right. Every member finds the same two.
    pub fn conflict<F: Fabric<Region = M>>(&self, fabric: &mut F, number: u64) -> Option<Failure> {
        let mut words = vec![[[0; 8]; 2]; self.members];
        fabric.read(At(&self.memory, 0), words.as_flattened_mut().as_flattened_mut());
        let claim = |rank: Rank| Signature(words[rank].map(u64::from_le_bytes)).numbered(number);
        let (witness, root) = (0..self.members).find_map(|rank| Some((rank, claim(rank).root()?)))?;
        let faces_root = |rank: Rank| (rank < self.boundary) != (root < self.boundary);
        let is_concerned = |&rank: &Rank| rank == root || faces_root(rank) || claim(rank).root().is_some();
        let culprit = (0..self.members).filter(is_concerned).find(|&rank| claim(rank) != claim(witness))?;
        let cause = Cause::Mismatch { culprits: claim(culprit), witnesses: claim(witness) };
        Some(Failure { cause, culprit, witness })
    }
}
