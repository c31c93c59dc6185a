//! Proves that the plans of all ranks, taken together, carry out a call.
//!
//! The plans run once, on symbols in place of bytes. One schedule stands for all of them: a strand never
//! chooses, a send never waits, and each channel and counter has one writer. So if vector clocks find no
//! race, every schedule computes the same values and deadlocks in the same place, or nowhere.

mod algebra;
mod extent;
mod meaning;
mod memory;
mod node;
mod order;
mod output;
mod overlap;
mod post;
mod run;
mod single_copy;
mod started;
mod symbol;
mod symmetry;
mod vector;

use std::fmt;

use shoal_plan::{Call, Layout, Plan, Rank, Step};

pub use self::symmetry::check_node;

/// Checks the plans of all ranks against their calls, which may differ only in `in_place`, and in the counts of a
/// vector collective.
pub fn check(layout: &Layout, calls: &[Call], plans: &[Plan]) -> Result<Proof, Box<Flaw>> {
    assert_eq!((calls.len(), plans.len()), (layout.size(), layout.size()), "one call and one plan a rank");
    run::prove(layout, calls, plans)
}

/// What the checker saw of correct plans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Proof {
    /// The steps of all ranks.
    pub steps: usize,
    /// The messages between all nodes.
    pub messages: usize,
}

/// The rule that a plan broke.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A limit was exceeded, ranks differ in their lane, or a step names a peer that it cannot have.
    Malformed,
    /// An access went past the end of a space, or wrote to the input.
    OutOfBounds,
    /// A step read memory that nothing had written.
    Undefined,
    /// A step's destination overlaps its source or itself, or a byte of the result is written twice.
    Overlap,
    /// Arithmetic cut an element, or combined elements from different positions.
    Misaligned,
    /// Two strands' accesses conflict, and no counter orders them.
    Race,
    /// A mark did not grow, or data landed on a counter.
    Counter,
    /// Sends and receives do not pair up.
    Unpaired,
    /// A strand waits for ever.
    Deadlock,
    /// An output is not the reference expression.
    WrongResult,
    /// A rank can finish before another has started, or has done reading its buffer.
    EarlyFinish,
}

/// A step within a rank's plan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    /// The strand's number.
    pub strand: usize,
    /// The round within the strand.
    pub round: usize,
    /// The step's position within the round.
    pub index: usize,
    /// The step itself.
    pub step: Step,
}

/// Why some plans do not carry out their call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flaw {
    /// What kind of mistake it is.
    pub rule: Rule,
    /// On which rank it came to light.
    pub rank: Rank,
    /// At which step, unless it concerns the plan as a whole.
    pub site: Option<Site>,
    /// The particulars.
    pub detail: String,
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} on rank {}", self.rule, self.rank)?;
        if let Some(Site { strand, round, index, step }) = &self.site {
            write!(f, ", strand {strand}, round {round}, step {index} ({step:?})")?;
        }
        write!(f, ": {}", self.detail)
    }
}

impl std::error::Error for Flaw {}

/// A flaw whose rank and step are not known yet.
struct Breach(Rule, String);

impl Breach {
    fn at(self, rank: Rank, site: Option<Site>) -> Box<Flaw> {
        Box::new(Flaw { rule: self.0, rank, site, detail: self.1 })
    }
}

/// Returns a [`Breach`] of a rule unless a condition holds.
macro_rules! require {
    ($condition:expr, $rule:ident, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::checker::Breach($crate::checker::Rule::$rule, format!($($detail)+)));
        }
    };
}
use require;
