//! How a collective call on a file comes to fail on every rank or on none.
//!
//! Each step of such a call ends in one small allreduce, which a rank joins even if its own part has failed. That finds the
//! lowest rank with an error, checks that all are in the same call, and takes the minima of a few numbers for the next step.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use shoal::raw::{Action, Call, Collective, Comm, Operator, Purpose, reduction};
use shoal_os::{Element, Operation};

use crate::error::{Error, ErrorKind, Result, fail};

/// The words that a step may use for its own numbers. Every step sends them all, so that different calls still meet.
const NUMBERS: usize = 5;

/// A rank's number when it has nothing to say. The maximum of `x` is found as `!minimum(!x)`.
pub const NOTHING: u64 = u64::MAX;

/// One collective call.
pub struct Consensus<'a> {
    pub comm: &'a Comm,
    digest: u64,
}

impl<'a> Consensus<'a> {
    /// `call` is a name, with any arguments that must be the same on all ranks.
    pub fn new(comm: &'a Comm, call: impl Hash) -> Self {
        Self { comm, digest: digest(call) }
    }

    /// Gives `own` back, unless any rank has an error.
    pub fn check<T>(&self, own: Result<T>) -> Result<T> {
        let others = self.minima(own.as_ref().map(|_| []).map_err(Error::clone));
        // A fault must not hide an error of this rank's disk, since a recovery excuses it.
        own.and_then(|value| others.map(|_| value))
    }

    /// The least of each number over all ranks, unless any has an error. A rank that has one keeps its own.
    pub fn minima<const N: usize>(&self, own: Result<[u64; N]>) -> Result<[u64; N]> {
        let (mut words, mut account) = ([NOTHING; 3 + NUMBERS], Vec::new());
        match &own {
            Ok(numbers) => words[3..3 + N].copy_from_slice(numbers),
            Err(Error::File(kind, text)) => {
                account = postcard::to_allocvec(&(kind, text)).expect("a text can be encoded");
                words[0] = (self.comm.rank() as u64) << u32::BITS | account.len() as u64;
            }
            Err(Error::Failure(_)) => {
                self.comm.reject();
                return own;
            }
        }
        (words[1], words[2]) = (self.digest, !self.digest);
        let [failed, least, not_most, numbers @ ..] = reduce(self.comm, Operation::Min, false, words)?;
        if failed != NOTHING {
            account.resize(failed as u32 as usize, 0);
            let first = self.error_of((failed >> u32::BITS) as usize, account)?;
            return own.and(Err(first));
        }
        if least != !not_most {
            // The ranks are out of step, so no later call may match. Showing the engine the difference closes the communicator.
            self.comm.meet(Purpose::File.with(self.digest)).ok();
            fail!(
                NotSame,
                "the ranks are in different calls on a file, or differ in an argument that must match"
            );
        }
        Ok(std::array::from_fn(|index| numbers[index]))
    }

    /// The sum of each number over all ranks. Only a step that cannot fail on one rank alone may end in this.
    pub fn sums<const N: usize>(&self, own: [u64; N]) -> Result<[u64; N]> {
        reduce(self.comm, Operation::Sum, false, own)
    }

    /// The sum of the lower ranks' numbers.
    pub fn sum_below(&self, own: u64) -> Result<u64> {
        Ok(reduce(self.comm, Operation::Sum, true, [own])?[0].wrapping_sub(own))
    }

    fn error_of(&self, root: usize, mut account: Vec<u8>) -> Result<Error> {
        let call = Call::new(Collective::Broadcast { root }, account.len());
        shoal_os::scope(|scope| {
            let output = Some(scope.borrow_mut(&mut account));
            self.comm.run(Action::Collective { call, input: None, output, operator: None })
        })?;
        let (kind, text): (ErrorKind, &str) = postcard::from_bytes(&account).expect("all run one build");
        Ok(Error::File(kind, format!("on rank {root}: {text}")))
    }
}

/// A hash that is the same on every rank.
pub fn digest(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

fn reduce<const N: usize>(
    comm: &Comm,
    operation: Operation,
    is_scan: bool,
    own: [u64; N],
) -> Result<[u64; N]> {
    let kernel = shoal_os::Operator::new(operation, Element::U64).expect("integers have every operation");
    let operator = Operator::Predefined(kernel);
    let collective = match reduction(&operator) {
        reduction if is_scan => Collective::Scan { reduction, is_exclusive: false },
        reduction => Collective::Allreduce(reduction),
    };
    let (call, mut result) = (Call::new(collective, size_of_val(&own)), [0; N]);
    shoal_os::scope(|scope| {
        let (input, output) = (Some(scope.borrow(&own)), Some(scope.borrow_mut(&mut result)));
        comm.run(Action::Collective { call, input, output, operator: Some(operator) })
    })?;
    Ok(result)
}
