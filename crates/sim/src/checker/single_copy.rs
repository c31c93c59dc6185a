//! The buffer that one rank has exposed for single copy, and who has read it.

use shoal_plan::{BufferOffset, Space};

use super::order::{Clock, Epoch};
use super::{Breach, Rule, require};

#[derive(Default)]
pub struct ExposedBuffer {
    terms: Option<(BufferOffset, usize, Epoch)>,
    fetches: Vec<Epoch>,
}

impl ExposedBuffer {
    /// [`Step::Expose`](shoal_plan::Step::Expose).
    pub fn expose(&mut self, from: BufferOffset, bytes: usize, clock: &Clock) -> Result<(), Breach> {
        require!(
            matches!(from.space, Space::Input | Space::Output),
            Malformed,
            "it is not the caller's buffer"
        );
        require!(self.terms.is_none(), Malformed, "the rank has made a loan already");
        self.terms = Some((from, bytes, clock.now()));
        Ok(())
    }

    /// [`Step::Fetch`](shoal_plan::Step::Fetch). Returns the address in the owner's memory.
    pub fn fetch(&mut self, offset: usize, bytes: usize, clock: &Clock) -> Result<BufferOffset, Breach> {
        let Some((from, exposed_bytes, _)) = self.terms.filter(|&(.., made)| clock.has_seen(made)) else {
            return Err(Breach(Rule::Race, "the loan may not have been made yet".to_owned()));
        };
        require!(offset + bytes <= exposed_bytes, OutOfBounds, "the loan has {exposed_bytes} bytes");
        self.fetches.push(clock.now());
        Ok(from + offset)
    }

    /// Once the owner's strands have ended, at these clocks, its caller may write over the buffer.
    pub fn settle<'a>(&self, clocks: impl Iterator<Item = &'a Clock> + Clone) -> Result<(), Breach> {
        let is_over = |&fetch: &Epoch| clocks.clone().any(|clock| clock.has_seen(fetch));
        require!(
            self.fetches.iter().all(is_over),
            EarlyFinish,
            "it can finish while its buffer is being read"
        );
        Ok(())
    }
}
