//! From slices to checked actions, for blocking and nonblocking calls alike.

use shoal_engine::SendMode;
use shoal_os::{Operation, Operator, Region, Scope};
use shoal_plan::{Call, Collective, Counts, Flow, Rank, Reduction};

use super::{Data, Number};
use crate::raw::{self, Action};
use crate::{Error, Result, Tag};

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
        let (operator, reduction) = self.operator::<T>(operation)?;
        let collective =
            root.map_or(Collective::Allreduce(reduction), |root| Collective::Reduce { root, reduction });
        let call = Call::new(collective, size_of_val(input.unwrap_or(output))).in_place(input.is_none());
        self.collective(call, input, output, Some(operator))
    }

    /// With no counts the blocks are equal.
    pub fn reduce_scatter<T: Number>(
        self,
        input: Option<&'env [T]>,
        output: &'env mut [T],
        counts: Option<&[usize]>,
        operation: Operation,
    ) -> Result<Action> {
        let (operator, reduction) = self.operator::<T>(operation)?;
        let (collective, whole) = (Collective::ReduceScatter(reduction), input.unwrap_or(output));
        let call = match counts {
            Some(counts) => Call::with_counts(collective, self.sizes(whole, counts)?),
            None => Call::new(collective, self.block_bytes(whole)? * self.comm.size()),
        };
        self.collective(call.in_place(input.is_none()), input, output, Some(operator))
    }

    pub fn scan<T: Number>(
        self,
        input: Option<&'env [T]>,
        output: &'env mut [T],
        operation: Operation,
        is_exclusive: bool,
    ) -> Result<Action> {
        let (operator, reduction) = self.operator::<T>(operation)?;
        let call =
            Call::new(Collective::Scan { reduction, is_exclusive }, size_of_val(input.unwrap_or(output)));
        let has_no_use_for_output = is_exclusive && self.comm.rank() == 0 && input.is_some();
        let output = if has_no_use_for_output { &mut [] } else { output };
        self.collective(call.in_place(input.is_none()), input, output, Some(operator))
    }

    /// An allgather or an all-to-all, whose output is a block from each rank.
    pub fn blocks<T: Data>(
        self,
        collective: Collective,
        input: Option<&'env [T]>,
        output: &'env mut [T],
    ) -> Result<Action> {
        let call = Call::new(collective, self.block_bytes(output)?).in_place(input.is_none());
        self.collective(call, input, output, None)
    }

    pub fn gather<T: Data>(
        self,
        input: Option<&'env [T]>,
        output: &'env mut [T],
        root: Rank,
    ) -> Result<Action> {
        if root == self.comm.rank() {
            return self.blocks(Collective::Gather { root }, input, output);
        }
        let input = input.unwrap_or(output);
        self.collective(
            Call::new(Collective::Gather { root }, size_of_val(input)),
            Some(input),
            &mut [],
            None,
        )
    }

    pub fn scatter<T: Data>(self, input: &'env [T], output: &'env mut [T], root: Rank) -> Result<Action> {
        let call = Call::new(Collective::Scatter { root }, size_of_val(output));
        self.collective(call, (root == self.comm.rank()).then_some(input), output, None)
    }

    pub fn allgatherv<T: Data>(
        self,
        input: Option<&'env [T]>,
        output: &'env mut [T],
        counts: &[usize],
    ) -> Result<Action> {
        let call = Call::with_counts(Collective::Allgatherv, self.sizes(output, counts)?);
        self.collective(call.in_place(input.is_none()), input, output, None)
    }

    /// A buffer that faces all ranks is cut by its counts. One that faces the root is a single block, or is unused.
    pub fn vector_coll<T: Data>(
        self,
        flow: Flow,
        (input, input_counts): (&'env [T], &[usize]),
        (output, output_counts): (&'env mut [T], &[usize]),
    ) -> Result<Action> {
        self.check_root(flow.root())?;
        let is_root = flow.root() == Some(self.comm.rank());
        let (sent, received) = match flow {
            Flow::AllToAll => (self.sizes(input, input_counts)?, self.sizes(output, output_counts)?),
            Flow::To(_) if is_root => (one_block(input), self.sizes(output, output_counts)?),
            Flow::To(_) => (one_block(input), Counts::NONE),
            Flow::From(_) if is_root => (self.sizes(input, input_counts)?, one_block(output)),
            Flow::From(_) => (Counts::NONE, one_block(output)),
        };
        let (input, output) = (self.borrows.borrow(input), self.borrows.borrow_mut(output));
        Ok(Action::vector_coll(flow, Some(cut(&input, &sent)), cut(&output, &received)))
    }

    pub fn send<T: Data>(self, data: &'env [T], to: Rank, tag: Tag) -> Result<Action> {
        check_envelope(self.comm, Some(to), Some(tag))?;
        Ok(Action::Send { to, tag: tag.into(), data: self.borrows.borrow(data), mode: SendMode::Standard })
    }

    pub fn receive<T: Data>(
        self,
        space: &'env mut [T],
        from: Option<Rank>,
        tag: Option<Tag>,
    ) -> Result<Action> {
        check_envelope(self.comm, from, tag)?;
        Ok(Action::Receive { from, tag: tag.map(Into::into), space: self.borrows.borrow_mut(space) })
    }

    fn collective<T: Data>(
        self,
        call: Call,
        input: Option<&'env [T]>,
        output: &'env mut [T],
        operator: Option<raw::Operator>,
    ) -> Result<Action> {
        let (rank, size) = (self.comm.rank(), self.comm.size());
        self.check_root(call.collective.root())?;
        let has_output = !matches!(call.collective, Collective::Reduce { root, .. } | Collective::Gather { root } if root != rank);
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

    fn operator<T: Number>(self, operation: Operation) -> Result<(raw::Operator, Reduction)> {
        let Some(kernel) = Operator::new(operation, T::ELEMENT) else {
            return self.reject(format!("{operation:?} is not defined on {}", std::any::type_name::<T>()));
        };
        let operator = raw::Operator::Predefined(kernel);
        let reduction = raw::reduction(&operator);
        Ok((operator, reduction))
    }

    fn check_root(self, root: Option<Rank>) -> Result<()> {
        match (root, self.comm.size()) {
            (Some(root), size) if root >= size => {
                self.reject(format!("the root {root} is not a rank of a communicator of {size}"))
            }
            _ => Ok(()),
        }
    }

    /// The size of each rank's block, in a buffer of equal ones.
    fn block_bytes<T>(self, buffer: &[T]) -> Result<usize> {
        let size = self.comm.size();
        if !buffer.len().is_multiple_of(size) {
            return self.reject(format!("a buffer of {} elements is not {size} equal blocks", buffer.len()));
        }
        Ok(size_of_val(buffer) / size)
    }

    /// The sizes of the ranks' blocks, which must fill the buffer.
    fn sizes<T>(self, buffer: &[T], counts: &[usize]) -> Result<Counts> {
        if counts.len() != self.comm.size() {
            return self.reject(format!("there are {} counts for {} ranks", counts.len(), self.comm.size()));
        }
        if counts.iter().try_fold(0, |sum: usize, &count| sum.checked_add(count)) != Some(buffer.len()) {
            return self
                .reject(format!("the counts do not add up to their buffer's {} elements", buffer.len()));
        }
        Ok(counts.iter().map(|count| count * size_of::<T>()).collect())
    }

    /// The others would wait for this rank, so they get an error too.
    fn reject<T>(self, reason: String) -> Result<T> {
        self.comm.reject();
        Err(Error::Argument(reason))
    }
}

fn one_block<T>(buffer: &[T]) -> Counts {
    [size_of_val(buffer)].into_iter().collect()
}

fn cut(buffer: &Region, sizes: &Counts) -> Vec<Region> {
    (0..sizes.blocks()).map(|block| buffer.slice(sizes.range(block).start, sizes.bytes(block))).collect()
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
