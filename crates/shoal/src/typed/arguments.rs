//! From slices to checked actions, for blocking and nonblocking calls alike.

use shoal_engine::{SendMode, Tag};
use shoal_os::{Operation, Operator, Scope};
use shoal_plan::{Call, Collective, Rank};

use super::{Data, Number};
use crate::raw::{self, Action};
use crate::{Error, Result};

/// MPI's tags are the non-negative `int`s.
const LARGEST_TAG: Tag = i32::MAX as Tag;

/// Makes actions for one communicator, from slices that last for `'env`.
#[derive(Clone, Copy)]
pub struct Arguments<'a, 'env> {
    pub comm: &'a raw::Comm,
    pub borrows: &'a Scope<'env>,
}

impl<'env> Arguments<'_, 'env> {
    pub fn broadcast<T: Data>(self, data: &'env mut [T], root: Rank) -> Result<Action> {
        let call = Call::new(Collective::Broadcast { root }, size_of_val(data));
        self.collective(call, None, data, None)
    }

    /// With no root, an allreduce.
    pub fn reduce<T: Number>(
        self,
        input: Option<&'env [T]>,
        output: &'env mut [T],
        operation: Operation,
        root: Option<Rank>,
    ) -> Result<Action> {
        if root.is_some_and(|root| root != self.comm.rank()) && input.is_none() {
            return self.reduce(Some(output), &mut [], operation, root);
        }
        let Some(operator) = Operator::new(operation, T::ELEMENT) else {
            return self.reject(format!("{operation:?} is not defined on {}", std::any::type_name::<T>()));
        };
        let operator = raw::Operator::Predefined(operator);
        let reduction = raw::reduction(&operator);
        let collective =
            root.map_or(Collective::Allreduce(reduction), |root| Collective::Reduce { root, reduction });
        let call = Call::new(collective, size_of_val(input.unwrap_or(output))).in_place(input.is_none());
        self.collective(call, input, output, Some(operator))
    }

    /// An allgather or an all-to-all, whose output is a block from each rank.
    pub fn blocks<T: Data>(
        self,
        collective: Collective,
        input: Option<&'env [T]>,
        output: &'env mut [T],
    ) -> Result<Action> {
        let size = self.comm.size();
        if !output.len().is_multiple_of(size) {
            return self.reject(format!("an output of {} elements is not {size} equal blocks", output.len()));
        }
        let call = Call::new(collective, size_of_val(output) / size).in_place(input.is_none());
        self.collective(call, input, output, None)
    }

    pub fn send<T: Data>(self, data: &'env [T], to: Rank, tag: Tag) -> Result<Action> {
        check_envelope(self.comm, Some(to), Some(tag))?;
        Ok(Action::Send { to, tag, data: self.borrows.borrow(data), mode: SendMode::Standard })
    }

    pub fn receive<T: Data>(
        self,
        space: &'env mut [T],
        from: Option<Rank>,
        tag: Option<Tag>,
    ) -> Result<Action> {
        check_envelope(self.comm, from, tag)?;
        Ok(Action::Receive { from, tag, space: self.borrows.borrow_mut(space) })
    }

    fn collective<T: Data>(
        self,
        call: Call,
        input: Option<&'env [T]>,
        output: &'env mut [T],
        operator: Option<raw::Operator>,
    ) -> Result<Action> {
        let (rank, size) = (self.comm.rank(), self.comm.size());
        if let Some(root) = call.collective.root().filter(|&root| root >= size) {
            return self.reject(format!("the root {root} is not a rank of a communicator of {size}"));
        }
        let has_output = !matches!(call.collective, Collective::Reduce { root, .. } if root != rank);
        let input = input.map(|input| self.borrows.borrow(input));
        let output = has_output.then(|| self.borrows.borrow_mut(output));
        let needs = [
            ("input", &input, call.input_bytes(rank, size)),
            ("output", &output, call.output_bytes(rank, size)),
        ];
        for (name, region, needed_bytes) in needs {
            if let Some(region) = region.as_ref().filter(|region| region.len() != needed_bytes) {
                let [given, needed] = [region.len(), needed_bytes].map(|bytes| bytes / size_of::<T>());
                return self.reject(format!("the {name} has {given} elements, and should have {needed}"));
            }
        }
        Ok(Action::Collective { call, input, output, operator })
    }

    /// The others would wait for this rank, so they get an error too.
    fn reject(self, reason: String) -> Result<Action> {
        self.comm.reject();
        Err(Error::Argument(reason))
    }
}

pub fn check_envelope(comm: &raw::Comm, peer: Option<Rank>, tag: Option<Tag>) -> Result<()> {
    match (peer, tag) {
        (Some(peer), _) if peer >= comm.size() => {
            Err(Error::Argument(format!("there is no rank {peer} in a communicator of {}", comm.size())))
        }
        (_, Some(tag)) if tag > LARGEST_TAG => {
            Err(Error::Argument(format!("the tag {tag} is above {LARGEST_TAG}")))
        }
        _ => Ok(()),
    }
}
