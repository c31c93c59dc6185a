//! Reading another process's buffer directly, which saves one of two copies.
//!
//! A loan is a region's name and the lender's epoch. A lender that fails a call raises its epoch before it hands
//! the buffer back, and the reader checks the epoch *after* reading, so it never accepts reused memory.
//!
//! A lender that dies or calls `exec` raises nothing, and its pid may come to mean other memory. So every read also
//! looks for the lender's [`Token`].

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::fence;

use shoal_engine::Loan;
use shoal_os::{Peer, Region, Token};

use super::segment::{Drawer, Local, Segment};

/// The words of [`Drawer::Loans`].
const EPOCH: usize = 0;
const TOKEN: usize = 1;
const TOKEN_ADDRESS: usize = 2;

/// Recalls a process's loans without the engine.
pub struct Recall {
    pub(super) segment: Segment,
    pub(super) lender: Local,
}

impl Recall {
    /// No read that ends after this is accepted.
    pub fn recall(&self) {
        raise_epoch(&self.segment, self.lender);
    }
}

fn raise_epoch(segment: &Segment, lender: Local) {
    segment.word(lender, Drawer::Loans, EPOCH).fetch_add(1, Relaxed);
    // Pairs with the fence in `fetch`: whoever reads a later write to the buffer sees the new epoch.
    fence(SeqCst);
}

pub struct Loans {
    me: Local,
    pids: Vec<u32>,
    /// Whether this process can read itself.
    is_enabled: bool,
}

impl Loans {
    /// It asks only whether the system call works here. Asking a neighbour would make the answer depend on
    /// that neighbour's life, and a reader finds out for itself whether it has the permission.
    pub fn new(segment: &Segment, me: Local, pids: Vec<u32>, enabled: bool) -> std::io::Result<Self> {
        let token = Token::new()?;
        // Whatever carries a loan to its reader orders these before the read.
        segment.word(me, Drawer::Loans, TOKEN).store(token.value, Relaxed);
        segment.word(me, Drawer::Loans, TOKEN_ADDRESS).store(token.address, Relaxed);
        Ok(Self { me, is_enabled: enabled && Peer { pid: pids[me], token }.is_readable(), pids })
    }

    pub fn lend(&self, segment: &Segment, memory: &Region, offset: usize) -> Option<Loan> {
        let epoch = segment.word(self.me, Drawer::Loans, EPOCH).load(Relaxed);
        self.is_enabled.then(|| [memory.name(offset), epoch])
    }

    pub fn recall(&self, segment: &Segment) {
        raise_epoch(segment, self.me);
    }

    pub fn fetch(
        &self,
        segment: &Segment,
        lender: Local,
        [name, epoch]: Loan,
        offset: usize,
        to: (&Region, usize),
        bytes: usize,
    ) -> bool {
        let word = |index| segment.word(lender, Drawer::Loans, index).load(Relaxed);
        let peer = Peer {
            pid: self.pids[lender],
            token: Token { address: word(TOKEN_ADDRESS), value: word(TOKEN) },
        };
        let was_read = self.is_enabled && to.0.fetch(to.1, bytes, (peer, name), offset).is_ok();
        // Pairs with the fence in `raise_epoch`.
        fence(SeqCst);
        was_read && word(EPOCH) == epoch
    }
}
