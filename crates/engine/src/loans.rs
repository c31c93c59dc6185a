//! The buffers that running collectives have lent, and reading those of others.
//!
//! A loan is posted in the group's room, in the shape of a counter. The fabric recalls all of a process's loans at
//! once, but a failure in one group must not fail a call of another. So a recall takes every posting down, and
//! puts up again those that are still good. A reader that finds none waits, for the new one or for the news of
//! what closed the group.
//!
//! The system may refuse a read at any time, as when the program enters a sandbox. The reader then sends the lender on an
//! *errand* for each piece, which comes back in a frame. No lender finishes before its readers, so it is still in the call.
//!
//! Data that has [seals](crate::collective::seals) is checked by its reader, who finds a *notice* of them beside the posting.
//! If they do not hold it sends an errand, and the lender finds out for itself.

use std::ops::Range;

use shoal_plan::limits::COUNTER_BYTES;
use shoal_plan::{Lane, Rank};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::collective::seals::{self, Excerpt, Seals};
use crate::error::Cause;
use crate::host::Host;
use crate::limits::PACKED_LOAN_BYTES;
use crate::roster::Roster;
use crate::wire::Frame;
use crate::{At, Buffer, Counter, Fabric, Loan, Process, Request};

/// A posting's counter is odd while it is up.
fn is_up(posting: Counter) -> bool {
    posting.value % 2 == 1
}

/// What follows a posting. It is written first, so the posting's counter publishes it.
#[derive(FromBytes, Immutable, IntoBytes)]
#[repr(C)]
struct Notice {
    /// The size of the lent data, or 0 if it has no seals.
    sealed_bytes: u64,
    gap: [u64; 2],
    table: Loan,
}

struct Posting<M> {
    request: Request,
    board: (M, usize),
    buffer: (M, usize),
    bytes: usize,
    seals: Option<Seals<M>>,
    loan: Loan,
}

impl<M> Posting<M> {
    fn put_up<F: Fabric<Memory = M>>(&mut self, fabric: &mut F) -> Option<()> {
        self.loan = fabric.lend(At(&self.buffer.0, self.buffer.1))?;
        let notice = match &self.seals {
            Some(Seals { table, bytes, gap }) => Notice {
                sealed_bytes: *bytes as u64,
                gap: [gap.start as u64, gap.end as u64],
                table: fabric.lend(At(&table.memory, 0))?,
            },
            None => Notice::new_zeroed(),
        };
        fabric.write(At(&self.board.0, self.board.1 + COUNTER_BYTES), notice.as_bytes());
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

/// A piece that this process has asked a lender for.
struct Errand<M> {
    number: u64,
    request: Request,
    piece: Option<Buffer<M>>,
}

pub(crate) struct Loans<M> {
    postings: Vec<Posting<M>>,
    /// At most one for each strand that is running.
    errands: Vec<Errand<M>>,
    errands_sent: u64,
}

impl<M: Clone> Loans<M> {
    pub fn new() -> Self {
        Self { postings: Vec::new(), errands: Vec::new(), errands_sent: 0 }
    }

    /// Lends `bytes` at `buffer` until `request` ends, and says so at `board`. They must not change meanwhile.
    pub fn lend<F: Fabric<Memory = M>>(
        &mut self,
        fabric: &mut F,
        request: Request,
        board: At<M>,
        from: At<M>,
        bytes: usize,
        seals: Option<Seals<M>>,
    ) -> Result<(), Cause> {
        let [board, mut buffer] = [board, from].map(|At(memory, offset)| (memory.clone(), offset));
        if bytes <= PACKED_LOAN_BYTES && fabric.is_fragmented(from.0) {
            buffer = (fabric.allocate(bytes), 0);
            fabric.copy(from, At(&buffer.0, 0), bytes);
        }
        let mut posting = Posting { request, board, buffer, bytes, seals, loan: Loan::default() };
        posting.put_up(fabric).ok_or(Cause::Unreadable)?;
        self.postings.push(posting);
        Ok(())
    }

    /// Forgets the loan of a call that has finished, and so has no readers left.
    pub fn settle(&mut self, request: Request) {
        self.postings.retain(|posting| posting.request != request);
    }

    /// Recalls the loan of a call that has failed, if it made one.
    pub fn cancel<F: Fabric<Memory = M>>(&mut self, fabric: &mut F, request: Request) {
        self.errands.retain(|errand| errand.request != request);
        if let Some(index) = self.postings.iter().position(|posting| posting.request == request) {
            self.postings.swap_remove(index).write(fabric, false);
            self.recall(fabric);
        }
    }

    /// What each call has lent. While the loans are [suspended](Self::suspend), it may be replaced by a copy.
    pub fn lent(&mut self) -> impl Iterator<Item = (Request, &mut M)> {
        self.postings.iter_mut().map(|posting| (posting.request, &mut posting.buffer.0))
    }

    /// Recalls all that this process has lent. The collectives' readers wait for the next [`recall`](Self::recall).
    pub fn suspend<F: Fabric<Memory = M>>(&mut self, fabric: &mut F) {
        self.postings.iter().for_each(|posting| posting.write(fabric, false));
        fabric.recall_loans();
    }

    /// Recalls all that this process has lent, except to the collectives that are still running.
    pub fn recall<F: Fabric<Memory = M>>(&mut self, fabric: &mut F) {
        self.suspend(fabric);
        for posting in &mut self.postings {
            posting.put_up(fabric).expect("a fabric that has lent once lends again");
        }
    }
}

impl<F: Fabric> Host<F> {
    /// Sends a reader the next piece of `wanted`, which is part of what `request` has lent.
    #[cold]
    pub fn run_errand(
        &mut self,
        roster: &mut Roster,
        (reader, lane): (Rank, Lane),
        request: Request,
        errand: u64,
        wanted: Range<usize>,
    ) -> Result<(), Cause> {
        let covers = |posting: &&Posting<_>| posting.request == request && wanted.end <= posting.bytes;
        let Some(posting) = self.loans.postings.iter().find(covers) else { return Ok(()) };
        let ((memory, start), bytes) =
            (posting.buffer.clone(), wanted.len().min(roster.frame_bytes(self, reader)));
        let frame = Frame::Fetched { errand };
        let Some(seals) = posting.seals.clone() else {
            roster.send(self, reader, lane, frame, At(&memory, start + wanted.start), bytes);
            return Ok(());
        };
        let piece = wanted.start..wanted.start + bytes;
        let excerpt = seals.excerpt(self, At(&memory, start), piece).ok_or(Cause::Changed)?;
        roster.send(self, reader, lane, frame, excerpt.at(), bytes);
        self.recycle(excerpt.blocks);
        Ok(())
    }

    /// Reads `part` of what is lent at `board`. False if that failed.
    fn borrow(
        &mut self,
        lender: Process,
        loan: Loan,
        board: At<F::Memory>,
        part: Range<usize>,
        to: At<F::Memory>,
    ) -> bool {
        let mut notice = Notice::new_zeroed();
        self.fabric.read(At(board.0, board.1 + COUNTER_BYTES), notice.as_mut_bytes());
        if notice.sealed_bytes == 0 {
            return self.fabric.fetch(lender, loan, part.start, to, part.len());
        }
        if part.end as u64 > notice.sealed_bytes {
            return false;
        }
        let around = seals::around(&part, notice.sealed_bytes as usize);
        let in_table = seals::in_table(&around);
        let (blocks, table) = (self.spare_buffer(around.len()), self.spare_buffer(in_table.len()));
        let excerpt = Excerpt { blocks, offset: part.start - around.start };
        let (data, seals) = (At(&excerpt.blocks.memory, 0), At(&table.memory, 0));
        let gap = notice.gap[0] as usize..notice.gap[1] as usize;
        let is_sound = self.fabric.fetch(lender, loan, around.start, data, around.len())
            && self.fabric.fetch(lender, notice.table, in_table.start, seals, in_table.len())
            && seals::hold(&mut self.fabric, seals, data, around, &gap);
        if is_sound {
            self.copy(excerpt.at(), to, part.len());
        }
        self.recycle(excerpt.blocks);
        self.recycle(table);
        is_sound
    }

    /// Keeps what an errand has brought, unless its call has failed meanwhile.
    #[cold]
    pub fn take_fetched(&mut self, number: u64, payload: At<F::Memory>, bytes: usize) {
        if let Some(index) = self.loans.errands.iter().position(|errand| errand.number == number) {
            self.loans.errands[index].piece = Some(self.keep(payload, bytes));
        }
    }
}

/// What one step reads of another rank's loan.
pub(crate) struct Reading<'a, M> {
    pub request: Request,
    pub lane: Lane,
    pub lender: Rank,
    /// Where the loan is posted.
    pub board: At<'a, M>,
    pub offset: usize,
    pub to: At<'a, M>,
    pub bytes: usize,
}

/// How far one strand has got with a [`Reading`].
#[derive(Default)]
pub(crate) struct Borrower {
    done_bytes: usize,
    errand: Option<u64>,
}

impl Borrower {
    /// False if it has to be tried again.
    pub fn fetch<F: Fabric>(
        &mut self,
        host: &mut Host<F>,
        roster: &mut Roster,
        reading: Reading<F::Memory>,
    ) -> bool {
        let Reading { request, lane, lender, board, offset, to: At(memory, start), bytes } = reading;
        if let Some(number) = self.errand {
            let is_back = |errand: &Errand<_>| errand.number == number && errand.piece.is_some();
            let Some(index) = host.loans.errands.iter().position(is_back) else { return false };
            let piece = host.loans.errands.swap_remove(index).piece.expect("it is back");
            host.copy(At(&piece.memory, 0), At(memory, start + self.done_bytes), piece.bytes);
            (self.done_bytes, self.errand) = (self.done_bytes + piece.bytes, None);
            host.recycle(piece);
        }
        let (offset, to, bytes) =
            (offset + self.done_bytes, At(memory, start + self.done_bytes), bytes - self.done_bytes);
        let posting = host.fabric.observe(board);
        if !is_up(posting) {
            return false;
        }
        if bytes == 0
            || host.borrow(
                roster.members.process(lender),
                posting.signature,
                board,
                offset..offset + bytes,
                to,
            )
        {
            self.done_bytes = 0;
            return true;
        }
        // A lender that has died or given up does not answer, and then the news of that ends the call.
        host.loans.errands_sent += 1;
        let errand = *self.errand.insert(host.loans.errands_sent);
        host.loans.errands.push(Errand { number: errand, request, piece: None });
        let nothing = host.nothing.clone();
        roster.send(host, lender, lane, Frame::Fetch { errand, offset, bytes }, At(&nothing, 0), 0);
        false
    }
}
