//! The buffers that running collectives have lent, and reading those of others.
//!
//! A loan is posted in the group's room, in the shape of a counter. The fabric recalls all of a process's loans at
//! once, but a failure in one group must not fail a call of another. So a recall takes every posting down, and
//! puts up again those that are still good. A reader that finds none waits, for the new one or for the news of
//! what closed the group.

use std::time::Duration;

use crate::error::Cause;
use crate::limits::{PACKED_LOAN_BYTES, REFUSAL};
use crate::{At, Counter, Fabric, Loan, Process, Request};

/// A posting's counter is odd while it is up.
fn is_up(posting: Counter) -> bool {
    posting.value % 2 == 1
}

struct Posting<M> {
    request: Request,
    board: (M, usize),
    buffer: (M, usize),
    loan: Loan,
}

impl<M> Posting<M> {
    fn put_up<F: Fabric<Memory = M>>(&mut self, fabric: &mut F) -> Option<()> {
        self.loan = fabric.lend(At(&self.buffer.0, self.buffer.1))?;
        self.write(fabric, true);
        Some(())
    }

    /// The loan stays when it is taken down, so that a torn reading never names other memory.
    fn write<F: Fabric<Memory = M>>(&self, fabric: &mut F, up: bool) {
        let board = At(&self.board.0, self.board.1);
        let before = fabric.observe(board);
        let value = before.value + if is_up(before) == up { 2 } else { 1 };
        fabric.signal(board, Counter { value, signature: self.loan });
    }
}

pub(crate) struct Loans<M>(Vec<Posting<M>>);

impl<M: Clone> Loans<M> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    /// Lends `bytes` at `buffer` until `request` ends, and says so at `board`. They must not change meanwhile.
    pub fn lend<F: Fabric<Memory = M>>(
        &mut self,
        fabric: &mut F,
        request: Request,
        board: At<M>,
        from: At<M>,
        bytes: usize,
    ) -> Result<(), Cause> {
        let [board, mut buffer] = [board, from].map(|At(memory, offset)| (memory.clone(), offset));
        if bytes <= PACKED_LOAN_BYTES && fabric.is_fragmented(from.0) {
            buffer = (fabric.allocate(bytes), 0);
            fabric.copy(from, At(&buffer.0, 0), bytes);
        }
        let mut posting = Posting { request, board, buffer, loan: Loan::default() };
        posting.put_up(fabric).ok_or(Cause::Unreadable)?;
        self.0.push(posting);
        Ok(())
    }

    /// Forgets the loan of a call that has finished, and so has no readers left.
    pub fn settle(&mut self, request: Request) {
        self.0.retain(|posting| posting.request != request);
    }

    /// Recalls the loan of a call that has failed, if it made one.
    pub fn cancel<F: Fabric<Memory = M>>(&mut self, fabric: &mut F, request: Request) {
        if let Some(index) = self.0.iter().position(|posting| posting.request == request) {
            self.0.swap_remove(index).write(fabric, false);
            self.recall(fabric);
        }
    }

    /// Recalls all that this process has lent, except to the collectives that are still running.
    pub fn recall<F: Fabric<Memory = M>>(&mut self, fabric: &mut F) {
        self.0.iter().for_each(|posting| posting.write(fabric, false));
        fabric.recall_loans();
        for posting in &mut self.0 {
            posting.put_up(fabric).expect("a fabric that has lent once lends again");
        }
    }
}

/// One strand's attempts to read.
#[derive(Default)]
pub(crate) struct Borrower {
    /// The posting that could not be read, and since when.
    refused: Option<(Counter, Duration)>,
}

impl Borrower {
    /// Reads from the loan that `lender` has posted at `board`. False if it has to be tried again.
    pub fn fetch<F: Fabric>(
        &mut self,
        fabric: &mut F,
        (lender, board): (Process, At<F::Memory>),
        offset: usize,
        to: At<F::Memory>,
        bytes: usize,
    ) -> Result<bool, Cause> {
        let posting = fabric.observe(board);
        if !is_up(posting) {
            return Ok(false);
        }
        if fabric.fetch(lender, posting.signature, offset, to, bytes) {
            self.refused = None;
            return Ok(true);
        }
        match self.refused.filter(|&(earlier, _)| earlier == posting) {
            Some((_, since)) if fabric.now() >= since + REFUSAL => return Err(Cause::Unreadable),
            Some(_) => {}
            // The likely reason is that the lender has died, and then the error should say so.
            None => self.refused = Some((posting, fabric.now())),
        }
        Ok(false)
    }
}
