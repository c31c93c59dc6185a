//! The commands that an origin gives a target.
//!
//! ```text
//! | Command | Stretch, `stretches` times | the operand | the comparand |
//! ```

use shoal_os::{Operator, Rule, Runs};
use zerocopy::{FromBytes, Immutable, IntoBytes, TryFromBytes};

#[derive(Clone, Copy, PartialEq, Eq, TryFromBytes, Immutable, IntoBytes)]
#[repr(u8)]
pub enum Verb {
    /// Stores the operand.
    Put,
    /// Names memory, which the engine then sends, or receives data into.
    Locate,
    /// Applies a rule.
    Accumulate,
    /// Like `Accumulate`, and the result is the former values.
    GetAccumulate,
    /// Tries the target's lock, with a ticket for an operand. The result is a [`Refusal`](super::locks::Refusal).
    LockShared,
    LockExclusive,
    /// Gives up the target's lock, or the wait for it.
    Unlock,
    /// The operand is a rank whose lock the target holds. The result is the [`Wait`](super::cycles::Wait) that keeps it held.
    TellWait,
}

#[derive(Clone, Copy, TryFromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Command {
    /// How much of its stretches the command is about.
    pub bytes: usize,
    pub stretches: u32,
    rule: u16,
    pub element_bytes: u8,
    pub verb: Verb,
}

/// [`Runs`] of a target's memory.
#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Stretch([usize; 4]);

/// These rules have the codes from here on, and an operator has its own.
const FIRST_PLAIN_RULE: u16 = 512;
const PLAIN_RULES: [Rule; 3] = [Rule::Keep, Rule::Replace, Rule::ReplaceIfEqual];

impl Command {
    pub fn new(verb: Verb) -> Self {
        Self { bytes: 0, stretches: 0, rule: FIRST_PLAIN_RULE, element_bytes: 1, verb }
    }

    pub fn with_rule(self, rule: Rule, element_bytes: usize) -> Self {
        let rule = match rule {
            Rule::Combine(operator) => operator.code(),
            Rule::Keep => FIRST_PLAIN_RULE,
            Rule::Replace => FIRST_PLAIN_RULE + 1,
            Rule::ReplaceIfEqual => FIRST_PLAIN_RULE + 2,
        };
        Self { rule, element_bytes: element_bytes as u8, ..self }
    }

    pub fn rule(&self) -> Rule {
        match self.rule.checked_sub(FIRST_PLAIN_RULE) {
            Some(index) => PLAIN_RULES[usize::from(index)],
            None => Rule::Combine(Operator::from_code(self.rule).expect("the origin had this operator")),
        }
    }
}

impl From<Runs> for Stretch {
    fn from(Runs { address, bytes, count, stride }: Runs) -> Self {
        Self([address, bytes, count, stride as usize])
    }
}

impl From<Stretch> for Runs {
    fn from(Stretch([address, bytes, count, stride]): Stretch) -> Self {
        Self { address, bytes, count, stride: stride as isize }
    }
}
