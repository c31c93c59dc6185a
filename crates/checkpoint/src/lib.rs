//! A time loop that outlives the loss of ranks and nodes. docs/recovery.md is the manual, and docs/design/checkpoints.md the protocol.
//!
//! ```
//! use shoal::Operation;
//! use shoal_checkpoint::{Array, run_resilient};
//!
//! # fn main() -> shoal_checkpoint::Result {
//! let job = shoal::init()?;
//! let total = run_resilient(job.world(), |world, checkpoints| {
//!     let (mut step, mut total) = ([0u64], [0.0]);
//!     checkpoints.restore("step", &mut step)?;
//!     checkpoints.restore("total", &mut total)?;
//!     while step[0] < 100 {
//!         total[0] += world.allreduce_one(0.5, Operation::Min)?;
//!         step[0] += 1;
//!         if step[0] % 10 == 0 {
//!             checkpoints.commit(&[Array::new("step", &step), Array::new("total", &total)])?;
//!         }
//!     }
//!     Ok(total[0])
//! })?;
//! assert_eq!(total, 50.0);
//! Ok(job.finalize()?)
//! # }
//! ```
//!
//! Each start of the program on all ranks is a *pass*. One rank's part of a checkpoint is an *image*. A rank's *partner* keeps
//! a copy of its image, and the rank is that partner's *ward*.

mod arrays;
mod checkpoints;
mod code;
mod disk;
mod error;
mod files;
mod given;
mod image;
mod inventory;
mod keeping;
mod ledger;
mod limits;
mod memory;
mod moves;
mod partners;
mod placement;
mod program;
mod proof;
mod repeats;
mod rescue;
mod resilient;
mod run;
mod saver;
mod task;
mod windows;

use shoal_keeper::election::{Offer, elect, maxima};

pub use crate::arrays::Array;
pub use crate::checkpoints::Checkpoints;
pub use crate::error::{Error, ErrorKind, Result};
pub use crate::keeping::{enter_keeper, enter_keeper_before_main, enter_keeper_late};
pub use crate::proof::{is_watching, note_race};
pub use crate::resilient::{enter_loop, run_resilient};
pub use crate::windows::{Moments, WindowUse};

/// Prints a line in one write, so that ranks do not interleave.
fn announce(text: std::fmt::Arguments) {
    // If this fails there is nowhere to say so.
    let _ = std::io::Write::write_all(&mut std::io::stderr(), format!("shoal: {text}\n").as_bytes());
}

/// A random number that is not 0.
fn draw_id() -> u64 {
    getrandom::u64().expect("start-up has drawn random numbers too").max(1)
}

/// Gives every rank the `value` of `root`. All ranks call it.
fn share<T>(comm: &shoal::Communicator, value: &T, root: shoal::Rank) -> Result<T>
where
    T: serde::Serialize + serde::de::DeserializeOwned,
{
    Ok(heaviest(comm, (comm.rank() == root).then_some((0, value)))?.expect("the root offers it"))
}

/// Gives all ranks the value of the lowest that offers the greatest weight. All ranks call it.
fn heaviest<T>(comm: &shoal::Communicator, offer: Option<(u8, &T)>) -> Result<Option<T>>
where
    T: serde::Serialize + serde::de::DeserializeOwned,
{
    let encode =
        |(weight, value)| Offer { weight, bytes: postcard::to_allocvec(value).expect("it is plain data") };
    let winner = elect(comm, offer.map(encode), &mut [])?;
    Ok(winner.map(|(_, bytes)| postcard::from_bytes(&bytes).expect("a rank has encoded it")))
}

/// An allreduce in place of `values` whose number grows with the job.
fn reduce_table<T: shoal::Number>(
    comm: &shoal::Communicator,
    values: &mut [T],
    operation: shoal::Operation,
) -> Result {
    for piece in values.chunks_mut(limits::REDUCED_BYTES / size_of::<T>()) {
        comm.allreduce(shoal::InPlace, piece, operation)?;
    }
    Ok(())
}

/// The lowest rank that `applies` to. All ranks call it.
fn first_rank(comm: &shoal::Communicator, applies: bool) -> Result<Option<shoal::Rank>> {
    let offer = applies.then_some(Offer { weight: 0, bytes: Vec::new() });
    Ok(elect(comm, offer, &mut [])?.map(|(rank, _)| rank))
}

/// Gives all ranks the `value` of the lowest that has one.
fn first_of<T>(comm: &shoal::Communicator, value: Option<T>) -> Result<Option<T>>
where
    T: serde::Serialize + serde::de::DeserializeOwned,
{
    heaviest(comm, value.as_ref().map(|it| (0, it)))
}
