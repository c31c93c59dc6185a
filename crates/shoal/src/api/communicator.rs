//! Communicators and their blocking calls.

use std::slice;
use std::sync::{Arc, OnceLock};

use shoal_engine::Outcome;
use shoal_os::Operation;
use shoal_plan::{Collective, Flow, Layout, Rank};

use super::arguments::{Arguments, check_envelope};
use super::{Data, Input, Number, Received, Scope};
use crate::raw::{self, Action};
use crate::{Failure, Result, Tag};

/// A group of ranks, with messages and collectives of its own. Clones are the same communicator.
///
/// All ranks must make the same collective calls in the same order. Once one has failed, the rest are refused,
/// and the way on is [`shrink`](Self::shrink) or [`rebuild`](Self::rebuild).
#[derive(Clone)]
pub struct Communicator<'job> {
    pub(super) job: &'job raw::Job,
    pub(super) raw: Arc<raw::Comm>,
}

/// What [`Communicator::agree`] decided. Every survivor gets the same flags.
#[derive(Clone, Debug)]
pub struct Agreement {
    /// The bitwise AND of the flags of all who took part.
    pub flags: u32,
    /// A failure that not every rank had [acknowledged](Communicator::acknowledge).
    pub unacknowledged: Option<Failure>,
}

impl<'job> Communicator<'job> {
    /// The world of a job that was joined through the untyped layer. The handle that joining gave must never be dropped.
    pub fn world_of(job: &'job raw::Job) -> Self {
        /// Dropping a handle would free the communicator under the other.
        static KEPT: OnceLock<Arc<raw::Comm>> = OnceLock::new();
        Self { job, raw: KEPT.get_or_init(|| job.world_again().into()).clone() }
    }

    /// This process's rank.
    pub fn rank(&self) -> Rank {
        self.raw.rank()
    }

    /// The number of ranks.
    pub fn size(&self) -> usize {
        self.raw.size()
    }

    /// Which ranks share a node.
    pub fn layout(&self) -> &Layout {
        self.raw.group().layout()
    }

    /// Whether this process began as a spare.
    pub fn is_replacement(&self) -> bool {
        self.job.is_replacement()
    }

    /// Whether this rank has called a collective on it, or sent a message.
    pub fn has_been_used(&self) -> bool {
        self.raw.has_been_used()
    }

    /// Whether it is the communicator that joining the job gave.
    pub fn is_world(&self) -> bool {
        self.raw.is_world()
    }

    /// What errors call this process's node.
    pub fn node_name(&self) -> &str {
        self.job.node_name()
    }

    /// A number that all the job's processes share, and no other job.
    pub fn job_id(&self) -> u64 {
        self.raw.job_id()
    }

    /// From now on this process's lease is that of the models which it [keeps](crate::link), and does not hold the process itself.
    pub fn lend_lease(&self) {
        self.raw.lend_lease();
    }

    /// Returns once no process that is known here to have been left out can have a lease.
    pub fn await_lapsed_leases(&self) {
        self.raw.await_lapsed_leases();
    }

    /// Whether deadlines apply now. They do not under `SHOAL_TIMEOUTS=off` or `shoal suspend-timeouts`.
    pub fn has_timeouts(&self) -> bool {
        self.raw.has_timeouts()
    }

    /// How many more nodes may join the running job, and bring spares for a [rebuild](Self::rebuild).
    pub fn vacancies(&self) -> usize {
        self.raw.vacancies()
    }

    /// This process's unfinished messages, on this and every other communicator.
    pub fn backlog(&self) -> shoal_engine::Backlog {
        self.job.backlog()
    }

    /// Waits until this process's one-sided accesses have been carried out, in all of its windows.
    pub fn flush_all_windows(&self) -> Result<()> {
        Ok(self.job.flush_windows()?)
    }

    /// Waits until every rank has entered.
    pub fn barrier(&self) -> Result<()> {
        self.perform(|_| Ok(Action::BARRIER))
    }

    /// Gives every rank the root's `data`.
    pub fn broadcast<T: Data>(&self, data: &mut [T], root: Rank) -> Result<()> {
        self.perform(|arguments| arguments.broadcast(data, root))
    }

    /// Gives the root the reduction of all inputs. The others' outputs are left alone, and may be empty.
    pub fn reduce<'a, T: Number>(
        &self,
        input: impl Input<'a, T>,
        output: &'a mut [T],
        operation: Operation,
        root: Rank,
    ) -> Result<()> {
        self.perform(|arguments| arguments.reduce(input.slice(), output, operation, Some(root)))
    }

    /// Gives every rank the reduction of all inputs. Its bits depend on the inputs alone.
    pub fn allreduce<'a, T: Number>(
        &self,
        input: impl Input<'a, T>,
        output: &'a mut [T],
        operation: Operation,
    ) -> Result<()> {
        self.perform(|arguments| arguments.reduce(input.slice(), output, operation, None))
    }

    /// An [`allreduce`](Self::allreduce) of one value.
    pub fn allreduce_one<T: Number>(&self, value: T, operation: Operation) -> Result<T> {
        let mut result = value;
        self.allreduce(&[value], slice::from_mut(&mut result), operation)?;
        Ok(result)
    }

    /// Puts rank `r`'s input in block `r` of every output. In place, a rank's input is its own block.
    pub fn allgather<'a, T: Data>(&self, input: impl Input<'a, T>, output: &'a mut [T]) -> Result<()> {
        self.perform(|arguments| arguments.blocks(Collective::Allgather, input.slice(), output))
    }

    /// Puts block `s` of rank `r`'s input in block `r` of rank `s`'s output.
    pub fn alltoall<'a, T: Data>(&self, input: impl Input<'a, T>, output: &'a mut [T]) -> Result<()> {
        self.perform(|arguments| arguments.blocks(Collective::Alltoall, input.slice(), output))
    }

    /// Puts rank `r`'s input in block `r` of the root's output. The others' outputs are left alone, and may be empty.
    /// In place, the root's input is its own block, and another rank's is its whole output.
    pub fn gather<'a, T: Data>(
        &self,
        input: impl Input<'a, T>,
        output: &'a mut [T],
        root: Rank,
    ) -> Result<()> {
        self.perform(|arguments| arguments.gather(input.slice(), output, root))
    }

    /// Gives rank `r` block `r` of the root's input. The others' inputs are not read, and may be empty.
    pub fn scatter<T: Data>(&self, input: &[T], output: &mut [T], root: Rank) -> Result<()> {
        self.perform(|arguments| arguments.scatter(input, output, root))
    }

    /// A [`gather`](Self::gather) of blocks that differ. Here and in the other `v` calls, rank `r`'s block has
    /// `counts[r]` elements, and the blocks fill their buffer in order. Only the root's counts are read.
    pub fn gatherv<T: Data>(
        &self,
        input: &[T],
        output: &mut [T],
        counts: &[usize],
        root: Rank,
    ) -> Result<()> {
        self.perform(|arguments| arguments.vector_coll(Flow::To(root), (input, &[]), (output, counts)))
    }

    /// A [`scatter`](Self::scatter) of blocks that differ. Only the root's counts are read.
    pub fn scatterv<T: Data>(
        &self,
        input: &[T],
        counts: &[usize],
        output: &mut [T],
        root: Rank,
    ) -> Result<()> {
        self.perform(|arguments| arguments.vector_coll(Flow::From(root), (input, counts), (output, &[])))
    }

    /// An [`allgather`](Self::allgather) of blocks that differ. All ranks give the same counts.
    pub fn allgatherv<'a, T: Data>(
        &self,
        input: impl Input<'a, T>,
        output: &'a mut [T],
        counts: &[usize],
    ) -> Result<()> {
        self.perform(|arguments| arguments.allgatherv(input.slice(), output, counts))
    }

    /// An [`alltoall`](Self::alltoall) of blocks that differ. The two ends of each must agree on its count.
    pub fn alltoallv<T: Data>(
        &self,
        input: &[T],
        input_counts: &[usize],
        output: &mut [T],
        output_counts: &[usize],
    ) -> Result<()> {
        self.perform(|arguments| {
            arguments.vector_coll(Flow::AllToAll, (input, input_counts), (output, output_counts))
        })
    }

    /// Gives rank `r` block `r` of the reduction of all inputs. In place, it replaces the start of the input.
    pub fn reduce_scatter<'a, T: Number>(
        &self,
        input: impl Input<'a, T>,
        output: &'a mut [T],
        operation: Operation,
    ) -> Result<()> {
        self.perform(|arguments| arguments.reduce_scatter(input.slice(), output, None, operation))
    }

    /// A [`reduce_scatter`](Self::reduce_scatter) into blocks that differ. All ranks give the same counts.
    pub fn reduce_scatterv<'a, T: Number>(
        &self,
        input: impl Input<'a, T>,
        output: &'a mut [T],
        counts: &[usize],
        operation: Operation,
    ) -> Result<()> {
        self.perform(|arguments| arguments.reduce_scatter(input.slice(), output, Some(counts), operation))
    }

    /// Gives each rank the reduction of the inputs up to and including its own.
    pub fn scan<'a, T: Number>(
        &self,
        input: impl Input<'a, T>,
        output: &'a mut [T],
        operation: Operation,
    ) -> Result<()> {
        self.perform(|arguments| arguments.scan(input.slice(), output, operation, false))
    }

    /// Gives each rank the reduction of the inputs before its own. Rank 0's output is left alone.
    pub fn exscan<'a, T: Number>(
        &self,
        input: impl Input<'a, T>,
        output: &'a mut [T],
        operation: Operation,
    ) -> Result<()> {
        self.perform(|arguments| arguments.scan(input.slice(), output, operation, true))
    }

    /// Sends a message, with a tag below 2³¹. This may wait for the receiver.
    pub fn send<T: Data>(&self, data: &[T], to: Rank, tag: Tag) -> Result<()> {
        self.perform(|arguments| arguments.send(data, to, tag))
    }

    /// Receives a message into the beginning of `space`. `None` matches any rank, or any tag.
    pub fn receive<T: Data>(
        &self,
        space: &mut [T],
        from: impl Into<Option<Rank>>,
        tag: impl Into<Option<Tag>>,
    ) -> Result<Received> {
        Received::from_outcome::<T>(self.run(|arguments| arguments.receive(space, from.into(), tag.into()))?)
    }

    /// Sends and receives together, so that a ring of ranks cannot deadlock.
    pub fn exchange<T: Data>(
        &self,
        data: &[T],
        to: Rank,
        space: &mut [T],
        from: Rank,
        tag: Tag,
    ) -> Result<Received> {
        shoal_os::scope(|borrows| {
            let arguments = Arguments { comm: &self.raw, borrows };
            let (send, receive) =
                (arguments.send(data, to, tag)?, arguments.receive(space, Some(from), Some(tag))?);
            Received::from_outcome::<T>(self.raw.exchange(send, receive)?)
        })
    }

    /// Waits for a message that [`receive`](Self::receive) would match, and leaves it to be received.
    pub fn probe<T: Data>(
        &self,
        from: impl Into<Option<Rank>>,
        tag: impl Into<Option<Tag>>,
    ) -> Result<Received> {
        let (from, tag) = (from.into(), tag.into());
        check_envelope(&self.raw, from, tag)?;
        Ok(Received::new::<T>(self.raw.probe(from, tag.map(Into::into))?))
    }

    /// Runs `body`, which may start nonblocking calls, and then waits for those that it has not waited for.
    ///
    /// If `body` or one of the calls fails, or `body` panics, the scope ends whatever the other ranks do. Receives that
    /// no message has matched are cancelled. Sends are copied, and can still be received. Collectives get 5 seconds to
    /// finish, after which the communicator is closed as if this rank had given one an invalid argument.
    ///
    /// The buffers are the caller's again only when the scope has ended:
    /// ```compile_fail,E0506
    /// # fn main() -> shoal::Result<()> {
    /// # let job = shoal::init()?;
    /// let mut data = [0];
    /// job.world().scope(|scope| {
    ///     std::mem::forget(scope.broadcast(&mut data, 0)?);
    ///     data[0] = 1;
    ///     Ok(())
    /// })
    /// # }
    /// ```
    pub fn scope<'env, T>(&self, body: impl FnOnce(&Scope<'_, 'env>) -> Result<T>) -> Result<T> {
        shoal_os::scope(|borrows| {
            let scope = Scope::new(self.job, Arguments { comm: &self.raw, borrows });
            let value = body(&scope)?;
            scope.wait_for_all().map(|()| value)
        })
    }

    /// Another communicator with the same ranks.
    pub fn duplicate(&self) -> Result<Self> {
        self.create(Action::Duplicate)
    }

    /// A communicator of the ranks with this colour, in order of key and then of rank. A rank with no colour
    /// takes part, and gets none.
    pub fn split(&self, colour: impl Into<Option<u32>>, key: i64) -> Result<Option<Self>> {
        Ok(self.raw.split(colour.into(), key)?.map(|raw| Self { job: self.job, raw: raw.into() }))
    }

    /// Closes the communicator on every rank, so that all of them come to rebuild it.
    pub fn revoke(&self) {
        self.raw.revoke();
    }

    /// Whether this rank has heard that the communicator is revoked.
    pub fn is_revoked(&self) -> bool {
        self.raw.is_revoked()
    }

    /// The ranks known here to have failed, in the order of their discovery.
    pub fn failed(&self) -> Vec<Rank> {
        self.raw.failed()
    }

    /// Acknowledges the first `count` [`failed`](Self::failed) ranks. Returns how many are acknowledged in all.
    pub fn acknowledge(&self, count: usize) -> usize {
        self.raw.acknowledge(count)
    }

    /// Reaches one decision among the survivors, even on a closed communicator and if ranks fail meanwhile.
    pub fn agree(&self, flags: u32) -> Result<Agreement> {
        match self.raw.run(Action::Agree { flags })? {
            Outcome::Agreed { flags, unacknowledged } => Ok(Agreement { flags, unacknowledged }),
            _ => unreachable!("an agreement ends in a decision or an error"),
        }
    }

    /// A communicator of the survivors, in their old order.
    pub fn shrink(&self) -> Result<Self> {
        self.create(Action::Shrink)
    }

    /// A communicator of the same size, in which survivors keep their ranks and spares take the rest.
    pub fn rebuild(&self) -> Result<Self> {
        self.rebuild_with_recruits(0)
    }

    pub(super) fn create(&self, action: Action) -> Result<Self> {
        Ok(Self { job: self.job, raw: self.raw.adopt(self.raw.run(action)?).into() })
    }

    fn perform<'env>(&self, describe: impl FnOnce(Arguments<'_, 'env>) -> Result<Action>) -> Result<()> {
        self.run(describe).map(drop)
    }

    fn run<'env>(&self, describe: impl FnOnce(Arguments<'_, 'env>) -> Result<Action>) -> Result<Outcome> {
        shoal_os::scope(|borrows| Ok(self.raw.run(describe(Arguments { comm: &self.raw, borrows })?)?))
    }
}
