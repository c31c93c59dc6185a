//! Reading another process's buffer directly, which saves one of two copies.
//!
//! A loan is a region's name and the lender's epoch. A lender that fails a call raises its epoch before it hands
//! the buffer back, and the reader checks the epoch *after* reading, so it never accepts reused memory.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::fence;

use shoal_engine::Loan;
use shoal_os::Region;

use super::segment::{Drawer, Local, Segment};

/// The words of [`Drawer::Loans`].
const EPOCH: usize = 0;
const TOKEN: usize = 1;
const TOKEN_ADDRESS: usize = 2;

pub struct Loans {
    me: Local,
    pids: Vec<u32>,
    /// Whether this process can read each of the others, once that is known.
    readable: Vec<Option<bool>>,
}

impl Loans {
    /// Publishes a random token. Whoever can read it through this process's pid has both the permission and
    /// the right process, which pid namespaces make doubtful.
    pub fn new(segment: &Segment, me: Local, pids: Vec<u32>, enabled: bool) -> std::io::Result<Self> {
        let token = segment.word(me, Drawer::Loans, TOKEN);
        token.store(getrandom::u64()?, Relaxed);
        // Release: pairs with the acquire in `probe`.
        segment.word(me, Drawer::Loans, TOKEN_ADDRESS).store(token.as_ptr().addr() as u64, Release);
        Ok(Self { me, readable: vec![(!enabled).then_some(false); pids.len()], pids })
    }

    /// It asks only whether the system call works here. Asking a neighbour would make the answer depend on
    /// that neighbour's life, and a reader finds out for itself whether it has the permission.
    pub fn lend(&mut self, segment: &Segment, memory: &Region, offset: usize) -> Option<Loan> {
        let epoch = segment.word(self.me, Drawer::Loans, EPOCH).load(Relaxed);
        self.can_read(segment, self.me).then_some([memory.name(offset), epoch])
    }

    pub fn recall(&self, segment: &Segment) {
        segment.word(self.me, Drawer::Loans, EPOCH).fetch_add(1, Relaxed);
        // Pairs with the fence in `fetch`: whoever reads a later write to the buffer sees the new epoch.
        fence(SeqCst);
    }

    pub fn fetch(
        &mut self,
        segment: &Segment,
        lender: Local,
        [name, epoch]: Loan,
        offset: usize,
        to: (&Region, usize),
        bytes: usize,
    ) -> bool {
        let was_read = self.can_read(segment, lender)
            && to.0.fetch(to.1, bytes, (self.pids[lender], name), offset).is_ok();
        // Pairs with the fence in `recall`.
        fence(SeqCst);
        was_read && segment.word(lender, Drawer::Loans, EPOCH).load(Relaxed) == epoch
    }

    fn can_read(&mut self, segment: &Segment, other: Local) -> bool {
        self.readable[other] = self.readable[other].or_else(|| self.probe(segment, other));
        self.readable[other] == Some(true)
    }

    /// `None` if the other process has not started yet.
    fn probe(&self, segment: &Segment, other: Local) -> Option<bool> {
        // Acquire: pairs with the release in `new`.
        let address = segment.word(other, Drawer::Loans, TOKEN_ADDRESS).load(Acquire);
        (address != 0).then(|| {
            let seen = Region::zeroed(size_of::<u64>());
            seen.fetch(0, seen.len(), (self.pids[other], address), 0).is_ok()
                && seen.word(0).load(Relaxed) == segment.word(other, Drawer::Loans, TOKEN).load(Relaxed)
        })
    }
}
